"""A second rescue must not put a device back in the team from which its first new key was removed."""

import itertools
import unittest

from one_secret import assert_it_can_go_on
from support import NO, YES, ProcessTest

TEAM = "north/t"


def meet_all(*devices):
    for _ in range(2):
        for one, other in itertools.combinations(devices, 2):
            one.meet(other)


def running(sponsor, name, role, scope=TEAM):
    device = sponsor.sponsor(name, "--role", role, "--scope", scope).serve()
    device.meet(sponsor)
    return device


class RescuedTwice(ProcessTest):
    def assert_it_stays_out(self, has_heard):
        root = self.founder().serve()
        sam, alma = running(root, "sam", "admin"), running(root, "alma", "admin")
        ben = running(alma, "ben", "device")
        alma.ok("roster", "sign", TEAM, sam.key, ben.key, "--even-if-stale")
        meet_all(root, sam, alma, ben)
        root.ok("revoke", alma.key, "--yes")
        meet_all(root, sam)

        first = ben.ok("rescue", sam.ok("invite")["invitation"], "--yes")
        sam.ok("enroll", first["request"], "--yes")
        if has_heard:
            ben.meet(sam)
        sam.meet(root)
        sam.ok("roster", "remove", TEAM, first["key"])

        # Any other invitation or guardians make a further key.
        second = ben.ok("rescue", sam.ok("invite", "--guardian", root.key)["invitation"], "--yes")
        said = sam.run("enroll", second["request"], "--yes")
        self.assertEqual(said.returncode, YES, said.stderr)
        sam.meet(root)
        self.assertEqual(sam.run("check", second["key"], "--team", TEAM).returncode, NO, said.stderr)

    def test_a_second_rescue_before_it_has_heard_of_the_first(self):
        self.assert_it_stays_out(False)

    def test_a_second_rescue_after_it_has_heard(self):
        self.assert_it_stays_out(True)


class RescuedInVain(ProcessTest):
    def test_a_device_whose_new_chain_fell_before_it_heard(self):
        root = self.founder().serve()
        sam, ben = running(root, "sam", "admin"), running(root, "ben", "device")
        old, asked = ben.key, ben.ok("rescue", sam.ok("invite")["invitation"], "--yes")
        sam.ok("enroll", asked["request"], "--role", "device", "--yes", "--even-if-stale")
        sam.meet(root)
        root.ok("revoke", sam.key, "--yes")
        self.assertEqual(root.standing(asked["key"]), "cut_off")
        ben.run("meet", root.address)
        self.assertIn("`meetsync rescue`", ben.run("status").stdout, "it is not told")
        assert_it_can_go_on(ben, root, old)


class RescuedAndRevoked(ProcessTest):
    def assert_it_stays_out(self, role, is_revoked):
        root = self.founder().serve()
        sam, alma = running(root, "sam", "admin"), running(root, "alma", "admin")
        ben = running(alma, "ben", role)
        alma.ok("roster", "sign", TEAM, sam.key, ben.key, "--even-if-stale")
        meet_all(root, sam, alma, ben)
        root.ok("revoke", alma.key, "--yes")
        meet_all(root, sam)
        terms = "--yes", "--role", role, "--scope", TEAM
        first = ben.ok("rescue", sam.ok("invite")["invitation"], "--yes", "--give-up-key")
        sam.ok("enroll", first["request"], *terms)
        sam.meet(root)
        sam.ok("roster", "remove", TEAM, first["key"])
        if is_revoked:
            sam.ok("revoke", first["key"], "--yes")
        sam.meet(root)
        second = ben.ok("rescue", sam.ok("invite", "--guardian", root.key)["invitation"], "--yes")
        said = sam.run("enroll", second["request"], *terms)
        sam.meet(root)
        self.assertEqual(sam.run("check", second["key"], "--team", TEAM).returncode, NO, f"it is back: {said.stderr}")

    def test_an_admin_whose_new_key_was_also_revoked(self):
        self.assert_it_stays_out("admin", is_revoked=True)

    def test_control_it_was_only_removed(self):
        self.assert_it_stays_out("admin", is_revoked=False)

    def test_control_a_device(self):
        self.assert_it_stays_out("device", is_revoked=True)


if __name__ == "__main__":
    unittest.main()
