"""A privileged answer needs a recent meeting with a witness, since the start of this very process. Nothing else needs one."""
import math
from bisect import bisect_left
from typing import Any

from .gap import witness_may_warn
from .history import DAMAGE, FULL_DISK_BYTES, MAY_HAVE_SIGNED, TIGHT_DISK_BYTES, History, Run
from .lost_rosters import surely_in_force, witness_lacks_roster
from .readiness import doubted, lineage, provided_by, sources
from .rules import within

STALE, CATCH_UP, AVAILABLE = "stale devices refuse", "an empty disk catches up first", "only stale devices refuse"
CONFIRM, FRESH_KEY = "one witness does not vouch for its own branch", "a fresh key needs no confirming"
# No meeting need end these refusals. `reasons.py` judges whether each is true.
JUDGED_BY_REASON = "revocation_declined", "no_room", "fact_awaited", "facts_missed"
# The most revoked keys that a carrier's account names.
NAMED_KEYS = 256


def privileged(call):
    return call.op in ("trusted", "allowed", "roster") or call.op in ("enrollments", "rosters") and not call.args.get("even_if_stale")


def acts_fresh(call):
    return call.body and (privileged(call) or call.op == "status" and not call.body["stale"])


def recent_visits(history, call):
    """The meetings with a witness whose agreements may stand when the call is answered."""
    return [visit for visit in call.run.visits if visit.start <= call.end and call.start <= visit.end + history.boots[0]["stale_after"]]


def check(history, findings):
    findings.count("calls by newcomers, which are no witnesses", sum(call.op == "newcomer calls" for run in history.couriers for call in run.all_calls))
    for run in history.couriers:
        check_recruit(history, findings, run)
    for timeline in history.timelines.values():
        check_catching_up(findings, timeline)
        is_as_provisioned = True
        for item in timeline:
            if isinstance(item, Run):
                check_answers(history, findings, item)
                check_refusals(history, findings, item, is_as_provisioned)
            elif item["event"] == "emptied" or item.get("kind") in ("wipe", "restore", *DAMAGE):
                is_as_provisioned = False


def check_recruit(history, findings, run):
    """A device with a fresh key is confirmed exactly when it has caught up, which one complete meeting with a witness does."""
    for meeting in (call for call in run.all_calls if call.op == "recruit calls" and call.body):
        has_fallen = has_witness_fallen_midway(history, run, meeting)
        may_catch_up = meeting.body["outcome"] in ("complete", "partial") or has_fallen
        may_catch_up &= any(peer.readiness.confirmed <= meeting.end + history.skew for peer in history.far_ends(meeting))
        must_catch_up = meeting.body["outcome"] == "complete" and certain_witness(history, meeting)
        findings.count("fresh keys that one meeting had to confirm", bool(must_catch_up))
        above = {key for status in run.statuses() for key in lineage(history.catalog, status.body["key"])}
        may_be_briefed = any(history.keys[peer.device] in above and peer.readiness.confirmed <= meeting.end + history.skew for peer in history.far_ends(meeting))
        for call in run.all_calls:
            is_after, says_caught_up = call.start > meeting.end, call.op == "status" and call.body and call.body["caught_up"]
            if acts_fresh(call) or says_caught_up:
                findings.require(is_after and (may_catch_up or may_be_briefed and not says_caught_up), CATCH_UP, call, "a new device has caught up with no meeting that could have done that")
            if has_fallen and acts_fresh(call):
                witnesses = [history.keys[peer.device] for peer in history.far_ends(meeting)]
                is_no_for_witness = call.op == "trusted" and call.args["key"] in witnesses
                findings.require(is_no_for_witness or disowns(call, witnesses), CATCH_UP, call, "a new device answers on the word of a witness that has fallen")
            if call.op == "status" and call.body and (call.body["caught_up"] or is_after and must_catch_up):
                findings.require(call.body["confirmed"], FRESH_KEY, call, f"is not confirmed after {meeting}")
            elif call.staleness:
                is_about_witness = call.staleness["reason"] == "unconfirmed" and any(
                    call.staleness["branch"] in lineage(history.catalog, history.keys[peer.device]) for peer in history.far_ends(meeting)
                )
                findings.require(is_about_witness or not must_catch_up and call.staleness["reason"] != "unconfirmed", FRESH_KEY, call, f"refused as {call.staleness}")


