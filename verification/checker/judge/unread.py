"""A fact that no client has read is known only by its id. The record may still show which request signed it."""
from functools import cache

from .history import MAY_HAVE_SIGNED, SIGNING
from .revocations import needs_notice


@cache
def origins(history):
    """Each such fact, with the requests that may have signed it: it was new in their device's next listing,
    and they either got no reply or may have come with a notice or an edit that nobody read."""
    catalog, found = history.catalog, {}
    unread = history.numbering.mask({id for run in history.runs for id in run.place.keys() - history.views.keys()})
    announced = {catalog.revocation_in(id) for id in catalog.revoked_by if catalog.kind(id) == "notice"}

    def may_have_signed(call):
        if call.body:
            return may_have_unread_edit(history, call) or call.op == "revocations" and needs_notice(catalog, call.args["key"]) and call.body["id"] not in announced
        return call.op in SIGNING and call.error in MAY_HAVE_SIGNED

    for runs in history.runs_of.values():
        for call in (call for run in runs for call in run.all_calls if may_have_signed(call)):
            if listing := next(filter(None, (run.listed_after(call.end) for run in runs)), None):
                for id in history.numbering.members(unread & listing.mask & ~call.run.acknowledged_before(call.start).mask):
                    found.setdefault(id, []).append(call)
    return found


def may_have_unread_edit(history, call):
    """A roster's edit arrives just before it."""
    if call.op != "rosters" or not call.body:
        return False
    place = call.run.place.get(call.body["id"])
    return place is None or call.run.arrivals[place - 1] not in history.views


def revoked_keys(history, trust):
    """The keys that the unread facts which `trust` holds may revoke."""
    calls = (call for id, calls in origins(history).items() if trust.holds(id) for call in calls)
    return {call.args["key"] for call in calls if call.op == "revocations"}


def listings(history, trust, team, version):
    """The lists of members that the unread facts which `trust` holds may give for that roster. Each fact gives one at most."""
    def lists(calls):
        asked = (call.args for call in calls if call.op == "rosters" and not call.body)
        return {frozenset(args["members"]) for args in asked if args["team"] == team and args.get("version") in (None, version)}

    return [each for id, calls in origins(history).items() if trust.holds(id) and (each := lists(calls))]


def may_be_dropped(history, id, is_revoked):
    """Whether an unread fact may be cut off. Of a revocation's two facts only the notice can, and its key must stay revoked."""
    catalog = history.catalog
    for call in origins(history).get(id, ()):
        is_cut_off = any(any(map(is_revoked, lineage)) for lineage in catalog.lineages(history.keys[call.run.device]))
        if is_cut_off and (call.op != "revocations" or needs_notice(catalog, call.args["key"]) and is_revoked(call.args["key"])):
            return True
    return False
