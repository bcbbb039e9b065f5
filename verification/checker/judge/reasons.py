"""A refusal gives its true reason, and the status agrees with what the questions then do."""
import math
from bisect import bisect_left

from .freshness import JUDGED_BY_REASON, acts_fresh, may_be_called_revoked, may_be_ended_by_refusal, may_be_enrolled_since, may_be_replaced_by_a_warning, may_lack_second_word, recent_visits
from .gap import may_have_missed
from .history import DAMAGE, Call, History, Run
from .lost_rosters import lacks_roster
from .rules import within

REASON, STATUS = "a refusal gives its true reason", "the status agrees with the questions"
QUESTIONS = "trusted", "allowed", "roster"
# How long after a status the questions are held against it.
STATUS_SECONDS = 0.5
# The fewest revoked keys that a peer sends into a full subtree.
SAMPLE_FACTS = 8


def check(history, findings):
    for run in history.runs:
        refusals = sorted((call for call in run.calls if call.staleness), key=lambda call: call.start)
        said = {field: min((call.end for call in run.answers("status") if call.body[field]), default=math.inf) for field in ("caught_up", "confirmed")}
        said["fresh"] = min((call.end for call in run.calls if acts_fresh(call)), default=math.inf)
        for call in refusals:
            if trusts := run.trusts_around(call):
                findings.count("reasons judged")
                findings.require(may_be_true(history, call, said, *trusts), REASON, call, f"refused as {call.staleness}")
        with_witnesses = {id(visit.meeting) for visit in run.visits}
        for meeting in run.answers("meetings"):
            findings.require(not meeting.body.get("witnessed") or id(meeting) in with_witnesses, REASON, meeting, "says that it counts, but had no witness")
        for status in run.answers("status"):
            if not status.body["stale"] and not status.body["partly_stale"]:
                check_all_clear(history, findings, status, following(refusals, status))


def following(calls, status):
    return calls[slice(*(bisect_left(calls, time, key=lambda call: call.start) for time in (status.end, status.end + STATUS_SECONDS)))]


def may_be_handed_over(history, call, before, after):
    """A lost store may have held a handover. So the fall of its old chain proves nothing, until a trusted peer refuses it."""
    run, own_key = call.run, history.keys[call.run.device]
    timeline, has_lost_its_store = history.timelines[run.device], False
    for item in timeline[:timeline.index(run)]:
        if not isinstance(item, Run):
            has_lost_its_store |= item["event"] == "emptied" or item.get("kind") in ("wipe", "restore", *DAMAGE)
        elif any(status.body["caught_up"] for status in item.statuses()[-1:]) and not (item.on_damage and run.on_damage):
            has_lost_its_store = False  # It has made up for the loss, or the damage cost nothing.
    refused = (meeting for meeting in run.answers("meetings") if meeting.end < call.start and meeting.body["outcome"] == "refused")
    is_told = any(after.trusted(history.keys[peer.device]) for meeting in refused for peer in history.far_ends(meeting))
    return has_lost_its_store and not before.revoked(own_key) and not is_told


def may_be_true(history, call, said, before, after):
    """`said` has the first time in this run at which the device showed that it had caught up, was confirmed, or was fresh."""
    run, staleness = call.run, call.staleness
    own_key, period = history.keys[run.device], history.boots[0]["stale_after"]
    match staleness["reason"]:
        case "not_caught_up":
            return call.start < said["caught_up"] and (not before.finished(own_key) or may_be_handed_over(history, call, before, after))
        case "just_started":
            return call.start < said["fresh"] and not before.finished(own_key)
        case "expired":
            return any(visit.start + max(period, staleness["seconds"]) <= call.end for visit in run.visits) and not before.finished(own_key)
        case "excluded":
            # Or its disk has declined the revocation that cuts it off.
            above = {own_key}.union(*history.catalog.lineages(own_key))
            return not after.trusted(own_key) or run.tight_since <= call.end and not above.isdisjoint(history.catalog.revoked_by.values())
        case "witness_untrusted":
            has_met = any(history.keys[visit.peer.device] == staleness["witness"] and visit.start <= call.end for visit in run.visits)
            return has_met and not after.trusted(staleness["witness"])
        case "unconfirmed":
            return call.start < said["confirmed"] or may_lack_second_word(history, call)
        case "revocation_declined":
            # An answer also rests on its witness, whose word no longer counts if a key on its chain may be revoked.
            witnesses = (history.keys[visit.peer.device] for visit in run.visits if visit.start <= call.end and call.start <= visit.end + period)
            rests_on = (lineage for key in (call.args.get("key"), *witnesses) for lineage in history.catalog.lineages(key))
            concerns_it = call.op != "trusted" or any(staleness["key"] in lineage for lineage in rests_on)
            return concerns_it and may_have_declined(history, call, staleness["key"])
        case "enrolled_since":
            return any(may_be_enrolled_since(history, run, staleness["key"], visit.meeting) for visit in run.visits if visit.start <= call.end)
        case "no_room" | "fact_awaited":
            return may_lack_room(history, call, before, after)
        case "facts_missed":
            return may_have_missed(history, call)
        case reason:
            return reason == "not_agreed"


