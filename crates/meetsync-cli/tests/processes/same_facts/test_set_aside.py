"""A revocation that came with an enrollment which a full subtree declined."""

import re
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import ProcessTest
from test_passing_on import post, yeses


def enroll_subkey(sponsor):
    secret, network = Ed25519PrivateKey.generate(), sponsor.api("GET", "/v1/status")[1]["network"]
    key = secret.public_key().public_bytes_raw().hex()
    signature = secret.sign(b"meetsync" + bytes.fromhex(f"02{network}01{key}{sponsor.key}00")).hex()
    consent = {"key": key, "guardians": {"keys": [], "quorum": 0}, "signature": signature}
    post(sponsor, "enrollments", consent=consent, role="subkey", even_if_stale=True)
    return key


class WaitingForItsKey(ProcessTest):
    def assert_it_is_passed_on(self, is_full, count=1, carrier_calls=True):
        root = self.founder().serve()
        owner, tablet, carrier = map(root.sponsor, ["owner", "tablet", "carrier"])
        if is_full:
            settings = carrier.dir / "config.toml"
            settings.write_text(re.sub(r"device_allowance_bytes = \d+", "device_allowance_bytes = 1", settings.read_text()))
        for device in owner, tablet, carrier:
            device.serve().meet(root)
        keys = [enroll_subkey(owner) for _ in range(count)]
        tablet.meet(owner)
        self.assertEqual(yeses(tablet, keys), count)
        revocation, *_ = [bytes.fromhex(post(owner, "revocations", key=key)["bytes"]) for key in keys]
        post(carrier, "meetings", address=owner.address)
        self.assertTrue(any(revocation in file.read_bytes() for file in carrier.dir.glob("store.revocations/*")))
        caller, peer = (carrier, tablet) if carrier_calls else (tablet, carrier)
        post(caller, "meetings", address=peer.address)
        self.assertEqual(yeses(tablet, keys), 0, "it stayed in the carrier's list")

    def test_control_the_carrier_has_room(self):
        self.assert_it_is_passed_on(is_full=False)

    def test_the_subtree_is_full_at_the_carrier(self):
        self.assert_it_is_passed_on(is_full=True)

    def test_many_cross_in_one_meeting(self):
        self.assert_it_is_passed_on(is_full=True, count=60)

    def test_many_cross_if_the_peer_calls(self):
        self.assert_it_is_passed_on(is_full=True, count=60, carrier_calls=False)


if __name__ == "__main__":
    unittest.main()