def disowns(call, witnesses):
    """A status names a fallen witness under `partly_stale`, since the device still says no to revoked keys."""
    refusals = [{"reason": "witness_untrusted", "witness": key} for key in witnesses]
    return call.op == "status" and call.body["partly_stale"] in refusals and not call.body["answers_own_team"]


def has_witness_fallen_midway(history, recruit, meeting):
    """Its revocation makes the outcome `refused`, even if it comes after all else. The recruit can only have it from the witness itself."""
    def has_fallen(peer):
        key = history.keys[peer.device]
        is_trusted = any(call.op == "trusted" and call.args["key"] == key and call.body and call.body["answer"] == "trusted" for call in recruit.all_calls)
        before, after = peer.least_trust(meeting.start - history.skew), peer.most_trust(meeting.end + history.skew)
        return after.finished(key) and not before.finished(key) and not is_trusted

    return meeting.body["outcome"] == "refused" and bool(meeting.body.get("witnessed")) and any(map(has_fallen, history.far_ends(meeting)))


def check_answers(history, findings, run):
    for call in run.all_calls:  # also after a repair, which ends most other judging of a run
        if acts_fresh(call):
            findings.require(recent_visits(history, call), STALE, call, "answered with no meeting that could have made it fresh")
            findings.require(call.end >= run.readiness.caught_up, CATCH_UP, call, "answered before it had caught up")
            if trusts := run.trusts_around(call):
                findings.require(not trusts[0].finished(history.keys[run.device]), STALE, call, "answered, though it knew itself to be revoked or cut off")
        elif call.error == "stale" and not recent_visits(history, call):
            findings.count("refusals that were certainly due" + (", by expiry" if any(visit.end < call.start for visit in run.visits) else ""))
        if call.body and call.op == "status" and call.body["confirmed"]:
            findings.require(call.end >= run.readiness.confirmed, CONFIRM, call, "claims to be a witness, though nothing can have confirmed it")


def check_refusals(history, findings, run, is_as_provisioned):
    """A device that always refused would keep every other promise. After a meeting with a witness it must answer all that this settled."""
    refusals = sorted((call for call in run.all_calls if call.error == "stale"), key=lambda call: call.start)
    for call in refusals:
        findings.count(f"refusals: {call.staleness['reason']}")
        findings.require(privileged(call), AVAILABLE, call, "is not privileged, but was refused as stale")
    binding = list(meetings_with_witnesses(history, run))
    confirmed_at = 0 if is_as_provisioned else must_be_confirmed_at(history, run, binding)
    for meeting, witness in binding:
        if meeting.body["outcome"] == "partial" and meeting.start < confirmed_at:
            continue
        findings.count(f"{meeting.body['outcome']} meetings that had to make the caller answer")
        expiry = meeting.start + history.boots[0]["stale_after"]
        for call in refusals[bisect_left(refusals, meeting.end, key=lambda call: call.start):]:
            if call.start > expiry:
                break
            if call.end < expiry and (trusts := run.trusts_around(call)):
                (before, after), reason = trusts, call.staleness["reason"]
                is_plain_no = call.op in ("trusted", "allowed") and before.finished(call.args["key"]) and before.standing(call.args["key"]) != "unknown"
                has_lost_witness = not after.trusted(history.keys[witness.device])
                may_be_unconfirmed = reason == "unconfirmed" and (call.start < confirmed_at and may_concern_first_branch(history, call) or may_lack_second_word(history, call))
                may_be_unsettled = (reason == "not_agreed" or names_fallen_witness(history, call, after)) and (
                    may_rest_on_unsettled(history, meeting, call, before, after) or witness_lacks_roster(history, call, meeting, witness)
                    or witness_may_warn(history, call, meeting, witness) or may_be_called_revoked(history, call, meeting)
                    or may_be_replaced_by_a_warning(history, call, meeting))
                may_be_new = reason == "enrolled_since" and (may_be_enrolled_since(history, run, call.staleness["key"], meeting) or may_rest_on_unsettled(history, meeting, call, before, after))
                is_due = not is_plain_no and (may_be_new or has_lost_witness or may_be_unconfirmed or may_be_unsettled or reason in JUDGED_BY_REASON)
                # `reasons.py` judges whether the device can be shut out.
                findings.require(is_due or reason == "excluded" or may_be_ended_by_refusal(history, meeting, call, after), AVAILABLE, call, f"refused as {call.staleness} after {meeting}")


