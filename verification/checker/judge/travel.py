"""Only accepted facts and orphans travel: a peer sends nothing else, and a device takes nothing else, nor more than an allowance."""
import math
from collections import Counter
from functools import cache, reduce
from itertools import pairwise, takewhile
from operator import or_

from .durability import is_cut_short
from .history import DAMAGE, History, Holding, Run

TAKEN, SENT = "only accepted facts are taken", "only accepted facts are sent"
ALLOWANCE = "a subtree adds no more than its allowance"
TEAMS_SHARE = 0.04
# An enrollment pays in advance for its key's usual revocation, which fits in this.
PREPAID_BYTES = 233
ORPHANS_BY_ONE_SIGNER, ORPHANS_BY_UNKNOWN_SIGNERS = 256, 1024


def check(history, findings):
    catalog, mask = history.catalog, history.numbering.mask
    # Any device shows its chain to whoever asks, and swaps revocations with a peer that it refuses.
    callers = [run.statuses()[0].body["key"] for run in history.couriers if run.statuses()]
    chains = catalog.with_names(id for key in [*history.keys.values(), *callers] for id in catalog.enrollments.get(key, ()))
    may_always_be_sent = mask(chains) | history.items.known & ~history.items.tree
    for timeline in history.timelines.values():
        taken, taken_or_stranded = {}, {}
        for run, own, waiting, presumed, _ in runs_with_own_facts(history, timeline):
            taken[run] = taken_or_stranded[run] = in_large_commits = 0
            for earlier, later in pairwise(run.listings):
                new = later.mask & ~earlier.mask & history.items.known
                released = mask(id for id in history.numbering.members(new & waiting) if mask(catalog.names(id)) & (new | in_large_commits))
                # What waited for these may follow in a later commit.
                if waiting and later.length > earlier.length and is_cut_short(history, run, earlier.length):
                    in_large_commits |= new
                if from_peers := new & ~own & ~released:
                    findings.count("facts taken from peers", from_peers.bit_count())
                    check_taken(history, findings, run, earlier, later, from_peers, own)
                    check_sent(history, findings, run, earlier, later, from_peers & ~may_always_be_sent)
                    taken[run] |= from_peers & (~waiting | presumed)  # had it waited, it would have come with what it names
                taken_or_stranded[run] |= taken[run] | new & presumed & ~own
        check_allowances(history, findings, timeline, taken)
        if taken_or_stranded != taken:  # one allowance before the repair, and one after it
            check_allowances(history, findings, timeline, taken_or_stranded, allowances=2)
    for flood in history.floods:
        findings.count(f"floods whose key is revoked: {flood['revoked']}")


def runs_with_own_facts(history, timeline):
    """Each run, with the facts that it may have got without a peer: those signed or handed in, and those waiting on its disk.
    Then come those of the waiting ones that are only presumed to be there, since a peer may have brought them unseen,
    and those that may have waited at its start."""
    mask = history.numbering.mask
    pending = ever_pending = held = ever_held = unlisted = presumed = ever_certain = declined = 0
    was_damaged = False
    for run in timeline:
        if not isinstance(run, Run):
            was_damaged |= run.get("kind") in DAMAGE
            if run.get("kind") == "restore":
                pending, held, presumed = ever_pending, ever_held, ever_pending & ~ever_certain
            elif run["event"] == "emptied" or run.get("kind") == "new disk":
                pending = held = unlisted = presumed = 0
            continue
        if was_damaged and run.listings:
            pending |= stranded(history, held, run.listings[0].mask)
            presumed |= stranded(history, unlisted, run.listings[0].mask) & ~pending
            pending |= presumed
            was_damaged = run.on_damage
        own, at_start = signed_in(history, run) | declined, pending
        for call in (call for call in run.all_calls if call.op == "facts"):
            own |= (offered := mask(history.id_of[fact] for fact in call.args["facts"] if fact in history.id_of))
            pending |= mask(each["id"] for each in call.body["results"] if each["result"] == "pending") if call.body else offered
        yield run, own, pending, presumed, at_start
        declined = own & ~history.items.tree if run.tight_since < math.inf else 0  # revocations wait for a later run
        held |= mask(id for call in run.all_calls for id in call.acknowledged()) if run.on_damage else run.acks[-1].mask
        unlisted = (0 if run.listings and not run.on_damage else unlisted) | taken_unseen(history, run)
        ever_held |= held
        ever_pending |= pending
        ever_certain |= pending & ~presumed
        pending &= ~run.acks[-1].mask
        presumed &= pending


def note_waiting_notices(history):
    """Gives each run and each listing the notices that may be pending by then. They revoke, though no listing has them."""
    revoking = history.numbering.mask(history.catalog.revoked_by)

    def notices(mask):
        return frozenset(history.numbering.members(mask & revoking))

    for timeline in history.timelines.values():
        for run, _, pending, _, at_start in runs_with_own_facts(history, timeline):
            run.may_wait, so_far = notices(pending), notices(at_start)
            offers = [(call.start, history.id_of.get(fact)) for call in run.all_calls if call.op == "facts" for fact in call.args["facts"]]
            offers = sorted((offer for offer in offers if offer[1] in run.may_wait), reverse=True)
            for listing in run.listings:
                while offers and offers[-1][0] <= listing.time:
                    so_far |= {offers.pop()[1]}
                listing.notices = so_far


