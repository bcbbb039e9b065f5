"""A stolen admin's made-up teams hide no other team's fall from `fleet`."""

import json
import re
import struct
import time
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_ssh_private_key
from support import ProcessTest


class MadeUpTeams(ProcessTest):
    def test_more_than_are_listed(self):
        root = self.founder().serve()
        cora = root.sponsor("cora", "--role", "admin", "--scope", "north")
        thief, bea = (cora.sponsor(name, "--role", "admin", "--scope", f"north/{name}") for name in "ab")
        cora.ok("revoke", bea.key, "--yes")
        cora.meet(root)
        network, author = bytes.fromhex(root.ok("status")["network"]), bytes.fromhex(thief.key)
        via = bytes.fromhex(json.loads(root.run("--json", "explain", thief.key).stdout)["chains"][0]["links"][-1]["enrollment"])
        pem = re.search(rb"-----BEGIN OPENSSH.*?END OPENSSH PRIVATE KEY-----", (thief.dir / "secret.key").read_bytes(), re.S)
        secret = load_ssh_private_key(pem[0], None)
        head = b"\3\1" + network[:4] + b"\1" + author + via + struct.pack(">I", int(time.time()))

        def enrollment(number):
            new, scope = Ed25519PrivateKey.generate(), f"north/a/{number}".encode()
            key = b"\1" + new.public_key().public_bytes_raw()
            consent = new.sign(b"meetsync\2" + network + key + author + b"\0")
            unsigned = head + key + bytes([1, len(scope)]) + scope + bytes(7) + consent
            return (unsigned + secret.sign(b"meetsync\1" + network + unsigned)).hex()

        for first in range(0, 4100, 820):
            facts = [enrollment(first + number) for number in range(820)]
            self.assertEqual(root.api("POST", "/v1/facts", {"facts": facts})[0], 200)
        [region] = [one for one in root.ok("fleet")["regions"] if one["region"] == "north"]
        self.assertEqual((len(region["teams"]), region["has_more"], region["cut_off"]), (4096, True, ["north/b"]))


if __name__ == "__main__":
    unittest.main()
