"""A revocation whose reply was lost may be dated ahead of its request, but only just after its signer's last one."""
import unittest

from ..judge import facts, judge, verdicts
from .limits import FIRST, Limits
from .story import error, revocation


class Burst(Limits):
    def chapters(self):
        return (self.burst,)

    def burst(self):
        self.start("a", *FIRST)
        self.call("a", "revocations", {**revocation("before", "A", "T"), "date": self.said("the date before", 1009)}, key="T")
        self.call("a", "revocations", error("failed"), key=self.said("asked", "F"))
        self.call("a", "fact", {**revocation("ahead", "A", "F"), "date": self.said("its date", 1010)}, id="ahead")


class Origins(unittest.TestCase):
    def was_asked(self, lies):
        found = judge([Burst(lies).events], 0.001, [facts]).violations
        return not any("nobody asked" in each for each in found.get(facts.VALID, ()))

    def test_the_second_after_the_last_one_is_its_date(self):
        self.assertTrue(self.was_asked({}))

    def test_no_other_date_is_and_no_other_key(self):
        for lies in {"its date": 1011}, {"the date before": 9999, "its date": 10_000}, {"asked": "C"}:
            self.assertFalse(self.was_asked(lies), lies)


class AskedTwice(Limits):
    def chapters(self):
        return (self.twice,)

    def twice(self):
        """The second request gives the very revocation that the first has stored."""
        ahead = {**revocation("ahead", "A", "F"), "date": 1010}
        self.start("a", *FIRST)
        self.call("a", "revocations", {**revocation("before", "A", "T"), "date": self.said("the date before", 1009)}, key="T")
        steps = [lambda: self.call("a", "revocations", error("failed"), key=self.said("asked", "F")), lambda: self.status("a", len(FIRST) + 2)]
        for step in steps[::self.said("the order", 1)]:
            step()
        self.time += 1
        self.call("a", "revocations", ahead, key="F")
        self.follow("a", "before", "ahead")


class Counted(unittest.TestCase):
    def is_reported(self, lies):
        return bool(judge([AskedTwice(lies).events], 0.001, [verdicts]).violations)

    def test_it_may_count_from_the_lost_request_on(self):
        self.assertFalse(self.is_reported({}))

    def test_not_before_that_nor_with_another_date_or_key(self):
        for lies in {"the order": -1}, {"the date before": 1000}, {"asked": "C"}:
            self.assertTrue(self.is_reported(lies), lies)
