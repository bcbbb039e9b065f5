"""A rescue keeps the place of a member who was added in a conflict that is long settled."""

import unittest

from support import YES, ProcessTest
from test_handover_limits import TEAM, meet_all, running


class RescueAfterAConflict(ProcessTest):
    def assert_she_keeps_her_place(self, in_conflict):
        root = self.founder().serve()
        sam, alma = (running(root, name, "--role", "admin", "--scope", TEAM) for name in ("sam", "alma"))
        ana = running(alma, "ana", "--role", "device", "--scope", TEAM)
        sam.ok("roster", "sign", TEAM, sam.key)
        meet_all(root, sam, alma)
        alma.ok("roster", "add", TEAM, ana.key)
        if not in_conflict:
            meet_all(root, sam, alma)
        sam.ok("roster", "add", TEAM, root.key)
        meet_all(root, sam, alma)
        sam.ok("roster", "sign", TEAM, sam.key, root.key, ana.key, "--version", 4, "--yes")
        meet_all(root, sam, alma)
        root.ok("revoke", alma.key, "--yes")
        meet_all(root, sam)
        said = sam.run("enroll", ana.ok("rescue", sam.ok("invite")["invitation"], "--yes")["request"], "--yes").stderr
        sam.meet(root)
        self.assertEqual(sam.run("check", ana.key, "--team", TEAM).returncode, YES, said)

    def test_two_admins_added_members_at_once(self):
        self.assert_she_keeps_her_place(in_conflict=True)

    def test_control_one_after_the_other(self):
        self.assert_she_keeps_her_place(in_conflict=False)


if __name__ == "__main__":
    unittest.main()
