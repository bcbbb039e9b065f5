"""What `revoke-all` says of a sheet with a long note, and of facts that change twice."""

import unittest

from support import ERROR, YES
from test_open_questions import CHANGED, answer_and_wait
from test_revoke_all import SIGN, Crate


class Accounts(Crate):
    def test_a_note_of_two_lines_after_the_sponsor(self):
        sheet = self.sheet(f'key,sponsor,note\n{self.keys[0]},{self.admin.key},"Lost.\nSee the report."\n')
        self.admin.ok("revoke-all", sheet, "--yes")
        self.assertEqual(self.revoked(), {self.keys[0]})

    def test_a_key_that_stray_quotes_may_have_moved_there(self):
        sheet = self.sheet(f'label,key,note,sponsor\nAna,{self.keys[0]},"\n",{self.keys[1]}\n')
        done = self.admin.run("revoke-all", sheet, "--yes")
        self.assertEqual(done.returncode, ERROR)
        self.assertIn("take the line break or the stray quotes out", done.stderr)

    def test_a_new_key_that_comes_with_the_second_change(self):
        self.admin.meet(self.root.serve())
        asking = self.admin.serve().asking("revoke-all", self.of(*self.keys))
        self.assertTrue(asking.wait_for("[y/N]"))
        self.admin.ok("revoke", self.keys[0], "--yes")
        self.assertTrue(answer_and_wait(asking, CHANGED), asking.said)
        self.admin.ok("revoke", self.keys[1], "--yes")
        moved = self.tablets[2]
        self.root.ok("enroll", moved.ok("join", self.root.ok("invite")["invitation"], "--yes")["request"], *SIGN)
        self.admin.meet(self.root)
        asking.answer("y")
        result = asking.process.stdout.read()
        self.assertEqual(asking.exit(), YES)
        self.assertIn("CHANGED AGAIN", asking.said)
        self.assertIn("NEW KEY", result)
        self.assertIn(moved.key[:8], result)
        self.assertEqual(self.revoked(), set(self.keys))


if __name__ == "__main__":
    unittest.main()
