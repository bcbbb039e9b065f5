"""`list revocations` keeps a stolen tablet after `compact` and `provision`. It lists a subkey for good after a wipe."""

import shutil
import unittest

from support import ProcessTest
from test_handover_limits import TEAM, meet_all, running


class ListedRevocations(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.peer = running(self.root, "peer")
        alma = running(self.root, "alma", "--role", "admin", "--scope", TEAM)
        self.tablet = running(alma, "tablet", "--role", "device", "--scope", TEAM)
        self.subkey = self.tablet.sponsor("subkey", "--role", "subkey")
        self.tablet.ok("revoke", self.subkey.key, "--yes")
        meet_all(self.root, self.peer, alma, self.tablet)
        for device in self.tablet, alma:
            self.root.ok("revoke", device.key, "--yes")
        meet_all(self.root, self.peer)

    def listed(self, device):
        return [one["revoked"]["key"] for one in device.ok("list", "revocations")["revocations"]]

    def assert_no_subkey_is_listed(self, wipes):
        self.peer.stop()
        if wipes:
            shutil.rmtree(self.peer.dir / "store")
        meet_all(self.root, self.peer.serve())
        self.assertNotIn(self.subkey.key, self.listed(self.peer), "a subkey is listed")

    def test_a_subkey_after_a_wipe(self):
        self.assert_no_subkey_is_listed(wipes=True)

    def test_control_no_wipe(self):
        self.assert_no_subkey_is_listed(wipes=False)

    def assert_the_tablet_is_listed(self, provisions):
        self.root.ok("compact", "--yes")
        meet_all(self.root, self.peer)
        self.root.ok("snapshot", self.home / "stick")
        self.root.stop()
        if provisions:
            self.root.ok("provision", self.home / "stick")
        self.assertIn(self.tablet.key, self.listed(self.root), "a stolen tablet is left out")

    def test_a_tablet_after_a_provision(self):
        self.assert_the_tablet_is_listed(provisions=True)

    def test_control_no_provision(self):
        self.assert_the_tablet_is_listed(provisions=False)


if __name__ == "__main__":
    unittest.main()
