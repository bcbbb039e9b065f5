"""A carrier's disk fails all reads of the log, and that cuts one meeting. Its memory holds all that the next ones need."""

import unittest

from test_failing_disk import FailingDisk
from test_passing_on import post, revocations, yeses
from test_under_repair import enroll_subkey


class AfterOneCutMeeting(FailingDisk):
    def assert_they_cross(self, is_cut, lost=0, subkeys=0, junk=0):
        self.prepare("carrier", lost)
        keys = self.lost + [enroll_subkey(self.root) for _ in range(subkeys)]
        puppets = [enroll_subkey(self.thief) for _ in range(junk)]
        for device in self.thief, self.carrier, self.tablet:
            device.meet(self.root)
        self.carrier.meet(self.tablet)
        self.assertEqual(yeses(self.tablet, keys), len(keys))
        post(self.carrier, "facts", facts=revocations(self.root, keys))
        if junk:
            post(self.thief, "facts", facts=revocations(self.thief, puppets))
            self.thief.meet(self.carrier)

        newcomer = self.root.sponsor("newcomer").serve()
        self.flag.touch()
        if is_cut:
            # It needs the old facts, which are only on the disk.
            self.assertEqual(post(newcomer, "meetings", address=self.carrier.address)["outcome"], "cut")
        self.meet_often()
        self.assertEqual(yeses(self.tablet, keys), 0, "they stayed with the carrier")

    def test_control_a_thiefs_junk_and_no_cut(self):
        self.assert_they_cross(is_cut=False, subkeys=1, junk=230)

    def test_control_a_cut_and_no_junk(self):
        self.assert_they_cross(is_cut=True, lost=1, subkeys=1)

    def test_control_260_and_no_cut(self):
        self.assert_they_cross(is_cut=False, lost=260)

    def test_a_subkey_behind_a_thiefs_junk(self):
        self.assert_they_cross(is_cut=True, subkeys=1, junk=230)

    def test_260_and_nobody_cheats(self):
        self.assert_they_cross(is_cut=True, lost=260)


if __name__ == "__main__":
    unittest.main()
