"""What a phone answers about another region's team after meeting the real release 0.2.0, which compares no heads."""

import time
import unittest

from known_issues import known_issue
from releases import Release020, needs_0_2_0
from support import YES, Device, ProcessTest
from test_previous_release import TEAM

OWN_TEAM = "south/a"


@needs_0_2_0
class AfterAPeerThatComparesNoHeads(ProcessTest):
    def setUp(self) -> None:
        super().setUp()
        self.root = self.founder()
        self.stays, self.leaves = (self.root.sponsor(name).key for name in ("stays", "leaves"))
        self.root.serve()
        for team in TEAM, OWN_TEAM:
            self.root.ok("roster", "add", team, self.stays, self.leaves, "--new-team", "--even-if-stale")
        self.depot = self.member(Release020(self, "depot"))

    def member(self, device: Device, keep: str = "", settings: str = "") -> Device:
        """It has caught up, and has then met the root again."""
        request = device.ok("join", self.root.ok("invite")["invitation"], *(["--keep", keep] if keep else []))["request"]
        device.ok("accept", self.root.ok("enroll", request, *(["--scope", keep] if keep else []), "--even-if-stale", "--yes")["welcome"])
        config = device.dir / "config.toml"
        replaced = {line.split()[0] for line in settings.splitlines()}
        config.write_text("\n".join([settings, *(line for line in config.read_text().splitlines() if line.split(" ")[0] not in replaced)]))
        device.serve()
        for _ in range(2):
            device.ok("meet", self.root.address)
        return device

    def phone(self, name: str = "phone", settings: str = "") -> Device:
        phone = self.member(self.device(name), "south", settings)
        self.assertEqual(self.answer(phone), "yes")
        return phone

    def answer(self, device: Device, key: str = "", team: str = TEAM) -> str:
        done = device.run("--json", "check", key or self.stays, "--team", team)
        return "yes" if done.returncode == YES else "not_kept" if "not_kept" in done.stdout + done.stderr else done.stdout + done.stderr

    def test_it_refuses_about_other_regions_until_it_has_met_a_whole_device(self) -> None:
        phone = self.phone()
        for caller, called in (phone, self.depot), (self.depot, phone):
            caller.ok("meet", called.address)
            self.assertEqual([self.answer(phone), self.answer(phone, team=OWN_TEAM)], ["not_kept", "yes"])
            self.assertIn("release 0.2.0", phone.run("check", self.stays, "--team", TEAM).stderr)
            phone.ok("meet", self.root.address)
            self.assertEqual(self.answer(phone), "yes")

    def test_neither_another_phone_nor_a_restart_nor_a_compaction_ends_that(self) -> None:
        phone, other = self.phone(), self.phone("other")
        phone.ok("meet", self.depot.address)
        for event in (lambda: None), (lambda: phone.ok("compact", "--yes")), (lambda: (phone.stop(), phone.serve())):
            event()
            phone.ok("meet", other.address)
            self.assertEqual([self.answer(phone), self.answer(phone, team=OWN_TEAM)], ["not_kept", "yes"])

    def test_a_phone_that_keeps_the_team_is_a_witness_for_it(self) -> None:
        phone, northern = self.phone(), self.member(self.device("northern"), "north")
        phone.ok("meet", self.depot.address)
        phone.ok("meet", northern.address)
        self.assertEqual(self.answer(phone), "yes")

    def test_the_note_at_rest_brings_back_no_earlier_agreement(self) -> None:
        phone = self.phone(settings=f'never_restored = "{self.home / "kept"}"')
        phone.ok("meet", self.depot.address)
        phone.stop()
        phone.serve()
        self.assertEqual([self.answer(phone), self.answer(phone, team=OWN_TEAM)], ["not_kept", "yes"])

    def test_it_is_no_witness_for_heads_meanwhile(self) -> None:
        phone, other = self.phone(), self.phone("other")
        for peer, is_answered in (self.depot, False), (self.root, True):
            phone.ok("meet", peer.address)
            other.stop()
            other.serve().ok("meet", phone.address)
            self.assertEqual(self.answer(other) == "yes", is_answered)

    def test_an_old_phone_counts_only_if_it_keeps_another_region(self) -> None:
        phone = self.phone()
        for keep, answer in ("south", "yes"), ("north", "not_kept"):
            phone.ok("meet", self.member(Release020(self, keep), keep).address)
            self.assertEqual(self.answer(phone), answer)

    def test_another_phone_will_do_once_the_peer_is_revoked(self) -> None:
        phone, other = self.phone(), self.phone("other")
        phone.ok("meet", self.depot.address)
        self.root.ok("revoke", self.depot.key, "--yes")
        other.ok("meet", self.root.address)
        phone.ok("meet", other.address)
        self.assertEqual(self.answer(phone), "yes")

    def test_another_phone_will_do_after_one_period(self) -> None:
        other, phone = self.phone("other"), self.phone(settings='stale_after = "10s"')
        phone.ok("meet", self.depot.address)
        time.sleep(10)
        phone.ok("meet", other.address)
        self.assertEqual(self.answer(phone), "yes")

    @known_issue(9900, "the depot had the removal")
    def test_the_removal_counts_even_if_the_next_witness_lacks_it(self) -> None:
        phone, witness = self.phone(), self.member(self.device("witness"))
        self.root.ok("roster", "remove", TEAM, self.leaves, "--even-if-stale")
        self.depot.meet(self.root)
        for peer in self.depot, witness:
            phone.ok("meet", peer.address)
        self.assertNotEqual(self.answer(phone, self.leaves), "yes", "the depot had the removal")

    @known_issue(10000, "a stolen key has stopped an answer")
    def test_a_stolen_key_that_runs_release_0_2_0_stops_no_answer(self) -> None:
        phone = self.phone()
        self.depot.ok("meet", phone.address)
        self.assertEqual(self.answer(phone), "yes", "a stolen key has stopped an answer")


if __name__ == "__main__":
    unittest.main()
