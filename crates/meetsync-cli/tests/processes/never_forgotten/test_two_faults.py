"""A second fault, or a compaction, on top of a state that a device copes with."""

import re
import shutil
import subprocess
import time
import unittest

from known_issues import known_issue
from support import ERROR, YES, ProcessTest


class DeclinedRoster(ProcessTest):
    def assert_the_dropped_member_stays_out(self, harm):
        root = self.founder().serve()
        admin = root.sponsor("admin", "--role", "admin", "--scope", "north/a")
        tablet, uninformed, member = map(root.sponsor, ["tablet", "uninformed", "member"])
        admin.meet(root)
        admin.ok("roster", "sign", "north/a", member.key, "--even-if-stale")
        admin.meet(root)
        for device in tablet, uninformed:
            device.meet(root)
        config = tablet.dir / "config.toml"
        usual = config.read_text()
        config.write_text(re.sub("(?m)^team_allowance_bytes = .*", "team_allowance_bytes = 1", usual))
        admin.ok("roster", "sign", "north/a", tablet.key, "--even-if-stale")
        admin.meet(root)
        tablet.run("meet", root.address)
        config.write_text(usual)

        harm(tablet.dir / "store")
        tablet.serve().meet(uninformed.serve())
        question = f"/v1/allowed?key={member.key}&team=north/a"
        self.assertEqual(tablet.api("GET", question)[1].get("error", {}).get("stale", {}).get("reason"), "fact_awaited")
        tablet.meet(root)
        self.assertEqual(tablet.api("GET", question)[0], 200)

    def test_control_none(self):
        self.assert_the_dropped_member_stays_out(lambda _: None)

    def test_one_flipped_bit(self):
        def flip(store):
            content = bytearray((store / "awaited").read_bytes())
            content[10] ^= 1
            (store / "awaited").write_bytes(content)

        self.assert_the_dropped_member_stays_out(flip)

    def test_a_wipe(self):
        self.assert_the_dropped_member_stays_out(shutil.rmtree)


class KnownKey(ProcessTest):
    def request_of_a_cut_off_key(self, is_compacted):
        root = self.founder().serve()
        admin = root.sponsor("admin", "--role", "admin")
        admin.meet(root)
        stolen = admin.sponsor("stolen")
        admin.meet(root)
        root.ok("revoke", admin.key, "--yes")
        if is_compacted:
            root.ok("compact", "--yes")
        return root, stolen.ok("join", root.ok("invite")["invitation"], "--keep-key", "--even-if-stale", "--yes")["request"]

    def assert_enroll_refuses(self, is_compacted):
        root, request = self.request_of_a_cut_off_key(is_compacted)
        self.assertEqual(root.run("enroll", request, "--yes", "--even-if-stale").returncode, ERROR, "it is enrolled")

    def test_a_cut_off_key_after_compact(self):
        self.assert_enroll_refuses(True)

    def test_control_without(self):
        self.assert_enroll_refuses(False)

    def test_nor_does_a_provision_make_it_new(self):
        root, request = self.request_of_a_cut_off_key(True)
        root.ok("snapshot", self.home / "stick")
        root.stop()
        root.ok("provision", self.home / "stick")
        self.assertIn("cut off", root.run("enroll", request, "--yes", "--even-if-stale").stderr)

    def assert_a_harmed_note_changes_nothing(self, harm):
        """An earlier release kept the dropped keys in that file."""
        root, request = self.request_of_a_cut_off_key(True)
        root.ok("snapshot", self.home / "stick")
        harm(root.dir / "store/dropped-keys")
        self.assertIn("cut off", root.run("enroll", request, "--yes", "--even-if-stale").stderr)
        self.assertEqual(root.api("POST", "/v1/summaries", {"keys": [root.key]})[0], 200)
        root.stop()
        root.ok("provision", self.home / "stick")
        self.assertIn("cut off", root.run("enroll", request, "--yes", "--even-if-stale").stderr)
        root.sponsor("new")

    def test_nor_does_an_unreadable_note(self):
        # A loop, which not even the superuser can open.
        self.assert_a_harmed_note_changes_nothing(lambda note: note.symlink_to(note.name))

    def test_nor_a_damaged_note(self):
        self.assert_a_harmed_note_changes_nothing(lambda note: note.write_bytes(b"damaged"))

    def test_a_key_dropped_while_the_note_was_damaged(self):
        root, first = self.request_of_a_cut_off_key(True)
        other = root.sponsor("other", "--role", "admin")
        other.meet(root)
        stolen = other.sponsor("others")
        other.meet(root)
        root.ok("revoke", other.key, "--yes")
        request = stolen.ok("join", root.ok("invite")["invitation"], "--keep-key", "--even-if-stale", "--yes")["request"]
        (note := root.dir / "store/dropped-keys").write_bytes(b"damaged")
        self.assertGreater(root.ok("compact", "--yes")["dropped_facts"], 0)
        note.unlink(missing_ok=True)
        for one in first, request:
            self.assertEqual(root.run("enroll", one, "--yes", "--even-if-stale").returncode, ERROR, "it is enrolled")

    def test_a_thief_who_passes_a_listed_key_off_as_new_gets_no_place(self):
        root = self.founder().serve()
        admin = root.sponsor("admin", "--role", "admin")
        stolen, posing = admin.sponsor("stolen"), self.device("posing")
        admin.meet(root)
        root.ok("roster", "sign", "north", stolen.key, "--even-if-stale")
        root.ok("revoke", admin.key, "--yes")
        root.ok("compact", "--yes")
        posing.ok("key")
        (posing.dir / "secret.key").write_text((stolen.dir / "secret.key").read_text().split("# ")[0])
        asked = posing.ok("join", root.ok("invite")["invitation"])
        self.assertEqual((asked["key"], root.standing(stolen.key)), (stolen.key, "unknown"))
        self.assertIn("cut off", root.run("enroll", asked["request"], "--yes", "--even-if-stale").stderr)

    def test_nor_does_a_batch_take_it_after_a_second_compaction(self):
        root, request = self.request_of_a_cut_off_key(True)
        other = root.sponsor("other", "--role", "admin")
        other.meet(root)
        other.sponsor("others")
        other.meet(root)
        root.ok("revoke", other.key, "--yes")
        self.assertGreater(root.ok("compact", "--yes")["dropped_facts"], 0)
        (requests := self.home / "requests").mkdir()
        (requests / "stolen").write_text(request)
        (sheet := self.home / "sheet.csv").write_text("request\nstolen\n")
        self.assertIn("cut off", root.run("enroll-all", requests, sheet, "--even-if-stale", "--yes").stdout)
        root.ok("enroll", request, "--yes", "--even-if-stale", "--even-if-known")


