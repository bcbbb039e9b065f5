//! Writes the new log of a compaction, and its index.
//!
//! Only packing and indexing a record must be done in order. Other threads read ahead, look up all that they can in the
//! old index and the new, and write the tables.

use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;

use super::Keep;
use super::sieve::{Fate, flagged, hidden_in, sieve};
use super::table_writers::TableWriters;
use crate::platform::{File, pipeline};
use crate::store::error::{Result, StoreError};
use crate::store::log::{Extent, Form, Log, Position, Record, Records, SEGMENTS};
use crate::store::recovery::progress::{Owner, Packed, Progress, Stage};
use crate::store::view::View;
use crate::store::{Health, Prefetch, Store, files};

pub const RECORDS_PER_REPORT: usize = 1024;

/// A stretch of the old log that is ready to be taken.
struct Sieved {
    start: Position,
    end: Position,
    has_unconverted: bool,
    fates: Vec<Fate>,
    prefetch: Prefetch,
}

/// The log that a compaction writes, and its index. Records wait in `view.staged` until they are written.
pub struct NewLog<'a> {
    store: &'a Store,
    pub view: View,
    file: Arc<dyn File>,
    pub start: Position,
    packed: Packed,
    /// Set if this job records its progress.
    owner: Option<Owner>,
    /// The revocations that the old log had only inside notices, or as quiet ones.
    unwrapped: u64,
    /// The first bytes of the keys whose enrollments have been left out.
    pub dropped_keys: Vec<[u8; 8]>,
}

impl<'a> NewLog<'a> {
    fn on(store: &'a Store, old: &View, start: Position, file: Arc<dyn File>) -> Result<Self> {
        let log = Log::open(&*store.disk, &[Extent::open_ended(start)], old.network, Health::silent())?;
        let mut view = View::empty(old.network, &store.options, log, Health::silent());
        view.end = start;
        Ok(Self {
            store,
            view,
            file,
            start,
            packed: Packed::default(),
            owner: None,
            unwrapped: 0,
            dropped_keys: Vec::new(),
        })
    }

    pub fn begin(store: &'a Store, old: &View, start: Position, keep: Keep) -> Result<Self> {
        let mut new = Self::on(store, old, start, store.disk.create(&SEGMENTS.name(start))?)?;
        new.packed.carried_bytes =
            store.carry_undecodable(old, old, start, |bytes, offset| new.write_at(bytes, offset))?;
        if let Keep::AllAndUndecodableOf(replaced) = keep {
            let own = new.packed.carried_bytes;
            let write = |bytes: &[u8], offset| new.write_at(bytes, own + offset);
            new.packed.carried_bytes +=
                replaced.carry_undecodable(&replaced.view()?, old, start + own, write)?;
        }
        new.view.end += new.packed.carried_bytes;
        Ok(new)
    }

    pub fn resume(store: &'a Store, old: &View, start: Position, earlier: &Progress) -> Result<Option<Self>> {
        let (Stage::Packing(packed), Some(len)) = (&earlier.stage, earlier.at.checked_sub(start)) else {
            return Ok(None);
        };
        let mut new = Self::on(store, old, start, files::open(&*store.disk, &SEGMENTS.name(start))?)?;
        new.file.truncate(len)?;
        new.view.open_index(&*store.disk, &earlier.indexing)?;
        (new.view.end, new.packed) = (earlier.at, *packed);
        Ok(Some(new))
    }

    pub fn noting_progress_for(self, owner: Option<Owner>) -> Self {
        Self { owner, ..self }
    }

    pub fn extents(&self) -> Vec<Extent> {
        let Self { start: segment, packed, .. } = *self;
        let before_gap =
            (packed.carried_bytes > 0).then_some(Extent { segment, start: segment, end: segment });
        let records = Extent { segment, start: segment + packed.carried_bytes, end: self.view.end };
        before_gap.into_iter().chain([records]).collect()
    }

    pub fn dropped_from(&self, old: &View) -> u64 {
        (old.len() + self.unwrapped).saturating_sub(self.view.len())
    }

