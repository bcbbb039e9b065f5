"""A cut meeting explains a refusal only about a key that the peer is above, and that it may have held revoked, or a sibling of two such keys."""
import unittest
from typing import Any

from .. import contract
from ..contract.lines import LOCAL
from ..judge import freshness, judge
from .limits import FIRST, Limits
from .story import COMPLETE, CUT, error, revocation, stale
from .witnesses import roster


class CalledRevoked(Limits):
    def chapters(self):
        return (self.cut,)

    def cut(self):
        """b has agreed with d. Then it meets a, which holds the revocation of T, the admin of K."""
        carrier = self.said("the carrier", "a")
        for device in self.DEVICES:
            self.start(device, *FIRST, "ek")
            self.link(device)
        self.call("b", "meetings", {**COMPLETE, "witnessed": True}, address="d")
        self.time += 1
        self.hand_in(self.said("the holder", carrier), *self.said("the revocations", ("rt",)))
        if shared := self.said("b holds these too", ()):
            self.hand_in("b", *shared)
            self.time += 1
        if outcome := self.said("the meeting", CUT):
            self.call("b", "meetings", outcome, address=carrier)
        if self.said("it agrees with d again", False):
            self.time += 1
            self.call("b", "meetings", {**COMPLETE, "witnessed": True}, address="d")
        self.time += 1
        self.ask("b", "trusted", stale("not_agreed", subtree=self.said("it names", "T")), None, key=self.said("asked", "K"))
        for device in self.DEVICES:
            self.follow(device)


class DiesUnlisted(Limits):
    def chapters(self):
        return (self.cut,)

    def cut(self):
        """b has agreed with d. Then a revokes T, names it to b, and dies before it has listed that revocation."""
        for device in self.DEVICES:
            self.start(device, *FIRST, "ek")
            self.link(device)
        self.call("b", "meetings", {**COMPLETE, "witnessed": True}, address="d")
        self.time += 1
        steps = [lambda: self.call("a", "revocations", revocation("rt", "A", "T"), "its reply", key=self.said("it is asked for", "T")), self.refusal]
        for step in steps[::self.said("the order", 1)]:
            step()
        if self.said("it lists nothing new", False):
            self.follow("a")

    def refusal(self):
        self.call("b", "meetings", CUT, address="a")
        self.time += 1
        self.ask("b", "trusted", stale("not_agreed", subtree="T"), None, key="K")
        self.follow("d")


class Signs(Limits):
    DEVICES = "abt"
    KIT = [*Limits.KIT, revocation("rf", "A", "F")]

    def chapters(self):
        return (self.cut,)

    def cut(self):
        """t has agreed with b. Then it meets its sponsor a, which holds the revocations of t's siblings C and F."""
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        self.call("t", "meetings", {**COMPLETE, "witnessed": True}, address="b")
        self.time += 1
        self.hand_in("a", *self.said("a holds", ["rc", "rf"]))
        self.call("t", "meetings", self.said("the meeting", CUT), address=self.said("the peer", "a"))
        self.time += 1
        op, args = self.said("the request", ("rosters", {"team": "t", "members": []}))
        self.ask("t", op, stale("not_agreed", subtree=self.said("it names", "T")), None, **args)
        for device in self.DEVICES:
            self.follow(device)


class Signer(Limits):
    KIT = [*Limits.KIT, roster("t1", "T", "n/t", 1, "C"), roster("a1", "A", "n/t", 1), roster("a2", "A", "n/t", 2, "C"), roster("t2", "T", "n/t", 2)]

    def chapters(self) -> tuple[Any, ...]:
        return (self.cut,)

    def cut(self) -> None:
        """b has agreed with d. Then it meets a, which holds the revocation of T, who has signed a roster."""
        for device in self.DEVICES:
            self.start(device, *FIRST, *self.said("the rosters", ("t1",)))
            self.link(device)
        self.call("b", "meetings", {**COMPLETE, "witnessed": True}, address="d")
        self.time += 1
        self.hand_in(self.said("the holder", "a"), "rt")
        self.call("b", "meetings", self.said("the meeting", CUT), address="a")
        self.time += 1
        op, args = self.said("the question", ("roster", {"team": "n/t"}))
        self.ask("b", op, stale("not_agreed", subtree="T"), None, **args)
        for device in self.DEVICES:
            self.follow(device)


