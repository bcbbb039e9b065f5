"""A refusal is always safe, so it is counted, and its reason is held to the plain meaning of its words."""
import math
from collections.abc import Iterator

from ..judge.findings import Findings
from ..judge.freshness import acts_fresh, may_be_called_revoked, may_be_enrolled_since, may_be_replaced_by_a_warning
from ..judge.gap import is_harm, may_have_missed, witness_may_warn
from ..judge.harm import has_had_time_and_room
from ..judge.history import DAMAGE, TIGHT_DISK_BYTES, Call, History, Run
from ..judge.lost_rosters import witness_lacks_roster
from ..judge.reasons import QUESTIONS, may_be_revoked
from ..judge.rules import Trust, within
from .awaited import may_await
from .full_members import BESIDE_A_FULL_MEMBER, is_denial_beside_full_member
from .lines import ANSWERS, HONEST, LOCAL
from .old_peers import AFTER_AN_OLD_PEER, is_about_other_scope, is_of_0_2_0

# Of the questions that follow a finished meeting with a witness. A thief's subtree and a lost past explain far fewer.
MOST_REFUSED_SHARE = 0.5
LEAST_QUESTIONS = 20
AFTER_A_NEW_MEMBER = ", since it heard of a member there after a meeting with a partial side"


def check(history: History, findings: Findings) -> None:
    due = refused = 0
    for run in history.runs:
        for call in run.all_calls:
            if call.error in ("disk_full", "failed"):
                findings.require(call.free < TIGHT_DISK_BYTES, HONEST, call, f"says {call.error} of a sound disk with room")
        first_answer = min((call.end for call in run.calls if acts_fresh(call)), default=math.inf)
        for call in (call for call in run.calls if call.op in QUESTIONS and (call.body or call.staleness)):
            findings.count(f"contract: questions {'answered' if call.body else 'refused'}")
            if trusts := run.trusts_around(call):
                is_due = is_answer_due(history, call, trusts[1]) and not may_need_more(history, call, *trusts)
                due, refused = due + is_due, refused + (is_due and not call.body)
                if call.staleness:
                    check_reason(history, findings, call, is_due, first_answer, *trusts)
    findings.count("contract: questions soon after a finished meeting", due)
    findings.count("contract: questions soon after a finished meeting, refused", refused)
    findings.require(due < LEAST_QUESTIONS or refused <= due * MOST_REFUSED_SHARE, ANSWERS, "the fleet", f"refused {refused} of {due} questions after a finished meeting")


def is_answer_due(history: History, call: Call, held: Trust, subtree: str | None = None, despite_new_members: bool = True) -> bool:
    return any(meetings_that_make_due(history, call, held, subtree, despite_new_members))


def meetings_that_make_due(history: History, call: Call, held: Trust, subtree: str | None, despite_new_members: bool = True) -> Iterator[Call]:
    """Those that it has finished in the period with a sound peer that called itself a witness, if both are still trusted.

    One does not count if its link went down before it had settled `subtree`.
    Unless `despite_new_members`, nor does one with a partial device that lacked nothing, before a member there was enrolled.
    """
    run, period = call.run, history.boots[0]["stale_after"]
    if run.on_damage or not held.trusted(history.keys[run.device]):
        return
    for visit in run.contacts:
        meeting, peer = visit.meeting, visit.peer
        if meeting.run is run and meeting.body and meeting.end < call.start and call.end < meeting.start + period:
            outcome, before = meeting.body["outcome"], meeting.start - history.skew
            # One that leaves out a thief's subtree is enough, but for a device that has lost its past.
            is_finished = outcome == "complete" or outcome == "partial" and claimed_to_be_witness(run, before)
            # A peer that keeps less is a witness for less.
            is_finished &= history.keeps_scopes_of(peer.device, run.device) and not history.items.unkept(peer) & ~history.items.unkept(run)
            if not call.body and is_about_other_scope(history, call):
                is_finished &= has_had_all_heads(history, peer, before)
            is_sound = len(history.far_ends(meeting)) == 1 and not had_disk_trouble(history, peer, meeting.end)
            is_finished &= not (subtree and was_cut_before(history, meeting, subtree))
            keeps_less = history.items.unkept(run, peer) if despite_new_members else any(history.keeps.get(each.device) for each in (run, peer))
            is_finished &= not (subtree and keeps_less and is_kept_since(history, meeting, peer, subtree, held))
            if is_finished and is_sound and claimed_to_be_witness(peer, before) and held.trusted(history.keys[peer.device]):
                if call.body or not (witness_lacks_roster(history, call, meeting, peer) or witness_may_warn(history, call, meeting, peer)):
                    yield meeting


