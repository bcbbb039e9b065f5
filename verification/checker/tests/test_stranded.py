"""A repair may strand what a peer brought just before, even if that peer has no sound listing to show that it had it."""
import unittest

from ..judge.travel import SENT
from .story import CUT, results
from .test_witnesses import violations
from .witnesses import FIRST, Witnesses


class FromADamagedPeer(Witnesses):
    def chapters(self):
        return (self.strand,)

    def strand(self):
        """a's disk is damaged, which it has yet to find. b takes A's roster from it, and then loses A's enrollment."""
        self.start("a", *FIRST, *self.said("a has listed", ["r1"]))
        self.note("fault", device="a", kind="flip")
        self.start("a", *FIRST, *self.said("a has listed", ["r1"]), mended="a bit")
        self.link("a")
        self.start("b", *FIRST)
        if self.said("they meet", True):
            self.call("b", "meetings", CUT, address="a")
        self.note("fault", device="b", kind="delete")
        self.start("b", mended="a file", caught_up=False)
        self.note("examined", device="b")
        self.start("b", "eb", caught_up=False)
        self.call("b", "facts", results("ea", "stored"), facts=["#ea"])
        self.follow("b", "ea", "r1")


class Stranded(unittest.TestCase):
    def test_it_comes_with_what_it_names(self):
        self.assertEqual(violations({}, FromADamagedPeer), {})

    def test_but_only_if_a_peer_that_had_it_was_met(self):
        for lies in {"they meet": False}, {"a has listed": []}:
            with self.subTest(lies=lies):
                self.assertIn(SENT, violations(lies, FromADamagedPeer))
