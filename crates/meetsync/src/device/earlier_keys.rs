//! The fact by which a sponsor says which key a device had before. A device that is stolen before it hears of its new
//! key still holds that one, and whoever revokes the new key may never meet the sponsor.
//!
//! It is of a kind that the trust rules do not know, so it changes no verdict, and earlier releases forward it.

use itertools::Itertools;

use super::{Device, Error, Terms, WhenStale};
use crate::fact::{Body, Fact, Key, RescueProof, Role, Signature};
use crate::store::address::notices_and_unknown;
use crate::store::{Subtree, in_fair_order};
use crate::ticket::WholeRequest;
use crate::trust::{Trust, readmission};

const KIND: u8 = 8;
/// Of one key's sponsors, and of the keys that are searched. A thief can make any number of either, and `revoke` must not wait.
const MAX_READ: usize = 4;

/// A key that a device had before its present one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct EarlierKey {
    /// It has itself signed for the key that followed it.
    pub key: Key,
    /// Its device, a sponsor or this device knows it as an admin's. A team may hang from it, and would fall if it were revoked.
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
            // A device of an earlier release does not say, and a promotion that is cut off reaches no revoker.
            let was_admin = whole.succession().is_some_and(|said| said.was_admin)
                || is_known_as_admin(&self.trust()?, &proof.old)?;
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
        let (trust, mut found) = (self.trust()?, Vec::<EarlierKey>::new());
        let mut later = key;
        for searched in 0..MAX_READ {
            for earlier in self.keys_before(&trust, later)?.into_iter().filter(|earlier| earlier.key != key) {
                match found.iter_mut().find(|seen| seen.key == earlier.key) {
                    Some(seen) => seen.was_admin |= earlier.was_admin,
                    None => found.push(earlier),
                }
            }
            let Some(next) = found.get(searched) else { break };
            later = next.key;
        }
        Ok(found)
    }

    /// One from each sponsor, since a thief who has `new` can have it enrolled again, with a decoy as its earlier key.
    fn keys_before(&self, trust: &Trust, new: Key) -> Result<Vec<EarlierKey>, Error> {
        let sponsors = trust.grants(&new)?.into_iter().map(|grant| grant.chain);
        let sponsors = sponsors.filter(|chain| !chain.is_empty()).unique().collect_vec();
        let mut found = Vec::new();
        for sponsor in in_fair_order(sponsors, 1, |chain| (chain, 1)).iter().take(MAX_READ) {
            // Without the old key's own signature, a stolen sponsor could have any key revoked.
            if let Some((proof, was_admin)) = first_word(trust, sponsor, new)?
                && proof.is_to(self.network(), new)
            {
                let was_admin = was_admin || is_known_as_admin(trust, &proof.old)?;
                found.push(EarlierKey { key: proof.old, was_admin });
            }
        }
        Ok(found)
    }
}

/// The first to have come, whatever the sponsor's thief has added. It stands when the sponsor is cut off.
fn first_word(trust: &Trust, sponsor: &Subtree, new: Key) -> Result<Option<(RescueProof, bool)>, Error> {
    let positions = trust.view().positions_ever_in(&notices_and_unknown(sponsor), readmission::MAX_READ)?;
    for at in positions.into_iter().sorted() {
        if let Some(said) = parse(&trust.view().read(at)?.fact, new) {
            return Ok(Some(said));
        }
    }
    Ok(None)
}

fn is_known_as_admin(trust: &Trust, key: &Key) -> Result<bool, Error> {
    Ok(trust.grants(key)?.iter().any(|own| own.role == Role::Admin))
}

fn parse(fact: &Fact, new: Key) -> Option<(RescueProof, bool)> {
    let Body::Unknown { kind: KIND, bytes } = fact.body() else { return None };
    let (old, rest) = bytes.strip_prefix(&new.0)?.split_first_chunk()?;
    let (signature, [was_admin]) = rest.split_first_chunk()? else { return None };
    Some((RescueProof { old: Key(*old), signature: Signature(*signature) }, *was_admin != 0))
}
