//! The subtrees in which a partial device is **behind** on heads, and so is no witness for them.
//!
//! A subtree enters when the device's own list leaves it out, or it has no room there, since heads then pass it by. What a
//! peer leaves out never enters, since that would outlast a lying peer's revocation: it begins a wait instead
//! (`freshness/uncompared.rs`). `device/meet/catching_up.rs` takes a subtree out again, once the device has covered a
//! witness there.

use super::offering::own_unlisted;
use crate::meeting::parameters::Parameters;
use crate::meeting::{Host, Result};
use crate::store::{Subtree, SubtreeSet};
use crate::trust::HeadList;

/// Records where heads pass this device by. `list` is its own. Returns whether the disk has taken that.
pub fn note(host: &Host, list: Option<&HeadList>) -> Result<bool> {
    let store = host.ledger.store();
    if store.keep().is_none() {
        return Ok(true);
    }
    let own = own_unlisted(host, list)?;
    let mut subtrees = own.to_vec();
    // Or an earlier agreement would count again there, once the subtree is listed or has room.
    host.agreements.lock().note_heads_missed(&subtrees);
    if !store.knows_where_behind() {
        let Some(list) = list else { return Ok(true) };
        // An earlier release has noted nothing. If its list left anything out, that may have been any subtree.
        subtrees.extend((!list.unlisted.is_empty()).then(Subtree::default));
    }
    let noted = store.fall_behind_on_heads(&subtrees);
    if noted.is_ok() {
        host.agreements.lock().uncompared.leave_out(&own);
    }
    Ok(noted.inspect_err(|error| tracing::warn!(%error, "could not record where heads were missed")).is_ok())
}

/// The subtrees of a peer's `cut` in which a partial device is not behind anyway, given that it leaves out `own`.
pub fn cut_beyond(host: &Host, cut: &[Subtree], own: &SubtreeSet) -> Option<SubtreeSet> {
    host.ledger.store().keep()?;
    let mut beyond = SubtreeSet::default();
    for subtree in cut.iter().filter(|subtree| !own.holds(subtree)) {
        beyond.insert(subtree, host.caps().unlisted_subtrees);
    }
    Some(beyond).filter(|beyond| !beyond.is_empty())
}

/// What this side names as unlisted, if its own list and its room leave out `own`.
pub fn with_subtrees_behind(host: &Host, parameters: &Parameters, own: &SubtreeSet) -> SubtreeSet {
    let mut all = own.clone();
    // One that is behind everywhere does not vouch at all. What this same meeting has brought does not count.
    if let Some(at_start) = parameters.behind_on_heads() {
        for subtree in at_start.iter().chain(host.ledger.store().behind_on_heads().iter()) {
            all.insert(subtree, host.caps().unlisted_subtrees);
        }
    }
    all
}
