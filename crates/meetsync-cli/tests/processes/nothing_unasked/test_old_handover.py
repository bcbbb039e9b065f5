"""What a handover of long ago has left cut off stays so.

Release `d65c0dc` wrote the folders in `earlier-handover.tar.gz`, with keys that were made for these tests. Omar took alma
over from dana, who was revoked before alma had followed. So alma's tablet was cut off. Omar rescued it, and later revoked
its new key. `thief` is that tablet's folder, with the old key back in use. `away` is alma's folder before she heard of any of that.
"""

import itertools
import shutil
import tarfile
import unittest
from pathlib import Path

from support import NO, YES, ProcessTest, comes_to_hold
from test_handover_limits import sign_as_shown

TEAM = "north/t"


def meet_all(*devices):
    for _ in range(2):
        for one, other in itertools.combinations(devices, 2):
            one.meet(other)


def running(sponsor, name, role, scope=TEAM):
    device = sponsor.sponsor(name, "--role", role, "--scope", scope).serve()
    device.meet(sponsor)
    return device


class UnderAnEarlierRelease(ProcessTest):
    def setUp(self):
        super().setUp()
        with tarfile.open(Path(__file__).parent.with_name("earlier-handover.tar.gz")) as folders:
            # With new times, or they would show as copies.
            for member in folders:
                file = self.home / member.name
                file.parent.mkdir(parents=True, exist_ok=True)
                file.touch(0o600)
                file.write_bytes(folders.extractfile(member).read())
        self.root, self.omar, self.alma = self.device("root").serve(), self.device("omar").serve(), self.device("alma")

    def assert_the_thief_stays_out(self):
        root, alma = self.root, self.alma.serve()
        everyone = root, self.omar, alma, running(root, "depot", "device", "south")
        meet_all(*everyone)

        # Nothing shows that she has decided to copy nothing. A slow machine can only make this pass.
        def is_back():
            alma.meet(root)
            return root.standing(self.device("thief").key) != "cut_off"

        self.assertFalse(comes_to_hold(is_back, 3), "the thief is trusted")
        self.assertEqual(alma.run("handover", "recover", "--yes").returncode == YES, not alma.ok("status")["has_late_copy"])
        alma.meet(root)
        self.assertEqual(root.run("check", self.device("thief").key, "--team", TEAM).returncode, NO)

    def test_at_the_upgrade(self):
        self.assert_the_thief_stays_out()

    def test_at_the_upgrade_of_one_who_was_away(self):
        self.alma = self.device("away")
        self.assert_the_thief_stays_out()

    def test_beside_a_damaged_note_of_the_last_release(self):
        self.alma.serve().meet(self.root)
        self.alma.stop()
        (self.alma.dir / "store/given-up").write_bytes(b"\1")
        self.assert_the_thief_stays_out()

    def test_after_a_snapshot(self):
        self.root.ok("snapshot", self.home / "snapshot")
        self.alma.ok("provision", self.home / "snapshot")
        self.assert_the_thief_stays_out()

    def test_after_a_wipe_and_a_snapshot(self):
        shutil.rmtree(self.alma.dir / "store")
        self.test_after_a_snapshot()


class UnderThisRelease(ProcessTest):
    def setUp(self):
        super().setUp()
        root = self.root = self.founder().serve()
        dana, omar = running(root, "dana", "admin", "north"), running(root, "omar", "admin", "north")
        alma = self.alma = running(dana, "alma", "admin")
        self.tablet = running(alma, "tablet", "device")
        meet_all(root, dana, omar, alma)
        alma.ok("handover", "consent", omar.ok("invite")["invitation"], "--yes")
        alma.meet(omar)
        sign_as_shown(omar, "handover", "accept", dana.key)
        meet_all(root, omar)
        self.said = root.run("revoke", dana.key, "--yes").stderr

    def test_revoke_says_that_a_cut_off_key_can_come_back(self):
        self.assertIn("a handover can bring one back", self.said)
        self.assertIn("a handover can bring it back", self.root.run("revoke", self.tablet.key, "--preview").stdout)

    def test_a_snapshot_costs_no_late_copy(self):
        self.root.ok("snapshot", self.home / "snapshot")
        self.alma.stop()
        self.alma.ok("provision", self.home / "snapshot")
        self.alma.serve()
        meet_all(self.root, self.alma)
        self.assertEqual(self.root.run("check", self.tablet.key).returncode, NO)
        self.assertIn("meetsync handover recover", self.alma.run("status").stdout)
        recover = self.alma.asking("handover", "recover")
        self.assertTrue(recover.wait_for("Go on?"))
        self.assertIn(self.tablet.key[:8], recover.said)
        recover.answer("y")
        self.assertEqual(recover.exit(), YES)
        meet_all(self.root, self.alma)
        self.assertEqual(self.root.run("check", self.tablet.key).returncode, YES)
        self.assertFalse(self.alma.ok("status")["has_late_copy"])


if __name__ == "__main__":
    unittest.main()
