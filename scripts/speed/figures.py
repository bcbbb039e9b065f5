"""Every figure that is published: its name in the raw data, its words, what physics allows, and its target."""

from dataclasses import dataclass
from typing import Any

# Release 0.2.0, and the first version that could play a whole scenario.
BASELINE, FIRST = "077a285c", "ecab15c8"
OLD_NAME, RELEASE_NAME, CURRENT_NAME = "0.2.0", "0.3.0", "0.4.0"
IDLE_MIB, PEAK_MIB = 16, 64


@dataclass(frozen=True)
class Figure:
    name: str
    words: str
    limit: float | None = None
    target: float | None = None
    more_is_better: bool = False

    def is_missed_by(self, value: float) -> bool:
        if self.target is None:
            return False
        return value == NEVER or (value < self.target if self.more_is_better else value > self.target)


NEVER = float("inf")


def judged(value: Any) -> float:
    """A spread is judged by its slowest 1%. None is what never came."""
    value = value["slowest"] if isinstance(value, dict) else value
    return NEVER if value is None else float(value)


def show(value: float) -> str:
    """Three significant digits, and all of a count's."""
    if value == NEVER:
        return "never"
    if value >= 99.95 or value.is_integer():
        return f"{value:,.0f}"
    return f"{value:.1f}" if value >= 9.995 else f"{value:.2f}"


