"""A snapshot that is reported as taken can be used, even if a bit had flipped in the store."""

import shutil
import unittest

from support import YES, ProcessTest


class SnapshotOfDamage(ProcessTest):
    def assert_a_snapshot_is_usable(self, has_daemon):
        root = self.founder()
        for number in range(10):
            root.sponsor(f"tablet{number}")
        # Any older store has such a part, which a start does not read.
        root.ok("snapshot", self.home / "earlier")
        shutil.rmtree(self.home / "earlier")
        late = root.sponsor("late")
        log = max((root.dir / "store").glob("facts-*"), key=lambda file: file.stat().st_size)
        with log.open("r+b") as file:
            file.seek(middle := log.stat().st_size // 2)
            byte = file.read(1)[0]
            file.seek(middle)
            file.write(bytes([byte ^ 1]))

        if has_daemon:
            root.serve()
        root.ok("snapshot", self.home / "taken")
        shutil.copytree(self.home / "taken", self.home / "stick")
        done = late.run("provision", self.home / "stick")
        self.assertEqual(done.returncode, YES, done.stderr)
        self.assertTrue(late.ok("status")["confirmed"])

    def test_with_a_daemon(self):
        self.assert_a_snapshot_is_usable(True)

    def test_with_none(self):
        self.assert_a_snapshot_is_usable(False)


if __name__ == "__main__":
    unittest.main()
