"""A new or partial device answers as it would if it held all that its whole witness did, or else refuses."""
from ..judge.findings import Findings
from ..judge.harm import harmed_by
from ..judge.history import Call, History, Run
from ..judge.rules import Trust
from ..judge.verdicts import claims, possible_lengths, possible_notices
from ..judge.visits import Visit
from .lines import AS_WHOLE
from .old_peers import AFTER_AN_OLD_PEER, is_about_other_scope, is_of_0_2_0


def check(history: History, findings: Findings) -> None:
    for device in history.keeps:
        # Since it last lost anything.
        visits = list[Visit]()
        for item in history.timelines[device]:
            if not isinstance(item, Run):
                visits = [] if "store" in harmed_by(item) or item["event"] == "emptied" else visits
                continue
            visits += item.contacts
            finished = [visit for visit in visits if is_finished_with_whole(history, visit, device)]
            for call in item.answers("trusted", "allowed", "roster"):
                if last := max((visit for visit in finished if visit.end < call.start), key=lambda visit: visit.start, default=None):
                    check_answer(history, findings, call, [last], "a whole device")
                if device in history.visitors and not any(visit.caught_up_from <= call.end for visit in visits):
                    above = set(history.catalog.lineages(history.keys[device])[0])
                    briefings = [visit for visit in visits if visit.start <= call.end and history.keys[visit.peer.device] in above]
                    findings.require(briefings, AS_WHOLE, call, "answered before it had caught up or met a key above it")
                    check_answer(history, findings, call, briefings, "a sponsor, before catching up")


def is_finished_with_whole(history: History, visit: Visit, device: str) -> bool:
    meeting = visit.meeting
    if meeting.run.device != device or not meeting.body or history.keeps.get(visit.peer.device) or len(history.far_ends(meeting)) != 1:
        return False
    is_finished = meeting.body["outcome"] in ("complete", "partial") and not meeting.body["unsettled"]
    return is_finished and min(visit.peer.sound_until, meeting.run.sound_until) > meeting.end + history.skew


def check_answer(history: History, findings: Findings, call: Call, visits: list[Visit], whose: str) -> None:
    listing = call.run.listed_after(call.end)
    if not visits or not listing:
        return
    if any(agrees_with(history, call, visit) for visit in visits):
        findings.count(f"contract: answers held against all the facts of {whose}")
    elif any(was_revoked_elsewhere(history, call, visit) for visit in visits):
        findings.count("contract, limits D and H: yeses for a key that was enrolled again after the witness had been met")
    else:
        is_known = is_about_other_scope(history, call) and is_of_0_2_0(visits[-1].peer)
        findings.require(False, AS_WHOLE, call, f"answered {call.body}, which the facts of {visits[-1].peer} rule out{AFTER_AN_OLD_PEER * is_known}")


def agrees_with(history: History, call: Call, visit: Visit) -> bool:
    run, listing = call.run, call.run.listed_after(call.end)
    theirs = visit.peer.least_trust(visit.meeting.start - history.skew)

    def with_theirs(length: int, notices: frozenset[str]) -> Trust:
        own = run.trust(length)
        return Trust(history.catalog, lambda id: own.holds(id) or theirs.holds(id), notices)

    states = (with_theirs(length, notices) for notices in possible_notices(call, listing) for length in possible_lengths(history, call, listing))
    return any(map(claims(call)[0], states))


def was_revoked_elsewhere(history: History, call: Call, visit: Visit) -> bool:
    """The witness held the key's revocation, but none of the live enrollments on which the answer can rest."""
    key, theirs = call.args.get("key"), visit.peer.least_trust(visit.meeting.start - history.skew)
    enrollments = call.run.most_trust(call.end).live(history.catalog.enrollments.get(key, ()))
    return bool(key) and theirs.revoked(key) and bool(enrollments) and not any(map(theirs.holds, enrollments))
