"""A store is wiped, and its second folder is moved or harmed before the next start. The first witness has not heard of a removal."""

import resource
import shutil
import unittest

from support import ERROR, NO, STALE, ProcessTest
from test_passing_on import limit_files

SIGN = "--even-if-stale", "--yes"
ELSEWHERE = 'never_restored = "../own"\n'


class WipedBesideAnotherChange(ProcessTest):
    def assert_he_stays_out(self, change, settings="", is_declined=False, is_named=True, is_restored=False):
        root = self.founder().serve()
        admin, self.tablet = root.sponsor("admin", "--role", "admin"), root.sponsor("tablet")
        member, removal = root.sponsor("member").key, self.home / "removal"
        self.configure(settings)
        root.ok("roster", "sign", "north", member, *SIGN)
        admin.meet(root)
        self.tablet.serve(log="off", restore_signals=False).meet(root)
        if is_restored:
            self.tablet.stop()
            shutil.copytree(self.tablet.dir / "store", self.home / "backup")
            self.tablet.serve()
        admin.ok("get", admin.ok("roster", "sign", "north", "--empty", *SIGN)["id"], "--out", removal)
        if is_declined:
            limit_files(self.tablet, 1)
            self.assertEqual(self.tablet.run("add", removal).returncode, ERROR)
            limit_files(self.tablet, resource.RLIM_INFINITY)
            self.tablet.meet(root)
        else:
            self.tablet.ok("add", removal)
        self.tablet.stop()
        shutil.rmtree(self.tablet.dir / "store")
        if is_restored:
            shutil.copytree(self.home / "backup", self.tablet.dir / "store")
        change()

        def answer():
            self.tablet.meet(root)
            return self.tablet.run("check", member, "--team", "north").returncode

        self.tablet.serve()
        self.assertEqual(answer(), STALE, "an older roster answers")
        root.ok("add", removal)
        self.assertEqual(answer(), NO if is_named else STALE)
        if not is_named:
            self.assertIn("facts_missed", self.tablet.run("--json", "check", member, "--team", "north").stdout)
            self.tablet.ok("declare-current", "--handed-in-again", "--yes")
            self.assertEqual(answer(), NO)

    def configure(self, settings):
        (self.tablet.dir / "config.toml").write_text(settings)

    def test_control_nothing_else_changes(self):
        self.assert_he_stays_out(lambda: None)

    def test_the_second_folder_moves(self):
        self.assert_he_stays_out(lambda: self.configure(ELSEWHERE))

    def test_it_moves_back(self):
        self.assert_he_stays_out(lambda: self.configure(""), ELSEWHERE)

    def test_it_moves_while_a_declined_removal_is_awaited(self):
        self.assert_he_stays_out(lambda: self.configure(ELSEWHERE), is_declined=True)

    def test_the_file_with_the_names_is_lost(self):
        self.assert_he_stays_out(lambda: (self.tablet.dir / "store.revocations/acknowledged").unlink(), is_named=False)

    def test_an_old_copy_of_the_store_does_not_stand_in_for_it(self):
        self.assert_he_stays_out(lambda: (self.tablet.dir / "store.revocations/acknowledged").unlink(), is_named=False, is_restored=True)

    def test_the_seal_is_lost_with_it(self):
        def lose_both():
            for name in "acknowledged", "seal":
                (self.tablet.dir / "store.revocations" / name).unlink()

        self.assert_he_stays_out(lose_both, is_named=False)

    def test_that_file_is_zeroed(self):
        self.assert_he_stays_out(lambda: (self.tablet.dir / "store.revocations/acknowledged").write_bytes(bytes(4096)), is_named=False)

    def test_it_is_lost_and_the_second_folder_moves(self):
        def lose_and_move():
            (self.tablet.dir / "store.revocations/acknowledged").unlink()
            self.configure(ELSEWHERE)

        self.assert_he_stays_out(lose_and_move, is_named=False)


if __name__ == "__main__":
    unittest.main()
