"""A command of several steps refuses before it signs, and one that failed midway loses nothing when it is run again."""

import resource
import subprocess
import unittest

from known_issues import known_issue
from one_secret import ask
from support import ERROR, GIVE_UP_SECONDS, STALE, YES, Device, ProcessTest


class Moving(ProcessTest):
    def setUp(self) -> None:
        super().setUp()
        self.root = self.founder().serve()
        self.tablet = self.root.sponsor("tablet")
        self.subkey = self.tablet.sponsor("subkey", "--role", "subkey").key
        self.tablet.serve().meet(self.root)

    def assert_the_next_request_ends_the_subkey(self) -> None:
        self.assertEqual(self.root.standing(self.subkey), "trusted")
        self.root.ok("enroll", ask(self.tablet, self.root), "--even-if-stale", "--yes")
        self.assertEqual(self.root.standing(self.subkey), "revoked")

    def test_no_subkey_ends_if_only_empty_files_can_be_written(self) -> None:
        join = self.tablet.start(
            *("join", self.root.ok("invite")["invitation"], "--yes"),
            stderr=subprocess.PIPE,
            restore_signals=False,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)),
        )
        self.assertIn(".tmp-secret", join.communicate(timeout=GIVE_UP_SECONDS)[1])
        self.assertEqual((join.returncode, self.tablet.standing(self.subkey)), (ERROR, "trusted"))

    def test_a_request_carries_what_was_revoked_before_it(self) -> None:
        self.tablet.stop()
        self.tablet.ok("revoke", self.subkey, "--yes")
        self.assert_the_next_request_ends_the_subkey()

    def test_and_what_an_unused_request_carried(self) -> None:
        self.tablet.stop()
        ask(self.tablet, self.root.sponsor("alma", "--role", "admin"))
        self.assert_the_next_request_ends_the_subkey()


class TeamNotAgreed(ProcessTest):
    """Since her restart, Cora has met only a phone that keeps the other team."""

    def setUp(self) -> None:
        super().setUp()
        root = self.founder().serve()
        self.cora = root.sponsor("cora", "--role", "admin", "--scope", "n")
        self.tablet = self.cora.sponsor("tablet", "--scope", "n/b", "--team", "n/b", "--new-team")
        phone, request = self.cora.request("phone", "--keep", "n/a")
        phone.ok("accept", self.cora.ok("enroll", request, "--scope", "n/a", "--even-if-stale", "--yes")["welcome"])
        for device in self.cora, self.tablet, phone.serve():
            device.run("meet", root.address)
        root.stop()
        self.cora.serve().run("meet", phone.address)

    def assert_nothing_is_signed(self, device: Device, request: str, *options: str) -> None:
        self.assertEqual(self.cora.run("enroll", request, *options, "--yes").returncode, STALE)
        self.assertEqual(self.cora.standing(device.key), "unknown")
        self.cora.ok("enroll", request, "--no-team", "--yes")

    def test_a_newcomer_is_not_enrolled(self) -> None:
        device, request = self.cora.request("newcomer")
        self.assert_nothing_is_signed(device, request, "--team", "n/b")

    def test_nor_is_a_key_that_inherits_a_place(self) -> None:
        self.assert_nothing_is_signed(self.tablet, ask(self.tablet, self.cora))


class StaleMidway(ProcessTest):
    """A tablet moves to a new key. The command waits for a yes before it signs the roster."""

    def assert_all_or_nothing_is_signed(self, restarts: bool) -> None:
        root = self.founder().serve()
        cora = root.sponsor("cora", "--role", "admin", "--scope", "n")
        tablet = cora.sponsor("tablet", "--scope", "n/b", "--team", "n/b", "--new-team")
        cora.serve()
        for device in cora, tablet, cora:
            device.run("meet", root.address)
        enroll = cora.asking("enroll", ask(tablet, cora))
        self.assertTrue(enroll.wait_for("[y/N]"), enroll.said)
        enroll.answer("y")
        self.assertTrue(enroll.wait_for("Sign that roster? [y/N]"), enroll.said)
        if restarts:
            cora.stop()
            cora.serve()
        enroll.said = ""
        enroll.answer("y")
        if enroll.wait_for("[y/N]"):  # whether to revoke the old key
            enroll.answer("n")
        self.assertIn((enroll.exit(), cora.standing(tablet.key)), [(YES, "trusted"), (STALE, "unknown")], enroll.said)

    def test_control_the_key_and_the_roster_are_signed(self) -> None:
        self.assert_all_or_nothing_is_signed(restarts=False)

    @known_issue(5054, "(3, 'trusted') not found")
    def test_a_command_that_refuses_as_stale_has_not_enrolled(self) -> None:
        self.assert_all_or_nothing_is_signed(restarts=True)


if __name__ == "__main__":
    unittest.main()
