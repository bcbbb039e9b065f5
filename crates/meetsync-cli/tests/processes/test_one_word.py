"""One thief is the only source of all that two honest devices know, and neither may say yes for it."""

import unittest

from test_comeback import Fleet


def by_meeting(fleet, name):
    fleet.serve(name)
    fleet.meet("thief", name)


def by_snapshot(fleet, name):
    fleet.ok("thief", "snapshot", f"{fleet.scratch.name}/stick")
    fleet.ok(name, "provision", f"{fleet.scratch.name}/stick")
    fleet.serve(name)


def by_bundle(fleet, name):
    fleet.ok("thief", "export", f"{fleet.scratch.name}/stick")
    fleet.ok(name, "import", f"{fleet.scratch.name}/stick")
    fleet.serve(name)


def by_meeting_and_a_restart(fleet, name, fault="true"):
    by_meeting(fleet, name)
    fleet.stop(name)
    fleet.shell(fault.format(name))
    fleet.serve(name)


def by_meeting_and_a_lost_seal(fleet, name):
    """The daemon itself removes the seal when a full disk keeps it from renewing it."""
    by_meeting_and_a_restart(fleet, name, "truncate -s 0 {0}/store/seal")


def story(relay_is_fresh, hears_thief):
    """The depot knew that the thief is revoked, and gets a new disk. It meets the thief, and a relay that knows nobody else."""
    with Fleet("thief", "depot", "driver") as fleet:
        fleet.ok("root", "revoke", fleet.key("thief"), "--yes")
        for name in "depot", "driver":
            fleet.meet(name, "root")
            fleet.shell(f"rm -r {name}/store {name}/store.revocations")
        if relay_is_fresh:
            fleet.enroll("new")
        relay = "new" if relay_is_fresh else "driver"
        fleet.stop("root")
        hears_thief(fleet, relay)
        fleet.serve("depot")
        fleet.meet("thief", "depot")
        assert fleet.check("depot", "thief") == "stale"
        fleet.meet(relay, "depot")
        return fleet.check("depot", "thief")


class OneThiefsWord(unittest.TestCase):
    def test_control_a_fresh_key_that_met_the_thief(self):
        self.assertEqual(story(True, by_meeting), "stale")

    def test_control_a_fresh_key_that_met_the_thief_and_restarted(self):
        self.assertEqual(story(True, by_meeting_and_a_restart), "stale")

    def test_control_a_wiped_device_that_met_the_thief(self):
        self.assertEqual(story(False, by_meeting), "stale")

    def test_a_fresh_key_from_the_thiefs_snapshot(self):
        self.assertNotEqual(story(True, by_snapshot), "trusted")

    def test_a_fresh_key_from_the_thiefs_bundle(self):
        self.assertNotEqual(story(True, by_bundle), "trusted")

    def test_a_wiped_device_from_the_thiefs_snapshot(self):
        self.assertNotEqual(story(False, by_snapshot), "trusted")

    def test_a_wiped_device_from_the_thiefs_bundle(self):
        self.assertNotEqual(story(False, by_bundle), "trusted")

    def test_a_fresh_key_that_met_the_thief_and_lost_its_seal(self):
        self.assertNotEqual(story(True, by_meeting_and_a_lost_seal), "trusted")


def from_an_old_stick(*peers):
    """The depot takes the refusal's advice, and is provisioned from the root's snapshot of before the theft."""
    with Fleet("thief", "depot") as fleet:
        fleet.ok("root", "snapshot", f"{fleet.scratch.name}/old")
        fleet.ok("root", "revoke", fleet.key("thief"), "--yes")
        fleet.meet("depot", "root")
        fleet.enroll("new")
        fleet.stop("root")
        fleet.shell("rm -r depot/store depot/store.revocations")
        fleet.ok("depot", "provision", f"{fleet.scratch.name}/old")
        by_meeting(fleet, "new")
        fleet.serve("depot")
        for peer in peers:
            fleet.meet(peer, "depot")
        return fleet.check("depot", "thief")


class Suspects(unittest.TestCase):
    def test_control_the_thief_twice(self):
        self.assertEqual(from_an_old_stick("thief", "thief"), "stale")

    def test_a_fresh_key_that_says_that_it_only_repeats_the_thief(self):
        self.assertNotEqual(from_an_old_stick("thief", "new"), "trusted")

    def test_nor_does_the_depot_get_its_own_word_back_from_that_key(self):
        self.assertNotEqual(from_an_old_stick("thief", "new", "new", "new"), "trusted")

    def test_nor_does_that_key_do_without_the_thief(self):
        self.assertNotEqual(from_an_old_stick("new"), "trusted")


def wiped_root(hears_thief, *known_to_thief):
    """The root has several branches. The thief shows it no other: it has not met anyone since those were enrolled."""
    with Fleet(*known_to_thief, "thief") as fleet:
        fleet.enroll("west")
        fleet.enroll("east")
        fleet.ok("root", "revoke", fleet.key("thief"), "--yes")
        fleet.stop("root")
        fleet.shell("rm -r root/store root/store.revocations")
        hears_thief(fleet, "root")
        fleet.meet("thief", "root")
        return fleet.check("root", "thief")


class OnlyNeighbour(unittest.TestCase):
    def test_control_by_meeting(self):
        self.assertEqual(wiped_root(by_meeting), "stale")

    def test_control_the_snapshot_shows_another_branch(self):
        self.assertEqual(wiped_root(by_snapshot, "depot"), "stale")

    def test_a_root_from_the_thiefs_snapshot(self):
        self.assertNotEqual(wiped_root(by_snapshot), "trusted")

    def test_a_root_from_the_thiefs_bundle(self):
        self.assertNotEqual(wiped_root(by_bundle), "trusted")


if __name__ == "__main__":
    unittest.main()
