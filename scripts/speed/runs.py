"""The raw data of bench/results/runs.jsonl, and which of its runs the page shows."""

import json
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

from figures import BASELINE, Figure, judged
from stage import FULL_WORLD


@dataclass
class Series:
    """The runs of one figure, for one commit on one machine."""

    commit: str
    machine: str
    values: list[Any]
    # How many of them failed a check.
    failed: int

    @property
    def judged(self) -> list[float]:
        return sorted(map(judged, self.values))

    @property
    def median(self) -> float:
        return median(self.judged)

    def misses(self, figure: Figure) -> bool:
        return bool(self.failed) or any(map(figure.is_missed_by, self.judged))


class Runs:
    def __init__(self, file: Path, commit: str) -> None:
        self.commit, self.records = commit, [json.loads(line) for line in file.read_text().splitlines()]
        for record in self.records:
            if record["commit"] not in (commit, BASELINE) or record["facts"] != FULL_WORLD:
                raise SystemExit(f"{file} has a run of {record['commit']} with {record['facts']} facts, which is not for this page")

    def series(self, name: str, commit: str, machine: str | None = None) -> Series | None:
        """On that machine if it has any, and otherwise on the last that does."""
        having = [record for record in self.records if record["commit"] == commit and name in record["figures"]]
        if not having:
            return None
        machines = [record["machine"] for record in having]
        chosen = machine if machine and machine in machines else machines[-1]
        shown = [record for record in having if record["machine"] == chosen]
        return Series(commit, chosen, [each["figures"][name] for each in shown], sum(bool(each["failure"]) for each in shown))

    def pair(self, name: str) -> tuple[Series | None, Series | None]:
        """This commit's, and the baseline's."""
        new = self.series(name, self.commit)
        return new, self.series(name, BASELINE, new.machine if new else None)
