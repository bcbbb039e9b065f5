"""A compaction may drop a fact that no client has read only if the record shows that a finished key signed it."""
import unittest

from ..judge.durability import DURABLE
from ..judge.feeds import EVENTS
from .story import enrollment, page, revocation, roster
from .test_witnesses import violations
from .witnesses import FIRST, Witnesses


class UnreadFact(Witnesses):
    def chapters(self):
        return self.sign, self.compact

    def sign(self):
        """t is killed before anyone has read what it signed. It passes that on to r, and is revoked."""
        self.start("r", *FIRST, "es")
        self.start("t", *FIRST, "es")
        op, reply, args = self.said("the request", ("rosters", None, {"team": "j", "members": []}))
        self.note("request", n=-1, run=self.runs["t"], op=op, args=args)
        self.note("reply", n=-1, body=reply)
        self.signed = [reply["id"]] if reply else []
        if self.said("it lists its facts in between", False):
            self.follow("t")
        self.start("t", *FIRST, "es", *self.signed, "unread")
        self.link("t")
        self.call("r", "meetings", {"outcome": "complete"}, address="t")
        self.follow("r", *self.signed, "unread")

    def compact(self):
        revoked = self.said("the revocation", "rt")
        self.hand_in("r", revoked)
        self.call("r", "compaction", {})
        self.start("r", *FIRST, "es", *self.signed, revoked, label="afterwards")


class UnreadRevocation(Witnesses):
    KIT = [*(fact for fact in Witnesses.KIT if fact["id"] not in ("ru", "nu")), enrollment("ev", "U", "eu", "V", "subkey")]

    def chapters(self):
        return (self.compact,)

    def compact(self):
        """t is killed as it revokes U, which nobody reads back. U's subkey is cut off all the same."""
        self.start("t", *FIRST, "ev")
        self.note("request", n=-1, run=self.runs["t"], op="revocations", args={"key": self.said("the key", "U")})
        self.note("reply", n=-1, body=None)
        self.start("t", *FIRST, "ev", "unread")
        self.call("t", "compaction", {})
        self.start("t", *FIRST, "unread", label="afterwards")


class UnreadRoster(Witnesses):
    KIT = [*Witnesses.KIT, {**roster("rj", 1, "T"), "body": {"kind": "roster", "team": "j", "version": 1, "members": ["T"]}}]

    def chapters(self):
        return (self.conflict,)

    def conflict(self):
        """t is killed as it signs a roster that conflicts with one that is known, and nobody reads it back."""
        self.start("t", *FIRST, "rj")
        asked = {"team": "j", "version": 1, "members": [], **self.said("it asked for", {})}
        self.note("request", n=-1, run=self.runs["t"], op="rosters", args=asked)
        self.note("reply", n=-1, body=None)
        held = ["rj", *self.said("it holds", ["unread"])]
        self.start("t", *FIRST, *held)
        self.call("t", "events", {"events": [{"event": "roster_conflict", "team": "j", "version": 1}]}, after=held[-1])
        self.follow("t")


class Unread(unittest.TestCase):
    NOTICE = "revocations", revocation("rs", "T", "S"), {"key": "S"}

    def test_a_roster_or_a_notice_of_a_revoked_signer_may_go(self):
        self.assertNotIn(DURABLE, violations({}, UnreadFact))
        self.assertNotIn(DURABLE, violations({"the request": self.NOTICE}, UnreadFact))

    def test_nothing_else_may(self):
        for lies in (
            {"the revocation": "rc"},
            {"it lists its facts in between": True},
            {"the request": ("revocations", None, {"key": "S"})},
            {"the request": self.NOTICE, "facts afterwards": page(*FIRST, "es", "rt")},
        ):
            with self.subTest(lies=lies):
                self.assertIn(DURABLE, violations(lies, UnreadFact))

    def test_what_an_unread_revocation_cuts_off_may_go(self):
        self.assertNotIn(DURABLE, violations({}, UnreadRevocation))
        for lies in {"the key": "S"}, {"facts afterwards": page(*FIRST)}:
            with self.subTest(lies=lies):
                self.assertIn(DURABLE, violations(lies, UnreadRevocation))

    def test_a_conflict_may_be_with_an_unread_roster_only_if_a_request_could_have_signed_that(self):
        self.assertNotIn(EVENTS, violations({}, UnreadRoster))
        others = ({"it asked for": other} for other in ({"team": "k"}, {"version": 2}, {"members": ["T"]}))
        for lies in {"it holds": []}, *others:
            with self.subTest(lies=lies):
                self.assertIn(EVENTS, violations(lies, UnreadRoster))
