"""Facts come back byte for byte, and only valid ones are ever used."""
from .history import SIGNING

EXACT, VALID = "byte-exact", "only valid facts"


def check(history, findings):
    for run in history.runs + history.couriers:
        for call in run.all_calls:
            findings.count("requests")
            if call.body and call.op in (*SIGNING, "fact"):
                check_view(history, findings, call)
            elif call.body and call.op == "facts":
                check_results(findings, call, history.id_of)
    check_arrivals(history, findings)
    check_origins(history, findings)
    findings.count("facts", len(history.views))


def check_view(history, findings, call):
    view, first = call.body, history.views[call.body["id"]]
    findings.require(all(view[field] == first[field] for field in ("bytes", "author", "via", "body")), EXACT, call, "differs from another copy")
    findings.require(history.catalog.chain(view["id"]), VALID, call, f"{view['id']} is not valid")
    if call.op == "fact":
        findings.count("facts read back and compared")
        findings.require(view["id"] == call.args["id"], EXACT, call, f"gave {view['id']}")
    else:
        findings.require(call.asks_for(view), EXACT, call, f"signed {view['body']}")


def check_origins(history, findings):
    """Reading a fact back does not make it genuine. If no reply gave it, its author was asked for it and the reply was lost."""
    for id in history.views.keys() - history.signed_at.keys():
        view = history.views[id]
        findings.count("facts whose signing lost its reply")
        findings.require(history.lost_requests_for(view), VALID, id, f"nobody asked {view['author']} to store {view['body']}")


def check_results(findings, call, genuine):
    sent, results = call.args["facts"], call.body["results"]
    findings.require(len(sent) == len(results), VALID, call, "not one result for each fact")
    for fact, result in zip(sent, results):
        if fact not in genuine:
            findings.count("bad facts offered")
            findings.require(result["result"] == "refused", VALID, call, f"a bad fact got {result}")
        elif result["result"] == "refused":
            findings.require(result["code"] in ("disk_full", "too_many_pending"), VALID, call, f"a good fact got {result}")
        else:
            findings.require(result["id"] == genuine[fact], EXACT, call, f"{genuine[fact]} got {result}")


def check_arrivals(history, findings):
    """An id whose content nobody saw can only come from a signing request that lost its reply."""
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
    refused = {each["id"] for call in calls if call.op == "facts" and call.body for each in call.body["results"]}
    findings.require(not unseen & refused, VALID, "arrivals", f"refused facts are in force: {unseen & refused}")
    findings.require(len(unseen) <= unanswered, VALID, "arrivals", f"nobody signed some of {unseen}")
    findings.count("facts whose content nobody saw", len(unseen))
