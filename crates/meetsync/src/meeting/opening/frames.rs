//! The frames that are sent at link-up, alongside the handshake. `journal/decisions/announcements.md` has the reasons.
//!
//! Each side sends an **announcement** before it has received anything. It is encrypted under the members'
//! secret and a fresh nonce, and has a fixed size, so an outsider learns nothing from it. The dialer then
//! **echoes** the listener's nonce. That shows the listener that the dialer is not a replay, half a round
//! trip before the handshake could.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{ChaCha20Poly1305, Key, KeyInit};
use zeroize::Zeroizing;

use crate::fact::MembersSecret;
use crate::meeting::limits::PADDED_ANNOUNCEMENT_BYTES;
use crate::meeting::{Failure, Fault, Result, Side};

const NONCE_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
/// RFC 8439 spends the first block of the key stream on the key of the tag.
const KEY_STREAM_START: u32 = 64;
pub const SEALED_BYTES: usize = NONCE_BYTES + PADDED_ANNOUNCEMENT_BYTES + TAG_BYTES;
pub const ECHO_BYTES: usize = TAG_BYTES;

const FOREIGN: Failure =
    Failure::GaveUp(Fault::Peer, "the link is not secure; the peer may be of another network or version");

type Nonce = [u8; NONCE_BYTES];

#[derive(Clone, Copy)]
enum FrameKind {
    DialersAnnouncement = 0,
    ListenersAnnouncement = 1,
    Echo = 2,
}

pub struct Opening {
    secret: Zeroizing<[u8; 32]>,
    side: Side,
    own: Nonce,
    peers: Option<Nonce>,
    pub has_heard: bool,
    /// The dialer's first handshake message. Its announcement is bound to that, so the two cannot be mixed and matched.
    pub handshake: Vec<u8>,
}

impl Opening {
    pub fn new(secret: &MembersSecret, side: Side, seed: &[u8; 32]) -> Self {
        let own = blake3::derive_key("meetsync 3 announcement nonce", seed).as_chunks().0[0];
        Self {
            secret: secret.derive("meetsync 3 announcement"),
            side,
            own,
            peers: None,
            has_heard: false,
            handshake: Vec::new(),
        }
    }

    /// `plaintext` is padded with zeros.
    pub fn announce(&self, mut plaintext: Vec<u8>) -> Result<Vec<u8>> {
        plaintext.resize(PADDED_ANNOUNCEMENT_BYTES, 0);
        let (key, aad) = self.of_announcement(self.side, &self.own);
        let cipher = ChaCha20Poly1305::new(&key);
        let sealed =
            cipher.encrypt(&Default::default(), Payload { msg: &plaintext, aad }).map_err(|_| FOREIGN)?;
        Ok([&self.own[..], &sealed].concat())
    }

    pub fn hear(&mut self, frame: &[u8]) -> Result<Vec<u8>> {
        let (nonce, msg) = frame.split_first_chunk().ok_or(FOREIGN)?;
        let (key, aad) = self.of_announcement(self.peers_side(), nonce);
        let cipher = ChaCha20Poly1305::new(&key);
        let plaintext = cipher.decrypt(&Default::default(), Payload { msg, aad }).map_err(|_| FOREIGN)?;
        (self.peers, self.has_heard) = (Some(*nonce), true);
        Ok(plaintext)
    }

    /// Takes the nonce from an announcement that is still arriving, so that the echo need not wait for the rest.
    pub fn peek_nonce(&mut self, start: &[u8]) {
        self.peers = start.first_chunk().copied();
    }

    /// Decrypts the start of an announcement that is still arriving. Anyone on the link may have changed any bit of it.
    pub fn decrypt_unauthenticated(&self, start: &[u8]) -> Option<Vec<u8>> {
        let (nonce, ciphertext) = start.split_first_chunk()?;
        let (key, _) = self.of_announcement(self.peers_side(), nonce);
        let (mut cipher, mut text) = (ChaCha20::new(&key, &Default::default()), ciphertext.to_vec());
        cipher.seek(KEY_STREAM_START);
        cipher.apply_keystream(&mut text);
        Some(text)
    }

    pub fn has_nonce(&self) -> bool {
        self.peers.is_some()
    }

    pub fn echo(&self) -> Result<Vec<u8>> {
        self.of_echo()?.encrypt(&Default::default(), &[][..]).map_err(|_| FOREIGN)
    }

    pub fn check_echo(&self, frame: &[u8]) -> Result<()> {
        self.of_echo()?.decrypt(&Default::default(), frame).map(drop).map_err(|_| FOREIGN)
    }

    fn peers_side(&self) -> Side {
        if self.side == Side::Dialer { Side::Listener } else { Side::Dialer }
    }

    fn of_announcement(&self, sender: Side, nonce: &Nonce) -> (Key, &[u8]) {
        match sender {
            Side::Dialer => (self.key(FrameKind::DialersAnnouncement, &[*nonce]), &self.handshake),
            Side::Listener => (self.key(FrameKind::ListenersAnnouncement, &[*nonce]), &[]),
        }
    }

    fn of_echo(&self) -> Result<ChaCha20Poly1305> {
        let (own, peers) = (self.own, self.peers.ok_or(FOREIGN)?);
        let nonces = if self.side == Side::Dialer { [own, peers] } else { [peers, own] };
        Ok(ChaCha20Poly1305::new(&self.key(FrameKind::Echo, &nonces)))
    }

    /// Each key seals one message, so the cipher's own nonce is zero.
    fn key(&self, frame: FrameKind, nonces: &[Nonce]) -> Key {
        let key = blake3::keyed_hash(&self.secret, &[&[frame as u8], nonces.as_flattened()].concat());
        (*key.as_bytes()).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two devices of one release would agree on either order.
    #[test]
    fn the_key_of_the_echo_has_the_dialers_nonce_first() {
        let mut dialer = Opening::new(&MembersSecret::from_bytes([1; 32]), Side::Dialer, &[2; 32]);
        dialer.peek_nonce(&[3; NONCE_BYTES]);
        let key = blake3::keyed_hash(&dialer.secret, &[&[2][..], &dialer.own, &[3; NONCE_BYTES]].concat());
        let specified = ChaCha20Poly1305::new(key.as_bytes().into()).encrypt(&Default::default(), &[][..]);
        assert_eq!(dialer.echo().unwrap(), specified.unwrap());
    }
}
