"""What a device acknowledged it keeps. Only a wipe, an old copy or damage loses it, and damage is never silent."""
import math
from dataclasses import dataclass, field
from itertools import pairwise

from . import unread
from .history import DAMAGE, FULL_DISK_BYTES, SIGNING, TIGHT_DISK_BYTES, Call, History, Run
from .reasons import may_have_declined

DURABLE, PENDING, REPAIR, RUNNING = "acknowledged is durable", "pending facts", "self-repair", "keeps running"
# A commit that has put so much in force may leave other pending facts to the next.
RELEASED_BYTES = 512 << 10


@dataclass
class Debt:
    """What a disk must hold."""

    facts: int = 0
    pending: set = field(default_factory=set)
    overdue: set = field(default_factory=set)  # the pending ones that a large commit has left, with no question since
    notices: set = field(default_factory=set)  # acknowledged as pending, with no loss or damage since
    damage: list = field(default_factory=list)
    may_have_mended: bool = False
    visits: list = field(default_factory=list)  # those since the repair that may have caught it up again
    claims_no_loss: bool = False
    excused_pending: set = field(default_factory=set)  # owed again if it claims no loss
    since_repair: int = 0  # no repair excuses what was acknowledged after it
    may_have_compacted: bool = False
    signed: set = field(default_factory=set)  # by this device since its last repair: those rest on no other record


def check(history, findings):
    for timeline in history.timelines.values():
        debt, copies = Debt(), {}
        for item, following in zip(timeline, [*timeline[1:], None]):
            if isinstance(item, Run):
                check_run(history, findings, item, debt, following)
                for call in item.answers("snapshots"):
                    findings.count("snapshots")
                    copies[call.args["path"].rsplit("/", 1)[1]] = Debt(item.acknowledged_before(call.start).mask)
            elif item["event"] == "snapshot refused":
                check_refused_snapshot(history, findings, item)
            elif item["event"] in ("emptied", "provisioned"):
                debt.notices = set()
            elif item["event"] == "upgraded":
                findings.count("upgrades" + bool(debt.damage) * " of a damaged store")
            elif item["event"] == "fault":
                findings.count(f"faults: {item['kind']}")
                if item["kind"] in ("wipe", "new disk"):
                    debt = Debt()
                elif item["kind"] == "backup":
                    copies[item["copy"]] = Debt(debt.facts, set(debt.pending), set(debt.overdue))
                elif item["kind"] == "restore":  # the power may go first, so only what is on both disks is owed
                    debt = Debt(debt.facts & copies[item["copy"]].facts, debt.pending & copies[item["copy"]].pending, set(copies[item["copy"]].overdue))
                elif item["kind"] in DAMAGE:
                    debt.damage.append(item["kind"])
                    debt.notices = set()
    findings.count("faults: disk filled", history.disks_filled)
    findings.count("machines started again", len(history.boots) - len({boot["machine"] for boot in history.boots}))


def check_refused_snapshot(history, findings, refusal):
    """Only for want of room, or if the device's own facts showed that it, the signer, is revoked or cut off. The error must say which."""
    run = [run for run in history.runs_of[refusal["device"]] if run.start < refusal["t"]][-1]
    snapshot = [call for call in run.answers("snapshots") if call.end < refusal["t"]][-1]
    is_finished = run.most_trust(snapshot.end).finished(history.keys[run.device])
    findings.count("snapshots refused")
    lacks_room = refusal["free"] < (TIGHT_DISK_BYTES if '"disk_full"' in refusal["error"] else FULL_DISK_BYTES)
    findings.require(lacks_room or is_finished and history.keys[run.device][:8] in refusal["error"], DURABLE, run, f"its snapshot is refused: {refusal['error']}")


def check_run(history, findings, run, debt, following):
    check_health(history, findings, run)
    mended = any(call.body["mended"] for call in run.statuses())
    examined = isinstance(following, dict) and following["event"] == "examined"
    # If a whole audit found nothing to mend, any repair was made by an earlier run that was cut short.
    may_mend = run.on_damage and (mended or not examined)
    if claims_no_loss(history, run, debt, may_mend):
        debt.claims_no_loss = True
        debt.pending |= debt.excused_pending
    if run.listings:
        check_start(history, findings, run, debt)
    for call in run.calls:
        if call.op != "arrivals" and (ids := call.acknowledged()) and (listing := run.listed_after(call.end)):
            missing = [id for id in ids if run.place.get(id, listing.length) >= listing.length and id != history.catalog.charter]
            findings.require(not missing, DURABLE, call, f"acknowledged, but not in force: {missing}")
        elif call.op == "fact" and call.body and (listing := run.listed_after(call.end)):
            findings.require(run.place.get(call.args["id"], math.inf) < listing.length, PENDING, call, "given out, though not in force")
        elif call.op == "fact" and call.error == "not_found":
            held = run.acknowledged_before(call.start).mask & history.numbering.mask([call.args["id"]])
            findings.require(not held, DURABLE, call, "acknowledged, but not found")
    check_pending(history, findings, run, debt)
    check_notices(history, findings, run, debt)
    debt.facts |= run.acks[-1].mask
    for call in run.answers(*SIGNING):
        debt.signed.update(history.numbering.members(history.numbering.mask(call.acknowledged()) & ~run.acknowledged_before(call.start).mask))
    if run.compacted_at < math.inf:
        findings.count("compactions")
        findings.count("compactions cut short", any(call.op == "compaction" and not call.body and not call.error for call in run.all_calls))
        debt.may_have_compacted = True
        debt.facts |= history.numbering.mask({id for call in run.all_calls for id in call.acknowledged()} - {history.catalog.charter})
    if run.on_damage:
        findings.count("repairs", mended)
        repaired_after = run.sound_until if may_mend else 0
        debt.visits += [visit for visit in run.visits if visit.may_catch_up() and visit.end > repaired_after]
        repaired = min((call.end for call in run.statuses() if call.body["mended"]), default=math.inf)
        debt.since_repair |= history.numbering.mask(id for call in run.all_calls if call.start > repaired for id in call.acknowledged())
        if not debt.claims_no_loss and may_mend:
            debt.may_have_mended, debt.excused_pending, debt.pending = True, debt.excused_pending | debt.pending, set()


