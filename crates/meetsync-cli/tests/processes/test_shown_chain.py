"""A carrier of its own admin's revocation meets a device that has not heard of that admin."""

import unittest

from support import ProcessTest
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


if __name__ == "__main__":
    unittest.main()
