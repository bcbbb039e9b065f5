"""The sealed frames that cross at link-up, beside the handshake: two announcements and an echo."""

from blake3 import blake3
from nacl import bindings as sodium

NONCE_BYTES = 16
ANNOUNCEMENT_BYTES = 860
DIALERS, LISTENERS, ECHO = range(3)
# Each key seals one message.
CIPHER_NONCE = bytes(12)


def announce(members_secret, sender, nonce, message, handshake=b""):
    """The dialer's is bound to its first `handshake` message."""
    padded, key = message.ljust(ANNOUNCEMENT_BYTES, b"\0"), _key(members_secret, sender, nonce)
    return nonce + sodium.crypto_aead_chacha20poly1305_ietf_encrypt(padded, handshake, CIPHER_NONCE, key)


def hear(members_secret, sender, frame, handshake=b""):
    """The nonce, and the message with its padding."""
    nonce, sealed = frame[:NONCE_BYTES], frame[NONCE_BYTES:]
    key = _key(members_secret, sender, nonce)
    return nonce, sodium.crypto_aead_chacha20poly1305_ietf_decrypt(sealed, handshake, CIPHER_NONCE, key)


def echo(members_secret, dialers_nonce, listeners_nonce):
    key = _key(members_secret, ECHO, dialers_nonce + listeners_nonce)
    return sodium.crypto_aead_chacha20poly1305_ietf_encrypt(b"", b"", CIPHER_NONCE, key)


def _key(members_secret, frame, nonces):
    secret = blake3(members_secret, derive_key_context="meetsync 3 announcement").digest()
    return blake3(bytes([frame]) + nonces, key=secret).digest()
