"""A genuine datagram about a trusted key revokes it, and its reply is true. `travel` judges what it stored, and `freshness` that it is no meeting."""
HEARD = "a datagram is taken"


def check(history, findings):
    for run in history.runs:
        for call in run.answers("hears"):
            if trusts := run.trusts_around(call):
                findings.count(f"datagrams: {call.body['result']}")
                findings.require(is_true(history, call, *trusts), HEARD, call, f"answered {call.body}")


def is_true(history, call, before, after):
    key = call.args["key"]
    match call.body["result"]:
        case "revoked":
            return call.body["key"] == key and after.revoked(key) and not before.revoked(key)
        case "already_revoked":
            return after.revoked(key)
        case "unknown_key":
            # A short form names one enrollment, and the hearer may know the key by another.
            return not (before.enrolled(key) and after.enrolled(key)) or len(history.catalog.enrollments[key]) > 1
    return False
