"""The program has been upgraded, and the daemon of the previous release still runs."""

import unittest

from releases import Previous, needs_previous
from support import ERROR, ProcessTest

SIGN = "--even-if-stale", "--yes"


@needs_previous
class OldDaemon(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = Previous(self, "root")
        self.root.ok("found")
        self.stays, self.removed = (self.root.sponsor(name).key for name in ("stays", "removed"))
        self.root.ok("roster", "sign", "north", self.stays, self.removed, *SIGN)
        self.root.ok("roster", "remove", "north", self.removed, *SIGN)
        self.root.serve().is_upgraded = True

    def assert_refused(self, *command):
        facts = self.root.ok("status")["facts"]
        done = self.root.run(*command)
        self.assertEqual((done.returncode, self.root.ok("status")["facts"]), (ERROR, facts), command)
        self.assertIn("the daemon is of release 0.3.0", done.stderr, command)

    def test_a_version_that_is_taken_does_not_let_a_removed_member_in(self):
        self.assert_refused("roster", "sign", "north", "self", "--version", 2, "--even-if-stale")

    def test_what_gives_access_waits_for_the_restart(self):
        request = self.root.request("tablet")[1]
        (self.home / "tablet.request").write_text(request)
        (sheet := self.home / "sheet.csv").write_text("request\ntablet\n")
        invitation = self.root.ok("invite")["invitation"]
        for command in [
            ("enroll", request, *SIGN),
            ("enroll-all", self.home, sheet, *SIGN),
            ("roster", "add", "north", self.removed, *SIGN),
            ("roster", "remove", "north", self.stays, *SIGN),
            ("handover", "consent", invitation, *SIGN),
            ("handover", "accept", self.stays, "--yes"),
            ("handover", "recover", "--yes"),
            ("deputy", "consent", invitation, *SIGN),
            ("deputy", "accept", self.stays, "--yes"),
            ("declare-current", "--yes"),
            ("declare-current", "--handed-in-again", "--yes"),
        ]:
            self.assert_refused(*command)
        self.root.stop()
        self.root.serve().ok("enroll", request, *SIGN)

    def test_a_revocation_does_not_wait(self):
        self.root.ok("revoke", self.removed, "--yes")
        (sheet := self.home / "sheet.csv").write_text(f"key\n{self.stays}\n")
        self.root.ok("revoke-all", sheet, "--yes")
        self.assertEqual([self.root.standing(key) for key in (self.removed, self.stays)], ["revoked"] * 2)
        self.root.ok("export", self.home / "news", "--urgent")


if __name__ == "__main__":
    unittest.main()
