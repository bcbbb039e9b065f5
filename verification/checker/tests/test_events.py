"""The revocation in a notice that waited is an event where the notice began to wait, and in all later runs too."""
import unittest

from ..judge.feeds import EVENTS, EXPORT
from .limits import FIRST, Limits
from .story import export, notice, page, results, roster
from .test_witnesses import violations

C_REVOKED = {"event": "key_revoked", "key": "C", "id": "rc"}
R1, R2 = ({"event": "roster_changed", "id": id} for id in ("r1", "r2"))


class NoticeThatWaited(Limits):
    KIT = [*Limits.KIT, roster("r1", 1), roster("r2", 2)]

    def chapters(self):
        return self.wait, self.read_after_restart

    def wait(self):
        """The log then has: the first facts, N's notice as pending, r1, r2, N's enrollment, and the notice again."""
        self.start("a", *FIRST)
        if self.said("the notice waits", True):
            self.call("a", "facts", results("nc", "pending"), facts=["#nc"])
        self.hand_in("a", "r1")
        self.hand_in("a", "r2", "en", "nc")

    def read_after_restart(self):
        if self.said("the store is wiped, and gets all in order", False):
            self.note("fault", device="a", kind="wipe")
            self.note("emptied", device="a")
        self.runs["a"] = len(self.events)
        self.note("start", run=self.runs["a"], device="a")
        self.call("a", "arrivals", page(*FIRST, "r1"))
        self.follow("a", "r2", "en", "nc")
        self.ask("a", "events", {"events": [C_REVOKED, R1], "next": "r1"}, "the first page", after=0)
        self.ask("a", "events", {"events": [R2], "next": "nc"}, "the second page", after="r1")
        self.ask("a", "events", {"events": [C_REVOKED, R1, R2], "next": "nc"}, "all at once", after=0)


class NoticeThatWaits(Limits):
    KIT = [*Limits.KIT, notice("nt", "N", "rt"), {**roster("junk", 1), "author": "T", "via": "et"}]

    def chapters(self):
        return (self.wait,)

    def wait(self):
        """It revokes T, and so cuts off T's roster."""
        self.start("a", *FIRST)
        self.hand_in("a", "junk")
        if self.said("the notice waits", True):
            self.call("a", "facts", results("nt", "pending"), facts=["#nt"])
        self.ask("a", "events", {"events": [{"event": "key_revoked", "key": "T", "id": "rt"}], "next": "junk"}, None, after="eg")
        self.ask("a", "export", export([*FIRST, "rt"]), None)


class ViaThatCameBack(Limits):
    KIT = NoticeThatWaited.KIT

    def chapters(self):
        return (self.repair,)

    def repair(self):
        """The repair loses N's enrollment, so N's notice waits where it lay. The enrollment is back before any listing."""
        self.start("a", *FIRST, "en", "nc", "r1", "r2")
        if file := self.said("the damaged file", "facts-1"):
            self.note("fault", device="a", kind="flip", file=file)
            self.note("examined", device="a")
        self.runs["a"] = len(self.events)
        self.note("start", run=self.runs["a"], device="a")
        order = self.said("the order", ["r1", "r2", "en", "nc"])
        self.follow("a", *FIRST, *order)
        self.ask("a", "events", {"events": [C_REVOKED, R1]}, "the first page", after=0)
        self.ask("a", "events", {"events": [C_REVOKED, R1, R2], "next": order[-1]}, "all at once", after=0)


class BackupThatOutlivedAWipe(ViaThatCameBack):
    def chapters(self):
        return self.repair, self.come_back

    def come_back(self):
        self.note("fault", device="a", kind="backup", copy="taken")
        self.note("fault", device="a", kind="wipe")
        self.note("emptied", device="a")
        self.note("fault", device="a", kind="backup", copy="empty")
        if copy := self.said("the copy that is put back", "taken"):
            self.note("fault", device="a", kind="restore", copy=copy, store_only=False)
        self.runs["a"] = len(self.events)
        self.note("start", run=self.runs["a"], device="a")
        self.follow("a", *FIRST, "r1", "r2", "en", "nc")
        self.ask("a", "events", {"events": [C_REVOKED, R1]}, "the page after that", after=0)


class Events(unittest.TestCase):
    def test_a_notice_that_waited_in_an_earlier_run_is_told_of_before_it_arrives(self):
        self.assertEqual(violations({}, NoticeThatWaited), {})

    def test_nothing_else_may_be_skipped(self):
        for lies in (
            {"the first page": {"events": [C_REVOKED], "next": "r1"}},
            {"the second page": {"events": [], "next": "nc"}},
            {"all at once": {"events": [R1, R2], "next": "nc"}},
            {"the notice waits": False},
            {"the store is wiped, and gets all in order": True},
        ):
            with self.subTest(lies=lies):
                self.assertIn(EVENTS, violations(lies, NoticeThatWaited))

    def test_a_notice_that_still_waits_cuts_off_rosters_and_its_revocation_is_exported(self):
        self.assertEqual(violations({}, NoticeThatWaits), {})
        self.assertEqual(violations({"the notice waits": False}, NoticeThatWaits).keys(), {EVENTS, EXPORT})

    def test_a_notice_whose_via_came_back_after_a_repair_is_told_of_where_it_lay(self):
        self.assertNotIn(EVENTS, violations({}, ViaThatCameBack))

    def test_but_only_if_the_log_was_damaged_and_the_via_has_moved_and_nothing_else_is_skipped(self):
        for lies in (
            {"the damaged file": None},
            {"the damaged file": "cards-1"},
            {"the order": ["en", "r1", "r2", "nc"]},
            {"the first page": {"events": [C_REVOKED, R2]}},
            {"all at once": {"events": [R1, R2], "next": "nc"}},
            {"all at once": {"events": [C_REVOKED, R1], "next": "nc"}},
        ):
            with self.subTest(lies=lies):
                self.assertIn(EVENTS, violations(lies, ViaThatCameBack))

    def test_a_backup_brings_back_the_notices_that_waited_in_it(self):
        self.assertNotIn(EVENTS, violations({}, BackupThatOutlivedAWipe))

    def test_but_no_other_does_and_nothing_else_may_be_skipped(self):
        for lies in (
            {"the copy that is put back": None},
            {"the copy that is put back": "empty"},
            {"the page after that": {"events": [C_REVOKED, R2]}},
        ):
            with self.subTest(lies=lies):
                self.assertIn(EVENTS, violations(lies, BackupThatOutlivedAWipe))
