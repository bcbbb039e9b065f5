//! Signing with the device's own key. Each fact is stored before it is returned, unless it is for later.

use std::sync::Arc;

use itertools::Itertools;

use crate::device::{CallerError, Device, DiskError, Error, RevocationPlan};
use crate::fact::{
    Author, Body, Consent, Cosignature, Date, Enrollment, Fact, FactId, Key, Label, Notice, Revocation, Role,
    Scope,
};
use crate::ingest::Intake;
use crate::store::{EnrollmentLink, Subtree};
use crate::trust::{Grant, Standing, Trust};

/// What a privileged signature does on a stale device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WhenStale {
    /// Fail with [`Error::Stale`].
    Refuse,
    /// A network's founder has nobody to meet yet.
    // Off by default wherever it is offered, as `even_if_stale`, since the signer may have missed a revocation or a
    // newer roster. It lets a device sign without a meeting (gain not measured). Use it for a founder, or when no
    // peer can be reached and the signature cannot wait. It has no journal entry of its own; journal/decisions/agreement.md
    // says what stale means.
    SignAnyway,
}

/// What a sponsor chooses when it enrolls a key. The key's consent covers none of it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Terms {
    /// What the key may do.
    pub role: Role,
    /// By default, the sponsor's.
    pub scope: Option<Scope>,
    /// What people are to call it. A key that is trusted already gets another label only with a higher role.
    pub label: Option<Label>,
    /// Zero leaves it at the default.
    pub allowance_mb: u32,
    /// A team whose roster may list the key already, though it is a new one.
    pub listed_in: Option<Scope>,
    /// Enrolls a key that has been enrolled before, or that a roster lists, unless it is revoked.
    // Off by default, since the key's thief may be the one who asks. It gives a key a second sponsor (gain not
    // measured): use it only with its owner in front of you. See journal/bugs/bug-512-an-app-enrolls-a-known-key.md.
    pub even_if_known: bool,
    /// Grants the request of a device whose earlier key is revoked.
    // Off by default, since the thief may be the one who asks. It gives a revoked tablet a new key (gain not
    // measured): use it only with the tablet in your hands. See journal/bugs/bug-754-an-app-rescues-a-revoked-key.md.
    pub even_if_revoked: bool,
}

impl Terms {
    /// The role in the sponsor's scope, with no label and the default allowance.
    pub fn new(role: Role) -> Self {
        Self {
            role,
            scope: None,
            label: None,
            allowance_mb: 0,
            listed_in: None,
            even_if_known: false,
            even_if_revoked: false,
        }
    }
}

impl Device {
    /// Sponsors the key that gave `consent`. Without a scope, it gets that of this device. It refuses a key that
    /// [is not new](Device::check_is_new).
    pub fn enroll(
        &self,
        consent: Consent,
        role: Role,
        scope: Option<Scope>,
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        self.enroll_with(consent, Terms { scope, ..Terms::new(role) }, when_stale)
    }

    /// As [`Device::enroll`], with further [`Terms`].
    pub fn enroll_with(&self, consent: Consent, terms: Terms, when_stale: WhenStale) -> Result<Fact, Error> {
        Ok(self.enroll_all(vec![(consent, terms)], when_stale)?.swap_remove(0))
    }

    /// As [`Device::enroll_with`] for each, in one commit. After an error some of them may be in force.
    pub fn enroll_all(&self, keys: Vec<(Consent, Terms)>, when_stale: WhenStale) -> Result<Vec<Fact>, Error> {
        self.enroll_all_with_requests(keys, &[], when_stale)
    }

    /// Enrolls a key of this sponsor's again, with a larger allowance and all else as it was. It reuses the
    /// consent, so the key need not be near. If the key has that much already, nothing is signed, and the
    /// enrollment that gives it is returned.
    pub fn raise_allowance(
        &self,
        key: &Key,
        allowance_mb: u32,
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        self.grant_to_sign(when_stale, None, |_| true)?;
        let trust = self.trust()?;
        let mut largest: Option<Arc<EnrollmentLink>> = None;
        for link in trust.view().enrollments(key)? {
            let link = link?;
            let is_larger = largest
                .as_ref()
                .is_none_or(|held| link.enrollment().allowance_mb > held.enrollment().allowance_mb);
            if is_larger && link.fact.author() == self.key() && trust.is_live(&link.chain.child(*key))? {
                largest = Some(link);
            }
        }
        let Some(largest) = largest else {
            let is_known = trust.standing(key)? != Standing::Unknown;
            return Err(if is_known {
                Error::Caller(CallerError::NotEntitled)
            } else {
                Error::Caller(CallerError::UnknownKey(*key))
            });
        };
        if largest.enrollment().allowance_mb >= allowance_mb {
            return Ok(largest.fact.clone());
        }
        let raised = Enrollment { allowance_mb, ..largest.enrollment().clone() };
        let fact =
            self.sign(largest.fact.via().expect("an enrollment has a `via`"), Body::Enrollment(raised))?;
        self.keep_while_live(std::slice::from_ref(&fact), &[largest.subtree()]).map(|()| fact)
    }

