"""A documented enrollment may be refused as a bad request only if one of its guardians has fallen."""
import unittest

from ..judge import judge
from ..judge.durability import RUNNING
from .limits import FIRST, Limits
from .story import error


class Enrolling(Limits):
    def chapters(self):
        return [self.enroll]

    def enroll(self):
        self.start("a", *FIRST, "rc")
        consent = {"key": "N", "guardians": {"keys": self.said("guardians", ["C"]), "quorum": 1}, "signature": ""}
        self.call("a", "enrollments", error("bad_request"), consent=consent, role="device")
        self.follow("a")


class FallenGuardian(unittest.TestCase):
    def test_only_then(self):
        lies = {}, {"guardians": ["B"]}, {"guardians": ["stranger"]}, {"guardians": []}
        self.assertEqual([RUNNING in judge([Enrolling(lie).events], 0).violations for lie in lies], [False, True, True, True])
