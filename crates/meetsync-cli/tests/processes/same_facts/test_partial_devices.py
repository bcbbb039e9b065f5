"""A device that keeps only some scopes, on real daemons. MEETSYNC_OLD names the program of release 0.1.0."""

import json
import os
import unittest

from support import ERROR, NO, STALE, YES, Device, ProcessTest

OLD_PROGRAM = os.environ.get("MEETSYNC_OLD")


class OldDevice(Device):
    def command(self, *arguments):
        return [OLD_PROGRAM, *super().command(*arguments)[1:]]

    def sign_no_bulletins(self):
        """It signs none, and does not know the setting."""


class WithPhone(ProcessTest):
    def begin(self, root):
        """The phone is in north/a and keeps north. The tablet is in south/c."""
        self.root = root
        root.ok("found")
        self.tablet = root.sponsor("tablet", "--scope", "south/c")
        self.phone, request = root.request("phone", "--keep", "north")
        self.phone.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes", "--scope", "north/a")["welcome"])
        root.serve()
        self.sign_roster("north/a", 1, self.phone)
        self.sign_roster("south/c", 1, self.tablet)

    def sign_roster(self, team, version, *members):
        roster = {"team": team, "version": version, "members": [it.key for it in members], "even_if_stale": True}
        status, signed = self.root.api("POST", "/v1/rosters", roster)
        self.assertEqual(status, 200, signed)

    def allowed(self, device, member, team):
        return device.run("check", member.key, "--team", team).returncode

    def assert_reconciled(self, dialer, listener):
        report = dialer.ok("meet", listener.address)
        self.assertEqual((report["outcome"], report["unsettled"]), ("partial", []))

    def assert_denies_only_in_the_north(self, device):
        self.assertEqual(self.allowed(device, self.phone, "north/a"), YES)
        self.assertEqual(self.allowed(device, self.tablet, "north/a"), NO)
        self.assertEqual(self.allowed(device, self.tablet, "south/c"), YES)
        # It may be a subkey of the tablet.
        refused = device.run("--json", "check", self.phone.key, "--team", "south/c")
        self.assertEqual(refused.returncode, STALE)
        self.assertIn("not_kept", refused.stdout)
        self.assertNotEqual(device.ok("fleet")["stale"], {"reason": "not_kept"})


class PartialDevices(WithPhone):
    def setUp(self):
        super().setUp()
        self.begin(self.device("root"))

    def set_keep(self, value):
        config = self.phone.dir / "config.toml"
        lines = [line for line in config.read_text().splitlines() if not line.startswith("keep =")]
        config.write_text("\n".join([*lines, f"keep = {value}", ""]))

    def test_it_answers_for_its_scope_also_after_a_kill(self):
        for _ in range(2):
            self.assert_reconciled(self.phone.serve(), self.root)
            self.assert_denies_only_in_the_north(self.phone)
            self.assertIn("otherwise only north", self.phone.run("status").stdout)
            self.phone.daemon.kill()
            self.phone.daemon.wait()

    def test_the_config_can_widen_it_but_not_narrow_it_and_a_slip_does_neither(self):
        self.set_keep('["north/a"]')
        refused = self.phone.run("status")
        self.assertEqual(refused.returncode, ERROR)
        self.assertIn("cannot be narrowed", refused.stderr)
        self.set_keep('["North"]')
        self.assertEqual(self.phone.ok("status")["keep"], ["north"])
        self.set_keep('["north", "south/c"]')
        self.assert_reconciled(self.root, self.phone.serve())
        self.assertEqual(self.allowed(self.phone, self.tablet, "south/c"), YES)

    def test_provisioning_takes_only_the_scopes_and_drops_nothing_that_the_device_held(self):
        snapshot, visitor = self.home / "snapshot", self.root.sponsor("visitor", "--scope", "north/b")
        self.root.ok("snapshot", snapshot)
        visitor.ok("provision", snapshot, "--keep", "north")
        self.assert_reconciled(visitor.serve(), self.root)
        self.assert_denies_only_in_the_north(visitor)
        self.tablet.ok("provision", snapshot)
        self.assertEqual(self.tablet.run("provision", snapshot, "--keep", "north").returncode, ERROR)
        self.assertEqual(self.tablet.ok("status")["keep"], [])


@unittest.skipUnless(OLD_PROGRAM, "MEETSYNC_OLD is not set")
class WithTheEarlierRelease(WithPhone):
    def setUp(self):
        super().setUp()
        self.begin(OldDevice(self, "root"))
        self.phone.serve()

    def assert_only_revocations_cross(self, dialer, listener):
        self.root.ok("export", self.home / "facts")
        self.phone.run("import", "--yes", self.home / "facts")
        self.assertEqual(self.phone.standing(self.tablet.key), "trusted")
        self.root.ok("revoke", self.tablet.key, "--yes")
        self.assertEqual(json.loads(dialer.run("--json", "meet", listener.address).stdout)["outcome"], "refused")
        self.assertEqual(self.phone.standing(self.tablet.key), "revoked")
        self.assertEqual(self.allowed(self.phone, self.phone, "north/a"), STALE)
        self.assertEqual(self.allowed(self.root, self.phone, "north/a"), STALE)

    def test_one_that_dials_only_swaps_revocations(self):
        self.assert_only_revocations_cross(self.root, self.phone)

    def test_one_that_is_dialed_only_swaps_revocations(self):
        self.assert_only_revocations_cross(self.phone, self.root)


if __name__ == "__main__":
    unittest.main()
