"""`handover accept --yes` signs no roster, since nothing tells a thief's replay of an old one from an honest leaver's."""

import unittest

from support import ERROR, NO
from test_handover_limits import TEAM, Region, meet_all, sign_as_shown


class AcceptUnseen(Region):
    def accept_unseen(self):
        self.gather(self.sam)
        return self.omar.run("handover", "accept", self.dana.key, "--yes")

    def assert_he_stays_out(self, *thiefs_list):
        self.sam.ok("roster", "sign", TEAM, self.member, self.dropped)
        self.sam.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.sam)
        self.dana.ok("roster", "sign", TEAM, *thiefs_list, "--version", 1, "--yes")
        self.accept_unseen()
        meet_all(self.root, self.omar)
        for admin in self.dana, self.sam:
            self.root.ok("revoke", admin.key, "--yes")
        self.assertEqual(self.root.run("check", self.dropped, "--team", TEAM).returncode, NO, "a dropped member is allowed")

    def test_a_thief_signs_another_admins_old_roster_again(self):
        self.assert_he_stays_out(self.member, self.dropped)

    def test_control_another_list(self):
        self.assert_he_stays_out(self.dropped)

    def assert_it_is_taken_once_seen(self, *edit):
        self.dana.ok("roster", "sign", TEAM, self.member, self.dropped)
        self.gather(self.sam)
        self.sam.ok("roster", *edit)
        done = self.accept_unseen()
        self.assertEqual(done.returncode, ERROR)
        self.assertIn("--yes signs no roster unseen", done.stderr)
        shown = self.omar.run("handover", "accept", self.dana.key, "--dry-run").stdout
        self.assertEqual("whom an admin has DROPPED since" in shown, edit[0] == "remove")
        self.assertEqual(sign_as_shown(self.omar, "handover", "accept", self.dana.key)["teams"], [TEAM])

    def test_the_teams_admin_has_since_removed_a_member(self):
        self.assert_it_is_taken_once_seen("remove", TEAM, self.dropped)

    def test_control_he_has_added_one(self):
        self.assert_it_is_taken_once_seen("add", TEAM, self.spare[0])

    def test_the_code_of_an_earlier_plan_signs_nothing(self):
        self.dana.ok("roster", "sign", TEAM, self.member)
        self.gather()
        code = self.omar.ok("handover", "accept", self.dana.key, "--dry-run")["basis"]
        self.dana.ok("roster", "add", TEAM, self.dropped)
        self.gather()
        before = self.omar.ok("status")["facts"]
        self.assertEqual(self.omar.run("handover", "accept", self.dana.key, "--seen", code).returncode, ERROR)
        self.assertEqual(self.omar.ok("status")["facts"], before)


if __name__ == "__main__":
    unittest.main()
