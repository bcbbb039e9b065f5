"""A depot with a tight disk has quiet revocations, and calls a tablet that trusts those keys."""

import unittest

import test_quiet_revocations
from known_issues import known_issue
from test_junk_ahead import make_tight
from test_passing_on import post, yeses


class TightDepot(test_quiet_revocations.Quiet):
    def call_a_tablet(self, is_tight=True, has_thief=True, count=100):
        tablet = self.root.sponsor("tablet").serve()
        lost = self.hand_over(lambda: self.add_to_team(count), has_thief)
        self.enroll(self.root, lost)
        tablet.meet(self.root)
        if is_tight:
            make_tight(self.depot)
        for _ in range(6):
            post(self.depot, "meetings", address=tablet.address)
        self.assertEqual(yeses(tablet, lost), 0, "a yes for a revoked key")

    def test_control_the_disk_has_room(self):
        self.call_a_tablet(is_tight=False)

    def test_control_a_few_keys(self):
        self.call_a_tablet(count=8)

    @known_issue(785, "a yes for a revoked key")
    def test_more_keys_than_come_before_the_disk_declines_one(self):
        self.call_a_tablet()


if __name__ == "__main__":
    unittest.main()
