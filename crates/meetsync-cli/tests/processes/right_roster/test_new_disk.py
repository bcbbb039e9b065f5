"""A tablet holds a member's removal, loses it, and then meets only a peer that never had it."""

import shutil
import unittest

from known_issues import known_issue
from support import NO, YES, ProcessTest
from test_handover_limits import TEAM, meet_all, running


class LostRemoval(ProcessTest):
    def assert_he_stays_out(self, *lost):
        root = self.founder().serve()
        admin = running(root, "admin", "--role", "admin", "--scope", TEAM)
        tablet, member = running(root, "tablet"), root.sponsor("member")
        admin.ok("roster", "sign", TEAM, member.key, tablet.key)
        meet_all(root, admin, tablet)
        root.stop()
        admin.ok("roster", "remove", TEAM, member.key)
        tablet.meet(admin)
        admin.stop()
        question = "check", member.key, "--team", TEAM
        self.assertEqual(tablet.run(*question).returncode, NO)

        tablet.stop()
        for folder in lost:
            shutil.rmtree(tablet.dir / folder)
        meet_all(root.serve(), tablet.serve())
        self.assertEqual(tablet.run("check", member.key).returncode, YES)
        self.assertNotEqual(tablet.run(*question).returncode, YES, "he is allowed again")

    def test_control_the_store_alone(self):
        self.assert_he_stays_out("store")

    @known_issue(12800, "he is allowed again")
    def test_both_folders(self):
        self.assert_he_stays_out("store", "store.revocations")


if __name__ == "__main__":
    unittest.main()
