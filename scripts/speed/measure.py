"""Runs groups of measurements, and records each as a line of JSON."""

import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

import calls
import costs
import meetings
import revocations
import size
from figures import BY_NAME, judged
from stage import COMPARE, HOME, SMALL_WORLD, Rows, Stage, Subject, phone

# The cores that it wants, and what measures it.
Group = tuple[int, Callable[[Stage], Rows]]
Record = dict[str, Any]

# A round's groups run side by side, and start in this order. They share a disk, so those that write gigabytes are kept
# from those that time single commits on a quiet device.
ROUNDS: dict[str, dict[str, Group]] = {
    "links": {
        "meetings": (8, partial(revocations.play, name="meetings")),
        "flash": (8, partial(revocations.play, name="meetings", fsync_ms=10)),
        "weak": (6, partial(revocations.play, name="meetings-weak")),
        "worst": (1, revocations.worst_flood),
    },
    "everyday": {
        "week": (6, costs.week),
        "disk": (6, costs.disk_and_status),
        "start": (6, costs.start),
        "questions": (2, costs.questions),
        "calls": (6, calls.calls),
        "small-calls": (6, calls.in_a_small_store),
        "size": (6, size.everyday_work),
    },
    "crowds": {
        "crowd": (16, revocations.crowd),
        "negentropy": (8, costs.negentropy),
        "restart": (6, revocations.after_a_start),
    },
    "loaded": {
        "floods": (10, partial(revocations.play, name="floods")),
        "harder": (10, partial(revocations.play, name="harder-floods")),
        "behind": (4, partial(revocations.play, name="week-behind")),
        "merge": (6, revocations.during_a_merge),
    },
    "whole": {
        "bundle": (4, costs.bundle),
        "compact": (4, costs.compact),
        "compact-cut": (4, costs.compact_cut),
        "empty": (6, costs.empty),
        "provision": (4, costs.provision),
        "audit": (4, costs.audit),
    },
    "counts": {"partial": (4, costs.partial), "radio": (16, costs.radio)},
}


def make_worlds(stage: Stage) -> Rows:
    for facts in {stage.facts, SMALL_WORLD}:
        stage.facts, header = facts, {"scenario": "world", "nodes": [phone(0)]}
        stage.lab("run", stage.scenario(stage.out, [header, {"do": "wait", "seconds": 0}]), "--out", stage.out)
    yield from ()


def as_json(value: Any) -> Any:
    if isinstance(value, COMPARE["Spread"]):
        return dict(zip(["median", "slowest", "samples", "missed"], map(as_json, value.columns().values()), strict=True))
    return float(f"{value:.4g}") if isinstance(value, float) else value


def stolen_s(cores: list[int]) -> float:
    """How long a virtual machine's host has kept these cores waiting, which shows in the slowest meetings."""
    times = {words[0]: words for words in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(times[f"cpu{core}"][8]) for core in cores) / os.sysconf("SC_CLK_TCK")


def run_group(subject: Subject, name: str, group: Group, cores: list[int], parent: Connection) -> None:
    """In a process of its own. A group that fails keeps what it had measured."""
    os.sched_setaffinity(0, cores)
    kept = subject.checkout / "target/compare"
    cache, out = Path(os.environ.get("MEETSYNC_LAB_CACHE", kept / "cache")).resolve(), kept / "speed" / name
    (cache / "worlds").mkdir(parents=True, exist_ok=True)
    shutil.rmtree(out, ignore_errors=True)
    figures, failure, began, stolen = {}, None, time.monotonic(), stolen_s(cores)
    with ExitStack() as cleanup:
        work = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="speed-", dir=cache)))
        (work / "worlds").symlink_to(cache / "worlds")
        try:
            for figure, value in group[1](Stage(**vars(subject), work=work, out=out, cores=cores, cleanup=cleanup)):
                figures[figure] = as_json(value)
        except Exception as error:
            traceback.print_exc()
            failure = f"{type(error).__name__}: {error}"
    used = {"cores": len(cores), "seconds": round(time.monotonic() - began), "stolen_s": round(stolen_s(cores) - stolen, 1)}
    parent.send({"group": name, **used, "failure": failure, "figures": figures})


