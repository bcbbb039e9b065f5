"""A carrier of its own admin's revocation meets a device that has not heard of that admin."""

import unittest

from support import YES, ProcessTest, comes_to_hold
from test_handover_limits import Region, meet_all, running, sign_as_shown
from test_passing_on import post, revocations, yeses


class AdminOnTheShownChain(ProcessTest):
    def assert_no_yes(self, is_known):
        root = self.founder().serve()
        tablet = root.sponsor("tablet").serve()
        tablet.meet(root)
        admin = root.sponsor("admin", "--role", "admin").serve()
        admin.meet(root)
        carrier = admin.sponsor("carrier").serve()
        carrier.meet(admin)
        if is_known:
            tablet.meet(root)
        post(carrier, "facts", facts=revocations(root, [admin.key]))
        for caller, peer in [(carrier, tablet), (tablet, carrier)] * 2:
            self.assertEqual(post(caller, "meetings", address=peer.address)["outcome"], "refused")
        # The stolen admin calls, and then a witness that has not heard.
        post(admin, "meetings", address=tablet.address)
        self.assertEqual(yeses(tablet, [admin.key]), 0, "it refused a peer for this revocation, and forgot it")

    def test_control_the_tablet_knows_the_admin(self):
        self.assert_no_yes(is_known=True)

    def test_the_tablet_learns_of_the_admin_only_from_the_chain(self):
        self.assert_no_yes(is_known=False)


class AfterAHandover(Region):
    def assert_no_yes(self, is_known=False, is_handed_over=True):
        root, dana = self.root, self.dana
        tablet = running(root, "tablet")
        successor = self.admin(root, "successor", "north")
        carrier = running(dana if is_handed_over else successor, "carrier")
        meet_all(root, dana, successor, carrier)
        if is_handed_over:
            carrier.ok("handover", "consent", successor.ok("invite")["invitation"], "--yes")
            carrier.meet(successor)
            sign_as_shown(successor, "handover", "accept", dana.key)
            meet_all(root, successor, carrier)
            self.assertTrue(comes_to_hold(lambda: root.run("handover", "status", dana.key).returncode == YES))
        root.ok("revoke", dana.key, "--yes")
        meet_all(root, successor, carrier)
        if is_known:
            tablet.meet(root)
        post(carrier, "facts", facts=revocations(root, [successor.key]))
        for caller, peer in [(carrier, tablet), (tablet, carrier)] * 2:
            self.assertEqual(post(caller, "meetings", address=peer.address)["outcome"], "refused")
        post(successor, "meetings", address=tablet.address)
        self.assertEqual(yeses(tablet, [successor.key]), 0, "it trusts the stolen admin")

    def test_the_carrier_has_an_older_chain_that_fell_too(self):
        self.assert_no_yes()

    def test_control_the_tablet_knows_the_successor(self):
        self.assert_no_yes(is_known=True)

    def test_control_the_carrier_has_one_chain(self):
        self.assert_no_yes(is_handed_over=False)


if __name__ == "__main__":
    unittest.main()
