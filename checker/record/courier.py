"""Short-lived devices. A courier is a new admin that signs away from the fleet; its facts are handed in later, out of order and in bulk.

Thieves and outsiders are made in the same way.
"""
import contextlib
import json
import random
import shutil
import signal
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import kit
from .daemon import Daemon
from .kit import SCOPE
from .recorder import NoAnswer

ROLES = "admin", "device", "subkey"
FLOOD_SIGNERS = 8
NEWCOMERS_STAY_MS = 300


@contextlib.contextmanager
def new_admin(clients, sponsor):
    """Yields its daemon, its enrollment and its guardians."""
    machine = clients.machine
    with tempfile.TemporaryDirectory(dir=machine.scratch) as scratch:
        folder = Path(scratch, "c")
        consent, guardians = clients.newcomer(folder, sponsor)
        enrollment = sponsor.api().post("enrollments", consent=consent, role="admin", even_if_stale=True)
        accept(machine, folder, enrollment)
        daemon = Daemon(machine, folder)
        try:
            yield daemon, enrollment, guardians
        finally:
            daemon.stop(signal.SIGKILL)


def send_courier(clients, bulk):
    sponsor = clients.machine.parts[random.choice(["coordinator", "standby", "stolen"])]
    with new_admin(clients, sponsor) as (courier, enrollment, guardians):
        facts = sign_away(clients, courier, enrollment["body"]["key"], bulk)
    clients.remember(enrollment["body"]["key"], sponsor, guardians)
    hand_in(clients, enrollment["credentials"][1:], facts)


def send_flood(clients, size):
    """A thief's facts reach one device all at once. Its key is revoked before that, as they spread, or not at all."""
    machine = clients.machine
    sponsor = machine.parts[random.choice(["coordinator", "standby"])]
    with new_admin(clients, sponsor) as (thief, enrollment, _):
        invitation = kit.command(machine.program, thief.folder, "invite")["invitation"]
        with ThreadPoolExecutor(FLOOD_SIGNERS) as pool:
            junk = pool.map(lambda number: sign_junk(clients, thief, invitation, number), range(size))
            facts = enrollment["credentials"][1:] + [fact["bytes"] for some in junk for fact in some]
    key, revoked = enrollment["body"]["key"], random.choice(["before", "as it spreads", "never"])
    clients.keys.append(key)
    if revoked == "before":
        clients.revoke_with(key, [sponsor])
    random.choice(machine.devices).api().add_file(facts)
    machine.recorder.write("flood", revoked=revoked)
    if revoked == "as it spreads":
        machine.load_over.wait(random.uniform(0, 1))
        clients.revoke_with(key, [sponsor])


def sign_junk(clients, thief, invitation, number):
    """Mostly rosters, a few of them for real teams; and keys, most of which it revokes again."""
    if clients.machine.load_over.is_set():
        raise NoAnswer("down")
    if random.random() < 0.96:
        team = clients.team() if random.random() < 0.02 else f"{SCOPE}/flood-{random.randrange(50)}"
        return [thief.post("rosters", team=team, members=[clients.key()], version=number + 1, even_if_stale=True)]
    consent = kit.join(clients.machine.program, thief.folder.with_name(str(number)), invitation)["consent"]
    enrollment = thief.post("enrollments", consent=consent, role=random.choice(ROLES), even_if_stale=True)
    return [enrollment, thief.post("revocations", key=consent["key"])] if random.random() < 0.7 else [enrollment]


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
            sponsor.api().post("revocations", key=consent["key"])
        if kind in ("stranger", "subkey"):
            leak_secret(machine.kit_folder / sponsor.name, folder)
        outsider = Daemon(machine, folder)
        try:
            outsider.get("status")
            outsider.post("meetings", address=machine.address(called.name))
            outsider.follow()
        finally:
            outsider.stop(signal.SIGKILL)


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


def enroll_spare(clients, sponsor, folder):
    """Makes `folder` a device below an admin that `sponsor` then revokes. Half the time `sponsor` holds its enrollment."""
    machine = clients.machine
    with new_admin(clients, sponsor) as (thief, enrollment, _):
        consent = kit.join(machine.program, folder, kit.command(machine.program, thief.folder, "invite")["invitation"])["consent"]
        spare = thief.post("enrollments", consent=consent, role="device", even_if_stale=True)
    accept(machine, folder, spare)
    if random.random() < 0.5:
        sponsor.api().add_file([spare["bytes"]])
    sponsor.api().post("revocations", key=enrollment["body"]["key"])


def accept(machine, folder, enrollment):
    """Leaves the device as after a wipe, so that all that it holds arrives while it is recorded."""
    kit.command(machine.program, folder, "accept", enrollment["welcome"])
    shutil.rmtree(folder / "store")


def leak_secret(member, outsider):
    """With the members' secret an outsider gets through the handshake, so only the rules can keep it out."""
    header, facts = (member / "credentials").read_bytes()[: 5 + 32], (outsider / "credentials").read_bytes()[5:]
    (outsider / "credentials").write_bytes(header + facts)


def sign_away(clients, courier, own_key, bulk):
    program, facts = clients.machine.program, []
    invitation = kit.command(program, courier.folder, "invite")["invitation"]
    for number in range(3):
        consent = kit.join(program, courier.folder.with_name(str(number)), invitation)["consent"]
        facts.append(courier.post("enrollments", consent=consent, role=random.choice(["device", "subkey"]), even_if_stale=True))
        clients.keys.append(consent["key"])
        if random.random() < 0.5:
            facts.append(courier.post("revocations", key=consent["key"]))
    # High versions, which put an older roster back in force when the courier is revoked.
    for _ in range(2):
        roster = {"team": clients.team(), "members": clients.members(), "version": random.randint(1, 30)}
        facts.append(courier.post("rosters", **roster, even_if_stale=True))
    for _ in range(random.randint(0, 2 * bulk)):
        roster = {"team": f"{SCOPE}/bulk-{random.randrange(5000)}", "members": [clients.key()]}
        facts.append(courier.post("rosters", **roster, even_if_stale=True))
    if random.random() < 0.15:
        facts.append(courier.post("revocations", key=own_key))
    return [fact["bytes"] for fact in facts]


def hand_in(clients, chain, facts):
    """The facts come before those they name, and some wait on one device until a meeting brings the rest."""
    early = facts[:8][::-1]
    for batch in early[:3], early[3:], random.sample(facts + chain, len(facts + chain)):
        device = random.choice(clients.machine.devices)
        with contextlib.suppress(NoAnswer):
            last = device.api().add_file(batch)["results"][-1]
            if last["result"] == "pending":
                with contextlib.suppress(NoAnswer):
                    device.api().get("fact", id=last["id"])
            device.api().follow()
            clients.ask(device)
