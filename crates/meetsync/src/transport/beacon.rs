//! The beacon: 13 bytes that a device advertises, from which a neighbour can tell whether their revocations
//! differ. To an outsider they look random. `docs/bluetooth.md` has the format.
//!
//! A cipher's usual nonce and tag would not fit an advertisement. So the tag is also the nonce, as in SIV.

use std::array;
use std::cmp::Ordering;

use zeroize::Zeroizing;

use super::holdings::Marks;
use crate::fact::MembersSecret;

const TAG_BYTES: usize = 4;
const PLAINTEXT_BYTES: usize = 9;

/// How a neighbour's revocations of admins and devices compare with this device's. It only decides who is met
/// first: a beacon can be replayed, or forged by a thief.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Hint {
    /// It seems to have the same.
    Same,
    /// It has more, so some that this device lacks.
    Ahead,
    /// It has fewer, so it lacks some.
    Behind,
    /// It has as many, but not the same ones.
    Different,
    /// It sends no beacon, or this device cannot read any yet.
    Unknown,
}

impl Hint {
    pub(super) fn shows_a_difference(self) -> bool {
        matches!(self, Self::Ahead | Self::Behind | Self::Different)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Beacon {
    nonce: [u8; 3],
    count: u16,
    fingerprint: [u8; 3],
    psm: u8,
}

pub(super) struct BeaconKey(Zeroizing<[u8; 32]>);

#[derive(Clone, Copy)]
enum Use {
    Tag = 0,
    Pad = 1,
    Salt = 2,
}

impl Beacon {
    pub fn psm(&self) -> Option<u8> {
        (self.psm != 0).then_some(self.psm)
    }
}

impl BeaconKey {
    pub fn new(secret: &MembersSecret) -> Self {
        Self(secret.derive("meetsync 3 beacon"))
    }

    pub fn seal(&self, marks: &Marks, psm: Option<u8>, nonce: [u8; 3]) -> Vec<u8> {
        let count = (marks.count as u16).to_be_bytes();
        let plaintext = [&nonce[..], &count, &self.fingerprint(marks, nonce), &[psm.unwrap_or(0)]].concat();
        let tag = &self.hash(Use::Tag, &plaintext)[..TAG_BYTES];
        let pad = self.hash(Use::Pad, tag);
        tag.iter().copied().chain(plaintext.iter().zip(pad).map(|(byte, pad)| byte ^ pad)).collect()
    }

    /// `None` unless a member of this network made it.
    pub fn open(&self, sealed: &[u8]) -> Option<Beacon> {
        let (tag, sealed) = sealed.split_first_chunk::<TAG_BYTES>()?;
        let (sealed, pad) = (<[u8; PLAINTEXT_BYTES]>::try_from(sealed).ok()?, self.hash(Use::Pad, tag));
        let plaintext: [u8; PLAINTEXT_BYTES] = array::from_fn(|i| sealed[i] ^ pad[i]);
        let [n0, n1, n2, high, low, f0, f1, f2, psm] = plaintext;
        self.hash(Use::Tag, &plaintext).starts_with(tag).then_some(Beacon {
            nonce: [n0, n1, n2],
            count: u16::from_be_bytes([high, low]),
            fingerprint: [f0, f1, f2],
            psm,
        })
    }

    pub fn compare(&self, theirs: &Beacon, own: &Marks) -> Hint {
        if theirs.fingerprint == self.fingerprint(own, theirs.nonce) {
            return Hint::Same;
        }
        match theirs.count.wrapping_sub(own.count as u16).cast_signed().cmp(&0) {
            Ordering::Greater => Hint::Ahead,
            Ordering::Less => Hint::Behind,
            Ordering::Equal => Hint::Different,
        }
    }

    /// Salted anew for each beacon, so that a chance match of three bytes does not last.
    fn fingerprint(&self, marks: &Marks, nonce: [u8; 3]) -> [u8; 3] {
        let [first, second, third, ..] = marks.digest.fingerprint(&self.hash(Use::Salt, &nonce));
        [first, second, third]
    }

    fn hash(&self, purpose: Use, input: &[u8]) -> [u8; 32] {
        blake3::Hasher::new_keyed(&self.0).update(&[purpose as u8]).update(input).finalize().into()
    }
}
