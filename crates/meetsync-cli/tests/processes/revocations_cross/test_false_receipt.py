"""A refused carrier hands its revocations to a tablet whose disk takes no write at all."""

import resource
import unittest

from test_passing_on import PassingOn, post, revocations, yeses


class RefuserThatStoresNothing(PassingOn):
    def assert_no_false_receipt(self, writes_fail):
        self.set_up(lost=12, junk=0)
        self.tablet.stop()
        self.tablet.serve(log="off", restore_signals=False).meet(self.root)
        post(self.tablet, "facts", facts=revocations(self.root, [self.carrier.key]))
        post(self.carrier, "facts", facts=revocations(self.root, self.lost))
        if writes_fail:
            resource.prlimit(self.tablet.daemon.pid, resource.RLIMIT_FSIZE, (0, 0))
        said = post(self.carrier, "meetings", address=self.tablet.address)
        is_receipt = said["outcome"] == "refused" and "has not said that it has stored" not in said["reason"]
        self.assertTrue(is_receipt or writes_fail)

        self.tablet.daemon.kill()
        self.tablet.daemon.wait()
        self.tablet.serve(log="off").meet(self.root)
        if is_receipt:
            self.assertEqual(yeses(self.tablet, self.lost), 0, "the carrier was told that they were stored")

    def test_control_a_sound_disk(self):
        self.assert_no_false_receipt(writes_fail=False)

    def test_the_carrier_is_not_told_that_they_are_stored(self):
        self.assert_no_false_receipt(writes_fail=True)


if __name__ == "__main__":
    unittest.main()
