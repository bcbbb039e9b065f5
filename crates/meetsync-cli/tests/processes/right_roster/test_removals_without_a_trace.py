"""A removal reaches a device whose disk takes nothing. The disk is mended, and the device meets a witness that has not heard."""

import contextlib
import itertools
import resource
import unittest

from support import ERROR, NO, STALE, YES, ProcessTest
from test_full_phone import NO_BALLAST, TEAM, OnASmallDisk, where_it_may_mount
from test_kept_in_repair import enroll
from test_passing_on import limit_files

SIGN = "--even-if-stale", "--yes"


class FailedImport(ProcessTest):
    def assert_he_stays_out(self, new_admins):
        """The disk fails at the first bundle, and only the second has the removal."""
        root = self.founder().serve()
        member, tablet, witness = (root.sponsor(name) for name in ("member", "tablet", "witness"))
        root.ok("roster", "sign", "north", member.key, *SIGN)
        tablet.serve(log="off", restore_signals=False).meet(root)
        witness.serve().meet(root)
        root.sponsor("app", "--role", "subkey")
        root.ok("export", self.home / "first")
        root.ok("roster", "sign", "north", tablet.key, *SIGN)
        enroll(root, new_admins, role="admin")
        root.ok("export", self.home / "second")

        def answer_after_import(expected_exit):
            self.assertEqual(tablet.run("import", self.home / "first", self.home / "second").returncode, expected_exit)
            limit_files(tablet, resource.RLIM_INFINITY)
            tablet.meet(root if expected_exit == YES else witness)
            return tablet.run("check", member.key, "--team", "north").returncode

        limit_files(tablet, 1)
        self.assertEqual(answer_after_import(ERROR), STALE)
        self.assertEqual(answer_after_import(YES), NO)

    def test_a_removal_behind_the_part_that_failed_is_awaited(self):
        self.assert_he_stays_out(new_admins=0)

    def test_repeating_the_import_ends_the_wait_for_more_admins_than_it_can_name(self):
        self.assert_he_stays_out(new_admins=70)


class FailedAdd(ProcessTest):
    def test_a_removal_behind_the_file_that_failed_is_awaited(self):
        root = self.founder().serve()
        member, tablet, witness = (root.sponsor(name) for name in ("member", "tablet", "witness"))
        root.ok("roster", "sign", "north", member.key, *SIGN)
        tablet.serve(log="off", restore_signals=False).meet(root)
        witness.serve().meet(root)
        files = self.home / "first", self.home / "second"
        root.ok("get", root.ok("roster", "sign", "south", member.key, *SIGN)["id"], "--out", files[0])
        root.ok("get", root.ok("roster", "sign", "north", tablet.key, *SIGN)["id"], "--out", files[1])

        def answer_after_add(expected_exit):
            self.assertEqual(tablet.run("add", *files).returncode, expected_exit)
            limit_files(tablet, resource.RLIM_INFINITY)
            tablet.meet(root if expected_exit == YES else witness)
            return tablet.run("check", member.key, "--team", "north").returncode

        limit_files(tablet, 1)
        self.assertEqual(answer_after_add(ERROR), STALE)
        self.assertEqual(answer_after_add(YES), NO)


class NoFileCanBeMade(OnASmallDisk):
    MOUNT = "mount -t tmpfs -o size=160m,nr_inodes=300 none disk"

    def assert_he_stays_out(self, takes_inodes):
        self.set_up(NO_BALLAST)
        (member,) = self.enroll(1, "device", TEAM)
        self.post(self.admin, "rosters", team=TEAM, members=[member], even_if_stale=True)
        self.admin.meet(self.root)
        self.meet(self.root)
        # The file that takes the bytes needs an inode too.
        (self.disk / "photographs").touch()
        # The first meeting frees the room of the phone's note, in which the roster's name would fit.
        for team, members in (f"{TEAM}-other", [member]), (TEAM, []):
            self.post(self.admin, "rosters", team=team, members=members, even_if_stale=True)
            self.come_to_rest()
            with contextlib.suppress(OSError):
                for number in itertools.count() if takes_inodes else ():
                    (self.disk / f"photograph-{number}").touch()
            self.take_every_free_byte()
            self.assertEqual(self.meet(self.admin)["fault"], "disk")
        self.phone.daemon.kill()
        self.phone.daemon.wait()
        for file in self.disk.glob("photograph*"):
            file.unlink()
        self.phone.serve()
        self.meet(self.root)
        self.assertNotEqual(self.answer(f"allowed?key={member}&team={TEAM}"), "allowed", "the gap is forgotten")

    @where_it_may_mount
    def test_control_a_kill_without_a_free_block(self):
        self.assert_he_stays_out(takes_inodes=False)

    @where_it_may_mount
    def test_a_kill_without_a_free_block_or_inode(self):
        self.assert_he_stays_out(takes_inodes=True)


if __name__ == "__main__":
    unittest.main()
