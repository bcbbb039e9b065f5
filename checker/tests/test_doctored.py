"""The judge can fail: an honest history passes, and each single lie in it is held against the promise that it breaks."""
import unittest

from ..judge import judge
from ..judge.durability import DURABLE, PENDING, REPAIR, RUNNING
from ..judge.ending import CONVERGENCE
from ..judge.facts import EXACT, VALID
from ..judge.freshness import CATCH_UP, STALE
from ..judge.meetings import SAME, SHUT_OUT
from ..judge.verdicts import AUDIT, FINAL, ROSTER, VERDICT
from .story import ALL, COMPLETE, REVOCATION, ROSTERS, Story, audit, error, in_force, page, status

TRUSTED = {"answer": "trusted"}

# (the promise, the label of a reply in the story, what is said instead)
LIES = (
    (DURABLE, "facts after a crash", page(*ALL[:-1])),
    (DURABLE, "rosters arrive", page("r1", "r2", "r3")),
    (DURABLE, "read back", error("not_found")),
    (DURABLE, "status on a damaged disk", status()),
    (DURABLE, "status on a damaged disk", status(mended="a fact", caught_up=True)),
    (DURABLE, "status after the repair", status(caught_up=True)),
    (PENDING, "pending comes due", page("ea")),
    (EXACT, "read back", {**REVOCATION, "bytes": "#other"}),
    (VALID, "forgery", {"results": [{"id": "bad", "result": "stored"}]}),
    (VALID, "meeting brings", page(*ALL[3:], "bad")),
    (VALID, "meeting brings", page(*ALL[3:], "invented")),
    (VALID, "facts after a crash", page(*reversed(ALL))),
    (VALID, "r1", {**ROSTERS[0], "author": "C", "via": "ec"}),
    (SAME, "meeting brings", page(*ALL[3:-1])),
    (SAME, "meeting brings", page(*ALL[3:-2], "rc")),
    (SHUT_OUT, "thief calls", COMPLETE),
    (VERDICT, "stranger", TRUSTED),
    (VERDICT, "dropped member", {"answer": "allowed"}),
    (VERDICT, "last answer of a", {"answer": "untrusted"}),
    (FINAL, "revoked key", TRUSTED),
    (FINAL, "its subkey", {"answer": "allowed"}),
    (FINAL, "revoked key after a crash", TRUSTED),
    (ROSTER, "two versions", in_force(1, "A")),
    (ROSTER, "conflict", in_force(3, "A", conflicts=[3])),
    (ROSTER, "conflict", in_force(2, "B", "C")),
    (STALE, "answer after a crash", TRUSTED),
    (STALE, "answer on a damaged disk", TRUSTED),
    (STALE, "long after", TRUSTED),
    (STALE, "first meeting", {"outcome": "cut"}),
    (CATCH_UP, "status after a wipe", status(caught_up=True)),
    (CATCH_UP, "half caught up", TRUSTED),
    (REPAIR, "status after a crash", status(mended="a torn write")),
    (REPAIR, "facts after the repair", page(*ALL[:4])),
    (RUNNING, "read back", error("failed")),
    (AUDIT, "audit of a", audit(disagreements=["something"])),
    (AUDIT, "audit of a", audit(trusted_keys=4)),
    (CONVERGENCE, "audit of b", audit(verdicts_digest="other")),
    (CONVERGENCE, "last answer of b", error("stale")),
    (CONVERGENCE, "b settles", False),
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
