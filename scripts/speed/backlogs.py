"""Measures what a device that is a week behind answers after short meetings, and how soon a removal overtakes that backlog.

    python3 scripts/speed/backlogs.py lay-out PROGRAMS WORK [--facts N] [--backlog N] [--teams N...]
    python3 scripts/speed/backlogs.py measure PROGRAMS WORK [--lab PROGRAM] [--only ROW...]

PROGRAMS is a folder with `meetsync` and `meetsync-lab` of any release. `--lab` supplies the links. The rows run side by side,
and need about two cores each. Every roster and every answer is compared with a peer's, and a wrong one gives exit code 1.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from os import link, sched_getaffinity, stat
from pathlib import Path
from typing import Any

from devices import Device, Failure, require
from stage import FULL_WORLD, WEEK, phone

REGIONS, TEAM_SIZE, TEAMS, MORE_TEAMS = 25, 16, 2500, 6250
BEHIND, AHEAD = phone(0), [phone(number) for number in (1, 2, 3)]
# These also hold 800 new devices, and the revocations of 400 of them.
FURTHER_AHEAD = [phone(number) for number in (4, 5, 6)]
# Its admin signs the removals. No device above is in its region, so they get no head start.
FAR_TEAM = 1012
FAR_ADMIN = f"d{TEAM_SIZE * FAR_TEAM}"
CORES = sorted(sched_getaffinity(0))


def team_name(number: int) -> str:
    return f"r{number % REGIONS}/t{number}"


def lay_out(programs: Path, work: Path, facts: int, backlog: int, teams: int) -> None:
    further = FURTHER_AHEAD if teams == TEAMS else []
    ahead = [*AHEAD, *further, FAR_ADMIN]
    world = {"regions": REGIONS, "teams": teams, "team_size": TEAM_SIZE, "facts": facts}
    lines: list[Any] = [{"scenario": "backlogs", "seed": 1, "world": world, "nodes": [*ahead, BEHIND]}]
    lines.append({"do": "churn", "count": backlog, "to": ahead, "share": 1, "age_days": 7, "roster_changes": 1, "at": 0})
    for team in random.Random(1).sample(range(teams), 400 if further else 0):
        for shape, count in (("enrollments", 1), ("revocations", 2)):
            lines.append({"do": "flood", "by": f"d{TEAM_SIZE * team}", "shape": shape, "count": count, "to": further, "at": 0})
    lines.append({"do": "meet", "a": ahead[0], "b": ahead[1], "seconds": 3, "at": 1})
    folder = work / str(teams)
    folder.mkdir(parents=True)
    (folder / "scenario.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    (folder / "hosts").write_text("127.0.0.1:0\n")
    # With no --start it only gets ready.
    play: list[str | Path] = ["fleet", "play", folder / "scenario.jsonl", "--hosts", folder / "hosts", "--index", "0", "--out", folder / "run"]
    subprocess.run([programs / "meetsync-lab", *play, "--cache", folder, "--meetsync", programs / "meetsync"], check=True)


@dataclass
class Scene:
    programs: Path
    lab: Path
    work: Path
    row: str

    @contextmanager
    def device(self, name: str, teams: int = TEAMS) -> Iterator[Device]:
        """A running copy of one that was laid out."""
        def copy(old: str, new: str) -> None:
            if stat(old).st_nlink > 1:
                link(old, new)
            elif not old.endswith(".sock"):
                subprocess.run(["cp", "--sparse=always", "-p", old, new], check=True)

        (source,) = self.work.glob(f"{teams}/part-*/devices/{name}")
        device = Device(self.programs / "meetsync", self.work / self.row / name)
        try:
            shutil.copytree(source, device.folder, copy_function=copy)
            device.run(CORES, "declare-current", "--yes")
            device.start(CORES).settle()
            yield device
        finally:
            device.stop()
            shutil.rmtree(device.folder)

    @contextmanager
    def meeting(self, dialer: Device, listener: Device, is_weak: bool = False) -> Iterator[float]:
        """It is cut after 3 s. Yields the time at which the link came up."""
        with subprocess.Popen([self.lab, "link", listener.address, *["--weak"] * is_weak], stdout=subprocess.PIPE) as lab:
            assert lab.stdout
            call = dialer.dial(json.loads(lab.stdout.readline())[0])
            yield json.loads(lab.stdout.readline())["up"]
            call.answer()
            call.close()


def unless_refused(device: Device, question: str) -> Any:
    try:
        return device.ask(question)
    except Failure:
        return None


def teams_answered(scene: Scene, listens: bool, peers: list[str] = AHEAD, teams: int = TEAMS, is_weak: bool = False) -> str:
    """The teams for which it allows a member and denies a removed one, after each meeting."""
    with ExitStack() as running:
        behind, *ahead = (running.enter_context(scene.device(name, teams)) for name in [BEHIND, *peers])
        ahead[0].meet(ahead[1])
        cases = {}
        for team in map(team_name, range(teams)):
            old, new = (device.ask(f"team?team={team}")["roster"] for device in (behind, ahead[0]))
            removed = sorted(set(old["members"]) - set(new["members"]))[:1]
            member = next(key for key in new["members"] if ahead[0].ask(f"allowed?team={team}&key={key}")["answer"] == "allowed")
            cases[team] = new["version"], {member: "allowed", **dict.fromkeys(removed, "denied")}

        def is_answered(team: str) -> bool:
            version, expected = cases[team]
            roster = unless_refused(behind, f"roster?team={team}")
            require(not roster or roster["roster"]["version"] == version, f"a wrong roster for {team}")
            answers = {key: unless_refused(behind, f"allowed?team={team}&key={key}") for key in expected}
            require(all(not it or it["answer"] == expected[key] for key, it in answers.items()), f"a wrong answer for {team}")
            return bool(roster) and all(answers.values())

        counts = []
        for _, peer in zip(range(12 if is_weak else 8), cycle(ahead), strict=False):
            with scene.meeting(*((peer, behind) if listens else (behind, peer)), is_weak):
                pass
            counts.append(sum(map(is_answered, cases)))
            if counts[-1] == teams:
                break
        return " ".join(map(str, counts))


def removal_seconds(scene: Scene, listens: bool, members: int = 0) -> str:
    """Until a gate holds the carrier's latest removal. It holds neither the week nor the list that the removal shortens."""
    team, seconds = team_name(FAR_TEAM), []
    with scene.device(FAR_ADMIN) as admin, scene.device(AHEAD[0]) as carrier:
        listed = admin.ask(f"team?team={team}")["roster"]["members"]
        listed += [random.randbytes(32).hex() for _ in range(members - len(listed))]
        for _ in range(5):
            for keys in (listed, listed[1:]):
                id = admin.ask("rosters", {"team": team, "members": sorted(keys), "even_if_stale": True})["id"]
                carrier.add([admin.ask(f"facts/{id}")["bytes"]])
            with scene.device(BEHIND) as gate, scene.meeting(*((carrier, gate) if listens else (gate, carrier))) as up:
                while not (is_held := unless_refused(gate, f"facts/{id}")) and time.time() < up + 3.2:
                    time.sleep(0.005)
                seconds.append(f"{time.time() - up:.2f}" if is_held else "never")
    return " ".join(seconds)


