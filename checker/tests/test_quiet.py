"""A revocation may be in force and unlisted only if a peer brought it from a full subtree, and its key has no live enrollment."""
import unittest

from ..judge.verdicts import VERDICT
from .limits import FIRST, Limits
from .test_witnesses import violations
from .witnesses import partial

BEFORE = [id for id in FIRST if id != "eg"]


class Quiet(Limits):
    def chapters(self):
        return (self.quiet,)

    def quiet(self):
        """G is below F, whose subtree can fill. K is below no such admin."""
        self.start("a", *FIRST, *self.said("the peer holds", ["rg"]))
        self.link("a")
        self.start("b", *self.said("it holds", BEFORE))
        self.call("b", "meetings", partial("F"), address="a")
        self.time += 1
        self.follow("a")
        self.follow("b")
        self.ask("b", "explain", {"standing": "revoked"}, None, key=self.said("key", "G"))


class QuietRevocations(unittest.TestCase):
    def test_one_from_a_full_subtree_may_count(self):
        self.assertNotIn(VERDICT, violations({}, Quiet))

    def test_no_other_may(self):
        for lies in {"the peer holds": []}, {"it holds": FIRST}, {"the peer holds": ["rk"], "key": "K"}:
            with self.subTest(lies):
                self.assertIn(VERDICT, violations(lies, Quiet))
