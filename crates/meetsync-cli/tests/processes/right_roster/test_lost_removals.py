"""Damage takes the only copy of a roster that removes a member."""

import unittest

from support import ProcessTest, comes_to_hold

TEAM = "north/t"


class LostRemoval(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.alma = self.root.sponsor("alma", "--role", "admin", "--scope", "north")
        self.alma.meet(self.root)
        self.sign(self.alma.key, self.root.key)
        self.alma.meet(self.root)

    def sign(self, *arguments):
        return self.alma.ok("roster", "sign", TEAM, *arguments, "--even-if-stale", "--yes")

    def lose(self, *facts):
        (path,) = self.alma.dir.glob("store/facts-*")
        with path.open("r+b") as log:
            sound = log.read()
            for fact in facts:
                log.seek(sound.index(bytes.fromhex(fact["bytes"])[-64:]))
                log.write(bytes(64))
        self.alma.serve().run("audit")
        self.assertTrue(comes_to_hold(self.is_mended))

    def is_mended(self):
        status = self.alma.api("GET", "/v1/status")[1]
        return status.get("mended") and not status["maintaining"]

    def answer_after_a_meeting(self):
        self.alma.meet(self.root)
        reply = self.alma.api("GET", f"/v1/allowed?key={self.root.key}&team={TEAM}")[1]
        return reply.get("answer") or reply["error"]["message"]


class BelowAConflict(LostRemoval):
    def answer_once_the_last_are_back(self, count):
        rosters = [self.sign(self.alma.key), self.sign("--empty"), self.sign(self.alma.key, "--version", 3)]
        self.alma.ok("get", *(it["id"] for it in rosters[-count:]), "--out", self.home / "last")
        self.lose(*rosters)
        self.root.ok("add", self.home / "last")
        return self.answer_after_a_meeting()

    def test_control_all_come_back(self):
        self.assertEqual(self.answer_once_the_last_are_back(3), "denied")

    def test_only_the_conflict_comes_back(self):
        self.assertNotEqual(self.answer_once_the_last_are_back(2), "allowed", "the first roster answers")


class SignedAnew(LostRemoval):
    def test_the_refusals_cure_works_for_an_admin_that_never_had_it(self):
        self.lose(self.sign(self.alma.key))
        for _ in range(2):
            self.assertIn("have an admin sign a version above 2", self.answer_after_a_meeting())
            self.root.ok("roster", "sign", TEAM, self.alma.key, "--even-if-stale")
        self.assertEqual(self.answer_after_a_meeting(), "denied")


if __name__ == "__main__":
    unittest.main()
