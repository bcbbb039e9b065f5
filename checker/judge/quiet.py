"""A quiet revocation is in force, but is no arrival until its key has a live enrollment (limit D).

A peer's can be quiet only if its key's enrollment found no room, or lies among many revoked keys below a revoked admin.
Like a pending notice it may then count, though no listing has it. Once its key is enrolled, it must be listed.
"""
import math
from collections import Counter

from .history import History, Run

# So many revocations below a revoked admin are taken as usual.
FALLEN_ROOM = 64


def note(history: History) -> None:
    catalog, items, mask = history.catalog, history.items, history.numbering.mask
    revocations = [id for id in catalog.revoked_by if catalog.kind(id) == "revocation"]
    above = {id: {key for lineage in catalog.lineages(catalog.revoked_by[id]) for key in lineage[1:]} for id in revocations}
    crowds = {key for key, count in Counter(key for keys in above.values() for key in keys).items() if count > FALLEN_ROOM and catalog.revocations.get(key)}
    crowded, every = mask(id for id, keys in above.items() if keys & (crowds | items.fillable_keys)), mask(revocations)
    for runs in history.runs_of.values():
        heard = 0
        for run in runs:
            visits = sorted(run.contacts, key=lambda visit: -visit.start)
            for listing in run.listings:
                while visits and visits[-1].start <= listing.time:
                    visit = visits.pop()
                    heard |= offered(history, visit.peer, visit.meeting.end) & (every if run.tight_since <= visit.end else crowded)
                if run.hearings and run.hearings[0][0] <= listing.time:
                    heard |= crowded
                state = items.of(run, listing)
                unlisted = history.numbering.members(heard & ~listing.mask)
                quiet = {id for id in unlisted if not items.enrollments[catalog.revoked_by[id]] & (state.ended | listing.mask & ~state.cut_off)}
                listing.notices |= quiet
                run.may_be_quiet |= quiet
            for visit in visits:
                heard |= offered(history, visit.peer, visit.meeting.end) & (every if run.tight_since < math.inf else crowded)


def offered(history: History, peer: Run, time: float) -> int:
    """A peer with no listing afterwards may have held anything."""
    listing = peer.listed_after(time + history.skew)
    return listing.mask if listing else history.items.known
