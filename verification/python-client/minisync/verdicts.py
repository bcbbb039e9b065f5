"""The five verdicts of docs/trust.md, and the live facts, worked out from scratch."""

from collections import defaultdict

from blake3 import blake3

from .facts import Enrollment, Revocation, Role, Roster


def digest_of_ids(ids):
    return blake3(b"".join(sorted(ids))).digest()


class Verdicts:
    def __init__(self, store):
        self.store = store
        self.roots = set(store.charter.body.roots.keys)
        self.revoked = set(store.revocations)
        self.known = self.roots | {fact.body.key for fact in store.of_kind(Enrollment)}
        tree = [fact for fact in store.facts.values() if not isinstance(fact.body, Revocation)]
        self.live = {fact.id for fact in tree if self.revoked.isdisjoint(store.chain(fact))}
        self.live_enrollments = defaultdict(list)
        for fact in self._live(Enrollment):
            self.live_enrollments[fact.body.key].append(fact)
        self.trusted = (self.roots | set(self.live_enrollments)) - self.revoked
        self.documents = defaultdict(lambda: defaultdict(set))
        for fact in self._live(Roster):
            self.documents[fact.body.team][fact.body.version].add(fact.body.members)

    def standing(self, key):
        for standing, keys in (("trusted", self.trusted), ("revoked", self.revoked), ("cut_off", self.known)):
            if key in keys:
                return standing
        return "unknown"

    def conflicts(self, team):
        return sorted((version for version, lists in self.documents[team].items() if len(lists) > 1), reverse=True)

    def roster(self, team):
        """The (version, members) in force, or None."""
        settled = [(version, *lists) for version, lists in self.documents[team].items() if len(lists) == 1]
        return max(settled, default=None)

    def is_allowed(self, key, team):
        _, members = self.roster(team) or (None, ())
        if key not in self.trusted:
            return False
        acts_as = {fact.author if fact.body.role == Role.SUBKEY else key for fact in self.live_enrollments.get(key, ())}
        return not (acts_as | {key} & self.roots).isdisjoint(members)

    def accepted_digest(self):
        enrolled = self.roots | set(self.live_enrollments)
        return blake3(b"".join([*sorted(self.live), *sorted(self.revoked & enrolled)])).digest()

    def _live(self, kind):
        return [fact for fact in self.store.of_kind(kind) if fact.id in self.live]
