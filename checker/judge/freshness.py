"""A privileged answer needs a recent meeting with a witness, since the start of this very process. Nothing else needs one."""
import math
from bisect import bisect_left

from .history import DAMAGE, Run
from .readiness import branch

STALE, CATCH_UP, AVAILABLE = "stale devices refuse", "an empty disk catches up first", "only stale devices refuse"
CONFIRM = "one witness does not vouch for its own branch"


def privileged(call):
    return call.op in ("trusted", "allowed", "roster") or call.op in ("enrollments", "rosters") and not call.args.get("even_if_stale")


def acts_fresh(call):
    return call.body and (privileged(call) or call.op == "status" and not call.body["stale"])


def recent_visits(history, call):
    """The meetings with a witness whose agreements may stand when the call is answered."""
    return [visit for visit in call.run.visits if visit.start <= call.end and call.start <= visit.end + history.boots[0]["stale_after"]]


def check(history, findings):
    findings.count("calls by newcomers, which are no witnesses", sum(call.op == "newcomer calls" for run in history.couriers for call in run.all_calls))
    for timeline in history.timelines.values():
        check_catching_up(findings, timeline)
        is_as_provisioned = True
        for item in timeline:
            if isinstance(item, Run):
                check_answers(history, findings, item)
                check_refusals(history, findings, item, is_as_provisioned)
            elif item["event"] == "emptied" or item.get("kind") in ("wipe", "restore", *DAMAGE):
                is_as_provisioned = False


def check_answers(history, findings, run):
    for call in run.all_calls:  # also after a repair, which ends most other judging of a run
        if acts_fresh(call):
            findings.require(recent_visits(history, call), STALE, call, "answered with no meeting that could have made it fresh")
            findings.require(call.end >= run.readiness.caught_up, CATCH_UP, call, "answered before it had caught up")
        elif call.error == "stale" and not recent_visits(history, call):
            findings.count("refusals that were certainly due" + (", by expiry" if any(visit.end < call.start for visit in run.visits) else ""))
        if call.body and call.op == "status" and call.body["confirmed"]:
            findings.require(call.end >= run.readiness.confirmed, CONFIRM, call, "claims to be a witness, though nothing can have confirmed it")


def check_refusals(history, findings, run, is_as_provisioned):
    """A device that always refused would keep every other promise. After a complete meeting with a witness it has no reason to."""
    refusals = sorted((call for call in run.all_calls if call.error == "stale"), key=lambda call: call.start)
    for call in refusals:
        findings.count(f"refusals: {call.stale_because}")
        findings.require(privileged(call), AVAILABLE, call, "is not privileged, but was refused as stale")
    binding = list(meetings_with_witnesses(history, run))
    confirmed_at = 0 if is_as_provisioned else must_be_confirmed_at(history, run, binding)
    for meeting, witness in binding:
        findings.count("meetings that had to make the caller answer")
        expiry = meeting.start + history.boots[0]["stale_after"]
        for call in refusals[bisect_left(refusals, meeting.end, key=lambda call: call.start):]:
            if call.start > expiry:
                break
            if call.end < expiry and (listing := run.listed_after(call.end)):
                before = run.trust(run.acknowledged_before(call.start).length)
                is_plain_no = call.op in ("trusted", "allowed") and before.finished(call.args["key"])
                has_lost_witness = not run.trust(listing.length).trusted(history.keys[witness.device])
                may_be_unconfirmed = call.stale_because == "unconfirmed" and call.start < confirmed_at and may_concern_first_branch(history, call)
                is_due = not is_plain_no and (has_lost_witness or may_be_unconfirmed)
                findings.require(is_due, AVAILABLE, call, f"refused as {call.stale_because} after {meeting}")


def may_concern_first_branch(history, call):
    """Any admin may sign a team's roster, so only a question about a key alone can be told apart."""
    if call.op != "trusted":
        return True
    catalog, key = history.catalog, call.args["key"]
    above = {key, *(each for id in catalog.enrollments.get(key, ()) for each in catalog.chain(id))}
    return any(first in above for _, first in call.run.readiness.first_branches)


def meetings_with_witnesses(history, run):
    """The caller's complete meetings with a peer that had said it was confirmed, in the order of their ends."""
    for meeting in run.answers("meetings"):
        far = history.far_ends(meeting)
        if meeting.body["outcome"] == "complete" and len(far) == 1 and not run.on_damage and not far[0].on_damage:
            if any(call.body["confirmed"] for call in far[0].statuses() if call.end < meeting.start - history.skew):
                yield meeting, far[0]


def must_be_confirmed_at(history, run, binding):
    """Once it has said so, or has met a key on its own chain, or witnesses of two branches."""
    times, branches, trust = [call.end for call in run.statuses() if call.body["confirmed"]], set(), run.trust(len(run.arrivals))
    for meeting, witness in binding:
        if trust.trusted(history.keys[witness.device]):
            branches.add(branch(history, run, witness))
            if None in branches or len(branches) > 1:
                times.append(meeting.end)
    return min(times, default=math.inf)


def check_catching_up(findings, timeline):
    """A device that has not caught up stays so, through restarts too, until a meeting brings all that a witness held."""
    behind_at = None
    for item in timeline:
        if isinstance(item, Run):
            catch_ups = [visit for visit in item.visits if visit.may_be_complete()]
            for call in sorted(item.statuses(), key=lambda call: call.end):
                if not call.body["caught_up"]:
                    behind_at, known_at = max(call.start, behind_at or 0), call.end
                elif behind_at is not None and known_at < call.start:
                    findings.count("catch-ups judged")
                    met = any(visit.complete_from < call.end and visit.end > behind_at for visit in catch_ups)
                    findings.require(met, CATCH_UP, call, "claims to have caught up, with no meeting that could have done that")
                    behind_at = None
            if behind_at is not None and any(visit.end > behind_at for visit in catch_ups):
                behind_at = None
        elif item["event"] == "emptied":
            findings.count("starts on an empty disk")
            behind_at = known_at = item["t"]
        elif item.get("kind") in ("restore", "new disk"):
            behind_at = None
