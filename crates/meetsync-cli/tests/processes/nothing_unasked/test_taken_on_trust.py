"""Commands and requests that sign or declare what their user has not seen, or cannot have meant."""

import shutil
import unittest

from one_secret import ask, replaced
from support import ProcessTest, comes_to_hold
from test_handover_limits import Region, running
from test_passing_on import post


class UnseenKeys(Region):
    def assert_no_puppet_outlasts_the_leaver(self, gives_the_code):
        self.consent(running(self.dana, "tablet"))
        seen = self.omar.ok("handover", "accept", self.dana.key, "--dry-run")["basis"]
        puppet = running(self.dana, "puppet")
        self.consent(puppet)
        self.omar.run("handover", "accept", self.dana.key, *(("--seen", seen) if gives_the_code else ("--yes",)))
        self.root.ok("revoke", self.dana.key, "--yes")
        self.omar.meet(self.root)
        self.assertEqual(self.root.standing(puppet.key), "cut_off", "a key that nobody saw was handed over")

    def test_control_a_handover_by_the_plans_code(self):
        self.assert_no_puppet_outlasts_the_leaver(gives_the_code=True)

    def test_a_handover_with_yes(self):
        self.assert_no_puppet_outlasts_the_leaver(gives_the_code=False)

    def test_a_second_sponsor_is_given_only_a_consent(self):
        tablet = running(self.omar, "tablet")
        self.gather(tablet)
        old = tablet.key
        self.root.ok("revoke", self.dana.key, "--yes")
        self.dana.ok("enroll", ask(tablet, self.dana), "--yes")
        tablet.meet(self.dana)
        consent = post(tablet, "consents", invitation=self.sam.ok("invite")["invitation"], owner_agrees=True, even_if_stale=True)
        post(self.sam, "enrollments", consent=consent, role="device", even_if_known=True)
        self.sam.meet(self.root)
        comes_to_hold(lambda: (tablet.meet(self.root), replaced(self.root))[1])
        self.assertEqual([self.root.standing(key) for key in (old, tablet.key)], ["trusted"] * 2)
        self.assertEqual(replaced(self.root), {old}, "no admin is shown the old key")

    def test_a_request_that_a_later_one_has_made_void(self):
        tablet, void = self.dana.request("tablet")
        given_up = tablet.key
        self.omar.ok("enroll", ask(tablet, self.omar), "--role", "device", "--yes")
        self.gather()
        self.dana.run("enroll", void, "--role", "device", "--yes")
        self.assertNotEqual(self.dana.standing(given_up), "trusted", "its secret is gone")


class DeclaredCurrent(ProcessTest):
    def assert_an_old_store_is_no_witness(self, is_declared):
        root = self.founder().serve()
        depot, thief = root.sponsor("depot"), root.sponsor("thief").key
        depot.meet(root)
        backup = shutil.copytree(depot.dir / "store", self.home / "backup")
        root.ok("revoke", thief, "--yes")
        depot.meet(root)
        shutil.rmtree(depot.dir / "store")
        backup.rename(depot.dir / "store")
        self.assertFalse(depot.serve().ok("status")["caught_up"])
        if is_declared:
            depot.run("declare-current", "--yes")
        self.assertFalse(depot.ok("status")["confirmed"], "it knows that it was put back")

    def test_control_a_store_that_was_put_back(self):
        self.assert_an_old_store_is_no_witness(is_declared=False)

    def test_it_is_declared_current(self):
        self.assert_an_old_store_is_no_witness(is_declared=True)


if __name__ == "__main__":
    unittest.main()
