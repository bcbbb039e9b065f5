"""A revocation beyond the room of a revoked admin's subtree is quiet: it is not offered, and must count all the same."""

import json
import re
import unittest

import test_cut_off_room
from known_issues import known_issue
from support import YES


class Quiet(test_cut_off_room.FallenTeam):
    def hand_over(self, lose, has_thief=True):
        """The depot hears of 200 puppets, and then of the keys that `lose` makes. The thief can use up the room."""
        puppets = self.add_to_team(200)
        self.spread()
        lost = lose()
        self.spread()
        junk, revocations = self.revocations(puppets), self.revocations(lost)
        self.depose()
        if has_thief:
            self.call(self.admin, junk)
        self.call(self.carrier, revocations)
        return lost


class Rescue(Quiet):
    def rescue(self, has_thief):
        self.depot = self.root.sponsor("second-admin", "--role", "admin").serve()
        tablet = self.device("tablet")
        self.hand_over(lambda: [self.admin.sponsor("tablet").key], has_thief)
        self.depot.meet(self.root)
        request = tablet.ok("rescue", self.depot.ok("invite")["invitation"], "--yes", "--give-up-key")["request"]
        said = self.depot.run("enroll", request, "--yes").stderr
        self.depot.meet(self.root)
        verdicts = [self.depot.run("check", key).returncode for key in re.findall(r"Signed: (\w{64})", said)]
        self.assertNotIn(YES, verdicts, "a revoked tablet was rescued without --even-if-revoked")
        self.assertIn("--even-if-revoked", said)

    def test_control_no_thief_has_used_the_room(self):
        self.rescue(has_thief=False)

    def test_the_revocation_is_quiet(self):
        self.rescue(has_thief=True)


class Admission(Quiet):
    def call_under_a_second_sponsor(self, has_thief=True, is_tight=True):
        tablet = self.device("tablet")
        self.hand_over(lambda: [self.admin.sponsor("tablet").key], has_thief)
        invitation = self.root.ok("invite")["invitation"]
        request = tablet.ok("join", invitation, "--keep-key", "--even-if-stale", "--yes")["request"]
        tablet.ok("accept", self.root.ok("enroll", request, "--even-if-known", "--yes")["welcome"])
        tablet.serve().meet(self.root)
        self.depot.stop()
        if is_tight:
            settings = self.depot.dir / "config.toml"
            settings.write_text(settings.read_text().replace("disk_reserve_bytes = ", "disk_reserve_bytes = 1000000000"))
        self.depot.serve()
        report = json.loads(tablet.run("--json", "meet", self.depot.address).stdout)
        self.assertEqual(report["outcome"], "refused", f"a revoked key got a meeting: {report}")

    def test_control_no_thief_has_used_the_room(self):
        self.call_under_a_second_sponsor(has_thief=False)

    def test_control_the_disk_has_room(self):
        self.call_under_a_second_sponsor(is_tight=False)

    def test_a_tight_disk(self):
        self.call_under_a_second_sponsor()


class Neighbour(Quiet):
    def ask_a_neighbour(self, has_thief):
        neighbour = self.root.sponsor("neighbour").serve()
        lost = self.hand_over(lambda: self.add_to_team(8), has_thief)
        neighbour.meet(self.depot)
        self.enroll(self.root, lost)
        neighbour.meet(self.root)
        yeses = [key for key in lost if neighbour.run("check", key).returncode == YES]
        self.assertEqual(len(yeses), 0, "a yes for a revoked key")

    def test_control_no_thief_has_used_the_room(self):
        self.ask_a_neighbour(has_thief=False)

    @known_issue(13, "a yes for a revoked key")
    def test_a_neighbour_that_has_met_the_depot(self):
        self.ask_a_neighbour(has_thief=True)


if __name__ == "__main__":
    unittest.main()
