"""Facts signed in Python, by keys that have names."""

from collections import namedtuple

from blake3 import blake3

from minisync import facts
from minisync.facts import ZERO, Charter, Enrollment, Notice, Revocation, Role, Roster, Unknown
from minisync.fields import Quorum
from minisync.proofs import ByGuardians, ByItself, ByRoots, BySponsor
from minisync.signatures import Signer

DATE = 1_800_000_000
MEMBERS_SECRET = bytes(range(32, 64))

# A key, with the id of the enrollment under which it acts.
Actor = namedtuple("Actor", "signer key via")


def signer(name):
    return Signer(blake3(name.encode()).digest())


def keys(actors):
    return tuple(sorted({actor.key for actor in actors}))


class World:
    """Signs whatever it is told to, valid or not, and keeps it in `facts`."""

    def __init__(self, roots=("root-a", "root-b", "root-c"), quorum=2):
        signers = [signer(name) for name in roots]
        charter = Charter(Quorum(quorum, keys(signers)), facts.secret_commitment(MEMBERS_SECRET))
        self.charter = facts.sign(signers[0], ZERO, ZERO, DATE, charter)
        self.network = self.charter.id
        self.roots = [Actor(root, root.key, self.network) for root in signers]
        self.facts, self.signed = [], {}

    def sign(self, author, body):
        # Dates go both ways, so that packed ones have both signs.
        fact = facts.sign(author.signer, self.network, author.via, DATE + len(self.signed) * 37 % 100, body)
        self.facts.append(fact)
        self.signed[fact.id] = fact
        return fact

    def enroll(self, sponsor, name, role=Role.DEVICE, scope="north", guardians=(), quorum=0, **terms):
        new, guardians = signer(name), Quorum(quorum, keys(guardians))
        consent = new.sign(facts.consent_message(self.network, new.key, sponsor.key, guardians.hash()))
        return Actor(new, new.key, self.sign(sponsor, Enrollment(new.key, role, scope, guardians, consent, **terms)).id)

    def revoke(self, author, target, cosigners=()):
        return self.sign(author, Revocation(target.key, self.proof(author, target, cosigners)))

    def notice(self, author, revocation):
        """It takes the place of the revocation in `facts`."""
        self.facts = [fact for fact in self.facts if fact is not revocation]
        return self.sign(author, Notice(revocation))

    def proof(self, author, target, cosigners=()):
        """In the form that fits the author. It keeps every cosigner that the form can name, needed or not."""
        if author.key == target.key and not cosigners:
            return ByItself()
        signed = facts.cosignature_message(self.network, author.key, target.key)
        votes = tuple(sorted((actor.key, actor.signer.sign(signed)) for actor in cosigners))
        if not (path := self.enrollments_above(target)):
            return ByRoots(votes)
        sponsors, own = [fact.author for fact in path], path[0].body
        if author.key in sponsors and not cosigners:
            return BySponsor.through(path[: sponsors.index(author.key) + 1])
        places = tuple((own.guardians.keys.index(key), vote) for key, vote in votes if key in own.guardians.keys)
        return ByGuardians(sponsors[0], own.guardians, own.consent, places)

    def enrollments_above(self, actor):
        """Its own first."""
        path, via = [], actor.via
        while via != self.network:
            path.append(self.signed[via])
            via = path[-1].via
        return path

    def roster(self, author, team, version, members):
        return self.sign(author, Roster(team, version, keys(members)))


def bad_week(world):
    """Valid facts that use every rule. Returns a device that stays trusted."""
    a, b, c = world.roots
    north = world.enroll(a, "north", Role.ADMIN)
    standby = world.enroll(b, "standby", Role.ADMIN)
    ana, ben = world.enroll(north, "ana"), world.enroll(north, "ben")
    stolen = world.enroll(north, "stolen", Role.ADMIN, "north/team-1", [ana, ben], 2)
    cut_off = world.enroll(stolen, "cut-off", scope="north/team-1")
    rescued = world.enroll(stolen, "two-sponsors", scope="north/team-1")
    world.enroll(standby, "two-sponsors")
    victim = world.enroll(stolen, "victim", scope="north/team-1")
    world.enroll(standby, "victim")
    subkey = world.enroll(ana, "ana-1", Role.SUBKEY)
    stolen_too = world.enroll(stolen, "stolen-too", scope="north/team-1")
    world.enroll(cut_off, "cut-off-1", Role.SUBKEY, "north/team-1")
    world.revoke(ben, world.enroll(ben, "ben-1", Role.SUBKEY))
    world.roster(north, "north/team-1", 1, [ana, rescued, cut_off, victim, a])
    world.roster(stolen, "north/team-1", 2, [stolen, cut_off])
    for version, members in enumerate([[ana, ben, rescued], [ana, ben, rescued], [ana, rescued, subkey], [ana]]):
        world.roster(north, "north", version, members)
    world.roster(standby, "north", 2, [ana, rescued, subkey])
    world.roster(standby, "north", 3, [ben])
    world.roster(north, "north/team-2", 2**64 - 1, [subkey, signer("stranger")])
    world.roster(world.enroll(c, "south", Role.ADMIN, "south"), "south", 1, [ana])
    world.enroll(north, "ana", label="Aña".encode(), allowance_mb=20)
    world.sign(subkey, Unknown(5, b"from a later version"))
    world.revoke(stolen, victim)
    world.notice(north, world.revoke(north, stolen_too))
    world.notice(ana, world.revoke(ana, stolen, [ben]))
    world.revoke(a, c, [b])
    return ana
