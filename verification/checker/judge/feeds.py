"""Old cursors, events and exports leave out nothing that the device held."""
import math
from collections import Counter
from itertools import accumulate

from . import unread
from .history import DAMAGE, Call, History, Run
from .items import State
from .travel import runs_with_own_facts

CURSORS, EVENTS, EXPORT = "cursors outlive a restart", "no event is skipped", "an export is whole"


def check(history, findings):
    waited = notices_that_may_have_waited(history)
    for runs in history.runs_of.values():
        for earlier, run in zip([None, *runs], runs):
            for call in run.answers("resume"):
                findings.count("cursors used after a restart")
                listed = {id for page in call.body["pages"] for id in page}
                owed = run.acknowledged_before(call.start).length
                skipped = [id for id in since_cursor(earlier, run, call) if run.place[id] < owed and id not in listed]
                findings.require(not skipped, CURSORS, call, f"skipped {len(skipped)} facts, such as {skipped[:3]}")
            for call in run.answers("events"):
                # The clients go on from this run's cursors, and the recorder once from the last run's.
                check_events(history, findings, call, since_cursor(run if call.args["after"] in run.length_at else earlier, run, call), waited[run])
            for call in run.answers("export"):
                check_export(history, findings, call)


def notices_that_may_have_waited(history):
    """For each run, the notices that may have a pending record in its log. That stays there when the notice takes effect."""
    waited, revoking = {}, history.numbering.mask(history.catalog.revoked_by)
    for timeline in history.timelines.values():
        pending_in, in_log = {run: pending for run, _, pending, *_ in runs_with_own_facts(history, timeline)}, 0
        last_listed, log_was_damaged, copies = None, False, {}
        for item in timeline:
            if isinstance(item, Run):
                in_log |= pending_in[item] & revoking | history.numbering.mask(item.may_be_quiet)
                if item.listings:
                    if last_listed and log_was_damaged:
                        in_log |= history.numbering.mask(notices_whose_via_came_back(history, last_listed, item))
                    last_listed, log_was_damaged = item, log_was_damaged and item.on_damage
                waited[item] = set(history.numbering.members(in_log))
            elif item["event"] == "emptied" or item.get("kind") == "new disk":
                in_log, last_listed = 0, None
            elif item.get("kind") == "backup":
                copies[item.get("copy")] = in_log
            elif item.get("kind") == "restore":  # the backup may be from before a wipe
                in_log |= copies.get(item.get("copy"), 0)
            elif item.get("kind") in DAMAGE:
                log_was_damaged |= item.get("file", "").startswith("facts-")
    return waited


def notices_whose_via_came_back(history, before, after):
    """A `via` that a repair lost may be back before any listing. It then stands behind facts that it stood before."""
    listed = after.arrivals[:after.listings[0].length]
    old_places = [before.place.get(id, math.inf) for id in listed]
    moved = {id for id, place, latest in zip(listed, old_places, accumulate(old_places, max)) if place < latest}
    return [id for id in listed if id in history.catalog.revoked_by and history.views[id]["via"] in moved]


def since_cursor(giver, run, call):
    length = giver.length_at[call.args["after"]]
    return run.arrivals[length:] if giver is run else [id for id in run.arrivals if giver.place.get(id, math.inf) >= length]


def check_events(history, findings, call, arrivals, waited):
    """Up to its last cursor or the last fact that it told of, the stream owes every revoked key and live roster, but for bursts."""
    run, events = call.run, call.body["events"]
    # The revocation in a pending notice is told when that is stored, which is at no place among the arrivals.
    # So it may lie before any cursor but the first.
    early = {history.catalog.revocation_in(id) for id in waited}
    before_cursor = waited if call.args["after"] else ()
    told = {first_holder(history, run, event) for event in events if event["event"] in ("key_revoked", "roster_changed") and event["id"] not in early}
    if not (listing := run.listed_after(call.end)):
        return
    findings.count("events judged", len(told))
    # A revocation can be told ahead of its commit, and so ahead of that commit's other facts. It moves no cursor.
    committed = run.acknowledged_before(call.start).length
    maybe_ahead = {id for id in told if id in history.catalog.revoked_by and run.place.get(id, math.inf) >= committed}
    reach = max([run.length_at.get(call.body.get("next"), 0), *(run.place.get(id, math.inf) + 1 for id in told - maybe_ahead)])
    findings.require(all(run.place.get(id, math.inf) < listing.length for id in told), EVENTS, call, "tells of a fact that is not in force")
    trust, bursts = run.trust(listing.length, listing.notices), Counter()
    for event in events:
        findings.require(may_be_true(history, trust, event), EVENTS, call, f"tells of {event}, which the facts do not bear out")
        if event["event"] == "burst":
            bursts[event["author"]] += event["unreported"]
    untold = [id for id in arrivals if run.place[id] < reach and id not in told and id in history.views]
    revoked = {event["key"] for event in events if event["event"] == "key_revoked"}
    in_conflict = {(event["team"], event["version"]) for event in events if event["event"] == "roster_conflict"}

    def is_owed(id):
        body = history.catalog.body(id)
        if body["kind"] == "roster":
            return trust.live([id]) and (body["team"], body["version"]) not in in_conflict
        key = history.catalog.revoked_by.get(id)
        return key and key not in revoked and not run.trust(run.place[id], before_cursor).revoked(key)

    skipped = Counter(history.views[id]["author"] for id in untold if is_owed(id)) - bursts
    findings.require(not skipped, EVENTS, call, f"skipped facts of these authors, beyond their bursts: {dict(skipped)}")
    signed = Counter(history.views.get(id, {}).get("author") for id in arrivals if trust.holds(id))
    findings.require((bursts - signed).total() <= signed[None], EVENTS, call, f"bursts count more facts than came: {dict(bursts)}")


