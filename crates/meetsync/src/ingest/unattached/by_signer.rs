//! Groups the unattached revocations by their signers, so that a bulletin can choose among them.

use std::collections::BTreeMap;

use super::list::Known;
use super::{Ledger, room};
use crate::fact::Key;
use crate::store::Result;

impl Ledger {
    /// The revoked keys that have no live enrollment and may be admins or devices, for each signer that is known here.
    pub(crate) fn unattached_by_signer(&self) -> Result<Vec<(Key, Vec<Key>)>> {
        self.unattached_list.with(self.store(), &|| {}, |view, unattached| {
            let mut by_prefix = BTreeMap::<[u8; 8], Vec<Key>>::new();
            for (key, unattached_revocation) in room::offered(view, &unattached.by_key)? {
                let prefix = match &unattached_revocation.known {
                    Known::Enrollment(enrolled) if !enrolled.is_member => continue,
                    Known::Enrollment(enrolled) => enrolled.signer,
                    Known::Signer(signer, ..) | Known::SignerOfQuiet(signer) => signer.0.as_chunks().0[0],
                };
                by_prefix.entry(prefix).or_default().push(*key);
            }
            let mut by_signer = Vec::new();
            for (prefix, keys) in by_prefix {
                let root = view.roots().iter().find(|root| root.0.starts_with(&prefix)).copied();
                by_signer.extend(root.or(view.key_with_prefix(&prefix)?).map(|signer| (signer, keys)));
            }
            Ok(by_signer)
        })
    }
}
