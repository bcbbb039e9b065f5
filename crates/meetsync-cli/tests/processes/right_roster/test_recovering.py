"""`handover recover` undoes no removal that its device holds, and signs no key that was left out of what was shown."""

import unittest

from support import NO, YES, ProcessTest
from test_handover_limits import TEAM, meet_all, running, sign_as_shown


class Recovering(ProcessTest):
    """Omar has taken alma over from cora. Alma is away, and will hear of that only with cora's revocation."""

    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.cora, self.omar = (running(self.root, name, "--role", "admin", "--scope", "north") for name in ("cora", "omar"))
        self.alma = running(self.cora, "alma", "--role", "admin", "--scope", TEAM)
        self.x, self.y, self.a, self.b = (self.root.sponsor(name).key for name in "xyab")
        self.staying = self.root, self.omar, self.alma
        meet_all(self.cora, *self.staying)
        self.omar.ok("roster", "sign", TEAM, self.x, self.y)
        self.alma.ok("handover", "consent", self.omar.ok("invite")["invitation"], "--yes")
        meet_all(self.cora, *self.staying)
        sign_as_shown(self.omar, "handover", "accept", self.cora.key)
        self.root.ok("revoke", self.cora.key, "--yes")
        self.omar.meet(self.root)

    def assert_recovers_with(self, *members, deciding=()):
        meet_all(*self.staying)
        sign_as_shown(self.alma, "handover", "recover", *deciding)
        meet_all(*self.staying)
        for device in self.root, self.alma:
            for key in self.x, self.y, self.a, self.b:
                self.assertEqual(device.run("check", key, "--team", TEAM).returncode, YES if key in members else NO)
        self.assertFalse(self.alma.ok("status")["has_late_copy"])

    def test_a_removal_at_a_lower_version_than_her_rosters(self):
        for key in self.a, self.b:
            self.alma.ok("roster", "add", TEAM, key)
        self.omar.ok("roster", "remove", TEAM, self.x)
        self.assert_recovers_with(self.y, self.a, self.b, deciding=("--drop", f"{TEAM}={self.x}"))
        self.alma.ok("roster", "add", TEAM, self.x)
        self.assertFalse(self.alma.ok("status")["has_late_copy"], "a second copy would conflict with the first")

    def test_her_copy_conflicts_with_the_removal(self):
        self.alma.ok("roster", "remove", TEAM, self.x, self.y)
        self.omar.ok("roster", "remove", TEAM, self.x)
        self.assert_recovers_with()

    def test_a_conflict_is_settled_with_the_changes_of_both(self):
        self.alma.ok("roster", "add", TEAM, self.a)
        self.alma.ok("roster", "remove", TEAM, self.y)
        self.omar.ok("roster", "remove", TEAM, self.x)
        self.omar.ok("roster", "add", TEAM, self.b)
        self.assert_recovers_with(self.a, self.b, deciding=("--drop", f"{TEAM}={self.x}", "--keep", f"{TEAM}={self.a}"))
        self.assertEqual(self.root.ok("status")["conflicts"], [])

    def test_she_added_the_key_before_she_heard_of_its_removal(self):
        self.alma.ok("roster", "remove", TEAM, self.x)
        self.alma.ok("roster", "add", TEAM, self.x)
        self.omar.ok("roster", "remove", TEAM, self.x)
        self.assert_recovers_with(self.y, deciding=("--drop", f"{TEAM}={self.x}"))

    def test_the_code_of_a_plan_signs_no_key_that_it_left_out(self):
        lost, kept = (self.alma.sponsor(name).key for name in ("lost", "kept"))
        meet_all(*self.staying)
        code = self.alma.ok("handover", "recover", "--except", lost, "--dry-run")["basis"]
        self.assertIn("look at the new plan", self.alma.run("handover", "recover", "--seen", code).stderr)
        self.assertEqual(self.alma.ok("handover", "recover", "--except", lost, "--seen", code)["keys"], [kept])
        self.assertEqual(self.alma.run("check", lost).returncode, NO)


if __name__ == "__main__":
    unittest.main()
