"""The power is cut under a real process: all that it has not synced is lost."""

import itertools
import shutil
import unittest

from support import YES, ProcessTest
from syncs import power_cut

SIGN = "--even-if-stale", "--yes"


class PowerCuts(ProcessTest):
    def setUp(self):
        super().setUp()
        self.disk = self.home / "disk"
        self.disk.mkdir()
        self.root = self.device("disk/root")
        with power_cut(self.disk):
            self.root.ok("found")
        self.configure("")
        self.thief = self.root.sponsor("thief").key

    def configure(self, place):
        # A small reserve makes a small home, which each sync copies.
        settings = f'find_peers = false\ndisk_reserve_bytes = 262144\nnever_restored = "{place}"\n'
        (self.root.dir / "config.toml").write_text(settings)
        self.root.sign_no_bulletins()

    def kill_after(self, device, act, **how):
        with power_cut(self.disk, **how):
            device.serve(log="off")
            result = act()
            device.daemon.kill()
            device.daemon.wait()
        return result

    def has_roster(self, device, team):
        return team in device.run("--json", "list", "teams").stdout


class AfterTheAcknowledgement(PowerCuts):
    def keeps_a_roster(self, **how):
        self.kill_after(self.root, lambda: self.root.ok("roster", "sign", "north", self.thief, *SIGN), **how)
        return self.has_roster(self.root, "north")

    def keeps_a_revocation_through_a_wipe(self, **how):
        self.kill_after(self.root, lambda: self.root.ok("revoke", self.thief, "--yes"), **how)
        shutil.rmtree(self.root.dir / "store")
        return "it was revoked" in self.root.run("explain", self.thief).stdout

    def finds_a_moved_second_copy(self, **how):
        self.configure("../first")
        self.kill_after(self.root, lambda: self.root.ok("revoke", self.thief, "--yes"), **how)
        shutil.rmtree(self.root.dir / "store")
        self.configure("../second")
        return "it was revoked" in self.root.run("explain", self.thief).stdout

    def test_the_place_of_the_second_copy(self):
        self.assertTrue(self.finds_a_moved_second_copy())

    def test_control_it_is_lost_without_the_syncs_of_the_pointer_and_the_bar(self):
        self.assertFalse(self.finds_a_moved_second_copy(IGNORED="/store.revocations-at"))

    def test_a_roster(self):
        self.assertTrue(self.keeps_a_roster())

    def test_control_it_is_lost_without_the_sync_of_the_log(self):
        self.assertFalse(self.keeps_a_roster(IGNORED="/store/facts-"))

    def test_a_revocation_and_then_a_wipe(self):
        self.assertTrue(self.keeps_a_revocation_through_a_wipe())

    def test_control_it_is_lost_without_the_syncs_of_the_second_folder(self):
        self.assertFalse(self.keeps_a_revocation_through_a_wipe(IGNORED="/store.revocations/"))

    def test_each_step_of_a_new_device(self):
        tablet, invitation = self.device("disk/devices/tablet"), self.root.ok("invite")["invitation"]
        with power_cut(self.disk):
            request = tablet.ok("join", invitation, "--name", "tablet")["request"]
        with power_cut(self.disk):
            welcome = self.root.ok("enroll", request, *SIGN)["welcome"]
        with power_cut(self.disk):
            tablet.ok("accept", welcome)
        self.root.ok("roster", "sign", "north", tablet.key, *SIGN)
        (tablet.dir / "config.toml").write_text('find_peers = false\nbulletin_every = "off"\n')
        self.root.serve()
        self.kill_after(tablet, lambda: tablet.meet(self.root))
        self.assertTrue(self.has_roster(tablet, "north"))
        self.assertEqual(self.root.standing(tablet.key), "trusted")

    def test_a_bundle_and_a_snapshot(self):
        self.root.ok("roster", "sign", "north", self.thief, *SIGN)
        for write, read in ("export", "import"), ("snapshot", "provision"):
            tablet = self.root.sponsor(read)
            tablet.dir = tablet.dir.rename(self.disk / read)
            with power_cut(self.disk):
                self.root.ok(write, self.disk / write)
            with power_cut(self.disk):
                tablet.ok(read, self.disk / write)
            self.assertTrue(self.has_roster(tablet, "north"), read)


class AtEachSync(PowerCuts):
    keeps_names = False

    def setUp(self):
        super().setUp()
        self.root.ok("roster", "sign", "north", self.thief, *SIGN)
        self.root.ok("revoke", self.thief, "--yes")

    def assert_nothing_is_lost(self, command, before=lambda: None):
        for step in itertools.count():
            before()
            with power_cut(self.disk, self.keeps_names, FAULT_AT=step):
                done = self.root.run(*command)
            status = self.root.ok("status")
            self.assertTrue(status["caught_up"], f"after sync {step}")
            self.assertTrue(self.has_roster(self.root, "north"), f"after sync {step}")
            self.assertEqual(self.root.standing(self.thief), "revoked", f"after sync {step}")
            if done.returncode >= 0:
                break
        self.assertEqual(done.returncode, YES, done.stderr)
        self.assertGreater(step, 0)

    def test_of_a_commit(self):
        self.assert_nothing_is_lost(["roster", "sign", "south", self.root.key, *SIGN])

    def test_of_a_compaction(self):
        self.assert_nothing_is_lost(["compact", "--yes"])

    def test_of_a_move_of_the_second_copy_beside_a_lost_store(self):
        for former, place in itertools.pairwise(["", "../first", "../second", ""]):
            shutil.rmtree(self.root.dir / "store")
            shutil.copytree(self.disk, before := self.home / f"before{former.strip('./')}")
            for step in itertools.count():
                shutil.rmtree(self.disk)
                shutil.copytree(before, self.disk)
                self.configure(place)
                with power_cut(self.disk, self.keeps_names, FAULT_AT=step):
                    self.root.run("status")
                has_moved = (self.root.dir / "store/manifest").exists()
                explained = self.root.run("explain", self.thief)
                self.assertIn("it was revoked", explained.stdout, f"to {place} after sync {step}: {explained.stderr}")
                if has_moved:
                    break


class AtEachSyncOfADiskThatKeepsNames(AtEachSync):
    keeps_names = True


if __name__ == "__main__":
    unittest.main()
