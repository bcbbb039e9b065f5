"""Every answer is the rules' answer for the facts that the device held at one moment of the request.

Arrivals give the order in which facts took effect. The moment lies between the last fact acknowledged before the
request and the end of the first listing after it, and every length in between is tried.
"""
import math
from functools import reduce
from itertools import islice
from operator import or_

from .lost_rosters import may_follow_lost_roster
from .rules import Trust

VERDICT, ROSTER, FINAL, AUDIT = "verdicts follow from facts", "highest roster wins", "revocation is final", "audits agree"
# Of sets of signers that would explain an audit's live facts. If none of so many fits its other counts, that is reported.
MOST_TRIES = 100


def check(history, findings):
    for run in history.runs:
        unseen = min((run.place[id] for id in run.place.keys() - history.views.keys()), default=math.inf)
        for call in run.answers("trusted", "allowed", "roster", "explain", "conflicts", "status", "rosters"):
            listing, what = run.listed_after(call.end), "answers" if call.op in ("trusted", "allowed", "roster") else "looks and new versions"
            if listing is None:
                findings.count(f"{what} just before a crash, judged only for revocations")
                continue
            lengths = possible_lengths(history, call, listing)
            if call.op == "status":
                findings.require(call.body["facts"] - 1 in lengths, VERDICT, call, f"counts {call.body['facts']} facts, with {lengths}")
            right = all(any(map(part, possible_trusts(history, call, listing))) for part in claims(call))
            if not right and call.op == "rosters":
                right = any(may_follow_lost_roster(history, call, trust) for trust in possible_trusts(history, call, listing))
            if not right and unseen < listing.length:
                findings.count(f"{what} left undecided by a fact that nobody saw")
                continue
            findings.count(f"{what} judged")
            findings.count("answers that flagged a conflict", call.op == "roster" and bool(call.body["conflicts"]))
            findings.require(right, ROSTER if call.op in ("roster", "rosters", "conflicts") else VERDICT, call, f"answered {call.body}, with {lengths} facts")
        for call in run.answers("audit"):
            findings.count("audits")
            findings.require(run.on_damage or not call.body["disagreements"], AUDIT, call, call.body["disagreements"])
            length, listing = call.body["facts"] - 1, run.listed_after(call.end)
            if listing and listing.length <= unseen and not run.on_damage:
                findings.require(length in possible_lengths(history, call, listing), AUDIT, call, f"counts {length + 1} facts")
                check_counts(history, findings, call, audited_trust(history, call, length, listing))
    check_finality(history, findings)


def notices_in_doubt(listing, least):
    """Those from an earlier run, or of a request under way, by key. One about a key that is revoked anyway changes nothing."""
    return {key: id for id in sorted(listing.notices) if not least.revoked(key := least.catalog.revoked_by[id])}


def possible_notices(call, listing):
    """The sets of pending notices that may have counted for an answer. All in doubt but one are taken to have fared alike."""
    certain, more = call.run.acknowledged_before(call.start).notices, notices_in_doubt(listing, call.run.least_trust(call.start)).values()
    yield certain.union(more)
    if more:
        yield certain
    for id in more:
        yield certain.union(more) - {id}
        yield certain | {id}


def possible_trusts(history, call, listing):
    lengths = possible_lengths(history, call, listing)
    return (call.run.trust(length, notices) for notices in possible_notices(call, listing) for length in lengths)


def audited_trust(history, audit, length, listing):
    """The verdicts that the audit's counts fit, or else those that rest on no notice in doubt.

    There can be hundreds of those, so the counts pick them: the live facts show which signers are revoked,
    the trusted keys how many others that were trusted, and the revoked keys how many of the rest.
    """
    run, catalog, items = audit.run, history.catalog, history.items
    certain = run.acknowledged_before(audit.start).notices
    least = run.trust(length, certain)
    in_doubt, live = notices_in_doubt(listing, least), history.numbering.mask(least.all_live())
    signers = {key: live & items.below[key] for key in in_doubt if live & items.below.get(key, 0)}
    largest_first = sorted(signers.items(), key=lambda each: -each[1].bit_count())
    for fallen in islice(ways_to_cut(live, largest_first, audit.body["live_facts"] - 1), MOST_TRIES):
        trust = run.trust(length, certain.union(map(in_doubt.get, fallen)))
        trusted = [key for key in in_doubt if key not in signers and trust.trusted(key)]
        others = [key for key in in_doubt if key not in signers and not trust.trusted(key)]
        fallen += trusted[:max(0, sum(map(trust.trusted, catalog.roots | catalog.enrollments.keys())) - audit.body["trusted_keys"])]
        fallen += others[:max(0, audit.body["revoked_keys"] - len(fallen) - sum(map(least.revoked, catalog.revocations)))]
        if not wrong_counts(catalog, audit, trust := run.trust(length, certain.union(map(in_doubt.get, fallen)))):
            return trust
    return least


