"""The list of awaited facts is all that keeps some revoked keys from a yes, so a failure to read it is not an empty list."""

import unittest

from support import ERROR, ProcessTest


class UnreadList(ProcessTest):
    def test_the_start_fails_while_it_cannot_be_opened(self):
        root = self.founder()
        awaited = root.dir / "store/awaited"
        awaited.symlink_to(awaited)
        refusal = root.run("status")
        self.assertEqual(refusal.returncode, ERROR)
        self.assertIn("store/awaited", refusal.stderr)
        awaited.unlink()
        self.assertTrue(root.ok("status")["caught_up"])


if __name__ == "__main__":
    unittest.main()
