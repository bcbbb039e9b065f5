"""What follows the end of a bundle, and an output file that cannot be made."""

import unittest

from support import ERROR, YES, ProcessTest


class AfterTheEnd(ProcessTest):
    def setUp(self):
        super().setUp()
        root = self.root = self.founder()
        self.depot, self.keys = root.sponsor("depot"), [root.sponsor(name).key for name in ("one", "two")]
        root.ok("export", self.home / "all")
        self.depot.ok("import", self.home / "all")
        self.one, self.two = self.packets = [self.home / key for key in self.keys]
        for key, packet in zip(self.keys, self.packets):
            root.ok("revoke", key, "--yes")
            root.ok("export", "--urgent", "--key", key, packet)

    def assert_the_second_file_is_taken(self, padding):
        self.one.write_bytes(self.one.read_bytes().ljust(256, padding))
        self.depot.run("import", self.one, self.two)
        self.assertEqual([self.depot.standing(key) for key in self.keys], ["revoked"] * 2, "a sound file is not read")

    def test_a_file_after_one_that_xmodem_has_padded(self):
        self.assert_the_second_file_is_taken(b"\x1a")

    def test_control_it_is_padded_with_zeros(self):
        self.assert_the_second_file_is_taken(b"\0")

    def assert_nothing_is_dropped_in_silence(self, length):
        ticket = self.root.run("export", "--urgent", "--key", self.keys[1]).stdout.encode()
        self.one.write_bytes(self.one.read_bytes() + ticket.ljust(length))
        if self.depot.run("import", self.one).returncode == YES:
            self.assertEqual(self.depot.standing(self.keys[1]), "revoked", "it exits with 0 and drops a revocation")

    def test_a_text_that_is_as_long_as_an_attestation(self):
        self.assert_nothing_is_dropped_in_silence(512)

    def test_control_it_is_one_byte_longer(self):
        self.assert_nothing_is_dropped_in_silence(513)


class FileThatCannotBeMade(ProcessTest):
    def assert_the_exit_is_true(self, name):
        root = self.founder()
        tablet, request = root.request("tablet")
        done = root.run("--json", "enroll", request, "--yes", "--even-if-stale", "--qr-file", name)
        self.assertEqual(root.standing(tablet.key), "unknown" if done.returncode == ERROR else "trusted", "it has signed")

    def test_in_a_folder_that_takes_no_file(self):
        self.assert_the_exit_is_true("/proc/code")

    def test_a_name_that_ends_in_a_slash(self):
        self.assert_the_exit_is_true(f"{self.home}/codes/")

    def test_control_a_free_name(self):
        self.assert_the_exit_is_true(self.home / "code")


if __name__ == "__main__":
    unittest.main()
