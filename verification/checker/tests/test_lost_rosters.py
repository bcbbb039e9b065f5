"""Damage explains `fact_awaited` only for a roster that the device had, and that would still matter."""
import unittest

from .. import contract
from ..contract.lines import LOCAL
from ..judge import freshness, judge, reasons, verdicts
from .story import COMPLETE, CUT, NOT_AGREED, stale
from .witnesses import FIRST, Witnesses, roster


class Damaged(Witnesses):
    KIT = [*Witnesses.KIT, roster("r2b", "B", "t", 2, "B"), roster("r3", "B", "t", 3), roster("r3b", "B", "t", 3, "B")]

    def chapters(self):
        return (self.lose,)

    def lose(self):
        """b loses A's second roster, which a has and r lacks."""
        for device, more in ("a", ["r2"]), ("r", []), ("b", self.said("it had listed", ["r2"])):
            self.start(device, *FIRST, "r1", *more)
            self.link(device)
        if peer := self.said("it then meets", None):
            self.call("b", "meetings", CUT, address=peer)
            self.follow(peer)
        if team := self.said("it is killed while signing for", None):
            self.note("request", n=-1, run=self.runs["b"], op="rosters", args={"team": team, "members": ["C"]})
            self.note("reply", n=-1, body=None)
        if self.said("it lists once more", False):
            self.follow("b")
        self.note("fault", device="b", kind=self.said("fault", "truncate"))
        self.start("b", *FIRST, "r1", mended="a fact", caught_up=False)
        self.note("examined", device="b")
        self.start("b", *FIRST, "r1", *self.said("it holds", []))
        self.call("b", "meetings", {**COMPLETE, "witnessed": True}, address="r")
        self.ask("b", "roster", stale("fact_awaited", signer=self.said("signer", "A")), None, team=self.said("team", "t"))


class SignsAnew(Damaged):
    def chapters(self):
        return self.lose, self.sign

    def sign(self):
        self.call("b", "rosters", roster("new", "B", "t", self.said("version", 3), "A"), team="t", members=["A"])
        self.follow("b", "new")


class IsMet(Damaged):
    def chapters(self):
        return self.lose, self.meet

    def meet(self):
        """Any damage explains the refusal for one period, since it may have opened a gap."""
        self.time += 11
        self.call("b", "meetings", {**COMPLETE, "witnessed": True}, address="r")
        self.link("b")
        self.start("d", *FIRST, "r1", *self.said("its peer holds", []))
        self.call("d", "meetings", {**COMPLETE, "witnessed": True}, address=self.said("the witness", "b"))
        self.ask("d", "roster", NOT_AGREED, None, team=self.said("its peer's team", "t"))


class LostRosters(unittest.TestCase):
    def assert_explained(self, lies, is_explained=True):
        found = judge([Damaged(lies).events], 0.001, [contract, reasons]).violations
        failed = {promise for promise, complaints in found.items() if any("fact_awaited" in each for each in complaints)}
        self.assertEqual(failed, set() if is_explained else {LOCAL, reasons.REASON}, lies)

    def test_one_that_it_had_listed_is_awaited(self):
        self.assert_explained({})

    def test_it_takes_damage_and_a_missing_roster_of_that_signer_and_team(self):
        for lies in {"fault": "kill"}, {"it holds": ["r2"]}, {"signer": "B"}, {"team": "other"}:
            self.assert_explained(lies, False)

    def test_a_wipe_explains_it_on_the_same_terms(self):
        self.assert_explained({"fault": "wipe"})
        for lies in {"it holds": ["r2"]}, {"signer": "B"}, {"team": "other"}, {"it had listed": []}, {"it holds": ["r3"]}:
            self.assert_explained({"fault": "wipe", **lies}, False)

    def test_one_that_it_never_had_is_not(self):
        for lies in {}, {"it then meets": "r"}, {"it then meets": "a", "it lists once more": True}:
            self.assert_explained({"it had listed": [], **lies}, False)

    def test_a_peer_may_have_brought_it_just_before_the_kill(self):
        self.assert_explained({"it had listed": [], "it then meets": "a"})

    def test_it_may_have_signed_one_that_nobody_saw(self):
        for team in "t", "other":
            self.assert_explained({"signer": "B", "it is killed while signing for": team}, team == "t")

    def test_only_a_higher_version_in_force_outdates_it(self):
        for held, is_explained in (["r3"], False), (["r2b"], True), (["r3", "r3b"], True):
            self.assert_explained({"it holds": held}, is_explained)

    def test_its_next_version_skips_only_one_that_it_has_lost(self):
        for lies in {}, {"version": 2}, {"version": 1}, {"version": 4}, {"it had listed": []}, {"fault": "kill"}, {"it holds": ["r3"]}:
            found = judge([SignsAnew(lies).events], 0.001, [verdicts]).violations
            self.assertEqual(verdicts.ROSTER not in found, lies in ({}, {"version": 2}), lies)

    def test_it_is_no_witness_for_a_team_whose_roster_both_lack(self):
        others = {"fault": "kill"}, {"it holds": ["r2"]}, {"its peer holds": ["r2"]}, {"its peer's team": "other"}, {"the witness": "r"}
        for lies in {}, *others, {"its peer holds": ["r3"]}:
            found = judge([IsMet(lies).events], 0.001, [freshness]).violations
            self.assertEqual(freshness.AVAILABLE in found, bool(lies), lies)
