"""The four forms in which a revocation proves its signers' right.

Each gives its `consents` and `cosignatures`, whose signatures the fact checks, and says whether those prove anything.
"""

from collections import namedtuple
from dataclasses import dataclass

from .fields import MAX_QUORUM, Quorum, read_count, require_ascending
from .reader import Refused

MAX_PATH = 8

# `guardians` is their hash. On a path the last sponsor is None: it is the author, and is not written.
Consent = namedtuple("Consent", "sponsor guardians signature")


class Proof:
    def consents(self, author):
        return []

    def cosignatures(self):
        return []

    def _is_path(self, roots, author, key):
        path = [key, *(consent.sponsor for consent in self.consents(author))]
        return len(set(path)) == len(path) and set(path[:-1]).isdisjoint(roots.keys)

    def _cosigners(self):
        return [cosigner for cosigner, _ in self.cosignatures()]


@dataclass(frozen=True)
class ByItself(Proof):
    def encode(self):
        return b""

    @classmethod
    def read(cls, _reader):
        return cls()

    def proves(self, _roots, author, key):
        return author == key


@dataclass(frozen=True)
class BySponsor(Proof):
    path: tuple

    def encode(self):
        written = ((sponsor or b"") + guardians + signature for sponsor, guardians, signature in self.path)
        return bytes([len(self.path)]) + b"".join(written)

    @classmethod
    def read(cls, reader):
        if not (count := read_count(reader, 1, MAX_PATH)):
            raise Refused("malformed", "a path has no consent")
        return cls(tuple(_read_consent(reader, is_last=step == count - 1) for step in range(count)))

    @classmethod
    def through(cls, enrollments):
        """From the revoked key's enrollment upwards."""
        *path, last = (Consent(fact.author, fact.body.guardians.hash(), fact.body.consent) for fact in enrollments)
        return cls((*path, last._replace(sponsor=None)))

    def consents(self, author):
        return [*self.path[:-1], self.path[-1]._replace(sponsor=author)]

    def proves(self, roots, author, key):
        return self._is_path(roots, author, key)


@dataclass(frozen=True)
class ByGuardians(Proof):
    sponsor: bytes
    guardians: Quorum
    consent: bytes
    votes: tuple  # of (place among the guardians, signature)

    def encode(self):
        votes = b"".join(bytes([place]) + signature for place, signature in self.votes)
        return self.sponsor + self.guardians.encode() + self.consent + bytes([len(self.votes)]) + votes

    @classmethod
    def read(cls, reader):
        sponsor, guardians, consent = reader.take(32), Quorum.read(reader), reader.take(64)
        votes = _read_votes(reader, lambda: reader.number(1))
        if any(place >= len(guardians.keys) for place, _ in votes):
            raise Refused("malformed", "a cosigner's place is not in the list")
        return cls(sponsor, guardians, consent, votes)

    def consents(self, author):
        return [Consent(self.sponsor, self.guardians.hash(), self.consent)]

    def cosignatures(self):
        return [(self.guardians.keys[place], signature) for place, signature in self.votes]

    def proves(self, roots, author, key):
        return self._is_path(roots, author, key) and self.guardians.is_made_by(author, self._cosigners())


@dataclass(frozen=True)
class ByRoots(Proof):
    votes: tuple  # of (key, signature)

    def encode(self):
        return bytes([len(self.votes)]) + b"".join(key + signature for key, signature in self.votes)

    @classmethod
    def read(cls, reader):
        return cls(_read_votes(reader, lambda: reader.take(32)))

    def cosignatures(self):
        return self.votes

    def proves(self, roots, author, key):
        others = Quorum(roots.needed, tuple(root for root in roots.keys if root != key))
        return key in roots.keys and others.is_made_by(author, self._cosigners())


FORMS = [ByItself, BySponsor, ByGuardians, ByRoots]


def _read_consent(reader, is_last):
    sponsor, flag = None if is_last else reader.take(32), reader.number(1)
    if flag > 1:
        raise Refused("non_canonical", "a flag is neither 0 nor 1")
    return Consent(sponsor, bytes([flag]) + reader.take(32 * flag), reader.take(64))


def _read_votes(reader, read_cosigner):
    votes = tuple((read_cosigner(), reader.take(64)) for _ in range(read_count(reader, 1, MAX_QUORUM)))
    require_ascending([cosigner for cosigner, _ in votes])
    return votes
