"""A revocation whose reply was lost may be dated ahead of its request, but only just after its signer's last one."""
import unittest

from ..judge import facts, judge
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
