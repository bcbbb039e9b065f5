"""A removal that a move has undone, when the device's new sponsor leaves."""

import unittest

from support import YES, ProcessTest
from test_removed_and_moved import TEAM, meet_all, running


class ItsSponsorLeaves(ProcessTest):
    def assert_flagged_or_denied(self, has_moved, is_stolen):
        root = self.founder().serve()
        sam, alma, omar = (running(root, name, "admin") for name in ("sam", "alma", "omar"))
        ben = running(root if has_moved else sam, "ben", "device")
        meet_all(root, sam, alma, omar)
        alma.ok("roster", "sign", TEAM, alma.key, ben.key)
        meet_all(root, sam, alma, omar)

        # Sam does not see the removal.
        alma.ok("roster", "remove", TEAM, ben.key)
        sam.ok("roster", "add", TEAM, sam.key)
        if has_moved:
            sam.ok("enroll", ben.ok("join", sam.ok("invite")["invitation"], "--yes")["request"], "--yes")
            ben.address = ben.ok("status")["listen"]
            ben.meet(sam)
        else:
            sam.ok("roster", "add", TEAM, omar.key)
        meet_all(root, sam, alma, omar, ben)
        self.assertNotEqual(root.ok("roster", "conflicts", "--unsettled")["conflicts"], [])

        if not is_stolen:
            ben.ok("handover", "consent", omar.ok("invite")["invitation"], "--yes")
            meet_all(ben, omar)
            accept = omar.asking("handover", "accept", sam.key)
            accept.answer("y")
            self.assertEqual(accept.exit(), YES, accept.said)
            meet_all(root, omar)
        root.ok("revoke", sam.key, "--yes")
        meet_all(root, alma, omar)
        if is_stolen:
            omar.ok("enroll", ben.ok("rescue", omar.ok("invite")["invitation"], "--yes")["request"], "--yes")
            meet_all(root, alma, omar)
        is_allowed = root.run("check", ben.key, "--team", TEAM).returncode == YES
        is_flagged = root.ok("roster", "conflicts", "--unsettled")["conflicts"] != []
        self.assertTrue(is_flagged or not is_allowed, "ben is back in the team, and nothing is flagged")

    def test_it_is_rescued(self):
        self.assert_flagged_or_denied(True, True)

    def test_control_it_had_not_moved(self):
        self.assert_flagged_or_denied(False, True)

    def test_it_is_handed_over(self):
        self.assert_flagged_or_denied(True, False)


if __name__ == "__main__":
    unittest.main()
