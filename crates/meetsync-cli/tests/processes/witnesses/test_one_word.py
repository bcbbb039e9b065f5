"""One thief is the only source of all that two honest devices know, and neither may say yes for it."""

import os
import unittest
import zlib
from pathlib import Path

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


def after_a_wipe(hears_thief):
    """It meets the thief, and then loses its store, but not the second copy."""

    def hear_twice(fleet, name):
        by_meeting(fleet, name)
        fleet.stop(name)
        fleet.shell(f"rm -r {name}/store")
        hears_thief(fleet, name)

    return hear_twice


def after_a_wipe_on_its_first_day(hears_thief):
    """It loses its store before it has heard anyone, and keeps a second copy that is whole and empty."""

    def hear(fleet, name):
        fleet.ok(name, "status")
        fleet.shell(f"rm -r {name}/store")
        hears_thief(fleet, name)

    return hear


def from_a_go_between(save, load, *options, is_its_sponsor=False):
    """It starts from a file that another fresh key wrote, which has met only the thief."""

    def hear(fleet, name):
        request = fleet.ok("between", "join", fleet.ok("root", "invite")["invitation"])["request"]
        fleet.ok("between", "accept", fleet.ok("root", "enroll", request, "--role", "admin", "--scope", "north", "--even-if-stale", "--yes")["welcome"])
        by_meeting(fleet, "between")
        if is_its_sponsor:
            fleet.shell(f"rm -r {name}")
            request = fleet.ok(name, "join", fleet.ok("between", "invite")["invitation"])["request"]
            fleet.ok(name, "accept", fleet.ok("between", "enroll", request, "--even-if-stale", "--yes")["welcome"])
        fleet.ok("between", save, stick := f"{fleet.scratch.name}/stick")
        fleet.ok(name, load, stick, *options)
        fleet.serve(name)

    return hear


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

    def test_control_a_fresh_key_that_was_wiped_and_met_the_thief_again(self):
        self.assertEqual(story(True, after_a_wipe(by_meeting)), "stale")

    def test_a_fresh_key_that_was_wiped_and_took_the_thiefs_snapshot(self):
        self.assertNotEqual(story(True, after_a_wipe(by_snapshot)), "trusted")

    def test_a_fresh_key_that_was_wiped_and_took_the_thiefs_bundle(self):
        self.assertNotEqual(story(True, after_a_wipe(by_bundle)), "trusted")

    def test_a_fresh_key_that_was_wiped_before_it_heard_anyone(self):
        for how in by_snapshot, by_bundle:
            self.assertEqual(story(True, after_a_wipe_on_its_first_day(how)), "stale")


class GoBetween(unittest.TestCase):
    def test_its_snapshot(self):
        for is_fresh in True, False:
            self.assertEqual(story(is_fresh, from_a_go_between("snapshot", "provision")), "stale")

    def test_its_bundle(self):
        for is_fresh in True, False:
            self.assertEqual(story(is_fresh, from_a_go_between("export", "import")), "stale")

    def test_its_snapshot_on_the_same_machine(self):
        self.assertEqual(story(True, from_a_go_between("snapshot", "provision", "--same-machine")), "stale")

    def test_its_snapshot_for_a_key_that_it_has_enrolled(self):
        self.assertEqual(story(True, from_a_go_between("snapshot", "provision", is_its_sponsor=True)), "stale")


class WholeSecondCopy(unittest.TestCase):
    def test_with_it_a_snapshot_alone_makes_a_second_word_about_its_signer(self):
        with Fleet("signer", "depot", "driver") as fleet:
            fleet.stop("root")
            fleet.shell("rm -r driver/store depot/store depot/store.revocations")
            fleet.ok("signer", "snapshot", f"{fleet.scratch.name}/stick")
            fleet.ok("driver", "provision", f"{fleet.scratch.name}/stick")
            fleet.serve("depot")
            fleet.meet("signer", "depot")
            self.assertEqual(fleet.check("depot", "signer"), "stale")
            fleet.meet("driver", "depot")
            self.assertEqual(fleet.check("depot", "signer"), "trusted")


def met_again(loss):
    """The depot has only a snapshot, and the driver's word on its signer. The driver then takes that snapshot too."""
    with Fleet("signer", "depot", "driver") as fleet:
        fleet.stop("root")
        fleet.ok("signer", "snapshot", stick := f"{fleet.scratch.name}/stick")
        fleet.shell("rm -r depot/store depot/store.revocations")
        fleet.ok("depot", "provision", stick)
        fleet.serve("depot")
        fleet.meet("driver", "depot")
        assert fleet.check("depot", "signer") == "trusted"
        fleet.shell(loss)
        fleet.ok("driver", "provision", stick)
        fleet.meet("driver", "depot")
        return fleet.check("depot", "signer")


class MetAgain(unittest.TestCase):
    def test_control_the_witness_has_lost_nothing(self):
        self.assertEqual(met_again("true"), "trusted")

    def test_a_witness_that_has_lost_its_past_since_takes_no_word_back(self):
        self.assertEqual(met_again("rm -r driver/store driver/store.revocations"), "trusted")