def may_have_declined(history: History, call: Call, key: str) -> bool:
    """Whether the device may have seen a revocation of `key` that is not yet in force there."""
    # What a run declines waits for the next, which can begin before the disk has room.
    earlier = [each for each in history.runs_of[call.run.device] if each.start < call.run.start][-1:]
    # What a damaged store was handed waits for its key's enrollment, and is stored a moment after that is back.
    return any(each.tight_since <= call.end or each.on_damage for each in (call.run, *earlier)) and may_be_revoked(history, key)


def may_be_revoked(history, key):
    """A revocation that its signer's own disk declined may have been shown to no client."""
    requests = (call for run in history.runs for call in run.calls if call.op == "revocations")
    return bool(history.catalog.revocations.get(key)) or any(call.args.get("key") == key for call in requests)


def may_lack_room(history, call, before, after):
    """Only an answer about a team, or the denial of an unknown key, needs room: on the disk, and below a live admin who may sign for that team.
    Any no may wait for an enrollment of its key that a subtree had no room for."""
    key, team, staleness = call.args.get("key"), call.args.get("team"), call.staleness
    is_unknown = key is not None and before.standing(key) == "unknown"
    top = staleness.get("subtree") or staleness.get("signer")
    if top and before.finished(top):
        return False
    if call.op == "trusted" and staleness["reason"] == "fact_awaited":
        if may_miss_revocation(history, call, key, top, after) and not before.finished(key):
            return True
        # No client need have read the enrollment of an unknown key.
        lacked = (id for id in history.catalog.enrollments.get(key, ()) if not before.holds(id))
        stays_trusted = not after.revoked(key) and after.live(filter(before.holds, history.catalog.enrollments.get(key, ())))
        if not is_unknown and (stays_trusted or before.finished(key) or all(history.views[id]["author"] != top for id in lacked)):
            return False
    elif call.op == "trusted" and not is_unknown:
        return False
    if staleness["reason"] == "fact_awaited":
        if lacks_roster(history, call, before):
            return True
        above = {top}.union(*history.catalog.lineages(top))
        return any(run.tight_since <= call.end for run in history.runs if run.device == call.run.device) or bool(above & set(history.items.fillable_keys))
    if top is None:
        return call.run.tight_since <= call.end
    bodies = [history.catalog.body(id) for id in history.catalog.enrollments.get(top, ())]
    return top in history.items.could_fill and any(body["role"] == "admin" and (is_unknown or team is None or within(team, body["scope"])) for body in bodies)


def may_miss_revocation(history, call, key, signer, held):
    """A yes below `signer` may wait if a subtree around it can fill, and a peer may have named a revoked key between the two.
    Or if that subtree has many revoked keys, and one is below `signer`."""
    def above(each):
        return set().union(*history.catalog.lineages(each)) - {each}
    # A device counts a key once under each of its sponsors, whether or not it holds theirs.
    keys = (each for each, revocations in history.catalog.revocations.items() if revocations)
    revoked = [lineage[1:] for lineage in {lineage for each in keys for lineage in history.catalog.lineages(each)}]
    tops = ({signer} | above(signer)) & set(history.items.fillable_keys)
    is_flooded = any(sum(top in chain for chain in revoked) >= SAMPLE_FACTS for top in tops)
    between = (each for each in {key} | above(key) if signer in above(each))
    may_be_named = any(history.catalog.revocations.get(each) for each in between)
    may_be_unnamed = is_flooded and any(signer in chain for chain in revoked)
    sponsors = {history.views[id]["author"] for id in history.catalog.enrollments.get(key, ()) if held.holds(id)}
    is_held_below = any(signer == sponsor or signer in above(sponsor) for sponsor in sponsors)
    return bool(tops) and signer in above(key) and (may_be_unnamed or is_held_below and may_be_named)


