"""As test_doctored.py, for the promises on what travels and on agreement."""
import unittest

from ..judge import judge
from ..judge.agreement import AGREED, UNHEARD, WITNESS
from ..judge.durability import DURABLE, REPAIR
from ..judge.ending import CONVERGENCE
from ..judge.freshness import AVAILABLE, CATCH_UP, CONFIRM, STALE
from ..judge.meetings import OUTSIDERS, PARTIAL, SAME, SHUT_OUT, TOLD
from ..judge.replays import HIDDEN, REPLAY
from ..judge.second_copy import TWICE
from ..judge.travel import SENT, TAKEN
from .story import COMPLETE, CUT, enrollment, error, in_force, page, revocation, stale, status
from .witnesses import FIRST, NOT_AGREED, TRUSTED, UNCONFIRMED, UNTRUSTED, Keeping, LateRefusal, Repair, UnseenRepair, Witnesses, partial

# (the promise, the label of a reply in the story, what is said instead)
LIES = (
    (AGREED, "a key revoked there", TRUSTED),
    (AGREED, "an old roster", in_force(1, "D")),
    (AGREED, "a dropped member", {"answer": "allowed"}),
    (AGREED, "no member", {"answer": "denied"}),
    (AGREED, "an unknown admin", {"roster": None, "conflicts": []}),
    (AGREED, "after its witness fell", TRUSTED),
    (UNHEARD, "a stranger", UNTRUSTED),
    (WITNESS, "an agreed key", {**TRUSTED, "witness": "R", "age_seconds": 5}),
    (WITNESS, "an agreed key", {**TRUSTED, "witness": "A", "age_seconds": 3}),
    (WITNESS, "an agreed key", {**TRUSTED, "witness": None}),
    (WITNESS, "a stranger", {**UNTRUSTED, "witness": None}),
    (AVAILABLE, "no for a revoked key", NOT_AGREED),
    (AVAILABLE, "no for a cut-off key", NOT_AGREED),
    (AVAILABLE, "another branch", NOT_AGREED),
    (AVAILABLE, "another branch", UNCONFIRMED),
    (AVAILABLE, "once confirmed", UNCONFIRMED),
    (SAME, "partial", COMPLETE),
    (SAME, "what a dead subtree leaves", page()),
    (SAME, "what a dead subtree leaves", page("rt")),
    (SAME, "the revocation is all that differs", page()),
    (PARTIAL, "partial", partial("B")),
    (PARTIAL, "partial brings", page("rc", "ex")),
    (PARTIAL, "partial brings", page("ex", "r2")),
    (TAKEN, "what a dead subtree leaves", page("rt", "rt3", "rs")),
    (TAKEN, "a replay brings", page("rs")),
    (TAKEN, "a cut-off peer gets", page("rt", "rs")),
    (TAKEN, "from a peer that does not know", page("junk")),
    (SENT, "what a dead subtree leaves", page("more junk", "rt")),
    (SENT, "a cut-off peer gets", page("rt", "r1")),
    (SENT, "a replay brings", page("r1")),
    (SHUT_OUT, "a cut-off peer calls", COMPLETE),
    (SHUT_OUT, "a cut-off peer calls", partial("T")),
    (OUTSIDERS, "a spare key calls", COMPLETE),
    (OUTSIDERS, "a spare key gets", page("ea", "et", "es", "rt", "r1")),
    (TOLD, "a spare key gets", page("ea", "et", "es")),
    (TOLD, "a cut-off peer gets", page()),
    (REPLAY, "report 2", {"hosts": ["eve", "peer"]}),
    (HIDDEN, "replay 2", {"bytes": 1072}),
    (STALE, "after a replay", TRUSTED),
    (TWICE, "facts after a wipe", page("eb", "ed")),
    (CONFIRM, "its witness's branch", TRUSTED),
    (CONFIRM, "status after one witness", status()),
)


def violations(lies, story=Witnesses):
    """This story has no ending."""
    found = judge([story(lies).events], skew=0.001).violations
    return {promise: complaints for promise, complaints in found.items() if promise != CONVERGENCE}


