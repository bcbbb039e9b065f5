"""The contract's judge catches a handover that signs too much or too little."""
import unittest

from ..contract.lines import HANDED, KEPT
from .story import FIRST, KIT, Script, enrollment, roster, view
from .test_contract import violations

MEMBER = enrollment("ec2", "B", "eb", "C", "device")


def copy(*members):
    return view("r1b", "B", "eb", kind="roster", team="t", version=1, members=list(members))


class Handover(Script):
    """`b` is partial, takes over from `a`, and says that nothing is left."""

    KIT, DEVICES = [*KIT, roster("r1", 1, "C")], "ab"

    def chapters(self):
        return (self.taking_over,)

    def taking_over(self):
        keep, signed = self.said("keep", ["t"]), self.said("signed", [MEMBER, copy("C")])
        self.events[0]["keeps"] = {"b": keep}
        for device in "ab":
            self.start(device, *FIRST, *(["r1"] if device == "a" or "t" in keep else []))
            self.link(device)
        self.call("b", "meetings", {"outcome": "partial", "unsettled": []}, address="a")
        self.call("b", "handover/takeover", {"keys": ["C"]}, leaver="A", keys=self.said("chosen", ["C"]))
        self.follow("b", *(fact["id"] for fact in signed))
        for fact in signed:
            self.call("b", "fact", fact, id=fact["id"])
        self.call("b", "handover/progress", {"to_take_over": [], "to_sign_again": [], "preview": {}}, key="A")
        for device in "ab":
            self.follow(device)


class Handovers(unittest.TestCase):
    def test_an_honest_one_passes(self):
        self.assertEqual(violations(Handover, {}), set())

    def test_no_key_or_roster_may_be_left(self):
        for signed in [MEMBER], [copy("C")]:
            self.assertEqual(violations(Handover, {"signed": signed}), {HANDED})

    def test_nor_a_roster_that_only_its_whole_peer_holds(self):
        self.assertEqual(violations(Handover, {"keep": ["elsewhere"], "signed": [MEMBER]}), {HANDED})

    def test_only_true_copies_of_what_was_chosen_may_be_signed(self):
        self.assertEqual(violations(Handover, {"chosen": []}), {KEPT})
        self.assertEqual(violations(Handover, {"signed": [MEMBER, copy("B", "C")]}), {KEPT, HANDED})
