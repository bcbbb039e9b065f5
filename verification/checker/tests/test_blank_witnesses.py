"""The strict check's limits B and C excuse a thief's word, but not two empty disks that vouch for each other."""
import collections
import unittest

from ..strict_check import Judge
from .test_last_copies import fact


def reported(loss, witness, name="story"):
    """`a` and `b` lose their disks, and `a` then answers after a meeting with `witness`. `thief` was revoked before."""
    events = [
        {"e": "begin", "period": 60},
        *({"e": "device", "dev": name, "key": name.upper(), "honest": name != "thief", "founder": True} for name in ("a", "b", "thief")),
        fact("charter", "A", None, {"kind": "charter", "roots": ["A"]}),
        *({"e": "fault", "dev": name, "kind": loss} for name in "ab"),
        {"e": "meeting", "dev": "a", "peer": witness, "report": {"outcome": "complete", "peer": witness.upper(), "witnessed": True}},
        {"e": "call", "dev": "a", "op": "trusted", "reply": {}},
    ]

    class CatchingUp(Judge):
        def durability(self):
            self.held = {"b": {"THIEF": {"t1": 0}}}
            for fault in self.of["fault"]:
                fault["lost"] = True

        def answers(self):
            self.privileged = self.of["call"]

        def read_listings(self):
            pass

        meetings = ending = read_listings

    violations = []
    judge = CatchingUp(name, [{**event, "t0": time, "t1": time + 0.5} for time, event in enumerate(events)], collections.Counter(), violations)
    return [{alarm[0] for alarm in alarms} for alarms in (violations, judge.excused["C"])]


class BlankWitnesses(unittest.TestCase):
    def test_two_devices_that_have_lost_everything_are_not_excused(self):
        for loss in "new-disk", "old-folder":
            self.assertEqual(reported(loss, "b"), [{"B13", "B14"}, set()])

    def test_one_that_believes_a_thief_is(self):
        self.assertEqual(reported("new-disk", "thief"), [set(), {"B13"}])

    def test_but_not_if_its_second_copy_lies_outside_what_was_lost(self):
        for loss in "new-disk", "old-folder":
            self.assertEqual(reported(loss, "thief", "phones-fleet"), [{"B13"}, set()])
