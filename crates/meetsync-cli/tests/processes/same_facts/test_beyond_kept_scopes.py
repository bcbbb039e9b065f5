"""A partial device at the edge of what it keeps: what it says there, and what it passes on."""

import shutil
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from support import ERROR, NO, STALE, YES, ProcessTest, comes_to_hold

# With more keys than this in a kept scope, a coordinator's whole subtree is kept.
KEPT_KEYS = 512


class BeyondKeptScopes(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.tablet = self.root.sponsor("tablet", "--scope", "south/c")
        self.root.serve()

    def phone(self, name, keep="north", scope="north/a", setting='never_restored = ""'):
        phone, request = self.root.request(name, *(f"--keep={scope}" for scope in keep.split()))
        config = phone.dir / "config.toml"
        config.write_text(config.read_text().replace('never_restored = ""', setting))
        phone.ok("accept", self.root.ok("enroll", request, "--even-if-stale", "--yes", "--scope", scope)["welcome"])
        return phone.serve()

    def enroll(self, sponsor, name, *options):
        """The new device, and its enrollment."""
        device, request = sponsor.request(name)
        enrolled = sponsor.ok("enroll", request, "--even-if-stale", "--yes", *options)
        device.ok("accept", enrolled["welcome"])
        return device, enrolled["enrollment"]["bytes"]

    def enroll_many(self, sponsor, scope, count):
        requests = (sponsor.request(f"{sponsor.dir.name}-{number}")[1] for number in range(count))
        enrolled = (sponsor.ok("enroll", request, "--even-if-stale", "--yes", "--scope", scope) for request in requests)
        return [it["enrollment"]["bytes"] for it in enrolled]

    def roster(self, version, *members):
        roster = {"team": "south/c", "version": version, "members": [it.key for it in members], "even_if_stale": True}
        return self.root.api("POST", "/v1/rosters", roster)[1]["bytes"]

    def reconcile(self, dialer, listener):
        report = dialer.ok("meet", listener.address)
        self.assertEqual((report["outcome"], report["unsettled"]), ("partial", []))

    def coordinator(self):
        """It is above the north and the south of one land, and has a tablet in the south."""
        cora = self.enroll(self.root, "cora", "--role", "admin", "--scope", "land")[0].serve()
        cora.meet(self.root)
        return cora, self.enroll(cora, "southerner", "--scope", "land/south/c")[0]

    def southern_roster(self, cora, version, *members):
        roster = {"team": "land/south/c", "version": version, "members": [it.key for it in members], "even_if_stale": True}
        return cora.api("POST", "/v1/rosters", roster)[1]["bytes"]

    def northern_enrollments(self, cora, count):
        network, sponsor, facts = bytes.fromhex(cora.ok("status")["network"]), bytes.fromhex(cora.key), []
        for secret in (Ed25519PrivateKey.generate() for _ in range(count)):
            key = secret.public_key().public_bytes_raw()
            signature = secret.sign(b"meetsync\x02" + network + b"\x01" + key + sponsor + b"\x00").hex()
            consent = {"key": key.hex(), "guardians": {"keys": [], "quorum": 0}, "signature": signature}
            terms = {"consent": consent, "role": "device", "scope": "land/north/a", "even_if_stale": True}
            facts.append(cora.api("POST", "/v1/enrollments", terms)[1]["bytes"])
        return facts

    def outgrow(self, phone, cora):
        """The phone hears of so many devices that it keeps all below the coordinator, though it has none of the south yet."""
        self.assertEqual(phone.api("POST", "/v1/facts", {"facts": self.northern_enrollments(cora, KEPT_KEYS + 1)})[0], 200)

    def test_a_subtree_that_is_kept_only_for_its_size_gives_no_outdated_answer_about_other_scopes(self):
        cora, tablet = self.coordinator()
        outdated, _ = self.southern_roster(cora, 1, tablet), self.southern_roster(cora, 2)
        app, enrollment = self.enroll(tablet, "app", "--role", "subkey")
        cora.ok("add", "--hex", enrollment)
        cora.ok("revoke", app.key, "--yes")
        cora.meet(self.root)
        one, other = (self.phone(name, "land/north", "land/north/a") for name in ("one", "other"))
        for phone in one, other:
            self.reconcile(phone, self.root)
        self.outgrow(one, cora)
        one.ok("add", "--hex", outdated, "--hex", enrollment)
        self.reconcile(one, other)
        asked = (tablet.key, "--team", "land/south/c"), (app.key,), (other.key,)
        self.assertEqual([one.run("check", *it).returncode for it in asked], [NO, STALE, YES])
        self.assertIn("not_kept", one.run("--json", "check", app.key).stdout)
        self.reconcile(one, self.root)
        self.assertEqual([one.run("check", *it).returncode for it in asked], [NO, NO, YES])

    def test_nobody_catches_up_on_a_scope_from_a_device_that_keeps_it_only_for_a_subtrees_size(self):
        cora, tablet = self.coordinator()
        self.southern_roster(cora, 1, tablet)
        cora.meet(self.root)
        northern = self.phone("northern", "land/north", "land/north/a")
        southern = self.phone("southern", "land/south", "land/south/c")
        self.reconcile(northern, self.root)
        self.outgrow(northern, cora)
        self.reconcile(southern, northern)
        self.assertEqual(southern.run("check", tablet.key, "--team", "land/south/c").returncode, STALE)
        self.reconcile(southern, self.root)
        self.assertEqual(southern.run("check", tablet.key, "--team", "land/south/c").returncode, YES)

    def test_it_answers_for_several_teams_whose_devices_were_enrolled_from_above(self):
        teams = [f"region{number}/a" for number in range(4)]
        for region in (team.removesuffix("/a") for team in teams):
            admin = self.enroll(self.root, region, "--role", "admin", "--scope", region)[0].serve()
            self.enroll_many(admin, f"{region}/a", 18)
            admin.meet(self.root)
        phone = self.phone("phone", " ".join(teams), teams[0], 'never_restored = "../outside-backups"')
        self.reconcile(phone, self.root)
        self.assertEqual(phone.ok("status")["partly_stale"], {"reason": "not_kept"})
        self.assertTrue(comes_to_hold((self.home / "outside-backups/at-rest").exists))
        self.assertTrue(comes_to_hold(lambda: not phone.ok("status")["maintaining"]))
        phone.daemon.kill()
        phone.daemon.wait()
        phone.serve()
        self.assertEqual({phone.run("check", phone.key, "--team", team).returncode for team in teams}, {NO})

    def test_a_caller_is_a_witness_also_below_an_admin_that_it_first_hears_of_in_that_meeting(self):
        caller, called = self.phone("caller"), self.phone("called")
        self.reconcile(caller, self.root)
        self.enroll(self.root, "admin", "--role", "admin", "--scope", "north/a")
        self.reconcile(called, self.root)
        called.stop()
        self.reconcile(caller, called.serve())
        self.assertEqual(called.run("check", caller.key, "--team", "north/a").returncode, NO)

    def test_a_full_subtree_stops_no_denial_for_another_team(self):
        self.root.stop()
        (self.root.dir / "config.toml").write_text("team_allowance_bytes = 1\n")
        self.root.serve()
        phone, thief = self.phone("phone"), self.enroll(self.root, "thief", "--role", "admin", "--scope", "north/b")[0].serve()
        self.root.ok("roster", "sign", "north/a", phone.key, "--even-if-stale")
        self.reconcile(phone, self.root)
        phone.ok("add", "--hex", *self.enroll_many(thief, "north/b", 1))
        phone.stop()
        self.assertEqual(phone.serve().ok("meet", self.root.address)["unsettled"], [thief.key])
        self.assertEqual(phone.run("check", self.tablet.key, "--team", "north/a").returncode, NO)

    def assert_a_phone_is_no_witness_for_the_south(self, keys_in_the_north):
        cora, tablet = self.coordinator()
        depot, phone = self.root.sponsor("depot", "--scope", "land/south/c"), self.phone("phone", "land/north", "land/north/a")
        self.southern_roster(cora, 1, tablet)
        cora.meet(self.root)
        depot.meet(self.root)
        self.southern_roster(cora, 2, depot)
        cora.meet(self.root)
        self.reconcile(phone, self.root)
        depot.serve().api("POST", "/v1/facts", {"facts": self.northern_enrollments(cora, keys_in_the_north)})
        self.reconcile(phone, depot)
        code = depot.run("check", tablet.key, "--team", "land/south/c").returncode
        self.assertEqual(code, STALE, f"the removed member gets the exit code {code}")

    def test_it_is_no_witness_for_another_scope(self):
        self.assert_a_phone_is_no_witness_for_the_south(2)

    def test_it_is_no_witness_for_a_scope_that_its_spans_have_just_grown_to_hold(self):
        self.assert_a_phone_is_no_witness_for_the_south(KEPT_KEYS + 1)

    def test_it_does_not_speak_for_a_late_enrollment_in_another_scope(self):
        cora, _ = self.coordinator()
        eastern = self.enroll(cora, "eastern", "--scope", "land/east")[0]
        app, first = self.enroll(eastern, "app", "--role", "subkey")
        cora.ok("add", "--hex", first, "--hex", eastern.ok("revoke", app.key, "--yes")["revocation"]["bytes"])
        admin, of_admin = self.enroll(cora, "admin", "--role", "admin", "--scope", "land/south")
        cora.meet(self.root)
        app.ok("add", "--hex", of_admin)
        request = app.ok("join", admin.ok("invite")["invitation"], "--yes", "--keep-key", "--even-if-stale")["request"]
        enrolled = admin.ok("enroll", request, "--even-if-stale", "--even-if-known", "--yes", "--role", "subkey")
        enrollment = enrolled["enrollment"]["bytes"]
        northern = self.phone("northern", "land/north", "land/north/a")
        southern = self.phone("southern", "land/south", "land/south/c")
        for phone in northern, southern:
            self.reconcile(phone, self.root)
        southern.ok("add", "--hex", enrollment)
        self.assertIn("enrolled_since", southern.run("--json", "check", app.key).stdout)
        self.outgrow(northern, cora)
        self.reconcile(southern, northern)
        self.assertEqual(southern.run("check", app.key).returncode, STALE)
        self.reconcile(southern, self.root)
        self.assertEqual(southern.run("check", app.key).returncode, NO)

    def test_a_provision_that_fails_leaves_it_partial(self):
        phone, _ = self.root.request("phone", "--keep", "north")
        self.assertEqual(phone.run("provision", self.home / "misspelt").returncode, ERROR)
        self.assertEqual(phone.ok("status")["keep"], ["north"])

    def test_it_catches_up_from_a_peer_that_keeps_the_same_whatever_its_own_scope(self):
        first, second = (self.phone(name, "north/a", "north") for name in ("first", "second"))
        self.reconcile(first, self.root)
        self.reconcile(second, first)
        self.assertTrue(second.ok("status")["caught_up"])

    def test_it_passes_on_the_revocation_of_another_scopes_subkey(self):
        app, enrollment = self.enroll(self.tablet, "app", "--role", "subkey")
        self.root.ok("add", "--hex", enrollment)
        phone = self.phone("phone")
        self.reconcile(phone, self.root)
        phone.ok("add", "--hex", app.ok("revoke", app.key, "--yes")["revocation"]["bytes"])
        self.reconcile(phone, self.root)
        self.assertEqual(self.root.standing(app.key), "revoked")

    def test_one_that_is_restored_from_its_own_snapshot_has_every_revocation_again(self):
        app, _ = self.enroll(self.tablet, "app", "--role", "subkey")
        phone = self.phone("phone")
        phone.ok("add", "--hex", self.tablet.ok("revoke", app.key, "--yes")["revocation"]["bytes"])
        phone.ok("snapshot", self.home / "backup")
        phone.stop()
        for folder in "store", "store.revocations":
            shutil.rmtree(phone.dir / folder)
        phone.ok("provision", self.home / "backup")
        self.assertEqual(phone.standing(app.key), "revoked")

    def test_refusals_about_a_subkey_of_another_scope_name_a_cure_that_works(self):
        admin = self.enroll(self.root, "admin", "--role", "admin", "--scope", "south")[0]
        app, request = admin.request("app", "--keep", "north")
        welcome = admin.ok("enroll", request, "--even-if-stale", "--yes", "--role", "subkey")["welcome"]
        self.wipe_and_keep_the_north(admin)
        for device, command in (app, ["accept", welcome]), (admin, ["revoke", app.key, "--yes"]):
            self.assertIn("`keep`", device.run(*command).stderr)
            (device.dir / "config.toml").write_text('keep = ["north", "south"]\n')
            device.run("meet", self.root.address)
            device.ok(*command)

    def test_it_is_told_that_a_peer_which_keeps_less_cannot_catch_it_up(self):
        narrow, wide = self.phone("narrow", "north/a"), self.phone("wide")
        self.reconcile(narrow, self.root)
        met, refusal = wide.run("meet", narrow.address), wide.run("check", narrow.key)
        for said in met, refusal:
            self.assertIn("every scope that this one does", " ".join((said.stdout + said.stderr).split()))

    def test_it_passes_on_a_notice_that_it_signs_outside_its_scopes(self):
        admin = self.enroll(self.root, "admin", "--role", "admin", "--scope", "south")[0]
        thief = self.enroll(admin, "thief")[0]
        self.wipe_and_keep_the_north(admin)
        admin.ok("revoke", thief.key, "--yes")
        self.reconcile(admin, self.root)
        self.assertEqual(self.root.standing(thief.key), "revoked")
        self.assertEqual(self.root.ok("status")["facts"], admin.ok("status")["facts"], "the notice stays behind")

    def wipe_and_keep_the_north(self, device):
        device.meet(self.root)
        shutil.rmtree(device.dir / "store")
        (device.dir / "config.toml").write_text('keep = ["north"]\n')
        self.reconcile(device, self.root)

    def enroll_subkey_once_it_keeps(self, phone, own_scope):
        """The phone, which keeps north/a, refuses until its operator has done as it says."""
        refused = phone.run("enroll", phone.request("early")[1], "--even-if-stale", "--yes", "--role", "subkey")
        self.assertEqual(refused.returncode, ERROR)
        self.assertIn(f'add "{own_scope}" to `keep`', refused.stderr)
        self.assertIn(f'add "{own_scope}" to `keep`', phone.run("accept", self.root.ok("welcome", phone.key)["welcome"]).stderr)
        phone.stop()
        config = phone.dir / "config.toml"
        config.write_text(config.read_text().replace('keep = ["north/a"]', f'keep = ["north/a", "{own_scope}"]'))
        self.reconcile(phone.serve(), self.root)
        return self.enroll(phone, "app", "--role", "subkey")[0]

    def test_its_own_snapshot_gives_back_what_it_signed(self):
        phone = self.phone("phone", "north/a", "south/c")
        self.reconcile(phone, self.root)
        app = self.enroll_subkey_once_it_keeps(phone, "south/c")
        self.assertEqual(phone.standing(app.key), "trusted")
        phone.ok("snapshot", self.home / "backup")
        phone.stop()
        shutil.rmtree(phone.dir / "store")
        phone.ok("provision", self.home / "backup")
        self.assertEqual(phone.standing(app.key), "trusted", "its own fact is lost")

    def test_it_passes_on_the_revocation_of_its_own_subkey_also_after_a_move(self):
        phone = self.phone("phone", "north/a", "north")
        app = self.enroll_subkey_once_it_keeps(phone, "north")
        self.reconcile(phone, self.root)
        phone.stop()
        phone.ok("revoke", app.key, "--yes")
        request = phone.ok("join", self.root.ok("invite")["invitation"], "--yes")["request"]
        phone.ok("accept", self.root.ok("enroll", request, "--even-if-stale", "--yes", "--scope", "north/a")["welcome"])
        self.reconcile(phone.serve(), self.root)
        self.reconcile(self.root, phone)
        self.assertEqual(self.root.standing(app.key), "revoked")


if __name__ == "__main__":
    unittest.main()
