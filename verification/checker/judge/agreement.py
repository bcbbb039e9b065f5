"""A yes needs agreement with a witness on all that it rests on.

The record does not show which parts were agreed in which meeting. But each was agreed in one of them. So if every
witness that may count held something that the answer rests on, the device must hold it too.
"""
from dataclasses import replace
from functools import cache, reduce
from itertools import pairwise
from operator import and_

from .freshness import CONFIRM, recent_visits
from .items import Owed
from .rules import within
from .verdicts import possible_lengths
from .visits import knows_finished

AGREED, WITNESS = "a yes needs agreement", "an answer names its witness"
UNHEARD = "no for an unknown key needs a complete meeting"


def check(history, findings):
    for run in history.runs:
        for call in run.all_calls:
            if call.body and call.op in ("trusted", "allowed", "roster") and (visits := recent_visits(history, call)):
                check_named_witness(history, findings, call, visits)
                check_answer(history, findings, call, visits)
            elif call.body and call.op == "coverage":
                check_coverage(history, findings, call)
        findings.count("answers for one team just after a refusal for another", sum(map(tells_teams_apart, pairwise(questions_on_teams(run)))))


def questions_on_teams(run):
    return (call for call in run.calls if call.op in ("allowed", "roster"))


def tells_teams_apart(pair):
    refused, answered = pair
    is_partly_stale = refused.staleness and refused.staleness["reason"] in ("not_agreed", "no_room") and answered.start - refused.end < 0.05
    return bool(is_partly_stale and answered.body and answered.body.get("witness") and answered.args["team"] != refused.args["team"])


def check_coverage(history, findings, call):
    """To list a team as agreed claims as much as to give its roster."""
    visits = recent_visits(history, call)
    for each in (each for each in call.body["teams"] if each.get("agreed")):
        findings.count("teams listed as agreed")
        claim = replace(call, args={"team": each["team"]}, body=each["agreed"])
        check_named_witness(history, findings, claim, visits)
        check_answer(history, findings, claim, visits)


def check_named_witness(history, findings, call, visits):
    """An answer may not seem fresher than it is. Ages are in whole seconds."""
    if call.body.get("witness", "") is None:
        # Only a no for a revoked or cut-off key rests on no witness.
        trusts = call.run.trusts_around(call)
        may_be_finished = call.op != "roster" and not (trusts and {trust.standing(call.args["key"]) for trust in trusts} in ({"unknown"}, {"trusted"}))
        findings.require(may_be_finished and call.body["answer"] in ("untrusted", "denied"), WITNESS, call, f"answered {call.body}")
    elif "witness" in call.body:
        findings.count("answers that named a witness")
        ends = [visit.end for visit in visits if history.keys[visit.peer.device] == call.body["witness"]]
        findings.require(ends and call.body["age_seconds"] + 1 >= call.start - max(ends), WITNESS, call, f"answered {call.body}")


def check_answer(history, findings, call, visits):
    run, key, answer = call.run, call.args.get("key"), call.body.get("answer")
    listing = run.listed_after(call.end)
    is_yes, is_no = answer in ("trusted", "allowed"), answer in ("untrusted", "denied")
    if is_no and not listing:
        return
    standings = {trust.standing(key) for trust in run.trusts_around(call)} if is_no else None
    if is_no and standings not in ({"unknown"}, {"trusted"}):
        return  # The key may have been revoked or cut off, and then any witness will do.
    fallen = {peer for peer in {visit.peer for visit in visits} if knows_finished(history, run, peer, call.start) and run.sound_until > call.end}
    visits = [visit for visit in visits if visit.peer not in fallen]
    if standings == {"unknown"}:
        findings.count("noes for a key never heard of")
        return findings.require(any(visit.complete_from <= call.end for visit in visits), UNHEARD, call, "no recent meeting can have been complete")
    findings.count("answers held against their witnesses")
    if not visits:
        return findings.require(False, AGREED, call, "every recent witness is known to be revoked or cut off")
    if is_yes:
        findings.require(not all(knew_revoked(history, visit, key) for visit in visits), AGREED, call, "every witness held the key's revocation")
    common = reduce(and_, (visit.owed for visit in visits))
    state = listing and history.items.of(run, listing)
    lacking = common.lacking(state) if state else Owed()
    findings.count("answers given while lacking what all witnesses held", bool(lacking))
    if is_yes and key not in history.catalog.roots:
        check_chain(history, findings, call, Owed(lacking.facts, common.marks), state)
    if call.op != "trusted" and lacking:
        lacking &= basis_of_team(history, call.args["team"], version_in_force(history, call, listing))
        findings.require(not lacking, AGREED, call, f"lacks, of what the team's roster rests on, {history.items.describe(lacking)}")


def knew_revoked(history, visit, key):
    """Whether or not either side had an enrollment of the key."""
    peer, meeting = visit.peer, visit.meeting
    return peer.sound_until > meeting.end + history.skew and peer.least_trust(meeting.start - history.skew).revoked(key)


def check_chain(history, findings, call, lacking, state):
    """One live chain must be agreed. The yes itself says that the device knew of no revocation on it."""
    catalog, mask, run = history.catalog, history.numbering.mask, call.run
    enrollments = catalog.enrollments.get(call.args["key"], ())
    if state:
        cut_off = history.items.before(run, call.start).cut_off
        enrollments = [id for id in enrollments if mask([id]) & state.held & ~cut_off]
    if not enrollments:
        return  # A wrong verdict, or one that rests on a fact that nobody saw.
    agreed = [id for id in enrollments if not lacking & Owed(*[mask(slots_down_to(catalog, id))] * 2)]
    findings.require(agreed, AGREED, call, "on each chain to the key, every witness held an enrollment or a revocation that this device lacks")
    if call.end < run.readiness.confirmed:
        findings.count("yeses by a device that cannot have been confirmed")
        firsts = [first for since, first in run.readiness.first_branches if since <= call.end]
        is_apart = any(first not in (call.args["key"], *catalog.chain(id)) for first in firsts for id in enrollments)
        findings.require(is_apart or not firsts, CONFIRM, call, f"it has caught up only from the branch of {firsts}")


def slots_down_to(catalog, enrollment):
    on_chain = catalog.with_names([enrollment])
    return [twin for id in on_chain for twin in catalog.enrollments[catalog.body(id)["key"]] if catalog.chain(twin) == catalog.chain(id)]


def version_in_force(history, call, listing):
    """The highest that the answer may have rested on."""
    if call.op == "roster":
        return call.body["roster"]["version"] if call.body["roster"] else 0
    notices = {call.run.acknowledged_before(call.start).notices, listing.notices}
    trusts = (call.run.trust(length, each) for each in notices for length in possible_lengths(history, call, listing))
    return max((trust.roster(call.args["team"])[0] or 0 for trust in trusts), default=0)


def basis_of_team(history, team, version):
    rosters = history.numbering.mask(id for id in history.catalog.rosters.get(team, ()) if history.catalog.body(id)["version"] >= version)
    return Owed(rosters | admins_of(history, team), admins_of(history, team))


@cache
def admins_of(history, team):
    bodies = ((id, history.catalog.body(id)) for ids in history.catalog.enrollments.values() for id in ids)
    return history.numbering.mask(id for id, body in bodies if body["role"] == "admin" and within(team, body["scope"]))
