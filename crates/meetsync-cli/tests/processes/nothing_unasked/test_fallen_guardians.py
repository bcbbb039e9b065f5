"""Guardians are for good, so no way of joining takes one that is revoked, or whose secret is erased."""

import unittest

from support import ERROR, ProcessTest

SURE = "--even-if-stale", "--yes"


class FallenGuardians(ProcessTest):
    def setUp(self) -> None:
        super().setUp()
        self.root = self.founder().serve()
        self.wanda = self.root.sponsor("wanda", "--role", "admin")
        self.ana, self.ben = (self.root.sponsor(name) for name in ("ana", "ben"))
        for device in self.wanda, self.ana:
            device.meet(self.root)
        self.invitation = self.wanda.ok("invite", "--guardian", self.ben.key)["invitation"]

    def revoke_ben(self) -> None:
        self.root.ok("revoke", self.ben.key, "--yes")
        self.wanda.meet(self.root)

    def test_a_second_sponsor_takes_no_revoked_guardian(self) -> None:
        request = self.ana.ok("join", self.invitation, "--keep-key", *SURE)["request"]
        self.revoke_ben()
        refusal = self.wanda.run("enroll", request, "--even-if-known", *SURE)
        self.assertEqual((refusal.returncode, "the guardian" in refusal.stderr), (ERROR, True))

    def test_control_a_key_keeps_the_guardians_that_it_has(self) -> None:
        request = self.ana.ok("join", self.invitation, "--keep-key", *SURE)["request"]
        self.wanda.ok("enroll", request, "--even-if-known", *SURE)
        invitation = self.root.ok("invite", "--guardian", self.ben.key)["invitation"]
        self.revoke_ben()
        self.ana.meet(self.root)
        self.root.ok("enroll", self.ana.ok("join", invitation, "--keep-key", *SURE)["request"], "--even-if-known", *SURE)

    def assert_join_refuses(self, *arguments: str) -> None:
        old, refusal = self.ana.key, self.ana.run("join", *arguments, "--yes")
        self.assertEqual((refusal.returncode, "the guardian" in refusal.stderr, self.ana.key), (ERROR, True, old))

    def test_a_device_neither_consents_nor_erases_its_key_for_a_revoked_guardian(self) -> None:
        self.revoke_ben()
        self.ana.meet(self.root)
        self.assert_join_refuses(self.invitation, "--keep-key", "--even-if-stale")
        self.assert_join_refuses(self.invitation)

    def test_nor_erases_the_key_that_is_to_guard_its_next(self) -> None:
        self.assert_join_refuses(self.wanda.ok("invite", "--guardian", self.ana.key)["invitation"])

    def test_a_batch_leaves_that_row_out(self) -> None:
        (requests := self.home / "requests").mkdir()
        keys = []
        for name, invitation in ("lead", self.invitation), ("plain", self.wanda.ok("invite")["invitation"]):
            joined = self.device(name).ok("join", invitation, "--yes")
            (requests / name).write_text(joined["request"])
            keys.append(joined["key"])
        (sheet := self.home / "sheet.csv").write_text("request,team\nlead,north\nplain,north\n")
        self.wanda.ok("roster", "sign", "north", self.ana.key, *SURE)
        self.revoke_ben()
        self.wanda.run("enroll-all", requests, sheet, *SURE)
        self.assertEqual([self.wanda.standing(key) for key in keys], ["unknown", "trusted"])
        team = self.wanda.serve().api("GET", "/v1/team?team=north")[1]
        self.assertCountEqual(team["roster"]["members"], [self.ana.key, keys[1]])


if __name__ == "__main__":
    unittest.main()
