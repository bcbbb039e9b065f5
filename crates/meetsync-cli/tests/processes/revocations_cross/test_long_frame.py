"""A tablet that cannot read its store dials a carrier, on a link that carries 16,000 bytes."""

import unittest

from support import comes_to_hold
from test_junk_ahead import meet_briefly
from test_passing_on import ALL_FAILS, LOG_FAILS, PassingOn, in_home, limit_files, post, revocations, yeses


class OneLongFrame(PassingOn):
    def assert_it_crosses(self, old, tablet_dials, is_stored=False, limit=LOG_FAILS):
        self.set_up(lost=old + 20, junk=0, others=3000)
        facts, count = revocations(self.root, self.lost), 20 if is_stored else 1
        for device in self.root, self.tablet, self.carrier:
            post(device, "facts", facts=facts[20:])
        self.carrier.stop()
        self.carrier.serve(log="off", restore_signals=False)
        limit_files(self.carrier, None if is_stored else limit)
        self.carrier.api("POST", "/v1/facts", {"facts": facts[:count]})

        obstacle = self.damage(self.tablet)
        for _ in range(3):
            meet_briefly(*((self.tablet, self.carrier) if tablet_dials else (self.carrier, self.tablet)))
        comes_to_hold(lambda: in_home(self.tablet, facts[:count]), seconds=5)
        self.tablet.stop()
        obstacle.rmdir()
        self.tablet.serve(log="off")
        self.assertTrue(comes_to_hold(lambda: self.tablet.api("GET", "/v1/status")[0] == 200))
        for _ in range(2):
            self.tablet.run("meet", self.root.address)
        self.assertEqual(yeses(self.tablet, [self.root.key]), 1)
        self.assertEqual(yeses(self.tablet, self.lost[:count]), 0, "the first that were sent stayed behind")

    def test_control_the_carrier_dials(self):
        self.assert_it_crosses(old=224, tablet_dials=False)

    def test_control_the_carrier_dials_with_stored_ones(self):
        self.assert_it_crosses(old=224, tablet_dials=False, is_stored=True)

    def test_control_few_old_revocations(self):
        self.assert_it_crosses(old=20, tablet_dials=True)

    def test_one_from_the_home_crosses_if_the_tablet_dials(self):
        self.assert_it_crosses(old=224, tablet_dials=True)

    def test_and_one_that_no_write_took(self):
        self.assert_it_crosses(old=224, tablet_dials=True, limit=ALL_FAILS)

    def test_the_latest_stored_ones_cross_if_the_tablet_dials(self):
        self.assert_it_crosses(old=224, tablet_dials=True, is_stored=True)


if __name__ == "__main__":
    unittest.main()
