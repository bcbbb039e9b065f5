"""Holds each answer against a **twin**: a whole device that had the same meetings, with peers that were whole too.

A twin gets all that its peer's twin has in each meeting that ran to its end. So a removal must also cross a chain of partial
devices. Only subkeys stay within the scopes that both sides keep. The judge knows nothing of heads, streams or commits.
"""
import collections
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from ..judge.rules import within

Event = dict[str, Any]
LOSSES_OF_THE_STORE, LOSSES_OF_BOTH = ("wipe", "old-store"), ("new-disk", "old-folder")
YES = ("trusted", "allowed")
OLD_PEER = "a peer of the earlier release held a later roster (bug 9900)"
BELOW_A_CONFLICT = "it answers from below a conflict, without a version that its partial peers did not pass on (bug 11600)"


class Rules:
    """docs/trust.md, for a set of facts that has one bit for each."""

    def __init__(self, events: list[Event]) -> None:
        self.facts = {event["id"]: event for event in events if event["e"] == "fact"}
        self.bit = {id: 1 << number for number, id in enumerate(self.facts)}
        self.revocations, self.of_subkeys = collections.defaultdict[str, int](int), collections.defaultdict[str, int](int)
        self.rosters, self.enrollments = (collections.defaultdict[str, list[Event]](list) for _ in range(2))
        self.roots = {key for fact in self.facts.values() for key in fact["body"].get("roots", ())}
        for fact in self.facts.values():
            fact["chain"], body = list(self.authors_up_from(fact)), fact["body"]
            if body["kind"] == "revocation":
                self.revocations[body["key"]] |= self.bit[fact["id"]]
            elif body["kind"] in ("roster", "enrollment"):
                (self.rosters[body["team"]] if body["kind"] == "roster" else self.enrollments[body["key"]]).append(fact)
        for key, (fact, *_) in self.enrollments.items():
            if fact["body"]["role"] == "subkey":
                self.of_subkeys[self.facts[fact["via"]]["body"]["scope"]] |= self.bit[fact["id"]] | self.revocations[key]
        self.all_rosters = self.mask(fact["id"] for facts in self.rosters.values() for fact in facts)
        self.all_revocations = sum(self.revocations.values())

    def authors_up_from(self, fact: Event) -> Iterator[str]:
        while fact and fact["via"]:
            yield fact["author"]
            fact = self.facts.get(fact["via"], {})

    def mask(self, ids: Iterable[str]) -> int:
        return sum({self.bit.get(id, 0) for id in ids})

    def live(self, facts: list[Event], held: int) -> list[Event]:
        return [fact for fact in facts if self.bit[fact["id"]] & held and not any(self.revocations[key] & held for key in fact["chain"])]

    def lists(self, team: str, held: int) -> dict[int, set[tuple[str, ...]]]:
        lists = collections.defaultdict[int, set[tuple[str, ...]]](set)
        for fact in self.live(self.rosters[team], held):
            lists[fact["body"]["version"]].add(tuple(fact["body"]["members"]))
        return lists

    def is_top_in_conflict(self, team: str, held: int) -> bool:
        return bool(lists := self.lists(team, held)) and len(lists[max(lists)]) > 1

    def replaced(self, team: str, held: int) -> int:
        """The rosters that are no heads, since the same chain has signed a higher version."""
        live = self.live(self.rosters[team], held)
        return self.mask(fact["id"] for fact in live if any(other["chain"] == fact["chain"] and other["body"]["version"] > fact["body"]["version"] for other in live))

    def answer(self, op: str, key: str, team: str, held: int) -> object:
        lists = self.lists(team, held)
        version = max((version for version in lists if len(lists[version]) == 1), default=None)
        members = list[str](*lists[version]) if version else []
        if op == "roster":
            return version, members
        ways = {fact["author"] if fact["body"]["role"] == "subkey" else key for fact in self.live(self.enrollments[key], held)} | {key} & self.roots
        return not self.revocations[key] & held and bool(ways if op == "trusted" else ways & set(members))


