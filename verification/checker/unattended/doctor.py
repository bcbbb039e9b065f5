"""Falsifies a real record in many ways at once, and requires the judge to raise the right alarm at a falsified event for each."""
from collections.abc import Callable

from .judge import FACTS_MISSED, NOT_KEPT, Judge
from .waits import LOSSES_OF_THE_STORE, Event


def refusal(reason: str) -> Event:
    return {"error": {"code": "stale", "stale": {"reason": reason}}}


def lie(events: list[Event], judge: Judge) -> list[str]:
    """Returns the checks that must fail."""
    due = list[str]()
    current = [event for event in events if event["t"] > judge.origin and "n" in event and not judge.devices[event["n"]].starts[event["run"]]["is_old"]]
    calls = [event for event in current if event["e"] == "call" and "error" not in event["reply"] and event["run"] == event["last_run"]]
    answers = [call for call in calls if call["path"] in ("trusted", "roster") and judge.states(judge.devices[call["n"]], call)]
    rosters = [call for call in answers if call["reply"].get("roster")]

    def pick(among: list[Event], fits: Callable[[Event], object], *checks: str) -> Event:
        event = next(event for event in among[len(among) // 2:] + among if "lie" not in event and fits(event))
        event["lie"] = True
        due.extend(checks)
        return event

    def hide(call: Event, ids: set[str], since: float = 0) -> None:
        """The device never lists these facts."""
        for event in events:
            if event.get("n") == call["n"] and event["t"] > since:
                if event["e"] == "arrivals":
                    event["ids"] = [id for id in event["ids"] if id not in ids]
                event["hides"] = event["e"] == "meeting"

    def is_from_peers(call: Event, ids: set[str]) -> bool:
        own = (each["args"].get("ids", [each["reply"].get("id", "")[:16]]) for each in calls if each["n"] == call["n"] and each["path"] in ("facts", "rosters", "revocations"))
        return not any(ids.intersection(each) for each in own)

    def of_team(call: Event) -> set[str]:
        return {fact.id for fact in judge.facts.rosters[call["args"]["team"]]}

    def of_key(call: Event) -> set[str]:
        return {fact.id for fact in judge.facts.by_id.values() if fact.revokes == call["args"]["key"]}

    def is_revoked(call: Event) -> bool:
        key, view = call["args"].get("key", ""), judge.view(judge.devices[call["n"]], call["t0"] - 15)
        return view.is_revoked(key) and any(fact.role == "device" and view.is_live(fact) for fact in judge.facts.enrollments[key]) and (
            judge.view(judge.devices["root"], call["t0"] - 15).is_revoked(key))

    def last_loss(call: Event) -> float:
        return max((event["t"] for event in losses if event["n"] == call["n"] and event["t"] < call["t0"]), default=0)

    def had_before_its_loss(call: Event) -> bool:
        device, loss = judge.devices[call["n"]], last_loss(call)
        return call["t"] < loss + judge.period and device.life(call["t"]).since == loss and bool(
            judge.view(device, loss - 0.001).roster(call["args"]["team"])[0]) and is_from_peers(call, of_team(call))

    losses = [event for event in current if event["e"] == "fault" and event["kind"] in LOSSES_OF_THE_STORE]
    pick(answers, is_revoked, "promise 3: no yes after an acknowledged revocation")["reply"]["answer"] = "trusted"
    pick(rosters, bool, "promises 2 and 5: an answer follows from the facts held")["reply"]["roster"]["version"] -= 1
    pick(rosters, bool, "promise 6: the age is true, and within the period")["reply"]["age_seconds"] = judge.period + 1
    pick(rosters, bool, "promise 6: only a no needs no witness")["reply"]["age_seconds"] = None
    pick(rosters, lambda call: call["t"] < last_loss(call) + 20,
         "promise 6: it has met a witness since its start, or its loss if it is a phone")["reply"]["age_seconds"] = 30
    pick(calls, lambda call: "hash" in call["reply"] and "/" in call["path"], "promise 1: a fact comes back byte for byte")["reply"]["hash"] = "0" * 64
    pick(calls, lambda call: call.get("is_spoiled"), "promise 1: a spoiled fact is refused")["reply"]["results"][0]["result"] = "stored"
    pick(calls, lambda call: call["path"] == "audit" and call["n"].startswith("laggard"),
         "promise 10: whole devices end with the same verdicts")["reply"]["verdicts_digest"] = "0" * 64
    pick(rosters, lambda call: call["is_final"], "promise 10: it answers in the end")["reply"] = refusal("expired")
    pick(rosters, lambda call: not judge.may_not_know(judge.devices[call["n"]], call), NOT_KEPT)["reply"] = refusal("not_kept")
    pick(rosters, lambda call: last_loss(call) and not judge.waits.may_have_gap(call), FACTS_MISSED)["reply"] = refusal("facts_missed")
    pick(current, lambda event: event.get("is_whole") and len(judge.devices[event["n"]].lives) == 1,
         "promise 1: an acknowledged fact outlasts a restart")["ids"].pop(1)

    call = pick(answers, lambda call: is_revoked(call) and is_from_peers(call, of_key(call)),
                "promise 4: the witness of a yes did not hold the revocation", "promise 9: a finished meeting brings each revocation")
    call["reply"].update(answer="trusted", witness=judge.facts.root, age_seconds=0)
    hide(call, of_key(call))
    for is_kept, brought in (True, "live fact"), (False, "head of a scope that is not kept"):
        call = pick(rosters, lambda call, is_kept=is_kept: call["is_final"] and judge.devices[call["n"]].keeps(call["args"]["team"]) == is_kept  # type: ignore[misc]
                    and not judge.view(judge.devices["root"], call["t"]).roster(call["args"]["team"])[1] and is_from_peers(call, of_team(call)),
                    f"promise 2: a finished meeting brings each {brought}", "an answer honours what the peers of finished meetings held",
                    "it honours the rosters of the witness that it names")
        call["reply"]["roster"] = None
        hide(call, of_team(call))
    call = pick(rosters, lambda call: "quiet" in call["args"]["team"] and had_before_its_loss(call),
                "promise 6: it honours for one period the rosters that it has lost or declined")
    call["reply"]["roster"] = None
    hide(call, of_team(call), last_loss(call))
    return list(dict.fromkeys(due))


def try_each_lie(events: list[Event]) -> bool:
    honest = Judge(events)
    due = lie(events, honest)
    alarms = Judge(events).alarms
    caught = {what: len(alarms[what]) > len(honest.alarms[what]) and any(alarm.get("lie") or alarm.get("hides") for alarm in alarms[what]) for what in due}
    for what, is_caught in caught.items():
        print(f"{'caught' if is_caught else 'MISSED'}: {what}")
    return all(caught.values())