CASES: dict[str, Callable[..., str]] = {
    "week": teams_answered,
    "new-devices": partial(teams_answered, peers=FURTHER_AHEAD),
    "more-teams": partial(teams_answered, teams=MORE_TEAMS),
    "weak": partial(teams_answered, is_weak=True),
    "removal": removal_seconds,
    "long-removal": partial(removal_seconds, members=1000),
}
ROWS = {f"{name}-{role}": partial(case, listens=role == "listens") for name, case in CASES.items() for role in ("dials", "listens")}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["lay-out", "measure"])
    for name in ("programs", "work", "--lab"):
        parser.add_argument(name, type=lambda path: Path(path).resolve())
    parser.add_argument("--facts", type=int, default=FULL_WORLD)
    parser.add_argument("--backlog", type=int, default=WEEK)
    parser.add_argument("--teams", type=int, nargs="+", choices=[TEAMS, MORE_TEAMS], default=[TEAMS, MORE_TEAMS])
    parser.add_argument("--only", nargs="+", choices=list(ROWS), default=list(ROWS), metavar="ROW", help=" ".join(ROWS))
    given = parser.parse_args()
    with ProcessPoolExecutor(len(ROWS)) as pool:
        if given.step == "lay-out":
            list(pool.map(partial(lay_out, given.programs, given.work, given.facts, given.backlog), given.teams))
            return 0
        lab = given.lab or given.programs / "meetsync-lab"
        runs = {row: pool.submit(ROWS[row], Scene(given.programs, lab, given.work, row)) for row in given.only}
        for row, run in runs.items():
            print(f"{row}: {f'FAILED {run.exception()!r}' if run.exception() else run.result()}", flush=True)
        return int(any(run.exception() for run in runs.values()))


if __name__ == "__main__":
    sys.exit(main())
