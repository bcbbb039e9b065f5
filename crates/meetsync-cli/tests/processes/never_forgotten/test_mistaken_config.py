"""A depot takes a revocation while its config is amiss. It is then lost, and restored from a backup."""

import shutil
import unittest

from known_issues import known_issue
from support import YES, ProcessTest

CONFIG = 'find_peers = false\nnever_restored = "../card"\n'


class MistakenConfig(ProcessTest):
    def restore_after(self, text, name="depot"):
        root = self.founder().serve()
        self.thief = root.sponsor("thief", "--role", "admin").serve()
        self.thief.meet(root)
        self.depot = self.thief.sponsor("depot")
        config = self.depot.dir / "config.toml"
        config.write_text(CONFIG)
        self.thief.meet(root)
        self.depot.meet(root)
        shutil.copytree(self.depot.dir, self.home / "backup")
        self.seal = (self.home / "card/seal").read_bytes()
        if text is None:
            config.unlink()
        else:
            config.write_text(text)
        self.depot.dir = self.depot.dir.rename(self.home / name)
        root.ok("revoke", self.thief.key, "--yes")
        self.depot.ok("import", root.ok("export", "--urgent")["bundle"])
        root.stop()
        shutil.rmtree(self.depot.dir)
        shutil.copytree(self.home / "backup", self.depot.dir)

    def assert_it_remembers(self, text):
        self.restore_after(text)
        self.assertEqual(self.depot.standing(self.thief.key), "revoked")

    def test_a_repeated_setting(self):
        self.assert_it_remembers(CONFIG + "find_peers = false\n")

    def test_a_repeated_setting_costs_no_other(self):
        root = self.founder()
        phone, request = root.request("phone", "--keep", "north")
        with open(phone.dir / "config.toml", "a") as config:
            config.write("find_peers = false\n" * 2)
        phone.ok("accept", root.ok("enroll", request, "--scope", "north", "--even-if-stale", "--yes")["welcome"])
        self.assertEqual(phone.ok("status").get("keep"), ["north"])

    def test_a_misspelt_never_restored(self):
        self.assert_it_remembers(CONFIG.replace("restored", "restgred"))

    def test_a_lost_file(self):
        self.assert_it_remembers(None)

    def test_an_emptied_file(self):
        self.assert_it_remembers("")

    def assert_the_card_vouches_no_more(self, name):
        self.restore_after("find_peers = false\n", name)
        self.assert_the_thief_gets_no_yes()

    def assert_the_thief_gets_no_yes(self) -> None:
        self.depot.serve().meet(self.thief)
        self.assertNotEqual(self.depot.run("check", self.thief.key).returncode, YES, "the thief is trusted")

    def test_a_folder_that_was_given_up_does_not_let_the_thief_vouch_for_itself(self):
        self.assert_the_card_vouches_no_more("depot")

    def test_nor_does_one_that_was_given_up_in_a_renaming(self):
        self.assert_the_card_vouches_no_more("renamed")

    @known_issue(4300, "the thief is trusted")
    def test_nor_does_one_that_took_no_write(self) -> None:
        """These are the files after `abandon-folder`, and a restore that brings the abandoned card back into use."""
        self.restore_after("find_peers = false\n")
        (self.home / "card/seal").write_bytes(self.seal)
        self.assert_the_thief_gets_no_yes()


class CardElsewhere(ProcessTest):
    """The store is lost, and the card with the revocation is not where it was."""

    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.config, self.thief = self.root.dir / "config.toml", self.root.sponsor("thief").key
        self.config.write_text(CONFIG)
        self.root.ok("revoke", self.thief, "--yes")
        (self.home / "card").rename(self.home / "elsewhere")
        shutil.rmtree(self.root.dir / "store")

    def test_a_lost_config_waits_for_it(self):
        self.config.unlink()
        self.assertIn("Mount its volume", self.root.run("status").stderr)
        (self.home / "elsewhere").rename(self.home / "card")
        self.assertEqual(self.root.standing(self.thief), "revoked")

    def test_a_config_that_names_it_counts_beside_a_mistake(self):
        self.config.write_text(CONFIG.replace("card", "elsewhere") + "misspelt = 1\n")
        self.assertEqual(self.root.standing(self.thief), "revoked")


if __name__ == "__main__":
    unittest.main()
