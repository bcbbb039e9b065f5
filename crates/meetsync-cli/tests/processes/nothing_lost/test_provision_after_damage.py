"""A `provision` keeps the records that wait for the enrollments which a repair has lost."""

import shutil
import unittest

from support import NO, YES, ProcessTest

TEAM = "north/t"


def meet_all(*devices):
    for _ in range(2):
        for place, one in enumerate(devices):
            for other in devices[:place]:
                one.meet(other)


def running(sponsor, name, *options):
    device = sponsor.sponsor(name, *options).serve()
    device.meet(sponsor)
    return device


class ProvisionAfterDamage(ProcessTest):
    def assert_the_removal_is_kept(self, lost_files, *options, is_snapshot_old=False):
        root, stick = self.founder().serve(), self.home / "stick"
        if is_snapshot_old:
            root.ok("snapshot", stick)
        dropped, kept = root.sponsor("dropped").key, root.sponsor("kept").key
        alma = running(root, "alma", "--role", "admin", "--scope", TEAM)
        depot, other = running(root, "depot"), running(root, "other")
        alma.ok("roster", "sign", TEAM, dropped, kept)
        for number in range(20):  # so that the roster lies beyond the first sector
            root.sponsor(f"tablet{number}")
        meet_all(root, alma, depot, other)
        if not is_snapshot_old:
            root.ok("snapshot", stick)
        depot.ok("snapshot", self.home / "flushed")  # as maintenance does in time: later rosters are packed
        removal = alma.ok("roster", "remove", TEAM, dropped)["id"]
        alma.meet(depot)
        alma.stop()
        self.assertEqual(depot.run("get", removal).returncode, YES)
        depot.stop()
        shutil.rmtree(self.home / "flushed")

        store = depot.dir / "store"
        with open(min(store.glob("facts-*")), "r+b") as log:
            log.write(bytes(4096))
        for pattern in lost_files:
            for path in store.glob(pattern):
                path.unlink()
        depot.run("audit")
        for _ in range(2):
            depot.ok("provision", stick, *options)
            self.assertEqual(depot.run("get", removal).returncode == YES, not is_snapshot_old)
            self.assertTrue(depot.ok("status")["caught_up"])
        meet_all(root, other, depot.serve())
        # No index says what else lay in that sector, so it has a gap. Its peers have given it all that they hold.
        self.assertIn("facts_missed", depot.run("--json", "check", dropped, "--team", TEAM).stdout)
        depot.ok("declare-current", "--handed-in-again", "--yes")
        self.assertEqual(depot.run("check", dropped, "--team", TEAM).returncode, NO)
        depot.ok("get", removal)
        depot.ok("audit")

    def test_a_sector_and_the_manifest(self):
        self.assert_the_removal_is_kept(["manifest"])

    def test_a_sector_the_index_and_the_cards_and_shared_files(self):
        self.assert_the_removal_is_kept(["index-*", "cards-*"], "--same-machine")

    def test_a_snapshot_that_lacks_the_enrollments_too(self):
        self.assert_the_removal_is_kept(["manifest"], is_snapshot_old=True)


if __name__ == "__main__":
    unittest.main()
