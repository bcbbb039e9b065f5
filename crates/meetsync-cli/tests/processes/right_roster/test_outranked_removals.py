"""Dana removes a member from a team, and nobody adds him again."""

import unittest

from known_issues import known_issue
from support import YES
from test_handover_limits import TEAM, Region, brought_back, meet_all


class OutrankedRemoval(Region):
    def setUp(self):
        super().setUp()
        self.root.ok("roster", "sign", TEAM, self.dropped, self.member)
        self.gather(self.sam)
        self.sam.stop()
        self.dana.ok("roster", "remove", TEAM, self.dropped)
        self.gather()

    def assert_he_stays_out(self):
        meet_all(self.root, self.omar, self.sam.serve())
        self.assertNotEqual(self.root.run("check", self.dropped, "--team", TEAM).returncode, YES, "he is allowed again")

    def test_control_nothing_else_happens(self):
        self.assert_he_stays_out()

    def test_an_admin_who_is_away_adds_two_others(self):
        """The highest version wins, and every device flags that it has undone the removal."""
        for key in self.spare[:2]:
            self.sam.ok("roster", "add", TEAM, key, "--even-if-stale")
        devices = self.root, self.omar, self.sam.serve()
        meet_all(*devices)
        for device in devices:
            self.assertEqual(device.run("check", self.dropped, "--team", TEAM).returncode, YES)
            self.assertEqual(brought_back(device), [self.dropped])

    @known_issue(2652, "he is allowed again")
    def test_dana_is_revoked(self):
        self.root.ok("revoke", self.dana.key, "--yes")
        self.assert_he_stays_out()


if __name__ == "__main__":
    unittest.main()
