"""A restored admin does not put back a member whose removal she has lost."""

import shutil
import unittest

from support import ProcessTest

TEAM = "north"
ANYWAY = "--even-if-stale", "--yes"


class AfterARestore(ProcessTest):
    def setUp(self):
        """Sam is backed up, and then hears that Alma has removed Ben."""
        super().setUp()
        self.root = self.founder()
        self.alma, self.sam = (self.root.sponsor(name, "--role", "admin", "--scope", "north") for name in ("alma", "sam"))
        self.ben, self.ana = (self.alma.sponsor(name) for name in ("ben", "ana"))
        self.alma.ok("roster", "sign", TEAM, self.ben.key, self.ana.key, *ANYWAY)
        self.root.serve()
        self.alma.meet(self.root), self.sam.meet(self.root)
        shutil.copytree(self.sam.dir / "store", self.home / "backup")
        self.sam.ok("snapshot", self.home / "stick")

    def remove_ben(self):
        self.alma.ok("roster", "remove", TEAM, self.ben.key, *ANYWAY)
        self.sam.meet(self.alma.serve())
        self.alma.stop()

    def restore(self):
        shutil.rmtree(self.sam.dir / "store")
        shutil.copytree(self.home / "backup", self.sam.dir / "store")

    def rescue_ben(self):
        self.root.ok("revoke", self.alma.key, "--yes")
        self.sam.meet(self.root)
        request = self.ben.ok("rescue", self.sam.ok("invite")["invitation"], "--yes", "--give-up-key")["request"]
        return self.sam.ok("enroll", request, *ANYWAY)

    def assert_in_doubt(self, enrolled):
        self.assertIsNone(enrolled["roster"])
        self.assertTrue(enrolled["successor"]["may_be_dropped"])

    def test_a_rescue_gives_him_no_place(self):
        self.remove_ben()
        self.restore()
        self.assert_in_doubt(self.rescue_ben())

    def test_nor_after_a_wipe_and_an_older_snapshot(self):
        self.remove_ben()
        self.root.ok("revoke", self.alma.key, "--yes")
        self.sam.meet(self.root)
        shutil.rmtree(self.sam.dir / "store")
        self.sam.ok("provision", self.home / "stick")
        self.assert_in_doubt(self.rescue_ben())

    def test_a_provisioned_store_that_has_lost_nothing_keeps_his_place(self):
        self.root.ok("revoke", self.alma.key, "--yes")
        self.root.ok("snapshot", self.home / "later")
        self.sam.ok("provision", self.home / "later")
        self.assertIsNotNone(self.rescue_ben()["roster"])

    def test_no_edit_passes_over_the_lost_roster_but_a_whole_list_replaces_it(self):
        self.remove_ben()
        self.restore()
        self.sam.meet(self.root)
        basis = self.sam.serve().api("GET", f"/v1/team?team={TEAM}")[1]["basis"]
        edit = {"team": TEAM, "basis": basis, "members": [self.ben.key], "even_if_stale": True}
        status, reply = self.sam.api("POST", "/v1/rosters", edit)
        self.assertEqual(status, 400)
        self.assertIn("has lost version 2", reply["error"]["message"])
        self.sam.ok("roster", "sign", TEAM, self.ana.key, *ANYWAY)
        self.sam.ok("roster", "add", TEAM, self.sam.key, *ANYWAY)


if __name__ == "__main__":
    unittest.main()