class OldBackup(ProcessTest):
    def assert_its_stolen_admin_stays_out(self, has_seals, restore="rm -r tablet && cp -a backup tablet"):
        root = self.founder().serve()
        admin, _ = root.sponsor("admin", "--role", "admin"), root.sponsor("other")
        admin.meet(root)
        tablet = admin.sponsor("tablet")
        for device in admin, tablet:
            device.meet(root)
        left_out = None if has_seals else shutil.ignore_patterns("seal")
        time.sleep(0.02)  # a birth is dated only to the kernel's tick
        shutil.copytree(tablet.dir, self.home / "backup", ignore=left_out)
        # The upgrade writes both anew.
        for path in tablet.dir / "store/manifest", *tablet.dir.glob("store.revocations/revocations-*"):
            shutil.copy(path, self.home / "anew")
            (self.home / "anew").rename(path)
        root.ok("revoke", admin.key, "--yes")
        tablet.run("meet", root.address)
        self.assertEqual(tablet.standing(admin.key), "revoked")
        subprocess.run(restore, shell=True, check=True, cwd=self.home)
        tablet.serve().meet(admin.serve())
        self.assertNotEqual(tablet.run("check", admin.key).returncode, YES, "the thief is trusted")

    def test_without_seals_as_from_an_earlier_release(self):
        self.assert_its_stolen_admin_stays_out(has_seals=False)

    def test_without_seals_and_moved_back(self):
        self.assert_its_stolen_admin_stays_out(False, "rm -r tablet && mv backup tablet")

    def test_without_seals_and_unpacked(self):
        self.assert_its_stolen_admin_stays_out(False, "rm -r tablet/* && tar -C backup -cf - . | tar -C tablet -xf -")

    def test_without_seals_and_written_over_files_whose_seals_stay(self):
        self.assert_its_stolen_admin_stays_out(False, "cp -a backup/. tablet/")

    @known_issue(17, "the thief is trusted")
    def test_without_seals_and_with_new_times(self):
        self.assert_its_stolen_admin_stays_out(False, "rm -r tablet && cp -r backup tablet")

    def test_control_with_them(self):
        self.assert_its_stolen_admin_stays_out(has_seals=True)


if __name__ == "__main__":
    unittest.main()
