"""A disk fails all reads of the log, while the device has in memory all that a meeting needs."""

import unittest

from test_failing_disk import FailingDisk
from test_passing_on import post, revocations, yeses
from test_under_repair import enroll_subkey


class WithAllInMemory(FailingDisk):
    def fail_reads(self, device):
        """One request that needs the disk is enough, such as an app's export."""
        self.flag.touch()
        self.assertEqual(device.api("GET", "/v1/export?after=0")[0], 500)

    def assert_they_cross(self, keys, reads_fail):
        for device in self.carrier, self.tablet:
            device.meet(self.root)
        self.carrier.meet(self.tablet)
        self.assertEqual(yeses(self.tablet, keys), len(keys))
        post(self.carrier, "facts", facts=revocations(self.root, keys))
        if reads_fail:
            self.fail_reads(self.carrier)
        self.meet_often()
        self.assertEqual(yeses(self.tablet, keys), 0, "they stayed with the carrier")

    def of_a_subkey(self, reads_fail):
        self.prepare("carrier", 0)
        self.assert_they_cross([enroll_subkey(self.root)], reads_fail)

    def test_control_a_subkey_and_a_sound_disk(self):
        self.of_a_subkey(reads_fail=False)

    def test_the_revocation_of_a_subkey(self):
        self.of_a_subkey(reads_fail=True)


if __name__ == "__main__":
    unittest.main()
