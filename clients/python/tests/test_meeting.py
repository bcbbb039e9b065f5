"""Python meets a real device, as the dialer and as the listener."""

import pytest
from device import Device, call, listen_to
from world import Role, bad_week, signer

from minisync import follower, leader, link, sets
from minisync.facts import Unknown
from minisync.items import TIERS, Items, mark, read_span
from minisync.store import Store
from minisync.verdicts import Verdicts


@pytest.fixture(params=[call, listen_to], ids=["dialer", "listener"])
def meet(request, device, me, store):
    return lambda who=me, store=store, **options: request.param(device, who.signer, store, **options)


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


def names(meeting):
    return {message[0] for message in meeting.heard}


def standing(device, actor):
    return device.get("explain", key=actor.key.hex())["standing"]


def complete(device, meeting):
    """Checks the outcome against the device's own audit, which shares nothing with its meetings."""
    assert meeting.outcome == "complete"
    assert Verdicts(meeting.store).accepted_digest().hex() == device.post("audit")["accepted_digest"]
    return meeting


def test_equal_stores_agree_at_once(device, meet):
    assert names(complete(device, meet())) <= {"Latest", "Ask", "Contents", "Agreed", "Bye"}


def test_the_first_flight_has_a_fixed_size_and_our_sums(device, me, store):
    meeting = call(device, me.signer, store)
    assert meeting.link.frames[0] == link.FIRST_FLIGHT_BYTES
    asks = [message[2:] for message in meeting.heard if message[0] == "Ask"]
    assert asks[0][-1], "it sends a sketch unasked"
    for span, (count, counters), _most, _divide, cells in asks:
        ids = Items(store).ids(read_span(span))
        assert counters and [count, counters] == sets.estimator(ids, len(counters))
        assert cells == sets.sketch(ids, len(cells) // sets.CELL_BYTES)


def test_the_device_answers_only_after_a_peer_has_vouched(device, meet):
    meet()
    assert device.get("status")["stale"]
    meet(vouches=True)
    assert device.get("trusted", key=signer("standby").key.hex())["answer"] == "trusted"


def test_a_wrong_fingerprint_is_never_agreed(meet, monkeypatch):
    """So `complete` in the other tests means that the device agrees with our digest."""
    monkeypatch.setattr(sets, "fingerprint", lambda *_: bytes(16))
    meeting = meet()
    assert (meeting.outcome, meeting.agreed) == ("cut", [])


@pytest.mark.parametrize("shared, theirs, ours", [(0, 1200, 1200), (1500, 1200, 1200), (0, 1500, 0), (0, 0, 1500)])
def test_a_difference_too_large_for_one_sketch(world, device, me, store, meet, shared, theirs, ours):
    start = len(world.facts)
    admins = [world.enroll(world.roots[0], f"admin-{n}", Role.ADMIN) for n in range(12)]
    for n in range(shared):
        world.enroll(admins[n % 12], f"shared-{n}")
    give_both(device, store, world.facts[start:])
    device.add(world.roster(admins[n % 12], f"north/theirs-{n}", 1, [me]).encode() for n in range(theirs))
    for n in range(ours):
        store.add(world.roster(admins[n % 9], f"north/ours-{n}", 1, [me]))
    meeting = complete(device, meet())
    assert len(meeting.agreed) > len(TIERS)
    assert len(meeting.transfer.forms) == theirs


def test_a_sketch_that_is_too_short_is_continued(world, device, me, store, meet, monkeypatch):
    give(device, [world.roster(world.roots[0], f"theirs-{n}", 1, [me]) for n in range(12)])
    for n in range(12):
        store.add(world.roster(world.roots[0], f"ours-{n}", 1, [me]))
    # Whichever side sketches is led to expect a small difference.
    estimator = sets.estimator
    monkeypatch.setattr(sets, "estimate", lambda *_: 10)
    monkeypatch.setattr(sets, "estimator", lambda ids, _=0: [estimator(ids)[0] + 1, b""])
    assert names(complete(device, meet())) & {"More", "Cells"}


@pytest.mark.parametrize("form", ["plain_revocation", "revocation"])
def test_a_packed_revocation_arrives(world, device, me, store, meet, form):
    admin = world.enroll(world.roots[0], "admin", Role.ADMIN)
    tablet = world.enroll(admin, "tablet", guardians=[me, admin], quorum=2)
    give_both(device, store, world.facts[-2:])
    give(device, [world.revoke(admin, tablet) if form == "plain_revocation" else world.revoke(me, tablet, [admin])])
    assert complete(device, meet()).transfer.forms == [form]
    assert Verdicts(store).standing(tablet.key) == "revoked"


def test_revocations_bring_the_enrollments_that_they_name(world, device, store, meet):
    start = len(world.facts)
    admin = world.enroll(world.roots[0], "admin", Role.ADMIN)
    for tablet in [world.enroll(admin, f"tablet-{n}") for n in range(10)]:
        world.revoke(admin, tablet)
    give(device, world.facts[start:])
    assert len(complete(device, meet()).transfer.forms) == 21


def test_facts_cross_both_ways(world, device, me, store, meet):
    root = world.roots[0]
    tablet = world.enroll(root, "tablet")
    give_both(device, store, world.facts[-1:])
    store.add(world.revoke(root, tablet))
    store.add(world.roster(root, "west", 1, [me]))
    give(device, [world.roster(root, "east", 1, [me])])
    complete(device, meet())
    assert standing(device, tablet) == "revoked"


def test_a_new_device_catches_up_on_accepted_facts_and_evidence_alone(world, device, me, meet):
    store = Store(world.charter)
    for fact in world.facts:
        if fact.id in (world.facts[0].id, me.via):
            store.add(fact)
    forms = complete(device, meet(store=store)).transfer.forms
    assert set(forms) == {"raw", "subkey", "enrollment", "plain_revocation", "revocation", "roster"}
    # The thief's revocation of a key with a second sponsor is evidence, and brings the enrollment that it names.
    cut_off = [fact.body for fact in store.facts.values() if not store.is_live(fact)]
    assert [body.key for body in cut_off] == [signer("victim").key] * 2


@pytest.mark.parametrize("flooded", ["device", "python"])
def test_a_flood_below_a_revoked_key_stays_where_it_is(world, device, store, meet, flooded):
    thief = world.enroll(world.roots[0], "thief")
    give_both(device, store, world.facts[-1:])
    flood = [world.sign(thief, Unknown(9, b"%d" % n)) for n in range(800)]
    revocation = world.revoke(thief, thief)
    give(device, flood if flooded == "device" else [revocation])
    for fact in [revocation] if flooded == "device" else flood:
        store.add(fact)
    before = len(store.facts) + device.post("audit")["facts"]
    complete(device, meet())
    assert len(store.facts) + device.post("audit")["facts"] == before + 1


@pytest.mark.parametrize("holder", ["device", "python"])
def test_an_enrollment_of_a_key_that_the_receiver_knows_as_revoked(world, device, store, meet, holder):
    """The revocation is cut off and its key has no live enrollment, so it is no item until the other's arrives."""
    start, (a, b, _) = len(world.facts), world.roots
    fallen = world.enroll(a, "fallen", Role.ADMIN)
    world.revoke(fallen, world.enroll(fallen, "twice"))
    world.revoke(a, fallen)
    known, twice = world.facts[start:], world.enroll(b, "twice")
    give(device, known if holder == "device" else world.facts[-1:])
    for fact in world.facts[-1:] if holder == "device" else known:
        store.add(fact)
    complete(device, meet())
    assert Verdicts(store).standing(twice.key) == standing(device, twice) == "revoked"


def test_a_probe_brings_the_revocation_and_optional_messages_are_skipped(world, device, store, meet, monkeypatch):
    subkey = world.enroll(world.roots[0], "subkey", Role.SUBKEY)
    give_both(device, store, world.facts[-1:])
    give(device, [world.revoke(world.roots[0], subkey)])

    def probe(meeting):
        meeting.link.send(b"\x40 from a later version")
        meeting.transfer.send_acknowledged("Probe", [mark([world.roots[0].key], Role.SUBKEY, subkey.key).id[:8]])
        while subkey.key not in store.revocations:
            meeting.step()
        meeting.send("Bye")

    monkeypatch.setattr(leader, "lead", probe)
    monkeypatch.setattr(follower, "follow", probe)
    meet()


def test_a_stranger_shows_its_chain(world, device, store, meet):
    stranger = world.enroll(world.roots[1], "newcomer")
    store.add(world.facts[-1])
    assert "ShowChain" in names(complete(device, meet(stranger)))


@pytest.mark.parametrize("meet", [call, listen_to], ids=["dialer", "listener"])
@pytest.mark.parametrize("sponsor_is_revoked", [False, True])
def test_python_asks_a_stranger_for_its_chain(world, folder, meet, sponsor_is_revoked):
    sponsor = world.enroll(world.roots[0], "sponsor", Role.ADMIN)
    tablet, store = world.enroll(sponsor, "tablet"), Store(world.charter)
    with Device.of(folder / "tablet", tablet.signer, [world.charter, *world.facts]).serving() as device:
        if sponsor_is_revoked:
            store.add(world.facts[0])
            store.add(world.revoke(world.roots[0], sponsor))
        meeting = meet(device, world.roots[1].signer, store)
        assert "Chain" in names(meeting)
        expected = ("refused", "cut_off") if sponsor_is_revoked else ("complete", "trusted")
        assert (meeting.outcome, standing(device, tablet)) == expected


def test_a_revoked_key_is_told_why_and_has_its_last_words(world, device, me, store, meet):
    tablet = world.enroll(world.roots[0], "tablet", guardians=[me], quorum=1)
    give_both(device, store, world.facts[-1:])
    store.add(world.revoke(me, tablet))
    give(device, [world.revoke(world.roots[0], me)])
    assert meet().outcome == "refused"
    assert Verdicts(store).standing(me.key) == standing(device, tablet) == "revoked"


def test_python_refuses_a_revoked_device_and_hears_its_last_words(world, device, store, meet):
    a, b, _ = world.roots
    witness, tablet = world.enroll(b, "witness"), world.enroll(b, "tablet")
    give_both(device, store, world.facts[-2:])
    give(device, [world.revoke(b, tablet)])
    store.add(world.revoke(a, a))
    assert meet(witness).outcome == "refused"
    assert Verdicts(store).standing(tablet.key) == standing(device, a) == "revoked"


def test_with_no_version_in_common_only_revocations_are_swapped(world, device, me, store, meet, monkeypatch):
    root = world.roots[0]
    first, second = world.enroll(root, "first"), world.enroll(root, "second")
    give_both(device, store, world.facts[-2:])
    give(device, [world.revoke(root, first), roster := world.roster(root, "east", 1, [me])])
    store.add(world.revoke(root, second))
    monkeypatch.setattr(link, "VERSIONS", (3, 4))
    meeting = meet()
    assert (meeting.outcome, names(meeting)) == ("refused", {"Revocation", "Bye"})
    assert Verdicts(store).standing(first.key) == standing(device, second) == "revoked"
    assert roster.id not in store.facts
