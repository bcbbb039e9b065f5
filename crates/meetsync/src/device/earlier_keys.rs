//! The fact by which a sponsor says which keys a device had before. A device that is stolen before it hears of its new
//! key still holds those, and whoever revokes the new key may never meet the sponsor.
//!
//! It is of a kind that the trust rules do not know, so it changes no verdict, and earlier releases forward it.

use itertools::Itertools;

use super::{Device, Error, Terms, WhenStale};
use crate::fact::{Body, Consent, Fact, Key, RescueProof, Role, Signature};
use crate::store::address::notices_and_unknown;
use crate::store::{Subtree, in_fair_order};
use crate::ticket::WholeRequest;
use crate::trust::moves::{KIND, NAMED_BYTES};
use crate::trust::{Trust, readmission};

/// Of one key's sponsors, and of the keys that are searched. A thief can make any number of either, and `revoke` must not wait.
const MAX_READ: usize = 4;
/// The key that was in use, and those of earlier requests.
const MAX_NAMED: usize = 1 + WholeRequest::MAX_OTHERS;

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
        let (enrollment, under) = self.sign_enrollment(whole.request.consent.clone(), terms, when_stale)?;
        let mut facts = Vec::from_iter(self.word_on_earlier_keys(whole, &enrollment)?);
        // Last, since a disk that fills up may take only the first.
        facts.push(enrollment.clone());
        self.keep_while_live(&facts, &[under]).map(|()| enrollment)
    }

    /// As [`Device::enroll_all`], and says the same as [`Device::enroll_request`] of the keys that have `requests`.
    #[doc(hidden)]
    pub fn enroll_all_with_requests(
        &self,
        keys: Vec<(Consent, Terms)>,
        requests: &[WholeRequest],
        when_stale: WhenStale,
    ) -> Result<Vec<Fact>, Error> {
        let (mut facts, mut under) = (Vec::new(), Vec::new());
        for (consent, terms) in keys {
            let whole = requests.iter().find(|whole| whole.request.consent == consent);
            let (enrollment, grant) = self.sign_enrollment(consent, terms, when_stale)?;
            facts.extend(
                whole.map(|whole| self.word_on_earlier_keys(whole, &enrollment)).transpose()?.flatten(),
            );
            facts.push(enrollment);
            under.push(grant);
        }
        self.keep_while_live(&facts, &under)?;
        facts.retain(|fact| fact.as_enrollment().is_some());
        Ok(facts)
    }

    fn word_on_earlier_keys(&self, whole: &WholeRequest, enrollment: &Fact) -> Result<Option<Fact>, Error> {
        let (new, trust, mut said) = (whole.request.consent.key, self.trust()?, Vec::new());
        let old =
            whole.request.rescue.map(|proof| (proof, whole.succession().is_some_and(|said| said.was_admin)));
        for (proof, was_admin) in old.iter().chain(&whole.others).take(MAX_NAMED) {
            if proof.is_to(self.network(), new) && !trust.is_revoked(&proof.old)? {
                // A device of an earlier release does not say, and a promotion that is cut off reaches no revoker.
                let was_admin = *was_admin || is_known_as_admin(&trust, &proof.old)?;
                said.extend([&proof.old.0[..], &proof.signature.0, &[u8::from(was_admin)]].concat());
            }
        }
        let body = Body::Unknown { kind: KIND, bytes: [&new.0[..], &said].concat() };
        enrollment.via().filter(|_| !said.is_empty()).map(|via| self.sign(via, body)).transpose()
    }

    /// The keys that the device with `key` had before, the latest first, as far as their sponsors have said. If that
    /// device is stolen, revoke those too.
    pub fn earlier_keys(&self, key: Key) -> Result<Vec<EarlierKey>, Error> {
        let (trust, mut found) = (self.trust()?, Vec::<EarlierKey>::new());
        let mut to_search = vec![key];
        for searched in 0..MAX_READ {
            let Some(&later) = to_search.get(searched) else { break };
            for said in self.keys_before(&trust, later)? {
                // The others' requests were made with the first, so they lead no further back.
                let first = said.first().map(|first| first.key).filter(|first| !to_search.contains(first));
                to_search.extend(first);
                for earlier in said.into_iter().filter(|earlier| earlier.key != key) {
                    match found.iter_mut().find(|seen| seen.key == earlier.key) {
                        Some(seen) => seen.was_admin |= earlier.was_admin,
                        None => found.push(earlier),
                    }
                }
            }
        }
        Ok(found)
    }

    /// A list from each sponsor, since a thief who has `new` can have it enrolled again, with a decoy as its earlier key.
    fn keys_before(&self, trust: &Trust, new: Key) -> Result<Vec<Vec<EarlierKey>>, Error> {
        let sponsors = trust.grants(&new)?.into_iter().map(|grant| grant.chain);
        let sponsors = sponsors.filter(|chain| !chain.is_empty()).unique().collect_vec();
        let mut found = Vec::new();
        for sponsor in in_fair_order(sponsors, 1, |chain| (chain, 1)).iter().take(MAX_READ) {
            let mut said = Vec::new();
            for (proof, was_admin) in first_word(trust, sponsor, new)? {
                // Without the old key's own signature, a stolen sponsor could have any key revoked.
                if proof.is_to(self.network(), new) {
                    let was_admin = was_admin || is_known_as_admin(trust, &proof.old)?;
                    said.push(EarlierKey { key: proof.old, was_admin });
                }
            }
            found.push(said);
        }
        Ok(found)
    }
}

