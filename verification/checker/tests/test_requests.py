"""As test_doctored.py, for signed requests, datagrams and the list of teams that a device can answer for."""
import unittest

from ..judge.agreement import AGREED, WITNESS
from ..judge.datagrams import HEARD
from ..judge.freshness import STALE
from ..judge.requests import ONCE, WHY
from ..judge.verdicts import FINAL, VERDICT
from .story import COMPLETE, CUT, JUST_STARTED, NOT_AGREED, page
from .test_witnesses import violations
from .witnesses import FIRST, Witnesses

YES = {"answer": "allowed", "key": "D", "body": "blankets"}


def no(why):
    return {"answer": "denied", "why": why}


def covers(team, witness="A"):
    return {"teams": [{"team": team, "agreed": {"witness": witness, "age_seconds": 0}}]}


class Requests(Witnesses):
    def chapters(self):
        return self.requests, self.restart, self.datagrams

    def verify(self, challenge, reply, label, key="D", verifier="B"):
        self.ask("b", "verifications", reply, label, request=challenge + key + verifier, team="t", key=key, body="blankets", verifier=verifier, challenge=challenge)

    def requests(self):
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        self.hand_in("b", "r1")
        for challenge in "one", "two", "three":
            self.call("b", "challenges", {"challenge": challenge})
        self.verify("one", JUST_STARTED, "before any meeting")
        self.call("b", "meetings", COMPLETE, address="a")
        self.follow("a", "r1")
        self.verify("one", YES, "first")
        self.verify("one", no("replayed"), "again")
        self.verify("two", no("misaddressed"), "for another", verifier="A")
        self.verify("two", no("not_on_roster"), "no member", key="C")

    def restart(self):
        self.hand_in("a", "r2")
        self.start("b", *FIRST, "r1")
        self.link("b")
        self.call("b", "meetings", CUT, address="a")
        self.verify("three", no("forgotten"), "from before a restart")
        self.ask("b", "coverage", covers("other"), "coverage")
        self.ask("b", "access", NOT_AGREED, "an old roster", key="D", team="t")

    def datagrams(self):
        self.call("d", "hears", {"result": "revoked", "key": "C"}, "a datagram", key="C")
        self.follow("d", "rc", label="it is stored")
        self.ask("d", "trusted", JUST_STARTED, "after a datagram", key="A")
        self.hand_in("b", "rc")
        self.ask("b", "access", no("revoked"), "a revoked key", key="C", team="t")


class OfAnEarlierRelease(Requests):
    def note(self, kind, **fields):
        return super().note(kind, **fields | ({"lacks_forgotten": True} if kind == "start" else {}))


class Doctored(unittest.TestCase):
    def test_an_earlier_release_may_say_expired_only_after_a_restart(self):
        self.assertEqual(violations({"from before a restart": no("expired")}, OfAnEarlierRelease), {})
        self.assertIn(WHY, violations({"first": no("expired")}, OfAnEarlierRelease))

    def test_the_honest_story_passes(self):
        self.assertEqual(violations({}, Requests), {})

    def test_each_lie_is_caught(self):
        for promise, label, lie in (
            (STALE, "before any meeting", YES),
            (ONCE, "first", {**YES, "body": "rifles"}),
            (WHY, "first", no("replayed")),
            (WHY, "first", no("expired")),
            (WHY, "first", no("forgotten")),
            (WHY, "from before a restart", no("expired")),
            (WHY, "first", no("badly_signed")),
            (ONCE, "again", YES),
            (ONCE, "for another", YES),
            (VERDICT, "no member", {**YES, "key": "C"}),
            (WHY, "no member", no("revoked")),
            (ONCE, "from before a restart", YES),
            (AGREED, "coverage", covers("t")),
            (WITNESS, "coverage", covers("other", "R")),
            (AGREED, "an old roster", YES),
            (HEARD, "a datagram", {"result": "unknown_key"}),
            (HEARD, "a datagram", {"result": "invalid"}),
            (HEARD, "it is stored", page()),
            (STALE, "after a datagram", {"answer": "trusted"}),
            (FINAL, "a revoked key", YES),
        ):
            with self.subTest(label=label, lie=lie):
                self.assertIn(promise, violations({label: lie}, Requests))
