"""What one device holds that another must get: its live facts, and that the key of a live enrollment is revoked.

All sets are bit masks over the history's facts. "Its key is revoked" is the bit of the enrollment, in a mask of its own.
The roots stay offline in a recorded run, so none is ever revoked.
"""
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property, reduce
from operator import or_

# The most that a fact costs beyond its size.
ADVANCE_BYTES = 206


@dataclass(slots=True)
class State:
    held: int
    cut_off: int  # held or not
    ended: int  # the enrollments of revoked keys, held or not


@dataclass(slots=True)
class Owed:
    facts: int = 0
    marks: int = 0

    def __bool__(self):
        return bool(self.facts or self.marks)

    def __and__(self, other):
        return Owed(self.facts & other.facts, self.marks & other.marks)

    def outside(self, subtree):
        return Owed(self.facts & ~subtree, self.marks & ~subtree)

    def lacking(self, state):
        """Nothing is owed below a key that the receiver knows to be revoked."""
        return Owed(self.facts & ~state.held & ~state.cut_off, self.marks & ~state.ended & ~state.cut_off)


class Revoked:
    """What the first so many of a sequence of revoked keys cut off and end."""

    def __init__(self, items, keys):
        self.items, self.keys = items, keys
        self.counts, self.masks = [0], [(0, 0)]

    def first(self, count):
        index = bisect_right(self.counts, count) - 1
        cut_off, ended = self.masks[index]
        if self.counts[index] < count:
            for key in self.keys[self.counts[index]:count]:
                cut_off |= self.items.below.get(key, 0)
                ended |= self.items.enrollments.get(key, 0)
            self.counts.insert(index + 1, count)
            self.masks.insert(index + 1, (cut_off, ended))
        return cut_off, ended


class Items:
    def __init__(self, history):
        self.history, self.of_runs, self.of_notices = history, {}, {}
        catalog, mask, below = history.catalog, history.numbering.mask, defaultdict(list)
        for id in catalog.tree:
            for key in catalog.chain(id):
                below[key].append(id)
        self.tree = mask(catalog.tree)
        self.known = self.tree | mask(catalog.revoked_by)
        self.below = {key: mask(ids) for key, ids in below.items()}
        self.enrollments = {key: mask(catalog.enrollments.get(key, ())) for key in catalog.revocations}
        # Only the allowances of teams' admins are set so low that a run can fill them.
        bodies = (catalog.body(id) for ids in catalog.enrollments.values() for id in ids)
        self.fillable_keys = {body["key"] for body in bodies if body["role"] == "admin" and "/" in body["scope"] and body["key"] in below}
        self.fillable = reduce(or_, (self.below[key] for key in self.fillable_keys), 0)
        self.unkept_by = {device: mask(id for id in catalog.tree if not history.keeps_fact(device, id)) for device, keep in history.keeps.items() if keep}
        self.revoked_by = catalog.revoked_by
        signed = sorted((history.signed_at.get(id, history.views[id]["date"]), key) for id, key in self.revoked_by.items())
        self.signing_times, self.anywhere = [time for time, _ in signed], Revoked(self, [key for _, key in signed])

    @cached_property
    def could_fill(self) -> set[str]:
        """The teams' admins below whom all that was ever signed comes to three quarters of the allowance."""
        def cost(key: str) -> int:
            return sum(self.history.catalog.size(id) + ADVANCE_BYTES for id in self.history.numbering.members(self.below[key]))

        return {key for key in self.fillable_keys if cost(key) >= self.history.boots[0]["team_allowance"] * 3 // 4}

    def of(self, run, holding):
        if run not in self.of_runs:
            places = [place for place, id in enumerate(run.arrivals) if id in self.revoked_by]
            self.of_runs[run] = places, Revoked(self, [self.revoked_by[run.arrivals[place]] for place in places])
        places, revoked = self.of_runs[run]
        cut_off, ended = revoked.first(bisect_left(places, holding.length))
        if notices := holding.notices:
            if notices not in self.of_notices:
                self.of_notices[notices] = Revoked(self, [self.revoked_by[id] for id in notices]).first(len(notices))
            cut_off, ended = cut_off | self.of_notices[notices][0], ended | self.of_notices[notices][1]
        return State(holding.mask, cut_off, ended)

    def unkept(self, *runs):
        return reduce(or_, (self.unkept_by.get(run.device, 0) for run in runs))

    def before(self, run, time):
        return self.of(run, run.acknowledged_before(time))

    def most_cut_off(self, run, time):
        """The most that the run can have known to be cut off by then. If it died first, any revocation may have reached it."""
        if listing := run.listed_after(time):
            return self.of(run, listing).cut_off
        return self.anywhere.first(bisect_right(self.signing_times, time + self.history.skew))[0]

    def owed_by(self, giver, start, end):
        """What it held throughout a meeting. A revocation that came meanwhile may have stopped some of it."""
        if giver.sound_until < end:
            return Owed()
        state = self.before(giver, start)
        live = state.held & self.tree & ~self.most_cut_off(giver, end)
        return Owed(live, live & state.ended)

    def describe(self, owed):
        facts, marks = map(self.history.numbering.members, (owed.facts, owed.marks))
        keys = [self.history.catalog.body(id)["key"] for id in marks]
        return f"{len(facts)} live facts, such as {facts[:3]}, and {len(keys)} revocations, such as of {keys[:3]}"
