"""A bundle carries the revocations that a meeting would, and an honest one is taken."""

import shutil
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import YES, ProcessTest
from test_handover_limits import sign_as_shown


def member(sponsor, name, *options):
    device = sponsor.sponsor(name, *options).serve()
    device.meet(sponsor)
    device.meet(sponsor)
    return device


def admin(sponsor, name, scope):
    return member(sponsor, name, "--role", "admin", "--scope", scope)


def answer(device, key):
    return ["yes", "no", "error", "stale"][device.run("check", key).returncode]


class CutOffKeys(ProcessTest):
    def story(self, carry, leaver_is_revoked=True):
        """The leaver revokes a stolen tablet. The root hears that, but not yet of the successor's copies."""
        root = self.founder().serve()
        leaver, successor = admin(root, "leaver", "north"), admin(root, "successor", "north")
        tablet, depot = member(leaver, "tablet"), member(successor, "depot")
        for one, other in (leaver, root), (successor, root), (tablet, root), (depot, root):
            one.meet(other)
        successor.ok("import", tablet.ok("handover", "consent", successor.ok("invite")["invitation"], "--yes")["consent"])
        sign_as_shown(successor, "handover", "accept", leaver.key)
        leaver.ok("revoke", tablet.key, "--yes")
        leaver.meet(root)
        if leaver_is_revoked:
            root.ok("revoke", leaver.key, "--yes")
        self.assertEqual(root.standing(tablet.key), "revoked")
        carry(root, depot, self.home / "stick")
        depot.meet(successor)
        return answer(depot, tablet.key)

    @staticmethod
    def whole(root, depot, stick):
        assert root.ok("export", stick)["vouched"]
        depot.ok("import", stick)

    @staticmethod
    def urgent(root, depot, stick):
        assert root.ok("export", "--urgent", stick)["left_out"] == 0
        depot.ok("import", stick)

    def test_a_snapshot_from_which_its_carrier_has_taken_the_revocation_does_not_count(self):
        def carry(root, depot, stick):
            carrier = root.sponsor("carrier")
            root.ok("snapshot", stick)
            carrier.serve().api("POST", "/v1/facts", {"facts": root.api("GET", "/v1/export")[1]["facts"]})
            carrier.ok("snapshot", stripped := self.home / "stripped")
            shutil.copy(stick / "voucher", stripped)
            depot.stop()
            for name in "store", "store.revocations":
                shutil.rmtree(depot.dir / name)
            depot.ok("provision", stripped)
            self.assertFalse(depot.ok("status")["caught_up"])
            depot.ok("provision", stick)
            self.assertTrue(depot.serve().ok("status")["caught_up"])

        self.assertEqual(self.story(carry), "no")

    def test_control_by_meeting(self):
        self.assertEqual(self.story(lambda root, depot, _: depot.meet(root)), "no")

    def test_control_a_whole_bundle_while_the_leaver_stands(self):
        self.assertEqual(self.story(self.whole, False), "no")

    def test_control_an_urgent_one_while_the_leaver_stands(self):
        self.assertEqual(self.story(self.urgent, False), "no")

    def test_a_whole_bundle(self):
        self.assertEqual(self.story(self.whole), "no")

    def test_an_urgent_bundle(self):
        self.assertEqual(self.story(self.urgent), "no")


class StartingAgain(ProcessTest):
    """The guide: with a dated export or a snapshot, "a fleet that has lost its stores can start again"."""

    def story(self, save, load):
        root = self.founder().serve()
        alma = admin(root, "alma", "north")
        tablet = member(alma, "tablet")
        alma.ok("revoke", tablet.key, "--yes")
        alma.meet(root)
        root.ok("revoke", alma.key, "--yes")
        root.ok(save, self.home / "stick")
        root.stop()
        for name in "store", "store.revocations":
            shutil.rmtree(root.dir / name)
        root.ok(load, self.home / "stick")
        self.assertTrue(root.ok("status")["confirmed"])
        # The tablet's thief asks to be rescued with the rest of alma's team. That must need --even-if-revoked.
        request = tablet.ok("rescue", root.ok("invite")["invitation"], "--yes")["request"]
        return root.run("enroll", request, "--role", "device", "--yes", "--even-if-stale").returncode

    def test_control_from_a_snapshot(self):
        self.assertEqual(self.story("snapshot", "provision"), 2)

    def test_from_an_export_that_was_made_after_the_revocation(self):
        self.assertEqual(self.story("export", "import"), 2)


def enroll(sponsor, count):
    status, requests = sponsor.api("GET", "/v1/status")[1], []
    for _ in range(count):
        secret = Ed25519PrivateKey.generate()
        key = secret.public_key().public_bytes_raw()
        signed = b"meetsync\2" + bytes.fromhex(status["network"]) + b"\1" + key + bytes.fromhex(status["key"]) + b"\0"
        consent = {"key": key.hex(), "guardians": {"keys": [], "quorum": 0}, "signature": secret.sign(signed).hex()}
        requests.append({"consent": consent, "role": "device", "even_if_stale": True})
    assert sponsor.api("POST", "/v1/enrollment-batches", {"enrollments": requests})[0] == 200
    return [request["consent"]["key"] for request in requests]


