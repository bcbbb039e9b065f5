"""A consent that comes without its request is reviewed too."""

import unittest

from support import ProcessTest


class BareConsents(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root, self.tablet = self.founder().serve(), self.device("tablet")
        self.consent = self.tablet.ok("join", self.root.ok("invite")["invitation"])["consent"]

    def statuses(self, **terms):
        body = {"consent": self.consent, "role": "device", "even_if_stale": True, **terms}
        ways = ("/v1/enrollments", body), ("/v1/enrollment-batches", {"enrollments": [body]})
        return [self.root.api("POST", *way)[0] for way in ways]

    def test_a_known_key_needs_a_persons_word_and_none_helps_a_revoked_one(self):
        self.assertEqual(self.statuses(), [200, 400])
        self.assertEqual(self.statuses(role="admin"), [400, 400])
        self.assertEqual(self.statuses(role="admin", even_if_known=True), [200, 200])
        self.root.ok("revoke", self.tablet.key, "--yes")
        self.assertEqual(self.statuses(even_if_known=True, even_if_revoked=True), [400, 400])

    def test_a_listed_key_is_new_only_for_the_team_that_is_named(self):
        self.root.api("POST", "/v1/rosters", {"team": "north", "members": [self.tablet.key], "even_if_stale": True})
        self.assertEqual(self.statuses(listed_in="south"), [400, 400])
        self.assertEqual(self.statuses(listed_in="north"), [200, 400])


if __name__ == "__main__":
    unittest.main()
