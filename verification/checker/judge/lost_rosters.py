"""Which rosters damage, a wipe or a restore can have taken from a device, so that it may await them."""
from collections.abc import Callable
from dataclasses import replace
from functools import cache
from itertools import groupby

from .history import Call, History, Run
from .rules import Trust

MAX_SKIPPED = 256


def may_have_lost(run: Run) -> bool:
    return run.on_damage or run.follows_loss


def lacks_roster(history: History, call: Call, held: Trust) -> bool:
    """Whether the device had a roster of the awaited signer for the team of `call`, which is neither `held` nor outdated."""
    signer, team = call.staleness["signer"], call.args.get("team")
    runs = runs_up_to_last(history, call, may_have_lost)
    if not runs or held.finished(signer):
        return False
    rosters = history.catalog.rosters.get(team, [])
    signed = (id for id in rosters if history.views[id]["author"] == signer)
    lowest = surely_in_force(rosters, held, call.run.most_trust(call.end))
    lacked = (id for id in signed if not held.holds(id) and history.catalog.body(id)["version"] >= lowest)
    if any(may_have_had(history, run, id) for id in lacked for run in runs):
        return True
    return signer == history.keys[call.run.device] and may_have_signed_unseen(history, call, runs)


def witness_lacks_roster(history: History, call: Call, meeting: Call, witness: Run) -> bool:
    """Whether damage had taken a live roster for the team of `call` from the witness of `meeting`, and the device has neither that nor a later one."""
    team, held, start = call.args.get("team"), call.run.least_trust(call.start), meeting.start - history.skew
    rosters = history.catalog.rosters.get(team, [])
    lowest = surely_in_force(rosters, held, call.run.most_trust(call.end))
    signers = {history.views[id]["author"] for id in rosters if not held.holds(id) and history.catalog.body(id)["version"] >= lowest}
    asked = Call(witness, call.op, call.args, start, meeting.end + history.skew)
    if may_have_signed_unseen(history, asked, runs_up_to_last(history, asked, may_have_lost)):
        signers.add(history.keys[witness.device])
    refusals = (replace(asked, staleness={"signer": signer}) for signer in signers if not held.finished(signer))
    return any(lacks_roster(history, refusal, witness.least_trust(start)) for refusal in refusals)


def may_follow_lost_roster(history: History, call: Call, held: Trust) -> bool:
    """Whether the roster that `call` signed is numbered just above one that the device's disk has lost or declined."""
    team, previous = call.args["team"], call.body["body"]["version"] - 1
    if not 0 <= previous - held.next_version(team) < MAX_SKIPPED:
        return False
    runs = runs_up_to_last(history, call, lambda run: may_have_lost(run) or run.tight_since <= call.end)
    lacked = (id for id in history.catalog.rosters.get(team, ()) if history.catalog.body(id)["version"] == previous and not held.holds(id))
    return any(may_have_had(history, run, id) for id in lacked for run in runs) or may_have_signed_unseen(history, call, runs)


def runs_up_to_last(history: History, call: Call, had_fault: Callable[[Run], bool]) -> list[Run]:
    runs = [run for run in history.runs_of[call.run.device] if run.start <= call.end]
    while runs and not had_fault(runs[-1]):
        runs.pop()
    return runs


def may_have_signed_unseen(history: History, call: Call, runs: list[Run]) -> bool:
    """No client has seen a roster whose reply was lost at a kill, and whose only copy was damaged later."""
    team = call.args.get("team")
    seen = [each for id in history.catalog.rosters.get(team, ()) for each in history.lost_requests_for(history.views[id])]
    lost = history.lost_requests.get(history.keys[call.run.device], ())
    unseen = (each for each in lost if each.op == "rosters" and each.args["team"] == team and each not in seen)
    return any(may_have_lost(run) and each.start < run.start for each in unseen for run in runs)


def surely_in_force(rosters: list[str], before: Trust, after: Trust) -> int:
    """No lower version was in force at any time between the two."""
    def version(id: str) -> int:
        return before.catalog.body(id)["version"]

    for number, group in groupby(sorted(filter(after.holds, rosters), key=version, reverse=True), version):
        ids = list(group)
        if len({frozenset(before.catalog.body(id)["members"]) for id in ids}) == 1 and any(map(before.holds, after.live(ids))):
            return number
    return 0


@cache
def may_have_had(history: History, run: Run, id: str) -> bool:
    """It has listed, signed or been handed that roster. Or a peer had it in a meeting after the last listing, or on a full disk."""
    view = history.views[id]
    if any(id in call.acknowledged() or call.op == "facts" and view["bytes"] in call.args["facts"] for call in run.all_calls):
        return True
    if any(call.run is run for call in history.lost_requests_for(view)):
        return True
    listed_until = min(run.listings[-1].time if run.listings else run.start, run.tight_since)
    late = (visit for visit in run.contacts if listed_until <= visit.end)
    return any(not visit.peer.listed_after(visit.end) or visit.peer.most_trust(visit.end).holds(id) for visit in late)