def crowded(further_keys, further_relays=()):
    """The thief's puppet is a fresh key's first witness, and says that it repeats the thief and then `further_keys`."""
    with Fleet("depot") as fleet:
        for name, sponsor, role in ("thief", "root", "admin"), ("puppet", "thief", "device"):
            request = fleet.ok(name, "join", fleet.ok(sponsor, "invite")["invitation"])["request"]
            enrolled = fleet.ok(sponsor, "enroll", request, "--role", role, "--scope", "north", "--even-if-stale", "--yes")
            fleet.ok(name, "accept", enrolled["welcome"])
            fleet.meet(name, "root")
        fleet.ok("root", "revoke", fleet.key("thief"), "--yes")
        fleet.meet("depot", "root")
        fleet.enroll("new")
        for name in further_relays:
            fleet.enroll(name)
        fleet.stop("root")
        keys = [bytes.fromhex(fleet.key("thief")), *(os.urandom(32) for _ in range(further_keys))]
        note = bytes([len(keys)]) + b"".join(bytes([len(key)]) + key for key in keys) + bytes(1)
        Path(fleet.scratch.name, "puppet/store/sources").write_bytes(note + zlib.crc32(bytes(8) + note).to_bytes(4, "little"))
        fleet.shell("rm -r depot/store depot/store.revocations puppet/store/seal")
        fleet.serve("new")
        fleet.meet("puppet", "new")
        assert keys[-1] in Path(fleet.scratch.name, "new/store/sources").read_bytes()
        last = "new"
        for name in further_relays:
            fleet.serve(name)
            fleet.meet(last, name)
            last = name
        fleet.serve("depot")
        fleet.meet("thief", "depot")
        fleet.meet(last, "depot")
        return fleet.check("depot", "thief")


class Crowded(unittest.TestCase):
    def test_control_all_keys_fit(self):
        self.assertEqual(crowded(16), "stale")

    def test_the_thief_does_not_push_its_own_key_out(self):
        self.assertEqual(crowded(17), "stale")

    def test_nor_some_fresh_keys_further_on(self):
        self.assertEqual(crowded(14, ["second", "third"]), "stale")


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


def by_meeting_and_a_bundle(fleet, name):
    by_meeting(fleet, name)
    fleet.stop(name)
    by_bundle(fleet, name)


def by_snapshot_and_a_lost_seal(fleet, name):
    by_snapshot(fleet, name)
    fleet.stop(name)
    fleet.shell(f"truncate -s 0 {name}/store/seal")
    fleet.serve(name)


def by_snapshot_twice(fleet, name):
    by_snapshot(fleet, name)
    fleet.stop(name)
    fleet.shell("rm -r stick")
    by_snapshot(fleet, name)


def by_snapshot_and_a_wipe(fleet, name):
    by_snapshot(fleet, name)
    fleet.stop(name)
    fleet.shell(f"rm -r {name}/store")
    fleet.serve(name)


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

    def test_a_root_that_met_the_thief_before_it_took_the_bundle(self):
        self.assertNotEqual(wiped_root(by_meeting_and_a_bundle), "trusted")

    def test_a_root_that_then_lost_its_seal(self):
        self.assertNotEqual(wiped_root(by_snapshot_and_a_lost_seal), "trusted")

    def test_a_root_that_took_the_snapshot_twice(self):
        self.assertNotEqual(wiped_root(by_snapshot_twice), "trusted")

    def test_a_root_that_then_lost_its_store_again(self):
        self.assertNotEqual(wiped_root(by_snapshot_and_a_wipe), "trusted")


class OwnAdmin(unittest.TestCase):
    def test_a_second_copy_that_was_filled_from_the_thiefs_snapshot_remembers_nothing(self):
        with Fleet() as fleet:
            for name, sponsor, role in ("thief", "root", "admin"), ("tablet", "thief", "device"):
                request = fleet.ok(name, "join", fleet.ok(sponsor, "invite")["invitation"])["request"]
                enrolled = fleet.ok(sponsor, "enroll", request, "--role", role, "--scope", "north", "--even-if-stale", "--yes")
                fleet.ok(name, "accept", enrolled["welcome"])
                fleet.meet(name, "root")
            fleet.ok("root", "revoke", fleet.key("thief"), "--yes")
            fleet.meet("tablet", "root")
            fleet.shell("rm -r tablet/store tablet/store.revocations")
            by_snapshot_and_a_wipe(fleet, "tablet")
            fleet.meet("thief", "tablet")
            self.assertEqual(fleet.check("tablet", "thief"), "stale")


def under_another_root(hears_thief):
    """The tablet once asked the root `thief` to enroll it. It gets a new disk, so that root may have been revoked since."""
    with Fleet() as fleet:
        fleet.stop("root")
        fleet.shell("rm -r root")
        roots = [word for name in ("thief", "third") for word in ("--root", fleet.ok(name, "key")["key"])]
        welcome = fleet.ok("root", "found", *roots, "--quorum", "2")["welcome"]
        fleet.enroll("tablet")
        fleet.serve("root")
        for name in "thief", "third":
            fleet.ok(name, "accept", welcome)
        fleet.shell("mkdir -m 700 consent && cp tablet/secret.key consent && touch consent/fresh")
        request = fleet.ok("consent", "join", fleet.ok("thief", "invite")["invitation"], "--yes")["request"]
        fleet.ok("thief", "enroll", request, "--even-if-stale", "--yes")
        fleet.meet("thief", "root")
        fleet.stop("root")
        fleet.shell("rm -r tablet/store tablet/store.revocations")
        hears_thief(fleet, "tablet")
        fleet.meet("thief", "tablet")
        first = fleet.check("tablet", "thief")
        fleet.stop("tablet")
        fleet.serve("tablet")
        fleet.meet("thief", "tablet")
        return first, fleet.check("tablet", "thief")


class AnotherRoot(unittest.TestCase):
    def test_control_by_meeting(self):
        self.assertEqual(under_another_root(by_meeting), ("stale", "stale"))

    def test_by_its_snapshot(self):
        self.assertEqual(under_another_root(by_snapshot), ("stale", "stale"))

    def test_by_its_bundle(self):
        self.assertEqual(under_another_root(by_bundle), ("stale", "stale"))


if __name__ == "__main__":
    unittest.main()
