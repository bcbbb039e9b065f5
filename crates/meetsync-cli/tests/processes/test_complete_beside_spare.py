"""A carrier passes on a revocation from its spare, of a key that its peer knows already."""

import resource
import unittest

from known_issues import known_issue
from test_passing_on import PassingOn, in_spare, post, revocations, yeses


class OfAKnownKey(PassingOn):
    def assert_complete_means_the_same(self, is_declined):
        # The others make the log longer than the spare.
        self.set_up(lost=1, junk=0, others=3000)
        self.carrier.stop()
        self.carrier.serve(log="off", restore_signals=False).meet(self.root)
        if is_declined:
            resource.prlimit(self.carrier.daemon.pid, resource.RLIMIT_FSIZE, (600_000, 600_000))
        facts = revocations(self.root, self.lost)
        self.carrier.api("POST", "/v1/facts", {"facts": facts})
        self.assertEqual(in_spare(self.carrier, facts), is_declined)

        report = post(self.carrier, "meetings", address=self.tablet.address)
        self.assertEqual(yeses(self.tablet, self.lost), 0)
        if report["outcome"] == "complete":
            standings = [device.standing(self.lost[0]) for device in (self.carrier, self.tablet)]
            self.assertEqual(*standings, "complete, but the carrier has not stored it")

    def test_control_it_is_stored(self):
        self.assert_complete_means_the_same(is_declined=False)

    @known_issue(773, "the carrier has not stored it")
    def test_it_waits_in_the_spare(self):
        self.assert_complete_means_the_same(is_declined=True)


if __name__ == "__main__":
    unittest.main()
