"""With `never_restored`, a daemon that is killed goes on answering until the period ends."""

import json
import shutil
import unittest

from support import STALE, YES, ProcessTest, comes_to_hold


class KilledApp(ProcessTest):
    def setUp(self):
        super().setUp()
        root = self.root = self.founder()
        self.depot, self.ana = root.sponsor("depot"), root.sponsor("ana").key
        self.configure()
        self.depot.serve().meet(root.serve())
        self.assertTrue(comes_to_hold((self.home / "outside-backups/at-rest").exists))
        self.assertTrue(comes_to_hold(lambda: not self.depot.api("GET", "/v1/status")[1]["maintaining"]))
        self.kill()

    def configure(self, more=""):
        (self.depot.dir / "config.toml").write_text(f'never_restored = "../outside-backups"\n{more}')

    def kill(self):
        self.depot.daemon.kill()
        self.depot.daemon.wait()

    def check(self):
        return self.depot.run("--json", "check", self.ana)

    def test_it_answers_after_each_kill_until_the_period_has_passed(self):
        for _ in range(2):
            self.depot.serve()
            self.assertEqual(self.check().returncode, YES)
            self.kill()
        self.assertEqual(self.check().returncode, YES, "with no daemon")
        self.configure('stale_after = "1s"')
        self.depot.serve()
        self.assertTrue(comes_to_hold(lambda: self.check().returncode == STALE))
        self.assertEqual(json.loads(self.check().stdout)["error"]["stale"]["reason"], "expired")

    def test_a_backup_of_files_is_noticed_although_it_has_the_second_folder(self):
        thief = self.root.sponsor("thief", "--role", "admin").serve()
        thief.meet(self.root)
        self.depot.serve().meet(self.root)
        self.depot.stop()
        folders = self.depot.dir, self.home / "outside-backups"
        for folder in folders:
            shutil.copytree(folder, f"{folder}.backup")
        self.root.ok("revoke", thief.key, "--yes")
        self.depot.meet(self.root)
        for folder in folders:
            shutil.rmtree(folder)
            shutil.copytree(f"{folder}.backup", folder)
        self.depot.serve().meet(thief)
        self.assertEqual(self.depot.run("check", thief.key).returncode, STALE)

    def test_a_refusal_is_not_blamed_on_the_start(self):
        refusal = self.depot.run("check", self.ana, "--news-within", "1h")
        self.assertEqual(refusal.returncode, STALE)
        self.assertIn("bulletin", refusal.stderr)
        self.assertNotIn("every start", refusal.stderr)

    def test_a_mistyped_period_does_not_give_a_command_the_default(self):
        self.configure('stale_after = "1 sek"')
        self.assertEqual(self.check().returncode, STALE)


if __name__ == "__main__":
    unittest.main()
