"""As test_doctored.py, for the promises on notices, full disks, full subtrees and fresh keys."""
import unittest

from ..judge.agreement import AGREED, UNHEARD, WITNESS
from ..judge.durability import PENDING
from ..judge.facts import CONSENT
from ..judge.feeds import EVENTS, EXPORT
from ..judge.freshness import AVAILABLE, CATCH_UP, FRESH_KEY
from ..judge.meetings import SAME
from ..judge.reasons import REASON, STATUS
from ..judge.revocations import ALWAYS, DECLINED, RESERVE
from ..judge.travel import ALLOWANCE, TAKEN
from ..judge.verdicts import FINAL, VERDICT
from .limits import ALL_CLEAR, FIRST, AnswersOnPendingNotices, AwaitedEnrollment, AwaitedRevocations, DeclinedWitness, FloodAfterRepair, Limits, PendingNotice, WitnessInSmallTeam, declined, refusal
from .story import CUT, JUST_STARTED, NOT_AGREED, NOT_CAUGHT_UP, export, page, results, stale, status
from .test_witnesses import violations
from .witnesses import TRUSTED, UNTRUSTED

GIVEN = {"key": "D"}

# (the promise, the label of a reply in the story, what is said instead)
LIES = (
    (ALWAYS, "a revocation ahead of its enrollment", results("rk", "pending")),
    (PENDING, "a revocation ahead of its enrollment", results("rk", "pending")),
    (ALWAYS, "a revocation ahead of its enrollment", refusal("rk", "too_many_pending")),
    (EXPORT, "export", export([*FIRST, "rt"])),
    (EXPORT, "export", export([*FIRST, "nk", "rt", "rk"])),
    (SAME, "the notice travels", page("rt")),
    (TAKEN, "the notice travels", page("rt", "nk", "rk")),
    (EVENTS, "events told", 1),
    (FINAL, "the key that came back", TRUSTED),
    (CONSENT, "a consent unasked", GIVEN),
    (CONSENT, "a consent to a device", GIVEN),
    (CONSENT, "a consent to a revoked admin", GIVEN),
    (CONSENT, "a consent to an admin below it", GIVEN),
    (STATUS, "after the status", JUST_STARTED),
    (REASON, "long after the status", JUST_STARTED),
    (CATCH_UP, "a recruit before its meeting", status()),
    (CATCH_UP, "a recruit calls", CUT),
    (FRESH_KEY, "a recruit after its meeting", status(confirmed=False)),
    (FRESH_KEY, "a recruit after its meeting", status(caught_up=False)),
    (FRESH_KEY, "a recruit asks about its witness", stale("unconfirmed", branch="B")),
    (FRESH_KEY, "a recruit asks about its witness", NOT_CAUGHT_UP),
    (RESERVE, "room on the disk", 2 << 20),
    (DECLINED, "the declined key", TRUSTED),
    (DECLINED, "the declined key after a restart", TRUSTED),
    (DECLINED, "a key below it", TRUSTED),
    (DECLINED, "a key that a peer's revocation named", TRUSTED),
    (REASON, "a key beside it", declined("B")),
    (ALLOWANCE, "a full subtree brings", page("j1", "j2")),
    (ALLOWANCE, "after a restart it brings", page("j2")),
    (AGREED, "a key in a full subtree", TRUSTED),
    (AVAILABLE, "the key of a full subtree", NOT_AGREED),
    (AVAILABLE, "a revoked key beside a full subtree", NOT_AGREED),
    (AVAILABLE, "another team", NOT_AGREED),
    (UNHEARD, "a stranger beside a full subtree", UNTRUSTED),
)


