"""What a device must keep when it is provisioned from a snapshot."""

import shutil
import unittest

from support import YES, ProcessTest, comes_to_hold


class ProvisionedRevocations(ProcessTest):
    def assert_the_thief_stays_out(self, fault, opened_once=False):
        root = self.founder().serve()
        tablet, peer, thief = devices = [root.sponsor(name).serve() for name in ("tablet", "peer", "thief")]
        for device in devices * 2:
            device.meet(root)
        tablet.stop()
        root.ok("revoke", thief.key, "--yes")
        root.ok("snapshot", self.home / "stick")
        tablet.ok("provision", self.home / "stick")
        if opened_once:
            tablet.ok("status")

        fault(tablet.dir / "store")
        tablet.serve()
        # The peer is honest, and has not heard.
        self.assertTrue(comes_to_hold(lambda: tablet.run("meet", peer.address).returncode == YES))
        tablet.meet(peer)
        answer = tablet.run("check", thief.key)
        self.assertNotEqual(answer.returncode, YES, answer.stdout)

    @staticmethod
    def lose_the_log(store):
        (log,) = store.glob("facts-*")
        log.unlink()

    def test_one_lost_file_after_provision(self):
        self.assert_the_thief_stays_out(self.lose_the_log)

    def test_a_wipe_after_provision(self):
        self.assert_the_thief_stays_out(shutil.rmtree)

    def test_control_any_command_in_between(self):
        self.assert_the_thief_stays_out(self.lose_the_log, opened_once=True)

    def test_control_any_command_before_the_wipe(self):
        self.assert_the_thief_stays_out(shutil.rmtree, opened_once=True)


class MovedAndProvisioned(ProcessTest):
    def assert_the_old_key_ends(self, is_provisioned, is_wiped=False):
        root = self.founder().serve()
        north = root.sponsor("north", "--role", "admin", "--scope", "north").serve()
        south = root.sponsor("south", "--role", "admin", "--scope", "south").serve()
        for admin in north, south, north:
            admin.meet(root)
        tablet = north.sponsor("tablet", "--team", "north/t", "--new-team").serve()
        tablet.meet(north)
        subkey, old = tablet.sponsor("subkey", "--role", "subkey").key, tablet.key
        for peer in north, root, south:
            tablet.meet(peer)
        tablet.stop()

        # It moves, and gets its welcome and the snapshot in the field guide's order.
        request = tablet.ok("join", south.ok("invite")["invitation"], "--yes")["request"]
        tablet.ok("accept", south.ok("enroll", request, "--yes")["welcome"])
        if is_provisioned:
            south.ok("snapshot", self.home / "stick")
            tablet.ok("provision", self.home / "stick")
        if is_wiped:
            shutil.rmtree(tablet.dir / "store")
        tablet.serve()
        for peer in [south, north, root] * 3:
            tablet.meet(peer)

        # It is stolen, with its subkey's secret.
        root.ok("revoke", tablet.key, "--yes")
        north.meet(root)
        answer = north.run("check", subkey, "--team", "north/t")
        self.assertNotEqual(answer.returncode, YES, f"{answer.stdout} and the old key is {root.standing(old)}")
        self.assertEqual(root.standing(old), "revoked")

    def test_provision_keeps_the_revocation_that_waits(self):
        self.assert_the_old_key_ends(True)

    def test_so_does_a_wipe(self):
        self.assert_the_old_key_ends(False, is_wiped=True)

    def test_control_without_provision(self):
        self.assert_the_old_key_ends(False)


if __name__ == "__main__":
    unittest.main()
