"""Only the rescuer's nicknames follow a rescue. What others sign by theirs must not miss the device in silence."""

import unittest

from one_secret import ask
from support import ERROR, NO, YES, ProcessTest

SURE = "--even-if-stale", "--yes"


class AfterARescue(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.alma, self.wanda = (self.root.sponsor(name, "--role", "admin", "--scope", name) for name in ("alma", "wanda"))
        self.ana = self.alma.sponsor("ana")
        self.old = self.ana.key
        self.alma.meet(self.root)
        self.wanda.ok("name", "ana", self.old)

    def rescue(self):
        self.root.ok("revoke", self.alma.key, "--yes")
        self.root.ok("enroll", ask(self.ana, self.root), *SURE)

    def test_a_removal_by_nickname_fails_while_the_new_key_stays_listed(self):
        self.rescue()
        self.root.ok("roster", "sign", "wanda", self.old, self.ana.key, self.wanda.key, *SURE)
        self.wanda.meet(self.root)
        removal = self.wanda.run("--json", "roster", "remove", "wanda", "ana", *SURE)
        self.assertEqual(removal.returncode, NO)
        self.assertIn(f"roster remove wanda {self.ana.key[:16]}`", removal.stderr)
        cured = self.wanda.ok("roster", "remove", "wanda", self.ana.key[:16], *SURE)
        self.assertEqual(cured["body"]["members"], [self.wanda.key])

    def test_it_succeeds_if_only_the_old_key_was_listed(self):
        self.rescue()
        self.root.ok("roster", "sign", "wanda", self.old, self.wanda.key, *SURE)
        self.wanda.meet(self.root)
        self.wanda.ok("roster", "remove", "wanda", "ana", *SURE)

    def test_a_fallen_key_becomes_no_guardian(self):
        guardians = self.old, self.alma.key, self.wanda.key, self.device("newcomer").key
        earlier = [self.root.ok("invite", "--guardian", key)["invitation"] for key in guardians]
        self.rescue()
        self.assertEqual([self.root.run("invite", "--guardian", key).returncode for key in guardians], [ERROR, ERROR, YES, YES])
        admins = [self.device(f"admin{n}") for n in range(4)]
        for admin, invitation in zip(admins, earlier, strict=True):
            self.root.run("enroll", admin.ok("join", invitation, "--yes")["request"], "--role", "admin", *SURE)
        self.assertEqual([self.root.standing(admin.key) for admin in admins], ["unknown", "unknown", "trusted", "trusted"])

    def test_a_rescue_that_is_run_again_says_that_it_gives_no_place(self):
        request = ask(self.ana, self.root)
        self.root.ok("enroll", request, "--no-team", *SURE)
        self.assertIn("No roster was signed. To put it in a team", self.root.run("enroll", request, *SURE).stderr)

    def test_an_enrollment_into_anothers_team_signs_nothing(self):
        self.root.ok("roster", "sign", "wanda", self.wanda.key, *SURE)
        self.alma.meet(self.root)
        device, request = self.alma.request("newcomer")
        self.assertEqual(self.alma.run("enroll", request, "--team", "wanda", *SURE).returncode, ERROR)
        self.assertEqual(self.alma.standing(device.key), "unknown")


if __name__ == "__main__":
    unittest.main()