def may_be_ended_by_refusal(history, since, call, after):
    """A peer has refused the device after `since` began, when it had yet to learn that a chain had fallen, or to get another."""
    run, own_key = call.run, history.keys[call.run.device]
    fallen = [key for lineage in history.catalog.lineages(own_key) for key in lineage if after.finished(key)]
    if call.staleness["reason"] != "not_agreed" or not fallen:
        return False
    for meeting in (each for caller in history.runs for each in caller.all_calls if each.op == "meetings"):
        is_between = since.start - history.skew <= meeting.end and meeting.start <= call.end + history.skew
        if is_between and meeting.body and meeting.body["outcome"] == "refused" and (meeting.run is run or run in history.far_ends(meeting)):
            then = run.least_trust(meeting.start - history.skew)
            if not then.trusted(own_key) or not all(map(then.finished, fallen)):
                return True
    return False


def may_be_enrolled_since(history, run, key, call):
    """Whether some enrollment of the key was not certainly held when `call` began."""
    then = run.trust(run.acknowledged_before(call.start - history.skew).length)
    return key not in history.catalog.enrollments or not all(then.holds(id) for id in history.catalog.enrollments[key])


def names_fallen_witness(history, call, after):
    """What one meeting left open may have been agreed in another, with a witness that has since been revoked. The refusal then says so."""
    witness = call.staleness["witness"] if call.staleness["reason"] == "witness_untrusted" else None
    return any(history.keys[visit.peer.device] == witness for visit in recent_visits(history, call)) and not after.trusted(witness)


def may_rest_on_unsettled(history, meeting, call, before, after):
    """On a subtree that the meeting left, or one that the device may have found full since."""
    catalog, key, team = history.catalog, call.args.get("key"), call.args.get("team")
    then = call.run.trust(call.run.acknowledged_before(meeting.start).length)
    subtrees = {each for each in history.items.fillable_keys if after.standing(each) != "unknown" and not then.finished(each)}
    subtrees.update(meeting.body.get("unsettled", ()))
    if key and not before.trusted(key):
        return bool(subtrees)  # it may be enrolled anywhere
    above = {each for lineage in catalog.lineages(key or history.keys[call.run.device]) for each in lineage[1:]}
    bodies = (catalog.body(id) for each in subtrees for id in catalog.enrollments.get(each, ()))
    return bool(subtrees & above) or team is not None and any(body["role"] == "admin" and within(team, body["scope"]) for body in bodies)


def may_be_called_revoked(history: History, call: Any, since: Any) -> bool:
    """The refusal names a key on the chain of the asked key, or of a roster that decides. Since `since` began, a peer above that key that may hold its revocation has been met.
    A digest tells it from its siblings only if the two differ by one known key, so it is enough that they may differ by more.
    A device that is to sign asks about its own key."""
    catalog, named = history.catalog, call.staleness.get("subtree")
    asked = history.keys[call.run.device] if call.op in ("enrollments", "rosters") else call.args.get("key")
    if not named or not (asked and named in {asked}.union(*catalog.lineages(asked)) or may_be_on_deciding_roster(history, call, named)):
        return False
    above = set().union(*catalog.lineages(named)) - {named}

    def may_have_called(visit: Any) -> bool:
        is_between = since.start - history.skew <= visit.end and visit.start <= call.end + history.skew
        # A complete meeting has brought the revocation itself.
        was_complete = (visit.meeting.body or {}).get("outcome") == "complete" and visit.end + history.skew < call.start
        if not is_between or was_complete or history.keys[visit.peer.device] not in above:
            return False
        end = min(visit.end, call.end) + history.skew
        if may_know_revoked(history, visit.peer, named, end):
            return True
        alike, sides = siblings(catalog, named, history.keys[visit.peer.device]), (visit.peer, call.run)
        surely = [run.least_trust(visit.start - history.skew) for run in sides]
        unshared = (key for key in alike if not all(held.revoked(key) and all(map(held.holds, catalog.enrollments[key])) for held in surely))
        differing = [key for key in unshared if any(may_know_revoked(history, run, key, end) for run in sides)]
        has_digest = any(may_know_revoked(history, visit.peer, key, end) for key in alike)
        is_unknown = any(not surely[1].holds(id) for key in differing for id in catalog.enrollments[key])
        # The digest of an account never tells which key. It is sent only beyond so many revoked keys.
        has_account = sum(may_know_revoked(history, visit.peer, key, end) for key in catalog.enrollments) > NAMED_KEYS
        markers = {(key, catalog.body(id)["role"]) for key in differing for id in catalog.enrollments[key]}
        return has_digest and len(markers) > (0 if is_unknown or has_account else 1)

    return any(map(may_have_called, call.run.visits))


