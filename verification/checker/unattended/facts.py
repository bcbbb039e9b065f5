"""Writes and reads facts as docs/protocol.md says."""
import struct
import time

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

CHARTER, ENROLLMENT, REVOCATION, ROSTER, NOTICE = range(5)
ROLES = ("admin", "device", "subkey")
ID_DIGITS = 16


def fact_id(fact: bytes) -> str:
    return blake3(fact).hexdigest()


def text(string: str) -> bytes:
    return bytes([len(string)]) + string.encode()


class Signer:
    """A key with no daemon."""

    def __init__(self, network: bytes, role: str, scope: str) -> None:
        self.network, self.role, self.scope, self.secret = network, role, scope, Ed25519PrivateKey.generate()
        self.raw = self.secret.public_key().public_bytes_raw()
        self.key, self.via, self.chain = self.raw.hex(), "", list[str]()

    def sign(self, purpose: int, payload: bytes) -> bytes:
        return self.secret.sign(b"meetsync" + bytes([purpose]) + self.network + payload)

    def agree(self, sponsor: str) -> bytes:
        return self.sign(2, b"\1" + self.raw + bytes.fromhex(sponsor) + b"\0")

    def consent(self, sponsor: str) -> dict[str, object]:
        return {"key": self.key, "guardians": {"keys": [], "quorum": 0}, "signature": self.agree(sponsor).hex()}

    def fact(self, kind: int, body: bytes) -> str:
        via = b"" if kind == REVOCATION else bytes.fromhex(self.via)
        unsigned = bytes([3, kind]) + self.network[:4] + b"\1" + self.raw + via + struct.pack(">I", int(time.time())) + body
        return (unsigned + self.sign(1, unsigned)).hex()

    def revoke_itself(self) -> str:
        return self.fact(REVOCATION, self.raw + b"\0")

    def roster(self, team: str, version: int, members: list[str]) -> str:
        keys = sorted(map(bytes.fromhex, set(members)))
        return self.fact(ROSTER, text(team) + struct.pack(">QH", version, len(keys)) + b"".join(keys))


class Fact:
    def __init__(self, id: str, raw: bytes) -> None:
        self.id, self.kind, self.author = id[:ID_DIGITS], raw[1], raw[7:39].hex()
        date_at = 39 if self.kind in (CHARTER, REVOCATION) else 71
        self.via, body = raw[39:date_at].hex()[:ID_DIGITS], raw[date_at + 4:-64]
        self.key = self.role = self.scope = self.revokes = ""
        self.version, self.members, self.chain = 0, frozenset[str](), tuple[str, ...]()
        if self.kind == ENROLLMENT:
            self.key, self.role, self.scope = body[1:33].hex(), ROLES[body[33]], body[35:35 + body[34]].decode()
        elif self.kind == REVOCATION:
            self.revokes = body[:32].hex()
        elif self.kind == NOTICE:
            self.revokes = Fact("", body[2:]).revokes
        elif self.kind == ROSTER:
            self.scope, body = body[1:1 + body[0]].decode(), body[1 + body[0]:]
            self.version = int.from_bytes(body[:8], "big")
            self.members = frozenset(body[at:at + 32].hex() for at in range(10, len(body), 32))
