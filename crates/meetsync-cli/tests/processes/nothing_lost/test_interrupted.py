"""Long commands that are interrupted. `full_size/test_short_runs.py` has the same with three million facts."""

import itertools
import resource
import shutil
import subprocess
import unittest

from support import YES, ProcessTest


def is_killed(device, call, number, *arguments):
    """Runs a command until that system call of that number. It needs strace."""
    strace = ["strace", "-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={number}"]
    code = subprocess.run(strace + device.command(*arguments), capture_output=True).returncode
    assert code in (YES, -9), code
    return code != YES


class Interrupted(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet = self.root.sponsor("tablet")

    def test_a_provision_leaves_nothing_behind(self):
        self.root.ok("snapshot", snapshot := self.home / "snapshot")
        for point in itertools.count(1):
            self.assertTrue(is_killed(self.tablet, "fsync", point, "provision", snapshot))
            if any(self.tablet.dir.glob("store.new/facts-*")):
                break
        self.tablet.serve().meet(self.root)
        self.assertFalse(any(self.tablet.dir.glob("store.new/*")), "store.new is left")

    def test_an_export_that_runs_out_of_room_leaves_nothing_behind(self):
        def little_room():
            resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))

        # Python ignores the signal for a file that is too large, so the write fails as on a full disk.
        options = {"preexec_fn": little_room, "restore_signals": False, "stderr": subprocess.PIPE}
        export = self.root.start("export", bundle := self.home / "bundle", **options)
        self.assertIn("File too large", export.communicate()[1])
        self.assertFalse(bundle.exists(), "half a bundle is left")
        self.assertEqual(list(self.home.glob("bundle*")), [])

    def test_an_export_that_was_killed_can_be_run_again(self):
        self.assertTrue(is_killed(self.root, "fsync", 1, "export", bundle := self.home / "bundle"))
        self.root.ok("export", bundle)
        self.assertEqual(list(self.home.glob("bundle*")), [bundle])
        self.tablet.ok("import", bundle)

    def test_an_export_destroys_no_other_file(self):
        for name in ("one", "two.unfinished"):
            (file := self.home / name).write_text("notes")
            self.assertNotEqual(self.root.run("export", file.with_suffix("")).returncode, YES)
            self.assertEqual(file.read_text(), "notes")

    def long_bundle(self):
        """The bundle has ten parts, each with the revocation of one key."""
        parts, keys = [], []
        for number in range(10):
            keys.append(self.root.sponsor(f"stolen-{number}").key)
            self.root.ok("revoke", keys[-1], "--yes")
            self.root.ok("export", "--urgent", "--key", keys[-1], part := self.home / f"part-{number}")
            parts.append(part.read_bytes()[4:-4])
        (bundle := self.home / "bundle").write_bytes(b"MSB1" + b"".join(parts) + bytes(4))
        return bundle, keys

    def is_imported_by_runs_of(self, requests):
        bundle, keys = self.long_bundle()
        self.tablet.serve()
        for _ in range(20):
            if not is_killed(self.tablet, "sendto", requests, "import", "--yes", bundle):
                break
        self.assertEqual(self.tablet.standing(keys[0]), "revoked")
        return self.tablet.standing(keys[-1]) == "revoked"

    def test_control_an_import_ends_in_one_long_run(self):
        self.assertTrue(self.is_imported_by_runs_of(100))

    def test_an_import_that_is_begun_again_gets_further(self):
        self.assertTrue(self.is_imported_by_runs_of(8), "it gets no further")

    def test_it_passes_over_nothing_that_the_store_has_lost_since(self):
        (bundle, keys), tablet = self.long_bundle(), self.tablet
        tablet.serve().stop()
        shutil.copytree(tablet.dir, backup := self.home / "backup")
        for is_wiped in (False, True):
            self.assertTrue(is_killed(tablet.serve(), "sendto", 12, "import", "--yes", bundle))
            self.assertTrue((tablet.dir / "importing").exists())
            tablet.stop()

            def put_back():
                for name in ("store", "store.revocations"):
                    shutil.rmtree(tablet.dir / name)
                    if not is_wiped:
                        shutil.copytree(backup / name, tablet.dir / name)

            put_back()
            # It grows again, with other facts, to beyond where the import stopped.
            for number in range(12):
                other = self.root.sponsor(f"other-{is_wiped}-{number}").key
                self.root.ok("revoke", other, "--yes")
                tablet.ok("import", self.root.ok("export", "--urgent", "--key", other)["bundle"])
            tablet.ok("import", "--yes", bundle)
            self.assertEqual([tablet.standing(key) for key in keys], ["revoked"] * len(keys))
            put_back()


if __name__ == "__main__":
    unittest.main()
