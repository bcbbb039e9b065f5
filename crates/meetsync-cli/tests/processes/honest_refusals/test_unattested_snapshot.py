"""A confirmed device that waits for a lost roster does not attest its snapshot."""

import shutil
import unittest

from known_issues import known_issue
from support import ProcessTest


class UnattestedSnapshot(ProcessTest):
    @known_issue(10401, "whose status says that it is confirmed")
    def test_provision_does_not_advise_what_the_operator_has_just_done(self):
        root = self.founder().serve()
        admin, tablet = root.sponsor("admin", "--role", "admin", "--scope", "north"), root.sponsor("tablet")
        for device in admin.serve(), tablet:
            device.meet(root)
        roster = {"team": "north/a", "members": [admin.key], "even_if_stale": True}
        self.assertEqual(admin.api("POST", "/v1/rosters", roster)[0], 200)
        admin.stop()
        shutil.rmtree(admin.dir / "store")
        admin.serve().meet(root)
        status = admin.ok("status")
        self.assertEqual((status["confirmed"], status["partly_stale"]["reason"]), (True, "fact_awaited"))

        admin.ok("snapshot", self.home / "stick")

        self.assertNotIn("whose status says that it is confirmed", tablet.run("provision", self.home / "stick").stderr)


if __name__ == "__main__":
    unittest.main()
