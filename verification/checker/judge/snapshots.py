"""At the end the recorder provisions a device if meetings have not confirmed it. That must not hide a device that they should have.

So the judge works out for itself that no meeting could have confirmed any device at that moment.
"""
from .findings import Findings
from .freshness import meetings_with_witnesses
from .gap import last_without_room, may_warn, time_between_meetings
from .history import History, Run
from .readiness import doubted

BY_MEETINGS = "meetings confirm whoever they can"


def check(history, findings, honest):
    check_unattested(history, findings)
    for event in (item for timeline in history.timelines.values() for item in timeline if not isinstance(item, Run) and item["event"] == "provisioned"):
        findings.count("devices provisioned since no meeting could confirm them")
        runs = {device: [run for run in history.runs_of[device] if run.start < event["t"]][-1] for device in honest}
        witnesses = {device: run for device, run in runs.items() if statuses_until([run], event["t"])[-1]["confirmed"]}
        findings.require(event["device"] in runs.keys() - witnesses.keys(), BY_MEETINGS, event["device"], "was provisioned, though it waited for no confirming")
        findings.require(event["source"] in (None, *witnesses), BY_MEETINGS, event["device"], f"was provisioned from {event['source']}, which is no witness")
        for device in runs.keys() - witnesses.keys():
            check_unconfirmed(history, findings, device, event["t"], witnesses, honest)


def check_unattested(history: History, findings: Findings) -> None:
    """A witness attests its snapshot, unless it knows that it lacks a roster. That takes a loss, a full disk, or a peer's warning."""
    for device, timeline in history.timelines.items():
        for time in (item["t"] for item in timeline if not isinstance(item, Run) and item["event"] == "snapshot unattested"):
            runs = [run for run in history.runs_of[device] if run.start < time]
            has_cause = may_still_await(history, runs, time) or may_warn(history, runs[-1], time, time)
            findings.require(has_cause, BY_MEETINGS, device, "did not attest its snapshot, though it can await no roster")


def may_still_await(history: History, runs: list[Run], time: float) -> bool:
    """Whether its meetings since the last loss or lack of room span less than a period. After that the wait is quiet."""
    waited = 0.0
    for run in reversed(runs):
        if run.on_damage:
            return True
        since = last_without_room(run, time)
        waited += time_between_meetings(run, since, time)
        if waited >= history.boots[0]["stale_after"]:
            return False
        if since or run.follows_loss:
            return True
    return False


def check_unconfirmed(history, findings, device, time, witnesses, honest):
    """It must have lost its past, and all the witnesses that it has met since or could meet now must have a key in common that it may doubt."""
    runs = runs_since_loss(history, device, time)
    statuses = statuses_until(runs, time)
    if not runs or any(status["confirmed"] for status in statuses):
        return findings.require(False, BY_MEETINGS, device, "is unconfirmed, though it has lost nothing since it was confirmed")
    met = [peer for run in runs for meeting, peer in meetings_with_witnesses(history, run) if meeting.body["outcome"] == "complete" and meeting.end < time]
    peers = [peer for peer in [*witnesses.values(), *met] if peer.device in honest]
    if peers:
        common = doubted(history, runs[-1], peers)
        # Only the device knows who its first witness was if that one called. Its word can count against it.
        if (doubt := statuses[-1]["partly_stale"]) and doubt["reason"] == "unconfirmed" and doubt["branch"] not in history.items.fillable_keys:
            common &= {doubt["branch"]}
        findings.require(common, BY_MEETINGS, device, f"stays unconfirmed, after {sorted(peer.device for peer in peers)}")


def runs_since_loss(history, device, time):
    """Those since the last wipe, old copy or damage before `time`. There are none without such a loss."""
    runs, has_lost = [], False
    for item in history.timelines[device]:
        if isinstance(item, Run):
            runs += [item] if has_lost and item.start < time else []
        elif item["t"] < time and (item["event"] in ("emptied", "examined") or item.get("kind") in ("wipe", "restore")):
            runs, has_lost = [], True
    return runs


def statuses_until(runs, time):
    return [call.body for run in runs for call in run.statuses() if call.end < time]
