"""Only a person runs a late copy, whatever the device has been through. `test_old_handover.py` describes the folders."""

import shutil
import tarfile
import unittest
from pathlib import Path

import test_old_handover
from support import NO, ProcessTest, comes_to_hold
from test_handover_limits import sign_as_shown
from test_old_handover import TEAM, meet_all, running


class FreshWithoutTheRevocation(ProcessTest):
    def assert_the_thief_stays_out(self, meets_a_teammate_first):
        with tarfile.open(Path(test_old_handover.__file__).parent.with_name("earlier-handover.tar.gz")) as folders:
            # With new times, or they would show as copies.
            for member in folders:
                file = self.home / member.name
                file.parent.mkdir(parents=True, exist_ok=True)
                file.touch(0o600)
                file.write_bytes(folders.extractfile(member).read())
        root, omar, alma = (self.device(name).serve() for name in ("root", "omar", "away"))
        teammate, thief = alma.sponsor("teammate").serve(), self.device("thief").key
        if meets_a_teammate_first:
            meet_all(teammate, alma)
            self.assertIsNone(alma.ok("status")["stale"])
        meet_all(root, omar, alma, running(root, "depot", "device", "south"))

        def is_back():
            alma.meet(root)
            return root.standing(thief) != "cut_off"

        self.assertFalse(comes_to_hold(is_back, 30 if meets_a_teammate_first else 3), "the thief is trusted")
        self.assertEqual(root.run("check", thief, "--team", TEAM).returncode, NO)

    def test_an_admin_who_first_meets_a_teammate_who_was_away_too(self):
        self.assert_the_thief_stays_out(True)

    def test_control_she_first_meets_the_root(self):
        self.assert_the_thief_stays_out(False)


class WipedDuringAHandover(ProcessTest):
    def assert_her_tablet_comes_back(self, is_wiped):
        root = self.founder().serve()
        dana, omar = running(root, "dana", "admin", "north"), running(root, "omar", "admin", "north")
        alma = running(dana, "alma", "admin")
        tablet = running(alma, "tablet", "device").key
        meet_all(root, dana, omar, alma)
        alma.ok("handover", "consent", omar.ok("invite")["invitation"], "--yes")
        alma.meet(omar)
        alma.stop()
        sign_as_shown(omar, "handover", "accept", dana.key)
        meet_all(root, omar)
        root.ok("revoke", dana.key, "--yes")
        root.ok("snapshot", self.home / "snapshot")
        if is_wiped:
            shutil.rmtree(alma.dir / "store")
        alma.ok("provision", self.home / "snapshot")
        meet_all(root, omar, alma.serve(), running(root, "depot", "device", "south"))
        self.assertIsNone(alma.ok("status")["stale"])
        self.assertEqual(sign_as_shown(alma, "handover", "recover")["keys"], [tablet])

        def is_back():
            alma.meet(root)
            return root.standing(tablet) == "trusted"

        self.assertTrue(comes_to_hold(is_back, 5 if is_wiped else 60), "her tablet stays cut off")

    def test_after_a_wipe_and_a_snapshot(self):
        self.assert_her_tablet_comes_back(True)

    def test_control_a_snapshot_alone(self):
        self.assert_her_tablet_comes_back(False)


if __name__ == "__main__":
    unittest.main()
