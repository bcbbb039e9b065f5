"""The store changes while an export waits for its reader."""

import subprocess
import unittest

from support import ERROR, GIVE_UP_SECONDS, YES, ProcessTest


class DuringAnExport(ProcessTest):
    def setUp(self):
        """The tablet's enrollment has been written, and far more is to come than the command fetches ahead."""
        super().setUp()
        self.root = self.founder().serve()
        self.admin, self.reader = self.root.sponsor("admin", "--role", "admin"), self.root.sponsor("reader")
        self.tablet = self.admin.sponsor("tablet")
        self.admin.serve().meet(self.root)
        members = [f"{number:064x}" for number in range(1000)]
        for team in range(500):
            status, answer = self.root.api("POST", "/v1/rosters", {"team": f"t{team}", "members": members, "even_if_stale": True})
            self.assertEqual(status, 200, answer)
        self.export = self.root.start("export", "-", text=False, stderr=subprocess.PIPE, bufsize=0)
        self.written = b""
        while len(self.written) < 100_000:
            self.written += self.export.stdout.read(4096) or self.fail("it ended early")
        self.root.ok("revoke", self.admin.key, "--yes")

    def test_a_revocation_that_comes_meanwhile_is_in_the_bundle(self):
        (self.home / "bundle").write_bytes(self.written + self.export.communicate(timeout=GIVE_UP_SECONDS)[0])
        self.assertEqual(self.export.returncode, YES)
        self.reader.ok("import", self.home / "bundle")
        self.assertEqual(self.reader.standing(self.tablet.key), "cut_off")

    def test_a_compaction_stops_it_with_a_reason_and_a_cure(self):
        self.root.ok("compact", "--yes")
        said = self.export.communicate(timeout=GIVE_UP_SECONDS)[1]
        self.assertEqual(self.export.returncode, ERROR)
        self.assertIn(b"compacted or repaired during the export; export it again", said)


if __name__ == "__main__":
    unittest.main()
