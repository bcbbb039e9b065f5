"""A folder or a sector that may hold a revocation is given up only on a person's word."""

import os
import shutil
import subprocess
import unittest
import zlib

from support import ERROR, GIVE_UP_SECONDS, PROGRAM, ProcessTest
from test_bad_sector_under_a_key import BAD_SECTOR
from test_kept_in_repair import enroll

CURE = "`meetsync abandon-folder`"


class AbandonedFolder(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.thief = self.root.sponsor("thief").key
        self.keep_it_in("../card")
        self.root.ok("revoke", self.thief, "--yes")

    def keep_it_in(self, place):
        (self.root.dir / "config.toml").write_text(f'never_restored = "{place}"\n')

    def beside_a_read_only_card(self, *arguments):
        script = 'mount --bind card card && mount -o remount,bind,ro card && exec "$@"'
        command = ["unshare", "-rm", "sh", "-c", script, "sh", os.path.abspath(PROGRAM), *self.root.command(*arguments)[1:]]
        options = {"stdin": subprocess.DEVNULL, "capture_output": True, "text": True, "timeout": GIVE_UP_SECONDS}
        return subprocess.run(command, cwd=self.home, check=False, **options)

    def assert_a_card_that_takes_no_write_needs_the_word(self, place):
        shutil.rmtree(self.root.dir / "store")
        self.keep_it_in(place)
        for command in ["status"], ["abandon-folder"], ["status"]:
            refusal = self.beside_a_read_only_card(*command)
            self.assertEqual(refusal.returncode, ERROR, "it has left the card unasked")
        self.assertIn(CURE, refusal.stderr)
        self.assertEqual(self.beside_a_read_only_card("abandon-folder", "--yes").returncode, 0)
        self.assertIn("it was revoked", self.beside_a_read_only_card("explain", self.thief).stdout)

    def test_a_card_that_takes_no_write_is_left_for_another(self):
        self.assert_a_card_that_takes_no_write_needs_the_word("../other")

    def test_or_for_the_folder_beside_the_store(self):
        self.assert_a_card_that_takes_no_write_needs_the_word("")

    def test_a_card_that_is_gone_costs_a_sound_store_nothing(self):
        shutil.rmtree(self.home / "card")
        self.keep_it_in("../other")
        self.assertIn(CURE, self.root.run("status").stderr)
        self.root.ok("abandon-folder", "--yes")
        self.assertTrue(self.root.ok("status")["confirmed"])
        shutil.rmtree(self.root.dir / "store")
        self.assertEqual(self.root.standing(self.thief), "revoked")

    def test_the_new_folder_is_filled_at_once(self):
        shutil.rmtree(self.home / "card")
        self.keep_it_in("../other")
        self.root.ok("abandon-folder", "--yes")
        shutil.rmtree(self.root.dir / "store")
        self.assertEqual(self.root.standing(self.thief), "revoked")

    def test_there_is_nothing_to_abandon_while_the_device_starts(self):
        self.assertIn("no folder to abandon", self.root.run("abandon-folder", "--yes").stderr)


class AbandonedSector(ProcessTest):
    def test_provision_keeps_a_store_whose_sector_is_set_aside(self):
        root = self.founder().serve()
        depot, keys = root.sponsor("depot"), enroll(root, 3000)
        depot.meet(root)
        root.ok("snapshot", self.home / "snapshot")
        (log,) = (depot.dir / "store").glob("facts*")
        # Only this file has the bad sector, and not the one that the repair writes.
        (self.home / "sector.c").write_text(BAD_SECTOR.replace("/store/facts", f"/store/{log.name}"))
        subprocess.run(["cc", "-shared", "-fPIC", "-o", "sector.so", "sector.c"], cwd=self.home, check=True)
        sector = log.read_bytes().index(bytes.fromhex(keys[1000])) // 512
        shim = {"LD_PRELOAD": str(self.home / "sector.so"), "FAILS": str(self.home), "SECTOR": str(sector)}

        def run(*arguments):
            options = {"capture_output": True, "text": True, "timeout": GIVE_UP_SECONDS}
            return subprocess.run(depot.command(*arguments), env={**os.environ, **shim}, check=False, **options)

        self.set_aside(log, sector * 512)
        refusal = run("provision", self.home / "snapshot")
        self.assertEqual(refusal.returncode, ERROR)
        self.assertIn("--abandon-sectors", refusal.stderr)
        self.assertTrue(log.exists() and (depot.dir / "store/bad-sectors").exists())
        done = run("provision", "--abandon-sectors", self.home / "snapshot")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(depot.standing(keys[1000]), "trusted")

    def set_aside(self, log, offset):
        """Writes the note that a daemon would after three minutes of failed reads."""
        offset, varint = offset // 4096 * 4096, b""
        while offset > 127:
            offset, varint = offset >> 7, varint + bytes([offset & 127 | 128])
        note = bytes([1, len(log.name)]) + log.name.encode() + varint + bytes([offset, 1, 0])
        log.with_name("bad-sectors").write_bytes(note + zlib.crc32(bytes(8) + note).to_bytes(4, "little"))


if __name__ == "__main__":
    unittest.main()
