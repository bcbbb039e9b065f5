//! Lets the leader search the marks of a full follower of an earlier release, which gives no account of them.
//!
//! That follower does not know the search, but it answers the reconciler's questions about any span, and sends what is
//! wanted. So once the reconciler has finished, the search goes on in those words. It agrees on nothing.

use super::codec::{Bound, List, ShortId, WireSpan};
use super::estimator::Estimator;
use super::limits::{MAX_LISTED, MAX_NAMED_SUBTREES, MAX_OPEN_SPANS, MAX_PARTS};
use super::mark_search::{self, MarkSearch};
use super::message::{Ask, Contents, Items, Message, SpanId, Step};
use super::{Failure, Result};
use crate::store::address::{self, Span};
use crate::store::sums::{Counts, Digest};
use crate::store::{Subtree, SubtreeSet, View};

/// A leader that has finished no longer uses this number.
const ID: SpanId = MAX_OPEN_SPANS - 1;

#[derive(Default)]
pub struct EarlierMarks {
    searched: Vec<Subtree>,
    turn: Turn,
}

#[derive(Default, PartialEq)]
enum Turn {
    #[default]
    Own,
    /// The answer may be a fingerprint alone.
    Compared,
    /// The answer is a list, or parts.
    Divided,
    /// Another question would cancel the facts that are wanted.
    Wanted,
}

impl EarlierMarks {
    pub fn add(&mut self, search: &mut MarkSearch, left_out: &[Subtree], full_here: &SubtreeSet) {
        for subtree in left_out.iter().filter(|subtree| !full_here.holds(subtree)) {
            if self.searched.iter().any(|searched| searched.holds(subtree)) {
                continue;
            }
            if self.searched.len() < 2 * MAX_NAMED_SUBTREES {
                self.searched.push(subtree.clone());
                search.add(subtree);
            } else {
                search.has_skipped = true;
            }
        }
    }

    pub fn next(
        &mut self,
        search: &mut MarkSearch,
        view: &View,
        full_here: &SubtreeSet,
    ) -> Result<Option<Message>> {
        if self.turn != Turn::Own || search.next(full_here).is_none() {
            return Ok(None);
        }
        let span = search.asked().ok_or(Failure::OUT_OF_TURN)?;
        Ok(Some(self.ask(span, &view.sum(span, &Counts::default())?)))
    }

    fn ask(&mut self, span: &Span, mine: &Counts) -> Message {
        let divide = mine.count == 0;
        self.turn = if divide { Turn::Divided } else { Turn::Compared };
        let estimator = Estimator::of(mine, Estimator::ROUGH);
        Message::Ask(Ask { id: ID, span: WireSpan::of(span), estimator, most: MAX_LISTED as u16, divide })
    }

    pub fn is_for_it(&self, message: &Message) -> bool {
        use Message::{Cells, Parts, Served};
        !self.searched.is_empty()
            && matches!(
                message,
                Message::Contents(Contents { id: ID, .. }) | Parts { id: ID, .. } | Cells(ID, _) | Served(ID)
            )
    }

    /// Returns the reply, and the marks that were listed.
    pub fn hear(
        &mut self,
        search: &mut MarkSearch,
        view: &View,
        salt: &[u8; 32],
        message: Message,
    ) -> Result<(Option<Message>, Vec<ShortId>)> {
        match message {
            Message::Contents(Contents { items: Items::Listed(List(marks)), .. }) => {
                let lacked = search.hear_list(view, mark_search::few(&marks)?)?;
                self.turn = if lacked.is_empty() { Turn::Own } else { Turn::Wanted };
                let want = Message::Want { id: ID, step: Step::Rest, items: List(lacked) };
                return Ok(((self.turn == Turn::Wanted).then_some(want), marks));
            }
            Message::Contents(Contents { fingerprint, .. }) => {
                let span = search.asked().ok_or(Failure::OUT_OF_TURN)?;
                let differs = view.sum(span, &Digest::default())?.fingerprint(salt) != fingerprint;
                if differs && self.turn == Turn::Compared {
                    return Ok((Some(self.ask(span, &Counts::default())), Vec::new()));
                }
                search.has_skipped |= differs;
                search.go_on_with(Vec::new());
                self.turn = Turn::Own;
            }
            Message::Parts { cuts, parts, .. } => {
                let span = search.asked().ok_or(Failure::OUT_OF_TURN)?;
                let mut parts = with_marks(span, &cuts.0, &parts.0)?;
                search.has_skipped |= parts.pop_if(|part| part == span).is_some();
                search.go_on_with(parts);
                self.turn = Turn::Own;
            }
            Message::Served(_) if self.turn == Turn::Wanted => self.turn = Turn::Own,
            _ => {}
        }
        Ok((None, Vec::new()))
    }
}

/// The parts in which the follower has marks. Each costs a round trip, so those that it would list together are joined.
fn with_marks(span: &Span, cuts: &[Bound], sizes: &[Estimator]) -> Result<Vec<Span>> {
    const UNFIT: Failure = Failure::Protocol("its parts do not make up the span");
    if sizes.len() != cuts.len() + 1 || cuts.len() > 2 * MAX_PARTS {
        return Err(UNFIT);
    }
    let (mut parts, mut start) = (Vec::<(Span, u64)>::new(), span.start.clone());
    for (index, count) in sizes.iter().map(Estimator::count).enumerate() {
        let end = match cuts.get(index) {
            Some(cut) => Some(cut.resolve(&start)?).filter(|end| *end < span.end).ok_or(UNFIT)?,
            None => span.end.clone(),
        };
        let may_join = |last: &Span| {
            let joined = last.start.clone()..end.clone();
            address::is_own(&joined) && joined != *span
        };
        match parts.last_mut() {
            _ if count == 0 => {}
            Some((last, sum)) if *sum + count <= MAX_LISTED && may_join(last) => {
                (last.end, *sum) = (end.clone(), *sum + count)
            }
            _ => parts.push((start..end.clone(), count)),
        }
        start = end;
    }
    Ok(parts.into_iter().map(|(part, _)| part).collect())
}
