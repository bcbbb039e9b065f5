"""Old revocations of subkeys, which everyone holds, come to a tablet under repair before a new one. Nobody cheats."""

import unittest

from support import comes_to_hold
from test_passing_on import PassingOn, in_home, post, revocations, yeses
from test_kept_in_repair import enroll
from test_under_repair import enroll_subkey


class OldSubkeysInRepair(PassingOn):
    def assert_it_is_stored_and_passed_on(self, subkeys):
        self.set_up(lost=41, junk=0)
        *old, new = revocations(self.root, self.lost)
        old += revocations(self.root, [enroll_subkey(self.root) for _ in range(subkeys)])
        post(self.root, "facts", facts=old)
        third = self.thief
        for device in self.carrier, self.tablet, third:
            device.meet(self.root)

        obstacle = self.damage(self.tablet)
        post(self.carrier, "meetings", address=self.tablet.address)
        self.assertTrue(comes_to_hold(lambda: in_home(self.tablet, old[:40])))
        # Five later ones keep it out of the announcement.
        later = revocations(self.root, enroll(self.root, 5))
        self.carrier.meet(self.root)
        for facts in [new], later:
            post(self.carrier, "facts", facts=facts)
        for _ in range(3):
            post(self.carrier, "meetings", address=self.tablet.address)
        comes_to_hold(lambda: in_home(self.tablet, [new]), seconds=3)
        self.tablet.stop()
        obstacle.rmdir()
        self.tablet.serve(log="off")
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        for peer in self.root, third, self.root, third:
            self.tablet.run("meet", peer.address)
        said = self.tablet.api("GET", f"/v1/trusted?key={self.lost[-1]}")[1]
        self.assertEqual(yeses(third, self.lost), 0, f"the tablet did not pass it on, and says {said}")
        self.assertEqual(said.get("answer"), "untrusted")

    def test_control_no_subkeys(self):
        self.assert_it_is_stored_and_passed_on(subkeys=0)

    def test_224_old_revocations_of_subkeys(self):
        self.assert_it_is_stored_and_passed_on(subkeys=224)


if __name__ == "__main__":
    unittest.main()
