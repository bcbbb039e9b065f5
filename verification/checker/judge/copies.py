"""What a handover may sign beside the facts that a request spells out."""
from typing import Any

from .history import Call, History


def requests(history: History, op: str) -> list[Call]:
    """Those that sign, whatever their reply: one that fails may have stored a part."""
    return [call for run in history.runs for call in run.all_calls if call.op == f"handover/{op}" and "leaver" in call.args]


def terms(view: dict[str, Any]) -> dict[str, Any]:
    return {field: value for field, value in view["body"].items() if field != "consent"}


def asked_for(history: History) -> set[str]:
    """A member's consent and its own facts under the new chain, and a successor's copies of the leaver's, for the chosen keys."""
    by_author, found = dict[str, list[dict[str, Any]]](), set[str]()
    for view in history.views.values():
        by_author.setdefault(view["author"], []).append(view)

    def copies(call: Call, author: str) -> list[dict[str, Any]]:
        originals = [terms(view) for view in by_author.get(author, ()) if view["id"] in history.signed_at or history.lost_requests_for(view)]
        return [view for view in by_author.get(history.keys[call.run.device], ()) if terms(view) in originals]

    for call in requests(history, "takeover"):
        found.update(view["id"] for view in copies(call, call.args["leaver"]) if view["body"].get("key") in (None, *call.args["keys"]))
    for call in requests(history, "consent"):
        member = history.keys[call.run.device]
        found.update([view["id"] for view in copies(call, member) if view["via"] in found])
        found.update(view["id"] for view in by_author.get(member, ()) if history.catalog.is_consent(view["id"]))
    return found
