"""A witness's later meeting replaces its earlier one, also if it now warns that it may lack rosters."""
import unittest

from ..judge import freshness, judge
from .limits import FIRST, Limits
from .story import COMPLETE, stale

WITNESSED = {**COMPLETE, "witnessed": True}


class WarnsLater(Limits):
    def chapters(self):
        return (self.warn,)

    def warn(self):
        """b agrees with a. Then a's disk fills up, and the two meet again."""
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        self.call("b", "meetings", WITNESSED, address="a")
        self.time += 1
        second = self.said("the second witness", "a")
        ample, self.free = self.free, self.said("room", 0)
        self.start(second, *FIRST)
        self.free = ample
        self.link(second)
        if self.said("they meet again", True):
            self.call("b", "meetings", WITNESSED, address=second)
        self.ask("b", self.said("asked", "roster"), stale("not_agreed", subtree=None), None, **self.said("about", {"team": "t"}))
        for device in self.DEVICES:
            self.follow(device)


class LaterWarnings(unittest.TestCase):
    def is_explained(self, lies):
        found = judge([WarnsLater(lies).events], 0.001, [freshness]).violations
        return not any("not_agreed" in each for each in found.get(freshness.AVAILABLE, ()))

    def test_teams_may_then_be_refused(self):
        self.assertTrue(self.is_explained({}))

    def test_but_not_after_another_witnesss_warning_or_none_and_no_key_is(self):
        for lies in {"the second witness": "d"}, {"room": 1 << 30}, {"they meet again": False}, {"asked": "trusted", "about": {"key": "C"}}:
            self.assertFalse(self.is_explained(lies), lies)
