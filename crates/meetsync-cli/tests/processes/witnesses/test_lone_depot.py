"""A depot's only visitor is a tablet that was revoked long ago."""

import time
import unittest

from known_issues import known_issue
from support import STALE, YES, ProcessTest

PERIOD_SECONDS = 5


class LoneDepot(ProcessTest):
    def assert_the_thief_is_no_witness_for_itself(self, settings):
        root = self.founder().serve()
        depot, thief = map(root.sponsor, ["depot", "thief"])
        (depot.dir / "config.toml").write_text(f'stale_after = "{PERIOD_SECONDS}s"\n{settings}')
        thief.serve().meet(root)
        depot.serve().meet(root)
        root.ok("revoke", thief.key, "--yes")
        root.stop()
        time.sleep(2 * PERIOD_SECONDS)
        self.assertEqual(depot.run("check", thief.key).returncode, STALE)
        # More than once, in case a busy machine lets the period pass between a meeting and its question.
        for _ in range(3):
            depot.meet(thief)
            self.assertNotEqual(depot.run("check", thief.key).returncode, YES, "the thief has vouched for itself")

    def test_control_a_depot_that_demands_news_refuses(self):
        self.assert_the_thief_is_no_witness_for_itself(f'news_within = "{PERIOD_SECONDS}s"\n')

    @known_issue(2607, "the thief has vouched for itself")
    def test_so_does_one_with_the_default_settings(self):
        self.assert_the_thief_is_no_witness_for_itself("")


if __name__ == "__main__":
    unittest.main()