def taken_unseen(history, run):
    """What meetings may rightly have brought after the run's last listing."""
    last, taken = run.listings[-1].time if run.listings else 0, 0
    for visit in (visit for visit in run.contacts if visit.meeting.end + history.skew > last):
        listing = visit.peer.listed_after(visit.meeting.end + history.skew)
        offered = listing.mask if listing else seen_around(history, visit.peer)
        taken |= offered & ~history.items.before(visit.peer, visit.meeting.start - history.skew).cut_off
    return taken and taken & ~history.items.before(run, last).cut_off


@cache
def seen_around(history, run):
    """What it may have held after its last sound listing: all that it showed, also when damaged, and what its device listed before and next."""
    runs = [each for each in history.runs_of[run.device] if each.listings]
    before = [each.acks[-1].mask for each in runs if each.start < run.start][-1:] if run.on_damage else []
    after = [each.listings[0].mask for each in runs if each.start > run.start][:1]
    return reduce(or_, before + after, history.numbering.mask(id for call in run.all_calls for id in call.acknowledged()))


def stranded(history, held_before, held):
    """A repair keeps an intact fact even if one that it names is lost. It then waits, like any pending fact."""
    mask, lost = history.numbering.mask, history.numbering.members(held_before & ~held & history.items.known)
    return mask(id for id in lost if mask(history.catalog.names(id)) & ~held)


@cache
def signed_in(history, run):
    """Whether or not the reply came."""
    signed = (id for id in run.arrivals if (view := history.views.get(id)) and view["author"] == history.keys[run.device])
    return history.numbering.mask(id for id in signed if history.views[id]["date"] >= int(run.start))


def check_taken(history, findings, run, earlier, later, from_peers, own):
    """Arrivals give the order, so a fact that comes after a revocation on its chain was cut off when it was taken."""
    catalog, items, members = history.catalog, history.items, history.numbering.members
    for id in members(from_peers & items.of(run, later).cut_off):
        findings.require(not any(map(run.trust(run.place[id]).revoked, catalog.chain(id))), TAKEN, run, f"took {id} from a peer, though it was cut off")
    if revocations := members(from_peers & ~items.tree):
        # One may come in answer to an enrollment that was live when the meeting began, or together with it.
        began = min([earlier.time, *(visit.start for visit in run.contacts if earlier.time <= visit.end)])
        enrolled = later.mask & ~items.before(run, began).cut_off
        orphans = []
        for id in revocations:
            key, before = catalog.revoked_by[id], run.trust(run.place[id])
            findings.count("revocations taken from peers")
            others = [each for each in catalog.revocations[key] if before.holds(each) and catalog.revocation_in(each) != id]
            is_first = not others or may_have_been_first(history, run, id, others, own, earlier, later)
            findings.require(is_first, TAKEN, run, f"took {id} from a peer, though it had another revocation of that key: {others}")
            # One that a full disk passed over with its key's enrollment, or declined, is stored once there is room.
            # One that was handed to a damaged store is stored after the repair, if its key has any enrollment by then.
            may_have_waited = items.enrollments[key] and any(each.tight_since <= later.time or each.on_damage for each in this_and_previous(history, run))
            if not (items.enrollments[key] & enrolled or may_have_waited or may_be_announced(history, run, id, earlier, later)):
                findings.require(not before.revoked(key), TAKEN, run, f"took {id} from a peer, though it held that in a notice")
                orphans.append(id)
        check_orphans(history, findings, run, earlier, later, orphans)


def may_have_been_first(history: History, run: Run, id: str, others: list[str], own: int, earlier: Holding, later: Holding) -> bool:
    """A peer's revocation of a trusted member is in force ahead of its commit if another commit is under way, and arrives after that one.

    So `others` arrive before it without having been held, if they came by another way during the meeting or the datagram that brought it.
    No way brings more than one.
    """
    catalog, mask = history.catalog, history.numbering.mask(others)
    key = catalog.revoked_by[id]
    ways = [(visit.start, visit.end) for visit in run.contacts] + [(start, end) for _, start, end in run.refused_meetings]
    ways += [(call.start, call.end) for call in run.all_calls if call.op == "hears" and call.args["key"] == key]
    starts = [start for start, end in ways if start <= later.time and earlier.time <= end and not run.acknowledged_before(start).mask & mask]
    is_member = any(catalog.body(each)["role"] != "subkey" for each in catalog.enrollments.get(key, ()))
    from_peers = {catalog.revocation_in(each) for each in history.numbering.members(mask & ~own)}
    return is_member and len(starts) > len(from_peers)


def may_be_announced(history, run, id, earlier, later):
    """A refused meeting, too, brings the peer's latest revocations of keys that were trusted when it began."""
    enrollments = history.items.enrollments[history.catalog.revoked_by[id]] & later.mask
    return any(start <= later.time and earlier.time <= end and id in peer.place and enrollments & ~history.items.before(run, start).cut_off
               for peer, start, end in run.refused_meetings)


