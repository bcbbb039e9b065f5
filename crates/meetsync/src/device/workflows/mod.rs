//! What people do in several steps: enrolling a request, editing a roster, handing over, and moving to a new key.
//! They only ask and sign, and no answer depends on them.

pub(super) mod batches;
mod behind;
pub(super) mod earlier_keys;
pub(super) mod handover;
pub(super) mod later_keys;
pub(super) mod moving;
pub(super) mod requests;
mod revoked_here;
pub(crate) mod rosters;
mod saved_requests;
