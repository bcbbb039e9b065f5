"""Revocations that are passed on by bundles, from one device to the next."""

import unittest

from known_issues import known_issue
from support import YES, ProcessTest


class JoinedBundles(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder()
        self.depot = self.root.sponsor("depot")
        self.keys = [self.root.sponsor(name).key for name in ("one", "two")]
        self.root.ok("export", self.home / "all")
        self.depot.ok("import", self.home / "all")
        self.packets = [self.home / key[:8] for key in self.keys]
        for key, packet in zip(self.keys, self.packets):
            self.root.ok("revoke", key, "--yes")
            self.root.ok("export", "--urgent", "--key", key, packet)

    def joined(self, *files, between=b"", cut=None):
        (self.home / "joined").write_bytes(between.join(file.read_bytes() for file in files)[:cut])
        return self.home / "joined"

    def assert_all_are_taken(self, file):
        done = self.depot.run("import", file)
        self.assertEqual(done.returncode, YES, done.stderr)
        self.assertNotIn("does not count", done.stderr)
        self.assertEqual([self.depot.standing(key) for key in self.keys], ["revoked"] * 2)

    def test_two_packets_in_one_file(self):
        self.assert_all_are_taken(self.joined(*self.packets))

    def test_packets_on_lines_of_their_own(self):
        self.assert_all_are_taken(self.joined(*self.packets * 20, between=b"\r\n"))

    def test_packets_behind_a_whole_bundle(self):
        self.assert_all_are_taken(self.joined(self.home / "all", *self.packets))

    def test_a_last_packet_that_is_cut_short_is_an_error(self):
        done = self.depot.run("import", self.joined(*self.packets, cut=-20))
        self.assertNotEqual(done.returncode, YES)
        self.assertIn("cut short", done.stderr)
        self.assertEqual(self.depot.standing(self.keys[0]), "revoked")


class UrgentAfterImport(ProcessTest):
    def assert_the_latest_is_passed_on(self, *options, revoked=9):
        root = self.founder().serve()
        relay = root.sponsor("relay").serve()
        keys = [root.sponsor(f"tablet{number}").key for number in range(revoked)]
        relay.meet(root)
        for key in keys:
            root.ok("revoke", key, "--yes")
        root.ok("export", *options, self.home / "stick")
        relay.ok("import", self.home / "stick")
        self.assertEqual(relay.ok("export", "--urgent")["revoked"][0], keys[-1], "an older one is first")

    def test_the_latest_is_first_after_a_whole_bundle(self):
        self.assert_the_latest_is_passed_on()

    def test_the_latest_is_first_after_an_urgent_one(self):
        self.assert_the_latest_is_passed_on("--urgent")

    @known_issue(763, "an older one is first")
    def test_the_latest_is_first_of_more_than_32_in_one_import(self):
        self.assert_the_latest_is_passed_on(revoked=33)


class KeysLeft(ProcessTest):
    def test_json_import_warns_of_a_new_key(self):
        root = self.founder().serve()
        sol = root.sponsor("sol", "--role", "admin").serve()
        tablet = root.sponsor("tablet")
        sol.meet(root)
        paper = root.ok("revoke", tablet.key, "--for-later", "--yes")["paper"]
        moved = tablet.ok("join", sol.ok("invite")["invitation"], "--yes")
        sol.ok("enroll", moved["request"], "--yes", "--even-if-stale")
        sol.meet(root)
        self.assertIn(moved["key"], root.run("--json", "import", paper, "--yes").stderr)


if __name__ == "__main__":
    unittest.main()
