"""Heads cross ahead of the history, in both roles and both directions, and the device answers on them."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from checks import complete, give, give_both, play
from device import call, listen_to
from world import Role

from minisync import leader
from minisync.facts import Unknown
from minisync.heads import Heads
from minisync.items import TIERS
from minisync.packing import pack
from minisync.store import Store
from minisync.verdicts import Verdicts

# A leading device compares heads only if over 4,096 items differ.
TEAMS, VERSIONS = 300, 20


class Region:
    """Three admins' teams. The device has caught up on version 1 of each, which has `gone`."""

    def __init__(self, world, device):
        self.world, self.device, self.store = world, device, Store(world.charter)
        root = world.roots[1]
        self.witness = world.enroll(world.roots[2], "witness", scope="south")
        self.admins = [world.enroll(root, f"admin-{n}", Role.ADMIN) for n in range(3)]
        self.stays, self.gone = world.enroll(root, "stays"), world.enroll(root, "gone")
        self.teams = [f"north/team-{n}" for n in range(TEAMS)]
        self.rosters([1], [self.stays, self.gone])
        give_both(device, self.store, world.facts)
        for witness in world.roots[1:]:
            complete(device, call(device, witness.signer, self.store, vouches=True))

    def rosters(self, versions, members):
        signed = ((self.admins[n % 3], team) for n, team in enumerate(self.teams))
        return [self.world.roster(admin, team, version, members) for admin, team in signed for version in versions]

    def history(self, versions=VERSIONS):
        return self.rosters(range(2, versions), [self.stays, self.gone])

    def heads(self):
        return self.rosters([VERSIONS], [self.stays])

    def keep(self, facts):
        for fact in facts:
            self.store.add(fact, is_checked=True)

    def meet(self, role):
        return role(self.device, self.witness.signer, self.store, vouches=True)


@pytest.fixture
def region(world, device):
    return Region(world, device)


def heard(meeting, form):
    return [message[1][1:] for message in meeting.heard if message[0] == "Heads" and message[1][0] == form]


def lead_without_history(meeting):
    """Agrees on the keys, and swaps heads until a round trip brings no word about them."""
    for tier in TIERS[:3]:
        leader._reconcile(meeting, tier, depth=0)
    leader.swap_heads(meeting)
    words = None
    while words != (words := sum(message[0] == "Heads" for message in meeting.heard)):
        leader._reconcile(meeting, TIERS[2], depth=0)


@pytest.mark.parametrize("role", [call, listen_to], ids=["dialer", "listener"])
@pytest.mark.parametrize("behind", ["python", "device"])
def test_a_backlog_ends_complete_after_the_heads(region, device, role, behind):
    backlog = [*region.history(), *region.heads()]
    give(device, backlog) if behind == "python" else region.keep(backlog)
    meeting = complete(device, region.meet(role))
    assert [index[:2] for index in heard(meeting, "Index")] == [(True, [])]
    assert not meeting.heads.uncovered()
    assert bool(meeting.heads.wants_said) == (behind == "python")
    assert bool(meeting.heads.wants_heard) == (behind == "device")


def test_equal_heads_have_equal_fingerprints(region, device, monkeypatch):
    several = region.world.roster(region.admins[0], region.teams[0], VERSIONS, [])
    by_a_root = region.world.roster(region.world.roots[1], "", 2**64 - 1, [])
    give_both(device, region.store, [*region.heads(), several, by_a_root])
    region.keep(region.history(3))
    play(monkeypatch, lead_without_history)
    meeting = region.meet(listen_to)
    assert heard(meeting, "Index")[0][2] and len(meeting.heads.pages) == 3
    assert not heard(meeting, "Ask") and not heard(meeting, "Listed")


def test_python_gets_each_head_and_no_history(region, device, monkeypatch):
    several = region.world.roster(region.admins[0], region.teams[0], VERSIONS, [])
    give(device, [*region.history(4), *region.heads(), several])
    play(monkeypatch, lead_without_history)
    meeting = region.meet(listen_to)
    assert len(meeting.heads.entries) == TEAMS and not meeting.heads.uncovered()
    assert len(meeting.transfer.forms) == TEAMS + 1
    verdicts = Verdicts(region.store)
    assert verdicts.conflicts(region.teams[0]) == [VERSIONS]
    assert {verdicts.roster(team) for team in region.teams[1:]} == {(VERSIONS, (region.stays.key,))}


