"""A `secret.key` that is a symbolic link, as to another volume."""

import os
import unittest
from unittest import mock

from support import ERROR, ProcessTest


class LinkedKey(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.tablet = self.root.sponsor("tablet")
        self.link, self.target = (
            self.tablet.dir / "secret.key",
            self.home / "vault" / "tablet.key",
        )
        self.target.parent.mkdir()
        self.link.rename(self.target)
        self.link.symlink_to("../vault/tablet.key")
        self.secret = self.target.read_bytes().split(b"\n# ")[0]

    def assert_no_file_has_the_secret(self):
        self.assertEqual(
            [
                it
                for it in self.home.rglob("*")
                if it.is_file() and self.secret in it.read_bytes()
            ],
            [],
        )

    def test_a_move_erases_the_secret_where_it_is_kept(self):
        new = self.tablet.ok("join", self.root.ok("invite")["invitation"], "--yes")[
            "key"
        ]
        self.assert_no_file_has_the_secret()
        self.assertEqual((self.tablet.key, self.link.is_symlink()), (new, True))

    def test_a_passphrase_encrypts_it_where_it_is_kept(self):
        phrase = self.home / "phrase"
        phrase.write_text("correct horse battery staple")
        phrase.chmod(0o600)
        with mock.patch.dict(os.environ, MEETSYNC_PASSPHRASE_FILE=str(phrase)):
            self.tablet.ok("key", "--passphrase")
        self.assert_no_file_has_the_secret()
        self.assertTrue(self.link.is_symlink())

    def test_an_earlier_releases_leftover_is_erased_where_it_is_kept(self):
        old = self.tablet.key
        self.link.rename(self.root.dir / f"retired-{old}.key")
        self.root.ok("key", "--erase", old, "--yes")
        self.assert_no_file_has_the_secret()

    def test_a_leftover_to_which_the_key_is_linked_is_not_erased(self):
        old = self.tablet.key
        self.link.unlink()
        self.link.symlink_to(self.target.rename(self.tablet.dir / f"retired-{old}.key"))
        moved = self.tablet.ok("join", self.root.ok("invite")["invitation"], "--yes")
        self.tablet.run("key", "--erase", old, "--yes")
        self.assertEqual(self.tablet.key, moved["key"])

    def test_a_move_erases_what_a_command_staged_before_the_key_was_linked(self):
        (self.tablet.dir / ".tmp-secret").write_bytes(self.secret)
        self.tablet.ok("join", self.root.ok("invite")["invitation"], "--yes")
        self.assert_no_file_has_the_secret()

    def test_a_leftover_whose_volume_is_away_is_not_called_erased(self):
        old = self.tablet.key
        self.link.rename(self.root.dir / f"retired-{old}.key")
        away = self.target.parent.rename(self.home / "away")
        erase = "key", "--erase", old, "--yes"
        self.assertEqual(self.root.run(*erase).returncode, ERROR)
        away.rename(self.target.parent)
        self.root.ok(*erase)
        self.assert_no_file_has_the_secret()

    def test_a_leftover_link_through_which_the_key_is_linked_is_not_erased(self):
        old = self.tablet.key
        self.link.symlink_to(self.link.rename(self.tablet.dir / f"retired-{old}.key"))
        self.tablet.ok("join", self.root.ok("invite")["invitation"], "--yes")
        self.tablet.run("key", "--erase", old, "--yes")
        code = self.tablet.run("key").returncode
        self.assertNotEqual(code, ERROR, "the key is out of reach")


if __name__ == "__main__":
    unittest.main()
