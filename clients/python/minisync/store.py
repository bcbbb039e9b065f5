"""The valid facts of one network, in memory: the table of docs/trust.md."""

import copy

from .facts import Charter, Enrollment, Quorum, Revocation, Role, Roster, Unknown
from .reader import Refused

MAX_CHAIN = 8


def holds(scope, inner):
    return scope in ("", inner) or inner.startswith(scope + "/")


class Store:
    def __init__(self, charter):
        self.charter, self.network = charter, charter.id
        charter.verify(self.network)
        self.facts = {charter.id: charter}  # each after those that it names
        self.revocations = {}  # by the key that they revoke

    def copy(self):
        other = copy.copy(self)
        other.facts, other.revocations = dict(self.facts), dict(self.revocations)
        return other

    def add(self, fact):
        """Returns whether the fact is new. Nothing waits here: give each fact after those that it names."""
        if fact.id in self.facts:
            return False
        fact.verify(self.network)
        if any(named not in self.facts for named in fact.names()):
            raise Refused("pending", "it names a fact that is not held; add that one first")
        if not self._is_authorised(fact):
            raise Refused("unauthorised", "its signers have no right to say it")
        self.insert(fact)
        return True

    def insert(self, fact):
        """For a new fact that is known to be valid."""
        self.facts[fact.id] = fact
        if isinstance(fact.body, Revocation):
            self.revocations[fact.body.key] = (*self.revocations.get(fact.body.key, ()), fact)

    def is_live(self, fact):
        return self.first_revoked(self.chain(fact)) is None

    def first_revoked(self, keys):
        return next((key for key in keys if key in self.revocations), None)

    def enrollments(self, key):
        return [fact for fact in self.of_kind(Enrollment) if fact.body.key == key]

    def is_enrolled(self, key):
        """Whether it is a root or has a live enrollment, revoked or not."""
        return key in self.charter.body.roots.keys or any(map(self.is_live, self.enrollments(key)))

    def is_trusted(self, key):
        return key not in self.revocations and self.is_enrolled(key)

    def of_kind(self, kind):
        return [fact for fact in self.facts.values() if isinstance(fact.body, kind)]

    def chain(self, fact):
        """The authors, root first. The charter's own author is on no chain."""
        return [] if fact.id == self.network else [*self.chain(self.facts[fact.via]), fact.author]

    def ancestry(self, facts):
        """Those facts and all that they name, transitively, each after those that it names."""
        found = {}
        for fact in facts:
            if fact.id != self.network:
                found |= self.ancestry(self.facts[named] for named in fact.names())
            found[fact.id] = fact
        return found

    def grant(self, enrollment_id, key):
        """What that fact makes of the key, or None if it does not enroll it."""
        body = self.facts[enrollment_id].body
        if isinstance(body, Charter) and key in body.roots.keys:
            others = tuple(root for root in body.roots.keys if root != key)
            return Enrollment(key, Role.ADMIN, "", Quorum(body.roots.needed, others), b"")
        return body if isinstance(body, Enrollment) and body.key == key else None

    def _is_authorised(self, fact):
        author, body = self.grant(fact.via, fact.author), fact.body
        if author is None:
            return False
        if isinstance(body, Unknown):
            return True
        if isinstance(body, Roster):
            return author.role == Role.ADMIN and holds(author.scope, body.team)
        if isinstance(body, Revocation):
            return self._may_revoke(fact.author, body)
        chain = self.chain(fact)
        may_enroll = author.role == Role.ADMIN or (author.role, body.role) == (Role.DEVICE, Role.SUBKEY)
        return may_enroll and holds(author.scope, body.scope) and len(chain) <= MAX_CHAIN and body.key not in chain

    def _may_revoke(self, author, revocation):
        target = self.grant(revocation.enrollment, revocation.key)
        if target is None:
            return False
        if author == revocation.key or author in self.chain(self.facts[revocation.enrollment]):
            return True
        signers = {author, *(key for key, _ in revocation.cosignatures)}
        return 0 < target.guardians.needed <= len(signers.intersection(target.guardians.keys))
