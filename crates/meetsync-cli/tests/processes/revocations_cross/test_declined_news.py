"""A carrier whose log cannot take a revocation, and has other ways than a meeting to pass it on."""

import json
import re
import time
import unittest

from support import YES, ProcessTest, comes_to_hold
from test_modem import Modem
from test_passing_on import ALL_FAILS, LOG_FAILS, limit_files
from test_kept_in_repair import enroll


class DeclinedNews(ProcessTest):
    def assert_it_is_passed_on(self, limit):
        root = self.founder().serve()
        carrier, tablet = (root.sponsor(name).serve() for name in ("carrier", "tablet"))
        # The others make the log longer than the limit on files.
        stolen = enroll(root, 3200)[0]
        for device in carrier, tablet:
            device.meet(root)
        carrier.stop()
        config = carrier.dir / "config.toml"
        config.write_text(re.sub("(?m)^peers = .*", f'peers = ["{tablet.address}"]', config.read_text()))
        carrier.serve(log="off", restore_signals=False)
        next_in_ms = lambda: carrier.api("GET", "/v1/peers")[1]["peers"][0]["next_in_ms"] or 0
        self.assertTrue(comes_to_hold(lambda: next_in_ms() > 20_000))
        next_try = time.monotonic() + next_in_ms() / 1000
        limit_files(carrier, limit)
        root.ok("revoke", stolen, "--yes")
        root.run("meet", carrier.address)
        self.assertNotEqual(carrier.run("check", stolen).returncode, 0)
        is_dialed = comes_to_hold(lambda: tablet.standing(stolen) == "revoked", seconds=min(10, next_try - time.monotonic() - 1))
        answer = tablet.run("check", stolen).stdout.strip()
        carrier.run("meet", tablet.address)
        self.assertEqual(tablet.standing(stolen), "revoked", "a meeting does carry it")
        self.assertTrue(is_dialed, f"until the next try the listed peer still says: {answer}")

    def test_it_dials_at_once(self):
        self.assert_it_is_passed_on(LOG_FAILS)

    def test_also_if_no_write_took_it(self):
        self.assert_it_is_passed_on(ALL_FAILS)

    def test_control_with_a_sound_disk(self):
        self.assert_it_is_passed_on(limit=None)


class DeclinedAndSideChannels(ProcessTest):
    def set_up(self, limit):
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
        limit_files(self.carrier, limit)
        root.ok("revoke", self.stolen, "--yes")
        root.run("meet", self.carrier.address)
        self.root = root

    def assert_exported(self, limit):
        self.set_up(limit)
        done = self.carrier.run("--json", "export", "--urgent")
        said = json.loads(done.stdout)
        self.assertEqual((done.returncode, said["left_out"]), (YES, 0))
        self.assertIn(self.stolen, said["revoked"])
        # A whole bundle has it beside the enrollment, and also at its end if it is not stored.
        part, facts = {"next": 0}, []
        while part["next"] is not None:
            part = self.carrier.api("GET", f"/v1/export?after={part['next']}")[1]
            facts += part["facts"]
        named = self.carrier.api("POST", "/v1/urgent-export", {"keys": [self.stolen]})[1]["facts"][0]
        self.assertIn(named, facts)
        self.assertEqual(named in self.carrier.api("GET", "/v1/export/orphans")[1]["facts"], limit == ALL_FAILS)

    def assert_on_the_air(self, limit):
        self.set_up(limit)
        heard = set()
        while self.stolen not in heard and (frame := self.modem.frame(seconds=5)):
            heard.add(self.root.ok("datagram", "hear", frame[17:].hex())["key"])
        self.assertIn(self.stolen, heard)

    def test_every_export_has_it(self):
        self.assert_exported(LOG_FAILS)

    def test_every_export_has_one_that_no_write_took(self):
        self.assert_exported(ALL_FAILS)

    def test_control_export_with_a_sound_disk(self):
        self.assert_exported(limit=None)

    def test_the_radio_sends_it(self):
        self.assert_on_the_air(LOG_FAILS)

    def test_the_radio_sends_one_that_no_write_took(self):
        self.assert_on_the_air(ALL_FAILS)

    def test_control_radio_with_a_sound_disk(self):
        self.assert_on_the_air(limit=None)


if __name__ == "__main__":
    unittest.main()
