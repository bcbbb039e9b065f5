"""What `handover status` does not wait for, and what `handover accept` still copies or leaves out unseen."""

import os
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import NO, YES, comes_to_hold
from test_bundles import enroll_and_revoke
from test_handover_limits import TEAM, Region, brought_back, meet_all, running


class Status(Region):
    def assert_a_removal_from_below_lasts(self, has_heard):
        alma = self.admin(self.dana, "alma", TEAM)
        self.sam.ok("roster", "sign", TEAM, self.dropped, self.member)
        self.gather(self.sam, alma)
        alma.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.sam, alma)
        self.omar.ok("roster", "add", TEAM, self.spare[0])
        self.sam.ok("roster", "add", TEAM, self.spare[1])  # out of range
        self.consent(alma)
        self.accept()
        meet_all(self.root, self.omar)
        if has_heard or self.root.run("handover", "status", self.dana.key).returncode != YES:

            def has_copied():
                meet_all(self.root, self.omar, alma)
                ids = self.root.api("GET", "/v1/arrivals?after=0")[1]["ids"]
                facts = [self.root.api("GET", f"/v1/facts/{one}")[1] for one in ids]
                return sum(fact["body"].get("version") == 2 for fact in facts) == 2

            self.assertTrue(comes_to_hold(has_copied, 15))
        self.revoke_the_leaver()
        self.assert_denied(self.dropped)

    def test_a_removal_by_an_admin_below_who_has_not_heard(self):
        self.assert_a_removal_from_below_lasts(has_heard=False)

    def test_control_she_has_signed_her_copies(self):
        self.assert_a_removal_from_below_lasts(has_heard=True)

    def assert_it_ends_after_a_withdrawn_roster(self, version):
        self.sam.ok("roster", "sign", TEAM, self.member)
        self.gather(self.sam)
        for members in self.dropped, "--empty":  # the conflict takes the first out of force
            self.dana.ok("roster", "sign", TEAM, members, "--version", version, "--yes")
        for _ in range(2):
            self.gather(self.sam)
            self.accept()
        self.gather(self.sam)
        self.assertEqual(self.root.run("handover", "status", self.dana.key).returncode, YES, "it is never complete")

    def test_a_last_version_that_the_leaver_has_put_in_conflict(self):
        self.assert_it_ends_after_a_withdrawn_roster(version=2**64 - 1)

    def test_control_a_lower_version(self):
        self.assert_it_ends_after_a_withdrawn_roster(version=2**63)


class OnlyTheLatest(Region):
    def assert_her_removal_lasts(self, has_copied):
        alma = self.admin(self.dana, "alma", TEAM)
        self.sam.ok("roster", "sign", TEAM, self.dropped, self.member)
        self.gather(self.sam, alma)
        alma.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.sam, alma)
        self.consent(alma)
        alma.stop()
        self.accept()
        self.omar.ok("export", self.home / "news")
        if has_copied:
            self.gather(alma.serve())
        alma.ok("import", self.home / "news")
        alma.ok("roster", "add", TEAM, self.spare[0], "--even-if-stale")
        alma.ok("export", self.home / "back")
        self.root.ok("import", self.home / "back")
        self.sam.ok("roster", "add", TEAM, self.spare[1])  # out of range
        meet_all(self.root, self.omar)
        if not has_copied and self.root.run("handover", "status", self.dana.key).returncode:
            self.gather(alma.serve())  # it waits for her, as it should
        self.revoke_the_leaver(*[alma] * (alma.daemon.poll() is None))
        self.assert_denied(self.dropped)

    def test_she_hears_by_a_bundle_and_signs_while_stale(self):
        self.assert_her_removal_lasts(has_copied=False)

    def test_control_she_has_met_someone(self):
        self.assert_her_removal_lasts(has_copied=True)


class Deputy(Region):
    def assert_it_ends(self, has_signed):
        root, dana = self.root, self.dana
        pia, tablet = self.admin(dana, "pia", "north"), running(dana, "tablet")
        self.gather(pia)
        (pia if has_signed else dana).ok("roster", "sign", TEAM, self.member)
        self.gather(pia)
        dana.ok("roster", "add", TEAM, self.spare[0])
        request = pia.ok("join", root.ok("invite")["invitation"], "--keep-key", "--yes")["request"]
        root.ok("enroll", request, "--role", "admin", "--scope", "north", "--yes", "--even-if-known")
        self.gather(pia, tablet)
        tablet.ok("handover", "consent", pia.ok("invite")["invitation"], "--yes")
        self.gather(pia, tablet)
        for _ in range(2):
            accepting = pia.asking("handover", "accept", dana.key)
            if accepting.wait_for("Go on?"):
                accepting.answer("y")
            self.assertEqual(accepting.exit(), YES, accepting.said)
            self.gather(pia, tablet)
        if has_signed:
            status = root.run("handover", "status", dana.key)
            self.assertEqual(status.returncode, NO, "her roster has no copy")
            self.assertIn("the admin who enrolled it from above", status.stdout, "it names no cure that works")
            pia.ok("handover", "consent", root.ok("invite")["invitation"], "--yes")

        def is_complete():
            self.gather(pia, tablet)
            return root.run("handover", "status", dana.key).returncode == YES

        self.assertTrue(comes_to_hold(is_complete), "it is never complete")

    def test_a_deputy_who_once_signed_a_roster(self):
        self.assert_it_ends(has_signed=True)

    def test_control_she_has_signed_none(self):
        self.assert_it_ends(has_signed=False)


