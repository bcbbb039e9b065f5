"""Each way in which a revocation travels between Python and a real device."""

import random

import pytest
from checks import complete, give, give_both, play, standing
from world import Role, signer

from minisync.messages import CHANGED
from minisync.packing import groups_of, pack
from minisync.reader import Refused
from minisync.store import MAX_CHAIN, Store
from minisync.verdicts import Verdicts

HOLDERS = pytest.mark.parametrize("holder", ["device", "python"])


@pytest.fixture
def hand(device, store):
    """Gives some facts to the side that is named, and the others to the other side."""

    def hand(holder, facts, others=()):
        ours, theirs = (facts, others) if holder == "python" else (others, facts)
        for fact in ours:
            store.add(fact)
        if theirs:
            give(device, theirs)

    return hand


def until_acknowledged(meeting, *message):
    meeting.transfer.send_acknowledged(*message)
    while not meeting.transfer.is_idle():
        meeting.step()


@pytest.mark.parametrize("role", [Role.DEVICE, Role.SUBKEY], ids=["pushed", "by its mark"])
@pytest.mark.parametrize("by", ["sponsor", "itself", "further up", "guardians", "guardians for another"])
def test_a_packed_revocation_arrives(world, device, me, store, meet, by, role):
    root, other, _ = world.roots
    admin = world.enroll(root, "admin", Role.ADMIN)
    tablet = world.enroll(admin, "tablet", role, guardians=[me, other], quorum=2)
    give_both(device, store, world.facts[-2:])
    author, cosigners, forms = {
        "sponsor": (admin, [], {"sponsors_revocation"}),
        "itself": (tablet, [], {"revocation"}),
        "further up": (root, [], {"revocation"}),
        "guardians": (me, [other], {"revocation"}),
        "guardians for another": (root, [me, other], {"raw_revocation"} | ({"raw"} if role == Role.DEVICE else set())),
    }[by]
    give(device, [revocation := world.revoke(author, tablet, cosigners)])
    (form,) = complete(device, meet()).transfer.forms
    assert form in forms and store.revocations[tablet.key] == revocation


@HOLDERS
def test_a_roots_revocation_travels_raw(world, device, store, meet, hand, holder):
    _, b, _ = world.roots
    hand(holder, [world.revoke(b, b)])
    assert complete(device, meet()).transfer.forms == ["raw"] * (holder == "device")
    assert Verdicts(store).standing(b.key) == standing(device, b) == "revoked"


@HOLDERS
def test_a_notice_carries_the_revocation_of_an_unenrolled_key(world, device, me, store, meet, hand, holder):
    a, b, _ = world.roots
    alone, carried = world.enroll(a, "alone"), world.enroll(a, "carried")
    hand(holder, [world.revoke(a, alone), world.notice(me, world.revoke(a, carried))])
    assert complete(device, meet()).transfer.forms == ["notice"] * (holder == "device")
    world.enroll(b, "alone"), world.enroll(b, "carried")
    give_both(device, store, world.facts[-2:])
    for actor in alone, carried:  # The first has crossed as an orphan.
        assert (Verdicts(store).standing(actor.key) if holder == "device" else standing(device, actor)) == "revoked"


def test_the_revocation_in_a_notice_counts_without_the_notices_chain(world):
    a, _, _ = world.roots
    courier, stolen = world.enroll(a, "courier"), world.enroll(a, "stolen")
    store = Store(world.charter)
    with pytest.raises(Refused):
        store.add(world.notice(courier, world.revoke(a, stolen)))
    assert Verdicts(store).standing(stolen.key) == "revoked"


@HOLDERS
def test_an_enrollment_of_a_revoked_key_is_answered(world, device, store, meet, hand, holder):
    """The holder has no enrollment of the key, and so no mark, until the other's arrives."""
    a, b, _ = world.roots
    revocation, twice = world.revoke(a, world.enroll(a, "twice")), world.enroll(b, "twice")
    hand(holder, [revocation], world.facts[-1:])
    complete(device, meet())
    assert Verdicts(store).standing(twice.key) == standing(device, twice) == "revoked"


