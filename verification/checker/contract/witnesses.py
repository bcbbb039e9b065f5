"""An answer needs a recent witness, and a yes one that did not know better."""
from ..judge.findings import Findings
from ..judge.freshness import acts_fresh
from ..judge.history import Call, History, Run
from ..judge.visits import Visit, knows_finished
from .keeping import is_yes
from .lines import FRESH, WITNESS


def check(history: History, findings: Findings, run: Run) -> None:
    for call in filter(acts_fresh, run.all_calls):
        visits = recent(history, call)
        findings.require(visits, FRESH, call, "answered, with no meeting in the period")
        if visits and is_yes(call):
            findings.count("contract: yeses held against their witnesses")
            trusted = [visit for visit in visits if run.sound_until <= call.end or not knows_finished(history, run, visit.peer, call.start)]
            findings.require(trusted, FRESH, call, "it knows that all whom it met in the period have fallen")
            knew = [knew_better(history, visit, call.args["key"]) for visit in trusted]
            findings.require(not knew or not all(knew), WITNESS, call, "every witness held the revocation")
            is_revoked = any(history.signed_at.get(id, call.start) < call.start for id in history.catalog.revocations.get(call.args["key"], ()))
            findings.count("contract, limits A and B: yeses for a key whose revocation had not come", is_revoked and not all(knew))


def recent(history: History, call: Call) -> list[Visit]:
    period = history.boots[0]["stale_after"]
    return [visit for visit in call.run.contacts if visit.start <= call.end and call.start <= visit.end + period]


def knew_better(history: History, visit: Visit, key: str) -> bool:
    peer, meeting = visit.peer, visit.meeting
    return peer.sound_until > meeting.end + history.skew and peer.least_trust(meeting.start - history.skew).finished(key)
