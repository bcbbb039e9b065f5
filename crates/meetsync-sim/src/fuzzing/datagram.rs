//! A device hears a datagram from a thief, who has the members' secret.

use std::sync::LazyLock;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use itertools::Itertools;
use meetsync::fact::{Fact, FactId};
use meetsync::platform::work;
use meetsync::{Heard, Staleness};
use meetsync_admin::DeviceExt;
use meetsync_testkit::members_secret;

use super::fixture::{FIXTURE, owner};
use crate::world::genesis::GENESIS;

const NONCE: [u8; 12] = [0; 12];

/// By every member of every member, whether or not it has the right.
static REVOCATIONS: LazyLock<Vec<Fact>> = LazyLock::new(|| {
    let everyone = GENESIS.members.iter().collect_vec();
    let pairs = everyone.iter().cartesian_product(&everyone);
    FIXTURE
        .registry
        .registered(pairs.map(|(author, target)| author.revoke_on(0, target, &everyone)).collect())
});

fn cipher() -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new((&*members_secret().derive("meetsync 3 datagram")).into())
}

fn seal(packed: &[u8]) -> Vec<u8> {
    [&NONCE[..], &cipher().encrypt(&NONCE.into(), packed).expect("it is short enough")].concat()
}

/// The input is what the datagram says, once it is decrypted.
pub fn hear(input: &[u8]) {
    LazyLock::force(&REVOCATIONS);
    let (device, datagram) = (owner(), seal(input));
    let (status, before) = (device.status().expect("it is sound"), work::so_far());
    let heard = [input, &datagram].map(|bytes| device.hear_datagram(bytes).expect("the disk is sound"));
    assert!(work::so_far().signatures - before.signatures <= 9);
    assert_eq!(heard[0], Heard::Unreadable);

    FIXTURE.assert_genuine(&device);
    let is_own = heard[1] == Heard::Revoked { key: device.key() };
    let stale = if is_own { Staleness::Excluded } else { Staleness::JustStarted };
    assert_eq!(device.status().expect("it is sound").stale, Some(stale));
    let new = device.arrivals(status.cursor, 2).expect("it is sound").facts;
    let revoked: Vec<_> =
        new.iter().map(|fact| fact.as_revocation().map(|revocation| revocation.key)).collect();
    match heard[1] {
        Heard::Revoked { key } => {
            assert_eq!(revoked, [Some(key)]);
            let passed_on = device.datagram(&key, datagram.len()).expect("it is revoked");
            let passed_on = passed_on.expect("what came over a radio fits that radio");
            assert_eq!(owner().hear_datagram(&passed_on).expect("it is sound"), heard[1]);
        }
        _ => assert!(revoked.is_empty()),
    }
    hear_in_pieces(input, heard[1]);
}

/// A radio hears the input as the rest of a piece, and then cut in two.
fn hear_in_pieces(input: &[u8], at_once: Heard) {
    const PIECE: u8 = 4;
    let device = owner();
    let mut radio = device.broadcast(usize::MAX).expect("it is sound");
    let mut hear = |rest: &[u8]| radio.hear(&seal(&[&[PIECE], rest].concat())).expect("the disk is sound");
    hear(input);
    let (hash, (first, second)) = (FactId::of(input).0, input.split_at(input.len() / 2));
    let [_, joined] =
        [(0, first), (1, second)].map(|(place, half)| hear(&[&hash[..4], &[place, 2], half].concat()));
    assert!(joined == at_once || !matches!(at_once, Heard::Revoked { .. }) || input[0] == PIECE);
    FIXTURE.assert_genuine(&device);
}

/// Each valid revocation, whole and as a device packs it.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for revocation in REVOCATIONS.iter() {
        let (device, whole) = (owner(), [&[0], revocation.bytes()].concat());
        if let Ok(Heard::Revoked { key }) = device.hear_datagram(&seal(&whole))
            && let Ok(Some(longest)) = device.datagram(&key, usize::MAX)
            && let Ok(short) = device.datagram(&key, longest.len() - 1)
            && let datagram = short.unwrap_or(longest)
            && let Some((nonce, sealed)) = datagram.split_first_chunk::<12>()
        {
            seeds.extend([cipher().decrypt(nonce.into(), sealed).expect("it has the secret"), whole]);
        }
    }
    seeds
}
