"""The default quorum is valid for every number of roots or guardians that is."""

import unittest

from support import ProcessTest


class DefaultQuorum(ProcessTest):
    def test_the_most_roots_and_the_most_guardians(self):
        keys = [self.device(f"other-{n}").key for n in range(16)]
        root = self.device("root")
        root.ok("found", *(word for key in keys for word in ("--root", key)))
        invitation = root.ok("invite", *(word for key in keys for word in ("--guardian", key)))["invitation"]
        request = self.device("tablet").ok("join", invitation, "--yes")
        self.assertEqual(request["consent"]["guardians"]["quorum"], 8)


if __name__ == "__main__":
    unittest.main()
