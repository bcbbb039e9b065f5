"""What a device has acknowledged outlasts the faults that the contract names, and a greater loss ends its answers."""
import math
from collections.abc import Iterable
from typing import Any

from ..judge.durability import droppable
from ..judge.ending import has_higher_version
from ..judge.findings import Findings
from ..judge.freshness import acts_fresh
from ..judge.harm import BOTH, harmed_by, has_had_room, has_had_time_and_room
from ..judge.history import DAMAGE, Call, History, Run
from .lines import CONVERGES, FINAL, FRESH, KEPT

Timeline = list[Run | dict[str, Any]]
LOST_ONLY_ITS_STORE = "needed an operator, though it had lost only its store"


def check_facts(history: History, findings: Findings, timeline: Timeline) -> None:
    # `held` is all that it has acknowledged, and `owed` the part that no fault since then excuses.
    held, owed, copies, harms = 0, 0, dict[str, int](), list[str]()
    is_behind, has_compacted, since_harm = False, False, list[Run]()
    for item in timeline:
        if isinstance(item, Run):
            lost = lacking(history, item, held, has_compacted) if item.listings else 0
            if lost and harms:
                # Until it had found the damage it could not know, but one run that was examined to its end must find it.
                is_silent = len(since_harm) == 1 and mended_at(since_harm[0]) == math.inf and not item.on_damage
                is_behind = all(check_waits(findings, run, since=0 if is_silent else mended_at(run)) for run in since_harm)
            if item.listings and not item.on_damage:
                findings.count("contract: starts that owed facts", bool(owed))
                broken = history.numbering.members(lost & owed)
                findings.require(not broken, KEPT, item, f"has lost {len(broken)} facts, such as {broken[:3]}")
                held, owed, harms, has_compacted, since_harm = held & item.listings[0].mask, owed & item.listings[0].mask, [], False, []
            check_in_force(history, findings, item)
            is_behind = is_behind and check_waits(findings, item)
            since_harm.append(item)
            has_compacted |= item.compacted_at < math.inf
            mended = mended_at(item)
            held |= acknowledged(history, item.all_calls)
            owed |= acknowledged(history, (call for call in item.all_calls if harms in ([], ["flip"]) or call.start > mended))
            for call in item.answers("snapshots"):
                # A partial device takes from a snapshot only what it is bound to keep.
                copies[call.args["path"].rsplit("/", 1)[1]] = item.acknowledged_before(call.start).mask & ~history.items.unkept(item)
        elif item["event"] in ("emptied", "provisioned"):
            is_behind = item["event"] == "emptied"
        elif item.get("kind") in ("wipe", "new disk"):
            held, owed, harms, is_behind = 0, 0, [], False
        elif item.get("kind") == "backup":
            copies[item["copy"]] = owed
        elif item.get("kind") == "restore":
            findings.count("contract, limit C: stores put back")
            held, owed, is_behind = held & copies[item["copy"]], owed & copies[item["copy"]], False
        elif item.get("kind") in DAMAGE:
            harms.append(item["kind"])
            owed, since_harm = owed if harms == ["flip"] else 0, []


def mended_at(run: Run) -> float:
    return min((call.start for call in run.statuses() if call.body["mended"]), default=math.inf)


def acknowledged(history: History, calls: Iterable[Call]) -> int:
    return history.numbering.mask({id for call in calls for id in call.acknowledged()} - {history.catalog.charter})


def lacking(history: History, run: Run, facts: int, has_compacted: bool) -> int:
    """Those that the run began without. An operator who compacts has asked for the cut-off and the replaced ones to go."""
    lost = set(history.numbering.members(facts & ~run.listings[0].mask))
    if has_compacted:
        lost = {id for id in lost - droppable(history, run, lost) if not is_replaced(history, run, id)}
    return history.numbering.mask(lost)


def is_replaced(history: History, run: Run, id: str) -> bool:
    """Whether it is a roster that the device need not keep, and the run began with a higher version by the same chain."""
    catalog, held = history.catalog, run.trust(run.listings[0].length)
    return id in history.views and not history.keeps_fact(run.device, id) and has_higher_version(catalog, id, held.holds)


