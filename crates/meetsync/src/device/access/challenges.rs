//! The challenges that a device has given out since it started.
//!
//! Anyone may ask for any number, so none is stored. Each holds its own serial number and deadline, sealed with a
//! secret that is only in memory. All that is kept is one bit for each recent serial, as in IPsec's replay window.

use std::collections::VecDeque;
use std::time::Duration;

use super::Denial;
use crate::device::Error;
use crate::fact::Challenge;

const LIFETIME: Duration = Duration::from_secs(120);
/// 128 KiB at most. A challenge expires early only if a million others are given out before it is answered.
const WINDOW_WORDS: usize = 1 << 14;
const WORD_BITS: u64 = u64::BITS as u64;

#[derive(Default)]
pub struct Challenges {
    secret: Option<[u8; 32]>,
    issued: u64,
    /// One bit for each serial, ending in the word of the latest.
    spent: VecDeque<u64>,
}

impl Challenges {
    pub fn issue(
        &mut self,
        now: Duration,
        new_secret: impl FnOnce() -> Result<[u8; 32], Error>,
    ) -> Result<Challenge, Error> {
        let secret = *self.secret.insert(self.secret.map_or_else(new_secret, Ok)?);
        let serial = self.issued;
        self.issued += 1;
        if serial.is_multiple_of(WORD_BITS) {
            if self.spent.len() == WINDOW_WORDS {
                self.spent.pop_front();
            }
            self.spent.push_back(0);
        }
        Ok(seal(&secret, serial, now.saturating_add(LIFETIME).as_secs()))
    }

    pub fn check(&mut self, challenge: &Challenge, now: Duration) -> Result<(), Denial> {
        self.unspent(challenge, now).map(drop)
    }

    pub fn spend(&mut self, challenge: &Challenge, now: Duration) -> Result<(), Denial> {
        self.unspent(challenge, now).map(|(word, bit)| *word |= bit)
    }

    /// The challenge's word in the window, and its bit.
    fn unspent(&mut self, challenge: &Challenge, now: Duration) -> Result<(&mut u64, u64), Denial> {
        let opened = self.secret.and_then(|secret| open(&secret, challenge));
        let (serial, _) = opened.filter(|(_, deadline)| now.as_secs() < *deadline).ok_or(Denial::Expired)?;
        let first_word = self.issued.div_ceil(WORD_BITS) - self.spent.len() as u64;
        let place = (serial / WORD_BITS).checked_sub(first_word);
        let word = place.and_then(|place| self.spent.get_mut(place as usize)).ok_or(Denial::Expired)?;
        let bit = 1 << (serial % WORD_BITS);
        if *word & bit == 0 { Ok((word, bit)) } else { Err(Denial::Replayed) }
    }
}

/// The SIV construction: a tag of the contents, and the contents masked by a hash of that tag. In the clear, a
/// counter and an uptime would let a stranger recognise the device.
fn seal(secret: &[u8; 32], serial: u64, deadline: u64) -> Challenge {
    let contents = u128::from(serial) << 64 | u128::from(deadline);
    let tag = hash(secret, b"tag", contents);
    let halves = [tag, contents ^ hash(secret, b"mask", tag)].map(u128::to_be_bytes);
    Challenge(std::array::from_fn(|i| halves.as_flattened()[i]))
}

fn open(secret: &[u8; 32], challenge: &Challenge) -> Option<(u64, u64)> {
    let [tag, masked] = [0, 1].map(|half| u128::from_be_bytes(challenge.0.as_chunks().0[half]));
    let contents = masked ^ hash(secret, b"mask", tag);
    (hash(secret, b"tag", contents) == tag).then_some(((contents >> 64) as u64, contents as u64))
}

fn hash(secret: &[u8; 32], purpose: &[u8], input: u128) -> u128 {
    let hash = blake3::Hasher::new_keyed(secret).update(purpose).update(&input.to_be_bytes()).finalize();
    u128::from_be_bytes(hash.as_bytes().as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1000);

    fn issue(challenges: &mut Challenges) -> Challenge {
        challenges.issue(NOW, || Ok([7; 32])).unwrap()
    }

    #[test]
    fn each_is_spent_once_in_any_order_and_no_changed_bit_passes() {
        let mut challenges = Challenges::default();
        let all: Vec<_> = (0..200).map(|_| issue(&mut challenges)).collect();
        for bit in 0..256 {
            let mut changed = all[0];
            changed.0[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(challenges.spend(&changed, NOW), Err(Denial::Expired));
        }
        for outcome in [Ok(()), Err(Denial::Replayed)] {
            assert!(all.iter().rev().all(|challenge| challenges.spend(challenge, NOW) == outcome));
        }
    }

    #[test]
    fn a_flood_takes_bounded_memory_and_never_revives_a_spent_challenge() {
        let mut challenges = Challenges::default();
        let [spent, waiting] = [(); 2].map(|()| issue(&mut challenges));
        challenges.spend(&spent, NOW).unwrap();
        (0..1_000_000).for_each(|_| _ = issue(&mut challenges));
        assert_eq!(challenges.check(&waiting, NOW), Ok(()));
        assert_eq!(challenges.check(&spent, NOW), Err(Denial::Replayed));

        let last = (0..100_000).map(|_| issue(&mut challenges)).last().unwrap();
        assert_eq!([spent, waiting].map(|old| challenges.check(&old, NOW)), [Err(Denial::Expired); 2]);
        assert_eq!(challenges.spend(&last, NOW), Ok(()));
        assert!(challenges.spent.capacity() * size_of::<u64>() <= 128 << 10);
    }
}
