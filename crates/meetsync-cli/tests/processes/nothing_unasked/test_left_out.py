"""A key that a person leaves out of a handover stays behind, and no secret is erased without a question."""

import unittest

from test_handover_limits import TEAM, Region, running, sign_as_shown


class LeftOut(Region):
    def test_except_is_refused_for_a_key_that_its_sponsor_would_bring_along(self):
        ivo = self.admin(self.dana, "ivo", TEAM)
        odd, waiting = ivo.sponsor("odd").key, self.dana.sponsor("waiting").key
        self.gather(ivo)
        self.consent(ivo)
        accept = "handover", "accept", self.dana.key
        self.assertIn("cannot leave out", self.omar.run(*accept, "--yes", "--except", odd).stderr)
        self.assertEqual(sign_as_shown(self.omar, *accept, "--except", odd, "--except", ivo.key)["keys"], [])
        self.assertEqual(sign_as_shown(self.omar, *accept, "--except", waiting)["keys"], [ivo.key])
        for too_late in odd, ivo.key:
            self.assertIn("cannot leave out", self.omar.run(*accept, "--yes", "--except", too_late).stderr)

    def test_a_key_that_the_leaver_once_took_over_can_be_left_out(self):
        ivo = self.admin(self.dana, "ivo", TEAM)
        tablet = running(ivo, "tablet")
        self.gather(ivo, tablet)
        tablet.ok("handover", "consent", self.dana.ok("invite")["invitation"], "--yes")
        self.gather(tablet)
        sign_as_shown(self.dana, "handover", "accept", ivo.key)
        self.dana.ok("revoke", ivo.key, "--yes")
        tablet.run("meet", self.dana.address)  # It hears of the revocation before its new chain.
        self.gather(tablet)
        self.consent(tablet)
        accept = "handover", "accept", self.dana.key
        self.assertEqual(sign_as_shown(self.omar, *accept, "--except", tablet.key)["keys"], [])
        self.assertEqual(sign_as_shown(self.omar, *accept)["keys"], [tablet.key])

    def test_except_says_that_it_is_too_late_also_if_the_terms_have_changed(self):
        tablet = running(self.dana, "tablet")
        self.gather(tablet)
        self.consent(tablet)
        accept = "handover", "accept", self.dana.key
        sign_as_shown(self.omar, *accept)
        self.dana.ok("allowance", "raise", tablet.key, 20)
        self.gather()
        self.assertIn("handed over already", self.omar.run(*accept, "--yes", "--except", tablet.key).stderr)

    def test_a_second_join_asks_since_the_key_may_be_a_guardians(self):
        ana, _ = self.dana.request("ana")
        named, join = ana.key, ("join", self.omar.ok("invite")["invitation"])
        self.assertIn("guardian", ana.run(*join).stderr)
        self.assertEqual(ana.key, named)
        self.assertNotEqual(ana.ok(*join, "--yes")["key"], named)


if __name__ == "__main__":
    unittest.main()
