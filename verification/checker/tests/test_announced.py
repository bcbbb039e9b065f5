"""A peer that refuses a device still announces its latest revocations. The key of one may fall before that is stored."""
import unittest

from ..judge import judge, travel
from .story import enrollment, revocation
from .witnesses import FIRST, REFUSED, Witnesses


class Overtaken(Witnesses):
    KIT = [*Witnesses.KIT, enrollment("em", "B", "eb", "M", "admin"), enrollment("ek", "M", "em", "K", "device"),
           revocation("rm", "B", "M"), revocation("rk", "M", "K")]

    def chapters(self):
        return (self.refusal,)

    def refusal(self):
        """a announces K's revocation to u, whom it refuses. Meanwhile u is handed that of K's sponsor."""
        for device, held in ("a", self.said("the peer holds", ["rt", "rk"])), ("u", []):
            self.start(device, *FIRST, "em", "ek", *held)
            self.link(device)
        steps = [lambda: self.call("a", "meetings", REFUSED, address="u"), lambda: self.hand_in("u", "rm")]
        for step in steps[::self.said("the order", 1)]:
            self.time += 0.5
            step()
        self.time += self.said("the delay", 0)
        self.follow("u")
        self.follow("u", "rk")


def is_reported(lies):
    return bool(judge([Overtaken(lies).events], 0, [travel]).violations.get(travel.TAKEN))


class Announced(unittest.TestCase):
    def test_its_key_need_only_have_been_trusted_when_the_meeting_began(self):
        self.assertFalse(is_reported({}))

    def test_no_other_is_excused(self):
        for lies in {"the order": -1}, {"the peer holds": ["rt"]}, {"the delay": 5}:
            with self.subTest(lies=lies):
                self.assertTrue(is_reported(lies))
