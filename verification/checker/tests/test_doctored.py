"""The judge can fail: an honest history passes, and each single lie in it is held against the promise that it breaks."""
import unittest

from ..judge import judge
from ..judge.agreement import AGREED, UNHEARD
from ..judge.durability import DURABLE, PENDING, REPAIR, RUNNING
from ..judge.ending import CONVERGENCE
from ..judge.facts import EXACT, VALID
from ..judge.feeds import CURSORS, EVENTS, EXPORT
from ..judge.freshness import AVAILABLE, CATCH_UP, STALE
from ..judge.meetings import OUTSIDERS, SAME, SHUT_OUT
from ..judge.reasons import REASON
from ..judge.revocations import NOTICE, RESERVE
from ..judge.verdicts import AUDIT, FINAL, ROSTER, VERDICT
from .story import (ACCEPTED, ALL, COMPLETE, FIRST, JUST_STARTED, NOT_AGREED, NOT_CAUGHT_UP, REVOCATION, ROSTERS, SIGNED, Story, audit, error, events,
                    export, in_force, notice, page, pages, revocation, stale, status)

TRUSTED = {"answer": "trusted"}
SELF_APPOINTED = {"by": "guardians", "sponsor": "A", "guardians": {"keys": ["A"], "quorum": 1}, "consent": "CA", "cosignatures": []}


def told(ids, *more):
    return {"events": [*events(*ids)["events"], *more]}


def burst(unreported):
    return {"event": "burst", "author": "A", "unreported": unreported}


