"""A yes says as of when its key was known to be unrevoked, and a depot can demand that this is recent."""

import json
import socket
import time
import unittest

from support import STALE, YES, ProcessTest, comes_to_hold

TEAM = "north/team-1"


class Bulletins(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.depot = self.root.sponsor("depot")
        self.ana = self.root.sponsor("ana", "--team", TEAM, "--new-team")
        (self.root.dir / "config.toml").write_text('bulletin_every = "1s"\n')

    def says(self, device, key, *options):
        return json.loads(device.run("--json", "check", key, *options).stdout)

    def fetch_bulletin(self, device, signer=None, about=None):
        """Meets the root, or `signer`, until the device has a bulletin that was signed after this call began."""
        began = int(time.time())

        def has_it():
            device.run("meet", (signer or self.root).address)
            return self.says(device, (about or self.ana).key).get("unrevoked_as_of", {}).get("date", 0) > began

        self.assertTrue(comes_to_hold(has_it))

    def test_a_lone_depot_does_not_take_a_revoked_tablets_word_for_itself(self):
        thief = self.root.sponsor("thief", "--team", TEAM)
        (self.depot.dir / "config.toml").write_text('news_within = "5s"\n')
        for device in (self.root, self.depot, thief, self.ana):
            device.serve()
        self.fetch_bulletin(thief)
        self.root.ok("revoke", thief.key, "--yes")
        self.ana.meet(thief)
        self.depot.meet(self.ana)

        def refusal_of_the_thief():
            thief.meet(self.depot)
            return self.says(self.depot, thief.key).get("error", {}).get("stale", {})

        self.assertTrue(comes_to_hold(lambda: refusal_of_the_thief().get("reason") == "no_recent_news"))
        self.assertGreater(refusal_of_the_thief()["seconds"], 5)

        def serves_ana():
            self.fetch_bulletin(self.ana)
            self.ana.meet(self.depot)
            return self.says(self.depot, self.ana.key, "--team", TEAM).get("answer") == "allowed"

        self.assertTrue(comes_to_hold(serves_ana))

    def test_a_coordinator_signs_for_its_region_while_the_root_is_in_its_safe(self):
        cora = self.root.sponsor("cora", "--role", "admin", "--scope", "north")
        (self.root.dir / "config.toml").write_text('bulletin_every = "off"\n')
        (cora.dir / "config.toml").write_text('bulletin_every = "1s"\n')
        cora.serve().meet(self.root.serve())
        self.root.stop()
        ben = cora.sponsor("ben").serve()
        for _ in range(2):
            self.fetch_bulletin(ben, cora, ben)
        self.assertEqual(ben.ok("check", ben.key)["unrevoked_as_of"]["signer"], cora.key)

    def test_status_shows_a_team_that_is_refused_for_want_of_a_bulletin(self):
        cora = self.root.sponsor("cora", "--role", "admin", "--scope", "south")
        (self.root.dir / "config.toml").write_text('bulletin_every = "off"\n')
        (cora.dir / "config.toml").write_text('news_within = "1h"\nbulletin_every = "1h"\n')
        cora.serve().meet(self.root.serve())
        self.assertTrue(comes_to_hold(lambda: cora.run("check", cora.key).returncode == YES))
        self.assertEqual(cora.run("check", self.ana.key, "--team", TEAM).returncode, STALE)
        status = cora.run("status").stdout
        self.assertIn(f"{TEAM}: not for every member", status)
        self.assertRegex(status, "answers +not about everybody.*bulletin")
        self.assertIsNone(cora.ok("status")["coverage"]["all_teams"])

        self.root.stop()
        (self.root.dir / "config.toml").write_text('bulletin_every = "1s"\n')
        self.fetch_bulletin(cora, self.root.serve())
        self.assertIn("for teams  all", cora.run("status").stdout)

    def test_every_way_to_ask_gives_the_date_and_can_demand_one(self):
        (self.root.dir / "config.toml").write_text('bulletin_every = "off"\n')
        self.depot.serve().meet(self.root.serve())
        self.root.stop()
        (self.root.dir / "config.toml").write_text('bulletin_every = "1s"\n')
        self.root.serve()
        self.fetch_bulletin(self.ana.serve())

        syslog = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.addCleanup(syslog.close)
        syslog.bind(str(self.home / "log"))
        syslog.setblocking(False)
        (self.home / "body").write_text("20 blankets")
        key, ssh = self.ana.key, self.ana.ok("key")["ssh"]
        log_in = ["authorized-keys", "--team", TEAM, "--syslog", self.home / "log", ssh]
        paths = [f"trusted?key={key}", f"allowed?key={key}&team={TEAM}", f"access?key={key}&team={TEAM}"]

        def verify(*options):
            challenge = self.depot.ok("challenge")["challenge"]
            sign = ["sign", self.home / "body", "--for", self.depot.key, "--team", TEAM, "--challenge", challenge]
            return ["verify", self.ana.ok(*sign, *options)["request"], "--team", TEAM]

        self.assertNotIn("unrevoked_as_of", self.depot.ok("check", key))
        for command in (["check", key], log_in, verify("--carry")):
            self.assertEqual(self.depot.run(*command, "--news-within", "1h").returncode, STALE, command)
        self.assertIn(b"none clears this key", syslog.recv(4096))
        for path in paths:
            refusal = self.depot.api("GET", f"/v1/{path}&news_within=1h")[1]["error"]["stale"]
            self.assertEqual(refusal, {"reason": "no_recent_news", "seconds": None})
            self.assertEqual(self.depot.api("GET", f"/v1/{path}&news_within=72")[0], 400)

        cleared = self.depot.ok(*verify("--carry-bulletin"), "--news-within", "1h")["unrevoked_as_of"]
        self.assertEqual(cleared["signer"], self.root.key)
        for command in (["check", key], log_in):
            self.assertEqual(self.depot.ok(*command, "--news-within", "1h")["unrevoked_as_of"], cleared)
        for path in paths:
            self.assertEqual(self.depot.api("GET", f"/v1/{path}&news_within=1h")[1]["unrevoked_as_of"], cleared)
        self.assertEqual(self.depot.ok("explain", key)["unrevoked_as_of"], cleared)
        in_words = time.strftime("Unrevoked as of %Y-%m-%dT%H:%M:%SZ", time.gmtime(cleared["date"]))
        self.assertRegex(syslog.recv(4096).decode(), rf"^<38>meetsync\[\d+\]: {key} for {TEAM}: allowed. {in_words}")
        self.assertIn(in_words, self.depot.run("check", key).stderr)

        syslog.close()
        done = self.depot.run(*log_in)
        self.assertEqual((done.returncode, done.stdout), (YES, ssh + "\n"), "a log that is down locks nobody out")


if __name__ == "__main__":
    unittest.main()
