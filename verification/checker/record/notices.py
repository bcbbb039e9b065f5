"""Reads the revocation inside a notice, by docs/protocol.md. Faults may take every bare copy before a client has read one."""
import io
from typing import Any

REVOCATION = 2
ITSELF, SPONSOR, GUARDIANS, ROOTS = range(4)


def with_revocation_spelt_out(view: dict[str, Any]) -> dict[str, Any]:
    """The API gives it as bytes, of which the history would keep only a fingerprint."""
    if view.get("body", {}).get("kind") == "notice":
        view["inside"] = revocation_view(view["body"]["revocation"])
    return view


def revocation_view(text: str) -> dict[str, Any] | None:
    """As the API shows it, but with no id, which takes BLAKE3. None if the bytes are not just one revocation."""
    rest = io.BytesIO(bytes.fromhex(text))

    def take(size: int) -> str:
        return rest.read(size).hex()

    def number(size: int = 1) -> int:
        return int.from_bytes(rest.read(size), "big")

    _version, kind, _network, _algorithm, author, date, key, form = number(), number(), take(4), number(), take(32), number(4), take(32), number()
    proof: dict[str, Any] = {"by": "itself"}
    if form == SPONSOR:
        path = [{"sponsor": take(32) if left else author, "guardians": take(32) if number() else None, "signature": take(64)} for left in reversed(range(number()))]
        proof = {"by": "sponsor", "path": path}
    elif form == GUARDIANS:
        sponsor, quorum, keys = take(32), number(), {place: take(32) for place in range(number())}
        proof = {"by": "guardians", "sponsor": sponsor, "guardians": {"keys": list(keys.values()), "quorum": quorum}, "consent": take(64)}
        proof["cosignatures"] = [{"signer": keys.get(number()), "signature": take(64)} for _ in range(number())]
    elif form == ROOTS:
        proof = {"by": "roots", "cosignatures": [{"signer": take(32), "signature": take(64)} for _ in range(number())]}
    if kind != REVOCATION or form > ROOTS or len(rest.read()) != 64:
        return None
    return {"author": author, "via": None, "date": date, "body": {"kind": "revocation", "key": key, "proof": proof}, "bytes": text}
