//! Tells the contract's judge what has gone into a device and what has come out.

use meetsync::Caps;
use meetsync::fact::limits::MAX_CHAIN;
use meetsync_testkit::FaultyDisk;

use super::Node;
use crate::checks::Checked;
use crate::contract::{DiskState, Harm, Listing, Terms};
use crate::machine::Corruption;

impl From<Corruption> for Harm {
    fn from(corruption: Corruption) -> Self {
        match corruption {
            Corruption::FlippedBit => Self::FlippedBit,
            Corruption::OldFile => Self::OldFile,
            Corruption::OldDisk => Self::OldDisk,
            Corruption::SpoiltByte
            | Corruption::LostSector
            | Corruption::Truncation
            | Corruption::MissingFile => Self::Damage,
        }
    }
}

/// The least of the bounds on unattached revocations that are smaller than usual.
fn shrunk_unattached_bound(caps: &Caps) -> Option<usize> {
    let bounds = |it: &Caps| {
        let deepest = it.unattached_in_network >> (MAX_CHAIN + 1);
        [
            it.unattached_per_signer,
            deepest,
            it.unattached_of_strangers,
            it.unattached_per_group,
            it.unattached_per_offer,
            it.keys_of_fallen + 1,
        ]
    };
    bounds(caps)
        .into_iter()
        .zip(bounds(&Caps::default()))
        .filter_map(|(bound, usual)| (bound < usual).then_some(bound))
        .min()
}

impl Node {
    pub(super) fn tell_of_start(&mut self) {
        let Caps { wal_bytes, name_bytes, .. } = self.settings.caps;
        self.record.started(Terms {
            name: self.member.name.clone(),
            chain: self.member.subtree(),
            period: self.settings.stale_after,
            allowances: self.settings.allowances,
            has_second_disk: self.second_disk.is_some(),
            is_strained: self.settings.caps != Caps { wal_bytes, name_bytes, ..Caps::default() },
            witness_bound: Some(self.settings.caps.agreements),
            unattached_bound: shrunk_unattached_bound(&self.settings.caps),
        });
    }

    pub(super) fn tell_of_disks(&mut self) {
        let counts = self.disks().map(FaultyDisk::fault_count).sum::<Option<u64>>();
        // A sector that cannot be read is as good as lost, for as long as that lasts.
        if !self.bad_sectors.is_empty() && self.failed_reads_seen < self.disk.failed_reads() {
            self.record.harmed(Harm::Damage);
        }
        // A device runs on to the end of the call that it dies in. So its other disk sees one fail, and keeps a trace of that.
        if self.halted().is_some() && (self.second_disk.is_some() || self.has_small_wal()) {
            self.record.interrupted();
        }
        let is_harmed = self.is_corrupted || self.has_had_bad_sector || self.observer.was_corrupted;
        let faults = counts.filter(|_| self.halted().is_none());
        self.observer.gap.note_faults(faults, is_harmed, self.env.time.now());
        if self.second_disk.is_none() || self.harms > 1 || self.settings.caps != Caps::default() {
            self.observer.gap.doubt_names();
        }
        if self.device.as_ref().is_some_and(|device| !device.ledger().store().needs_no_confirming()) {
            self.observer.gap.note_unconfirmed(self.env.time.now());
        }
        let may_fail_to_save = self.second_disk.is_none() || self.halted().is_some();
        self.observer.lost_list.note_disk(self.disk.errors(), may_fail_to_save, self.env.time.now());
        let failures = self.disks().map(FaultyDisk::failures).sum();
        let has_failed_write = self.disks().any(|disk| disk.errors() > 0);
        self.record.disks_are(DiskState {
            is_short_of_room: counts.is_none(),
            failures,
            has_failed_write,
            faults: counts.unwrap_or(0),
        });
    }

    pub(super) fn tell_of_listing(&mut self) -> Checked {
        let (observer, registry) = (&self.observer, &self.env.registry);
        if observer.is_unreadable {
            self.record.unlisted();
            return Ok(());
        }
        let listing = Listing {
            held: &observer.model,
            pending: &observer.pending,
            new: &self.arrived,
            is_whole: observer.was_read_through,
        };
        Ok(self.record.listed(&listing, |fact| registry.find(fact.bytes()).is_some())?)
    }
}
