//! What a device says of its own knowledge, first in an exchange. `freshness/hearsay.rs` says what that means.

use crate::freshness::{Hearsay, Past};
use crate::meeting::Host;

/// Its number on the wire.
pub const NUMBER: u8 = 65;

/// `None` if this device has not caught up, or has had an independent witness for every key.
pub fn of(host: &Host) -> Option<Hearsay> {
    // In this order, since the signer is noted before the store catches up.
    let (catching_up, signer) = (host.ledger.store().catching_up(), host.ledger.stamps().provided_by());
    let (past, keys) = match catching_up {
        (false, _) => return None,
        (true, None) if !signer.is_empty() => (Past::Provided, signer),
        (true, None) => (Past::Whole, host.ledger.stamps().repeats()),
        (true, Some(keys)) if host.ledger.stamps().remembers_revocations() => (Past::Revocations, keys),
        (true, Some(keys)) => (Past::Lost, keys),
    };
    let keys = Hearsay::that_fit(keys.iter());
    (!keys.is_empty()).then_some(Hearsay { past, keys })
}