def first_holder(history, run, event):
    """The fact that the event tells of. A revocation may have come inside a notice."""
    catalog = history.catalog
    holders = [id for id in catalog.revocations.get(event.get("key"), ()) if catalog.revocation_in(id) == event["id"]]
    return min([event["id"], *holders], key=lambda id: run.place.get(id, math.inf))


def may_be_true(history, trust, event):
    """An event that stands in for a fact must not be made up. A conflict may have lost its signer since."""
    catalog = history.catalog
    if event["event"] == "key_revoked":
        return event["id"] not in history.views or event["id"] in catalog.revocations.get(event["key"], ())
    if event["event"] == "roster_conflict":
        bodies = map(catalog.body, filter(trust.holds, catalog.rosters.get(event["team"], ())))
        read = [{frozenset(body["members"])} for body in bodies if body["version"] == event["version"]]
        rosters = read + unread.listings(history, trust, event["team"], event["version"])
        return len(rosters) > 1 and len(set().union(*rosters)) > 1
    return True


def declined_until(history: History, call: Call) -> set[str]:
    """The revocations that this run signed and its full disk declined. An export must not enroll their keys without them."""
    asked = [each for each in call.run.all_calls if each.op == "revocations" and each.error == "disk_full" and each.start < call.end]
    own = (history.views[id] for id in history.catalog.revoked_by if history.views[id]["author"] == history.keys[call.run.device])
    return {view["id"] for view in own if any(each.asks_for(view) for each in asked)}


def check_export(history, findings, call):
    """Every accepted fact byte for byte, nothing else, and no part that would make a finished key trusted."""
    run, catalog = call.run, history.catalog
    if not (listing := run.listed_after(call.end)):
        return
    parts = [[history.id_of.get(fact) for fact in page] for page in call.body["pages"]]
    ids, owed = {id for part in parts for id in part}, run.acknowledged_before(call.start).length
    findings.count("exported facts compared", len(ids))
    items, mask = history.items, history.numbering.mask
    revocations = ids & items.revoked_by.keys()
    ended = mask(id for each in revocations for id in catalog.enrollments.get(items.revoked_by[each], ()))
    lacking = items.owed_by(run, call.start, call.end).lacking(State(mask(ids - {None}), 0, ended))
    findings.require(not lacking, EXPORT, call, f"lacks {items.describe(lacking)}")
    cut_off = items.before(run, call.start).cut_off
    junk = mask(ids - {None}) & cut_off
    findings.require(not junk, EXPORT, call, f"has cut-off facts: {history.numbering.members(junk)[:3]}")
    idle = [id for id in revocations if catalog.kind(id) == "revocation" and not items.enrollments[items.revoked_by[id]] & listing.mask & ~cut_off]
    findings.require(not idle, EXPORT, call, f"has revocations of keys with no live enrollment: {idle[:3]}")
    held = set(run.arrivals[:listing.length])
    held |= {catalog.revocation_in(id) for id in held & items.revoked_by.keys() | listing.notices}
    held |= declined_until(history, call)
    strange = ids - held - ({None} if held - history.views.keys() else set())
    findings.require(not strange, EXPORT, call, f"has facts that are not in force, or have other bytes: {strange}")
    trust, imported = run.trust(owed), {None}
    for part in parts:
        imported.update(part)
        unnamed = {name for id in part if id for name in catalog.names(id)} - imported
        findings.require(not unnamed, EXPORT, call, f"a part names facts that it and those before it lack: {sorted(unnamed)[:3]}")
        revoked = {items.revoked_by[id] for id in part if id in items.revoked_by}
        chains = [{catalog.body(id)["key"], *catalog.chain(id)} for id in part if id and catalog.body(id)["kind"] == "enrollment"]
        exposed = [keys for keys in chains if any(map(trust.revoked, keys)) and not keys & revoked]
        findings.require(not exposed, EXPORT, call, f"a part enrolls revoked or cut-off keys, and revokes nothing on their chains: {exposed[:3]}")
