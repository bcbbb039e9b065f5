//! The state of one span, from the leader's question until it is agreed or has failed.
//!
//! A span is agreed when the leader's digest, minus the items that it sent, plus those that it received,
//! equals the digest that the follower had when it answered. So facts that arrive from other meetings
//! meanwhile do no harm.

use itertools::Itertools;

use super::concurrent_changes::ConcurrentChanges;
use super::difference::{self, Difference};
use super::groups::Groups;
use super::task::Task;
use super::{Action, ExchangeContext};
use crate::fair_queue::Schedulable;
use crate::meeting::codec::{List, ShortId, in_only_one, short};
use crate::meeting::limits::{BYTES_PER_ITEM, MAX_LIST};
use crate::meeting::message::{Contents, Items, Message, SpanId};
use crate::meeting::{Failure, Result};
use crate::store::address::{Span, is_own};
use crate::store::sums::{Counts, Digest, Sketch, Sum};
use crate::store::{Named, Position, View};

pub struct OpenSpan {
    pub task: Task,
    /// How much is still expected to cross for it.
    pub expected_bytes: u64,
    pub state: SpanState,
    pub may_be_deferred: bool,
    /// What the follower will send unless it is told otherwise.
    hints: Vec<ShortId>,
    /// Those of them that are no items here, until the difference is known.
    hinted: Difference,
    /// Until the difference is known.
    pub concurrent_changes: Option<ConcurrentChanges>,
}

pub enum SpanState {
    Asked,
    /// The follower wants to be asked again, once the revocations have left.
    Deferred,
    /// The sketch has had too few cells so far.
    NeedsCells(Contents),
    /// The difference is known, and waits for its turn on the link.
    Found(Difference, DigestCheck),
    Moving(Moving),
    /// It has many kept spans, and the follower has been asked which groups of those are the same.
    Compared(Groups),
}

pub struct DigestCheck {
    /// The leader's digest, so far.
    digest: Digest,
    theirs: [u8; 16],
    peer_vouches: bool,
    /// Whether this side could vouch for the view that its digest is of.
    vouches: bool,
    /// The follower listed its items, so dividing further cannot help.
    was_listed: bool,
}

pub struct Moving {
    check: DigestCheck,
    /// The follower's items that have not been added to the digest yet. `looked_at` is where the log ended
    /// when they were last looked for.
    awaited: Vec<ShortId>,
    looked_at: Option<Position>,
    is_served: bool,
    /// What was asked for seems to be held already, so only the follower can say when it has come.
    must_be_served: bool,
    /// How many items only one side had.
    differing: usize,
    /// Once the whole meeting has moved this many bytes, this span is taking far longer than its items
    /// should.
    overdue_at: u64,
}

/// What follows from the follower's answer.
pub enum AfterAnswer {
    /// The difference is known.
    Move,
    AwaitCells,
    End(End),
}

/// How a span ended.
pub enum End {
    Agreed {
        vouches: bool,
        peer_vouches: bool,
    },
    /// It may succeed if it is asked about again.
    Failed,
    /// Only its parts can succeed, or succeed soon.
    MustDivide,
    /// The follower has no more cells.
    Undecoded,
    GivenUp,
    /// A full disk has left some of the items that differed.
    Declined {
        differing: usize,
    },
}

