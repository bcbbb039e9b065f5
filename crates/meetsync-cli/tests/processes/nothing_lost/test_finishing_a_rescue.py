"""A second run of `enroll` finishes a rescue that got no further than its enrollment."""

import json
import unittest

from known_issues import known_issue
from support import ProcessTest

TEAM = "north/water"
SIGN = "--even-if-stale", "--yes"


class Rescue(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet = self.root.sponsor("tablet", "--scope", TEAM, "--team", TEAM, "--new-team")
        self.tablet.meet(self.root)
        asked = self.tablet.ok("rescue", self.root.ok("invite")["invitation"], "--yes")
        self.request = asked["request"]
        # This is all that the command has done by then.
        terms = {"consent": asked["consent"], "request": self.request, "role": "device", "scope": TEAM, "even_if_stale": True}
        self.assertEqual(self.root.api("POST", "/v1/enrollments", terms)[0], 200)

    def members(self):
        return self.root.api("GET", f"/v1/team?team={TEAM}")[1]["roster"]["members"]

    @known_issue(11419, "self.members()")
    def test_the_key_gets_its_place_and_its_nickname(self):
        self.root.ok("enroll", self.request, *SIGN)
        self.assertEqual(self.members(), [self.tablet.key])
        self.assertEqual(json.loads(self.root.run("--json", "explain", "tablet").stdout)["key"], self.tablet.key)

    def test_the_key_gets_its_nickname_and_then_its_place_by_name(self):
        self.assertIn("No roster was signed", self.root.run("enroll", self.request, *SIGN).stderr)
        self.assertEqual(json.loads(self.root.run("--json", "explain", "tablet").stdout)["key"], self.tablet.key)
        self.root.ok("enroll", self.request, "--team", TEAM, *SIGN)
        self.assertEqual(self.members(), [self.tablet.key])

    def test_a_key_that_was_left_out_on_purpose_stays_out(self):
        self.root.ok("enroll", self.request, "--no-team", *SIGN)
        self.root.ok("enroll", self.request, *SIGN)
        self.assertNotIn(self.tablet.key, self.members())

    def test_but_not_once_it_was_taken_off(self):
        for edit in "add", "remove":
            self.root.ok("roster", edit, TEAM, self.tablet.key, *SIGN)
        self.root.ok("enroll", self.request, *SIGN)
        self.assertNotIn(self.tablet.key, self.members())


if __name__ == "__main__":
    unittest.main()
