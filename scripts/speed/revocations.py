"""Round trips from link-up until a revocation is durable and in force."""

import json
import math
import re
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import Any

from devices import Device, require
from stage import COMPARE, HOME, SMALL_WORLD, WEEK, Rows, Stage, latest_facts, phone

Spread = COMPARE["Spread"]
ROUND_TRIP_S, MEETING_S = 0.05, 3


def play(stage: Stage, name: str, fsync_ms: int = 0) -> Rows:
    """One of bench/scenarios/, shortened as `scripts/compare play --quick` does."""
    parts, speed = COMPARE["parts_of"](name, as_written=False, quick=True)
    run, program = stage.out / name, stage.program_on_flash(fsync_ms) if fsync_ms else None

    def play_part(part: str) -> None:
        stage.lab("run", stage.scenario(run / part, parts[part]), "--out", run / part, "--speed", speed, program=program)

    COMPARE["at_once"](play_part, list(parts))
    figures, row = dict(COMPARE["figures"](run)), f"{name}-flash" if fsync_ms else name
    yield row, figures["revoked rtt"]
    if name.startswith("meetings"):
        yield f"{row}.sync", figures["synced/floor"].columns()["median"]
        yield f"{row}.idle-bytes", figures["idle B"]
        yield f"{row}.fact-bytes", figures["B/fact"]
    if name == "week-behind":
        yield f"{row}.cut-facts", figures["facts when cut"]
        yield f"{row}.fast-s", figures["slowest fast link s"]
    violations = list(COMPARE["violations"](run))
    require(not violations, f"{len(violations)} VIOLATIONS: {violations[:1]}")


def worst_flood(stage: Stage) -> Rows:
    """It replays the worst case of the last search in the simulator, and makes no new search."""
    command = [stage.program("meetsync-sim"), "floods", "--replay", HOME / "crates/meetsync-sim/worst-floods/other-revocation.json"]
    text = subprocess.run([*map(str, command)], capture_output=True, text=True).stdout
    require(re.search(r"wrong-yes +0 ", text), "the replay failed, or had a wrong yes")
    found = re.search(r"other-revocation +(?:BROKEN)? *([\d.]+) round trips", text)
    yield "worst-flood", float(found[1]) if found else None


def victims(admin: Device, scope: str) -> Iterator[str]:
    """Plain devices, so that none cuts off another."""
    return (each["key"] for each in admin.ask(f"devices?scope={scope}")["devices"] if each["role"] == "device")


def revoke(admin: Device, key: str) -> tuple[Device, str, str]:
    """The carrier, the key, and the id of its revocation."""
    return admin, key, admin.ask("revocations", {"key": key})["id"]


def is_revoked(taker: Device, key: str) -> bool:
    return bool(taker.ask(f"explain?key={key}")["standing"] == "revoked")


def deliver(carried: list[tuple[Device, str, str]], taker: Device, cursor: Any = None) -> list[float | None]:
    """The carriers all dial at once, each over its own standard link, and leave when the taker has all revocations.

    Without a cursor it asks about the keys. That is for a taker whose arrivals list thousands of other facts first.
    """
    command = [str(HOME / "target/release/meetsync-lab"), "link", taker.address, "--count", str(len(carried))]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as links:
        try:
            assert links.stdout
            lines = map(json.loads, links.stdout)
            calls = [carrier.dial(address) for (carrier, _, _), address in zip(carried, next(lines), strict=True)]
            awaited, came, until = {id for _, _, id in carried}, {}, time.monotonic() + 3 * MEETING_S
            while awaited and time.monotonic() < until:
                if cursor is None:
                    time.sleep(0.001)
                    ids = [id for _, key, id in carried if is_revoked(taker, key)]
                else:
                    page = taker.ask(f"arrivals?after={cursor}&wait_ms=200&limit=65536")
                    ids, cursor = page["ids"], page["next"]
                now = time.time()
                for id in awaited.intersection(ids):
                    came[id] = now
                    awaited.remove(id)
            # A call that is over may never have reached its link.
            links.kill()
            up = {line["link"]: line["up"] for line in lines}
        finally:
            links.kill()
    for call in calls:
        call.answer()
        call.close()
    for _, key, id in carried:
        require(id in awaited or taker.ask(f"explain?key={key}")["standing"] == "revoked", f"{key} is not revoked")
    require(len(up) == len(carried), "a carrier never dialed")
    seconds = [came.get(id, math.inf) - up[number] for number, (_, _, id) in enumerate(carried)]
    return [each / ROUND_TRIP_S if each <= MEETING_S else None for each in seconds]


def after_a_start(stage: Stage) -> Rows:
    """The carrier, the taker, or both have just started."""
    carrier, taker = stage.lay_out(["c1", phone(0)])
    keys, samples = victims(carrier.start(stage.far), "r1"), []
    taker.start(stage.near).meet(carrier)
    for restarted in [[carrier], [taker], [carrier, taker]] * 7:
        carried, cursor = revoke(carrier, next(keys)), taker.cursor()
        for device in restarted:
            device.stop()
            device.start(stage.near if device is taker else stage.far)
        samples += deliver([carried], taker, cursor)
        taker.meet(carrier)
        carrier.settle()
        taker.settle()
    yield "after-a-start", Spread(samples)


def has_begun_a_table(device: Device, before: set[Path], handed: Future[Any]) -> bool:
    """Watches the folder, since the status of 0.1.0 can take longer than the merge."""
    until = math.inf
    while time.monotonic() < until:
        if device.index_tables() - before:
            return True
        if handed.done():
            until = min(until, time.monotonic() + 0.5)
        time.sleep(0.001)
    return False


def during_a_merge(stage: Stage) -> Rows:
    """Both are handed a week in pieces. The carrier calls when the taker begins a new table of its index."""
    source, carrier, taker = stage.lay_out([phone(2), "c1", phone(0)], WEEK)
    facts, samples = latest_facts(source.start(stage.far), WEEK), []
    keys = victims(carrier.start(stage.far), "r1")
    taker.start(stage.near).meet(carrier)
    carried = revoke(carrier, next(keys))
    while piece := list(islice(facts, 10_000)):
        carrier.add(piece)
        carrier.settle()
        tables = taker.index_tables()
        with ThreadPoolExecutor(1) as pool:
            # On a connection of its own.
            handed = pool.submit(Device(taker.program, taker.folder).add, piece)
            if has_begun_a_table(taker, tables, handed):
                samples += deliver([carried], taker)
                handed.result()
                taker.meet(carrier)
                carried = revoke(carrier, next(keys))
            handed.result()
        taker.settle()
    require(samples, "the index was never merged")
    yield "during-a-merge", Spread(samples)


def crowd(stage: Stage) -> Rows:
    """200 admins each bring their own revocation. With 3 million facts their second copies alone would take 13 GB."""
    stage.facts, teams = SMALL_WORLD, range(400, 600)
    depot, *admins = stage.lay_out([phone(0), *(f"d{16 * team}" for team in teams)])
    depot.start(stage.near)
    for admin in admins:
        admin.start(stage.far).meet(depot)
    carried = [revoke(admin, next(victims(admin, f"r{t % 25}/t{t}"))) for admin, t in zip(admins, teams, strict=True)]
    for device in [*admins, depot]:
        device.settle()
    yield "crowd", Spread(deliver(carried, depot, depot.cursor()))
