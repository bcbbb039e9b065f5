"""What is signed, and when a signature is good."""

import hashlib
from enum import IntEnum

from nacl import bindings as sodium
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey

FIELD = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = (1).to_bytes(32, "little")


class Purpose(IntEnum):
    FACT = 1
    CONSENT = 2
    COSIGNATURE = 3
    LINK_KEY = 4
    LARGE_FACT = 6


def message(purpose, network, payload):
    return b"meetsync" + bytes([purpose]) + network + payload


class Signer:
    def __init__(self, seed):
        self.seed = seed
        self.key = bytes(SigningKey(seed).verify_key)

    def sign(self, signed):
        return SigningKey(self.seed).sign(signed).signature


def is_good(key, signed, signature):
    """The cofactored equation, from libsodium's point operations: its own verifier leaves out the 8."""
    r, s = signature[:32], signature[32:]
    if any(int.from_bytes(point, "little") % 2**255 >= FIELD for point in (key, r)):
        return False
    if int.from_bytes(s, "little") >= ORDER:
        return False
    try:
        key8, r8 = _times_eight(key), _times_eight(r)
    except CryptoError:
        return False
    if IDENTITY in (key8, r8):
        return False
    k = sodium.crypto_core_ed25519_scalar_reduce(hashlib.sha512(r + key + signed).digest())
    # libsodium multiplies only points of prime order, which [8]A is, and refuses a scalar of zero.
    s_base = sodium.crypto_scalarmult_ed25519_base_noclamp(s) if any(s) else IDENTITY
    k_key8 = sodium.crypto_scalarmult_ed25519_noclamp(k, key8) if any(k) else IDENTITY
    return _times_eight(s_base) == sodium.crypto_core_ed25519_add(r8, k_key8)


def _times_eight(point):
    for _ in range(3):
        point = sodium.crypto_core_ed25519_add(point, point)
    return point
