"""`join` must not take a device that has lost `credentials` for one that was never enrolled."""

import shutil
import unittest

from support import ERROR, ProcessTest


class JoinWithoutCredentials(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.admin = self.root.sponsor("admin", "--role", "admin")
        self.invitation = self.admin.ok("invite")["invitation"]

    def assert_it_keeps_its_key(self, device):
        key = device.key
        (device.dir / "credentials").unlink()
        for options in [], ["--yes"]:
            done = device.run("join", self.invitation, *options)
            self.assertEqual((done.returncode, device.key), (ERROR, key))
            self.assertIn("meetsync welcome", done.stderr)

    def test_a_root(self):
        self.assert_it_keeps_its_key(self.root)

    def test_a_device_that_was_wiped_too(self):
        tablet = self.root.sponsor("tablet")
        shutil.rmtree(tablet.dir / "store")
        self.assert_it_keeps_its_key(tablet)

    def lose_all_but_the_key(self, device):
        for file in device.dir.iterdir():
            if file.name != "secret.key":
                shutil.rmtree(file) if file.is_dir() else file.unlink()

    def test_a_root_that_has_only_its_key(self):
        key = self.root.key
        self.lose_all_but_the_key(self.root)
        done = self.root.run("join", self.invitation, "--yes")
        self.assertEqual((done.returncode, self.root.key), (ERROR, key))
        self.assertIn("new folder", done.stderr)

    def test_any_other_that_has_only_its_key_names_it_in_each_request(self):
        tablet = self.root.sponsor("tablet")
        old = tablet.key
        self.lose_all_but_the_key(tablet)
        self.assertEqual((tablet.run("join", self.invitation, "--yes").returncode, tablet.key), (ERROR, old))
        tablet.ok("join", self.invitation, "--yes", "--give-up-key")
        request = tablet.ok("join", self.root.ok("invite")["invitation"], "--yes")["request"]
        self.root.ok("enroll", request, "--yes", "--even-if-stale")
        self.assertIn(old, self.root.ok("revoke", tablet.key, "--yes")["not_revoked"])

    def test_a_revoked_one_that_has_only_its_key_gets_a_new_one_from_the_same_sponsor(self):
        tablet = self.root.sponsor("tablet")
        self.root.ok("revoke", old := tablet.key, "--yes")
        self.lose_all_but_the_key(tablet)
        self.assertNotEqual(tablet.ok("join", self.root.ok("invite")["invitation"], "--yes", "--give-up-key")["key"], old)

    def test_after_the_cure_the_request_names_the_earlier_key(self):
        tablet = self.root.sponsor("tablet")
        old = tablet.key
        self.assert_it_keeps_its_key(tablet)
        tablet.ok("accept", self.root.ok("welcome", old)["welcome"])
        request = tablet.ok("join", self.root.ok("invite")["invitation"], "--yes")["request"]
        self.root.ok("enroll", request, "--yes", "--even-if-stale")
        self.root.ok("revoke", tablet.key, "--yes")
        self.assertEqual(self.root.standing(old), "revoked")


if __name__ == "__main__":
    unittest.main()
