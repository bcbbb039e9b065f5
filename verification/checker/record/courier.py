"""A courier is a new admin that signs away from the fleet. Its facts are handed in later, out of order and in bulk."""
import contextlib
import random
import shutil
import signal
import tempfile
from pathlib import Path

from . import kit
from .daemon import Daemon
from .kit import SCOPE, SMALL_SCOPE, device_name
from .recorder import NoAnswer


def send_courier(clients, bulk):
    sponsor = clients.machine.parts[random.choice(["coordinator", "standby", "stolen"])]
    with new_admin(clients, sponsor) as (courier, enrollment, guardians):
        facts = sign_away(clients, courier, enrollment["body"]["key"], bulk)
    clients.remember(enrollment["body"]["key"], sponsor, guardians)
    hand_in(clients, enrollment["credentials"][1:], facts)


@contextlib.contextmanager
def new_admin(clients, sponsor, scope=SCOPE):
    """Yields its daemon, its enrollment and those of its guardians that are on this machine."""
    machine = clients.machine
    with tempfile.TemporaryDirectory(dir=machine.scratch) as scratch:
        folder = Path(scratch, "c")
        if scope == SMALL_SCOPE:
            hubs = [machine.kit["keys"][device_name(index, "coordinator")] for index in range(machine.kit["machines"])]
            consent, guardians = kit.join(machine.program, folder, machine.kit["invitations"][sponsor.name], hubs, 1)["consent"], []
        else:
            consent, guardians = clients.newcomer(folder, sponsor)
        enrollment = sponsor.api().post("enrollments", consent=consent, role="admin", scope=scope, even_if_stale=True)
        accept(machine, folder, enrollment)
        daemon = Daemon(machine, folder)
        try:
            yield daemon, enrollment, guardians
        finally:
            daemon.stop(signal.SIGKILL)


def accept(machine, folder, enrollment):
    """Leaves the device as after a wipe, so that all that it holds arrives while it is recorded."""
    kit.command(machine.program, folder, "accept", enrollment["welcome"])
    shutil.rmtree(folder / "store")


def enroll_below(clients, courier, folder, role):
    program = clients.machine.program
    consent = kit.join(program, folder, kit.command(program, courier.folder, "invite")["invitation"])["consent"]
    return courier.post("enrollments", consent=consent, role=role, even_if_stale=True)


def sign_away(clients, courier, own_key, bulk):
    facts = []
    for number in range(3):
        facts.append(enroll_below(clients, courier, courier.folder.with_name(str(number)), random.choice(["device", "subkey"])))
        clients.keys.append(key := facts[-1]["body"]["key"])
        if random.random() < 0.5:
            facts += courier.revoke(key=key)
    # High versions, which put an older roster back in force when the courier is revoked.
    for _ in range(2):
        roster = {"team": clients.team(), "members": clients.members(), "version": random.randint(1, 30)}
        facts.append(courier.post("rosters", **roster, even_if_stale=True))
    for _ in range(random.randint(0, 2 * bulk)):
        roster = {"team": f"{SCOPE}/bulk-{random.randrange(5000)}", "members": [clients.key()]}
        facts.append(courier.post("rosters", **roster, even_if_stale=True))
    if random.random() < 0.15:
        facts += courier.revoke(key=own_key)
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
