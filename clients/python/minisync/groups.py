"""What travels together, and what a receiver keeps of it."""

from .facts import Enrollment, Revocation


def for_item(store, item):
    """The group that gives a peer this item, or None if it has been cut off meanwhile."""
    if item.fact and not store.is_live(item.fact):
        return None
    return whole(store, item.fact or revocation_of(store, item.revoked))


def revocation_of(store, key):
    """A live one if there is one, and else evidence."""
    return max(store.revocations[key], key=store.is_live)


def whole(store, fact):
    """With all that it names and the revocation that ends each enrollment in that, so that no retry is needed."""
    group, leads = {}, [fact]
    while leads:
        for named in store.ancestry([leads.pop()]).values():
            if named.id not in group and named.id != store.network:
                group[named.id] = named
                keys = [*store.chain(named), named.body.key] if isinstance(named.body, Enrollment) else []
                if ended := store.first_revoked(keys):
                    leads.append(revocation_of(store, ended))
    return list(group.values())


def take(store, trial, group):
    """Stores the accepted facts and the evidence of a group that `trial` holds as well. Returns the new ones."""
    live = [fact for fact in group if trial.is_live(fact)]
    known = {*store.revocations, *(fact.body.key for fact in live if isinstance(fact.body, Revocation))}
    evidence = {
        fact.body.key: fact
        for fact in group
        if isinstance(fact.body, Revocation) and fact.body.key not in known and trial.is_enrolled(fact.body.key)
    }
    new = [fact for fact in trial.ancestry([*live, *evidence.values()]).values() if fact.id not in store.facts]
    for fact in new:
        store.insert(fact)
    return new


def take_bundle(store, facts):
    trial = store.copy()
    for fact in facts:
        trial.add(fact)
    return take(store, trial, facts)


def take_revocation(store, facts, is_wanted):
    """For a bundle from outside a full meeting, which counts only if it revokes a wanted key that is trusted."""
    revoked = (fact.body.key for fact in facts if isinstance(fact.body, Revocation))
    if any(is_wanted(key) and store.is_trusted(key) for key in revoked):
        take_bundle(store, facts)
