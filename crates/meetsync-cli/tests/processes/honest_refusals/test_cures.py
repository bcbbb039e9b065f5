"""Every reason for a refusal, on a whole and on a partial device. Doing just what its message says brings the answer."""

import contextlib
import json
import re
import shutil
import subprocess
import unittest
from pathlib import Path

from support import NO, STALE, YES, ProcessTest, comes_to_hold

TEAM = "north/a"
A_WITNESS = "a trusted device whose status says that it is confirmed"
OPENAPI = Path(__file__).parents[5] / "docs/openapi.json"


def configure(device, **settings):
    config = device.dir / "config.toml"
    for name, value in settings.items():
        config.write_text(f"{name} = {json.dumps(value)}\n" + re.sub(f"(?m)^{name} = .*", "", config.read_text()))


class OnAWholeDevice(ProcessTest):
    options = ()

    def setUp(self):
        super().setUp()
        self.root = self.founder()
        configure(self.root, bulletin_every="off")
        self.root.serve()
        self.admin = self.root.sponsor("admin", "--role", "admin", "--scope", TEAM)
        self.member = self.admin.sponsor("member")
        self.gate, request = self.root.request("gate", *self.options)
        self.enrolled = self.root.ok("enroll", request, "--scope", TEAM, "--even-if-stale", "--yes")
        self.sign_roster(self.member)

    def sign_roster(self, *members):
        self.admin.meet(self.root)
        self.admin.ok("roster", "sign", TEAM, *(member.key for member in members), "--even-if-stale", "--yes")
        self.admin.meet(self.root)

    def start(self, **settings):
        self.gate.ok("accept", self.enrolled["welcome"])
        configure(self.gate, **settings)
        self.gate.serve(log="off")
        self.meet_a_witness()
        self.assert_answers(YES)

    def restart(self, **settings):
        self.gate.stop()
        configure(self.gate, **settings)
        self.gate.serve(log="off")

    def peer(self, *keep):
        peer, request = self.root.request("peer", *keep)
        scope = keep[-1] if keep else TEAM
        peer.ok("accept", self.root.ok("enroll", request, "--scope", scope, "--even-if-stale", "--yes")["welcome"])
        peer.serve().ok("meet", self.root.address)
        return peer

    def meet_a_witness(self):
        self.assertTrue(self.root.api("GET", "/v1/status")[1]["confirmed"])
        self.gate.run("meet", self.root.address)

    def ask(self, *question):
        return self.gate.run("--json", "check", *(question or (self.member.key, "--team", TEAM)))

    def assert_refuses(self, reason, cure, *question):
        error = json.loads(self.ask(*question).stdout).get("error", {})
        self.assertEqual(error.get("stale", {}).get("reason"), reason, error)
        self.assertIn(cure, error["message"])

    def assert_answers(self, expected, *question):
        done = self.ask(*question)
        self.assertEqual(done.returncode, expected, done.stdout)

    def test_no_reason_is_left_out(self):
        schema = json.loads(OPENAPI.read_text())["components"]["schemas"]["Staleness"]
        reasons = [each["properties"]["reason"]["enum"][0] for each in schema["oneOf"]]
        self.assertEqual([reason for reason in reasons if hasattr(self, f"test_{reason}")], reasons)

    def test_not_caught_up(self):
        self.start()
        self.gate.stop()
        shutil.rmtree(self.gate.dir / "store")
        self.gate.serve()
        self.assert_refuses("not_caught_up", f"finish a meeting with {A_WITNESS}")
        self.meet_a_witness()
        self.assert_answers(YES)

    def test_just_started(self):
        self.start()
        self.restart()
        self.assert_refuses("just_started", f"meet {A_WITNESS}")
        self.meet_a_witness()
        self.assert_answers(YES)

    def test_expired(self):
        self.start(stale_after="15s")
        self.assertTrue(comes_to_hold(lambda: self.ask().returncode == STALE))
        self.assert_refuses("expired", f"meet {A_WITNESS}")
        self.meet_a_witness()
        self.assert_answers(YES)

    def test_excluded(self):
        self.start()
        self.root.ok("revoke", self.gate.key, "--yes")
        self.meet_a_witness()
        self.assert_refuses("excluded", "have a trusted admin rescue it under a fresh key")
        self.gate.stop()
        request = self.gate.ok("rescue", self.root.ok("invite")["invitation"], "--yes")["request"]
        rescued = self.root.ok("enroll", request, "--scope", TEAM, "--yes", "--even-if-stale", "--even-if-revoked")
        self.gate.ok("accept", rescued["welcome"])
        self.gate.serve()
        self.meet_a_witness()
        self.assert_answers(YES)

    def test_not_agreed(self):
        self.start()
        peer = self.peer("--keep", "south")
        # A partial gate takes that peer's word on rosters, but not on subkeys.
        asked = self.member.sponsor("app", "--role", "subkey") if self.options else self.member
        if self.options:
            self.member.meet(self.root)
            self.meet_a_witness()
        self.restart()
        self.gate.ok("meet", peer.address)
        self.assert_refuses("not_agreed", f"meet {A_WITNESS} and that keeps that scope", asked.key, "--team", TEAM)
        self.meet_a_witness()
        self.assert_answers(YES, asked.key, "--team", TEAM)

    def test_witness_untrusted(self):
        thief = self.root.sponsor("thief", "--scope", TEAM).serve()
        self.start()
        thief.meet(self.root)
        self.restart()
        self.gate.ok("meet", thief.address)
        self.gate.ok("add", "--hex", self.root.ok("revoke", thief.key, "--yes")["revocation"]["bytes"])
        self.assert_refuses("witness_untrusted", f"meet {A_WITNESS}")
        self.meet_a_witness()
        self.assert_answers(YES)

    def test_unconfirmed(self):
        self.member.serve().meet(self.root)
        self.gate.ok("accept", self.enrolled["welcome"])
        self.gate.serve().ok("meet", self.member.address)
        self.assert_refuses("unconfirmed", "finish a meeting with a confirmed device outside that branch")
        self.meet_a_witness()
        self.assert_answers(YES)

    def test_unconfirmed_after_a_wipe(self):
        self.start()
        peer = self.peer("--keep", "south")
        self.admin.serve().meet(self.root)
        self.gate.stop()
        shutil.rmtree(self.gate.dir / "store")
        self.gate.serve(log="off").ok("meet", self.admin.address)
        self.gate.ok("meet", peer.address)
        self.assert_refuses("unconfirmed", "must keep every scope that this one does")
        self.meet_a_witness()
        self.assert_answers(YES)

    @contextlib.contextmanager
    def full_disk(self):
        self.assertTrue(comes_to_hold(lambda: not self.gate.api("GET", "/v1/status")[1]["maintaining"]))
        full = ["strace", "-f", "-o", "/dev/null", "-e", "inject=pwrite64,fallocate,fsync,fdatasync:error=ENOSPC"]
        strace = self.keep(subprocess.Popen([*full, "-p", str(self.gate.daemon.pid)], stderr=subprocess.PIPE, text=True))
        self.assertIn("attached", strace.stderr.readline())
        yield
        strace.terminate()
        strace.wait()

    def test_revocation_declined(self):
        self.start()
        with self.full_disk():
            self.root.ok("revoke", self.member.key, "--yes")
            self.meet_a_witness()
            self.assert_refuses("revocation_declined", "If the refusal stays, meet a device that has the revocation", self.member.key)
        self.meet_a_witness()
        self.assert_answers(NO, self.member.key)

    def test_no_room(self):
        self.start()
        with self.full_disk():
            self.sign_roster(self.gate)
            self.meet_a_witness()
            self.assert_refuses("no_room", "mend that, and then meet a peer")
        self.meet_a_witness()
        self.assert_answers(NO)

    def test_fact_awaited(self):
        uninformed = self.peer()
        self.start()
        with self.full_disk():
            self.sign_roster(self.gate)
            self.meet_a_witness()
        uninformed.sponsor("app", "--role", "subkey")
        self.gate.ok("meet", uninformed.address)
        self.assert_refuses("fact_awaited", "meet a device that has the fact")
        self.meet_a_witness()
        self.assert_answers(NO)

    def test_facts_missed(self):
        uninformed = self.peer()
        self.start()
        with self.full_disk():
            self.root.sponsor("newcomer", "--scope", TEAM)
            self.meet_a_witness()
        self.gate.ok("meet", uninformed.address)
        self.assert_refuses("facts_missed", f"in a meeting with {self.root.key[:8]}, which then held back facts")
        self.assert_answers(YES, self.member.key)
        self.meet_a_witness()
        self.assert_answers(YES)

    def test_enrolled_since(self):
        self.start()
        peer = self.peer("--keep", "north")
        self.restart()
        self.gate.ok("meet", peer.address)
        newcomer = self.root.sponsor("newcomer", "--scope", TEAM)
        chain = self.root.api("GET", f"/v1/credentials?key={newcomer.key}")[1]["facts"]
        self.assertEqual(self.gate.api("POST", "/v1/facts", {"facts": chain})[0], 200)
        self.assert_refuses("enrolled_since", f"meet {A_WITNESS}", newcomer.key)
        self.meet_a_witness()
        self.assert_answers(YES, newcomer.key)

    def test_no_members_secret(self):
        self.root.ok("snapshot", self.home / "stick")
        self.gate.ok("provision", self.home / "stick")
        self.gate.serve()
        self.assert_refuses("no_members_secret", "meet a device that has the secret and knows its key")
        self.meet_a_witness()
        self.assert_answers(YES)

    def test_not_kept(self):
        self.start()
        tablet = self.root.sponsor("tablet", "--scope", "south/c")
        app = tablet.sponsor("app", "--role", "subkey")
        tablet.meet(self.root)
        self.root.ok("roster", "sign", "south/c", tablet.key, "--even-if-stale", "--yes")
        self.meet_a_witness()
        question = app.key, "--team", "south/c"
        if self.options:
            self.assert_refuses("not_kept", "add that scope to `keep`", *question)
            self.restart(keep=["north", "south"])
            self.assert_refuses("not_caught_up", f"finish a meeting with {A_WITNESS}", *question)
            self.meet_a_witness()
        self.assert_answers(YES, *question)

    def test_no_recent_news(self):
        self.start()
        question = self.member.key, "--news-within", "1h"
        self.assert_refuses("no_recent_news", "meet", *question)
        self.root.stop()
        configure(self.root, bulletin_every="1h")
        self.admin.meet(self.root.serve())
        self.assertTrue(comes_to_hold(lambda: self.root.run("check", *question).returncode == YES))
        self.meet_a_witness()
        self.assert_answers(YES, *question)


class OnAPartialDevice(OnAWholeDevice):
    options = "--keep", "north"


if __name__ == "__main__":
    unittest.main()
