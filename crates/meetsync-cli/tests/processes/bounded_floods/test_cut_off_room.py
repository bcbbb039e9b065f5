"""A tablet whose admin is revoked hands over its teammates' revocations, to a depot with little room for them."""

import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import YES, ProcessTest


class FallenTeam(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root, self.secrets = self.founder().serve(), {}
        self.depot = self.root.sponsor("depot").serve()
        self.admin = self.root.sponsor("admin", "--role", "admin").serve()
        self.carrier = self.admin.sponsor("carrier").serve()
        self.network = bytes.fromhex(self.root.api("GET", "/v1/status")[1]["network"])

    def post(self, device, path, body):
        status, said = device.api("POST", path, body)
        self.assertEqual(status, 200, said)
        return said

    def enroll(self, sponsor, keys):
        above = bytes.fromhex(sponsor.key)

        def enrollment(key):
            signed = b"meetsync\x02" + self.network + b"\x01" + bytes.fromhex(key) + above + b"\x00"
            signature = self.secrets[key].sign(signed).hex()
            consent = {"key": key, "guardians": {"keys": [], "quorum": 0}, "signature": signature}
            return {"consent": consent, "role": "device", "even_if_stale": True, "even_if_known": True}

        for start in range(0, len(keys), 500):
            some = [enrollment(key) for key in keys[start : start + 500]]
            self.post(sponsor, "/v1/enrollment-batches", {"enrollments": some})

    def add_to_team(self, count):
        secrets = [Ed25519PrivateKey.generate() for _ in range(count)]
        new = {secret.public_key().public_bytes_raw().hex(): secret for secret in secrets}
        self.secrets |= new
        self.enroll(self.admin, list(new))
        return list(new)

    def spread(self):
        for device in self.admin, self.carrier, self.depot:
            device.meet(self.root)

    def depose(self):
        self.root.ok("revoke", self.admin.key, "--yes")
        self.depot.meet(self.root)

    def revocations(self, keys):
        return [self.post(self.admin, "/v1/revocations-for-later", {"key": key})["facts"][-1] for key in keys]

    def call(self, caller, revocations):
        """The depot refuses the caller, and hears its last words."""
        self.post(caller, "/v1/facts", {"facts": revocations})
        caller.run("meet", self.depot.address)

    def assert_no_yes(self, lost):
        """The root, which has not heard of their revocations, enrolls them again."""
        self.enroll(self.root, lost)
        self.depot.meet(self.root)
        yeses = [key for key in lost if self.depot.run("check", key).returncode == YES]
        self.assertEqual(len(yeses), 0, "a yes for a revoked key")


class TightDisk(FallenTeam):
    def hand_over(self, lots, is_tight=True):
        """Nobody cheats. The carrier calls once with each lot of lost tablets, and then the depot has room again."""
        lost = [self.add_to_team(count) for count in lots]
        self.spread()
        revocations = [self.revocations(keys) for keys in lost]
        self.depose()
        settings = self.depot.dir / "config.toml"
        usual = settings.read_text()
        self.depot.stop()
        if is_tight:
            settings.write_text(usual.replace("disk_reserve_bytes = ", "disk_reserve_bytes = 1000000000"))
        self.depot.serve()
        for lot in revocations:
            self.call(self.carrier, lot)
        self.depot.stop()
        settings.write_text(usual)
        self.depot.serve()
        self.assert_no_yes(sum(lost, []))

    def test_control_two_lost_tablets_in_one_call(self):
        self.hand_over([2])

    def test_control_two_calls_to_a_disk_with_room(self):
        self.hand_over([1, 1], is_tight=False)

    def test_a_second_lost_tablet_in_a_later_call(self):
        self.hand_over([1, 1])

    def test_more_lost_tablets_than_one_message_holds(self):
        self.hand_over([20])


class FirstEnrolled(FallenTeam):
    def lose_the_first(self, is_heard_first, then=lambda lost: None):
        """The admin enrolls 16 tablets, and its thief 3,000 puppets later. The thief then uses up the room."""
        lost = self.add_to_team(16)
        revocations = self.revocations(lost)
        if is_heard_first:
            self.spread()
        junk = self.revocations(self.add_to_team(3000)[:100])
        self.spread()
        self.depose()
        self.call(self.admin, junk)
        self.call(self.carrier, revocations)
        then(lost)
        self.assert_no_yes(lost)

    def test_control_the_depot_hears_of_the_team_before_the_puppets(self):
        self.lose_the_first(is_heard_first=True)

    def test_the_depot_hears_of_the_team_with_the_puppets(self):
        self.lose_the_first(is_heard_first=False)

    def test_and_is_then_provisioned_from_a_snapshot_that_enrolls_some_of_them(self):
        def provision(lost):
            self.enroll(self.root, lost[:8])
            self.root.ok("snapshot", stick := self.home / "stick")
            self.depot.stop()
            self.depot.ok("provision", stick)
            self.depot.serve()
            self.assertEqual({self.depot.standing(key) for key in lost[:8]}, {"revoked"})
            del lost[:8]

        self.lose_the_first(is_heard_first=False, then=provision)


if __name__ == "__main__":
    unittest.main()