@pytest.mark.parametrize("is_cut_off", [False, True], ids=["taken", "dropped"])
def test_the_answer_comes_before_the_acknowledgement(world, device, store, meet, monkeypatch, is_cut_off):
    a, b, _ = world.roots
    start, sponsor = len(world.facts), world.enroll(b, "sponsor", Role.ADMIN)
    world.enroll(sponsor, "twice")
    for fact in (group := world.facts[start:]):
        store.add(fact)
    revocation = world.revoke(a, world.enroll(a, "twice"))
    give(device, [revocation, *[world.revoke(b, sponsor)] * is_cut_off])

    def enroll(meeting):
        until_acknowledged(meeting, "Facts", pack([group]))
        told = [values for name, *fields in meeting.heard if name == "Facts" for values in groups_of(*fields)]
        assert [["raw", revocation.encode()]] in told

    play(monkeypatch, enroll)
    meet()


@pytest.mark.parametrize("is_enrolled_there", [True, False], ids=["enrolled", "unenrolled"])
def test_a_probe_brings_the_revocation(world, device, store, meet, monkeypatch, is_enrolled_there):
    root = world.roots[0]
    subkey = world.enroll(root, "subkey", Role.SUBKEY)
    store.add(enrollment := world.facts[-1])
    give(device, [*[enrollment] * is_enrolled_there, world.revoke(root, subkey)])

    def probe(meeting):
        meeting.link.send(b"\x40 from a later version, and so to be skipped")
        meeting.transfer.send_acknowledged("Probe", [root.key[:8], subkey.key[:8]])
        while subkey.key not in store.revocations:
            meeting.step()

    play(monkeypatch, probe)
    meet()


def test_a_device_probes_a_subtree_that_is_left_out(world, device, store, meet, monkeypatch):
    root = world.roots[0]
    tablet = world.enroll(root, "tablet")
    subkey = world.enroll(tablet, "subkey", Role.SUBKEY)
    give_both(device, store, world.facts[-2:])
    store.add(world.revoke(tablet, subkey))

    def leave_out(meeting):
        meeting.send("LeftOut", CHANGED, [[root.key, tablet.key]])
        while ("Probe", [subkey.key[:8]]) not in meeting.heard or not meeting.transfer.is_idle():
            meeting.step()

    play(monkeypatch, leave_out)
    meet()
    assert standing(device, subkey) == "revoked"


@pytest.mark.parametrize("seed", range(16))
def test_random_stores_end_with_the_verdicts_of_their_union(world, device, store, meet, hand, seed):
    """Few names, so that keys have several sponsors, and a revocation often lies apart from the live enrollment."""
    dice, start, actors = random.Random(seed), len(world.facts), world.roots[:2]
    for _ in range(80):
        # Most hang near the roots, or a few revocations would cut off nearly all.
        author, target = dice.choice(actors[: dice.choice([2, 6, len(actors)])]), dice.choice(actors)
        name, above = f"key-{dice.randrange(40)}", world.enrollments_above(target)
        if dice.random() < 0.7 or not above:
            chain = [author.key, *(fact.author for fact in world.enrollments_above(author))]
            if signer(name).key not in chain and len(chain) <= MAX_CHAIN:
                actors.append(world.enroll(author, name, Role.ADMIN))
        else:
            sponsor = dice.choice(above).author
            revocation = world.revoke(next(actor for actor in actors if actor.key == sponsor), target)
            if dice.random() < 0.3:
                world.notice(author, revocation)
    whole, union = Store(world.charter), Store(world.charter)
    for fact in world.facts:
        whole.add(fact)

    def some():
        drawn = [fact for fact in world.facts[start:] if dice.random() < 0.4]
        return list(dict.fromkeys(each for fact in drawn for each in whole.lineage(fact) or [fact]))

    hand("python", ours := some(), theirs := some())
    for fact in [*world.facts[:start], *ours, *theirs]:
        union.add(fact)
    complete(device, meet())
    assert Verdicts(store).trusted == Verdicts(union).trusted


@HOLDERS
@pytest.mark.parametrize("count", [1, 200], ids=["named", "in pages"])
def test_orphans_cross(world, device, store, meet, hand, holder, count):
    root = world.roots[0]
    keys = [world.enroll(root, f"unheard {n}") for n in range(count + 1)]
    *many, one = [world.revoke(root, key) for key in keys]
    hand(holder, many, [one])
    complete(device, meet())
    assert all(key.key in store.revocations and standing(device, key) == "revoked" for key in keys)
