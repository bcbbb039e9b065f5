"""After a complete meeting each side holds all that the other had acknowledged. A revoked peer gets no meeting."""
SAME, SHUT_OUT = "a complete meeting leaves the same facts", "a revoked peer is refused"


def check(history, findings):
    statuses = (call.body for run in history.runs for call in run.statuses())
    flooders = {flood["key"] for status in statuses for flood in status["floods"]}
    for run in history.runs:
        for meeting in run.answers("meetings"):
            outcome = meeting.body["outcome"]
            findings.count(f"meetings: {outcome}")
            far = history.far_ends(meeting)
            if outcome not in ("complete", "honest") or len(far) != 1 or far[0].sound_until < meeting.end + history.skew:
                continue
            sides = (run, 0), (far[0], history.skew)
            for (giver, early), (taker, late) in (sides, sides[::-1]):
                given = giver.acknowledged_before(meeting.start - early)
                revoked = giver.trust(given.length).revoked(history.keys[taker.device])
                findings.require(not revoked, SHUT_OUT, meeting, f"{outcome}, though {giver.device} knew {taker.device} to be revoked")
                if outcome == "complete" and (taken := taker.listed_after(meeting.end + late)):
                    findings.count("sides of complete meetings judged")
                    lacking = history.numbering.members(given.mask & ~taken.mask)
                    lacking = beyond_floods(history, lacking, flooders, giver.trust(given.length), taker.trust(taken.length))
                    findings.require(not lacking, SAME, meeting, f"{taker.device} lacks {len(lacking)} facts, such as {lacking[:3]}")


def beyond_floods(history, ids, flooders, giver, taker):
    """What may be left behind is below a revoked key that some device named as a flooder, and is not accepted."""
    def in_flood(id):
        return id in history.views and any(key in flooders and taker.revoked(key) for key in history.catalog.chain(id))

    def needed(id):
        body = history.catalog.body(id)
        return body["kind"] == "revocation" and taker.trusted(body["key"]) and giver.enrolled(body["key"])

    return [id for id in ids if not in_flood(id) or needed(id)]
