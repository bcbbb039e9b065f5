//! Finding the difference, and proving that none is left.
//!
//! The listener leads, and there is one step. It asks about a span. If little differs there, the follower answers
//! with a sketch; the leader decodes it, the missing facts cross, and the digests show that the span is agreed.
//! Otherwise the follower divides the span by child, the leader takes the parts that differ little together, and
//! all go back into the fair queue. The usual meeting is this step once for each tier.

mod difference;
mod follower;
mod leader;
mod open;
mod own_teams;
mod task;

pub use difference::Difference;
pub use follower::Follower;
pub use leader::Leader;

use itertools::Itertools;

use super::Side;
use super::limits::{MAX_PARTS, USUAL_PARTS};
use crate::store::address::{Address, Span, Tier};
use crate::store::sums::Digest;
use crate::store::{Result, View};

/// The fingerprint of all items that `side` sends. The two differ, so neither can be answered by repeating it.
fn fingerprint_of_all(digest: &Digest, salt: &[u8; 32], side: Side) -> [u8; 16] {
    digest.fingerprint(blake3::keyed_hash(salt, &[side as u8]).as_bytes())
}

/// Where this side's items divide a span.
fn cuts(view: &View, span: &Span) -> Result<Vec<Address>> {
    view.cuts(span, if Tier::of(&span.start) == Tier::RevokedMembers { MAX_PARTS } else { USUAL_PARTS })
}

fn parts(span: &Span, cuts: &[Address]) -> Vec<Span> {
    let bounds = [&span.start].into_iter().chain(cuts).chain([&span.end]);
    bounds.tuple_windows().map(|(start, end)| start.clone()..end.clone()).collect()
}
