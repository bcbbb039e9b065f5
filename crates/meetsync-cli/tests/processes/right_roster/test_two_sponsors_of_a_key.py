"""Devices that hold the same facts flag the same removals, in whatever order those came."""

import unittest

from support import ProcessTest
from test_moved_to_a_third import move
from test_removed_and_moved import TEAM, meet_all, running


class EarlierKeyWithTwoSponsors(ProcessTest):
    def assert_all_flag_alike(self, sam_hears_of_pia_first):
        root = self.founder().serve()
        sam, alma, sol, pia = (running(root, name, "admin") for name in ("sam", "alma", "sol", "pia"))
        everyone, ben = (root, sam, alma, sol, pia), running(root, "ben", "device")
        meet_all(*everyone)
        alma.ok("roster", "sign", TEAM, alma.key, ben.key)
        alma.ok("roster", "remove", TEAM, ben.key)
        meet_all(*everyone)

        move(ben, sol)
        pia.ok("enroll", ben.ok("join", pia.ok("invite")["invitation"], "--keep-key", "--yes")["request"], "--yes", "--even-if-known")
        root.meet(sol)
        sam.meet(pia if sam_hears_of_pia_first else sol)
        meet_all(*everyone)
        move(ben, sam)
        meet_all(ben, *everyone)
        # Sam holds every fact, so he has seen the removal.
        sam.ok("roster", "add", TEAM, ben.key)
        meet_all(ben, *everyone)
        flags = [len(one.ok("roster", "conflicts", "--unsettled")["conflicts"]) for one in everyone]
        self.assertEqual(flags, [0] * len(everyone), "a false flag")

    def test_its_enrollments_come_in_two_orders(self):
        self.assert_all_flag_alike(True)

    def test_control_the_admin_who_adds_it_gets_them_as_the_root_does(self):
        self.assert_all_flag_alike(False)


if __name__ == "__main__":
    unittest.main()
