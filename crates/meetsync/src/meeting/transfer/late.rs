//! Sends the facts that become accepted while a meeting is under way. They were in none of its sums, so they go out of
//! turn.
//!
//! A device has no marker for a revoked key until it holds a live enrollment of that key. So the markers can agree, the
//! enrollment can arrive afterwards, and the peer would be left trusting the key. The same could happen if a new
//! revocation took markers out of the sums before they had crossed. So either the revocation is sent ahead of anything
//! else that this device says, or the peer is told not to rely on that subtree.
//!
//! Such a subtree is **taken up** again once the leader has no span open. All later sums have the facts that were held
//! back, like those of a new meeting.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Inbox, ItemRef, prefix};
use crate::fact::{Fact, Key};
use crate::meeting::codec::ShortId;
use crate::meeting::keeps::Keeps;
use crate::meeting::limits::MAX_DISTURBED_SWEEPS;
use crate::meeting::{Result, Side};
use crate::store::{Position, Record, Subtree, SubtreeSet, View, busiest_subtree};

pub struct LateFacts {
    /// What came before the log ended here has been dealt with.
    seen_up_to: Position,
    /// Revoked keys of which the peer has sent enrollments. Each of those enrollments earns the peer one revocation in
    /// reply.
    asked: BTreeSet<Key>,
    /// Pending facts that the peer's facts have made valid.
    released: Vec<Fact>,
    /// The chains of the other facts that have been sent out of turn, outside the subtrees that are left out.
    sent: Vec<Subtree>,
    left_out: SubtreeSet,
    times_taken_up: usize,
    /// The store at link-up, or when subtrees were taken up. It is kept until the revocations of the keys that lacked
    /// markers then have been sent.
    at_first: Option<View>,
}

/// The late facts that must be sent ahead of anything else.
pub struct DueFacts {
    pub items: Vec<ItemRef>,
    /// The meeting is not complete until they are acknowledged.
    pub is_owed: bool,
    /// Where the enrollments among them lie that had been pending.
    pub released: Vec<Range<Position>>,
    /// The first bytes of revoked admins and devices that no agreement depends on. Their markers are to be queued, so
    /// that in a long meeting the peer need not wait for the next.
    pub news: Vec<ShortId>,
    /// All the subtrees that had too many late facts, if that list has changed.
    pub left_out: Option<SubtreeSet>,
}

impl LateFacts {
    pub fn new(view: View) -> Self {
        let (asked, released, sent, left_out) = Default::default();
        Self {
            seen_up_to: view.end(),
            asked,
            released,
            sent,
            left_out,
            times_taken_up: 0,
            at_first: Some(view),
        }
    }

    pub fn note(&mut self, view: &View, enrolled: Vec<Key>, released: Vec<Fact>) -> Result<()> {
        for key in enrolled {
            self.asked.extend(view.is_revoked(&key)?.then_some(key));
        }
        self.released.extend(released);
        Ok(())
    }

    pub fn may_take_up(&self) -> bool {
        self.times_taken_up < MAX_DISTURBED_SWEEPS
    }

    /// From now on, late facts are due in every subtree again.
    pub fn take_up(&mut self, view: View) {
        (self.left_out, self.at_first) = (SubtreeSet::default(), Some(view));
        self.times_taken_up += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.asked.is_empty() && self.released.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        let chains = self.sent.iter().map(|chain| 2 * size_of::<Subtree>() + size_of_val(&chain[..]));
        // A fact is held both as bytes and decoded.
        let facts = self.released.iter().map(|fact| 3 * fact.bytes().len());
        2 * size_of::<Key>() * self.asked.len() + chains.chain(facts).sum::<usize>()
    }