def may_be_heard(history: History, run: Run, id: str, earlier: Holding, later: Holding) -> bool:
    """A datagram brings the revocation of a key that is enrolled but cut off, whoever signed it."""
    key = history.catalog.revoked_by[id]
    calls = (call for call in run.all_calls if call.op == "hears" and call.args["key"] == key and call.start <= later.time and earlier.time <= call.end)
    return bool(history.items.enrollments[key] & later.mask) and any(not call.body or call.body["result"] == "revoked" for call in calls)


def check_orphans(history, findings, run, earlier, later, orphans):
    """The revocation of a key with no live enrollment comes only in a full meeting, or in a datagram.
    If no enrollment of its key is held or was compacted, it needs room. If one is, or one of a signer that has fallen, a refused peer may hand it over too."""
    paid = later.mask | compacted_before(history, run)
    if any(start <= later.time and earlier.time <= end for start, end in run.hearings):
        def is_by_fallen(id):
            signer = history.views[id]["author"] if id in history.views else None
            state = history.items.of(run, later)
            return history.numbering.mask(history.catalog.enrollments.get(signer, ())) & later.mask & (state.cut_off | state.ended)
        orphans = [id for id in orphans if not history.items.enrollments[history.catalog.revoked_by[id]] & paid and not is_by_fallen(id)]
    unheard = [id for id in orphans if not may_be_heard(history, run, id, earlier, later)]
    may_swap = any(visit.start <= later.time and earlier.time <= visit.end for visit in run.contacts)
    findings.count("orphans taken from peers", len(orphans))
    findings.require(may_swap or not unheard, TAKEN, run, f"took {unheard[:3]} from a peer, though their keys had no live enrollment")
    enrollments, mask = history.catalog.enrollments, history.numbering.mask
    unpaid = (id for id in orphans if not history.items.enrollments[history.catalog.revoked_by[id]] & paid)
    for signer, count in Counter(history.views[id]["author"] for id in unpaid if id in history.views).items():
        room = ORPHANS_BY_ONE_SIGNER + (0 if mask(enrollments.get(signer, ())) & earlier.mask else ORPHANS_BY_UNKNOWN_SIGNERS)
        findings.require(count <= room, TAKEN, run, f"took {count} orphans that {signer} signed")


@cache
def compacted_before(history: History, run: Run) -> int:
    """What its store may have held when it was compacted. A backup brings that list back, and an empty store has none."""
    held = ever = 0
    for item in takewhile(lambda item: item is not run, history.timelines[run.device]):
        if isinstance(item, Run):
            held |= seen_around(history, item) | taken_unseen(history, item) if item.compacted_at < math.inf else 0
            ever |= held
        elif item["event"] == "emptied" or item.get("kind") in ("new disk", "restore"):
            held = ever if item.get("kind") == "restore" else 0
    return held


def this_and_previous(history, run):
    return [each for each in history.runs_of[run.device] if each.start <= run.start][-2:]


def check_allowances(history, findings, timeline, taken, allowances=1):
    """What peers added to one subtree, over all the runs since the disk last lost anything."""
    catalog, items = history.catalog, history.items
    from_peers = 0
    for item in timeline:
        if not isinstance(item, Run):
            if item["event"] == "emptied" or item.get("kind") in ("new disk", "restore", *DAMAGE):
                from_peers = 0
        elif taken[item] & items.fillable:
            from_peers = (from_peers | taken[item]) & item.listings[-1].mask
            known = [id for id in item.arrivals if id in history.views]
            store = sum(catalog.size(id) + PREPAID_BYTES * (catalog.kind(id) == "enrollment") for id in known)
            allowance = allowances * max(history.boots[0]["team_allowance"], TEAMS_SHARE * store)
            for key in (key for key in items.fillable_keys if taken[item] & items.below[key]):
                added = sum(map(catalog.size, history.numbering.members(from_peers & items.below[key])))
                # While the key stands, one further allowance of what is cut off below it does not count.
                cut_off = items.of(item, item.listings[-1]).cut_off
                forgiven = min(allowance, sum(map(catalog.size, history.numbering.members(from_peers & items.below[key] & cut_off))))
                findings.count("subtrees that peers filled to over half of the allowance", allowances == 1 and added > allowance / 2)
                findings.require(added - forgiven * item.trust(len(item.arrivals)).trusted(key) <= allowance, ALLOWANCE, item, f"took {added} bytes below {key}, of {allowance:.0f} allowed")


def check_sent(history, findings, run, earlier, later, facts):
    """Some peer that it may have been meeting just then must not have known the fact to be cut off."""
    for visit in run.contacts:
        if facts and visit.start <= later.time and earlier.time <= visit.end:
            is_sound = visit.peer.sound_until > visit.meeting.end + history.skew
            facts &= history.items.before(visit.peer, visit.meeting.start - history.skew).cut_off if is_sound else 0
    findings.require(not facts, SENT, run, f"by {later.time:.6f} got facts that no admitted peer could send: {history.numbering.members(facts)[:3]}")
