"""Rebuilding packed facts. This side sends only raw facts, which every device takes."""

from itertools import chain

from blake3 import blake3

from .facts import Enrollment, Fact, Notice, Revocation, Role, Roster, decode
from .fields import Quorum
from .messages import PACKED
from .proofs import ByGuardians, ByItself, BySponsor
from .reader import Reader, Refused


def pack(groups):
    items = []
    for group in groups:
        items += [("group", len(group))] * (len(group) > 1) + [("raw", fact.encode()) for fact in group]
    return b"".join(map(PACKED.write, items))


def groups_of(packed):
    """Lists of (name, *fields), with the dates made absolute. A notice has its revocation as its last field."""
    reader, date = Reader(packed), 0

    def read():
        nonlocal date
        name, *fields = PACKED.read(reader)
        if name not in ("group", "raw", "raw_revocation"):
            fields[1] = date = (date + fields[1]) % 2**32
        return [name, *fields]

    def with_revocation(value):
        return [*value, read()] if value[0] == "notice" else value

    while reader.left():
        first = read()
        yield [with_revocation(read()) for _ in range(first[1])] if first[0] == "group" else [with_revocation(first)]


class Unpacker:
    """Rebuilds one group, with a method for each value. A wrong guess gives a fact with a bad signature."""

    def __init__(self, store, values):
        self.store = store
        self.facts, self.forms = [], {}  # what could be rebuilt, and how each was packed, by its id
        self.refusals = []
        for value in values:
            try:
                self.facts.append(self._rebuild(value))
            except Refused as refusal:
                self.refusals.append(refusal)

    def group(self, *_):
        raise Refused("malformed", "a group within a group")

    def raw(self, data):
        return decode(data)

    def raw_revocation(self, enrollment, data):
        try:
            self._named(enrollment)
        except Refused as refusal:
            self.refusals.append(refusal)
        if not isinstance((fact := decode(data)).body, Revocation):
            raise Refused("malformed", "a raw revocation is something else")
        return fact

    def subkey(self, via, date, key, consent, signature):
        return self.enrollment(via, date, key, Role.SUBKEY, None, ([], 0), None, 0, consent, signature)

    def enrollment(self, via, date, key, role, scope, guardians, label, allowance_mb, consent, signature):
        via = self._named(via)
        scope = via.body.scope if scope is None else scope
        body = Enrollment(
            key, role, scope, Quorum(guardians[1], tuple(guardians[0])), consent, label or b"", allowance_mb
        )
        return self._fact(via, date, body, signature)

    def sponsors_revocation(self, enrollment, date, signature):
        return self.revocation(enrollment, date, ("above", 1), signature)

    def revocation(self, enrollment, date, revoker, signature):
        path = [self._named(enrollment)]
        sponsor, body = path[0].author, path[0].body
        match revoker:
            case ("above", 0):
                author, proof = body.key, ByItself()
            case ("above", steps):
                while len(path) < steps:
                    path.append(self._named(path[-1].via[:4]))
                author, proof = path[-1].author, BySponsor.through(path)
            case ("guardians", place, votes):
                author = _first(body.guardians.keys[place:])
                proof = ByGuardians(sponsor, body.guardians, body.consent, tuple(votes))
        return self._decoded(author, b"", date, Revocation(body.key, proof), signature)

    def notice(self, via, date, signature, value):
        if value[0] not in ("raw", "sponsors_revocation", "revocation"):
            raise Refused("malformed", "no revocation follows a notice")
        revocation = self._rebuild(value)
        try:
            return self._fact(self._named(via), date, Notice(revocation), signature)
        except Refused as refusal:
            self.refusals.append(refusal)
            return revocation

    def roster(self, via, date, team, version, members, signature):
        via = self._named(via)
        team = via.body.scope if team is None else team
        base, dropped, added = (members[1], [], []) if members[0] == "same" else members[1:]
        kept = [key for index, key in enumerate(self._base(team, base)) if index not in dropped]
        added = [key if form == "whole" else self._enrolled(key) for form, key in added]
        return self._fact(via, date, Roster(team, version, tuple(sorted(kept + added))), signature)

    def _rebuild(self, value):
        fact = getattr(self, value[0])(*value[1:])
        self.forms.setdefault(fact.id, value[0])
        return fact

    def _fact(self, via, date, body, signature):
        return self._decoded(via.body.key, via.id, date, body, signature)

    def _decoded(self, *fields):
        """By way of its bytes, so that it is held to the rules of the format."""
        return decode(Fact(self.store.network[:4], *fields).encode())

    def _held(self, kind):
        return (fact for fact in chain(self.store.facts.values(), self.facts) if isinstance(fact.body, kind))

    def _named(self, prefix):
        return _first((fact for fact in self._held(Enrollment) if fact.id.startswith(prefix)), "pending")

    def _enrolled(self, prefix):
        return _first(fact.body.key for fact in self._held(Enrollment) if fact.body.key.startswith(prefix))

    def _base(self, team, prefix):
        if prefix is None:
            return ()
        lists = (fact.body.members for fact in self._held(Roster) if fact.body.team == team)
        return _first(members for members in lists if blake3(b"".join(members)).digest(3) == prefix)


def _first(candidates, code="malformed"):
    for candidate in candidates:
        return candidate
    raise Refused(code, "a packed fact refers to one that is not held")
