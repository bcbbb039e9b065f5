//! Tells the peer the subtrees for which this device cannot be a witness, because its disk has declined a
//! revocation there, or has yet to put in force facts that it has acknowledged.

use std::sync::Arc;

use super::codec::List;
use super::message::{Message, Omission};
use super::{Host, Result};
use crate::ingest::Declined;
use crate::store::{Position, Subtree, SubtreeSet};

pub struct Unvouched {
    told: SubtreeSet,
    as_of: Option<(Arc<Declined>, Position)>,
    began_during_release: bool,
}

impl Unvouched {
    /// To be called before the meeting takes any sums.
    pub fn new(host: &Host) -> Self {
        Self { told: SubtreeSet::default(), as_of: None, began_during_release: host.ledger.is_releasing() }
    }

    /// The message for the peer, if there is anything new. Any meeting may have brought another enrollment of
    /// a key whose revocation was declined.
    pub fn update(&mut self, host: &Host) -> Result<Option<Message>> {
        // What is overdue may lie anywhere. Waiting for it could cost the revocations their meeting.
        if std::mem::take(&mut self.began_during_release) {
            self.told.insert(&Subtree::default(), 1);
            return Ok(Some(Message::LeftOut(Omission::Unvouched, List(self.told.to_vec()))));
        }
        let (declined, view) = (host.ledger.declined(), host.view()?);
        let is_told =
            |(then, end): &(Arc<Declined>, Position)| Arc::ptr_eq(then, &declined) && *end == view.end();
        if declined.is_empty() || self.as_of.as_ref().is_some_and(is_told) {
            return Ok(None);
        }
        let unvouched = host.ledger.unvouched_subtrees(&view)?;
        self.as_of = Some((declined, view.end()));
        if unvouched.iter().all(|subtree| self.told.holds(subtree)) {
            return Ok(None);
        }
        self.told = unvouched;
        Ok(Some(Message::LeftOut(Omission::Unvouched, List(self.told.to_vec()))))
    }
}