    /// Whether any enrollment of `key` names this device as a guardian.
    pub fn is_guardian_of(&self, key: &Key) -> Result<bool, Error> {
        Ok(self.grant_guarded_by(key, &self.key())?.is_some())
    }

    /// Finds the way for this device to revoke `key` that needs no cosigners, or else by the guardians of
    /// its live enrollment in the highest role that has been held longest: the key's thief can give it others.
    /// Within a role, one that names this device as a guardian comes first.
    pub fn plan_revocation(&self, key: Key) -> Result<RevocationPlan, Error> {
        let author = self.key();
        let trust = self.trust()?;
        let mut best: Option<(_, u8, Grant)> = None;
        // All its sponsors: an accomplice can give a key any number of them, to hide the one that matters.
        // Every peer holds the first, if it is live, and so can be sent the revocation without its consents.
        let first = trust
            .view()
            .first_enrollment(&key)?
            .map(|link| trust.grant(&link.fact.id(), &key))
            .transpose()?;
        for target in first.flatten().map(Ok).into_iter().chain(trust.all_grants(&key)?) {
            let target = target?;
            let Some(needed) = cosignatures_needed(&target, &author) else { continue };
            let by_guardians = (needed > 0).then(|| (target.role, !target.guardians.keys.contains(&author)));
            let rank = (needed > 0, !trust.is_live(&target.chain)?, by_guardians);
            if best.as_ref().is_none_or(|(best, ..)| rank < *best) {
                best = Some((rank, needed, target));
            }
            if rank == (false, false, None) {
                break;
            }
        }
        match best {
            Some((_, cosignatures_needed, Grant { id: enrollment, guardians, .. })) => {
                Ok(RevocationPlan { author, key, enrollment, guardians, cosignatures_needed })
            }
            // Its revocation may be held, but that does not show who is above it.
            None if trust.all_grants(&key)?.next().transpose()?.is_none() => {
                Err(Error::Caller(CallerError::UnknownKey(key)))
            }
            None => Err(Error::Caller(CallerError::NotEntitled)),
        }
    }

    /// Revokes a key, and returns the revocation. It works when stale, and when this device is itself cut off or
    /// revoked. That of an admin or a device is stored with a notice, unless it cuts this device off.
    ///
    /// A [`DiskError`] does not undo it: a revocation that was signed is kept, and takes effect once the disk takes it.
    pub fn revoke(&self, plan: &RevocationPlan, cosignatures: Vec<Cosignature>) -> Result<Fact, Error> {
        let (revocation, notice) = self.sign_revocation(plan, cosignatures, None)?;
        let revocation = self.keep_with(revocation, notice)?;
        self.follow_up_revocations(&[plan.key]);
        Ok(revocation)
    }

    /// Call this once the device has revoked `keys`. Errors here are not returned, since they must not make the
    /// revocation look like a failure.
    pub(in crate::device) fn follow_up_revocations(&self, keys: &[Key]) {
        if let Err(error) = self.note_revoked_here(keys) {
            tracing::debug!(%error, "could not note which later keys of the revoked one were known");
        }
        for key in keys {
            if let Err(error) = self.repeat_vouching_of(*key) {
                tracing::warn!(%error, "could not pass on which earlier keys the revoked one has named");
            }
        }
    }

    /// Signs and checks a revocation, but does not store it. Whoever is given the facts that this returns can
    /// revoke the key at any time, by adding them to any device: they are its notice, if it has one, and the revocation.
    pub fn revoke_later(
        &self,
        plan: &RevocationPlan,
        cosignatures: Vec<Cosignature>,
    ) -> Result<Vec<Fact>, Error> {
        let (revocation, notice) = self.sign_revocation(plan, cosignatures, None)?;
        Ok(notice.into_iter().chain([revocation]).collect())
    }

    /// The best chain of enrollments from a root down to `key`. A new device needs that besides the charter.
    pub fn chain(&self, key: &Key) -> Result<Vec<Fact>, Error> {
        let trust = self.trust()?;
        let grant = trust.best_grant(key)?.ok_or(CallerError::UnknownKey(*key))?;
        Ok(trust.ancestry(&grant.id)?)
    }

