"""A key that was revoked stays so, whatever happens inside the store's folder.

What is in the second copy stays there. If the copy is damaged, the next start makes it again from the store, with no audit.
A full disk cannot do that, but its spare room still takes the revocations that are new, and then the keys of the rest.
"""
import math

from .history import DAMAGE, FULL_DISK_BYTES, SIGNING, Run
from .revocations import check_no_yes

TWICE = "revocations are kept twice"
SPARE_REVOCATIONS = 256


def check(history, findings):
    for timeline in history.timelines.values():
        copied, stored, is_at_risk, spare_room = set(), set(), False, 0
        has_spare, bare = False, set()
        for item in timeline:
            if not isinstance(item, Run):
                if item.get("kind") in ("wipe", "restore", "new disk", *DAMAGE):
                    findings.count("revoked keys that a full disk kept out of the second copy", len(stored - copied))
                    stored, is_at_risk = set(), True
                if item.get("kind") in ("new disk", "restore", "second copy") and not item.get("store_only"):
                    copied, spare_room, has_spare, bare = set(), 0, False, set()
                continue
            until = writable_until(item)
            spare_room = 0 if item.is_old else SPARE_REVOCATIONS if until else spare_room
            has_spare, bare = (False, set()) if item.is_old else (has_spare or bool(until), bare)
            check_no_yes(history, findings, item, dict.fromkeys(bare, -math.inf), TWICE)
            if item.listings and not item.on_damage:
                first = item.trust(item.listings[0].length, item.listings[0].notices)
                findings.count("revoked keys owed after a wipe or damage", len(copied) * is_at_risk)
                back = {key for key in copied if not first.revoked(key)}
                findings.require(not back, TWICE, item, f"no longer knows {len(back)} keys to be revoked, such as {sorted(back)[:3]}")
                copied, is_at_risk = copied - back, False
                held = owed(item, len(item.arrivals))
                copied |= owed(item, item.acknowledged_before(until).length) | stored & held if until else set()
                if until != math.inf:
                    new = held - owed(item, item.acknowledged_before(until).length if until else item.listings[0].length)
                    # A run that died may have taken any number that it never listed.
                    spare_room -= len(new) if item.stop else math.inf
                    acknowledged = new & owed(item, item.acknowledged_before(math.inf).length)
                    copied |= acknowledged if spare_room >= 0 else set()
                    bare |= acknowledged if has_spare and spare_room < 0 else set()
                stored = held
            elif until and not item.is_old:
                copied |= stored
            if until != math.inf and (item.on_damage or not item.listings):
                spare_room = 0


def owed(run, length):
    """Earlier releases copied only the revocations of admins and devices that were enrolled."""
    catalog, trust = run.catalog, run.trust(length)
    if not run.is_old:
        return {key for key in catalog.revocations if trust.revoked(key)}
    live = trust.live(id for key in catalog.revocations if trust.revoked(key) for id in catalog.enrollments.get(key, ()))
    return {body["key"] for body in map(catalog.body, live) if body["role"] != "subkey"}


def writable_until(run):
    """Until when the run must have kept the copy whole, or None if it never could. After a failure, the next fact has it try again."""
    full = [call for call in run.all_calls if call.free < FULL_DISK_BYTES]
    if not full:
        return math.inf if any(call.body for call in run.all_calls) else None
    idle = [call for call in run.statuses() if not call.body["maintaining"]]
    first, last = min(call.start for call in full), max(call.end for call in full)
    retried = min((call.end for call in run.answers(*SIGNING) if call.start > last), default=math.inf)
    if any(call.start > retried for call in idle):
        return math.inf
    return first if any(call.end < first for call in idle) else None
