"""A full disk explains `fact_awaited` only while a fact of that signer's is missing, and for one period with room."""
import unittest

from ..contract.lines import LOCAL
from .story import COMPLETE, CUT, stale
from .test_contract import violations
from .witnesses import FIRST, Witnesses, roster


class Declined(Witnesses):
    def chapters(self):
        return (self.decline,)

    def decline(self):
        """b's full disk declines a roster by A, which no later peer has. The period is 10 s."""
        for device, more in ("a", ["r1"]), ("r", []):
            self.start(device, *FIRST, *more)
            self.link(device)
        held = *FIRST, *self.said("it holds", ["r2"]), "rc"
        self.note("fault", device="b", kind="backup", copy="before")
        ample, self.free = self.free, self.said("room", 0)
        self.start("b", *held)
        self.call("b", "meetings", CUT, address="a")
        self.note("fault", device="b", kind="backup", copy="after")
        self.free = ample
        for number, seconds in enumerate(self.said("seconds with room in each run", [0, 3, 3])):
            if number == 2 and (copy := self.said("it is put back to", None)):
                self.note("fault", device="b", kind="restore", copy=copy)
            if number:
                self.start("b", *held, *self.said("it has got", []))
            for pause in 0, seconds:
                self.time += pause
                self.call("b", "meetings", {**COMPLETE, "witnessed": True}, address="r")
        self.ask("b", "roster", stale("fact_awaited", signer=self.said("signer", "A")), None, team="t")


class SignedAfterwards(Declined):
    KIT = [*Declined.KIT, {**roster("r3", "A", "t", 3), "date": 1005}]


class WithRival(Declined):
    KIT = [*Declined.KIT, roster("rival", "A", "t", 2, "D")]


class WithTwin(Declined):
    KIT = [*Declined.KIT, roster("twin", "A", "t", 2)]


class Awaited(unittest.TestCase):
    def test_the_wait_outlasts_restarts(self):
        for runs in [9], [0, 9], [0, 3, 3], [2, 2, 2, 2]:
            self.assertEqual(violations(Declined, {"seconds with room in each run": runs}), set(), runs)

    def test_it_does_not_outlast_a_period_with_room(self):
        for runs in [11], [0, 11], [0, 11, 0], [0, 4, 4, 4]:
            self.assertIn(LOCAL, violations(Declined, {"seconds with room in each run": runs}), runs)

    def test_a_roster_above_the_version_in_force_is_awaited_longer(self):
        self.assertNotIn(LOCAL, violations(Declined, {"seconds with room in each run": [0, 11], "it holds": ["r1"]}))

    def test_so_is_a_rival_of_the_one_in_force_but_not_its_list_signed_again(self):
        self.assertNotIn(LOCAL, violations(WithRival, {"seconds with room in each run": [0, 11]}))
        self.assertIn(LOCAL, violations(WithTwin, {"seconds with room in each run": [0, 11]}))

    def test_not_one_that_was_signed_when_there_was_room_again(self):
        self.assertIn(LOCAL, violations(SignedAfterwards, {"seconds with room in each run": [0, 11]}))

    def test_it_needs_a_full_disk_and_a_missing_fact_of_that_signer(self):
        for lies in {"room": 1 << 30}, {"it has got": ["r1"]}, {"signer": "B"}:
            self.assertIn(LOCAL, violations(Declined, lies), lies)

    def test_only_a_backup_that_was_waiting_brings_it_back(self):
        for copy, is_explained in ("after", True), ("before", False):
            found = violations(Declined, {"seconds with room in each run": [0, 11, 0], "it is put back to": copy})
            self.assertEqual(LOCAL not in found, is_explained, copy)