def side_by_side(subject: Subject, groups: dict[str, Group]) -> Iterator[Record]:
    """Each on cores of its own, as far as there are enough."""
    free, waiting = sorted(os.sched_getaffinity(0)), list(groups)
    wanted = {name: min(cores, len(free)) for name, (cores, _) in groups.items()}
    running: dict[Any, list[int]] = {}
    while waiting or running:
        if name := next((name for name in waiting if wanted[name] <= len(free)), None):
            waiting.remove(name)
            cores, free = free[: wanted[name]], free[wanted[name] :]
            ours, theirs = multiprocessing.Pipe(duplex=False)
            arguments = (subject, name, groups[name], cores, theirs)
            multiprocessing.get_context("fork").Process(target=run_group, args=arguments, daemon=True).start()
            theirs.close()
            running[ours] = cores
        else:
            ended: Any = wait(list(running))[0]
            free = sorted(free + running.pop(ended))
            yield ended.recv()
    for process in multiprocessing.active_children():
        process.join()


def prepare(checkout: Path, facts: int) -> bool:
    packages = ["-p", "meetsync-cli", "-p", "meetsync-lab", "--features", "meetsync-lab/rivals"]
    # The simulator apart, so that its features stay out of the program that is measured.
    for chosen in (packages, ["-p", "meetsync-sim"]):
        subprocess.run(["cargo", "build", "--release", "--target-dir", "target", *chosen], cwd=checkout, check=True)
    subprocess.run(["scripts/bindings", "--release"], cwd=checkout, env=os.environ | {"CARGO_TARGET_DIR": "target"}, check=True)
    (record,) = side_by_side(Subject(checkout, facts), {"worlds": (sys.maxsize, make_worlds)})
    return not record["failure"]


def tell(record: Record) -> None:
    print(f"{record['group']}, {record['seconds']} s on {record['cores']} cores")
    for name, value in record["figures"].items():
        figure, verdict = BY_NAME.get(name), ""
        if figure and figure.target:
            verdict = f" [{figure.target}]" + " MISS" * figure.is_missed_by(judged(value))
        print(f"  {name}: {json.dumps(value)}{verdict}")
    if record["failure"]:
        print(f"  FAILED: {record['failure']}")
    sys.stdout.flush()


def measure(subject: Subject, only: list[str], labels: Record, file: Path | None) -> bool:
    """Returns whether every answer was right. A run that is stopped keeps the groups that have ended."""
    has_passed = True
    for round_name, groups in ROUNDS.items():
        chosen = {name: group for name, group in groups.items() if {name, round_name} & set(only)}
        for record in side_by_side(subject, chosen):
            tell(record)
            has_passed &= not record["failure"]
            keep(file, labels | {"facts": subject.facts, "seed": subject.seed} | record)
    return has_passed


def keep(file: Path | None, record: Record) -> None:
    if file:
        with file.open("a") as lines:
            print(json.dumps(record), file=lines)


def measure_meetings(setting: meetings.Setting, facts: int, only: list[str], labels: Record, file: Path | None) -> bool:
    """Returns whether every answer was right. With no row to measure it only makes the worlds."""
    rounds = setting.rounds(only) if only else [{"worlds": (sys.maxsize, setting.make_worlds)}]
    records, began = [], time.monotonic()
    for groups in rounds:
        for record in side_by_side(Subject(HOME, facts, setting.seed), groups):
            tell(record)
            keep(file, labels | {"facts": facts, "seed": setting.seed} | record)
            records.append(record)
    if only:
        print("\n" + meetings.summary(setting, records, time.monotonic() - began))
    return not any(record["failure"] for record in records)
