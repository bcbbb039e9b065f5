"""A device may take the revocation of a key whose enrollment it has compacted, and a planted one of a key that it knows."""
import unittest

from ..judge import judge, travel, verdicts
from .story import COMPLETE, enrollment, revocation
from .witnesses import FIRST, REFUSED, Witnesses

NUMBERS = range(travel.ORPHANS_BY_ONE_SIGNER + 1)
ENROLLED, REVOKED = [f"ek{number}" for number in NUMBERS], [f"rk{number}" for number in NUMBERS]


class Fallen(Witnesses):
    """T has enrolled and revoked one key more than a signer has room for, and is revoked itself."""
    KIT = [*Witnesses.KIT, *(enrollment(f"ek{number}", "T", "et", f"K{number}", "device") for number in NUMBERS),
           *(revocation(f"rk{number}", "T", f"K{number}") for number in NUMBERS)]


class Compacted(Fallen):
    def chapters(self):
        return (self.compaction,)

    def compaction(self):
        self.start("b", *FIRST, *self.said("it had", ENROLLED), "rt")
        if self.said("it compacts", True):
            self.call("b", "compaction", {})
        if self.said("it is wiped", False):
            self.note("emptied", device="b")
        self.start("b", *FIRST, "rt")
        self.start("a", *FIRST, "rt", *REVOKED)
        self.link("a")
        self.call("b", "meetings", COMPLETE, address="a")
        self.follow("b", *REVOKED)


class Planted(Fallen):
    def chapters(self):
        return (self.planting,)

    def planting(self):
        """They go from u to a, b and d. The last starts first, so that one turn through the devices is too few."""
        self.start("d", *FIRST, *ENROLLED, "rt")
        self.start("b", *FIRST, *self.said("the carrier holds", ENROLLED), "rt")
        self.start("a", *FIRST, *ENROLLED, "rt")
        self.start("u", *FIRST, *ENROLLED, *REVOKED)
        for device in "abd":
            self.link(device)
        for caller, called, reply in ("u", "a", REFUSED), ("b", "a", COMPLETE), ("d", "b", COMPLETE):
            if self.said(f"{caller} calls", True):
                self.call(caller, "meetings", reply, address=called)
            self.time += 5
            for device in "abd":
                self.follow(device)
        self.ask("d", "explain", {"standing": "revoked"}, None, key="K200")


def complaints(story, lies, group):
    return judge([story(lies).events], 0, [group]).violations


class CrossCheck(unittest.TestCase):
    def test_a_compacted_key_needs_no_room(self):
        self.assertFalse(complaints(Compacted, {}, travel))

    def test_any_other_does(self):
        for lies in {"it had": []}, {"it compacts": False}, {"it is wiped": True}:
            with self.subTest(lies=lies):
                self.assertIn("257 orphans", str(complaints(Compacted, lies, travel)[travel.TAKEN]))

    def test_a_planted_revocation_may_count_where_it_can_have_spread(self):
        self.assertFalse(complaints(Planted, {}, verdicts))

    def test_nowhere_else(self):
        for lies in {"u calls": False}, {"b calls": False}, {"d calls": False}, {"the carrier holds": []}:
            with self.subTest(lies=lies):
                self.assertIn(verdicts.VERDICT, complaints(Planted, lies, verdicts))
