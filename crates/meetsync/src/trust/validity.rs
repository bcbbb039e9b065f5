//! Who may say what. It depends on a fact and those that it names, never on who is revoked.

use serde::{Deserialize, Serialize};

use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Body, Cosignature, Fact, FactId, Guardians, Key, Role, Scope};
use crate::store::{Link, Result, Subtree, View};

/// What an enrollment gives its key. The charter gives one to each root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub id: FactId,
    pub key: Key,
    pub role: Role,
    pub scope: Scope,
    pub guardians: Guardians,
    /// The enrollment's chain, which is empty for a root.
    pub chain: Subtree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unauthorised {
    #[error("its `via` does not enroll its author")]
    WrongVia,
    #[error("its author may not enroll that role in that scope")]
    MayNotEnroll,
    #[error("its chain would have more than {MAX_CHAIN} authors")]
    ChainTooLong,
    #[error("the key is on its own chain")]
    KeyOnChain,
    #[error("the enrollment that it names is not one of the revoked key")]
    WrongEnrollment,
    #[error("its signers are not the key itself, one above it, or a quorum of its guardians")]
    MayNotRevoke,
    #[error("its author is not an admin of that team")]
    MayNotSignRoster,
}

impl Grant {
    pub(super) fn of_root(charter: &Fact, key: &Key) -> Option<Self> {
        let guardians = charter.as_charter().filter(|charter| charter.roots.contains(key))?.guardians_of(key);
        Some(Self {
            id: charter.id(),
            key: *key,
            role: Role::Admin,
            scope: Scope::ALL,
            guardians,
            chain: Subtree::default(),
        })
    }

    /// The grant that `enrollment` makes if it is valid, with `chain` as its chain.
    fn of_enrollment(enrollment: &Fact, chain: Subtree) -> Option<Self> {
        let body = enrollment.as_enrollment()?.clone();
        Some(Self {
            id: enrollment.id(),
            key: body.key,
            role: body.role,
            scope: body.scope,
            guardians: body.guardians,
            chain,
        })
    }

    pub(super) fn of_link(link: &Link) -> Option<Self> {
        Self::of_enrollment(&link.fact, link.chain.clone())
    }

    /// What a chain grants its last key, judged from the charter alone. It counts only if its signatures are good.
    pub(super) fn of_chain(charter: &Fact, chain: &[Fact]) -> Option<Self> {
        chain.iter().try_fold(Self::of_root(charter, &chain.first()?.author())?, |author, fact| {
            let follows = (fact.via(), fact.author()) == (author.id, author.key);
            (follows && permits(&author, fact, None).is_ok()).then_some(())?;
            Self::of_enrollment(fact, author.chain.child(author.key))
        })
    }

    /// All that the key signs under this grant.
    pub fn subtree(&self) -> Subtree {
        self.chain.child(self.key)
    }

    pub fn may_enroll(&self, role: Role, scope: &Scope) -> bool {
        let may_give_role = self.role == Role::Admin || (self.role, role) == (Role::Device, Role::Subkey);
        may_give_role && self.scope.holds(scope)
    }

    pub fn may_sign_roster(&self, team: &Scope) -> bool {
        self.role == Role::Admin && self.scope.holds(team)
    }
}

pub fn may_revoke(target: &Grant, author: &Key, cosignatures: &[Cosignature]) -> bool {
    let signed = |guardian: &&Key| *guardian == author || cosignatures.iter().any(|c| c.signer == **guardian);
    let votes = target.guardians.keys.iter().filter(signed).count();
    *author == target.key
        || target.chain.contains(author)
        || (1..=votes).contains(&target.guardians.quorum.into())
}

/// The valid enrollment `id`, if it enrolls `key`.
pub(super) fn grant(view: &View, charter: &Fact, id: &FactId, key: &Key) -> Result<Option<Grant>> {
    if *id == charter.id() {
        return Ok(Grant::of_root(charter, key));
    }
    Ok(view.link(id)?.and_then(|link| Grant::of_link(&link)).filter(|grant| grant.key == *key))
}

/// Judges a fact all of whose names are held.
pub(crate) fn check(view: &View, charter: &Fact, fact: &Fact) -> Result<Result<(), Unauthorised>> {
    let Some(author) = grant(view, charter, &fact.via(), &fact.author())? else {
        return Ok(Err(Unauthorised::WrongVia));
    };
    let target = match fact.as_revocation() {
        Some(revocation) => grant(view, charter, &revocation.enrollment, &revocation.key)?,
        None => None,
    };
    Ok(permits(&author, fact, target.as_ref()))
}

fn permits(author: &Grant, fact: &Fact, target: Option<&Grant>) -> Result<(), Unauthorised> {
    let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
    match fact.body() {
        Body::Charter(_) => Err(Unauthorised::WrongVia),
        Body::Enrollment(enrollment) => {
            require(author.may_enroll(enrollment.role, &enrollment.scope), Unauthorised::MayNotEnroll)?;
            require(author.chain.len() < MAX_CHAIN, Unauthorised::ChainTooLong)?;
            require(
                enrollment.key != author.key && !author.chain.contains(&enrollment.key),
                Unauthorised::KeyOnChain,
            )
        }
        Body::Revocation(revocation) => {
            let target = target.ok_or(Unauthorised::WrongEnrollment)?;
            require(may_revoke(target, &author.key, &revocation.cosignatures), Unauthorised::MayNotRevoke)
        }
        Body::Roster(roster) => require(author.may_sign_roster(&roster.team), Unauthorised::MayNotSignRoster),
        // Devices that know the kind must keep the same facts as those that do not.
        Body::Unknown { .. } => Ok(()),
    }
}
