//! Encrypting a datagram, so that an outsider learns no key from it and cannot make a device check signatures.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};

use crate::fact::MembersSecret;
use crate::fact::limits::MAX_REVOCATION_BYTES;

const NONCE_BYTES: usize = 12;
/// The nonce and the tag.
const OVERHEAD_BYTES: usize = NONCE_BYTES + 16;
/// The largest revocation, behind the number of its form.
const MAX_DATAGRAM_BYTES: usize = OVERHEAD_BYTES + 1 + MAX_REVOCATION_BYTES;

/// How many bytes of payload a datagram of that size can carry.
pub fn room_in(max_bytes: usize) -> usize {
    max_bytes.saturating_sub(OVERHEAD_BYTES)
}

/// The nonce is random, so that two datagrams of one sender look no more alike than any others.
pub fn seal(secret: &MembersSecret, packed: &[u8], seed: [u8; 32]) -> Option<Vec<u8>> {
    let nonce: [u8; NONCE_BYTES] = *seed.first_chunk()?;
    Some([&nonce[..], &cipher(secret).encrypt(&nonce.into(), packed).ok()?].concat())
}

pub fn open(secret: &MembersSecret, datagram: &[u8]) -> Option<Vec<u8>> {
    if datagram.len() > MAX_DATAGRAM_BYTES {
        return None;
    }
    let (nonce, sealed) = datagram.split_first_chunk::<NONCE_BYTES>()?;
    cipher(secret).decrypt(nonce.into(), sealed).ok()
}

fn cipher(secret: &MembersSecret) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new((&*secret.derive("meetsync 3 datagram")).into())
}