def claims_no_loss(history, run, debt, may_mend):
    """Whether it says, after a repair, that it has caught up, though no meeting can have made up for a loss."""
    met_at = min((visit.caught_up_from for visit in run.visits), default=math.inf)
    alone = [call.body for call in run.statuses() if call.end < met_at]
    if may_mend:
        return any(status["mended"] and status["caught_up"] for status in alone)
    made_up = any(not run.listings or not visit.owed.outside(history.items.fillable).lacking(history.items.of(run, run.listings[0])) for visit in debt.visits)
    return debt.may_have_mended and not made_up and any(status["caught_up"] for status in alone)


def check_start(history, findings, run, debt):
    lost = set(history.numbering.members(debt.facts & ~run.listings[0].mask))
    if debt.may_have_compacted:
        dropped = droppable(history, run, lost | debt.pending)
        findings.count("facts that a compaction dropped", len(lost & dropped))
        lost, debt.pending = lost - dropped, debt.pending - dropped
    if not debt.may_have_mended or debt.claims_no_loss:
        findings.count("repairs held to their claim of no loss", debt.claims_no_loss)
        findings.count("restarts that owed facts", bool(debt.facts))
        # A compaction may have been right to drop those, if the record does not show who signed them.
        hint = f"; no client has read {len(lost - history.views.keys())} of them" * debt.may_have_compacted
        findings.require(not lost, DURABLE, run, f"lost {len(lost)} acknowledged facts in silence, such as {sorted(lost)[:3]}{hint}")
    elif set(debt.damage) == {"flip"}:
        findings.count("repairs of flipped bits, with their losses counted")
        needed = flips_needed(history.catalog, lost, debt.signed)
        findings.require(needed <= len(debt.damage), REPAIR, run, f"{len(debt.damage)} flipped bits cost what takes {needed}: {sorted(lost)[:3]}")
    if not run.on_damage:
        lost = set(history.numbering.members(debt.since_repair & ~run.listings[0].mask)) - {history.catalog.charter}
        findings.require(not lost, DURABLE, run, f"lost {len(lost)} facts that it acknowledged after its repair, such as {sorted(lost)[:3]}")
        vars(debt).update(vars(Debt(pending=debt.pending, overdue=debt.overdue, notices=debt.notices, signed=set() if debt.damage else debt.signed)))


def flips_needed(catalog, lost, signed_here=frozenset()):
    """Two for each fact that still has what it names, since one is corrected. A roster also goes with a member's enrollment, unless it
    was signed here, but that takes a third: one in each copy of the member's key."""
    hit = {id for id in lost if id in catalog.views and not catalog.names(id) & lost}
    members = {catalog.body(id)["key"] for id in lost if id in catalog.views and catalog.kind(id) == "enrollment" and catalog.body(id)["role"] != "subkey"}
    resting = {id for id in hit - signed_here if catalog.kind(id) == "roster" and members.intersection(catalog.body(id)["members"])}
    return 2 * len(hit - resting) + bool(resting)


def droppable(history, run, ids):
    """Those that are cut off, which a revocation never is. A notice may go only if its key stays revoked."""
    catalog, trust = history.catalog, run.trust(run.listings[0].length, run.listings[0].notices)
    revoked_unread = unread.revoked_keys(history, trust)

    def is_revoked(key):
        return trust.revoked(key) or key in revoked_unread

    cut_off = (id for id in ids if id in history.views and any(map(is_revoked, catalog.chain(id))))
    read = {id for id in cut_off if id not in catalog.revoked_by or is_revoked(catalog.revoked_by[id])}
    return read | {id for id in ids if unread.may_be_dropped(history, id, is_revoked)}


