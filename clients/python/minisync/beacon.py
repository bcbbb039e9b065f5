"""The beacon of docs/bluetooth.md. `marks` are the ids of the marks of tier 0."""

import secrets

from blake3 import blake3

from . import sets


def seal(members_secret, marks, psm):
    nonce = secrets.token_bytes(3)
    count = (len(marks) % 2**16).to_bytes(2, "big")
    plaintext = nonce + count + _fingerprint(members_secret, marks, nonce) + bytes([psm or 0])
    tag = _hash(members_secret, b"\0" + plaintext)[:4]
    return tag + _padded(members_secret, tag, plaintext)


def read(members_secret, marks, beacon):
    """The hint and the PSM, or None for a beacon of another network."""
    tag = beacon[:4]
    plaintext = _padded(members_secret, tag, beacon[4:])
    if len(beacon) != 13 or _hash(members_secret, b"\0" + plaintext)[:4] != tag:
        return None
    nonce, count, fingerprint, psm = plaintext[:3], int.from_bytes(plaintext[3:5], "big"), plaintext[5:8], plaintext[8]
    if fingerprint == _fingerprint(members_secret, marks, nonce):
        return "same", psm
    more = (count - len(marks) + 2**15) % 2**16 - 2**15
    return "ahead" if more > 0 else "behind" if more < 0 else "different", psm


def _fingerprint(members_secret, marks, nonce):
    return sets.fingerprint(marks, _hash(members_secret, b"\2" + nonce))[:3]


def _padded(members_secret, tag, data):
    return bytes(a ^ b for a, b in zip(data, _hash(members_secret, b"\1" + tag)))


def _hash(members_secret, data):
    return blake3(data, key=blake3(members_secret, derive_key_context="meetsync 3 beacon").digest()).digest()
