"""What people type, paste and save gives the same result as a clean input, or a message that names the cause."""

import json
import os
import shutil
import subprocess
import textwrap
import unicodedata
import unittest

from support import ERROR, PROGRAM, YES, ProcessTest


class Settings(ProcessTest):
    def start_with(self, saved):
        root = self.founder()
        (root.dir / "config.toml").write_bytes(saved)
        return root, json.loads(root.start("--json", "serve", "--listen", "127.0.0.1:0").stdout.readline())

    def test_a_capital_m_is_not_taken_for_months(self):
        root, said = self.start_with(b'stale_after = "30M"\n')
        self.assertIn("minutes or months", said["error"]["message"])
        self.assertIn("minutes or months", root.run("console", "--for", "30M").stderr)
        self.assertIn("minutes or months", root.run("meet", "127.0.0.1:1", "--limit", "1M").stderr)

    def assert_is_read(self, encoding):
        root, said = self.start_with('# Dépôt\r\nstale_after = "30m"\r\n'.encode(encoding))
        root.address = said["listen"]
        for name in "one", "two":
            peer = root.sponsor(name)
            peer.meet(root)
            peer.meet(root)
        self.assertTrue(1500 < root.ok("status")["fresh_for_seconds"] <= 1800)

    def test_a_file_from_notepad(self):
        self.assert_is_read("utf-8-sig")

    def test_a_file_from_powershell(self):
        self.assert_is_read("utf-16")

    def test_a_comment_in_a_code_page(self):
        self.assert_is_read("cp1252")


