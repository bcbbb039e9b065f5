//! What a revocation carries, which follows from where its author stands to the key.

use itertools::Itertools;
use meetsync::fact::limits::MAX_CHAIN;

use super::{Catalog, EnrollmentTerms, FactRef, KeyRef, ListRef, ROOT_QUORUM, Revoking, Says};

/// The consent that an enrollment holds. It is as good if the enrollment is not valid.
#[derive(Clone, Copy)]
pub(super) struct Consent {
    pub grant: EnrollmentTerms,
    pub sponsor: KeyRef,
}

pub(super) enum Proof {
    Itself,
    /// From the key's own consent upwards.
    Sponsor(Vec<Consent>),
    Guardians(Consent, Votes),
    Roots(Votes),
}

/// The cosigners that count.
pub(super) struct Votes {
    pub cosigners: Vec<KeyRef>,
    make_quorum: bool,
}

impl Catalog {
    /// The best that `author` can show, which may not be enough.
    pub(super) fn proof(&self, author: KeyRef, revoking: Revoking) -> Proof {
        let Revoking { key, enrollment, cosigners } = revoking;
        let consent_in = |fact: FactRef| match self[fact].says {
            Says::Enrollment(grant) => Some(Consent { grant, sponsor: self[fact].author }),
            _ => None,
        };
        let upwards = self.path(enrollment).map_while(consent_in).collect_vec();
        let votes = |guardians: &[KeyRef], quorum| self.votes(author, cosigners, guardians, quorum);
        if author == key {
            Proof::Itself
        } else if key.is_root() || upwards.is_empty() {
            let others = KeyRef::ROOTS.into_iter().filter(|&root| root != key).collect_vec();
            Proof::Roots(votes(&others, ROOT_QUORUM))
        } else if let Some(last) = upwards.iter().position(|consent| consent.sponsor == author) {
            Proof::Sponsor(upwards[..=last].to_vec())
        } else {
            let EnrollmentTerms { guardians, quorum, .. } = upwards[0].grant;
            Proof::Guardians(upwards[0], votes(&self[guardians], quorum))
        }
    }

    fn votes(&self, author: KeyRef, offered: ListRef, guardians: &[KeyRef], quorum: u8) -> Votes {
        let needed = usize::from(quorum).saturating_sub(guardians.contains(&author).into());
        let counts = |signer: &KeyRef| *signer != author && guardians.contains(signer);
        let cosigners = self[offered].iter().copied().filter(counts).take(needed).collect_vec();
        Votes { make_quorum: quorum > 0 && cosigners.len() == needed, cosigners }
    }
}

impl Proof {
    /// Whether it shows the right to revoke `key`.
    pub fn holds(&self, key: KeyRef) -> bool {
        match self {
            Self::Itself => true,
            Self::Sponsor(path) => leads_up_from(key, path),
            Self::Guardians(consent, votes) => leads_up_from(key, &[*consent]) && votes.make_quorum,
            Self::Roots(votes) => key.is_root() && votes.make_quorum,
        }
    }
}

fn leads_up_from(key: KeyRef, path: &[Consent]) -> bool {
    let keys = || [key].into_iter().chain(path.iter().map(|consent| consent.sponsor));
    let is_given_by = |(consent, key): (&Consent, KeyRef)| {
        consent.grant.consent && consent.grant.key == key && !key.is_root()
    };
    path.len() <= MAX_CHAIN && keys().all_unique() && path.iter().zip(keys()).all(is_given_by)
}
