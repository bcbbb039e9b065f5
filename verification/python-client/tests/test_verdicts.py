"""A real store is exported and verified, and every verdict is compared with the device's."""

import json
import random
import subprocess
import sys
from pathlib import Path

import pytest
from device import Device
from world import Role, bad_week, signer

from minisync import facts
from minisync.__main__ import report as report_on
from minisync.reader import Refused
from minisync.store import Store


def compare(device, folder):
    """Returns Python's report on all of the device's facts, once the device has agreed with all of it."""
    store = Store(facts.read_credentials((device.folder / "credentials").read_bytes())[1][0])
    for id in device.get("arrivals")["ids"]:
        store.add(facts.decode(bytes.fromhex(device.get(f"facts/{id}")["bytes"])))
    report = report_on(store)
    # An export has only the accepted facts, and those are enough.
    device.run("export", folder / "bundle")
    command = [sys.executable, "-m", "minisync", device.folder / "credentials", folder / "bundle"]
    exported = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[1]))
    assert (exported["accepted_digest"], exported["teams"]) == (report["accepted_digest"], report["teams"])
    audit = device.post("audit")
    assert (report["valid_digest"], report["accepted_digest"]) == (audit["valid_digest"], audit["accepted_digest"])
    standings = report["keys"] | {signer("stranger").key.hex(): "unknown"}
    for key, standing in standings.items():
        assert device.get("explain", key=key)["standing"] == standing
    for team, ours in report["teams"].items():
        theirs = {key: device.get("explain", key=key, team=team)["team"] for key in standings}
        assert [key for key in standings if theirs[key]["allowed"]] == ours["allowed"]
        roster = theirs.popitem()[1]["roster"] or {"version": None, "members": []}
        assert (roster["version"], roster["members"]) == (ours["version"], ours["members"])
        assert [each["version"] for each in device.get("conflicts", team=team)["conflicts"]] == ours["conflicts"]
    assert len(report["teams"]) == audit["teams"]
    return report


def test_a_store_that_uses_every_rule(world, device, folder):
    bad_week(world)
    assert set(device.add(fact.encode() for fact in world.facts)) == {"stored"}
    report = compare(device, folder)
    names = {"stolen": "revoked", "victim": "revoked", "stolen-too": "revoked", "root-c": "revoked"}
    for name, standing in (names | {"cut-off": "cut_off", "two-sponsors": "trusted"}).items():
        assert report["keys"][signer(name).key.hex()] == standing
    assert (report["teams"]["north"]["version"], report["teams"]["north"]["conflicts"]) == (2, [3])
    assert report["teams"]["north/team-1"]["version"] == 1


def test_a_store_that_the_program_signed(folder):
    hq, phone, tablet = (Device(folder / name) for name in ("hq", "phone", "tablet"))
    hq.run("found")
    invitation, keys = hq.run("invite")["invitation"], []
    for new in (phone, tablet):
        joined = new.run("join", invitation, *(f"--guardian={key}" for key in keys))
        hq.run("enroll", joined["request"], "--scope", "north", "--even-if-stale", "--yes")
        keys.append(joined["key"])
    hq.run("roster", "sign", "north", *keys, "--even-if-stale")
    hq.run("revoke", keys[1], "--yes")
    with hq.serving():
        assert compare(hq, folder)["teams"]["north"]["allowed"] == keys[:1]


@pytest.mark.parametrize("seed", range(8))
def test_random_facts_with_or_without_the_right(world, device, folder, seed):
    dice, store, actors = random.Random(seed), Store(world.charter), list(world.roots)
    scopes = ["", "n", "n", "n/a", "n/a", "na"]
    for _ in range(250):
        author, others = dice.choice(actors), list({actor.key: actor for actor in dice.sample(actors, 2)}.values())
        throw, new = dice.random(), None
        if throw < 0.5:
            guardians, name = others[: dice.randrange(3)], dice.choice(["root-c", *map(str, range(30))])
            role = dice.choice([Role.ADMIN, *Role])
            new = world.enroll(author, name, role, dice.choice(scopes), guardians, len(guardians))
        elif throw < 0.65:
            target = dice.choice(actors)
            # Few would be valid if the signers were drawn blindly.
            own = world.enrollments_above(target)[:1]
            guardians = own[0].body.guardians.keys if own else [root.key for root in world.roots]
            near = list({actor.key: actor for actor in actors if actor.key in guardians}.values()) or others
            revoker = dice.choice([author, *near])
            revocation = world.revoke(revoker, target, dice.sample(near, dice.randrange(len(near) + 1)))
            if dice.random() < 0.3:
                world.notice(author, revocation)
        else:
            world.roster(author, dice.choice(scopes), dice.randrange(8), others)
        data = world.facts[-1].encode()
        try:
            result = "stored" if store.add(facts.decode(data)) else "already_held"
        except Refused as refusal:
            result = refusal.code
        assert device.add([data]) == [result]
        if new and result == "stored":
            actors.append(new)
    compare(device, folder)
