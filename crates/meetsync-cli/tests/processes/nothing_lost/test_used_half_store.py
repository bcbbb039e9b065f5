"""Release 0.2.0 has gone on with a store whose provisioning was cut short, and has left its mark there."""

import unittest

from support import ProcessTest


class UsedHalfStore(ProcessTest):
    def test_what_it_has_acknowledged_outlasts_the_upgrade(self):
        root = self.founder()
        root.ok("roster", "sign", "north", root.key, "--even-if-stale", "--yes")
        (root.dir / "store/unfinished").touch()
        self.assertIn("north", root.run("list", "teams").stdout, "the roster is gone")


if __name__ == "__main__":
    unittest.main()
