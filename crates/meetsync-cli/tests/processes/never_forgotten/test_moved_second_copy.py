"""`never_restored` says where the second copy of the revocations is kept."""

import shutil
import unittest

from known_issues import known_issue
from support import ERROR, NO, ProcessTest


class MovedSecondCopy(ProcessTest):
    def keep_it_in(self, device, place):
        (device.dir / "config.toml").write_text(f'never_restored = "{place}"\n')

    def assert_the_thief_stays_out(self, place, loses_store, was_there=False, mishap=lambda depot: None):
        root = self.founder().serve()
        depot, uninformed, thief = map(root.sponsor, ["depot", "uninformed", "thief"])
        shutil.copytree(depot.dir / "store", self.home / "backup")
        if was_there:
            self.keep_it_in(depot, place)
            depot.meet(root)
        self.keep_it_in(depot, "../first")
        uninformed.serve().meet(root)
        root.ok("revoke", thief.key, "--yes")
        depot.meet(root)
        root.stop()
        self.assertEqual([each.standing(thief.key) for each in (depot, uninformed)], ["revoked", "trusted"])

        self.keep_it_in(depot, place)
        if loses_store:
            shutil.rmtree(depot.dir / "store")
        mishap(depot)
        depot.serve().meet(uninformed)
        check = depot.run("check", thief.key)
        self.assertEqual(check.returncode, NO, f"the thief gets the exit code {check.returncode}")

    def test_a_changed_place_and_a_lost_store(self):
        self.assert_the_thief_stays_out("../second", loses_store=True)

    def test_a_removed_place_and_a_lost_store(self):
        self.assert_the_thief_stays_out("", loses_store=True)

    def restore(self, depot):
        shutil.copytree(self.home / "backup", depot.dir / "store")

    def test_a_changed_place_and_an_old_store(self):
        self.assert_the_thief_stays_out("../second", loses_store=True, mishap=self.restore)

    @known_issue(1720, "the thief gets the exit code 0")
    def test_an_earlier_place_and_an_old_store(self):
        self.assert_the_thief_stays_out("../second", loses_store=True, was_there=True, mishap=self.restore)

    @known_issue(1720, "the thief gets the exit code 0")
    def test_a_renamed_folder_a_changed_place_and_a_lost_store(self):
        def rename(depot):
            depot.dir = depot.dir.rename(self.home / "renamed")

        self.assert_the_thief_stays_out("../second", loses_store=True, mishap=rename)

    def test_a_changed_place_alone(self):
        self.assert_the_thief_stays_out("../second", loses_store=False)

    def test_a_lost_store_alone(self):
        self.assert_the_thief_stays_out("../first", loses_store=True)

    def test_two_devices_with_one_place_are_told_so(self):
        root = self.founder()
        depot = root.sponsor("depot")
        for device in root, depot:
            self.keep_it_in(device, "../same")
        root.serve()
        refusal = depot.run("status")
        self.assertEqual(refusal.returncode, ERROR)
        self.assertRegex(refusal.stderr, "never_restored is .*same: another device is using that folder")

    def test_a_tilde_stops_the_daemon_but_no_revocation(self):
        root = self.founder()
        thief = root.sponsor("thief")
        self.keep_it_in(root, "~/kept")
        self.assertIn("`~` is not expanded", root.run("revoke", thief.key, "--yes").stderr)
        self.assertEqual(root.standing(thief.key), "revoked")
        refusal = root.run("serve", "--listen", "127.0.0.1:0")
        self.assertEqual(refusal.returncode, ERROR)
        self.assertIn("`~` is not expanded", refusal.stderr)
        self.assertFalse((root.dir / "~").exists())


if __name__ == "__main__":
    unittest.main()