class Refusals(unittest.TestCase):
    def is_explained(self, lies, story=CalledRevoked):
        found = judge([story(lies).events], 0.001, [freshness, contract]).violations
        [of_the_design, of_the_contract] = (not any("not_agreed" in each for each in found.get(line, ())) for line in (freshness.AVAILABLE, LOCAL))
        self.assertEqual(of_the_design, of_the_contract, lies)
        return of_the_design

    def test_the_named_key_and_those_below_it_may_be_refused(self):
        for key in "TK":
            self.assertTrue(self.is_explained({"asked": key}), key)

    def test_so_may_a_sibling_of_two_such_keys_but_only_after_the_same_cut(self) -> None:
        sibling = {"it names": "F", "asked": "F", "the revocations": ("rt", "rc")}
        self.assertTrue(self.is_explained(sibling))
        for lies in (
            {"the meeting": COMPLETE},
            {"the holder": "d"},
            {"it agrees with d again": True},
            {"it names": "K", "asked": "K"},
            {"b holds these too": ("rt", "rc")},
            {"b holds these too": ("rc",)},
            {"the revocations": ("rt",)},
        ):
            self.assertFalse(self.is_explained(sibling | lies), lies)

    def test_nothing_else_is(self):
        for lies in (
            {"asked": "C"},
            {"it names": "K"},
            {"the meeting": None},
            {"the meeting": COMPLETE},
            {"the carrier": "d"},
            {"the holder": "d"},
            {"it agrees with d again": True},
        ):
            self.assertFalse(self.is_explained(lies), lies)

    def test_a_team_may_be_refused_only_if_the_named_key_has_signed_a_roster_that_decides(self) -> None:
        for lies in {}, {"the question": ("allowed", {"key": "C", "team": "n/t"})}, {"the rosters": ("a1", "a2", "t2")}:
            self.assertTrue(self.is_explained(lies, Signer), lies)
        for lies in (
            {"the rosters": ("a1",)},
            {"the rosters": ("t1", "a2")},
            {"the question": ("roster", {"team": "n/other"})},
            {"the question": ("trusted", {"key": "C"})},
            {"the holder": "d"},
            {"the meeting": COMPLETE},
        ):
            self.assertFalse(self.is_explained(lies, Signer), lies)

    def test_a_carrier_that_died_need_not_have_listed_the_revocation(self):
        for lies in {}, {"its reply": error("failed")}:
            self.assertTrue(self.is_explained(lies, DiesUnlisted), lies)

    def test_but_it_must_have_been_asked_for_by_then(self):
        for lies in (
            {"the order": -1},
            {"its reply": error("not_entitled")},
            {"its reply": error("failed"), "it is asked for": "D"},
            {"its reply": error("failed"), "it lists nothing new": True},
        ):
            self.assertFalse(self.is_explained(lies, DiesUnlisted), lies)

    def test_signing_may_be_refused_for_the_signers_own_key_and_for_no_other(self):
        def is_explained(lies):
            return freshness.AVAILABLE not in judge([Signs(lies).events], 0.001, [freshness]).violations

        for lies in {}, {"the request": ("enrollments", {"consent": {"key": "S"}})}:
            self.assertTrue(is_explained(lies), lies)
        for lies in {"it names": "C"}, {"a holds": []}, {"a holds": ["rc"]}, {"the meeting": COMPLETE}, {"the peer": "b"}, {"the request": ("roster", {"team": "t"})}:
            self.assertFalse(is_explained(lies), lies)
