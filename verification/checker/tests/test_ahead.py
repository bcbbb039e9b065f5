"""A peer's revocation that goes ahead of a commit arrives after that commit, which may revoke the same key."""
import unittest

from ..judge import judge, travel
from .story import COMPLETE, enrollment, results, revocation
from .witnesses import FIRST, Witnesses


class Race(Witnesses):
    KIT = [*Witnesses.KIT, enrollment("ek", "B", "eb", "K", "subkey"), revocation("own", "R", "D", "B"), revocation("peer's", "D", "D"),
           revocation("a third", "D", "D"),
           revocation("own of a subkey", "B", "K"), revocation("peer's of a subkey", "K", "K")]

    def chapters(self):
        return (self.race,)

    def race(self):
        """b is handed a revocation of D while it meets a, who has another."""
        own, peers = (id + self.said("the key", "") for id in ("own", "peer's"))
        for device, held in ("a", [peers]), ("b", []):
            self.start(device, *FIRST, "ek", *held)
            self.link(device)
        when = self.said("it is handed in", "meanwhile")
        if when == "before":
            self.call("b", "facts", results(own, "stored"), facts=[f"#{own}"])
        self.note("request", n=-1, run=self.runs["b"], op="meetings", args={"address": "a"})
        if when == "meanwhile":
            self.call("b", "facts", results(own, "stored"), facts=[f"#{own}"])
        self.note("reply", n=-1, body={**COMPLETE, "peer": "A"})
        if self.said("a second meeting", False):
            self.call("b", "meetings", COMPLETE, address="a")
        if self.said("it is listed late", False):
            self.follow("b", own)
            self.call("b", "meetings", COMPLETE, address="a")
            self.follow("b", peers)
        else:
            self.follow("b", own, peers, *self.said("it also takes", []))


def is_reported(lies):
    found = judge([Race(lies).events], 0, [travel]).violations.get(travel.TAKEN, [])
    return any("another revocation" in each for each in found)


class SecondRevocation(unittest.TestCase):
    def test_it_may_have_come_first_if_the_other_came_meanwhile(self):
        self.assertFalse(is_reported({}))
        self.assertFalse(is_reported({"it is handed in": "never", "a second meeting": True}))

    def test_two_meetings_bring_no_more_than_two(self):
        self.assertTrue(is_reported({"it is handed in": "never", "a second meeting": True, "it also takes": ["a third"]}))

    def test_no_other_is_excused(self):
        for lies in {"it is handed in": "before"}, {"it is handed in": "never"}, {"the key": " of a subkey"}, {"it is listed late": True}:
            with self.subTest(lies=lies):
                self.assertTrue(is_reported(lies))
