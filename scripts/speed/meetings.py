"""Meetings on the standard link between any two programs. This checkout's lab measures each row, and checks its answers."""

import json
import math
import os
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

from figures import BY_NAME, judged, show
from stage import Rows, Stage


@dataclass(frozen=True)
class Row:
    # What the lab calls it.
    name: str
    cores: int
    # The lab's --meetings and --pairs: in full, and in the quick form.
    full: tuple[int, int]
    quick: tuple[int, int]
    # For each figure that is published, the lab's name and ours. For a spread of round trips, the lab's is what its
    # names begin with. Without this, the row has one spread, under its own name.
    figures: dict[str, str] | None = None
    fsync_ms: int = 0
    # A line for the devices' config.toml.
    setting: str | None = None
    facts: int | None = None
    # Further options of the lab.
    options: tuple[str, ...] = ()


def cost(row: str) -> dict[str, str]:
    return {"CPU ms": f"{row}.cpu-ms", "syncs": f"{row}.syncs"}


LATE = {"": "late", "weak link: ": "late-weak", "CPU ms of a side": "late.cpu-ms"}
LATE_RECENT = {"in the first flight, %": "late-recent.percent"}
BAD_DAY = {"seconds until all have the revocations": "bad-day.s", "slowest 1% of the API, ms": "bad-day.api-ms"}

# A round's rows run side by side, each on cores of its own. They share a disk, so the first round has only light ones.
ROUNDS = [
    {
        "few-keys": Row("few-keys", 6, (300, 3), (100, 2)),
        "few-keys-flash": Row("few-keys", 6, (300, 6), (60, 2), fsync_ms=10),
        "keys-25": Row("keys-25", 8, (300, 4), (60, 2)),
        "cost-150": Row("cost-150", 4, (40, 1), (24, 1), cost("cost-150")),
        "cost-30": Row("cost-30", 4, (60, 1), (40, 1), cost("cost-30")),
        "cost-revocation": Row("cost-revocation", 2, (60, 1), (40, 1), cost("cost-revocation")),
        "idle": Row("idle", 2, (100, 1), (60, 1), cost("idle")),
    },
    {
        "thieves": Row("thieves", 16, (300, 6), (45, 3)),
        "keys-25-thieves": Row("keys-25-thieves", 16, (300, 6), (45, 3)),
    },
    {
        "keys-200-thieves": Row("keys-200-thieves", 16, (300, 8), (15, 3)),
        "keys-200": Row("keys-200", 16, (300, 8), (14, 2)),
    },
    {
        "late": Row("late", 16, (192, 16), (24, 2), LATE, fsync_ms=2),
        "late-recent": Row("late", 16, (96, 16), (24, 2), LATE_RECENT, fsync_ms=2, options=("--oldest", "24")),
    },
    {
        "busy": Row("busy", 12, (300, 3), (50, 1)),
        "depot": Row("depot", 12, (10, 100), (4, 60), {"meetings a second": "depot.rate"}),
        "airtime": Row("airtime", 8, (16, 1), (8, 1), {"thief's share, %": "airtime.percent"}),
    },
    # Only on request.
    {
        "keys-10-thieves": Row("keys-10-thieves", 8, (300, 5), (30, 3)),
        "thieves-inside": Row("thieves-inside", 8, (300, 5), (30, 3)),
        "keys-25-long-flight": Row("keys-25", 8, (300, 4), (60, 2), setting="long_first_flight = true"),
        "keys-200-long-flight": Row("keys-200", 6, (300, 4), (40, 2), setting="long_first_flight = true"),
    },
    {"bad-day": Row("bad-day", 32, (1, 500), (1, 150), BAD_DAY, facts=100_000)},
]
ROWS = {name: row for rows in ROUNDS for name, row in rows.items()}
SPREAD = ["median", "slowest", "samples", "missed"]
USUAL = [name for rows in ROUNDS[:-2] for name in rows]
# The figures of the lab that the summary shows beside those with a target.
BESIDE = {
    "median": "median {}",
    "worst": "worst {}",
    "samples": "of {}",
    "slowest in the feed": "{} in the feed",
    "median CPU ms": "median {} ms",
    "median syncs": "{} syncs",
    "own cores in use, %": "cores {}% full",
    "CPU ms a meeting": "{} ms each",
    "core in use, %": "core {}% full",
    "cut while lacking a revocation": "{} cut too soon",
    "seconds with a kill at the peak": "{} s with a kill",
    "honest facts delivered, % of a quiet fleet's": "honest facts {}%",
}
# These are shown unless they are 0.
TROUBLE = {"missed": "{} MISSED", "members refused, %": "{}% members refused", "unknown keys refused, %": "{}% unknown refused"}


