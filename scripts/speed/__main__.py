"""Measures a checkout of meetsync, back to 0.1.0, against the targets for speed. Linux only. See docs/costs.md.

    python3 scripts/speed prepare CHECKOUT        build it and its worlds
    python3 scripts/speed revocations CHECKOUT    how soon a revocation is in force
    python3 scripts/speed costs CHECKOUT          backlogs, meetings, starts, questions, and jobs on a whole store

Groups of rows run side by side, each on cores of its own, as far as there are enough. A wrong answer gives exit code 1,
and a missed target does not. Worlds are kept in the checkout's target/compare/cache, or where MEETSYNC_LAB_CACHE says.
"""

import argparse
import multiprocessing
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

import costs
import revocations
from stage import COMPARE, SMALL_WORLD, Rows, Stage, phone

# The cores that it wants, and what measures it.
Group = tuple[int, Callable[[Stage], Rows]]


def scenario(name: str, target: float, fsync_ms: int = 0) -> Callable[[Stage], Rows]:
    return partial(revocations.play, name=name, target=target, fsync_ms=fsync_ms)


def make_worlds(stage: Stage) -> Rows:
    for facts in {stage.facts, SMALL_WORLD}:
        stage.facts, header = facts, {"scenario": "world", "seed": 1, "nodes": [phone(0)]}
        stage.lab("run", stage.scenario(stage.out, [header, {"do": "wait", "seconds": 0}]), "--out", stage.out)
        yield "a world of", facts, None


# Groups start in this order. Floods write much, which would delay the commits that others time, so they come late.
TABLES: dict[str, dict[str, Group]] = {
    "prepare": {"worlds": (sys.maxsize, make_worlds)},
    "revocations": {
        "meetings": (8, scenario("meetings", 0.8)),
        "flash": (8, scenario("meetings", 1.1, fsync_ms=10)),
        "weak": (6, scenario("meetings-weak", 0.9)),
        "many": (4, revocations.many),
        "start": (6, revocations.after_a_start),
        "merge": (6, revocations.during_a_merge),
        "backlog": (6, revocations.during_a_backlog),
        "crowd": (16, revocations.crowd),
        "behind": (4, scenario("week-behind", 0.8)),
        "floods": (10, scenario("floods", 4)),
        "harder": (10, scenario("harder-floods", 4)),
        "worst": (1, revocations.worst_flood),
    },
    "costs": {
        "bundle": (4, costs.bundle),
        "compact": (4, costs.compact),
        "compact-cut": (4, costs.compact_cut),
        "empty": (6, costs.empty),
        "provision": (4, costs.provision),
        "audit": (4, costs.audit),
        "week": (6, costs.week),
        "meetings": (6, costs.meetings),
        "start": (6, costs.start),
        "questions": (2, costs.questions),
        "depot": (12, costs.depot),
    },
}
# Halves of a table that are best run apart: one writes gigabytes, and the other times single commits.
SETS = {
    "quiet": ["meetings", "flash", "weak", "many", "start", "crowd", "worst"],
    "loaded": ["floods", "harder", "behind", "merge", "backlog"],
    "whole": ["bundle", "compact", "compact-cut", "empty", "provision", "audit"],
    "everyday": ["week", "meetings", "start", "questions", "depot"],
}
LEGENDS = {"revocations": "Round trips until in force, median/slowest 1%. "}


def row(name: str, figure: Any, target: float | None) -> str:
    judged = figure.columns()["slowest 1%"] if isinstance(figure, COMPARE["Spread"]) else figure
    text = f"{name}: {COMPARE['show'](round(figure) if isinstance(figure, float) and figure >= 100 else figure)}"
    if target is None:
        return text
    is_met = judged is not None and (judged >= target if name.endswith("a second") else judged <= target)
    return f"{text} [{target}]{'' if is_met else ' MISS'}"


