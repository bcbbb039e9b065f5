"""Three regions of whole and partial devices sign, ask and dial under random faults."""
import itertools
import random
import signal
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .daemon import PERIOD, Daemon, Record, relay
from .facts import Signer

REGIONS = ("north", "south", "east")
FAULTS = ("kill", "kill", "stop", "pause", "cut", "compact", "full", "full", "full", "backup", "wipe", "old-store", "old-store", "new-disk", "old-folder")
QUIET_TEAMS_PER_REGION, KEYS_IN_A_BURST = 40, 40
# Twice the part that is kept for revocations.
AMPLE_BALLAST_BYTES = 32 << 20


def in_parallel(work: Callable[[Daemon], object], daemons: list[Daemon]) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, daemons))


class Fleet:
    def __init__(self, record: Record, program: Path, old_program: Path | None) -> None:
        self.record, self.program, self.old_program = record, program, old_program
        self.root = root = Daemon(record, "root", program, False)
        self.network = root.found()
        depots = [self.join(f"depot-{number}", root, "device", "depots", is_old=bool(number)) for number in range(2)]
        drivers = [self.join(f"driver-{number}", root, "device", "drivers", "drivers" * (number == 0), is_old=number == 1) for number in range(3)]
        self.coordinators = {region: self.join(region, root, "admin", region, region * (region == "north")) for region in REGIONS}
        self.teams = {f"{region}/team-{number}": self.join_team(region, number) for region in REGIONS for number in range(2)}
        for team, (admin, *phones) in self.teams.items():
            admin.peers = [self.coordinators[team.split("/")[0]], *phones]
            # The first phone of each team meets only partial devices of other teams, besides its own admin.
            phones[0].peers = [random.choice([others[1] for others in self.teams.values() if others[0] is not admin])]
            for phone in phones[1:]:
                phone.peers = [admin, random.choice(depots + drivers)]
        for daemon in [*self.coordinators.values(), *drivers]:
            daemon.peers = [*depots, random.choice([root, *drivers[:1] * (daemon is not drivers[0])])]
        root.peers, self.carriers = depots, [root, *depots, *drivers[1:]]
        # Nobody dials these, and their calls are cut short, so they stay behind.
        self.laggards = [self.join(f"laggard-{number}", root, "device", "depots") for number in range(3)]
        self.daemons = record.daemons
        self.keys, self.sponsors, self.changed = list[Signer](), dict[str, Daemon](), list[tuple[str, str]]()
        self.clerks = {region: self.enroll(coordinator, "admin", region) for region, coordinator in self.coordinators.items()}
        self.versions = {f"{region}/quiet-{number}": itertools.count(1) for region in REGIONS for number in range(QUIET_TEAMS_PER_REGION)}
        for team, (admin, *_) in self.teams.items():
            self.keys += filter(None, [self.enroll(admin, "device", team) for _ in range(4)])
            self.edit_roster(admin, team)
        for _ in range(2):
            in_parallel(self.meet_root, self.daemons)
        in_parallel(Daemon.configure, self.daemons)
        in_parallel(self.meet_root, self.daemons)

    def join(self, name: str, sponsor: Daemon, role: str, scope: str, keep: str = "", is_phone: bool = False, is_old: bool = False) -> Daemon:
        old_program = self.old_program if is_old else None
        daemon = Daemon(self.record, name, old_program or self.program, bool(old_program), keep, is_phone)
        daemon.join(sponsor, role, scope)
        return daemon

    def join_team(self, region: str, number: int) -> list[Daemon]:
        team, name = f"{region}/team-{number}", f"{region}-{number}"
        admin = self.join(f"{name}-admin", self.coordinators[region], "admin", team, region * number, is_phone=True)
        kinds = (team, True, False), (region, False, number == 1 and region == "south"), ("" if number else region, True, number == 1 and region == "east")
        return [admin, *(self.join(f"{name}-phone-{at}", admin, "device", team, *kind) for at, kind in enumerate(kinds))]

    def meet_root(self, daemon: Daemon) -> None:
        if daemon is not self.root:
            daemon.post("meetings", address=self.root.address)

    def enroll(self, sponsor: Daemon, role: str, scope: str) -> Signer | None:
        new = Signer(self.network, role, scope)
        made = sponsor.post("enrollments", consent=new.consent(sponsor.key), role=role, scope=scope, even_if_stale=True)
        if "error" in made:
            return None
        new.via, new.chain, self.sponsors[new.key] = made["id"], made["credentials"], sponsor
        return new

    def some_members(self, team: str) -> list[str]:
        keys = [key.key for key in self.keys[-200:] if key.role == "device" and key.scope.startswith(team.split("/")[0])]
        return random.sample(keys, min(3, len(keys))) + [daemon.key for daemon in self.teams.get(team, []) if random.random() < 0.8]

    def roster_in_force(self, daemon: Daemon, team: str) -> tuple[int, list[str]]:
        roster = daemon.http("GET", "team", {"team": team}).get("roster") or {}
        return roster.get("version", 0), roster.get("members", [])

    def edit_roster(self, admin: Daemon, team: str) -> None:
        before, members = self.roster_in_force(admin, team)[1], self.some_members(team)
        admin.post("rosters", team=team, members=sorted(set(members)), even_if_stale=True)
        self.changed += [(key, team) for key in set(before) ^ set(members)]

    def hand_in(self, daemon: Daemon, signer: Signer, facts: list[str]) -> None:
        daemon.post("facts", facts=signer.chain + facts)

    def quiet_roster(self, team: str) -> tuple[Signer, str]:
        clerk, members = self.clerks[team.split("/")[0]], self.some_members(team)
        assert clerk
        self.changed += [(key, team) for key in members[:1]]
        return clerk, clerk.roster(team, next(self.versions[team]), members)

    def sign_backlog(self, count: int) -> None:
        for region in REGIONS:
            teams = [team for team in self.versions if team.startswith(region)]
            rosters = [self.quiet_roster(random.choice(teams)) for _ in range(count // len(REGIONS))]
            self.hand_in(random.choice([each for each in self.carriers if each.is_up] or [self.root]), rosters[0][0], [fact for _, fact in rosters])

    def act(self) -> None:
        team = random.choices(list(self.teams), [8, 2, 4, 1, 1, 1])[0]
        (admin, *phones), coordinator = self.teams[team], self.coordinators[team.split("/")[0]]
        what = random.choices(["enroll", "revoke", "roster", "quiet roster", "rival roster", "spoil", "burst"], [30, 14, 30, 12, 6, 3, 1])[0]
        own = [key for key in self.keys[-200:] if key.scope == team and key.key in self.sponsors]
        if what == "enroll":
            role = random.choices(["admin", "device", "subkey"], [1, 4, 4])[0]
            if new := self.enroll(random.choice(phones) if role == "subkey" else admin, role, team):
                self.keys.append(new)
                self.changed.append((new.key, team))
        elif what == "revoke" and own:
            key = random.choice(own)
            self.changed += [(key.key, team)] * 3
            if random.random() < 0.2:
                random.choice(self.daemons).post("facts", facts=[key.revoke_itself()])
            else:
                self.sponsors.pop(key.key, coordinator).post("revocations", key=key.key)
        elif what == "roster":
            self.edit_roster(random.choice([admin, admin, admin, coordinator]), team)
        elif what == "quiet roster":
            clerk, roster = self.quiet_roster(random.choice(list(self.versions)))
            self.hand_in(random.choice(self.daemons), clerk, [roster])
        elif what == "rival roster" and (deputies := [key for key in own if key.role == "admin"]):
            deputy, version = random.choice(deputies), self.roster_in_force(admin, team)[0] + random.randrange(3)
            self.hand_in(random.choice(self.daemons), deputy, [deputy.roster(team, max(1, version), self.some_members(team))])
        elif what == "burst":
            for key in filter(None, [self.enroll(admin, "device", team) for _ in range(KEYS_IN_A_BURST)]):
                self.changed += [(key.key, team)] * (random.random() < 0.2)
                admin.post("revocations", key=key.key)
        elif what == "spoil" and own:
            (spoiled := bytearray.fromhex(random.choice(own).revoke_itself()))[-random.randint(1, 64)] ^= 1
            random.choice(self.daemons).call("POST", "facts", {"facts": [spoiled.hex()]}, is_spoiled=True)

    def ask(self, daemon: Daemon, is_final: bool = False) -> None:
        if daemon.is_up and daemon.list_news():
            for key, team in random.choices(self.changed[-150:] if random.random() < 0.8 else self.changed, k=3):
                for path, args in ("trusted", {"key": key}), ("allowed", {"key": key, "team": team}), ("roster", {"team": team}):
                    daemon.call("GET", path, args, is_final=is_final)
            daemon.list_news()

    def call_briefly(self, daemons: list[Daemon], most_bytes: int) -> None:
        daemon, peer = random.choice(daemons), random.choice([each for each in self.daemons if each not in self.laggards])
        if daemon is not peer and all(each.is_up and not each.is_cut for each in (daemon, peer)):
            peer.list_news()
            daemon.post("meetings", address=relay(peer, int(most_bytes * 2 ** -random.uniform(0, 5))))
            self.ask(daemon)

    def hurt(self) -> None:
        kind, daemon = random.choice(FAULTS), random.choice(self.daemons)
        if daemon.suffering.acquire(blocking=False):
            try:
                self.suffer(daemon, kind)
            finally:
                daemon.suffering.release()

    def suffer(self, daemon: Daemon, kind: str) -> None:
        note = partial(daemon.note, "fault", kind=kind)
        if kind == "pause" and daemon.process:
            note()
            daemon.process.send_signal(signal.SIGSTOP)
            time.sleep(random.choice([0.5, 2, 5, 10, PERIOD + 3]))
            daemon.process.send_signal(signal.SIGCONT)
        elif kind == "cut":
            daemon.cut(True)
            note()
            time.sleep(random.choice([3, 10, 10, PERIOD + 8]))
            daemon.note("over", kind=kind)
            daemon.cut(False)
            return
        elif kind == "full":
            # The judge lets a disk excuse nothing whose ballast is ample.
            kind = "full beside a ballast" if daemon.ballast_bytes() >= AMPLE_BALLAST_BYTES else kind
            note(kind=kind)
            daemon.fill(random.choice([0, 0, 60_000, 3_000_000, 16_800_000]))
            time.sleep(random.uniform(3, 12))
            if random.random() < 0.5:
                self.restart(daemon, "kill")
                time.sleep(random.uniform(1, 8))
            daemon.free()
        elif kind == "compact":
            note()
            daemon.post("compaction")
        else:
            self.restart(daemon, kind)
            return
        daemon.note("over", kind=kind)

    def restart(self, daemon: Daemon, kind: str) -> None:
        """The root and the laggards keep their disks, and a phone its second folder. No device passes its facts on first."""
        loses_both, is_restored = kind in ("new-disk", "old-folder"), kind.startswith("old")
        is_loss = loses_both or kind in ("wipe", "old-store")
        if is_loss and (daemon in (self.root, *self.laggards) or loses_both and daemon.is_phone or is_restored and not daemon.backup.exists()):
            kind, is_loss = "backup", False
        daemon.stop(signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        if kind == "backup":
            daemon.back_up()
        elif is_loss:
            daemon.lose(["store", "store.revocations"][:1 + loses_both], is_restored)
        elif kind == "stop" and daemon.is_old and daemon not in self.carriers:
            kind, daemon.program, daemon.is_old = "upgrade", self.program, False
        daemon.note("fault", kind=kind)
        time.sleep(random.choice([0, 0, 0.5, 3]))
        daemon.start()

    def repeat(self, over: threading.Event, gap: float, work: Callable[[], object]) -> threading.Thread:
        def loop() -> None:
            while not over.wait(random.expovariate(1 / gap)):
                try:
                    work()
                except Exception:
                    self.record.note("recorder failed", text=traceback.format_exc())
        (thread := threading.Thread(target=loop, daemon=True)).start()
        return thread

    def play(self, seconds: float, fault_gap: float, backlogs: list[int]) -> None:
        in_parallel(lambda daemon: self.restart(daemon, "backup"), self.daemons)
        self.record.note("begin", period=PERIOD, root=self.root.key)
        calm, settled, current = threading.Event(), threading.Event(), [each for each in self.daemons if each not in self.laggards]
        work: list[tuple[float, Callable[[], object]]] = [*[(fault_gap, self.hurt)] * 5, *[(1, self.act)] * 4]
        work += [(1, partial(self.call_briefly, current, 64_000)), (2, partial(self.call_briefly, self.laggards, 160_000))]
        threads = [self.repeat(calm, gap, each) for gap, each in work]
        askers = [self.repeat(settled, random.choice([0.7, 1.5, 3]), partial(self.ask, daemon)) for daemon in self.daemons]
        for count in backlogs:
            time.sleep(0.2 * seconds / len(backlogs))
            self.sign_backlog(count)
            time.sleep(0.8 * seconds / len(backlogs))
        calm.set()
        for thread in threads:
            thread.join()
        self.settle()
        settled.set()
        for thread in askers:
            thread.join()
        in_parallel(self.finish, self.daemons)

    def settle(self) -> None:
        """The wait for a destroyed roster takes one period after catching up, and a gap one more at those who caught up from it."""
        for daemon in self.daemons:
            if not daemon.process or daemon.process.poll() is not None:
                self.restart(daemon, "kill")
        self.record.note("calm")
        for _ in range(8):
            time.sleep(PERIOD / 3)
            in_parallel(self.meet_root, self.daemons)

    def finish(self, daemon: Daemon) -> None:
        for _ in range(4):
            self.ask(daemon, is_final=True)
        daemon.post("audit")
