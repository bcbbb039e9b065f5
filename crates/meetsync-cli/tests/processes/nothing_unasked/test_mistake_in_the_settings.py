"""The settings get a mistake while the daemon runs. Nothing may then stop it for a start that must fail."""

import unittest

from support import ERROR, ProcessTest, comes_to_hold


class MistakeSinceTheStart(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet = self.root.sponsor("tablet").serve()
        self.tablet.meet(self.root)
        self.key = self.tablet.key
        with open(self.tablet.dir / "config.toml", "a") as config:
            config.write('news_within = "72h"\n' * 2)

    def assert_it_runs_as_before(self):
        self.assertEqual(self.tablet.api("GET", "/v1/status")[1]["key"], self.key)
        self.assertEqual(self.tablet.key, self.key)

    def test_a_restart_is_refused(self):
        status, reply = self.tablet.api("POST", "/v1/restart")
        self.assertEqual(status, 400)
        self.assertIn("config.toml", reply["error"]["message"])
        self.assert_it_runs_as_before()

    def test_so_is_one_into_a_folder_that_cannot_be_used(self):
        (self.tablet.dir / "config.toml").write_text('find_peers = false\nnever_restored = "store/inside"\n')
        self.assertEqual(self.tablet.api("POST", "/v1/restart")[0], 400)
        self.assert_it_runs_as_before()

    def test_a_move_with_a_narrower_keep_is_refused(self):
        (self.tablet.dir / "config.toml").write_text('find_peers = false\nkeep = ["north"]\n')
        admin = self.root.sponsor("admin", "--role", "admin", "--scope", "north")
        self.tablet.meet(self.root)
        moved = self.tablet.run("join", admin.ok("invite")["invitation"], "--yes")
        self.assertEqual(moved.returncode, ERROR)
        self.assertIn("keep", moved.stderr)
        self.assert_it_runs_as_before()

    def test_control_a_restart_into_a_usable_folder_and_another_with_the_same(self):
        (self.tablet.dir / "config.toml").write_text('find_peers = false\nnever_restored = "apart"\n')
        self.assertEqual(self.tablet.api("POST", "/v1/restart")[0], 200)
        self.assertTrue(comes_to_hold(lambda: (self.tablet.dir / "apart/seal").exists() and self.is_up()))
        self.assertEqual(self.tablet.api("POST", "/v1/restart")[0], 200)

    def test_a_restart_back_into_the_default_folder_is_not_refused(self):
        for folder in ("apart", "store.revocations"):
            (self.tablet.dir / "config.toml").write_text(f'find_peers = false\nnever_restored = "{folder}"\n')
            self.assertEqual(self.tablet.api("POST", "/v1/restart")[0], 200)
            self.assertTrue(comes_to_hold((self.tablet.dir / folder / "seal").exists) and comes_to_hold(self.is_up))

    def is_up(self):
        try:
            return self.tablet.api("GET", "/v1/status")[0] == 200
        except OSError:
            return False

    def test_a_move_is_refused_before_it_erases_the_key(self):
        admin = self.root.sponsor("admin", "--role", "admin")
        self.tablet.meet(self.root)
        moved = self.tablet.run("join", admin.ok("invite")["invitation"], "--yes")
        self.assertEqual(moved.returncode, ERROR)
        self.assertIn("config.toml", moved.stderr)
        self.assert_it_runs_as_before()


if __name__ == "__main__":
    unittest.main()
