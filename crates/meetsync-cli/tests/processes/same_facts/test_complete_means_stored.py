"""A carrier passes on a revocation that its log lacks, of a key that its peer knows already."""

import unittest

from test_passing_on import ALL_FAILS, LOG_FAILS, PassingOn, post, revocations, yeses


class OfAKnownKey(PassingOn):
    def assert_complete_means_the_same(self, limit):
        # The others make the log longer than the limit on files.
        self.set_up(lost=1, junk=0, others=3000)
        self.carrier.stop()
        self.carrier.serve(log="off", restore_signals=False).meet(self.root)
        self.hand_to_carrier(revocations(self.root, self.lost), limit)

        report = post(self.carrier, "meetings", address=self.tablet.address)
        self.assertEqual(yeses(self.tablet, self.lost), 0)
        if report["outcome"] == "complete":
            standings = [device.standing(self.lost[0]) for device in (self.carrier, self.tablet)]
            self.assertEqual(*standings, "complete, but the carrier has not stored it")
        self.assertEqual(report["outcome"] == "complete", limit != ALL_FAILS)

    def test_control_it_is_stored(self):
        self.assert_complete_means_the_same(limit=None)

    def test_only_the_home_has_it(self):
        self.assert_complete_means_the_same(LOG_FAILS)

    def test_no_write_took_it(self):
        self.assert_complete_means_the_same(ALL_FAILS)


if __name__ == "__main__":
    unittest.main()
