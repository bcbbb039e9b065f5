"""Python meets a real device, as the dialer and as the listener."""

import pytest
from checks import complete, give, give_both, names, standing
from device import Device, call, listen_to
from world import Role, signer

from minisync import link, sets
from minisync.facts import Unknown
from minisync.items import EVERYTHING, TIERS, Items, read_span
from minisync.meeting import Meeting, announcement
from minisync.messages import UNVOUCHED
from minisync.store import Store
from minisync.verdicts import Verdicts


def test_equal_stores_agree_at_once(device, meet):
    meeting = complete(device, meet())
    assert meeting.agreed == [EVERYTHING] and names(meeting) <= {"Announcement", "Everything", "Ask", "Bye"}


@pytest.mark.parametrize("meet_as", [call, listen_to], ids=["dialer", "listener"])
def test_a_partial_device_gets_the_members_and_their_revocations(folder, world, me, meet_as):
    store = Store(world.charter)
    for fact in world.facts:
        store.add(fact)
    with Device.of(folder / "phone", world.roots[0].signer, [world.charter], keep='["south"]').serving() as phone:
        meet_as(phone, me.signer, store)
        standings = [standing(phone, signer(name)) for name in ("ben", "stolen", "cut-off")]
        assert standings[:2] == ["trusted", "revoked"] and standings[2] != "trusted"


def test_the_first_flight_has_our_sums(device, me, store):
    meeting = call(device, me.signer, store)
    assert meeting.heard[0][2:] == announcement(store)[2:]
    asks = [message[2:4] for message in meeting.heard if message[0] == "Ask"]
    assert asks
    for span, (count, counters) in asks:
        assert counters and [count, counters] == sets.estimator(Items(store).ids(read_span(span)), len(counters))


def test_without_the_echo_the_first_flight_has_a_fixed_size(device, me, store, monkeypatch):
    def hang_up(self, _nonce):
        assert [len(self._read_frame()) for _ in range(2)] == [198, 192 + 16]
        raise link.MeetingFailed("a recording cannot echo")

    monkeypatch.setattr(link.Link, "_echo", hang_up)
    with pytest.raises(link.MeetingFailed, match="a recording"):
        call(device, me.signer, store)


def test_the_device_answers_only_after_a_peer_has_vouched(device, meet):
    meet()
    assert device.get("status")["stale"]
    meet(vouches=True)
    assert device.get("trusted", key=signer("standby").key.hex())["answer"] == "trusted"


@pytest.mark.parametrize("depth", [1, 2], ids=["a root's", "an admin's"])
def test_a_peer_that_does_not_vouch_for_a_subtree_is_no_witness_for_it(world, device, meet, monkeypatch, depth):
    standby, run = signer("standby"), Meeting.run

    def run_in_doubt(meeting, part):
        meeting.send("LeftOut", UNVOUCHED, [[world.roots[1].key, standby.key][:depth]])
        run(meeting, part)

    monkeypatch.setattr(Meeting, "run", run_in_doubt)
    complete(device, meet(world.roots[1], vouches=True))
    # It may be the first witness of the rest, or one thief's junk would keep all from catching up.
    status = device.get("status")
    assert (status["caught_up"], status["confirmed"]) == (depth > 1, False)
    # Any first witness leaves a refusal about its own branch, so only the reasons show that the message has counted.
    with pytest.raises(AssertionError, match="'reason': 'not_agreed'" if depth > 1 else "'reason': 'not_caught_up'"):
        device.get("trusted", key=standby.key.hex())
    if depth > 1:
        assert status["partly_stale"] == {"reason": "unconfirmed", "branch": standby.key.hex()}
    monkeypatch.undo()
    meet(world.roots[1], vouches=True)
    assert device.get("status")["caught_up"]
    with pytest.raises(AssertionError, match="'reason': 'unconfirmed'"):
        device.get("trusted", key=standby.key.hex())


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
    # With so many in common, a list is longer than the sketch.
    give_both(device, store, [world.roster(world.roots[0], f"shared-{n}", 1, [me]) for n in range(50)])
    give(device, [world.roster(world.roots[0], f"theirs-{n}", 1, [me]) for n in range(14)])
    for n in range(14):
        store.add(world.roster(world.roots[0], f"ours-{n}", 1, [me]))
    # Whichever side sketches is led to expect a small difference.
    estimator = sets.estimator
    monkeypatch.setattr(sets, "estimate", lambda *_: 10)
    monkeypatch.setattr(sets, "estimator", lambda ids, _=0: [estimator(ids)[0] + 1, b""])
    meeting = complete(device, meet())
    # Cells that come unasked continue nothing.
    unasked = sum(message[7] for message in meeting.heard if message[0] == "Contents")
    assert sum(message[0] in ("More", "Cells") for message in meeting.heard) > unasked


