"""The kinds of fact: their bytes, and the signatures in them."""

import re
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cached_property
from itertools import pairwise

from blake3 import blake3

from .reader import Reader, Refused
from .signatures import Purpose, is_good, message

ZERO = bytes(32)
MAX_FACT_BYTES = 33 * 1024
MAX_SIGNED_BYTES = 16 * 1024
VERSION = 2
ED25519 = b"\1"
SCOPE = re.compile(rb"([a-z0-9-]+(/[a-z0-9-]+)*)?")


class Role(IntEnum):
    ADMIN = 0
    DEVICE = 1
    SUBKEY = 2


@dataclass(frozen=True)
class Quorum:
    needed: int = 0
    keys: tuple = ()

    def encode(self):
        return bytes([self.needed, len(self.keys)]) + b"".join(self.keys)

    @classmethod
    def read(cls, reader, cap, spare):
        """`spare` keys cannot count: a root does not guard itself."""
        needed, keys = reader.number(1), _read_keys(reader, 1, cap)
        voters = len(keys) - spare
        if not min(1, voters) <= needed <= voters:
            raise Refused("malformed", "the quorum is out of range")
        return cls(needed, keys)


@dataclass(frozen=True)
class Charter:
    roots: Quorum
    secret_commitment: bytes

    def encode(self):
        return ED25519 + self.roots.encode() + self.secret_commitment

    @classmethod
    def read(cls, reader):
        _read_algorithm(reader)
        return cls(Quorum.read(reader, cap=17, spare=1), reader.take(32))


@dataclass(frozen=True)
class Enrollment:
    key: bytes
    role: Role
    scope: str
    guardians: Quorum
    consent: bytes
    label: bytes = b""  # UTF-8, or nothing
    allowance_mb: int = 0

    def encode(self):
        grant = ED25519 + self.key + bytes([self.role]) + _scope(self.scope) + self.guardians.encode()
        return grant + bytes([len(self.label)]) + self.label + self.allowance_mb.to_bytes(4, "big") + self.consent

    @classmethod
    def read(cls, reader):
        key, role = _read_key_with_algorithm(reader), reader.number(1)
        if role > Role.SUBKEY:
            raise Refused("malformed", "unknown role")
        scope, guardians = _read_scope(reader), Quorum.read(reader, cap=16, spare=0)
        label, allowance_mb = _read_label(reader), reader.number(4)
        return cls(key, Role(role), scope, guardians, reader.take(64), label, allowance_mb)


@dataclass(frozen=True)
class Revocation:
    key: bytes
    enrollment: bytes
    cosignatures: tuple = ()

    def encode(self):
        cosignatures = b"".join(key + signature for key, signature in self.cosignatures)
        return self.key + self.enrollment + bytes([len(self.cosignatures)]) + cosignatures

    @classmethod
    def read(cls, reader):
        key, enrollment = reader.take(32), reader.take(32)
        cosignatures = tuple((reader.take(32), reader.take(64)) for _ in range(_read_count(reader, 1, 16)))
        _require_ascending([cosigner for cosigner, _ in cosignatures])
        return cls(key, enrollment, cosignatures)


@dataclass(frozen=True)
class Roster:
    team: str
    version: int
    members: tuple

    def encode(self):
        counts = self.version.to_bytes(8, "big") + len(self.members).to_bytes(2, "big")
        return _scope(self.team) + counts + b"".join(self.members)

    @classmethod
    def read(cls, reader):
        return cls(_read_scope(reader), reader.number(8), _read_keys(reader, 2, 1024))


@dataclass(frozen=True)
class Unknown:
    kind: int
    data: bytes

    def encode(self):
        return len(self.data).to_bytes(2, "big") + self.data


KINDS = [Charter, Enrollment, Revocation, Roster]


