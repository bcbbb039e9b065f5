"""Neither haste nor a bystander undoes a removal, ends an admin's key or hides an earlier key, without a person being shown."""

import base64
import unittest
import zlib

from one_secret import put_aside, replaced, secrets
from support import ERROR, YES, comes_to_hold
from test_handover_limits import TEAM, Region, brought_back, running, sign_as_shown


class UndoneRemovals(Region):
    def assert_flagged(self, key):
        self.gather(self.sam)
        self.assertEqual(self.root.run("check", key, "--team", TEAM).returncode, YES)
        self.assertEqual([brought_back(device) for device in (self.root, self.sam)], [[key], [key]])
        self.sam.ok("roster", "add", TEAM, key)
        self.assertEqual(self.sam.ok("status")["conflicts"], [])

    def dana_drops_a_member(self):
        self.sam.ok("roster", "sign", TEAM, self.member, self.dropped)
        self.gather(self.sam)
        self.dana.ok("roster", "remove", TEAM, self.dropped)

    def test_by_a_repeated_command(self):
        self.dana_drops_a_member()
        for _ in range(2):
            self.sam.ok("roster", "add", TEAM, self.dropped, self.spare[0], "--yes")
        self.assert_flagged(self.dropped)

    def test_by_a_whole_list_from_before(self):
        self.dana_drops_a_member()
        self.gather(self.sam)
        self.sam.ok("roster", "sign", TEAM, self.member, self.dropped, self.spare[0], "--yes")
        self.assert_flagged(self.dropped)

    def test_by_a_list_that_has_the_devices_earlier_key(self):
        tablet = self.dana.sponsor("tablet")
        old = tablet.key
        tablet.meet(self.dana)
        self.sam.ok("roster", "sign", TEAM, self.member, old)
        self.gather(self.sam)
        request = tablet.ok("join", self.omar.ok("invite")["invitation"], "--yes")["request"]
        self.omar.ok("enroll", request, "--team", TEAM, "--yes")
        self.omar.ok("roster", "remove", TEAM, tablet.key)
        for key in self.spare:
            self.sam.ok("roster", "add", TEAM, key)
        self.assert_flagged(old)

    def test_none_is_flagged_for_a_key_that_was_swapped_by_hand(self):
        tablet = self.dana.sponsor("tablet", "--team", TEAM, "--new-team")
        first = tablet.key

        def move(*options):
            tablet.meet(self.dana)
            request = tablet.ok("join", self.dana.ok("invite")["invitation"], "--yes")["request"]
            self.dana.ok("enroll", request, "--yes", *options)

        move("--no-team")
        self.dana.ok("roster", "add", TEAM, tablet.key)
        self.dana.ok("roster", "remove", TEAM, first)
        move("--team", TEAM)
        self.assertEqual(brought_back(self.dana), [])


class UndoneAdditions(Region):
    def test_one_that_was_repeated_is_flagged_when_the_first_falls(self):
        self.root.ok("roster", "sign", TEAM, self.dropped)
        self.gather(self.sam)
        self.dana.ok("roster", "add", TEAM, self.member)
        self.sam.meet(self.dana)
        self.sam.ok("roster", "add", TEAM, self.member)
        self.root.ok("revoke", self.dana.key, "--yes")
        for key in self.spare:
            self.root.ok("roster", "add", TEAM, key)
        self.sam.meet(self.root)
        self.assertEqual([flag["left_out"] for flag in self.root.ok("status")["conflicts"]], [[self.member]])
        self.root.ok("roster", "remove", TEAM, self.member)
        self.assertEqual(self.root.ok("status")["conflicts"], [])


