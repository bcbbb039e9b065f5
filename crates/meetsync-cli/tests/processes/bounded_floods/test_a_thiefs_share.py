"""How much of a device one key can fill."""

import os
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from known_issues import known_issue
from support import ProcessTest
from test_handover_limits import TEAM, running
from test_passing_on import post


class PendingRoom(ProcessTest):
    def assert_an_honest_fact_may_wait(self, junk):
        root = self.founder().serve()
        depot = running(root, "depot")
        newcomer = running(root, "newcomer", "--role", "admin")
        roster = post(newcomer, "rosters", team=TEAM, members=[], even_if_stale=True)
        stranger, network = Ed25519PrivateKey.generate(), bytes.fromhex(root.ok("status")["network"])
        model = roster["bytes"][:-128].replace(roster["author"], stranger.public_key().public_bytes_raw().hex())
        unsigned = (bytes.fromhex(model.replace(roster["via"], os.urandom(32).hex())) for _ in range(junk))
        post(depot, "facts", facts=[(each + stranger.sign(b"meetsync\x01" + network + each)).hex() for each in unsigned])
        (said,) = post(depot, "facts", facts=[roster["bytes"]])["results"]
        self.assertEqual(said["result"], "pending", said)

    def test_control_after_a_hundred_facts_of_a_stranger(self):
        self.assert_an_honest_fact_may_wait(100)

    @known_issue(294, "too_many_pending")
    def test_after_ten_thousand(self):
        self.assert_an_honest_fact_may_wait(10_000)


class ShareOfAPhone(ProcessTest):
    def assert_it_takes_only_a_part(self, *keep):
        root = self.founder().serve()
        thief = running(root, "thief", "--role", "admin", "--scope", TEAM)
        phone, request = root.request("phone", *keep)
        phone.ok("accept", root.ok("enroll", request, "--scope", TEAM, "--even-if-stale", "--yes")["welcome"])
        (phone.dir / "config.toml").write_text("team_allowance_bytes = 200000\n")
        phone.serve().ok("meet", root.address)
        for _ in range(60):
            post(thief, "rosters", team=TEAM, members=[os.urandom(32).hex() for _ in range(500)], even_if_stale=True)
        self.assertIn(thief.key, post(phone, "meetings", address=thief.address).get("unsettled", []), "it took all")

    def test_control_a_whole_device(self):
        self.assert_it_takes_only_a_part()

    @known_issue(1508, "it took all")
    def test_a_partial_one(self):
        self.assert_it_takes_only_a_part("--keep", TEAM)


if __name__ == "__main__":
    unittest.main()
