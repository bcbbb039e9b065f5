//! What this device has agreed on, with whom and when. It is kept in memory only: a disk cannot prove that it is
//! not an old copy.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use crate::meeting::Agreement;
use crate::store::address::{self, Span, Tier};
use crate::store::{Generation, Subtree};

/// A device that meets four peers an hour keeps most of a day's.
const MAX_KEPT: usize = 64;
/// Of a more ragged agreement, only the first and most important spans are kept.
const MAX_SPANS: usize = 128;
/// Their addresses. A thief's can be four times as long as honest ones, and would stay in memory for a day.
const MAX_SPAN_BYTES: usize = 32 << 10;

/// Clones are cheap, and never change.
#[derive(Clone, Default)]
pub(super) struct Agreements {
    /// When anything was last agreed, whatever has become of that witness since.
    pub last: Option<(Generation, Duration)>,
    /// Newest first. Each meeting has its own, so that an older one stands if a later witness is revoked.
    pub kept: Arc<Vec<Arc<Agreement>>>,
}

impl Agreements {
    /// Adds what a meeting has agreed on so far, in place of what it had before.
    pub fn record(&mut self, mut agreement: Agreement) {
        let mut bytes = 0;
        let fits = |span: &Span| {
            bytes += span.start.len() + span.end.len();
            bytes <= MAX_SPAN_BYTES
        };
        agreement.spans = agreement.spans.into_iter().take(MAX_SPANS).take_while(fits).collect();
        self.last = self.last.max(Some((agreement.generation, agreement.as_of)));
        let is_superseded = |old: &Agreement| {
            let is_covered = || old.spans.iter().all(|span| agreement.spans.gaps(span).next().is_none());
            old.generation < agreement.generation
                || (old.witness == agreement.witness && old.as_of <= agreement.as_of && is_covered())
        };
        let kept = Arc::make_mut(&mut self.kept);
        kept.retain(|old| !is_superseded(old));
        let place = kept.partition_point(|old| old.as_of > agreement.as_of);
        kept.insert(place, Arc::new(agreement));
        if kept.len() > MAX_KEPT {
            kept.remove(least_needed(kept));
        }
    }

    /// This device has declined facts of `subtree`, so it knows that it lacks some there.
    pub fn withdraw(&mut self, subtree: &Subtree) {
        for agreement in Arc::make_mut(&mut self.kept) {
            let spans = &mut Arc::make_mut(agreement).spans;
            Tier::ALL.iter().for_each(|tier| spans.remove(tier.subtree(subtree)));
        }
    }
}

impl Agreement {
    pub(super) fn is_complete(&self) -> bool {
        self.spans.gaps(&address::everything()).next().is_none()
    }
}

/// The oldest agreement of the branch that has the most, so that a thief's many keys push out only each other.
/// One that is complete goes only if that branch has no other kind.
fn least_needed(kept: &[Arc<Agreement>]) -> usize {
    let mut branch = (0..kept.len()).collect_vec();
    for depth in 0.. {
        let by_key = branch.iter().copied().into_group_map_by(|index| kept[*index].witness.get(depth));
        let largest = by_key.into_iter().max_by_key(|(_, indices)| (indices.len(), indices.last().copied()));
        match largest {
            Some((Some(_), indices)) if indices.len() > 1 => branch = indices,
            Some((None, indices)) if indices.len() > 1 => {
                branch = indices;
                break;
            }
            _ => break,
        }
    }
    branch.into_iter().max_by_key(|index| (!kept[*index].is_complete(), *index)).unwrap_or(0)
}
