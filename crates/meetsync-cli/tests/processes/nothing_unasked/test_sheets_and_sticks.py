"""What goes between a spreadsheet or a stick and the commands for batches."""

import csv
import io
import unittest

from known_issues import known_issue
from support import ERROR, ProcessTest
from syncs import power_cut


class Batches(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root, self.requests, self.sheet = self.founder(), self.home / "requests", self.home / "sheet.csv"
        self.tablet, request = self.root.request("tablet")
        self.requests.mkdir()
        (self.requests / "t1").write_text(request)
        self.enroll = "enroll-all", self.requests, self.sheet, "--even-if-stale", "--yes"

    def test_the_welcomes_outlast_pulling_the_stick_out(self):
        self.sheet.write_text("request\nt1\n")
        (stick := self.home / "stick").mkdir()
        with power_cut(stick):
            self.root.ok(*self.enroll, "--welcomes", stick / "welcomes")
        self.tablet.ok("accept", stick / "welcomes/t1.welcome")

    def test_further_headings_for_an_end(self):
        for head in "Last day", "To", "Leaving date":
            self.sheet.write_text(f"request,{head}\nt1,2030-01-31\n")
            done = self.root.run(*self.enroll)
            self.assertEqual(done.returncode, ERROR, head)
            self.assertIn("seems to say when access ends", done.stderr)
        self.sheet.write_text("request,Issued to,Last name\nt1,Ana,Day\n")
        self.assertEqual(self.root.ok(*self.enroll)["unread_columns"], ["issued to", "last name"])

    @known_issue(13355, "the label has changed")
    def test_a_label_with_a_quote_comes_back_from_a_list(self):
        self.sheet.write_text('request,label\nt1,"Tablet 10"""\n')
        self.root.ok(*self.enroll)
        rows = csv.DictReader(io.StringIO(self.root.run("list", "devices", "--csv").stdout.lstrip("\ufeff")))
        labels = {row["key"]: row["label"] for row in rows}
        self.assertEqual(labels[self.tablet.key], 'Tablet 10"', "the label has changed")


if __name__ == "__main__":
    unittest.main()
