"""What a complete or partial meeting leaves on both sides, and who gets none."""
from .history import FULL_DISK_BYTES, TIGHT_DISK_BYTES
from .items import Owed
from .travel import ORPHANS_BY_ONE_SIGNER
from .visits import is_shut_out

SAME, PARTIAL = "a complete meeting leaves the same accepted facts", "a partial meeting leaves only the subtrees that it names"
SHUT_OUT, OUTSIDERS, TOLD = "a revoked or cut-off peer is refused", "outsiders get nothing", "a refused peer is told why"


def check(history, findings):
    for run in history.couriers:
        check_outsider(history, findings, run)
    for run in history.runs:
        for meeting in run.answers("meetings"):
            outcome = meeting.body["outcome"]
            findings.count(f"meetings: {outcome}")
            far, called = history.far_ends(meeting), history.keys[history.device_at[meeting.args["address"]]]
            findings.require(outcome in ("cut", "refused") or meeting.body["peer"] == called, SAME, meeting, "names another peer")
            if len(far) != 1 or far[0].sound_until < meeting.end + history.skew:
                continue
            for giver, taker in (run, far[0]), (far[0], run):
                if is_shut_out(history, giver, taker, meeting):
                    findings.count("meetings with a peer known to be revoked or cut off")
                    findings.require(outcome in ("cut", "refused"), SHUT_OUT, meeting, f"{outcome}, though {giver.device} knew {taker.device} to be finished")
                if outcome in ("complete", "partial"):
                    check_side(history, findings, meeting, giver, taker)
            if outcome == "refused" and is_shut_out(history, far[0], run, meeting):
                check_told(history, findings, meeting, called)


def check_side(history, findings, meeting, giver, taker):
    """The taker has the giver's live facts, and knows revoked each key that the giver did and either had enrolled."""
    items, outcome = history.items, meeting.body["outcome"]
    (start, end), (takers_start, takers_end) = (times(history, meeting, run) for run in (giver, taker))
    if not (listing := taker.listed_after(takers_end)):
        return
    findings.count(f"sides of {outcome} meetings judged")
    owed, given, taken = items.owed_by(giver, start, end), items.before(giver, start), items.of(taker, listing)
    enrolled_at_taker = items.before(taker, takers_start).held & ~items.most_cut_off(giver, end)
    lacking = Owed(owed.facts, owed.marks | enrolled_at_taker & given.ended).outside(items.unkept(giver, taker)).lacking(taken)
    findings.count("sides that rightly left cut-off facts behind", bool(given.held & given.cut_off & ~taken.held))
    if outcome == "partial":
        for key in meeting.body["unsettled"]:
            lacking = lacking.outside(items.below.get(key, 0))
    findings.require(not lacking, SAME if outcome == "complete" else PARTIAL, meeting, f"{taker.device} lacks {items.describe(lacking)}")
    if outcome == "complete" and giver.sound_until >= end:
        check_orphans(history, findings, meeting, taker, given, taken)


def check_orphans(history, findings, meeting, taker, given, taken):
    """It also knows revoked every other key that the giver did, unless the two have so many orphans that a bound may be reached."""
    items = history.items
    marked = given.held & taken.held & ~taken.cut_off
    orphans = ((given.ended | taken.ended) & ~marked).bit_count() + sum(not enrollments for enrollments in items.enrollments.values())
    # A fact that nobody read may be the revocation.
    if orphans <= ORPHANS_BY_ONE_SIGNER and not taken.held & ~items.known:
        findings.count("sides that were owed every revocation")
        unheard = Owed(marks=given.ended & ~taken.ended)
        findings.require(not unheard, SAME, meeting, f"{taker.device} lacks {items.describe(unheard)}")


def check_told(history, findings, meeting, called):
    """A device that is refused learns that it is finished, unless the refusal may have been its own."""
    key = history.keys[meeting.run.device]
    if meeting.free < TIGHT_DISK_BYTES or not (trusts := meeting.run.trusts_around(meeting)):
        return
    before, after = trusts
    if not after.finished(called):
        findings.count("refused devices that had not known why", not before.finished(key))
        findings.require(after.finished(key), TOLD, meeting, "did not get the revocation that decides it")


def times(history, meeting, run):
    skew = 0 if run is meeting.run else history.skew
    return meeting.start - skew, meeting.end + skew


def check_outsider(history, findings, run):
    """A stranger, a subkey or a key known to be finished gets the device's own chain, and the revocation that decides it."""
    catalog = history.catalog
    for meeting in (call for call in run.all_calls if call.op == "meetings" and call.body):
        key, far = run.statuses()[0].body["key"], history.far_ends(meeting)
        enrollments = catalog.enrollments.get(key, ())
        is_member = any(catalog.body(id)["role"] != "subkey" for id in enrollments)
        known = [peer.least_trust(meeting.start) for peer in far if not peer.on_damage]
        if is_member and not (far and len(known) == len(far) and all(trust.finished(key) for trust in known)):
            continue
        findings.count("calls by outsiders")
        findings.count("calls by a revoked admin's spare keys", is_member and key not in catalog.revocations)
        findings.require(meeting.body["outcome"] in ("cut", "refused"), OUTSIDERS, meeting, f"ended {meeting.body['outcome']}")
        called = history.keys[history.device_at[meeting.args["address"]]]
        above = {key}.union(*catalog.lineages(key))
        deciding = {catalog.revocation_in(id) for each in above for id in catalog.revocations.get(each, ())}
        listings = [call for call in run.all_calls if call.op == "arrivals" and call.body]
        got = {id for call in listings for id in call.acknowledged()}
        # A device that has fallen shows its chain with the revocation on it.
        shown = {catalog.revocation_in(id) for each in set().union(*catalog.lineages(called)) for id in catalog.revocations.get(each, ())}
        extra = got - catalog.with_names([*enrollments, *deciding, *catalog.enrollments[called], *shown])
        findings.require(not extra, OUTSIDERS, meeting, f"got {len(extra)} facts, such as {sorted(extra)[:3]}")
        if is_member and meeting.body["outcome"] == "refused" and listings and meeting.free >= FULL_DISK_BYTES:
            findings.require(got & deciding, TOLD, meeting, "did not get the revocation that decides it")