class SecondSponsor(Region):
    def test_passes_the_earlier_key_on_if_the_first_had_been_revoked(self):
        tablet = running(self.omar, "tablet")
        self.gather(tablet)
        old = tablet.key
        self.root.ok("revoke", self.dana.key, "--yes")
        self.dana.ok("enroll", tablet.ok("join", self.dana.ok("invite")["invitation"], "--yes")["request"], "--yes")
        tablet.meet(self.dana)
        request = tablet.ok("join", self.sam.ok("invite")["invitation"], "--keep-key", "--yes", "--even-if-stale")["request"]
        self.sam.ok("enroll", request, "--yes", "--even-if-known")
        self.sam.meet(self.root)
        self.assertEqual(replaced(self.root), {old})

    def test_is_not_replaced_by_a_handover_in_another_scope(self):
        alma = self.admin(self.dana, "alma", "north/u")
        self.gather(self.sam, alma)
        request = alma.ok("join", self.sam.ok("invite")["invitation"], "--keep-key", "--yes")["request"]
        self.sam.ok("enroll", request, "--role", "admin", "--yes", "--even-if-known")
        self.gather(self.sam, alma)
        alma.sponsor("tablet", "--scope", TEAM)
        alma.ok("handover", "consent", self.omar.ok("invite")["invitation"], "--from", self.dana.key, "--yes", "--even-if-stale")
        self.gather(self.sam, alma)
        sign_as_shown(self.omar, "handover", "accept", self.dana.key)
        self.gather(self.sam, alma)
        progress = self.root.api("GET", f"/v1/handover/progress?key={self.sam.key}")[1]
        self.assertEqual((progress["to_take_over"], progress["to_sign_again"]), ([alma.key], []))

    def test_does_not_follow_because_her_sponsor_in_another_scope_was_handed_over(self):
        alma, ivo = self.admin(self.dana, "alma", "north/u"), self.admin(self.dana, "ivo", "north/v")
        self.gather(alma, ivo)
        alma.sponsor("tablet", "--scope", "north/u")
        request = alma.ok("join", ivo.ok("invite")["invitation"], "--keep-key", "--yes")["request"]
        self.gather(alma, ivo)
        ivo.ok("enroll", request, "--role", "admin", "--yes", "--even-if-known")
        ivo.ok("handover", "consent", self.omar.ok("invite")["invitation"], "--from", self.dana.key, "--yes", "--even-if-stale")
        self.gather(alma, ivo)
        sign_as_shown(self.omar, "handover", "accept", self.dana.key)
        self.gather(alma, ivo)
        self.assertTrue(comes_to_hold(lambda: len(ivo.api("GET", f"/v1/explain?key={alma.key}")[1]["chains"]) == 3))
        self.gather(alma, ivo)
        progress = self.root.api("GET", f"/v1/handover/progress?key={self.dana.key}")[1]
        self.assertIn(alma.key, progress["to_take_over"])
        self.assertEqual(progress["to_sign_again"], [])


class RequestsThroughTheApi(Region):
    def assert_needs(self, override, asked):
        body = {"consent": asked["consent"], "request": asked["request"], "role": "device"}
        facts = self.root.ok("status")["facts"]
        for path, sent in [("/v1/enrollments", body), ("/v1/enrollment-batches", {"enrollments": [body]})]:
            status, answer = self.root.api("POST", path, sent)
            self.assertEqual(status, 400, answer)
            self.assertIn(override, answer["error"]["message"])
        self.assertEqual(self.root.ok("status")["facts"], facts)
        self.assertEqual(self.root.api("POST", "/v1/enrollments", body | {override: True})[0], 200)

    def test_that_of_a_revoked_key_is_refused(self):
        self.root.ok("revoke", self.sam.key, "--yes")
        self.assert_needs("even_if_revoked", self.sam.ok("rescue", self.root.ok("invite")["invitation"], "--yes", "--give-up-key"))

    def test_a_rescued_admin_gets_no_wider_scope_by_default(self):
        asked = self.sam.ok("rescue", self.root.ok("invite")["invitation"], "--yes", "--give-up-key")
        body = {"consent": asked["consent"], "request": asked["request"], "role": "admin"}
        for path, sent in [("/v1/enrollments", body), ("/v1/enrollment-batches", {"enrollments": [body]})]:
            status, answer = self.root.api("POST", path, sent)
            self.assertEqual(status, 400, answer)
            self.assertIn("scope", answer["error"]["message"])
        status, answer = self.root.api("POST", "/v1/enrollments", body | {"scope": TEAM})
        self.assertEqual((status, answer["body"]["scope"]), (200, TEAM))

    def test_that_of_a_known_key_is_refused(self):
        tablet = running(self.dana, "tablet")
        self.gather(tablet)
        self.assert_needs("even_if_known", tablet.ok("join", self.root.ok("invite")["invitation"], "--keep-key", "--yes"))


