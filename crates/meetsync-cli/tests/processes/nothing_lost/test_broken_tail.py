"""What `import` takes and says when something broken follows a bundle, and a QR code that finds no room."""

import resource
import subprocess
import unittest

from support import ERROR, ProcessTest

JUNK = b"\x1a" * 9


class BrokenTail(ProcessTest):
    def setUp(self):
        super().setUp()
        root = self.founder()
        self.depot, self.keys = root.sponsor("depot"), [root.sponsor(name).key for name in ("one", "two", "three")]
        root.ok("export", self.home / "all")
        self.depot.ok("import", self.home / "all")
        self.one, self.two, self.three = packets = [self.home / name for name in ("first", "second", "third")]
        for key, packet in zip(self.keys, packets):
            root.ok("revoke", key, "--yes")
            root.ok("export", "--urgent", "--key", key, packet)

    def assert_the_next_file_is_taken(self, tail):
        self.one.write_bytes(self.one.read_bytes() + tail)
        self.depot.run("import", self.one, self.three)
        self.assertEqual(self.depot.standing(self.keys[2]), "revoked", "a sound file is not read")

    def test_a_file_after_one_that_ends_in_half_a_bundle(self):
        self.assert_the_next_file_is_taken(self.two.read_bytes()[:60])

    def test_control_it_ends_in_junk(self):
        self.assert_the_next_file_is_taken(JUNK)

    def assert_a_refused_revocation_is_named(self, tail):
        elsewhere = self.founder("elsewhere")
        elsewhere.ok("revoke", elsewhere.sponsor("stolen").key, "--yes")
        elsewhere.ok("export", "--urgent", self.home / "foreign")
        self.one.write_bytes(self.one.read_bytes() + tail)
        done = self.depot.run("import", self.one, self.home / "foreign")
        self.assertIn("refused", done.stdout + done.stderr, "it says that all else is kept")

    def test_junk_behind_one_file_and_a_refusal_in_the_next(self):
        self.assert_a_refused_revocation_is_named(JUNK)

    def test_control_there_is_no_junk(self):
        self.assert_a_refused_revocation_is_named(b"")

    def assert_the_file_with_the_lost_revocation_is_named(self, tail):
        self.one.write_bytes(self.one.read_bytes() + tail)
        self.two.write_bytes(self.two.read_bytes() + JUNK + self.three.read_bytes())
        done = self.depot.run("import", self.one, self.two)
        if self.depot.standing(self.keys[2]) != "revoked":
            self.assertIn(str(self.two)[:60], done.stderr, "it says that all else is kept")

    def test_junk_in_two_files(self):
        self.assert_the_file_with_the_lost_revocation_is_named(JUNK)

    def test_control_junk_in_the_second_alone(self):
        self.assert_the_file_with_the_lost_revocation_is_named(b"")


class NoRoomForTheCode(ProcessTest):
    def assert_the_exit_is_true(self, room):
        root = self.founder().serve()
        tablet, request = root.request("tablet")
        done = subprocess.run(
            root.command("--json", "enroll", request, "--yes", "--even-if-stale", "--qr-file", self.home / "code"),
            capture_output=True,
            # It inherits that SIGXFSZ is ignored.
            restore_signals=False,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (room, room)),
        )
        self.assertEqual(root.standing(tablet.key), "unknown" if done.returncode == ERROR else "trusted", "it has signed")

    def test_a_disk_that_takes_only_an_empty_file(self):
        self.assert_the_exit_is_true(400)

    def test_control_it_has_room(self):
        self.assert_the_exit_is_true(10**6)


if __name__ == "__main__":
    unittest.main()
