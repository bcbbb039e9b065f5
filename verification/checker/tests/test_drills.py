"""The drills' judges can fail."""
import unittest

from ..drills import requests, rewrites


def violations(judge, boots):
    return list(judge(boots, lambda *_: None))


def call(op, body, t, **args):
    return [{"event": "request", "n": t, "op": op, "args": args, "t": t}, {"event": "reply", "n": t, "body": body, "t": t + 0.5}]


class Rewrites(unittest.TestCase):
    CUT = {"event": "interrupted", "when": "at random", "was_done": False}
    SOUND = {"event": "examined", "signed": 5, "missing": 0, "revoked_keys": 3, "log_bytes": 1, "old_log_bytes": 2,
             "audit": {"revoked_keys": 3, "disagreements": []}, "status": {"caught_up": True, "mended": None}}

    def test_each_harm_is_caught(self):
        self.assertEqual(violations(rewrites.Rewrite.judge, [[self.CUT], [self.SOUND]]), [])
        for harm in ({"missing": 1}, {"revoked_keys": 4}, {"log_bytes": 3}, {"audit": {"revoked_keys": 3, "disagreements": ["one"]}},
                     {"status": {"caught_up": False, "mended": None}}, {"status": {"caught_up": True, "mended": "the log"}}, {"event": "start"}):
            with self.subTest(harm):
                self.assertTrue(violations(rewrites.Rewrite.judge, [[self.CUT], [{**self.SOUND, **harm}]]))

    def test_a_conversion_ends_with_the_home_in_place_of_the_spare_and_the_same_log(self):
        def examined(log_bytes=101, **harm):
            converted = {"has_new_format": True, "homes": 2, "left_over": [], "keeps_log": True, **harm}
            return [[self.CUT], [{**self.SOUND, "converted": converted, "log_bytes": log_bytes, "old_log_bytes": 100}]]

        self.assertEqual(violations(rewrites.Rewrite.judge, examined()), [])
        for harm in {"has_new_format": False}, {"homes": 1}, {"left_over": ["spare"]}, {"keeps_log": False}, {"log_bytes": 20_000}:
            with self.subTest(harm):
                self.assertTrue(violations(rewrites.Rewrite.judge, examined(**harm)))


class Requests(unittest.TestCase):
    YES = {"answer": "allowed", "key": "P", "body": "b"}

    def boots(self, again=None, once_revoked=None, after_the_loss=None, standing="revoked"):
        signed = [{"event": "signed", "request": name, "key": key, "body": "b"} for name, key in (("one", "P"), ("two", "P"), ("three", "Q"))]
        denied = {why: {"answer": "denied", "why": why} for why in ("replayed", "revoked", "forgotten")}
        return [
            [*signed, *call("verifications", self.YES, 1, request="one"), *call("verifications", again or denied["replayed"], 2, request="one"),
             *call("datagram", {"result": "revoked", "key": "P"}, 3), *call("verifications", once_revoked or denied["revoked"], 4, request="two")],
            [*call("explain", {"standing": standing}, 5, key="P"), *call("verifications", after_the_loss or denied["forgotten"], 6, request="three")],
        ]

    def test_each_lie_is_caught(self):
        self.assertEqual(violations(requests.judge, self.boots()), [])
        for lie in {"again": self.YES}, {"once_revoked": self.YES}, {"after_the_loss": {**self.YES, "key": "Q"}}, {"standing": "trusted"}:
            with self.subTest(lie):
                self.assertTrue(violations(requests.judge, self.boots(**lie)))
