"""The strict check's B15 excuses one loss: a copy that a device signed by itself just before its disk was destroyed."""
import collections
import unittest

from ..strict_check import Judge

ROSTER = {"kind": "roster", "team": "t", "version": 1, "members": []}


def fact(id, author, via, body):
    return {"e": "fact", "id": id, "bytes": f"#{id}", "author": author, "via": via, "body": body}


def listing(device, run, *ids, anew=True):
    return {"e": "listing", "dev": device, "run": run, "ids": list(ids), "anew": anew}


def fault(kind):
    return {"e": "fault", "dev": "a", "run": 1, "kind": kind}


def meeting(report, run=1):
    return {"e": "meeting", "dev": "a", "run": run, "peer": "r", "peer_run": 1, "number": 1, "cut": False, "report": report}


def is_reported(last, between=(), loss="wipe", outcome="complete", peer_had_it=False, met_in_run=1):
    """The admin `a` has two chains. After a meeting it lists the fact `last`, loses its disk, and nobody ends with that."""
    held = "e1", "e2", "et", "v1"
    events = [
        {"e": "begin", "period": 60},
        *({"e": "device", "dev": name, "key": name.upper(), "honest": True, "founder": True} for name in "ar"),
        fact("charter", "R", None, {"kind": "charter", "roots": ["R"]}),
        *(fact(id, "R", "charter", {"kind": "enrollment", "key": "A", "role": "admin"}) for id in ("e1", "e2")),
        fact("et", "A", "e1", {"kind": "enrollment", "key": "T", "role": "device"}),
        fact("v1", "A", "e1", ROSTER), fact("last", "A", "e2", last),
        listing("a", 1, *held), listing("r", 1, *held),
        meeting({"outcome": outcome}, met_in_run),
        listing("a", 1, "last", anew=False), *between, fault(loss),
        *[listing("r", 1, "last", anew=False)] * peer_had_it,
        listing("a", 2, *held), listing("r", 2, *held), *({"e": "final", "dev": name, "run": 2} for name in "ar"),
    ]
    violations = []
    Judge("story", [{**event, "t0": time, "t1": time + 0.5} for time, event in enumerate(events)], collections.Counter(), violations)
    return any(promise == "B15" for promise, _, _ in violations)


class LastCopies(unittest.TestCase):
    def test_a_copy_that_only_the_destroyed_disk_held_is_excused(self):
        self.assertFalse(is_reported(ROSTER))

    def test_a_new_roster_is_not(self):
        self.assertTrue(is_reported({**ROSTER, "version": 2}))

    def test_nor_is_one_whose_signing_was_acknowledged(self):
        call = {"e": "call", "dev": "a", "run": 1, "op": "rosters", "args": {"even_if_stale": True}, "reply": {"id": "last"}}
        self.assertTrue(is_reported(ROSTER, [call]))

    def test_nor_a_revocation_which_the_second_copy_must_keep(self):
        self.assertTrue(is_reported({"kind": "revocation", "key": "T"}))

    def test_nor_a_copy_that_was_in_the_backup_that_is_put_back(self):
        self.assertTrue(is_reported(ROSTER, [fault("backup")], loss="old-store"))

    def test_nor_one_that_a_peer_had(self):
        self.assertTrue(is_reported(ROSTER, peer_had_it=True))

    def test_nor_one_that_a_flipped_bit_took(self):
        self.assertTrue(is_reported(ROSTER, loss="flip"))

    def test_nor_one_on_a_device_that_had_not_passed_its_facts_on(self):
        self.assertTrue(is_reported(ROSTER, outcome="cut"))

    def test_nor_on_one_that_had_done_so_only_before_a_restart(self):
        self.assertTrue(is_reported(ROSTER, met_in_run=0))

    def test_nor_one_that_a_later_complete_meeting_left_behind(self):
        self.assertTrue(is_reported(ROSTER, [meeting({"outcome": "complete"})]))

    def test_a_meeting_that_the_kill_ends_owes_nothing(self):
        self.assertFalse(is_reported(ROSTER, [meeting({"error": {"code": "no reply"}})]))

    def test_a_bulletin_is_excused_only_as_a_copy_is(self):
        bulletin = {"kind": "unknown", "number": 12}
        self.assertFalse(is_reported(bulletin))
        self.assertTrue(is_reported(bulletin, [meeting({"outcome": "complete"})]))
