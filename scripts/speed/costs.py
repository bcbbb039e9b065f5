"""What backlogs, starts, questions and jobs on a whole store cost."""

import re
import subprocess
import time
from collections import deque
from itertools import islice, product
from statistics import median

from devices import Device, peak_mib, require
from figures import AGES, DIFFERENCES, UNITS, WAYS
from revocations import revoke, victims
from stage import WEEK, Rows, Stage, latest_facts, phone

STATUSES, STARTS = 21, 5
# After this long without work a device counts as idle: its pool lets spare threads go.
WIND_DOWN_S = 11


def week(stage: Stage) -> Rows:
    ahead, *takers = stage.lay_out([phone(1), phone(0), phone(2), phone(3)], WEEK, age_days=7)
    backlog, peaks = list(deque(ahead.start(stage.far).arrivals(0), WEEK)), []
    cases = [("week-one-core", stage.near[:1], None), ("week-flash", stage.near, stage.flash(10)), ("week", stage.near, None)]
    for taker, (name, cores, flash) in zip(takers, cases, strict=True):
        taker.start(cores, flash).settle()
        ahead.settle()
        cursor, began = taker.cursor(), time.monotonic()
        taker.meet(ahead)
        yield f"{name}.s", time.monotonic() - began
        taker.settle()
        # Before the check, whose large pages take memory too.
        peaks.append(peak_mib(taker.pid))
        taker.confirm(cursor, backlog)
    time.sleep(WIND_DOWN_S)
    yield "week.mib", max(peaks)
    yield "idle.mib", max(device.private_mib() for device in [ahead, *takers])


def disk_and_status(stage: Stage) -> Rows:
    source, device = stage.lay_out([phone(1), phone(0)], STATUSES * 300)
    facts, samples = latest_facts(source.start(stage.far), STATUSES * 300), []
    device.start(stage.near).settle()
    yield "disk.bytes", device.disk_bytes() / device.ask("status")["facts"]
    for _ in range(STATUSES):
        device.add(list(islice(facts, 300)))
        began = time.monotonic()
        device.ask("status")
        samples.append((time.monotonic() - began) * 1e3)
        device.settle()
    yield "status.ms", median(samples)


def start(stage: Stage) -> Rows:
    """From the start of the process to the end of a meeting that brings 300 facts."""
    source, giver, taker = stage.lay_out([phone(2), phone(1), phone(0)], 2 * STARTS * 300)
    facts = latest_facts(source.start(stage.far), 2 * STARTS * 300)
    taker.start(stage.near).meet(giver.start(stage.far))

    def sample(is_cold: bool) -> tuple[float, float, float, float]:
        ids, cursor = giver.add(list(islice(facts, 300))), taker.cursor()
        giver.settle()
        taker.settle()
        taker.stop()
        if is_cold:
            taker.evict()
        began = time.monotonic()
        taker.start(stage.near).meet(giver)
        # Work that a start only puts off is still its cost.
        figures = (time.monotonic() - began) * 1e3, taker.fetched_mib(), taker.settle(), taker.fetched_mib()
        taker.confirm(cursor, ids)
        return figures

    wall_ms, _, cpu_ms, _ = map(median, zip(*(sample(False) for _ in range(STARTS)), strict=True))
    yield "start.ms", wall_ms
    yield "start.cpu-ms", cpu_ms
    wall_ms, at_first, _, fetched = map(median, zip(*(sample(True) for _ in range(STARTS)), strict=True))
    require(fetched, "the page cache did not let go: put the cache on a disk")
    yield "cold.ms", wall_ms
    yield "cold.mib", at_first
    yield "cold.idle-mib", fetched


def questions(stage: Stage) -> Rows:
    rows = stage.costs("--only", "questions")
    yield "question.library-us", rows["question, any team: median µs"]
    yield "question.api-us", rows["question, by the local API: mean µs"]


def negentropy(stage: Stage) -> Rows:
    rows = stage.bench("alternatives", "--differences", ",".join(map(str, DIFFERENCES)), "--repeats", "3")
    for age, facts, way in product(AGES, DIFFERENCES, WAYS):
        yield f"{way}.{facts}-{age}", [rows[f"{facts:,} {age}"][f"{way} {unit}"] for unit in UNITS]


