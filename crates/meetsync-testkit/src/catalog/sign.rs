//! Turns entries into real signed facts. Ed25519 is deterministic, so an entry always gives the same bytes.

use itertools::Itertools;
use meetsync::fact::{
    Author, Body, Charter, Consent, Cosignature, Enrollment, Fact, FactId, Guardians, Key, NetworkId, Notice,
    PathConsent, Proof, Revocation, Roster, SignError,
};
use rayon::prelude::*;

use super::{
    CHARTER, Catalog, EnrollmentTerms, Entry, FactRef, KeyRef, ROOT_QUORUM, Revoking, Says, Stamp, proof,
};
use crate::members_secret;

/// Keeps all cores busy, and the facts in memory to some tens of megabytes.
const BATCH: usize = 50_000;

impl Catalog {
    /// Signs the next unsigned entries before `end` on all cores. Returns their bytes, in order, until none are left.
    pub fn sign_batch(&mut self, end: FactRef) -> Option<Vec<Vec<u8>>> {
        let start = self.unsigned().start;
        let mut waiting: Vec<FactRef> = (start..end).take(BATCH).collect();
        let mut signed: Vec<Option<(Stamp, Vec<u8>)>> = vec![None; waiting.len()];
        // A fact holds the id of its `via`, so each round signs one more level of the tree.
        while !waiting.is_empty() {
            let id_of = |fact: FactRef| match fact.checked_sub(start) {
                None => Some(self.stamp(fact).id),
                Some(offset) => signed[offset as usize].as_ref().map(|(stamp, _)| stamp.id),
            };
            let (ready, later): (Vec<_>, _) =
                waiting.iter().partition(|&&fact| fact == CHARTER || id_of(self[fact].via).is_some());
            let id_of = |fact| id_of(fact).unwrap_or(FactId::NONE);
            let round: Vec<_> = ready.par_iter().map(|&fact| self.sign_with(fact, &id_of)).collect();
            for (fact, (bytes, is_intact)) in ready.into_iter().zip(round) {
                if !is_intact {
                    self.tamper(fact);
                }
                let stamp = Stamp { id: FactId::of(&bytes), size: bytes.len() as u16 };
                signed[(fact - start) as usize] = Some((stamp, bytes));
            }
            waiting = later;
        }
        let (stamps, bytes): (Vec<_>, Vec<_>) = signed.into_iter().flatten().unzip();
        self.add_stamps(&stamps);
        (!bytes.is_empty()).then_some(bytes)
    }

    /// The bytes of a fact that was signed before.
    pub fn sign_again(&self, fact: FactRef) -> Vec<u8> {
        self.sign_with(fact, &|name| self.stamp(name).id).0
    }

    /// The bytes, and whether they are just as signed.
    fn sign_with(&self, fact: FactRef, id_of: &dyn Fn(FactRef) -> FactId) -> (Vec<u8>, bool) {
        match self.assemble(&self[fact], id_of) {
            Ok(signed) if self.tampered.contains(fact) => {
                let mut bytes = signed.bytes().to_vec();
                let bit = (signed.id().short() % (8 * bytes.len() as u64)) as usize;
                bytes[bit / 8] ^= 1 << (bit % 8);
                (bytes, false)
            }
            Ok(signed) => (signed.bytes().to_vec(), true),
            // What the format cannot express, such as a quorum of 3 out of 2, reaches a node as malformed bytes.
            Err(error) => (format!("fact {fact}: {error}").into_bytes(), false),
        }
    }

    fn assemble(&self, entry: &Entry, id_of: &dyn Fn(FactRef) -> FactId) -> Result<Fact, SignError> {
        let signer = self.keys.secret(entry.author);
        let network = id_of(CHARTER);
        let body = match entry.says {
            Says::Charter => {
                return Charter::new(self.public(&KeyRef::ROOTS), ROOT_QUORUM, &members_secret())
                    .sign(&*signer, entry.date);
            }
            Says::Enrollment(grant) => {
                let consent = self.consent(network, entry.author, grant)?;
                Body::Enrollment(Enrollment::new(consent, grant.role, self[grant.scope].parse()?))
            }
            Says::Revocation(revoking) => {
                Body::Revocation(self.revocation(network, entry.author, revoking)?)
            }
            Says::Notice { revocation, .. } => {
                Body::Notice(Notice { revocation: self.assemble(&self[revocation], id_of)? })
            }
            Says::Roster { team, version, members } => {
                Body::Roster(Roster::new(self[team].parse()?, version, self.public(&self[members])))
            }
        };
        Author { signer: &*signer, network, via: id_of(entry.via) }.sign(entry.date, body)
    }

    fn consent(
        &self,
        network: NetworkId,
        sponsor: KeyRef,
        grant: EnrollmentTerms,
    ) -> Result<Consent, SignError> {
        let guardians = Guardians::new(self.public(&self[grant.guardians]), grant.quorum);
        // Without consent the sponsor has only what the key once gave to somebody else.
        let sponsor = if grant.consent { sponsor } else { KeyRef::unnamed(CHARTER) };
        Consent::sign(&*self.keys.secret(grant.key), network, self.keys.public(sponsor), guardians)
    }

    fn revocation(
        &self,
        network: NetworkId,
        by: KeyRef,
        revoking: Revoking,
    ) -> Result<Revocation, SignError> {
        let key = self.keys.public(revoking.key);
        let sign = |proof::Consent { grant, sponsor }| {
            self.consent(network, sponsor, grant).map(|consent| (self.keys.public(sponsor), consent))
        };
        let cosign = |votes: proof::Votes| {
            let cosigners = votes.cosigners.into_iter().sorted_by_key(|&signer| self.keys.public(signer));
            let author = self.keys.public(by);
            cosigners
                .map(|signer| Cosignature::sign(&*self.keys.secret(signer), network, author, key))
                .try_collect()
        };
        let proof = match self.proof(by, revoking) {
            proof::Proof::Itself => Proof::Itself,
            proof::Proof::Sponsor(path) => {
                let shorten = |(sponsor, consent): (Key, Consent)| PathConsent {
                    sponsor,
                    guardians: consent.guardians.hash(),
                    signature: consent.signature,
                };
                Proof::Sponsor { path: path.into_iter().map(sign).map_ok(shorten).try_collect()? }
            }
            proof::Proof::Guardians(consent, votes) => {
                let (sponsor, Consent { guardians, signature, .. }) = sign(consent)?;
                Proof::Guardians { sponsor, guardians, consent: signature, cosignatures: cosign(votes)? }
            }
            proof::Proof::Roots(votes) => Proof::Roots { cosignatures: cosign(votes)? },
        };
        Ok(Revocation { key, proof })
    }

    fn public(&self, keys: &[KeyRef]) -> Vec<Key> {
        keys.iter().map(|&key| self.keys.public(key)).collect()
    }
}
