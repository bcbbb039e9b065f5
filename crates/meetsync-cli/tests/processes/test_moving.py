"""A device that moves is killed at each `fsync` in turn. It needs strace."""

import itertools
import subprocess
import unittest

from support import YES, ProcessTest


def is_killed(point, command):
    strace = ["strace", "-f", "-o", "/dev/null", "-e", f"inject=fsync,fdatasync:signal=KILL:when={point}"]
    return subprocess.run(strace + command, capture_output=True).returncode != YES


class KilledWhileMoving(ProcessTest):
    def move_with_kills_in(self, step):
        root = self.founder().serve()
        invitation = root.ok("invite")["invitation"]
        for point in itertools.count(1):
            tablet = root.sponsor(f"tablet-{point}")
            old, was_killed = tablet.key, False

            def run(*arguments):
                nonlocal was_killed
                if arguments[0] == step:
                    was_killed = is_killed(point, tablet.command(*arguments))
                return tablet.ok(*arguments)

            request = run("join", invitation, "--yes")["request"]
            run("accept", root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
            tablet.meet(root)
            secrets = [file.name for file in tablet.dir.iterdir() if file.is_file() and b"PRIVATE" in file.read_bytes()]
            self.assertEqual(secrets, ["secret.key"], point)
            self.assertEqual([root.standing(key) for key in (old, tablet.key)], ["revoked", "trusted"], point)
            if not was_killed:
                return self.assertGreater(point, 2)

    def test_while_it_takes_its_new_key(self):
        self.move_with_kills_in("join")

    def test_while_it_ends_its_old_key(self):
        self.move_with_kills_in("accept")


if __name__ == "__main__":
    unittest.main()
