"""An export may hold a revocation that is not in force, but only one that this run signed and its disk declined."""
import unittest

from ..judge import judge
from ..judge.feeds import EXPORT
from .limits import FIRST, Limits
from .story import error, export


class Exporting(Limits):
    def chapters(self):
        return [self.export]

    def export(self):
        self.start("a", *FIRST)
        self.free = 0
        self.call("a", "revocations", error("disk_full"), "reply", key=self.said("key", "C"))
        self.call("a", "export", export([*FIRST, "rc"]))
        self.follow("a")


class DeclinedExport(unittest.TestCase):
    def test_only_what_was_declined(self):
        lies = {}, {"key": "T"}, {"reply": error("not_entitled")}
        self.assertEqual([EXPORT in judge([Exporting(lie).events], 0).violations for lie in lies], [False, True, True])
