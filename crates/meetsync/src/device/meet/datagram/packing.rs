//! Packs a revocation without the keys and consents that the receiver already has. `docs/protocol.md` describes the
//! bytes.
//!
//! The packed form names an enrollment instead of a key. A thief can give its key any number of sponsors, and the
//! receiver would otherwise have to try each one's consent. Nothing that is unpacked is trusted until it has been
//! verified.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;

use crate::fact::limits::MAX_CHAIN;
use crate::fact::{
    Body, Cosignature, Date, Fact, Key, PathConsent, Proof, Revocation, Role, Signature, Statement,
};
use crate::store::{EnrollmentFilter, EnrollmentLink, Position, Result, View};

const WHOLE: u8 = 0;
const ON_CHAIN: u8 = 1;
const BY_GUARDIANS: u8 = 2;
const OF_ROOT: u8 = 3;

/// Grinding an enrollment with the same prefix as a given one would take 2^64 signatures.
const ID_BYTES: usize = 8;
/// A place in a list, and a signature.
const COSIGNATURE_BYTES: usize = 1 + 64;

pub struct PackedRevocation {
    pub bytes: Vec<u8>,
    names: Rank,
}

/// The rank of an enrollment: whether it is cut off, and where it lies in the log. Receivers are likeliest to hold the
/// lowest, since a cut-off enrollment is no longer passed on, and a thief's own enrollments come later.
type Rank = (bool, Position);

const NAMES_NONE: Rank = (true, Position::MAX);

fn rank_of(view: &View, link: &EnrollmentLink) -> Result<Rank> {
    Ok((view.first_revoked(&link.chain)?.is_some(), link.at))
}

impl PackedRevocation {
    /// A form with a lower rank is likelier to be understood.
    pub fn rank(&self) -> (Rank, usize) {
        (self.names, self.bytes.len())
    }
}

pub enum UnpackOutcome {
    /// The revoked key, the revocation, and the form in which it came.
    Revocation(Key, Fact, PackedRevocation),
    UnknownEnrollment,
    Malformed,
}

/// The best form that unpacks to the very same bytes here.
pub fn pack(view: &View, fact: &Fact) -> Result<PackedRevocation> {
    for bytes in short_forms(view, fact)? {
        if let UnpackOutcome::Revocation(_, rebuilt, packed) = unpack(view, &bytes)?
            && rebuilt == *fact
        {
            return Ok(packed);
        }
    }
    Ok(whole(fact))
}

pub fn whole(fact: &Fact) -> PackedRevocation {
    PackedRevocation { bytes: [&[WHOLE], fact.bytes()].concat(), names: NAMES_NONE }
}

/// The forms that `fact` may have, the best first.
fn short_forms(view: &View, fact: &Fact) -> Result<Vec<Vec<u8>>> {
    let Some(revocation) = fact.as_revocation() else { return Ok(Vec::new()) };
    let packed = |form: u8, name: &[u8], by: &[u8]| {
        [&[form][..], &fact.date().to_be_bytes(), &fact.signature().0, name, by].concat()
    };
    let signers = |list: &[Key]| pack_signers(list, fact.author(), revocation.cosignatures());
    if let Some(root) = place(view.roots(), revocation.key) {
        return Ok(Vec::from_iter(signers(view.roots()).map(|by| packed(OF_ROOT, &[root], &by))));
    }
    let (form, by) = match &revocation.proof {
        Proof::Itself => (ON_CHAIN, Some(vec![0])),
        Proof::Sponsor { path } => (ON_CHAIN, Some(vec![path.len() as u8])),
        Proof::Guardians { guardians, .. } => (BY_GUARDIANS, signers(&guardians.keys)),
        Proof::Roots { .. } => (OF_ROOT, None),
    };
    let Some(by) = by else { return Ok(Vec::new()) };
    let links = oldest_enrollments(view, &revocation.key)?;
    Ok(links.iter().map(|link| packed(form, &link.fact.id().0[..ID_BYTES], &by)).collect())
}

/// The first enrollment of `key`, and its first few live ones in each role. Those from before a theft are among them,
/// however many the thief has added.
fn oldest_enrollments(view: &View, key: &Key) -> Result<Vec<Arc<EnrollmentLink>>> {
    let mut links = Vec::from_iter(view.first_enrollment(key)?);
    for highest in [Role::Admin, Role::Device, Role::Subkey] {
        let wanted = EnrollmentFilter { name: [highest as u8; 32], highest, ..EnrollmentFilter::ANY };
        links.extend(view.live_enrollments(key, wanted, view.caps().further_enrollments)?);
    }
    let ranked: BTreeMap<Rank, _> =
        links.into_iter().map(|link| rank_of(view, &link).map(|rank| (rank, link))).try_collect()?;
    Ok(ranked.into_values().collect())
}

/// `None` if one of them is not in `list`.
fn pack_signers(list: &[Key], author: Key, cosignatures: &[Cosignature]) -> Option<Vec<u8>> {
    let mut bytes = vec![place(list, author)?];
    for cosignature in cosignatures {
        bytes.push(place(list, cosignature.signer)?);
        bytes.extend(cosignature.signature.0);
    }
    Some(bytes)
}

