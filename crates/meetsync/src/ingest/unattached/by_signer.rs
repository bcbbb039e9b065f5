//! Groups the unattached revocations by their signers, so that a bulletin can choose among them.

use std::collections::BTreeMap;

use super::list::Known;
use super::{Ledger, room};
use crate::fact::Key;
use crate::store::{Position, Result, Subtree};

/// Revoked keys that have no live enrollment and may be admins or devices. One signer has revoked them all.
pub(crate) struct RevokedAlike {
    /// `None` if that signer is not known here.
    pub revoker: Option<Key>,
    /// The chain of the sponsor of their first enrollments, if those are held.
    pub sponsor: Option<Subtree>,
    /// Each with the position of its revocation.
    pub keys: Vec<(Position, Key)>,
}

impl Ledger {
    pub(crate) fn unattached_by_signer(&self) -> Result<Vec<RevokedAlike>> {
        self.unattached_list.with(self.store(), &|| {}, |view, unattached| {
            let mut by_prefix = BTreeMap::<([u8; 8], Option<&Subtree>), Vec<_>>::new();
            for (key, unattached_revocation) in room::offered(view, &unattached.by_key)? {
                let alike = match &unattached_revocation.known {
                    Known::Enrollment(enrolled) if !enrolled.is_member => continue,
                    Known::Enrollment(enrolled) => (enrolled.signer, Some(&enrolled.sponsor)),
                    Known::Signer(signer, ..) | Known::SignerOfQuiet(signer) => {
                        (signer.0.as_chunks().0[0], None)
                    }
                };
                by_prefix.entry(alike).or_default().push((unattached_revocation.revoked_at, *key));
            }
            let mut by_signer = Vec::new();
            for ((prefix, sponsor), keys) in by_prefix {
                let root = view.roots().iter().find(|root| root.0.starts_with(&prefix)).copied();
                let revoker = root.or(view.key_with_prefix(&prefix)?);
                by_signer.push(RevokedAlike { revoker, sponsor: sponsor.cloned(), keys });
            }
            Ok(by_signer)
        })
    }
}
