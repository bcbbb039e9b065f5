"""A daemon whose only peer is over a metered link."""

import unittest

from support import ProcessTest, comes_to_hold
from test_kept_in_repair import enroll


class MeteredLink(ProcessTest):
    def test_the_cap_outlasts_a_kill_and_holds_back_no_revocation_even_on_a_low_battery(self):
        root = self.founder().serve()
        depot = root.sponsor("depot").serve()
        depot.meet(root)
        stolen = root.sponsor("stolen").key
        depot.meet(root)
        enroll(root, 4000)
        root.stop()
        (root.dir / "config.toml").write_text(f'metered_peers = ["{depot.address}"]\nmetered_bytes_per_day = 600000\n')

        def peers():
            return root.api("GET", "/v1/peers")[1]

        def reports():
            return [past["report"] for past in root.api("GET", "/v1/meetings")[1]["meetings"]]

        def moved():
            return [report["bytes_sent"] + report["bytes_received"] for report in reports()]

        def has_to_wait():
            return (peers()["peers"][0]["next_in_ms"] or 0) > 3_600_000

        root.serve()
        self.assertTrue(comes_to_hold(lambda: has_to_wait() and (root.dir / "store" / "metered").exists()))
        self.assertAlmostEqual(sum(moved()), 150_000, delta=1000)

        root.daemon.kill()
        root.daemon.communicate()
        root.serve()
        self.assertTrue(comes_to_hold(has_to_wait))
        self.assertEqual(moved(), [65536], "a start needs one meeting, to be fresh")

        self.assertEqual(root.api("POST", "/v1/battery", {"low": True})[1], {"low": True})
        self.assertTrue(peers()["low_battery"])
        self.assertLess(peers()["metered_bytes_left"], 5000)
        root.ok("revoke", stolen, "--yes")
        self.assertTrue(comes_to_hold(lambda: depot.standing(stolen) == "revoked"))


if __name__ == "__main__":
    unittest.main()