def enroll_and_revoke(sponsor, count):
    for key in enroll(sponsor, count):
        assert sponsor.api("POST", "/v1/revocations", {"key": key})[0] == 200


class WholeBundle(ProcessTest):
    def assert_it_is_taken(self, revoked):
        root = self.founder().serve()
        new = root.sponsor("new")
        enroll_and_revoke(root, revoked)
        root.ok("export", self.home / "stick")
        done = new.run("import", self.home / "stick")
        self.assertEqual(done.returncode, YES, done.stderr)

    def test_with_1001_revoked_devices(self):
        self.assert_it_is_taken(1001)

    def test_control_with_999(self):
        self.assert_it_is_taken(999)

    def after_a_thief(self, puppets):
        root = self.founder().serve()
        new, thief = root.sponsor("new"), root.sponsor("thief", "--role", "admin").serve()
        enroll_and_revoke(thief, puppets)
        thief.meet(root)
        root.ok("revoke", "thief", "--yes")
        root.ok("export", self.home / "stick")
        return root, new

    def assert_it_is_taken_after_a_thief(self, puppets):
        done = self.after_a_thief(puppets)[1].run("import", self.home / "stick")
        self.assertEqual(done.returncode, YES, done.stderr)

    def test_only_a_good_signature_lets_so_many_orphans_in_unasked(self):
        root, new = self.after_a_thief(1100)
        root.ok("export", "--urgent", self.home / "urgent")
        new.ok("import", self.home / "urgent")
        whole = (self.home / "stick").read_bytes()
        for spoilt in whole[:-96], whole[:-1] + bytes([whole[-1] ^ 1]):
            (self.home / "spoilt").write_bytes(spoilt)
            other = root.sponsor(f"other-{len(spoilt)}")
            self.assertIn("nobody is known to have enrolled", other.run("import", self.home / "spoilt").stderr)
            self.assertFalse(other.ok("status")["caught_up"])
        new.ok("import", self.home / "stick")
        self.assertTrue(new.ok("status")["caught_up"])
        self.assertGreater(new.ok("status")["facts"], 1100)

    def assert_an_urgent_one_is_taken(self, puppets):
        """The importer knows none of the 600 devices that the root has revoked."""
        root, new = self.after_a_thief(puppets)
        enroll_and_revoke(root, 600)
        self.assertEqual(root.ok("export", "--urgent", self.home / "urgent")["left_out"], 0)
        done = new.run("import", self.home / "urgent")
        self.assertEqual(done.returncode, YES, done.stderr)

    def test_an_urgent_one_that_a_thiefs_orphans_take_past_the_limit(self):
        self.assert_an_urgent_one_is_taken(500)

    def test_control_with_one_orphan_in_it(self):
        self.assert_an_urgent_one_is_taken(1)

    def test_one_bundles_orphans_do_not_stop_the_next(self):
        root, new = self.after_a_thief(1001)
        stolen = root.sponsor("stolen").key
        root.ok("revoke", stolen, "--yes")
        root.ok("export", self.home / "later")
        new.ok("import", self.home / "stick", self.home / "later")
        self.assertEqual(new.standing(stolen), "revoked")

    def test_one_that_is_cut_short_owns_up_to_the_orphans_that_waited(self):
        new = self.after_a_thief(1100)[1]
        (self.home / "short").write_bytes((self.home / "stick").read_bytes()[:-100])
        self.assertIn("but for 100 revocations", new.run("import", self.home / "short").stderr)

    def test_after_a_thief_has_revoked_1001_puppets(self):
        self.assert_it_is_taken_after_a_thief(1001)

    def test_control_after_a_thief_has_revoked_999(self):
        self.assert_it_is_taken_after_a_thief(999)


class UrgentCode(ProcessTest):
    def assert_it_has_the_stolen_tablet(self, puppets):
        root = self.founder().serve()
        thief, stolen = root.sponsor("thief", "--role", "admin", "--scope", "south/water"), root.sponsor("stolen").key
        root.ok("revoke", stolen, "--yes")
        enroll_and_revoke(thief.serve(), puppets)
        thief.meet(root)
        self.assertIn(stolen, root.ok("export", "--urgent", "--qr-file", self.home / "urgent.png")["revoked"])

    def test_after_seven_revocations_by_a_thief(self):
        self.assert_it_has_the_stolen_tablet(7)

    def test_control_after_six(self):
        self.assert_it_has_the_stolen_tablet(6)

    def test_both_keys_of_a_tablet_that_had_moved(self):
        root = self.founder().serve()
        thief, stolen = root.sponsor("thief", "--role", "admin", "--scope", "south/water"), root.sponsor("stolen")
        old = stolen.key
        root.ok("enroll", stolen.ok("join", root.ok("invite")["invitation"], "--yes")["request"], "--even-if-stale", "--yes")
        root.ok("revoke", stolen.key, "--yes")
        enroll_and_revoke(thief.serve(), 7)
        thief.meet(root)
        self.assertLessEqual({old, stolen.key}, set(root.ok("export", "--urgent")["revoked"]))


if __name__ == "__main__":
    unittest.main()