def may_be_on_deciding_roster(history: History, call: Any, key: str) -> bool:
    """Whether `key` is on the chain of a live roster that the device may hold for the asked team, from the version in force up."""
    catalog, before, after = history.catalog, call.run.least_trust(call.start), call.run.most_trust(call.end)
    rosters = catalog.rosters.get(call.args.get("team"), [])
    lowest = surely_in_force(rosters, before, after)
    chains = (catalog.chain(id) for id in rosters if after.holds(id) and catalog.body(id)["version"] >= lowest)
    return any(key in chain and not any(map(before.revoked, chain)) for chain in chains)


def may_be_replaced_by_a_warning(history: History, call: Any, since: Any) -> bool:
    """A witness's later meeting replaces its earlier one. In that later one, since `since` began, it may have warned of the asked team."""
    visits = [visit for visit in call.run.visits if visit.start <= call.end + history.skew]
    witnesses = {visit.peer.device for visit in visits if visit.meeting is since or since.op == "status" and visit.start <= since.end}

    def may_replace(later: Any) -> bool:
        has_earlier = any(each is not later and each.peer.device == later.peer.device and each.start <= later.start for each in visits)
        may_be_as_wide = (since.body or {}).get("outcome") != "complete" or later.complete_from <= min(later.end, call.end + history.skew)
        is_rival = has_earlier and may_be_as_wide and later.meeting is not since and later.peer.device in witnesses
        return is_rival and (witness_may_warn(history, call, later.meeting, later.peer) or witness_lacks_roster(history, call, later.meeting, later.peer))

    is_about_a_team = call.staleness["reason"] == "not_agreed" and "team" in call.args
    return is_about_a_team and any(may_replace(visit) for visit in visits if since.start - history.skew <= visit.end)


def siblings(catalog: Any, key: str, peer: str) -> set[str]:
    """The keys that share a sponsor at or below `peer` with `key`, and are subkeys just if that is one."""
    def place(id: str) -> tuple[str, bool]:
        return catalog.views[id]["author"], catalog.body(id)["role"] == "subkey"

    places = {place(id) for id in catalog.enrollments.get(key, ()) if peer in (catalog.chain(id) or ())}
    return {other for other, ids in catalog.enrollments.items() if any(place(id) in places for id in ids)}


def may_know_revoked(history: History, run: Run, key: str, time: float) -> bool:
    """A run that died before its next listing may have had any revocation that had been asked for."""
    if run.most_trust(time).revoked(key):
        return True
    requests = (call for each in history.runs + history.couriers for call in each.all_calls if call.op == "revocations" and call.args.get("key") == key)
    return not run.listed_after(time) and any(call.start < time and call.error in MAY_HAVE_SIGNED for call in requests)


def may_concern_first_branch(history, call):
    """Any admin may sign a team's roster, so only a question about a key alone can be told apart."""
    if call.op != "trusted":
        return True
    above = {call.args["key"]}.union(*history.catalog.lineages(call.args["key"]))
    own = lineage(history.catalog, history.keys[call.run.device])
    return any(first in above for _, first in call.run.readiness.first_branches) or call.staleness["branch"] in above.intersection([*own[1:-1], *history.items.fillable_keys])


