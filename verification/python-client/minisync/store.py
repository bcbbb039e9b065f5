"""The valid facts of one network, in memory: the table of docs/trust.md."""

import copy

from .facts import Charter, Enrollment, Notice, Role, Roster, Unknown
from .fields import Quorum
from .reader import Refused

MAX_CHAIN = 8


def holds(scope, inner):
    return scope in ("", inner) or inner.startswith(scope + "/")


class Store:
    def __init__(self, charter):
        self.charter, self.network = charter, charter.id
        charter.verify(self.network)
        self.facts = {charter.id: charter}  # each after its `via`
        self.revocations = {}  # the first of each revoked key, which may be one that a notice holds

    def copy(self):
        other = copy.copy(self)
        other.facts, other.revocations = dict(self.facts), dict(self.revocations)
        return other

    def add(self, fact, is_checked=False):
        """Returns whether the fact is new. Nothing waits here: give each fact after its `via`."""
        if fact.id in self.facts:
            return False
        if not is_checked:
            self.check_alone(fact)
            self._note_revocation(fact)  # it proves itself, so it counts even if its notice is refused below
        if fact.via and fact.via not in self.facts:
            raise Refused("pending", "its author's enrollment is not held; add that first")
        if fact.via and not self._is_authorised(fact):
            raise Refused("unauthorised", "its author has no right to say it")
        self.facts[fact.id] = fact
        self._note_revocation(fact)
        return True

    def _note_revocation(self, fact):
        if fact.revocation:
            self.revocations.setdefault(fact.revocation.body.key, fact.revocation)

    def check_alone(self, fact):
        """All that can be judged from the charter: the signatures, and a revocation's proof."""
        fact.verify(self.network)
        revocation, roots = fact.revocation, self.charter.body.roots
        if revocation and not revocation.body.proof.proves(roots, revocation.author, revocation.body.key):
            raise Refused("unauthorised", "the revocation does not prove its signers' right")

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
        """The authors, root first. A charter and a revocation have no chain."""
        return [each.author for each in self.lineage(fact)]

    def lineage(self, fact):
        """A fact that has a `via`, behind the enrollments above it."""
        return [*self.lineage(self.facts[fact.via]), fact] if fact.via else []

    def _grant(self, enrollment_id, key):
        """What that fact makes of the key, or None if it does not enroll it."""
        body = self.facts[enrollment_id].body
        if isinstance(body, Charter) and key in body.roots.keys:
            return Enrollment(key, Role.ADMIN, "", Quorum(), b"")
        return body if isinstance(body, Enrollment) and body.key == key else None

    def _is_authorised(self, fact):
        author, body = self._grant(fact.via, fact.author), fact.body
        if author is None:
            return False
        if isinstance(body, Notice | Unknown):
            return True
        if isinstance(body, Roster):
            return author.role == Role.ADMIN and holds(author.scope, body.team)
        chain = self.chain(fact)
        may_enroll = author.role == Role.ADMIN or (author.role, body.role) == (Role.DEVICE, Role.SUBKEY)
        is_newcomer = body.key not in (*chain, *self.charter.body.roots.keys)
        return may_enroll and holds(author.scope, body.scope) and len(chain) <= MAX_CHAIN and is_newcomer
