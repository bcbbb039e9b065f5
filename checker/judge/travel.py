"""Only accepted facts and evidence travel: a peer sends nothing else, and a device takes nothing else."""
import math
from collections import defaultdict
from itertools import pairwise

from .history import DAMAGE, Run

TAKEN, SENT = "only accepted facts and evidence are taken", "only accepted facts and evidence are sent"


def check(history, findings):
    catalog, mask = history.catalog, history.numbering.mask
    needed_by = defaultdict(list)  # id: the revocations that are it or name it, transitively
    for revocation in history.items.revoked_by:
        for id in catalog.with_names([revocation]):
            needed_by[id].append(revocation)
    # Any device shows its chain to whoever asks.
    callers = [run.statuses()[0].body["key"] for run in history.couriers if run.statuses()]
    chains = catalog.with_names(id for key in [*history.keys.values(), *callers] for id in catalog.enrollments.get(key, ()))
    may_always_be_sent = mask(needed_by.keys() | chains)
    for timeline in history.timelines.values():
        for run, own, waiting in runs_with_own_facts(history, timeline):
            for earlier, later in pairwise(run.listings):
                new = later.mask & ~earlier.mask & history.items.known
                released = mask(id for id in history.numbering.members(new & waiting) if mask(catalog.names(id)) & new)
                if from_peers := new & ~own & ~released:
                    findings.count("facts taken from peers", from_peers.bit_count())
                    check_taken(history, findings, run, later, from_peers, needed_by)
                    check_sent(history, findings, run, earlier, later, from_peers & ~may_always_be_sent)
    for flood in history.floods:
        findings.count(f"floods whose key is revoked: {flood['revoked']}")


def runs_with_own_facts(history, timeline):
    """Each run, with the facts that it may have got without a peer: those signed or handed in, and those waiting on its disk."""
    mask = history.numbering.mask
    pending = ever_pending = held = ever_held = 0
    was_damaged = False
    for run in timeline:
        if not isinstance(run, Run):
            was_damaged |= run.get("kind") in DAMAGE
            if run.get("kind") == "restore":
                pending, held = ever_pending, ever_held
            elif run["event"] == "emptied" or run.get("kind") == "new disk":
                pending = held = 0
            continue
        if was_damaged and run.listings:
            pending |= stranded(history, held, run.listings[0].mask)
            was_damaged = run.on_damage
        own = signed_in(history, run)
        for call in (call for call in run.all_calls if call.op == "facts"):
            own |= (offered := mask(history.id_of[fact] for fact in call.args["facts"] if fact in history.id_of))
            pending |= mask(each["id"] for each in call.body["results"] if each["result"] == "pending") if call.body else offered
        yield run, own, pending
        held |= mask(id for call in run.all_calls for id in call.acknowledged()) if run.on_damage else run.acks[-1].mask
        ever_held |= held
        ever_pending |= pending
        pending &= ~run.acks[-1].mask


def stranded(history, held_before, held):
    """A repair keeps an intact fact even if one that it names is lost. It then waits, like any pending fact."""
    mask, lost = history.numbering.mask, history.numbering.members(held_before & ~held & history.items.known)
    return mask(id for id in lost if mask(history.catalog.names(id)) & ~held)


def signed_in(history, run):
    """Whether or not the reply came."""
    signed = (id for id in run.arrivals if (view := history.views.get(id)) and view["author"] == history.keys[run.device])
    return history.numbering.mask(id for id in signed if history.views[id]["date"] >= int(run.start))


def check_taken(history, findings, run, listing, from_peers, needed_by):
    """Arrivals give the order, so a fact that comes after a revocation on its chain was cut off when it was taken."""
    catalog = history.catalog

    def is_wanted(revocation):
        """It is live, or is the first news that an enrolled key is revoked. That key's enrollment may come with it."""
        key, before = catalog.body(revocation)["key"], run.trust(run.place[revocation])
        enrollments = [id for id in catalog.enrollments.get(key, ()) if run.place.get(id, math.inf) < listing.length]
        return is_live(before, revocation) or not before.revoked(key) and any(is_live(before, id) for id in enrollments)

    def is_live(trust, id):
        return not any(map(trust.revoked, catalog.chain(id)))

    for id in history.numbering.members(from_peers & history.items.of(run, listing).cut_off):
        if not is_live(run.trust(run.place[id]), id):
            findings.count("cut-off facts taken as evidence")
            along = (each for each in needed_by.get(id, ()) if run.place[id] <= run.place.get(each, math.inf) < listing.length)
            findings.require(any(map(is_wanted, along)), TAKEN, run, f"took {id} from a peer, though it was cut off and no evidence")


def check_sent(history, findings, run, earlier, later, facts):
    """Some peer that it may have been meeting just then must not have known the fact to be cut off."""
    for visit in run.contacts:
        if facts and visit.start <= later.time and earlier.time <= visit.end:
            is_sound = visit.peer.sound_until > visit.meeting.end + history.skew
            facts &= history.items.before(visit.peer, visit.meeting.start - history.skew).cut_off if is_sound else 0
    findings.require(not facts, SENT, run, f"by {later.time:.6f} got facts that no admitted peer could send: {history.numbering.members(facts)[:3]}")
