//! The two passes over the log. Other threads read ahead, and do all that needs nothing but the record.

use std::collections::HashSet;

use itertools::Itertools;

use super::MAX_DISAGREEMENTS;
use super::sorting::Sorter;
use super::valid_set::{Judgement, ValidSet};
use meetsync::fact::{self, Fact};
use meetsync::platform::pipeline;
use meetsync::store::{Position, Record, Records, Result, Scratch, View};

/// Nearly as many usual facts as are verified in one batch.
const STRETCH_BYTES: u64 = 192 << 10;
/// The first pass's share of the progress that is reported.
const VERIFYING_PERCENT: u64 = 85;

pub struct LogReader<'a> {
    view: &'a View,
    threads: usize,
    progress: &'a mut dyn FnMut(u64, u64),
    /// The records that should never have been stored.
    forged: HashSet<Position>,
}

impl<'a> LogReader<'a> {
    pub fn new(view: &'a View, threads: usize, progress: &'a mut dyn FnMut(u64, u64)) -> Self {
        Self { view, threads, progress, forged: HashSet::new() }
    }

    /// The first pass. It shows every well-signed fact to `see`, and tells of the others.
    pub fn verify(&mut self, mut see: impl FnMut(&Fact)) -> Result<Vec<String>> {
        let (network, end, mut disagreements) = (self.view.network(), self.view.end(), Vec::new());
        let verify = |records: Vec<Record>| {
            let facts = records.iter().map(|record| record.fact.clone()).collect_vec();
            records.into_iter().zip(fact::verify(network, &facts)).collect_vec()
        };
        let report = |done| (self.progress)(done * VERIFYING_PERCENT / 100, end);
        pass(self.view, self.threads, verify, report, |(record, verified)| {
            match verified {
                Ok(fact) => see(&fact),
                Err(error) => {
                    self.forged.insert(record.at);
                    disagreements.push(format!("the stored fact {} is {error}", record.fact.id()));
                    disagreements.truncate(MAX_DISAGREEMENTS);
                }
            }
            Ok(())
        })?;
        Ok(disagreements)
    }

    /// The second pass. It gives `take` every well-signed record, with its final judgement.
    pub fn judge(
        self,
        set: &mut ValidSet,
        scratch: &Scratch,
        mut take: impl FnMut(&Record, Judgement),
    ) -> Result<()> {
        let (view, end, mut undecided) = (self.view, self.view.end(), Sorter::new(scratch));
        let prepare = |mut records: Vec<Record>| {
            records.retain(|record| !self.forged.contains(&record.at));
            // A fact keeps its id.
            records.iter().for_each(|record| _ = record.fact.id());
            records
        };
        let report = |done: u64| (self.progress)(end - (end - done) * (100 - VERIFYING_PERCENT) / 100, end);
        pass(view, self.threads, prepare, report, |record| {
            set.offer(&record, view)?;
            match set.judge(&record.fact) {
                Judgement::Pending => undecided.insert(&[&record.at.to_be_bytes()]),
                judgement => take(&record, judgement),
            }
            Ok(())
        })?;
        for at in undecided.finish().rows(&[]) {
            let record = view.read(Position::from_be_bytes(at?))?;
            take(&record, set.judge(&record.fact));
        }
        Ok(())
    }
}

/// Gives `take` all that `work` makes of the records, in their order. `report` gets the position that it has reached.
fn pass<T: Send>(
    view: &View,
    threads: usize,
    work: impl Fn(Vec<Record>) -> Vec<T> + Sync,
    mut report: impl FnMut(Position),
    mut take: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let work = |stretch: Result<Records>| -> Result<_> {
        let mut records = stretch?;
        Ok((work(records.by_ref().collect::<Result<_>>()?), records.position()))
    };
    pipeline(threads, view.records().in_stretches(STRETCH_BYTES), work, |done| {
        for stretch in done {
            let (made, end) = stretch?;
            made.into_iter().try_for_each(&mut take)?;
            report(end);
        }
        Ok(())
    })
}
