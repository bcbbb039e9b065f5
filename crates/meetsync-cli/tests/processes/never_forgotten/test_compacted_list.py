"""After a compaction, `list revocations` leaves out those of devices that were cut off, and says that it is complete."""

import unittest

from support import ProcessTest
from test_handover_limits import TEAM, running


class ListAfterCompaction(ProcessTest):
    def assert_both_are_listed(self, compacts):
        root = self.founder().serve()
        alma = running(root, "alma", "--role", "admin", "--scope", TEAM)
        stolen = {running(alma, "tablet", "--role", "device", "--scope", TEAM).key, alma.key}
        root.meet(alma)
        for key in sorted(stolen, key=alma.key.__eq__):
            root.ok("revoke", key, "--yes")
        if compacts:
            root.ok("compact", "--yes")
        self.assertEqual({one["revoked"]["key"] for one in root.ok("list", "revocations")["revocations"]}, stolen)

    def test_after_it(self):
        self.assert_both_are_listed(True)

    def test_control_before_it(self):
        self.assert_both_are_listed(False)


if __name__ == "__main__":
    unittest.main()
