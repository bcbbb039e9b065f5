"""After a complete meeting each side holds all that the other had acknowledged. A revoked peer gets no meeting."""
from collections import Counter

from .history import SURELY_NO_FLOOD

SAME, SHUT_OUT, OUTSIDERS = "a complete meeting leaves the same facts", "a revoked peer is refused", "outsiders get nothing"


def check(history, findings):
    for run in history.couriers:
        check_outsider(history, findings, run)
    for run in history.runs:
        for meeting in run.answers("meetings"):
            outcome = meeting.body["outcome"]
            findings.count(f"meetings: {outcome}")
            far, called = history.far_ends(meeting), history.keys[history.device_at[meeting.args["address"]]]
            findings.require(outcome in ("cut", "refused") or meeting.body["peer"] == called, SAME, meeting, "names another peer")
            if outcome not in ("complete", "honest") or len(far) != 1 or far[0].sound_until < meeting.end + history.skew:
                continue
            sides = (run, 0), (far[0], history.skew)
            for (giver, early), (taker, late) in (sides, sides[::-1]):
                given = giver.acknowledged_before(meeting.start - early)
                revoked = giver.trust(given.length).revoked(history.keys[taker.device])
                findings.require(not revoked, SHUT_OUT, meeting, f"{outcome}, though {giver.device} knew {taker.device} to be revoked")
                if taken := taker.listed_after(meeting.end + late):
                    findings.count(f"sides of {outcome} meetings judged")
                    lacking = history.numbering.members(given.mask & ~taken.mask)
                    lacking = beyond_floods(history, lacking, outcome, giver.trust(given.length), taker.trust(taken.length))
                    findings.require(not lacking, SAME, meeting, f"{taker.device} lacks {len(lacking)} facts, such as {lacking[:3]}")


def check_outsider(history, findings, run):
    """A stranger, a subkey or a key known to be revoked gets the device's own chain, its own revocation, and what those name."""
    catalog = history.catalog
    for meeting in (call for call in run.all_calls if call.op == "meetings" and call.body):
        key, far = run.statuses()[0].body["key"], history.far_ends(meeting)
        is_member = any(catalog.body(id)["role"] != "subkey" for id in catalog.enrollments.get(key, ()))
        known = [peer.trust(peer.acknowledged_before(meeting.start).length) for peer in far if not peer.on_damage]
        if not is_member or len(known) == len(far) and all(trust.revoked(key) for trust in known):
            findings.count("calls by outsiders")
            findings.require(meeting.body["outcome"] in ("cut", "refused"), OUTSIDERS, meeting, f"ended {meeting.body['outcome']}")
            called = history.keys[history.device_at[meeting.args["address"]]]
            own = catalog.with_names([*catalog.enrollments.get(key, ()), *catalog.revocations.get(key, ()), *catalog.enrollments[called]])
            got = {id for call in run.all_calls if call.op == "arrivals" for id in call.acknowledged()} - own
            findings.require(not got, OUTSIDERS, meeting, f"got {len(got)} facts, such as {sorted(got)[:3]}")


def beyond_floods(history, ids, outcome, giver, taker):
    """What may be left behind is a flood, less the revocations that count. After a complete meeting it must be cut off too.

    A flood lies below a key that some device named, or is a large backlog below a revoked key, of which none need warn.
    """
    chains = {id: history.catalog.chain(id) or () for id in ids if id in history.views}
    backlogs = Counter(key for chain in chains.values() for key in chain if key in history.large_lanes and taker.revoked(key))

    def in_flood(id):
        chain = chains.get(id, ())
        named = any(key in history.flooders and (outcome == "honest" or any(map(taker.revoked, chain[place:]))) for place, key in enumerate(chain))
        return named or any(backlogs[key] >= SURELY_NO_FLOOD for key in chain)

    def needed(id):
        body = history.catalog.body(id)
        return body["kind"] == "revocation" and taker.trusted(body["key"]) and giver.enrolled(body["key"])

    return [id for id in ids if not in_flood(id) or needed(id)]
