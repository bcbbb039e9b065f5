"""Neither a restore nor a failed move may hide the second copy that `never_restored` has put elsewhere."""

import shutil
import subprocess
import unittest

from support import ERROR, NO, ProcessTest

UNPACK = "tar -C backup --exclude store.revocations -cf - . | tar -C depot -xf -"
CLEAR = "find depot -mindepth 1 -maxdepth 1 ! -name store.revocations -exec rm -r {} +"


def keep_it_in(device, place):
    (device.dir / "config.toml").write_text(f'find_peers = false\nnever_restored = "{place}"\n')


class RestoredPointer(ProcessTest):
    def assert_the_thief_stays_out(self, place_at_the_backup, restoring):
        root = self.founder()
        depot, uninformed, thief = map(root.sponsor, ["depot", "uninformed", "thief"])
        for device in root, uninformed:
            keep_it_in(device, "")
            device.serve()
        uninformed.meet(root)
        keep_it_in(depot, place_at_the_backup)
        depot.meet(root)
        shutil.copytree(depot.dir, self.home / "backup")
        keep_it_in(depot, "../second")
        root.ok("revoke", thief.key, "--yes")
        depot.meet(root)
        root.stop()
        self.assertEqual([each.standing(thief.key) for each in (depot, uninformed)], ["revoked", "trusted"])

        shutil.rmtree(depot.dir / "store")
        subprocess.run(restoring, shell=True, cwd=self.home, check=True)
        # Not to start would be right too.
        if depot.run("status").returncode != ERROR:
            depot.serve().meet(uninformed)
            check = depot.run("check", thief.key)
            self.assertEqual(check.returncode, NO, f"the thief gets the exit code {check.returncode}")

    def test_a_backup_from_before_a_change_overwrites_the_pointer(self):
        self.assert_the_thief_stays_out("../first", UNPACK)

    def test_a_backup_from_before_the_setting_replaces_all_but_the_bar(self):
        self.assert_the_thief_stays_out("", f"{CLEAR}; {UNPACK}")

    def test_control_with_a_backup_from_after_the_change(self):
        self.assert_the_thief_stays_out("../second", f"{CLEAR}; {UNPACK}")

    def test_control_that_overwrites_nothing(self):
        self.assert_the_thief_stays_out("../first", f"{UNPACK} --skip-old-files")


class FailedMove(ProcessTest):
    def assert_the_bar_stays(self, place):
        root = self.founder()
        keep_it_in(root, "../first")
        root.ok("revoke", root.sponsor("thief").key, "--yes")
        (self.home / "first").rename(self.home / "unmounted")
        keep_it_in(root, place)
        self.assertIn("Mount its volume", root.run("status").stderr)
        self.assertTrue((root.dir / "store.revocations").is_file(), "nothing keeps release 0.1.0 out")

    def test_back_beside_the_store(self):
        self.assert_the_bar_stays("")

    def test_control_to_another_place(self):
        self.assert_the_bar_stays("../second")


if __name__ == "__main__":
    unittest.main()
