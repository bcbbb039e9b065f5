"""A coordinator has a standing deputy, so that her region outlasts her theft."""

import unittest

from support import NO, YES, comes_to_hold
from test_handover_limits import TEAM, Region, meet_all, running, sign_as_shown


class StandingDeputy(Region):
    """Omar stands in for dana. Alma is a team's admin below her, with a tablet."""

    def setUp(self):
        super().setUp()
        self.alma = self.admin(self.dana, "alma", TEAM)
        self.tablet = running(self.alma, "tablet")
        self.gather(self.alma, self.tablet)
        self.dana.ok("roster", "sign", TEAM, self.tablet.key, self.dropped)
        self.dana.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.alma, self.tablet)

    def without_deputy(self):
        return [device.ok("status")["without_deputy"] for device in (self.root, self.dana, self.alma)]

    def stand_in_for(self, admin):
        admin.ok("deputy", "consent", self.omar.ok("invite")["invitation"], "--yes")
        self.gather(admin)
        sign_as_shown(self.omar, "deputy", "accept", self.dana.key)

        def is_complete():
            self.gather(admin, self.tablet)
            return self.root.run("deputy", "status", self.dana.key).returncode == YES

        self.assertTrue(comes_to_hold(is_complete))

    def answers_after_her_theft(self, keys, *others):
        self.root.ok("revoke", self.dana.key, "--yes")
        meet_all(self.root, self.omar, *others)
        return [self.root.run("check", key, "--team", TEAM).returncode for key in keys]

    def test_the_region_outlasts_her_with_what_was_signed_since_and_without_her_thiefs_work(self):
        self.stand_in_for(self.alma)
        later = self.alma.sponsor("later", "--team", TEAM).key
        self.gather(self.alma)
        self.dana.ok("roster", "add", TEAM, self.member)  # her thief
        self.gather(self.alma)
        self.assertIn("has NOT been copied yet", self.root.run("revoke", self.dana.key, "--preview").stdout)
        answers = self.answers_after_her_theft([self.tablet.key, later, self.dropped, self.member], self.alma, self.tablet)
        self.assertEqual(answers, [YES, YES, NO, NO])
        self.assertFalse(self.alma.ok("status")["has_late_copy"])

    def test_a_raise_names_the_deputy_who_must_raise_too(self):
        def raised(megabytes):
            return self.dana.run("--json", "allowance", "raise", self.alma.key, megabytes).stderr

        self.assertNotIn("ALSO", raised("100"))
        self.stand_in_for(self.alma)
        self.assertRegex(raised("128"), f"{self.omar.key[:8]}.*must ALSO raise")
        self.assertEqual(self.dana.ok("status")["ahead_of_deputy"], [self.dana.key])
        self.gather(self.alma)
        sign_as_shown(self.omar, "deputy", "accept", self.dana.key)
        self.gather(self.alma)
        self.assertEqual(self.dana.ok("status")["ahead_of_deputy"], [])

    def test_status_says_who_has_none(self):
        only_dana = [[self.dana.key], [self.dana.key], []]
        self.assertEqual(self.without_deputy(), only_dana)
        self.assertIn("No standing deputy", self.root.run("status").stdout)
        self.stand_in_for(self.alma)
        self.assertEqual(self.without_deputy(), [[], [], []])
        self.assertNotIn("No standing deputy", self.root.run("status").stdout)

        pia = self.admin(self.dana, "pia", "north/u")
        self.gather(pia)
        self.assertEqual(self.without_deputy(), only_dana)
        self.assertEqual(self.root.run("deputy", "status", self.dana.key).returncode, NO)
        self.stand_in_for(pia)
        self.assertEqual(self.without_deputy(), [[], [], []])

    def test_status_says_whose_rosters_the_deputy_has_not_copied(self):
        def ahead():
            self.gather(self.alma)
            return [device.ok("status")["ahead_of_deputy"] for device in (self.root, self.dana, self.alma)]

        self.assertEqual(ahead(), [[], [], []])
        self.stand_in_for(self.alma)
        self.alma.ok("roster", "add", TEAM, self.member)
        self.assertEqual(ahead(), [[], [], []])
        self.dana.ok("roster", "remove", TEAM, self.tablet.key)
        self.assertEqual(ahead(), [[self.dana.key], [self.dana.key], []])
        self.assertIn("deputy accept", self.dana.run("status").stdout)
        sign_as_shown(self.omar, "deputy", "accept", self.dana.key)
        self.assertEqual(ahead(), [[], [], []])

    def test_control_with_no_deputy(self):
        self.assertEqual(self.answers_after_her_theft([self.tablet.key]), [NO])


if __name__ == "__main__":
    unittest.main()
