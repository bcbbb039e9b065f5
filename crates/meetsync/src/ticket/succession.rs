//! What follows a [`Request`] in its ticket. An earlier release skips what it does not know.

use serde::{Deserialize, Deserializer, Serialize};

use super::{Request, Ticket, TicketError};
use crate::fact::key_history::{KeyHistory, MAX_DIRECT};
use crate::fact::trail::{Step, Trail};
use crate::fact::{Fact, Key, KeyUse, Label, Purpose, RescueProof, SignError, Signature, Signer};

/// For the trail and the subkeys' revocations together, so that a phone's camera can still read the QR code.
const ROOM_BYTES: usize = 1024;

/// A request, with all that may follow it.
#[derive(Clone, Serialize, Deserialize)]
pub struct WholeRequest {
    /// What every release reads.
    pub request: Request,
    /// The label that the device asks for.
    pub label: Option<Label>,
    succession: Option<Succession>,
    /// Release 0.1.0 sealed revocations here. They are not read.
    _sealed: Option<Vec<u8>>,
    /// What the further keys of a device of release 0.1.0 have signed for the new one, and whether each was an admin's.
    #[serde(deserialize_with = "default_if_missing")]
    others: Vec<(RescueProof, bool)>,
    #[serde(deserialize_with = "default_if_missing")]
    trail: Vec<u8>,
    #[serde(deserialize_with = "default_if_missing")]
    subkey_revocations: Vec<Vec<u8>>,
    /// The key is not a new one: it asks for a second sponsor. Nothing signs this, so it only stops a slip.
    #[serde(deserialize_with = "default_if_missing")]
    pub keeps_key: bool,
}

/// The request of an earlier release ends sooner.
fn default_if_missing<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

/// The new key's signature for the one old key of [`Request::rescue`], which is all that release 0.1.0 reads.
#[derive(Clone, Serialize, Deserialize)]
struct Succession {
    signature: Signature,
    _sealed: Option<Vec<u8>>,
    was_admin: bool,
}

impl From<Request> for WholeRequest {
    fn from(request: Request) -> Self {
        let (label, succession, _sealed, others, trail, subkey_revocations, keeps_key) = Default::default();
        Self { request, label, succession, _sealed, others, trail, subkey_revocations, keeps_key }
    }
}

impl WholeRequest {
    /// Says that the device with the `new` key had the `old` one, and those that the old key's own request named. That
    /// is `last`, and any other is ignored. Keep this request with the new secret, and erase the old one in the same step.
    pub fn follow(
        &mut self,
        old: &dyn Signer,
        used_as: KeyUse,
        last: Option<&Self>,
        new: &dyn Signer,
    ) -> Result<(), SignError> {
        let network = self.request.network;
        let proof = RescueProof::sign(old, network, new.key())?;
        let last =
            last.filter(|last| (last.request.network, last.request.consent.key) == (network, old.key()));
        let steps =
            [Step { proof, used_as }].into_iter().chain(last.map(Self::chained_steps).unwrap_or_default());
        let trail = Trail::sign(new, network, steps.take(Trail::MAX_STEPS).collect())?;
        if trail.steps.iter().any(|step| step.used_as != KeyUse::Unused) {
            let signature = new.sign(&Purpose::Succession.message(network, &old.key().0))?;
            self.request.rescue = Some(proof);
            self.succession =
                Some(Succession { signature, _sealed: None, was_admin: used_as == KeyUse::Admin });
        }
        self.trail = trail.encode();
        // The last request may have come to nothing.
        self.subkey_revocations = last.map(|last| last.subkey_revocations.clone()).unwrap_or_default();
        self.carry(&[]);
        Ok(())
    }

    /// Says that the key is not a new one, and repeats the trail of its `last` request. The key history that the first
    /// sponsor signed may be cut off, and then reaches nobody.
    pub fn keep_key(&mut self, last: Option<Self>) {
        self.keeps_key = true;
        let last = last.filter(|last| last.request.consent.key == self.request.consent.key);
        self.trail = last.map(|last| last.trail).unwrap_or_default();
    }

    /// The earlier key that the next request will have no room for.
    pub fn key_about_to_drop(&self) -> Option<Key> {
        self.chained_steps().get(Trail::MAX_STEPS - 1).map(|step| step.proof.old)
    }

    /// Takes as many of the old key's revocations of its subkeys as fit, in case the device is stolen before it has met
    /// anyone. Call it after [`Self::follow`]. They go before those of the last request.
    pub fn carry(&mut self, revocations: &[Fact]) {
        let earlier = self.subkey_revocations.iter().map(Vec::as_slice);
        let fitting = fitting(self.trail.len(), revocations.iter().map(Fact::bytes).chain(earlier));
        self.subkey_revocations = fitting.map(<[u8]>::to_vec).collect();
    }

    /// Whether [`Self::carry`] has had room for this revocation.
    pub fn carries(&self, revocation: &Fact) -> bool {
        self.subkey_revocations.iter().any(|carried| carried == revocation.bytes())
    }