class Thief(Region):
    def accept_unseen_and_revoke(self):
        self.gather()
        self.omar.run("handover", "accept", self.dana.key, "--yes")
        meet_all(self.root, self.omar)
        self.root.ok("revoke", self.dana.key, "--yes")

    def assert_a_removal_outlasts_the_thief(self, *members):
        self.sam.ok("roster", "sign", TEAM, self.dropped, self.member)
        self.sam.ok("roster", "remove", TEAM, self.dropped)
        self.gather(self.sam)
        self.dana.ok("roster", "sign", TEAM, *members, "--version", 2, "--yes")
        self.accept_unseen_and_revoke()
        self.assert_denied(self.dropped)

    def test_an_empty_list_in_conflict_with_a_removal(self):
        self.assert_a_removal_outlasts_the_thief("--empty")

    def test_control_a_list_that_adds_a_key(self):
        self.assert_a_removal_outlasts_the_thief(self.spare[0])

    def assert_its_member_stays_out(self, accepts_between):
        self.sam.ok("roster", "sign", TEAM, self.member, "--version", 2)
        self.gather(self.sam)
        self.dana.ok("roster", "sign", TEAM, self.dropped, "--version", 1, "--yes")
        self.gather()
        if accepts_between:
            self.omar.run("handover", "accept", self.dana.key, "--yes")
        self.dana.ok("roster", "sign", TEAM, "--empty", "--version", 2, "--yes")
        self.accept_unseen_and_revoke()
        self.assert_denied(self.dropped)

    def test_a_low_version_and_its_conflict_in_two_accepts(self):
        self.assert_its_member_stays_out(accepts_between=True)

    def test_control_in_one_accept(self):
        self.assert_its_member_stays_out(accepts_between=False)

    def test_a_low_version_and_an_honest_conflict_long_after(self):
        self.sam.ok("roster", "sign", TEAM, self.member, "--version", 2)
        self.gather(self.sam)
        self.dana.ok("roster", "sign", TEAM, self.dropped, "--version", 1, "--yes")
        self.accept_unseen_and_revoke()
        self.root.ok("roster", "sign", TEAM, self.spare[0], "--version", 2, "--yes")
        self.assert_denied(self.dropped)


class Words(Region):
    def assert_only_the_slip_is_flagged(self, together):
        chosen, slipped = self.dropped, self.spare[0]
        self.sam.ok("roster", "sign", TEAM, self.member, chosen, slipped)
        self.sam.ok("roster", "remove", TEAM, chosen, slipped)
        self.gather(self.sam)
        for keys in [(chosen, slipped)] if together else [(chosen,), (slipped,)]:
            self.dana.ok("roster", "add", TEAM, *keys, "--yes")
        self.gather(self.sam)
        self.sam.ok("roster", "remove", TEAM, slipped)
        for key in self.spare[1:]:  # out of range
            self.dana.ok("roster", "add", TEAM, key)
        self.gather(self.sam)
        self.assertEqual(brought_back(self.root), [slipped])
        self.accept()
        self.revoke_the_leaver(self.sam)
        self.assertEqual(brought_back(self.root), [slipped], "a member who was put back knowingly is flagged")

    def test_two_members_put_back_at_once(self):
        self.assert_only_the_slip_is_flagged(together=True)

    def test_control_one_at_a_time(self):
        self.assert_only_the_slip_is_flagged(together=False)


class StolenTablet(Region):
    def sign_as_a_tablet(self, words):
        """Gives the root a fact of kind 8 for each, by a new device of its own. Returns that device's key."""
        network, secret = bytes.fromhex(self.root.ok("status")["network"]), Ed25519PrivateKey.generate()
        key = secret.public_key().public_bytes_raw()
        signature = secret.sign(b"meetsync\2" + network + b"\1" + key + bytes.fromhex(self.root.key) + b"\0")
        consent = {"key": key.hex(), "guardians": {"keys": [], "quorum": 0}, "signature": signature.hex()}
        via = bytes.fromhex(self.root.api("POST", "/v1/enrollments", {"consent": consent, "role": "device"})[1]["id"])
        facts = [b"\3\10" + network[:4] + b"\1" + key + via + bytes(4) + len(word).to_bytes(2) + word for word in words]
        facts = [(fact + secret.sign(b"meetsync\1" + network + fact)).hex() for fact in facts]
        results = self.root.api("POST", "/v1/facts", {"facts": facts})[1]["results"]
        self.assertEqual({one["result"] for one in results}, {"stored"})
        return key.hex()

    def assert_the_new_key_is_named(self, false_words):
        enroll_and_revoke(self.omar, 60)
        tablet = self.root.sponsor("tablet")
        self.gather()
        old = tablet.key
        self.omar.ok("enroll", tablet.ok("join", self.omar.ok("invite")["invitation"], "--yes", "--give-up-key")["request"], "--yes")
        self.gather()
        named = bytes.fromhex(old) + bytes(65)
        self.root.ok("revoke", self.sign_as_a_tablet(os.urandom(32) + 5 * named for _ in range(false_words)), "--yes")
        later = self.root.ok("revoke", old, "--yes")["later_keys"]
        self.assertEqual(self.root.standing(tablet.key), "trusted")
        self.assertEqual(later["keys"], [tablet.key], "the new key is not named")

    def test_false_words_by_a_mere_device(self):
        self.assert_the_new_key_is_named(false_words=52)

    def test_control_one_word_fewer(self):
        self.assert_the_new_key_is_named(false_words=51)


if __name__ == "__main__":
    unittest.main()
