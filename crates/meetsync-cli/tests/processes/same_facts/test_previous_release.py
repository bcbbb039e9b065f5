"""Meetings with the real programs of the previous release, which is 0.3.0, and of release 0.2.0."""

import shutil
import unittest

from known_issues import known_issue
from releases import Previous, Release020, needs_0_2_0, needs_previous
from support import NO, STALE, YES, ProcessTest
from test_kept_in_repair import enroll

TEAM = "north/a"


class Meetings:
    """What holds with either release."""

    earlier: type[Previous]

    def begin(self, root, depot):
        """A root and a depot that have met, and a team of three."""
        self.root, self.depot = root, depot
        root.ok("found")
        request = depot.ok("join", root.ok("invite")["invitation"], "--name", "depot")["request"]
        depot.ok("accept", root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
        self.kept, self.removed, self.stolen = (root.sponsor(name).key for name in ("kept", "removed", "stolen"))
        depot.serve().meet(root.serve())
        root.ok("roster", "add", TEAM, self.kept, self.removed, self.stolen, "--new-team", "--even-if-stale")
        depot.meet(root)
        self.assertEqual(self.answers(depot), [YES, YES, YES])
        root.ok("roster", "remove", TEAM, self.removed, "--even-if-stale")
        root.ok("revoke", self.stolen, "--yes")

    def answers(self, device):
        return [device.run("check", key, "--team", TEAM).returncode for key in (self.kept, self.removed, self.stolen)]

    def assert_one_meeting_brings_the_news(self, caller, called):
        subkey = self.depot.sponsor("app", "--role", "subkey").key
        caller.meet(called)
        for device in caller, called:
            self.assertEqual(self.answers(device), [YES, NO, NO])
            self.assertEqual(device.run("check", subkey).returncode, YES)
        self.assertEqual(caller.ok("status")["facts"], called.ok("status")["facts"])

    def test_it_calls_with_the_news(self):
        self.begin(self.earlier(self, "root"), self.device("depot"))
        self.assert_one_meeting_brings_the_news(self.root, self.depot)

    def test_it_is_called_for_the_news(self):
        self.begin(self.earlier(self, "root"), self.device("depot"))
        self.assert_one_meeting_brings_the_news(self.depot, self.root)

    def test_it_calls_for_the_news(self):
        self.begin(self.device("root"), self.earlier(self, "depot"))
        self.assert_one_meeting_brings_the_news(self.depot, self.root)

    def test_it_is_called_with_the_news(self):
        self.begin(self.device("root"), self.earlier(self, "depot"))
        self.assert_one_meeting_brings_the_news(self.root, self.depot)

    def test_it_takes_no_word_about_teams_from_a_device_whose_full_disk_has_missed_facts(self):
        """The depot is sent only a subkey, so that it cannot name what a peer may hold back."""
        self.begin(self.device("root"), self.device("depot"))
        self.root.sponsor("overall", "--role", "admin")
        phone = self.earlier(self, "phone")
        request = phone.ok("join", self.root.ok("invite")["invitation"], "--name", "phone")["request"]
        phone.ok("accept", self.root.ok("enroll", request, "--even-if-stale", "--yes")["welcome"])
        for device in phone, self.depot:
            device.meet(self.root)
        self.root.sponsor("app", "--role", "subkey")
        config = self.depot.dir / "config.toml"
        usual = config.read_text()
        for text in usual.replace("disk_reserve_bytes = ", "disk_reserve_bytes = 1000000000"), usual:
            self.depot.stop()
            config.write_text(text)
            self.depot.serve(log="off")
            if text != usual:
                self.assertEqual(self.depot.api("POST", "/v1/meetings", {"address": self.root.address})[1]["fault"], "disk")
        phone.serve().meet(self.depot)
        self.assertEqual((self.answers(phone), phone.run("check", self.kept).returncode), ([STALE, STALE, NO], YES))
        self.depot.meet(self.root)
        phone.meet(self.depot)
        self.assertEqual(self.answers(phone), [YES, NO, NO])

    def assert_it_finishes_its_call_to_a_phone(self, devices_of_the_root):
        self.begin(self.device("root"), self.earlier(self, "depot"))
        enroll(self.root, devices_of_the_root, scope=TEAM)
        phone = self.phone = self.device("phone")
        request = phone.ok("join", self.root.ok("invite")["invitation"], "--keep", TEAM)["request"]
        phone.ok("accept", self.root.ok("enroll", request, "--scope", TEAM, "--even-if-stale", "--yes")["welcome"])
        self.depot.meet(self.root)
        phone.serve().ok("meet", self.root.address)
        self.assertEqual(self.depot.api("POST", "/v1/meetings", {"address": phone.address})[1]["outcome"], "partial")

    def test_control_it_finishes_its_call_to_a_phone_of_a_small_team(self):
        self.assert_it_finishes_its_call_to_a_phone(10)

    def test_it_finishes_its_call_to_a_phone_of_a_large_team(self):
        self.assert_it_finishes_its_call_to_a_phone(30)

    def assert_it_also_finishes_its_call_to_one_that_is_not_confirmed_after_a_wipe(self):
        self.assert_it_finishes_its_call_to_a_phone(30)
        self.phone.stop()
        shutil.rmtree(self.phone.dir / "store")
        self.phone.serve()
        reports = [self.depot.api("POST", "/v1/meetings", {"address": self.phone.address})[1] for _ in range(2)]
        self.assertFalse(self.phone.ok("status")["confirmed"])
        self.assertEqual((reports[1]["outcome"], reports[1]["unsettled"]), ("partial", []), "it has waited for questions")

    def test_its_removal_of_a_member_ends_the_yes_on_a_phone_of_another_region(self):
        self.begin(self.device("root"), self.earlier(self, "depot"))
        phone, request = self.root.request("phone", "--keep", "south")
        phone.ok("accept", self.root.ok("enroll", request, "--scope", "south", "--even-if-stale", "--yes")["welcome"])
        phone.serve().ok("meet", self.root.address)
        self.assertEqual(self.answers(phone)[0], YES)
        self.root.ok("roster", "remove", TEAM, self.kept, "--even-if-stale")
        self.depot.meet(self.root)
        self.assertEqual((self.answers(self.depot)[0], phone.ok("meet", self.depot.address)["unsettled"]), (NO, []))
        self.assertNotEqual(self.answers(phone)[0], YES, "the depot has the removal")

    def test_its_store_opens_whole_after_the_upgrade(self):
        self.begin(self.earlier(self, "root"), self.earlier(self, "depot"))
        self.depot.meet(self.root)
        facts = self.depot.ok("status")["facts"]
        self.depot.stop()
        self.depot.is_upgraded = True
        self.assertEqual(self.depot.serve().ok("status")["facts"], facts)
        self.assertEqual(self.depot.standing(self.stolen), "revoked")
        self.assert_one_meeting_brings_the_news(self.depot, self.root)


@needs_previous
class WithThePreviousRelease(Meetings, ProcessTest):
    earlier = Previous

    def test_it_is_a_witness_for_the_teams_of_other_regions(self) -> None:
        self.begin(self.device("root"), Previous(self, "depot"))
        phone, request = self.root.request("phone", "--keep", "south")
        phone.ok("accept", self.root.ok("enroll", request, "--scope", "south", "--even-if-stale", "--yes")["welcome"])
        self.depot.meet(self.root)
        self.assertEqual(phone.serve().ok("meet", self.depot.address)["unsettled"], [])
        self.assertEqual([self.answers(phone)[0], phone.ok("roster", "show", TEAM)["roster"]["version"]], [YES, 2])

    def test_it_also_finishes_its_call_to_one_that_is_not_confirmed_after_a_wipe(self) -> None:
        self.assert_it_also_finishes_its_call_to_one_that_is_not_confirmed_after_a_wipe()


@needs_0_2_0
class WithRelease020(Meetings, ProcessTest):
    earlier = Release020

    @known_issue(10403, "it has waited for questions")
    def test_it_also_finishes_its_call_to_one_that_is_not_confirmed_after_a_wipe(self) -> None:
        self.assert_it_also_finishes_its_call_to_one_that_is_not_confirmed_after_a_wipe()


if __name__ == "__main__":
    unittest.main()
