"""A device's everyday work, in one short run, to be compared between sizes of store."""

import time
from collections.abc import Callable
from itertools import islice
from statistics import median

from calls import about_every_team
from devices import Device, peak_mib, require
from revocations import is_revoked, revoke, victims
from stage import Rows, Stage, latest_facts, phone

REPEATS, NEWS = 11, 300


def cost(devices: list[Device], work: Callable[[], object]) -> tuple[float, float]:
    """The ms that `work` takes, and the CPU ms of the `devices` until they are idle again."""
    before, began = sum(device.settle() for device in devices), time.monotonic()
    work()
    wall_ms = (time.monotonic() - began) * 1e3
    return wall_ms, sum(device.settle() for device in devices) - before


def summed_up(name: str, device: Device, sample: Callable[[], tuple[float, float]]) -> Rows:
    """The medians, and the device's peak memory since its start."""
    wall_ms, cpu_ms = map(median, zip(*(sample() for _ in range(REPEATS)), strict=True))
    yield f"size.{name}", {"ms": round(wall_ms, 2), "cpu-ms": round(cpu_ms, 2), "mib": round(peak_mib(device.pid), 1)}


def everyday_work(stage: Stage) -> Rows:
    """Meetings are over loopback, and their CPU is that of both sides."""
    source, admin, device = stage.lay_out([phone(1), "c1", phone(0)], REPEATS * NEWS)
    facts, keys = latest_facts(source.start(stage.far), REPEATS * NEWS), victims(admin.start(stage.far), "r1")
    pair = [device.start(stage.near), admin]
    yield "size.log-mib", sum(path.stat().st_size for path in device.folder.glob("store/facts-*")) >> 20
    yield "size.folder-mib", device.disk_bytes() >> 20

    def start() -> tuple[float, float]:
        device.stop()
        began = time.monotonic()
        device.start(stage.near).meet(admin)
        return (time.monotonic() - began) * 1e3, device.settle()

    def everyday_meeting() -> tuple[float, float]:
        ids, cursor = admin.add(list(islice(facts, NEWS))), device.cursor()
        spent = cost(pair, lambda: device.meet(admin))
        device.confirm(cursor, ids)
        return spent

    def question() -> tuple[float, float]:
        key, team, is_allowed = asked.pop()
        right = "allowed" if is_allowed else "denied"
        return cost([device], lambda: require(device.ask(f"allowed?team={team}&key={key}")["answer"] == right, "a wrong answer"))

    def revocation() -> tuple[float, float]:
        key = next(keys)
        spent = cost(pair, lambda: (revoke(admin, key), device.meet(admin)))
        require(is_revoked(device, key), "a key is not revoked")
        return spent

    yield from summed_up("start", device, start)
    yield from summed_up("idle-meeting", device, lambda: cost(pair, lambda: device.meet(admin)))
    yield from summed_up("everyday-meeting", device, everyday_meeting)
    asked = about_every_team(stage, admin)
    yield from summed_up("question", device, question)
    yield from summed_up("revocation", device, revocation)
