"""A daemon whose repair takes long. `full_size/test_short_runs.py` has the same with three million facts."""

import unittest

from support import ProcessTest, comes_to_hold


class RevokedDuringARepair(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.tablet, self.uninformed, self.stolen = map(self.root.sponsor, ["tablet", "uninformed", "stolen"])
        for device in self.tablet, self.uninformed:
            device.serve().meet(self.root)
        self.tablet.stop()
        (self.tablet.dir / "store/head").unlink()
        # The repair cannot replace the manifest until this is gone.
        self.obstacle = self.tablet.dir / "store/manifest.new"
        self.obstacle.mkdir()
        self.tablet.serve(log="off")
        self.assertEqual(self.tablet.api("GET", "/v1/status")[1]["error"]["code"], "damaged")
        self.revocation = self.root.api("POST", "/v1/revocations", {"key": self.stolen.key})[1]["bytes"]

    def assert_it_stays_revoked(self):
        self.tablet.daemon.kill()
        self.tablet.daemon.wait()
        self.obstacle.rmdir()
        self.tablet.serve()
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        self.tablet.meet(self.uninformed)
        self.assertTrue(comes_to_hold(lambda: self.tablet.standing(self.stolen.key) == "revoked", 10))

    def test_by_the_operator(self):
        self.assertEqual(self.tablet.api("POST", "/v1/facts", {"facts": [self.revocation]})[0], 200)
        self.assert_it_stays_revoked()

    def test_by_a_carrier_that_calls(self):
        self.root.run("meet", self.tablet.address)
        self.assert_it_stays_revoked()


if __name__ == "__main__":
    unittest.main()
