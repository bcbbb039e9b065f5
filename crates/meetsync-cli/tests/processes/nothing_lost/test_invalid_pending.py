"""An operator hands in an invalid enrollment ahead of its `via`, on a device that has had a crowd of revocations during a repair."""

import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import YES
from test_kept_in_repair import Waiting

ADMIN, TEAM = b"\x00", b"south"


def public(secret):
    return secret.public_key().public_bytes_raw()


class InvalidAndPending(Waiting):
    def prepare(self, count, is_small=False):
        revocations = self.set_up(count, is_small)
        self.tablet.api("POST", "/v1/facts", {"facts": revocations})
        self.repair_and_meet()
        self.network = bytes.fromhex(self.root.api("GET", "/v1/status")[1]["network"])
        self.header = bytes.fromhex(revocations[0]).partition(bytes.fromhex(self.root.key))[0]
        self.thief, self.puppet = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()

    def consent(self, secret, sponsor):
        return secret.sign(b"meetsync\x02" + self.network + b"\x01" + public(secret) + sponsor + b"\x00")

    def sign(self, secret, kind, via, body):
        unsigned = self.header[:1] + bytes([kind]) + self.header[2:] + public(secret) + bytes.fromhex(via) + bytes(4) + body
        return (unsigned + secret.sign(b"meetsync\x01" + self.network + unsigned)).hex()

    def puppets_enrollment(self, via):
        body = b"\x01" + public(self.puppet) + ADMIN + bytes(8) + self.consent(self.puppet, public(self.thief))
        return self.sign(self.thief, 1, via, body)

    def add(self, fact):
        return self.tablet.api("POST", "/v1/facts", {"facts": [fact]})[1]["results"][0]

    def enroll_the_thief(self):
        signature = self.consent(self.thief, bytes.fromhex(self.root.key)).hex()
        consent = {"key": public(self.thief).hex(), "guardians": {"keys": [], "quorum": 0}, "signature": signature}
        return self.root.api("POST", "/v1/enrollments", {"consent": consent, "role": "device", "even_if_stale": True})[1]

    def assert_a_puppet_signs_no_roster(self, count, is_small):
        self.prepare(count, is_small)
        thiefs = self.enroll_the_thief()
        pending = self.add(self.puppets_enrollment(thiefs["id"]))
        self.assertEqual(pending["result"], "pending")
        self.add(thiefs["bytes"])
        for _ in range(2):
            self.tablet.run("meet", self.root.address)
        roster = bytes([len(TEAM)]) + TEAM + (9).to_bytes(8) + (1).to_bytes(2) + public(self.thief)
        self.assertEqual(self.add(self.sign(self.puppet, 3, pending["id"], roster))["result"], "pending")
        self.assertNotEqual(self.tablet.run("check", public(self.thief).hex(), "--team", "south").returncode, YES)

    def test_a_puppet_signs_no_roster(self):
        self.assert_a_puppet_signs_no_roster(300, is_small=False)

    def test_nor_while_keys_are_doubted(self):
        self.assert_a_puppet_signs_no_roster(900, is_small=True)

    def assert_the_store_stays_sound(self, count=300, is_handed_in=True, is_small=False):
        self.prepare(count, is_small)
        self.root.meet(self.uninformed)
        roster = self.root.ok("roster", "sign", "north", self.root.key)
        if is_handed_in:
            self.assertEqual(self.add(self.puppets_enrollment(roster["id"]))["result"], "pending")
        self.assertEqual(self.add(roster["bytes"])["result"], "stored")
        for _ in range(3):
            done = self.tablet.run("meet", self.root.address)
            self.assertNotIn("damaged", done.stdout + done.stderr, "a sound store is called damaged")

    def test_its_via_turns_out_to_be_a_roster(self):
        self.assert_the_store_stays_sound()

    def test_the_same_while_keys_are_doubted(self):
        self.assert_the_store_stays_sound(900, is_small=True)

    def test_control_it_is_not_handed_in(self):
        self.assert_the_store_stays_sound(is_handed_in=False)

    def test_control_a_few_revocations(self):
        self.assert_the_store_stays_sound(count=10)


if __name__ == "__main__":
    unittest.main()