/// The new key of which `fact` speaks, with each earlier key's signature for it, not verified.
pub(super) fn successions(fact: &Fact) -> Vec<(Key, RescueProof)> {
    let Body::Unknown { kind: KIND, bytes } = fact.body() else { return Vec::new() };
    let Some(new) = bytes.first_chunk().copied().map(Key) else { return Vec::new() };
    parse(fact, new).into_iter().flatten().map(|(proof, _)| (new, proof)).collect()
}

/// The new key of which `body` speaks, if it is such a word, and no longer than an honest one.
pub(super) fn new_key_in(body: &Body) -> Option<Key> {
    let Body::Unknown { kind: KIND, bytes } = body else { return None };
    let (new, named) = bytes.split_first_chunk()?;
    (named.len() <= MAX_NAMED * NAMED_BYTES && named.len().is_multiple_of(NAMED_BYTES)).then_some(Key(*new))
}

/// Whether each earlier key that `word` names has signed for the new one, as in every honest sponsor's word.
pub(super) fn is_true(trust: &Trust, word: &Fact) -> bool {
    successions(word).iter().all(|(new, proof)| proof.is_to(trust.view().network(), *new))
}

/// The first to have come, whatever the sponsor's thief has added. It stands when the sponsor is cut off.
fn first_word(trust: &Trust, sponsor: &Subtree, new: Key) -> Result<Vec<(RescueProof, bool)>, Error> {
    let positions = trust.view().positions_ever_in(&notices_and_unknown(sponsor), readmission::MAX_READ)?;
    for at in positions.into_iter().sorted() {
        if let Some(said) = parse(&trust.view().read(at)?.fact, new) {
            return Ok(said);
        }
    }
    Ok(Vec::new())
}

fn is_known_as_admin(trust: &Trust, key: &Key) -> Result<bool, Error> {
    Ok(trust.grants(key)?.iter().any(|own| own.role == Role::Admin))
}

fn parse(fact: &Fact, new: Key) -> Option<Vec<(RescueProof, bool)>> {
    let Body::Unknown { kind: KIND, bytes } = fact.body() else { return None };
    let parse_one = |named: &[u8]| {
        let (old, rest) = named.split_first_chunk()?;
        let (signature, [was_admin]) = rest.split_first_chunk()? else { return None };
        Some((RescueProof { old: Key(*old), signature: Signature(*signature) }, *was_admin != 0))
    };
    bytes.strip_prefix(&new.0)?.chunks(NAMED_BYTES).take(MAX_NAMED).map(parse_one).collect()
}
