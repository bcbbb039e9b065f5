//! The two passes over the log. The rules take records in any order, so each thread applies them to the stretch that it has
//! read, in its turn.

use std::collections::HashSet;
use std::sync::Mutex;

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
const NO_PANIC: &str = "no other thread has panicked";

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
    pub fn verify(&mut self, see: impl FnMut(&Fact) + Send) -> Result<Vec<String>> {
        let (network, end, see) = (self.view.network(), self.view.end(), Mutex::new(see));
        let verify = |records: &[Record]| {
            let facts = records.iter().map(|record| record.fact.clone()).collect_vec();
            let (verified, mut forged) = (fact::verify(network, &facts), Vec::new());
            let mut see = see.lock().expect(NO_PANIC);
            for (record, verified) in records.iter().zip(&verified) {
                match verified {
                    Ok(fact) => see(fact),
                    Err(error) => {
                        forged.push((record.at, format!("the stored fact {} is {error}", record.fact.id())))
                    }
                }
            }
            Ok(forged)
        };
        let mut disagreements = Vec::new();
        pass(self.view, self.threads, verify, |forged, done| {
            self.forged.extend(forged.iter().map(|(at, _)| *at));
            disagreements.extend(forged.into_iter().map(|(_, what)| what));
            disagreements.truncate(MAX_DISAGREEMENTS);
            (self.progress)(done * VERIFYING_PERCENT / 100, end);
        })?;
        Ok(disagreements)
    }

    /// The second pass. It gives `take` every well-signed record, with its final judgement.
    pub fn judge(
        self,
        set: &mut ValidSet,
        scratch: &Scratch,
        mut take: impl FnMut(&Record, Judgement) + Send,
    ) -> Result<()> {
        let (view, end, mut undecided) = (self.view, self.view.end(), Sorter::new(scratch));
        let judge = Mutex::new(|record: &Record| {
            set.offer(record, view).map(|()| match set.judge(&record.fact) {
                Judgement::Pending => undecided.insert(&[&record.at.to_be_bytes()]),
                judgement => take(record, judgement),
            })
        });
        let work = move |records: &[Record]| {
            // A fact keeps its id, so none is hashed under the lock.
            records.iter().for_each(|record| _ = record.fact.id());
            let mut well_signed = records.iter().filter(|record| !self.forged.contains(&record.at));
            well_signed.try_for_each(&mut *judge.lock().expect(NO_PANIC))
        };
        pass(view, self.threads, work, |(), done| {
            (self.progress)(end - (end - done) * (100 - VERIFYING_PERCENT) / 100, end)
        })?;
        for at in undecided.finish().rows(&[]) {
            let record = view.read(Position::from_be_bytes(at?))?;
            take(&record, set.judge(&record.fact));
        }
        Ok(())
    }
}

/// Gives `take` what `work` makes of each stretch, and where that ends, in order.
fn pass<T: Send>(
    view: &View,
    threads: usize,
    work: impl Fn(&[Record]) -> Result<T> + Sync,
    mut take: impl FnMut(T, Position),
) -> Result<()> {
    let work = |stretch: Result<Records>| -> Result<_> {
        let mut records = stretch?;
        Ok((work(&records.by_ref().collect::<Result<Vec<_>>>()?)?, records.position()))
    };
    pipeline(threads, view.records().in_stretches(STRETCH_BYTES), work, |done| {
        done.process_results(|done| done.for_each(|(made, end)| take(made, end)))
    })
}
