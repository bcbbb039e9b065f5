"""A carrier hands on the enrollment of a key whose revocation waits in its spare, and keeps the revocation."""

import resource
import unittest

from test_passing_on import PassingOn, in_spare, post, revocations, yeses
from test_spare import enroll


class EnrollmentWithoutItsRevocation(PassingOn):
    def assert_no_yes(self, is_declined, is_known, carrier_calls=False):
        # The others make the log longer than the spare.
        self.set_up(lost=0, junk=0, others=3000)
        self.carrier.stop()
        self.carrier.serve(log="off", restore_signals=False)
        lost = enroll(self.root, 1)
        for device in [self.carrier] + [self.tablet] * is_known:
            device.meet(self.root)
        if is_declined:
            resource.prlimit(self.carrier.daemon.pid, resource.RLIMIT_FSIZE, (600_000, 600_000))
        facts = revocations(self.root, lost)
        self.carrier.api("POST", "/v1/facts", {"facts": facts})
        self.assertEqual(in_spare(self.carrier, facts), is_declined)
        caller, called = (self.carrier, self.tablet) if carrier_calls else (self.tablet, self.carrier)
        report = post(caller, "meetings", address=called.address)
        self.assertNotEqual(self.tablet.standing(lost[0]), "unknown")
        self.tablet.meet(self.root)
        self.assertEqual(yeses(self.tablet, lost), 0, "the enrollment crossed alone")
        return report

    def test_control_it_is_stored(self):
        self.assert_no_yes(is_declined=False, is_known=False)

    def test_control_the_peer_knows_the_key(self):
        self.assert_no_yes(is_declined=True, is_known=True)

    def test_the_peer_first_hears_of_the_key_from_the_carrier(self):
        self.assert_no_yes(is_declined=True, is_known=False)

    def test_no_meeting_is_complete_that_leaves_it_in_the_spare(self):
        report = self.assert_no_yes(is_declined=True, is_known=False)
        self.assertNotEqual(report["outcome"], "complete", "the carrier has not stored it")

    def test_nor_does_the_carrier_call_it_complete(self):
        report = self.assert_no_yes(is_declined=True, is_known=False, carrier_calls=True)
        self.assertNotEqual(report["outcome"], "complete", "the carrier has not stored it")

    def test_the_enrollment_goes_on_the_chain_of_another_fact(self):
        """The tablet hears of a revoked admin along with a key that it has enrolled, and that is revoked too."""
        self.set_up(lost=0, junk=0, others=3000)
        self.carrier.stop()
        self.carrier.serve(log="off", restore_signals=False)
        admin = self.root.sponsor("admin", "--role", "admin").serve()
        below = enroll(admin, 3)
        post(admin, "facts", facts=revocations(admin, below[:1]))
        for device in admin, self.carrier:
            device.meet(self.root)
        resource.prlimit(self.carrier.daemon.pid, resource.RLIMIT_FSIZE, (600_000, 600_000))
        self.carrier.api("POST", "/v1/facts", {"facts": revocations(self.root, [admin.key])})
        post(self.tablet, "meetings", address=self.carrier.address)
        self.tablet.meet(self.root)
        self.assertEqual(yeses(self.tablet, [admin.key, *below]), 0, "the enrollment crossed alone")


if __name__ == "__main__":
    unittest.main()