# (the promise, the label of a reply in the story, what is said instead)
LIES = (
    (DURABLE, "facts after a crash", page(*ACCEPTED[:-1])),
    (DURABLE, "facts after a crash", page(*FIRST, *SIGNED, "nc")),
    (DURABLE, "rosters arrive", page("r1", "r2", "r3")),
    (DURABLE, "read back", error("not_found")),
    (DURABLE, "status on a damaged disk", status()),
    (DURABLE, "status on a damaged disk", status(mended="a fact", caught_up=True)),
    (DURABLE, "status after the repair", status(caught_up=True)),
    (DURABLE, "facts from a snapshot", page(*ALL[:-1])),
    (DURABLE, "the snapshot is called unsound, with so much room", 1 << 30),
    (DURABLE, "the snapshot is called unsound, with so much room", 8 << 20),
    (RUNNING, "read back", error("disk_full")),
    (RESERVE, "revoking a trusted key", error("disk_full")),
    (PENDING, "pending fact read", ROSTERS[0]),
    (PENDING, "pending comes due", page("ea")),
    (EXACT, "read back", {**REVOCATION, "bytes": "#other"}),
    (VALID, "forgery", {"results": [{"id": "bad", "result": "stored"}]}),
    (VALID, "meeting brings", page(*ACCEPTED[3:], "bad")),
    (VALID, "meeting brings", page(*ACCEPTED[3:], "invented")),
    (VALID, "facts after a crash", page(*reversed(ALL))),
    (VALID, "r1", {**ROSTERS[0], "author": "C", "via": "ec"}),
    (VALID, "read back", {**REVOCATION, "id": "unasked", "bytes": "#unasked"}),
    (VALID, "the revocation", {**REVOCATION, "via": "ea"}),
    (VALID, "the revocation", {**REVOCATION, "author": "B"}),
    (VALID, "the revocation", revocation("rc", "A", "C", "B")),
    (VALID, "the revocation", {**REVOCATION, "body": {**REVOCATION["body"], "proof": SELF_APPOINTED}}),
    (VALID, "the notice", notice("nc", "B", "rc")),
    (VALID, "the notice", notice("nc", "A", "r1")),
    (NOTICE, "the revocation arrives", page("es", "rc")),
    (SAME, "first meeting", {**COMPLETE, "peer": "C"}),
    (SAME, "short meeting", COMPLETE),
    (SAME, "meeting brings", page(*SIGNED)),
    (SAME, "meeting brings", page(*SIGNED, "rc")),
    (SAME, "meeting brings", page(*SIGNED[:3], "rc", "nc")),
    (SHUT_OUT, "thief calls", COMPLETE),
    (OUTSIDERS, "subkey calls", COMPLETE),
    (OUTSIDERS, "subkey gets", page("ea", "ec", "es", "r1")),
    (VERDICT, "explanation", {"standing": "trusted", "team": {"allowed": False}}),
    (VERDICT, "explanation", {"standing": "cut_off", "team": {"allowed": True}}),
    (VERDICT, "status after a crash", status(standing="revoked")),
    (VERDICT, "status after a crash", status(facts=12)),
    (VERDICT, "stranger", TRUSTED),
    (VERDICT, "dropped member", {"answer": "allowed"}),
    (VERDICT, "last answer of a", {"answer": "untrusted"}),
    (FINAL, "revoked key", TRUSTED),
    (FINAL, "its subkey", {"answer": "allowed"}),
    (FINAL, "revoked key after a crash", TRUSTED),
    (ROSTER, "two versions", in_force(1, "A")),
    (ROSTER, "conflict", in_force(3, "A", conflicts=[3])),
    (ROSTER, "conflict", in_force(2, "B", "C")),
    (ROSTER, "conflicts", {"conflicts": []}),
    (ROSTER, "r1", {**ROSTERS[0], "body": {**ROSTERS[0]["body"], "version": 0}}),
    (AGREED, "on an old disk", TRUSTED),
    (CATCH_UP, "after a call that was cut", TRUSTED),
    (STALE, "status after a crash", status(stale=None)),
    (STALE, "answer after a crash", TRUSTED),
    (STALE, "answer on a damaged disk", TRUSTED),
    (STALE, "long after", TRUSTED),
    (UNHEARD, "first meeting", {"outcome": "cut"}),
    (CATCH_UP, "status after a wipe", status(caught_up=True)),
    (CATCH_UP, "status after a wipe and a crash", status(caught_up=True)),
    (CATCH_UP, "status half caught up", status(caught_up=True)),
    (AVAILABLE, "revoked key after a crash", NOT_AGREED),
    (AVAILABLE, "explanation", NOT_AGREED),
    (REASON, "answer after a crash", NOT_CAUGHT_UP),
    (REASON, "answer after a crash", stale("expired", seconds=10)),
    (REASON, "answer after a crash", stale("excluded")),
    (REASON, "answer after a crash", stale("unconfirmed", branch="A")),
    (REASON, "answer after a crash", stale("witness_untrusted", witness="C")),
    (REASON, "answer after a crash", stale("revocation_declined", key="A")),
    (REASON, "answer after a crash", stale("undocumented")),
    (REASON, "thief calls", {"outcome": "refused", "witnessed": True}),
    (REASON, "on an old disk", stale("witness_untrusted", witness="A")),
    (CURSORS, "old cursor", pages(ALL[4:])),
    (EVENTS, "events", events("r1", "r3", "r3b", "rc")),
    (EVENTS, "events", events("r1", "r2", "r3", "rc")),
    (EVENTS, "events after catching up", events("r1", "r2", "r3", "r3b")),
    (EVENTS, "events", events("r1", "r2", "r3", "r3b", "rc", "invented")),
    (EVENTS, "events", told(["r1", "r3", "r3b", "rc"], {"event": "roster_conflict", "team": "t", "version": 2})),
    (EVENTS, "events after catching up", told(["r1", "r2", "r3", "r3b"], {"event": "key_revoked", "key": "C", "id": "r1"})),
    (EVENTS, "events", told(["r3", "r3b", "rc"], burst(1))),
    (EVENTS, "events", told(["r3", "r3b", "rc"], burst(99))),
    (EVENTS, "events", {**events("r1", "r2", "r3", "r3b"), "next": "nc"}),
    (EVENTS, "events", {**events(), "next": "nc"}),
    (EXPORT, "export", export(FIRST[:2], SIGNED[:3], ["ec", "rc", "nc"])),
    (EXPORT, "export", export(ACCEPTED[:-1])),
    (EXPORT, "export", export(ACCEPTED[:-2])),
    (EXPORT, "export", export(ALL)),
    (EXPORT, "export", export(ACCEPTED, ["altered"])),
    (EXPORT, "export", export(ACCEPTED[:3], ACCEPTED[3:])),
    (EXPORT, "export", export(["ec", "rc"], ["ea", "eb", *SIGNED, "nc"])),
    (CATCH_UP, "half caught up", TRUSTED),
    (REPAIR, "status after a crash", status(mended="a torn write")),
    (REPAIR, "facts after the repair", page(*ALL[:4], "rc", "nc")),
    (RUNNING, "read back", error("failed")),
    (AUDIT, "audit of a", audit(disagreements=["something"])),
    (RUNNING, "exit code", -9),
    (AUDIT, "audit under load", audit(facts=10)),
    (AUDIT, "audit under load", audit(revoked_keys=0)),
    (AUDIT, "audit of a", audit(trusted_keys=4)),
    (CONVERGENCE, "audit of b", audit(facts=10, verdicts_digest="other")),
    (CONVERGENCE, "last answer of b", JUST_STARTED),
    (CONVERGENCE, "last status of b", status(confirmed=False)),
    (CONVERGENCE, "b settles", False),
    (CONVERGENCE, "b keeps its own revocation to itself", True),
)


