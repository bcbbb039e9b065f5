"""How long a device's past explains a refusal. Each wait ends with the meetings that the manual names as its cure."""
import collections
import math
from dataclasses import dataclass
from typing import Any

Event = dict[str, Any]
LOSSES_OF_THE_STORE, LOSSES_OF_BOTH = ("wipe", "old-store"), ("new-disk", "old-folder")
# Ages and the ends of meetings are given in whole seconds.
ROUNDING = 1.5


@dataclass
class Cure:
    """A finished meeting with a witness. It surely lay between the two times."""
    start: Event
    began: float
    ended: float
    is_with_whole_peer: bool


class Waits:
    def __init__(self, events: list[Event], period: float) -> None:
        self.period, self.starts = period, collections.defaultdict[str, list[Event]](list)
        self.cures = collections.defaultdict[str, list[Cure]](list)
        # From when until when each device met release 0.2.0, had a full disk, or lost its store.
        self.met_old, self.full, self.lost = (collections.defaultdict[str, list[tuple[float, float]]](list) for _ in range(3))
        names = {event["key"]: event["n"] for event in events if event["e"] == "start"}
        for event in events:
            if event["e"] == "start":
                self.starts[event["n"]].append(event)
            elif event["e"] == "meeting" and event["report"]["peer"]:
                self.note_meeting(event, names[event["report"]["peer"]])
            elif event["e"] == "fault" and event["kind"] in LOSSES_OF_THE_STORE + LOSSES_OF_BOTH:
                self.lost[event["n"]].append((event["t"], event["t"]))
            elif event["e"] == "fault" and event["kind"] == "full":
                self.full[event["n"]].append((event["t"], math.inf))
            elif event["e"] == "over" and event["kind"] == "full":
                self.full[event["n"]][-1] = self.full[event["n"]][-1][0], event["t"]

    def note_meeting(self, event: Event, peer: str) -> None:
        """Either side's report tells of a meeting with release 0.2.0, since a killed daemon lists none."""
        report, start = event["report"], self.starts[event["n"]][event["run"] - 1]
        began, ended = event["ended"] - report["millis"] / 1000 - 0.1, event["ended"] + ROUNDING
        peers_start = next((each for each in reversed(self.starts[peer]) if each["t"] < began), self.starts[peer][0])
        if start["is_old"] or peers_start["is_old"]:
            self.met_old[peer if start["is_old"] else event["n"]].append((began, ended))
        elif report["outcome"] in ("complete", "partial") and report["witnessed"] and not report["unsettled"] and not report.get("fault"):
            self.cures[event["n"]].append(Cure(start, began, min(ended, event["t"]), not peers_start["keep"]))

    def cures_since(self, call: Event, *causes: dict[str, list[tuple[float, float]]]) -> tuple[float, list[Cure]]:
        """When the last of these causes ended, and the meetings between then and the call."""
        since = max((ended for each in causes for began, ended in each[call["n"]] if began < call["t"]), default=0)
        return since, [cure for cure in self.cures[call["n"]] if since < cure.began and cure.ended < call["t0"]]

    def may_await_whole_witness(self, call: Event) -> bool:
        """Since a peer has left heads uncompared. An old copy of the folders can bring that wait back."""
        if not self.cures_since(call, self.met_old)[0]:
            return False
        since, cures = self.cures_since(call, self.met_old, self.lost)
        return not any(cure.is_with_whole_peer or cure.began > max(since, cure.start["t"]) + self.period + ROUNDING for cure in cures)

    def may_have_gap(self, call: Event) -> bool:
        """Since a full disk or a loss, until the meetings of one run span a period."""
        since, cures = self.cures_since(call, self.full, self.lost)
        caught_up = dict[int, float]()
        for cure in sorted(cures, key=lambda cure: cure.ended):
            if cure.began > caught_up.setdefault(cure.start["run"], cure.ended) + self.period:
                return False
        return bool(since)
