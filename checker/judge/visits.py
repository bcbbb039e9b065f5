"""For each run, the meetings that may have made it fresh. Whatever the record cannot rule out is allowed."""
import math
from bisect import bisect_left
from dataclasses import dataclass, replace

from .history import SURELY_NO_FLOOD, Call, Run


@dataclass(slots=True)
class Visit:
    """One side's part in a meeting."""

    meeting: Call
    peer: Run
    start: float  # the earliest at which it can have counted
    end: float  # the latest
    may_be_complete: bool
    owed: int = 0  # what the peer had acknowledged, but for floods


def work_out(history):
    for run in history.runs:
        for meeting in (call for call in run.all_calls if call.op == "meetings" and call.error != "unreachable"):
            outcome = meeting.body["outcome"] if meeting.body else "complete"
            for peer in history.far_ends(meeting):
                if outcome in ("complete", "honest"):
                    add(history, run, Visit(meeting, peer, meeting.start, meeting.end, outcome == "complete"))
                # The called side's outcome is not on record, and it may end later than the caller's, the more so if paused.
                awake = awake_by(peer, peer.listed_after(meeting.end + history.skew))
                end = max(meeting.end + history.skew + history.boots[0]["patience"], awake)
                add(history, peer, Visit(meeting, run, max(meeting.start - history.skew, peer.linked_at), end, True))
    catch_ups = {run: first_catch_ups(run) for run in history.runs}
    for run in history.runs:
        run.visits = [visit for visit in run.visits if may_have_caught_up(catch_ups[visit.peer], visit.meeting, history.skew)]


def add(history, run, visit):
    """A meeting cannot count with a peer known to be finished, nor while the run is seen to lack what that peer held."""
    began, peer = visit.meeting.start - history.skew, visit.peer
    is_sound = run.sound_until > began  # a repair may have cost it the revocation
    if is_sound and run.trust(run.acknowledged_before(began).length).finished(history.keys[peer.device]):
        return
    owed = peer.acknowledged_before(began).mask & ~floods(history, run, visit) if peer.sound_until > visit.meeting.end + history.skew else 0
    lacking = bisect_left(run.listings, True, key=lambda listing: not owed & ~listing.mask)
    start = max(visit.start, run.listings[lacking - 1].time) if lacking else visit.start
    if start <= visit.end:
        run.visits.append(replace(visit, start=start, owed=owed))


def floods(history, run, visit):
    """What lies below a key that some device named as a flooder, or in a lane that was revoked by then and still differed widely."""
    began, listing = visit.meeting.start - history.skew, run.listed_after(visit.end)
    shared = run.acknowledged_before(began).mask & visit.peer.acknowledged_before(began).mask
    trust, flooded = run.trust(listing.length if listing else len(run.arrivals)), 0
    for key, lane in history.large_lanes.items():
        if key in history.flooders or trust.revoked(key) and (lane & ~shared).bit_count() >= SURELY_NO_FLOOD:
            flooded |= lane
    return flooded


def last_seen_behind(run):
    return max((call.start for call in run.answers("status") if not call.body["caught_up"]), default=0)


def first_catch_ups(run):
    """When it was last seen not to have caught up, and the first two meetings that can have changed that."""
    behind_at = last_seen_behind(run)
    visits = [visit for visit in run.visits if visit.may_be_complete and visit.end > behind_at]
    return behind_at, sorted(visits, key=lambda visit: visit.start)[:2]


def may_have_caught_up(catch_ups, meeting, skew):
    """Before this meeting, so not by it."""
    behind_at, visits = catch_ups
    return not behind_at or any(each.meeting is not meeting and max(each.start, behind_at) < meeting.end + skew for each in visits)


def awake_by(run, listing):
    """A time by which the run has certainly been running: the request after that listing's was made after its reply."""
    following = listing and run.listed_after(listing.time)
    return following.time if following else math.inf
