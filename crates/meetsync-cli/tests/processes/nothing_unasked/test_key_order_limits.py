"""Restores after which a device's files do not show which of its keys is the later one."""

import shutil
import subprocess
import unittest

from one_secret import assert_it_can_go_on, put_aside, replaced, secrets
from support import ProcessTest
from test_restoring import BACK_UP, RESTORE


class KeyOrderLimits(ProcessTest):
    def prepare(self, role):
        self.root = self.founder().serve()
        self.depot = self.root.sponsor("depot", "--role", role)
        self.depot.meet(self.root)
        self.role, self.first = role, self.depot.key

    def shell(self, commands):
        subprocess.run(["bash", "-ec", "start() { :; }; stop() { :; }\n" + commands], cwd=self.home, check=True)

    def ask(self, sponsor):
        return self.depot.ok("join", sponsor.ok("invite")["invitation"], "--yes", "--give-up-key")

    def grant(self, asked):
        self.root.ok("enroll", asked["request"], "--role", self.role, "--even-if-stale", "--yes")

    def meet_the_root(self):
        for _ in range(2):
            self.depot.meet(self.root)

    def restore_without(self, *names):
        for file in [file for name in names for file in self.depot.dir.glob(name)]:
            shutil.rmtree(file) if file.is_dir() else file.unlink()
        self.shell(RESTORE)

    def hear(self):
        self.root.ok("export", self.home / "stick")
        self.depot.ok("import", self.home / "stick")

    def kept(self):
        return {old["key"] for old in self.depot.ok("status")["leftover_secrets"]}

    def assert_an_earlier_releases_key_is_kept(self, has_started):
        self.prepare("device")
        self.shell(BACK_UP)
        self.grant(self.ask(self.root))
        self.meet_the_root()
        in_use, secret = self.depot.key, (self.depot.dir / "secret.key").read_bytes()
        self.ask(self.root)
        put_aside(self.depot, in_use, secret)
        if has_started:
            self.depot.ok("status")
        self.restore_without("secret.key", "request")
        self.hear()
        self.assertIn(in_use, self.kept(), "the key in use is erased")

    def test_a_restore_before_the_first_start_after_an_upgrade(self):
        self.assert_an_earlier_releases_key_is_kept(has_started=False)

    def test_control_after_that_start(self):
        self.assert_an_earlier_releases_key_is_kept(has_started=True)

    def assert_a_forgotten_key_is_named(self, *lost, is_request_in_backup=False):
        self.prepare("device")
        other = self.root.sponsor("other", "--role", "admin")
        other.meet(self.root)
        if is_request_in_backup:
            self.ask(self.root)
        self.shell(BACK_UP)
        self.grant(self.ask(self.root))
        self.meet_the_root()
        in_use = self.depot.key
        self.restore_without("store.revocations", "credentials", *lost)
        other.ok("snapshot", self.home / "snapshot")
        self.depot.ok("provision", self.home / "snapshot")
        self.assertTrue(self.depot.ok("status")["caught_up"])
        self.ask(other)
        self.hear()
        self.assertEqual(self.root.standing(in_use), "trusted", "the key in use has ended")
        assert_it_can_go_on(self.depot, self.root, in_use, self.first)

    def test_a_request_after_catching_up_from_one_who_has_not_heard_of_the_key(self):
        self.assert_a_forgotten_key_is_named("ended-*")

    def test_the_same_if_the_backup_was_made_before_that_key_was_granted(self):
        self.assert_a_forgotten_key_is_named("ended-*", is_request_in_backup=True)

    def test_control_with_the_file_of_the_ended_key(self):
        self.assert_a_forgotten_key_is_named()

    def test_a_granted_key_before_five_void_requests_is_erased_and_named(self):
        self.prepare("device")
        other = self.root.sponsor("other", "--role", "admin")
        self.grant(void := self.ask(self.root))
        for sponsor in [other, self.root] * 2 + [other]:
            self.ask(sponsor)
        self.hear()
        assert_it_can_go_on(self.depot, self.root, void["key"], self.first)

    def assert_an_old_secret_is_erased_again(self, *lost):
        self.prepare("admin")
        self.ask(self.root.sponsor("other", "--role", "admin"))
        self.shell(BACK_UP)
        # With the consent alone, she says nothing of the earlier key. Nor does a sponsor with an earlier release.
        enrollment = {"consent": self.ask(self.root)["consent"], "role": "admin", "even_if_stale": True}
        status, answer = self.root.api("POST", "/v1/enrollments", enrollment)
        self.assertEqual(status, 200, answer)
        self.meet_the_root()
        self.assertEqual(secrets(self.depot), ["secret.key"])
        self.restore_without(*lost)
        self.meet_the_root()
        self.assertEqual(self.depot.standing(self.depot.key), "trusted")
        self.assertEqual(secrets(self.depot), ["secret.key"], "an old secret is kept")

    def test_an_old_secret_of_which_the_sponsor_has_said_nothing(self):
        self.assert_an_old_secret_is_erased_again("ended-*")

    def test_an_old_secret_of_which_no_request_tells_either(self):
        self.assert_an_old_secret_is_erased_again("ended-*", "request")

    def test_control_with_the_file_that_tells_of_its_end(self):
        self.assert_an_old_secret_is_erased_again()

    def assert_a_restored_requests_key_ends_the_old_one(self, asks_again):
        self.prepare("device")
        asked = self.ask(self.root)
        self.shell(BACK_UP)
        self.grant(asked)
        if asks_again:
            self.ask(self.root.sponsor("other", "--role", "admin"))
        self.restore_without("secret.key", "request")
        self.meet_the_root()
        self.assertEqual((self.depot.key, self.depot.standing(asked["key"])), (asked["key"], "trusted"))
        self.assertEqual((secrets(self.depot), replaced(self.root)), (["secret.key"], {self.first}), "the old key lives on")
        self.root.ok("revoke", asked["key"], "--yes")
        self.assertEqual(self.root.standing(self.first), "revoked")

    def test_a_granted_request_that_comes_back_after_a_later_one(self):
        self.assert_a_restored_requests_key_ends_the_old_one(asks_again=True)

    def test_one_that_was_revoked_as_superfluous_does_not_end_the_key_in_use(self):
        self.prepare("device")
        asked = self.ask(self.root)
        self.shell(BACK_UP)
        self.grant(asked)
        self.ask(self.root.sponsor("other", "--role", "admin"))
        self.restore_without("secret.key", "request")
        self.assertEqual(self.root.api("POST", "/v1/revocations", {"key": asked["key"]})[0], 200)
        self.hear()
        self.assertEqual(self.root.standing(self.first), "trusted")
        assert_it_can_go_on(self.depot, self.root, self.first)

    def test_control_with_no_later_request(self):
        self.assert_a_restored_requests_key_ends_the_old_one(asks_again=False)


if __name__ == "__main__":
    unittest.main()
