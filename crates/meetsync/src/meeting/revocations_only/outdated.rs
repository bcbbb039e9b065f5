//! A trusted peer whose program is too old for a full meeting only swaps revocations.
//!
//! That peer expects an exchange, in which it takes `Latest`. A refusal then makes it hand over its own revocations, as
//! in [`final_revocations`](super::final_revocations). It cannot be asked which it lacks, so most of those that it is
//! sent are drawn anew in each meeting, and repeated meetings bring it all.

use itertools::Itertools;

use crate::fact::Fact;
use crate::ingest::{draw_markers, salted_lot};
use crate::meeting::limits::MAX_FINAL_REVOCATIONS;
use crate::meeting::message::Message;
use crate::meeting::opening::{admission, eager};
use crate::meeting::transfer::prefix;
use crate::meeting::{Host, Result};
use crate::store::address::Tier;

/// This many of the most needed revocations go in every meeting.
const ALWAYS_SENT: usize = 64;

/// All that this side says unasked.
pub fn messages(host: &Host, salt: &[u8; 32]) -> Result<impl Iterator<Item = Message> + use<>> {
    let mut revocations = admission::most_needed(host)?;
    revocations.truncate(ALWAYS_SENT);
    revocations.extend(drawn(host, salt)?);
    let chosen = revocations.into_iter().unique_by(Fact::id).take(MAX_FINAL_REVOCATIONS).collect_vec();
    Ok(eager::push(&chosen).chain([Message::Refuse { revocation: Default::default(), listening: true }]))
}

/// The revocations of enrolled keys are shared down the tree, and take turns with the unattached revocations.
fn drawn(host: &Host, salt: &[u8; 32]) -> Result<Vec<Fact>> {
    let (view, offer) = (host.view()?, host.offered_unattached()?);
    let tiers = [Tier::RevokedMembers, Tier::RevokedSubkeys];
    let lot = |mark: &_| Some(salted_lot(salt, mark));
    let mut marked = Vec::new();
    for at in draw_markers(&view, &tiers, MAX_FINAL_REVOCATIONS, lot, || host.yield_turn())? {
        marked.extend(view.read(at)?.fact.subject().map(|key| prefix(&key.0)));
    }
    let mut unattached = Vec::from_iter(offer.keys.iter().copied());
    unattached.sort_by_cached_key(|key| *blake3::keyed_hash(salt, key).as_bytes());
    let mut revocations = Vec::new();
    for key in marked.into_iter().interleave(unattached).take(MAX_FINAL_REVOCATIONS) {
        let record = view.revoking_any(&key)?.next().transpose()?;
        revocations.extend(record.and_then(|record| record.fact.revocation().cloned()));
    }
    Ok(revocations)
}
