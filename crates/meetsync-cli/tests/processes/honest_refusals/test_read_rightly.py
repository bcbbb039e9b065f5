"""What a person hands in is read rightly or refused, and a reply means what the manual says."""

import json
import struct
import subprocess
import textwrap
import unittest
import zlib

from support import ERROR, YES, ProcessTest

BLACK, WHITE, CLEAR_BLACK, CLEAR_WHITE = b"\0\xff", b"\xff\xff", b"\0\0", b"\xff\0"


def png(rows):
    """`rows` are lists of pixels, each a grey and an alpha."""

    def chunk(data):
        return struct.pack(">I", len(data) - 4) + data + struct.pack(">I", zlib.crc32(data))

    header = struct.pack(">IIBBBBB", len(rows[0]), len(rows), 8, 4, 0, 0, 0)
    pixels = zlib.compress(b"".join(b"\0" + b"".join(row) for row in rows))
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR" + header) + chunk(b"IDAT" + pixels) + chunk(b"IEND")


class TwoRevocations(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.depot = self.root.sponsor("depot")
        self.keys = [self.root.sponsor(name).key for name in ("ana", "ben")]
        for key in self.keys:
            self.root.ok("revoke", key, "--yes")

    def test_a_second_ticket_that_has_lost_its_prefix_is_not_passed_over(self):
        first, second = (self.root.ok("export", "--urgent", "--key", key)["bundle"] for key in self.keys)
        body = second.split(":")[1]
        for text in f"{first}\n{body}", f"{body}\n{first}", f"{first} and {second[3:]}.", f"{first}\n\n{textwrap.fill(body, 60)}":
            with self.subTest(text):
                (self.home / "message").write_text(text)
                self.assertIn("more than one", self.depot.run("import", self.home / "message").stderr)
        self.assertEqual(self.depot.run("import", f"For {self.keys[0]}: {first}\nNot {self.keys[1]}.").returncode, YES)

    def test_nor_behind_many_keys_or_glued_to_other_letters(self):
        first, second = (self.root.ok("export", "--urgent", "--key", key)["bundle"] for key in self.keys)
        body, keys = second.split(":")[1], f"{self.root.key}\n" * 200
        for other in keys + body, second.replace(":", ""), f"_{body}_", textwrap.fill(body, 10):
            with self.subTest(other[-200:]):
                (self.home / "message").write_text(f"{first}\nand\n{other}")
                self.assertIn("more than one", self.depot.run("import", self.home / "message").stderr)
        (self.home / "message").write_text(f"{keys}{first}\nAfter that, ASK AT THE DEPOT.")
        self.depot.ok("import", self.home / "message")

    def test_nor_behind_much_other_base64(self):
        first, second = (self.root.ok("export", "--urgent", "--key", key)["bundle"] for key in self.keys)
        (self.home / "message").write_text("AwAA\n" * 20_000 + f"{first}\nand\n{second.split(':')[1]}")
        self.assertIn("more than one", self.depot.run("import", self.home / "message").stderr)

    def import_two_behind_asset_tags(self, count):
        first, second = (self.root.ok("export", "--urgent", "--key", key)["bundle"] for key in self.keys)
        tags = "".join(f"A{number:04}\n" for number in range(count))
        (self.home / "message").write_text(f"{tags}{first}\nand\n{second.split(':')[1]}")
        return self.depot.run("import", self.home / "message")

    def test_nor_behind_a_list_of_asset_tags(self):
        self.assertIn("more than one", self.import_two_behind_asset_tags(2000).stderr)

    def test_control_nor_behind_a_shorter_list(self):
        self.assertIn("more than one", self.import_two_behind_asset_tags(1000).stderr)

    def code(self, key, size, dark=BLACK, light=WHITE):
        done = self.root.run("export", "--urgent", "--key", key, "--qr")
        lines = [line for line in (done.stderr + done.stdout).splitlines() if line and set(line) <= set(" ▀▄█")]
        modules = [[letter in half for letter in line] for line in lines for half in ("▀█", "▄█")]
        return [[dark if is_dark else light for is_dark in row for _ in range(size)] for row in modules for _ in range(size)]

    def scan(self, rows):
        width = max(map(len, rows))  # Two codes can differ in size.
        rows = [row + [WHITE] * (width - len(row)) for row in rows]
        (self.home / "code.png").write_bytes(png(rows))
        return self.depot.run("import", self.home / "code.png")

    def test_an_inverted_or_transparent_code_is_read(self):
        for colours in (BLACK, WHITE), (WHITE, BLACK), (BLACK, CLEAR_BLACK), (WHITE, CLEAR_WHITE):
            with self.subTest(colours):
                done = self.scan(self.code(self.keys[0], 6, *colours))
                self.assertEqual(done.returncode, YES, done.stderr)

    def test_a_code_whose_dark_squares_are_transparent_is_read(self):
        done = self.scan(self.code(self.keys[0], 6, CLEAR_BLACK, WHITE))
        self.assertEqual(done.returncode, YES, done.stderr)

    def scan_beside_erased(self, dark):
        rows = self.code(self.keys[0], 6) + self.code(self.keys[1], 6, dark, CLEAR_WHITE)
        width = max(map(len, rows))
        return self.scan([row + [CLEAR_WHITE] * (width - len(row)) for row in rows])

    def test_an_erased_code_does_not_count(self):
        done = self.scan_beside_erased(CLEAR_BLACK)
        self.assertEqual(done.returncode, YES, done.stderr)

    def test_control_nor_does_an_erased_blank(self):
        done = self.scan_beside_erased(CLEAR_WHITE)
        self.assertEqual(done.returncode, YES, done.stderr)

    def test_a_large_picture_is_not_shrunk_for_nothing(self):
        """It has a quarter of a photo's 64 million pixels, and under a quarter of the reader's memory."""
        rows = [row + [WHITE] * (4000 - len(row)) for row in self.code(self.keys[0], 20)]
        (self.home / "code.png").write_bytes(png(rows + [[WHITE] * 4000] * (4000 - len(rows))))
        command = "prlimit", f"--data={220 << 20}", *self.depot.command("import", self.home / "code.png")
        done = subprocess.run(command, capture_output=True, text=True)
        self.assertEqual(done.returncode, YES, done.stderr)

    def test_one_of_two_codes_is_not_taken_in_silence(self):
        large = self.code(self.keys[0], 6)
        for size, colours in (6, ()), (2, ()), (6, (WHITE, BLACK)):
            with self.subTest(size=size, colours=colours):
                rows = large + self.code(self.keys[1], size, *colours)
                width = max(map(len, rows))
                self.assertIn("several QR codes", self.scan([row + [WHITE] * (width - len(row)) for row in rows]).stderr)

    def test_nor_if_the_second_cannot_be_read(self):
        first, second = (self.code(key, 6) for key in self.keys)
        second[90:-90] = [[WHITE] * len(row) for row in second[90:-90]]
        self.assertIn("several QR codes", self.scan(first + second).stderr)


class Admins(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()

    def test_a_misspelt_column_signs_nothing(self):
        device, request = self.root.request("tablet")
        (self.home / "requests").mkdir()
        (self.home / "requests/t1.txt").write_text(request)

        def enroll_all(heads):
            (self.home / "sheet").write_text(f"request,{heads}\nt1,north,north\n")
            return self.root.run("enroll-all", self.home / "requests", self.home / "sheet", "--new-teams", "--even-if-stale", "--yes")

        for heads, meant in ("label,Teams", "team"), ("lable,team", "label"), ("scop,team", "scope"):
            self.assertIn(f"`{meant}`", enroll_all(heads).stderr)
            self.assertEqual(self.root.standing(device.key), "unknown")
        self.assertEqual(enroll_all("team,term").returncode, YES)

    def test_nor_does_a_column_with_more_words_in_its_heading(self):
        device, request = self.root.request("tablet")
        (self.home / "requests").mkdir()
        (self.home / "requests/t1.txt").write_text(request)

        def enroll_all(heads):
            (self.home / "sheet").write_text(f"request,{heads}\nt1,north,north\n")
            return self.root.run("enroll-all", self.home / "requests", self.home / "sheet", "--new-teams", "--even-if-stale", "--yes")

        for head, meant in ("Team name", "team"), ("team_id", "team"), ("Teams:", "team"), ("Key (16 digits)", "key"):
            self.assertIn(f"meant as `{meant}`", enroll_all(f"label,{head}").stderr)
            self.assertEqual(self.root.standing(device.key), "unknown")
        self.assertEqual(enroll_all("team,Team keyboard").returncode, YES)

    def standing_after_a_sheet_with(self, head):
        device, request = self.root.request("tablet")
        (self.home / "requests").mkdir()
        (self.home / "requests/t1.txt").write_text(request)
        (self.home / "sheet").write_text(f"request,{head}\nt1,north\n")
        self.root.run("enroll-all", self.home / "requests", self.home / "sheet", "--new-teams", "--even-if-stale", "--yes")
        return self.root.standing(device.key)

    def test_nor_if_the_words_are_joined(self):
        self.assertEqual(self.standing_after_a_sheet_with("TeamName"), "unknown", "it is enrolled")

    def test_control_nor_if_they_stand_apart(self):
        self.assertEqual(self.standing_after_a_sheet_with("Team Name"), "unknown")

    def test_a_repeated_enrollment_does_not_undo_a_removal(self):
        device, request = self.root.request("tablet")
        enroll = "enroll", request, "--team", "north", "--new-team", "--even-if-stale", "--yes"
        self.root.ok(*enroll)
        self.root.ok("roster", "remove", "north", device.key, "--even-if-stale", "--yes")
        again = self.root.run(*enroll)
        self.assertEqual(self.root.api("GET", "/v1/team?team=north")[1]["roster"]["members"], [], "it is put back")
        self.assertEqual(again.returncode, ERROR)
        self.assertIn("roster add north", again.stderr)
        self.root.ok("roster", "add", "north", device.key, "--even-if-stale", "--yes")
        self.root.ok(*enroll)

    def test_a_whole_bundle_catches_up_after_one_with_a_pending_fact(self):
        alma, omar = (self.root.sponsor(name, "--role", "admin", "--scope", "north") for name in ("alma", "omar"))
        tablet = alma.sponsor("tablet").serve()
        for device in alma, tablet, tablet:
            device.meet(self.root)
        self.root.ok("export", self.home / "news")
        consent = tablet.ok("handover", "consent", omar.ok("invite")["invitation"], "--yes", "--even-if-stale")["consent"]
        self.assertEqual(omar.ok("import", consent, self.home / "news")["pending"], 1)
        self.assertTrue(omar.serve().api("GET", "/v1/status")[1]["caught_up"])

    def test_a_consent_is_no_sign_of_life_in_1970(self):
        alma, noor = (self.root.sponsor(name, "--role", "admin", "--scope", "north") for name in ("alma", "noor"))
        ivo = alma.sponsor("ivo", "--role", "admin", "--scope", "north/clinic").serve()
        for device in alma, ivo, ivo:
            device.meet(self.root)
        ivo.ok("deputy", "consent", noor.ok("invite")["invitation"], "--yes")
        ivo.meet(self.root)
        regions = self.root.api("GET", "/v1/fleet")[1]["regions"]
        self.assertEqual([team["last_signed"] for region in regions for team in region["teams"]], [None])

    def test_labels_fit_the_schema_of_every_response(self):
        described = self.root.api("GET", "/v1/openapi.json")[1]
        closed = [name for name, schema in described["components"]["schemas"].items() if schema.get("additionalProperties") is False]
        responses = str([operation["responses"] for path in described["paths"].values() for operation in path.values()])
        self.assertTrue(closed)
        self.assertEqual([name for name in closed if f"/{name}'" in responses], [])


class Requests(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.depot, self.ana, self.ben = (self.root.sponsor(name) for name in ("depot", "ana", "ben"))
        self.root.ok("roster", "sign", "north", self.ana.key, self.ben.key, "--even-if-stale", "--yes")
        self.depot.serve().meet(self.root)
        self.challenge = self.depot.ok("challenge")["challenge"]

    def order(self, member, body):
        (self.home / "body").write_text(body)
        signed = member.ok("sign", self.home / "body", "--for", self.depot.key, "--team", "north", "--challenge", self.challenge)
        decision = json.loads(self.depot.run("--json", "verify", signed["request"], "--team", "north").stdout)
        return decision.get("why", decision["answer"])

    def test_only_the_request_that_counted_is_called_replayed(self):
        tries = (self.ana, "tents"), (self.ben, "tents"), (self.ana, "blankets"), (self.ana, "tents")
        self.assertEqual([self.order(*one) for one in tries], ["allowed", "expired", "expired", "replayed"])

    def test_a_retry_after_a_restart_learns_that_it_may_have_counted(self):
        self.assertEqual(self.order(self.ana, "tents"), "allowed")
        self.depot.stop()
        self.depot.serve().meet(self.root)
        self.assertEqual([self.order(member, "tents") for member in (self.ana, self.ben)], ["forgotten"] * 2)


if __name__ == "__main__":
    unittest.main()
