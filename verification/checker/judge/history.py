"""Reads history files into each device's runs, and says what a run is known to have held, and when."""
import json
import math
import sys
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

from .rules import Catalog, Trust, within

SIGNING = ("enrollments", "rosters", "revocations")
MAY_HAVE_SIGNED = (None, "failed", "disk_full", "damaged")
DAMAGE = ("flip", "truncate", "delete")
# Any other decision on a signed request is an answer to "allowed", and is judged as one.
BAD_REQUESTS = ("malformed", "badly_signed", "misaddressed", "expired", "replayed", "forgotten")
FULL_DISK_BYTES = 1 << 20
# The default reserve, and as much again for a store that is being written.
TIGHT_DISK_BYTES = 32 << 20


def read_folder(folder):
    """Yields each file's events. A file found twice, as after two collections, counts once, by its longer copy."""
    paths = {path.name: path for path in sorted(folder.rglob("*.jsonl"), key=lambda path: path.stat().st_size)}
    for path in paths.values():
        with open(path) as lines:
            yield (json.loads(line) for line in lines if line.endswith("\n"))


@dataclass(slots=True)
class Call:
    run: "Run"
    op: str
    args: dict
    start: float
    end: float = math.inf
    body: dict = None  # of a success
    error: str = None
    free: float = math.inf  # bytes of the disk, which are on record only if they were few
    staleness: dict = None  # of a refusal
    asked_as: str = None  # if `op` stands for another way to ask the same
    complaint: str = ""  # about a bad request

    def __str__(self):
        return f"{self.run.device} {self.op} {str(self.args)[:120]} at {self.start:.6f}"

    def asks_for(self, view):
        if edit := view["body"].get("edit"):
            members, version = set(self.args.get("members", ())), self.body["body"].get("version") if self.body else self.args.get("version")
            is_its_roster = self.op == "rosters" and self.args["team"] == edit["team"] and version in (None, edit["version"])
            return is_its_roster and members.issuperset(edit["added"]) and members.isdisjoint(edit["dropped"])
        asked = {**self.args, **({"key": self.args["consent"]["key"]} if "consent" in self.args else {})}
        fields = asked.keys() & {"key", "role", "team", "members", "version"}
        return self.op == view["body"]["kind"] + "s" and all(view["body"][field] == asked[field] for field in fields)

    def acknowledged(self):
        """The facts that this reply says are durable and in force."""
        if self.body and self.op == "arrivals":
            return self.body["ids"]
        if self.body and self.op == "facts":
            return [each["id"] for each in self.body["results"] if each["result"] in ("stored", "already_held")]
        return [self.body["id"]] if self.body and self.op in SIGNING else []

    def pending(self):
        return {each["id"] for each in self.body["results"] if each["result"] == "pending"} if self.body and self.op == "facts" else set()