def test_hints_that_are_right_and_wrong(world, device, me, store, meet):
    rosters = [world.roster(world.roots[0], f"team-{n}", 1, [me]) for n in range(700)]
    give(device, rosters)
    for roster in rosters[:600] + rosters[620::20]:
        store.add(roster)
    meeting = complete(device, meet())
    assert len(meeting.transfer.forms) == 96
    hints = [hint for message in meeting.heard if message[0] == "Contents" for hint in message[6]]
    assert len(hints) > 80 or "Ask" in names(meeting)


def test_marks_bring_their_enrollments(world, device, store, meet):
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


def test_a_new_device_catches_up_on_accepted_facts_alone(world, device, me, meet):
    store = Store(world.charter)
    for fact in world.facts:
        if fact.id in (world.facts[0].id, me.via):
            store.add(fact)
    forms = complete(device, meet(store=store)).transfer.forms
    # Whether a raw revocation comes depends on who leads.
    expected = {"raw", "subkey", "enrollment", "sponsors_revocation", "revocation", "notice", "roster"}
    assert set(forms) - {"raw_revocation"} == expected
    assert all(map(store.is_live, store.facts.values()))
    # The thief's revocation of a key with a second sponsor comes without the enrollment that the thief signed.
    assert store.revocations[signer("victim").key].author == signer("stolen").key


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


@pytest.fixture
def unannounced(monkeypatch):
    """Python neither makes nor heeds an announcement, so that only the other messages can carry a revocation."""
    monkeypatch.setattr("minisync.meeting.announcement", lambda _: ("Announcement", b"", 0, b""))
    monkeypatch.setattr("minisync.meeting.Meeting._hear_announcement", lambda _: None)


def test_announced_revocations_count_although_the_meeting_is_refused(world, device, store, meet):
    root = world.roots[0]
    first, second = world.enroll(root, "first"), world.enroll(root, "second")
    give_both(device, store, world.facts[-2:])
    give(device, [world.revoke(root, first)])
    store.add(world.revoke(root, second))
    meeting = meet(world.enroll(root, "never enrolled"))
    assert meeting.outcome == "refused" and "Revocation" not in names(meeting)
    assert Verdicts(store).standing(first.key) == standing(device, second) == "revoked"


def test_a_revoked_key_is_told_why_and_has_its_last_words(world, device, me, store, meet, unannounced):
    tablet = world.enroll(world.roots[0], "tablet", guardians=[me], quorum=1)
    give_both(device, store, world.facts[-1:])
    store.add(world.revoke(me, tablet))
    give(device, [world.revoke(world.roots[0], me)])
    assert meet().outcome == "refused"
    assert Verdicts(store).standing(me.key) == standing(device, tablet) == "revoked"


def test_python_refuses_a_revoked_device_and_hears_its_last_words(world, device, store, meet, unannounced):
    a, b, _ = world.roots
    witness, tablet = world.enroll(b, "witness"), world.enroll(b, "tablet")
    give_both(device, store, world.facts[-2:])
    give(device, [world.revoke(b, tablet)])
    store.add(world.revoke(a, a))
    assert meet(witness).outcome == "refused"
    assert Verdicts(store).standing(tablet.key) == standing(device, a) == "revoked"


def test_with_no_version_in_common_only_revocations_are_swapped(
    world, device, me, store, meet, monkeypatch, unannounced
):
    root = world.roots[0]
    first, second = world.enroll(root, "first"), world.enroll(root, "second")
    give_both(device, store, world.facts[-2:])
    give(device, [world.revoke(root, first), roster := world.roster(root, "east", 1, [me])])
    store.add(world.revoke(root, second))
    monkeypatch.setattr(link, "VERSIONS", (4, 5))
    meeting = meet()
    assert (meeting.outcome, names(meeting)) == ("refused", {"Revocation", "Bye"})
    assert Verdicts(store).standing(first.key) == standing(device, second) == "revoked"
    assert roster.id not in store.facts