REVOCATIONS = [
    Figure("few-keys", "1 to 4 keys", 0.54, 0.9),
    Figure("few-keys-flash", "1 to 4 keys, on a phone's flash", 0.74, 1.1),
    Figure("thieves", "1 key beside 1 to 30 thieves", 0.54, 1.2),
    Figure("keys-10-thieves", "5 to 10 keys beside those thieves"),
    Figure("keys-25", "25 keys", 1.8, 2.1),
    Figure("keys-25-thieves", "25 keys beside those thieves", 1.8, 2.5),
    Figure("keys-200", "200 keys", 3.8, 4.5),
    Figure("keys-200-thieves", "200 keys beside those thieves", 3.8, 5),
    Figure("busy", "1 key while the device's cores are full of bulk work", 0.54, 1.2),
]
LATE = [
    Figure("late", "round trips until all revocations are in force, the slowest 1%", 2, 2.2),
    Figure("late-weak", "the same on the weak link", 2, 2.3),
    Figure("late-recent.percent", "meetings whose revocations all come in the first flight, if only the newest 24 differ, %", more_is_better=True),
    Figure("late.cpu-ms", "CPU ms of one side", None, 125),
]
MEETINGS = [
    Figure("cost-150.cpu-ms", "150 facts each way, CPU ms", 10, 35),
    Figure("cost-150.syncs", "150 facts each way, fsyncs", 2, 12),
    Figure("cost-30.cpu-ms", "30 facts one way, CPU ms", 2, 14),
    Figure("cost-30.syncs", "30 facts one way, fsyncs", 1, 6),
    Figure("cost-revocation.cpu-ms", "one revocation, CPU ms"),
    Figure("cost-revocation.syncs", "one revocation, fsyncs"),
    Figure("idle.cpu-ms", "nothing to swap, CPU ms"),
    Figure("idle.syncs", "nothing to swap, fsyncs"),
    Figure("depot.rate", "meetings a second for one core of a depot", None, 80, more_is_better=True),
    Figure("bad-day.s", "500 revocations from one depot to 500 callers, s", None, 8),
    Figure("bad-day.api-ms", "the slowest 1% of that depot's API meanwhile, ms", None, 50),
    Figure("airtime.percent", "one thief's share of a small fleet's airtime, %", None, 5),
]
SCENARIOS = [
    Figure("meetings", "`meetings`: round trips to a revocation", 0.54, 0.8),
    Figure("meetings.sync", "`meetings`: time to swap all facts, in floors", 1, 1.3),
    Figure("meetings.fact-bytes", "`meetings`: bytes on the link for each fact", 122),
    Figure("meetings.idle-bytes", "`meetings`: bytes with nothing to swap", None, 2500),
    Figure("meetings-weak", "`meetings-weak`: round trips to a revocation", 0.54, 0.9),
    Figure("meetings-weak.sync", "`meetings-weak`: time to swap all facts, in floors", 1, 1.3),
    Figure("week-behind", "`week-behind`: round trips to a revocation", 0.54, 0.8),
    Figure("week-behind.cut-facts", "`week-behind`: facts that cross in a meeting of 3 s"),
    Figure("week-behind.fast-s", "`week-behind`: the slowest catching up on a fast link, s"),
    Figure("meetings-flash", "`meetings` on a phone's flash: round trips to a revocation", 0.74, 1.1),
    Figure("meetings-flash.sync", "`meetings` on a phone's flash: time to swap all facts, in floors", 1, 1.4),
    Figure("floods", "`floods`: round trips to a revocation", None, 4),
    Figure("harder-floods", "`harder-floods`: round trips to a revocation", None, 4),
    Figure("worst-flood", "the worst saved flood, simulated: round trips to a revocation", None, 8),
    Figure("after-a-start", "a revocation in the first meeting after a start, round trips", None, 1.5),
    Figure("during-a-merge", "a revocation during a merge of the index, round trips", None, 1.5),
    Figure("crowd", "200 devices that each bring a revocation to one depot, round trips", None, 8),
]
BACKLOGS = [
    Figure("week.s", "a week's backlog, s", 1.1, 3),
    Figure("week-flash.s", "a week's backlog on a phone's flash, s", 1.1, 4),
    Figure("week-one-core.s", "a week's backlog on one core, s", 4.2, 8),
    Figure("empty.s", "filling an empty device by a meeting, s", 24, 50),
    Figure("import.s", "filling an empty device by `import`, s", 24, 50),
]
CALLS = [
    Figure("question.library-us", "a question to the Rust library, CPU µs", 5, 20),
    Figure("question.python-us", "a question through the Python bindings, µs"),
    Figure("question.api-us", "a question by the local API, the daemon's CPU µs", 25, 60),
    Figure("check.ms", "a question by `meetsync check`, ms"),
    Figure("revoke.ms", "revoking a device by the local API, ms"),
    Figure("status.ms", "`status` by the local API after 300 new facts, ms"),
]
DEVICE = [
    Figure("start.ms", "a start and its first meeting, ms", 15, 60),
    Figure("start.cpu-ms", "a start until idle, CPU ms"),
    Figure("cold.ms", "a cold start and its first meeting, ms"),
    Figure("cold.mib", "a cold start and its first meeting, MiB read", 4, 16),
    Figure("cold.idle-mib", "a cold start until idle, MiB read", 4, 16),
    Figure("disk.bytes", "the device's folder, bytes for each fact", 122, 260),
    Figure("keep-region.mb", "the folder of a phone that keeps the busiest region, MB", None, 100),
    Figure("keep-team.mb", "the folder of a phone that keeps a usual team, MB", None, 30),
    Figure("keep-busiest-team.mb", "the folder of a phone that keeps the busiest team, MB", None, 30),
    Figure("radio.meetings", "a radio's simulated day, meetings", None, 3000),
    Figure("radio.mb", "a radio's simulated day, MB", None, 15),
]
JOBS = [
    Figure("provision.s", "`provision`, s", 24, 45),
    Figure("audit.s", "`audit`, s", 24, 40),
    Figure("export.s", "`export`, s", 8, 15),
    Figure("compact.s", "`compact` with nothing to drop, s", None, 45),
    Figure("compact-cut.s", "`compact` after 50 revocations, s", 8, 45),
]
MEMORY = [
    Figure("idle.mib", "idle after a backlog", None, IDLE_MIB),
    Figure("week.mib", "a week's backlog", None, PEAK_MIB),
    Figure("empty.mib", "filling an empty device", None, PEAK_MIB),
    Figure("provision.mib", "`provision`", None, PEAK_MIB),
    Figure("import.mib", "`import`", None, PEAK_MIB),
    Figure("audit.mib", "`audit`", None, 128),
    Figure("export.mib", "`export`", None, PEAK_MIB),
    Figure("compact.mib", "`compact` with nothing to drop", None, PEAK_MIB),
    Figure("compact-cut.mib", "`compact` after 50 revocations", None, PEAK_MIB),
]
BY_NAME = {figure.name: figure for figure in [*REVOCATIONS, *LATE, *MEETINGS, *SCENARIOS, *BACKLOGS, *CALLS, *DEVICE, *JOBS, *MEMORY]}

# The comparison with negentropy has a figure for each difference, age, way and unit.
DIFFERENCES, AGES = [0, 30, 300, 3000], ["recent", "scattered"]
WAYS, UNITS = ["meetsync", "negentropy", "packed"], ["s", "KB", "CPU ms"]
