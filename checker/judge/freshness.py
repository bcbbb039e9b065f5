"""A privileged answer needs a recent meeting that counts, since the start of this very process. Nothing else needs one."""
import math
from bisect import bisect_left, bisect_right

from .history import Run
from .visits import last_seen_behind

STALE, CATCH_UP, AVAILABLE = "stale devices refuse", "an empty disk catches up first", "only stale devices refuse"


def privileged(call):
    return call.op in ("trusted", "allowed", "roster") or call.op in ("enrollments", "rosters") and not call.args.get("even_if_stale")


def acts_fresh(call):
    return call.body and (privileged(call) or call.op == "status" and not call.body["stale"])


def check(history, findings):
    for run in history.runs:
        check_answers(history, findings, run)
        check_refusals(history, findings, run)
    for timeline in history.timelines.values():
        check_catching_up(findings, timeline)


def check_answers(history, findings, run):
    behind_at = last_seen_behind(run)
    spans = sorted((visit.start, visit.end + history.boots[0]["stale_after"]) for visit in run.visits)
    latest_end = [-math.inf]
    for _, end in spans:
        latest_end.append(max(latest_end[-1], end))
    for call in run.all_calls:  # also after a repair, which ends most other judging of a run
        may_be_fresh = latest_end[bisect_right(spans, (call.end, math.inf))] >= call.start
        if acts_fresh(call):
            findings.require(may_be_fresh, STALE, call, "answered with no meeting that could have made it fresh")
            findings.require(call.end > behind_at, CATCH_UP, call, "answered before it had caught up")
        elif call.error == "stale" and not may_be_fresh:
            findings.count("refusals that were certainly due" + (", by expiry" if spans and spans[0][0] < call.start else ""))


def check_refusals(history, findings, run):
    """A device that always refused would keep every other promise."""
    refusals = sorted((call for call in run.all_calls if call.error == "stale"), key=lambda call: call.start)
    for call in refusals:
        findings.require(privileged(call), AVAILABLE, call, "is not privileged, but was refused as stale")
    for meeting in run.answers("meetings"):
        far = history.far_ends(meeting)
        if meeting.body["outcome"] != "complete" or len(far) != 1 or run.on_damage or far[0].on_damage:
            continue
        if not any(call.body["caught_up"] for call in far[0].statuses() if call.end < meeting.start - history.skew):
            continue
        findings.count("meetings that had to make the caller fresh")
        expiry = meeting.start + history.boots[0]["stale_after"]
        for call in refusals[bisect_left(refusals, meeting.end, key=lambda call: call.start):]:
            if call.start > expiry:
                break
            if call.end < expiry and call.stale_because != "unfinished_flood" and (listing := run.listed_after(call.end)):
                trusted = run.trust(listing.length).trusted(history.keys[far[0].device])
                findings.require(not trusted, AVAILABLE, call, f"refused as {call.stale_because} after {meeting}")


def check_catching_up(findings, timeline):
    """A device that has not caught up stays so, through restarts too, until a meeting brings all that a peer held."""
    behind_at = None
    for item in timeline:
        if isinstance(item, Run):
            catch_ups = [visit for visit in item.visits if visit.may_be_complete]
            for call in sorted(item.statuses(), key=lambda call: call.end):
                if not call.body["caught_up"]:
                    behind_at, known_at = max(call.start, behind_at or 0), call.end
                elif behind_at is not None and known_at < call.start:
                    findings.count("catch-ups judged")
                    met = any(visit.start < call.end and visit.end > behind_at for visit in catch_ups)
                    findings.require(met, CATCH_UP, call, "claims to have caught up, with no meeting that could have done that")
                    behind_at = None
            if behind_at is not None and any(visit.end > behind_at for visit in catch_ups):
                behind_at = None
        elif item["event"] == "emptied":
            findings.count("starts on an empty disk")
            behind_at = known_at = item["t"]
        elif item.get("kind") in ("restore", "new disk"):
            behind_at = None
