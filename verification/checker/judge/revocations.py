"""A revocation is always taken, and one of an admin or a device comes with a notice. If a full disk declines one, the yes ends anyway."""
from .harm import BOTH, harmed_by, has_had_time_and_room
from .history import FULL_DISK_BYTES, TIGHT_DISK_BYTES, Run

ALWAYS, RESERVE = "a revocation is always taken", "room is kept for revocations"
DECLINED, NOTICE = "no yes after a revocation was declined", "a revocation comes with a notice"


def check(history, findings):
    for run, declined in with_declined(history):
        for call in run.all_calls:
            for key, result in offered(history, call):
                findings.count("revocations signed or handed in")
                findings.require(result in ("stored", "already_held", "disk_full"), ALWAYS, call, f"the revocation of {key} got {result}")
                if result == "disk_full" and (trusts := run.trusts_around(call)) and all(trust.trusted(key) for trust in trusts):
                    findings.count("revocations of trusted keys that a full disk declined")
                    findings.require(call.free < FULL_DISK_BYTES, RESERVE, call, f"refused with {call.free} bytes free")
                    declined[key] = min(call.end, declined.get(key, call.end))
            # A peer's is declined out of sight, until the device says so itself.
            if call.staleness and call.staleness["reason"] == "revocation_declined" and (key := call.staleness["key"]) in history.catalog.revocations:
                declined[key] = min(call.end, declined.get(key, call.end))
        check_no_yes(history, findings, run, declined)
        for call in run.answers("revocations"):
            check_notice(history, findings, call)


def with_declined(history):
    """Each run, with the keys whose revocations its device has declined, and since when. Those outlast a restart, unless
    both folders have been harmed (limit C), or neither has had room since (limit A)."""
    for timeline in history.timelines.values():
        declined, harmed = {}, frozenset()
        for item in timeline:
            if isinstance(item, Run):
                yield item, declined
                harmed = frozenset() if has_had_time_and_room(item) else harmed
            else:
                harmed |= harmed_by(item)
            declined = {} if harmed == BOTH else declined


def offered(history, call):
    """The keys of the valid revocations that the call asked to store, each with what became of it."""
    catalog = history.catalog
    if call.op == "revocations" and (call.body or call.error == "disk_full"):
        has_quorum = len(call.args.get("cosignatures", ())) >= call.args.get("plan", {}).get("cosignatures_needed", 0)
        return [(call.args["key"], call.error or "stored")] if has_quorum else []
    if call.op == "facts" and (call.body or call.error == "disk_full"):
        ids = [history.id_of.get(fact) for fact in call.args["facts"]]
        results = [each.get("code", each["result"]) for each in call.body["results"]] if call.body else [call.error] * len(ids)
        return [(catalog.revoked_by[id], result) for id, result in zip(ids, results) if id in catalog.revoked_by and catalog.kind(id) == "revocation"]
    return []


def check_no_yes(history, findings, run, declined, promise=DECLINED):
    for call in run.all_calls if declined else ():
        if call.op in ("trusted", "allowed") and (lineages := history.catalog.lineages(call.args["key"])):
            if all(any(declined.get(key, call.start) < call.start for key in lineage) for lineage in lineages):
                findings.count("questions that rest on a key whose revocation was declined")
                findings.require(not call.body or call.body["answer"] in ("untrusted", "denied"), promise, call, f"answered {call.body}")


def needs_notice(catalog, key):
    return any(catalog.body(id)["role"] != "subkey" for id in catalog.enrollments.get(key, ()))


def check_notice(history, findings, call):
    """Unless its author is revoked or cut off, perhaps by this very revocation. A full disk takes only the revocation."""
    run, catalog, key = call.run, history.catalog, call.args["key"]
    if not needs_notice(catalog, key) or call.free < TIGHT_DISK_BYTES or not (trusts := run.trusts_around(call)):
        return
    after, author = trusts[1], history.keys[run.device]
    if after.trusted(author) and not any(map(after.holds, run.place.keys() - history.views.keys())):
        findings.count("revocations that owed a notice")
        notices = [id for id in after.live(catalog.revocations[key]) if catalog.kind(id) == "notice" and history.views[id]["author"] == author]
        findings.require(notices, NOTICE, call, "stored none")
