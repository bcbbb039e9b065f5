"""A datagram brings the revocation of a cut-off key with no meeting, whoever signed it."""
import unittest

from ..judge import judge, travel
from .story import enrollment, revocation
from .witnesses import FIRST, Witnesses


class Heard(Witnesses):
    KIT = [*Witnesses.KIT, enrollment("em", "B", "eb", "M", "admin"), enrollment("ek", "M", "em", "K", "device"),
           revocation("rm", "B", "M"), revocation("by the trusted", "B", "K"), revocation("by the fallen", "M", "K")]

    def chapters(self):
        return (self.datagram,)

    def datagram(self):
        self.start("u", *FIRST, "em", "ek", "rm")
        self.call("u", "hears", {"result": "revoked"}, "the reply", key=self.said("the key", "K"))
        if self.said("it comes late", False):
            self.follow("u")
        self.follow("u", self.said("the revocation", "by the trusted"))


def is_reported(lies):
    return bool(judge([Heard(lies).events], 0, [travel]).violations.get(travel.TAKEN))


class HeardOrphans(unittest.TestCase):
    def test_it_needs_no_meeting(self):
        self.assertFalse(is_reported({}))
        self.assertFalse(is_reported({"the revocation": "by the fallen"}))

    def test_no_other_is_excused(self):
        for lies in {"the key": "C"}, {"the reply": {"result": "unknown_key"}}, {"it comes late": True}:
            with self.subTest(lies=lies):
                self.assertTrue(is_reported(lies))
