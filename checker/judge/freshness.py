"""A privileged answer needs a recent meeting that counts, since the start of this very process."""
import math
from bisect import bisect_right
from collections import defaultdict

from .history import Run

STALE, CATCH_UP = "stale devices refuse", "an empty disk catches up first"


def privileged(call):
    return call.op in ("trusted", "allowed", "roster") or call.op in ("enrollments", "rosters") and not call.args.get("even_if_stale")


def check(history, findings):
    windows = fresh_windows(history)
    for run in history.runs:
        behind_at = last_seen_behind(run)
        spans = sorted(windows[run])
        latest_end = [-math.inf]
        for _, end in spans:
            latest_end.append(max(latest_end[-1], end))
        for call in filter(privileged, run.all_calls):  # also after a repair, which ends all other judging of a run
            findings.require(not call.body or call.end > run.linked_at, STALE, call, "answered before any link was up")
        for call in filter(privileged, run.calls):
            may_be_fresh = latest_end[bisect_right(spans, (call.end, math.inf))] >= call.start
            if call.body:
                findings.require(may_be_fresh, STALE, call, "answered with no meeting that could have made it fresh")
                findings.require(call.end > behind_at, CATCH_UP, call, "answered before it had caught up")
            elif call.error == "stale" and not may_be_fresh:
                findings.count("refusals that were certainly due" + (", by expiry" if spans and spans[0][0] < call.start else ""))
    for timeline in history.timelines.values():
        for before, run in zip(timeline, timeline[1:]):
            if isinstance(run, Run) and not isinstance(before, Run) and before["event"] == "emptied":
                for call in run.answers("status")[:1]:
                    findings.count("starts on an empty disk")
                    findings.require(run.linked_at < call.end or not call.body["caught_up"], CATCH_UP, call, "claims to have caught up")


def last_seen_behind(run):
    return max((call.start for call in run.answers("status") if not call.body["caught_up"]), default=0)


def fresh_windows(history):
    """For each run, the spans in which it may be fresh. Whatever the record cannot rule out is allowed."""
    stale_after, patience = history.boots[0]["stale_after"], history.boots[0]["patience"]
    behind_at = {run: last_seen_behind(run) for run in history.runs}
    windows = defaultdict(list)

    def may_count(run, peer, meeting):
        known = run.trust(run.acknowledged_before(meeting.start - history.skew).length)
        return not known.finished(history.keys[peer.device]) and behind_at[peer] < meeting.end + history.skew

    for run in history.runs:
        for meeting in (call for call in run.all_calls if call.op == "meetings" and call.error != "unreachable"):
            far = history.far_ends(meeting)
            if (not meeting.body or meeting.body["outcome"] in ("complete", "honest")) and any(may_count(run, peer, meeting) for peer in far):
                windows[run].append((meeting.start, meeting.end + stale_after))
            # The called side's outcome is not on record, and it may end later than the caller's, the more so if paused.
            for peer in (peer for peer in far if may_count(peer, run, meeting)):
                awake = peer.listed_after(meeting.end + history.skew)
                ended = max(meeting.end + history.skew + patience, awake_by(peer, awake))
                windows[peer].append((max(meeting.start - history.skew, peer.linked_at), ended + stale_after))
    return windows


def awake_by(run, listing):
    """A time by which the run has certainly been running: the request after that listing's was made after its reply."""
    following = listing and run.listed_after(listing.time)
    return following.time if following else math.inf
