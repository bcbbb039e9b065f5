"""A fact that a full disk declined, or a roster that damage took, may be awaited across restarts, but only while it is missing, and for one period with room.

After that period, only a roster above the version in force, or of that version, is still awaited.
"""
from typing import Any

from ..judge.gap import time_between_meetings
from ..judge.history import TIGHT_DISK_BYTES, Call, History, Run
from ..judge.lost_rosters import lacks_roster, may_have_lost, surely_in_force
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
            if may_have_lost(item) and lacks_roster(history, call, held):
                return True
            tight = [each.end for each in item.all_calls if each.free < TIGHT_DISK_BYTES and each.start <= call.end]
            waited += time_between_meetings(item, max(tight, default=0), call.start)
            signed_by = max(tight, default=call.end)
            if waited >= history.boots[0]["stale_after"] and not lacks_later_roster(history, call, held, signed_by):
                return False
            if tight:
                return lacks_fact(history, held, call.staleness["signer"], signed_by)
    return False


def lacks_later_roster(history: History, call: Call, held: Trust, signed_by: float) -> bool:
    """Whether the awaited signer had by then signed a roster for the team of `call` that is not `held`, and could replace or rival the one in force."""
    rosters = history.catalog.rosters.get(call.args.get("team"), [])
    in_force = surely_in_force(rosters, held, call.run.most_trust(call.end))
    signed = [id for id in rosters if history.views[id]["author"] == call.staleness["signer"]]
    body = history.catalog.body
    lists_held = [body(id) for id in signed if held.holds(id)]
    lacked = (id for id in signed if not held.holds(id) and history.views[id]["date"] <= signed_by + history.skew)
    return any(body(id)["version"] > in_force or (body(id)["version"] == in_force and body(id) not in lists_held) for id in lacked)


def lacks_fact(history: History, held: Trust, signer: str, signed_by: float) -> bool:
    signed = (view for view in history.views.values() if view["author"] == signer and view["date"] <= signed_by + history.skew)
    return not held.finished(signer) and not all(held.holds(view["id"]) for view in signed)