def check_in_force(history: History, findings: Findings, run: Run) -> None:
    for call in run.calls:
        if call.op != "arrivals" and call.acknowledged() and (listing := run.listed_after(call.end)):
            findings.require(not acknowledged(history, [call]) & ~listing.mask, KEPT, call, "acknowledged, but not in force")
        elif call.op == "fact" and call.error == "not_found":
            is_held = run.acknowledged_before(call.start).mask & history.numbering.mask([call.args["id"]])
            findings.require(not is_held, KEPT, call, "acknowledged, but not found")


def check_waits(findings: Findings, run: Run, since: float = 0) -> bool:
    """Of a run that began without its past. Returns whether it certainly ended so."""
    caught_up = min((visit.caught_up_from for visit in run.contacts), default=math.inf)
    findings.count("contract: starts without a past")
    for call in (call for call in run.all_calls if call.start >= since):
        if acts_fresh(call) or call.op == "status" and call.body and call.body["caught_up"]:
            findings.require(call.end >= caught_up, FRESH, call, "acts as if it had caught up, which no meeting can have done")
    return caught_up == math.inf


def check_revocations(history: History, findings: Findings, timeline: Timeline) -> None:
    """The recorder harms either the store's folder or the other. Limit C needs both, with no time and room to mend between."""
    catalog, revoked, harmed = history.catalog, dict[str, float](), frozenset[str]()
    # For each revoked key, the folders that may lack its revocation.
    unsafe = dict[str, frozenset[str]]()
    for item in timeline:
        if isinstance(item, Run):
            owed = set(revoked)
            # With room it can make two new copies, whatever has been harmed before.
            lacking_new = frozenset() if has_had_room(item) and not item.on_damage else harmed
            for call in item.all_calls:
                for key in keys_acknowledged_revoked(history, call):
                    revoked[key] = min(call.end, revoked.get(key, math.inf))
                    unsafe.setdefault(key, harmed if call.op == "arrivals" else lacking_new)
            if item.listings and not item.on_damage:
                first = item.trust(item.listings[0].length, item.listings[0].notices)
                forgotten = sorted(key for key in owed if not first.revoked(key) and key in catalog.revocations)
                findings.count("contract: revocations owed at a start", len(owed))
                findings.require(not forgotten, FINAL, item, f"has forgotten that {len(forgotten)} keys are revoked, such as {forgotten[:3]}")
            for call in item.all_calls:
                if is_yes(call) and (lineages := catalog.lineages(call.args["key"])):
                    has_fallen = all(any(revoked.get(key, math.inf) < call.start for key in lineage) for lineage in lineages)
                    findings.require(not has_fallen, FINAL, call, f"answered {call.body}")
            if has_had_time_and_room(item):
                harmed, unsafe = frozenset(), dict.fromkeys(unsafe, frozenset())
        elif harm := harmed_by(item):
            harmed, count = harmed | harm, len(revoked)
            unsafe = {key: folders | harm for key, folders in unsafe.items() if folders | harm != BOTH}
            revoked = {key: revoked[key] for key in unsafe}
            findings.count("contract, limit C: revocations whose every copy was harmed", count - len(revoked))


def keys_acknowledged_revoked(history: History, call: Call) -> list[str]:
    if call.op == "hears" and call.body and call.body["result"] in ("revoked", "already_revoked"):
        return [call.body["key"]]
    return [history.catalog.revoked_by[id] for id in history.catalog.revoked_by.keys() & call.acknowledged()]


def is_yes(call: Call) -> bool:
    return call.op in ("trusted", "allowed") and bool(call.body) and call.body["answer"] in ("trusted", "allowed")


def check_operator(findings: Findings, timeline: Timeline) -> None:
    """The recorder acts as an operator only where meetings have not helped."""
    harmed, has_lost_its_store, has_lost_every_copy = frozenset[str](), False, False
    for item in timeline:
        if isinstance(item, Run):
            harmed = frozenset() if has_had_time_and_room(item) else harmed
            has_lost_every_copy &= not any(status.body["confirmed"] for status in item.statuses())
        elif item["event"] == "provisioned":
            findings.count("contract, limit C: devices that needed an operator", has_lost_every_copy)
            complaint = LOST_ONLY_ITS_STORE if has_lost_its_store else "needed an operator, though it had lost nothing"
            findings.require(has_lost_every_copy, CONVERGES, item["device"], complaint)
        else:
            harmed |= harmed_by(item)
            has_lost_its_store |= item["event"] == "emptied" or "store" in harmed
            has_lost_every_copy |= harmed == BOTH
