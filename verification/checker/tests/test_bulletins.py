"""A bulletin is the one fact that nobody asks for. That excuses no other."""
import unittest

from ..judge.facts import VALID
from .story import FIRST, Story, view
from .test_witnesses import violations


def bulletin(author, **fields):
    return {**view("b", author, "e" + author.lower(), kind="unknown", number=12), **fields}


class Signed(Story):
    def chapters(self):
        return (self.sign,)

    def sign(self):
        device = self.said("the signer", "a")
        self.start(device, *FIRST)
        self.follow(device, *self.said("it arrives with", []), "b")
        if read := self.said("it is read", bulletin(device.upper())):
            self.call(device, "fact", read, id="b")


class Bulletins(unittest.TestCase):
    def test_a_coordinators_passes(self):
        self.assertNotIn(VALID, violations({}, Signed))

    def test_a_devices_does_not_and_neither_does_a_fact_that_nobody_read(self):
        for lie in {"the signer": "c"}, {"it arrives with": ["other"]}, {"it is read": None}:
            with self.subTest(lie):
                self.assertIn(VALID, violations(lie, Signed))

    def test_its_date_lies_in_a_run_of_its_signer(self):
        self.assertIn(VALID, violations({"it is read": bulletin("A", date=-100)}, Signed))
