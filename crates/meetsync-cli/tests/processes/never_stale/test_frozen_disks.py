"""With `never_restored`, a daemon meets the carrier of a revocation while no file can be changed, and is then killed. It needs strace."""

import os
import subprocess
import sys
import unittest
from pathlib import Path

from support import YES, ProcessTest, comes_to_hold

NO_CHANGES = "inject=/^(unlink|rename|link|pwrite|ftruncate|fallocate):error=EROFS"


class FrozenDisks(ProcessTest):
    def assert_no_yes_comes_back(self, is_frozen, meanwhile=lambda: None):
        root = self.founder().serve()
        depot, thief = root.sponsor("depot"), root.sponsor("thief").key
        (depot.dir / "config.toml").write_text('never_restored = "../outside-backups"\n')
        depot.serve(log="off").meet(root)
        self.assertTrue(comes_to_hold((self.home / "outside-backups/at-rest").exists))
        self.assertTrue(comes_to_hold(lambda: not depot.api("GET", "/v1/status")[1]["maintaining"]))
        if is_frozen:
            strace = ["strace", "-f", "-o", "/dev/null", "-e", NO_CHANGES, "-p", str(depot.daemon.pid)]
            said = self.keep(subprocess.Popen(strace, stderr=subprocess.PIPE, text=True)).stderr.readline()
            self.assertIn("attached", said)
        root.ok("revoke", thief, "--yes")
        root.run("meet", depot.address)
        self.assertNotEqual(depot.run("check", thief).returncode, YES)
        depot.daemon.kill()
        depot.daemon.wait()
        meanwhile()
        self.assertNotEqual(depot.serve().run("check", thief).returncode, YES, "a kill brought the yes back")

    def test_control_sound_disks(self):
        self.assert_no_yes_comes_back(is_frozen=False)

    def test_disks_that_take_no_change(self):
        self.assert_no_yes_comes_back(is_frozen=True)

    def test_and_shared_memory_that_is_cleared(self):
        if "HAS_OWN_SHARED_MEMORY" not in os.environ:
            again = [sys.executable, "-B", __file__, f"{type(self).__name__}.{self._testMethodName}"]
            with_own = 'mount -t tmpfs none /dev/shm && HAS_OWN_SHARED_MEMORY= exec "$@"'
            done = subprocess.run(["unshare", "-rm", "sh", "-c", with_own, "sh", *again], capture_output=True, text=True, check=False)
            self.assertEqual(done.returncode, 0, done.stderr[-3000:])
            return
        self.assert_no_yes_comes_back(is_frozen=True, meanwhile=lambda: [file.unlink() for file in Path("/dev/shm").glob("meetsync-*")])


if __name__ == "__main__":
    unittest.main()
