"""An honest admin who has revoked many keys over the years hands her one remaining tablet over."""

import unittest

from known_issues import known_issue
from test_handover_limits import Region, running, sign_as_shown
from test_kept_in_repair import enroll
from test_passing_on import post, revocations


class LongServingLeaver(Region):
    def assert_she_is_taken_over_after(self, revoked):
        post(self.dana, "facts", facts=revocations(self.dana, enroll(self.dana, revoked)))
        tablet = running(self.dana, "tablet")
        self.gather(tablet)
        self.consent(tablet)
        sign_as_shown(self.omar, "handover", "accept", self.dana.key)
        self.root.ok("revoke", self.dana.key, "--yes")
        self.omar.meet(self.root)
        self.assertEqual(self.root.standing(tablet.key), "trusted")

    def test_control_a_hundred(self):
        self.assert_she_is_taken_over_after(100)

    @known_issue(82, "as a stolen key would")
    def test_over_4096(self):
        self.assert_she_is_taken_over_after(4097)


if __name__ == "__main__":
    unittest.main()
