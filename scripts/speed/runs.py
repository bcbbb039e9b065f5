"""The raw data of bench/results/runs.jsonl, and which of its runs the page shows."""

import json
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

from figures import BASELINE, FIRST, Figure, judged
from stage import FULL_WORLD


@dataclass
class Series:
    """The runs of one figure, for one commit on one machine."""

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
    def __init__(self, file: Path, current: list[str], release: list[str]) -> None:
        """The lists have the commits that stand for the current code, and for the latest release."""
        self.current, self.release = current, release
        self.records = [json.loads(line) for line in file.read_text().splitlines()]
        for record in self.records:
            if record["commit"] not in (*current, *release, BASELINE, FIRST) or record["facts"] != FULL_WORLD:
                raise SystemExit(f"{file} has a run of {record['commit']} with {record['facts']} facts, which is not for this page")

    def series(self, name: str, commits: list[str], variant: str | None = None) -> Series | None:
        """On the last machine that has any."""
        chosen = [record for record in self.records if record["commit"] in commits and record.get("variant") == variant]
        having = [record for record in chosen if name in record["figures"]]
        if not having:
            return None
        shown = [record for record in having if record["machine"] == having[-1]["machine"]]
        return Series(shown[0]["machine"], [each["figures"][name] for each in shown], sum(bool(each["failure"]) for each in shown))

    def pair(self, name: str) -> tuple[Series | None, Series | None]:
        """The release's, and the baseline's."""
        return self.series(name, self.release), self.series(name, [BASELINE])

    def versions(self, name: str) -> tuple[Series | None, Series | None, Series | None]:
        """The current code's, and then those."""
        return self.series(name, self.current), *self.pair(name)
