"""Honest keys with no device, for tests that need thousands. They write facts as docs/protocol.md says."""

import struct
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_passing_on import post

ROLES = "admin", "device", "subkey"


def give(device, facts):
    """Returns the facts' ids."""
    results = [one for at in range(0, len(facts), 1000) for one in post(device, "facts", facts=facts[at : at + 1000])["results"]]
    assert {one["result"] for one in results} <= {"stored", "already_held"}, results
    return [one["id"] for one in results]


def admit(device, signers):
    """Hands in their enrollments. They can sign only after that, since each fact names the id of its author's enrollment."""
    for signer, via in zip(signers, give(device, [signer.enrollment for signer in signers]), strict=True):
        signer.via = bytes.fromhex(via)
    return signers


def text(string):
    return bytes([len(string)]) + string.encode()


class Signer:
    def __init__(self, network, role, scope):
        self.network, self.role, self.scope = network, role, scope
        self.secret = Ed25519PrivateKey.generate()
        self.raw = self.secret.public_key().public_bytes_raw()
        self.key = self.raw.hex()

    @classmethod
    def admins_below(cls, device, scopes):
        network, sponsor = bytes.fromhex(device.ok("status")["network"]), device.key
        admins = [cls(network, "admin", scope) for scope in scopes]

        def terms(admin):
            consent = {"key": admin.key, "guardians": {"keys": [], "quorum": 0}, "signature": admin.consent(sponsor).hex()}
            return {"consent": consent, "role": "admin", "scope": admin.scope, "even_if_stale": True}

        for some in (admins[at : at + 500] for at in range(0, len(admins), 500)):
            made = post(device, "enrollment-batches", enrollments=list(map(terms, some)))["ids"]
            for admin, via in zip(some, made, strict=True):
                admin.via = bytes.fromhex(via)
        return admins

    @classmethod
    def admin_below(cls, device, scope):
        return cls.admins_below(device, [scope])[0]

    def sign(self, purpose, payload):
        return self.secret.sign(b"meetsync" + bytes([purpose]) + self.network + payload)

    def consent(self, sponsor):
        return self.sign(2, b"\1" + self.raw + bytes.fromhex(sponsor) + b"\0")

    def fact(self, kind, via, body):
        unsigned = bytes([3, kind]) + self.network[:4] + b"\1" + self.raw + via + struct.pack(">I", int(time.time())) + body
        return (unsigned + self.sign(1, unsigned)).hex()

    def enroll(self, role="device", scope=None):
        new = Signer(self.network, role, scope or self.scope)
        terms = bytes([ROLES.index(role)]) + text(new.scope) + bytes(7)
        new.enrollment = self.fact(1, self.via, b"\1" + new.raw + terms + new.consent(self.key))
        return new

    def revoke(self, other):
        """The revocation and, as the tools sign one for an admin or a device, its notice."""
        fact = self.fact(2, b"", other.raw + b"\1\1\0" + other.consent(self.key))
        if other.role == "subkey":
            return [fact]
        return [fact, self.fact(4, self.via, struct.pack(">H", len(fact) // 2) + bytes.fromhex(fact))]

    def roster(self, team, version, members):
        keys = b"".join(sorted(map(bytes.fromhex, members)))
        return self.fact(3, self.via, text(team) + struct.pack(">QH", version, len(members)) + keys)
