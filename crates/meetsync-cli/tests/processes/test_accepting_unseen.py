"""`handover accept --yes` copies a thief's replay of another admin's old roster, and refuses an honest leaver's."""

import unittest

from known_issues import known_issue
from support import NO, YES
from test_handover_limits import TEAM, Region, meet_all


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

    @known_issue(718, "a dropped member is allowed")
    def test_a_thief_signs_another_admins_old_roster_again(self):
        self.assert_he_stays_out(self.member, self.dropped)

    def test_control_another_list(self):
        self.assert_he_stays_out(self.dropped)

    def assert_it_is_taken(self, *edit):
        self.dana.ok("roster", "sign", TEAM, self.member, self.dropped)
        self.gather(self.sam)
        self.sam.ok("roster", *edit)
        done = self.accept_unseen()
        self.assertEqual(done.returncode, YES, done.stderr)

    @known_issue(718, "lists a member whom another admin's last one lacks")
    def test_the_teams_admin_has_since_removed_a_member(self):
        self.assert_it_is_taken("remove", TEAM, self.dropped)

    def test_control_he_has_added_one(self):
        self.assert_it_is_taken("add", TEAM, self.spare[0])


if __name__ == "__main__":
    unittest.main()
