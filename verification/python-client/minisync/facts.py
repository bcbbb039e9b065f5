"""The kinds of fact: their bytes, and the signatures in them."""

import re
from dataclasses import dataclass, replace
from enum import IntEnum
from functools import cached_property

from blake3 import blake3

from .fields import ED25519, Quorum, read_count, read_keys
from .proofs import FORMS, Proof
from .reader import Reader, Refused
from .signatures import Purpose, is_good, message

ZERO = bytes(32)
MAX_FACT_BYTES = 33 * 1024
MAX_SIGNED_BYTES = 16 * 1024
VERSION = 3
SCOPE = re.compile(rb"([a-z0-9-]+(/[a-z0-9-]+)*)?")


class Role(IntEnum):
    ADMIN = 0
    DEVICE = 1
    SUBKEY = 2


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
        scope, guardians = _read_scope(reader), Quorum.read(reader)
        label, allowance_mb = _read_label(reader), reader.number(4)
        return cls(key, Role(role), scope, guardians, reader.take(64), label, allowance_mb)


@dataclass(frozen=True)
class Revocation:
    key: bytes
    proof: Proof

    def encode(self):
        return self.key + bytes([FORMS.index(type(self.proof))]) + self.proof.encode()

    @classmethod
    def read(cls, reader):
        key, form = reader.take(32), reader.number(1)
        if form >= len(FORMS):
            raise Refused("malformed", "unknown form of revocation")
        return cls(key, FORMS[form].read(reader))


@dataclass(frozen=True)
class Notice:
    revocation: "Fact"

    def encode(self):
        return _sized(self.revocation.encode())

    @classmethod
    def read(cls, reader):
        data = reader.take(reader.number(2))
        if data[1:2] != bytes([KINDS.index(Revocation)]):
            raise Refused("malformed", "a notice holds something else than a revocation")
        return cls(decode(data))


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
        return cls(_read_scope(reader), reader.number(8), read_keys(reader, 2, 1024))


@dataclass(frozen=True)
class Unknown:
    kind: int
    data: bytes

    def encode(self):
        return _sized(self.data)


KINDS = [Charter, Enrollment, Revocation, Roster, Notice]


@dataclass(frozen=True)
class Fact:
    network_tag: bytes
    author: bytes
    via: bytes  # empty in a charter and a revocation
    date: int
    body: Charter | Enrollment | Revocation | Roster | Notice | Unknown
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

    @property
    def revocation(self):
        """The revocation that it is or carries, if any."""
        if isinstance(self.body, Notice):
            return self.body.revocation
        return self if isinstance(self.body, Revocation) else None

    def signatures(self, network):
        """Each (key, message, signature) that must be good."""
        body = self.body
        if isinstance(body, Enrollment):
            yield body.key, consent_message(network, body.key, self.author, body.guardians.hash()), body.consent
        if isinstance(body, Revocation):
            giver = body.key
            for sponsor, guardians, signature in body.proof.consents(self.author):
                yield giver, consent_message(network, giver, sponsor, guardians), signature
                giver = sponsor
            for key, signature in body.proof.cosignatures():
                yield key, cosignature_message(network, self.author, body.key), signature
        if isinstance(body, Notice):
            yield from body.revocation.signatures(network)
        signed = fact_message(ZERO if isinstance(body, Charter) else network, self.unsigned())
        yield self.author, signed, self.signature

    def verify(self, network):
        tags = {self.network_tag, (self.revocation or self).network_tag}
        if not (self.id == network if isinstance(self.body, Charter) else tags == {network[:4]}):
            raise Refused("foreign", "the fact is of another network")
        if not all(is_good(*signature) for signature in self.signatures(network)):
            raise Refused("badly_signed", "a signature is wrong")


def fact_message(network, unsigned):
    signed = message(Purpose.FACT, network, unsigned)
    return (
        signed if len(signed) <= MAX_SIGNED_BYTES else message(Purpose.LARGE_FACT, network, blake3(unsigned).digest())
    )


def secret_commitment(members_secret):
    return blake3(members_secret, derive_key_context="meetsync 2 members' secret commitment").digest()


def consent_message(network, key, sponsor, guardians_hash):
    return message(Purpose.CONSENT, network, ED25519 + key + sponsor + guardians_hash)


def cosignature_message(network, author, key):
    return message(Purpose.COSIGNATURE, network, author + key)


def sign(signer, network, via, date, body):
    """For a charter, `network` is ZERO. It and a revocation leave `via` out."""
    via = via if _has_via(type(body)) else b""
    fact = Fact(network[:4], signer.key, via, date, body)
    return replace(fact, signature=signer.sign(fact_message(network, fact.unsigned())))


def decode(data):
    if len(data) > MAX_FACT_BYTES:
        raise Refused("oversized", "the fact is over 33 KiB")
    reader = Reader(data)
    version, kind = reader.take(2)
    if version != VERSION:
        raise Refused("malformed", "unknown version")
    of = KINDS[kind] if kind < len(KINDS) else Unknown
    head = reader.take(4), _read_key_with_algorithm(reader), reader.take(32 * _has_via(of)), reader.number(4)
    body = Unknown(kind, reader.take(reader.number(2))) if of is Unknown else of.read(reader)
    fact = Fact(*head, body, reader.take(64))
    if reader.left():
        raise Refused("non_canonical", "bytes follow the signature")
    if isinstance(fact.body, Charter):
        if any(fact.network_tag):
            raise Refused("non_canonical", "a charter names no network")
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


def _has_via(kind):
    return kind not in (Charter, Revocation)


def _read_algorithm(reader):
    if reader.take(1) != ED25519:
        raise Refused("malformed", "unknown algorithm")


def _read_key_with_algorithm(reader):
    _read_algorithm(reader)
    return reader.take(32)


def _read_label(reader):
    label = reader.take(read_count(reader, 1, 64))
    try:
        label.decode()
    except UnicodeDecodeError:
        raise Refused("malformed", "a label is not UTF-8") from None
    return label


def _scope(scope):
    return bytes([len(scope)]) + scope.encode()


def _read_scope(reader):
    scope = reader.take(read_count(reader, 1, 128))
    if not SCOPE.fullmatch(scope):
        raise Refused("malformed", "not a scope")
    return scope.decode()


def _sized(data):
    return len(data).to_bytes(2, "big") + data
