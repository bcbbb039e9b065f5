"""The contract's judge catches every lie that the documents' judge does, but for those that break no line of the contract."""
import unittest

from .. import contract
from ..contract.keeping import check_operator
from ..contract.lines import ANSWERS, CONVERGES, FINAL, HONEST, LOCAL, SAME
from ..judge import agreement, durability, feeds, freshness, judge, meetings, replays, revocations, travel
from ..judge.findings import Findings
from . import test_doctored, test_limits, test_witnesses
from .limits import Limits
from .story import COMPLETE, FIRST, SIGNED, Story, page, stale
from .witnesses import Witnesses

TABLES = (Story, test_doctored.LIES), (Limits, test_limits.LIES), (Witnesses, test_witnesses.LIES)
# What only the documents promise.
OTHER_PROMISES = {
    feeds.EVENTS, feeds.CURSORS, meetings.OUTSIDERS, meetings.TOLD, replays.REPLAY, replays.HIDDEN, agreement.WITNESS, agreement.UNHEARD,
    freshness.FRESH_KEY, revocations.ALWAYS, revocations.RESERVE, durability.PENDING, travel.ALLOWANCE, travel.TAKEN, travel.SENT,
    revocations.DECLINED,  # limit A
    freshness.CONFIRM,  # limit B
}
OTHER_LIES = {
    # Messages, reports and exit codes.
    "the snapshot is called unsound, with so much room", "first meeting", "thief calls", "status after a crash", "exit code",
    # Rosters from a meeting that was cut: limit A.
    "an old roster", "a dropped member", "no member", "an unknown admin",
    # Single refusals with a reason that may be true. The contract's judge only counts those.
    "explanation", "a key beside it", "no for a revoked key", "no for a cut-off key", "another branch", "once confirmed",
}

# What the documents' judge lets a partial meeting do in an honest story, and the contract does not.
LOOSER = {Limits: "b lacks 0 live facts, such as [], and 1 revocations, such as of ['G']", Witnesses: f"{contract.LEFT_OUT} (None): ['T']"}


def violations(story, lies):
    """Only one of the stories has an ending."""
    return {promise for promise, complaint in complaints(story, lies) if (promise != CONVERGES or story is Story) and LOOSER.get(story, "?") not in complaint}


def complaints(story, lies):
    return [(promise, each) for promise, found in judge([story(lies).events], 0.001, [contract]).violations.items() for each in found]


class Refuser(Story):
    def chapters(self):
        return (self.refusing,)

    def refusing(self):
        for device in "ab":
            self.start(device, *FIRST)
            self.link(device)
        self.call("a", "meetings", COMPLETE, "the meeting", address="b")
        for _ in range(20):
            self.call("a", "trusted", stale("unconfirmed", branch="B"), "each question", key="B")
        self.follow("a")


class Skipper(Refuser):
    def refusing(self):
        for device in "ab":
            self.start(device, *FIRST)
            self.link(device)
        for _ in range(20):
            self.call("a", "meetings", COMPLETE, "each meeting", address="b")
        self.call("a", "meetings", COMPLETE, "the last meeting", address="b")
        self.follow("a")


class Forgetter(Story):
    def chapters(self):
        return self.first_meeting, self.rosters, self.theft, self.forgetting

    def forgetting(self):
        for kind in self.said("faults", ["wipe"]):
            self.note("fault", device="b", kind=kind)
        self.start("b", *FIRST, "rc", label="afterwards", caught_up=False)


class Contract(unittest.TestCase):
    def test_the_honest_stories_pass(self):
        for story, _ in TABLES:
            self.assertEqual(violations(story, {}), set())

    def test_a_partial_meeting_leaves_out_no_revocation_of_a_trusted_key(self):
        for story, words in LOOSER.items():
            self.assertEqual([promise for promise, complaint in complaints(story, {}) if words in complaint], [SAME])

    def test_each_lie_against_the_contract_is_caught(self):
        missed = [(promise, label) for story, lies in TABLES for promise, label, lie in lies if not violations(story, {label: lie})]
        self.assertEqual({label for promise, label in missed if promise not in OTHER_PROMISES}, OTHER_LIES)

    def test_refusing_everything_with_a_plausible_reason_fails(self):
        self.assertEqual(violations(Refuser, {}), {ANSWERS})
        self.assertEqual(violations(Refuser, {"each question": {"answer": "trusted"}}), set())
        self.assertEqual(violations(Refuser, {"each question": stale("just_started")}), {ANSWERS, HONEST})

    def test_so_does_calling_every_meeting_partial(self):
        self.assertEqual(violations(Skipper, {}), set())
        self.assertEqual(violations(Skipper, {"each meeting": {**COMPLETE, "outcome": "partial", "unsettled": ["A"]}}), {SAME})

    def test_and_so_does_a_single_one(self):
        self.assertEqual(violations(Skipper, {"the last meeting": {**COMPLETE, "outcome": "partial", "unsettled": ["A"]}}), {SAME})

    def test_broken_links_explain_only_a_tenth_of_the_meetings(self):
        cut = {**COMPLETE, "outcome": "partial", "unsettled": ["A"], "fault": "link"}
        self.assertEqual(violations(Skipper, {"the last meeting": cut}), set())
        self.assertEqual(violations(Skipper, {"each meeting": cut}), {SAME})

    def test_only_harm_to_every_copy_excuses_an_operator(self):
        def is_excused(*kinds):
            findings = Findings()
            check_operator(findings, [*({"event": "fault", "kind": kind} for kind in kinds), {"event": "provisioned", "device": "a"}])
            return not findings.violations

        self.assertEqual([is_excused(), is_excused("wipe"), is_excused("second copy")], [False] * 3)
        self.assertEqual([is_excused("new disk"), is_excused("second copy", "wipe")], [True] * 2)

    def test_a_link_that_went_down_explains_only_the_subtrees_that_it_left(self):
        cut = {"outcome": "partial", "unsettled": ["A"], "reason": "the link went down", "fault": "link"}
        silent = {**cut, "reason": None, "fault": None}
        for meeting, subtree, is_explained in (cut, "A", True), ({**cut, "fault": None}, "A", False), ({**cut, "unsettled": ["C"]}, "A", False), (cut, None, False), (silent, "A", False):
            found = violations(Refuser, {"the meeting": meeting, "each question": stale("not_agreed", subtree=subtree)})
            self.assertEqual(LOCAL not in found, is_explained, meeting)

    def test_only_harm_to_every_copy_excuses_a_forgotten_revocation(self):
        forgotten = {"facts afterwards": page(*FIRST)}
        self.assertEqual(violations(Forgetter, {}), set())
        self.assertIn(FINAL, violations(Forgetter, forgotten))
        self.assertNotIn(FINAL, violations(Forgetter, {**forgotten, "faults": ["second copy", "wipe"]}))
        self.assertIn(FINAL, violations(Forgetter, {"facts afterwards": page(*FIRST, *SIGNED), "faults": ["second copy"]}))
