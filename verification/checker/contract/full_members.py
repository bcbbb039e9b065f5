"""Tells which findings are of bug 4201. They still fail the run."""
from ..judge.history import Call, History
from ..judge.rules import Trust

BESIDE_A_FULL_MEMBER = ", since the key may be a subkey of a listed member whose subtree is full (bug 4201)"


def is_denial_beside_full_member(history: History, call: Call, before: Trust, after: Trust) -> bool:
    """Whether a partial device has refused in place of a no, and names a listed member in a subtree that a thief may have filled."""
    member = call.staleness.get("subtree")
    if call.op != "allowed" or call.staleness["reason"] != "not_agreed" or not history.keeps.get(call.run.device):
        return False

    def is_so(held: Trust) -> bool:
        key, team = call.args["key"], call.args["team"]
        chains = ((member, *history.catalog.chain(id)) for id in held.live(history.catalog.enrollments.get(member, ())))
        is_listed = member in held.roster(team)[1] and not held.revoked(member)
        return is_listed and not held.allowed(key, team) and any(history.items.could_fill.intersection(chain) for chain in chains)

    return is_so(before) or is_so(after)
