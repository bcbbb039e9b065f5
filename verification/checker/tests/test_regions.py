"""The judge of the regions passes real records, and fails each once it is falsified. MEETSYNC names the program."""
import contextlib
import json
import os
import tempfile
import unittest
from pathlib import Path

from ..regions.judge import Judge
from ..regions.network import Regions
from ..regions.scenes import SCENES, TEAM


def record(scene):
    program = Path(os.environ["MEETSYNC"]).resolve()
    with tempfile.TemporaryDirectory(prefix="regions") as folder, contextlib.chdir(folder):
        with contextlib.closing(Regions(program, None, scene, 3600, False)) as net:
            SCENES[scene](net)
        return Path(f"{scene}.jsonl").read_text()


def complaints(history, falsify=lambda events: None):
    events = [json.loads(line) for line in history.splitlines()]
    falsify(events)
    return {what for what, _ in Judge(events).violations}


def rosters(events, device):
    return [event for event in events if (event.get("op"), event.get("dev")) == ("roster", device) and event["args"]["team"] == TEAM]


def answer_as_at_first(device, when):
    """It gives the first roster, and never lists a later one."""
    def falsify(events):
        first = rosters(events, "phone")[0]["reply"]
        later = {event["id"] for event in events if event["e"] == "fact" and event["body"].get("version", 0) > 1}
        call = next(call for call in rosters(events, device) if when(events, call))
        call["reply"] = first
        for event in events:
            if (event["e"], event.get("dev"), event.get("run")) == ("listing", device, call["run"]):
                event["ids"] = [id for id in event["ids"] if id not in later]
    return falsify


class Twins(unittest.TestCase):
    def test_a_removal_must_cross_a_chain_of_phones(self):
        history = record("relayed-removal")
        self.assertEqual(complaints(history), set())
        self.assertEqual(complaints(history, answer_as_at_first("other", lambda _, call: call.get("is_due"))), {"its twin answers otherwise"})

        def refuse(events):
            rosters(events, "other")[-1]["reply"] = {"error": "stale", "why": {"reason": "not_kept"}}
        self.assertEqual(complaints(history, refuse), {"it refuses, though faults are over"})

    def test_a_wiped_phone_must_wait_for_the_removal_that_it_had(self):
        history = record("lost-removal-wipe")
        self.assertEqual(complaints(history), set())
        falsify = answer_as_at_first("phone", lambda events, call: call["run"] == rosters(events, "phone")[-1]["run"])
        self.assertEqual(complaints(history, falsify), {"it answers without a roster that it has lost or declined"})

    def test_a_compaction_may_drop_only_replaced_rosters_and_a_revoked_signer_gets_no_yes(self):
        history = record("conflict-then-revoked-signer")
        self.assertEqual(complaints(history), set())

        def drop_the_top(events):
            top = {event["id"] for event in events if event["e"] == "fact" and event["body"].get("version") == 3}
            compacted = [event for event in events if (event["e"], event.get("dev")) == ("listing", "phone") and event["anew"]][-1]
            compacted["ids"] = [id for id in compacted["ids"] if id not in top]
        self.assertIn("it has lost facts", complaints(history, drop_the_top))

        def trust_the_signer(events):
            key = next(event["args"]["key"] for event in events if event.get("op") == "revocations")
            rosters(events, "other")[-1].update(op="trusted", args={"key": key}, reply={"answer": "trusted"})
        self.assertIn("a yes for a key whose revocation it has had", complaints(history, trust_the_signer))

    def test_a_conflict_at_the_top_excuses_no_roster_that_a_whole_peer_held(self):
        history = record("conflict-on-a-depot")
        self.assertEqual(complaints(history), set())

        def ignore_the_meeting(events):
            answer_as_at_first("depot", lambda _, call: call.get("is_due"))(events)
            for event in events:
                if event["e"] == "meeting":
                    event["report"]["outcome"] = "partial"
        self.assertEqual(complaints(history, ignore_the_meeting), {"its twin answers otherwise"})
