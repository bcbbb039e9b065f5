"""Every way to lose some of the files that tell of a device's keys, followed by the field guide's restore."""

import itertools
import shutil
import subprocess
import unittest

from one_secret import ask, assert_it_can_go_on, put_aside, secrets
from support import ProcessTest
from test_restoring import BACK_UP, RESTORE


class LostKeyFiles(ProcessTest):
    def prepare(self, role, is_request_in_backup):
        """Since its backup the depot has moved."""
        self.root = self.founder().serve()
        self.depot = self.root.sponsor("depot", "--role", role)
        self.depot.meet(self.root)
        self.first = self.depot.key
        if is_request_in_backup:
            self.ask(self.another_admin())
        self.shell(BACK_UP)
        self.root.ok("enroll", self.ask(self.root), "--role", role, "--even-if-stale", "--yes")
        for _ in range(2):
            self.depot.meet(self.root)
        self.in_use = self.depot.key

    def shell(self, commands):
        subprocess.run(["bash", "-ec", "start() { :; }; stop() { :; }\n" + commands], cwd=self.home, check=True)

    def ask(self, sponsor):
        return ask(self.depot, sponsor)

    def another_admin(self):
        return self.root.sponsor(f"admin-{len(list(self.home.iterdir()))}", "--role", "admin")

    def kept(self):
        return {old["key"] for old in self.depot.ok("status")["leftover_secrets"]}

    def restores(self, spared):
        """Yields after each restore. The file `spared` is the only copy of the key in use."""
        shutil.copytree(self.depot.dir, self.home / "before")
        self.root.ok("export", self.home / "stick")
        names = {"secret.key", "credentials"} - {spared}
        for lost in itertools.chain(*(itertools.combinations(sorted(names), n) for n in range(len(names) + 1))):
            shutil.rmtree(self.depot.dir)
            shutil.copytree(self.home / "before", self.depot.dir)
            for file in [file for name in lost for file in self.depot.dir.glob(name)]:
                file.unlink()
            self.shell(RESTORE)
            yield lost

    def hear(self):
        self.depot.ok("import", self.home / "stick")

    def assert_the_key_in_use_is_named(self, role, is_request_in_backup):
        self.prepare(role, is_request_in_backup)
        self.ask(self.root)
        for lost in self.restores(spared=None):
            self.hear()
            self.assertEqual(secrets(self.depot), ["secret.key"], lost)
            self.ask(self.another_admin())
            self.hear()
            self.assertEqual(self.depot.standing(self.in_use), "trusted", lost)
            assert_it_can_go_on(self.depot, self.root, self.in_use, self.first)

    def test_a_devices_key_in_use_is_named(self):
        self.assert_the_key_in_use_is_named("device", is_request_in_backup=False)

    def test_an_admins(self):
        self.assert_the_key_in_use_is_named("admin", is_request_in_backup=False)

    def test_a_devices_if_the_backup_has_an_open_request(self):
        self.assert_the_key_in_use_is_named("device", is_request_in_backup=True)

    def test_an_admins_if_the_backup_has_an_open_request(self):
        self.assert_the_key_in_use_is_named("admin", is_request_in_backup=True)

    def test_an_admins_old_secret_does_not_come_back(self):
        self.prepare("admin", is_request_in_backup=True)
        for lost in self.restores(spared="secret.key"):
            self.hear()
            self.assertEqual((self.depot.key, secrets(self.depot)), (self.in_use, ["secret.key"]), lost)

    def test_a_request_before_any_meeting_does_not_make_the_key_in_use_a_void_one(self):
        self.prepare("device", is_request_in_backup=True)
        for lost in self.restores(spared="secret.key"):
            invitation = self.another_admin().ok("invite")["invitation"]
            self.depot.run("join", invitation, "--yes")
            self.hear()
            self.assertEqual(self.depot.key, self.in_use, lost)

    def ask_as_an_earlier_release(self):
        secret = (self.depot.dir / "secret.key").read_bytes()
        self.ask(self.root)
        put_aside(self.depot, self.in_use, secret)

    def test_the_kept_key_works_again_under_its_old_name(self):
        self.prepare("device", is_request_in_backup=False)
        self.ask_as_an_earlier_release()
        (self.depot.dir / f"retired-{self.in_use}.key").rename(self.depot.dir / "secret.key")
        self.depot.meet(self.root)
        self.assertEqual((self.depot.key, self.depot.standing(self.in_use)), (self.in_use, "trusted"))

    def test_one_that_an_earlier_release_put_aside_is_kept_too(self):
        self.prepare("device", is_request_in_backup=False)
        self.ask_as_an_earlier_release()
        self.depot.ok("status")
        for lost in self.restores(spared=None):
            self.hear()
            self.assertIn(self.in_use, self.kept(), lost)


if __name__ == "__main__":
    unittest.main()
