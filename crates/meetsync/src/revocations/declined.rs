//! Checks the revocations that a commit has failed to take, and puts the valid ones in the revocation write-ahead log
//! (the WAL). It also decides whose share of the WAL each of them is charged to.

use itertools::Itertools;

use super::wal::{carrier_of, revoked_name};
use super::{Carrier, Origin, STRANGER, Stake, WalRecord};
use crate::fact::limits::MAX_REVOCATION_BYTES;
use crate::fact::{Fact, Key, Verified};
use crate::ingest::{FactSource, Ledger};
use crate::store::{Result, View};
use crate::trust::validity;

impl Ledger {
    /// Keeps in the WAL the valid revocations among verified `facts` that a commit has failed to take. Returns whether
    /// all the facts are such revocations, and now have two durable copies. A peer's revocations of keys that this
    /// device does not know are not kept.
    pub(crate) fn keep<'f>(&self, source: FactSource, facts: impl Iterator<Item = &'f Fact>) -> bool {
        self.keep_from(source, STRANGER, facts)
    }

    fn keep_from<'f>(
        &self,
        source: FactSource,
        carrier: Carrier,
        facts: impl Iterator<Item = &'f Fact>,
    ) -> bool {
        let (view, mut new, mut is_all) = (self.store().view(), Vec::new(), true);
        for fact in facts {
            is_all &= self.is_proved(fact);
            let Some(revocation) = fact.revocation().filter(|it| self.is_proved(it)) else { continue };
            let key = revocation.revoked_key().expect("a revocation names a key");
            let judge = |view: &View| -> Result<_> { Ok((view.is_revoked(&key)?, Stake::of(view, &key)?)) };
            let (origin, stake) = match (source, view.as_ref().ok().and_then(|view| judge(view).ok())) {
                (_, Some((true, _))) | (FactSource::Peer, Some((_, Stake::Unpaid))) => {
                    is_all = false;
                    continue;
                }
                (FactSource::Peer, Some((_, stake))) => (Origin::Committed(0), stake),
                (FactSource::Peer, None) => (Origin::Carried(carrier), Stake::Unjudged(carrier)),
                (_, Some((_, stake @ Stake::Trusted(_)))) => (Origin::Operator, stake),
                _ => (Origin::Operator, Stake::Operator),
            };
            new.push((WalRecord::of(origin, revocation), stake));
        }
        self.wal.keep_records(self, &new, Vec::new()) && is_all
    }

    /// As [`Self::keep`], for a peer's facts whose signatures have not been checked. The peer may have shown its `chain`.
    pub(crate) fn keep_unchecked(&self, facts: &[Fact], chain: Option<&[Key]>) {
        let revocations = facts.iter().filter_map(Fact::revocation).cloned().collect_vec();
        let verified = self.verify(&revocations).into_iter().flatten().collect_vec();
        self.keep_from(
            FactSource::Peer,
            chain.map_or(STRANGER, carrier_of),
            verified.iter().map(|fact| &**fact),
        );
    }

    /// Keeps only the keys' names of old revocations that a device under repair has asked the peer with that `chain`
    /// for. They count as unstored revocations, as far as there is [room](Self::room_for_fetched).
    pub(crate) fn keep_names_of_fetched(&self, facts: &[Fact], chain: &[Key]) {
        let revocations = facts.iter().filter_map(Fact::revocation).take(self.room_for_fetched(chain));
        let verified = self.verify(&revocations.cloned().collect_vec()).into_iter().flatten().collect_vec();
        let names = verified.iter().filter(|it| self.is_proved(it)).filter_map(|it| revoked_name(it));
        let stake = Stake::Unjudged(carrier_of(chain));
        self.wal.keep_records(self, &[], names.map(|name| (name, stake.clone())).collect());
    }

    /// How many more names of old revocations the WAL would keep from the peer with that `chain`.
    pub(crate) fn room_for_fetched(&self, chain: &[Key]) -> usize {
        self.wal.room_for_fetched(&carrier_of(chain))
    }

    /// Keeps revocations whose commit has failed, and whose keys the store may not know.
    pub(crate) fn keep_as<'f>(
        &self,
        origin: Origin,
        stake: Stake,
        revocations: impl Iterator<Item = &'f Verified>,
    ) {
        let valid = revocations.filter(|it| self.is_proved(it));
        self.wal.keep_records(
            self,
            &valid.map(|it| (WalRecord::of(origin, it), stake.clone())).collect_vec(),
            Vec::new(),
        );
    }

    /// Keeps only the keys' names, for revocations that are to get no room on a nearly full disk. They count as
    /// unstored.
    pub(crate) fn keep_names_of<'f>(&self, revocations: impl Iterator<Item = &'f Verified>) {
        let names = revocations.filter(|it| self.is_proved(it)).filter_map(|it| revoked_name(it));
        self.wal.keep_records(self, &[], names.map(|name| (name, Stake::Unpaid)).collect());
    }

    /// Keeps the bytes of an announcement or a datagram that the store could not unpack.
    pub(crate) fn keep_packed(&self, origin: Origin, bytes: &[u8]) {
        if (1..=MAX_REVOCATION_BYTES).contains(&bytes.len()) {
            self.wal.keep_records(
                self,
                &[(WalRecord { origin, bytes: bytes.into() }, Stake::Unjudged(STRANGER))],
                Vec::new(),
            );
        }
    }

    pub(crate) fn is_proved(&self, fact: &Fact) -> bool {
        self.charter.as_charter().is_some_and(|charter| validity::is_proved(charter, fact))
    }
}
