"""A snapshot's revocation, in a store whose disk does not let it take back what the second copy has."""

import resource
import shutil
import unittest

from support import ERROR, ProcessTest, comes_to_hold
from test_kept_in_repair import enroll, shrink_home
from test_passing_on import ALL_FAILS, limit_files, post, revocations


class HeldInTheLogAlone(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = root = self.founder().serve()
        self.tablet = tablet = root.sponsor("tablet")
        shrink_home(tablet)
        self.held, self.new, *_ = keys = enroll(root, 20)
        self.of_held, self.of_new, *of_others = revocations(root, keys)
        tablet.serve().meet(root)
        post(tablet, "facts", facts=of_others)
        tablet.stop()
        post(root, "facts", facts=[self.of_held])
        root.ok("snapshot", self.home / "stick")

        # With the second folder in place, `provision` would bring the two together itself.
        second, away = tablet.dir / "store.revocations", self.home / "away"
        shutil.rmtree(tablet.dir / "store")
        second.rename(away)
        tablet.ok("provision", self.home / "stick")
        shutil.rmtree(second)
        away.rename(second)
        limit = (ALL_FAILS, resource.RLIM_INFINITY)
        tablet.serve(log="off", restore_signals=False, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, limit))

    def test_it_is_acknowledged_only_once_it_outlasts_a_wipe(self):
        refused = self.tablet.run("add", "--hex", self.of_held)
        self.assertEqual(refused.returncode, ERROR, refused.stdout)
        self.tablet.stop()
        self.tablet.ok("add", "--hex", self.of_held)
        shutil.rmtree(self.tablet.dir / "store")
        self.assertEqual(self.tablet.standing(self.held), "revoked")

    def test_an_import_goes_on_to_a_new_revocation(self):
        post(self.root, "facts", facts=[self.of_new])
        for key in self.held, self.new:
            self.root.ok("export", "--urgent", "--key", key, self.home / key)
        self.tablet.run("import", "--yes", self.home / self.held, self.home / self.new)
        limit_files(self.tablet, resource.RLIM_INFINITY)
        self.assertTrue(comes_to_hold(lambda: self.tablet.standing(self.held) == "revoked"))
        self.assertEqual(self.tablet.standing(self.new), "revoked", "the second bundle was not read")


if __name__ == "__main__":
    unittest.main()
