"""What the commands report is so, and they sign nothing on terms that they have not read."""

import json
import os
import select
import signal
import subprocess
import unittest

from support import ERROR, YES, ProcessTest, comes_to_hold

TEAM = "north/water"


class Case(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()

    def member(self, sponsor, name, *terms, asks=()):
        device, request = sponsor.request(name, *asks)
        device.ok("accept", sponsor.ok("enroll", request, "--even-if-stale", "--yes", *terms)["welcome"])
        self.gather(sponsor, device)
        return device

    def admin(self, name, scope, sponsor=None, asks=()):
        return self.member(sponsor or self.root, name, "--role", "admin", "--scope", scope, asks=asks)

    def gather(self, *devices):
        for device in devices * 2:
            if device is not self.root:
                device.ok("meet", self.root.address)

    def edit(self, admin, verb, *keys):
        return admin.ok("roster", verb, TEAM, *keys, "--even-if-stale", "--yes")

    def refusal(self, device, *arguments):
        done = device.run(*arguments)
        self.assertEqual(done.returncode, ERROR, done.stdout)
        return done.stderr


class Rosters(Case):
    def test_a_rescue_onto_the_roster_ends_the_flag_that_roster_conflicts_lists(self):
        alma, sam = self.admin("alma", TEAM), self.admin("sam", TEAM)
        ben = self.member(alma, "ben")
        for admin, verb, keys in (sam, "sign", [sam, ben]), (sam, "remove", [ben]), (alma, "add", [ben]), (sam, "add", [alma]):
            self.edit(admin, verb, *[one.key for one in keys])
            self.gather(alma, sam)
        self.root.ok("revoke", alma.key, "--yes")
        self.gather(sam)
        flags = sam.ok("status")["conflicts"]
        self.assertEqual([flag["brought_back"] for flag in flags], [[ben.key]])
        self.assertEqual(sam.ok("roster", "conflicts")["conflicts"], flags)
        self.assertIn("UNDONE", self.root.run("roster", "conflicts", TEAM).stdout)

        for options in ["--team", TEAM], []:
            asked = ben.ok("rescue", sam.ok("invite")["invitation"], "--yes", "--give-up-key")
            done = sam.ok("enroll", asked["request"], "--yes", "--even-if-stale", *options)
            self.assertEqual(done["successor"]["was_dropped"], bool(options), "the decision must last for his next move")
            self.assertIn(asked["key"], done["roster"]["body"]["members"])
            self.assertEqual(sam.ok("status")["conflicts"], [])
            ben.ok("accept", done["welcome"])

    def test_a_daemon_that_dies_once_it_has_signed_leaves_one_result(self):
        mate = self.member(self.root, "mate", "--scope", TEAM)
        for verb in "add", "remove":
            # The result is longer than a pipe holds, so the command waits until it is read.
            members = [os.urandom(32).hex() for _ in range(700)] + [mate.key] * (verb == "remove")
            self.assertEqual(self.root.api("POST", "/v1/rosters", {"team": TEAM, "members": members, "even_if_stale": True})[0], 200)
            self.root.ok("name", "mate", mate.key)
            line = self.root.command("--json", "roster", verb, TEAM, "mate", "--even-if-stale", "--yes")
            with subprocess.Popen(line, stdout=subprocess.PIPE, text=True) as command:
                self.assertTrue(select.select([command.stdout], [], [], 60)[0])
                self.root.daemon.send_signal(signal.SIGSTOP)
                first = command.stdout.readline()
                # It has nothing more to ask. If it had, the kill would now cut that request.
                select.select([command.stdout], [], [], 5)
                self.root.daemon.kill()
                self.assertEqual((command.stdout.read(), command.wait()), ("", YES))
            self.assertEqual(mate.key in json.loads(first)["body"]["members"], verb == "add")
            self.root.daemon.wait()
            self.root.serve()

    def test_a_partial_device_warns_of_a_member_whose_scope_it_does_not_keep(self):
        guest, ben = self.member(self.root, "guest", "--scope", "south"), self.member(self.root, "ben", "--scope", TEAM)
        sam = self.admin("sam", TEAM, asks=["--keep=north"]).serve()
        self.edit(sam, "sign", sam.key)
        self.gather(sam)
        self.assertEqual(sam.api("GET", f"/v1/allowed?key={ben.key}&team={TEAM}")[1]["answer"], "denied")
        self.assertIn(f"{TEAM}: yes", sam.run("status").stdout)
        self.assertIn("does not keep the scope of", sam.run("roster", "add", TEAM, guest.key, "--yes").stderr)
        self.gather(sam)
        self.assertEqual(sam.api("GET", f"/v1/allowed?key={ben.key}&team={TEAM}")[1]["error"]["stale"]["reason"], "not_kept")
        self.assertIn(f"{TEAM}: not about every key", sam.run("status").stdout)


class Enrolling(Case):
    def label_of(self, key):
        return next(one["label"] for one in self.root.ok("list", "devices")["devices"] if one["key"] == key)

    def test_a_label_that_lists_would_not_show_is_refused(self):
        for number, first in enumerate((["--label", "Ana"], [])):
            tablet, request = self.root.request(f"tablet{number}")
            enroll = ["enroll", request, "--even-if-known", "--even-if-stale", "--yes"]
            self.root.ok(*enroll, *first)
            facts = self.root.ok("status")["facts"]
            self.assertIn("cannot be changed", self.refusal(self.root, *enroll, "--label", "Bea"))
            self.assertEqual(self.root.ok("status")["facts"], facts)
            self.root.ok(*enroll, "--label", "Bea", "--role", "admin", "--scope", "north")
            self.assertEqual(self.label_of(tablet.key), "Bea")

    def test_and_by_the_api(self):
        for number, first in enumerate(("Ana", None)):
            tablet = self.device(f"tablet{number}")
            consent = tablet.ok("join", self.root.ok("invite")["invitation"])["consent"]
            terms = {"consent": consent, "role": "device", "even_if_known": True, "even_if_stale": True}
            self.assertEqual(self.root.api("POST", "/v1/enrollments", terms | {"label": first})[0], 200)
            facts = self.root.ok("status")["facts"]
            status, reply = self.root.api("POST", "/v1/enrollments", terms | {"label": "Bea"})
            self.assertEqual((status, self.root.ok("status")["facts"]), (400, facts))
            self.assertIn("cannot be changed", reply["error"]["message"])
            for again in {"label": first}, {}, {"label": "Bea", "role": "admin", "scope": "north"}:
                self.assertEqual(self.root.api("POST", "/v1/enrollments", terms | again)[0], 200, again)
            self.assertEqual(self.label_of(tablet.key), "Bea")

    def test_a_sheet_with_an_end_date_enrolls_nobody(self):
        tablet, request = self.root.request("tablet")
        requests, sheet = self.home / "requests", self.home / "sheet.csv"
        requests.mkdir()
        (requests / "t1").write_text(request)
        enroll = ["enroll-all", requests, sheet, "--even-if-stale", "--yes"]
        for head in "expires", "Expiry date", "Valid to", "endDate", "access_until":
            sheet.write_text(f"request,{head}\nt1,2030-01-31\n")
            self.assertIn("lasts until its key is revoked", self.refusal(self.root, *enroll), head)
        self.assertEqual(self.root.standing(tablet.key), "unknown")
        sheet.write_text("request,expires,vendor\nt1,,Acme\n")
        self.assertEqual(self.root.ok(*enroll)["unread_columns"], ["expires", "vendor"])
        self.assertEqual(self.root.standing(tablet.key), "trusted")


class Looking(Case):
    def test_a_depot_has_yet_to_meet_neither_the_carrier_nor_the_signer(self):
        admin = self.admin("admin", TEAM)
        driver, depot, tablet, far = (self.member(admin, name) for name in ("driver", "depot", "tablet", "far"))
        self.gather(driver, depot)
        admin.ok("revoke", tablet.key, "--yes")
        self.gather(admin, driver)
        driver.ok("meet", depot.serve().address)
        self.assertTrue(comes_to_hold(lambda: depot.ok("status")["revocations"][0]["reached"]))
        (reach,) = depot.ok("status")["revocations"]
        self.assertEqual([peer["key"] for peer in reach["reached"]], [driver.key])
        self.assertEqual((reach["unmet_signer"], reach["yet_to_meet"]), (admin.key, [far.key]))

    def test_verify_takes_the_bytes_that_an_app_has_signed(self):
        app, saved = self.member(self.root, "app", "--scope", TEAM), self.home / "signed"
        self.edit(self.root, "sign", app.key)
        self.gather(app)
        challenge = self.root.ok("challenge")["challenge"]
        signed = app.ok("sign", os.devnull, "--for", self.root.key, "--team", TEAM, "--challenge", challenge)
        saved.write_bytes(bytes.fromhex(signed["request"]))
        self.assertEqual(self.root.ok("verify", saved, "--team", TEAM)["key"], app.key)
        saved.write_text("a shopping list")
        self.assertIn("not a signed request", self.refusal(self.root, "verify", saved, "--team", TEAM))

    def test_fleet_lists_what_is_cut_off_until_it_has_a_trusted_key_again(self):
        cora = self.admin("cora", "north")
        self.admin("alma", TEAM, cora)
        self.root.ok("revoke", cora.key, "--yes")
        printed = self.root.run("fleet").stdout
        self.assertRegex(printed, f"coordinator is REVOKED(.|\n)*CUT OFF, with no trusted key left: 1 team.\n  {TEAM}")
        self.admin("sam", TEAM, self.admin("nora", "north"))
        self.assertNotIn("CUT OFF", self.root.run("fleet").stdout)

    def test_this_build_is_not_called_by_a_released_number(self):
        self.assertNotIn(self.root.run("--version").stdout.split()[1], ["0.1.0", "0.2.0"])


class Pairing(Case):
    def test_the_prompt_asks_again_after_a_slip_and_gives_one_try(self):
        dialogue = self.root.asking("console", "--phone", "127.0.0.2")
        self.assertTrue(dialogue.wait_for("The six digits on your phone"))
        dialogue.answer("12345\n123456")
        self.assertEqual(dialogue.exit(), ERROR)
        self.assertEqual(dialogue.said.count("The six digits on your phone"), 2)
        self.assertIn("the link is now closed", dialogue.said)


if __name__ == "__main__":
    unittest.main()
