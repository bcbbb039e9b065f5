"""After a full disk or damage, a device may lack rosters that it cannot name. It must refuse about teams until the peer that held them back has brought them, or for one period."""
import math
from functools import cache
from typing import Any

from .findings import Findings
from .harm import has_had_time_and_room
from .history import DAMAGE, FULL_DISK_BYTES, TIGHT_DISK_BYTES, Call, History, Run
from .lost_rosters import surely_in_force

HELD_BACK = "no roster that was held back from a full disk is passed over"
# These files of a store hold no rosters, do not say where any are, and list no awaited facts. Nor does their damage fail an import.
APART_FROM_ROSTERS = ("home", "reserve", "reach", "unattached")


def check(history: History, findings: Findings) -> None:
    for run in history.runs:
        for meeting in run.answers("meetings"):
            far = history.far_ends(meeting)
            has_declined = meeting.body.get("fault") == "disk" and (meeting.body.get("reason") or "").startswith("facts were declined")
            if has_declined and meeting.free < FULL_DISK_BYTES and not run.is_old and len(far) == 1 and far[0].tight_since == math.inf:
                findings.count("meetings in which a peer held facts back")
                check_answers_after(history, findings, meeting, far[0])


def check_answers_after(history: History, findings: Findings, meeting: Call, peer: Run) -> None:
    """Harm to either device may have taken the roster or the memory of it. A thief's subtree may keep it out."""
    device, had = meeting.run.device, peer.least_trust(meeting.start - history.skew)
    harms = (item["t"] for name in (device, peer.device) for item in history.timelines[name] if is_harm(item) and item["t"] > meeting.start)
    until = min([meeting.start + history.boots[0]["stale_after"], *harms]) - history.skew
    for run in (run for run in history.runs_of[device] if not run.is_old and not run.on_damage and not peer.on_damage):
        for call in run.calls:
            team = call.args.get("team") if call.op in ("allowed", "roster") else None
            if team and call.body and meeting.end < call.start and call.end < until and run.listed_after(call.end):
                held, rosters = run.most_trust(call.end), history.catalog.rosters.get(team, [])
                if held.finished(call.args.get("key")) or not history.keeps_scope(peer.device, team):
                    continue
                lowest = surely_in_force(rosters, held, held)
                for id in had.live(filter(had.holds, rosters)):
                    chain = history.catalog.chain(id) or ()
                    is_excused = any(history.catalog.revocations.get(key) or key in history.items.fillable_keys for key in chain)
                    is_lacked = not held.holds(id) and history.catalog.body(id)["version"] >= lowest
                    findings.require(is_excused or not is_lacked, HELD_BACK, call, f"answers without {id}, which {peer.device} held back in {meeting}")


def is_harm(item: Any) -> bool:
    return not isinstance(item, Run) and (item["event"] == "emptied" or item.get("kind") in ("wipe", "restore", "new disk", *DAMAGE))


def may_have_missed(history: History, call: Call) -> bool:
    """Whether `facts_missed` can be true. It is only for a question about a team."""
    run, peer = call.run, call.staleness.get("peer")
    if call.op == "trusted" or not may_be_open(history, history.timelines[run.device], call.start, call.end, passes_on=False, by_peer=peer is not None):
        return False
    if peer is None:
        return True
    runs = [each for each in history.runs_of[run.device] if each.start <= call.end]
    visits = ((each, visit) for each in runs for visit in each.contacts if history.keys[visit.peer.device] == peer and visit.start <= call.end)
    has_met = any(may_decline_from(each) <= visit.end + history.skew for each, visit in visits)
    return (has_met or has_called_as_newcomer(history, call, peer)) and not has_come_back(history, call, peer)


def may_decline_from(run: Run) -> float:
    """A disk fills up at some time after the last call that has found room."""
    if run.on_damage:
        return run.start
    with_room = (each.start for each in run.all_calls if each.start < run.tight_since)
    return max(with_room, default=run.start) if run.tight_since < math.inf else math.inf


def has_called_as_newcomer(history: History, call: Call, peer: str) -> bool:
    """A courier is no device of the fleet, so its meetings are not among the contacts."""
    couriers = (run for run in history.couriers if any(status.body["key"] == peer for status in run.statuses()))
    meetings = (each for run in couriers for each in run.all_calls if each.op in ("meetings", "newcomer calls", "recruit calls") and each.start <= call.end)
    return any(each.body and each.body.get("peer") == history.keys[call.run.device] and may_have_lacked_room(history, call.run.device, each) for each in meetings)


def may_have_lacked_room(history: History, device: str, meeting: Call) -> bool:
    """A run of `device` overlaps the meeting, and its disk was tight by the meeting's end. A run may last until the next starts."""
    runs = history.runs_of[device]
    ends = [*(run.start for run in runs[1:]), math.inf]
    return any(meeting.start - history.skew <= end and run.tight_since <= meeting.end + history.skew for run, end in zip(runs, ends, strict=True))