def check_pending(history, findings, run, debt):
    """A pending fact is in force as soon as those that it names are, also after a restart."""
    since = dict.fromkeys(debt.pending, 0)
    for call in run.answers("facts"):
        for id in (each["id"] for each in call.body["results"] if each["result"] == "pending" and each["id"] in history.views):
            since.setdefault(id, call.end)
            waits = history.numbering.mask(history.catalog.names(id)) & ~run.acknowledged_before(call.start).mask
            findings.require(waits, PENDING, call, f"{id} is pending, though all that it names is held")
    debt.pending = set(since) - run.place.keys()
    was_overdue, debt.overdue = debt.overdue, debt.overdue & debt.pending
    for id, time in since.items():
        places = [run.place.get(name) for name in history.catalog.names(id)]
        if None not in places:
            due = next((each for each in run.listings if each.time > time and each.length > max(places, default=-1)), None)
            if due and run.place.get(id, due.length) >= due.length and (id in was_overdue or is_cut_short(history, run, max(places, default=-1))):
                findings.count("pending facts that a large commit left to the next")
                due = listed_after_question(run, due.time)
                if not due and id in debt.pending:
                    debt.overdue.add(id)
            if due:
                debt.overdue.discard(id)
                findings.count("pending facts that came due")
                findings.require(run.place.get(id, due.length) < due.length, PENDING, run, f"{id} did not take effect")


def is_cut_short(history, run, place):
    """Whether the arrival at `place` came with as much as one commit releases."""
    came = (run.arrivals[earlier.length:later.length] for earlier, later in pairwise(run.listings) if earlier.length <= place < later.length)
    return sum(history.catalog.size(id) for ids in came for id in ids if id in history.views) >= RELEASED_BYTES


def listed_after_question(run, time):
    """A question first finishes the release, or else fails with the disk's error."""
    ends = [call.end for call in run.calls if call.op in ("trusted", "allowed", "roster") and call.start > time and (call.body or call.staleness)]
    return run.listed_after(min(ends)) if ends else None


def check_notices(history, findings, run, debt):
    """A notice that waits still revokes its key after a restart. No listing shows that, so the answers must."""
    if run.on_damage:
        debt.notices = set()
        return
    keys = {history.catalog.revoked_by[id] for id in debt.notices}
    for call in (call for call in run.answers("trusted", "allowed", "explain") if call.args["key"] in keys):
        findings.count("answers about the key of a notice that waited in an earlier run")
        is_revoked = call.body["standing"] == "revoked" if call.op == "explain" else call.body["answer"] in ("untrusted", "denied")
        findings.require(is_revoked, PENDING, call, f"has forgotten the notice that revokes this key: {call.body}")
    debt.notices |= run.acks[-1].notices


def names_a_fallen_guardian(history: History, call: Call) -> bool:
    """Whether the refusal names one of an enrollment's guardians, and the device may know that this one has fallen."""
    guardians = call.args["consent"]["guardians"]["keys"] if call.op == "enrollments" else ()

    def may_have_fallen(guardian: str) -> bool:
        if may_have_declined(history, call, guardian):
            return True
        if not call.run.listed_after(call.end):  # It died before it could show what it held.
            return any(history.catalog.revocations.get(key) for lineage in history.catalog.lineages(guardian) for key in lineage)
        return call.run.most_trust(call.end).standing(guardian) in ("revoked", "cut_off")

    return any(may_have_fallen(key) for key in guardians if f"the guardian {key[:8]} " in call.complaint)


def check_health(history, findings, run):
    """A crash or a power loss is not damage, and nothing but a full disk excuses a failure."""
    findings.count("starts")
    if run.death:
        findings.count("starts that a full disk prevented", run.death["free"] < FULL_DISK_BYTES)
        blames_the_disk = any(words in (run.death["error"] or {}).get("message", "") for words in ("disk is full", "No space left on device"))
        findings.require(blames_the_disk and run.death["free"] < FULL_DISK_BYTES, RUNNING, run, f"died: {run.death}")
    if run.stop and run.stop["signal"] == "SIGTERM" and not run.death:
        findings.require(run.stop["exit"] == 0, RUNNING, run, f"did not stop cleanly: {run.stop}")
    for call in run.all_calls:
        if "disk_full" in (call.error, *(result.get("code") for result in (call.body or {}).get("results", ()))):
            findings.require(call.free < TIGHT_DISK_BYTES, RUNNING, call, f"says that the disk is full, with {call.free} bytes free")
        if call.error == "disk_full":
            findings.count("requests refused for a full disk")
        elif call.error == "failed":
            findings.count("requests that failed")
            findings.require(call.free < FULL_DISK_BYTES, RUNNING, call, "failed")
        elif call.error == "bad_request" and names_a_fallen_guardian(history, call):
            findings.count("enrollments refused for a fallen guardian")
        elif call.error in ("bad_request", "no_such_endpoint", "too_large"):
            findings.require(False, RUNNING, call, f"a documented request got {call.error}")
        elif call.error == "unknown_cursor" and call.end > run.compacted_at:
            continue
        elif call.error in ("damaged", "unknown_cursor") or call.op == "status" and call.body and call.body["mended"]:
            findings.require(run.on_damage, REPAIR, call, f"reports damage where none was done: {call.error or call.body['mended']}")
        elif call.op == "status" and call.body:
            findings.count("looks that caught sealing or merging", call.body["maintaining"])
