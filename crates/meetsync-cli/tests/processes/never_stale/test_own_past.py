"""A tablet that held its admin's revocation starts again from something that it made itself, and meets her thief."""

import shutil
import subprocess
import unittest

from support import STALE, YES, ProcessTest


class OwnPast(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.admin = self.root.sponsor("admin", "--role", "admin", "--scope", "north").serve()
        self.admin.meet(self.root)
        self.tablet, self.request = self.admin.request("tablet")

    def shell(self, line):
        subprocess.run(line, shell=True, check=True, cwd=self.home)

    def enroll(self):
        self.tablet.ok("accept", self.admin.ok("enroll", self.request, "--yes", "--even-if-stale")["welcome"])
        self.tablet.meet(self.admin)

    def hear_of_the_theft(self):
        self.root.ok("revoke", self.admin.key, "--yes")
        self.tablet.run("meet", self.root.address)
        self.assertEqual(self.tablet.standing(self.admin.key), "revoked")

    def answer(self):
        self.tablet.serve().meet(self.admin)
        return self.tablet.run("check", self.admin.key).returncode

    def assert_refuses_after_a_backup_from_before_its_first_start(self, back_up, restore):
        self.shell(back_up)
        self.enroll()
        self.hear_of_the_theft()
        self.shell(f"rm -r tablet && {restore}")
        self.assertEqual(self.answer(), STALE)

    def test_control_a_new_tablet_believes_its_admin(self):
        self.shell("mv tablet renamed && mv renamed tablet")
        self.enroll()
        self.assertEqual(self.answer(), YES)

    def test_a_backup_from_just_after_join(self):
        self.assert_refuses_after_a_backup_from_before_its_first_start("cp -a tablet backup", "cp -a backup tablet")

    def test_with_new_times(self):
        self.assert_refuses_after_a_backup_from_before_its_first_start("cp -r tablet backup", "cp -r backup tablet")

    def test_made_of_hard_links(self):
        self.assert_refuses_after_a_backup_from_before_its_first_start("cp -al tablet backup", "mv backup tablet")

    def test_its_own_snapshot_on_the_same_machine(self):
        self.enroll()
        self.tablet.ok("snapshot", self.home / "last-week")
        self.hear_of_the_theft()
        for name in "store", "store.revocations":
            shutil.rmtree(self.tablet.dir / name)
        self.tablet.ok("provision", self.home / "last-week", "--same-machine")
        self.assertEqual(self.answer(), STALE)


if __name__ == "__main__":
    unittest.main()
