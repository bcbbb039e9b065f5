"""The conflicts in a reply are read just after its roster. The strict check allows for that, and for nothing else."""
import collections
import unittest

from ..strict_check import Judge
from .test_last_copies import ROSTER, fact, listing


def is_reported(version, conflicts, arriving=("v3", "v1b"), later=(), members=()):
    """Version 2 is in force. While the device answers, it gets version 3 and a second version 1."""
    reply = {"roster": {"id": f"v{version}", "version": version, "members": list(members)}, "conflicts": [{"version": each} for each in conflicts]}
    events = [
        {"e": "begin", "period": 60}, {"e": "device", "dev": "a", "key": "A", "honest": True, "founder": True},
        fact("charter", "A", None, {"kind": "charter", "roots": ["A"]}),
        *(fact(f"v{each}", "A", "charter", {**ROSTER, "version": each}) for each in (1, 2, 3)),
        fact("v1b", "A", "charter", {**ROSTER, "members": ["A"]}),
        listing("a", 1, "v1", "v2", *{"v3", "v1b"} - {*arriving, *later}),
        {"e": "call", "dev": "a", "run": 1, "op": "roster", "args": {"team": "t"}, "reply": reply},
        listing("a", 1, *arriving, anew=False), listing("a", 1, *later, anew=False),
    ]
    violations = []
    Judge("story", [{**event, "t0": time, "t1": time + 0.5} for time, event in enumerate(events)], collections.Counter(), violations)
    return any(promise == "B8" for promise, _, _ in violations)


class TwoMoments(unittest.TestCase):
    def test_both_may_be_of_one_moment(self):
        for version, conflicts in (2, []), (3, []), (3, [1]):
            self.assertFalse(is_reported(version, conflicts))

    def test_the_conflicts_may_be_of_a_later_one(self):
        self.assertFalse(is_reported(2, [1]))

    def test_but_not_of_an_earlier_one(self):
        self.assertTrue(is_reported(3, [], arriving=["v1b", "v3"]))

    def test_nor_of_one_after_the_next_listing(self):
        self.assertTrue(is_reported(2, [1], arriving=["v3"], later=["v1b"]))

    def test_a_roster_that_was_outdated_before_the_question_is_reported(self):
        self.assertTrue(is_reported(2, [1], arriving=["v1b"]))

    def test_so_is_a_conflict_that_is_hidden_or_made_up_and_a_wrong_member(self):
        self.assertTrue(is_reported(2, [], arriving=["v3"]))
        self.assertTrue(is_reported(2, [2]))
        self.assertTrue(is_reported(2, [1], members=["A"]))
