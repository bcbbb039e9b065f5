"""Commands whose output file exists already."""

import unittest

from support import ERROR, YES, ProcessTest


class TakenName(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root, self.taken = self.founder().serve(), self.home / "taken"
        self.taken.write_text("20 blankets")

    def assert_the_request_is_carried_out(self, *names):
        ben = self.root.sponsor("ben", "--team", "north", "--new-team").serve()
        ben.meet(self.root)
        ben.meet(self.root)
        challenge = self.root.ok("challenge")["challenge"]
        signed = ben.ok("sign", self.taken, "--for", self.root.key, "--team", "north", "--challenge", challenge)
        runs = [self.root.run("verify", signed["request"], "--team", "north", "--out", self.home / name) for name in names]
        self.assertIn(YES, [run.returncode for run in runs], [run.stdout + run.stderr for run in runs])

    def test_verify_can_be_run_again_with_another_name_as_it_advises(self):
        self.assert_the_request_is_carried_out("taken", "free")

    def test_control_verify_with_a_free_name(self):
        self.assert_the_request_is_carried_out("free")

    def assert_the_exit_is_true(self, name):
        tablet, request = self.root.request("tablet")
        done = self.root.run("--json", "enroll", request, "--yes", "--even-if-stale", "--qr-file", self.home / name)
        self.assertEqual(self.root.standing(tablet.key), "unknown" if done.returncode == ERROR else "trusted", done.stdout)

    def test_an_enroll_that_prints_only_an_error_has_signed_nothing(self):
        self.assert_the_exit_is_true("taken")

    def test_nor_has_one_whose_folder_is_missing(self):
        self.assert_the_exit_is_true("missing/code")

    def test_control_enroll_with_a_free_name(self):
        self.assert_the_exit_is_true("free")


if __name__ == "__main__":
    unittest.main()
