"""A carrier was once handed more revocations than its failing disk could keep. Its disk is sound again, and it passes on one that it has stored."""

import resource
import unittest

from test_passing_on import PassingOn, post, revocations
from test_kept_in_repair import enroll, shrink_home


class StoredAfterAnOverflow(PassingOn):
    def assert_no_disk_is_blamed(self, has_overflowed, is_small=False):
        self.set_up(lost=3000, junk=0)
        if has_overflowed:
            facts = revocations(self.root, self.lost)
            self.carrier.stop()
            if is_small:
                shrink_home(self.carrier)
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

    def test_a_stored_revocation_cuts_no_meeting(self):
        self.assert_no_disk_is_blamed(has_overflowed=True)

    def test_nor_after_its_home_has_overflowed(self):
        self.assert_no_disk_is_blamed(has_overflowed=True, is_small=True)


if __name__ == "__main__":
    unittest.main()