@dataclass(frozen=True)
class Fact:
    network_tag: bytes
    author: bytes
    via: bytes
    date: int
    body: Charter | Enrollment | Revocation | Roster | Unknown
    signature: bytes = b""

    def unsigned(self):
        kind = self.body.kind if isinstance(self.body, Unknown) else KINDS.index(type(self.body))
        head = bytes([VERSION, kind]) + self.network_tag + ED25519 + self.author + self.via
        return head + self.date.to_bytes(4, "big") + self.body.encode()

    def encode(self):
        return self.unsigned() + self.signature

    @cached_property
    def id(self):
        return blake3(self.encode()).digest()

    def names(self):
        return [self.via, self.body.enrollment] if isinstance(self.body, Revocation) else [self.via]

    def signatures(self, network):
        """Each (key, message, signature) that must be good."""
        body = self.body
        if isinstance(body, Enrollment):
            yield body.key, consent_message(network, body.key, self.author, body.guardians), body.consent
        if isinstance(body, Revocation):
            for key, signature in body.cosignatures:
                yield key, cosignature_message(network, self.author, body.key, body.enrollment), signature
        signed = fact_message(ZERO if isinstance(body, Charter) else network, self.unsigned())
        yield self.author, signed, self.signature

    def verify(self, network):
        ours = self.id == network if isinstance(self.body, Charter) else self.network_tag == network[:4]
        if not ours:
            raise Refused("foreign", "the fact is of another network")
        if not all(is_good(*signature) for signature in self.signatures(network)):
            raise Refused("badly_signed", "a signature is wrong")


def fact_message(network, unsigned):
    signed = message(Purpose.FACT, network, unsigned)
    return signed if len(signed) <= MAX_SIGNED_BYTES else message(Purpose.LARGE_FACT, network, blake3(unsigned).digest())


def secret_commitment(members_secret):
    return blake3(members_secret, derive_key_context="meetsync 2 members' secret commitment").digest()


def consent_message(network, key, sponsor, guardians):
    return message(Purpose.CONSENT, network, ED25519 + key + sponsor + guardians.encode())


def cosignature_message(network, author, key, enrollment):
    return message(Purpose.COSIGNATURE, network, author + key + enrollment)


def sign(signer, network, via, date, body):
    """For a charter, `network` and `via` are ZERO."""
    fact = Fact(network[:4], signer.key, via, date, body)
    return replace(fact, signature=signer.sign(fact_message(network, fact.unsigned())))


def decode(data):
    if len(data) > MAX_FACT_BYTES:
        raise Refused("oversized", "the fact is over 33 KiB")
    reader = Reader(data)
    version, kind = reader.take(2)
    if version != VERSION:
        raise Refused("malformed", "unknown version")
    head = reader.take(4), _read_key_with_algorithm(reader), reader.take(32), reader.number(4)
    body = KINDS[kind].read(reader) if kind < len(KINDS) else Unknown(kind, reader.take(reader.number(2)))
    fact = Fact(*head, body, reader.take(64))
    if reader.left():
        raise Refused("non_canonical", "bytes follow the signature")
    if isinstance(fact.body, Charter):
        if any(fact.network_tag + fact.via):
            raise Refused("non_canonical", "a charter names no network and no enrollment")
        if fact.author not in fact.body.roots.keys:
            raise Refused("malformed", "a charter's author must be a root")
    return fact


def read_file(data):
    reader = Reader(data)
    while reader.left():
        yield decode(reader.take(reader.number(4, "little")))


def write_file(facts):
    return b"".join(len(data).to_bytes(4, "little") + data for data in map(Fact.encode, facts))


def read_credentials(data):
    """The members' secret, which may be empty, and the charter followed by the chain."""
    reader = Reader(data)
    if reader.take(4) != b"MSC2":
        raise Refused("malformed", "not credentials")
    return reader.take(reader.number(1)), list(read_file(reader.take(reader.left())))


def write_credentials(members_secret, facts):
    return b"MSC2" + bytes([len(members_secret)]) + members_secret + write_file(facts)


def _read_algorithm(reader):
    if reader.take(1) != ED25519:
        raise Refused("malformed", "unknown algorithm")


def _read_key_with_algorithm(reader):
    _read_algorithm(reader)
    return reader.take(32)


def _read_label(reader):
    label = reader.take(_read_count(reader, 1, 64))
    try:
        label.decode()
    except UnicodeDecodeError:
        raise Refused("malformed", "a label is not UTF-8") from None
    return label


def _scope(scope):
    return bytes([len(scope)]) + scope.encode()


def _read_scope(reader):
    scope = reader.take(_read_count(reader, 1, 128))
    if not SCOPE.fullmatch(scope):
        raise Refused("malformed", "not a scope")
    return scope.decode()


def _read_count(reader, width, cap):
    count = reader.number(width)
    if count > cap:
        raise Refused("oversized", f"{count} is over the cap of {cap}")
    return count


def _read_keys(reader, width, cap):
    keys = tuple(reader.take(32) for _ in range(_read_count(reader, width, cap)))
    _require_ascending(keys)
    return keys


def _require_ascending(keys):
    if any(a >= b for a, b in pairwise(keys)):
        raise Refused("non_canonical", "keys are not strictly ascending")
