"""A carrier once declined too many revocations to keep. Its disk is sound again, and it passes on one that it has stored."""

import resource
import unittest

from known_issues import known_issue
from test_passing_on import PassingOn, post, revocations
from test_spare import enroll


class StoredAfterAnOverflow(PassingOn):
    def assert_no_disk_is_blamed(self, has_overflowed):
        self.set_up(lost=3000, junk=0)
        if has_overflowed:
            facts = revocations(self.root, self.lost)
            self.carrier.stop()
            self.carrier.serve(log="off", restore_signals=False)
            resource.prlimit(self.carrier.daemon.pid, resource.RLIMIT_FSIZE, (600_000, 600_000))
            for start in range(0, len(facts), 500):
                self.carrier.api("POST", "/v1/facts", {"facts": facts[start : start + 500]})
        self.carrier.stop()
        self.carrier.serve()
        (key,) = enroll(self.root, 1)
        post(self.root, "revocations", key=key)
        self.carrier.meet(self.root)
        self.assertEqual(self.carrier.standing(key), "revoked")

        report = post(self.tablet, "meetings", address=self.carrier.address)
        self.assertEqual(self.tablet.standing(key), "revoked")
        self.assertEqual((report["outcome"], report["fault"]), ("complete", None), "both have stored it")

    def test_control_no_overflow(self):
        self.assert_no_disk_is_blamed(has_overflowed=False)

    @known_issue(773, "both have stored it")
    def test_a_stored_revocation_cuts_no_meeting(self):
        self.assert_no_disk_is_blamed(has_overflowed=True)


if __name__ == "__main__":
    unittest.main()
