"""A refusal that the facts bear out ends a device's agreements (bugs 490 and 583). No other does."""
import unittest

from ..judge.freshness import AVAILABLE
from .story import COMPLETE, CUT, NOT_AGREED, enrollment, page, stale
from .test_witnesses import violations
from .witnesses import FIRST, REFUSED, TRUSTED, Witnesses


class SecondSponsor(Witnesses):
    KIT = [*Witnesses.KIT, enrollment("eu2", "B", "eb", "U", "device")]

    def chapters(self):
        return (self.refusal,)

    def refusal(self):
        """u has agreed with d. Then a refuses it, since T has fallen, and B enrolls it again."""
        early = self.said("it has long known", ())
        for device, held in ("a", ["rt"]), ("d", early), ("u", early):
            self.start(device, *FIRST, *held)
            self.link(device)
        self.call("u", "meetings", COMPLETE, address="d")
        self.ask("u", "trusted", TRUSTED, None, key="B")
        self.call("u", "meetings", REFUSED, "its meeting", address="a")
        self.follow("u", "rt", label="it is told")
        if not early:
            self.hand_in("u", "eu2")
        if self.said("it meets d again", False):
            self.time += 1
            self.call("u", "meetings", COMPLETE, address="d")
            self.follow("d", "rt", "eu2")
        self.ask("u", "trusted", NOT_AGREED, "afterwards", key="B")


class Refused(unittest.TestCase):
    def test_a_device_that_learns_of_a_fall_from_a_refusal_may_refuse(self):
        self.assertEqual(violations({}, SecondSponsor), {})

    def test_but_no_other_may(self):
        for lies in (
            {"its meeting": CUT},
            {"it is told": page()},
            {"it has long known": ["eu2", "rt"], "it is told": page()},
            {"it meets d again": True},
            {"afterwards": stale("expired", seconds=1)},
        ):
            with self.subTest(lies=lies):
                self.assertIn(AVAILABLE, violations(lies, SecondSponsor))
