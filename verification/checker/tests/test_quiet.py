"""A revocation may be in force and unlisted only if a peer brought it from a full subtree, and its key has no live enrollment."""
import unittest

from ..judge.second_copy import TWICE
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


class QuietAndWiped(Quiet):
    def chapters(self):
        return self.quiet, self.wipe

    def wipe(self):
        """It was listed, so it is owed. The second copy may bring it back as a quiet one."""
        self.start("b", *BEFORE, "eg", "rg")
        self.note("fault", device="b", kind="wipe")
        self.note("emptied", device="b")
        self.start("b", caught_up=False)
        self.ask("b", "explain", {"standing": self.said("after the wipe", "revoked")}, None, key="G")
        self.follow("b", *FIRST, *self.said("with its enrollment", ["rg"]))


class QuietRevocations(unittest.TestCase):
    def test_one_from_a_full_subtree_may_count(self):
        self.assertNotIn(VERDICT, violations({}, Quiet))

    def test_no_other_may(self):
        for lies in {"the peer holds": []}, {"it holds": FIRST}, {"the peer holds": ["rk"], "key": "K"}:
            with self.subTest(lies):
                self.assertIn(VERDICT, violations(lies, Quiet))

    def test_one_that_was_listed_is_owed_after_a_wipe(self):
        self.assertNotIn(TWICE, violations({}, QuietAndWiped))
        for lies in {"after the wipe": "unknown"}, {"with its enrollment": []}:
            with self.subTest(lies):
                self.assertIn(TWICE, violations(lies, QuietAndWiped))