def check_all_clear(history, findings, status, refusals):
    """Every question is answered, until an agreement expires, a revocation comes or is declined, or a subtree fills."""
    run, items, period = status.run, history.items, history.boots[0]["stale_after"]
    findings.count("statuses that said that every question is answered")
    for call in refusals:
        if call.op in QUESTIONS and (listing := run.listed_after(call.end)):
            before = items.before(run, status.start)
            after = items.of(run, listing)
            meetings = (visit.meeting for visit in run.visits)
            may_have_expired = any(status.start - history.skew <= each.end + period and each.start + period <= call.end + history.skew for each in meetings)
            may_have_fallen = call.staleness["reason"] == "witness_untrusted" and after.cut_off | after.ended != before.cut_off | before.ended
            may_have_filled = call.staleness["reason"] == "not_agreed" and after.held & items.fillable & ~before.cut_off
            may_be_new = call.staleness["reason"] == "enrolled_since" and (may_be_enrolled_since(history, run, call.staleness["key"], status) or may_have_lost_its_witness(history, status, call))
            is_due = may_be_new or may_have_expired or may_have_fallen or may_have_filled or call.staleness["reason"] in (*JUDGED_BY_REASON, "excluded")
            is_due = is_due or may_be_ended_by_refusal(history, status, call, run.most_trust(call.end))
            is_due = is_due or may_be_called_revoked(history, call, status) or may_be_replaced_by_a_warning(history, call, status)
            findings.require(is_due, STATUS, call, f"refused as {call.staleness} just after {status}")


def may_have_lost_its_witness(history, status, call):
    """The witness that spoke for an enrollment has fallen since the status, and the meeting with another was before that enrollment."""
    run, visits = call.run, recent_visits(history, call)
    before, after = run.least_trust(status.start), run.most_trust(call.end)
    enrollments = history.catalog.enrollments.get(call.staleness["key"])
    spoke = (visit for visit in visits if not enrollments or any(map(run.most_trust(visit.end).holds, enrollments)))
    peers = {visit.peer.device for visit in spoke if visit.start <= status.end and not is_void(visit, status)}
    fallen = {peer for peer in peers if after.finished(history.keys[peer]) and not before.finished(history.keys[peer])}
    is_older = lambda visit: may_be_enrolled_since(history, run, call.staleness["key"], visit.meeting)
    has_newer_word = any(not is_older(visit) and after.trusted(history.keys[visit.peer.device]) and has_counted(history, visit, call) for visit in visits)
    return not has_newer_word and any(fallen - {visit.peer.device} and is_older(visit) for visit in visits)


def is_void(visit, status):
    """The device had itself reported, before the status, that the meeting was cut and did not count."""
    meeting = visit.meeting
    return meeting.run is status.run and meeting.end < status.start and meeting.body and meeting.body["outcome"] == "cut" and not meeting.body.get("witnessed")


def has_counted(history, visit, call):
    """A complete meeting with a witness, which still stands at `call`. Only the caller reports, so nothing may have disturbed either side."""
    meeting, peer = visit.meeting, visit.peer
    if not meeting.body or meeting.body["outcome"] != "complete" or peer.on_damage or peer.tight_since < math.inf:
        return False
    events = (item for run in (call.run, peer) for item in history.timelines[run.device] if not isinstance(item, Run))
    is_undisturbed = not any(peer.start <= event["t"] <= call.end for event in events)
    is_witness = any(each.body["confirmed"] for each in peer.statuses() if each.end < meeting.start - history.skew)
    return is_undisturbed and is_witness and visit.end < call.start and call.end + history.skew < meeting.start + history.boots[0]["stale_after"]
