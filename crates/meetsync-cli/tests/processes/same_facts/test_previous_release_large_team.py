"""A phone keeps a team of which a root has enrolled over 24 devices, and dials a depot of release 0.2.0."""

import contextlib
import socket
import threading
import time
import unittest

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from known_issues import known_issue
from releases import Previous, Release020, needs_0_2_0, needs_previous
from support import NO, YES, Device, ProcessTest, comes_to_hold
from test_memory_for_orphans import orphan
from test_previous_release import TEAM


def carry(source, sink, most_bytes):
    with contextlib.suppress(OSError):
        while most_bytes > 0 and (data := source.recv(min(most_bytes, 8192))):
            sink.sendall(data)
            most_bytes -= len(data)
        sink.shutdown(socket.SHUT_RDWR)


@needs_0_2_0
class LargeTeam(ProcessTest):
    def begin(self, root, role="device", facts_per_region=1000):
        root.ok("found")
        self.root, self.network = root.serve(), bytes.fromhex(root.ok("status")["network"])
        self.unlisted = [self.enroll("device", TEAM)[1] for _ in range(30)][0]["body"]["key"]
        self.phone, request = root.request("phone", "--keep", TEAM)
        self.phone.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes", "--scope", TEAM, "--role", role)["welcome"])
        for region in range(20):
            self.add_subkeys(*self.enroll("admin", f"south{region}"), facts_per_region)
        self.sign_roster(1)
        self.phone.serve().ok("meet", root.address)

    def consent(self, sponsor):
        secret = Ed25519PrivateKey.generate()
        key = secret.public_key().public_bytes_raw()
        return secret, key, secret.sign(b"meetsync\x02" + self.network + b"\x01" + key + sponsor + b"\x00")

    def enroll(self, role, scope):
        secret, key, signature = self.consent(bytes.fromhex(self.root.key))
        consent = {"key": key.hex(), "guardians": {"keys": [], "quorum": 0}, "signature": signature.hex()}
        terms = {"consent": consent, "role": role, "scope": scope, "even_if_stale": True}
        return secret, self.root.api("POST", "/v1/enrollments", terms)[1]

    def add_subkeys(self, secret, enrollment, count):
        sponsor, scope, facts = secret.public_key().public_bytes_raw(), enrollment["body"]["scope"].encode(), []
        head = b"\x03\x01" + self.network[:4] + b"\x01" + sponsor + bytes.fromhex(enrollment["id"]) + int(time.time()).to_bytes(4, "big")
        for _, key, consent in (self.consent(sponsor) for _ in range(count)):
            unsigned = head + b"\x01" + key + bytes([2, len(scope)]) + scope + bytes(7) + consent
            facts.append((unsigned + secret.sign(b"meetsync\x01" + self.network + unsigned)).hex())
        self.assertEqual(self.root.api("POST", "/v1/facts", {"facts": facts})[0], 200)

    def sign_roster(self, version):
        roster = {"team": TEAM, "version": version, "members": [self.phone.key], "even_if_stale": True}
        self.assertEqual(self.root.api("POST", "/v1/rosters", roster)[0], 200)

    def link_that_breaks_after(self, most_bytes):
        door = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def relay():
            with door.accept()[0] as caller, socket.create_connection(self.root.address.split(":")) as called:
                threading.Thread(target=carry, args=(caller, called, most_bytes), daemon=True).start()
                carry(called, caller, most_bytes)

        threading.Thread(target=relay, daemon=True).start()
        return f"127.0.0.1:{door.getsockname()[1]}"

    def answers(self):
        return [self.phone.run("check", key, "--team", TEAM).returncode for key in (self.phone.key, self.unlisted)]

    def test_a_short_meeting_settles_the_team(self):
        self.begin(Release020(self, "root"))
        self.phone.stop()
        self.sign_roster(2)
        self.phone.serve().run("meet", self.link_that_breaks_after(150_000))
        self.assertEqual(self.answers(), [YES, NO])

    def test_a_meeting_settles_a_team_with_many_admins_above_it(self) -> None:
        self.begin(Release020(self, "root"), facts_per_region=10)
        for _ in range(40):
            self.add_subkeys(*self.enroll("admin", "north"), 20)
        for _ in range(2):
            self.phone.stop()
            report = self.phone.serve().api("POST", "/v1/meetings", {"address": self.root.address})[1]
            self.assertEqual((report["outcome"], report["unsettled"], self.answers()), ("partial", [], [YES, NO]))

    def assert_an_idle_meeting_is_short(self, root, **sizes):
        self.begin(root, **sizes)
        idle = self.phone.ok("meet", root.address)
        self.assertEqual(self.answers(), [YES, NO])
        self.assertLess(idle["bytes_received"], 10_000, "it is sent the other regions again")

    def test_control_a_depot_of_this_release_sends_nothing_twice(self):
        self.assert_an_idle_meeting_is_short(Device(self, "root"))

    @needs_previous
    def test_nor_does_one_of_the_previous_release(self) -> None:
        self.assert_an_idle_meeting_is_short(Previous(self, "root"), facts_per_region=100)

    def test_nor_does_one_of_release_0_2_0(self):
        self.assert_an_idle_meeting_is_short(Release020(self, "root"))

    def test_nor_if_each_other_region_is_small(self):
        self.assert_an_idle_meeting_is_short(Release020(self, "root"), facts_per_region=100)

    def test_nor_if_all_of_them_would_fit_one_sketch(self):
        self.assert_an_idle_meeting_is_short(Release020(self, "root"), facts_per_region=10)

    def test_orphans_cross_both_ways_though_the_phone_hangs_up(self):
        self.begin(Release020(self, "root"))
        for device in (self.root, self.phone):
            self.assertEqual(device.api("POST", "/v1/facts", {"facts": [orphan(self.network)]})[0], 200)
        report = self.phone.ok("meet", self.root.address)
        self.assertEqual([report[name] for name in ("outcome", "facts_received", "facts_sent")], ["partial", 1, 1])
        self.assertLess(report["bytes_received"], 100_000)

    def test_so_do_revocations_and_removals(self):
        self.begin(Release020(self, "root"), "admin")
        teams, fallen = [TEAM, f"{TEAM}/other"], [self.enroll("device", TEAM)[0] for _ in range(2)]
        for version, members in [(2, [self.phone.key, self.unlisted]), (3, [self.phone.key])]:
            self.phone.ok("meet", self.root.address)
            for device, team in zip((self.root, self.phone), teams, strict=True):
                roster = {"team": team, "version": version, "members": members, "even_if_stale": True}
                self.assertEqual(device.api("POST", "/v1/rosters", roster)[0], 200)
        keys = [secret.public_key().public_bytes_raw() for secret in fallen]
        for device, secret, key in zip((self.root, self.phone), fallen, keys, strict=True):
            unsigned = b"\3\2" + self.network[:4] + b"\1" + key + bytes(4) + key + b"\0"
            revocation = unsigned + secret.sign(b"meetsync\1" + self.network + unsigned)
            self.assertEqual(device.api("POST", "/v1/facts", {"facts": [revocation.hex()]})[0], 200)
        self.assertLess(self.phone.ok("meet", self.root.address)["bytes_received"], 100_000)
        for device in (self.root, self.phone):
            self.assertEqual([device.run("check", self.unlisted, "--team", team).returncode for team in teams], [NO, NO])
            self.assertEqual([device.run("check", key.hex()).returncode for key in keys], [NO, NO])

    def assert_an_empty_one_that_dials_the_phone_gets_no_answer(self, *keep):
        self.begin(Release020(self, "root"))
        empty = Release020(self, "empty")
        request = empty.ok("join", self.root.ok("invite")["invitation"], "--name", "empty", *keep)["request"]
        empty.ok("accept", self.root.ok("enroll", request, "--even-if-stale", "--yes", "--scope", TEAM)["welcome"])
        empty.serve()
        for _ in range(2):
            empty.run("meet", self.phone.address)
            self.assertFalse(empty.ok("status")["confirmed"])
            for team in (TEAM, "south0"):
                self.assertNotIn(empty.run("check", self.phone.key, "--team", team).returncode, (YES, NO))

    def test_the_phones_last_agreement_catches_up_no_empty_depot(self):
        self.assert_an_empty_one_that_dials_the_phone_gets_no_answer()

    def test_nor_an_empty_phone_that_keeps_the_network_by_the_earlier_rule(self):
        self.assert_an_empty_one_that_dials_the_phone_gets_no_answer("--keep", TEAM)

    def test_a_meeting_that_the_depot_dials_is_not_cut(self):
        self.begin(Release020(self, "root"))
        self.sign_roster(2)
        self.assertEqual(self.root.ok("meet", self.phone.address)["outcome"], "partial")
        self.assertEqual(self.phone.ok("roster", "show", TEAM)["roster"]["version"], 2)

    @known_issue(7102, "the depot calls it cut")
    def test_nor_is_one_that_the_phone_dials(self) -> None:
        self.begin(Release020(self, "root"))
        self.assertEqual(self.phone.ok("meet", self.root.address)["outcome"], "partial")
        self.assertTrue(comes_to_hold(lambda: len(self.depots_outcomes()) == 2))
        self.assertEqual(self.depots_outcomes(), ["partial"] * 2, "the depot calls it cut")

    def depots_outcomes(self) -> list[str]:
        return [meeting["report"]["outcome"] for meeting in self.root.api("GET", "/v1/meetings")[1]["meetings"]]


if __name__ == "__main__":
    unittest.main()
