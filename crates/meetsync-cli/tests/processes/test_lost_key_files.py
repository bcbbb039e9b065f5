"""Every way to lose some of the files that tell of a device's keys, followed by the field guide's restore."""

import itertools
import shutil
import subprocess
import unittest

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
        return self.depot.ok("join", sponsor.ok("invite")["invitation"], "--yes")["request"]

    def another_admin(self):
        return self.root.sponsor(f"admin-{len(list(self.home.iterdir()))}", "--role", "admin")

    def kept(self):
        return {file.stem.removeprefix("retired-") for file in self.depot.dir.glob("retired-*")}

    def restores(self, spared):
        """Yields after each restore. The file `spared` is the only copy of the key in use."""
        shutil.copytree(self.depot.dir, self.home / "before")
        self.root.ok("export", self.home / "stick")
        names = {"secret.key", "request", "credentials", "ended-*", "admin-*"} - {spared}
        for lost in itertools.chain(*(itertools.combinations(sorted(names), n) for n in range(len(names) + 1))):
            shutil.rmtree(self.depot.dir)
            shutil.copytree(self.home / "before", self.depot.dir)
            for file in [file for name in lost for file in self.depot.dir.glob(name)]:
                file.unlink()
            self.shell(RESTORE)
            yield lost

    def hear(self):
        self.depot.ok("import", self.home / "stick")

    def assert_the_key_in_use_is_kept(self, role, is_request_in_backup):
        self.prepare(role, is_request_in_backup)
        self.ask(self.root)
        for lost in self.restores(spared=f"retired-{self.in_use}.key"):
            self.hear()
            self.assertIn(self.in_use, self.kept(), lost)
            # Nor does a request with whatever key has come back end it, until that is granted.
            self.ask(self.another_admin())
            self.hear()
            self.assertIn(self.in_use, self.kept(), lost)
        self.root.ok("enroll", self.ask(self.root), "--even-if-stale", "--even-if-revoked", "--yes")
        self.depot.meet(self.root)
        self.assertEqual(self.kept(), set())

    def test_a_devices_key_in_use_is_kept(self):
        self.assert_the_key_in_use_is_kept("device", is_request_in_backup=False)

    def test_an_admins(self):
        self.assert_the_key_in_use_is_kept("admin", is_request_in_backup=False)

    def test_a_devices_if_the_backup_has_an_open_request(self):
        self.assert_the_key_in_use_is_kept("device", is_request_in_backup=True)

    def test_an_admins_if_the_backup_has_an_open_request(self):
        self.assert_the_key_in_use_is_kept("admin", is_request_in_backup=True)

    def test_an_admins_old_secret_that_has_come_back_is_erased(self):
        self.prepare("admin", is_request_in_backup=True)
        for lost in self.restores(spared="secret.key"):
            self.assertEqual(self.kept(), {self.first})
            self.hear()
            self.assertEqual((self.depot.key, self.kept()), (self.in_use, set()), lost)

    def test_a_request_before_any_meeting_does_not_make_the_key_in_use_a_void_one(self):
        self.prepare("device", is_request_in_backup=True)
        for lost in self.restores(spared="secret.key"):
            self.ask(self.another_admin())
            self.hear()
            self.assertIn(self.in_use, self.kept(), lost)

    def test_the_kept_key_works_again_under_its_old_name(self):
        self.prepare("device", is_request_in_backup=False)
        self.ask(self.root)
        (self.depot.dir / f"retired-{self.in_use}.key").rename(self.depot.dir / "secret.key")
        self.depot.meet(self.root)
        self.assertEqual((self.depot.key, self.depot.standing(self.in_use)), (self.in_use, "trusted"))

    def test_one_that_an_earlier_release_put_aside_is_kept_too(self):
        self.prepare("device", is_request_in_backup=False)
        self.ask(self.root)
        file = self.depot.dir / f"retired-{self.in_use}.key"
        file.write_text(file.read_text().split("# ")[0])
        self.depot.ok("status")
        for lost in self.restores(spared=file.name):
            self.hear()
            self.assertIn(self.in_use, self.kept(), lost)


if __name__ == "__main__":
    unittest.main()
