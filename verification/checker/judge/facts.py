"""Facts come back byte for byte, and only valid ones are ever used."""
import math

from . import copies
from .history import SIGNING
from .revocations import needs_notice
from .unread import may_have_unread_edit

EXACT, VALID, CONSENT = "byte-exact", "only valid facts", "a second consent needs the owner and a trusted admin"


def check(history, findings):
    for run in history.runs + history.couriers:
        for call in run.all_calls:
            findings.count("requests")
            if call.body and call.op in (*SIGNING, "fact"):
                check_view(history, findings, call)
            elif call.body and call.op == "facts":
                check_results(history, findings, call, history.id_of)
            elif call.op == "consents":
                check_consent(history, findings, call)
    check_arrivals(history, findings)
    check_origins(history, findings)
    check_proofs(history, findings)
    findings.count("facts", len(history.views))


def check_view(history, findings, call):
    view, first = call.body, history.views[call.body["id"]]
    findings.require(all(view[field] == first[field] for field in ("bytes", "author", "via", "body")), EXACT, call, "differs from another copy")
    findings.require(history.catalog.is_valid(view["id"]), VALID, call, f"{view['id']} is not valid")
    if inside := view.get("inside"):
        findings.count("revocations read inside a notice")
        findings.require(inside.items() <= history.views[history.id_of[inside["bytes"]]].items(), EXACT, call, "differs from the revocation in it")
    if call.op == "fact":
        findings.count("facts read back and compared")
        findings.require(view["id"] == call.args["id"], EXACT, call, f"gave {view['id']}")
    else:
        findings.require(call.asks_for(view), EXACT, call, f"signed {view['body']}")


def check_origins(history, findings):
    """Reading a fact back does not make it genuine. If no reply gave it, its author was asked for it and the reply was lost."""
    for id in history.views.keys() - history.signed_at.keys() - copies.asked_for(history):
        view = history.views[id]
        if history.catalog.is_bulletin(id):
            check_bulletin(history, findings, view)
            continue
        findings.count("facts whose signing lost its reply")
        if view["body"]["kind"] == "notice" and history.views.get(history.catalog.revocation_in(id), {}).get("author") == view["author"]:
            continue  # its revocation answers for it
        findings.require(history.lost_requests_for(view), VALID, id, f"nobody asked {view['author']} to store {view['body']}")


def check_bulletin(history, findings, view):
    """Nobody asks for one. Its date is that of a meeting, cut to seconds twice, so its signer was running then."""
    findings.count("bulletins")
    runs = [run for run in history.runs if history.keys[run.device] == view["author"] and not run.is_old]
    was_running = any(run.start - 2 < view["date"] < (run.stop or {"t": math.inf})["t"] + 2 for run in runs)
    findings.require(was_running, VALID, view["id"], f"{view['author']} was not running at the date of its bulletin")


def check_proofs(history, findings):
    """Each consent in a revocation is one that the key really gave, to that sponsor and those guardians."""
    catalog = history.catalog
    given = {(catalog.body(id)["key"], history.views[id]["author"], catalog.body(id)["consent"]): catalog.body(id)["guardians"]
             for ids in catalog.enrollments.values() for id in ids}
    for id in (id for id in history.views if catalog.kind(id) == "revocation"):
        key, proof = catalog.body(id)["key"], catalog.body(id)["proof"]
        findings.count(f"revocations by: {proof['by']}")
        if proof["by"] == "guardians":
            findings.require(given.get((key, proof["sponsor"], proof["consent"])) == proof["guardians"], VALID, id, "names other guardians than its key did")
        for consent in proof.get("path", ()):
            findings.require((key, consent["sponsor"], consent["signature"]) in given, VALID, id, f"has a consent that {key} never gave")
            key = consent["sponsor"]


def check_consent(history, findings, call):
    findings.count(f"requests for a second consent: {call.error or ('given' if call.body else 'no reply')}")
    if call.body:
        catalog, sponsor = history.catalog, call.args["sponsor"]
        is_admin = any(catalog.body(id)["role"] == "admin" for id in catalog.enrollments[sponsor])
        is_below = any(history.keys[call.run.device] in lineage for lineage in catalog.lineages(sponsor))
        trusts = call.run.trusts_around(call)
        is_trusted = not trusts or not trusts[0].finished(sponsor) and trusts[1].standing(sponsor) != "unknown"
        findings.require(call.args["owner_agrees"] and is_admin and is_trusted and not is_below, CONSENT, call, "was given")


def check_results(history, findings, call, genuine):
    sent, results = call.args["facts"], call.body["results"]
    findings.require(len(sent) == len(results), VALID, call, "not one result for each fact")
    for fact, result in zip(sent, results):
        if fact not in genuine:
            findings.count("bad facts offered")
            findings.require(result["result"] == "refused", VALID, call, f"a bad fact got {result}")
        elif result["result"] == "refused":
            is_unkept = result["code"] == "not_kept" and may_be_unkept(history, call, genuine[fact])
            findings.require(is_unkept or result["code"] in ("disk_full", "too_many_pending"), VALID, call, f"a good fact got {result}")
        else:
            findings.require(result["id"] == genuine[fact], EXACT, call, f"{genuine[fact]} got {result}")


def may_be_unkept(history, call, id):
    """Without the signer's enrollment a partial device cannot tell. It takes any revocation."""
    if not history.keeps.get(call.run.device) or id in history.catalog.revoked_by:
        return False
    lacks_signer = call.run.on_damage or not all(map(call.run.least_trust(call.start).holds, history.catalog.names(id)))
    if call.run.compacted_at <= call.end:  # That drops the enrollment if it is cut off.
        above_signer = (key for via in history.catalog.names(id) for key in history.catalog.chain(via))
        lacks_signer = lacks_signer or any(map(call.run.most_trust(call.end).revoked, above_signer))
    return lacks_signer or not history.keeps_fact(call.run.device, id)


def check_arrivals(history, findings):
    """An id whose content nobody saw can only come from a signing request that lost its reply, or be a notice or an edit that nobody read."""
    catalog, unseen = history.catalog, set()
    names = {id: catalog.names(id) for id in history.views if id != catalog.charter}
    for run in history.runs:
        findings.require(len(run.place) == len(run.arrivals), VALID, run, "a fact arrived twice")
        unseen |= run.place.keys() - names.keys()
        for id, place in run.place.items():
            for name in names.get(id, ()):
                if run.place.get(name, place) >= place:
                    findings.require(False, VALID, run, f"{id} is in force before {name}, which it names")
    calls = [call for run in history.runs for call in run.all_calls]
    unanswered = sum(call.op in SIGNING and not call.body and call.error in (None, "failed") for call in calls)
    announced = {catalog.revocation_in(id) for id in catalog.revoked_by if catalog.kind(id) == "notice"}
    unread = [call for call in calls if call.op == "revocations" and needs_notice(catalog, call.args["key"])
              and (call.body["id"] not in announced if call.body else call.error in (None, "failed"))]
    unread += [call for call in calls if may_have_unread_edit(history, call) or call.op == "rosters" and not call.body and call.error in (None, "failed")]
    refused = {each["id"] for call in calls if call.op == "facts" and call.body for each in call.body["results"]}
    findings.require(not unseen & refused, VALID, "arrivals", f"refused facts are in force: {unseen & refused}")
    findings.require(len(unseen) <= unanswered + len(unread), VALID, "arrivals", f"nobody signed some of {unseen}")
    findings.count("facts whose content nobody saw", len(unseen))
