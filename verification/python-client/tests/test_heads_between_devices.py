"""Two real devices meet over a link that is cut early. Python's verdicts on the union judge every roster and every yes.

HEADS_SEEDS sets how many worlds each case draws. The case with an earlier release needs its program in EARLIER_MEETSYNC.
"""

import os
import random
import select
import signal
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count, permutations, product

import pytest
from checks import play
from device import Device, call, listen_to
from world import Role

from minisync import leader
from minisync.packing import pack
from minisync.store import Store
from minisync.verdicts import Verdicts

REGIONS, TEAMS, TOP = ["north", "south"], 40, 500
BYTES_PER_STEP, SECONDS_PER_STEP = 2000, 0.01
# An allowance is at least 4% of the store, so the history gives the smaller one room again.
ALLOWANCES = {"witness is full": 200_000, "witness was full": 70_000}
CASES = ["whole", "device is partial", "witness is partial", *ALLOWANCES, "killed", "earlier witness"]


class Week:
    """What both devices had, and what has been signed since: for the device, for its witness, or for the device later."""

    def __init__(self, world, draw, versions):
        self.world, self.draw, self.names, self.new = world, draw, count(), {}
        a, b, c = world.roots
        self.device, self.witness = world.enroll(a, "device"), world.enroll(b, "witness")
        self.members = [world.enroll(c, f"member-{n}") for n in range(3)]
        self.teams = [f"{region}/team-{n}" for region in REGIONS for n in range(TEAMS)]
        self.heads = {region: [self.admin(root, region) for root in (a, b, c)] for region in REGIONS}
        self.admins = {team: self.admins_of(team) for team in self.teams}
        for team in self.teams:
            world.roster(self.admins[team][0][1], team, 1, self.members)
        self.base, self.since = list(world.facts), {"device": [], "witness": [], "later": []}
        self.offered = []
        for team in self.teams:
            for version in range(2, versions[team.split("/")[0]]):
                self.give(world.roster(self.admins[team][0][1], team, version, self.members), ["witness"])
            self.stir(team)

    def admin(self, sponsor, scope, name=None):
        return sponsor, self.world.enroll(sponsor, name or f"admin-{next(self.names)}", Role.ADMIN, scope)

    def admins_of(self, team):
        """Each with her sponsor. One key has a chain under each of two of the region's admins."""
        heads = self.draw.sample([admin for _, admin in self.heads[team.split("/")[0]]], 2)
        return [self.admin(heads[0], team), *(self.admin(head, team, f"twice-{team}") for head in heads)]

    def give(self, fact, places=None):
        """Behind its author's enrollment, if that is new. A revocation comes alone, and so may be an orphan."""
        for place in places or self.draw.choice([["witness"]] * 3 + [["device"], ["later"], ["device", "witness"]]):
            self.since[place] += [self.new[fact.via], fact] if fact.via in self.new else [fact]

    def stir(self, team):
        """A few versions at the top, by any admin, some of them new or revoked."""
        draw, world, heads = self.draw, self.world, self.heads[team.split("/")[0]]
        late = self.admin(draw.choice(heads)[1], team)
        self.new[late[1].via] = world.facts[-1]
        for _ in range(draw.randrange(7)):
            _, admin = draw.choice([*self.admins[team], late, draw.choice(heads)])
            members = draw.sample(self.members, draw.randrange(1, 3))
            self.give(world.roster(admin, team, TOP + draw.randrange(3), members))
        for sponsor, admin in [*self.admins[team][1:], late]:
            if draw.random() < 0.15:
                self.give(world.revoke(sponsor, admin))

    def flood(self, count):
        """Many versions for some teams, and then a removal for each."""
        for versions, members in [(range(1000, 1000 + count), self.members), ([5000], [])]:
            for team, version in product(self.teams[::8], versions):
                self.offered.append(self.world.roster(self.admins[team][0][1], team, version, members))

    def verdicts(self, *places):
        store = Store(self.world.charter)
        for fact in [*self.base, *self.offered, *(fact for place in places for fact in self.since[place])]:
            store.add(fact, is_checked=True)
        return Verdicts(store)


def meet_briefly(dialer, listener, most_bytes):
    """Through a slow link on the loopback, which is cut after so many bytes. Returns whether it came to that."""
    is_over = False
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as pool:
        report = pool.submit(dialer.post, "meetings", address=f"127.0.0.1:{server.getsockname()[1]}")
        with server.accept()[0] as near, socket.create_connection(listener.address) as far, suppress(ConnectionError):
            while most_bytes > 0 and not is_over:
                for end in select.select([near, far], [], [])[0]:
                    data = end.recv(BYTES_PER_STEP)
                    (far if end is near else near).sendall(data)
                    most_bytes, is_over = most_bytes - len(data), is_over or not data
                time.sleep(SECONDS_PER_STEP)
    return report.result()["outcome"] != "complete" and most_bytes <= 0


