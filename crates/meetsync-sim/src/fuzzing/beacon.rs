//! A schedule hears advertisements from a thief, who has the members' secret and any number of addresses.
//!
//! An input is advertisements of eleven bytes: the address, the seconds since the last, and the beacon's plaintext.

use std::collections::HashMap;
use std::time::Duration;

use meetsync::transport::{Hint, Next, Schedule};
use meetsync_testkit::{VirtualClock, members_secret};

use super::fixture::{self, FIXTURE, OWNER};
use crate::world::genesis::GENESIS;

const OWN_PSM: u8 = 0x80;
/// More than one for each address that an input can name.
const MAX_TASKS: usize = 300;

pub fn hear(input: &[u8]) {
    let time = VirtualClock::default();
    let (mut schedule, own) = schedule(&time);
    let mut psms = HashMap::new();
    assert_eq!(schedule.heard("outsider", Some(input)), None);
    for [address, seconds, plaintext @ ..] in input.as_chunks::<11>().0 {
        time.advance(Duration::from_secs((*seconds).into()));
        let (address, sealed) = (address.to_string(), seal(plaintext));
        let hint = schedule.heard(&address, Some(&sealed)).expect("it is of this network");
        let count = |plaintext: &[u8]| u16::from_be_bytes([plaintext[3], plaintext[4]]);
        let by_count = match count(plaintext).wrapping_sub(count(&own)) {
            0 => Hint::Different,
            1..0x8000 => Hint::Ahead,
            _ => Hint::Behind,
        };
        if plaintext[..3] == own[..3] {
            assert_eq!(hint, if plaintext[5..8] == own[5..8] { Hint::Same } else { by_count });
        } else {
            assert!([Hint::Same, by_count].contains(&hint));
        }
        psms.insert(address, Some(plaintext[8]).filter(|psm| *psm != 0));

        let mut flipped = sealed;
        flipped[usize::from(*seconds) % 13] ^= 1;
        assert_eq!(schedule.heard("outsider", Some(&flipped)), None);
        let comes_to_rest = (0..MAX_TASKS).any(|_| match schedule.next_task() {
            Next::Dial { address, psm } => {
                assert_eq!(Some(&psm), psms.get(&address));
                schedule.ended(&address, None);
                false
            }
            Next::HangUp { .. } | Next::Advertise { .. } | Next::SaveMeter { .. } => false,
            Next::Wait { time } => time != Some(Duration::ZERO),
        });
        assert!(comes_to_rest, "the schedule spins");
    }
}

/// The device's own beacon, from two addresses.
pub fn seeds() -> Vec<Vec<u8>> {
    let own = schedule(&VirtualClock::default()).1;
    vec![[&[1, 0], &own[..], &[2, 5], &own, &[1, 1], &own].concat()]
}

/// With the plaintext of its first beacon.
fn schedule(time: &VirtualClock) -> (Schedule, Vec<u8>) {
    let device =
        fixture::open(GENESIS.member(OWNER), FIXTURE.store.clone(), time).expect("the fixture opens");
    let mut schedule = device.schedule(Duration::from_secs(60)).expect("there is randomness");
    schedule.update(device.holdings().expect("the store is sound"));
    schedule.advertise(Some(OWN_PSM));
    let Next::Advertise { beacon: Some(beacon) } = schedule.next_task() else { panic!("it has no beacon") };
    let own = masked(&beacon[..4], &beacon[4..]);
    assert_eq!((seal(&own), own[8]), (beacon, OWN_PSM));
    (schedule, own)
}

fn seal(plaintext: &[u8]) -> Vec<u8> {
    let tag = &hash(0, plaintext)[..4];
    [tag, &masked(tag, plaintext)].concat()
}

fn masked(tag: &[u8], bytes: &[u8]) -> Vec<u8> {
    bytes.iter().zip(hash(1, tag)).map(|(byte, pad)| byte ^ pad).collect()
}

fn hash(purpose: u8, bytes: &[u8]) -> [u8; 32] {
    blake3::keyed_hash(&members_secret().derive("meetsync 3 beacon"), &[&[purpose], bytes].concat()).into()
}
