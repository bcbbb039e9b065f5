"""An export has the revocations that its maker was told it has, or says how many it lacks."""

import unittest

from support import ProcessTest
from test_kept_in_repair import enroll
from test_passing_on import post


class Subkeys(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.desk = self.root.sponsor("desk").serve()

    def revoke_many(self, sponsor, count, **terms):
        keys = enroll(sponsor, count, **terms)
        post(sponsor, "revocation-batches", keys=keys)
        return keys

    def test_the_one_just_revoked_is_in_a_full_qr_code(self):
        self.revoke_many(self.root, 30)
        guest = self.desk.sponsor("guest", "--role", "subkey").key
        self.desk.meet(self.root)
        self.desk.ok("revoke", guest, "--yes")
        self.root.ok("import", self.desk.ok("export", "--urgent")["bundle"])
        self.assertEqual(self.root.standing(guest), "revoked")

    def test_many_push_out_no_members_and_the_rest_are_counted(self):
        lost = self.revoke_many(self.root, 3)
        self.desk.meet(self.root)
        self.revoke_many(self.desk, 300, role="subkey")
        self.assertLessEqual(set(lost), set(self.desk.ok("export", "--urgent")["revoked"]))
        in_file = self.desk.ok("export", "--urgent", self.home / "urgent")
        self.assertEqual(len(in_file["revoked"]) + in_file["left_out"], 303)


if __name__ == "__main__":
    unittest.main()