    /// What it [carries](Self::carry). They are not verified.
    pub(crate) fn subkey_revocations(&self) -> Vec<Fact> {
        let earlier = self.proved_steps();
        let is_of_subkey = |fact: &Fact| {
            fact.as_revocation().is_some_and(|revocation| revocation.key != fact.author())
                && earlier.iter().any(|step| step.proof.old == fact.author())
        };
        let carried = fitting(0, self.subkey_revocations.iter().map(Vec::as_slice));
        carried.flat_map(Fact::decode).filter(is_of_subkey).collect()
    }

    /// The key history that the sponsor is to pass on, if any earlier keys are proved.
    pub(crate) fn word(&self) -> Option<KeyHistory> {
        if let Some(trail) = self.trail() {
            return Some(KeyHistory::Trail(trail, 0));
        }
        let (new, others) = (self.request.consent.key, self.others.iter().take(MAX_DIRECT - 1));
        let others =
            others.filter(|(proof, _)| proof.is_to(self.request.network, new)).map(|(proof, was_admin)| {
                Step { proof: *proof, used_as: if *was_admin { KeyUse::Admin } else { KeyUse::Unused } }
            });
        let steps: Vec<_> = self.rescue_step().into_iter().chain(others).collect();
        (!steps.is_empty()).then_some(KeyHistory::Direct(new, steps))
    }

    /// The keys that it proves its device to have had, the latest first.
    pub fn earlier_keys(&self) -> Vec<Key> {
        self.proved_steps().iter().map(|step| step.proof.old).collect()
    }

    /// All the earlier keys that [`Self::word`] would pass on, the latest first.
    pub(crate) fn proved_steps(&self) -> Vec<Step> {
        self.word().map_or_else(Vec::new, |word| word.steps().to_vec())
    }

    /// The earlier keys that the new one has signed for. Any thief can sign that another's key followed its own.
    pub(crate) fn chained_steps(&self) -> Vec<Step> {
        self.trail().map_or_else(|| Vec::from_iter(self.rescue_step()), |trail| trail.steps)
    }

    fn trail(&self) -> Option<Trail> {
        let Request { network, consent, .. } = &self.request;
        Trail::decode(&self.trail).filter(|trail| trail.new == consent.key && trail.holds(*network))
    }

    fn rescue_step(&self) -> Option<Step> {
        let Request { network, consent, rescue, .. } = &self.request;
        let (proof, Succession { signature, was_admin, .. }) = rescue.zip(self.succession.as_ref())?;
        let is_mutual = proof.is_to(*network, consent.key)
            && consent.key.has_signed(&Purpose::Succession.message(*network, &proof.old.0), signature);
        is_mutual.then_some(Step { proof, used_as: if *was_admin { KeyUse::Admin } else { KeyUse::Member } })
    }

    /// Reads a request of any release.
    pub fn read(text: &str) -> Result<Self, TicketError> {
        let labelled = |Labelled(request, label)| Self { label, ..request.into() };
        Self::parse(text)
            .or_else(|_| Labelled::parse(text).map(labelled))
            .or_else(|_| Request::parse(text).map(Self::from))
    }
}

fn fitting<'a>(mut used: usize, facts: impl Iterator<Item = &'a [u8]>) -> impl Iterator<Item = &'a [u8]> {
    facts.take_while(move |fact| {
        used += fact.len();
        used <= ROOM_BYTES
    })
}

#[derive(Serialize, Deserialize)]
struct Labelled(Request, Option<Label>);

impl Ticket for Labelled {
    const KIND: &'static str = Request::KIND;
}

impl Ticket for WholeRequest {
    const KIND: &'static str = Request::KIND;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::{Consent, FactId, Guardians, SecretKey};

    const NETWORK: FactId = FactId([4; 32]);

    fn request_of(new: &SecretKey) -> WholeRequest {
        let sponsor = SecretKey::from_seed([9; 32]).key();
        let consent = Consent::sign(new, NETWORK, sponsor, Guardians::default()).unwrap();
        Request { network: NETWORK, sponsor, consent, name: None, rescue: None }.into()
    }

    #[test]
    fn a_request_that_ends_before_the_other_keys_keeps_its_succession() {
        #[derive(Serialize, Deserialize)]
        struct Earlier(Request, Option<Label>, Option<Succession>, Option<Vec<u8>>);
        impl Ticket for Earlier {
            const KIND: &'static str = Request::KIND;
        }
        let [new, old] = [2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let mut whole = request_of(&new);
        whole.follow(&old, KeyUse::Member, None, &new).unwrap();
        let read = WholeRequest::read(&Earlier::parse(&whole.to_text()).unwrap().to_text()).unwrap();
        assert!(read.earlier_keys() == [old.key()] && read.trail.is_empty());
    }

    #[test]
    fn a_bystander_cannot_add_a_key_to_a_trail_or_move_the_trail_to_another_request() {
        let [new, old, thief] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let mut honest = request_of(&new);
        honest.follow(&old, KeyUse::Unused, None, &new).unwrap();
        assert_eq!(honest.earlier_keys(), [old.key()]);

        let moved = WholeRequest { trail: honest.trail.clone(), ..request_of(&thief) };
        let proof = RescueProof::sign(&thief, NETWORK, old.key()).unwrap();
        honest.trail.extend(Step { proof, used_as: KeyUse::Member }.encode());
        assert_eq!([&moved, &honest].map(WholeRequest::earlier_keys), [[], []]);
    }
}
