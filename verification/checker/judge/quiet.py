"""A quiet revocation is in force, but is no arrival until its key has a live enrollment (limit D).

A peer's can be quiet only if its key's enrollment found no room, or lies among many revoked keys below a revoked admin.
One of the second kind also passes from peer to peer, but only to those that hold or have compacted an enrollment of its key.
Like a pending notice it may then count, though no listing has it. Once its key is enrolled, it must be listed.
"""
import math
from collections import Counter
from collections.abc import Iterator
from functools import cache, reduce
from operator import or_

from .history import DAMAGE, TIGHT_DISK_BYTES, History, Holding, Run
from .travel import compacted_before, seen_around

# So many revocations below a revoked admin are taken as usual.
FALLEN_ROOM = 64
# A request shows the disk's room at least this often.
TIGHT_SECONDS = 2


def note(history: History) -> None:
    catalog, items, mask = history.catalog, history.items, history.numbering.mask
    revocations = [id for id in catalog.revoked_by if catalog.kind(id) == "revocation"]
    above = {id: {key for lineage in catalog.lineages(catalog.revoked_by[id]) for key in lineage[1:]} for id in revocations}
    crowds = {key for key, count in Counter(key for keys in above.values() for key in keys).items() if count > FALLEN_ROOM and catalog.revocations.get(key)}
    crowded = mask(id for id, keys in above.items() if keys & (crowds | items.fillable_keys))
    plantable = mask(id for id, keys in above.items() if keys & crowds)
    # Each turn follows those one peer further.
    before, count = -1, 0
    while count != before:
        note_once(history, crowded, plantable, mask(revocations))
        if not plantable:
            break
        before, count = count, sum(len(run.may_be_quiet) + sum(len(each.notices) for each in run.listings) for run in history.runs)


def note_once(history: History, crowded: int, plantable: int, every: int) -> None:
    for timeline in history.timelines.values():
        # Those that may be quiet now, and all that ever may have been, which a backup or the second copy can bring back.
        quiet, ever = frozenset[str](), set[str]()
        for run in timeline:
            if not isinstance(run, Run):
                quiet = frozenset(ever) if run.get("kind") in ("wipe", "restore", *DAMAGE) else quiet
                continue
            offers = sorted(offers_to(history, run, crowded, plantable, every), reverse=True)
            length = None
            for listing in run.listings:
                offered = 0
                while offers and offers[-1][0] <= listing.time:
                    offered |= offers.pop()[1]
                if offered or listing.length != length:
                    quiet, length = unenrolled(history, run, listing, quiet.union(history.numbering.members(offered & ~listing.mask))), listing.length
                    run.may_be_quiet |= quiet
                listing.notices = listing.notices | quiet if listing.notices else quiet
            quiet = quiet.union(history.numbering.members(reduce(or_, (offered for _, offered in offers), 0) & ~run.acks[-1].mask))
            ever |= quiet | run.may_be_quiet


def offers_to(history: History, run: Run, crowded: int, plantable: int, every: int) -> Iterator[tuple[float, int]]:
    """From when a peer may have brought which."""
    for start, _ in run.hearings:
        yield start, crowded
    for visit in run.contacts:
        listing = visit.peer.listed_after(visit.meeting.end + history.skew)
        offered = listing.mask if listing else seen_around(history, visit.peer)
        was_tight = run.tight_since <= visit.end and any(visit.start - TIGHT_SECONDS <= time <= visit.end for time in tight_times(run))
        yield visit.start, offered & (every if was_tight else crowded)
        if withheld := plantable and plantable & history.numbering.mask(listing.notices if listing else visit.peer.may_be_quiet):
            paid = seen_around(history, run) | compacted_before(history, run)
            ids = history.numbering.members(withheld)
            yield visit.start, history.numbering.mask(id for id in ids if history.items.enrollments[history.catalog.revoked_by[id]] & paid)


@cache
def tight_times(run: Run) -> set[int]:
    return {int(call.start) for call in run.all_calls if call.free < TIGHT_DISK_BYTES}


def unenrolled(history: History, run: Run, listing: Holding, ids: frozenset[str]) -> frozenset[str]:
    """Those whose keys are neither known to be revoked, nor have a live enrollment."""
    state = history.items.of(run, listing)
    settled = state.ended | listing.mask & ~state.cut_off
    return frozenset(id for id in ids if run.place.get(id, math.inf) >= listing.length and not history.items.enrollments[history.catalog.revoked_by[id]] & settled)
