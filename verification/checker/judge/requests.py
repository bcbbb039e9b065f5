"""A signed request gets one yes at most, from the run that gave its challenge. Whether its key is allowed is judged like any question."""
from .verdicts import possible_trusts

ONCE, WHY = "a request is good once, here and now", "a no to a request gives its true reason"
CHALLENGE_SECONDS = 120


def check(history, findings):
    for run in history.runs:
        given = {call.body["challenge"]: call for call in run.all_calls if call.op == "challenges" and call.body}
        deliveries = [call for call in run.all_calls if "verifications" in (call.op, call.asked_as)]
        for call in deliveries:
            if call.body:
                others = [each for each in deliveries if each is not call and each.args["request"] == call.args["request"]]
                check_decision(history, findings, call, given.get(call.args["challenge"]), others)
        for call in run.answers("allowed"):
            if call.asked_as and call.body["answer"] == "denied" and (listing := run.listed_after(call.end)):
                standings = (trust.standing(call.args["key"]) for trust in possible_trusts(history, call, listing))
                is_judged = all(id in history.views for id in run.arrivals[run.acknowledged_before(call.start).length:listing.length])
                findings.require(not is_judged or call.body["why"].replace("not_on_roster", "trusted") in standings, WHY, call, f"said {call.body}, which the key cannot have been")


def check_decision(history, findings, call, challenge, others):
    """`challenge` is the call that gave it, if this run did. `others` delivered the same request to this run."""
    why, is_addressed = call.body.get("why"), call.args["verifier"] == history.keys[call.run.device]
    findings.count(f"signed requests: {why or 'allowed'}")
    if call.body["answer"] == "allowed":
        is_alive = challenge and call.start - challenge.end <= CHALLENGE_SECONDS
        is_first = not any(each.body and each.body["answer"] == "allowed" for each in others)
        is_exact = all(call.body[field] == call.args[field] for field in ("key", "body"))
        findings.require(is_addressed and is_alive and is_first and is_exact, ONCE, call, f"answered {call.body}")
    elif call.op == "verifications":
        is_true = {
            "misaddressed": not is_addressed,
            "expired": call.end - challenge.start >= CHALLENGE_SECONDS if challenge else call.run.lacks_forgotten,
            "forgotten": not challenge,
            "replayed": any(each.start < call.end and not each.error and (not each.body or each.body["answer"] == "allowed") for each in others),
        }
        findings.require(is_true.get(why), WHY, call, f"answered {call.body}")
