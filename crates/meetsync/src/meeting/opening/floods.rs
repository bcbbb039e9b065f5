//! Compares the markers outside the **floods**: the crowds of keys that came together with their revocations.
//! `journal/decisions/solving-the-short-sketch.md` has the reasons.
//!
//! A short sketch leaves out its sender's floods, and does not name them. The receiver solves for what differs among its
//! latest markers, with each of its own floods as one more unknown. So it need not know whether the peer has left one out,
//! has never seen it, or has counted the same. The result only decides what is pushed.

use itertools::Itertools;

use super::comparing::Summary;
use super::crowds;
use super::eager::Announced;
use super::rewind::Step;
use super::solving::Solver;
use crate::fact::Key;
use crate::meeting::codec::{ShortId, in_only_one};
use crate::meeting::limits::{MAX_GUESSED_REVOCATIONS, PUSHED_BY_TALLY, SOLVED_REVOCATIONS};
use crate::meeting::reconcile::Difference;
use crate::store::address::Tier;
use crate::store::sums::{Counts, Sketch, Sum};
use crate::store::{KeyFilter, Position, Result, Subtree, Tally, View};

pub(super) struct Outside {
    pub difference: Difference,
    /// This side's floods that the peer's sketch does not have.
    pub floods: Vec<Subtree>,
    /// The difference accounts for the two counts, so the floods are probably the same.
    pub adds_up: bool,
    /// The keys whose revocations the peer lacks, and was not announced.
    pub lacked: Vec<Key>,
}

/// What the peer's sketch has shown. It holds while the log ends at the same place.
pub(super) struct Solved {
    log_end: Position,
    pub outside: Option<Outside>,
}

impl Announced {
    /// Leaves `solved` empty unless either side is beside a flood.
    pub(super) fn solve(&mut self, view: &View, theirs: &Summary) -> Result<()> {
        let is_flooded = self.tally.zip(theirs.tally).is_some_and(|(a, b)| a.is_flooded || b.is_flooded);
        if is_flooded && self.solved.as_ref().is_none_or(|solved| solved.log_end != view.end()) {
            self.solved = Some(Solved { log_end: view.end(), outside: Outside::of(view, self, theirs)? });
        }
        Ok(())
    }

    pub(super) fn outside(&self) -> Option<&Outside> {
        self.solved.as_ref()?.outside.as_ref()
    }
}

impl Outside {
    fn of(view: &View, mine: &Announced, theirs: &Summary) -> Result<Option<Self>> {
        let span = Tier::RevokedMembers.span();
        let mut floods = view.floods()?;
        let likely = lacked_by_tally(view, mine, theirs)?;
        let mut guess: Vec<ShortId> =
            likely.iter().map(|key| mark_of(view, *key)).flatten_ok().try_collect()?;
        let mut sum = view.sum(&span, &Sketch::empty(theirs.sketch.cells()))?;
        sum.subtract(&theirs.sketch);
        sum.toggle_all(guess.iter().copied().map(u64::from_be_bytes));

        let (mut solver, mut marks) = (Solver::new(&sum), Vec::new());
        for flood in &floods {
            solver.add(&crowds::sketch_of(view, std::slice::from_ref(flood))?);
        }
        // The peer's announced revocations may not be stored yet, and its tally may have misled.
        let first = mine.heard_keys.iter().chain(likely.iter().take(PUSHED_BY_TALLY)).copied().map(Ok);
        let others = view.latest_outside_floods(mine.log_end).filter_ok(|key| !likely.contains(key));
        let mut keys = first.chain(others.take(SOLVED_REVOCATIONS));
        let count = view.sum(&span, &Counts::default())?.count as usize;
        // After an admin's fall, all the other keys may be cut off.
        while solver.wants_more()
            && marks.len() < count + mine.heard_keys.len()
            && let Some(key) = keys.next()
        {
            if let Some(mark) = mark_of(view, key?)? {
                solver.add_id(u64::from_be_bytes(mark));
                marks.push(mark);
            }
        }
        // Without a solution, the cells may still decode by themselves.
        if let Some(terms) = solver.solution() {
            let (of_floods, of_marks) = terms.split_at(terms.partition_point(|term| *term < floods.len()));
            guess =
                in_only_one(&guess, &of_marks.iter().map(|term| marks[term - floods.len()]).collect_vec());
            floods = of_floods.iter().map(|term| floods[*term].clone()).collect();
        }
        let mut sketch = theirs.sketch.clone();
        sketch.add(&crowds::sketch_of(view, &floods)?);
        let Some(difference) = Difference::from_sketch(view, &span, &sketch, &guess)? else {
            return Ok(None);
        };
        let only_theirs = difference.missing.len() + difference.cut_off.len();
        let adds_up = count + only_theirs == theirs.count as usize + difference.mine.len();
        let keys = difference.mine.iter().map(|mark| Ok(view.read(mark.at)?.fact.subject())).flatten_ok();
        let lacked =
            keys.filter_ok(|key| !mine.keys[..mine.announced_keys].contains(key)).collect::<Result<_>>()?;
        Ok(Some(Self { difference, floods, adds_up, lacked }))
    }

    /// Whether neither side needs a second sketch or names.
    pub fn is_enough(&self) -> bool {
        // The peer has revocations to send too, and knows too few of this side's to solve for them.
        let is_peer_stuck = !self.difference.missing.is_empty() && self.lacked.len() > 1;
        // Where the floods differ, the peer may trust some of their keys.
        !is_peer_stuck && self.adds_up
    }
}

/// A burst may have more markers than can be solved for. But it is mostly new, so the peer's tally shows most of them.
fn lacked_by_tally(view: &View, mine: &Announced, theirs: &Summary) -> Result<Vec<Key>> {
    let Some(tally) = theirs.tally else { return Ok(Vec::new()) };
    let surplus = match theirs.filter {
        KeyFilter::EMPTY => view.revoked_beyond(Tally { crowded: u8::MAX, ..tally }, mine.log_end).len(),
        _ => usize::MAX,
    };
    let keys = view.tallied_keys(tally.since, mine.log_end).filter_ok(|key| !theirs.filter.may_have(key));
    keys.take(surplus.min(MAX_GUESSED_REVOCATIONS as usize)).collect()
}

fn mark_of(view: &View, key: Key) -> Result<Option<ShortId>> {
    Ok(Step::of(view, key, 0)?.mark)
}
