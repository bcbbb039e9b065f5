//! Decides what a compaction does with each record. That takes only the old store, so any thread can do it.

use super::Keep;
use super::new_log::RECORDS_PER_REPORT;
use crate::fact::Key;
use crate::platform::pipeline;
use crate::store::Store;
use crate::store::error::Result;
use crate::store::log::{Record, Records};
use crate::store::view::View;

/// What a usual fact takes in the log.
const RECORD_BYTES: u64 = 200;

pub enum Fate {
    Stays(Record),
    /// Another record holds the same fact.
    Repeated,
    /// With the key that it enrolls, if any.
    CutOff(Option<Key>),
    /// A notice that is cut off leaves its revocation, unless the key has another. A quiet one is then listed.
    LeavesRevocation {
        key: Key,
        revocation: Record,
        was_held: bool,
    },
}

impl Fate {
    /// The record that the new log may get.
    pub fn record(&self) -> Option<&Record> {
        match self {
            Self::Stays(record) | Self::LeavesRevocation { revocation: record, .. } => Some(record),
            Self::Repeated | Self::CutOff(_) => None,
        }
    }
}

/// Returns a function that gives the fate of each record of `old`.
pub fn sieve(old: &View, keep: Keep) -> Result<impl Fn(Record) -> Result<Fate>> {
    let (took_effect, is_cut_off) = (old.took_effect()?, old.is_cut_off()?);
    Ok(move |record: Record| {
        let fact = &record.fact;
        // Only the long pass of a compaction may skip this lookup, and only the index can vouch for a record of an
        // earlier format.
        let may_skip_index = matches!(keep, Keep::AllButCutOff(..)) && !record.is_of_earlier_format;
        if !(may_skip_index && took_effect(&record)?) {
            match old.get(&fact.id())? {
                // The fact is pending, or has turned out to be invalid.
                None => {
                    old.log.check_unindexed(&record)?;
                    return flagged(old, Record { pending: true, ..record }).map(Fate::Stays);
                }
                // A fact that was once pending has two records, and the one that took effect says whose allowance it is
                // charged to.
                Some(held) if held.at != record.at => return Ok(Fate::Repeated),
                Some(_) => {}
            }
        }
        let is_dropped = match keep {
            Keep::AllButCutOff(is_needed, is_spare) => {
                (is_cut_off(fact)? || is_spare(old, fact)?) && !is_needed(fact)
            }
            Keep::All | Keep::AllAndUndecodableOf(_) => false,
        };
        if !is_dropped {
            return flagged(old, record).map(Fate::Stays);
        }
        let Some((revocation, key)) = fact.revocation().zip(fact.revoked_key()) else {
            return Ok(Fate::CutOff(fact.as_enrollment().and(fact.subject())));
        };
        let was_held = old.get(&revocation.id())?.is_some();
        Ok(Fate::LeavesRevocation {
            key,
            revocation: flagged(old, Record::valid(revocation.clone(), 0))?,
            was_held,
        })
    })
}

/// The correctly signed records that begin inside `cover`, if that is of an earlier format. A flipped bit that a thief
/// has planned for can hide true records there. But they may as well be mere quotations inside a fact, so their flags
/// count for nothing, and they are no sign of damage.
pub fn hidden_in(old: &View, cover: &Record) -> Result<Vec<Record>> {
    let mut hidden = Vec::new();
    if cover.is_of_earlier_format {
        for record in old.log.records(cover.at, cover.end()).next_hidden()?.into_iter().flatten() {
            // A fact with a `via` is checked later, when it is released from pending.
            if record.fact.via().is_some() || old.has_proved_revocation(&record.fact)? {
                hidden.push(Record { is_of_earlier_format: true, ..Record::valid(record.fact, record.at) });
            }
        }
    }
    Ok(hidden)
}

/// Flags the revocation of an admin or a device as such, since the enrollment that shows it may be dropped.
pub fn flagged(old: &View, record: Record) -> Result<Record> {
    let is_of_member = record.fact.revoked_key().map_or(Ok(false), |key| old.is_revoked_member(&key))?;
    Ok(Record { is_of_member, ..record })
}

impl Store {
    /// How much of the log one thread reads at once: about 250 facts, unless the settings ask for small flushes.
    pub(super) fn stretch_bytes(&self) -> u64 {
        self.options.flush_after_facts.min(256) as u64 * RECORD_BYTES
    }

    /// Reads up to the first fact that is cut off and not to be kept. It writes nothing.
    pub(super) fn would_drop_any(
        &self,
        old: &View,
        keep: Keep,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<bool> {
        let (all, fate_of) = (old.log.bytes_before(old.end), sieve(old, keep)?);
        // Returns where the stretch ends, if all its records stay.
        let search = |stretch: Result<Records>| -> Result<_> {
            let mut records = stretch?;
            while let Some(record) = records.next().transpose()? {
                if matches!(fate_of(record)?, Fate::CutOff(_) | Fate::LeavesRevocation { .. }) {
                    return Ok(None);
                }
            }
            Ok(Some(records.position()))
        };
        pipeline(
            self.options.verify_threads,
            old.records().in_stretches(self.stretch_bytes()),
            search,
            |searched| {
                let mut reported = 0;
                for end in searched {
                    let Some(end) = old.check().and(end)? else { return Ok(true) };
                    let done = old.log.bytes_before(end);
                    if done - reported >= RECORDS_PER_REPORT as u64 * RECORD_BYTES {
                        progress(done, all);
                        reported = done;
                    }
                }
                Ok(false)
            },
        )
    }
}
