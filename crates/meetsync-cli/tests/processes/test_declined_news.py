"""A carrier whose disk declines a revocation, and has other ways than a meeting to pass it on."""

import json
import re
import resource
import time
import unittest

from support import YES, ProcessTest, comes_to_hold
from test_modem import Modem
from test_spare import enroll


class DeclinedNews(ProcessTest):
    def assert_it_is_passed_on(self, is_failing):
        root = self.founder().serve()
        carrier, tablet = (root.sponsor(name).serve() for name in ("carrier", "tablet"))
        # The others make the log longer than the spare.
        stolen = enroll(root, 3200)[0]
        for device in carrier, tablet:
            device.meet(root)
        carrier.stop()
        config = carrier.dir / "config.toml"
        config.write_text(re.sub("(?m)^peers = .*", f'peers = ["{tablet.address}"]', config.read_text()))
        # Python ignores the signal for a file that is too large, and so the write only fails.
        carrier.serve(log="off", restore_signals=False)
        next_in_ms = lambda: carrier.api("GET", "/v1/peers")[1]["peers"][0]["next_in_ms"] or 0
        self.assertTrue(comes_to_hold(lambda: next_in_ms() > 20_000))
        next_try = time.monotonic() + next_in_ms() / 1000
        if is_failing:
            resource.prlimit(carrier.daemon.pid, resource.RLIMIT_FSIZE, (600_000, 600_000))
        root.ok("revoke", stolen, "--yes")
        root.run("meet", carrier.address)
        self.assertNotEqual(carrier.run("check", stolen).returncode, 0)
        is_dialed = comes_to_hold(lambda: tablet.standing(stolen) == "revoked", seconds=min(10, next_try - time.monotonic() - 1))
        answer = tablet.run("check", stolen).stdout.strip()
        carrier.run("meet", tablet.address)
        self.assertEqual(tablet.standing(stolen), "revoked", "a meeting does carry it")
        self.assertTrue(is_dialed, f"until the next try the listed peer still says: {answer}")

    def test_it_dials_at_once(self):
        self.assert_it_is_passed_on(is_failing=True)

    def test_control_with_a_sound_disk(self):
        self.assert_it_is_passed_on(is_failing=False)


class DeclinedAndSideChannels(ProcessTest):
    def set_up(self, is_failing):
        root = self.founder().serve()
        self.carrier = root.sponsor("carrier").serve()
        earlier, self.stolen = enroll(root, 3200)[:2]
        root.ok("revoke", earlier, "--yes")
        self.carrier.meet(root)
        self.carrier.stop()
        self.modem = Modem(self.home / "tty")
        self.modem.plug_in()
        self.addCleanup(self.modem.pull_out)
        (self.carrier.dir / "config.toml").write_text(f'kiss_port = "{self.modem.name}"\nkiss_every = "50ms"\n')
        self.carrier.serve(log="off", restore_signals=False)
        if is_failing:
            resource.prlimit(self.carrier.daemon.pid, resource.RLIMIT_FSIZE, (600_000, 600_000))
        root.ok("revoke", self.stolen, "--yes")
        root.run("meet", self.carrier.address)
        self.root = root

    def assert_exported(self, is_failing):
        self.set_up(is_failing)
        done = self.carrier.run("--json", "export", "--urgent")
        said = json.loads(done.stdout)
        self.assertEqual((done.returncode, said["left_out"]), (YES, 0))
        self.assertIn(self.stolen, said["revoked"])
        # A whole bundle has it beside the enrollment, and at its end.
        part, facts = {"next": 0}, []
        while part["next"] is not None:
            part = self.carrier.api("GET", f"/v1/export?after={part['next']}")[1]
            facts += part["facts"]
        named = self.carrier.api("POST", "/v1/urgent-export", {"keys": [self.stolen]})[1]["facts"][0]
        self.assertIn(named, facts)
        self.assertEqual(named in self.carrier.api("GET", "/v1/export/orphans")[1]["facts"], is_failing)

    def assert_on_the_air(self, is_failing):
        self.set_up(is_failing)
        heard = set()
        while self.stolen not in heard and (frame := self.modem.frame(seconds=5)):
            heard.add(self.root.ok("datagram", "hear", frame[17:].hex())["key"])
        self.assertIn(self.stolen, heard)

    def test_every_export_has_it(self):
        self.assert_exported(is_failing=True)

    def test_control_export_with_a_sound_disk(self):
        self.assert_exported(is_failing=False)

    def test_the_radio_sends_it(self):
        self.assert_on_the_air(is_failing=True)

    def test_control_radio_with_a_sound_disk(self):
        self.assert_on_the_air(is_failing=False)


if __name__ == "__main__":
    unittest.main()
