"""A meeting that is cut while the orphans are compared has agreed on every span. That denies no unknown key, and catches nobody up."""
import unittest

from ..judge.agreement import UNHEARD
from ..judge.freshness import CATCH_UP
from . import limits
from .story import CUT
from .test_witnesses import violations
from .witnesses import FIRST, UNTRUSTED, Witnesses, partial


class CutLate(Witnesses):
    def chapters(self):
        return (self.cut,)

    def cut(self):
        """a holds the revocation of S, which neither has an enrollment of."""
        self.start("a", *FIRST, *self.said("the witness has more", ["r1", "rs"]))
        self.link("a")
        if is_wiped := self.said("b is wiped", False):
            self.note("emptied", device="b")
        self.start("b", *FIRST, caught_up=not is_wiped)
        self.call("b", "meetings", {**CUT, "witnessed": True}, "the meeting", address="a")
        self.follow("b", *self.said("it brings", ["r1"]))
        self.time += 1
        self.follow("a")
        self.ask("b", "trusted", UNTRUSTED, None, key="Z")


class CutAmongOrphans(unittest.TestCase):
    def test_an_unknown_key_may_not_be_denied(self):
        for lies in (
            {},
            {"it brings": []},
            {"the witness has more": ["r1", "rs", "rc"]},
            {"the witness has more": [], "it brings": []},
            {"the meeting": CUT},
            {"the meeting": {**partial("T"), "witnessed": True}},
        ):
            with self.subTest(lies=lies):
                self.assertIn(UNHEARD, violations(lies, CutLate))

    def test_it_catches_nobody_up(self):
        self.assertIn(CATCH_UP, violations({"b is wiped": True}, CutLate))


class CutByDamage(Witnesses):
    def chapters(self):
        return (self.cut,)

    def cut(self):
        """b is wiped, and later damaged. It finds that out only when all has crossed."""
        self.start("a", *FIRST, "r1")
        self.link("a")
        self.note("emptied", device="b")
        self.note("fault", device="b", kind=self.said("the fault", "flip"), file="index")
        self.start("b", *FIRST, caught_up=False)
        self.note("request", n=-1, run=self.runs["b"], op="meetings", args={"address": "a"})
        self.follow("b", *self.said("it brings", ["r1"]))
        self.ask("b", "trusted", {"answer": "trusted"}, None, key="R")
        self.note("reply", n=-1, body={**CUT, "peer": "A", "witnessed": True, "fault": "disk", **self.said("the report", {})})
        self.follow("b")
        self.status("b", len(FIRST) + 1, confirmed=False)
        self.follow("a")


class CutByAFailedRead(unittest.TestCase):
    def test_it_may_have_caught_the_device_up_first(self):
        self.assertNotIn(CATCH_UP, violations({}, CutByDamage))

    def test_not_if_a_fact_is_lacking_or_anything_else_cut_it(self):
        for lies in {"it brings": []}, {"the fault": "kill"}, {"the report": {"fault": "link"}}, {"the report": {"witnessed": False}}:
            with self.subTest(lies=lies):
                self.assertIn(CATCH_UP, violations(lies, CutByDamage))


class CutInTheSurvey(limits.Limits):
    def chapters(self):
        return (self.cut,)

    def cut(self):
        """b is wiped. It has all but the junk of F, and the orphan that revokes K, when the link goes."""
        self.start("a", *limits.FIRST, "j1", "j2", "rk", *self.said("the witness also has", []))
        self.link("a")
        self.note("emptied", device="b")
        self.start("b", caught_up=False)
        self.call("b", "meetings", {**CUT, "witnessed": True, "fault": "link", **self.said("the report", {})}, address="a")
        self.follow("b", *self.said("it brings", [*limits.FIRST, "j1", "rk"]))
        self.status("b", len(limits.FIRST) + 2, confirmed=False)
        self.follow("a")


class WithRoom(CutInTheSurvey):
    KIT = [{**each, "bytes": each["bytes"].removesuffix(":600")} for each in limits.Limits.KIT]


class CutBesideAFullSubtree(unittest.TestCase):
    def test_it_may_have_caught_the_device_up(self):
        self.assertNotIn(CATCH_UP, violations({}, CutInTheSurvey))

    def test_not_if_a_fact_or_an_orphan_is_lacking_or_nothing_was_agreed(self):
        for lies in (
            {"it brings": [*limits.FIRST, "j1"]},
            {"the witness also has": ["en"]},
            {"the witness also has": ["rc"]},
            {"the report": {"witnessed": False}},
            {"the report": {"fault": "disk"}},
        ):
            with self.subTest(lies=lies):
                self.assertIn(CATCH_UP, violations(lies, CutInTheSurvey))

    def test_not_if_no_subtree_can_be_full(self):
        self.assertIn(CATCH_UP, violations({}, WithRoom))

    def test_while_it_owes_a_late_fact_it_may_be_cut_and_lack_nothing(self):
        self.assertNotIn(CATCH_UP, violations({"it brings": [*limits.FIRST, "j1", "j2", "rk", "en"]}, WithRoom))
        self.assertIn(CATCH_UP, violations({"it brings": [*limits.FIRST, "j1", "rk", "en"]}, WithRoom))