@pytest.fixture
def restarted(region, device, monkeypatch):
    """The device has no agreement left, and Python will send it no history."""
    device.restart()
    play(monkeypatch, lead_without_history)
    return region


def in_force(device, team):
    """The version, or the reason for a refusal."""
    answer = device.ask("roster", team=team)
    return answer["error"]["stale"]["reason"] if "error" in answer else answer["roster"]["version"]


def test_the_device_answers_on_heads_but_not_below_a_conflict(restarted, device):
    region = restarted
    region.keep([*region.history(4), *region.heads()])
    # The first conflict is within one chain, and the second is between two.
    region.keep([region.world.roster(region.admins[0], team, VERSIONS, []) for team in region.teams[:2]])
    region.meet(listen_to)
    assert [in_force(device, team) for team in region.teams] == ["not_agreed"] * 2 + [VERSIONS] * (TEAMS - 2)
    for actor, answer in [(region.stays, "allowed"), (region.gone, "denied")]:
        assert device.get("allowed", team=region.teams[2], key=actor.key.hex())["answer"] == answer


def as_index(monkeypatch, change):
    """Python sends `change(vouches, unlisted, pages)` as its index."""
    say = Heads.say
    monkeypatch.setattr(
        Heads, "say", lambda self, form, *rest: say(self, form, *(change(*rest) if form == "Index" else rest))
    )


@pytest.mark.parametrize("fault", ["does not vouch", "unlisted", "one page", "sends none", "no slots"])
def test_heads_that_are_not_covered_give_no_answer(restarted, device, monkeypatch, fault):
    region = restarted
    region.keep(region.heads())
    match fault:
        case "does not vouch":
            as_index(monkeypatch, lambda _, unlisted, pages: (False, unlisted, pages))
        case "unlisted":
            subtree = [region.world.roots[1].key, region.admins[0].key]
            as_index(monkeypatch, lambda vouches, _, pages: (vouches, [subtree], pages))
        case "one page":
            as_index(monkeypatch, lambda vouches, unlisted, pages: (vouches, unlisted, pages[:1]))
        case "sends none":
            serve = Heads._serve
            monkeypatch.setattr(Heads, "_serve", lambda self, heads, _: serve(self, heads, []))
        case "no slots":
            # The witness knows the signer of a third of the teams to be revoked, and so lists none of her heads.
            region.keep([region.world.revoke(region.world.roots[1], region.admins[0])])
            reconcile = leader._reconcile
            monkeypatch.setattr(leader, "_reconcile", lambda it, span, depth: reconcile(it, TIERS[2], depth))
            monkeypatch.setattr("minisync.meeting.announcement", lambda _: ("Announcement", b"", 0, b""))
    assert heard(region.meet(listen_to), "Want")
    assert {in_force(device, team) for team in region.teams} == {"not_agreed"}


def test_a_revocation_ahead_of_the_index_is_in_force_before_any_answer_on_heads(restarted, device, monkeypatch):
    """It comes to the witness after the slots are agreed, and hides her heads. Other facts delay its commit."""
    region, team = restarted, restarted.teams[0]
    region.keep([region.world.roster(region.admins[0], team, 2, [])])
    delay = [region.world.sign(region.stays, Unknown(9, b"%d" % n)) for n in range(1000)]
    revocation = region.world.revoke(region.world.roots[1], region.admins[0])
    swap_heads = leader.swap_heads

    def revoke_and_swap(meeting):
        region.keep([revocation])
        for facts in (delay, [revocation]):
            meeting.transfer.send_acknowledged("Facts", pack([fact] for fact in facts))
        swap_heads(meeting)

    monkeypatch.setattr(leader, "swap_heads", revoke_and_swap)
    answers = []
    with ThreadPoolExecutor(1) as pool:
        meeting = pool.submit(region.meet, listen_to)
        while not meeting.done():
            answers.append(device.ask("allowed", team=team, key=region.gone.key.hex()).get("answer"))
        meeting.result()
    assert "allowed" not in answers
    assert device.get("allowed", team=team, key=region.gone.key.hex())["answer"] == "denied"
    assert in_force(device, region.teams[1]) == 1
