"""A status that says that every question is answered may be overtaken by the revocation of a witness."""
import unittest

from ..judge.reasons import STATUS
from .limits import ALL_CLEAR, FIRST, Limits
from .story import COMPLETE, CUT, stale
from .test_witnesses import violations


class FallenWitness(Limits):
    def chapters(self):
        return (self.fall,)

    def fall(self):
        """b meets a, and then gets N's enrollment from d. Once d is revoked, only a's word is left, which is older."""
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        if self.said("a was met", True):
            self.call("b", "meetings", COMPLETE, address="a")
        self.time += 2
        if self.said("d brought it", True):
            self.hand_in("d", "en")
            self.call("b", "meetings", COMPLETE, "the meeting with d", address="d")
            self.follow("b", "en")
        else:
            self.call("b", "meetings", COMPLETE, address="d")
            self.follow("b")
            self.time += 1
            self.hand_in("b", "en")
        self.time += 2
        if self.said("a calls again", False):
            self.call("a", "meetings", COMPLETE, address="b")
            self.follow("a", "en")
            self.follow("b")
            self.follow("b")
            self.time += 3
        if early := self.said("revoked before the status", []):
            self.hand_in("b", *early)
        self.call("b", "status", ALL_CLEAR, given={"key": "B", "standing": "trusted", "facts": 9 + len(early)})
        self.hand_in("b", *self.said("revoked after it", ["rd"]))
        self.ask("b", "trusted", stale("enrolled_since", key="N"), "the refusal", key="N")


class AllClear(unittest.TestCase):
    def test_an_enrollment_may_lose_the_only_witness_that_spoke_for_it(self):
        self.assertEqual(violations({}, FallenWitness), {})

    def test_only_if_a_witness_fell_since_the_status_and_another_was_met_before_the_enrollment(self):
        for lies in (
            {"revoked after it": []},
            {"revoked after it": ["rc"]},
            {"revoked before the status": ["rd"], "revoked after it": ["rc"]},
            {"a was met": False},
            {"d brought it": False},
            {"the meeting with d": CUT},
            {"a calls again": True},
            {"the refusal": stale("enrolled_since", key="A")},
            {"the refusal": stale("just_started")},
        ):
            with self.subTest(lies=lies):
                self.assertIn(STATUS, violations(lies, FallenWitness))