    pub fn take_what_stays(
        &mut self,
        old: &View,
        keep: Keep,
        progress: &mut dyn FnMut(u64, u64),
    ) -> Result<()> {
        let (store, all, fate_of) = (self.store, old.log.bytes_before(old.end), sieve(old, keep)?);
        // The new view as of its last flush. Sharing the memtable more often would make the writer copy it.
        let flushed = Mutex::new(self.view.clone());
        // Other threads free each spent stretch, since that would take a fifth of this thread's time.
        let spent = Mutex::new(None);
        let prepare = |stretch: Result<Records>| -> Result<Sieved> {
            let mut records = stretch?;
            let (start, mut has_unconverted, mut fates) = (records.position(), false, Vec::new());
            while let Some(record) = records.next().transpose()? {
                has_unconverted |= record.form == Form::Unconverted;
                let hidden = hidden_in(old, &record)?;
                for record in [record].into_iter().chain(hidden) {
                    fates.push(fate_of(record)?);
                }
            }
            let facts = fates.iter().filter_map(Fate::record).map(|record| record.fact.clone()).collect_vec();
            let new = flushed.lock().clone();
            let (prefetch, _) = new.prefetch(&facts)?;
            // The earlier stretch is freed only now, since the temporary filters last only while some prefetch exists.
            let earlier: Option<Sieved> = spent.lock().take();
            drop(earlier);
            Ok(Sieved { start, end: records.position(), has_unconverted, fates, prefetch })
        };
        let stretches = old.records_from(self.packed.taken).in_stretches(store.stretch_bytes());
        pipeline(store.options.verify_threads, stretches, prepare, |prepared| {
            std::thread::scope(|scope| {
                let (mut tables, mut records, mut reports) = (TableWriters::new(store, scope), 0, 0);
                let take = |stretch: Result<Sieved>| {
                    // Stop if another thread has found damage, since the repair has to wait for this compaction.
                    let stretch = old.check().and(stretch)?;
                    if records >= reports * RECORDS_PER_REPORT {
                        progress(old.log.bytes_before(stretch.start), all);
                        reports += 1;
                    }
                    records += stretch.fates.len();
                    self.take(old, &stretch)?;
                    *spent.lock() = Some(stretch);
                    if self.flush_if_due(&mut tables)? {
                        *flushed.lock() = self.view.clone();
                    }
                    Ok(())
                };
                let taken: Result<()> = Iterator::try_for_each(&mut { prepared }, take);
                // The tables are finished even after a failure, so that the view lists every table that is to be
                // removed.
                taken.and(tables.finish(&mut self.view))
            })
        })?;
        self.packed.taken = old.end;
        // Sync now, so that little is left to sync while commits wait.
        self.finish()
    }

    /// Copies all the records that the old log has gained since the last call.
    pub fn take_all(&mut self, old: &View) -> Result<()> {
        self.take_what_stays(old, Keep::All, &mut |_, _| {})
    }

    /// How much of the old log has been copied.
    pub fn taken(&self) -> Position {
        self.packed.taken
    }

    fn take(&mut self, old: &View, stretch: &Sieved) -> Result<()> {
        self.packed.packs_all |= stretch.has_unconverted;
        self.view.use_prefetch(Some(&stretch.prefetch));
        for fate in &stretch.fates {
            match fate {
                Fate::Stays(record) => self.append(old, record.clone())?,
                Fate::LeavesRevocation { key, revocation, was_held } => match self.view.revoking(key)? {
                    None => {
                        self.unwrapped += u64::from(!was_held);
                        self.append(old, revocation.clone())?;
                    }
                    // The notice was listed, so a record that is not cannot stand in for it.
                    Some(first) if self.view.is_quiet(&first)? => {
                        self.unwrapped += 1;
                        self.append(old, flagged(old, Record::valid(first.fact, 0))?)?;
                    }
                    Some(_) => {}
                },
                Fate::CutOff(Some(key)) => self.dropped_keys.push(key.0.as_chunks().0[0]),
                _ => {}
            }
        }
        self.view.use_prefetch(None);
        self.packed.taken = stretch.end;
        self.write()
    }

    fn flush_if_due(&mut self, tables: &mut TableWriters) -> Result<bool> {
        match self.owner {
            None => tables.flush_if_due(&mut self.view, &self.file),
            // The record of progress names only what is on disk, so this waits for the tables.
            Some(_) if self.store.is_private_flush_due(&self.view) => self.finish().map(|()| true),
            Some(_) => Ok(false),
        }
    }

    /// Adds a fact that is not there yet, after any enrollments above it that were left out.
    fn append(&mut self, old: &View, record: Record) -> Result<()> {
        if self.view.holds(&record.fact)? {
            return Ok(());
        }
        if let Some(above) = self.view.missing(&record.fact)?.map(|via| old.get(&via)).transpose()?.flatten()
        {
            self.append(old, flagged(old, above)?)?;
        }
        let member = record.fact.revoked_key().filter(|_| record.is_of_member);
        let is_of_member = member.map(|key| self.view.is_revoked(&key)).transpose()? == Some(false);
        // A fact that this device signed stays unpacked, since no peer may have a copy yet.
        let may_pack = self.packed.packs_all || record.form != Form::Whole;
        // The whole index, with every spare signer summary, is on disk before this log is in force.
        let record = self.view.stage(Record { is_of_member, ..record }, may_pack.then_some(Position::MAX))?;
        self.view.index_record(&record)
    }

    fn write(&mut self) -> Result<()> {
        let (_, bytes) = self.view.take_staged(&mut self.packed.log_checksum);
        self.write_at(&bytes, self.view.end - self.start - bytes.len() as u64)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        if !self.store.has_room_to_compact(offset, bytes.len() as u64) {
            return Err(StoreError::Full);
        }
        files::require_positions(self.start + offset + bytes.len() as u64 + 1)?;
        Ok(self.file.write_at(bytes, offset)?)
    }

    fn finish(&mut self) -> Result<()> {
        self.write()?;
        self.file.sync()?;
        self.store.flush_privately(&mut self.view, |view| {
            let note = |owner| {
                Progress::of(Stage::Packing(self.packed), view.end, view).write(&*self.store.disk, owner)
            };
            self.owner.map_or(Ok(()), note)
        })
    }
}