fn place(list: &[Key], key: Key) -> Option<u8> {
    list.iter().position(|listed| *listed == key)?.try_into().ok()
}

/// It reads one enrollment, and at most the seven above it.
pub fn unpack(view: &View, bytes: &[u8]) -> Result<UnpackOutcome> {
    let unpacked =
        |fact: Option<Fact>, names| match fact.as_ref().and_then(Fact::as_revocation).zip(fact.clone()) {
            Some((revocation, fact)) => UnpackOutcome::Revocation(
                revocation.key,
                fact,
                PackedRevocation { bytes: bytes.into(), names },
            ),
            None => UnpackOutcome::Malformed,
        };
    if let [WHOLE, fact @ ..] = bytes {
        return Ok(unpacked(Fact::decode(fact).ok(), NAMES_NONE));
    }
    let Some((form, date, signature, fields)) = split(bytes) else { return Ok(UnpackOutcome::Malformed) };
    let (names, parts) = match (form, fields.split_first_chunk::<ID_BYTES>()) {
        (OF_ROOT, _) => ((false, 0), of_root(view.roots(), fields)),
        (ON_CHAIN | BY_GUARDIANS, Some((id, by))) => {
            let Some(link) = enrollment(view, id)? else { return Ok(UnpackOutcome::UnknownEnrollment) };
            (
                rank_of(view, &link)?,
                if form == ON_CHAIN { on_chain(view, link, by)? } else { by_guardians(&link, by) },
            )
        }
        _ => return Ok(UnpackOutcome::Malformed),
    };
    let assemble = |(author, revocation)| {
        let (network_tag, body) = (view.network().network_tag(), Body::Revocation(revocation));
        Fact::assemble(Statement { network_tag, author, via: None, date, body }, &signature).ok()
    };
    Ok(unpacked(parts.and_then(assemble), names))
}

fn split(bytes: &[u8]) -> Option<(u8, Date, Signature, &[u8])> {
    let (form, rest) = bytes.split_first()?;
    let (date, rest) = rest.split_first_chunk()?;
    let (signature, fields) = rest.split_first_chunk()?;
    Some((*form, Date::from_be_bytes(*date), Signature(*signature), fields))
}

/// Of several facts with this prefix it takes the oldest, since a thief can only imitate one that already
/// exists.
fn enrollment(view: &View, id: &[u8; ID_BYTES]) -> Result<Option<Arc<EnrollmentLink>>> {
    view.with_id_prefix(id)?.next().transpose()?.map_or(Ok(None), |record| view.link_from(record))
}

/// A revocation's author, and its body.
type AuthorAndBody = (Key, Revocation);

fn on_chain(view: &View, link: Arc<EnrollmentLink>, fields: &[u8]) -> Result<Option<AuthorAndBody>> {
    let key = link.enrollment().key;
    let steps = match *fields {
        [0] => return Ok(Some((key, Revocation { key, proof: Proof::Itself }))),
        [steps] if usize::from(steps) <= MAX_CHAIN => usize::from(steps),
        _ => return Ok(None),
    };
    let (mut path, mut next) = (Vec::new(), Some(link));
    while let Some(link) = next {
        path.extend(PathConsent::in_fact(&link.fact));
        if path.len() == steps {
            return Ok(Some((link.fact.author(), Revocation { key, proof: Proof::Sponsor { path } })));
        }
        next = view.link_above(&link.fact)?;
    }
    Ok(None)
}

fn by_guardians(link: &EnrollmentLink, fields: &[u8]) -> Option<AuthorAndBody> {
    let (sponsor, enrollment) = (link.fact.author(), link.enrollment());
    let (author, cosignatures) = unpack_signers(&enrollment.guardians.keys, fields)?;
    let (guardians, consent) = (enrollment.guardians.clone(), enrollment.consent);
    let proof = Proof::Guardians { sponsor, guardians, consent, cosignatures };
    Some((author, Revocation { key: enrollment.key, proof }))
}

fn of_root(roots: &[Key], fields: &[u8]) -> Option<AuthorAndBody> {
    let (root, by) = fields.split_first()?;
    let (key, (author, cosignatures)) = (*roots.get(usize::from(*root))?, unpack_signers(roots, by)?);
    let is_own = author == key && cosignatures.is_empty();
    Some((
        author,
        Revocation { key, proof: if is_own { Proof::Itself } else { Proof::Roots { cosignatures } } },
    ))
}

fn unpack_signers(list: &[Key], bytes: &[u8]) -> Option<(Key, Vec<Cosignature>)> {
    let at = |place: u8| list.get(usize::from(place)).copied();
    let (author, rest) = bytes.split_first()?;
    let (cosignatures, []) = rest.as_chunks::<COSIGNATURE_BYTES>() else { return None };
    let cosignature = |&[place, signature @ ..]: &[u8; COSIGNATURE_BYTES]| {
        Some(Cosignature { signer: at(place)?, signature: Signature(signature) })
    };
    Some((at(*author)?, cosignatures.iter().map(cosignature).collect::<Option<_>>()?))
}
