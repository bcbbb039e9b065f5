"""A fact that a full disk declined, or a roster that damage took, may be awaited across restarts, but only while it is missing, and for one period with room."""
from typing import Any

from ..judge.history import TIGHT_DISK_BYTES, Call, History, Run
from ..judge.lost_rosters import lacks_roster
from ..judge.rules import Trust


def may_await(history: History, call: Call, held: Trust, timeline: list[Any], waited: float = 0) -> bool:
    """Goes back from the refusal `call` to the last time without room. A backup brings back the wait of its own time."""
    for place, item in reversed(list(enumerate(timeline))):
        if not isinstance(item, Run):
            if item.get("kind") == "restore" and item["t"] < call.start:
                backups = (at for at, each in enumerate(timeline[:place]) if not isinstance(each, Run) and each.get("copy") == item["copy"])
                if may_await(history, call, held, timeline[:next(backups, 0)], waited):
                    return True
        elif item.start <= call.start:
            if item.on_damage and lacks_roster(history, call, held):
                return True
            tight = [each.end for each in item.all_calls if each.free < TIGHT_DISK_BYTES and each.start <= call.end]
            waited += time_between_meetings(item, max(tight, default=0), call.start)
            if waited >= history.boots[0]["stale_after"]:
                return False
            if tight:
                return lacks_fact(history, held, call.staleness["signer"], max(tight))
    return False


def time_between_meetings(run: Run, since: float, until: float) -> float:
    """The refusal's cure is room and a meeting, so the period is measured from one finished meeting with a witness to another."""
    meetings = [each for each in run.answers("meetings") if each.body["outcome"] == "complete" and each.body.get("witnessed") and since < each.start and each.end < until]
    return max(0, max(each.start for each in meetings) - meetings[0].end) if meetings else 0


def lacks_fact(history: History, held: Trust, signer: str, signed_by: float) -> bool:
    signed = (view for view in history.views.values() if view["author"] == signer and view["date"] <= signed_by + history.skew)
    return not held.finished(signer) and not all(held.holds(view["id"]) for view in signed)
