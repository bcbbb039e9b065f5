"""Fleets in which so many devices have lost their past that meetings alone may not confirm them. MEETSYNC names the program."""
import math
import os
import tempfile
import threading
import unittest
from pathlib import Path
from types import SimpleNamespace

from ..judge import judge, judge_folder
from ..judge.snapshots import BY_MEETINGS
from ..record import kit, local
from ..record.clients import Clients
from ..record.machine import Machine
from .story import COMPLETE, FIRST, KIT, Script, audit, status

MACHINES = 2
PROVISIONED = "devices provisioned since no meeting could confirm them"
# (the trusted devices that are not wiped, how many of the others need a snapshot). The kit says which root each is under.
ENDINGS = (
    (["0-standby", "1-tablet"], 0),  # under two roots
    (["0-standby", "0-tablet", "1-coordinator"], 1),  # all under one
    (["0-tablet"], 1),
    ([], 2),
)


def settle_after_wipes(program, folder, spared):
    """No load and no chance: the thefts are reported, the devices are wiped, and the fleet settles as after any run."""
    port = local.free_ports(MACHINES * len(kit.PARTS))
    hosts = [f"127.0.0.1:{port + index * len(kit.PARTS)}" for index in range(MACHINES)]
    options = {"program": program, "kit": folder.parent / "kit", "hosts": hosts, "bind": None, "history": folder / "history", "ballast": False, "fill_gap": 0, "since": 0, "until": math.inf}
    machines = [Machine(SimpleNamespace(**options, old_program=None, index=index, data=folder / f"data{index}")) for index in range(MACHINES)]
    devices = [device for machine in machines for device in machine.devices]
    try:
        for device in devices:
            device.ensure_running()
        for machine in machines:
            stolen, guardians = machine.parts["stolen"], [machine.parts["standby"], machine.parts["tablet"]]
            for guardian in guardians:
                machine.meet_to_the_end(guardian, stolen.name)
            Clients(machine).revoke_with(stolen.key, guardians)
        for device in devices[1:] * 2:  # or a thief could be a wiped device's first witness
            device.machine.meet_to_the_end(device, devices[0].name)
        for device in devices:
            if device.name not in spared and not device.name.endswith(("stolen", "orphan")):
                device.inject("wipe")
                device.ensure_running()
        threads = [threading.Thread(target=machine.settle, daemon=True) for machine in machines]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(local.GIVE_UP_SECONDS / MACHINES)  # the judge reports a machine that never settled
    finally:
        for device in devices:
            device.stop()
    return folder / "history"


class RealEndings(unittest.TestCase):
    def test_a_snapshot_is_needed_just_if_no_meeting_can_confirm_and_then_all_answer(self):
        program = os.environ["MEETSYNC"]
        with tempfile.TemporaryDirectory(prefix="checker") as folder:
            kit.prepare(program, MACHINES, Path(folder, "kit"))
            for number, (spared, snapshots) in enumerate(ENDINGS):
                with self.subTest(spared=spared):
                    findings = judge_folder(settle_after_wipes(program, Path(folder, str(number)), spared), skew=0.01)
                    self.assertFalse(findings.violations, f"\n{findings}")
                    self.assertEqual((findings.counts[PROVISIONED], findings.counts["devices compared at the end"]), (snapshots, 6))


class Stuck(Script):
    """The root `r` and the admin `b` are wiped. The only witnesses left are the admin `a` and its device `c`."""

    KIT, DEVICES = KIT, "abcr"

    def chapters(self):
        return self.wipes, self.snapshot, self.ending

    def wipes(self):
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        if self.said("b is wiped", True):
            self.wipe("b")
        if self.said("b met the root meanwhile", False):
            self.call("b", "meetings", COMPLETE, address="r")
        if self.said("r is wiped", True):
            self.wipe("r")
        if self.said("c is wiped", False):
            self.wipe("c")
        if self.said("b was confirmed meanwhile", False):
            self.status("b", 3)
        self.start("b", *FIRST, confirmed=False)
        self.link("b")
        self.call("b", "meetings", COMPLETE, address="a")
        self.status("b", 3, "b waits", confirmed=False, stale=None, partly_stale={"reason": "unconfirmed", "branch": "A"})

    def wipe(self, device):
        self.note("emptied", device=device)
        self.start(device, *FIRST, caught_up=False)
        self.link(device)

    def snapshot(self):
        if witness := self.said("no attestation from", None):
            for pause in self.said("it has met again after", []):
                self.time += pause
                self.call(witness, "meetings", {**COMPLETE, "witnessed": True}, address="a")
            self.note("snapshot unattested", device=witness)
        self.note("provisioned", device="b", source=self.said("source", "a"))
        self.start("b", *FIRST)

    def ending(self):
        for device in self.DEVICES:
            self.call(device, "meetings", COMPLETE, address="b" if device == "a" else "a")
            self.call(device, "audit", audit(facts=4, live_facts=4, trusted_keys=4, revoked_keys=0, conflicts=0))
            self.note("final", device=device)


class DoctoredEndings(unittest.TestCase):
    def complaints(self, lies):
        return " ".join(judge([Stuck(lies).events], skew=0.001).violations[BY_MEETINGS])

    def test_a_snapshot_is_due_if_all_witnesses_lie_in_one_branch(self):
        self.assertEqual(self.complaints({}), "")

    def test_a_device_that_has_lost_its_store_need_not_attest_its_snapshot(self):
        self.assertEqual(self.complaints({"no attestation from": "r"}), "")

    def test_but_it_must_once_its_meetings_span_a_period(self):
        for seconds in 9, 11:
            complaints = self.complaints({"no attestation from": "r", "it has met again after": [0, seconds]})
            self.assertEqual("r: did not attest" in complaints, seconds > 10, complaints)

    def test_a_snapshot_hides_no_device_that_wrongly_stays_unconfirmed(self):
        other_branch = status(confirmed=False, stale=None, partly_stale={"reason": "unconfirmed", "branch": "X"})
        for label, lie, complaint in (
            ("b is wiped", False, "b: is unconfirmed, though it has lost nothing"),
            ("b was confirmed meanwhile", True, "b: is unconfirmed, though it has lost nothing"),
            ("r is wiped", False, "b: stays unconfirmed"),
            ("b met the root meanwhile", True, "b: stays unconfirmed"),
            ("b waits", other_branch, "b: stays unconfirmed"),
            ("c is wiped", True, "c: stays unconfirmed"),
            ("b waits", status(), "b: was provisioned, though"),
            ("source", "r", "which is no witness"),
            ("no attestation from", "a", "a: did not attest"),
        ):
            with self.subTest(label=label, lie=lie):
                self.assertIn(complaint, self.complaints({label: lie}))
