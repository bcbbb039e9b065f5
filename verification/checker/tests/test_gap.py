"""A roster that a peer has held back from a full disk is waited for, and only until that peer is back or a period has passed."""
import unittest

from .. import contract
from ..contract.lines import HONEST, VERDICTS
from ..judge import gap, judge, reasons
from ..judge.history import History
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
        if self.said("a newcomer called long before", False):
            self.start("b", *FIRST)
            self.newcomer_calls("B", COMPLETE)
            self.time += 100
        if self.said("it met r long before", False):
            self.start("b", *FIRST)
            self.call("b", "meetings", WHOLE, address="r")
            self.time += 100
        ample, self.free = self.free, self.said("room", 0)
        self.start("b", *FIRST)
        self.call("b", "meetings", DECLINED, address="a")
        if called := self.said("a newcomer calls", None):
            self.newcomer_calls(called, DECLINED)
        self.free = ample
        self.start("b", *FIRST)
        for pause in 0, self.said("seconds with room", 1):
            self.time += pause
            self.call("b", "meetings", WHOLE, address=self.said("it then meets", "r"))
        op, args = self.said("question", ("roster", {"team": "t"}))
        self.ask("b", op, self.said("reply", stale("facts_missed", peer=self.said("it waits for", "A"))), None, **args)

    def newcomer_calls(self, called, outcome):
        self.runs["n"] = len(self.events)
        self.note("start", run=self.runs["n"], device=None)
        self.status("n", 0, caught_up=False)
        self.call("n", "newcomer calls", {**outcome, "peer": called}, address=called.lower())


class Wiped(Witnesses):
    def chapters(self):
        return (self.wipe,)

    def note(self, event, **fields):
        if event == "start" and fields["device"] == "b":
            is_first = not any(each["event"] == "start" and each["device"] == "b" for each in self.events)
            fields["lacks_forgotten"] = self.said("it ran 0.2.0" if is_first else "it still runs 0.2.0", False)
        super().note(event, **fields)

    def wipe(self):
        for device in "rb":
            self.start(device, *FIRST)
            self.link(device)
        self.note("fault", device="b", kind="backup", copy="old")
        if self.said("it is upgraded", False):
            self.start("b", *FIRST)
            self.call("b", "meetings", WHOLE, address="r")
            self.time += 100
        self.note("fault", device="b", **self.said("the loss", {"kind": "wipe"}))
        if self.said("it is mended", False):
            self.start("b", *FIRST)
            self.note("examined", device="b")
        self.start("b", *FIRST)
        self.call("b", "meetings", WHOLE, address="r")
        self.ask("b", "roster", stale("facts_missed", peer=None), None, team="t")


class Gap(unittest.TestCase):
    def test_a_wipe_explains_it_only_after_a_release_that_names_no_rosters(self):
        for was_old in True, False:
            found = judge([Wiped({"it ran 0.2.0": was_old}).events], 0.001, [reasons]).violations
            self.assertEqual(any("facts_missed" in each for each in found.get(reasons.REASON, ())), not was_old)

    def test_damage_explains_it_only_where_rosters_can_be_lost_without_a_name(self):
        for file, was_old, is_explained in ("facts-0", False, True), ("awaited", False, True), ("home-1", True, True), ("home-1", False, False), ("reserve", False, False):
            story = Wiped({"it ran 0.2.0": was_old, "the loss": {"kind": "flip", "file": file}, "it is mended": True})
            found = judge([story.events], 0.001, [contract, reasons]).violations
            for promise in HONEST, reasons.REASON:
                self.assertEqual(any("facts_missed" in each for each in found.get(promise, ())), not is_explained, file)

    def test_after_an_upgrade_only_the_old_second_folder_explains_it(self):
        restore = {"kind": "restore", "copy": "old"}
        for loss, is_explained in ({"kind": "wipe"}, False), ({**restore, "store_only": True}, False), (restore, True):
            story = Wiped({"it ran 0.2.0": True, "it is upgraded": True, "the loss": loss})
            found = judge([story.events], 0.001, [contract, reasons]).violations
            for promise in HONEST, reasons.REASON:
                self.assertEqual(any("facts_missed" in each for each in found.get(promise, ())), not is_explained, loss)

    def test_a_witness_of_a_release_without_gaps_warns_of_none(self):
        for is_still_old in True, False:
            history = History([Wiped({"it ran 0.2.0": True, "it still runs 0.2.0": is_still_old}).events], 0.001)
            run = history.runs_of["b"][-1]
            self.assertEqual(gap.may_warn(history, run, run.end, run.end), not is_still_old)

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

    def test_it_may_name_a_newcomer_that_has_called_it(self):
        for called, broken in ("B", set()), ("A", {HONEST, reasons.REASON}):
            self.assertEqual(self.broken({"a newcomer calls": called, "it waits for": "N"}, "facts_missed"), broken)

    def test_it_may_not_name_one_that_called_while_it_had_room(self):
        self.assertEqual(self.broken({"a newcomer called long before": True, "it waits for": "N"}, "facts_missed"), {HONEST, reasons.REASON})

    def test_nor_a_peer_of_the_fleet_that_it_met_only_while_it_had_room(self):
        lies = {"it met r long before": True, "it then meets": "a", "it waits for": "R"}
        self.assertEqual(self.broken(lies, "facts_missed"), {HONEST, reasons.REASON})

    def test_no_answer_is_given_within_that_period(self):
        answer = {"reply": {"roster": None, "conflicts": []}}
        self.assertEqual(self.broken(answer, "held back"), {VERDICTS, gap.HELD_BACK})
        self.assertEqual(self.broken({**answer, "seconds with room": 11}, "held back"), set())