def judge(device, week, verdicts):
    """Counts the rosters that are given, and the reasons for the others. A denial need not hold on the union."""
    counts = Counter()
    for team in week.teams:
        answer = device.ask("roster", team=team)
        counts[answer["error"]["stale"]["reason"] if "error" in answer else "answered"] += 1
        if "error" not in answer:
            roster = answer.get("roster")
            given = roster and (roster["version"], tuple(map(bytes.fromhex, roster["members"])))
            assert given == verdicts.roster(team), team
        for member in week.members:
            if device.ask("allowed", team=team, key=member.key.hex()).get("answer") == "allowed":
                assert verdicts.is_allowed(member.key, team), team
    return counts


def add(device, facts):
    for at in range(0, len(facts), 2000):
        device.add(fact.encode() for fact in facts[at : at + 2000])


def fill(witness, week):
    """A peer sends it the flood, of which it has no room for the last versions."""

    def send(meeting):
        for at in range(0, len(week.offered), 100):
            meeting.transfer.send_acknowledged("Facts", pack([fact] for fact in week.offered[at : at + 100]))
            leader._drain(meeting)

    with pytest.MonkeyPatch.context() as monkeypatch:
        play(monkeypatch, send)
        meeting = listen_to(witness, week.world.roots[2].signer, week.verdicts().store)
    assert meeting.transfer.declined > len(week.teams[::8])


def catch_up(week, devices):
    """Each has a witness in another branch than its own. Python is none for a partial device."""
    with devices[0].serving():
        for device in devices:
            add(device, week.base)
            if "keep" not in (device.folder / "config.toml").read_text():
                for root in week.world.roots:
                    call(device, root.signer, week.verdicts().store, vouches=True)
        for dialer, listener in permutations(devices, 2):
            dialer.post("meetings", address=listener.listen)
    assert all(device.get("status")["confirmed"] for device in devices[1:])


@pytest.mark.parametrize("seed", range(int(os.environ.get("HEADS_SEEDS", "1"))))
@pytest.mark.parametrize("case", CASES)
def test_no_answer_differs_from_the_union(world, folder, case, seed):
    draw = random.Random(f"{case} {seed}")
    week = Week(world, draw, {"north": 330, "south": 3} if "partial" in case else {"north": 150, "south": 150})
    allowance = {"team_allowance_bytes": ALLOWANCES[case]} if case in ALLOWANCES else {}

    def made(name, actor):
        keep = {"keep": '["north"]'} if case == f"{name} is partial" else {}
        return Device.of(folder / name, actor.signer, [world.charter, world.signed[actor.via]], **allowance, **keep)

    device, witness = made("device", week.device), made("witness", week.witness)
    if case == "earlier witness":
        witness.program[0] = os.environ.get("EARLIER_MEETSYNC") or pytest.skip("EARLIER_MEETSYNC is not set")

    with device.serving(), witness.serving():
        catch_up(week, [made("third", week.members[0]), device, witness])
        if case in ALLOWANCES:
            week.flood(ALLOWANCES[case] // 180)
            fill(witness, week)
        for each, place in [(device, "device"), (witness, "witness")]:
            add(each, week.since[place])
            each.restart()  # That ends its agreements.
        if case == "killed":
            (folder / "own").mkdir(mode=0o700)
            with (device.folder / "config.toml").open("a") as config:
                config.write(f'never_restored = "{folder / "own"}"\n')
            device.restart()

        met, in_the_end = week.verdicts("device", "witness"), week.verdicts("device", "witness", "later")
        for most_bytes in [draw.randrange(20_000, 100_000), draw.randrange(100_000, 200_000), 300_000]:
            assert meet_briefly(*draw.sample([device, witness], 2), most_bytes)
            print("device", counts := judge(device, week, met), "witness", judge(witness, week, met))
        # Under half of the history has crossed, which by itself answers for hardly any team.
        assert counts["answered"] >= TEAMS // 2 or case == "earlier witness"
        if case == "killed":
            time.sleep(3)  # The note is written at rest. No answer may be wrong with it or without.
            device.restart(signal.SIGKILL)
            print("killed", judge(device, week, met))
        add(device, week.since["later"])
        print("later", judge(device, week, in_the_end))
        for region in REGIONS:
            week.give(world.revoke(*week.heads[region][1]), ["later"])
        add(device, week.since["later"][-len(REGIONS) :])
        print("revoked", judge(device, week, week.verdicts("device", "witness", "later")))