def ways_to_cut(live, signers, left):
    """The lists of keys whose revocations leave just so many of the live facts. `signers` has each key with the facts below it."""
    if not (live & ~reduce(or_, (below for _, below in signers), 0)).bit_count() <= left <= live.bit_count():
        return
    if not signers:
        yield []
        return
    (key, below), *rest = signers
    yield from ways_to_cut(live, rest, left)
    yield from ([key, *keys] for keys in ways_to_cut(live & ~below, rest, left))


def check_counts(history, findings, audit, trust):
    wrong = wrong_counts(history.catalog, audit, trust)
    findings.count("audits whose counts were judged")
    findings.require(not wrong, AUDIT, audit, f"(its count, the rules') differ: {wrong}")


def wrong_counts(catalog, audit, trust):
    expected = {
        "live_facts": len(trust.all_live()) + 1,
        "trusted_keys": sum(map(trust.trusted, catalog.roots | catalog.enrollments.keys())),
        "revoked_keys": sum(map(trust.revoked, catalog.revocations)),
        "conflicts": sum(len(trust.roster(team)[2]) for team in catalog.rosters),
    }
    return {name: (audit.body[name], number) for name, number in expected.items() if audit.body[name] != number}


def possible_lengths(history, call, listing):
    """A fact that was not yet signed when the answer came cannot have counted, nor can any that arrived after it."""
    least = call.run.acknowledged_before(call.start).length
    unsigned = (place for place in range(least, listing.length) if history.signed_at.get(call.run.arrivals[place], 0) > call.end + history.skew)
    return range(least, next(unsigned, listing.length) + 1)


def claims(call):
    """What the answer says, as tests of a state. Conflicts are read after the roster, so at a moment of their own."""
    answer, key, team = call.body.get("answer"), call.args.get("key"), call.args.get("team")
    if call.op == "trusted":
        return [lambda trust: answer == ("trusted" if trust.trusted(key) else "untrusted")]
    if call.op == "allowed":
        return [lambda trust: answer == ("allowed" if trust.allowed(key, team) else "denied")]
    if call.op == "status":
        return [lambda trust: call.body["standing"] == trust.standing(call.body["key"])]
    if call.op == "explain":
        return [lambda trust: call.body["standing"] == trust.standing(key) and (not team or call.body["team"]["allowed"] == trust.allowed(key, team))]
    if call.op == "rosters":
        return [lambda trust: "version" in call.args or call.body["body"]["version"] == trust.next_version(team)]
    conflicts = [each["version"] for each in call.body["conflicts"]]
    flagged = [lambda trust: trust.roster(team)[2][:100] == conflicts]
    if call.op == "conflicts":
        return flagged
    roster = call.body["roster"]
    in_force = (roster["version"], set(roster["members"])) if roster else (None, set())
    return [lambda trust: trust.roster(team)[:2] == in_force, *flagged]


def check_finality(history, findings):
    """Needs no listing after the answer, so it reaches the last answers before a crash too."""
    for run in history.runs:
        for call in run.answers("trusted", "allowed"):
            least, key, numbers = run.acknowledged_before(call.start), call.args["key"], history.numbering.numbers
            held = Trust(history.catalog, lambda id: id in numbers and least.mask >> numbers[id] & 1, least.notices)
            if held.finished(key):
                findings.count("answers about a key known to be revoked or cut off")
                findings.require(call.body["answer"] in ("untrusted", "denied"), FINAL, call, f"answered {call.body}")
