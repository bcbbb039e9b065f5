"""Short-lived devices that call the fleet once."""
import json
import random
import signal
import tempfile
from pathlib import Path

from . import kit
from .courier import accept, enroll_below, new_admin
from .daemon import Daemon

NEWCOMERS_STAY_MS = 300


def send_outsider(clients):
    """A stranger, a subkey, a revoked key or a thief's spare key calls a device, and must get no meeting."""
    machine = clients.machine
    sponsor, kind = machine.parts["standby"], random.choice(["stranger", "subkey", "thief", "spare"])
    called = sponsor if kind in ("thief", "spare") else random.choice(machine.devices)
    with tempfile.TemporaryDirectory(dir=machine.scratch) as scratch:
        folder = Path(scratch, "o")
        if kind == "spare":
            enroll_spare(clients, sponsor, folder)
        else:
            consent, _ = clients.newcomer(folder, sponsor)
        if kind in ("subkey", "thief"):
            role = "device" if kind == "thief" else kind
            accept(machine, folder, sponsor.api().post("enrollments", consent=consent, role=role, even_if_stale=True))
        if kind == "thief":
            sponsor.api().revoke(key=consent["key"])
        if kind in ("stranger", "subkey"):
            leak_secret(machine.kit_folder / sponsor.name, folder)
        outsider = Daemon(machine, folder)
        try:
            outsider.get("status")
            outsider.post("meetings", address=machine.address(called.name))
            outsider.follow()
        finally:
            outsider.stop(signal.SIGKILL)


def enroll_spare(clients, sponsor, folder):
    """Makes `folder` a device below an admin that `sponsor` then revokes. Half the time `sponsor` holds its enrollment."""
    machine = clients.machine
    with new_admin(clients, sponsor) as (thief, enrollment, _):
        spare = enroll_below(clients, thief, folder, "device")
    accept(machine, folder, spare)
    if random.random() < 0.5:
        sponsor.api().add_file([spare["bytes"]])
    sponsor.api().revoke(key=enrollment["body"]["key"])


def leak_secret(member, outsider):
    """With the members' secret an outsider gets through the handshake, so only the rules can keep it out."""
    header, facts = (member / "credentials").read_bytes()[: 5 + 32], (outsider / "credentials").read_bytes()[5:]
    (outsider / "credentials").write_bytes(header + facts)


def send_newcomer(machine, called):
    """A trusted device with an empty store calls, and does not stay long. It is no witness, so it must make nobody answer."""
    sponsor = machine.parts["standby"]
    with tempfile.TemporaryDirectory(dir=machine.scratch) as scratch:
        folder = Path(scratch, "n")
        consent = kit.join(machine.program, folder, machine.kit["invitations"][sponsor.name])["consent"]
        accept(machine, folder, sponsor.api().post("enrollments", consent=consent, role="device", even_if_stale=True))
        newcomer = Daemon(machine, folder)
        try:
            newcomer.get("status")
            body = json.dumps({"address": "{}:{}".format(*called.address), "limit_ms": NEWCOMERS_STAY_MS}).encode()
            newcomer.call("newcomer calls", {}, lambda: newcomer.exchange("POST", "meetings", body))
        finally:
            newcomer.stop(signal.SIGKILL)


def send_recruit(clients):
    """A device with a fresh key meets any device once, and then asks about that very peer."""
    machine = clients.machine
    sponsor, peer = machine.parts["standby"], random.choice(list(machine.kit["keys"]))
    with tempfile.TemporaryDirectory(dir=machine.scratch) as scratch:
        folder = Path(scratch, "r")
        enrollment = sponsor.api().post("enrollments", consent=clients.newcomer(folder, sponsor)[0], role="device", even_if_stale=True)
        kit.command(machine.program, folder, "accept", enrollment["welcome"])
        recruit = Daemon(machine, folder)
        try:
            recruit.get("status")
            args = {"address": machine.address(peer)}
            recruit.call("recruit calls", args, lambda: recruit.exchange("POST", "meetings", json.dumps(args).encode()))
            recruit.get("status")
            recruit.get("trusted", key=machine.kit["keys"][peer])
        finally:
            recruit.stop(signal.SIGKILL)
