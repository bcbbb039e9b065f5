"""After a teammate has been rescued, a rescue puts back a member whom the fallen admin had removed."""

import unittest

from support import NO, YES, ProcessTest
from test_handover_limits import TEAM, meet_all, running


class RescueInEitherOrder(ProcessTest):
    def assert_ben_stays_out(self, is_ana_first):
        root = self.founder().serve()
        sam, alma = (running(root, name, "--role", "admin", "--scope", TEAM) for name in ("sam", "alma"))
        ana, ben = (running(alma, name, "--role", "device", "--scope", TEAM) for name in ("ana", "ben"))
        meet_all(root, sam, alma, ana, ben)
        sam.ok("roster", "sign", TEAM, sam.key, ana.key, ben.key)
        meet_all(root, sam, alma)
        alma.ok("roster", "remove", TEAM, ben.key)
        meet_all(root, sam, alma, ana, ben)
        root.ok("revoke", alma.key, "--yes")
        meet_all(root, sam)

        said = {}
        for device in (ana, ben) if is_ana_first else (ben, ana):
            asked = device.ok("rescue", sam.ok("invite")["invitation"], "--yes")
            said[device] = sam.run("enroll", asked["request"], "--yes").stderr
            sam.meet(root)
        self.assertEqual(sam.run("check", ana.key, "--team", TEAM).returncode, YES)
        self.assertEqual(sam.run("check", ben.key, "--team", TEAM).returncode, NO, said[ben])

    def test_after_a_teammate(self):
        self.assert_ben_stays_out(True)

    def test_control_before_her(self):
        self.assert_ben_stays_out(False)


if __name__ == "__main__":
    unittest.main()
