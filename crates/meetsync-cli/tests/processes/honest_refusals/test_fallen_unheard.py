"""A device's sponsor is revoked before the device has heard that it was enrolled."""

import unittest

from known_issues import known_issue
from support import ProcessTest
from test_handover_limits import running


class FallenUnheard(ProcessTest):
    def assert_it_learns_that_it_is_cut_off(self, has_its_welcome):
        root = self.founder().serve()
        sam, ben = running(root, "sam", "--role", "admin"), running(root, "ben")
        request = ben.ok("rescue", sam.ok("invite")["invitation"], "--yes")["request"]
        welcome = sam.ok("enroll", request, "--role", "device", "--yes", "--even-if-stale")["welcome"]
        if has_its_welcome:
            ben.ok("accept", welcome)
        sam.meet(root)
        root.ok("revoke", sam.key, "--yes")
        self.assertEqual(root.standing(ben.key), "cut_off")
        ben.run("meet", root.address)
        self.assertEqual(ben.ok("status")["standing"], "cut_off", "it takes itself for not enrolled")

    def test_control_it_has_its_welcome(self):
        self.assert_it_learns_that_it_is_cut_off(has_its_welcome=True)

    @known_issue(756, "it takes itself for not enrolled")
    def test_it_has_none(self):
        self.assert_it_learns_that_it_is_cut_off(has_its_welcome=False)


if __name__ == "__main__":
    unittest.main()