impl OpenSpan {
    pub fn new(task: Task) -> Self {
        Self {
            expected_bytes: task.expected_bytes(),
            task,
            state: SpanState::Asked,
            may_be_deferred: false,
            hints: Vec::new(),
            hinted: Difference::default(),
            concurrent_changes: None,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let state = match &self.state {
            SpanState::Asked | SpanState::Deferred => 0,
            SpanState::NeedsCells(_) => Sketch::MAX_CELLS * Sketch::CELL_BYTES + self.hinted.memory_bytes(),
            SpanState::Compared(groups) => groups.memory_bytes(),
            SpanState::Found(difference, _) => difference.memory_bytes(),
            SpanState::Moving(moving) => moving.awaited.capacity() * size_of::<ShortId>(),
        };
        state
            + size_of_val(&self.hints[..])
            + self.concurrent_changes.as_ref().map_or(0, ConcurrentChanges::memory_bytes)
    }

    pub fn is_unanswered(&self) -> bool {
        matches!(self.state, SpanState::Asked | SpanState::NeedsCells(_) | SpanState::Compared(_))
    }

    pub fn on_contents(&mut self, context: &ExchangeContext, mut contents: Contents) -> Result<AfterAnswer> {
        let view = context.view()?;
        self.hints = std::mem::take(&mut contents.hints.0);
        let hints = self.hints.iter().copied().unique().collect_vec();
        self.hinted = Difference { mine: Vec::new(), ..Difference::of(&view, &self.task.span, &hints)? };
        self.decode(context, contents)
    }

    /// Tries to decode the difference.
    fn decode(&mut self, context: &ExchangeContext, contents: Contents) -> Result<AfterAnswer> {
        let (view, span) = (context.view()?, &self.task.span);
        let difference = match &contents.items {
            Items::Listed(theirs) => match view.items_cheaply(span, theirs.0.len() + MAX_LIST + 1)? {
                Some(mine) => Difference::from_list(&view, span, mine, &theirs.0, MAX_LIST)?,
                None => return Ok(AfterAnswer::End(End::GivenUp)),
            },
            Items::Sketched(cells) => {
                let theirs = Sketch::from_bytes(cells).ok_or(Failure::Protocol("a sketch is malformed"))?;
                let changes = self
                    .concurrent_changes
                    .as_ref()
                    .map(|concurrent_changes| concurrent_changes.changes(context, &view, span))
                    .transpose()?;
                let own = match changes.filter(|changes| !changes.is_empty()) {
                    Some(changes) => changes,
                    None => {
                        let hinted = self.hinted.missing.len() + self.hinted.cut_off.len();
                        own_guess(&view, span, contents.count.saturating_sub(hinted as u64), &theirs)?
                    }
                };
                match self.hinted.corrected(&view, span, &theirs, &own)? {
                    // A wrong guess doubles the difference, and no more cells will come.
                    None if !own.is_empty() && theirs.cells() == Sketch::MAX_CELLS => {
                        self.hinted.corrected(&view, span, &theirs, &[])?
                    }
                    difference => difference,
                }
            }
        };
        let was_listed = matches!(contents.items, Items::Listed(_));
        match difference {
            Some(mut difference) => {
                let mut digest = view.sum(span, &Digest::default())?;
                difference.mine.iter().for_each(|item| digest.remove(&item.id));
                let (theirs, peer_vouches) = (contents.fingerprint, contents.vouches);
                if let Items::Listed(listed) = contents.items
                    && self.task.must_divide()
                    && difference.len() == 0
                    && digest.fingerprint(&context.parameters.salt) != theirs
                {
                    // Some ids were chosen to share a prefix, so no list can tell them apart. Swap all of
                    // these few items.
                    let Some(mine) = view.items_cheaply(span, MAX_LIST)? else {
                        return Ok(AfterAnswer::End(End::GivenUp));
                    };
                    (difference.mine, difference.colliding) = (mine, listed.0);
                }
                (self.expected_bytes, self.concurrent_changes) =
                    (difference.len() as u64 * BYTES_PER_ITEM, None);
                self.hinted = Difference::default();
                self.state = SpanState::Found(
                    difference,
                    DigestCheck {
                        digest,
                        theirs,
                        peer_vouches,
                        vouches: context.vouches_for(&view),
                        was_listed,
                    },
                );
            }
            // If the sketch is jammed, more cells would only cost a revocation more round trips.
            None if was_listed || self.task.is_urgent() => return Ok(AfterAnswer::End(End::MustDivide)),
            None => {
                self.state = SpanState::NeedsCells(contents);
                return Ok(AfterAnswer::AwaitCells);
            }
        }
        Ok(AfterAnswer::Move)
    }

    pub fn on_cells(&mut self, context: &ExchangeContext, more: &[u8]) -> Result<AfterAnswer> {
        let SpanState::NeedsCells(mut contents) = std::mem::replace(&mut self.state, SpanState::Asked) else {
            return Err(Failure::OUT_OF_TURN);
        };
        match &mut contents.items {
            Items::Sketched(cells) if !more.is_empty() => cells.extend(more),
            _ => return Ok(AfterAnswer::End(End::Undecoded)),
        }
        self.decode(context, contents)
    }

    pub fn on_served(&mut self) {
        if let SpanState::Moving(moving) = &mut self.state {
            (moving.is_served, moving.looked_at) = (true, None);
        }
    }

    /// Allows for `bytes` that have crossed, so that they do not make the span overdue.
    pub fn allow_for(&mut self, bytes: u64) {
        if let SpanState::Moving(moving) = &mut self.state {
            moving.overdue_at += bytes;
        }
    }

    /// Starts to transfer a difference that was found. `ahead` is the bytes that are expected for all open
    /// spans.
    pub fn start(&mut self, id: SpanId, context: &ExchangeContext, ahead: u64) -> Vec<Action> {
        let SpanState::Found(difference, check) = std::mem::replace(&mut self.state, SpanState::Asked) else {
            unreachable!("a span is started only once its difference is found");
        };
        let (step, differing) = (self.task.step, difference.len());
        let Difference { mine, missing, cut_off, colliding } = difference;
        let (must_be_served, wanted) = (!colliding.is_empty(), [&missing[..], &colliding].concat());
        let (is_served, hints) = (wanted.is_empty(), std::mem::take(&mut self.hints));
        let want = (!is_served).then_some(Action::Say(Message::Want {
            id,
            step,
            items: List(in_only_one(&hints, &wanted)),
        }));
        // Many answers depend on a whole tier, so its deadline does not allow for the other spans.
        let ahead = if self.task.level == 0 { self.expected_bytes } else { ahead };
        let overdue_at = context.bytes_of_search() + 2 * ahead + context.outbox.window_bytes();
        let awaited = [missing, cut_off].concat();
        let moving =
            Moving { check, awaited, looked_at: None, is_served, must_be_served, differing, overdue_at };
        self.state = SpanState::Moving(moving);
        want.into_iter().chain([Action::Send { id, step, items: mine }]).collect()
    }

    /// How the span has ended, if it has.
    pub fn conclude(&mut self, id: SpanId, view: &View, context: &ExchangeContext) -> Result<Option<End>> {
        let SpanState::Moving(moving) = &mut self.state else { return Ok(None) };
        if moving.looked_at.replace(view.end()) != Some(view.end()) {
            moving.add_arrivals(view, &self.task.span)?;
        }
        let DigestCheck { digest, theirs, peer_vouches, vouches, was_listed } = &moving.check;
        let is_last_resort = *was_listed && self.task.must_divide();
        let has_all = moving.awaited.is_empty();
        let has_come = moving.is_served || (has_all && !moving.must_be_served);
        let Some(sent_all) = context.outbox.delivered(id).filter(|_| has_come) else {
            // One key's huge facts must not keep those of others from being agreed.
            let overdue_at = moving.overdue_at + context.bytes_in_runs();
            let is_overdue =
                context.bytes_of_search() > overdue_at && !is_last_resort && !is_own(&self.task.span);
            return Ok(is_overdue.then_some(End::MustDivide));
        };
        Ok(Some(if has_all && sent_all && digest.fingerprint(&context.parameters.salt) == *theirs {
            End::Agreed { vouches: *vouches, peer_vouches: *peer_vouches }
        } else if context.progress.is_disk_full {
            End::Declined { differing: moving.differing }
        } else if is_last_resort {
            End::GivenUp
        } else if moving.differing > 0 {
            End::Failed
        } else {
            End::MustDivide
        }))
    }
}

impl Moving {
    /// Adds the awaited items that have come to the digest, up to one that has not.
    fn add_arrivals(&mut self, view: &View, span: &Span) -> Result<()> {
        let mut has_scanned = false;
        while let Some(short) = self.awaited.last() {
            let mut arrived = difference::held(view, span, short)?;
            if arrived.is_empty() {
                break;
            }
            self.awaited.pop();
            if !std::mem::replace(&mut has_scanned, true) {
                let Named { items, others, .. } = view.newest_named(span, &self.awaited)?;
                self.awaited = others;
                arrived.extend(items);
            }
            arrived.iter().for_each(|item| self.check.digest.insert(&item.id));
        }
        Ok(())
    }
}

/// A guess that the follower lacks this side's latest facts, made if this side has more extra items than the
/// sketch could hold. `theirs` counts the follower's items, but for its hints.
fn own_guess(view: &View, span: &Span, theirs: u64, sketch: &Sketch) -> Result<Vec<ShortId>> {
    let surplus = view.sum(span, &Counts::default())?.count.saturating_sub(theirs) as usize;
    // The longest sketch may be too short for the follower's own items beside a smaller surplus.
    let least = if sketch.cells() == Sketch::MAX_CELLS { 1 } else { sketch.cells() };
    if sketch.cells() == 0 || !(least..=MAX_LIST).contains(&surplus) {
        return Ok(Vec::new());
    }
    Ok(view.latest_facts(span, surplus)?.iter().map(short).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::FactId;
    use crate::meeting::fixture::Fixture;
    use crate::meeting::message::Step;
    use crate::meeting::reconcile::lookahead::Lookahead;
    use crate::store::Item;
    use crate::store::address::Tier;

    fn found(difference: Difference) -> OpenSpan {
        let (digest, theirs) = Default::default();
        let check = DigestCheck { digest, theirs, peer_vouches: true, vouches: true, was_listed: false };
        OpenSpan {
            state: SpanState::Found(difference, check),
            ..OpenSpan::new(Task::new(Tier::Rest.span(), Step::Rest))
        }
    }

    #[test]
    fn its_room_holds_the_hints_and_what_each_state_keeps() {
        let shorts = |count| vec![ShortId::default(); count];
        let mine = vec![Item { address: vec![0; 100], at: 0, id: FactId([0; 32]) }; 10];
        let mut open =
            found(Difference { mine, missing: shorts(20), cut_off: shorts(30), colliding: shorts(40) });
        open.hints = shorts(50);
        assert_eq!(open.memory_bytes(), 10 * (size_of::<Item>() + 100) + 8 * (20 + 30 + 40 + 50));

        Fixture::new().with_context(|context| open.start(0, context, 0));
        assert_eq!(open.memory_bytes(), 8 * (20 + 30));

        let contents = Contents::new(0, 0, [0; 16], true, Items::Sketched(Default::default()));
        (open.state, open.hinted.missing) = (SpanState::NeedsCells(contents), shorts(50));
        assert_eq!(open.memory_bytes(), Sketch::empty(Sketch::MAX_CELLS).to_bytes().len() + 8 * 50);
    }

    #[test]
    fn a_span_is_divided_once_twice_what_was_expected_and_a_window_have_crossed() {
        // A whole tier counts only its own bytes, and a part those of all open spans.
        for (level, expected) in [(0, 5000), (1, 30_000)] {
            let mut fixture = Fixture::new();
            let mut open = found(Difference { missing: vec![[9; 8]], ..Difference::default() });
            (open.task.level, open.expected_bytes, fixture.inbox.packed_bytes) = (level, 5000, 700);
            fixture.with_context(|context| open.start(0, context, 30_000));
            fixture.inbox.packed_bytes += 2 * expected + fixture.outbox.window_bytes();
            for is_overdue in [false, true] {
                let end = fixture.with_context(|context| open.conclude(0, &context.view().unwrap(), context));
                assert_eq!(matches!(end, Ok(Some(End::MustDivide))), is_overdue);
                fixture.inbox.packed_bytes += 1;
            }
        }
    }

    #[test]
    fn what_crosses_is_taken_off_the_moving_spans_in_turn() {
        let (mut fixture, mut spans) = (Fixture::new(), std::collections::BTreeMap::new());
        for id in 0..4 {
            let mut open = OpenSpan { expected_bytes: 1000, ..found(Difference::default()) };
            if id > 0 {
                fixture.with_context(|context| open.start(id, context, 0));
            }
            spans.insert(id, open);
        }
        fixture.inbox.packed_bytes = 1300;
        fixture.with_context(|context| Lookahead::default().account(context, &mut spans));
        assert_eq!(spans.values().map(|open| open.expected_bytes).collect_vec(), [1000, 0, 700, 1000]);
    }

    #[test]
    fn a_span_that_fails_is_tried_again_whole_only_if_facts_were_to_move() {
        for (colliding, is_tried_again) in [(vec![], false), (vec![[9; 8]], true)] {
            let (mut fixture, mut open) =
                (Fixture::new(), found(Difference { colliding, ..Difference::default() }));
            fixture.with_context(|context| open.start(0, context, 0));
            fixture.outbox.push(Some(0), Step::Rest, Vec::new());
            open.on_served();
            let end = fixture.with_context(|context| open.conclude(0, &context.view().unwrap(), context));
            assert_eq!(matches!(end.unwrap().unwrap(), End::Failed), is_tried_again);
        }
    }
}
