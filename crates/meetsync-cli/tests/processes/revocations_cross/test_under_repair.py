"""One revocation, one honest carrier, and a tablet whose store is being repaired."""

import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import comes_to_hold
from test_passing_on import PassingOn, in_home, post, revocations, yeses
from test_kept_in_repair import enroll


def enroll_subkey(sponsor):
    secret, network = Ed25519PrivateKey.generate(), sponsor.api("GET", "/v1/status")[1]["network"]
    key = secret.public_key().public_bytes_raw().hex()
    signature = secret.sign(b"meetsync" + bytes.fromhex(f"02{network}01{key}{sponsor.key}00")).hex()
    consent = {"key": key, "guardians": {"keys": [], "quorum": 0}, "signature": signature}
    post(sponsor, "enrollments", consent=consent, role="subkey", even_if_stale=True)
    return key


class ToATabletUnderRepair(PassingOn):
    def assert_it_crosses(self, key, facts, is_damaged=True):
        self.tablet.meet(self.root)
        self.assertEqual(yeses(self.tablet, [key]), 1)
        post(self.carrier, "facts", facts=facts)
        obstacle = is_damaged and self.damage(self.tablet)
        for _ in range(3):
            post(self.carrier, "meetings", address=self.tablet.address)
            post(self.tablet, "meetings", address=self.carrier.address)
        if is_damaged:
            comes_to_hold(lambda: in_home(self.tablet, facts), seconds=3)
            self.tablet.stop()
            obstacle.rmdir()
            self.tablet.serve(log="off")
            self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        for peer in self.root, self.thief:
            self.tablet.run("meet", peer.address)
        self.assertEqual(yeses(self.tablet, [self.root.key]), 1)
        self.assertEqual(yeses(self.tablet, [key]), 0, "the only revocation stayed behind")

    def of_subkey(self):
        self.set_up(lost=0, junk=0)
        key = enroll_subkey(self.root)
        self.carrier.meet(self.root)
        return key, revocations(self.root, [key])

    def of_key_unknown_to_the_carrier(self):
        self.set_up(lost=0, junk=0)
        keys = enroll(self.root, 1)
        return keys[0], revocations(self.root, keys)

    def test_control_a_device(self):
        self.set_up(lost=1, junk=0)
        self.assert_it_crosses(self.lost[0], revocations(self.root, self.lost))

    def test_control_a_subkey_and_no_damage(self):
        self.assert_it_crosses(*self.of_subkey(), is_damaged=False)

    def test_a_subkey(self):
        self.assert_it_crosses(*self.of_subkey())

    def test_a_subkey_behind_224_old_revocations(self):
        key, facts = self.of_subkey()
        old = revocations(self.root, enroll(self.root, 224))
        post(self.root, "facts", facts=old)
        self.carrier.meet(self.root)
        self.assert_it_crosses(key, facts)

    def test_control_an_orphan_and_no_damage(self):
        self.assert_it_crosses(*self.of_key_unknown_to_the_carrier(), is_damaged=False)

    def test_a_device_whose_enrollment_the_carrier_lacks(self):
        self.assert_it_crosses(*self.of_key_unknown_to_the_carrier())


if __name__ == "__main__":
    unittest.main()
