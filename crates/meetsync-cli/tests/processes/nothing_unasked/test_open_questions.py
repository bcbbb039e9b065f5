"""Nothing is signed that was not shown, also if facts arrive while a question is open."""

import unittest

from support import ERROR, NO, YES, ProcessTest

TEAM = "north/water"
SIGN = "--even-if-stale", "--yes"
CHANGED = "CHANGED while the question was open"


def answer_and_wait(asking, words):
    """Says yes, and waits for a new question with those words."""
    asking.said = ""
    asking.answer("y")
    return asking.wait_for(words) and asking.wait_for("[y/N]")


class Revoking(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.alma = self.root.sponsor("alma", "--role", "admin", "--scope", "north")

    def alma_enrolls(self, name):
        device = self.alma.sponsor(name)
        self.alma.meet(self.root)
        return device

    def asks_anew(self, device, *command):
        asking = device.asking(*command)
        self.assertTrue(asking.wait_for("[y/N]"))
        self.assertIn("No other key is cut off", asking.said)
        self.alma_enrolls("tablet")
        if device is not self.root:
            device.meet(self.root)
        self.assertTrue(answer_and_wait(asking, CHANGED), asking.said)
        self.assertIn("Cut off for good: 1 device", asking.said)
        asking.answer("n")
        self.assertEqual(asking.exit(), ERROR)
        self.assertEqual(device.standing(self.alma.key), "trusted")

    def test_revoke(self):
        self.asks_anew(self.root, "revoke", self.alma.key)

    def test_making_a_paper(self):
        self.asks_anew(self.root, "revoke", self.alma.key, "--for-later")

    def test_importing_a_paper(self):
        self.asks_anew(self.root, "import", self.root.ok("revoke", self.alma.key, "--for-later", "--yes")["paper"])

    def test_cosign(self):
        guardians = [self.root.sponsor(name).serve() for name in ("ana", "ben")]
        self.alma, request = self.root.request("omar", *(f"--guardian={one.key}" for one in guardians))
        self.alma.ok("accept", self.root.ok("enroll", request, "--role", "admin", "--scope", "south", *SIGN)["welcome"])
        for guardian in guardians:
            guardian.meet(self.root)
        self.asks_anew(guardians[1], "cosign", guardians[0].run("revoke", self.alma.key).stdout.strip())

    def test_a_thief_holds_it_up_only_once(self):
        asking = self.root.asking("revoke", self.alma.key)
        self.assertTrue(asking.wait_for("[y/N]"))
        self.alma_enrolls("first")
        self.assertTrue(answer_and_wait(asking, CHANGED), asking.said)
        self.alma_enrolls("second")
        asking.answer("y")
        self.assertEqual(asking.exit(), YES)
        self.assertIn("Cut off for good: 2 devices", asking.said)
        self.assertEqual(self.root.standing(self.alma.key), "revoked")

    def test_one_more_subkey_needs_no_new_question(self):
        self.alma.sponsor("guest", "--role", "subkey")
        self.alma.meet(self.root)
        asking = self.root.asking("revoke", self.alma.key)
        self.assertTrue(asking.wait_for("[y/N]"))
        self.alma.sponsor("another", "--role", "subkey")
        self.alma.meet(self.root)
        self.assertFalse(answer_and_wait(asking, CHANGED))
        self.assertEqual(asking.exit(), YES)


class Joining(ProcessTest):
    def test_a_subkey_that_is_enrolled_meanwhile_is_shown_and_revoked(self):
        root = self.founder().serve()
        desk = root.sponsor("desk").serve()
        desk.meet(root)
        asking = desk.asking("join", root.ok("invite")["invitation"])
        self.assertTrue(asking.wait_for("[y/N]"))
        guest = desk.sponsor("guest", "--role", "subkey")
        self.assertTrue(answer_and_wait(asking, CHANGED), asking.said)
        self.assertIn("REVOKED: guest", asking.said)
        asking.answer("y")
        self.assertEqual(asking.exit(), YES)
        self.assertEqual(desk.standing(guest.key), "revoked")


class NamedVersions(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.x, self.y, self.z = (self.root.sponsor(name).key for name in "xyz")
        self.root.serve()
        for members in [self.x, self.y], [self.x]:
            self.root.ok("roster", "sign", TEAM, *members, *SIGN)

    def in_force(self):
        return self.root.api("GET", f"/v1/team?team={TEAM}")[1]["roster"]["version"]

    def post(self, version, *members, **more):
        asked = {"team": TEAM, "version": version, "members": members, "even_if_stale": True, **more}
        return self.root.api("POST", "/v1/rosters", asked)

    def test_the_api_refuses_and_says_what_would_follow(self):
        basis = self.root.api("GET", f"/v1/team?team={TEAM}")[1]["basis"]
        for version, instead, let_in in (2, 1, [self.y]), (1, 2, []), (0, 2, []):
            for more in {}, {"basis": basis}:
                status, reply = self.post(version, self.z, **more)
                outcome = {"team": TEAM, "instead": instead, "let_in": let_in, "kept_in": [self.x], "left_out": [self.z]}
                self.assertEqual((status, reply.get("error", {}).get("not_in_force")), (400, outcome))
        self.assertEqual(self.root.ok("roster", "conflicts")["conflicts"], [])
        self.assertEqual(self.post(2, self.x)[0], 200, "a request may be repeated")
        self.assertEqual(self.post(7, self.z)[0], 200)
        self.assertEqual(self.post(7, self.y, even_if_not_in_force=True)[0], 200)
        self.assertEqual(self.in_force(), 2)
        self.assertEqual(self.post(7, self.z)[0], 400, "that version is in conflict")

    def test_the_command_asks(self):
        command = "roster", "sign", TEAM, self.z, "--version", 2, "--even-if-stale"
        self.assertEqual(self.root.run(*command).returncode, ERROR)
        asking = self.root.asking(*command)
        self.assertTrue(asking.wait_for("[y/N]"))
        self.assertIn("LETS IN y ", asking.said)
        self.assertEqual(self.in_force(), 2)
        asking.answer("y")
        self.assertEqual(asking.exit(), YES)
        self.assertEqual(self.in_force(), 1)

    def test_with_yes_it_says_so(self):
        done = self.root.run("roster", "sign", TEAM, self.z, "--version", 2, *SIGN)
        self.assertIn("NOT IN FORCE", done.stdout)
        self.assertIn("LETS IN y ", done.stderr)


class Enrolling(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        (self.home / "requests").mkdir()

    def receive(self, file, *options):
        device, request = self.root.request(file.replace(".", "-").lower(), *options)
        (self.home / "requests" / file).write_text(request)
        return device.key

    def command(self, sheet):
        (self.home / "sheet").write_text(sheet)
        return "enroll-all", self.home / "requests", self.home / "sheet", "--new-teams", "--even-if-stale"

    def test_only_the_files_that_the_rows_name(self):
        stranger, named = self.receive("ana.perez"), self.receive("ben.perez.TXT")
        done = self.root.run(*self.command("request,role,scope\nana,admin,north\nben.perez,,\n"), "--yes")
        self.assertEqual(done.returncode, NO)
        self.assertIn("not enrolled: ana.perez", done.stdout)
        self.assertEqual([self.root.standing(key) for key in (stranger, named)], ["unknown", "trusted"])

    def test_each_key_role_label_and_guardian_is_shown(self):
        guardian = self.root.sponsor("standby").key
        key = self.receive("t1.txt", "--label", "Nurse, tent 4", "--guardian", guardian)
        command = self.command(f"request,label,team,role\nt1,,{TEAM},admin\n")
        for shown in self.root.run(*command, "--dry-run").stdout, self.root.run(*command).stderr:
            for part in "t1.txt", key[:16], f"admin of {TEAM}", "Nurse, tent 4", guardian[:16]:
                self.assertIn(part, shown)
        [planned] = self.root.ok(*command, "--dry-run")["enrolled"]
        self.assertEqual((planned["file"], planned["label"], planned["role"]), ("t1.txt", "Nurse, tent 4", "admin"))

    def test_a_key_that_is_taken_off_meanwhile_is_not_put_back(self):
        first, second = self.receive("t1"), self.receive("t2")
        self.root.ok("roster", "sign", TEAM, first, second, *SIGN)
        asking = self.root.asking(*self.command(f"request,team\nt1,{TEAM}\nt2,{TEAM}\n"))
        self.assertTrue(asking.wait_for("[y/N]"))
        self.root.ok("roster", "remove", TEAM, first, *SIGN)
        self.assertTrue(answer_and_wait(asking, CHANGED), asking.said)
        asking.answer("y")
        self.assertEqual(asking.exit(), NO)
        self.assertEqual([self.root.standing(key) for key in (first, second)], ["unknown", "trusted"])


if __name__ == "__main__":
    unittest.main()
