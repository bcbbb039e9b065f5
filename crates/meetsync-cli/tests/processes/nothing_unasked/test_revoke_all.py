"""`revoke-all`: only the keys that a person was shown, none after a mistake, and all of them after a second run."""

import csv
import io
import json
import os
import shutil
import subprocess
import unittest

from one_secret import ask
from support import ERROR, GIVE_UP_SECONDS, NO, PROGRAM, YES, ProcessTest
from syncs import power_cut

SIGN = "--even-if-stale", "--yes"


class Crate(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.admin = self.root.sponsor("admin", "--role", "admin", "--scope", "north")
        labels = "=1+1", 'Ana; "Pérez", 2', "محمد"
        self.tablets = [self.admin.sponsor(f"t{n}", "--label", label) for n, label in enumerate(labels)]
        self.keys = [tablet.key for tablet in self.tablets]

    def sheet(self, content):
        path = self.home / "sheet.csv"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return path

    def of(self, *keys):
        return self.sheet("\n".join(["key", *keys]))

    def revoked(self, device=None):
        return {one["revoked"]["key"] for one in (device or self.admin).ok("list", "revocations")["revocations"]}


class Revoking(Crate):
    def revokes_what_list_wrote(self):
        head, *rows = self.admin.run("list", "devices", "--csv").stdout.splitlines()
        rows = [row for row in rows if row[:64] in self.keys[:2]]
        self.assertIn("'=1+1", "".join(rows))
        sheet = self.sheet("\n".join([head, *rows]))
        self.assertIn("Would revoke: 2 keys", self.admin.run("revoke-all", sheet, "--dry-run").stdout)
        self.assertEqual(self.admin.run("revoke-all", sheet).returncode, ERROR, "nobody was asked")
        asking = self.admin.asking("revoke-all", sheet)
        self.assertTrue(asking.wait_for("It cannot be undone"))
        self.assertIn("Pérez", asking.said)
        asking.answer("n")
        self.assertNotEqual(asking.exit(), YES)
        self.assertEqual(self.revoked(), set())

        self.assertTrue(self.admin.ok("revoke-all", sheet, "--yes")["revoked"])
        self.assertEqual(self.revoked(), set(self.keys[:2]))
        again = self.admin.ok("revoke-all", sheet)["plan"]
        self.assertEqual((again["to_revoke"], set(again["already_revoked"])), ([], set(self.keys[:2])))
        self.admin.meet(self.root.serve())
        self.assertEqual(self.revoked(self.root), set(self.keys[:2]))
        self.admin.ok("audit")

    def test_without_a_daemon(self):
        self.revokes_what_list_wrote()

    def test_with_a_daemon(self):
        self.admin.serve()
        self.revokes_what_list_wrote()

    def test_sheets_as_people_save_them(self):
        a, b, _ = self.keys
        sheets = [
            f"\ufeffkey,label\r\n{a},Pérez\r\n{b},\r\n,\r\n",
            f'Label;KEY\n"x; y";{a.upper()}\ny, z; {b[:16]} \n',
            f"key\tlabel\r\n{a}\tمحمد\r\n{b}\t\r\n".encode("utf-16"),
            b"\xfe\xff" + f"key\n{a}\n{b}".encode("utf-16-be"),
            f"sep=;\nkey;label\n{a};x\n{b};y\n",
            f'"key"\r"{a}"\r"{b}"\r',
        ]
        for content in sheets:
            self.assertEqual(self.admin.ok("revoke-all", self.sheet(content), "--dry-run")["plan"]["to_revoke"], [a, b], content)

    def test_a_mistake_stops_everything_and_is_named(self):
        good = f"key;label\n{self.keys[0]};x\n"
        mistakes = {
            good + "1.23457E+15;y": "row 3: a spreadsheet has turned the key into a number",
            good + "1,23457E+63;y": "row 3: a spreadsheet has turned the key into a number",
            good + "1234567890123450;y": "Perhaps a spreadsheet has turned the key into a number",
            good + f"{self.keys[1][:15]}x;y": "row 3: the key must be 16 to 64 hex digits",
            good + f"{self.keys[1][:8]};y": "row 3: the key must be 16 to 64 hex digits",
            good + "t1;y": "row 3: the key must be",
            good + ";Tablet 1": "row 3: it names no key",
            good + f"{self.keys[0][:20]};y": "row 3: row 2 names the same key",
            good + f"{'ab' * 32};y": "row 3: no enrollment of it is held",
            good + f'{self.keys[1]};"y': "row 3: a quote is not closed",
            (good + f"{self.keys[1]};Pérez").encode("cp1252"): "save it as CSV in UTF-8",
            "\n".join(self.keys): "no row names the column `key`",
            "key\n": "no row below",
        }
        for content, cause in mistakes.items():
            done = self.admin.run("revoke-all", self.sheet(content), "--yes")
            self.assertEqual(done.returncode, ERROR, content)
            self.assertIn(cause, done.stderr)
        self.assertEqual(self.revoked(), set())

    def test_it_leaves_out_what_needs_a_revocation_of_its_own(self):
        lead, other = self.admin.sponsor("lead", "--role", "admin"), self.root.sponsor("other")
        guarded, request = self.root.request("guarded", "--guardian", self.admin.key, "--guardian", other.key)
        self.root.ok("enroll", request, *SIGN)
        self.admin.meet(self.root.serve())
        left_out = {
            self.root.key: "admin",
            lead.key: "admin",
            self.admin.key: "own_key",
            other.key: "not_entitled",
            guarded.key: "needs_cosigners",
        }
        self.admin.serve()
        for key in [*left_out, "ab" * 32]:
            for path in "/v1/revocation-batches", "/v1/revocation-batches-for-later":
                status, reply = self.admin.api("POST", path, {"keys": [self.keys[0], key]})
                self.assertEqual(status, 400, reply)
                self.assertIn(f"does not take {key}", reply["error"]["message"])
        self.assertEqual(self.revoked(), set())

        done = self.admin.run("--json", "revoke-all", self.of(*left_out, self.keys[0]), "--yes")
        self.assertEqual(done.returncode, NO)
        self.assertEqual({one["key"]: one["why"] for one in json.loads(done.stdout)["plan"]["left_out"]}, left_out)
        self.assertEqual(self.revoked(), {self.keys[0]})

    def move(self, tablet):
        self.admin.ok("enroll", ask(tablet, self.admin), "--role", "device", *SIGN)
        return tablet.key

    def test_earlier_keys_are_revoked_and_later_ones_only_named(self):
        new = [self.move(tablet) for tablet in self.tablets]
        # As if a run had been cut short between a key and its earlier one.
        self.admin.serve().api("POST", "/v1/revocation-batches", {"keys": [new[2]]})
        done = self.admin.run("revoke-all", self.of(new[0], self.keys[1], new[2]), "--yes")
        self.assertRegex(done.stdout, f"NEW KEY, which is NOT REVOKED: .*{new[1]}")
        self.assertEqual(self.revoked(), {*self.keys, new[0], new[2]})

    def test_papers_revoke_nothing_until_one_is_imported(self):
        new, papers = self.move(self.tablets[0]), self.home / "papers"
        for _ in range(2):
            self.assertFalse(self.admin.ok("revoke-all", self.of(new, self.keys[1]), "--for-later", papers, "--yes")["revoked"])
        self.assertEqual({file.name for file in papers.iterdir()}, {f"{new}.paper", f"{self.keys[1]}.paper"})
        self.assertEqual({path.stat().st_mode & 0o077 for path in [papers, *papers.iterdir()]}, {0})
        self.assertEqual(self.revoked(), set())
        self.admin.meet(self.root.serve())
        self.root.ok("import", papers / f"{new}.paper", "--yes")
        self.assertEqual(self.revoked(self.root), {new, self.keys[0]})


class Interrupted(ProcessTest):
    def crate(self, count):
        root, sheet = self.founder(), self.home / "sheet.csv"
        (root.dir / "config.toml").write_text("disk_reserve_bytes = 262144\ndisk_ballast_bytes = 0\n")
        requests, invitation = self.home / "requests", root.ok("invite")["invitation"]
        requests.mkdir()
        for n in range(count):
            (requests / f"t{n}").write_text(self.device(f"t{n}").ok("join", invitation)["request"])
        sheet.write_text("request\n" + "\n".join(f"t{n}" for n in range(count)))
        keys = {one["key"] for one in root.ok("enroll-all", requests, sheet, *SIGN)["enrolled"]}
        sheet.write_text("\n".join(["key", *keys]))
        return root, sheet, keys

    def test_a_second_run_finishes_after_a_full_disk(self):
        # More than the small reserve holds.
        _, _, keys = self.crate(700)
        script = """mkdir disk; mount -t tmpfs -o size=64m none disk; cp -a root disk
        run() { "$0" --dir disk/root --json "$@" || true; }
        run status > /dev/null; cat /dev/zero > disk/filler || true
        run revoke-all sheet.csv --yes; rm disk/filler; run revoke-all sheet.csv --yes; run list revocations"""
        command = ["unshare", "-rm", "sh", "-ec", script, os.path.abspath(PROGRAM)]
        done = subprocess.run(command, cwd=self.home, capture_output=True, text=True, timeout=GIVE_UP_SECONDS)
        self.assertEqual(done.returncode, YES, done.stderr)
        full, finished, listed = map(json.loads, done.stdout.splitlines())
        self.assertEqual((full["error"]["code"], finished["revoked"]), ("disk_full", True))
        self.assertEqual({one["revoked"]["key"] for one in listed["revocations"]}, keys)

    def test_a_second_run_finishes_after_a_power_cut_at_any_sync(self):
        # More than one commit holds.
        (root, sheet, keys), disk = self.crate(70), self.home / "disk"
        original, root.dir, counts = root.dir, disk / "root", []
        for sync in range(1000):
            shutil.copytree(original, root.dir, symlinks=True)
            with power_cut(disk, FAULT_AT=sync):
                has_finished = root.run("revoke-all", sheet, "--yes").returncode == YES
            counts.append(len(root.ok("revoke-all", sheet, "--yes")["plan"]["already_revoked"]))
            rows = csv.DictReader(io.StringIO(root.run("list", "revocations", "--csv").stdout))
            self.assertEqual({row["key"] for row in rows}, keys, sync)
            shutil.rmtree(disk)
            if has_finished:
                break
        self.assertEqual((has_finished, counts[-1]), (True, len(keys)), "what was confirmed is kept")
        self.assertTrue(any(0 < count < len(keys) for count in counts), counts)


class Guardians(ProcessTest):
    def test_enroll_all_warns_unless_a_standby_can_revoke(self):
        root, requests, sheet = self.founder(), self.home / "requests", self.home / "sheet.csv"
        admin, standby = (root.sponsor(name, "--role", "admin", "--scope", "north") for name in ("admin", "standby"))
        admin.meet(root.serve())
        requests.mkdir()
        guardians = {"none": [], "sponsor": [admin.key], "both": [admin.key, standby.key], "standby": [standby.key]}
        for name, keys in guardians.items():
            device, request = admin.request(f"by-{name}", *(word for key in keys for word in ("--guardian", key)))
            (requests / name).write_text(request)
        sheet.write_text("\n".join(["request", *guardians]))
        warning = "only this device and the admins above it could revoke 3 keys: none, sponsor, both"
        self.assertIn(warning, admin.run("enroll-all", requests, sheet, "--dry-run").stderr)
        self.assertEqual(admin.ok("enroll-all", requests, sheet, *SIGN)["unguarded"], ["none", "sponsor", "both"])
        for each in admin, standby:
            each.meet(root)
        sheet.write_text(f"key\n{device.key}")
        standby.ok("revoke-all", sheet, "--yes")
        self.assertEqual(standby.standing(device.key), "revoked")


if __name__ == "__main__":
    unittest.main()
