"""A new roster may skip a version, but only one that this device has lost."""
import unittest

from ..judge import judge, verdicts
from .witnesses import FIRST, Witnesses, roster


class SignsAgain(Witnesses):
    def chapters(self):
        return (self.sign,)

    def sign(self):
        self.start("b", *FIRST, "r1", *self.said("it had listed", ["r2"]))
        self.note("fault", device="b", kind=self.said("fault", "truncate"))
        self.start("b", *FIRST, "r1", mended="a fact", caught_up=False)
        self.note("examined", device="b")
        self.start("b", *FIRST, "r1")
        self.call("b", "rosters", roster("new", "B", "t", self.said("version", 3), "B"), team="t", members=["B"])
        self.follow("b", "new")


class VersionsAfterALoss(unittest.TestCase):
    def test_it_goes_just_above_the_lost_one(self):
        lies = {}, {"version": 4}, {"fault": "kill"}, {"it had listed": []}
        found = [verdicts.ROSTER in judge([SignsAgain(lie).events], 0.001, [verdicts]).violations for lie in lies]
        self.assertEqual(found, [False, True, True, True])
