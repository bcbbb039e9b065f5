"""The trust rules of docs/trust.md, over what the record shows a device to have known at a time."""
import collections
import math
from collections.abc import Iterable

from .facts import CHARTER, ENROLLMENT, ROSTER, Fact

Answer = bool | tuple[int, frozenset[str]] | None


class Facts:
    def __init__(self, facts: Iterable[Fact], root: str) -> None:
        self.by_id, self.root = {fact.id: fact for fact in facts}, root
        self.enrollments, self.rosters = (collections.defaultdict[str, list[Fact]](list) for _ in range(2))
        for fact in sorted(self.by_id.values(), key=lambda fact: -fact.version):
            link: Fact | None = fact
            while link and link.kind != CHARTER:
                fact.chain, link = (*fact.chain, link.author), self.by_id.get(link.via)
            if fact.kind in (ENROLLMENT, ROSTER):
                (self.enrollments[fact.key] if fact.kind == ENROLLMENT else self.rosters[fact.scope]).append(fact)


class Log:
    """Facts and revoked keys, each with the time by which it was known."""

    def __init__(self, revoked: dict[str, float] | None = None) -> None:
        self.since, self.order, self.revoked = dict[str, float](), list[Fact](), {} if revoked is None else revoked

    def add(self, fact: Fact, time: float) -> None:
        if fact.id not in self.since:
            self.since[fact.id] = time
            self.order.append(fact)
        if fact.revokes:
            self.revoked.setdefault(fact.revokes, time)


class View:
    """The union of some logs, each as it stood at a time."""

    def __init__(self, facts: Facts, *parts: tuple[Log, float]) -> None:
        self.facts, self.parts = facts, parts

    def plus(self, *parts: tuple[Log, float]) -> "View":
        return View(self.facts, *self.parts, *parts)

    def has(self, fact: Fact) -> bool:
        return any(log.since.get(fact.id, math.inf) <= time for log, time in self.parts)

    def is_revoked(self, key: str) -> bool:
        return any(log.revoked.get(key, math.inf) <= time for log, time in self.parts)

    def is_cut_off(self, fact: Fact) -> bool:
        return any(map(self.is_revoked, fact.chain))

    def is_live(self, fact: Fact) -> bool:
        return self.has(fact) and not self.is_cut_off(fact)

    def is_finished(self, key: str) -> bool:
        enrollments = self.facts.enrollments[key]
        return self.is_revoked(key) or bool(enrollments) and all(map(self.is_cut_off, enrollments))

    def is_replaced(self, roster: Fact) -> bool:
        return any(other.version > roster.version and other.chain == roster.chain and self.has(other) for other in self.facts.rosters[roster.scope])

    def roster(self, team: str) -> tuple[tuple[int, frozenset[str]] | None, bool]:
        """The roster in force, and whether a conflict lies above it."""
        version, lists, is_below_conflict = 0, set[frozenset[str]](), False
        for fact in filter(self.is_live, self.facts.rosters[team]):
            if fact.version != version:
                if len(lists) == 1:
                    break
                version, lists, is_below_conflict = fact.version, set(), bool(lists)
            lists.add(fact.members)
        return ((version, lists.pop()), is_below_conflict) if len(lists) == 1 else (None, bool(lists))

    def answer(self, path: str, key: str, team: str) -> Answer:
        if path == "roster":
            return self.roster(team)[0]
        enrollments = [] if self.is_revoked(key) else list(filter(self.is_live, self.facts.enrollments[key]))
        if path == "trusted":
            return key == self.facts.root or bool(enrollments)
        roster = self.roster(team)[0]
        return roster is not None and any((fact.author if fact.role == "subkey" else key) in roster[1] for fact in enrollments)
