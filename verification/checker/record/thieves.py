"""What thieves sign, as couriers, and hand to one device of the fleet."""
import random
from concurrent.futures import ThreadPoolExecutor

from . import kit
from .courier import enroll_below, new_admin
from .kit import SCOPE, SMALL_SCOPE, TEAM_ALLOWANCE_BYTES
from .recorder import NoAnswer

ROLES = "admin", "device", "subkey"
FLOOD_SIGNERS = 8
# An allowance grows to 4% of the store, whose facts have about 250 bytes each.
ALLOWANCE_BYTES_PER_FACT = 10
LARGE_ROSTER = 200


def send_flood(clients, size):
    """A thief's facts reach one device all at once. Its key is revoked before that, as they spread, or not at all."""
    machine = clients.machine
    sponsor = machine.parts[random.choice(["coordinator", "standby"])]
    with new_admin(clients, sponsor) as (thief, enrollment, _):
        with ThreadPoolExecutor(FLOOD_SIGNERS) as pool:
            junk = pool.map(lambda number: sign_junk(clients, thief, number), range(size))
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


def sign_junk(clients, thief, number):
    """Mostly rosters, a few of them for real teams; and keys, most of which it revokes again."""
    if clients.machine.load_over.is_set():
        raise NoAnswer("down")
    if random.random() < 0.96:
        team = clients.team() if random.random() < 0.02 else f"{SCOPE}/flood-{random.randrange(50)}"
        return [thief.post("rosters", team=team, members=[clients.key()], version=number + 1, even_if_stale=True)]
    enrollment = enroll_below(clients, thief, thief.folder.with_name(str(number)), random.choice(ROLES))
    return [enrollment, *thief.revoke(key=enrollment["body"]["key"])] if random.random() < 0.7 else [enrollment]


def overfill(clients):
    """A thief signs twice its allowance. Its first keys spread before the rest, and their revocations come last of all."""
    machine = clients.machine
    sponsor, device = machine.parts["standby"], random.choice(machine.devices)
    allowance = max(TEAM_ALLOWANCE_BYTES, ALLOWANCE_BYTES_PER_FACT * sponsor.api().get("status")["facts"])
    members = sorted(random.randbytes(32).hex() for _ in range(LARGE_ROSTER))
    with new_admin(clients, sponsor, SMALL_SCOPE) as (thief, enrollment, _):
        early = [enroll_below(clients, thief, thief.folder.with_name(str(number)), random.choice(ROLES)) for number in range(6)]
        keys = [fact["body"]["key"] for fact in early]
        device.api().add_file(enrollment["credentials"][1:] + [fact["bytes"] for fact in early[:4]])
        junk = [thief.post("rosters", team=SMALL_SCOPE, members=members, version=version + 1, even_if_stale=True)
                for version in range(2 * allowance // (32 * LARGE_ROSTER))]
        revocations = [fact for key in keys[2:] for fact in thief.revoke(key=key)]
    clients.keys.extend(keys)
    for batch in junk + early[4:], revocations:
        machine.load_over.wait(random.uniform(0, 1))
        device.api().add_file([fact["bytes"] for fact in batch])
    clients.revoked.extend(keys[2:])


def bring_key_back(clients):
    """A tablet and its admin are revoked together, and another thief enrolls the tablet's key again.

    The coordinator's revocation has a notice. The admin's own has none, and is handed to one device that never saw the key.
    """
    machine = clients.machine
    hub = machine.parts["coordinator"]
    with new_admin(clients, hub) as (admin, enrollment, _), new_admin(clients, machine.parts["standby"]) as (other, others_enrollment, _):
        folder = admin.folder.with_name("tablet")
        first = enroll_below(clients, admin, folder, "device")
        second = enroll_below(clients, other, kit.copy_key(folder, other.folder.with_name("tablet")), "device")
        assert second["body"]["key"] == first["body"]["key"]
        key, has_notice = first["body"]["key"], random.random() < 0.5
        if has_notice:
            hub.api().add_file([first["bytes"]])
            clients.revoke_with(key, [hub])
        else:
            random.choice(machine.devices).api().add_file([admin.revoke(key=key)[0]["bytes"]])
    clients.revoke_with(enrollment["body"]["key"], [hub])
    machine.load_over.wait(random.uniform(0, 2))
    device = random.choice(machine.devices)
    device.api().add_file(others_enrollment["credentials"][1:] + [second["bytes"]])
    clients.revoked.append(key)
    clients.ask(device, key=key)
