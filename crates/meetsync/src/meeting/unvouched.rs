//! Tells the peer the subtrees for which this device cannot be a witness, because its disk has declined a
//! revocation there.

use std::sync::Arc;

use super::codec::List;
use super::message::{Message, Omission};
use super::{Host, Result};
use crate::ingest::Declined;
use crate::store::{Position, SubtreeSet};

#[derive(Default)]
pub struct Unvouched {
    told: SubtreeSet,
    as_of: Option<(Arc<Declined>, Position)>,
}

impl Unvouched {
    /// The message for the peer, if there is anything new. Any meeting may have brought another enrollment of
    /// a key whose revocation was declined.
    pub fn update(&mut self, host: &Host) -> Result<Option<Message>> {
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
