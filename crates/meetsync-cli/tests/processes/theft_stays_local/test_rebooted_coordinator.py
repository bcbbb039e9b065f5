"""A coordinator's first bulletin after a boot lists the witnesses that have no second word."""

import subprocess
import unittest

from support import ProcessTest, comes_to_hold

# A disk that is mounted anew counts as a boot.
BOOT = ["unshare", "--map-root-user", "--mount"]


class RebootedCoordinator(ProcessTest):
    def assert_the_first_witnesss_team_gets_a_date(self, second_witnesss_config):
        if subprocess.run([*BOOT, "true"]).returncode:
            self.skipTest("this machine allows no namespace")
        root = self.founder()
        root.sign_no_bulletins()
        root.serve()
        cora = root.sponsor("cora", "--role", "admin", "--scope", "north")
        southerner = root.sponsor("southerner", "--scope", "south")
        for device in cora, southerner:
            device.meet(root)
        admin = cora.sponsor("admin", "--role", "admin", "--scope", "north/a")
        ana, ben = map(admin.sponsor, ["ana", "ben"])
        for device in admin, ana, cora:
            device.meet(root)
        (southerner.dir / "config.toml").write_text(second_witnesss_config)
        (cora.dir / "config.toml").write_text('bulletin_every = "1h"\n')
        command = cora.command
        cora.command = lambda *arguments: [*BOOT, *command(*arguments)]
        cora.serve()
        cora.command = command

        cora.meet(ana.serve())
        self.assertIn("unconfirmed", cora.run("--json", "check", ben.key).stdout)
        cora.run("meet", southerner.serve().address)
        self.assertTrue(comes_to_hold(lambda: "unrevoked_as_of" in cora.ok("check", cora.key)))
        cora.meet(root)
        self.assertTrue(comes_to_hold(lambda: "unrevoked_as_of" in cora.ok("check", ben.key)), "an honest team is listed")

    def test_a_thief_elsewhere_calls_the_region_full(self):
        self.assert_the_first_witnesss_team_gets_a_date("region_allowance_bytes = 1\n")

    def test_control_an_honest_second_witness(self):
        self.assert_the_first_witnesss_team_gets_a_date("")

    def test_partial_phones_are_second_witnesses_too(self):
        if subprocess.run([*BOOT, "true"]).returncode:
            self.skipTest("this machine allows no namespace")
        root = self.founder().serve()
        cora, phones = root.sponsor("cora", "--role", "admin", "--scope", "north"), []
        for name in "ana", "ben":
            phone, request = cora.request(name, "--keep=north")
            phone.ok("accept", cora.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
            phones.append(phone)
        for device in cora, *phones:
            device.ok("meet", root.address)
        (cora.dir / "config.toml").write_text('bulletin_every = "1h"\n')
        command = cora.command
        cora.command = lambda *arguments: [*BOOT, *command(*arguments)]
        cora.serve()
        cora.command = command

        for phone in phones:
            cora.ok("meet", phone.serve().address)
        self.assertTrue(comes_to_hold(lambda: "unrevoked_as_of" in cora.ok("check", cora.key)), "no bulletin is signed")
        for phone in phones:
            self.assertIn("unrevoked_as_of", cora.ok("check", phone.key))


if __name__ == "__main__":
    unittest.main()
