"""Once the faults have stopped, all devices that are neither revoked nor cut off hold the same accepted facts, are confirmed, and answer."""
import math
from collections import defaultdict

from . import snapshots
from .history import Run
from .verdicts import AUDIT, audited_trust, check_counts

CONVERGENCE = "the fleet converges"


def check(history, findings):
    snapshots.check(history, findings, check_convergence(history, findings))


def check_convergence(history, findings):
    """Returns the devices that are left."""
    final = {}
    for device in (device for device in history.keys if device not in history.visitors):
        timeline = history.timelines[device]
        ended = timeline and not isinstance(timeline[-1], Run) and timeline[-1]["event"] == "final"
        findings.require(ended, CONVERGENCE, device, "never settled")
        if ended:
            final[device] = history.runs_of[device][-1]
    trusts = {device: audited_trust(history, run.answers("audit")[-1], len(run.arrivals), run.listings[-1]) for device, run in final.items()}
    honest = [device for device in final if not any(trust.finished(history.keys[device]) for trust in trusts.values())]
    findings.require(len(honest) >= 2, CONVERGENCE, "the fleet", "fewer than two devices are left to compare")
    findings.count("devices compared at the end", len(honest))
    for device in final.keys() - honest:
        unaware = [each for each in honest if not trusts[each].finished(history.keys[device])]
        findings.require(not unaware, CONVERGENCE, device, f"is left out as revoked or cut off, but {unaware} do not know that")
    camps, digests, late = defaultdict(list), defaultdict(set), late_bulletins(history)
    for device, run in final.items():
        audit, accepted = run.answers("audit")[-1], trusts[device].accepted()
        if device in honest:
            if history.keeps.get(device):
                check_part(history, findings, device, trusts[device], next(trusts[each] for each in honest if not history.keeps.get(each)), late)
            else:
                camps[accepted[0] - late, accepted[1], audit.body["verdicts_digest"]].append(device)
                digests[accepted].add(audit.body["accepted_digest"])
            findings.require(audit.body["facts"] == len(run.arrivals) + 1, AUDIT, audit, f"counts {audit.body['facts']} facts")
            check_counts(history, findings, audit, trusts[device])
            asked = [call for call in run.calls if call.op == "trusted" and call.start > run.answers("meetings")[-1].end]
            findings.require(any(call.body for call in asked), CONVERGENCE, device, "does not answer after its last meeting")
            findings.require(run.answers("status")[-1].body["confirmed"], CONVERGENCE, device, "ends unconfirmed")
    findings.require(len(camps) <= 1, CONVERGENCE, "the fleet", f"ended in camps: {list(camps.values())}")
    findings.require(all(len(each) == 1 for each in digests.values()), CONVERGENCE, "the fleet", "ended with different digests of the same facts")
    return honest


def late_bulletins(history):
    """A coordinator that only the last meetings confirm signs one then, which they need not spread."""
    barriers = (call.start for run in history.runs for call in run.all_calls if call.op == "rosters" and "/quiet-" in call.args["team"])
    # Its date is that of a meeting that still counted, cut to seconds twice.
    earliest = min(barriers, default=math.inf) - history.boots[0]["stale_after"] - 2
    return {id for id, view in history.views.items() if history.catalog.is_bulletin(id) and view["date"] > earliest}


def has_higher_version(catalog, id, holds):
    """Whether it is a roster, and `holds` is true of a higher version of it by the same chain."""
    if catalog.kind(id) != "roster":
        return False
    by_its_chain = (other for other in catalog.rosters[catalog.body(id)["team"]] if catalog.chain(other) == catalog.chain(id))
    return any(holds(other) and catalog.body(other)["version"] > catalog.body(id)["version"] for other in by_its_chain)


def check_part(history, findings, device, part, whole, late):
    """A partial device has all that it keeps, and has passed on all that it holds."""
    own, everything = set(part.all_live()) - late, set(whole.all_live()) - late
    lacking = [id for id in everything - own if history.keeps_fact(device, id)]
    findings.require(not lacking, CONVERGENCE, device, f"lacks {len(lacking)} facts that it keeps, such as {lacking[:3]}")
    # Another's notice that it does not keep is taken only for the revocation in it.
    stranded = [id for id in own - everything if id not in history.catalog.revoked_by or history.keeps_fact(device, id) or history.keys[device] in (history.catalog.chain(id) or ())]
    # Of a team that it does not keep, it passes on only each chain's highest roster.
    stranded = [id for id in stranded if history.keeps_fact(device, id) or not has_higher_version(history.catalog, id, (own & everything).__contains__)]
    findings.require(not stranded, CONVERGENCE, device, f"has not passed on {len(stranded)} facts, such as {stranded[:3]}")
    split = [key for key in history.catalog.revocations for one, other in ((part, whole), (whole, part)) if one.revoked(key) and other.trusted(key)]
    findings.require(not split, CONVERGENCE, device, f"differs from the whole devices on whether {split[:3]} are revoked")
