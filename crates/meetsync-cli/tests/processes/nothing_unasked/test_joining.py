"""A new tablet scans the wrong invitation first, or its first start fails, which needs strace."""

import shutil
import subprocess
import unittest

from support import YES, ProcessTest


class SecondJoin(ProcessTest):
    def assert_a_new_tablet_answers_in_its_team(self, first_invitation_is_wrong):
        root = self.founder().serve()
        admin = root.sponsor("admin", "--role", "admin", "--scope", "north").serve()
        other = root.sponsor("other", "--role", "admin", "--scope", "south")
        admin.meet(root)
        tablet = self.device("tablet")
        tablet.ok("join", (other if first_invitation_is_wrong else admin).ok("invite")["invitation"])
        # Its service runs. Any command that opens the store does as well.
        tablet.serve()
        request = tablet.ok("join", admin.ok("invite")["invitation"], "--yes")["request"]
        tablet.address = tablet.ok("status")["listen"]
        admin.ok("enroll", request, "--yes", "--team", "north/t", "--new-team")
        mate = admin.sponsor("mate", "--team", "north/t").serve()
        for _ in range(3):
            mate.meet(admin)
            tablet.meet(admin)
            tablet.meet(mate)
        answer = tablet.run("check", "self", "--team", "north/t")
        self.assertEqual(answer.returncode, YES, answer.stderr)
        self.assertTrue(tablet.ok("status")["confirmed"])

    def test_after_a_wrong_invitation(self):
        self.assert_a_new_tablet_answers_in_its_team(True)

    def test_control_with_the_right_one_twice(self):
        self.assert_a_new_tablet_answers_in_its_team(False)


class WipedAfterAJoin(ProcessTest):
    def assert_it_counts_as_wiped(self, had_caught_up):
        root = self.founder().serve()
        thief, tablet = root.sponsor("thief", "--role", "admin").serve(), root.sponsor("tablet")
        thief.meet(root)
        root.ok("revoke", thief.key, "--yes")
        if had_caught_up:
            tablet.meet(root)
        else:
            tablet.ok("import", root.ok("export", "--urgent")["bundle"])
        request = tablet.ok("join", root.ok("invite")["invitation"], "--yes")["request"]
        for name in "store", "store.revocations":
            shutil.rmtree(tablet.dir / name)
        tablet.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
        tablet.serve()
        for _ in range(2):
            tablet.meet(thief)
        self.assertFalse(tablet.ok("status")["confirmed"])

    def test_one_that_had_not_caught_up(self):
        self.assert_it_counts_as_wiped(False)

    def test_control_one_that_had(self):
        self.assert_it_counts_as_wiped(True)


class FirstStart(ProcessTest):
    def assert_a_new_tablet_answers_in_its_team(self, call, fault):
        root = self.founder().serve()
        admin = root.sponsor("admin", "--role", "admin", "--scope", "north").serve()
        admin.meet(root)
        tablet, request = admin.request("tablet")
        admin.ok("enroll", request, "--yes", "--team", "north/t", "--new-team")
        inject = ["-e", f"inject={call}:{fault}"] if fault else []
        first = subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", f"trace={call}", *inject, *tablet.command("status")], capture_output=True)
        self.assertEqual(first.returncode != YES, bool(fault))

        tablet.serve()
        for _ in range(3):
            tablet.meet(admin)
        answer = tablet.run("check", "self", "--team", "north/t")
        self.assertEqual(answer.returncode, YES, answer.stderr)
        self.assertTrue(tablet.ok("status")["confirmed"])

    def test_after_a_full_disk(self):
        self.assert_a_new_tablet_answers_in_its_team("pwrite64", "error=ENOSPC")

    def test_after_a_kill(self):
        self.assert_a_new_tablet_answers_in_its_team("fdatasync", "signal=KILL:when=3")

    def test_control_with_no_fault(self):
        self.assert_a_new_tablet_answers_in_its_team("fdatasync", None)


if __name__ == "__main__":
    unittest.main()
