//! The challenges that a device has given out since it started.
//!
//! Anyone may ask for any number of challenges, so the device stores none. Each challenge contains its own serial
//! number and deadline, encrypted with a secret that is only in memory. The device keeps only a window of recent serial
//! numbers, as IPsec does, with a short fingerprint of the request that used each one.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use aes_gcm_siv::Aes256GcmSiv;
use aes_gcm_siv::aead::{Aead, KeyInit};

use super::Denial;
use crate::device::Error;
use crate::fact::Challenge;

const LIFETIME: Duration = Duration::from_secs(120);
/// The window takes 128 KiB at most, and 4 MiB more if all its challenges are used. A challenge is forgotten only if a
/// million others are given out after it.
const WINDOW_PAGES: usize = 1 << 14;
const PAGE_SLOTS: u64 = 64;
const UNSPENT: u32 = 0;

/// A fingerprint for each serial number. A page takes memory only once one of its challenges has had a yes.
type Page = Option<Box<[u32; PAGE_SLOTS as usize]>>;

#[derive(Default)]
pub struct Challenges {
    secret: Option<[u8; 32]>,
    issued: u64,
    /// The window, which ends with the page of the latest serial number.
    spent: VecDeque<Page>,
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
        if serial.is_multiple_of(PAGE_SLOTS) {
            if self.spent.len() == WINDOW_PAGES {
                self.spent.pop_front();
            }
            self.spent.push_back(None);
        }
        Ok(seal(&secret, serial, now.saturating_add(LIFETIME).as_secs()))
    }

    pub fn check(&mut self, challenge: &Challenge, request: impl Hash, now: Duration) -> Result<(), Denial> {
        self.unspent(challenge, self.fingerprint(request), now).map(drop)
    }

    pub fn spend(&mut self, challenge: &Challenge, request: impl Hash, now: Duration) -> Result<(), Denial> {
        let fingerprint = self.fingerprint(request);
        let (page, slot) = self.unspent(challenge, fingerprint, now)?;
        page.get_or_insert_with(|| Box::new([UNSPENT; PAGE_SLOTS as usize]))[slot] = fingerprint;
        Ok(())
    }

    /// The fingerprint only decides which of two reasons a denial gives.
    fn fingerprint(&self, request: impl Hash) -> u32 {
        let mut hasher = DefaultHasher::new();
        (self.secret, request).hash(&mut hasher);
        (hasher.finish() as u32).max(UNSPENT + 1)
    }

    /// The challenge's page in the window, and its slot there.
    fn unspent(
        &mut self,
        challenge: &Challenge,
        fingerprint: u32,
        now: Duration,
    ) -> Result<(&mut Page, usize), Denial> {
        let opened = self.secret.and_then(|secret| open(&secret, challenge));
        let (serial, deadline) = opened.ok_or(Denial::Forgotten)?;
        let first_page = self.issued.div_ceil(PAGE_SLOTS) - self.spent.len() as u64;
        let place = (serial / PAGE_SLOTS).checked_sub(first_page);
        let page = place.and_then(|place| self.spent.get_mut(place as usize)).ok_or(Denial::Forgotten)?;
        let slot = (serial % PAGE_SLOTS) as usize;
        match page.as_ref().map_or(UNSPENT, |page| page[slot]) {
            UNSPENT if now.as_secs() < deadline => Ok((page, slot)),
            spender if spender == fingerprint => Err(Denial::Replayed),
            _ => Err(Denial::Expired),
        }
    }
}

/// In the clear, a counter and an uptime would let a stranger recognise the device. No two challenges have the same
/// serial, so a cipher that needs no nonce will do.
fn seal(secret: &[u8; 32], serial: u64, deadline: u64) -> Challenge {
    let contents = [serial, deadline].map(u64::to_be_bytes);
    let sealed = Aes256GcmSiv::new(secret.into()).encrypt(&Default::default(), contents.as_flattened());
    Challenge(
        sealed.ok().and_then(|sealed| sealed.try_into().ok()).expect("16 bytes and a tag fill a challenge"),
    )
}

fn open(secret: &[u8; 32], challenge: &Challenge) -> Option<(u64, u64)> {
    let contents = Aes256GcmSiv::new(secret.into()).decrypt(&Default::default(), &challenge.0[..]).ok()?;
    let &[serial, deadline] = contents.as_chunks().0 else { return None };
    Some((u64::from_be_bytes(serial), u64::from_be_bytes(deadline)))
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
            assert_eq!(challenges.spend(&changed, (), NOW), Err(Denial::Forgotten));
        }
        for outcome in [Ok(()), Err(Denial::Replayed)] {
            assert!(all.iter().rev().all(|challenge| challenges.spend(challenge, (), NOW) == outcome));
        }
    }

    #[test]
    fn a_flood_takes_bounded_memory_and_never_revives_a_spent_challenge() {
        let mut challenges = Challenges::default();
        let [spent, waiting] = [(); 2].map(|()| issue(&mut challenges));
        challenges.spend(&spent, (), NOW).unwrap();
        (0..1_000_000).for_each(|_| _ = issue(&mut challenges));
        assert_eq!(challenges.check(&waiting, (), NOW), Ok(()));
        assert_eq!(challenges.check(&spent, (), NOW), Err(Denial::Replayed));

        let last = (0..100_000).map(|_| issue(&mut challenges)).last().unwrap();
        assert_eq!([spent, waiting].map(|old| challenges.check(&old, (), NOW)), [Err(Denial::Forgotten); 2]);
        assert_eq!(challenges.spend(&last, (), NOW), Ok(()));
        assert!(challenges.spent.capacity() * size_of::<u64>() <= 128 << 10);
    }
}
