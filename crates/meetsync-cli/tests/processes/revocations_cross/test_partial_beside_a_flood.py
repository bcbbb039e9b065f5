"""A partial device meets release 0.1.0, and each has hundreds of revocations that the other lacks."""

import json
import unittest

from test_kept_in_repair import enroll
from test_partial_devices import OLD_PROGRAM, OldDevice, WithPhone


@unittest.skipUnless(OLD_PROGRAM, "MEETSYNC_OLD is not set")
class WithTheEarlierRelease(WithPhone):
    def setUp(self):
        super().setUp()
        self.begin(OldDevice(self, "root"))
        self.phone.serve()
        self.revoked = []
        for name, holder in zip("ab", [self.phone, self.root], strict=True):
            admin, request = self.root.request(name)
            terms = ["--even-if-stale", "--yes", "--role", "admin", "--scope", f"west/{name}"]
            admin.ok("accept", self.root.ok("enroll", request, *terms)["welcome"])
            keys = enroll(admin.serve(), 600)
            self.hand_facts(admin, "enrolled", self.phone, self.root)
            facts = [admin.api("POST", "/v1/revocations-for-later", {"key": key})[1]["facts"][-1] for key in keys]
            admin.api("POST", "/v1/facts", {"facts": facts})
            self.hand_facts(admin, "revoked", holder)
            self.revoked += keys[::100]

    def hand_facts(self, admin, name, *takers):
        bundle = self.home / f"{name}-by-{admin.key[:8]}"
        admin.ok("export", bundle)
        for taker in takers:
            taker.ok("import", "--yes", bundle)

    def assert_all_cross(self, dialer, listener):
        """Each meeting draws anew the revocations that the earlier release is sent."""
        self.assertEqual({it.standing(key) for it in (dialer, listener) for key in self.revoked}, {"trusted", "revoked"})
        for _ in range(60):
            report = json.loads(dialer.run("--json", "meet", listener.address).stdout)
            self.assertEqual(report["outcome"], "refused")
        self.assertEqual({it.standing(key) for it in (dialer, listener) for key in self.revoked}, {"revoked"}, report)
        return report

    def test_one_that_dials(self):
        self.assert_all_cross(self.root, self.phone)

    def test_one_that_is_dialed_does_not_leave_the_phone_waiting(self):
        self.assertIn("only revocations were swapped", self.assert_all_cross(self.phone, self.root)["reason"])


if __name__ == "__main__":
    unittest.main()
