"""Another program fills the disk at each sync of a command or a job in turn. Once there is room again and the device has
restarted, it must be as if that had never happened."""

import itertools
import os
import shutil
import subprocess
import sys
import unittest

from support import ERROR, NO, YES, ProcessTest
from syncs import preloaded

SIGN = "--even-if-stale", "--yes"
SETTINGS = 'find_peers = false\nbulletin_every = "off"\ndisk_ballast_bytes = 0\n'
SOUND = {"caught_up": True, "confirmed": True, "stale": None, "partly_stale": None, "disk_full": False, "leftover_secrets": []}


def on_a_small_disk(test):
    """Runs the test again, where it may mount one."""

    def run(self):
        if "MAY_MOUNT" not in os.environ:
            command = ["unshare", "-rm", sys.executable, "-B", __file__, f"{type(self).__name__}.{test.__name__}"]
            done = subprocess.run(command, env={**os.environ, "MAY_MOUNT": ""}, capture_output=True, text=True, check=False)
            self.assertEqual(done.returncode, 0, done.stderr[-3000:])
            return
        self.set_up()
        for self.step in itertools.count():
            with self.subTest(sync=self.step):
                self.was_full = False
                test(self)
            if not self.was_full:
                break
        self.assertGreater(self.step, 0)

    return run


