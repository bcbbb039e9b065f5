"""The fields that several kinds of fact have."""

from dataclasses import dataclass
from itertools import pairwise

from blake3 import blake3

from .reader import Refused

ED25519 = b"\1"
MAX_GUARDIANS = 16
MAX_QUORUM = 8


@dataclass(frozen=True)
class Quorum:
    needed: int = 0
    keys: tuple = ()

    def encode(self):
        return bytes([self.needed, len(self.keys)]) + b"".join(self.keys)

    @classmethod
    def read(cls, reader, cap=MAX_GUARDIANS, spare=0):
        """`spare` keys cannot count: a root does not guard itself."""
        needed, keys = reader.number(1), read_keys(reader, 1, cap)
        voters = len(keys) - spare
        if not min(1, voters) <= needed <= min(voters, MAX_QUORUM):
            raise Refused("malformed", "the quorum is out of range")
        return cls(needed, keys)

    def hash(self):
        """What a consent signs of its guardians, with the flag before it."""
        if not self.keys:
            return b"\0"
        listed = bytes([self.needed]) + b"".join(self.keys)
        return b"\1" + blake3(listed, derive_key_context="meetsync 3 guardians").digest()

    def is_made_by(self, author, cosigners):
        """Exactly, so that there are no spare cosignatures."""
        others = set(self.keys) - {author}
        return 0 < self.needed == len(cosigners) + (author in self.keys) and others.issuperset(cosigners)


def read_count(reader, width, cap):
    count = reader.number(width)
    if count > cap:
        raise Refused("oversized", f"{count} is over the cap of {cap}")
    return count


def read_keys(reader, width, cap):
    keys = tuple(reader.take(32) for _ in range(read_count(reader, width, cap)))
    require_ascending(keys)
    return keys


def require_ascending(keys):
    if any(a >= b for a, b in pairwise(keys)):
        raise Refused("non_canonical", "keys are not strictly ascending")
