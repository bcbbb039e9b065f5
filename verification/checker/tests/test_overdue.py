"""If over 512 KB waited for an enrollment, the rest may follow in a later commit, but before any question (bug 640)."""
import unittest

from ..judge.durability import PENDING, RELEASED_BYTES
from ..judge.travel import TAKEN
from .story import JUST_STARTED, Script, error, page, results
from .test_witnesses import violations
from .witnesses import Witnesses


class LargeRelease(Witnesses):
    def __init__(self, lies):
        size = lies.get("size", RELEASED_BYTES)
        self.KIT = [{**fact, "bytes": f"#r1:{size}"} if fact["id"] == "r1" else fact for fact in Witnesses.KIT]
        Script.__init__(self, {label: lie for label, lie in lies.items() if label != "size"})

    def chapters(self):
        return (self.release,)

    def release(self):
        """Two rosters wait for A's enrollment. The disk fills when only the first is in force."""
        self.start("b", "eb")
        for fact in (fact for fact in self.KIT if fact["id"] in ("r1", "r2")):
            self.call("b", "facts", results(fact["id"], "pending"), facts=[fact["bytes"]])
        self.follow("b")
        self.free = 0
        self.follow("b", "ea", "r1")
        self.ask("b", "trusted", error("disk_full"), "a question", key="A")
        self.runs["b"] = len(self.events)
        self.note("start", run=self.runs["b"], device="b")
        self.follow("b", "eb", "ea", "r1")
        self.ask("b", "trusted", error("disk_full"), "one after a restart", key="A")
        self.free = 1 << 30
        self.call("b", "trusted", JUST_STARTED, key="A")
        self.follow("b", "r2", label="once there is room")


class CutOffRelease(LargeRelease):
    def release(self):
        """T is revoked. Its roster waits for its enrollment, which comes in a large commit."""
        kit = {fact["id"]: fact["bytes"] for fact in self.KIT}
        self.start("b", "eb")
        for id, result in ("rt", "stored"), ("junk", "pending"), ("et", "pending"):
            self.call("b", "facts", results(id, result), facts=[kit[id]])
        self.follow("b", "rt")
        self.runs["b"] = len(self.events)
        self.note("start", run=self.runs["b"], device="b")
        self.follow("b", "eb", "rt")
        self.follow("b", "ea", "r1", "et")
        self.follow("b", "junk", label="the rest")


class Overdue(unittest.TestCase):
    def test_the_rest_of_a_large_release_may_wait_for_room(self):
        self.assertNotIn(PENDING, violations({}, LargeRelease))

    def test_but_not_beyond_a_question_and_not_that_of_a_smaller_one(self):
        for lies in {"size": RELEASED_BYTES - 1}, {"a question": JUST_STARTED}, {"one after a restart": JUST_STARTED}, {"once there is room": page()}:
            with self.subTest(lies=lies):
                self.assertIn(PENDING, violations(lies, LargeRelease))

    def test_what_follows_so_was_not_taken_from_a_peer(self):
        self.assertNotIn(TAKEN, violations({}, CutOffRelease))
        for lies in {"size": RELEASED_BYTES // 2}, {"the rest": page("more junk")}:
            with self.subTest(lies=lies):
                self.assertIn(TAKEN, violations(lies, CutOffRelease))
