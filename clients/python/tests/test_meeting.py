"""Python dials a real device."""

import pytest
from world import MEMBERS_SECRET, Role, bad_week

from minisync import sets
from minisync.link import MeetingFailed
from minisync.meeting import meet
from minisync.messages import gauge
from minisync.store import Store
from minisync.verdicts import Verdicts, digest_of_ids


@pytest.fixture
def me(world):
    return bad_week(world)


@pytest.fixture
def store(world, device, me):
    """The same facts as the device holds."""
    store = Store(world.charter)
    give_both(device, store, world.facts)
    return store


def give(device, facts):
    assert set(device.add(fact.encode() for fact in facts)) == {"stored"}


def give_both(device, store, facts):
    give(device, facts)
    for fact in facts:
        store.add(fact)


def complete(device, me, store):
    meeting = meet(device.address, me.signer, MEMBERS_SECRET, store)
    assert meeting.outcome == "complete"
    assert digest_of_ids(store.facts).hex() == device.post("audit")["valid_digest"]
    return meeting


def test_equal_stores_agree_at_once(device, me, store):
    heard = {name: fields for name, *fields in complete(device, me, store).heard}
    assert set(heard) - {"Rumours"} == {"Urgent", "Open"}
    ids = list(store.facts)[1:]
    assert heard["Open"][1] == gauge(ids)
    urgent = [id for id in ids if sets.section(store, store.facts[id]) == 0]
    _, their_gauge, cells = heard["Urgent"]
    assert their_gauge == gauge(urgent, len(their_gauge[2]) // 2)
    assert cells and cells == sets.sketch(urgent, len(cells) // sets.CELL_BYTES)


def test_the_device_counts_an_agreed_meeting(device, me, store):
    assert device.get("status")["stale"]
    meet(device.address, me.signer, MEMBERS_SECRET, store, caught_up=True)
    assert device.get("trusted", key=me.key.hex()) == {"answer": "trusted"}


def test_a_wrong_imprint_does_not_close(device, me, store, monkeypatch):
    """So `complete` in the other tests means that the device agrees with our digest."""
    monkeypatch.setattr(sets, "imprint", lambda *_: bytes(16))
    with pytest.raises(MeetingFailed, match="hung up"):
        meet(device.address, me.signer, MEMBERS_SECRET, store)


@pytest.mark.parametrize("shared", [0, 1500])
def test_a_difference_too_large_for_one_sketch(world, device, me, store, shared):
    start = len(world.facts)
    admins = [world.enroll(world.roots[0], f"admin-{n}", Role.ADMIN) for n in range(12)]
    for n in range(shared):
        world.enroll(admins[n % 12], f"shared-{n}")
    give_both(device, store, world.facts[start:])
    give(device, [world.roster(admins[n % 12], f"north/theirs-{n}", 1, [me]) for n in range(1200)])
    for n in range(1200):
        store.add(world.roster(admins[n % 9], f"north/ours-{n}", 1, [me]))
    heard = {message[0] for message in complete(device, me, store).heard}
    assert {"Survey", "Slice"} <= heard


@pytest.mark.parametrize("item", ["plain_revocation", "revocation"])
def test_a_packed_revocation_arrives(world, device, me, store, item):
    admin = world.enroll(world.roots[0], "admin", Role.ADMIN)
    tablet = world.enroll(admin, "tablet", guardians=[me, admin], quorum=2)
    give_both(device, store, world.facts[-2:])
    give(device, [world.revoke(admin, tablet) if item == "plain_revocation" else world.revoke(me, tablet, [admin])])
    assert complete(device, me, store).items == [item]
    assert Verdicts(store).standing(tablet.key) == "revoked"


def test_revocations_that_come_before_their_enrollments_are_asked_for_again(world, device, me, store):
    start = len(world.facts)
    admin = world.enroll(world.roots[0], "admin", Role.ADMIN)
    for tablet in [world.enroll(admin, f"tablet-{n}") for n in range(10)]:
        world.revoke(admin, tablet)
    give(device, world.facts[start:])
    assert any(message[2] for message in complete(device, me, store).heard if message[0] == "Facts")


def test_facts_cross_both_ways(world, device, me, store):
    root = world.roots[0]
    tablet = world.enroll(root, "tablet")
    give_both(device, store, world.facts[-1:])
    store.add(world.revoke(root, tablet))
    store.add(world.roster(root, "west", 1, [me]))
    give(device, [world.roster(root, "east", 1, [me])])
    complete(device, me, store)
    assert device.get("explain", key=tablet.key.hex())["standing"] == "revoked"


def test_a_new_device_catches_up(world, device, me):
    give(device, world.facts)
    store = Store(world.charter)
    for fact in world.facts:
        if fact.id in (world.facts[0].id, me.via):
            store.add(fact)
    meeting = complete(device, me, store)
    assert set(meeting.items) == {"raw", "subkey", "enrollment", "plain_revocation", "revocation", "roster"}
    # Even the first, urgent facts bring what they name. Any retry would be our misreading.
    assert sum(message[2] for message in meeting.heard if message[0] == "Facts") == 0


def test_a_stranger_shows_its_chain(world, device, store):
    stranger = world.enroll(world.roots[1], "newcomer")
    store.add(world.facts[-1])
    assert ("ShowChain",) in complete(device, stranger, store).heard


def test_a_revoked_key_is_told_why(world, device, me, store):
    give(device, [world.revoke(world.roots[0], me)])
    assert meet(device.address, me.signer, MEMBERS_SECRET, store).outcome == "refused"
    assert Verdicts(store).standing(me.key) == "revoked"
