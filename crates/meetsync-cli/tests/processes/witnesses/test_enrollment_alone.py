"""A carrier hands on the enrollment of a key whose revocation its log lacks, and keeps the revocation."""

import unittest

from test_passing_on import ALL_FAILS, LOG_FAILS, PassingOn, limit_files, post, revocations, yeses
from test_kept_in_repair import enroll


class OnlyTheHomeHasIt(PassingOn):
    limit = LOG_FAILS

    def assert_no_yes(self, is_declined, is_known, carrier_calls=False):
        # The others make the log longer than the limit on files.
        self.set_up(lost=0, junk=0, others=3000)
        self.carrier.stop()
        self.carrier.serve(log="off", restore_signals=False)
        lost = enroll(self.root, 1)
        for device in [self.carrier] + [self.tablet] * is_known:
            device.meet(self.root)
        self.hand_to_carrier(revocations(self.root, lost), self.limit if is_declined else None)
        caller, called = (self.carrier, self.tablet) if carrier_calls else (self.tablet, self.carrier)
        report = post(caller, "meetings", address=called.address)
        self.assertNotEqual(self.tablet.standing(lost[0]), "unknown")
        self.tablet.meet(self.root)
        self.assertEqual(yeses(self.tablet, lost), 0, "the enrollment crossed alone")
        return report, self.carrier.standing(lost[0])

    def assert_complete_only_if_stored(self, carrier_calls):
        report, standing = self.assert_no_yes(is_declined=True, is_known=False, carrier_calls=carrier_calls)
        if self.limit == LOG_FAILS:
            self.assertEqual((report["outcome"], standing), ("complete", "revoked"))
        else:
            self.assertNotEqual(report["outcome"], "complete", "the carrier has not stored it")

    def test_control_it_is_stored(self):
        self.assert_no_yes(is_declined=False, is_known=False)

    def test_control_the_peer_knows_the_key(self):
        self.assert_no_yes(is_declined=True, is_known=True)

    def test_the_peer_first_hears_of_the_key_from_the_carrier(self):
        self.assert_no_yes(is_declined=True, is_known=False)

    def test_the_meeting_is_complete_only_if_the_carrier_has_stored_it(self):
        self.assert_complete_only_if_stored(carrier_calls=False)

    def test_and_so_the_carrier_reports_it(self):
        self.assert_complete_only_if_stored(carrier_calls=True)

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
        limit_files(self.carrier, self.limit)
        self.carrier.api("POST", "/v1/facts", {"facts": revocations(self.root, [admin.key])})
        post(self.tablet, "meetings", address=self.carrier.address)
        self.tablet.meet(self.root)
        self.assertEqual(yeses(self.tablet, [admin.key, *below]), 0, "the enrollment crossed alone")


class NoWriteTookIt(OnlyTheHomeHasIt):
    limit = ALL_FAILS


if __name__ == "__main__":
    unittest.main()
