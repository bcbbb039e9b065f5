"""A script revokes many keys in a row, each dated a second after the last. A relay imports them, and makes an urgent code."""

import unittest

from support import ProcessTest
from test_handover_limits import running
from test_kept_in_repair import enroll
from test_passing_on import post


class InterruptedRun(ProcessTest):
    def assert_the_latest_is_in_the_code(self, is_interrupted):
        root = self.founder().serve()
        relay, other = running(root, "relay"), running(root, "other", "--role", "admin")
        keys, (elsewhere,) = enroll(root, 300), enroll(other, 1)
        for device in other, relay:
            device.meet(root)
        for key in keys:
            if is_interrupted and key == keys[-10]:
                post(root, "facts", facts=[post(other, "revocations", key=elsewhere)["bytes"]])
            post(root, "revocations", key=key)
        root.ok("export", self.home / "stick")
        relay.ok("import", self.home / "stick")
        self.assertIn(keys[-1], relay.ok("export", "--urgent")["revoked"], "the latest is left out")

    def test_control_nobody_else_revokes(self):
        self.assert_the_latest_is_in_the_code(is_interrupted=False)

    def test_another_admins_revocation_arrives_midway(self):
        self.assert_the_latest_is_in_the_code(is_interrupted=True)


if __name__ == "__main__":
    unittest.main()
