"""The dialer's handshake, and the stream of messages after it."""

from blake3 import blake3
from nacl.public import PrivateKey
from noise.connection import Keypair, NoiseConnection

from .postcard import BYTES
from .reader import Reader, Refused
from .signatures import Purpose, is_good, message

MAX_PLAINTEXT = 65535 - 16
MAX_MESSAGE = 2**20


class MeetingFailed(Exception):
    pass


def pre_shared_key(members_secret):
    return blake3(members_secret, derive_key_context="meetsync 2 handshake").digest()


def meeting_salt(handshake_hash):
    return blake3(handshake_hash, derive_key_context="meetsync 1 meeting salt").digest()


class Link:
    def __init__(self, stream, signer, network, members_secret):
        self.stream, self.plaintext = stream, b""
        static = PrivateKey.generate()
        self.noise = NoiseConnection.from_name(b"Noise_IXpsk0_25519_ChaChaPoly_BLAKE2s")
        self.noise.set_as_initiator()
        self.noise.set_prologue(b"meetsync meeting 1")
        self.noise.set_psks(pre_shared_key(members_secret))
        self.noise.set_keypair_from_private_bytes(Keypair.STATIC, bytes(static))
        self.noise.start_handshake()
        # The package forgets this state, and the peer's static key with it, when the handshake ends.
        handshake = self.noise.noise_protocol.handshake_state
        proof = signer.sign(message(Purpose.LINK_KEY, network, bytes(static.public_key)))
        self._write_frame(self.noise.write_message(signer.key + proof))
        payload = Reader(bytes(self.noise.read_message(self._read_frame())))
        self.peer = payload.take(32)
        if not is_good(self.peer, message(Purpose.LINK_KEY, network, handshake.rs.public_bytes), payload.take(64)):
            raise MeetingFailed("the peer did not prove its key; do not trust this address")
        self.salt = meeting_salt(self.noise.get_handshake_hash())

    def send(self, data):
        data = BYTES.write(data)
        for start in range(0, len(data), MAX_PLAINTEXT):
            self._write_frame(self.noise.encrypt(data[start : start + MAX_PLAINTEXT]))

    def receive(self):
        while True:
            reader = Reader(self.plaintext)
            try:
                data = BYTES.read(reader)
            except Refused:
                if len(self.plaintext) > MAX_MESSAGE + 3:
                    raise MeetingFailed("the peer sent a message of over 1 MiB") from None
                self.plaintext += self.noise.decrypt(self._read_frame())
            else:
                self.plaintext = reader.take(reader.left())
                return data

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
