"""A late copy must leave out no version, or another admin's roster of that one, which undoes a removal, comes into force."""

import unittest

from support import NO, YES, comes_to_hold
from test_handover_limits import TEAM, Region, meet_all, sign_as_shown


class VersionLeftOut(Region):
    def assert_her_removal_lasts(self, pia_edits):
        alma, pia = self.admin(self.dana, "alma", TEAM), self.admin(self.root, "pia", TEAM)
        passing, almas, sams = self.spare
        self.sam.ok("roster", "sign", TEAM, self.member, self.dropped)
        self.gather(self.sam, alma, pia)
        alma.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.sam, alma, pia)
        alma.ok("roster", "add", TEAM, passing)  # version 3, which pia does not get before it falls
        self.consent(alma)
        self.accept()
        self.dana.ok("roster", "remove", TEAM, passing)
        for admin in alma, self.sam:
            admin.meet(self.dana)
        alma.ok("roster", "add", TEAM, almas)
        self.sam.ok("roster", "add", TEAM, sams)  # out of range
        self.omar.meet(self.root)
        self.root.ok("revoke", self.dana.key, "--yes")
        meet_all(self.root, self.omar, pia)
        if pia_edits:
            pia.ok("roster", "add", TEAM, pia.key)  # her version 3, made from version 1
        meet_all(self.root, self.omar, alma)
        sign_as_shown(alma, "handover", "recover")

        def is_copied():
            meet_all(self.root, self.omar, alma)
            return self.root.run("check", almas, "--team", TEAM).returncode == YES

        self.assertTrue(comes_to_hold(is_copied))
        meet_all(self.root, self.omar, self.sam, pia)
        self.assertEqual(self.root.run("check", self.dropped, "--team", TEAM).returncode, NO, "a dropped member is allowed")

    def test_another_admin_signs_the_version_that_is_left_out(self):
        self.assert_her_removal_lasts(pia_edits=True)

    def test_control_she_signs_nothing(self):
        self.assert_her_removal_lasts(pia_edits=False)


if __name__ == "__main__":
    unittest.main()
