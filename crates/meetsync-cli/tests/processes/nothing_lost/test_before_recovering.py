"""An admin enrolls a tablet while she is away, and then hears of her takeover and of the leaver's revocation at once."""

import shutil
import unittest

from known_issues import known_issue
from test_handover_limits import TEAM, Region, meet_all, sign_as_shown


class BeforeRecovering(Region):
    def assert_her_tablet_comes_back(self, meanwhile):
        alma = self.admin(self.dana, "alma", TEAM)
        self.gather(alma)
        self.consent(alma)
        sign_as_shown(self.omar, "handover", "accept", self.dana.key)
        self.root.ok("revoke", self.dana.key, "--yes")
        self.omar.meet(self.root)
        tablet = alma.sponsor("tablet").key
        meet_all(self.root, self.omar, alma)
        self.assertTrue(alma.ok("status")["has_late_copy"])
        alma.stop()
        meanwhile(alma)
        meet_all(self.root, self.omar, alma.serve())
        if alma.ok("status")["has_late_copy"]:
            sign_as_shown(alma, "handover", "recover")
        alma.meet(self.root)
        self.assertEqual(self.root.standing(tablet), "trusted", "it fell with the leaver")

    def test_control_a_restart(self):
        self.assert_her_tablet_comes_back(lambda alma: None)

    def test_a_compaction(self):
        self.assert_her_tablet_comes_back(lambda alma: alma.run("compact", "--yes"))

    @known_issue(81, "it fell with the leaver")
    def test_a_wipe(self):
        self.assert_her_tablet_comes_back(lambda alma: shutil.rmtree(alma.dir / "store"))

    def assert_a_tablet_that_peers_hold_outlasts_a_wipe(self, afterwards):
        alma = self.admin(self.dana, "alma", TEAM)
        tablet = alma.sponsor("tablet").key
        self.gather(alma)
        self.consent(alma)
        alma.stop()
        shutil.rmtree(alma.dir / "store")
        sign_as_shown(self.omar, "handover", "accept", self.dana.key)
        self.omar.meet(self.root)
        self.root.ok("revoke", self.dana.key, "--yes")
        afterwards(alma)
        meet_all(self.root, self.omar, alma.serve())
        if alma.ok("status")["has_late_copy"]:
            sign_as_shown(alma, "handover", "recover")
        alma.meet(self.root)
        self.assertEqual(self.root.standing(tablet), "trusted", "it fell with the leaver")

    @known_issue(81, "it fell with the leaver")
    def test_a_wipe_although_peers_hold_what_she_signed(self):
        self.assert_a_tablet_that_peers_hold_outlasts_a_wipe(lambda alma: None)

    def test_the_snapshot_of_such_a_peer_gives_it_back(self):
        def provision(alma):
            self.root.ok("snapshot", self.home / "stick")
            alma.ok("provision", self.home / "stick")

        self.assert_a_tablet_that_peers_hold_outlasts_a_wipe(provision)

    def test_a_compaction_under_a_second_sponsor_before_the_new_chain_has_come(self):
        alma = self.admin(self.dana, "alma", TEAM)
        self.gather(alma)
        self.consent(alma)
        tablet = alma.sponsor("tablet").key
        request = alma.ok("join", self.root.ok("invite")["invitation"], "--keep-key", "--yes")["request"]
        self.root.ok("enroll", request, "--even-if-known", "--yes")
        self.gather(alma)
        sign_as_shown(self.omar, "handover", "accept", self.dana.key)
        self.root.ok("revoke", self.dana.key, "--yes")
        alma.run("meet", self.root.address)
        alma.ok("compact", "--yes")
        meet_all(self.root, self.omar, alma)
        if alma.ok("status")["has_late_copy"]:
            sign_as_shown(alma, "handover", "recover")
        self.assertEqual(alma.standing(tablet), "trusted", "it fell with the leaver")

    def test_a_provision(self):
        def provision(alma):
            self.root.ok("snapshot", self.home / "stick")
            alma.ok("provision", self.home / "stick")

        self.assert_her_tablet_comes_back(provision)


if __name__ == "__main__":
    unittest.main()
