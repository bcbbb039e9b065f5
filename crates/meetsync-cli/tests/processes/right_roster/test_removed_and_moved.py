"""A removal that a rescue or a move undoes, while two admins are apart, is flagged."""

import itertools
import unittest

from support import YES, ProcessTest

TEAM = "north/t"


def meet_all(*devices):
    for _ in range(2):
        for one, other in itertools.combinations(devices, 2):
            one.meet(other)


def running(sponsor, name, role, scope=TEAM):
    device = sponsor.sponsor(name, "--role", role, "--scope", scope).serve()
    device.meet(sponsor)
    return device


class RemovedAndRescued(ProcessTest):
    def assert_flagged_or_denied(self, is_alma_stolen, change_keys):
        root = self.founder().serve()
        cora = running(root, "cora", "admin", "north")
        sam, alma = running(cora, "sam", "admin"), running(cora, "alma", "admin")
        ana, ben = running(alma, "ana", "device"), running(alma, "ben", "device")
        meet_all(root, cora, sam, alma, ana, ben)
        cora.ok("roster", "sign", TEAM, sam.key, ana.key, ben.key)
        meet_all(root, cora, sam, alma, ana, ben)
        if is_alma_stolen:
            cora.ok("revoke", alma.key, "--yes")
            meet_all(root, cora, sam)

        # Apart from here on.
        cora.ok("roster", "remove", TEAM, ben.key)
        for device in ana, ben:
            if change_keys:
                asked = device.ok("rescue", sam.ok("invite")["invitation"], "--yes")
                sam.ok("enroll", asked["request"], "--yes")
                device.address = device.ok("status")["listen"]
                device.meet(sam)
            else:
                sam.ok("roster", "add", TEAM, sam.sponsor(f"not-{device.dir.name}").key)
                sam.meet(ana)
        meet_all(root, cora, sam)

        is_allowed = cora.run("check", ben.key, "--team", TEAM).returncode == YES
        is_flagged = cora.ok("roster", "conflicts", "--unsettled")["conflicts"] != []
        self.assertTrue(is_flagged or not is_allowed, "ben is back in the team, and nothing is flagged")

    def test_by_a_rescue(self):
        self.assert_flagged_or_denied(True, True)

    def test_by_a_move(self):
        self.assert_flagged_or_denied(False, True)

    def test_a_move_clears_no_flag_that_was_up(self):
        root = self.founder().serve()
        sam, alma, ben = (running(root, *one) for one in [("sam", "admin"), ("alma", "admin"), ("ben", "device")])
        meet_all(root, sam, alma, ben)
        sam.ok("roster", "sign", TEAM, ben.key)
        meet_all(root, sam, alma)
        alma.ok("roster", "remove", TEAM, ben.key)
        for key in sam.key, alma.key:
            sam.ok("roster", "add", TEAM, key)
        meet_all(root, sam, alma, ben)
        self.assertNotEqual(sam.ok("roster", "conflicts", "--unsettled")["conflicts"], [])

        sam.ok("enroll", ben.ok("join", sam.ok("invite")["invitation"], "--yes")["request"], "--yes")
        meet_all(root, sam, alma)
        is_allowed = alma.run("check", ben.key, "--team", TEAM).returncode == YES
        is_flagged = alma.ok("roster", "conflicts", "--unsettled")["conflicts"] != []
        self.assertTrue(is_flagged or not is_allowed, "ben is back in the team, and nothing is flagged")

    def test_nothing_is_flagged_if_no_removal_is_undone_unseen(self):
        root = self.founder().serve()
        sam, alma = running(root, "sam", "admin"), running(root, "alma", "admin")
        ana, ben = running(root, "ana", "device"), running(root, "ben", "device")
        everyone = root, sam, alma
        meet_all(*everyone)
        alma.ok("roster", "sign", TEAM, ana.key, ben.key)
        alma.ok("roster", "remove", TEAM, ben.key)
        meet_all(*everyone)
        # Ana only moves. Ben moves twice, and is put back in between by one who has seen the removal.
        for device, options in (ana, ()), (ben, ("--team", TEAM)), (ben, ()):
            request = device.ok("join", sam.ok("invite")["invitation"], "--yes")["request"]
            sam.ok("enroll", request, "--yes", *options)
            device.address = device.ok("status")["listen"]
            device.meet(sam)
            meet_all(*everyone)
            self.assertEqual(alma.run("check", device.key, "--team", TEAM).returncode, YES)
            self.assertEqual(alma.ok("roster", "conflicts", "--unsettled")["conflicts"], [])

    def test_control_two_other_edits(self):
        self.assert_flagged_or_denied(False, False)


if __name__ == "__main__":
    unittest.main()
