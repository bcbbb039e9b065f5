"""Folders that release `d65c0dc` wrote, in `earlier-release.tar.gz`. Their keys were made for these tests.

The root enrolled `other` and then `admin`, who enrolled the four tablets. `first` has its first store. The others lost
both folders: `wiped` then met the admin, `by-root` took the root's snapshot, and `by-admin` the admin's. A tablet that
had heard of the admin's revocation before that loss has the same folder, so the tests can revoke the admin now.
`earlier-snapshot.tar.gz` is a snapshot that the root took under that release.

`earlier-wipes.tar.gz` has another network of that shape. Its tablets lost both folders and met the admin. Then `twice`
lost its store again, beside a second copy that held a revocation by then, and `moved` got a new key from the same admin.
`first-moved` got one too, and was never wiped.
"""

import os
import shutil
import subprocess
import tarfile
import unittest
from pathlib import Path

from known_issues import known_issue
from support import YES, ProcessTest


class EarlierRelease(ProcessTest):
    archive = "earlier-release.tar.gz"

    def setUp(self):
        super().setUp()
        with tarfile.open(Path(__file__).parent.with_name(self.archive)) as folders:
            # With new times, or they would show as copies.
            for member in folders:
                file = self.home / member.name
                file.parent.mkdir(parents=True, exist_ok=True)
                file.touch(0o600)
                file.write_bytes(folders.extractfile(member).read())
        self.root, self.admin = self.device("root").serve(), self.device("admin").serve()

    def trusts_its_admin(self, name, *others):
        tablet = self.device(name).serve()
        for peer in self.admin, *others:
            tablet.meet(peer)
        answer = tablet.run("check", self.admin.key).returncode
        tablet.stop()
        return answer == YES


class WipedAndChangedUnderAnEarlierRelease(EarlierRelease):
    archive = "earlier-wipes.tar.gz"

    def assert_its_admin_needs_a_second_word(self, name):
        self.assertFalse(self.trusts_its_admin(name), "a thief would be trusted")
        self.assertTrue(self.trusts_its_admin(name, self.root))

    def test_one_that_was_wiped_again(self):
        self.assert_its_admin_needs_a_second_word("twice")

    def test_one_that_has_changed_its_key_since(self):
        self.assert_its_admin_needs_a_second_word("moved")

    def test_one_whose_earlier_key_is_not_in_its_folder(self):
        # The test above is its control. An operator can delete that file, and this folder has no request.
        next(self.device("moved").dir.glob("retired-*")).unlink()
        self.assert_its_admin_needs_a_second_word("moved")

    def test_one_whose_request_still_names_its_earlier_key(self):
        # The archive has no requests, so a copy makes one with the earlier key.
        moved = self.device("moved").dir
        shutil.copytree(moved, self.home / "copy")
        next(moved.glob("retired-*")).rename(self.home / "copy/secret.key")
        asked = self.device("copy").ok("join", self.admin.ok("invite")["invitation"], "--yes", "--give-up-key")
        (moved / "request").write_text(asked["request"])
        self.assert_its_admin_needs_a_second_word("moved")

    def test_one_whose_earlier_key_turns_up_after_the_conversion(self):
        file = next(self.device("moved").dir.glob("retired-*"))
        file.rename(self.home / "aside")
        self.trusts_its_admin("moved")
        (self.home / "aside").rename(file)
        self.assert_its_admin_needs_a_second_word("moved")

    def start_with_no_room_for_the_doubt(self, name):
        """It needs strace."""
        tablet = self.device(name)
        files = [word for file in ("sources.new", "seal.new") for word in ("-P", tablet.dir / "store" / file)]
        strace = ["strace", "-f", "-o", "/dev/null", *files, "-e", "inject=pwrite64:error=ENOSPC"]
        done = subprocess.run(strace + tablet.command("--log", "warn", "status"), capture_output=True, text=True)
        self.assertIn("the disk is full", done.stderr)

    def test_one_whose_earlier_key_is_erased_on_a_full_disk(self):
        self.start_with_no_room_for_the_doubt("moved")
        self.assert_its_admin_needs_a_second_word("moved")

    def test_control_a_full_disk_and_no_earlier_key(self):
        self.start_with_no_room_for_the_doubt("twice")
        self.assert_its_admin_needs_a_second_word("twice")

    def test_one_that_has_only_changed_its_key(self):
        self.assert_its_admin_needs_a_second_word("first-moved")