class Numbering:
    """Sets of facts as bit masks, since a history compares tens of thousands of sets of as many facts."""

    def __init__(self):
        self.numbers, self.ids = {}, []

    def number(self, id):
        if id not in self.numbers:
            self.numbers[id] = len(self.ids)
            self.ids.append(id)
        return self.numbers[id]

    def mask(self, ids):
        numbers = [self.number(id) for id in ids]
        bits = bytearray(max(numbers, default=0) // 8 + 1)
        for number in numbers:
            bits[number >> 3] |= 1 << (number & 7)
        return int.from_bytes(bits, "little")

    def members(self, mask):
        return [self.ids[number] for number, bit in enumerate(bin(mask)[:1:-1]) if bit == "1"] if mask else []


@dataclass(slots=True)
class Holding:
    """Some facts, and how far into the run's arrivals the last of them stands."""

    time: float
    mask: int
    length: int
    notices: frozenset = frozenset()  # pending ones, and quiet revocations: they revoke, though they are no arrivals


class Run:
    """One process of one device."""

    def __init__(self, device, start):
        self.device, self.start, self.end = device, start, start
        self.all_calls = []
        self.death = self.stop = None
        self.linked_at = math.inf
        self.on_damage = self.is_old = self.lacks_forgotten = False
        self.damaged_files = ()
        self.follows_loss = False  # it is the first after a wipe or a restore
        self.is_sealed = False  # at its start, the store's seal named a mount in which it had had its second word
        self.contacts, self.visits = [], []  # its meetings, and those of them that may have been with a witness
        self.hearings = []  # from when until when a peer that it refused may have named revoked keys to it
        self.refused_meetings = []  # the peer, the start and the end of each in which either side had shut the other out
        self.readiness = None
        self.may_wait = frozenset()  # the notices that may be pending at some time in it
        self.may_be_quiet = set()  # the same for quiet revocations

    def __str__(self):
        return f"{self.device}, started at {self.start:.6f}"

    def answers(self, *ops):
        return [call for call in self.calls if call.body and call.op in ops]

    def statuses(self):
        return [call for call in self.all_calls if call.op == "status" and call.body]

    def work_out(self, numbering, catalog):
        """On a damaged disk the device owes everything until it says that it has mended, so that much is judged."""
        self.catalog, self.sound_until = catalog, math.inf
        self.tight_since = min((call.start for call in self.all_calls if call.free < TIGHT_DISK_BYTES), default=math.inf)
        if self.on_damage:
            self.sound_until = max((call.start for call in self.statuses() if not call.body["mended"]), default=0)
        # A compaction ends the cursors, so what follows is judged by the next run's first listing.
        self.compacted_at = min((call.start for call in self.all_calls if call.op == "compaction"), default=math.inf)
        self.sound_until = min(self.sound_until, self.compacted_at)
        self.calls = sorted((call for call in self.all_calls if call.end <= self.sound_until), key=lambda call: call.end)
        self.arrivals, self.listings, self.length_at, mask = [], [], {0: 0}, 0
        for call in self.answers("arrivals"):
            if call.body["ids"]:
                self.arrivals += call.body["ids"]
                self.length_at[call.body["next"]] = len(self.arrivals)
                mask |= numbering.mask(call.body["ids"])
            else:
                self.listings.append(Holding(call.start, mask, len(self.arrivals)))
        self.place = {id: place for place, id in enumerate(self.arrivals)}
        self.acks = [Holding(0, 0, 0)]
        for call in self.calls:
            ids = [id for id in call.acknowledged() if id != catalog.charter]
            notices = call.pending() & catalog.revoked_by.keys()
            if ids or notices:
                last = self.acks[-1]
                length = max([last.length, *(self.place.get(id, len(self.arrivals) - 1) + 1 for id in ids)])
                self.acks.append(Holding(call.end, last.mask | numbering.mask(ids), length, last.notices | notices if notices else last.notices))

    def acknowledged_before(self, time):
        """The least that the device held from then on."""
        return self.acks[bisect_left(self.acks, time, key=lambda each: each.time) - 1]

    def listed_after(self, time):
        """The most that it held until then: the first listing read to its end afterwards. None if it died first."""
        index = bisect_right(self.listings, time, key=lambda each: each.time)
        return self.listings[index] if index < len(self.listings) else None

    def trusts_around(self, call):
        """The verdicts of the least that it held when the call began, and of the most when it ended. None if it died first."""
        if listing := self.listed_after(call.end):
            return self.least_trust(call.start), self.trust(listing.length, listing.notices)
        return None

    def least_trust(self, time):
        """The verdicts of the least that it held from then on."""
        held = self.acknowledged_before(time)
        return self.trust(held.length, held.notices)

    def most_trust(self, time=math.inf):
        """The verdicts of the most that it is known to have held until then."""
        listing = self.listed_after(time)
        return self.trust(listing.length, listing.notices) if listing else self.trust(len(self.arrivals), self.may_wait | self.may_be_quiet)

    def trust(self, length, notices=()):
        """`notices` are pending ones. Their revocations count, though no listing has them."""
        return Trust(self.catalog, lambda id: self.place.get(id, math.inf) < length, notices)


class History:
    items: Any  # set by `judge`

    def __init__(self, files, skew):
        self.skew = skew
        self.keys, self.device_at, self.views, self.signed_at = {}, {}, {}, {}
        self.timelines = defaultdict(list)  # device: its runs and events, in order
        self.lost_requests = defaultdict(list)  # key: its signing requests that may have taken effect unanswered
        self.runs, self.couriers, self.boots, self.floods, self.settled = [], [], [], [], set()
        self.keeps, self.visitors = {}, set()  # the scopes of each device that began with no store, and those that left again
        self.disks_filled = 0
        for events in files:
            self.read(events)
        for run in self.runs + self.couriers:
            for call in run.all_calls:
                if call.body and call.op in (*SIGNING, "fact"):
                    self.views.setdefault(call.body["id"], call.body)
                if call.body and call.op in SIGNING:
                    self.signed_at[call.body["id"]] = min(call.start, self.signed_at.get(call.body["id"], math.inf))
                elif call.op in SIGNING and call.error in MAY_HAVE_SIGNED and run.device:
                    self.lost_requests[self.keys[run.device]].append(call)
        self.add_revocations_in_notices()
        self.revocation_dates = {(view["author"], view["date"]) for view in self.views.values() if view["body"]["kind"] == "revocation"}
        for id, time in self.signed_at.items():  # asked for twice under one date, a fact comes out the same
            view = self.views[id]
            earliest = 0 if self.may_be_dated_ahead(view) else view["date"]
            self.signed_at[id] = min([time, *(max(call.start, earliest) for call in self.lost_requests_for(view))])
        self.catalog, self.numbering = Catalog(self.views), Numbering()
        self.id_of = self.catalog.id_of
        for id in self.catalog.revoked_by.keys() - self.signed_at.keys():  # a notice is signed with its revocation
            if (inner := self.catalog.revocation_in(id)) in self.signed_at and self.views[inner]["author"] == self.views[id]["author"]:
                self.signed_at[id] = self.signed_at[inner]
        self.date_edits()
        self.runs_of = {}
        for device, timeline in self.timelines.items():
            timeline.sort(key=lambda item: item.start if isinstance(item, Run) else item["t"])
            self.runs_of[device] = [item for item in timeline if isinstance(item, Run)]
            mark_damage(timeline)
        for run in self.runs:
            run.work_out(self.numbering, self.catalog)

    def add_revocations_in_notices(self):
        """One that was read only inside a notice is judged like any other. Its fingerprint stands in for its id."""
        read = {view["bytes"] for view in self.views.values()}
        inside = [view["inside"] for view in self.views.values() if view.get("inside")]
        self.views.update((view["bytes"], {**view, "id": view["bytes"]}) for view in inside if view["bytes"] not in read)

    def date_edits(self):
        """An edit is signed with its roster. One that matches no request stays without a time."""
        requests = defaultdict(list)
        for call in (call for run in self.runs + self.couriers for call in run.all_calls if call.op == "rosters" and call.body):
            requests[call.body["author"], call.args["team"]].append(call)
        for view in map(self.views.get, self.catalog.edits):
            asked = [call for call in requests[view["author"], view["body"]["edit"]["team"]] if call.asks_for(view)]
            if asked:
                self.signed_at[view["id"]] = min(call.start for call in asked + self.lost_requests_for(view))

    def read(self, events):
        runs, latest, calls, last = {}, {}, {}, 0
        for event in events:
            kind, last = event["event"], max(last, event["t"])
            if kind == "request":
                run = runs[event["run"]]
                calls[event["n"]] = Call(run, event["op"], event["args"], event["t"])
                run.all_calls.append(calls[event["n"]])
            elif kind == "reply":
                call, body = calls.pop(event["n"]), event["body"]
                call.end, call.free = event["t"], event.get("free", math.inf)
                if body and "ids" in body:  # every start lists all its ids again
                    body["ids"] = list(map(sys.intern, body["ids"]))
                call.body, call.error = (None, body["error"]["code"]) if body and "error" in body else (body, None)
                if call.error == "stale":
                    call.staleness = body["error"]["stale"]
                if call.error == "bad_request":
                    call.complaint = body["error"].get("message", "")
                if call.op in ("access", "verifications") and (call.body or {}).get("why") not in BAD_REQUESTS:
                    call.op, call.asked_as = "allowed", call.op
            elif kind == "start":
                run = runs[event["run"]] = latest[event["device"]] = Run(event["device"], event["t"])
                run.is_sealed, run.is_old = event.get("is_sealed", False), event.get("is_old", False)
                run.lacks_forgotten = event.get("lacks_forgotten", run.is_old)
                (self.runs if run.device else self.couriers).append(run)
                if run.device:
                    self.timelines[run.device].append(run)
            elif kind == "died":
                runs[event["run"]].death = event
            elif kind == "stopped":
                runs[event["run"]].stop = event
            elif kind == "link":
                if event["up"]:
                    latest[event["device"]].linked_at = min(latest[event["device"]].linked_at, event["t"])
            else:
                self.read_other(event)
        for call in calls.values():  # the recorder died, and took its daemons with it
            call.end = last
        for run in runs.values():
            run.end = max((call.end for call in run.all_calls), default=run.start)

    def read_other(self, event):
        if event["event"] == "kit":
            self.keys.update(event["keys"])
            self.keeps.update(event.get("keeps", {}))
            self.signed_at.update((view["id"], 0) for view in event["facts"])
            self.views.update((view["id"], view) for view in event["facts"])
        elif event["event"] == "visitor":
            self.keys[event["device"]], self.keeps[event["device"]] = event["key"], event["keep"]
            self.visitors.add(event["device"])
        elif event["event"] == "boot":
            self.boots.append(event)
            self.device_at.update((address, name) for name, address in event["addresses"].items())
        elif event["event"] == "flood":
            self.floods.append(event)
        elif event["event"] == "disk filled":
            self.disks_filled += 1
        elif event["event"] == "settled":
            self.settled.add(event["machine"])
        else:
            self.timelines[event["device"]].append(event)

    def lost_requests_for(self, view):
        lost, ahead = self.lost_requests.get(view["author"], ()), 3600 if self.may_be_dated_ahead(view) else 2
        return [call for call in lost if call.start - 2 < view["date"] < call.end + ahead and call.asks_for(view)]

    def may_be_dated_ahead(self, view: dict[str, Any]) -> bool:
        """A device dates a revocation one second after its last one, so those of a burst run up to an hour ahead of their requests."""
        return view["body"]["kind"] == "revocation" and (view["author"], view["date"] - 1) in self.revocation_dates

    def keeps_scope(self, device, scope):
        return any(within(scope, kept) for kept in self.keeps.get(device) or [""])

    def keeps_scopes_of(self, device, other):
        return all(self.keeps_scope(device, scope) for scope in self.keeps.get(other) or [""])

    def keeps_below(self, device, enrollment):
        """Whether it is bound to keep what is signed under that, which may be the charter."""
        return self.keeps_scope(device, "" if enrollment == self.catalog.charter else self.catalog.body(enrollment)["scope"])

    def keeps_fact(self, device, id):
        """Whether it is bound to. It may keep more."""
        view, body = self.views[id], self.catalog.body(id)
        if view["via"] is None or body["kind"] == "enrollment" and body["role"] != "subkey":
            return True
        return body["kind"] == "roster" and self.keeps_scope(device, body["team"]) or self.keeps_below(device, view["via"])

    def far_ends(self, meeting):
        """The runs that may have answered this meeting."""
        runs = self.runs_of.get(self.device_at[meeting.args["address"]], [])
        ends = [run.start for run in runs[1:]] + [math.inf]
        return [run for run, end in zip(runs, ends) if run.linked_at < meeting.end + self.skew and meeting.start - self.skew < end]


def mark_damage(timeline):
    damaged, replaced = (), False
    for item in timeline:
        if isinstance(item, Run):
            item.on_damage, item.damaged_files, item.follows_loss, replaced = bool(damaged), damaged, replaced, False
        elif item["event"] == "emptied" or item.get("kind") in ("wipe", "restore"):
            replaced = True
        elif item.get("kind") in DAMAGE:
            damaged += (item.get("file", ""),)
        elif item["event"] == "examined" or item.get("kind") == "new disk":
            damaged = ()
