//! How much room facts take, for allowances.

use serde::{Deserialize, Serialize};

use super::address::Tier;
use super::error::Result;
use super::index::entry::{Posting, State};
use super::subtree::keys_of;
use super::view::View;
use crate::fact::{Body, Fact, Key};

/// With 3 million facts, about one device in 40 shares its bucket with a subtree that is larger than its allowance.
const BUCKETS: usize = 2048;
/// No revocation without cosigners is longer, and each cosigner adds a key and a signature.
const REVOCATION_BYTES: usize = 208;
const COSIGNER_BYTES: usize = 96;

/// The number of facts and their cost, with an upper bound on the cost below each key (a count-min sketch of one
/// row). The exact figure takes a search of every run, which would cost several times a fact's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub facts: u64,
    pub cost: u64,
    buckets: Vec<u32>,
}

impl Default for Usage {
    fn default() -> Self {
        Self { facts: 0, cost: 0, buckets: vec![0; BUCKETS] }
    }
}

impl Usage {
    /// No subtree of `key` costs more than this.
    pub fn at_most(&self, key: &Key) -> u64 {
        match self.buckets[bucket(key)] {
            u32::MAX => self.cost,
            cost => cost.into(),
        }
    }

    pub(super) fn is_whole(&self) -> bool {
        self.buckets.len() == BUCKETS
    }

    pub(super) fn post(&mut self, address: &[u8], posting: &Posting) {
        if posting.state == State::Retired || Tier::of(address).holds_marks() {
            return;
        }
        self.facts += 1;
        self.cost += u64::from(posting.cost);
        for key in keys_of(address.get(1..).unwrap_or_default()) {
            let bucket = &mut self.buckets[bucket(&key)];
            *bucket = bucket.saturating_add(posting.cost.into());
        }
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.facts = self.facts.saturating_add(other.facts);
        self.cost = self.cost.saturating_add(other.cost);
        self.buckets
            .iter_mut()
            .zip(&other.buckets)
            .for_each(|(cost, more)| *cost = cost.saturating_add(*more));
    }
}

fn bucket(key: &Key) -> usize {
    usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % BUCKETS
}

impl View {
    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    /// What a valid fact that is not held yet would count against the allowances of its chain.
    ///
    /// That is its size, but an enrollment pays in advance for the first revocation of its key. So however full a
    /// subtree is, every key in it can still be revoked, and the subtree stays within its allowance. A live
    /// revocation also pays for the cut-off enrollments that it names, since they travel only for its sake.
    pub fn cost_of(&self, fact: &Fact) -> Result<u16> {
        let advance = |quorum: u8| REVOCATION_BYTES + COSIGNER_BYTES * usize::from(quorum);
        let bytes = fact.bytes().len();
        let cost = match fact.body() {
            Body::Enrollment(enrollment) => bytes + advance(enrollment.guardians.quorum),
            Body::Revocation(revocation) if !self.is_revoked(&revocation.key)? => {
                let named = self.named_link(&revocation.enrollment)?;
                named.map_or(0, |link| bytes.saturating_sub(advance(link.enrollment().guardians.quorum)))
            }
            _ => bytes,
        };
        Ok(u16::try_from(cost + self.cut_off_bytes_named_by(fact)?).unwrap_or(u16::MAX))
    }

    fn cut_off_bytes_named_by(&self, fact: &Fact) -> Result<usize> {
        let Some(revocation) = fact.as_revocation() else { return Ok(0) };
        let (mut next, mut bytes) = (revocation.enrollment, 0);
        while let Some(link) = self.named_link(&next)?
            && self.first_revoked(&link.chain)?.is_some()
        {
            (next, bytes) = (link.fact.via(), bytes + link.fact.bytes().len());
        }
        Ok(if bytes > 0 && self.first_revoked(&self.chain_of(fact)?)?.is_none() { bytes } else { 0 })
    }
}
