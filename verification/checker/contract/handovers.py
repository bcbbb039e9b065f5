"""Where a device says that revoking a leaver costs nothing, that is so, also with all the facts of its last whole peer."""
from ..judge.copies import requests
from ..judge.findings import Findings
from ..judge.history import Call, History
from ..judge.rules import Trust
from .as_whole import is_finished_with_whole
from .lines import HANDED


def check(history: History, findings: Findings) -> None:
    for run in history.runs:
        for call in filter(says_complete, run.answers("handover/progress")):
            check_complete(history, findings, call)
    count(history, findings)


def says_complete(call: Call) -> bool:
    return not (call.body["to_take_over"] or call.body["to_sign_again"] or call.body["preview"].get("stale"))


def check_complete(history: History, findings: Findings, call: Call) -> None:
    run, catalog, leaver = call.run, history.catalog, call.args["key"]
    listing = run.listed_after(call.end)
    if not listing:
        return
    visits = [visit for visit in run.contacts if visit.end < call.start and is_finished_with_whole(history, visit, run.device)]
    holders = [run.most_trust(call.end), *(visit.peer.least_trust(visit.meeting.start - history.skew) for visit in visits[-1:])]
    before, after = (Trust(catalog, lambda id: any(each.holds(id) for each in holders)) for _ in range(2))
    after.known_revoked[leaver] = True
    lost = [key for key in catalog.enrollments if key != leaver and before.trusted(key) and not after.trusted(key)]
    teams = {team for team, ids in catalog.rosters.items() if any(leaver in catalog.chain(id) for id in ids)}
    lost += [team for team in teams if before.roster(team) != after.roster(team)]
    findings.count("contract: claims that a handover is complete")
    findings.count("contract: claims that a handover is complete, held against a whole device", bool(visits))
    findings.require(not lost, HANDED, call, f"says that nothing is left, but {lost} would be lost")


def count(history: History, findings: Findings) -> None:
    """One has completed once its successor has said no for the leaver, and then yes for a key that it was asked to take over."""
    device_of = {key: device for device, key in history.keys.items()}
    taken = {(call.args["leaver"], history.keys[call.run.device], key) for call in requests(history, "takeover") for key in call.args["keys"]}
    for leaver, successor, member in taken:
        findings.count("contract: handovers accepted")
        said = [(call.args["key"], call.body["answer"]) for run in history.runs_of[device_of[successor]] for call in run.answers("trusted")
                if run.least_trust(call.start).revoked(leaver)]
        if (leaver, "untrusted") in said and (member, "trusted") in said:
            findings.count("contract: handovers completed")
            for part, key in ("leaver", leaver), ("successor", successor), ("member", member):
                findings.count(f"contract: handovers completed with a partial {part}", bool(history.keeps.get(device_of.get(key))))
