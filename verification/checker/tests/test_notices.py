"""A notice whose revocation nobody has read by itself is judged by the one inside it."""
import json
import unittest
from pathlib import Path

from ..judge.facts import EXACT, VALID
from ..record.notices import revocation_view
from .story import notice, revocation
from .test_witnesses import violations
from .witnesses import FIRST, TRUSTED, UNTRUSTED, Witnesses


def inside(*args, **changes):
    return {name: value for name, value in {**revocation(*args), **changes}.items() if name != "id"}


class OnlyTheNotice(Witnesses):
    def chapters(self):
        return (self.revoke,)

    def revoke(self):
        """b is killed as it revokes D. Only the notice has reached r."""
        self.start("b", *FIRST)
        self.note("request", n=-1, run=self.runs["b"], op="revocations", args={"key": self.said("it was asked to revoke", "D")})
        self.note("reply", n=-1, body=None)
        self.start("r", *FIRST, "nd")
        read = self.said("inside", inside("rd", "B", "D"))
        self.call("r", "fact", {**notice("nd", "B", read["bytes"][1:] if read else "rd"), "inside": read}, id="nd")
        self.ask("r", "trusted", UNTRUSTED, "the answer", key="D")


class Notices(unittest.TestCase):
    def found(self, lies):
        return violations(lies, OnlyTheNotice).keys() - violations({}, OnlyTheNotice).keys()

    def test_one_that_was_asked_for_is_valid_and_revokes(self):
        self.assertFalse({VALID, EXACT} & violations({}, OnlyTheNotice).keys())
        self.assertTrue(self.found({"the answer": TRUSTED}))

    def test_one_that_is_unasked_unproved_or_unreadable_is_caught(self):
        self.assertIn(VALID, self.found({"it was asked to revoke": "C"}))
        unproved = inside("rd", "A", "D", author="B")
        for lie in None, unproved, inside("rd", "B", "D", "A"), inside("rd", "B", "D", date=900):
            self.assertIn(VALID, self.found({"inside": lie}), lie)

    def test_so_is_one_that_differs_from_the_bare_revocation(self):
        self.assertIn(EXACT, self.found({"inside": inside("rc", "B", "D")}))

    def test_the_recorder_reads_each_form_and_nothing_else(self):
        facts = [each["bytes"] for each in json.loads((Path(__file__).parents[3] / "docs/vectors.json").read_text())["valid"]]
        read = {fact: view for fact in facts if (view := revocation_view(fact))}
        self.assertEqual(read.keys(), {fact for fact in facts if fact.startswith("0302")})
        self.assertEqual({view["body"]["proof"]["by"] for view in read.values()}, {"itself", "sponsor", "guardians", "roots"})
        self.assertFalse(any(revocation_view(spoiled) for fact in read for spoiled in (fact[:-2], fact + "00")))