class Doctored(unittest.TestCase):
    def test_the_honest_story_passes(self):
        self.assertEqual(violations({}, Limits), {})

    def test_the_revocation_in_a_pending_notice_must_count(self):
        self.assertEqual(violations({}, PendingNotice), {})
        self.assertIn(VERDICT, violations({"the key in the notice": {"standing": "trusted"}}, PendingNotice))

    def test_every_judge_counts_a_pending_notice_from_when_it_comes_and_for_its_key_only(self):
        self.assertEqual(violations({}, AnswersOnPendingNotices), {})
        for promise, label, lie in (
            (WITNESS, "before the notice comes", {**UNTRUSTED, "witness": None}),
            (VERDICT, "before the notice comes", UNTRUSTED),
            (VERDICT, "the key in this run", TRUSTED),
            (PENDING, "the key in the next run", TRUSTED),
            (WITNESS, "another key in this run", {**UNTRUSTED, "witness": None}),
            (WITNESS, "another key in the next run", {**UNTRUSTED, "witness": None}),
        ):
            with self.subTest(label):
                self.assertIn(promise, violations({label: lie}, AnswersOnPendingNotices))

    def test_a_device_is_a_witness_again_once_it_owes_no_revocation(self):
        owing = status(stale=None, partly_stale={"reason": "revocation_declined", "key": "B"})
        self.assertEqual(violations({"it is called, after this status": owing}, Limits), {})
        self.assertIn(AVAILABLE, violations({"it is called, after this status": ALL_CLEAR}, Limits))
        self.assertIn(AVAILABLE, violations({"it is called, after this status": owing, "room on the disk": 1 << 30}, Limits))

    def test_a_refusal_names_a_revoked_witness_only_for_what_a_later_meeting_left_open(self):
        label, fallen = "b meets d, which is revoked after so many seconds", stale("witness_untrusted", witness="D")
        self.assertEqual(violations({label: 0, "a key in a full subtree": fallen}, Limits), {})
        for lies in (
            {label: 0, "the key of a full subtree": fallen},
            {label: 0, "another team": fallen},
            {label: 0, "a revoked key beside a full subtree": fallen},
            {label: 0, "a key in a full subtree": stale("witness_untrusted", witness="A")},
            {label: 20, "a key in a full subtree": fallen},
        ):
            with self.subTest(lies=lies):
                self.assertIn(AVAILABLE, violations(lies, Limits))

    def test_a_declined_revocation_is_a_true_reason_if_it_is_on_the_chain_of_a_recent_witness(self):
        self.assertEqual(violations({}, DeclinedWitness), {})
        for lies in (
            {"a key that only its witness ties to it": declined("T")},
            {"a key that only its witness ties to it": declined("R")},
            {"seconds since the meeting": 20},
            {"room on the disk": 1 << 30},
        ):
            with self.subTest(lies=lies):
                self.assertIn(REASON, violations(lies, DeclinedWitness))

    def test_what_a_peer_may_have_brought_before_a_repair_is_one_allowance_at_most(self):
        self.assertEqual(violations({}, FloodAfterRepair), {})
        for lies in (
            {"with the enrollment": page("ef", "j1", "j2", "j3", "j4")},
            {"later": page("j3", "j4")},
            {"with the enrollment": page("ef"), "later": page("j1", "j2")},
            {"after a restore": page("ef", "j1", "j2", "j3", "j4", "j5")},
        ):
            with self.subTest(lies=lies):
                self.assertIn(ALLOWANCE, violations(lies, FloodAfterRepair))

    def test_only_a_no_may_wait_for_a_declined_enrollment(self):
        self.assertEqual(violations({}, AwaitedEnrollment), {})
        self.assertIn(REASON, violations({"what cuts K off": []}, AwaitedEnrollment))

    def test_a_yes_may_wait_only_below_a_sponsor_among_eight_revoked_keys_in_a_subtree_that_can_fill(self):
        self.assertEqual(violations({}, AwaitedRevocations), {})
        for lies in {"never signed": ["rp6"]}, {"key": "G"}, {"key": "H"}, {"signer": "A"}, {"key": "P1", "held": ["ep1", "rp1"]}:
            with self.subTest(lies=lies):
                self.assertIn(REASON, violations(lies, AwaitedRevocations))

    def test_among_fewer_only_a_key_whose_own_revocation_was_signed_may_wait(self):
        self.assertEqual(violations({"never signed": ["rp6"], "key": "P1", "held": ["ep1"]}, AwaitedRevocations), {})
        self.assertIn(REASON, violations({"never signed": ["rp6"], "key": "P6", "held": ["ep6"]}, AwaitedRevocations))

    def test_a_key_of_a_subtree_that_can_be_full_may_not_wait_for_that_alone(self):
        self.assertIn(REASON, violations({"never signed": ["rp6"], "signer": "F"}, AwaitedRevocations))

    def test_a_complete_meeting_outside_a_subtree_that_can_be_full_ends_the_doubt_about_it(self):
        self.assertEqual(violations({}, WitnessInSmallTeam), {})
        self.assertIn(AVAILABLE, violations({"it meets another": True}, WitnessInSmallTeam))

    def test_each_lie_is_caught(self):
        for promise, label, lie in LIES:
            with self.subTest(label=label, lie=lie):
                self.assertIn(promise, violations({label: lie}, Limits))
