"""A stopped tablet's Btrfs subvolume is made again from a snapshot that lacks a revocation. It needs root and btrfs-progs."""

import os
import shutil
import subprocess
import sys
import unittest

from support import YES, ProcessTest

IN_OWN_MOUNTS = "HAS_OWN_MOUNTS"


@unittest.skipUnless(
    os.geteuid() == 0 and shutil.which("mkfs.btrfs") and os.path.exists("/dev/loop-control"),
    "it needs root, btrfs-progs and a loop device",
)
class BtrfsRollback(ProcessTest):
    def shell(self, script):
        subprocess.run(["sh", "-ec", script], cwd=self.home, check=True, stdout=subprocess.DEVNULL)

    def has_run_in_own_mounts(self):
        if IN_OWN_MOUNTS in os.environ:
            return False
        again = ["unshare", "-m", sys.executable, "-B", __file__, f"{type(self).__name__}.{self._testMethodName}"]
        done = subprocess.run(again, env={**os.environ, IN_OWN_MOUNTS: ""}, capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stderr[-3000:])
        return True

    def set_up_stopped_tablet(self):
        self.shell("truncate -s 200M image; mkfs.btrfs -q image; mkdir pool; mount -o loop image pool")
        self.addCleanup(self.shell, "umount -l pool")
        self.shell("btrfs -q subvolume create pool/home")
        self.root = self.founder().serve()
        self.thief, self.tablet = self.root.sponsor("thief").serve(), self.device("pool/home/tablet")
        request = self.tablet.ok("join", self.root.ok("invite")["invitation"])["request"]
        self.tablet.ok("accept", self.root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
        self.thief.meet(self.root)
        self.tablet.serve().meet(self.root)
        self.tablet.meet(self.thief)
        self.tablet.stop()

    def is_thief_trusted_on_its_own_word(self):
        self.tablet.serve().meet(self.thief)
        return self.tablet.run("check", self.thief.key).returncode == YES

    def roll_back(self):
        """The new subvolume gets the device number of the old, as it has its inodes and times of birth."""
        number = (self.home / "pool/home").stat().st_dev
        self.shell("btrfs -q subvolume delete -c pool/home; btrfs -q subvolume sync pool")
        for spare in range(100):
            self.shell("btrfs -q subvolume snapshot pool/backup pool/home")
            if (self.home / "pool/home").stat().st_dev >= number:
                return
            # The kernel gives the lowest free number, and other mounts may have freed lower ones.
            self.shell(f"mv pool/home pool/spare-{spare}")

    def test_the_thief_cannot_vouch_for_itself(self):
        if self.has_run_in_own_mounts():
            return
        self.set_up_stopped_tablet()
        self.shell("btrfs -q subvolume snapshot -r pool/home pool/backup")
        self.root.ok("revoke", self.thief.key, "--yes")
        self.tablet.meet(self.root)
        self.assertEqual(self.tablet.standing(self.thief.key), "revoked")
        self.root.stop()
        self.roll_back()
        self.assertFalse(self.is_thief_trusted_on_its_own_word(), "the rollback went unnoticed")

    def test_control_a_restart_beside_a_snapshot_counts_as_no_boot(self):
        if self.has_run_in_own_mounts():
            return
        self.set_up_stopped_tablet()
        self.shell("btrfs -q subvolume snapshot -r pool/home pool/backup")
        self.assertTrue(self.is_thief_trusted_on_its_own_word())


if __name__ == "__main__":
    unittest.main()
