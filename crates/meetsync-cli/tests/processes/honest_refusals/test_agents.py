"""What a device whose key is in ssh-agent does, or says, where the agent cannot serve."""

import os
import subprocess
import unittest
from unittest import mock

from known_issues import known_issue
from support import ERROR, YES, ProcessTest, comes_to_hold


class Agents(ProcessTest):
    def setUp(self):
        super().setUp()
        self.phrase, typist = self.home / "phrase", self.home / "typist"
        self.phrase.write_text("five other random words here\n")
        typist.write_text(f"#!/bin/sh\ncat {self.phrase}\n")
        typist.chmod(0o700)
        self.enterContext(mock.patch.dict(os.environ, SSH_ASKPASS=str(typist), SSH_ASKPASS_REQUIRE="force", SSH_AUTH_SOCK=""))
        self.root, self.agent = self.founder(), None

    def with_passphrase(self):
        return mock.patch.dict(os.environ, MEETSYNC_PASSPHRASE_FILE=str(self.phrase))

    def log_in(self, key_file):
        socket = self.home / ("next-agent" if self.agent else "agent")
        if self.agent:
            self.agent.terminate()
            self.agent.wait()
        self.agent = self.keep(subprocess.Popen(["ssh-agent", "-D", "-a", socket], stdout=subprocess.DEVNULL))
        self.assertTrue(comes_to_hold(socket.exists))
        os.environ["SSH_AUTH_SOCK"] = str(socket)
        subprocess.run(["ssh-add", "-q", key_file], stdin=subprocess.DEVNULL, check=True)

    def encrypted(self, *options):
        device = self.root.sponsor("alma", *options)
        with self.with_passphrase():
            device.ok("key", "--passphrase")
        self.log_in(device.dir / "secret.key")
        return device

    def only_in_agent(self):
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", self.home / "usb"], check=True)
        self.log_in(self.home / "usb")
        self.device("alma").ok("key", "--agent", self.home / "usb.pub", "--never-used")
        return self.root.sponsor("alma", "--role", "admin")

    def test_a_daemon_that_has_the_passphrase_outlasts_its_agent(self):
        alma = self.encrypted("--role", "admin")
        tablet = alma.sponsor("tablet").key
        with self.with_passphrase():
            alma.serve()
        subprocess.run(["ssh-add", "-q", "-D"], check=True)
        self.assertIn("ssh-agent refused", alma.run("revoke", tablet, "--yes").stderr)
        self.log_in(alma.dir / "secret.key")
        alma.ok("revoke", tablet, "--yes")

    def test_any_other_says_to_restart_it(self):
        alma = self.only_in_agent().serve()
        tablet = alma.sponsor("tablet").key
        self.log_in(self.home / "usb")
        self.assertIn("restart the daemon", alma.run("revoke", tablet, "--yes").stderr)
        alma.stop()
        alma.serve().ok("revoke", tablet, "--yes")

    @known_issue(2756, "restart the daemon")
    def test_a_daemon_finds_the_next_agent(self):
        alma = self.only_in_agent().serve()
        tablet = alma.sponsor("tablet").key
        self.log_in(self.home / "usb")
        alma.ok("revoke", tablet, "--yes")

    def test_a_move_does_not_end_a_daemon_that_could_not_open_the_new_key(self):
        tablet = self.encrypted().serve()
        tablet.meet(self.root.serve())
        old, invitation = tablet.key, self.root.ok("invite")["invitation"]
        with self.with_passphrase():
            refusal = tablet.run("join", invitation, "--yes")
            self.assertEqual((refusal.returncode, tablet.key, tablet.daemon.poll()), (ERROR, old, None))
            self.assertIn("stop the daemon", refusal.stderr)
            tablet.stop()
            self.assertNotEqual(tablet.ok("join", invitation, "--yes")["key"], old)

    def test_nor_one_whose_passphrase_came_by_a_pipe(self):
        tablet = self.root.sponsor("tablet")
        with self.with_passphrase():
            tablet.ok("key", "--passphrase")
        with subprocess.Popen(["cat", self.phrase], stdout=subprocess.PIPE) as manager:
            pipe = manager.stdout.fileno()
            with mock.patch.dict(os.environ, MEETSYNC_PASSPHRASE_FILE=f"/dev/fd/{pipe}"):
                tablet.serve(pass_fds=[pipe]).meet(self.root.serve())
        old = tablet.key
        with self.with_passphrase():
            refusal = tablet.run("join", self.root.ok("invite")["invitation"], "--yes")
        self.assertEqual((refusal.returncode, tablet.key, tablet.daemon.poll()), (ERROR, old, None))

    def test_a_daemon_knows_that_its_passphrase_file_is_out_of_date(self):
        with self.with_passphrase():
            self.root.ok("key", "--passphrase")
            self.root.serve()
        self.phrase.write_text("some other words\n")
        self.assertTrue(self.root.api("GET", "/v1/status")[1].get("lacks_passphrase"), "a move would end it")

    def test_a_welcome_whose_secret_cannot_be_opened_says_what_helps(self):
        alma = self.only_in_agent().serve()
        welcome = self.root.ok("welcome", "alma")["welcome"]
        self.assertIn("meet a device that has", alma.run("--json", "accept", welcome).stderr)
        self.root.serve()
        self.assertTrue(comes_to_hold(lambda: alma.run("meet", self.root.address) and alma.run("check", alma.key).returncode == YES))
        self.assertEqual(alma.run("--json", "accept", welcome).stderr, "")

    def test_a_subkey_is_not_sent_for_a_secret_that_nobody_gives_it(self):
        app, request = self.root.request("app")
        welcome = self.root.ok("enroll", request, "--role", "subkey", "--even-if-stale", "--yes")["welcome"]
        done = app.run("--json", "accept", welcome)
        self.assertEqual((done.returncode, done.stderr), (YES, ""))

    @known_issue(2758, "members' secret")
    def test_a_welcome_and_a_bundle_are_enough_to_answer(self):
        alma = self.only_in_agent()
        sol = alma.sponsor("sol")
        self.root.ok("export", self.home / "facts")
        for one in alma, sol:
            one.ok("import", self.home / "facts")
            one.serve()
        alma.run("meet", sol.address)
        answer = alma.run("check", alma.key)
        self.assertEqual(answer.returncode, YES, answer.stdout + answer.stderr)


if __name__ == "__main__":
    unittest.main()
