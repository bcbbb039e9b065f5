"""What backlogs, meetings, starts, questions and jobs on a whole store cost."""

import time
from collections import deque
from itertools import islice
from statistics import median

from devices import Device, peak_mib, require
from revocations import revoke, victims
from stage import WEEK, Rows, Stage, latest_facts, phone

MEETINGS, STARTS = 21, 5
# After this long without work a device counts as idle: its pool lets spare threads go.
WIND_DOWN_S = 11
IDLE_MIB, PEAK_MIB = 16, 64


def week(stage: Stage) -> Rows:
    ahead, *takers = stage.lay_out([phone(1), phone(0), phone(2), phone(3)], WEEK, age_days=7)
    backlog, peaks = list(deque(ahead.start(stage.far).arrivals(0), WEEK)), []
    cases = [("1 core", stage.near[:1], None, 8), ("10 ms fsync", stage.near, stage.flash(10), 4), ("4 cores", stage.near, None, 3)]
    for taker, (name, cores, flash, target) in zip(takers, cases, strict=True):
        taker.start(cores, flash).settle()
        ahead.settle()
        cursor, began = taker.cursor(), time.monotonic()
        taker.meet(ahead)
        yield f"week, {name}, s", time.monotonic() - began, target
        taker.settle()
        # Before the check, whose large pages take memory too.
        peaks.append(peak_mib(taker.pid))
        taker.confirm(cursor, backlog)
    time.sleep(WIND_DOWN_S)
    yield " peak MiB", max(peaks), PEAK_MIB
    yield " idle MiB", max(device.private_mib() for device in [ahead, *takers]), IDLE_MIB


def meetings(stage: Stage) -> Rows:
    """The costs include the maintenance that follows."""
    targets = {0: 2, 30: 6, 300: 28}
    source, giver, taker = stage.lay_out([phone(2), phone(1), phone(0)], MEETINGS * sum(targets))
    facts = latest_facts(source.start(stage.far), MEETINGS * sum(targets))
    pair = [giver.start(stage.far, stage.flash(0)), taker.start(stage.near, stage.flash(0))]
    taker.settle()
    yield "bytes a fact, whole folder", taker.bytes_a_fact(), 260
    for size, target in targets.items():
        cpu, syncs, status = [], [], []
        for _ in range(MEETINGS):
            ids, cursor = giver.add(list(islice(facts, size))), taker.cursor()
            began = time.monotonic()
            giver.ask("status")
            status.append((time.monotonic() - began) * 1e3)
            for device in pair:
                device.settle()
            cpu_before, syncs_before = sum(map(Device.cpu_ms, pair)), sum(map(Device.syncs, pair))
            taker.meet(giver)
            cpu.append(sum(map(Device.settle, pair)) - cpu_before)
            syncs.append(sum(map(Device.syncs, pair)) - syncs_before)
            taker.confirm(cursor, ids)
        yield f"meeting of {size}, CPU ms", median(cpu), target
    yield " fsyncs", median(syncs), 6
    yield "status after new facts, ms", median(status), None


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
    yield "start and meeting, warm, ms", wall_ms, 60
    yield " CPU ms until idle", cpu_ms, None
    wall_ms, at_first, _, fetched = map(median, zip(*(sample(True) for _ in range(STARTS)), strict=True))
    require(fetched, "the page cache did not let go: put the cache on a disk")
    yield " cold, ms", wall_ms, None
    yield " cold, MiB read by then", at_first, 16
    yield " cold, MiB read until idle", fetched, 16


def questions(stage: Stage) -> Rows:
    rows = stage.bench("costs", "--only", "questions")
    yield "question, library, CPU µs", rows["question, any team: median µs"], 20
    yield "question, API, CPU µs", rows["question, by the local API: mean µs"], 60


def depot(stage: Stage) -> Rows:
    rows = stage.bench("costs", "--only", "depot", "--seconds", "3")
    yield "depot, meetings a second", rows["depot, all at once: meetings a second"], 100
    yield " CPU ms a meeting", rows["depot, all at once: CPU ms a meeting"], None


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
    yield "empty device, s", seconds, 55
    yield " peak MiB", max(peak_mib(taker.pid), peak_mib(giver.pid)), PEAK_MIB
    confirm_whole(stage, taker, giver)


def job(stage: Stage, device: Device, target: int, *arguments: object) -> Rows:
    _, seconds, peak = device.run(stage.near, *arguments)
    yield f"{arguments[0]}, s", seconds, target
    yield " peak MiB", peak, PEAK_MIB


def provision(stage: Stage) -> Rows:
    taker, giver = stage.lay_out([phone(0), phone(1)])
    giver.run(stage.cores, "snapshot", stage.work / "snapshot")
    yield from job(stage, taker.wipe(), 45, "provision", stage.work / "snapshot")
    confirm_whole(stage, taker, giver)


def bundle(stage: Stage) -> Rows:
    taker, giver = stage.lay_out([phone(0), phone(1)])
    yield from job(stage, giver, 15, "export", stage.work / "bundle")
    yield from job(stage, taker.wipe(), 55, "import", stage.work / "bundle", "--yes")
    confirm_whole(stage, taker, giver)


def compact(stage: Stage) -> Rows:
    """Nothing is cut off, so all must stay."""
    device, untouched = stage.lay_out([phone(0), phone(1)])
    yield from job(stage, device, 45, "compact", "--yes")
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
    yield "compact, some cut off, s", seconds, 45
    yield " peak MiB", peak, PEAK_MIB
    require(device.start(stage.near).ask("status")["facts"] < before, "`compact` dropped nothing")
    require(device.meet(other)["facts_received"] == 0, "`compact` dropped live facts")
    other.confirm(cursor, [])


def audit(stage: Stage) -> Rows:
    device, _ = stage.lay_out([phone(0), phone(1)])
    answer, seconds, peak = device.run(stage.near, "audit")
    yield "audit, s", seconds, 40
    yield " peak MiB", peak, 128
    require(answer["facts"] == stage.facts and not answer["disagreements"], f"a wrong audit: {answer}")
