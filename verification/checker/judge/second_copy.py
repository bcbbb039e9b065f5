"""A key that was revoked stays so, whatever happens inside the store's folder.

What is in the second copy stays there. If the copy is damaged, the next start makes it again from the store, with no audit.
A full disk cannot do that. But all that it acknowledges is kept twice too, in room that was set aside, unless that has been harmed.
"""
import math

from .history import DAMAGE, FULL_DISK_BYTES, SIGNING, Run

TWICE = "revocations are kept twice"


def check(history, findings):
    for timeline in history.timelines.values():
        copied, stored, is_at_risk, has_room_aside = set(), set(), False, False
        for item in timeline:
            if not isinstance(item, Run):
                if item.get("kind") in ("wipe", "restore", "new disk", *DAMAGE):
                    findings.count("revoked keys that a full disk kept out of the second copy", len(stored - copied))
                    stored, is_at_risk = set(), True
                if item.get("kind") in ("new disk", "restore", "second copy") and not item.get("store_only"):
                    copied, has_room_aside = set(), False
                continue
            until = writable_until(item)
            has_room_aside |= bool(until)
            if item.listings and not item.on_damage:
                findings.count("revoked keys owed after a wipe or damage", len(copied) * is_at_risk)
                back = forgotten(item, copied)
                findings.require(not back, TWICE, item, f"no longer knows {len(back)} keys to be revoked, such as {sorted(back)[:3]}")
                copied, is_at_risk = copied - back, False
                held = owed(item, len(item.arrivals))
                copied |= owed(item, item.acknowledged_before(until).length) | stored & held if until else set()
                if until != math.inf and has_room_aside:
                    new = held - owed(item, item.acknowledged_before(until).length if until else item.listings[0].length)
                    copied |= new & owed(item, item.acknowledged_before(math.inf).length)
                stored = held
            elif until:
                copied |= stored


def forgotten(run: Run, keys: set[str]) -> set[str]:
    """One that may be quiet need not be listed at the start. But it must be once it cannot be quiet, and no reply may show that it is gone."""
    unlisted = keys - owed(run, run.listings[0].length)
    lost = set()
    for length, notices in {(listing.length, listing.notices) for listing in run.listings} if unlisted else ():
        trust = run.trust(length, notices)
        lost |= {key for key in unlisted if not trust.revoked(key)}
    for call in run.answers("trusted", "allowed", "explain"):
        is_gone = call.body["standing"] != "revoked" if call.op == "explain" else call.body["answer"] in ("trusted", "allowed")
        if is_gone and call.args["key"] in unlisted:
            lost.add(call.args["key"])
    return lost


def owed(run, length):
    trust = run.trust(length)
    return {key for key in run.catalog.revocations if trust.revoked(key)}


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
