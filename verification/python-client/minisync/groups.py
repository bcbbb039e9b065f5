"""What travels together, and what a receiver keeps of it."""

from contextlib import suppress

from .facts import Enrollment
from .reader import Refused


def for_item(store, item):
    """The group that gives a peer this item, or None if it has been cut off meanwhile."""
    if item.fact is None:
        return [store.revocations[item.revoked]]
    return whole(store, item.fact) if store.is_live(item.fact) else None


def whole(store, fact):
    """Behind its chain, so that no retry is needed. An enrollment is followed by the revocation that ends it."""
    keys = [*store.chain(fact), fact.body.key] if isinstance(fact.body, Enrollment) else []
    ended = store.first_revoked(keys)
    return [*store.lineage(fact), *([store.revocations[ended]] if ended else [])]


def take(store, group):
    """Stores a group's live facts, and its revocations of trusted keys whatever becomes of the rest."""
    try:
        for fact in group:
            store.check_alone(fact)
        for fact in (fact for fact in group if fact.via):
            if fact.via in store.facts and not store.is_live(fact):
                break
            store.add(fact, is_checked=True)
    finally:
        for fact in group:
            take_revocation(store, fact)


def take_revocation(store, fact):
    """Stores the revocation that a fact is or carries, if that is valid and its key is trusted."""
    if fact.revocation and store.is_trusted(fact.revocation.body.key):
        with suppress(Refused):
            store.add(fact.revocation)
