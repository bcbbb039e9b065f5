//! The fact by which a sponsor says which keys a device had before. A device that is stolen before it hears of its new
//! key still holds those, and whoever revokes the new key may never meet the sponsor.
//!
//! It is of a kind that the trust rules do not know, so it changes no verdict, and earlier releases forward it.

use super::{Device, Error, Terms, WhenStale};
use crate::fact::{Body, Consent, Fact, Key};
use crate::ticket::WholeRequest;
use crate::trust::Trust;
pub use crate::trust::earlier_keys::EarlierKey;
use crate::trust::earlier_keys::{DIRECT_KIND as KIND, MAX_DIRECT as MAX_NAMED, Word};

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
                let was_admin = *was_admin || trust.is_known_as_admin(&proof.old)?;
                said.extend([&proof.old.0[..], &proof.signature.0, &[u8::from(was_admin)]].concat());
            }
        }
        let body = Body::Unknown { kind: KIND, bytes: [&new.0[..], &said].concat() };
        enrollment.via().filter(|_| !said.is_empty()).map(|via| self.sign(via, body)).transpose()
    }

    /// The keys that the device with `key` had before, the latest first, as far as their sponsors have said. If that
    /// device is stolen, revoke those too.
    pub fn earlier_keys(&self, key: Key) -> Result<Vec<EarlierKey>, Error> {
        Ok(self.trust()?.earlier_keys(&key)?)
    }
}

/// The new key of which `body` speaks, if it is a sponsor's word on earlier keys.
pub(super) fn new_key_in(body: &Body) -> Option<Key> {
    Word::read(body).map(|word| word.new_key())
}

/// Whether all its signatures are good, as in every honest sponsor's word.
pub(super) fn is_true(trust: &Trust, word: &Fact) -> bool {
    Word::read(word.body()).is_none_or(|word| word.proved(trust.view().network()).len() == word.steps().len())
}