    /// The inbox tells what the peer has already.
    pub fn take_due(
        &mut self,
        view: &View,
        side: Side,
        Inbox { known_revoked, shown, .. }: &Inbox,
        keeps: &Keeps,
    ) -> Result<DueFacts> {
        let left_out_before = self.left_out.clone();
        let (mut items, asked) = (Vec::new(), std::mem::take(&mut self.asked));
        for key in &asked {
            items.extend(view.revoking(key)?.map(|record| ItemRef::Mark(record.at)));
        }
        let (mut released, mut news) = (Vec::new(), Vec::new());
        for fact in std::mem::take(&mut self.released) {
            if let Some(record) = view.get(&fact.id())?
                && let Some(item) = self.item_for(view, &record)?
            {
                items.push(item);
                released.extend(fact.as_enrollment().map(|_| record.at..record.end()));
            }
        }
        // The sums lack these keys' markers, and could agree with those of a peer that trusts them.
        for key in self.at_first.take().iter().flat_map(View::unmarked_keys) {
            let key = key?;
            if let Some(first) = view.first_enrollment(&key)?
                && view.is_enrolled(&key)?
                && self.may_send(view, &first.chain)
            {
                items.extend(view.revoking(&key)?.map(|record| ItemRef::Mark(record.at)));
            }
        }
        // The follower need not deliver any of what follows. The leader may hang up before it arrives, and has then
        // agreed on nothing that it affects.
        let is_owed = !items.is_empty() || side == Side::Listener;

        let since = std::mem::replace(&mut self.seen_up_to, view.end());
        let is_news = |record: &Record| {
            record.fact.subject().is_some_and(|key| !asked.contains(&key) && !known_revoked.contains(&key))
        };
        if since < view.end() {
            for enrollment in view.late_enrollments(since)? {
                let enrollment = enrollment?;
                // The peer drops an answer if its own enrollment of that key has just been cut off, and then needs this one.
                let is_from_elsewhere =
                    |key: Key| !known_revoked.contains(&key) && !shown.parts.contains(&enrollment.at);
                if is_news(&enrollment) || enrollment.fact.subject().is_some_and(is_from_elsewhere) {
                    items.extend(self.item_for(view, &enrollment)?);
                }
            }
            let leaders = (side == Side::Listener).then_some(keeps);
            for record in view.latest_member_revocations()? {
                let record = record?;
                if record.at < since {
                    break;
                }
                if is_news(&record) && self.cuts_off_what_counts(view, &record, leaders)? {
                    items.push(ItemRef::Mark(record.at));
                } else if let Some(key) = record.fact.revoked_key().filter(|_| is_news(&record))
                    && view.is_enrolled(&key)?
                {
                    news.push(prefix(&key.0));
                }
            }
        }
        let is_owed = is_owed && !items.is_empty();
        let left_out = (*self.left_out != *left_out_before).then(|| self.left_out.clone());
        Ok(DueFacts { items, is_owed, released, news, left_out })
    }

    /// What to send for a record, if anything.
    fn item_for(&mut self, view: &View, record: &Record) -> Result<Option<ItemRef>> {
        let chain = view.chain_of(&record.fact)?;
        let main_item = match record.fact.revoked_key() {
            _ if view.first_revoked(&chain)?.is_none() => ItemRef::Fact(record.at),
            // A notice that is cut off still revokes.
            Some(key) if view.is_enrolled(&key)? => ItemRef::Mark(record.at),
            _ => return Ok(None),
        };
        Ok(self.may_send(view, &chain).then_some(main_item))
    }

    /// Whether a revocation has taken items out of the sums, or spans out of the `leaders` questions, in a subtree that
    /// is not left out.
    fn cuts_off_what_counts(
        &mut self,
        view: &View,
        revoking: &Record,
        leaders: Option<&Keeps>,
    ) -> Result<bool> {
        let Some(key) = revoking.fact.subject() else { return Ok(false) };
        for (seen, slot) in view.enrollments(&key)?.enumerate() {
            let slot = slot?;
            if seen == view.caps().late_sponsors {
                return Ok(view.is_enrolled(&key)?);
            }
            if view.first_revoked(&slot.chain)?.is_none()
                && (leaders.is_some_and(|keeps| keeps.has_spans_for(&slot.enrollment().scope))
                    || view.has_ever_had_items(&slot.subtree())?)
                && self.may_send(view, &slot.chain)
            {
                return Ok(true);
            }
        }
        Ok(view.roots().contains(&key))
    }

    /// Whether one more late fact of `chain` may be sent. When they are too many, the subtree with the most
    /// is left out.
    fn may_send(&mut self, view: &View, chain: &Subtree) -> bool {
        if !self.left_out.holds(chain) {
            self.sent.push(chain.clone());
        }
        if self.sent.len() > view.caps().late_facts {
            self.left_out.insert(&busiest_subtree(&self.sent), view.caps().left_out);
            self.sent.retain(|sent| !self.left_out.holds(sent));
        }
        !self.left_out.holds(chain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::meeting::fixture::Fixture;

    #[test]
    fn its_room_holds_each_key_chain_and_fact() {
        let fixture = Fixture::new();
        let mut late = LateFacts::new(fixture.host().view().unwrap());
        assert!(late.is_empty());
        late.asked.extend((0..10).map(|byte| Key([byte; 32])));
        assert_eq!((late.memory_bytes(), late.is_empty()), (10 * 64, false));
        late.asked.clear();
        late.released = vec![fixture.charter.clone(); 10];
        assert_eq!((late.memory_bytes(), late.is_empty()), (10 * 3 * fixture.charter.bytes().len(), false));
        late.released.clear();
        late.sent = vec![[Key([1; 32]); 3].into_iter().collect(); 10];
        assert_eq!(late.memory_bytes(), 10 * (2 * size_of::<Subtree>() + 3 * 32));
    }
}
