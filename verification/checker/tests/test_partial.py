"""The contract's judge catches what only a partial device can get wrong."""
import unittest

from ..contract.full_members import BESIDE_A_FULL_MEMBER
from ..contract.lines import AS_WHOLE, CONVERGES, HONEST, KEPT, LOCAL, SAME
from ..judge import ending
from ..judge.findings import Findings
from ..judge.history import History
from .story import FIRST, KIT, Script, enrollment, in_force, revocation, roster, stale, view
from .test_contract import complaints, violations


class Phone(Script):
    """`b` does not keep the team, and has only its older roster."""

    KIT, DEVICES, KEEP = [*KIT, roster("r1", 1, "C"), roster("r2", 2)], "ab", ["elsewhere"]

    def chapters(self):
        return (self.asking,)

    def asking(self):
        self.events[0]["keeps"] = {"b": self.KEEP}
        for device, rosters in ("a", ("r1", "r2")), ("b", ("r1",)):
            self.start(device, *FIRST, *rosters)
            self.link(device)
        self.call("b", "meetings", {"outcome": "partial", "unsettled": []}, address="a")
        self.call("b", "trusted", {"answer": "trusted"}, "a device", key="C")
        self.call("b", "allowed", stale("not_kept"), "a removed member", key="C", team="t")
        self.call("b", "roster", stale("not_kept"), "the roster", team="t")
        for device in "ab":
            self.follow(device)


class Keeper(Phone):
    KEEP = ["t"]


class CutVisitor(Script):
    """`b` is new, and its only meeting is cut. `a` is not above it."""

    KIT, DEVICES = [*KIT, roster("r1", 1, "C")], "ab"
    CUT = {"outcome": "cut", "fault": "link", "witnessed": True}

    def chapters(self):
        return (self.asking,)

    def asking(self):
        self.note("visitor", device="b", key="B", keep=self.said("it keeps", ["t"]))
        self.start("a", *FIRST, "r1")
        self.start("b", *FIRST, caught_up=False)
        for device in "ab":
            self.link(device)
        self.call("b", "meetings", self.CUT, "the meeting", address="a")
        self.follow("b", *self.said("it gets", ["r1"]))
        self.call("b", "trusted", {"answer": "trusted"}, key="C")
        for device in "ab":
            self.follow(device)


class Stranded(Script):
    """Only the partial device `b` still holds `r1`. Its signer has replaced it with `r2`, and `other` is another admin's."""

    KIT = [*KIT, roster("r1", 1, "C"), roster("r2", 2), view("other", "B", "eb", kind="roster", team="t", version=3, members=[])]
    DEVICES = "ab"

    def chapters(self):
        return (self.holding,)

    def holding(self):
        self.events[0]["keeps"] = {"b": self.said("it keeps", ["elsewhere"])}
        self.start("a", *FIRST, *self.said("a holds", ["r2"]))
        self.start("b", *FIRST, "r1", *self.said("b also holds", ["r2"]))


class FullMember(Script):
    """The roster of `t` lists C, G and H. The admins of G and H have teams of their own, and only F has signed a flood."""

    KIT = [
        *KIT, enrollment("ef", "A", "ea", "F", "admin", "n/f"), enrollment("eg", "F", "ef", "G", "device", "n/f"),
        enrollment("ei", "F", "ef", "I", "device", "n/f"), enrollment("ee", "A", "ea", "E", "admin", "n/e"),
        enrollment("eh", "E", "ee", "H", "device", "n/e"), roster("r1", 1, "C", "G", "H"), revocation("rf", "A", "F"),
        {**view("flood", "F", "ef", kind="roster", team="n/f", version=1, members=[]), "bytes": "#flood:2000"},
    ]
    DEVICES = "ab"

    def chapters(self):
        return (self.asking,)

    def asking(self):
        self.events[0]["keeps"] = {"b": self.said("it keeps", ["t", "n"])}
        for device in "ab":
            self.start(device, *FIRST, "ef", "eg", "ei", "ee", "eh", "r1", *self.said("both also hold", []))
            self.link(device)
        self.call("b", "meetings", {"outcome": "partial", "unsettled": ["F"]}, address="a")
        refusal = stale(self.said("the reason", "not_agreed"), subtree=self.said("it names", "G"))
        self.call("b", self.said("the question", "allowed"), refusal, **self.said("about", {"key": "B", "team": "t"}))
        for device in "ab":
            self.follow(device)


class PartialWitness(Script):
    """`a` keeps all that `b` does, and more. `r` is whole. `b` asks about a team that it does not keep."""

    KIT, DEVICES = [*KIT, roster("r1", 1, "C")], "abr"
    FINISHED = {"outcome": "partial", "unsettled": []}

    def chapters(self):
        return (self.asking,)

    def asking(self):
        self.events[0]["keeps"] = {"a": self.said("a keeps", ["t", "elsewhere"]), "b": self.said("b keeps", ["elsewhere"])}
        for device in self.DEVICES:
            self.start(device, *FIRST, "r1")
            self.link(device)
        self.call("a", "meetings", self.said("a meets r", {"outcome": "cut"}), address="r")
        self.follow("a")
        if self.said("a is put back", False):
            self.note("fault", device="a", kind="backup", copy="old")
            self.note("fault", device="a", kind="restore", copy="old")
        self.start("a", *FIRST, "r1")
        self.link("a")
        self.call("b", "meetings", self.FINISHED, address="a")
        self.call("b", "roster", stale("not_agreed", subtree=None), team="t")
        for device in self.DEVICES:
            self.follow(device)


