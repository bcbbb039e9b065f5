"""Restores after which a device ends, or lets another end, a key that is still needed."""

import shutil
import subprocess
import unittest

from one_secret import ask, assert_it_can_go_on, put_aside
from support import YES, ProcessTest
from test_earlier_keys import enroll
from test_restoring import BACK_UP, RESTORE


class RestoredKeys(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.depot = self.device("depot")

    def shell(self, commands):
        subprocess.run(["bash", "-ec", "start() { :; }; stop() { :; }\n" + commands], cwd=self.home, check=True)

    def admin(self, name):
        admin = self.root.sponsor(name, "--role", "admin")
        admin.meet(self.root)
        return admin

    def lose(self, *names):
        for file in [file for name in names for file in self.depot.dir.glob(name)]:
            shutil.rmtree(file) if file.is_dir() else file.unlink()

    def holds(self, key):
        return self.depot.key == key or (self.depot.dir / f"retired-{key}.key").exists()

    def assert_a_superfluous_key_does_not_end_the_one_in_use(self, hears_the_revocation_first):
        self.root.sponsor("depot").meet(self.root)
        in_use, alma, sol = self.depot.key, self.admin("alma"), self.admin("sol")
        request = ask(self.depot, alma)
        superfluous = self.depot.key
        self.shell(BACK_UP)
        enroll(alma, request)
        for admin in alma, sol:
            admin.meet(self.root)
        ask(self.depot, self.root)
        self.assertEqual(self.root.api("POST", "/v1/revocations", {"key": superfluous})[0], 200)
        self.lose("secret.key", "request")
        self.shell(RESTORE)
        if hears_the_revocation_first:
            self.root.ok("export", self.home / "stick")
            self.depot.ok("import", self.home / "stick")
        for admin in (alma.serve(), sol.serve()) * 2:
            self.depot.run("meet", admin.address)
        self.assertEqual(self.root.standing(in_use), "trusted", "the key in use has ended")
        assert_it_can_go_on(self.depot, self.root, in_use)

    def test_a_superfluous_key_comes_back_and_its_first_peer_has_not_heard_of_its_revocation(self):
        self.assert_a_superfluous_key_does_not_end_the_one_in_use(hears_the_revocation_first=False)

    def test_control_it_hears_of_the_revocation_first(self):
        self.assert_a_superfluous_key_does_not_end_the_one_in_use(hears_the_revocation_first=True)

    def assert_an_earlier_releases_key_is_kept(self, restore):
        self.root.sponsor("depot").meet(self.root)
        self.shell(BACK_UP)
        enroll(self.root, ask(self.depot, self.root), "--role", "device")
        for _ in range(2):
            self.depot.meet(self.root)
        in_use, secret = self.depot.key, (self.depot.dir / "secret.key").read_bytes()
        ask(self.depot, self.root)
        put_aside(self.depot, in_use, secret)
        self.lose("secret.key", "request")
        restore()
        self.root.ok("export", self.home / "stick")
        self.depot.ok("import", self.home / "stick")
        self.assertTrue(self.holds(in_use), "the key in use is erased")
        self.assertEqual(self.depot.ok("status")["leftover_secrets"], [{"key": in_use, "standing": "trusted"}])

    def test_an_earlier_releases_folder_that_is_restored_and_provisioned(self):
        def restore():
            self.shell(RESTORE)
            self.root.ok("snapshot", self.home / "snapshot")
            self.depot.ok("provision", self.home / "snapshot")

        self.assert_an_earlier_releases_key_is_kept(restore)

    def test_an_earlier_releases_folder_that_gets_back_only_its_secret(self):
        self.assert_an_earlier_releases_key_is_kept(lambda: self.shell("cp -a depot-backup/secret.key depot"))

    def test_control_an_earlier_releases_folder_that_is_restored_as_the_guide_says(self):
        self.assert_an_earlier_releases_key_is_kept(lambda: self.shell(RESTORE))

    def assert_her_team_outlasts_her_next_key(self, alma, *lost, catches_up=False):
        """The depot is an admin, and alma has not heard of that."""
        member = self.depot.sponsor("member")
        self.depot.meet(self.root)
        self.assertEqual(self.root.standing(member.key), "trusted")
        self.lose(*lost)
        self.shell(RESTORE)
        if catches_up:
            self.depot.meet(alma.serve())
            self.assertTrue(self.depot.ok("status")["caught_up"])
        enroll(alma, ask(self.depot, alma), "--role", "device")
        alma.ok("revoke", self.depot.key, "--yes")
        alma.meet(self.root)
        self.assertEqual(self.root.standing(member.key), "trusted", "her team has fallen")

    def back_up_and_promote(self):
        alma = self.admin("alma")
        alma.sponsor("depot").meet(self.root)
        self.shell(BACK_UP)
        invitation = self.root.ok("invite")["invitation"]
        request = self.depot.ok("join", invitation, "--keep-key", "--even-if-stale", "--yes")["request"]
        enroll(self.root, request, "--role", "admin", "--even-if-known")
        for _ in range(2):
            self.depot.meet(self.root)
        return alma

    def test_a_backup_from_before_a_promotion_on_a_new_disk(self):
        self.assert_her_team_outlasts_her_next_key(self.back_up_and_promote(), "*")

    def test_that_backup_once_it_has_caught_up_from_her_sponsor(self):
        self.assert_her_team_outlasts_her_next_key(self.back_up_and_promote(), "*", catches_up=True)

    def test_a_wiped_device_that_has_met_a_root_vouches_for_its_key_again(self):
        self.root.sponsor("depot").meet(self.root)
        old = self.depot.key
        self.lose("store*")
        for _ in range(2):
            self.depot.meet(self.root)
        enroll(self.root, ask(self.depot, self.root))
        self.root.ok("revoke", self.depot.key, "--yes")
        self.assertEqual(self.root.standing(old), "revoked")

    def test_control_that_backup_in_her_old_folder(self):
        self.assert_her_team_outlasts_her_next_key(self.back_up_and_promote())

    def back_up_before_the_welcome(self):
        alma, request = self.admin("alma"), ask(self.depot, self.root)
        self.shell("cp -a depot depot-backup")
        self.depot.ok("accept", enroll(self.root, request, "--role", "admin")["welcome"])
        self.depot.meet(self.root)
        return alma

    def test_a_backup_from_before_her_welcome(self):
        self.assert_her_team_outlasts_her_next_key(self.back_up_before_the_welcome(), "*")

    def test_control_that_backup_without_its_fresh_mark(self):
        alma = self.back_up_before_the_welcome()
        (self.home / "depot-backup/fresh").unlink()
        self.assert_her_team_outlasts_her_next_key(alma, "*")

    def assert_a_used_key_makes_no_other_request(self, *lost):
        key, alma = self.depot.key, self.admin("alma")
        self.shell("cp -a depot depot-backup")
        self.root.sponsor("depot", "--role", "admin").meet(self.root)
        self.assertEqual(self.root.standing(key), "trusted")
        self.lose("*")
        self.shell(RESTORE)
        self.lose(*lost)
        ask(self.depot, alma)
        self.assertNotEqual(self.depot.key, key, "a key in use has consented to another sponsor")

    def test_a_backup_from_before_her_first_request(self):
        self.assert_a_used_key_makes_no_other_request()

    def test_control_that_one_without_its_fresh_mark(self):
        self.assert_a_used_key_makes_no_other_request("fresh")

    def assert_another_networks_root_keeps_its_secret(self, *lost):
        key = self.founder("depot").key
        self.lose(*lost)
        if self.depot.run("join", self.root.ok("invite")["invitation"], "--yes").returncode == YES:
            enroll(self.root, ask(self.depot, self.root))
            for _ in range(2):
                self.depot.meet(self.root)
        self.assertTrue(self.holds(key), "a root's secret is erased unasked")

    def test_a_root_that_has_only_its_key_and_joins_another_network(self):
        self.assert_another_networks_root_keeps_its_secret("credentials", "store*")

    def test_control_with_its_credentials(self):
        self.assert_another_networks_root_keeps_its_secret("store*")


if __name__ == "__main__":
    unittest.main()