class ConfirmedUnderAnEarlierRelease(EarlierRelease):
    def test_by_its_thief(self):
        self.root.ok("revoke", self.admin.key, "--yes")
        for _ in range(2):
            self.assertFalse(self.trusts_its_admin("wiped"), "the thief is trusted")

    def test_by_its_honest_admin_costs_one_meeting_with_another(self):
        self.assertTrue(self.trusts_its_admin("wiped", self.root))
        self.assertTrue(self.trusts_its_admin("wiped"))

    def test_so_do_a_first_store_and_a_provisioned_one(self):
        for name in "first", "by-root":
            self.assertTrue(self.trusts_its_admin(name, self.root))
            self.assertTrue(self.trusts_its_admin(name))

    def test_a_team_that_is_alone_is_declared_current_instead(self):
        self.device("first").ok("declare-current", "--yes")
        self.assertTrue(self.trusts_its_admin("first"))

    def test_a_backup_that_is_put_back_with_new_times(self):
        tablet = self.device("first")
        shutil.copytree(tablet.dir, self.home / "backup")
        self.root.ok("revoke", self.admin.key, "--yes")
        tablet.run("meet", self.root.address)
        self.assertEqual(tablet.standing(self.admin.key), "revoked")
        subprocess.run("rm -r first && cp -r backup first", shell=True, check=True, cwd=self.home)
        for _ in range(2):
            self.assertFalse(self.trusts_its_admin("first"), "the thief is trusted")

    def date_ahead(self, name):
        for file in (self.home / name).rglob("*"):
            os.utime(file, (2**32, 2**32))

    def test_a_backup_that_is_put_back_under_a_clock_that_is_behind(self):
        self.root.ok("revoke", self.admin.key, "--yes")
        self.date_ahead("first")
        self.assertFalse(self.trusts_its_admin("first"), "the thief is trusted")

    def test_after_the_upgrade_such_times_cost_nothing(self):
        self.assertTrue(self.trusts_its_admin("first", self.root))
        self.date_ahead("first")
        self.assertTrue(self.trusts_its_admin("first"))

    def test_a_snapshot_that_it_signed_gives_its_facts_and_catches_nobody_up(self):
        """Its signature does not cover the orphans, so a carrier could have taken one out."""
        subprocess.run(["tar", "-C", self.home, "-xf", Path(__file__).parent.with_name("earlier-snapshot.tar.gz")], check=True)
        for name, options in ("first", ()), ("by-root", ("--same-machine",)):
            tablet = self.device(name)
            for folder in list(tablet.dir.glob("store*")):
                shutil.rmtree(folder)
            self.assertGreater(tablet.ok("provision", self.home / "snapshot", *options)["facts"], 1)
            status = tablet.ok("status")
            self.assertEqual((status["confirmed"], status["stale"]["reason"]), (False, "not_caught_up"))

    @unittest.skipUnless(os.environ.get("MEETSYNC_OLD"), "MEETSYNC_OLD is not set")
    @known_issue(284, "the thief is trusted")
    def test_by_its_thiefs_snapshot_and_converted_by_a_release(self):
        command = [os.environ["MEETSYNC_OLD"], *self.device("by-admin").command("explain", self.admin.key)[1:]]
        subprocess.run(command, capture_output=True, check=False)
        self.test_by_its_thiefs_snapshot()

    def test_by_its_thiefs_snapshot(self):
        self.root.ok("revoke", self.admin.key, "--yes")
        self.assertFalse(self.trusts_its_admin("by-admin"), "the thief is trusted")


if __name__ == "__main__":
    unittest.main()