def has_come_back(history: History, call: Call, peer: str) -> bool:
    """Since its disk last lacked room, this run has had a complete meeting with that peer, which never had trouble itself."""
    since = last_without_room(call.run, call.end)
    for meeting in call.run.answers("meetings"):
        far = history.far_ends(meeting)
        if meeting.body["outcome"] == "complete" and meeting.body.get("witnessed") and since < meeting.start and meeting.end < call.start and len(far) == 1:
            runs = history.runs_of[far[0].device]
            has_lost = any(each.follows_loss and each.start <= meeting.end + history.skew for each in runs)
            is_sound = not has_lost and all(each.tight_since == math.inf and not each.on_damage for each in runs)
            if history.keys[far[0].device] == peer and is_sound and not call.run.on_damage:
                return True
    return False


def witness_may_warn(history: History, call: Call, meeting: Call, witness: Run) -> bool:
    """Whether the witness of `meeting` may have said that it is no witness for any team."""
    return call.op != "trusted" and may_warn(history, witness, meeting.start - history.skew, meeting.end + history.skew)


@cache
def may_warn(history: History, run: Run, start: float, end: float) -> bool:
    return not (run.is_old or run.lacks_forgotten) and may_be_open(history, history.timelines[run.device], start, end, passes_on=True)


def may_be_open(history: History, timeline: list[Any], start: float, end: float, passes_on: bool, by_peer: bool = True, waited: float = 0) -> bool:
    """Goes back from `start` to the last cause, for one period with room. A backup brings back the wait of its own time.

    Any damage can end a meeting with facts unstored. A gap that is not `by_peer` needs rosters that have no name."""
    for place, item in reversed(list(enumerate(timeline))):
        if not isinstance(item, Run):
            if item.get("kind") == "restore" and item["t"] < start:
                backups = (at for at, each in enumerate(timeline[:place]) if not isinstance(each, Run) and each.get("copy") == item["copy"])
                if may_be_open(history, timeline[:next(backups, 0)], start, end, passes_on, by_peer, waited):
                    return True
        elif item.start <= end:
            may_have_failed_import = any(each.op == "facts" and each.error and each.start <= end for each in item.all_calls)
            apart = APART_FROM_ROSTERS if may_have_failed_import else (*APART_FROM_ROSTERS, "cards")
            if any(by_peer or not file.startswith(apart) for file in item.damaged_files):
                return True
            if (item.on_damage or item.follows_loss) and may_lack_names(timeline[:place]):
                return True
            since = max(last_without_room(item, end), last_warned(history, item, start) if passes_on else 0)
            waited += time_between_meetings(item, since, start)
            if waited >= history.boots[0]["stale_after"]:
                return False
            if since:
                return True
    return False


def may_lack_names(timeline: list[Any]) -> bool:
    """Whether the second folder may have failed to name a roster by the end of `timeline`."""
    was_harmed = any(item.tight_since < math.inf if isinstance(item, Run) else item.get("kind") == "second copy" for item in timeline)
    return was_harmed or may_predate_names(timeline)


def may_predate_names(timeline: list[Any]) -> bool:
    """A release before 0.3.0 names no rosters. A later one names those of a store that it loads, and a restore may undo that."""
    predates, copies = False, {}
    for item in timeline:
        if isinstance(item, Run):
            predates = item.lacks_forgotten or predates and not has_had_time_and_room(item)
        elif item.get("kind") == "backup":
            copies[item["copy"]] = predates
        elif item.get("kind") == "restore" and not item.get("store_only"):
            predates |= copies.get(item["copy"], False)
    return predates


def last_without_room(run: Run, until: float) -> float:
    return max((each.end for each in run.all_calls if each.free < TIGHT_DISK_BYTES and each.start <= until), default=0)


def last_warned(history: History, run: Run, until: float) -> float:
    """When it may last have caught up from a witness that gave such a warning, which it then passes on."""
    caught_up = min((call.end for call in run.statuses() if call.body["caught_up"]), default=math.inf)
    if all(call.body["caught_up"] for call in run.statuses()[:1]) and run.statuses():
        return 0
    first = (visit.meeting for visit in run.contacts if visit.meeting.start < min(caught_up, until)
             and may_warn(history, visit.peer, visit.meeting.start - history.skew, visit.meeting.end + history.skew))
    return max((meeting.end for meeting in first), default=0)


def time_between_meetings(run: Run, since: float, until: float) -> float:
    """The refusal's cure is room and a meeting, so the period is measured from one finished meeting with a witness to another."""
    meetings = [each for each in run.answers("meetings") if each.body["outcome"] == "complete" and each.body.get("witnessed") and since < each.start and each.end < until]
    return max(0, max(each.start for each in meetings) - meetings[0].end) if meetings else 0