def has_had_all_heads(history: History, run: Run, time: float) -> bool:
    """A partial device speaks for other scopes' teams once it is confirmed, and has then finished a meeting with a whole witness."""
    if not history.keeps.get(run.device):
        return True
    timeline = history.timelines[run.device]
    since = max((item["t"] for item in timeline if is_harm(item) and item["t"] < run.start), default=0)
    runs = [each for each in history.runs_of[run.device] if since < each.start <= run.start]
    for visit in (visit for each in runs for visit in each.contacts if visit.meeting.end < time):
        report, start = visit.meeting.body, visit.meeting.start - history.skew
        # A full subtree holds up only its own heads.
        is_finished = report and report["outcome"] == "partial" and not (report["unsettled"] and report.get("fault"))
        is_whole_witness = not history.keeps.get(visit.peer.device) and claimed_to_be_witness(visit.peer, start)
        if is_finished and is_whole_witness and any(claimed_to_be_witness(each, start) for each in runs):
            return True
    return False


def may_need_more(history: History, call: Call, before: Trust, after: Trust) -> bool:
    """Whether the answer can depend on something that the device is not bound to keep."""
    catalog, device, key, team = history.catalog, call.run.device, call.args.get("key"), call.args.get("team")
    if not history.keeps.get(device) or key and before.revoked(key):
        return False
    if team and not history.keeps_scope(device, team) or key and not (before.trusted(key) and after.trusted(key)):
        return True
    if any(after.holds(id) and not history.keeps_fact(device, id) for id in catalog.enrollments.get(key, ())):
        return True
    if not (key and team) or before.allowed(key, team) and before.roster(team) == after.roster(team):
        return False
    # A no has to rule out that the key is a subkey of any member.
    members = before.roster(team)[1] | after.roster(team)[1]
    return bool(members & catalog.roots) or any(not history.keeps_below(device, id) for member in members for id in catalog.enrollments.get(member, ()))


def was_cut_before(history: History, meeting: Call, subtree: str) -> bool:
    """A partial meeting that ran to its end gives a reason. Release 0.1.0 gives none for one that did not, and no fault."""
    is_cut = meeting.body.get("fault") == "link" or meeting.run.is_old and not meeting.body.get("reason")
    return is_cut and not {subtree}.union(*history.catalog.lineages(subtree)).isdisjoint(meeting.body.get("unsettled", ()))


def is_kept_since(history: History, meeting: Call, peer: Run, subtree: str, held: Trust) -> bool:
    """A meeting with a partial device says nothing about the subtree of a member of whom neither side had heard."""
    catalog, known = history.catalog, [run.least_trust(meeting.start - history.skew) for run in (meeting.run, peer)]
    members = (id for key, ids in catalog.enrollments.items() for id in ids if subtree in (key, *catalog.chain(id)) and catalog.body(id)["role"] != "subkey")
    return any(held.holds(id) and not any(then.holds(id) for then in known) for id in members)


def claimed_to_be_witness(run: Run, time: float) -> bool:
    return any(status.body["confirmed"] for status in run.statuses() if status.end < time)


