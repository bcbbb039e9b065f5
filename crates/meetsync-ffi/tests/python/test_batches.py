"""Revoking many keys at once, a team's history, and the keys to encrypt to."""

import unittest

from meetsync import BatchObstacle, MeetsyncError, Role, RosterState, Standing, read_paper
from support import NetworkTest, new_signer


class Batches(NetworkTest):
    def test_a_lost_crate(self):
        admin, signers = self.join(role=Role.ADMIN), [new_signer() for _ in range(3)]
        for signer in signers:
            self.enroll(signer)
        lost, on_paper, kept = keys = [signer.key() for signer in signers]
        self.root.sign_roster("north", keys, even_if_stale=True)
        with self.assertRaises(MeetsyncError.Stale):
            admin.allowed_members("north")

        plan = self.root.plan_revocations([lost, admin.key()])
        self.assertEqual((plan.to_revoke, [one.why for one in plan.left_out]), ([lost], [BatchObstacle.ADMIN]))
        for sign in self.root.revoke_all, self.root.papers:
            with self.assertRaisesRegex(MeetsyncError, "nothing was signed"):
                sign([lost, admin.key()])
        self.assertEqual(self.root.explain(lost).standing, Standing.TRUSTED)
        self.assertEqual([len(self.root.revoke_all(plan.to_revoke)) for _ in range(2)], [1, 0])
        (paper,) = self.root.papers([on_paper])
        self.meet(admin, self.root)
        self.assertEqual(admin.allowed_members("north"), sorted([on_paper, kept]))
        admin.add_facts([fact.encoded for fact in read_paper(paper.paper)])
        self.assertEqual(admin.allowed_members("north"), [kept])

        (roster,) = admin.roster_history("north").rosters
        self.assertEqual((roster.state, roster.signer, roster.added), (RosterState.IN_FORCE, self.root.key(), sorted(keys)))


if __name__ == "__main__":
    unittest.main()
