"""A removal that a new key undoes is flagged, whoever has enrolled that key."""

import unittest

from support import YES, ProcessTest
from test_removed_and_moved import TEAM, meet_all, running


def move(device, sponsor, *options):
    request = device.ok("join", sponsor.ok("invite")["invitation"], "--yes")["request"]
    sponsor.ok("enroll", request, "--yes", *options)
    device.address = device.ok("status")["listen"]
    device.meet(sponsor)


class SponsorWhoSignsNoRoster(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.admins = [running(self.root, name, "admin") for name in ("sam", "alma", "sol")]
        self.ben = running(self.root, "ben", "device")
        meet_all(self.root, *self.admins)

    def flags(self):
        meet_all(self.root, *self.admins)
        return self.root.ok("roster", "conflicts", "--unsettled")["conflicts"]

    def assert_flagged_or_denied(self, is_sam_the_sponsor):
        (sam, alma, sol), ben, old = self.admins, self.ben, self.ben.key
        alma.ok("roster", "sign", TEAM, alma.key, old)
        meet_all(alma, sam)

        # Sol has seen no roster, and sam does not see the removal.
        alma.ok("roster", "remove", TEAM, old)
        sam.ok("roster", "add", TEAM, sam.key)
        if is_sam_the_sponsor:
            move(ben, sam)
        else:
            move(ben, sol, "--scope", TEAM)
            sam.meet(sol)
            sam.ok("roster", "sign", TEAM, alma.key, sam.key, ben.key)
        is_flagged = self.flags() != []
        is_allowed = self.root.run("check", ben.key, "--team", TEAM).returncode == YES
        self.assertTrue(is_flagged or not is_allowed, "ben is back in the team, and nothing is flagged")

    def test_another_admin_lists_the_new_key(self):
        self.assert_flagged_or_denied(False)

    def test_control_its_sponsor_lists_it(self):
        self.assert_flagged_or_denied(True)

    def assert_a_knowing_comeback_is_not_flagged(self, goes_by_sol):
        (sam, alma, sol), ben = self.admins, self.ben
        alma.ok("roster", "sign", TEAM, alma.key, ben.key)
        alma.ok("roster", "remove", TEAM, ben.key)
        self.assertEqual(self.flags(), [])
        for sponsor in sol if goes_by_sol else sam, sam:
            move(ben, sponsor)
            self.assertEqual(self.flags(), [])
        # Sam has seen the removal.
        sam.ok("roster", "add", TEAM, ben.key)
        self.assertEqual(self.flags(), [])
        sol.ok("roster", "add", TEAM, sol.key)
        self.assertEqual(self.flags(), [], "a false flag")

    def test_an_earlier_sponsor_signs_her_first_roster(self):
        self.assert_a_knowing_comeback_is_not_flagged(True)

    def test_control_both_moves_are_to_one_sponsor(self):
        self.assert_a_knowing_comeback_is_not_flagged(False)


if __name__ == "__main__":
    unittest.main()
