"""A new device can catch up, and hear in the same meeting that its witness has just been revoked. The outcome is then `refused`."""
import unittest

from ..judge.freshness import CATCH_UP, FRESH_KEY
from .limits import FIRST, Limits
from .story import COMPLETE, CUT, status
from .test_witnesses import violations
from .witnesses import TRUSTED, UNTRUSTED


def disowning(witness, answers_own_team=False):
    return status(stale=None, partly_stale={"reason": "witness_untrusted", "witness": witness}, answers_own_team=answers_own_team)


class WitnessFalls(Limits):
    def chapters(self):
        return (self.fall,)

    def fall(self):
        self.start("d", *FIRST, *self.said("it was revoked before", []))
        self.link("d")
        self.runs["n"] = len(self.events)
        self.note("start", run=self.runs["n"], device=None)
        self.status("n", 2, caught_up=False)
        self.call("n", "recruit calls", {"outcome": "refused", "witnessed": True}, "the meeting", address="d")
        self.follow("d", *self.said("it hears meanwhile", ["rd"]))
        self.status("n", 8, "the status")
        if self.said("it is asked about another", False):
            self.call("n", "trusted", TRUSTED, key="A")
        self.call("n", "trusted", UNTRUSTED, "the answer", key="D")


class DiskFills(Limits):
    def chapters(self):
        return (self.fills,)

    def fills(self):
        self.start("d", *FIRST)
        self.link("d")
        self.runs["n"] = len(self.events)
        self.note("start", run=self.runs["n"], device=None)
        self.status("n", 2, caught_up=False)
        self.free = self.said("room", 0)
        self.call("n", "recruit calls", {**COMPLETE, "reason": "this device could not record it: the disk is full"}, "the meeting", address="d")
        self.status("n", 7, "the status", caught_up=False)


class Recruit(unittest.TestCase):
    def test_a_complete_meeting_need_not_confirm_it_only_if_its_disk_is_full_and_it_says_so(self):
        self.assertEqual(violations({}, DiskFills), {})
        for lies in {"room": 2 << 20}, {"the meeting": COMPLETE}, {"the status": status(confirmed=False)}:
            with self.subTest(lies=lies):
                self.assertIn(FRESH_KEY, violations(lies, DiskFills))

    def test_it_may_have_caught_up_before_its_witness_fell(self):
        self.assertEqual(violations({}, WitnessFalls), {})

    def test_its_status_may_name_the_witness_as_untrusted(self):
        self.assertEqual(violations({"the status": disowning("D")}, WitnessFalls), {})

    def test_only_if_the_meeting_counted_and_the_witness_fell_during_it_and_gets_no_yes(self):
        for lies in (
            {"the meeting": {"outcome": "refused"}},
            {"the meeting": {**CUT, "witnessed": True}},
            {"it hears meanwhile": []},
            {"it hears meanwhile": ["rc"]},
            {"it was revoked before": ["rd"], "it hears meanwhile": []},
            {"the answer": TRUSTED},
            {"the status": status(stale=None)},
            {"the status": disowning("A")},
            {"the status": disowning("D", answers_own_team=True)},
            {"it is asked about another": True},
        ):
            with self.subTest(lies=lies):
                self.assertIn(CATCH_UP, violations(lies, WitnessFalls))
