"""Revocations that are passed on by bundles, from one device to the next."""

import unittest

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

    def test_the_latest_is_first_of_more_than_32_in_one_import(self):
        self.assert_the_latest_is_passed_on(revoked=33)


class KeysLeft(ProcessTest):
    def test_json_import_warns_of_a_new_key(self):
        root = self.founder().serve()
        sol = root.sponsor("sol", "--role", "admin").serve()
        tablet = root.sponsor("tablet")
        sol.meet(root)
        paper = root.ok("revoke", tablet.key, "--for-later", "--yes")["paper"]
        moved = tablet.ok("join", sol.ok("invite")["invitation"], "--yes", "--give-up-key")
        sol.ok("enroll", moved["request"], "--yes", "--even-if-stale")
        sol.meet(root)
        self.assertIn(moved["key"], root.run("--json", "import", paper, "--yes").stderr)


class Leftovers(ProcessTest):
    def assert_nothing_is_dropped_in_silence(self, join):
        root = self.founder()
        depot, keys = root.sponsor("depot"), [root.sponsor(name).key for name in ("one", "two")]
        root.ok("export", self.home / "all")
        depot.ok("import", self.home / "all")
        for key in keys:
            root.ok("revoke", key, "--yes")
            root.ok("export", "--urgent", "--key", key, self.home / key)
        ticket = root.run("export", "--urgent", "--key", keys[1]).stdout.encode()
        (self.home / "joined").write_bytes(join(*((self.home / key).read_bytes() for key in keys), ticket))
        if depot.run("import", self.home / "joined").returncode == YES:
            self.assertEqual(depot.standing(keys[1]), "revoked", "it exits with 0 and drops a revocation")

    def test_a_text_behind_a_packet(self):
        self.assert_nothing_is_dropped_in_silence(lambda one, two, ticket: one + ticket)

    def test_one_flipped_bit_at_the_start_of_the_second(self):
        self.assert_nothing_is_dropped_in_silence(lambda one, two, ticket: one + bytes([two[0] ^ 1]) + two[1:])

    def test_packets_that_are_padded_to_two_kilobytes(self):
        self.assert_nothing_is_dropped_in_silence(lambda one, two, ticket: one.ljust(2048, b"\0") + two)

    def test_control_two_whole_packets(self):
        self.assert_nothing_is_dropped_in_silence(lambda one, two, ticket: one + two)


class UrgentAfterAMeeting(ProcessTest):
    def assert_the_latest_is_passed_on(self, meets_each_time):
        root = self.founder().serve()
        relay = root.sponsor("relay").serve()
        keys = [root.sponsor(f"tablet{number}").key for number in range(9)]
        relay.meet(root)
        for key in keys:
            root.ok("revoke", key, "--yes")
            if meets_each_time:
                relay.meet(root)
        relay.meet(root)
        held = [keys.index(key) for key in relay.ok("export", "--urgent")["revoked"]]
        self.assertIn(8, held, "the latest is left out")

    def test_eighty_that_a_script_signed_in_a_row(self):
        root = self.founder().serve()
        relay = root.sponsor("relay").serve()
        requests = [root.request(f"tablet{number}") for number in range(80)]
        for _, request in requests:
            root.ok("enroll", request, "--even-if-stale", "--yes")
        keys = [tablet.key for tablet, _ in requests]
        relay.meet(root)
        for key in keys:
            self.assertIn("id", root.api("POST", "/v1/revocations", {"key": key})[1])
        relay.meet(root)
        self.assertIn(keys[-1], relay.ok("export", "--urgent")["revoked"], "the latest is left out")

    def test_nine_in_one_meeting(self):
        self.assert_the_latest_is_passed_on(meets_each_time=False)

    def test_control_one_in_each(self):
        self.assert_the_latest_is_passed_on(meets_each_time=True)


if __name__ == "__main__":
    unittest.main()
