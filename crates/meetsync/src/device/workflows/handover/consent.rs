//! The fact by which a key consents to a successor. It spreads like any other fact, so nobody has to carry it.
//!
//! The trust rules do not know this kind of fact. So it changes no verdict, and earlier releases forward it.

use itertools::Itertools;

use crate::fact::{Body, Consent, Fact, Key, Signature};
use crate::store::{Result, Subtree};
use crate::trust::{Grant, Trust};

const KIND: u8 = 5;
/// An honest key's consents are far fewer.
const MAX_READ: usize = 4096;

pub fn body(successor: Key, consent: &Consent) -> Body {
    Body::Unknown { kind: KIND, bytes: [&successor.0[..], &consent.signature.0].concat() }
}

pub fn is_consent(fact: &Fact) -> bool {
    parse(fact).is_some()
}

/// The successor, and the signature of the consent.
fn parse(fact: &Fact) -> Option<(Key, Signature)> {
    let Body::Unknown { kind: KIND, bytes } = fact.body() else { return None };
    let (successor, signature) = bytes.split_first_chunk()?;
    Some((Key(*successor), Signature(signature.try_into().ok()?)))
}

/// The good consent to `successor` that the last key of `signer` has published under that chain, even if that is
/// cut off. It names the guardians of the enrollment under which it was published, so a handover cannot shed them.
pub fn find(trust: &Trust, signer: &Subtree, successor: Key) -> Result<Option<Consent>> {
    let view = trust.view();
    for found in view.facts_of_kind(signer, KIND)?.take(MAX_READ) {
        let (_, fact) = found?;
        let Some((_, signature)) = parse(&fact).filter(|(named, _)| *named == successor) else { continue };
        let Some(link) = view.link_above(&fact)? else { continue };
        let consent =
            Consent { key: fact.author(), guardians: link.enrollment().guardians.clone(), signature };
        // Only the first is checked, since a stolen key can publish any number of bad ones.
        return Ok(consent.is_to(view.network(), successor).then_some(consent));
    }
    Ok(None)
}

/// Whether `key`, or one above it, has consented to a successor who is trusted. That one may have taken it over, even if
/// the leaver's revocation has come here first.
pub fn may_be_taken_over(trust: &Trust, key: &Key) -> Result<bool> {
    for chain in trust.grants(key)?.iter().map(Grant::subtree).unique() {
        if has_trusted_successor(trust, &chain, |_| true)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a key of `chain` has consented to a successor who is trusted, and whom the caller `counts`.
pub fn has_trusted_successor(trust: &Trust, chain: &Subtree, counts: impl Fn(&Key) -> bool) -> Result<bool> {
    // No handover helps the keys above the last revoked one.
    for depth in (1..=chain.len()).rev() {
        if trust.is_revoked(&chain[depth - 1])? {
            break;
        }
        for found in trust.view().facts_of_kind(&chain.up_to(depth), KIND)?.take(MAX_READ) {
            if let Some((successor, _)) = parse(&found?.1)
                && counts(&successor)
                && trust.looks_trusted(&successor)?
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether [`find`] would find a new consent under that chain, and finds no other. Otherwise a key store whose
/// signatures are random could be made to publish one again and again.
pub fn is_missing(trust: &Trust, signer: &Subtree, successor: Key) -> Result<bool> {
    let mut read = 0;
    for found in trust.view().facts_of_kind(signer, KIND)?.take(MAX_READ) {
        if parse(&found?.1).is_some_and(|(named, _)| named == successor) {
            return Ok(false);
        }
        read += 1;
    }
    Ok(read < MAX_READ)
}