def may_lack_second_word(history, call):
    """After a boot, the refusal names a key outside the device's own chain, which each witness that it must have agreed with has on its chain."""
    run, key, catalog = call.run, call.staleness["branch"], history.catalog
    is_of_key = lambda peer: key in (sources(history, peer) if provided_by(history, run) else lineage(catalog, history.keys[peer.device]))
    concerns_it = call.op != "trusted" or key in {call.args["key"]}.union(*catalog.lineages(call.args["key"]))
    trust = run.most_trust()
    others = (
        meeting for meeting, witness in meetings_with_witnesses(history, run)
        if meeting.body["outcome"] == "complete" and meeting.end < call.start and not is_of_key(witness) and trust.trusted(history.keys[witness.device])
        and (key in catalog.roots or not may_be_enrolled_since(history, run, key, meeting))
    )
    own = lineage(catalog, history.keys[run.device])
    is_own = key in (own[0], own[-1]) or key in own and key not in provided_by(history, run)
    return may_wait_for_second_word(history, run) and concerns_it and not is_own and any(is_of_key(visit.peer) for visit in run.visits if visit.start <= call.end) and not any(others)


def may_wait_for_second_word(history, run):
    """Not if its seal said that the wait was over, and the daemon has only been restarted since a sound run in the same boot."""
    timeline = history.timelines[run.device]
    for item in reversed(timeline[:timeline.index(run)]):
        if isinstance(item, Run):
            is_sound = not item.on_damage and item.tight_since == math.inf and any(call.body["confirmed"] for call in item.statuses())
            return not (run.is_sealed and is_sound) or any(item.start < boot["t"] <= run.start for boot in history.boots)
        if item.get("kind") not in ("kill", "stop", "pause", "cut", "backup"):
            break
    return True


def meetings_with_witnesses(history, run):
    """The caller's complete and partial meetings with a witness, in the order of their ends."""
    for meeting in run.answers("meetings"):
        if meeting.body["outcome"] in ("complete", "partial") and not run.on_damage and (witness := certain_witness(history, meeting)):
            yield meeting, witness


def certain_witness(history, meeting):
    """The run that was called, if it had said that it was confirmed. A caller whose disk is full may say that it could not record the meeting."""
    if meeting.free < FULL_DISK_BYTES and "could not record it" in (meeting.body.get("reason") or ""):
        return None
    far = history.far_ends(meeting)
    if len(far) == 1 and not far[0].on_damage and not may_owe_revocation(history, far[0], meeting):
        if any(call.body["confirmed"] for call in far[0].statuses() if call.end < meeting.start - history.skew):
            return far[0]
    return None


def may_owe_revocation(history, run, meeting):
    """A device whose disk has declined a revocation is no witness until it has stored it, which its status then shows."""
    if run.tight_since == math.inf:
        return False
    next_look = min((call.start for call in run.all_calls if call.start > meeting.end + history.skew), default=math.inf)
    tight_until = max((call.end for call in run.all_calls if call.free < TIGHT_DISK_BYTES and call.start <= next_look), default=None)
    since = (call.body for call in run.statuses() if tight_until < call.start and call.end < meeting.start - history.skew)
    return tight_until and all(status["stale"] or (status["partly_stale"] or {}).get("reason") == "revocation_declined" for status in since)


def must_be_confirmed_at(history, run, binding):
    """Once it has said so, or its witnesses have no key in common that it may doubt."""
    times, met, trust = [call.end for call in run.statuses() if call.body["confirmed"]], [], run.most_trust()
    for meeting, witness in binding:
        if meeting.body["outcome"] == "complete" and trust.trusted(history.keys[witness.device]):
            met.append(witness)
            if not doubted(history, run, met, may_repeat=True):
                times.append(meeting.end)
    return min(times, default=math.inf)


def check_catching_up(findings, timeline):
    """A device that has not caught up stays so, through restarts too, until a meeting brings all that a witness held."""
    behind_at = None
    for item in timeline:
        if isinstance(item, Run):
            catch_ups = [visit for visit in item.visits if visit.may_catch_up()]
            for call in sorted(item.statuses(), key=lambda call: call.end):
                if not call.body["caught_up"]:
                    behind_at, known_at = max(call.start, behind_at or 0), call.end
                elif behind_at is not None and known_at < call.start:
                    findings.count("catch-ups judged")
                    met = any(visit.caught_up_from < call.end and visit.end > behind_at for visit in catch_ups)
                    findings.require(met, CATCH_UP, call, "claims to have caught up, with no meeting that could have done that")
                    behind_at = None
            if behind_at is not None and any(visit.end > behind_at for visit in catch_ups):
                behind_at = None
        elif item["event"] == "emptied":
            findings.count("starts on an empty disk")
            behind_at = known_at = item["t"]
        elif item.get("kind") in ("restore", "new disk") or item["event"] == "provisioned":
            behind_at = None
