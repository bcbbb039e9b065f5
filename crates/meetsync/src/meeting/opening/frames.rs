//! The frames that are sent at link-up, alongside the handshake. `journal/decisions/announcements.md` has the reasons.
//!
//! Each side sends an **announcement** before it has received anything. It is encrypted under the members'
//! secret and a fresh nonce, and has a fixed size, so an outsider learns nothing from it. The dialer then
//! **echoes** the listener's nonce. That shows the listener that the dialer is not a replay, half a round
//! trip before the handshake could. A long first flight (`flight.rs`) goes ahead of the echo, or of the listener's
//! handshake.

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{ChaCha20Poly1305, Key, KeyInit};
use zeroize::Zeroizing;

use crate::fact::MembersSecret;
use crate::meeting::limits::{FLIGHT_FRAME_BYTES, MAX_GUESSED_REVOCATIONS, PADDED_ANNOUNCEMENT_BYTES};
use crate::meeting::{Failure, Fault, Result, Side};

const NONCE_BYTES: usize = 16;
/// This many bytes stay random in a nonce that invites a flight. The others are a hash of those and a count.
const RANDOM_BYTES: usize = 11;
const TAG_BYTES: usize = 16;
/// RFC 8439 spends the first block of the key stream on the key of the tag.
const KEY_STREAM_START: u32 = 64;
pub const SEALED_BYTES: usize = NONCE_BYTES + PADDED_ANNOUNCEMENT_BYTES + TAG_BYTES;
pub const ECHO_BYTES: usize = TAG_BYTES;
/// The revocations with their length, a byte of padding, and the tag.
pub const MAX_SEALED_FLIGHT_BYTES: usize = 2 + FLIGHT_FRAME_BYTES + 1 + TAG_BYTES;

const FOREIGN: Failure =
    Failure::GaveUp(Fault::Peer, "the link is not secure; the peer may be of another network or version");

type Nonce = [u8; NONCE_BYTES];

#[derive(Clone, Copy)]
enum FrameKind {
    DialersAnnouncement = 0,
    ListenersAnnouncement = 1,
    Echo = 2,
    Flight = 3,
    /// No frame, but the hash in a nonce.
    Invitation = 4,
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

    /// Makes this side's nonce show its `count` of markers to members. It must not have been used yet.
    pub fn invite_flight(&mut self, count: u32) {
        self.own = self.inviting(&self.own, count);
    }

    /// By how much the count in the peer's nonce is below `count`, if it has one that is.
    pub fn peers_shortfall(&self, count: u32) -> Option<usize> {
        let peers = self.peers?;
        let lower = (0..count).rev().take(MAX_GUESSED_REVOCATIONS as usize);
        lower.map(|lower| self.inviting(&peers, lower)).position(|it| it == peers).map(|place| place + 1)
    }

    /// The frame with this `number`, of any length but `not_bytes`.
    pub fn seal_flight(&self, number: usize, packed: &[u8], not_bytes: usize) -> Result<Vec<u8>> {
        let mut plaintext = postcard::to_stdvec(serde_bytes::Bytes::new(packed)).map_err(|_| FOREIGN)?;
        plaintext.extend((plaintext.len() + TAG_BYTES == not_bytes).then_some(0));
        let cipher = self.of_flight(self.own, self.peers.ok_or(FOREIGN)?, number);
        cipher.encrypt(&Default::default(), &plaintext[..]).map_err(|_| FOREIGN)
    }

    pub fn open_flight(&self, number: usize, frame: &[u8]) -> Result<Vec<u8>> {
        let cipher = self.of_flight(self.peers.ok_or(FOREIGN)?, self.own, number);
        let plaintext = cipher.decrypt(&Default::default(), frame).map_err(|_| FOREIGN)?;
        let packed = postcard::from_bytes::<&[u8]>(&plaintext);
        packed.map(<[u8]>::to_vec).map_err(|_| Failure::Protocol("a message is malformed"))
    }

    /// The nonce that begins as `nonce` does, and shows `count`.
    fn inviting(&self, nonce: &Nonce, count: u32) -> Nonce {
        let mut nonce = *nonce;
        let (random, rest) = nonce.split_at_mut(RANDOM_BYTES);
        let hash = self.key(FrameKind::Invitation, &[random, &count.to_be_bytes()]);
        rest.copy_from_slice(&hash[..rest.len()]);
        nonce
    }

    fn of_flight(&self, senders: Nonce, receivers: Nonce, number: usize) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new(&self.key(FrameKind::Flight, &[&senders, &receivers, &[number as u8]]))
    }

    fn peers_side(&self) -> Side {
        if self.side == Side::Dialer { Side::Listener } else { Side::Dialer }
    }

    fn of_announcement(&self, sender: Side, nonce: &Nonce) -> (Key, &[u8]) {
        match sender {
            Side::Dialer => (self.key(FrameKind::DialersAnnouncement, &[nonce]), &self.handshake),
            Side::Listener => (self.key(FrameKind::ListenersAnnouncement, &[nonce]), &[]),
        }
    }

    fn of_echo(&self) -> Result<ChaCha20Poly1305> {
        let (own, peers) = (self.own, self.peers.ok_or(FOREIGN)?);
        let nonces = if self.side == Side::Dialer { [&own[..], &peers] } else { [&peers[..], &own] };
        Ok(ChaCha20Poly1305::new(&self.key(FrameKind::Echo, &nonces)))
    }

    /// Each key seals one message, so the cipher's own nonce is zero.
    fn key(&self, frame: FrameKind, parts: &[&[u8]]) -> Key {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher.update(&[frame as u8]).update(&parts.concat());
        (*hasher.finalize().as_bytes()).into()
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
