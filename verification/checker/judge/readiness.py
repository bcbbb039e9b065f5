"""The earliest at which each run can have caught up, and been confirmed as a witness.

That comes from the kit, and is passed on only by meetings. What a device says of itself can make it later, never earlier.
"""
import math
from dataclasses import dataclass

from .history import Run
from .visits import knows_finished


@dataclass(frozen=True)
class Readiness:
    caught_up: float = math.inf
    confirmed: float = math.inf
    first_branches: frozenset = frozenset()  # (since when, branch) for each witness that may have been its first

    def or_else(self, other):
        return Readiness(min(self.caught_up, other.caught_up), min(self.confirmed, other.confirmed), self.first_branches | other.first_branches)


PROVISIONED, EMPTY = Readiness(0, 0), Readiness()


def work_out(history):
    """Each device depends on its peers, so this starts from nobody being ready, and repeats until nothing gets earlier."""
    for run in history.runs:
        run.readiness = EMPTY
    while sum(follow_disk(history, timeline) for timeline in history.timelines.values()):
        pass
    for run in history.runs:  # an echo keeps a device fresh, but brings nobody any further
        run.visits = [visit for visit in run.contacts if is_with_witness(history, visit) or may_be_echo(history, run, visit)]


def is_with_witness(history, visit):
    return visit.peer.readiness.confirmed <= visit.meeting.end + history.skew


def may_be_echo(history, run, visit):
    """The run is confirmed, and the peer has caught up from it alone, or from keys below it."""
    own, time = lineage(history.catalog, history.keys[run.device]), visit.meeting.end + history.skew
    is_above_peer = own[-1] in lineage(history.catalog, history.keys[visit.peer.device])
    firsts = (first for since, first in visit.peer.readiness.first_branches if since <= time)
    return run.readiness.confirmed <= visit.end and any(is_above_peer or first in own for first in firsts)


def follow_disk(history, timeline):
    on_disk, copies, has_changed = PROVISIONED, {}, False
    for item in timeline:
        if isinstance(item, Run):
            item.visits = [visit for visit in item.contacts if is_with_witness(history, visit)]
            # Until it finds its damage, a device goes on as it was.
            readiness = advance(history, item, on_disk, item.answers("status"))
            has_changed |= readiness != item.readiness
            item.readiness, on_disk = readiness, advance(history, item, on_disk, item.statuses())
            for call in item.answers("snapshots"):  # one counts only if a witness signed it
                is_signed = readiness.confirmed <= call.end and not knows_finished(history, item, item, call.start)
                copies[call.args["path"].rsplit("/", 1)[1]] = PROVISIONED if is_signed else EMPTY
        elif item["event"] == "emptied":
            on_disk = EMPTY
        elif item.get("kind") == "new disk" or item["event"] == "provisioned":
            on_disk = PROVISIONED
        elif item.get("kind") == "backup":
            copies[item["copy"]] = on_disk
        elif item.get("kind") == "restore":  # the power may go before the copy is in place
            on_disk = on_disk.or_else(copies[item["copy"]])
    return has_changed


def advance(history, run, start, statuses):
    behind_at, unconfirmed_at = (max((call.start for call in statuses if not call.body[field]), default=0) for field in ("caught_up", "confirmed"))
    visits = [(visit, max(visit.start, visit.peer.readiness.confirmed), branch(history, run, visit.peer)) for visit in run.visits]
    firsts = {}
    if behind_at:
        start = EMPTY
    for since, first in start.first_branches:
        firsts[first] = min(since, firsts.get(first, math.inf))
    for visit, since, first in visits:
        if visit.may_catch_up() and visit.end > behind_at:
            firsts[first] = min(max(since, visit.caught_up_from, behind_at), firsts.get(first, math.inf))
    caught_up = min([start.caught_up, *firsts.values()])
    confirmed = math.inf if unconfirmed_at else start.confirmed
    for visit in run.contacts:  # two devices that have caught up, and have whole second copies, can confirm each other
        is_caught_up = visit.peer.readiness.caught_up <= visit.meeting.end + history.skew
        if is_caught_up and visit.may_catch_up() and may_remember(history, run) and may_remember(history, visit.peer):
            visits.append((visit, max(visit.start, visit.peer.readiness.caught_up, caught_up), branch(history, run, visit.peer)))
    for visit, since, second in visits:
        after_first = min([caught_up if second is None else math.inf, *(time for first, time in firsts.items() if first != second)])
        if max(after_first, unconfirmed_at) <= visit.end:
            confirmed = min(confirmed, max(since, after_first, unconfirmed_at))
    return Readiness(caught_up, confirmed, frozenset((time, first) for first, time in firsts.items()))


def branch(history, run, peer):
    """The key at which the peer's chain leaves the run's own, or None if the peer is on it. The kit gives each one chain."""
    own, theirs = (lineage(history.catalog, history.keys[each.device]) for each in (run, peer))
    return next((key for key in theirs if key not in own), None)


def doubted(history, run, peers, may_repeat=False):
    """The keys that a device which has lost its past may still doubt, after complete meetings with all of `peers`. Those skip no subtree."""
    own = lineage(history.catalog, history.keys[run.device])
    exempt = own if surely_remembers(history, run) else [own[0], own[-1]]
    chains = [sources(history, peer) if may_repeat else set(lineage(history.catalog, history.keys[peer.device])) for peer in peers]
    return set.intersection(*chains) - set(exempt)


def provided_by(history, run):
    """The keys on the chains of the devices from whose snapshots it was provisioned. Those are no word about themselves."""
    return signers_before(history, run.device, run.start)


def signers_before(history, device, time):
    """A signer that was provisioned itself may only repeat its own snapshot's."""
    keys = set()
    for item in history.timelines[device]:
        if not isinstance(item, Run) and item["t"] < time and item["event"] == "provisioned":
            if signer := item["source"]:  # None for the founder
                keys |= signers_before(history, signer, item["t"]).union(lineage(history.catalog, history.keys[signer]))
            else:
                keys.update(history.catalog.roots)
    return keys


def sources(history, peer):
    """The keys about which the peer may be no second word: its chain, and those whose snapshot it may only repeat."""
    return provided_by(history, peer).union(lineage(history.catalog, history.keys[peer.device]))


def may_remember(history, run):
    """Whether its second copy can be whole, and sealed as that of a confirmed device. A restore of both folders breaks the seal."""
    remembers = False
    for item in history.timelines[run.device]:
        if isinstance(item, Run):
            remembers |= item.readiness.confirmed < math.inf
            if item is run:
                return remembers
        elif item["event"] == "provisioned" or item.get("kind") == "new disk":
            remembers = True


def surely_remembers(history, run):
    """Whether its second copy must be whole, and sealed as that of a confirmed device."""
    remembers = False
    for item in history.timelines[run.device]:
        if item is run:
            return remembers
        if not isinstance(item, Run):
            remembers &= item.get("kind") not in ("new disk", "restore", "second copy")
        elif item.is_old or item.tight_since < math.inf:  # release 0.1.0 leaves no home there
            remembers = False
        else:  # it is sealed at the start, and written in full by maintenance
            statuses = [call.body for call in item.statuses()]
            remembers |= bool(statuses) and statuses[0]["confirmed"] and any(not status.get("maintaining") for status in statuses)


def lineage(catalog, key):
    return [key] if key in catalog.roots else [*reversed(catalog.chain(catalog.enrollments[key][0])), key]
