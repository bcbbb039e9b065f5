"""The trust rules of docs/trust.md, asked of any subset of a run's facts.

Validity never changes, so it is worked out once for each fact. A verdict then needs only to know which facts are held.
"""
from collections import defaultdict
from dataclasses import dataclass
from functools import cache

MAX_CHAIN = 8
MAX_QUORUM = 8
CONSENT, BULLETIN = 5, 12
MAY_ENROLL = {"admin": {"admin", "device", "subkey"}, "device": {"subkey"}, "subkey": set()}


@dataclass(frozen=True)
class Grant:
    """What an enrollment, or the charter, gives a key."""

    role: str
    scope: str
    above: tuple


def within(path, scope):
    return scope in ("", path) or path.startswith(scope + "/")


class Catalog:
    """Every fact whose content some client saw, as the API's fact views."""

    def __init__(self, views):
        self.views = views
        self.chain = cache(self.chain)
        self.id_of = {view["bytes"]: id for id, view in views.items()}
        self.charter = next(id for id, view in views.items() if view["body"]["kind"] == "charter")
        self.roots = set(views[self.charter]["body"]["roots"])
        self.tree = [id for id in views if self.chain(id)]
        self.enrollments, self.rosters, self.edits = defaultdict(list), defaultdict(list), []
        self.revocations, self.revoked_by = defaultdict(list), {}  # both count a notice as its revocation
        for id in filter(self.is_valid, views):
            body = self.body(id)
            if body["kind"] == "roster":
                self.rosters[body["team"]].append(id)
            elif body["kind"] == "enrollment":
                self.enrollments[body["key"]].append(id)
            elif "edit" in body:
                self.edits.append(id)
            elif not self.is_bulletin(id) and not self.is_consent(id):
                self.revoked_by[id] = self.body(self.revocation_in(id))["key"]
                self.revocations[self.revoked_by[id]].append(id)

    def body(self, id):
        return self.views[id]["body"]

    def kind(self, id):
        return self.body(id)["kind"]

    def is_bulletin(self, id):
        return self.body(id).get("number") == BULLETIN

    def is_consent(self, id):
        return self.body(id).get("number") == CONSENT

    def signs_bulletins(self, key):
        return key in self.roots or any(self.body(id)["role"] == "admin" and len(self.chain(id)) == 1 for id in self.enrollments.get(key, ()))

    def size(self, id):
        return int(self.views[id]["bytes"].partition(":")[2] or 0)

    def revocation_in(self, id):
        return self.id_of.get(self.body(id)["revocation"]) if self.kind(id) == "notice" else id

    def names(self, id):
        return {self.views[id]["via"]} - {self.charter, None}

    def with_names(self, ids):
        ids = added = set(ids)
        while added := {name for id in added for name in self.names(id)} - ids:
            ids = ids | added
        return ids

    def lineages(self, key):
        """For each enrollment of the key, the keys that it rests on."""
        return [(key, *self.chain(id)) for id in self.enrollments.get(key, ())]

    def grant(self, id, key):
        if id == self.charter:
            return Grant("admin", "", ()) if key in self.roots else None
        if id in self.views and (body := self.body(id))["kind"] == "enrollment" and body["key"] == key and self.chain(id):
            return Grant(body["role"], body["scope"], self.chain(id))
        return None

    def is_valid(self, id):
        return self.chain(id) is not None

    def chain(self, id):
        """The authors from the fact up to a root, or None if the fact is not valid. A revocation has an empty chain."""
        view, body = self.views[id], self.body(id)
        if body["kind"] == "revocation":
            return () if view["via"] is None and self.is_proved(view["author"], body["key"], body["proof"]) else None
        author = self.grant(view["via"], view["author"])
        if author is None:
            return None
        chain = (view["author"], *author.above)
        if self.is_bulletin(id):  # nobody else is to sign one
            valid = author.role == "admin" and len(chain) <= 2
        elif self.is_consent(id):
            valid = author.role != "subkey"
        elif body["kind"] in ("roster", "unknown"):  # the clients ask for no other unknown kind than a roster's edit
            signed = body.get("edit", body)
            valid = author.role == "admin" and "team" in signed and within(signed["team"], author.scope)
        elif body["kind"] == "enrollment":
            guardians = body["guardians"]
            valid = body["role"] in MAY_ENROLL[author.role] and within(body["scope"], author.scope)
            valid = valid and len(chain) <= MAX_CHAIN and body["key"] not in (*chain, *self.roots)
            valid = valid and bool(guardians["keys"]) <= guardians["quorum"] <= min(len(guardians["keys"]), MAX_QUORUM)
        else:
            inner = self.revocation_in(id)
            valid = inner and self.kind(inner) == "revocation" and self.is_valid(inner)
        return chain if valid else None

    def is_proved(self, author, key, proof):
        """By the form of its proof alone. Whether the consents in it were really given is for `facts.py`."""
        def is_quorum(guardians, quorum):
            cosigners = {each["signer"] for each in proof["cosignatures"]}
            return cosigners <= guardians - {author} and 0 < quorum == len({author, *cosigners} & guardians) <= MAX_QUORUM

        if proof["by"] == "itself":
            return author == key
        if proof["by"] == "roots":
            return key in self.roots and is_quorum(self.roots - {key}, self.body(self.charter)["quorum"])
        if proof["by"] == "guardians":
            return key not in (*self.roots, proof["sponsor"]) and is_quorum(set(proof["guardians"]["keys"]), proof["guardians"]["quorum"])
        path = [key, *(consent["sponsor"] for consent in proof["path"])]
        return 1 < len(path) == len(set(path)) <= MAX_CHAIN + 1 and path[-1] == author and not self.roots & set(path[:-1])


class Trust:
    """The verdicts of the facts for which `holds(id)` is true, and of the revocations in the pending `notices`."""

    def __init__(self, catalog, holds, notices=()):
        self.catalog, self.holds = catalog, holds
        self.known_revoked = {catalog.revoked_by[id]: True for id in notices}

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
        """It follows the highest live version, and any cut-off ones up to 256 above that."""
        rosters = self.catalog.rosters.get(team, ())
        live = max((self.catalog.body(id)["version"] for id in self.live(rosters)), default=0)
        held = (self.catalog.body(id)["version"] for id in rosters if self.holds(id))
        return 1 + max((version for version in held if version <= live + 256), default=0)

    def allowed(self, key, team):
        if not self.trusted(key):
            return False
        let_in_by = {key} & self.catalog.roots
        for id in self.live(self.catalog.enrollments.get(key, ())):
            let_in_by.add(self.catalog.views[id]["author"] if self.catalog.body(id)["role"] == "subkey" else key)
        return bool(let_in_by & self.roster(team)[1])

    def all_live(self):
        return self.live(self.catalog.tree)

    def accepted(self):
        """What a complete meeting makes equal: the live facts, and which of the enrolled keys are revoked."""
        return frozenset(self.all_live()), frozenset(key for key in self.catalog.revocations if self.revoked(key) and self.enrolled(key))
