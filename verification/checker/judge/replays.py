"""A recording of a call is no meeting, and the answer to it does not tell one device or one moment from another.

That it brings no facts and no agreement needs no check here: the other checks count it as no meeting.
"""
from collections import Counter

REPLAY, HIDDEN = "a replay is never reported as a meeting", "a replay learns nothing"


def check(history, findings):
    answered = []
    for run in history.runs:
        reports = [call for call in run.all_calls if call.op == "reported" and call.body]
        for call in reports:
            findings.require(call.body["eavesdropper"] not in call.body["hosts"], REPLAY, call, "lists a replay among its meetings")
        # A daemon that was killed may have been cut short.
        alive_at = max((call.start for call in reports), default=0)
        answered += [call for call in run.all_calls if call.op == "replay" and call.body and call.body["bytes"] and call.end < alive_at]
    findings.count("replays that were answered", len(answered))
    sizes = Counter(call.body["bytes"] for call in answered)
    for call in answered:
        findings.require(call.body["bytes"] == sizes.most_common(1)[0][0], HIDDEN, call, f"got {call.body['bytes']} bytes, among {dict(sizes)}")
