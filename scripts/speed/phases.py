"""Where the time went in the row `late`, over the meetings of any number of runs."""

import json
import math
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import mean
from typing import Any

from figures import judged, show

# A line of late.jsonl.
Meeting = dict[str, Any]
# Its words, and its value in one meeting. None is left out of the mean.
Line = tuple[str, Callable[[Meeting], float | None]]

# The links' kbit/s, by their round trips in ms.
LINKS = {50: 1000, 120: 250}
HEAD = ["mean ms", "standard link: typical", "slowest 1%", "weak link: typical", "slowest 1%"]


def typical_and_slowest(meetings: list[Meeting]) -> list[list[Meeting]]:
    """The middle tenth and the slowest 1%, by the time of their last revocation. A miss is among the slowest."""
    ranked, count = sorted(meetings, key=lambda meeting: judged(meeting["revoked"])), len(meetings)
    return [ranked[count * 45 // 100 : math.ceil(count * 0.55)], ranked[count * 99 // 100 :]]


def parts(meetings: list[Meeting], field: str, prefix: str = "") -> Iterator[Line]:
    def line(name: str) -> Line:
        return prefix + name, lambda meeting: dict(meeting[field] or []).get(name)

    return map(line, dict(next((meeting[field] for meeting in meetings if meeting[field]), [])))


def lines(meetings: list[Meeting]) -> Iterator[Line]:
    yield "**until the last revocation is in force**", lambda it: judged(it["revoked"]) * it["rtt_ms"]
    yield from parts(meetings, "phases_ms")
    yield "keys carried", lambda it: len(it["keys"])
    yield "newer revocations than the oldest of those", lambda it: max(newer for _, newer, _ in it["keys"])
    yield "% with a taker that is new to the flood", lambda it: 100 * it["first_contact"]
    yield "junk facts that differ", lambda it: it["junk_differing"]
    yield "**the whole of those meetings**", lambda it: it["lasted"] * it["rtt_ms"]
    yield "on the air", lambda it: it["bytes"] * 8 / LINKS[it["rtt_ms"]]
    yield from parts(meetings, "threads_ms", "one side's threads: ")
    yield "one side's processor, until it is idle", lambda it: mean(it["cpu_ms"])


def table(files: list[Path]) -> str:
    meetings = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    groups = [group for rtt_ms in LINKS for group in typical_and_slowest([it for it in meetings if it["rtt_ms"] == rtt_ms])]
    rows = [HEAD, ["---"] * len(HEAD), ["meetings", *(str(len(group)) for group in groups)]]
    for words, value in lines(meetings):
        columns = [[figure for figure in map(value, group) if figure is not None] for group in groups]
        rows.append([words, *(show(float(mean(column))) if column else "" for column in columns)])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)
