"""A roster that a peer has held back from a full disk is waited for, and only until that peer is back or a period has passed."""
import unittest

from .. import contract
from ..contract.lines import HONEST, VERDICTS
from ..judge import gap, judge, reasons
from .story import COMPLETE, stale
from .witnesses import FIRST, Witnesses, roster

DECLINED = {"outcome": "cut", "fault": "disk", "reason": "facts were declined, since a disk is full or fails"}
WHOLE = {**COMPLETE, "witnessed": True}


class HeldBack(Witnesses):
    KIT = [*Witnesses.KIT, roster("of B", "B", "t", 1)]

    def chapters(self):
        return (self.hold_back,)

    def hold_back(self):
        """a has a roster by B that b and r lack, and b's disk is full when they meet. The period is 10 s."""
        for device, more in ("a", ["of B"]), ("r", []):
            self.start(device, *FIRST, *more)
            self.link(device)
        ample, self.free = self.free, self.said("room", 0)
        self.start("b", *FIRST)
        self.call("b", "meetings", DECLINED, address="a")
        self.free = ample
        self.start("b", *FIRST)
        for pause in 0, self.said("seconds with room", 1):
            self.time += pause
            self.call("b", "meetings", WHOLE, address=self.said("it then meets", "r"))
        op, args = self.said("question", ("roster", {"team": "t"}))
        self.ask("b", op, self.said("reply", stale("facts_missed", peer=self.said("it waits for", "A"))), None, **args)


class Gap(unittest.TestCase):
    def broken(self, lies, word):
        found = judge([HeldBack(lies).events], 0.001, [contract, gap, reasons]).violations
        return {promise for promise, complaints in found.items() if any(word in each for each in complaints)}

    def test_the_refusal_is_true_across_a_restart(self):
        for peer in "A", None:
            self.assertEqual(self.broken({"it waits for": peer}, "facts_missed"), set())

    def test_it_needs_a_full_disk_a_team_and_a_peer_that_has_not_come_back_within_the_period(self):
        lies = {"room": 1 << 30}, {"question": ("trusted", {"key": "D"})}, {"it waits for": "D"}, {"it then meets": "a"}, {"seconds with room": 11}
        for each in lies:
            self.assertEqual(self.broken(each, "facts_missed"), {HONEST, reasons.REASON}, each)

    def test_no_answer_is_given_within_that_period(self):
        answer = {"reply": {"roster": None, "conflicts": []}}
        self.assertEqual(self.broken(answer, "held back"), {VERDICTS, gap.HELD_BACK})
        self.assertEqual(self.broken({**answer, "seconds with room": 11}, "held back"), set())
