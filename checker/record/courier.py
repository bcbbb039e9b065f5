"""Short-lived devices. A courier is a new admin that signs away from the fleet; its facts are handed in later, out of order and in bulk."""
import contextlib
import random
import shutil
import signal
import tempfile
from pathlib import Path

from . import kit
from .daemon import Daemon
from .kit import SCOPE
from .recorder import NoAnswer


def send_courier(clients, bulk):
    machine = clients.machine
    sponsor = machine.parts[random.choice(["coordinator", "standby", "stolen"])]
    with tempfile.TemporaryDirectory(dir=machine.scratch) as scratch:
        folder = Path(scratch, "c")
        consent, guardians = clients.newcomer(folder, sponsor)
        enrollment = sponsor.api().post("enrollments", consent=consent, role="admin", even_if_stale=True)
        accept(machine, folder, enrollment)
        courier = Daemon(machine, folder)
        try:
            facts = sign_away(clients, courier, consent["key"], bulk)
        finally:
            courier.stop(signal.SIGKILL)
    clients.remember(consent["key"], sponsor, guardians)
    hand_in(clients, enrollment["credentials"][1:], facts)


def send_outsider(clients):
    """A stranger, a subkey or a revoked key calls a device, and must get no meeting."""
    machine = clients.machine
    sponsor, kind = machine.parts["standby"], random.choice(["stranger", "subkey", "thief"])
    called = sponsor if kind == "thief" else random.choice(machine.devices)
    with tempfile.TemporaryDirectory(dir=machine.scratch) as scratch:
        folder = Path(scratch, "o")
        consent, _ = clients.newcomer(folder, sponsor)
        if kind != "stranger":
            role = "device" if kind == "thief" else kind
            accept(machine, folder, sponsor.api().post("enrollments", consent=consent, role=role, even_if_stale=True))
        if kind == "thief":
            sponsor.api().post("revocations", key=consent["key"])
        else:
            leak_secret(machine.kit_folder / sponsor.name, folder)
        outsider = Daemon(machine, folder)
        try:
            outsider.get("status")
            outsider.post("meetings", address=machine.address(called.name))
            outsider.follow()
        finally:
            outsider.stop(signal.SIGKILL)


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
