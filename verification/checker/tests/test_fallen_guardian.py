"""A documented enrollment may be refused as a bad request only if one of its guardians has fallen."""
import unittest

from ..judge import judge
from ..judge.durability import RUNNING
from .limits import FIRST, Limits


class Enrolling(Limits):
    def chapters(self):
        return [self.enroll]

    def enroll(self):
        self.free = self.said("room", self.free)
        self.start("a", *FIRST, *self.said("revocations", ["rc"]))
        consent = {"key": "N", "guardians": {"keys": self.said("guardians", ["C"]), "quorum": 1}, "signature": ""}
        refusal = {"code": "bad_request", "message": self.said("message", "the guardian C is revoked")}
        self.call("a", "enrollments", {"error": refusal}, consent=consent, role="device")
        self.follow("a")


class FallenGuardian(unittest.TestCase):
    def test_only_then(self):
        lies = {}, {"guardians": ["B"]}, {"guardians": ["stranger"]}, {"guardians": []}
        self.assertEqual([RUNNING in judge([Enrolling(lie).events], 0).violations for lie in lies], [False, True, True, True])

    def test_the_refusal_must_name_that_guardian(self) -> None:
        for message in "the guardian B is revoked", "this key is known":
            self.assertIn(RUNNING, judge([Enrolling({"guardians": ["B", "C"], "message": message}).events], 0).violations)

    def test_a_revocation_that_is_not_in_force_counts_only_on_a_tight_disk(self) -> None:
        of_another = {"room": 0, "guardians": ["stranger"], "message": "the guardian stranger is revoked"}
        lies = {"revocations": [], "room": 0}, {"revocations": []}, of_another
        self.assertEqual([RUNNING in judge([Enrolling(lie).events], 0).violations for lie in lies], [False, True, True])
