"""What `list revocations` and `reach` still leave out."""

import unittest

from known_issues import known_issue
from support import ProcessTest
from test_handover_limits import running
from test_passing_on import post, revocations


class TooLittle(ProcessTest):
    @known_issue(11914, "it is not listed")
    def test_a_revoked_admins_revocation_of_a_key_that_was_never_enrolled_here(self):
        root = self.founder().serve()
        alma = running(root, "alma", "--role", "admin")
        tablet = alma.sponsor("tablet").key
        post(root, "facts", facts=revocations(alma, [tablet]))
        root.ok("revoke", alma.key, "--yes")
        self.assertEqual(root.standing(tablet), "revoked")
        self.assertIn(tablet, [one["revoked"]["key"] for one in root.ok("list", "revocations")["revocations"]], "it is not listed")

    @known_issue(11915, "it has forgotten the meeting")
    def test_reach_after_a_repair(self):
        root = self.founder().serve()
        driver, depot, tablet = running(root, "driver"), running(root, "depot"), root.sponsor("tablet").key
        root.ok("revoke", tablet, "--yes")
        driver.meet(root), driver.meet(depot)

        def reached():
            return {peer["key"] for peer in driver.ok("reach", tablet)["reached"]}

        self.assertIn(depot.key, reached())
        driver.stop()
        log = driver.dir / "store/facts-000000000000"
        damaged = bytearray(log.read_bytes())
        damaged[damaged.index(bytes.fromhex(depot.key))] ^= 1
        log.write_bytes(damaged)
        self.assertIn("the store is repaired", driver.run("audit").stderr)
        driver.meet(root)
        self.assertIn(depot.key, reached(), "it has forgotten the meeting")


if __name__ == "__main__":
    unittest.main()
