"""A revocation that is told ahead of its commit owes nothing before it, until the cursor has passed it."""
import unittest

from ..judge.feeds import EVENTS
from .limits import FIRST, Limits
from .story import roster
from .test_events import C_REVOKED, R2
from .test_witnesses import violations


class ToldAhead(Limits):
    KIT = (*Limits.KIT, roster("r1", 1), roster("r2", 2))

    def chapters(self):
        return (self.listen,)

    def listen(self):
        """One commit has r1, r2 and C's revocation. The reader hangs up after the first event."""
        self.start("a", *FIRST)
        is_committed = self.said("it was committed before the call", False)
        if is_committed:
            self.hand_in("a", "r1", "r2", "rc")
        self.call("a", "events", {"events": [C_REVOKED], "next": FIRST[-1]}, "the stream", after=FIRST[-1])
        if is_committed:
            self.follow("a")
        else:
            self.hand_in("a", "r1", "r2", "rc")


class EventsAhead(unittest.TestCase):
    def test_it_may_come_ahead_of_the_rest_of_its_commit(self):
        self.assertNotIn(EVENTS, violations({}, ToldAhead))

    def test_only_a_revocation_that_is_not_committed_and_lies_beyond_the_cursor(self):
        for lies in (
            {"it was committed before the call": True},
            {"the stream": {"events": [C_REVOKED], "next": "rc"}},
            {"the stream": {"events": [R2], "next": FIRST[-1]}},
        ):
            with self.subTest(lies=lies):
                self.assertIn("skipped facts", str(violations(lies, ToldAhead)[EVENTS]))
