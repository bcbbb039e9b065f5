"""`roster history`, `reach`, the log of decisions, and `recipients` with the real `age`."""

import csv
import io
import json
import subprocess
import unittest

from support import ERROR, NO, STALE, ProcessTest

TEAM = "north/water"
SIGN = "--even-if-stale", "--yes"


def rows(done):
    return list(csv.DictReader(io.StringIO(done.stdout.removeprefix("\ufeff"))))


class Team(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.alma, self.sam = (self.root.sponsor(name, "--role", "admin", "--scope", TEAM) for name in ("alma", "sam"))
        labels = {"ana": "=HYPERLINK(1)", "ben": "Ben", "cat": "Cat"}
        self.ana, self.ben, self.cat = (self.root.sponsor(name, "--scope", TEAM, "--label", it) for name, it in labels.items())
        self.root.serve()

    def sign(self, admin, version, *members):
        admin.ok("roster", "sign", TEAM, *(one.key for one in members), "--version", version, *SIGN)

    def gather(self, *devices):
        for device in devices * 2:
            device.meet(self.root)


class History(Team):
    def test_each_version_with_its_signer_state_and_changes(self):
        self.assertEqual(self.root.run("roster", "history", TEAM).returncode, NO)
        self.sign(self.sam, 1, self.ana)
        self.sign(self.alma, 2, self.ana, self.ben)
        self.sign(self.alma, 3, self.ben)
        self.sign(self.sam, 3, self.ana, self.cat)
        self.sign(self.alma, 4, self.ben, self.cat)
        self.gather(self.alma, self.sam)
        name = {one.key: one.dir.name for one in (self.alma, self.sam, self.ana, self.ben, self.cat)}

        def told(history):
            names = lambda keys: " ".join(sorted(name[key] for key in keys))  # noqa: E731
            return [
                (one["version"], name[one["signer"]], one["state"], names(one["added"]), names(one["removed"]))
                for one in history["rosters"]
            ]

        expected = [
            (4, "alma", "in_force", "cat", ""),
            (3, "sam", "in_conflict", "cat", "ben"),
            (3, "alma", "in_conflict", "", "ana"),
            (2, "alma", "superseded", "ben", ""),
            (1, "sam", "superseded", "ana", ""),
        ]
        for device in self.root, self.sam:
            whole = told(device.ok("roster", "history", TEAM))
            self.assertEqual(sorted(whole, reverse=True), expected)
        paged, start = [], ""
        while start is not None:
            page = self.root.api("GET", f"/v1/roster-history?team={TEAM}&limit=1{start}")[1]
            paged, start = paged + told(page), page["next"] and f"&from={page['next']}"
        self.assertEqual(paged, whole)
        self.assertIn("--from 3", self.root.run("roster", "history", TEAM, "--limit", 1).stderr)
        first = rows(self.root.run("roster", "history", TEAM, "--csv"))[-1]
        self.assertEqual((first["change"], first["member"], first["member_label"]), ("added", self.ana.key, "'=HYPERLINK(1)"))

        self.root.ok("revoke", self.alma.key, "--yes")
        after = self.root.ok("roster", "history", TEAM)
        states = [(4, "cut_off"), (3, "in_force"), (3, "cut_off"), (2, "cut_off"), (1, "superseded")]
        self.assertEqual(([(one[0], one[2]) for one in told(after)], after["gap"]), (states, "cut_off"))

    def test_a_thiefs_many_lists_hide_no_live_one_and_the_history_says_that_it_has_more(self):
        self.sign(self.sam, 1, self.ana)
        self.alma.serve()
        for n in range(40):
            roster = {"team": TEAM, "version": 1, "members": [f"{n:064x}"], "even_if_stale": True, "even_if_not_in_force": True}
            self.assertEqual(self.alma.api("POST", "/v1/rosters", roster)[0], 200)
        self.gather(self.alma, self.sam)
        self.root.ok("revoke", self.alma.key, "--yes")
        done = self.root.run("--json", "roster", "history", TEAM)
        history = json.loads(done.stdout)
        self.assertEqual((done.returncode, history["crowded_versions"]), (NO, [1]))
        self.assertEqual((history["rosters"][0]["signer"], history["rosters"][0]["state"]), (self.sam.key, "in_force"))


class Reach(Team):
    def test_who_has_heard(self):
        done = self.root.run("reach", self.cat.key)
        self.assertEqual(done.returncode, ERROR)
        self.assertIn("it is trusted", done.stderr)
        self.root.ok("revoke", self.cat.key, "--yes")
        self.gather(self.ana)
        for _ in range(2):
            states = {row["key"]: (row["state"], row["label"]) for row in rows(self.root.run("reach", self.cat.key, "--csv"))}
            self.assertEqual(states[self.ana.key], ("reached", "'=HYPERLINK(1)"))
            self.assertEqual(states[self.ben.key], ("yet to meet", "Ben"))
            self.assertEqual([one["key"] for one in self.root.ok("reach", self.cat.key)["reached"]], [self.ana.key])
            self.root.stop()


class Decisions(Team):
    def test_each_is_logged_and_strangers_are_only_counted(self):
        self.sign(self.root, 1, self.ana, self.cat)
        self.root.ok("revoke", self.cat.key, "--yes")
        (body := self.home / "body").write_bytes(b"abc")
        stranger, _ = self.root.request("stranger")
        with open(self.home / "log", "w") as log:
            depot = self.sam.serve(log="info", stderr=log)
        self.gather(depot)

        def ask(signer):
            challenge = depot.ok("challenge")["challenge"]
            request = signer.ok("sign", body, "--for", depot.key, "--team", TEAM, "--challenge", challenge)["request"]
            depot.run("verify", request, "--team", TEAM)
            return request

        for signer in self.ben, self.cat, stranger:
            ask(signer)
        request = ask(self.ana)
        for each in request, *["00"] * 20:
            depot.api("POST", "/v1/verifications", {"team": TEAM, "request": each})
        depot.stop()
        lines = (self.home / "log").read_text().splitlines()
        decided = [line for line in lines if "decided on a signed request" in line]
        expected = [
            (self.ben, "answer=denied .*does not let it act"),
            (self.cat, "answer=denied .*is revoked"),
            (self.ana, f"answer=allowed witness={self.root.key}"),
            (self.ana, "answer=denied .*has been used"),
        ]
        for line, (signer, answer) in zip(decided, expected, strict=True):
            # BLAKE3's well-known hash of "abc".
            self.assertRegex(line, f"key={signer.key} team={TEAM} .*{answer}.* body_blake3=6437b3ac38465133ffb63b75273a8db5")
        counts = [line.rsplit("=", 1)[1] for line in lines if "no enrolled key" in line]
        self.assertEqual(counts, ["1", "2", "4", "8", "16"])


class Recipients(Team):
    def readers(self, device, *candidates):
        """Those who can open a file that is encrypted to what `device` prints."""
        (listed := self.home / "team.txt").write_text(device.run("recipients", TEAM).stdout)
        sealed = subprocess.run(["age", "-R", listed], input=b"plan", capture_output=True, check=True).stdout

        def opened(one):
            return subprocess.run(["age", "-d", "-i", one.dir / "secret.key"], input=sealed, capture_output=True).stdout

        return [one for one in candidates if opened(one) == b"plan"]

    def test_a_file_is_closed_to_revoked_removed_and_cut_off_members(self):
        below = self.alma.sponsor("below")
        members = [self.ana, self.ben, self.cat, below]
        self.gather(self.alma, self.sam.serve())
        empty = self.sam.run("recipients", TEAM)
        self.assertEqual((empty.returncode, empty.stdout), (NO, ""))
        self.sign(self.root, 1, *members)
        self.gather(self.sam)
        self.assertEqual(self.readers(self.sam, *members, self.alma), members)
        self.root.ok("roster", "remove", TEAM, self.ben.key, *SIGN)
        for fallen in self.cat, self.alma:
            self.root.ok("revoke", fallen.key, "--yes")
        self.gather(self.sam)
        self.assertEqual(self.readers(self.sam, *members), [self.ana])
        self.assertEqual(self.sam.api("GET", f"/v1/recipients?team={TEAM}")[1]["keys"], [self.ana.key])

    def test_a_stale_device_prints_nothing(self):
        self.sign(self.root, 1, self.ana)
        self.gather(self.sam.serve())
        self.sam.ok("recipients", TEAM)
        refusals = [self.sam.run("recipients", TEAM, "--news-within", "1h")]
        self.sam.stop()
        refusals.append(self.sam.run("recipients", TEAM))
        refusals.append(self.sam.serve().run("recipients", TEAM))
        self.assertEqual([(done.returncode, done.stdout) for done in refusals], [(STALE, "")] * 3)


if __name__ == "__main__":
    unittest.main()