def partial(stage: Stage) -> Rows:
    """The whole folder of a phone that was provisioned with `--keep`, and has caught up."""
    kept = {"region": (phone(0), "r0"), "team": (phone(2), "r2/t302"), "busiest-team": ("d5", "r0/t0")}
    giver, *takers = stage.lay_out([phone(1), *(node for node, _ in kept.values())])
    giver.run(stage.cores, "snapshot", stage.work / "snapshot")
    giver.start(stage.far)
    for taker, (name, (_, scope)) in zip(takers, kept.items(), strict=True):
        taker.wipe().run(stage.near, "provision", stage.work / "snapshot", "--keep", scope)
        taker.start(stage.near).meet(giver, "partial")
        taker.settle()
        yield f"keep-{name}.mb", taker.disk_bytes() / 1e6
        held, wanted = (sorted(victims(device, scope)) for device in (taker, giver))
        require(held and held == wanted, f"a phone that keeps {scope} lists other devices there")
        taker.stop()


def radio(stage: Stage) -> Rows:
    """For one device in a team of 13, on a virtual clock. The library's test of the budget prints it."""
    command = ["cargo", "test", "--workspace", "--test", "meetings", "a_day_costs_a_device", "--", "--nocapture"]
    done = subprocess.run(command, cwd=stage.checkout, capture_output=True, text=True)
    if found := re.search(r"a day: (\d+) meetings, (\d+) bytes", done.stdout):
        yield "radio.meetings", int(found[1])
        yield "radio.mb", int(found[2]) / 1e6
    require(found and done.returncode == 0, "the test of the radio's budget did not pass")


def confirm_whole(stage: Stage, device: Device, untouched: Device) -> None:
    """After a restart it must hold what a device with the world holds."""
    for each in (device, untouched):
        each.stop()
        each.start(stage.cores)
    held, wanted = (each.ask("status")["facts"] for each in (device, untouched))
    require(held == wanted, f"a device holds {held} facts, not {wanted}")
    report = device.meet(untouched)
    require(report["facts_received"] == 0 and untouched.ask("status")["facts"] == wanted, "a device holds other facts")


def empty(stage: Stage) -> Rows:
    taker, giver = stage.lay_out([phone(0), phone(1)])
    giver.start(stage.far).settle()
    taker.wipe().start(stage.near)
    began = time.monotonic()
    taker.meet(giver)
    seconds = time.monotonic() - began
    taker.settle()
    yield "empty.s", seconds
    yield "empty.mib", max(peak_mib(taker.pid), peak_mib(giver.pid))
    confirm_whole(stage, taker, giver)


def job(stage: Stage, device: Device, *arguments: object) -> Rows:
    _, seconds, peak = device.run(stage.near, *arguments)
    yield f"{arguments[0]}.s", seconds
    yield f"{arguments[0]}.mib", peak


def provision(stage: Stage) -> Rows:
    taker, giver = stage.lay_out([phone(0), phone(1)])
    giver.run(stage.cores, "snapshot", stage.work / "snapshot")
    yield from job(stage, taker.wipe(), "provision", stage.work / "snapshot")
    confirm_whole(stage, taker, giver)


def bundle(stage: Stage) -> Rows:
    taker, giver = stage.lay_out([phone(0), phone(1)])
    yield from job(stage, giver, "export", stage.work / "bundle")
    yield from job(stage, taker.wipe(), "import", stage.work / "bundle", "--yes")
    confirm_whole(stage, taker, giver)


def compact(stage: Stage) -> Rows:
    """Nothing is cut off, so all must stay."""
    device, untouched = stage.lay_out([phone(0), phone(1)])
    yield from job(stage, device, "compact", "--yes")
    confirm_whole(stage, device, untouched)


def compact_cut(stage: Stage) -> Rows:
    """What 50 revoked devices signed must go, so that stopping early is no way out."""
    device, other = stage.lay_out(["c1", phone(0)])
    for key in islice(victims(device.start(stage.near), "r1"), 50):
        revoke(device, key)
    other.start(stage.far).meet(device)
    device.settle()
    before, cursor = device.ask("status")["facts"], other.cursor()
    device.stop()
    _, seconds, peak = device.run(stage.near, "compact", "--yes")
    yield "compact-cut.s", seconds
    yield "compact-cut.mib", peak
    require(device.start(stage.near).ask("status")["facts"] < before, "`compact` dropped nothing")
    require(device.meet(other)["facts_received"] == 0, "`compact` dropped live facts")
    other.confirm(cursor, [])


def audit(stage: Stage) -> Rows:
    device, _ = stage.lay_out([phone(0), phone(1)])
    answer, seconds, peak = device.run(stage.near, "audit")
    yield "audit.s", seconds
    yield "audit.mib", peak
    require(answer["facts"] == stage.facts and not answer["disagreements"], f"a wrong audit: {answer}")
