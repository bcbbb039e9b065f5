"""`never_restored` is changed, and the store is lost together with the file that says where the second copy was."""

import unittest

import test_moved_second_copy as moved
from support import ProcessTest


class LostPointer(ProcessTest):
    keep_it_in = moved.MovedSecondCopy.keep_it_in
    assert_the_thief_stays_out = moved.MovedSecondCopy.assert_the_thief_stays_out

    def test_a_changed_place_a_lost_store_and_a_lost_pointer(self):
        self.assert_the_thief_stays_out("../second", loses_store=True, mishap=lambda depot: (depot.dir / "store.revocations-at").unlink())


if __name__ == "__main__":
    unittest.main()