    /// The enrollment, and the chain that it is signed under.
    pub(in crate::device) fn sign_enrollment(
        &self,
        consent: Consent,
        terms: Terms,
        when_stale: WhenStale,
    ) -> Result<(Fact, Subtree), Error> {
        let Terms { role, scope, label, allowance_mb, .. } = terms;
        let fits = |grant: &Grant| grant.may_enroll(role, scope.as_ref().unwrap_or(&grant.scope));
        let via = self.grant_to_sign(when_stale, None, fits)?;
        let under = via.subtree();
        let enrollment = Enrollment::new(consent, role, scope.unwrap_or(via.scope));
        Ok((self.sign(via.id, Body::Enrollment(Enrollment { label, allowance_mb, ..enrollment }))?, under))
    }

    /// The enrollment under which to sign. The device must have a fresh agreement on its chain and, for a roster, on
    /// the team's highest version.
    pub(in crate::device) fn grant_to_sign(
        &self,
        when_stale: WhenStale,
        team: Option<&Scope>,
        fits: impl Fn(&Grant) -> bool,
    ) -> Result<Grant, Error> {
        if when_stale == WhenStale::SignAnyway {
            return self.kept_grant(&self.trust()?, fits);
        }
        let context = self.answer_context()?;
        let grant = self.kept_grant(&context.trust, fits)?;
        Ok(context.require(&grant, team).map(|()| grant)?)
    }

    /// Whether the device may sign under `grant`. In any other scope no meeting would pass its facts on.
    pub(in crate::device) fn keeps(&self, grant: &Grant) -> bool {
        self.store().keep().is_none_or(|keep| keep.holds(&grant.scope))
    }

    /// As [`Self::own_grant`], in a scope that it [keeps](Self::keeps).
    pub(in crate::device) fn kept_grant(
        &self,
        trust: &Trust,
        fits: impl Fn(&Grant) -> bool,
    ) -> Result<Grant, Error> {
        match self.own_grant(trust, |grant| fits(grant) && self.keeps(grant)) {
            Err(Error::Caller(CallerError::NotEntitled)) => {
                Err(CallerError::OwnScopeNotKept(self.own_grant(trust, fits)?.scope).into())
            }
            found => found,
        }
    }

    /// A live enrollment of this device that `fits`. What it signed under any other would be cut off at once.
    fn own_grant(&self, trust: &Trust, fits: impl Fn(&Grant) -> bool) -> Result<Grant, Error> {
        if !trust.is_revoked(&self.key())? {
            for grant in trust.all_grants(&self.key())? {
                let grant = grant?;
                if fits(&grant) && trust.is_live(&grant.chain)? {
                    return Ok(grant);
                }
            }
        }
        Err(Error::Caller(CallerError::NotEntitled))
    }

    /// For plans that need no cosigners. They all get one date, since none is later than another.
    pub(in crate::device) fn sign_revocations(
        &self,
        plans: &[RevocationPlan],
    ) -> Result<Vec<(Fact, Option<Fact>)>, Error> {
        let date = self.date_of_next_revocation(&self.trust()?);
        plans.iter().map(|plan| self.sign_revocation(plan, Vec::new(), Some(date))).collect()
    }

    /// A valid revocation, and its notice if it is due one.
    fn sign_revocation(
        &self,
        plan: &RevocationPlan,
        cosignatures: Vec<Cosignature>,
        date: Option<Date>,
    ) -> Result<(Fact, Option<Fact>), Error> {
        let (trust, key) = (self.trust()?, plan.key);
        let charter = self.charter().as_charter().ok_or(CallerError::BadCharter)?;
        // A cosignature names no enrollment, so the true guardians can revoke even if the plan chose a thief's decoy
        // enrollment, or one that a compaction has dropped since.
        let planned = match trust.grant(&plan.enrollment, &key)? {
            Some(planned) => planned,
            None => trust.all_grants(&key)?.next().ok_or(CallerError::UnknownKey(key))??,
        };
        let planned_id = planned.id;
        let signers: Vec<Key> = cosignatures.iter().map(|cosignature| cosignature.signer).collect();
        let suffices = |grant: &Grant| {
            cosignatures_needed(grant, &self.key()).is_some_and(|needed| {
                signers.iter().filter(|signer| grant.guardians.keys.contains(signer)).count() >= needed.into()
            })
        };
        let mut grants = [Ok(planned)].into_iter().chain(trust.all_grants(&key)?);
        let basis = grants.find(|grant| grant.as_ref().map_or(true, suffices)).transpose()?;
        let ancestry = trust.ancestry(&basis.map_or(planned_id, |grant| grant.id))?;
        let body = Revocation::by(self.key(), key, charter, &ancestry, cosignatures);
        let author =
            Author { signer: &*self.0.identity.signer, network: self.network(), via: self.network() };
        let date = date.unwrap_or_else(|| self.date_of_next_revocation(&trust));
        let revocation = author.sign(date, Body::Revocation(body))?;
        self.0.ledger.check(trust.view(), &revocation)??;

        let highest = trust.view().enrollments(&key)?.next().transpose()?;
        if highest.is_none_or(|link| link.enrollment().role == Role::Subkey) {
            return Ok((revocation, None));
        }
        let notice = match self.own_grant(&trust, |grant| !grant.subtree().contains(&key)) {
            Err(Error::Caller(CallerError::NotEntitled)) => None,
            grant => Some(self.sign(grant?.id, Body::Notice(Notice { revocation: revocation.clone() }))?),
        };
        Ok((revocation, notice))
    }

