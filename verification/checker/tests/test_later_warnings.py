"""A witness's later meeting replaces its earlier one, also if it now warns that it may lack rosters."""
import unittest

from ..judge import freshness, judge
from .limits import FIRST, Limits
from .story import COMPLETE, CUT, stale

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
        if self.said("d agrees too", False):
            self.call("b", "meetings", WITNESSED, address="d")
            self.time += 1
        second = self.said("the second witness", "a")
        ample, self.free = self.free, self.said("room", 0)
        self.start(second, *FIRST)
        self.free = ample
        self.link(second)
        if outcome := self.said("they meet again", WITNESSED):
            self.call("b", "meetings", outcome, address=second)
        self.time += 1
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

    def test_nor_if_an_earlier_agreement_still_stands(self):
        for lies in {"d agrees too": True}, {"they meet again": CUT}:
            self.assertFalse(self.is_explained(lies), lies)
