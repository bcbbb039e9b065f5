"""A roster's edit is a fact that no reply names. It must still be one that the request asked for."""
import unittest

from ..judge.facts import VALID
from ..record.recorder import with_edit_spelt_out
from .story import FIRST, ROSTERS, Story, view
from .test_witnesses import violations

EDIT = {"team": "t", "version": 2, "added": ["B", "C"], "dropped": ["A"]}


class Edited(Story):
    def chapters(self):
        return (self.edit,)

    def edit(self):
        self.start("a", *FIRST)
        self.call("a", "rosters", ROSTERS[1], team="t", members=["B", "C"], version=2, even_if_stale=True)
        self.follow("a", *self.said("it arrives with", ["d2"]), "r2")
        if edit := self.said("it is read", EDIT):
            self.call("a", "fact", view("d2", "A", "ea", kind="unknown", number=9, edit=edit), id="d2")


class Edits(unittest.TestCase):
    def test_one_that_agrees_with_its_roster_passes_whether_or_not_it_is_read(self):
        for lies in {}, {"it is read": None}:
            self.assertNotIn(VALID, violations(lies, Edited))

    def test_one_that_does_not_was_never_asked_for(self):
        for lie in {"team": "u"}, {"version": 3}, {"added": ["A"]}, {"dropped": ["B"]}:
            with self.subTest(lie):
                self.assertIn(VALID, violations({"it is read": {**EDIT, **lie}}, Edited))

    def test_a_roster_explains_one_unread_fact_at_most(self):
        self.assertIn(VALID, violations({"it arrives with": ["other", "d2"], "it is read": None}, Edited))
        self.assertIn(VALID, violations({"it arrives with": ["other", "d2"]}, Edited))

    def test_the_recorder_reads_each_kind_of_change(self):
        body = b"t\0" + (2).to_bytes(8, "big") + b"\0" + b"a" * 32 + b"\2" + b"b" * 32 + b"z" * 32 + b"\1" + b"c" * 32
        edit = with_edit_spelt_out({"body": {"number": 9, "bytes": body.hex()}})["body"]["edit"]
        self.assertEqual(edit, {"team": "t", "version": 2, "added": ["62" * 32, "63" * 32], "dropped": ["61" * 32]})