@dataclass(frozen=True)
class Setting:
    lab: Path
    dialer: Path
    listener: Path
    seed: int
    is_quick: bool = False
    meetings: int | None = None

    def bench(self, stage: Stage, *arguments: object) -> dict[str, float | None]:
        more = ["--listener", self.listener] if self.listener != self.dialer else []
        table = stage.bench("meetings", *arguments, *more, lab=self.lab, program=self.dialer)
        return {name: row["value"] for name, row in table.items()}

    def make_worlds(self, stage: Stage) -> Rows:
        yield from self.bench(stage, "worlds").items()

    def measure(self, stage: Stage, name: str) -> Rows:
        row = ROWS[name]
        meetings, pairs = row.quick if self.is_quick else row.full
        if row.name == "busy":
            # Each pair's busy device has two cores to itself.
            pairs = max(1, min(pairs, len(stage.cores) // 4))
        flash = ["--fsync-ms", row.fsync_ms] if row.fsync_ms else []
        more = [*flash, *row.options, *(["--setting", row.setting] if row.setting else [])]
        stage = replace(stage, facts=row.facts or stage.facts)
        figures = self.bench(stage, row.name, "--meetings", self.meetings or meetings, "--pairs", pairs, *more)
        for theirs, ours in (row.figures or {"": name}).items():
            yield ours, figures[theirs] if theirs in figures else {key: figures[theirs + key] for key in SPREAD}
        yield f"{name}.all", figures

    def rounds(self, only: list[str]) -> list[dict[str, Any]]:
        """A row that runs alone has all the cores that `taskset` allows."""
        alone = len(os.sched_getaffinity(0)) if len(only) == 1 else 0
        groups = {name: (alone or ROWS[name].cores, partial(self.measure, name=name)) for name in only}
        return [{name: groups[name] for name in rows if name in groups} for rows in ROUNDS]


def summary_line(record: dict[str, Any]) -> str:
    name, figures = record["group"], dict(record["figures"])
    if record["failure"]:
        return f"{name}: FAILED: {record['failure'][:200]}"
    every, verdicts = figures.pop(f"{name}.all"), []
    for ours, value in figures.items():
        figure = BY_NAME.get(ours)
        target = f" [{figure.target:g}]" + " MISS" * figure.is_missed_by(judged(value)) if figure and figure.target else ""
        verdicts.append(show(judged(value)) + target)
    shown = [text.format(show(judged(every[key]))) for key, text in BESIDE.items() if key in every]
    shown += [text.format(show(every[key])) for key, text in TROUBLE.items() if every.get(key)]
    return f"{name}: {'; '.join(verdicts)} ({', '.join(shown)}) {record['seconds']}s"


def summary(setting: Setting, records: list[dict[str, Any]], seconds: float) -> str:
    """Under 2,000 characters."""
    lines = [f"seed {setting.seed}, {math.ceil(seconds)} s. Round trips of the slowest 1%, or CPU ms; syncs. [target]"]
    lines += map(summary_line, sorted(records, key=lambda record: list(ROWS).index(record["group"])))
    failed = [record["group"] for record in records if record["failure"]]
    return "\n".join([*lines, f"FAILED: {json.dumps(failed)}" if failed else "Every answer was right."])
