"""A move has revoked the subkeys, and then the disk or the request has no room left."""

import os
import subprocess
import unittest

from known_issues import known_issue
from support import GIVE_UP_SECONDS, PROGRAM, YES, ProcessTest

# Only the key lies on the small disk. That fills up while `join` waits for a yes.
WITH_THE_KEY_ON_A_SMALL_DISK = """
folder=$1 small=$2; shift 2
mount -t tmpfs -o size=64k none "$small"
mv "$folder/secret.key" "$small"; ln -s "$small/secret.key" "$folder"
exec "$@"
"""


class MovingWithoutRoom(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet = self.root.sponsor("tablet")
        self.invitation = self.root.ok("invite")["invitation"]

    def test_a_disk_that_fills_up_meanwhile_does_not_fail_the_move(self):
        self.tablet.sponsor("subkey", "--role", "subkey")
        (small := self.home / "small").mkdir()
        script = "unshare", "-rm", "sh", "-ec", WITH_THE_KEY_ON_A_SMALL_DISK, "sh", self.tablet.dir, small
        self.tablet.command = lambda *arguments: [*script, os.path.abspath(PROGRAM), "--dir", self.tablet.dir, *arguments]
        join = self.tablet.asking("join", self.invitation)
        self.assertTrue(join.wait_for("Go on?"), join.said)
        filler = f"of=/proc/{join.process.pid}/root{small}/filler"
        filled = subprocess.run(["dd", "if=/dev/zero", filler, "count=1024"], capture_output=True, timeout=GIVE_UP_SECONDS, check=False)
        self.assertIn(b"No space", filled.stderr)
        join.answer("y")
        self.assertEqual(join.exit(), YES, join.said)

    def move_with_six_subkeys(self):
        self.subkeys = [self.tablet.sponsor(f"subkey-{number}", "--role", "subkey").key for number in range(6)]
        self.tablet.meet(self.root)
        joined = self.tablet.ok("join", self.invitation, "--yes")
        self.root.ok("enroll", joined["request"], "--even-if-stale", "--yes")
        return joined

    def trusted(self):
        return {key for key in self.subkeys if self.root.standing(key) == "trusted"}

    def test_join_names_the_revocations_that_its_request_lacks_and_gives_a_bundle(self):
        not_carried = self.move_with_six_subkeys()["not_carried"]
        self.assertEqual(set(not_carried["revoked"]), self.trusted())
        self.root.ok("import", not_carried["bundle"])
        self.assertEqual(self.trusted(), set())

    @known_issue(5104, "the request had no room for them")
    def test_the_request_alone_ends_them_all(self):
        self.move_with_six_subkeys()
        self.assertEqual(self.trusted(), set(), "the request had no room for them")


if __name__ == "__main__":
    unittest.main()
