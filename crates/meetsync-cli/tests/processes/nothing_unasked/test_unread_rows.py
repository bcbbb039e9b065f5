"""No row of a sheet, and no key in one, is passed over in silence."""

import unittest

from support import ERROR, YES
from test_revoke_all import Crate


class Unread(Crate):
    def assert_mistakes(self, mistakes):
        for content, cause in mistakes.items():
            with self.subTest(content):
                done = self.admin.run("revoke-all", self.sheet(content), "--dry-run")
                self.assertEqual(done.returncode, ERROR, done.stdout)
                self.assertIn(cause, done.stderr)

    def test_keys_above_the_headings(self):
        a, b, _ = self.keys
        self.assert_mistakes({
            f"{a},\r\nkey,note\r\n{b},crate 7\r\n": f"row 1: the key {a[:16]} is above",
            f"Lost,\nand {a[:16].upper()} too,\nkey,note\n{b},\n": f"row 2: the key {a[:16]} is above",
            f"key,{a}\n{b},\n": f"row 1: the key {a[:16]} is above",
        })

    def test_rows_between_two_stray_quotes(self):
        a, b, c = self.keys
        self.assert_mistakes({
            f'key,note\n{a},river\n{b},"\n{c},"\n': "row 3: a cell has a line break",
            f'name\tnote\tkey\nAna\t"\t{a}\nBen\t"\t{b}\n': "row 2: a cell has a line break",
            f'key,note\n{a},"cracked\n{b},fine\n{c},screen 10"\n': "row 2: a cell has a line break",
            f'key,"note\n{a},screen 10"\n{b},\n': "row 1: a cell has a line break",
            f'key,label\n{a},"\n{b}"\n': f"row 2: the key {b[:16]} is in",
        })

    def test_and_so_for_enroll_all(self):
        (self.home / "requests").mkdir()
        done = self.admin.run("enroll-all", self.home / "requests", self.sheet('request,label\nt1,"\nt2,"\n'), "--dry-run")
        self.assertEqual(done.returncode, ERROR)
        self.assertIn("row 2: a cell has a line break", done.stderr)

    def test_a_second_column_of_keys(self):
        a, b, _ = self.keys
        self.assert_mistakes({
            f"name,key,key 2\nAna,{a},{b}\n": f'row 2: the key {b[:16]} is in "key 2"',
            f"name,key,\nAna,{a},{b[:16]}\n": f'row 2: the key {b[:16]} is in "column 3 (no name)"',
            f"key,note\n{a},with {'ab' * 32}\n": "row 2: the key abababababababab is in",
        })

    def test_all_else_that_is_not_read_is_named(self):
        a, b, _ = self.keys
        sheet = self.sheet(f'Crate 7,,\nkey,SIM,note\n{a},89254021234567890123,"two\nlines"\n{b},,with {a[:16]}\n')
        done = self.admin.run("revoke-all", sheet, "--dry-run")
        self.assertEqual(done.returncode, YES, done.stderr)
        self.assertIn("not read: row 1.", done.stderr)
        self.assertIn("not read: sim, note.", done.stderr)
        result = self.admin.ok("revoke-all", sheet, "--dry-run")
        self.assertEqual((result["unread_rows"], result["unread_columns"]), ([1], ["sim", "note"]))

    def test_no_label_spoils_the_programs_own_list(self):
        labels = "Jos\ufffd", self.keys[0]
        keys = [self.admin.sponsor(f"c{n}", "--scope", "north/c", "--label", label).key for n, label in enumerate(labels)]
        sheet = self.sheet(self.admin.run("list", "devices", "--scope", "north/c", "--csv").stdout)
        self.assertCountEqual(self.admin.ok("revoke-all", sheet, "--dry-run")["plan"]["to_revoke"], keys)


if __name__ == "__main__":
    unittest.main()