@dataclass(frozen=True)
class Twin:
    since: float = 0
    facts: int = 0
    # With what the earlier release held of scopes that one side did not keep.
    with_old: int = 0
    # The rosters that the device knows it has lost or declined, and until when it must wait for them.
    missed: int = 0
    missed_until: float = 0
    losses: int = 0
    # What the device had listed when it lost its store, and the rosters that a peer had listed before a finished meeting, if both kept the team.
    within_reach: int = 0


class Judge:
    def __init__(self, events: list[Event]) -> None:
        self.rules, self.period = Rules(events), events[0]["period"]
        self.kinds = {event["dev"]: event for event in events if event["e"] == "kind"}
        self.counts, self.violations = collections.Counter[str](), list[tuple[str, Event]]()
        self.twins = {name: [Twin()] for name in self.kinds}
        self.listings = collections.defaultdict[tuple[str, int], list[Event]](list)
        self.is_full, self.has_compacted = collections.defaultdict[str, bool](bool), set[str]()
        self.last_listed, self.met = collections.defaultdict[str, int](int), collections.defaultdict[str, list[tuple[Event, int]]](list)
        self.yeses = list[Event]()
        for line, event in enumerate(events, 1):
            event["line"] = line
            if event["e"] == "listing":
                listings = self.listings[event["dev"], event["run"]]
                event["mask"] = self.rules.mask(event["ids"]) | (0 if event["anew"] else listings[-1]["mask"])
                listings.append(event)
        steps = {"listing": self.list, "fault": self.suffer, "over": self.recover, "meeting": self.meet, "call": self.check_call}
        for event in events:
            if event["e"] in steps:
                steps[event["e"]](event)
            self.require(event["e"] not in ("died", "hung"), "it crashed or hung", event)
            self.counts["revocations that were in force before an import had returned"] += event["e"] == "said no" and event["is_ahead"]
        for call in self.yeses:
            self.check_witnesses(call)

    def require(self, holds: object, what: str, event: Event) -> None:
        if not holds:
            self.violations.append((what, event))

    def twin(self, device: str, time: float) -> Twin:
        twins = self.twins[device]
        return twins[max(0, bisect_right(twins, time, key=lambda twin: twin.since) - 1)]

    def change(self, device: str, event: Event, **fields: Any) -> None:
        self.twins[device].append(Twin(**{**vars(self.twins[device][-1]), "since": event["t1"], **fields}))

    def give(self, device: str, event: Event, facts: int, with_old: int = 0) -> None:
        twin = self.twins[device][-1]
        self.change(device, event, facts=twin.facts | facts, with_old=twin.with_old | facts | with_old)

    def keeps(self, device: str, scope: str) -> bool:
        return not (keep := self.kinds[device]["keep"]) or any(within(scope, kept) for kept in keep)

    def list(self, event: Event) -> None:
        device = event["dev"]
        lost = self.last_listed[device] & ~event["mask"]
        if lost and device in self.has_compacted:
            lost = self.rules.mask(id for id, bit in self.rules.bit.items() if bit & lost and not self.may_drop(device, id, event["mask"]))
        self.require(not lost, "it has lost facts", event)
        self.last_listed[device] = event["mask"]
        self.give(device, event, event["mask"])

    def may_drop(self, device: str, id: str, held: int) -> bool:
        """`compact` drops what is cut off, and other scopes' rosters that their signers have replaced."""
        fact = self.rules.facts[id]
        if not self.rules.live([fact], held | self.rules.bit[id]):
            return fact["body"]["kind"] != "revocation"
        team = fact["body"].get("team")
        rivals = self.rules.live(self.rules.rosters[team], held) if team and not self.keeps(device, team) else []
        return any(other["chain"] == fact["chain"] and other["body"]["version"] > fact["body"]["version"] for other in rivals)

    def suffer(self, event: Event) -> None:
        device, kind = event["dev"], event["kind"]
        twin, listed = self.twins[device][-1], self.last_listed[device]
        self.counts[f"faults: {kind}"] += 1
        self.is_full[device] |= kind == "full"
        if kind == "compact":
            self.has_compacted.add(device)
        elif kind in LOSSES_OF_THE_STORE + LOSSES_OF_BOTH:
            remembers, self.last_listed[device] = kind in LOSSES_OF_THE_STORE, 0
            revocations = twin.facts & self.rules.all_revocations * remembers
            self.change(device, event, facts=revocations, with_old=revocations, losses=twin.losses + 1,
                        missed=listed & self.rules.all_rosters * remembers, missed_until=event["t1"] + self.period, within_reach=listed * remembers)

    def recover(self, event: Event) -> None:
        self.is_full[event["dev"]] &= event["kind"] != "full"

    def meet(self, event: Event) -> None:
        report, pair = event["report"], (event["dev"], event["peer"])
        has_ended = report.get("outcome") in ("complete", "partial") and not report.get("fault")
        self.counts[f"meetings: {report.get('outcome', 'failed')}"] += 1
        before = {name: self.twin(name, event["t0"]) for name in pair}
        is_sound = all(before[name].losses == self.twins[name][-1].losses for name in pair)
        unshared = sum(mask for scope, mask in self.rules.of_subkeys.items() if not all(self.keeps(name, scope) for name in pair))
        for giver, taker in pair, pair[::-1]:
            given = before[giver].facts & ~unshared
            self.met[taker].append((event, given))
            if not (has_ended and is_sound):
                continue
            self.change(taker, event, within_reach=self.twins[taker][-1].within_reach | self.offered(event, giver))
            if report["unsettled"]:
                if self.is_full[taker] and not self.kinds[giver]["is_old"] and not self.kinds[taker]["is_old"]:
                    self.change(taker, event, missed=given & self.rules.all_rosters, missed_until=event["t0"] + self.period)
                continue
            if report["outcome"] == "complete":
                self.check_arrived(event, giver, taker)
            if any(self.kinds[name]["is_old"] for name in pair):
                unkept = (facts for team, facts in self.rules.rosters.items() if not all(self.keeps(name, team) for name in pair))
                given &= ~self.rules.mask(fact["id"] for facts in unkept for fact in facts)
            self.give(taker, event, given, before[giver].facts & ~unshared)

    def offered(self, meeting: Event, giver: str) -> int:
        """The rosters that one side had listed before the meeting, of the teams that both keep."""
        run = meeting["run" if giver == meeting["dev"] else "peer_run"]
        listed = next((each["mask"] for each in reversed(self.listings[giver, run]) if each["t1"] < meeting["t0"]), 0)
        shared = (facts for team, facts in self.rules.rosters.items() if all(self.keeps(meeting[side], team) for side in ("dev", "peer")))
        return listed & self.rules.mask(fact["id"] for facts in shared for fact in facts)

    def check_arrived(self, meeting: Event, giver: str, taker: str) -> None:
        runs = {meeting["dev"]: meeting["run"], meeting["peer"]: meeting["peer_run"]}
        given = [each["mask"] for each in self.listings[giver, runs[giver]] if each["t1"] < meeting["t0"]]
        held = next((each["mask"] for each in self.listings[taker, runs[taker]] if each["t0"] > meeting["t1"]), None)
        if given and held is not None:
            missing = given[-1] & ~held & self.rules.all_rosters
            rosters = [self.rules.facts[id] for id, bit in self.rules.bit.items() if bit & missing] if missing else []
            self.counts["sides of complete meetings"] += 1
            self.require(not self.rules.live(rosters, held | given[-1]), "a complete meeting has left a live roster behind", meeting)

    def states(self, call: Event) -> Iterator[int]:
        """What the device can have held. There are none unless one store was listed before and after the call."""
        listings = self.listings[call["dev"], call["run"]]
        before = bisect_right(listings, call["t0"], key=lambda each: each["t1"])
        after = bisect_left(listings, call["t1"], key=lambda each: each["t0"])
        if before and after < len(listings) and not any(each["anew"] for each in listings[before:after + 1]):
            yield (held := listings[before - 1]["mask"])
            for id in (id for each in listings[before:after + 1] for id in each["ids"]):
                yield (held := held | self.rules.bit.get(id, 0))

    def check_call(self, call: Event) -> None:
        if call["op"] not in ("trusted", "allowed", "roster"):
            return
        device, reply, key, team = call["dev"], call["reply"], call["args"].get("key", ""), call["args"].get("team", "")
        kind = "old" if self.kinds[device]["is_old"] else "whole" if not self.kinds[device]["keep"] else "partial"
        where = f"{kind}, {'no team' if not team else 'kept team' if self.keeps(device, team) else 'other team'}"
        outcome = "answered" if "error" not in reply else f"refused as {(reply['why'] or {}).get('reason', reply['error'])}"
        if call["op"] == "roster" and call.get("just_met"):
            self.counts[f"rosters just after a meeting, {where}: {outcome}"] += 1
        twin = self.twin(device, call["t0"])
        if "error" in reply:
            is_due = call.get("is_due") and (self.keeps(device, team) or kind != "old" and call["op"] == "roster"
                                             and not self.rules.is_top_in_conflict(team, twin.facts))
            self.require(not is_due or call["op"] != "roster", "it refuses, though faults are over", call)
            return
        roster, revocations = reply.get("roster") or {}, self.rules.revocations[key]
        said = (roster.get("version"), roster.get("members", [])) if call["op"] == "roster" else reply["answer"] in YES
        if said is True:
            self.require(not revocations & twin.facts, "a yes for a key whose revocation it has had", call)
            self.yeses.append(call)
        elif said is False and revocations and not reply.get("witness"):
            # A revocation may be in force before it is listed.
            if not any(self.rules.revocations[above] for fact in self.rules.enrollments[key] for above in fact["chain"]):
                self.give(device, call, revocations)
            return
        self.check_answer(call, said, twin, where)

    def check_witnesses(self, yes: Event) -> None:
        recent = (given for meeting, given in self.met[yes["dev"]] if meeting["t0"] < yes["t1"] and yes["t0"] < meeting["t1"] + self.period)
        revocations = self.rules.revocations[yes["args"]["key"]]
        self.counts["yeses held against their witnesses"] += 1
        self.require(any(not given & revocations for given in recent), "it has met nobody in the period who lacked the revocation", yes)

    def check_answer(self, call: Event, said: object, twin: Twin, where: str) -> None:
        device, team, states = call["dev"], call["args"].get("team", ""), list(self.states(call))

        def follows_with(more: int) -> bool:
            return any(self.rules.answer(call["op"], call["args"].get("key", ""), team, held | more) == said for held in states)

        def follows_from_heads(more: int) -> bool:
            """Only the replaced rosters that no meeting could have brought are left out. The heads and all revocations still count."""
            known = states[-1] | more
            return self.rules.is_top_in_conflict(team, known) and follows_with(more & ~(self.rules.replaced(team, known) & ~twin.within_reach))

        missed = twin.missed * (call["t1"] < twin.missed_until)
        if not states:
            self.counts["answers that were not judged"] += 1
        elif follows_with(twin.facts | missed):
            self.counts[f"answers as the twin's, {where}"] += 1
            self.require(said is not True or follows_with(twin.with_old | missed) or self.kinds[device]["is_old"] or self.keeps(device, team), OLD_PEER, call)
        elif self.keeps(device, team) and follows_with(0) and follows_from_heads(twin.facts | missed):
            self.require(False, BELOW_A_CONFLICT, call)
        else:
            self.require(False, "it answers without a roster that it has lost or declined" if follows_with(twin.facts) else "its twin answers otherwise", call)