class Doctored(unittest.TestCase):
    def test_the_honest_story_passes(self):
        self.assertEqual(violations({}), {})

    def test_each_lie_is_caught(self):
        for promise, label, lie in LIES:
            with self.subTest(label=label, lie=lie):
                self.assertIn(promise, violations({label: lie}))

    def test_an_unconfirmed_device_is_no_witness_whatever_it_says(self):
        meeting = {"b meets it unconfirmed": True}
        self.assertEqual(violations(meeting), {})
        for claim in {}, {"status after one witness": status()}:
            self.assertIn(STALE, violations({**meeting, **claim, "after meeting no witness": TRUSTED}))
            self.assertIn(CATCH_UP, violations({**meeting, **claim, "status after meeting no witness": status(confirmed=False)}))

    def test_a_refused_peer_may_bring_the_revocation_of_a_cut_off_key_but_of_an_unknown_one_only_if_its_signer_has_fallen(self):
        self.assertNotIn(TAKEN, violations({"a cut-off peer brings": page("ru")}))
        self.assertNotIn(TAKEN, violations({"a cut-off peer brings": page("rv")}))

        class MoreKeys(Witnesses):
            KIT = [*Witnesses.KIT, enrollment("ew", "B", "eb", "W", "device"), revocation("rw", "B", "W")]

        self.assertIn(TAKEN, violations({"a cut-off peer brings": page("rw")}, MoreKeys))

    def test_a_repair_explains_only_facts_that_were_held_and_lost_what_they_name(self):
        self.assertEqual(violations({}, Repair), {})
        self.assertIn(TAKEN, violations({"the enrollment is kept": ["et"]}, Repair))
        self.assertIn(TAKEN, violations({"after a repair": page("et", "rt", "more junk")}, Repair))
        self.assertIn(TAKEN, violations({"a wipe comes first": True}, Repair))
        self.assertIn(TAKEN, violations({"after a repair": page("et", "rt"), "later": page("junk")}, Repair))

    def test_or_facts_that_a_peer_can_have_brought_after_the_last_listing(self):
        label = "it comes just before the damage, from a peer that holds"
        self.assertEqual(violations({label: ["junk"]}, Repair), {})
        for lies in {label: ["r1"]}, {label: ["junk", "rt"]}, {label: ["junk"], "a listing shows that it did not come": True}, {label: ["junk"], "a wipe comes first": True}:
            with self.subTest(lies=lies):
                self.assertIn(TAKEN, violations(lies, Repair))

    def test_a_meeting_makes_up_for_a_repair_that_an_earlier_run_made(self):
        self.assertEqual(violations({}, UnseenRepair), {})
        for lies in {"its meeting": CUT}, {"the witness has more": ["r2"]}, {"it mends only after the meeting": True}, {"it owns up to no loss": True}:
            with self.subTest(lies=lies):
                self.assertIn(DURABLE, violations(lies, UnseenRepair))

    def test_what_was_agreed_before_a_refusal_stands(self):
        """The story's last answer is wrong only because the device is cut off by then."""
        self.assertEqual(violations({"once it is cut off": stale("excluded")}, LateRefusal), {})
        [(promise, [complaint])] = violations({}, LateRefusal).items()
        self.assertEqual(promise, STALE)
        self.assertIn("it knew itself to be revoked or cut off", complaint)
        for lies in {"its meeting": {"outcome": "refused"}}, {"its meeting": {**CUT, "witnessed": True}}, {"the witness has more": ["r2"]}, {"it is told": page()}:
            with self.subTest(lies=lies):
                self.assertIn(UNHEARD, violations(lies, LateRefusal))
        complaints = violations({"the witness has more": ["rt"], "the witness hears": page()}, LateRefusal)[STALE]
        self.assertIn("answered with no meeting", str(complaints))

    def test_a_refused_peer_may_go_without_the_revocation_only_if_it_had_no_room(self):
        tight = {"room on the spare key's disk": 4 << 20}
        self.assertEqual(violations({"room on the spare key's disk": 0, "a spare key gets": page()}), {})
        self.assertIn(TOLD, violations({**tight, "a spare key gets": page()}))
        self.assertIn(TOLD, violations({"a spare key gets": page()}))
        self.assertIn(TOLD, violations({**tight, "a spare key gets": page("ea", "et", "es")}))

    def test_only_a_disk_that_stays_full_excuses_a_second_copy_that_was_not_mended(self):
        loss = {"facts from a mended second copy": page()}
        self.assertNotIn(TWICE, violations({**loss, "room at each start": [0, 0]}, Keeping))
        for room in [2 << 20], [0, 1 << 30], [1 << 30, 0]:
            self.assertIn(TWICE, violations({**loss, "room at each start": room}, Keeping))
        self.assertIn(TWICE, violations({**loss, "room at each start": [0], "room comes back": True}, Keeping))

    def test_only_what_is_cut_off_may_go_in_a_compaction_and_no_revocation_with_an_old_store(self):
        self.assertEqual(violations({}, Keeping), {})
        for promise, label, lie in (
            (DURABLE, "it compacts", False),
            (DURABLE, "facts after a compaction", page(*FIRST, "ru", "rt", "rt3", "r2")),
            (DURABLE, "facts after a compaction", page(*FIRST, "r1", "ru", "rt", "r2")),
            (DURABLE, "facts after a compaction", page(*FIRST, "r1", "ru", "rt", "rt3")),
            (DURABLE, "facts after a compaction", page(*FIRST, "r1", "rt", "rt3", "r2")),
            (REPAIR, "during a compaction", error("damaged")),
            (TWICE, "facts on an old store", page(*FIRST, "junk")),
            (TWICE, "facts after two wipes", page()),
            (TWICE, "facts after two wipes", page("rt")),
            (TWICE, "facts from a mended second copy", page()),
            (CONFIRM, "status from an unsigned snapshot", status()),
        ):
            with self.subTest(label=label, lie=lie):
                self.assertIn(promise, violations({label: lie}, Keeping))