def measure(given: argparse.Namespace, name: str, cores: list[int], parent: Connection) -> None:
    """In a process of its own. Sends the group's lines, and whether it ran to its end with every answer right."""
    os.sched_setaffinity(0, cores)
    kept = given.checkout / "target/compare"
    cache, out = Path(os.environ.get("MEETSYNC_LAB_CACHE", kept / "cache")).resolve(), kept / given.table / name
    (cache / "worlds").mkdir(parents=True, exist_ok=True)
    shutil.rmtree(out, ignore_errors=True)
    lines, has_passed, began = [], True, time.monotonic()
    with ExitStack() as cleanup:
        work = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="speed-", dir=cache)))
        (work / "worlds").symlink_to(cache / "worlds")
        try:
            for each in TABLES[given.table][name][1](Stage(given.checkout, given.facts, work, out, cores, cleanup)):
                lines.append(row(*each))
                # At once, so that a run which is stopped keeps what it has measured.
                print(f"{name}> {lines[-1]}", file=sys.stderr)
        except Exception as error:
            traceback.print_exc()
            lines.append(f"{name} FAILED: {error}"[:110])
            has_passed = False
    print(f"{name} took {time.monotonic() - began:.0f} s on {len(cores)} cores", file=sys.stderr)
    parent.send((lines, has_passed))


def side_by_side(given: argparse.Namespace, names: list[str]) -> dict[str, tuple[list[str], bool]]:
    free, waiting, done = sorted(os.sched_getaffinity(0)), list(names), {}
    wanted = {name: min(TABLES[given.table][name][0], len(free)) for name in names}
    running: dict[Any, tuple[str, list[int]]] = {}
    while waiting or running:
        if name := next((name for name in waiting if wanted[name] <= len(free)), None):
            waiting.remove(name)
            cores, free = free[: wanted[name]], free[wanted[name] :]
            ours, theirs = multiprocessing.Pipe(duplex=False)
            multiprocessing.get_context("fork").Process(target=measure, args=(given, name, cores, theirs), daemon=True).start()
            theirs.close()
            running[ours] = name, cores
        else:
            ended: Any = wait(list(running))[0]
            name, cores = running.pop(ended)
            done[name], free = ended.recv(), sorted(free + cores)
    for process in multiprocessing.active_children():
        process.join()
    return done


def main() -> None:
    listed = [f"{name}: {' '.join(groups)}" for name, groups in [*TABLES.items(), *SETS.items()] if name != "prepare"]
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="\n  ".join(["groups:", *listed]), formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("table", choices=TABLES)
    parser.add_argument("checkout", type=lambda path: Path(path).resolve())
    parser.add_argument("--only", nargs="+", metavar="GROUP", help=f"groups, or the sets {', '.join(SETS)}")
    parser.add_argument("--facts", type=int, default=3_000_000, metavar="N", help="the targets are for the default, 3000000")
    given, began = parser.parse_args(), time.monotonic()
    groups = TABLES[given.table]
    names = list(dict.fromkeys(name for word in given.only or groups for name in SETS.get(word, [word])))
    if not set(names) <= set(groups):
        parser.error(f"the groups of {given.table} are: {' '.join(groups)}")
    if given.facts < SMALL_WORLD:
        parser.error(f"--facts must be at least {SMALL_WORLD}")
    if given.table == "prepare":
        packages = ["-p", "meetsync-cli", "-p", "meetsync-lab"]
        # The simulator apart, so that its features stay out of the program that is measured.
        for chosen in (packages, ["-p", "meetsync-sim"]):
            subprocess.run(["cargo", "build", "--release", "--target-dir", "target", *chosen], cwd=given.checkout, check=True)
    elif not (given.checkout / "target/release/meetsync-lab").exists():
        parser.error(f"{given.checkout} is not built; run `prepare` on it first")
    # A crowd takes many descriptors, and a group that is told to stop must still stop its devices.
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    done = side_by_side(given, names)
    print(*(line for name in groups if name in done for line in done[name][0]), sep="\n")
    where = f"{given.checkout.name}, {given.facts} facts, {len(os.sched_getaffinity(0))} cores"
    print(f"{LEGENDS.get(given.table, '')}[target]. {where}, {time.monotonic() - began:.0f} s")
    sys.exit(0 if all(has_passed for _, has_passed in done.values()) else 1)


if __name__ == "__main__":
    main()
