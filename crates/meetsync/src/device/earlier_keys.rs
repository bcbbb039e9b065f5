//! The fact by which a sponsor says which key a device had before. A device that is stolen before it hears of its new
//! key still holds that one, and whoever revokes the new key may never meet the sponsor.
//!
//! It is of a kind that the trust rules do not know, so it changes no verdict, and earlier releases forward it.

use itertools::Itertools;

use super::{Device, Error, Terms, WhenStale};
use crate::fact::{Body, Fact, Key, RescueProof, Role, Signature};
use crate::store::address::notices_and_unknown;
use crate::ticket::WholeRequest;
use crate::trust::{Trust, readmission};

const KIND: u8 = 8;
/// Of one key's sponsors, and of the keys before it. A thief can make any number of either, and `revoke` must not wait.
const MAX_READ: usize = 4;

/// A key that a device had before its present one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct EarlierKey {
    /// It has itself signed for the key that followed it.
    pub key: Key,
    /// Its device or this one knows it as an admin's. A team may hang from it, and would fall if it were revoked.
    pub was_admin: bool,
}

impl Device {
    /// As [`Device::enroll_with`], for the key that `whole` asks for. If its device had another, the same commit says
    /// so, for [`Device::earlier_keys`] on every device.
    pub fn enroll_request(
        &self,
        whole: &WholeRequest,
        terms: Terms,
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        let new = whole.request.consent.key;
        let (enrollment, under) = self.sign_enrollment(whole.request.consent.clone(), terms, when_stale)?;
        let mut facts = Vec::new();
        if let Some((proof, via)) = whole.request.rescue.as_ref().zip(enrollment.via())
            && proof.is_to(self.network(), new)
            && !self.trust()?.is_revoked(&proof.old)?
        {
            let was_admin = whole.succession().is_some_and(|said| said.was_admin);
            let bytes = [&new.0[..], &proof.old.0, &proof.signature.0, &[u8::from(was_admin)]].concat();
            facts.push(self.sign(via, Body::Unknown { kind: KIND, bytes })?);
        }
        // Last, since a disk that fills up may take only the first.
        facts.push(enrollment.clone());
        self.keep_while_live(&facts, &[under]).map(|()| enrollment)
    }

    /// The keys that the device with `key` had before, the latest first, as far as their sponsors have said. If that
    /// device is stolen, revoke those too.
    pub fn earlier_keys(&self, key: Key) -> Result<Vec<EarlierKey>, Error> {
        let (trust, mut found, mut later) = (self.trust()?, Vec::<EarlierKey>::new(), key);
        while found.len() < MAX_READ
            && let Some(earlier) = self.key_before(&trust, later)?
            && earlier.key != key
            && found.iter().all(|seen| seen.key != earlier.key)
        {
            later = earlier.key;
            found.push(earlier);
        }
        Ok(found)
    }

    fn key_before(&self, trust: &Trust, new: Key) -> Result<Option<EarlierKey>, Error> {
        let sponsors = trust.grants(&new)?.into_iter().map(|grant| grant.chain);
        for sponsor in sponsors.filter(|chain| !chain.is_empty()).unique().take(MAX_READ) {
            let mut said = None;
            for item in trust.view().items(&notices_and_unknown(&sponsor), readmission::MAX_READ)? {
                said = parse(&trust.view().read(item.at)?.fact, new);
                if said.is_some() {
                    break;
                }
            }
            // Without the old key's own signature, a stolen sponsor could have any key revoked.
            if let Some((proof, was_admin)) = said.filter(|(proof, _)| proof.is_to(self.network(), new)) {
                let was_admin =
                    was_admin || trust.grants(&proof.old)?.iter().any(|own| own.role == Role::Admin);
                return Ok(Some(EarlierKey { key: proof.old, was_admin }));
            }
        }
        Ok(None)
    }
}

fn parse(fact: &Fact, new: Key) -> Option<(RescueProof, bool)> {
    let Body::Unknown { kind: KIND, bytes } = fact.body() else { return None };
    let (old, rest) = bytes.strip_prefix(&new.0)?.split_first_chunk()?;
    let (signature, [was_admin]) = rest.split_first_chunk()? else { return None };
    Some((RescueProof { old: Key(*old), signature: Signature(*signature) }, *was_admin != 0))
}
