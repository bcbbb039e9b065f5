"""An edit that another admin's has undone is flagged, until an admin confirms either outcome."""

import unittest

from support import ERROR, NO, YES
from test_handover_limits import TEAM, Region


class UndoneEdits(Region):
    def setUp(self):
        super().setUp()
        self.added = self.spare[0]
        self.sam.ok("roster", "sign", TEAM, self.member, self.dropped)
        self.gather(self.sam)

    def flags(self):
        self.gather(self.sam)
        conflicts = self.root.ok("status")["conflicts"]
        return [(one.get("brought_back", []), one.get("left_out", [])) for one in conflicts]

    def answers(self):
        return [self.root.run("check", key, "--team", TEAM).returncode for key in (self.dropped, self.added)]

    def assert_it_is_cleared(self, for_dropped, for_added, answers):
        self.sam.ok("roster", "sign", TEAM, self.member, self.added)
        for key in self.spare[1:]:  # out of range
            self.dana.ok("roster", "add", TEAM, key)
        self.assertEqual((self.flags(), self.answers()), ([([self.dropped], [self.added])], [YES, NO]))
        self.assertIn("An admin added", self.root.run("status").stdout)

        self.omar.ok("roster", for_dropped, TEAM, self.dropped)
        self.assertEqual(self.flags(), [([], [self.added])])
        self.omar.ok("roster", for_added, TEAM, self.added)
        self.assertEqual((self.flags(), self.answers()), ([], answers))

    def test_an_admin_confirms_the_roster_as_it_is(self):
        self.assert_it_is_cleared("add", "remove", [YES, NO])
        self.assertEqual(self.omar.run("roster", "remove", TEAM, self.added).returncode, ERROR, "it is flagged no more")

    def test_an_admin_makes_the_edit_again(self):
        self.assert_it_is_cleared("remove", "add", [NO, YES])

    def flags_after_settling(self, is_asked):
        self.sam.ok("roster", "remove", TEAM, self.dropped)
        self.dana.ok("roster", "add", TEAM, self.added)
        self.gather(self.sam)
        settle = "roster", "add", TEAM, self.spare[1]
        if is_asked:
            asking = self.omar.asking(*settle)
            self.assertTrue(asking.wait_for("Sign this one?"))
            asking.answer("y")
            self.assertEqual(asking.exit(), YES)
        else:
            self.omar.ok(*settle, "--yes")
        return self.flags()

    def test_a_conflict_that_is_settled_unseen_leaves_its_edits_flagged(self):
        self.assertEqual(self.flags_after_settling(is_asked=False), [([self.dropped], [self.added])])

    def test_a_person_who_is_shown_them_has_decided(self):
        self.assertEqual(self.flags_after_settling(is_asked=True), [])

    def test_nobody_is_flagged_whom_nobody_dropped(self):
        self.sam.ok("roster", "add", TEAM, self.added)
        self.gather(self.sam)
        self.sam.ok("roster", "sign", TEAM, self.member, self.dropped, self.added)
        self.omar.meet(self.sam)
        self.omar.ok("roster", "sign", TEAM, self.member, self.dropped, self.added)
        self.dana.ok("roster", "add", TEAM, self.spare[1])  # out of range
        for _ in range(2):
            self.dana.ok("roster", "sign", TEAM, self.member, self.dropped, *self.spare[:2])
        self.root.ok("revoke", self.sam.key, "--yes")
        for admin in self.omar, self.dana:
            admin.meet(self.root)
        self.assertEqual(self.root.ok("status")["conflicts"], [])


if __name__ == "__main__":
    unittest.main()
