"""For each run, the meetings in which it may have been admitted. Whatever the record cannot rule out is allowed."""
import math
from bisect import bisect_left
from dataclasses import dataclass
from functools import reduce
from operator import or_

from .history import Call, Run
from .items import Owed


@dataclass(slots=True)
class Visit:
    """One side's part in a meeting."""

    meeting: Call
    peer: Run
    start: float  # the earliest at which it can have counted
    end: float  # the latest
    owed: Owed  # what the peer held throughout
    complete_from: float = math.inf  # from when it may have been complete
    caught_up_from: float = math.inf  # the same, but for subtrees that may be full

    def may_catch_up(self):
        return self.caught_up_from <= self.end


def work_out(history):
    for run in history.runs:
        for meeting in (call for call in run.all_calls if call.op == "meetings" and call.error != "unreachable"):
            for peer in history.far_ends(meeting):
                # The called side's outcome is not on record, and it may end later than the caller's, the more so if paused.
                awake = awake_by(peer, peer.listed_after(meeting.end + history.skew))
                end = max(meeting.end + history.skew + history.boots[0]["patience"], awake)
                refuses, is_refused = is_shut_out(history, run, peer, meeting), is_shut_out(history, peer, run, meeting)
                if refuses != is_refused:
                    (run if refuses else peer).hearings.append((meeting.start - history.skew, meeting.end if refuses else end))
                if refuses or is_refused:
                    run.refused_meetings.append((peer, meeting.start, meeting.end))
                    peer.refused_meetings.append((run, meeting.start - history.skew, end))
                    continue
                # A report can only count against the device that gives it.
                outcome = meeting.body and not was_refused_midway(history, run, peer, meeting) and not met_damage_midway(run, meeting) and meeting.body["outcome"]
                outcome = "partial" if outcome == "cut" and may_be_cut_in_the_heads(history, run, meeting) else outcome
                add(history, run, meeting, peer, meeting.start, meeting.end, outcome or None)
                add(history, peer, meeting, run, max(meeting.start - history.skew, peer.linked_at), end, None)


def knows_finished(history, run, peer, time):
    """Whether the run knew by then that the peer is revoked or cut off. A repair may have cost it the revocation."""
    return run.sound_until > time and run.least_trust(time).finished(history.keys[peer.device])


def is_shut_out(history, run, peer, meeting):
    return run.sound_until > meeting.end + history.skew and knows_finished(history, run, peer, meeting.start - history.skew)


def was_refused_midway(history, run, peer, meeting):
    """A revocation that arrives at the last moment makes the outcome `refused`, which then does not say how much had been agreed."""
    if meeting.body["outcome"] != "refused" or not meeting.body.get("witnessed"):
        return False
    listing = run.listed_after(meeting.end)
    return not listing or any(run.most_trust(meeting.end).finished(history.keys[each.device]) for each in (run, peer))


def met_damage_midway(run, meeting):
    """A failed read makes the outcome `cut`, even after the last agreement. Only damage that the recorder has done explains one."""
    return run.on_damage and meeting.body["outcome"] == "cut" and meeting.body.get("fault") == "disk" and meeting.body.get("witnessed")


def may_be_cut_in_the_heads(history, run, meeting):
    """A partial device has caught up once all that it keeps is agreed, even if the link goes while other scopes' heads still cross."""
    return history.keeps.get(run.device) and has_lost_its_link_after_agreeing(meeting)


def has_lost_its_link_after_agreeing(meeting: Call) -> bool:
    return bool(meeting.body.get("fault") == "link" and meeting.body.get("witnessed"))


def may_owe_late_fact(run: Run, meeting: Call, peers: int) -> bool:
    """Whether it may have got a fact during the meeting that is not among the `peers`."""
    listing = run.listed_after(meeting.end)
    return not listing or bool(listing.mask & ~run.acknowledged_before(meeting.start).mask & ~peers)


def add(history, run, meeting, peer, start, end, outcome):
    """It cannot have been complete while the run is seen to lack what that peer held."""
    def held_from(owed, revoked=0):
        def holds(listing):
            state = history.items.of(run, listing)
            return not owed.lacking(state) and not revoked & ~state.ended

        lacking = bisect_left(run.listings, True, key=holds)
        since = max(start, run.listings[lacking - 1].time) if lacking else start
        return since if since <= end else math.inf

    owed = history.items.owed_by(peer, meeting.start - history.skew, meeting.end + history.skew)
    visit = Visit(meeting, peer, start, end, owed.outside(history.items.unkept(run, peer)))
    if not (keeps_enough := history.keeps_scopes_of(peer.device, run.device)):
        outcome = "cut"  # nobody catches up from a peer that keeps less
    if outcome in (None, "complete"):
        visit.complete_from = held_from(visit.owed)
    if outcome in (None, "complete", "partial"):
        visit.caught_up_from = held_from(visit.owed.outside(history.items.fillable))
    elif keeps_enough and outcome == "cut" and has_lost_its_link_after_agreeing(meeting):
        # The report is `cut` until the full subtrees have been surveyed, and while a late fact is owed. Catching up waits for neither.
        # It does wait for the orphans, so the run must also be seen to know every key that the peer knew to be revoked.
        items = history.items
        given = items.before(peer, meeting.start - history.skew)
        full = reduce(or_, map(items.below.get, items.could_fill), 0) & ~given.cut_off
        if full or may_owe_late_fact(run, meeting, given.held):
            visit.caught_up_from = held_from(visit.owed.outside(full), given.ended & ~full if peer.sound_until > meeting.end + history.skew else 0)
    run.contacts.append(visit)


def awake_by(run, listing):
    """A time by which the run has certainly been running: the request after that listing's was made after its reply."""
    following = listing and run.listed_after(listing.time)
    return following.time if following else math.inf
