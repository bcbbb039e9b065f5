//! Cuts a span down to what may be asked about.

use crate::meeting::Result;
use crate::meeting::limits::MAX_OPEN_SPANS;
use crate::meeting::reconcile::ExchangeContext;
use crate::store::address::{Span, Tier};
use crate::store::sums::Counts;

/// The parts of `span` that both sides keep, and that are not left out.
///
/// A whole leader joins neighbours if it has nothing between them. So one question covers all the devices of a large team,
/// each of which has spans of its own. A partial leader cannot tell what the follower has there.
pub(super) fn pieces(context: &ExchangeContext, span: &Span) -> Result<Vec<Span>> {
    let (apart, view) = (context.progress.outside_full(span), context.view()?);
    // A few are all asked about at once anyway.
    if view.keep().is_some() || context.progress.unkept_spans() <= MAX_OPEN_SPANS.into() {
        return Ok(apart);
    }
    let mut joined = Vec::<Span>::new();
    for piece in apart {
        if let Some(last) = joined.last_mut()
            && let between = (last.end.clone()..piece.start.clone())
            && Tier::of(&last.start) == Tier::of(&piece.start)
            && !context.progress.overlaps_left_out(&between)
            && view.sum(&between, &Counts::default())?.count == 0
        {
            last.end = piece.end;
        } else {
            joined.push(piece);
        }
    }
    Ok(joined)
}
