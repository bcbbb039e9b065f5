"""An admin's copies make no key trusted again while the roster that removes it stays cut off."""

import subprocess
import unittest

import test_restoring
from support import YES, comes_to_hold
from test_handover_limits import TEAM, Region, meet_all
from test_rebooted_coordinator import BOOT


class CutOffRemoval(Region):
    """The admin has enrolled two devices, and the leaver has signed the first roster."""

    shell = test_restoring.Restoring.shell

    def setUp(self):
        super().setUp()
        self.alma, self.standby = (self.admin(self.dana, name, TEAM) for name in ("depot", "standby"))
        self.gather(self.alma, self.standby)
        self.removed, self.kept = (self.alma.sponsor(name).key for name in ("removed", "kept"))
        self.alma.meet(self.dana)
        self.dana.ok("roster", "sign", TEAM, self.removed, self.kept)
        self.gather(self.alma, self.standby)
        self.consent(self.alma)

    def disputed_after_an_early_revocation(self, meanwhile=lambda: None):
        self.gather(self.alma, self.standby)
        self.alma.stop()
        self.accept()
        self.omar.meet(self.root)
        self.root.ok("revoke", self.dana.key, "--yes")
        self.omar.meet(self.root)
        meanwhile()
        meet_all(self.root, self.omar, self.alma.serve())
        return {one["key"] for one in self.alma.ok("handover", "recover", "--dry-run").get("disputed", [])}

    def test_recovery_asks_about_a_member_whom_another_admin_had_removed(self):
        self.standby.ok("roster", "remove", TEAM, self.removed)
        self.assertEqual(self.disputed_after_an_early_revocation(), {self.removed})

    def test_recovery_asks_about_all_if_a_restore_may_have_lost_her_first_roster(self):
        self.alma.stop()
        self.shell(test_restoring.BACK_UP)
        self.alma.serve().meet(self.root)
        self.alma.ok("roster", "remove", TEAM, self.removed)
        disputed = self.disputed_after_an_early_revocation(lambda: self.shell(test_restoring.RESTORE))
        self.assertEqual(disputed, {self.removed, self.kept})

    def test_control_recovery_asks_nothing_without_a_removal(self):
        self.assertEqual(self.disputed_after_an_early_revocation(), set())

    def test_an_admin_who_cannot_copy_her_rosters_yet_copies_no_enrollment(self):
        if subprocess.run([*BOOT, "true"], check=False).returncode:
            self.skipTest("this machine allows no namespace")
        self.alma.ok("roster", "remove", TEAM, self.removed)
        self.consent(self.standby)
        self.gather(self.alma, self.standby)
        self.alma.stop()
        self.accept()
        self.gather(self.standby)
        command = self.alma.command
        self.alma.command = lambda *arguments: [*BOOT, *command(*arguments)]
        self.alma.serve()
        self.alma.command = command

        def is_trusted_by_a_copy():
            self.alma.meet(self.standby)
            return self.omar.key in self.standby.run("--json", "explain", self.removed).stdout

        # Her only witness is an admin of the team, which is not enough to sign its rosters.
        self.assertFalse(comes_to_hold(is_trusted_by_a_copy, 3))
        self.alma.meet(self.root)
        self.assertTrue(comes_to_hold(is_trusted_by_a_copy))
        self.revoke_the_leaver(self.alma, self.standby)
        self.assert_denied(self.removed, self.alma)
        self.assertEqual(self.root.run("check", self.kept, "--team", TEAM).returncode, YES)


if __name__ == "__main__":
    unittest.main()
