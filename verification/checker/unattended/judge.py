"""Holds the record against docs/promises.md. It excuses nothing: what breaks under a limit is reported under that limit's letter.

The record is read in the order of time. A device's **life** lasts from one loss of its store to the next.
"""
import collections
import math
from bisect import bisect_right
from dataclasses import dataclass, field

from .facts import ENROLLMENT, ID_DIGITS, REVOCATION, ROSTER, Fact
from .knowledge import Answer, Facts, Log, View
from .waits import LOSSES_OF_BOTH, LOSSES_OF_THE_STORE, ROUNDING, Event, Waits

QUESTIONS, SIGNINGS = ("trusted", "allowed", "roster"), ("enrollments", "revocations", "rosters")
NOT_KEPT = "promise 12: not_kept is said only of what the device need not know"
FACTS_MISSED = "promise 12: facts_missed lasts one period after a full disk or a loss"


@dataclass
class Life:
    since: float
    held: Log
    # What the peers of its finished meetings held, in the scopes that both keep, and their heads of all scopes.
    carried: Log = field(default_factory=Log)
    # The rosters of other scopes that those peers held beside a higher one by the same chain. No meeting offers these.
    replaced: Log = field(default_factory=Log)
    # The rosters of other scopes on peers of release 0.2.0.
    carried_by_old: Log = field(default_factory=Log)
    # When its last finished meeting with each such peer ended.
    met_old: dict[str, float] = field(default_factory=dict)
    cursors: dict[tuple[int, bool], int] = field(default_factory=dict)
    due: list[tuple[Fact, Event]] = field(default_factory=list)


@dataclass
class Device:
    lives: list[Life] = field(default_factory=lambda: [Life(0, Log())])
    starts: dict[int, Event] = field(default_factory=dict)
    listings: list[Event] = field(default_factory=list)
    # When each fault that lasts began, and when each last ended.
    began: dict[str, float] = field(default_factory=dict)
    ended: dict[str, float] = field(default_factory=dict)
    # The rosters that it has lost or declined, as a log and its time, and until when it must wait for them.
    missed: list[tuple[Log, float, float]] = field(default_factory=list)

    def life(self, time: float) -> Life:
        return self.lives[bisect_right(self.lives, time, key=lambda life: life.since) - 1]

    def keeps(self, scope: str) -> bool:
        return (scope + "/").startswith(keep + "/") if (keep := self.starts[1]["keep"]) else True

    def was(self, fault: str, since: float) -> bool:
        return fault in self.began or self.ended.get(fault, 0) > since


