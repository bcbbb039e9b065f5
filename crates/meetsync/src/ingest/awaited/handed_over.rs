//! Which waits for revocations outlast the revocation of a key above their subtree.
//!
//! After a handover, the subtree's keys come back under the successor, and the missing revocations still end them. But
//! revoking a thief must end the refusals that her flood or her false account has caused.

use super::{Awaited, Evidence, Ledger};
use crate::ingest::gap::Cause;
use crate::store::{Result, View};

impl Awaited {
    /// Whether it is verified, rests on a peer's word or stands for a lost list, and its subtree is cut off from above. Such
    /// an entry stays for a period, since the revocation of a leaver crosses ahead of her successor's enrollments.
    pub(crate) fn may_be_handed_over(&self, view: &View) -> Result<bool> {
        let may_stay = matches!(self.cause, Cause::HeldBackBy(_) | Cause::LostList) || self.is_lasting();
        let Some(top) = self.chain.last().filter(|_| may_stay && self.is_of_revocations()) else {
            return Ok(false);
        };
        Ok(view.first_revoked(&self.chain)?.is_some() && !view.is_revoked(top)?)
    }
}

impl Ledger {
    /// Whether `fact`, which is cut off, still counts.
    pub(super) fn is_handed_over(&self, view: &View, fact: &Awaited) -> Result<bool> {
        let (Some(top), true) = (fact.chain.last(), fact.is_of_revocations()) else { return Ok(false) };
        let trust = self.trust_at(view.clone());
        match (fact.evidence(), fact.cause) {
            (Evidence::Lasting, _) | (_, Cause::LostList) => trust.looks_trusted(top),
            (Evidence::Passing, Cause::HeldBackBy(peer)) => {
                // An account can name a chain that no enrollment bears out.
                let mut is_enrolled = false;
                for link in view.enrollments(top)?.take(view.caps().enrollments_read) {
                    is_enrolled |= link?.subtree() == fact.chain;
                }
                Ok(is_enrolled && trust.looks_trusted(top)? && trust.looks_trusted(&peer)?)
            }
            (Evidence::Passing, _) => Ok(false),
        }
    }
}
