"""The handshake, and the stream of messages after it."""

import secrets

from blake3 import blake3
from nacl.public import PrivateKey
from noise.connection import Keypair, NoiseConnection

from . import opening
from .postcard import BYTES
from .reader import Reader, Refused
from .signatures import Purpose, is_good, message

VERSIONS = 3, 3
FULL_MEETINGS, PARTIAL, SUMMED_KEYS = 1, 4, 8
FIRST_OPTIONAL_MESSAGE = 64
KNOWN_OPTIONAL = 66, 68, 76
MAX_PLAINTEXT = 65535 - 16
MAX_MESSAGE = 192 * 1024


class MeetingFailed(Exception):
    pass


def pre_shared_key(members_secret):
    return blake3(members_secret, derive_key_context="meetsync 2 handshake").digest()


def meeting_salt(handshake_hash):
    return blake3(handshake_hash, derive_key_context="meetsync 2 meeting salt").digest()


class Link:
    def __init__(self, stream, signer, network, members_secret, is_dialer, announcement):
        self.stream, self.plaintext = stream, b""
        self.members_secret, self.nonce = members_secret, secrets.token_bytes(opening.NONCE_BYTES)
        self.announced = b""  # the peer's announcement, with its padding
        static = PrivateKey.generate()
        self.noise = NoiseConnection.from_name(b"Noise_IXpsk0_25519_ChaChaPoly_BLAKE2s")
        self.noise.set_as_initiator() if is_dialer else self.noise.set_as_responder()
        self.noise.set_prologue(b"meetsync meeting")
        self.noise.set_psks(pre_shared_key(members_secret))
        self.noise.set_keypair_from_private_bytes(Keypair.STATIC, bytes(static))
        self.noise.start_handshake()
        # The package forgets this state, and the peer's static key with it, when the handshake ends.
        handshake = self.noise.noise_protocol.handshake_state
        proof = signer.sign(message(Purpose.LINK_KEY, network, bytes(static.public_key)))
        ours = signer.key + proof + bytes(VERSIONS) + (FULL_MEETINGS | SUMMED_KEYS).to_bytes(4)
        their_handshake = (
            self._open_as_dialer(ours, announcement) if is_dialer else self._open_as_listener(announcement)
        )
        theirs = Reader(bytes(self.noise.read_message(their_handshake)))
        self.peer = theirs.take(32)
        if not is_good(self.peer, message(Purpose.LINK_KEY, network, handshake.rs.public_bytes), theirs.take(64)):
            raise MeetingFailed("the peer did not prove its key; do not trust this address")
        lowest, highest = theirs.take(2)
        self.is_peer_partial = bool(int.from_bytes(theirs.take(4)) & PARTIAL)
        self.shares_a_version = max(lowest, VERSIONS[0]) <= min(highest, VERSIONS[1])
        self._write_frame(self.noise.encrypt(b"\0") if is_dialer else self.noise.write_message(ours))
        self.salt = meeting_salt(self.noise.get_handshake_hash())

    def send(self, data):
        self._write(BYTES.write(data))

    def receive(self):
        """The next message that is neither padding nor an unknown optional one."""
        while True:
            reader = Reader(self.plaintext)
            try:
                data = BYTES.read(reader)
            except Refused:
                if len(self.plaintext) > MAX_MESSAGE + 3:
                    raise MeetingFailed("the peer sent a message of over 192 KiB") from None
                self._read_more()
                continue
            self.plaintext = reader.take(reader.left())
            if data and (data[0] < FIRST_OPTIONAL_MESSAGE or data[0] in KNOWN_OPTIONAL):
                return data

    def _open_as_dialer(self, payload, announcement):
        """Returns the peer's handshake message."""
        handshake = bytes(self.noise.write_message(payload))
        self._write_frame(handshake)
        self._write_frame(opening.announce(self.members_secret, opening.DIALERS, self.nonce, announcement, handshake))
        nonce, self.announced = opening.hear(self.members_secret, opening.LISTENERS, self._read_frame())
        self._echo(nonce)
        return self._read_frame()

    def _echo(self, nonce):
        self._write_frame(opening.echo(self.members_secret, self.nonce, nonce))

    def _open_as_listener(self, announcement):
        """The same. It waits for the echo, and so needs no first flight of a fixed size."""
        self._write_frame(opening.announce(self.members_secret, opening.LISTENERS, self.nonce, announcement))
        handshake = self._read_frame()
        nonce, self.announced = opening.hear(self.members_secret, opening.DIALERS, self._read_frame(), handshake)
        if not secrets.compare_digest(self._read_frame(), opening.echo(self.members_secret, nonce, self.nonce)):
            raise MeetingFailed("the caller did not echo this side's nonce; it may be a recording")
        return handshake

    def _write(self, plaintext):
        for start in range(0, len(plaintext), MAX_PLAINTEXT):
            self._write_frame(self.noise.encrypt(plaintext[start : start + MAX_PLAINTEXT]))

    def _read_more(self):
        self.plaintext += self.noise.decrypt(self._read_frame())

    def _write_frame(self, frame):
        self.stream.write(len(frame).to_bytes(2, "big") + frame)
        self.stream.flush()

    def _read_frame(self):
        return self._read(int.from_bytes(self._read(2), "big"))

    def _read(self, count):
        data = self.stream.read(count)
        if len(data) < count:
            raise MeetingFailed("the peer hung up; what crossed is kept, so meet again")
        return data
