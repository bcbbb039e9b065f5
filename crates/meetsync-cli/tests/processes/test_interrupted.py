"""Long commands that are interrupted. `full_size/test_short_runs.py` has the same with three million facts."""

import itertools
import resource
import subprocess
import unittest

from known_issues import known_issue
from support import YES, ProcessTest


def is_killed(device, call, number, *arguments):
    """Runs a command until that system call of that number. It needs strace."""
    strace = ["strace", "-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={number}"]
    code = subprocess.run(strace + device.command(*arguments), capture_output=True).returncode
    assert code in (YES, -9), code
    return code != YES


class Interrupted(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet = self.root.sponsor("tablet")

    @known_issue(62, "store.new is left")
    def test_a_provision_leaves_nothing_behind(self):
        self.root.ok("snapshot", snapshot := self.home / "snapshot")
        for point in itertools.count(1):
            self.assertTrue(is_killed(self.tablet, "fsync", point, "provision", snapshot))
            if any(self.tablet.dir.glob("store.new/facts-*")):
                break
        self.tablet.serve().meet(self.root)
        self.assertFalse(any(self.tablet.dir.glob("store.new/*")), "store.new is left")

    @known_issue(62, "half a bundle is left")
    def test_an_export_that_runs_out_of_room_leaves_nothing_behind(self):
        def little_room():
            resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))

        # Python ignores the signal for a file that is too large, so the write fails as on a full disk.
        options = {"preexec_fn": little_room, "restore_signals": False, "stderr": subprocess.PIPE}
        export = self.root.start("export", bundle := self.home / "bundle", **options)
        self.assertIn("File too large", export.communicate()[1])
        self.assertFalse(bundle.exists(), "half a bundle is left")

    def is_imported_by_runs_of(self, requests):
        """The bundle has ten parts, each with the revocation of one key."""
        parts, keys = [], []
        for number in range(10):
            keys.append(self.root.sponsor(f"stolen-{number}").key)
            self.root.ok("revoke", keys[-1], "--yes")
            self.root.ok("export", "--urgent", "--key", keys[-1], part := self.home / f"part-{number}")
            parts.append(part.read_bytes()[4:-4])
        (bundle := self.home / "bundle").write_bytes(b"MSB1" + b"".join(parts) + bytes(4))
        self.tablet.serve()
        for _ in range(20):
            if not is_killed(self.tablet, "sendto", requests, "import", "--yes", bundle):
                break
        self.assertEqual(self.tablet.standing(keys[0]), "revoked")
        return self.tablet.standing(keys[-1]) == "revoked"

    def test_control_an_import_ends_in_one_long_run(self):
        self.assertTrue(self.is_imported_by_runs_of(100))

    @known_issue(62, "it gets no further")
    def test_an_import_that_is_begun_again_gets_further(self):
        self.assertTrue(self.is_imported_by_runs_of(8), "it gets no further")


if __name__ == "__main__":
    unittest.main()
