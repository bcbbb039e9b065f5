"""`handover status` calls a handover complete, or names what it waits for, only where that is true."""

import json
import unittest

from support import STALE, YES, ProcessTest, comes_to_hold
from test_handover_limits import TEAM, meet_all, running, sign_as_shown


class HandoverStatus(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.cora, self.omar = (running(self.root, name, "--role", "admin", "--scope", "north") for name in ("cora", "omar"))
        self.alma = running(self.cora, "alma", "--role", "admin", "--scope", TEAM)
        self.all = self.root, self.cora, self.omar, self.alma
        meet_all(*self.all)

    def take_over_unheard(self):
        self.alma.ok("handover", "consent", self.omar.ok("invite")["invitation"], "--yes")
        meet_all(*self.all)
        sign_as_shown(self.omar, "handover", "accept", self.cora.key)
        meet_all(self.root, self.cora, self.omar)

    def status(self, device):
        return device.run("--json", "handover", "status", self.cora.key)

    def test_a_second_sponsor_does_not_keep_a_subkey_in_its_team(self):
        app = self.alma.sponsor("app", "--role", "subkey")
        meet_all(*self.all)
        self.root.ok("export", self.home / "all")
        app.ok("import", self.home / "all")
        request = app.ok("join", self.root.ok("invite")["invitation"], "--keep-key", "--yes", "--even-if-stale")["request"]
        self.root.ok("enroll", request, "--role", "subkey", "--even-if-known", "--yes")
        self.take_over_unheard()
        self.assertEqual(json.loads(self.status(self.root).stdout)["to_sign_again"], [self.alma.key])
        self.assertTrue(comes_to_hold(lambda: meet_all(*self.all) or self.status(self.root).returncode == YES))

    def test_the_leavers_own_subkey_holds_nothing_up(self):
        app = self.cora.sponsor("app", "--role", "subkey")
        meet_all(*self.all)
        self.root.ok("export", self.home / "all")
        app.ok("import", self.home / "all")
        request = app.ok("join", self.omar.ok("invite")["invitation"], "--keep-key", "--yes", "--even-if-stale")["request"]
        self.omar.ok("enroll", request, "--role", "subkey", "--even-if-known", "--yes")
        self.take_over_unheard()
        self.assertIn("costs nothing but its own subkeys", self.root.run("handover", "status", self.cora.key).stdout)

    def test_a_partial_device_that_is_stale_too_blames_nobody(self):
        phone, request = self.root.request("phone", "--keep", "north/u")
        phone.ok("accept", self.root.ok("enroll", request, "--scope", "north/u", "--yes")["welcome"])
        self.alma.sponsor("tablet")
        self.take_over_unheard()
        self.assertTrue(comes_to_hold(lambda: phone.run("meet", self.root.address) and phone.ok("status")["caught_up"]))
        refusal = self.status(phone)
        self.assertEqual(refusal.returncode, STALE)
        self.assertIn("not_kept", refusal.stdout)

    def test_a_partial_device_blames_nobody_for_what_it_does_not_keep(self):
        phone, request = self.root.request("phone", "--keep", "north/u")
        phone.ok("accept", self.root.ok("enroll", request, "--scope", "north/u", "--yes")["welcome"])
        self.alma.sponsor("tablet")
        self.take_over_unheard()
        phone.serve()
        self.assertTrue(comes_to_hold(lambda: phone.run("meet", self.root.address) and phone.ok("status")["caught_up"]))
        refusal = self.status(phone)
        self.assertEqual(refusal.returncode, STALE)
        self.assertIn("not_kept", refusal.stdout)


if __name__ == "__main__":
    unittest.main()
