//! Turns a case into real facts. The model says exactly what each one carries, so they are put together here from
//! their parts: a `Member` would choose a revocation's form and consents by itself, and never forges.

use itertools::Itertools;
use meetsync::fact::{
    Author, Body, Charter, Consent, Cosignature, Date, Enrollment, Fact, FactId, Guardians, Key, Notice,
    PathConsent, Proof, Revocation, Roster, SecretKey, SignError, Signature, Signer,
};
use meetsync_testkit::{Member, members_secret, secret};

use crate::case::{By, Case, Consenting, KeyNumber, Line, Place, Revoking, Says};

/// One more than the most guardians that a key may have.
const KEYS: usize = 17;

pub struct World {
    pub root: Member,
    /// `None` for what has no encoding. The model must find that invalid.
    pub facts: Vec<Option<Fact>>,
    secrets: Vec<SecretKey>,
}

/// Signs in the name of `key`, with its secret or with another.
struct Hand<'a> {
    key: Key,
    secret: &'a SecretKey,
}

impl Signer for Hand<'_> {
    fn key(&self) -> Key {
        self.key
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        self.secret.sign(message)
    }
}

impl World {
    pub fn of(case: &Case) -> Self {
        let secrets = (0..KEYS).map(|number| secret(&format!("{}/{number}", case.seed))).collect_vec();
        let roots = case.roots.iter().map(|root| secrets[*root].key());
        let founder = secrets[case.roots[0]].clone();
        let charter = Charter::new(roots, case.root_quorum, &members_secret()).sign(&founder, 0).unwrap();
        let mut world = Self { root: Member::without_chain(founder, &charter), facts: Vec::new(), secrets };
        for (place, line) in case.facts.iter().enumerate() {
            // Through its bytes, since a device is handed nothing else.
            let fact = world.sign(place, line).and_then(|fact| Fact::decode(fact.bytes()).ok());
            world.facts.push(fact);
        }
        world
    }

    pub fn key(&self, number: KeyNumber) -> Key {
        self.secrets[number].key()
    }

    pub fn number(&self, key: &Key) -> KeyNumber {
        self.secrets.iter().position(|secret| secret.key() == *key).unwrap()
    }

    /// `None` for the charter.
    pub fn place(&self, id: &FactId) -> Option<Place> {
        self.facts.iter().position(|fact| fact.as_ref().is_some_and(|fact| fact.id() == *id))
    }

    fn sign(&self, place: Place, line: &Line) -> Option<Fact> {
        let (author, via, says, signed) = match line {
            Line::Revocation(revoking) => return self.revocation(revoking),
            Line::Tree { author, via, says, signed } => (*author, via, says, *signed),
        };
        // The model does not say which signature is bad, so take each in turn.
        let forges_consent = !signed && matches!(says, Says::Enrollment { .. }) && place.is_multiple_of(2);
        let body = match says {
            Says::Enrollment { consent, role, scope } => Body::Enrollment(Enrollment::new(
                self.consent(consent, forges_consent)?,
                *role,
                scope.clone(),
            )),
            Says::Roster { team, version, members } => Body::Roster(Roster::new(
                team.clone(),
                *version,
                members.iter().map(|member| self.key(*member)),
            )),
            Says::Notice(revoking) => Body::Notice(Notice { revocation: self.revocation(revoking)? }),
            Says::Other => Body::Unknown { kind: 200, bytes: b"from a later version".to_vec() },
        };
        let via = via.map_or(self.network(), |via| self.facts[via].as_ref().unwrap().id());
        let signer = self.hand(author, !signed && !forges_consent);
        // The date keeps two lines that say the same from being one fact.
        Author { signer: &signer, network: self.network(), via }.sign(place as Date, body).ok()
    }

    fn revocation(&self, &Revoking { author, key, ref by, signed }: &Revoking) -> Option<Fact> {
        let (consents, cosigners) = match by {
            By::Itself => (&[][..], &[][..]),
            By::Sponsor(path) => (&path[..], &[][..]),
            By::Guardians { own, cosigners } => (std::slice::from_ref(own), &cosigners[..]),
            By::Roots(cosigners) => (&[][..], &cosigners[..]),
        };
        // The signatures are numbered: the author's, the consents, and then the cosignatures.
        let forged = (!signed).then(|| (author + key) % (1 + consents.len() + cosigners.len()));
        let signed_consents =
            (1..).zip(consents).map(|(n, consent)| self.consent(consent, forged == Some(n)));
        let signed_consents: Vec<Consent> = signed_consents.collect::<Option<_>>()?;
        let cosign = |(n, signer): (usize, &KeyNumber)| {
            let hand = self.hand(*signer, forged == Some(n));
            Cosignature::sign(&hand, self.network(), self.key(author), self.key(key)).unwrap()
        };
        let cosignatures =
            (1 + consents.len()..).zip(cosigners).map(cosign).sorted_by_key(|one| one.signer).collect();
        let on_path = |(consent, signed): (&Consenting, &Consent)| PathConsent {
            sponsor: self.key(consent.sponsor),
            guardians: signed.guardians.hash(),
            signature: signed.signature,
        };
        let proof = match by {
            By::Itself => Proof::Itself,
            By::Sponsor(path) => {
                Proof::Sponsor { path: path.iter().zip(&signed_consents).map(on_path).collect() }
            }
            By::Guardians { own, .. } => Proof::Guardians {
                sponsor: self.key(own.sponsor),
                guardians: signed_consents[0].guardians.clone(),
                consent: signed_consents[0].signature,
                cosignatures,
            },
            By::Roots(_) => Proof::Roots { cosignatures },
        };
        let signer = self.hand(author, forged == Some(0));
        let body = Body::Revocation(Revocation { key: self.key(key), proof });
        Author { signer: &signer, network: self.network(), via: self.network() }.sign(0, body).ok()
    }

    fn consent(&self, consent: &Consenting, is_forged: bool) -> Option<Consent> {
        let guardians = Guardians::new(consent.guardians.iter().map(|key| self.key(*key)), consent.quorum);
        let hand = self.hand(consent.giver, is_forged);
        Consent::sign(&hand, self.network(), self.key(consent.sponsor), guardians).ok()
    }

    fn hand(&self, key: KeyNumber, is_forged: bool) -> Hand<'_> {
        Hand { key: self.key(key), secret: &self.secrets[(key + usize::from(is_forged)) % KEYS] }
    }

    fn network(&self) -> FactId {
        self.root.charter.id()
    }
}