class AdminKeys(Region):
    def rescue_after_the_revocation(self, is_handed_over):
        alma = self.admin(self.dana, "alma", TEAM)
        self.gather(alma)
        if is_handed_over:
            self.consent(alma)
            sign_as_shown(self.omar, "handover", "accept", self.dana.key)
        self.root.ok("revoke", self.dana.key, "--yes")
        alma.ok("import", self.root.ok("export", "--urgent")["bundle"])
        self.assertEqual(alma.ok("status")["standing"], "cut_off")
        return alma, alma.run("rescue", self.omar.ok("invite")["invitation"], "--yes").returncode

    def test_yes_keeps_one_whose_handover_is_on_its_way(self):
        alma, code = self.rescue_after_the_revocation(is_handed_over=True)
        self.assertEqual(code, ERROR)
        alma.meet(self.omar)
        self.assertEqual(alma.ok("status")["standing"], "trusted")

    def test_control_with_no_handover(self):
        self.assertEqual(self.rescue_after_the_revocation(is_handed_over=False)[1], YES)

    def test_yes_keeps_one_that_the_last_release_put_aside(self):
        old, secret = self.sam.key, (self.sam.dir / "secret.key").read_bytes()
        self.sam.ok("join", self.omar.ok("invite")["invitation"], "--yes", "--give-up-key")
        put_aside(self.sam, old, secret)
        self.assertEqual((self.sam.run("key", "--erase", old, "--yes").returncode, len(secrets(self.sam))), (ERROR, 2))
        self.sam.ok("key", "--erase", old, "--yes", "--give-up-key")
        self.assertEqual(secrets(self.sam), ["secret.key"])


def as_a_newcomers(request, old):
    """Cuts the request off where it first names its `old` key."""
    kind, text = request.split(":")
    whole = base64.urlsafe_b64decode(text + "==")
    cut = whole[: whole.index(bytes.fromhex(old)) - 2] + b"\0"
    order = "little" if zlib.crc32(whole[:-4]).to_bytes(4, "little") == whole[-4:] else "big"
    return f"{kind}:{base64.urlsafe_b64encode(cut + zlib.crc32(cut).to_bytes(4, order)).decode().rstrip('=')}"


class RequestWithoutItsTrail(Region):
    def setUp(self):
        super().setUp()
        self.tablet = running(self.dana, "tablet")
        self.gather(self.tablet)
        self.old = self.tablet.key
        self.request = self.tablet.ok("join", self.omar.ok("invite")["invitation"], "--yes")["request"]
        self.omar.ok("enroll", as_a_newcomers(self.request, self.old), "--yes")
        self.tablet.meet(self.omar)
        self.gather(self.tablet)

    def test_the_device_names_its_earlier_key_and_the_whole_request_passes_it_on(self):
        self.assertEqual(self.tablet.ok("status")["earlier_keys"], [self.old])
        self.omar.ok("enroll", self.request, "--yes")
        self.gather()
        self.assertEqual(replaced(self.root), {self.old})

    def test_an_admin_is_told_although_the_trail_was_cut_off(self):
        self.assertEqual(replaced(self.root), {self.old})

    def test_also_by_a_device_that_runs_no_daemon(self):
        phone = self.dana.sponsor("phone")
        self.gather()
        phone.meet(self.dana)
        old = phone.key
        request = phone.ok("join", self.omar.ok("invite")["invitation"], "--yes")["request"]
        phone.ok("accept", self.omar.ok("enroll", as_a_newcomers(request, old), "--yes")["welcome"])
        phone.meet(self.root)
        self.assertIn(old, replaced(self.root))

    def test_and_still_once_the_new_key_is_revoked(self):
        self.assertTrue(comes_to_hold(lambda: (self.tablet.meet(self.root), replaced(self.root))[1]))
        self.omar.ok("revoke", self.tablet.key, "--yes")
        self.gather()
        self.assertEqual(self.root.standing(self.old), "trusted")
        self.assertEqual(replaced(self.root), {self.old}, "it is no longer listed")

    def test_and_after_a_compaction(self):
        self.test_and_still_once_the_new_key_is_revoked()
        self.root.ok("compact", "--yes")
        self.assertEqual(replaced(self.root), {self.old}, "the word is gone")


if __name__ == "__main__":
    unittest.main()
