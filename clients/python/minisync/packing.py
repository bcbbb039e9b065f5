"""Rebuilding packed facts. This side sends only raw facts, which every device takes."""

from blake3 import blake3

from .facts import Enrollment, Fact, Quorum, Revocation, Role, Roster, decode
from .messages import PACKED
from .reader import Reader, Refused


def pack(groups):
    items = []
    for group in groups:
        items += [("group", len(group))] * (len(group) > 1) + [("raw", fact.encode()) for fact in group]
    return b"".join(map(PACKED.write, items))


def groups_of(packed):
    """Lists of (name, *fields), with the dates made absolute."""
    reader, date = Reader(packed), 0
    while reader.left():
        first = PACKED.read(reader)
        group = [list(PACKED.read(reader)) for _ in range(first[1])] if first[0] == "group" else [list(first)]
        for item in group:
            if item[0] != "raw":
                at = 3 if item[0] == "revocation" else 2
                item[at] = date = (date + item[at]) % 2**32
        yield group


class Unpacker:
    """One method for each item. A wrong guess gives a fact with a bad signature, which the store refuses."""

    def __init__(self, store):
        self.store = store

    def rebuild(self, item):
        return getattr(self, item[0])(*item[1:])

    def group(self, *_):
        raise Refused("malformed", "a group within a group")

    def raw(self, data):
        return decode(data)

    def subkey(self, via, date, key, consent, signature):
        return self.enrollment(via, date, key, Role.SUBKEY, None, ([], 0), None, 0, consent, signature)

    def enrollment(self, via, date, key, role, scope, guardians, label, allowance_mb, consent, signature):
        via = self._named(via)
        scope = via.body.scope if scope is None else scope
        body = Enrollment(key, role, scope, Quorum(guardians[1], tuple(guardians[0])), consent, label or b"", allowance_mb)
        return self._fact(via, date, body, signature)

    def plain_revocation(self, enrollment, date, signature):
        return self.revocation(self._named(enrollment).via[:4], enrollment, date, [], signature)

    def revocation(self, via, enrollment, date, cosignatures, signature):
        enrollment = self._named(enrollment)
        body = Revocation(enrollment.body.key, enrollment.id, tuple(map(tuple, cosignatures)))
        return self._fact(self._named(via), date, body, signature)

    def roster(self, via, date, team, version, members, signature):
        via = self._named(via)
        team = via.body.scope if team is None else team
        base, dropped, added = (members[1], [], []) if members[0] == "same" else members[1:]
        kept = [key for index, key in enumerate(self._base(team, base)) if index not in dropped]
        added = [key if form == "whole" else self._enrolled(key) for form, key in added]
        return self._fact(via, date, Roster(team, version, tuple(sorted(kept + added))), signature)

    def _fact(self, via, date, body, signature):
        return decode(Fact(self.store.network[:4], via.body.key, via.id, date, body, signature).encode())

    def _named(self, prefix):
        return _first((fact for fact in self.store.of_kind(Enrollment) if fact.id.startswith(prefix)), "pending")

    def _enrolled(self, prefix):
        return _first(fact.body.key for fact in self.store.of_kind(Enrollment) if fact.body.key.startswith(prefix))

    def _base(self, team, prefix):
        if prefix is None:
            return ()
        lists = (fact.body.members for fact in self.store.of_kind(Roster) if fact.body.team == team)
        return _first(members for members in lists if blake3(b"".join(members)).digest(3) == prefix)


def _first(candidates, code="malformed"):
    for candidate in candidates:
        return candidate
    raise Refused(code, "a packed fact refers to one that is not held")