    /// The present time, or one second after this device's last revocation. Only the dates tell a carrier which
    /// revocation is the latest.
    fn date_of_next_revocation(&self, trust: &Trust) -> Date {
        // Neither a failed read nor a flood of others' revocations may hold up this one.
        const MOST_READ: usize = 256;
        let now = self.0.platform.clock.date();
        let own_date = |fact: &Fact| fact.revocation().filter(|it| it.author() == self.key()).map(Fact::date);
        let latest = trust.view().latest_member_revocations().into_iter().flatten();
        let among_latest =
            latest.take(MOST_READ).map_while(Result::ok).find_map(|record| own_date(&record.fact));
        // The index has each signer's notices apart, so no other's revocations stand in the way of those.
        let in_last_notice = |grant: &Grant| {
            let at = trust
                .view()
                .positions_of_kind(&grant.subtree(), Notice::KIND)
                .ok()?
                .map_while(Result::ok)
                .last()?;
            own_date(&trust.view().read(at).ok()?.fact)
        };
        let grants = trust.grants(&self.key()).unwrap_or_default();
        let dates =
            grants.iter().unique_by(|grant| &grant.chain).filter_map(in_last_notice).chain(among_latest);
        // A script can sign thousands of revocations in a row. A date that is further ahead than this came from a wrong
        // clock.
        let soon = now..now.saturating_add(3600);
        dates.filter(|date| soon.contains(date)).max().map_or(now, |last| last + 1)
    }

    pub(in crate::device) fn sign(&self, via: FactId, body: Body) -> Result<Fact, Error> {
        let author = Author { signer: &*self.0.identity.signer, network: self.network(), via };
        Ok(author.sign(self.0.platform.clock.date(), body)?)
    }

    /// Stores facts of this device's own, unless one of `chains` was cut off while its key store waited.
    pub(in crate::device) fn keep_while_live(&self, facts: &[Fact], chains: &[Subtree]) -> Result<(), Error> {
        self.keep_if(&[facts, &self.copies_under_other_chains(facts)?].concat(), |trust| {
            for chain in chains {
                if !trust.is_live(chain)? {
                    return Err(CallerError::NotEntitled.into());
                }
            }
            Ok(())
        })
    }

    /// Stores both facts. On a full disk the first may be taken without the other.
    pub(super) fn keep_with(&self, fact: Fact, other: Option<Fact>) -> Result<Fact, Error> {
        self.keep_with_notices(std::slice::from_ref(&fact), other.as_slice()).map(|()| fact)
    }

    /// Stores all in one commit. On a full disk `facts` may be taken without the `notices`.
    pub(in crate::device) fn keep_with_notices(&self, facts: &[Fact], notices: &[Fact]) -> Result<(), Error> {
        let mut intakes = self.0.ledger.add_own(&facts.iter().chain(notices).collect_vec())?.into_iter();
        facts.iter().try_for_each(|_| is_in_force(intakes.next()))
    }

    pub(in crate::device) fn keep_all(&self, facts: &[Fact]) -> Result<(), Error> {
        self.0.ledger.add_own(facts)?.into_iter().map(Some).try_for_each(is_in_force)
    }

    /// Stores the facts only if `check` passes, under the lock that stores them. It must take no other lock.
    pub(in crate::device) fn keep_if(
        &self,
        facts: &[Fact],
        check: impl Fn(&Trust) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut checked = Ok(());
        let intakes = self.0.ledger.add_own_if(facts, &mut |trust| {
            checked = check(trust);
            checked.is_ok()
        })?;
        checked?;
        intakes.into_iter().map(Some).try_for_each(is_in_force)
    }
}

fn is_in_force(intake: Option<Intake>) -> Result<(), Error> {
    match intake {
        Some(Intake::Stored | Intake::AlreadyHeld) => Ok(()),
        Some(Intake::Refused(refusal)) => Err(refusal.into()),
        // The fact's `via` was held a moment ago.
        Some(Intake::Pending) | None => {
            Err(Error::Disk(DiskError::Damaged("a repair lost a fact that this one names".into())))
        }
    }
}

/// How many guardians besides `author` must sign to revoke `target`, if that can be done at all.
pub(in crate::device) fn cosignatures_needed(target: &Grant, author: &Key) -> Option<u8> {
    if target.subtree().contains(author) {
        return Some(0);
    }
    (target.guardians.quorum > 0).then(|| target.guardians.needed_besides(author))
}
