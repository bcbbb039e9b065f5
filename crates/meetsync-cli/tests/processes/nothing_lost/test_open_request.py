"""A request that release `867e3b94` made is still open when both sides are upgraded.

`earlier-request.tar.gz` has the two folders without their stores, and the root's facts. Their keys were made for these
tests. The tablet was enrolled, asked for a second key, which was granted unknown to it, and then for a third.
"""

import tarfile
import unittest
from pathlib import Path

from one_secret import ask, replaced, secrets
from support import ProcessTest


class OpenRequest(ProcessTest):
    def setUp(self):
        super().setUp()
        with tarfile.open(Path(__file__).parent.with_name("earlier-request.tar.gz")) as folders:
            for member in folders:
                (file := self.home / member.name).parent.mkdir(exist_ok=True)
                file.touch(0o600)
                file.write_bytes(folders.extractfile(member).read())
        self.root, self.tablet = self.device("root"), self.device("tablet")
        self.root.ok("import", self.home / "facts")
        self.request = (self.tablet.dir / "request").read_text()
        self.earlier = {old["key"] for old in self.tablet.ok("status")["leftover_secrets"]}
        self.assertEqual(len(self.earlier), 2)

    def test_it_is_shown_again_and_enrolled_with_both_earlier_keys(self):
        self.assertEqual(self.tablet.ok("join", self.root.ok("invite")["invitation"])["key"], self.tablet.key)
        self.tablet.ok("accept", self.root.ok("enroll", self.request, "--even-if-stale", "--yes")["welcome"])
        self.assertEqual((replaced(self.root), len(secrets(self.tablet))), (self.earlier, 3))
        self.root.ok("revoke", "tablet", "--yes")
        self.assertEqual({self.root.standing(key) for key in (*self.earlier, self.tablet.key)}, {"revoked"})

    def test_the_next_request_still_names_the_key_that_was_in_use(self):
        other = self.root.sponsor("other", "--role", "admin")
        ask(self.tablet, other)
        self.root.ok("enroll", ask(self.tablet, self.root), "--even-if-stale", "--yes")
        paper = self.root.ok("revoke", self.tablet.key, "--for-later", "--yes")
        self.assertLessEqual(self.earlier, {*paper["earlier_keys"], *paper["later_keys"]["keys"]})


if __name__ == "__main__":
    unittest.main()