def check_reason(history: History, findings: Findings, call: Call, is_due: bool, first_answer: float, before: Trust, after: Trust) -> None:
    run, staleness = call.run, call.staleness
    own_key, period, reason = history.keys[run.device], history.boots[0]["stale_after"], staleness["reason"]
    met = [visit for visit in run.contacts if visit.start <= call.end]
    lacked_room = had_disk_trouble(history, run, call.end)
    match reason:
        case "not_caught_up":
            is_true = not is_due and not any(status.body["caught_up"] for status in run.answers("status") if status.end < call.start)
        case "just_started":
            is_true = not is_due and call.start < first_answer
        case "expired":
            is_true = not is_due and any(visit.start + max(period, staleness["seconds"]) <= call.end for visit in met)
        case "excluded":
            above = {own_key}.union(*history.catalog.lineages(own_key))
            is_true = not after.trusted(own_key) or lacked_room and any(may_be_revoked(history, key) for key in above)
        case "witness_untrusted":
            is_true = any(history.keys[visit.peer.device] == staleness["witness"] for visit in met) and not after.trusted(staleness["witness"])
        case "unconfirmed":
            peers = {history.keys[visit.peer.device] for visit in met}
            on_their_chains = peers.union(*(lineage for key in peers for lineage in history.catalog.lineages(key)))
            is_true = staleness["branch"] in on_their_chains or has_lost_something(history, run)
        case "revocation_declined":
            is_true = lacked_room and may_be_revoked(history, staleness["key"])
        case "enrolled_since":
            is_true = any(may_be_enrolled_since(history, run, staleness["key"], visit.meeting) for visit in met)
        case "facts_missed":
            is_true = may_have_missed(history, call)
        case "not_kept":
            is_true = may_need_more(history, call, before, after)
        case "no_room" | "fact_awaited" | "not_agreed":
            is_true = True
            if reason == "fact_awaited":
                has_cause = may_await(history, call, before, history.timelines[run.device])
            elif reason == "not_agreed":
                latest = max(meetings_that_make_due(history, call, after, staleness.get("subtree")), key=lambda meeting: meeting.start, default=None)
                # Since then, a key's sponsor may have told of its revocation in a meeting that was cut, so a yes would be wrong.
                has_cause = latest is None or may_be_called_revoked(history, call, latest) or may_be_replaced_by_a_warning(history, call, latest)
            else:
                has_cause = lacked_room
            if not has_cause:
                is_below_a_thief = may_rest_on_a_thief(history, call, before, after)
                findings.count("contract, limit E: refusals that may rest on a thief's subtree", is_below_a_thief)
                is_new = reason == "not_agreed" and not is_answer_due(history, call, after, staleness.get("subtree"), despite_new_members=False)
                far = [history.far_ends(meeting)[0] for meeting in meetings_that_make_due(history, call, after, staleness.get("subtree"))]
                is_known = reason == "not_agreed" and is_about_other_scope(history, call) and all(map(is_of_0_2_0, far))
                known_bugs = AFTER_A_NEW_MEMBER * is_new + AFTER_AN_OLD_PEER * is_known
                known_bugs += BESIDE_A_FULL_MEMBER * is_denial_beside_full_member(history, call, before, after)
                findings.require(is_below_a_thief, LOCAL, call, f"refused as {staleness}{known_bugs}")
        case _:
            is_true = False
    findings.require(is_true, HONEST, call, f"refused as {staleness}")


def had_disk_trouble(history: History, run: Run, time: float) -> bool:
    """In this run, or in an earlier one with no time and room to mend since."""
    for each in reversed([each for each in history.runs_of[run.device] if each.start <= run.start]):
        if each.tight_since <= time or each.on_damage:
            return True
        if each is not run and has_had_time_and_room(each):
            break
    return False


def has_lost_something(history: History, run: Run) -> bool:
    events = (item for item in history.timelines[run.device] if not isinstance(item, Run) and item["t"] < run.start)
    return any(event["event"] == "emptied" or event.get("kind") in ("wipe", "restore", "new disk", *DAMAGE) for event in events)


def may_rest_on_a_thief(history: History, call: Call, before: Trust, after: Trust) -> bool:
    """Whether the key or the team lies below an admin whom the recorder has had flood its subtree. An unknown key may."""
    catalog, key, team = history.catalog, call.args.get("key"), call.args.get("team")
    thieves = {each for each in history.items.fillable_keys if after.standing(each) != "unknown"}
    if key and not before.trusted(key):
        return bool(thieves) and (before.standing(key) == "unknown" or not before.finished(key))
    above = {each for lineage in catalog.lineages(key) for each in lineage[1:]}
    scopes = (catalog.body(id)["scope"] for each in thieves for id in catalog.enrollments[each])
    return bool(thieves & above) or team is not None and any(within(team, scope) for scope in scopes)
