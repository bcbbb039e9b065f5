"""The trust rules of docs/trust.md, asked of any subset of a run's facts.

Validity never changes, so it is worked out once for each fact. A verdict then needs only to know which facts are held.
"""
from collections import defaultdict
from dataclasses import dataclass
from functools import cache

MAX_CHAIN = 8
MAY_ENROLL = {"admin": {"admin", "device", "subkey"}, "device": {"subkey"}, "subkey": set()}


@dataclass(frozen=True)
class Grant:
    """What an enrollment, or the charter, gives a key."""

    role: str
    scope: str
    guardians: frozenset
    quorum: int
    above: tuple


def within(path, scope):
    return scope in ("", path) or path.startswith(scope + "/")


class Catalog:
    """Every fact whose content some client saw, as the API's fact views."""

    def __init__(self, views):
        self.views = views
        self.chain = cache(self.chain)
        self.charter = next(id for id, view in views.items() if view["body"]["kind"] == "charter")
        self.roots = set(views[self.charter]["body"]["roots"])
        self.enrollments, self.revocations, self.rosters = defaultdict(list), defaultdict(list), defaultdict(list)
        for id, view in views.items():
            body = view["body"]
            if body["kind"] == "roster" and self.chain(id):
                self.rosters[body["team"]].append(id)
            elif body["kind"] in ("enrollment", "revocation") and self.chain(id):
                (self.enrollments if body["kind"] == "enrollment" else self.revocations)[body["key"]].append(id)

    def body(self, id):
        return self.views[id]["body"]

    def names(self, id):
        return {self.views[id]["via"], self.body(id).get("enrollment", self.charter)} - {self.charter}

    def with_names(self, ids):
        ids = added = set(ids)
        while added := {name for id in added for name in self.names(id)} - ids:
            ids = ids | added
        return ids

    def grant(self, id, key):
        if id == self.charter:
            return Grant("admin", "", frozenset(self.roots - {key}), self.body(id)["quorum"], ()) if key in self.roots else None
        if id in self.views and (body := self.body(id))["kind"] == "enrollment" and body["key"] == key and self.chain(id):
            return Grant(body["role"], body["scope"], frozenset(body["guardians"]["keys"]), body["guardians"]["quorum"], self.chain(id))
        return None

    def chain(self, id):
        """The authors from the fact up to a root, or None if the fact is not valid."""
        view, body = self.views[id], self.body(id)
        author = self.grant(view["via"], view["author"])
        if author is None:
            return None
        chain = (view["author"], *author.above)
        if body["kind"] == "roster":
            valid = author.role == "admin" and within(body["team"], author.scope)
        elif body["kind"] == "enrollment":
            valid = body["role"] in MAY_ENROLL[author.role] and within(body["scope"], author.scope)
            valid = valid and len(chain) <= MAX_CHAIN and body["key"] not in chain
        elif target := self.grant(body["enrollment"], body["key"]):
            signers = {view["author"], *(each["signer"] for each in body["cosignatures"])}
            valid = view["author"] in (body["key"], *target.above) or 0 < target.quorum <= len(signers & target.guardians)
        else:
            valid = False
        return chain if valid else None


class Trust:
    """The verdicts of the facts for which `holds(id)` is true."""

    def __init__(self, catalog, holds):
        self.catalog, self.holds = catalog, holds
        self.known_revoked = {}

    def revoked(self, key):
        if key not in self.known_revoked:
            self.known_revoked[key] = any(map(self.holds, self.catalog.revocations.get(key, ())))
        return self.known_revoked[key]

    def live(self, ids):
        return [id for id in ids if self.holds(id) and not any(map(self.revoked, self.catalog.chain(id)))]

    def enrolled(self, key):
        return key in self.catalog.roots or bool(self.live(self.catalog.enrollments.get(key, ())))

    def trusted(self, key):
        return self.enrolled(key) and not self.revoked(key)

    def standing(self, key):
        if self.revoked(key):
            return "revoked"
        if self.enrolled(key):
            return "trusted"
        return "cut_off" if any(map(self.holds, self.catalog.enrollments.get(key, ()))) else "unknown"

    def finished(self, key):
        """Revoked, or cut off under every enrollment of the whole run, so that no later fact can restore it."""
        chains = [self.catalog.chain(id) for id in self.catalog.enrollments.get(key, ())]
        return self.revoked(key) or bool(chains) and all(any(map(self.revoked, chain)) for chain in chains)

    def roster(self, team):
        """The version in force or None, its members, and the versions in conflict from the highest down."""
        versions = defaultdict(set)
        for body in map(self.catalog.body, self.live(self.catalog.rosters.get(team, ()))):
            versions[body["version"]].add(frozenset(body["members"]))
        conflicts = sorted((version for version, lists in versions.items() if len(lists) > 1), reverse=True)
        in_force = max(versions.keys() - conflicts, default=None)
        return in_force, set().union(*versions.get(in_force, ())), conflicts

    def next_version(self, team):
        return 1 + max((self.catalog.body(id)["version"] for id in self.live(self.catalog.rosters.get(team, ()))), default=0)

    def allowed(self, key, team):
        if not self.trusted(key):
            return False
        let_in_by = {key} & self.catalog.roots
        for id in self.live(self.catalog.enrollments.get(key, ())):
            let_in_by.add(self.catalog.views[id]["author"] if self.catalog.body(id)["role"] == "subkey" else key)
        return bool(let_in_by & self.roster(team)[1])

    def all_live(self):
        catalog = self.catalog
        return self.live(id for table in (catalog.enrollments, catalog.revocations, catalog.rosters) for ids in table.values() for id in ids)

    def accepted(self):
        """What a complete meeting makes equal: the live facts, and which of the enrolled keys are revoked."""
        return frozenset(self.all_live()), frozenset(key for key in self.catalog.revocations if self.revoked(key) and self.enrolled(key))