class DiskWasFull(ProcessTest):
    def set_up(self):
        self.disk = self.home / "disk"
        self.disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "none", self.disk], check=True)
        self.addCleanup(subprocess.run, ["umount", "-l", self.disk], check=True)
        self.root = self.blank("root")
        self.root.ok("found")
        (self.root.dir / "config.toml").write_text(SETTINGS)
        self.root.serve()
        self.invitation = self.root.ok("invite")["invitation"]
        self.member, self.thief = self.enrolled("member").key, self.enrolled("thief").key
        self.root.ok("roster", "sign", "north", self.member, self.thief, *SIGN)
        self.root.ok("revoke", self.thief, "--yes")
        self.depot = self.enrolled("disk/depot", "--role", "admin", "--scope", "")
        self.depot.meet(self.root)

    def blank(self, name):
        device = self.device(name)
        shutil.rmtree(device.dir, ignore_errors=True)
        return device

    def request_of(self, device):
        request = device.ok("join", self.invitation, "--name", f"n-{os.urandom(4).hex()}")["request"]
        (device.dir / "config.toml").write_text(SETTINGS)
        return request

    def enrolled(self, name, *options):
        device = self.blank(name)
        device.ok("accept", self.root.ok("enroll", self.request_of(device), *SIGN, *options)["welcome"])
        return device

    def despite_a_full_disk(self, device, *command):
        """If it fails, it must say why, and work once there is room."""
        filler = self.disk / "filler"
        with preloaded(self.home, FAULT_AT=self.step, FILLER=filler):
            done = device.run(*command)
        self.was_full = filler.exists()
        filler.unlink(missing_ok=True)
        if done.returncode != YES:
            self.assertIn(done.returncode, (NO, ERROR), done.stderr)
            self.assertRegex(done.stdout + done.stderr, "full|No space|free some space")
            device.ok(*command)

    def assert_is_sound(self, device):
        device.serve(log="off").meet(self.root)
        try:
            answers = [device.run("check", key, "--team", "north").returncode for key in (self.member, self.thief)]
            status = device.ok("status")
            self.assertEqual((answers, {name: status[name] for name in SOUND}), ([YES, NO], SOUND))
        finally:
            device.stop()

    def news(self):
        """A key that the root has just enrolled, listed and revoked."""
        key = self.enrolled("lost").key
        self.root.ok("roster", "sign", f"team-{self.step}", key, *SIGN)
        self.root.ok("revoke", key, "--yes")
        return key

    def assert_depot_gets_past(self, *command, revoked=None):
        self.despite_a_full_disk(self.depot, *command)
        self.assertTrue(self.depot.ok("status")["caught_up"])
        self.assertEqual(self.depot.standing(revoked or self.thief), "revoked")
        self.assert_is_sound(self.depot)

    @on_a_small_disk
    def test_found(self):
        self.despite_a_full_disk(founder := self.blank("disk/founder"), "found")
        self.assertTrue(founder.ok("status")["caught_up"])

    @on_a_small_disk
    def test_join(self):
        self.despite_a_full_disk(new := self.blank("disk/new"), "join", self.invitation, "--name", "new")
        new.ok("accept", self.root.ok("enroll", self.request_of(new), *SIGN)["welcome"])
        self.assert_is_sound(new)

    @on_a_small_disk
    def test_accept(self):
        new = self.blank("disk/new")
        self.despite_a_full_disk(new, "accept", self.root.ok("enroll", self.request_of(new), *SIGN)["welcome"])
        self.assert_is_sound(new)

    @on_a_small_disk
    def test_a_first_meeting(self):
        self.despite_a_full_disk(new := self.enrolled("disk/new"), "meet", self.root.address)
        self.assert_is_sound(new)

    @on_a_small_disk
    def test_provision(self):
        self.root.ok("snapshot", snapshot := self.home / f"snapshot-{self.step}")
        self.despite_a_full_disk(new := self.enrolled("disk/new"), "provision", snapshot)
        self.assert_is_sound(new)

    @on_a_small_disk
    def test_enroll(self):
        new = self.blank("new")
        request = new.ok("join", self.depot.ok("invite")["invitation"], "--name", f"new-{self.step}")["request"]
        self.assert_depot_gets_past("enroll", request, *SIGN)
        self.assertEqual(self.root.standing(new.key), "trusted")

    @on_a_small_disk
    def test_roster(self):
        self.assert_depot_gets_past("roster", "sign", team := f"team-{self.step}", self.member, *SIGN)
        self.assertEqual(self.root.run("check", self.member, "--team", team).returncode, YES)

    @on_a_small_disk
    def test_revoke(self):
        new = self.blank("new")
        self.depot.ok("enroll", new.ok("join", self.depot.ok("invite")["invitation"], "--name", f"new-{self.step}")["request"], *SIGN)
        self.assert_depot_gets_past("revoke", new.key, "--yes", revoked=new.key)

    @on_a_small_disk
    def test_meet(self):
        self.assert_depot_gets_past("meet", self.root.address, revoked=self.news())

    @on_a_small_disk
    def test_import(self):
        revoked = self.news()
        self.root.ok("export", bundle := self.home / f"bundle-{self.step}")
        self.assert_depot_gets_past("import", bundle, revoked=revoked)

    @on_a_small_disk
    def test_export(self):
        self.assert_depot_gets_past("export", bundle := self.disk / f"bundle-{self.step}")
        self.root.ok("import", bundle)

    @on_a_small_disk
    def test_snapshot(self):
        self.assert_depot_gets_past("snapshot", snapshot := self.disk / f"snapshot-{self.step}")
        self.enrolled("new").ok("provision", snapshot)
        shutil.rmtree(snapshot)

    @on_a_small_disk
    def test_compact(self):
        self.assert_depot_gets_past("compact", "--yes")

    @on_a_small_disk
    def test_a_move_of_the_second_copy(self):
        for place in f"../place-{self.step}", "":
            (self.depot.dir / "config.toml").write_text(f'{SETTINGS}never_restored = "{place}"\n')
            self.assert_depot_gets_past("list", "teams")
        shutil.rmtree(self.disk / f"place-{self.step}")

    @on_a_small_disk
    def test_a_repair(self):
        (self.depot.dir / "store/manifest").unlink()
        self.despite_a_full_disk(self.depot, "meet", self.root.address)
        self.assert_is_sound(self.depot)

    @on_a_small_disk
    def test_the_start_after_a_wipe(self):
        shutil.rmtree(self.depot.dir / "store")
        self.despite_a_full_disk(self.depot, "list", "teams")
        self.assertIn("it was revoked", self.depot.run("explain", self.thief).stdout)
        self.assert_is_sound(self.depot)


if __name__ == "__main__":
    unittest.main()
