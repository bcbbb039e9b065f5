"""A repair that fails while a snapshot waits for it is tried again."""

import contextlib
import resource
import shutil
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor

from support import ERROR, ProcessTest, comes_to_hold


class RepairThatFails(ProcessTest):
    def damaged_while_writes_fail(self, name, command):
        root = self.founder(name)
        for number in range(8):
            root.sponsor(f"{name}-{number}")
        # Any older store has such a part, which a start does not read.
        root.ok("snapshot", self.home / f"{name}-earlier")
        shutil.rmtree(self.home / f"{name}-earlier")
        log = root.dir / "store/facts-000000000000"
        with log.open("r+b") as file:
            file.seek(middle := log.stat().st_size // 2)
            byte = file.read(1)[0]
            file.seek(middle)
            file.write(bytes([byte ^ 1]))
        # It inherits that SIGXFSZ is ignored.
        root.serve(restore_signals=False, stderr=subprocess.DEVNULL)
        resource.prlimit(root.daemon.pid, resource.RLIMIT_FSIZE, (100, resource.RLIM_INFINITY))
        finder = root.start(command, self.home / f"{name}-out", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.assertTrue(comes_to_hold(lambda: root.run("status").returncode == ERROR))
        # Time for a repair to fail. A snapshot may go on waiting for the next.
        with contextlib.suppress(subprocess.TimeoutExpired):
            finder.wait(3)
        if command == "export":
            self.assertEqual(finder.wait(60), ERROR)
        resource.prlimit(root.daemon.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        return root

    def assert_all_are_repaired(self, command):
        # Several, since a thread of the daemon's own may take the repair first. It tries again after ten seconds.
        with ThreadPoolExecutor(6) as pool:
            roots = list(pool.map(lambda number: self.damaged_while_writes_fail(f"root{number}", command), range(6)))
        for root in roots:
            self.assertTrue(comes_to_hold(lambda: root.run("status").returncode != ERROR, 30), "it is never repaired")

    def test_a_snapshot_finds_the_damage(self):
        self.assert_all_are_repaired("snapshot")

    def test_control_an_export_finds_it(self):
        self.assert_all_are_repaired("export")


if __name__ == "__main__":
    unittest.main()
