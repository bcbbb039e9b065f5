"""The tools of a device that lacks facts: it is partial, has not caught up, or has compacted."""

import shutil
import unittest

from one_secret import ask
from support import ERROR, YES, ProcessTest, comes_to_hold


class TwoRegions(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()

    def member(self, sponsor, name, *terms, keep=None):
        device, request = sponsor.request(name, *([f"--keep={keep}"] if keep else []))
        device.ok(
            "accept",
            sponsor.ok("enroll", request, "--even-if-stale", "--yes", *terms)[
                "welcome"
            ],
        )
        self.gather(device)
        return device

    def admin(self, name, scope, keep=None):
        return self.member(
            self.root, name, "--role", "admin", "--scope", scope, keep=keep
        )

    def gather(self, *devices):
        for device in devices:
            device.ok("meet", self.root.address)

    def fresh(self, device):
        """A stale device calls no list complete, whatever it holds."""
        self.gather(device.serve())
        return device


class OtherKeys(TwoRegions):
    def move_south(self, keep):
        self.alma, sam = self.admin("alma", "north", keep), self.admin("sam", "south")
        tablet = self.member(self.alma, "tablet")
        self.old, moved = (
            tablet.key,
            tablet.ok("join", sam.ok("invite")["invitation"], "--yes"),
        )
        self.new = moved["key"]
        sam.ok(
            "enroll", moved["request"], "--yes", "--even-if-stale", "--role", "device"
        )
        self.gather(sam, self.alma)

    def are_complete(self, after_a_meeting=False):
        paths = (
            f"later-keys?key={self.old}",
            f"earlier-keys?key={self.new}",
            "replaced-keys",
            f"earlier-keys?key={self.old}",
        )
        self.fresh(self.alma) if after_a_meeting else self.alma.serve()
        return [self.alma.api("GET", f"/v1/{path}")[1]["is_complete"] for path in paths]

    def test_a_partial_admin_is_sent_to_a_whole_device_which_names_the_new_key(self):
        self.move_south("north")
        self.assertEqual(self.are_complete(after_a_meeting=True), [False, False, False, True])
        self.assertRegex(
            self.alma.run("revoke", self.old, "--yes").stdout,
            "(?s)may have a NEW KEY.*--preview",
        )
        self.gather(self.alma)
        self.assertIn(self.new, self.root.run("revoke", self.old, "--preview").stderr)

    def test_a_wiped_admin_calls_no_list_complete(self):
        self.move_south(None)
        shutil.rmtree(self.alma.dir / "store")
        self.assertEqual(self.are_complete(), [False] * 4)

    def test_control_a_whole_admin_knows(self):
        self.move_south(None)
        self.assertEqual(self.are_complete(), [False, True, True, True], "it has just started")
        self.alma.stop()
        self.assertEqual(self.are_complete(after_a_meeting=True), [True] * 4)

    def test_a_preview_for_a_script_names_the_new_key_too(self):
        self.move_south("north")
        preview = self.root.run("--json", "revoke", self.old, "--preview")
        self.assertIn(self.new, preview.stderr)

    def test_a_list_is_not_complete_if_a_compaction_dropped_the_new_key(self):
        self.move_south(None)
        self.root.ok("revoke", "sam", "--yes")
        path = f"/v1/later-keys?key={self.old}"
        self.assertEqual(self.root.api("GET", path)[1]["keys"], [self.new])
        self.root.ok("compact", "--yes")
        self.assertFalse(self.root.api("GET", path)[1]["is_complete"], "it says that there is none")

    def test_nor_if_a_wipe_did(self):
        self.move_south(None)
        self.root.ok("revoke", "sam", "--yes")
        shutil.rmtree(self.alma.dir / "store")
        self.gather(self.alma.serve())
        later = self.alma.api("GET", f"/v1/later-keys?key={self.old}")[1]
        self.assertFalse(later["is_complete"], "it says that there is none")

    def test_the_revocation_of_an_admin_makes_only_a_partial_device_warn_of_new_keys(self):
        self.move_south("north")
        self.admin("idle", "east")
        self.root.ok("revoke", "idle", "--yes")
        self.gather(self.alma)
        self.assertIn("may have a NEW KEY", self.alma.run("revoke", self.old, "--yes").stdout)
        said = self.root.run("revoke", self.old, "--yes").stdout
        self.assertIn(self.new, said)
        self.assertNotIn("may have", said)

    def test_every_device_says_what_it_may_lack_where_an_admin_fell(self):
        self.move_south(None)
        self.admin("idle", "east")
        self.gather(self.alma)
        for name in "idle", "sam":
            self.root.ok("revoke", name, "--yes")
        self.gather(self.alma)
        for device in self.root, self.fresh(self.alma), self.fresh(self.admin("late", "north")):
            scopes = (), ("--scope", "south"), ("--scope", "south/t"), ("--scope", "north")
            gaps = [device.ok("list", "devices", *scope).get("gap") for scope in scopes]
            self.assertEqual(gaps, ["cut_off", "cut_off", "cut_off", None])

    def test_so_does_one_that_was_provisioned_from_a_compacted_store(self):
        self.move_south(None)
        late = self.root.sponsor("late")
        self.root.ok("revoke", "sam", "--yes")
        self.root.ok("compact", "--yes")
        self.root.ok("snapshot", self.home / "stick")
        late.ok("provision", self.home / "stick")
        self.assertEqual(self.fresh(late).ok("list", "devices").get("gap"), "cut_off")

    def test_and_one_that_was_away_between_the_move_and_the_fall(self):
        away, sam = self.admin("away", "north"), self.admin("sam", "south")
        tablet = self.member(away, "tablet")
        self.gather(away)
        old = tablet.key
        sam.ok("enroll", ask(tablet, sam), "--yes", "--even-if-stale", "--role", "device")
        self.gather(sam)
        self.root.ok("revoke", "sam", "--yes")
        self.gather(away.serve())
        later = away.api("GET", f"/v1/later-keys?key={old}")[1]
        self.assertFalse(later["is_complete"], "it says that there is none")


class Commands(TwoRegions):
    def test_those_that_list_say_what_the_device_may_lack(self):
        gaps = {
            self.fresh(self.admin("whole", "north")): None,
            self.admin("partial", "north", keep="north"): "not_kept",
            self.root.sponsor("new"): "not_caught_up",
        }
        for device, gap in gaps.items():
            for command in ("roster", "conflicts"), ("fleet",), ("list", "teams"):
                self.assertEqual(device.ok(*command).get("gap"), gap, command)
                is_said = "may list more" in device.run(*command).stderr
                self.assertEqual(is_said, bool(gap), command)


class Removals(TwoRegions):
    def rescue_after_a_compaction(self, does_admin_fall):
        alma, tablet = (
            self.admin("alma", "north"),
            self.member(self.root, "tablet", "--scope", "north/t"),
        )
        self.root.ok(
            "roster", "sign", "north/t", tablet.key, alma.key, "--even-if-stale"
        )
        self.root.ok("revoke", tablet.key, "--yes")
        fallen = alma if does_admin_fall else self.admin("sam", "south")
        self.member(fallen, "other")
        self.gather(fallen)
        if does_admin_fall:
            alma.ok("roster", "remove", "north/t", tablet.key, "--even-if-stale")
            self.gather(alma)
        self.root.ok("revoke", fallen.key, "--yes")
        self.assertGreater(self.root.ok("compact", "--yes")["dropped_facts"], 0)
        request = tablet.ok("rescue", self.root.ok("invite")["invitation"], "--yes")[
            "request"
        ]
        return self.root.ok(
            "enroll", request, "--yes", "--even-if-revoked", "--even-if-stale"
        )

    def test_a_rescue_does_not_undo_a_removal_that_was_compacted(self):
        enrolled = self.rescue_after_a_compaction(does_admin_fall=True)
        self.assertIsNone(enrolled["roster"])
        self.assertTrue(enrolled["successor"]["may_be_dropped"])

    def test_a_compacted_store_keeps_its_gap_through_an_older_snapshot(self):
        self.root.ok("snapshot", self.home / "stick")
        self.rescue_after_a_compaction(does_admin_fall=True)
        witness = self.fresh(self.admin("witness", "east"))
        self.root.stop()
        self.root.ok("provision", self.home / "stick")
        self.root.serve().ok("meet", witness.address)
        self.assertEqual(self.root.ok("list", "devices").get("gap"), "cut_off")

    def test_a_compacted_stores_snapshot_hands_on_its_gap(self):
        depot = self.root.sponsor("depot")
        self.rescue_after_a_compaction(does_admin_fall=True)
        self.root.ok("snapshot", self.home / "stick")
        depot.ok("provision", self.home / "stick")
        self.assertEqual(self.fresh(depot).ok("list", "devices").get("gap"), "cut_off")

    def test_control_it_gets_its_place_if_no_admin_of_its_team_has_fallen(self):
        self.assertIsNotNone(
            self.rescue_after_a_compaction(does_admin_fall=False)["roster"]
        )

    def test_a_rescue_does_not_undo_a_removal_by_the_keys_own_fallen_admin(self):
        cora, alma = self.admin("cora", "north"), self.admin("alma", "north/t")
        tablet = self.member(alma, "tablet")
        self.gather(cora)
        cora.ok("roster", "sign", "north/t", tablet.key, cora.key, "--even-if-stale")
        self.gather(cora, alma)
        alma.ok("revoke", tablet.key, "--yes")
        alma.ok("roster", "remove", "north/t", tablet.key, "--even-if-stale")
        self.gather(alma)
        self.root.ok("revoke", alma.key, "--yes")
        self.gather(cora.serve())
        asked = tablet.ok("rescue", cora.ok("invite")["invitation"], "--yes")
        enroll = "enroll", asked["request"], "--yes", "--even-if-revoked"
        self.assertIsNone(cora.ok(*enroll)["roster"])
        self.assertIsNotNone(cora.ok(*enroll, "--team", "north/t")["roster"])


class Allowances(TwoRegions):
    def test_a_partial_successor_signs_no_handover_that_whole_devices_have_no_room_for(
        self,
    ):
        leaver, successor = (
            self.admin("leaver", "north/t"),
            self.admin("successor", "north/t", "north"),
        )
        (successor.dir / "config.toml").write_text(
            'keep = ["north"]\nteam_allowance_bytes = 150000\n'
        )
        member = self.member(leaver, "member")
        leaver.serve()
        for version in range(20):
            members = [f"{version:032x}{number:032x}" for number in range(200)]
            roster = {"team": "north/t", "members": members, "even_if_stale": True}
            self.assertEqual(leaver.api("POST", "/v1/rosters", roster)[0], 200)
        member.ok(
            "handover",
            "consent",
            successor.ok("invite")["invitation"],
            "--yes",
            "--even-if-stale",
        )
        self.root.ok("allowance", "raise", leaver.key, "100", "--even-if-stale")
        self.gather(leaver, member, successor.serve())
        plan = successor.api("GET", f"/v1/handover/takeover?key={leaver.key}")[1]
        self.assertIn(
            "would nearly fill the allowance",
            plan.get("error", {}).get("message", "it would sign"),
        )


class Bulletins(TwoRegions):
    def test_a_partial_device_names_keep_if_it_does_not_keep_the_coordinators(self):
        phone = self.member(
            self.admin("north", "north"), "phone", "--scope", "north/t", keep="north/t"
        )
        lent = self.member(self.admin("south", "south"), "lent")
        self.gather(phone.serve())
        refusals = (
            phone.api("GET", f"/v1/trusted?key={it.key}&news_within=72h")[1]
            for it in (lent, phone)
        )
        self.assertEqual(
            [it["error"]["stale"]["reason"] for it in refusals],
            ["not_kept", "no_recent_news"],
        )

    def test_a_revoked_coordinators_does_not_stop_a_provision_and_is_kept(self):
        leaver = self.admin("leaver", "north")
        (leaver.dir / "config.toml").write_text('bulletin_every = "1h"\n')
        self.gather(leaver.serve())
        self.assertTrue(
            comes_to_hold(lambda: "unrevoked_as_of" in leaver.ok("check", leaver.key))
        )
        bulletin = leaver.ok("check", leaver.key)["unrevoked_as_of"]["bulletin"]
        self.gather(leaver)
        phone = self.member(self.root, "phone", "--scope", "north/t", keep="north/t")
        self.root.ok("revoke", leaver.key, "--yes")
        self.gather(phone)
        self.root.ok("compact", "--yes")
        self.root.ok("snapshot", self.home / "stick")
        (phone.dir / "config.toml").write_text('keep = ["north/t", "south"]\n')
        phone.ok("provision", self.home / "stick")
        self.assertEqual(phone.serve().api("GET", f"/v1/facts/{bulletin}")[0], 200)


class DeclaringCurrent(TwoRegions):
    def declare_a_phone_that_was_once_wiped(self, keep):
        phone = self.member(self.root, "phone", "--scope", "north", keep="north")
        self.root.ok("roster", "sign", "north/t", phone.key, "--even-if-stale")
        shutil.rmtree(phone.dir / "store")
        self.gather(phone)
        (phone.dir / "config.toml").write_text(f"keep = {keep}\n")
        # Each command is a start of its own.
        phone.ok("status")
        return phone, phone.run("declare-current", "--yes").returncode

    def test_not_after_a_widening_until_it_has_caught_up(self):
        phone, code = self.declare_a_phone_that_was_once_wiped([""])
        self.assertEqual(code, ERROR)
        self.gather(phone)
        phone.dir = shutil.copytree(phone.dir, self.home / "moved")
        self.assertFalse(phone.ok("status")["caught_up"])
        phone.ok("declare-current", "--yes")

    def test_control_without_a_widening(self):
        self.assertEqual(self.declare_a_phone_that_was_once_wiped(["north"])[1], YES)

    def test_not_after_a_widening_and_the_loss_of_its_manifest(self):
        phone, _ = self.declare_a_phone_that_was_once_wiped([""])
        (phone.dir / "store" / "manifest").unlink()
        phone.run("declare-current", "--yes")
        self.assertFalse(phone.ok("status")["confirmed"], "it is a witness")

    def test_not_after_a_loss_that_the_store_has_noticed(self):
        alma = self.admin("alma", "north")
        for members in [alma.key, self.root.key], [alma.key]:
            alma.ok("roster", "sign", "north/t", *members, "--even-if-stale", "--yes")
        (log,) = alma.dir.glob("store/facts-*")
        with log.open("r+b") as file:
            file.truncate(len(file.read().rstrip(b"\0")) - 200)
        alma.serve()
        self.assertTrue(comes_to_hold(lambda: alma.api("GET", "/v1/status")[1].get("mended")))
        self.assertFalse(alma.ok("status")["caught_up"])
        alma.run("declare-current", "--yes")
        self.assertFalse(alma.ok("status")["confirmed"], "it is a witness")

    def test_a_lone_founder_is_declared_current_once_its_loss_is_handed_in_again(self):
        self.root.ok("roster", "sign", "north/t", self.root.key, "--even-if-stale")
        self.root.stop()
        (self.root.dir / "store" / "manifest").unlink()
        refusal = self.root.run("declare-current", "--yes")
        self.assertEqual(refusal.returncode, ERROR)
        self.assertIn("handed in again", refusal.stderr)
        self.root.ok("declare-current", "--handed-in-again", "--yes")
        self.assertFalse(self.root.ok("status")["confirmed"])
        self.root.ok("declare-current", "--yes")
        self.assertTrue(self.root.ok("status")["confirmed"])

    def test_control_a_flipped_bit_is_no_loss(self):
        self.root.ok("roster", "sign", "north/t", self.root.key, "--even-if-stale")
        self.root.stop()
        self.root.dir = shutil.copytree(self.root.dir, self.home / "moved")
        (log,) = self.root.dir.glob("store/facts-*")
        flipped = bytearray(log.read_bytes())
        flipped[50] ^= 1
        log.write_bytes(flipped)
        self.root.run("audit")
        self.assertFalse(self.root.ok("status")["caught_up"])
        self.root.ok("declare-current", "--yes")


if __name__ == "__main__":
    unittest.main()
