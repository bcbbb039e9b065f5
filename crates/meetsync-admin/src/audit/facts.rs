//! What the ids of all facts come to.

use itertools::Itertools;

use super::cross_check::Sample;
use super::sorting::Sorted;
use super::tables::{FactRow, Kind};
use meetsync::fact::FactId;
use meetsync::platform::pipeline;
use meetsync::store::Result;
use meetsync::store::sums::Totals;

const ROWS_PER_JOB: usize = 4096;

pub struct Facts {
    counts: [u64; Kind::ALL.len()],
    pub live: u64,
    /// Each is of the ids in ascending order, with the charter's.
    pub valid_digest: blake3::Hasher,
    pub live_digest: blake3::Hasher,
    /// Of the live facts but the charter.
    pub totals: Totals,
    /// Some of those that the store must hold.
    pub held: Sample<FactId>,
}

impl Facts {
    pub fn of(table: &Sorted<{ FactRow::BYTES }>, threads: usize) -> Result<Self> {
        let (counts, live, valid_digest, live_digest, totals) = Default::default();
        let mut facts =
            Self { counts, live, valid_digest, live_digest, totals, held: Sample::of(table.inserted()) };
        let jobs = table.rows(&[]).map_ok(FactRow::parse).batching(|rows| {
            let job: Result<Vec<_>> = rows.take(ROWS_PER_JOB).collect();
            Some(job).filter(|job| !job.as_ref().is_ok_and(Vec::is_empty))
        });
        let sum = |rows: Vec<FactRow>| {
            let mut totals = Totals::default();
            let items = rows.iter().filter(|row| row.is_live && row.kind != Kind::Charter);
            items.for_each(|row| totals.insert(&row.id));
            (rows, totals)
        };
        let add = |summed: &mut dyn Iterator<Item = Result<(Vec<FactRow>, Totals)>>| {
            summed.process_results(|summed| summed.for_each(|(rows, totals)| facts.add(&rows, &totals)))
        };
        pipeline(threads, jobs, |job| job.map(sum), add).map(|()| facts)
    }

    fn add(&mut self, rows: &[FactRow], totals: &Totals) {
        self.totals.add(totals);
        let (mut valid, mut live) = (Vec::new(), Vec::new());
        for &FactRow { id, kind, is_live } in rows {
            self.counts[kind as usize] += 1;
            valid.extend((kind != Kind::Pending).then_some(id.0));
            live.extend(is_live.then_some(id.0));
            if !matches!(kind, Kind::Charter | Kind::Pending) {
                self.held.offer(id);
            }
        }
        self.live += live.len() as u64;
        self.valid_digest.update(valid.as_flattened());
        self.live_digest.update(live.as_flattened());
    }

    pub fn count(&self, kind: Kind) -> u64 {
        self.counts[kind as usize]
    }

    /// The charter is among them.
    pub fn valid(&self) -> u64 {
        self.counts.iter().sum::<u64>() - self.count(Kind::Pending)
    }
}
