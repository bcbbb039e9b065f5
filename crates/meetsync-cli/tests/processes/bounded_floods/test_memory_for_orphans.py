"""An idle device's memory does not grow with its revocations of keys that have no live enrollment."""

import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import ProcessTest, comes_to_hold, private_mib

IDLE_MIB = 16
# An idle device gives memory back after two.
PATIENCE_SECONDS = 10


def orphan(network):
    """A new key's revocation of itself."""
    secret = Ed25519PrivateKey.generate()
    key = secret.public_key().public_bytes_raw()
    unsigned = b"\3\2" + network[:4] + b"\1" + key + bytes(4) + key + b"\0"
    return (unsigned + secret.sign(b"meetsync\1" + network + unsigned)).hex()


class ManyOrphans(ProcessTest):
    def assert_it_idles_within_its_memory(self, thousands):
        root = self.founder().serve()
        peer, network = root.sponsor("peer"), bytes.fromhex(root.ok("status")["network"])
        for _ in range(thousands):
            answer = root.api("POST", "/v1/facts", {"facts": [orphan(network) for _ in range(1000)]})[1]
            self.assertEqual({one["result"] for one in answer["results"]}, {"stored"})
        root.stop()
        # A meeting has them listed.
        peer.run("meet", root.serve().address)
        self.assertTrue(comes_to_hold(lambda: not root.api("GET", "/v1/status")[1]["maintaining"]))
        is_within = comes_to_hold(lambda: private_mib(root) <= IDLE_MIB, PATIENCE_SECONDS)
        self.assertTrue(is_within, f"it keeps too much memory: {private_mib(root)} MiB")

    def test_idle_memory_with_80000_orphans(self):
        self.assert_it_idles_within_its_memory(80)

    def test_control_idle_memory_with_1000_orphans(self):
        self.assert_it_idles_within_its_memory(1)


if __name__ == "__main__":
    unittest.main()
