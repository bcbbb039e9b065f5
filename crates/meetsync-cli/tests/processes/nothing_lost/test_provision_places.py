"""`provision` with a store on another volume, and killed between its last steps, which needs strace."""

import subprocess
import unittest

from support import ERROR, YES, ProcessTest


class Provisioning(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root, self.snapshot = self.founder(), self.home / "snapshot"

    def tablet_with_a_store(self, *options):
        tablet, request = self.root.request("tablet", *options)
        tablet.ok("accept", self.root.ok("enroll", request, "--scope", "north", "--even-if-stale", "--yes")["welcome"])
        tablet.run("status")
        self.root.ok("snapshot", self.snapshot)
        return tablet

    def test_a_linked_store_stays_where_the_link_leads(self):
        tablet, volume = self.tablet_with_a_store(), self.home / "volume"
        volume.mkdir()
        (tablet.dir / "store").rename(volume / "facts")
        (tablet.dir / "store").symlink_to(volume / "facts")
        tablet.ok("provision", self.snapshot)
        self.assertEqual((tablet.dir / "store").resolve(), (volume / "facts").resolve())
        self.assertEqual([path.name for path in volume.iterdir()], ["facts"])
        self.assertIn('"caught_up":true', tablet.run("--json", "status").stdout)

    def test_a_link_that_leads_nowhere_is_called_that(self):
        tablet = self.tablet_with_a_store()
        (tablet.dir / "store").rename(self.home / "unmounted")
        (tablet.dir / "store").symlink_to(self.home / "volume")
        self.assertIn("a link to a folder that is gone", " ".join(tablet.run("status").stderr.split()))

    def test_a_mount_point_is_refused_with_a_cure(self):
        tablet = self.tablet_with_a_store()
        mounted = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', tablet.dir / "store"]
        done = subprocess.run(mounted + tablet.command("provision", self.snapshot), capture_output=True, text=True)
        self.assertEqual(done.returncode, ERROR, done.stderr)
        self.assertIn("make `store` a symbolic link", " ".join(done.stderr.split()))

    def test_a_kill_right_after_the_swap_leaves_a_widened_device_that_starts(self):
        tablet = self.tablet_with_a_store("--keep", "north")
        store, before = tablet.dir / "store", (tablet.dir / "store").stat().st_ino
        command = tablet.command("provision", self.snapshot, "--keep", "north", "--keep", "south")
        for number in range(1, 50):
            strace = ["strace", "-f", "-o", "/dev/null", "-P", tablet.dir, "-e", f"inject=fsync:signal=KILL:when={number}"]
            self.assertNotEqual(subprocess.run(strace + command, capture_output=True).returncode, YES)
            if store.stat().st_ino != before:
                break
        self.assertIn('"keep":["north","south"]', tablet.run("--json", "status").stdout)


if __name__ == "__main__":
    unittest.main()