class Judge:
    def __init__(self, events: list[Event]) -> None:
        (begin,) = (event for event in events if event["e"] == "begin")
        self.origin, self.period = begin["t"], begin["period"]
        self.facts = Facts((Fact(event["id"], bytes.fromhex(event["bytes"])) for event in events if event["e"] == "fact"), begin["root"])
        self.counts, self.alarms = collections.Counter[str](), collections.defaultdict[str, list[Event]](list)
        self.devices, self.by_key = collections.defaultdict[str, Device](Device), dict[str, Device]()
        self.spoiled, self.audits = set[str](), dict[str, Event]()
        self.waits = Waits(events, self.period)
        for event in events:
            if event["e"] == "arrivals":
                self.devices[event["n"]].listings.append(event)
        steps = {"start": self.start, "stopped": self.stop, "fault": self.suffer, "over": self.recover, "arrivals": self.take_listing,
                 "meeting": self.meet, "call": self.take_call}
        for event in events:
            if event["e"] in steps:
                steps[event["e"]](self.devices[event["n"]], event)
            elif event["e"] in ("no start", "died", "hung", "recorder failed"):
                self.check("it starts, and neither dies nor hangs", False, event)
        self.check_ending()

    def check(self, what: str, holds: object, event: Event, **more: object) -> None:
        if event.get("n") and self.devices[event["n"]].starts[event["run"]]["is_old"]:
            self.counts[f"release 0.2.0, not judged: checks that {'held' if holds else f'broke: {what}'}"] += 1
            return
        self.counts[what] += 1
        if not holds:
            self.alarms[what].append({"at": round(event["t"] - self.origin, 2), **more, **event, "ids": None})

    def view(self, device: Device, time: float) -> View:
        return View(self.facts, (device.life(time).held, time))

    def start(self, device: Device, event: Event) -> None:
        device.starts[event["run"]], self.by_key[event["key"]] = event, device
        self.check("it starts, and neither dies nor hangs", True, event)

    def stop(self, _: Device, event: Event) -> None:
        if event["how"] == 15:
            self.check("it exits with 0 when told to stop", event["exit"] == 0, event)

    def suffer(self, device: Device, event: Event) -> None:
        kind, time, last = event["kind"], event["t"], device.lives[-1]
        self.counts[f"faults: {kind}"] += 1
        if kind in LOSSES_OF_THE_STORE + LOSSES_OF_BOTH:
            device.lives.append(Life(time, Log(dict(last.held.revoked) if kind in LOSSES_OF_THE_STORE else None)))
            is_remembered = kind in LOSSES_OF_THE_STORE and not device.starts[event["run"]]["is_old"]
            device.missed = [*device.missed, (last.held, time, time + self.period)] if is_remembered else []
        elif kind in ("full", "cut", "compact"):
            device.began[kind] = time

    def recover(self, device: Device, event: Event) -> None:
        device.began.pop(event["kind"], None)
        device.ended[event["kind"]] = event["t"]

    def hold(self, device: Device, ids: list[str], event: Event) -> None:
        for id in ids:
            if id in self.facts.by_id:
                device.life(event["t0"]).held.add(self.facts.by_id[id], event["t"])

    def take_listing(self, device: Device, event: Event) -> None:
        life = device.life(event["t0"])
        self.hold(device, event["ids"], event)
        view, listed = View(self.facts, (life.held, event["t"])), set(event["ids"])
        self.check("promise 1: no spoiled fact is listed", not listed & self.spoiled, event)
        for fact in life.held.order if event["is_whole"] else ():
            if life.held.since[fact.id] < event["t0"]:
                self.check("promise 1: an acknowledged fact outlasts a restart", fact.id in listed or self.may_drop(device, fact, view, listed), event, fact=fact.id)
        due, life.due = [each for each in life.due if each[1]["t"] < event["t0"]], [each for each in life.due if each[1]["t"] >= event["t0"]]
        for fact, meeting in due:
            if fact.revokes:
                if any(map(view.is_live, self.facts.enrollments[fact.revokes])):
                    self.check("promise 9: a finished meeting brings each revocation", view.is_revoked(fact.revokes), meeting, fact=fact.id)
            elif not view.is_cut_off(fact):
                is_head = fact.kind == ROSTER and not all(each.keeps(fact.scope) for each in (device, self.by_key[meeting["report"]["peer"]]))
                self.check(f"promise 2: a finished meeting brings each {'head of a scope that is not kept' if is_head else 'live fact'}",
                           view.has(fact) or is_head and view.is_replaced(fact), meeting, fact=fact.id)

    def may_drop(self, device: Device, fact: Fact, view: View, listed: set[str]) -> bool:
        """Only `compact` drops facts: those that are cut off, and other scopes' rosters that their signers have replaced."""
        if not device.was("compact", device.lives[-1].since) or fact.kind == REVOCATION:
            return False
        return view.is_cut_off(fact) or fact.kind == ROSTER and not device.keeps(fact.scope) and view.is_replaced(fact)

    def meet(self, device: Device, event: Event) -> None:
        report, peer = event["report"], self.by_key[event["report"]["peer"]]
        self.counts[f"sides of meetings: {report['outcome']}"] += 1
        began = event["ended"] - report["millis"] / 1000 - 0.1
        life, given = device.life(event["t0"]), peer.life(began)
        if report["outcome"] not in ("complete", "partial") or report.get("fault") or given is not peer.life(event["ended"] + ROUNDING):
            return
        is_old = any(start["is_old"] for start in (device.starts[event["run"]], [start for start in peer.starts.values() if start["t"] < began + 0.1][-1]))
        if is_old:
            life.met_old[report["peer"]] = event["ended"]
        if report["unsettled"]:
            if not is_old and device.was("full", began) and not peer.was("full", began):
                device.missed.append((given.held, began, began + self.period))
            return
        cursor = life.cursors.get((id(given), is_old), 0)
        while cursor < len(given.held.order) and given.held.since[(fact := given.held.order[cursor]).id] < began:
            cursor += 1
            subject = next(iter(self.facts.enrollments[fact.revokes]), None) if fact.revokes else fact
            if not subject or subject.kind not in (ENROLLMENT, ROSTER):
                continue
            is_shared = subject.role in ("admin", "device") or device.keeps(subject.scope) and peer.keeps(subject.scope)
            if not is_shared and fact.kind == ROSTER and not is_old and View(self.facts, (given.held, event["t"])).is_replaced(fact):
                life.replaced.add(fact, event["t"])
                life.due.append((fact, event))
            elif is_shared or fact.kind == ROSTER and not is_old:
                life.carried.add(fact, event["t"])
                life.due.append((fact, event))
            elif fact.kind == ROSTER:
                life.carried_by_old.add(fact, event["t"])
        life.cursors[id(given), is_old] = cursor

    def take_call(self, device: Device, call: Event) -> None:
        path, reply, error = call["path"], call["reply"], call["reply"].get("error", {}).get("code")
        self.counts["requests"] += 1
        if error == "disk_full":
            self.check("promise 12: only a full disk is called full", device.was("full", call["t0"] - 2), call)
        if error != "no reply":
            self.check("no request fails with an error of the daemon", error not in ("failed", "damaged"), call)
        if path == "revocations" and error not in ("no reply", "unknown_key", "not_entitled"):
            self.check("promise 3: revoking always works", not error, call)
        if path in QUESTIONS and error in (None, "stale") and call["run"] == call["last_run"]:
            self.take_question(device, call)
        elif error:
            return
        elif path.startswith("facts/"):
            self.check("promise 1: a fact comes back byte for byte", reply["hash"] == path[6:], call)
        elif call.get("is_spoiled"):
            self.spoiled.update(call["args"]["ids"])
            self.check("promise 1: a spoiled fact is refused", reply["results"][0]["result"] == "refused", call)
        elif path == "facts":
            self.hold(device, [id for id, each in zip(call["args"]["ids"], reply["results"], strict=True) if each["result"] == "stored"], call)
        elif path in SIGNINGS:
            self.hold(device, [reply["id"][:ID_DIGITS]], call)
        elif path == "audit":
            self.audits[call["n"]] = call

    def take_question(self, device: Device, call: Event) -> None:
        reply, team = call["reply"], call["args"].get("team", "")
        reason = reply["error"]["stale"]["reason"] if "error" in reply else None
        if call["path"] == "roster" and not device.starts[call["run"]]["is_old"]:
            who = "a laggard" if "laggard" in call["n"] else "a whole device" if device.keeps("") else "a kept team" if device.keeps(team) else "another scope"
            self.counts[f"rosters, {who}: {reason or 'answered'}"] += 1
        if call["is_final"]:
            self.check("promise 10: it answers in the end", not reason or reason == "not_kept" and self.may_not_know(device, call), call)
        if reason == "not_kept":
            self.check(NOT_KEPT, self.may_not_know(device, call), call)
        elif reason == "facts_missed":
            self.check(FACTS_MISSED, call["path"] != "trusted" and self.waits.may_have_gap(call), call)
        elif not reason:
            roster = reply.get("roster")
            said = reply["answer"] in ("trusted", "allowed") if call["path"] != "roster" else roster and (roster["version"], frozenset(roster["members"]))
            self.counts["answers"] += 1
            self.check_revocations(device, call, said)
            self.check_age(device, call)
            self.check_answer(device, call, said)

    def may_not_know(self, device: Device, call: Event) -> bool:
        """A partial device keeps every admin and device, and the heads of all teams."""
        key, team = call["args"].get("key"), call["args"].get("team")
        is_other_scope = team is not None and not device.keeps(team)

        def is_unknown(view: View) -> bool:
            if key and not any(view.is_live(fact) and (fact.role != "subkey" or device.keeps(fact.scope)) for fact in self.facts.enrollments[key]):
                return not view.is_revoked(key)
            roster, is_below_conflict = view.roster(team or "")
            members = roster[1] if roster else frozenset()
            if is_other_scope:
                return is_below_conflict or bool(key) and key not in members
            # The key may also be a subkey of a listed member from another scope.
            return key not in members and bool(key) and any(
                view.is_live(fact) and not device.keeps(fact.scope) for member in members for fact in self.facts.enrollments[member])

        states = self.states(device, call)
        return not device.keeps("") and (not states and (is_other_scope or bool(key)) or any(map(is_unknown, states)) or is_other_scope and self.waits.may_await_whole_witness(call))

    def check_revocations(self, device: Device, call: Event, said: Answer) -> None:
        if key := call["args"].get("key"):
            witness, age = self.by_key.get(call["reply"].get("witness")), call["reply"].get("age_seconds")
            if self.view(device, call["t0"]).is_finished(key):
                self.check("promise 3: no yes after an acknowledged revocation", not said, call)
            elif View(self.facts, *((life.held, call["t0"]) for life in device.lives)).is_finished(key):
                self.check("limit C, promise 3: no yes after the loss of both folders", not said, call)
            if said and witness:
                self.check("promise 4: the witness of a yes did not hold the revocation", not self.view(witness, call["t0"] - age - ROUNDING).is_finished(key), call)

    def check_age(self, device: Device, call: Event) -> None:
        age, start = call["reply"].get("age_seconds"), device.starts[call["run"]]
        if age is None:
            self.check("promise 6: only a no needs no witness", call["reply"].get("answer") in ("untrusted", "denied"), call)
            return
        alone = call["t0"] - device.began.get("cut", math.inf)
        self.check("promise 6: the age is true, and within the period", alone - ROUNDING <= age <= self.period, call)
        earliest = device.lives[-1].since if start["is_phone"] else start["t"]
        self.check("promise 6: it has met a witness since its start, or its loss if it is a phone", call["t"] - age + ROUNDING >= earliest, call)

    def states(self, device: Device, call: Event) -> list[View]:
        """What the device can have held. There are none unless the same run was listed after the call."""
        after = bisect_right(device.listings, call["t"], key=lambda listing: listing["t0"])
        if after == len(device.listings) or device.listings[after]["run"] != call["run"]:
            return []
        view, news, team = self.view(device, call["t0"]), Log(), call["args"].get("team")
        for listing in device.listings[bisect_right(device.listings, call["t0"], key=lambda listing: listing["t"]):after + 1]:
            for fact in filter(None, map(self.facts.by_id.get, listing["ids"])):
                if (fact.kind != ROSTER or fact.scope == team) and not view.has(fact):
                    news.add(fact, len(news.order) + 1)
        return [view.plus((news, count)) for count in range(len(news.order) + 1)]

    def check_answer(self, device: Device, call: Event, said: Answer) -> None:
        time, life, team = call["t0"], device.life(call["t0"]), call["args"].get("team", "")
        question, states = (call["path"], call["args"].get("key", ""), team), self.states(device, call)
        if not states:
            self.counts["answers with no listing after them"] += 1
            return
        self.check("promises 2 and 5: an answer follows from the facts held", any(view.answer(*question) == said for view in states), call)
        if not any(view.answer(*question) == said for view in states):
            return

        def hold_against(what: str, *parts: tuple[Log, float]) -> None:
            self.check(what, any(view.plus(*parts).answer(*question) == said for view in states), call)

        hold_against("an answer honours what the peers of finished meetings held", (life.carried, time))
        if team:
            is_below_conflict = any(view.plus((life.carried, time)).roster(team)[1] for view in states)
            hold_against("below a conflict, " * is_below_conflict + "it honours the replaced rosters that those peers held",
                         (life.carried, time), (life.replaced, time))
        if said is False or not team:
            return
        if life.carried_by_old.order and not device.keeps(team):
            met_old = max((ended for key, ended in life.met_old.items() if self.by_key[key].keeps(team)), default=0)
            is_later = call["t"] - (call["reply"]["age_seconds"] or 0) >= met_old
            hold_against("it honours other scopes' rosters on peers of release 0.2.0" + ", if it has had a witness since" * is_later,
                         (life.carried, time), (life.carried_by_old, time))
        if missed := [(log, then) for log, then, until in device.missed if then < time and call["t"] < until]:
            hold_against("promise 6: it honours for one period the rosters that it has lost or declined", *missed)
        elif len(device.lives) > 1:
            hold_against("limit A or C: it honours the rosters that it has lost, also later", *((each.held, time) for each in device.lives))
        if (witness := self.by_key.get(call["reply"].get("witness"))) and call["reply"]["age_seconds"] is not None:
            then = time - call["reply"]["age_seconds"] - ROUNDING
            if witness.life(then) is witness.life(then + 2 * ROUNDING):
                hold_against("it honours the rosters of the witness that it names", (witness.life(then).held, then))
                theirs = self.view(witness, then)
                self.counts["answers by a whole device that lacked some of its witness's rosters of the team"] += device.keeps("") and any(
                    theirs.is_live(fact) and not states[-1].has(fact) for fact in self.facts.rosters[team])

    def check_ending(self) -> None:
        root = self.audits["root"]
        last = self.view(self.devices["root"], root["t"])
        for name, device in self.devices.items():
            audit = self.audits.get(name)
            self.check("promise 10: every device passes its audit in the end", audit and not audit["reply"]["disagreements"], audit or root)
            if audit and device.keeps(""):
                self.check("promise 10: whole devices end with the same verdicts", audit["reply"]["verdicts_digest"] == root["reply"]["verdicts_digest"], audit)
            for key in device.lives[-1].held.revoked:
                self.check("promise 9: each revocation that a device has kept reaches the root", last.is_finished(key) or not any(map(last.has, self.facts.enrollments[key])), root, key=key)
