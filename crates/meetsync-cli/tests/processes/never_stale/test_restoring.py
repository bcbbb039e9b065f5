"""The field guide's commands for a backup, taken from the guide."""

import re
import subprocess
import unittest
from pathlib import Path
from xml.etree import ElementTree

from one_secret import ask, assert_it_can_go_on, secrets
from support import YES, ProcessTest

GUIDE = Path(__file__).parents[5] / "docs/field-guide.md"
MANIFEST = Path(__file__).parents[5] / "packaging/kotlin/AndroidManifest.xml"
BLOCKS = re.findall(r"```sh\n(.*?)```", GUIDE.read_text().split("## Backups")[1], re.S)
BACK_UP, RESTORE = (block.split("meetsync --dir")[0] for block in BLOCKS[:2])


class Restoring(ProcessTest):
    def shell(self, commands):
        subprocess.run(["bash", "-ec", "start() { :; }; stop() { :; }\n" + commands], cwd=self.home, check=True)

    def assert_the_thief_stays_out(self, restore):
        root = self.founder()
        depot, thief = root.sponsor("depot"), root.sponsor("thief")
        root.serve()
        for device in depot, thief:
            device.meet(root)
        self.shell("cp -a depot depot-backup")
        root.ok("revoke", thief.key, "--yes")
        depot.meet(root)
        self.assertEqual(depot.standing(thief.key), "revoked")

        self.shell(restore)
        # On one Wi-Fi, this takes nobody's doing.
        thief.run("meet", depot.serve().address)
        answer = depot.run("check", thief.key)
        self.assertNotEqual(answer.returncode, YES, answer.stdout)

    def test_the_guides_commands_keep_the_revocations(self):
        self.assert_the_thief_stays_out(RESTORE)

    def restore_after_a_move(self, is_enrolled_first):
        root = self.founder().serve()
        depot = root.sponsor("depot")
        depot.meet(root)
        self.shell(BACK_UP)
        asked = depot.ok("join", root.ok("invite")["invitation"], "--yes")
        root.ok("enroll", asked["request"], "--even-if-stale", "--yes")
        if is_enrolled_first:
            depot.meet(root)
        self.shell(RESTORE)
        self.assertEqual(depot.key, asked["key"])
        depot.serve().meet(root)
        self.assertEqual(depot.run("check", "self").returncode, YES)
        self.assertEqual(secrets(depot), ["secret.key"])

    def test_the_guides_commands_keep_a_key_that_was_made_since(self):
        self.restore_after_a_move(is_enrolled_first=True)

    def test_the_guides_commands_keep_the_key_of_an_open_request(self):
        self.restore_after_a_move(is_enrolled_first=False)

    def assert_the_key_in_use_outlasts_the_loss_of(self, *names):
        """Since the backup the depot has moved, and has asked to move again."""
        root = self.founder().serve()
        depot, invitation = root.sponsor("depot"), root.ok("invite")["invitation"]
        depot.meet(root)
        self.shell(BACK_UP)
        root.ok("enroll", depot.ok("join", invitation, "--yes")["request"], "--even-if-stale", "--yes")
        for _ in range(2):
            depot.meet(root)
        in_use = depot.key
        depot.ok("join", invitation, "--yes")
        for name in names:
            (depot.dir / name).unlink(missing_ok=name == "request")
        self.shell(RESTORE)
        root.ok("export", self.home / "stick")
        depot.ok("import", self.home / "stick")
        self.assertEqual((secrets(depot), depot.standing(in_use)), (["secret.key"], "trusted"))
        if names == ("credentials",):
            depot.ok("rescue", invitation, "--yes")
        assert_it_can_go_on(depot, root, in_use)

    def test_old_credentials_do_not_end_the_key_in_use(self):
        self.assert_the_key_in_use_outlasts_the_loss_of("credentials")

    def test_nor_does_an_old_secret_key(self):
        self.assert_the_key_in_use_outlasts_the_loss_of("secret.key")

    def test_nor_does_an_old_request(self):
        self.assert_the_key_in_use_outlasts_the_loss_of("request")

    def test_nor_does_an_old_secret_key_with_its_request(self):
        self.assert_the_key_in_use_outlasts_the_loss_of("secret.key", "request")

    def assert_an_admins_old_secret_is_erased(self, loses_request):
        """The backup was made while a request was open, which a later one has replaced."""
        root = self.founder().serve()
        depot, other = (root.sponsor(name, "--role", "admin") for name in ("depot", "other"))
        depot.meet(root)
        ask(depot, other)
        self.shell(BACK_UP)
        request = ask(depot, root)
        root.ok("enroll", request, "--role", "admin", "--even-if-stale", "--yes")
        depot.meet(root)
        if loses_request:
            (file := depot.dir / "secret.key").write_text(file.read_text().split("# ")[0])
        self.shell(RESTORE)
        for _ in range(2):
            depot.meet(root)
        self.assertEqual(depot.standing(depot.key), "trusted")
        self.assertEqual(secrets(depot), ["secret.key"], "an old secret is kept")

    def test_an_old_request_keeps_no_old_secret(self):
        self.assert_an_admins_old_secret_is_erased(loses_request=True)

    def test_control_with_the_latest_request(self):
        self.assert_an_admins_old_secret_is_erased(loses_request=False)

    def test_the_guides_commands_bring_back_a_folder_that_is_lost(self):
        key = self.founder("depot").key
        self.shell(f"{BACK_UP}\nrm -r depot\n{RESTORE}")
        self.assertEqual(self.device("depot").ok("status")["key"], key)

    def test_control_the_guides_advice_does(self):
        self.assert_the_thief_stays_out(
            "mv depot old; cp -a depot-backup depot; rm -r depot/store.revocations; mv old/store.revocations depot"
        )

    def test_android_backs_nothing_up_unless_the_app_says_so(self):
        application = ElementTree.parse(MANIFEST).find("application")
        self.assertEqual(application.get("{http://schemas.android.com/apk/res/android}allowBackup"), "false")


if __name__ == "__main__":
    unittest.main()