def violations(lies):
    return dict(judge([Story(lies).events], skew=0.001).violations)


class Doctored(unittest.TestCase):
    def test_the_honest_story_passes(self):
        self.assertEqual(violations({}), {})

    def test_each_lie_is_caught(self):
        for promise, label, lie in LIES:
            with self.subTest(label=label, lie=lie):
                self.assertIn(promise, violations({label: lie}))

    def test_a_power_loss_does_not_excuse_a_repair_that_claims_no_loss(self):
        interrupted = {"the power goes before the audit": True}
        self.assertEqual(violations(interrupted), {})
        for label in "status on a damaged disk", "status still unexamined":
            with self.subTest(label=label):
                self.assertIn(DURABLE, violations({**interrupted, label: status(mended="a fact", caught_up=True)}))

    def test_a_cut_meeting_does_not_excuse_a_repair_that_claims_no_loss(self):
        for meeting in "a meeting is cut after the repair", "a call is cut after the repair":
            with self.subTest(meeting=meeting):
                self.assertEqual(violations({meeting: True}), {})
                self.assertIn(DURABLE, violations({meeting: True, "status after the repair": status(caught_up=True)}))

    def test_a_start_may_fail_only_on_a_full_disk_and_must_say_so(self):
        full, other = {"message": "the disk is full"}, {"message": "the manifest is malformed"}
        no_space = {"message": "No space left on device (os error 28)"}
        for said in full, no_space:
            self.assertEqual(violations({"a start fails": {"error": said, "free": 0}}), {})
        for said, free in (full, 1 << 20), (no_space, 1 << 20), (other, 0), (None, 0):
            with self.subTest(said=said, free=free):
                self.assertIn(RUNNING, violations({"a start fails": {"error": said, "free": free}}))

    def test_one_flipped_bit_excuses_no_loss(self):
        self.assertIn(REPAIR, violations({"a second bit flips": False}))

    def test_a_repair_does_not_excuse_what_was_acknowledged_after_it(self):
        self.assertIn(DURABLE, violations({"it takes a fact after the repair": True}))

    def test_a_fact_counts_from_the_first_request_for_it_even_if_the_reply_was_lost(self):
        early = {"before the revocation": {"answer": "untrusted"}}
        self.assertIn(VERDICT, violations(early))
        self.assertIn(VERDICT, violations({**early, "a revocation loses its reply": "B"}))
        self.assertEqual(violations({**early, "a revocation loses its reply": "C"}), {})
        later = {**REVOCATION, "date": 1001}
        self.assertIn(VERDICT, violations({**early, "a revocation loses its reply": "C", "the revocation": later}))

    def test_a_burst_stands_for_as_many_facts_as_it_counts(self):
        self.assertEqual(violations({"events": told(["r3", "r3b", "rc"], burst(2))}), {})
