"""A store is restored or wiped, and its first witness has not heard of a removal that it held."""

import shutil
import unittest

from test_lost_removals import LostRemoval


class RestoredRemoval(LostRemoval):
    def assert_the_removal_is_awaited_after(self, lose_it):
        store = self.alma.dir / "store"
        backup = shutil.copytree(store, self.home / "backup")
        removal = self.sign(self.alma.key)
        self.alma.ok("get", removal["id"], "--out", self.home / "removal")
        shutil.rmtree(store)
        lose_it(backup, store)
        self.alma.serve().meet(self.root)
        self.assertIn("have an admin sign a version above 2", self.answer_after_a_meeting())
        self.root.ok("add", self.home / "removal")
        self.assertEqual(self.answer_after_a_meeting(), "denied")

    def test_after_a_restore(self):
        self.assert_the_removal_is_awaited_after(shutil.copytree)

    def test_after_a_wipe(self):
        self.assert_the_removal_is_awaited_after(lambda backup, store: None)


if __name__ == "__main__":
    unittest.main()
