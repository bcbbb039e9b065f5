"""`never_restored` says where the second copy of the revocations is kept."""

import os
import re
import shutil
import subprocess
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

    def test_an_earlier_place_and_an_old_store(self):
        self.assert_the_thief_stays_out("../second", loses_store=True, was_there=True, mishap=self.restore)

    def test_a_renamed_folder_a_changed_place_and_a_lost_store(self):
        def rename(depot):
            depot.dir = depot.dir.rename(self.home / "renamed")

        self.assert_the_thief_stays_out("../second", loses_store=True, mishap=rename)

    def test_a_changed_place_and_a_folder_restored_as_the_guide_says(self):
        def restore(depot):
            (depot.dir / "store.revocations").unlink()
            self.restore(depot)

        self.assert_the_thief_stays_out("../second", loses_store=True, mishap=restore)

    @known_issue(13303, "it is not there")
    def test_a_backup_from_before_the_setting_was_removed_and_its_folder_deleted(self):
        root, thief, pointer = self.root_with_a_place()
        shutil.copytree(root.dir / "store", self.home / "backup")
        shutil.copy2(pointer, self.home / "pointer")
        self.keep_it_in(root, "")
        root.ok("revoke", thief.key, "--yes")
        shutil.rmtree(self.home / "first")
        shutil.rmtree(root.dir / "store")
        self.restore(root)
        shutil.copy2(self.home / "pointer", pointer)
        explained = root.run("explain", thief.key)
        self.assertIn("it was revoked", explained.stdout, explained.stderr)

    def test_the_pointer_as_release_0_2_0_leaves_it_is_not_overwritten(self):
        root, thief, pointer = self.root_with_a_place()
        shutil.copytree(self.home / "first", self.home / "earlier")
        root.ok("revoke", thief.key, "--yes")
        later = (self.home / "first").rename(self.home / "later")
        (self.home / "earlier").rename(self.home / "first")
        pointer.write_text(f"{pointer}\n{later}")
        shutil.rmtree(root.dir / "store")
        self.keep_it_in(root, "")
        self.assertIn("it was revoked", root.run("explain", thief.key).stdout)

    def test_release_0_2_0_has_moved_it_and_the_former_folder_is_deleted(self):
        self.assert_it_starts_after_such_a_move(without=["last-path"])

    @known_issue(3302, "it is not there")
    def test_so_it_has_with_a_blank_seal(self):
        self.assert_it_starts_after_such_a_move(without=["last-path", "seal"])

    def assert_it_starts_after_such_a_move(self, without):
        root, _, pointer = self.root_with_a_place()
        later = (self.home / "first").rename(self.home / "later")
        for name in without:
            (later / name).unlink()
        pointer.write_text(f"{pointer}\n{later}")
        self.keep_it_in(root, "../later")
        started = root.run("list", "teams")
        self.assertNotEqual(started.returncode, ERROR, started.stderr)

    def test_a_restore_from_that_release_still_waits_for_the_later_folder(self):
        root, _, pointer = self.root_with_a_place()
        shutil.copytree(root.dir, self.home / "backup", ignore=shutil.ignore_patterns("store.revocations"))
        (self.home / "first/last-path").unlink()
        self.keep_it_in(root, "../later")
        root.ok("list", "teams")
        (self.home / "later").rename(self.home / "unmounted")
        shutil.copytree(self.home / "backup", root.dir, dirs_exist_ok=True)
        self.assertTrue(pointer.read_text().endswith("/first"))
        self.assertIn("Mount its volume", root.run("status").stderr)

    def test_a_backup_from_before_both_folders_were_moved_starts(self):
        root, _, _ = self.root_with_a_place()
        shutil.copytree(root.dir, self.home / "backup")
        (moved := self.home / "moved").mkdir()
        root.dir = root.dir.rename(moved / "root")
        (self.home / "first").rename(moved / "first")
        root.ok("list", "teams")
        shutil.rmtree(root.dir)
        shutil.copytree(self.home / "backup", root.dir)
        started = root.run("list", "teams")
        self.assertNotEqual(started.returncode, ERROR, started.stderr)

    def test_a_moved_folder_does_not_pass_for_a_later_one_under_its_old_path(self):
        root, thief, _ = self.root_with_a_place()
        (self.home / "first").rename(self.home / "second")
        for place in "../second", "../first":
            self.keep_it_in(root, place)
            root.ok("list", "teams")
        root.ok("revoke", thief.key, "--yes")
        (self.home / "first").rename(self.home / "unmounted")
        root.dir = root.dir.rename(self.home / "renamed")
        self.keep_it_in(root, "../second")
        self.assertIn("Mount its volume", root.run("status").stderr)

    def root_with_a_place(self):
        root = self.founder()
        self.keep_it_in(root, "../first")
        return root, root.sponsor("thief"), root.dir.resolve() / "store.revocations-at"

    def test_the_pointer_is_where_release_0_2_0_reads_it(self):
        _, _, pointer = self.root_with_a_place()
        self.assertEqual(pointer.read_text(), f"{pointer}\n{self.home.resolve() / 'first'}")

    def test_a_damaged_pointer_is_written_again(self):
        root, thief, pointer = self.root_with_a_place()
        for place in "/fir\0t", "/" + "x" * 300:
            pointer.write_text(f"{pointer}\n{place}")
            self.assertEqual(root.standing(thief.key), "trusted")
            self.assertTrue(pointer.read_text().endswith("/first"))

    def test_a_pointer_that_cannot_be_written_stops_only_a_move(self):
        root, thief, pointer = self.root_with_a_place()
        for file in root.dir.glob("store.revocations*"):
            file.unlink()
        pointer.with_name("store.revocations-at.new").mkdir()
        root.ok("revoke", thief.key, "--yes")
        pointer.write_text(f"{pointer}\n{self.home / 'first'}")
        self.keep_it_in(root, "../second")
        refusal = root.run("status")
        self.assertEqual(refusal.returncode, ERROR)
        self.assertIn("could not note", refusal.stderr)

    def test_the_cure_for_an_unreadable_former_file_works_and_keeps_the_other(self):
        root, thief, _ = self.root_with_a_place()
        root.ok("revoke", thief.key, "--yes")
        [file] = (self.home / "first").glob("home-" + "?" * 16)
        file.unlink()
        file.symlink_to(file)
        shutil.rmtree(root.dir / "store")
        self.keep_it_in(root, "../second")
        refusal = root.run("status")
        self.assertEqual(refusal.returncode, ERROR)
        [to_delete] = re.findall("delete (.*) to start without it", refusal.stderr)
        for file in to_delete.split(" and "):
            os.remove(file)
        self.assertIn("it was revoked", root.run("explain", thief.key).stdout)

    def test_a_changed_place_a_lost_store_and_a_lost_pointer(self):
        def lose(depot):
            (depot.dir / "store.revocations-at").unlink()

        self.assert_the_thief_stays_out("../second", loses_store=True, mishap=lose)

    def test_an_earlier_place_a_lost_store_and_a_former_folder_that_is_not_mounted(self):
        def unmount(depot):
            (self.home / "first").rename(self.home / "unmounted")
            if "Mount its volume" in depot.run("status").stderr:
                (self.home / "unmounted").rename(self.home / "first")

        self.assert_the_thief_stays_out("../second", loses_store=True, was_there=True, mishap=unmount)

    def test_a_renamed_folder_a_lost_store_and_a_former_folder_that_is_not_mounted(self):
        def rename_and_unmount(depot):
            depot.dir = depot.dir.rename(self.home / "renamed")
            (self.home / "first").rename(self.home / "unmounted")
            if "Mount its volume" in depot.run("status").stderr:
                (self.home / "unmounted").rename(self.home / "first")

        self.assert_the_thief_stays_out("../second", loses_store=True, mishap=rename_and_unmount)

    def test_the_same_beside_a_copy_that_release_0_2_0_left_in_the_new_place(self):
        def rename_and_unmount(depot):
            (self.home / "second/last-path").unlink()
            depot.dir = depot.dir.rename(self.home / "renamed")
            (self.home / "first").rename(self.home / "unmounted")
            if "Mount its volume" in depot.run("status").stderr:
                (self.home / "unmounted").rename(self.home / "first")

        self.assert_the_thief_stays_out("../second", loses_store=True, was_there=True, mishap=rename_and_unmount)

    def assert_it_outlasts(self, restoring):
        root = self.founder().serve()
        depot, thief = map(root.sponsor, ["depot", "thief"])
        depot.meet(root)
        shutil.copytree(depot.dir, self.home / "backup")
        self.keep_it_in(depot, "../first")
        root.ok("revoke", thief.key, "--yes")
        depot.meet(root)
        shutil.rmtree(depot.dir / "store")
        subprocess.run(restoring, shell=True, cwd=self.home, capture_output=True, check=False)
        self.assertTrue((depot.dir / "store").exists())
        self.keep_it_in(depot, "../first")
        self.assertEqual(depot.standing(thief.key), "revoked")
        self.assertTrue((depot.dir / "store.revocations").is_file())

    def test_a_backup_from_before_the_setting_is_unpacked(self):
        self.assert_it_outlasts("tar -C backup -cf - . | tar -C depot -xf -")

    def test_a_backup_from_before_the_setting_is_copied_back(self):
        self.assert_it_outlasts("cp -r backup/. depot")

    def test_a_backup_from_before_the_setting_is_restored_as_the_guide_says(self):
        self.assert_it_outlasts("tar -C backup --exclude store.revocations -cf - . | tar -C depot --skip-old-files -xf -")

    @unittest.skipUnless(os.environ.get("MEETSYNC_OLD"), "MEETSYNC_OLD is not set")
    def test_the_earlier_release_starts_only_once_the_copy_is_back(self):
        root = self.founder()
        thief = root.sponsor("thief")
        self.keep_it_in(root, "../first")
        root.ok("revoke", thief.key, "--yes")
        shutil.rmtree(root.dir / "store")
        (root.dir / "config.toml").write_text("")

        def explain():
            command = [os.environ["MEETSYNC_OLD"], *root.command("explain", thief.key)[1:]]
            return subprocess.run(command, capture_output=True, text=True, check=False)

        self.assertEqual(explain().returncode, ERROR)
        (root.dir / "store.revocations").unlink()
        shutil.copytree(self.home / "first", root.dir / "store.revocations")
        self.assertIn("it was revoked", explain().stdout)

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