class Compacted(Script):
    """`b` keeps G's scope, and is handed G's subkey after a compaction. G is cut off."""

    KIT, DEVICES = [*FullMember.KIT, enrollment("es", "G", "eg", "S", "subkey", "n/f"), revocation("rg", "F", "G")], "b"

    def chapters(self):
        return (self.handing_in,)

    def handing_in(self):
        self.events[0]["keeps"] = {"b": ["n"]}
        self.start("b", *FIRST, "ef", "eg", *self.said("it holds", ["rf"]))
        if self.said("it compacts", True):
            self.call("b", "compaction", {"dropped_facts": 1})
        self.call("b", "facts", {"results": [{"id": "es", "result": "refused", "code": "not_kept"}]}, facts=["#es"])


def complaints_at_the_end(lies):
    history, findings = History([Stranded(lies).events], skew=0.001), Findings()
    part, whole = (history.runs_of[device][-1].most_trust() for device in "ba")
    ending.check_part(history, findings, "b", part, whole, late=set())
    return " ".join(findings.violations[ending.CONVERGENCE])


class Partial(unittest.TestCase):
    def test_an_honest_one_passes(self):
        self.assertEqual(violations(Phone, {}), set())

    def test_an_answer_must_hold_with_the_facts_that_it_left_out(self):
        for lies in {"a removed member": {"answer": "allowed"}}, {"the roster": in_force(1, "C")}:
            self.assertEqual(violations(Phone, lies), {AS_WHOLE})

    def test_it_neither_refuses_nor_leaves_out_what_it_keeps(self):
        self.assertEqual(violations(Phone, {"a device": stale("not_kept")}), {HONEST})
        self.assertEqual(violations(Keeper, {}), {HONEST, SAME})

    def test_a_cut_meeting_catches_it_up_only_if_it_got_all_that_it_keeps(self):
        self.assertEqual(violations(CutVisitor, {}), set())
        for lies in {"it gets": []}, {"it keeps": []}, {"the meeting": {**CutVisitor.CUT, "witnessed": False}}:
            self.assertIn(AS_WHOLE, violations(CutVisitor, lies))

    def test_it_need_not_pass_on_a_replaced_roster_of_a_team_that_it_does_not_keep(self):
        self.assertEqual(complaints_at_the_end({}), "")
        for lies in {"it keeps": ["t"]}, {"a holds": []}, {"b also holds": []}, {"a holds": ["other"], "b also holds": ["other"]}:
            with self.subTest(lies=lies):
                self.assertRegex(complaints_at_the_end(lies), "has not passed on .*'r1'")

    def test_a_refused_denial_beside_a_full_member_fails_the_run_and_is_named_as_the_known_bug(self):
        self.assertEqual([(promise, BESIDE_A_FULL_MEMBER in each) for promise, each in complaints(FullMember, {}) if promise != CONVERGES], [(LOCAL, True)])

    def test_no_other_refusal_is_named_so(self):
        for lies in (
            {"it keeps": []},
            {"both also hold": ["rf"]},
            {"the reason": "no_room"},
            *({"it names": key} for key in ("C", "H", "I", "F", None)),
            {"about": {"key": "C", "team": "t"}},
            {"the question": "roster", "about": {"team": "t"}},
        ):
            found = [each for promise, each in complaints(FullMember, lies) if promise == LOCAL]
            self.assertEqual([BESIDE_A_FULL_MEMBER in each for each in found], [False], lies)

    def test_a_partial_witness_speaks_for_other_scopes_only_once_it_has_had_all_heads(self):
        finished = {"a meets r": PartialWitness.FINISHED}
        beside_a_flood = {"outcome": "partial", "unsettled": ["F"]}
        for lies in {}, {**finished, "a is put back": True}, {"a meets r": {**beside_a_flood, "fault": "link"}}:
            self.assertNotIn(LOCAL, violations(PartialWitness, lies), lies)
        for lies in finished, {"a meets r": beside_a_flood}, {"a keeps": []}, {"b keeps": ["t"]}:
            self.assertIn(LOCAL, violations(PartialWitness, lies), lies)

    def test_it_may_decline_a_fact_only_if_a_compaction_can_have_dropped_its_signers_enrollment(self):
        self.assertNotIn(KEPT, violations(Compacted, {}))
        for lies in {"it compacts": False}, {"it holds": []}, {"it holds": ["rg"]}:
            self.assertIn(KEPT, violations(Compacted, lies), lies)
