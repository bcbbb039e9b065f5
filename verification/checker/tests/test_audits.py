"""An audit's counts are judged in a few tries, however many notices may or may not be waiting."""
import unittest
from unittest import mock

from ..judge import verdicts
from .limits import FIRST, Limits
from .story import audit, enrollment, notice, revocation, view
from .test_witnesses import violations

UNKNOWN, TRUSTED, SIGNERS = ([f"{kind}{number}" for number in range(10)] for kind in "uvw")
KEYS = UNKNOWN + TRUSTED + SIGNERS
# The signers have 1, 2, 4 and so on rosters each.
ROSTERS = [view(f"{key}-{version}", key, f"e{key}", kind="roster", team=key, version=version + 1, members=[])
           for number, key in enumerate(SIGNERS) for version in range(1 << number)]
HELD = *FIRST, *(f"e{key}" for key in TRUSTED + SIGNERS), *(fact["id"] for fact in ROSTERS)


def counts(unknown, trusted, signers):
    """If notices wait for so many keys of the first two kinds, and for these signers."""
    return {"facts": len(HELD) + 1, "live_facts": len(HELD) + 1 - sum(1 << number for number in signers), "conflicts": 0,
            "trusted_keys": len(FIRST) + 21 - trusted - len(signers), "revoked_keys": unknown + trusted + len(signers)}


class NoticesInDoubt(Limits):
    KIT = [*Limits.KIT, *ROSTERS, *(fact for key in KEYS for fact in (
        enrollment(f"e{key}", "A", "ea", key, "admin"), revocation(f"r{key}", "A", key), notice(f"n{key}", "N", f"r{key}")))]

    def chapters(self):
        return (self.audit,)

    def audit(self):
        """The power goes while thirty notices are handed in. Any of them may have been stored."""
        self.start("a", *HELD)
        self.note("request", n=-1, run=self.runs["a"], op="facts", args={"facts": [f"#n{key}" for key in KEYS]})
        self.note("reply", n=-1, body=None)
        self.start("a", *HELD)
        self.ask("a", "audit", audit(**self.said("its counts", {})), None)


class Audits(unittest.TestCase):
    def judge(self, counts):
        with mock.patch.object(verdicts, "wrong_counts", wraps=verdicts.wrong_counts) as tries:
            found = violations({"its counts": counts}, NoticesInDoubt)
        self.assertLess(tries.call_count, 5)
        return found

    def test_any_of_the_notices_may_be_waiting(self):
        for waiting in (0, 0, []), (10, 10, range(10)), (5, 0, []), (4, 6, [0, 3, 4, 7, 8]):
            with self.subTest(waiting):
                self.assertEqual(self.judge(counts(*waiting)), {})

    def test_counts_that_no_notices_explain_are_caught(self):
        for lie in (counts(11, 0, []), counts(-1, 1, []), counts(0, 11, []), counts(0, 0, [10]), {**counts(0, 0, [2]), "revoked_keys": 0},
                    {**counts(5, 5, [2]), "conflicts": 1}, {**counts(0, 0, []), "live_facts": len(HELD) + 2}):
            with self.subTest(lie):
                self.assertIn(verdicts.AUDIT, self.judge(lie))
