"""Three copies of the example on loopback, each beside a real daemon. scripts/test-iroh runs this."""

import json
import os
import subprocess
import threading
import time
import unittest
from unittest import mock

from known_issues import known_issue
from support import GIVE_UP_SECONDS, ProcessTest, comes_to_hold

TEAM = "north/team-17"
CLOCK_AHEAD = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += 60 * MINUTES;
    return result;
}
"""


class App:
    def __init__(self, device, *peers):
        self.key, self.events = device.key, []
        command = [os.environ["TEAM_RECORDS"], "--dir", device.dir, "--team", TEAM, "--data", f"{device.dir}-records"]
        command += [f"--peer={peer.key}@{peer.address}" for peer in peers]
        self.process = device.test.keep(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        ready = json.loads(self.process.stdout.readline())
        (self.address,) = ready["listen"]
        assert ready["key"] == self.key and self.address.startswith("127.0.0.1:"), ready
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        for line in self.process.stdout:
            self.events.append(json.loads(line) | {"at": time.monotonic()})

    def set(self, name, text):
        print(f"{name}={text}", file=self.process.stdin, flush=True)

    def records(self):
        return {event["name"]: event["text"] for event in self.events if event["event"] == "record"}

    def said(self, what, peer, why):
        return [one for one in self.events if (one["event"], one.get("peer")) == (what, peer.key) and one["why"].startswith(why)]


class TeamRecords(ProcessTest):
    def setUp(self):
        super().setUp()
        self.root = self.founder().serve()
        self.ana, self.ben, self.cem = (self.root.sponsor(name, "--scope", TEAM, "--no-team") for name in ["ana", "ben", "cem"])
        self.devices = self.ana, self.ben, self.cem

    def sign_roster(self, *members):
        self.root.ok("roster", "sign", TEAM, *(member.key for member in members), "--even-if-stale", "--yes")

    def serve(self, *devices):
        for device in devices:
            device.serve()
        for device in 2 * devices:
            device.meet(self.root)

    def start_apps(self):
        ana = App(self.ana)
        ben = App(self.ben, ana)
        return ana, ben, App(self.cem, ana, ben)

    def start_in_sync(self):
        self.sign_roster(*self.devices)
        self.serve(*self.devices)
        apps = self.start_apps()
        for app in apps:
            app.set(app.key, "here")
        for app in apps:
            self.wait(lambda app=app: app.records() == {one.key: "here" for one in apps})
        return apps

    def wait(self, condition):
        self.assertTrue(comes_to_hold(condition))

    def assert_shut_out(self, outsider, first, second, why):
        """The two go on syncing. The outsider calls both twice more, and nothing crosses either way."""
        first.set("plan", "for the team")
        outsider.set("rumour", "from outside")
        self.wait(lambda: "plan" in second.records() and "rumour" in outsider.records())
        for app in first, second:
            # A call is two connections.
            enough = len(app.said("refused", outsider, why)) + 4
            self.wait(lambda app=app, enough=enough: len(app.said("refused", outsider, why)) >= enough)
        self.assertNotIn("plan", outsider.records())
        self.assertNotIn("rumour", first.records() | second.records())

    def test_a_teams_records_reach_all_three_and_outlast_a_restart(self):
        ana, ben, cem = self.start_in_sync()
        cem.set("blankets", "40")
        self.wait(lambda: ana.records().get("blankets") == "40")
        ana.set("blankets", "12 = a dozen")
        self.wait(lambda: all(app.records().get("blankets") == "12 = a dozen" for app in (ana, ben, cem)))
        for app in ana, ben, cem:
            app.process.stdin.close()
            self.assertEqual(app.process.wait(GIVE_UP_SECONDS), 0)
        alone = App(self.ben)
        self.wait(lambda: alone.records() == ben.records())

    def test_a_record_leaves_those_alone_whose_names_begin_with_its_own(self):
        ana, ben, _ = self.start_in_sync()
        for name in "bed10", "bed11", "bed1":
            ana.set(name, "taken")
            self.wait(lambda name=name: name in ben.records())
        for app in ana, ben:
            app.process.stdin.close()
            self.assertEqual(app.process.wait(GIVE_UP_SECONDS), 0)
        alone = App(self.ben)
        self.wait(lambda: alone.records() == ben.records())

    def test_a_newcomer_gets_a_backlog_of_records(self):
        self.sign_roster(*self.devices)
        self.serve(*self.devices)
        ana = App(self.ana)
        for number in range(500):
            ana.set(f"bed {number}", "free")
        self.wait(lambda: len(ana.records()) == 500)
        ben = App(self.ben, ana)
        self.wait(lambda: ben.records() == ana.records())

    def start_with_record_from_ahead(self, minutes):
        """Returns the app that should get it, once a record has crossed the other way."""
        self.sign_roster(*self.devices)
        self.serve(*self.devices)
        shim = self.home / "clock.so"
        command = ["cc", "-shared", "-fPIC", f"-DMINUTES={minutes}", "-xc", "-", "-o", shim]
        subprocess.run(command, input=CLOCK_AHEAD, text=True, check=True)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(shim)):
            ana = App(self.ana)
        ana.set("from ahead", "1")
        self.wait(ana.records)
        ben = App(self.ben, ana)
        ben.set("on time", "2")
        self.wait(lambda: "on time" in ana.records())
        return ben

    def test_a_record_crosses_from_a_clock_that_is_a_little_ahead(self):
        ben = self.start_with_record_from_ahead(minutes=5)
        self.wait(lambda: "from ahead" in ben.records())

    @known_issue(11806, "the record is held back")
    def test_a_record_crosses_from_a_clock_that_is_far_ahead(self):
        ben = self.start_with_record_from_ahead(minutes=60)
        self.assertTrue(comes_to_hold(lambda: "from ahead" in ben.records(), seconds=10), "the record is held back")

    def test_a_trusted_key_that_is_not_on_the_roster_is_refused(self):
        self.sign_roster(self.ana, self.ben)
        self.serve(*self.devices)
        ana, ben, cem = self.start_apps()
        self.assert_shut_out(cem, ana, ben, "denied")

    def test_a_revoked_peer_is_dropped_within_a_second(self):
        ana, ben, cem = self.start_in_sync()
        self.root.ok("revoke", self.cem.key, "--yes")
        for device, app in (self.ana, ana), (self.ben, ben):
            self.assertEqual(app.said("dropped", cem, ""), [])
            self.assertEqual(device.api("POST", "/v1/meetings", {"address": self.root.address})[0], 200)
            heard = time.monotonic()
            self.wait(lambda app=app: app.said("dropped", cem, ""))
            # It has several connections. One that outlasted the second would be dropped later, or carry a record below.
            time.sleep(1)
            self.assertLess(app.said("dropped", cem, "")[-1]["at"] - heard, 1)
        # The thief's own daemon has heard nothing, so it is the others who refuse.
        self.assertEqual(self.cem.standing(self.cem.key), "trusted")
        self.assert_shut_out(cem, ana, ben, "denied")

    def test_a_member_who_is_removed_from_the_roster_is_dropped(self):
        ana, ben, cem = self.start_in_sync()
        self.sign_roster(self.ana, self.ben)
        for device, app in (self.ana, ana), (self.ben, ben):
            device.meet(self.root)
            self.wait(lambda app=app: app.said("dropped", cem, "denied"))
        # Each of its connections has its own five seconds.
        time.sleep(5)
        self.assert_shut_out(cem, ana, ben, "denied")

    def test_a_stale_device_refuses_teammates_until_it_has_met_a_peer(self):
        self.sign_roster(*self.devices)
        self.serve(*self.devices)
        self.ana.stop()
        self.ana.serve()
        self.assertEqual(self.ana.api("GET", f"/v1/allowed?key={self.ben.key}&team={TEAM}")[1]["error"]["code"], "stale")
        ana, ben, cem = self.start_apps()
        ana.set("from ana", "1")
        ben.set("from ben", "2")
        self.wait(lambda: "from ben" in cem.records() and all(len(ana.said("refused", app, "stale")) >= 4 for app in (ben, cem)))
        self.assertEqual([set(app.records()) for app in (ana, ben, cem)], [{"from ana"}, {"from ben"}, {"from ben"}])
        self.ana.meet(self.root)
        self.wait(lambda: all(len(app.records()) == 2 for app in (ana, ben, cem)))

    def test_nobody_is_let_in_while_the_daemon_is_down(self):
        ana, ben, _ = self.start_in_sync()
        self.ana.stop()
        self.wait(lambda: ana.said("dropped", ben, "no daemon") and ana.said("refused", ben, "no daemon"))


if __name__ == "__main__":
    unittest.main()
