"""A device moves: killed at each `fsync` in turn, which needs strace; after a restore; and under a passphrase."""

import itertools
import os
import shutil
import subprocess
import unittest

from one_secret import ask, put_aside, replaced, secrets
from support import ERROR, YES, ProcessTest


def is_killed(point, command):
    strace = ["strace", "-f", "-o", "/dev/null", "-e", f"inject=fsync,fdatasync:signal=KILL:when={point}"]
    return subprocess.run(strace + command, capture_output=True).returncode != YES


class KilledWhileMoving(ProcessTest):
    def move_with_kills_in(self, step):
        root = self.founder().serve()
        invitation = root.ok("invite")["invitation"]
        for point in itertools.count(1):
            tablet = root.sponsor(f"tablet-{point}")
            old, was_killed = tablet.key, False

            def run(*arguments):
                nonlocal was_killed
                if arguments[0] == step:
                    was_killed = is_killed(point, tablet.command(*arguments))
                return tablet.ok(*arguments)

            request = run("join", invitation, "--yes")["request"]
            run("accept", root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
            run("meet", root.address)
            self.assertEqual((secrets(tablet), tablet.standing(tablet.key)), (["secret.key"], "trusted"), point)
            self.assertEqual(replaced(root), {old}, point)
            root.ok("revoke", old, "--yes")
            tablet.meet(root)
            self.assertEqual([tablet.standing(key) for key in (old, tablet.key)], ["revoked", "trusted"], point)
            if not was_killed:
                return self.assertGreater(point, 2)

    def test_while_it_takes_its_new_key(self):
        self.move_with_kills_in("join")

    def test_while_it_takes_its_welcome(self):
        self.move_with_kills_in("accept")

    def test_while_it_first_meets(self):
        self.move_with_kills_in("meet")


class MovedUnderAnEarlierRelease(ProcessTest):
    """That kept every old secret. Here the first is put back after the move."""

    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.admin = self.root.sponsor("admin", "--role", "admin")
        self.tablet = self.root.sponsor("tablet")
        self.first, self.secret = self.tablet.key, (self.tablet.dir / "secret.key").read_bytes()
        self.admin.meet(self.root)
        self.tablet.meet(self.root)
        self.move_to(self.admin)

    def ask(self, sponsor):
        return self.tablet.ok("join", sponsor.ok("invite")["invitation"], "--yes")["request"]

    def move_to(self, sponsor):
        enrolled = sponsor.ok("enroll", self.ask(sponsor), "--role", "device", "--even-if-stale", "--even-if-revoked", "--yes")
        self.tablet.ok("accept", enrolled["welcome"])

    def assert_it_is_listed_and_erased_only_when_asked(self):
        put_aside(self.tablet, self.first, self.secret)
        for name in "admin", "before", "doubted", "ended":
            (self.tablet.dir / f"{name}-{self.first}").touch()
        self.tablet.run("meet", self.root.address)
        self.assertEqual(self.tablet.ok("status")["leftover_secrets"], [{"key": self.first, "standing": "trusted"}])
        self.assertIn(f"key --erase {self.first[:16]}", self.tablet.run("status").stdout)
        for refused in [self.first[:16]], [self.tablet.key, "--yes"], ["", "--yes"]:
            self.assertEqual(self.tablet.run("key", "--erase", *refused).returncode, ERROR)
        self.assertEqual(len(secrets(self.tablet)), 2)
        self.tablet.ok("key", "--erase", self.first[:16], "--yes")
        self.assertEqual((secrets(self.tablet), list(self.tablet.dir.glob(f"*{self.first}*"))), (["secret.key"], []))

    def test_and_was_cut_off(self):
        self.root.ok("revoke", self.admin.key, "--yes")
        self.tablet.ok("import", self.root.ok("export", "--urgent")["bundle"])
        self.assert_it_is_listed_and_erased_only_when_asked()
        self.move_to(self.root)
        for _ in range(2):
            self.tablet.meet(self.root)
        self.assertEqual((replaced(self.root), self.root.standing(self.tablet.key)), ({self.first}, "trusted"))

    def test_and_has_asked_to_move_again(self):
        self.ask(self.root)
        self.assert_it_is_listed_and_erased_only_when_asked()


class FallenNewKey(ProcessTest):
    """The tablet has asked a stolen admin to enroll it."""

    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.thief, self.tablet = self.root.sponsor("thief", "--role", "admin"), self.root.sponsor("tablet")
        self.tablet.meet(self.root)
        self.first = self.tablet.key
        asked = self.ask("join", self.thief)
        self.second = asked["key"]
        self.welcome = self.thief.ok("enroll", asked["request"], "--role", "device", "--even-if-stale", "--yes")["welcome"]

    def ask(self, command, sponsor):
        return self.tablet.ok(command, sponsor.ok("invite")["invitation"], "--yes", "--give-up-key")

    def test_one_that_was_never_trusted_vouches_until_the_rescue_is_granted(self):
        other = self.root.sponsor("other", "--role", "admin")
        self.root.ok("revoke", self.thief.key, "--yes")
        self.tablet.ok("import", self.root.ok("export", "--urgent")["bundle"])
        self.tablet.run("accept", self.welcome)
        self.assertEqual(self.ask("rescue", other), self.ask("rescue", other))
        self.assertEqual(secrets(self.tablet), ["secret.key"])

        asked = self.ask("rescue", self.root)
        options = "--role", "device", "--even-if-stale", "--yes", "--revoke-earlier"
        self.assertIn(self.second, self.root.ok("enroll", asked["request"], *options)["earlier_keys"]["left"])
        for _ in range(2):
            self.tablet.meet(self.root)
        self.assertEqual(secrets(self.tablet), ["secret.key"])
        self.assertEqual([self.root.standing(key) for key in (self.first, asked["key"])], ["revoked", "trusted"])

    def test_one_that_is_revoked_and_not_known_to_be_enrolled_ends_nothing(self):
        self.thief.ok("revoke", self.second, "--yes")
        self.tablet.ok("import", self.thief.ok("export", "--urgent", "--key", self.second)["bundle"])
        self.assertEqual(self.tablet.standing(self.second), "revoked")
        request = self.ask("join", self.root)["request"]
        self.assertEqual(self.tablet.standing(self.first), "trusted")
        self.root.ok("import", self.thief.ok("export", "--urgent", "--key", self.second)["bundle"])
        self.assertIn("--even-if-revoked", self.root.run("enroll", request, "--even-if-stale", "--yes").stderr)
        self.root.ok("enroll", request, "--even-if-stale", "--even-if-revoked", "--yes")
        self.assertEqual(replaced(self.root), {self.first})


class RestoredAdmin(ProcessTest):
    """Alma's store is put back to before her key was made an admin's. Ben's enrollment hangs from that key."""

    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.cora = self.root.sponsor("cora", "--role", "admin")
        self.alma = alma = self.cora.sponsor("alma")
        self.cora.meet(self.root)
        alma.meet(self.root)
        shutil.copytree(alma.dir, self.home / "backup")
        request = alma.ok("join", self.root.ok("invite")["invitation"], "--keep-key", "--even-if-stale", "--yes")["request"]
        self.root.ok("enroll", request, "--role", "admin", "--even-if-known", "--even-if-stale", "--yes")
        alma.meet(self.root)
        self.ben = alma.sponsor("ben")
        alma.meet(self.root)

    def move_to(self, sponsor, lost, others=()):
        shutil.rmtree(lost)
        shutil.copytree(self.home / "backup", self.alma.dir, dirs_exist_ok=True)
        request = ask(self.alma, sponsor)
        self.alma.ok("accept", sponsor.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
        self.assertEqual(secrets(self.alma), ["secret.key"])
        for peer in (sponsor, *others, self.root, self.root):
            self.alma.meet(peer)
        self.assertEqual(self.root.standing(self.ben.key), "trusted", "her team is cut off")

    def test_her_folder_remembers_the_promotion(self):
        self.move_to(self.cora.serve(), lost=self.alma.dir / "store")

    def test_her_first_meeting_tells_her_of_it(self):
        self.move_to(self.root, lost=self.alma.dir)

    def test_neither_her_folder_nor_her_first_meeting_knows_of_it(self):
        self.move_to(self.cora.serve(), lost=self.alma.dir)


class RestoredAdminWithNoSeals(RestoredAdmin):
    """Nothing shows that the backup is a copy, as with one of an earlier release or an image of the whole disk."""

    def setUp(self):
        super().setUp()
        for seal in list((self.home / "backup").rglob("seal")):
            seal.unlink()
        # Otherwise the restored file would be born after its last write.
        os.utime(self.home / "backup/store/manifest", (2**32, 2**32))

    def test_nor_does_her_second_peer(self):
        dan = self.cora.serve().sponsor("dan").serve()
        dan.meet(self.cora)
        self.move_to(self.cora, lost=self.alma.dir, others=[dan])


class AnotherTeam(ProcessTest):
    def test_an_admin_is_not_offered_a_roster_that_she_may_not_sign(self):
        root = self.founder().serve()
        tablet = root.sponsor("tablet", "--scope", "one", "--team", "one", "--new-team")
        sol = root.sponsor("sol", "--role", "admin", "--scope", "two")
        sol.meet(root)
        request = ask(tablet, sol)
        self.assertIsNone(sol.ok("enroll", request, "--even-if-stale", "--yes")["successor"])


class TypedPassphrase(ProcessTest):
    def test_the_old_key_is_erased_as_the_question_said(self):
        root = self.founder().serve()
        tablet = root.sponsor("tablet")
        old = tablet.key

        def typing(prompts, *arguments):
            dialogue = tablet.asking(*arguments)
            for prompt in prompts:
                self.assertTrue(dialogue.wait_for(prompt), dialogue.said)
                dialogue.said = ""
                dialogue.answer("open sesame")
            while dialogue.wait_for("Passphrase for"):
                dialogue.said = ""
                dialogue.answer("open sesame")
            printed = dialogue.process.stdout.read()
            self.assertEqual(dialogue.exit(), YES, dialogue.said)
            return printed.strip()

        typing(["New passphrase", "The same again"], "key", "--passphrase")
        root.ok("enroll", typing([], "join", root.ok("invite")["invitation"], "--yes"), "--even-if-stale", "--yes")
        for _ in range(2):
            typing([], "meet", root.address)
        self.assertEqual((replaced(root), secrets(tablet)), ({old}, ["secret.key"]))


if __name__ == "__main__":
    unittest.main()