class Tickets(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.depot, self.stolen = self.root.sponsor("depot").serve(), self.root.sponsor("stolen").key
        self.root.ok("revoke", self.stolen, "--yes")
        self.text = self.root.run("export", "--urgent").stdout.strip()

    def assert_is_taken(self, argument):
        tally = self.depot.ok("import", argument)
        self.assertEqual(tally["stored"] + tally["already_held"], 1)
        self.assertEqual(self.depot.standing(self.stolen), "revoked")

    def test_as_chats_and_editors_leave_it(self):
        text, lines = self.text, textwrap.wrap(self.text, 60)
        for form in (
            text.replace("-", "-\n", 1),
            text.capitalize()[0] + text[1:],
            "\u200e" + text + "\u200f",
            "".join(f"> {line}\r\n" for line in lines),
            "=\r\n".join(lines),
            "\u00ad".join(lines),
            text.replace("-", "\u2011"),
            f"\u201c{text}\u201d.",
            f"```\n{text}\n```",
            f"_{text}_",
            f"{text}--Ana",
            f"[09:14] Ana: for meetsync, import this: {text} Thanks\n-- \nSent: from my phone",
        ):
            with self.subTest(form):
                self.assert_is_taken(form)
                for encoding in "utf-8", "utf-8-sig", "utf-16":
                    (self.home / "saved").write_text(form, encoding)
                    self.assert_is_taken(self.home / "saved")

    def test_one_that_cannot_be_read_has_its_true_reason(self):
        text = self.text
        for form, reason in (
            (text[:-9] + " Thanks", "damaged or cut short"),
            (text.lower(), "damaged or cut short"),
            (text[20:], "copy the text again from its start"),
            (f"{text}\n{text}", "more than one"),
        ):
            done = self.depot.run("import", "--", form)
            self.assertEqual(done.returncode, ERROR)
            self.assertIn(reason, done.stderr)
        self.assertEqual(self.depot.standing(self.stolen), "unknown")

    def test_an_endless_file_is_refused(self):
        self.assertIn("larger than 32 MiB", self.depot.run("accept", "/dev/zero").stderr)


class Sheets(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root, self.requests = self.founder().serve(), self.home / "requests"
        self.requests.mkdir()

    def ask(self, name):
        device, request = self.root.request(f"d{len(list(self.requests.iterdir()))}")
        (self.requests / f"{name}.txt").write_text(request)
        return device.key

    def enroll_all(self, sheet, encoding="utf-8"):
        (self.home / "sheet").write_bytes(sheet.encode(encoding))
        return self.root.run("enroll-all", self.requests, self.home / "sheet", "--new-teams", "--even-if-stale", "--yes")

    def labels(self):
        return {one["key"]: one["label"] for one in self.root.ok("list", "devices")["devices"] if one.get("label")}

    def test_as_spreadsheets_save_them(self):
        label = 'Zoë\'s 10" tablet; a, b'
        quoted = '"' + label.replace('"', '""') + '"'
        for number, (sheet, encoding) in enumerate(
            (
                ("request,label\r\nNAME,LABEL\r\n", "utf-8-sig"),
                ("request;label;Model, size\nNAME;LABEL;x\n", "utf-8"),
                ("Request\tLabel\r\nNAME\tLABEL\r\n", "utf-16"),
                ("sep=;\nrequest;label\nNAME;LABEL", "utf-8"),
                ("Inventory,,\n,,\n\nlabel,request,\nLABEL ,\u00a0NAME\u200b,\n,,\n", "utf-8"),
                ('request,notes,label\rNAME,"two\rlines",LABEL\r', "utf-8"),
            )
        ):
            with self.subTest(sheet):
                key = self.ask(unicodedata.normalize("NFD", f"é{number}"))
                done = self.enroll_all(sheet.replace("NAME", f"é{number}").replace("LABEL", quoted), encoding)
                self.assertEqual(done.returncode, YES, done.stderr)
                self.assertEqual(self.labels()[key], label)

    def test_a_cell_in_a_column_with_no_name_is_not_passed_over_in_silence(self):
        self.ask("t1")
        self.assertIn("not read: column 4 (no name).", self.enroll_all("request,label,scope,,\nt1,A,,north,\n").stderr)

    def test_a_mistake_is_named_under_its_row_and_nothing_is_signed(self):
        keys = [self.ask(name) for name in ("t1", "t2")]
        for sheet, reason in (
            ('request,label\nt1,"Tablet 1\nt2,Tablet 2\n', "row 2: a quote is not closed"),
            ('request,notes\nt1,"cracked\nt2,new\n', "row 2: a quote is not closed"),
            ('request,label\nt1,"Tablet 1\nt2,"Tablet 2\n', "row 2: a quote is not closed"),
            ('request,label\nt1,"Tablet 1\nt2,Tablet 10"\n', "row 2: the label has a line break"),
            ('request,label\nt1,"Big" tablet\n', "row 2: a quote"),
            ('request,label\nt1, "Tablet 1"\n', "row 2: a quote"),
            ("request,label\nt1,Smith, John\n", "row 2: it has 3 cells for 2 columns"),
            ('request,role,notes\r\n\r\nt1,,"a\r\nb"\r\n\r\nt2,boss,\r\n', "row 5: the role"),
            ("t1,Tablet 1\nrequest,label\nt2,Tablet 2\n", "row 1: it is above the columns' names"),
            ("request|label\nt1|Tablet 1\n", "commas, semicolons or tabs"),
            ("request,label,Label\nt1,a,b\n", "`label` twice"),
        ):
            with self.subTest(sheet):
                done = self.enroll_all(sheet)
                self.assertEqual(done.returncode, ERROR)
                self.assertIn(reason, done.stderr)
        self.assertIn("save it as CSV in UTF-8", self.enroll_all("request,label\nt1,Zoë\n", "cp1252").stderr)
        self.assertEqual([self.root.standing(key) for key in keys], ["unknown"] * 2)


class Folders(ProcessTest):
    def test_a_name_that_is_not_utf8_gives_whole_json(self):
        root = self.founder(os.fsdecode(b"d\xe9p\xf4t")).serve()
        self.assertEqual(root.ok("status")["standing"], "trusted")

    def test_a_disk_that_was_just_formatted(self):
        (self.home / "root" / "lost+found").mkdir(parents=True)
        self.assertEqual(self.founder().ok("status")["standing"], "trusted")


@unittest.skipUnless(os.geteuid() == 0, "only root can act as two users")
class AnotherUsersFolder(ProcessTest):
    def setUp(self):
        super().setUp()
        self.home.chmod(0o777)
        self.program, self.owned = shutil.copy(PROGRAM, self.home), self.device("owned")
        self.assertEqual(self.as_owner("found").returncode, YES)
        self.assertEqual(self.as_owner("export", self.home / "bundle").returncode, YES)

    def as_owner(self, *arguments):
        command = [self.program, *self.owned.command(*arguments)[1:]]
        return subprocess.run(command, user=65534, group=65534, capture_output=True, text=True, check=False)

    def test_root_is_refused_and_leaves_no_file(self):
        for command in ("import", self.home / "bundle"), ("snapshot", self.home / "s"), ("compact", "--yes"), ("name", "a", "self"):
            self.assertIn("sudo -u '#65534'", self.owned.run(*command).stderr)
        self.assertEqual({path.stat().st_uid for path in self.owned.dir.rglob("*")}, {65534})
        self.assertEqual(self.as_owner("status").returncode, YES)

    def test_its_parent_need_not_be_readable(self):
        self.owned = self.device("passed-through")
        self.owned.dir.mkdir(mode=0o700, exist_ok=True)
        os.chown(self.owned.dir, 65534, 65534)
        self.home.chmod(0o711)
        for command in "found", "status":
            done = self.as_owner(command)
            self.assertEqual(done.returncode, YES, done.stderr)

    def test_a_file_that_root_has_left_is_named_with_its_cure(self):
        os.chown(self.owned.dir / "store" / "manifest", 0, 0)
        self.assertIn("chown -R 65534", self.as_owner("status").stderr)
        subprocess.run(["chown", "-R", "65534", self.owned.dir], check=True)
        self.assertEqual(self.as_owner("status").returncode, YES)


if __name__ == "__main__":
    unittest.main()
