"""Writes bench/results/README.md: the words of page.template, and tables of the data in bench/results/."""

import json
import re
import tomllib
from collections.abc import Iterable, Iterator
from itertools import product
from pathlib import Path
from statistics import median
from string import Template
from typing import Any

import plots
from figures import (
    AGES,
    BACKLOGS,
    BY_NAME,
    CALLS,
    CURRENT_NAME,
    DEVICE,
    DIFFERENCES,
    FIRST,
    JOBS,
    LATE,
    MEETINGS,
    MEMORY,
    OLD_NAME,
    RELEASE_NAME,
    REVOCATIONS,
    SCENARIOS,
    UNITS,
    WAYS,
    Figure,
    judged,
    show,
)
from runs import Runs, Series
from stage import HOME

RESULTS = HOME / "bench/results"


def table(head: list[str], rows: Iterable[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [head, ["---"] * len(head), *rows])


def bold(text: str, is_bold: object) -> str:
    return f"**{text}**" if is_bold else text


def cell(series: Series | None) -> str:
    if not series:
        return ""
    least, most = show(series.judged[0]), show(series.judged[-1])
    spread = f" ({least} to {most})" if least != most else ""
    return show(series.median) + spread + (f", [{series.failed} failed](#how-it-was-measured)" if series.failed else "")


def usual(series: Series | None) -> str:
    spreads = [value for value in series.values if isinstance(value, dict)] if series else []
    return show(median(judged(spread["median"]) for spread in spreads)) if spreads else ""


def filled_columns(head: list[str], rows: list[list[str]]) -> str:
    kept = [column for column in range(len(head)) if any(row[column] for row in rows)]
    return table([head[column] for column in kept], ([row[column] for column in kept] for row in rows)) if rows else "**Not measured.**"


def figure_table(runs: Runs, figures: list[Figure], unit: str = "") -> str:
    """Rows that were not measured are left to `not_measured`."""
    rows = []
    for figure in figures:
        current, release, old = runs.versions(figure.name)
        if not release:
            continue
        first = runs.series(figure.name, [FIRST])
        where = dict.fromkeys(f"{len(series.values)} on {series.machine}" for series in (current, release, old, first) if series)
        bounds = ["" if bound is None else f"{bound:,g}" for bound in (figure.limit, figure.target)]
        judged_cells = [bold(cell(series), series and series.misses(figure)) for series in (current, release)]
        rows.append([figure.words, *judged_cells, cell(old), cell(first), usual(current or release), *bounds, "; ".join(where)])
    head = [unit, CURRENT_NAME, RELEASE_NAME, OLD_NAME, "first version", "median meeting", "limit", "target", "runs"]
    return filled_columns(head, rows)


def variants(runs: Runs, names: list[str]) -> str:
    """A column for each variant, as `--variant` has named it in the records."""
    figures = [*REVOCATIONS, *BACKLOGS, *MEMORY]
    words = [figure.words + ", MiB" * (figure in MEMORY) for figure in figures]
    rows = [[cell(runs.series(figure.name, runs.release, name)) for name in names] for figure in figures]
    return filled_columns(["", *names], [[label, *row] for label, row in zip(words, rows, strict=True) if any(row)])


def small_store(runs: Runs) -> str:
    rows = [[figure.words, *map(cell, runs.pair(f"small-{figure.name}"))] for figure in CALLS]
    return filled_columns(["with 100,000 facts", RELEASE_NAME, OLD_NAME], [row for row in rows if row[1]])


def score(runs: Runs, commits: list[str]) -> str:
    verdicts = [series.misses(figure) for name, figure in BY_NAME.items() if figure.target and (series := runs.series(name, commits))]
    return f"{verdicts.count(False)} of the {len(verdicts)}"


def not_measured(runs: Runs) -> str:
    return "\n".join(f"  - {figure.words}" for name, figure in BY_NAME.items() if not runs.pair(name)[0])


def failures(runs: Runs) -> str:
    failed = [record for record in runs.records if record["failure"]]
    lines = ["- **`{group}` failed** at `{commit}`, on {machine}: {failure}".format_map(record) for record in failed]
    return "\n".join(lines) or "Every run passed those checks."


def negentropy(runs: Runs) -> str:
    medians = {}
    for way, age, facts in product(WAYS, AGES, DIFFERENCES):
        if not (series := runs.pair(f"{way}.{facts}-{age}")[0]):
            return "**Not measured.**"
        medians[way, age, facts] = [float(median(each)) for each in zip(*series.values, strict=True)]
        where = f"Runs: {len(series.values)} on {series.machine}."
    plots.against_negentropy({case: figures[0] for case, figures in medians.items()}, RESULTS / "negentropy.svg")
    rows = [
        [f"{facts:,} {age}", *("; ".join(show(medians[way, age, facts][unit]) for way in WAYS) for unit in range(len(UNITS)))]
        for age, facts in product(AGES, DIFFERENCES)
    ]
    return f"![Seconds to sync, against negentropy](negentropy.svg)\n\n{table(['; '.join(WAYS), *UNITS], rows)}\n\n{where}"


def played(report: Any, summary: str) -> Iterator[str]:
    """The lab's own verdicts, so that its targets are not stated twice."""
    broken, trips = len(report["violations"]), report["revoked_round_trips"]
    yield "Devices: {nodes:,}. Machines: {machines:,}. Meetings: {meetings:,}.".format_map(report)
    yield bold(f"Violations of a promise: {broken:,}, with {report['answers_checked']:,} answers checked.", broken)
    yield f"Round trips for the median revocation: {show(judged(trips['p50']))}."
    for verdict, words in re.findall(r"^(met|MISSED): +(.*)", summary, re.MULTILINE):
        yield bold(words, verdict == "MISSED")


def forecast(summary: str) -> Iterator[str]:
    for whom, lines in re.findall(r"^hours for a revocation to reach (.*):\n((?:  .*\n)+)", summary, re.MULTILINE):
        hours = ", ".join(f"{share} in {time}" for share, time in re.findall(r"(\S+): p50 ([^,]+),", lines))
        yield f"Hours for the median revocation to reach {whom}: {hours}."


def fleet(folder: Path) -> str:
    """It has about.toml (title, commit, note), what the lab printed as summary.txt, and of a real run its report.json."""
    about, summary = tomllib.loads((folder / "about.toml").read_text()), (folder / "summary.txt").read_text()
    report, path = folder / "report.json", folder.relative_to(RESULTS)
    lines = played(json.loads(report.read_text()), summary) if report.exists() else forecast(summary)
    parts = [f"### {about['title']}", f"{about['note']} It ran `{about['commit']}`. [All its figures and plots]({path})."]
    parts.append("\n".join(f"- {line}" for line in lines))
    if "plot" in about:
        parts.append(f"![{about['title']}]({path}/{about['plot']})")
    return "\n\n".join(parts)


def write() -> None:
    about = tomllib.loads((RESULTS / "page.toml").read_text())
    runs = Runs(RESULTS / "runs.jsonl", about["current"], about["release"])
    plots.against_targets(runs, [*REVOCATIONS, *LATE], RESULTS / "revocations.svg")
    plots.against_targets(runs, [*MEETINGS, *BACKLOGS, *CALLS, *DEVICE, *JOBS], RESULTS / "costs.svg")
    text = Template(Path(__file__).with_name("page.template").read_text()).substitute(
        current_score=score(runs, runs.current),
        release_score=score(runs, runs.release),
        late=figure_table(runs, LATE),
        revocations=figure_table(runs, REVOCATIONS, "round trips"),
        mixed=variants(runs, ["0.3.0 dials 0.2.0", "0.2.0 dials 0.3.0"]),
        scenarios=figure_table(runs, SCENARIOS),
        backlogs=figure_table(runs, BACKLOGS),
        switches=variants(runs, ["default settings", "with `ample_memory`"]),
        calls=figure_table(runs, CALLS, "with 3 million facts"),
        small_store=small_store(runs),
        not_measured=not_measured(runs),
        meetings=figure_table(runs, MEETINGS),
        device=figure_table(runs, DEVICE),
        jobs=figure_table(runs, JOBS),
        memory=figure_table(runs, MEMORY, "MiB"),
        negentropy=negentropy(runs),
        fleets="\n\n".join(fleet(RESULTS / "fleet" / name) for name in about["fleets"]),
        machines=table(["machine", "what it is"], ([name, words] for name, words in about["machines"].items())),
        failures=failures(runs),
    )
    (RESULTS / "README.md").write_text(text)
