//! The sponsor's side of a request: what is known of its keys, and enrolling it.

use std::collections::HashSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::device::sign::consenting::new_guardians;
use crate::device::{CallerError, Device, Error, Terms, WhenStale};
use crate::fact::{Consent, Fact, Key, KeyUse, Role, Scope};
use crate::ticket::{Request, WholeRequest};
use crate::trust::{Grant, Standing, Trust};

/// What a sponsor must know of a request before it enrolls the key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct RequestReview {
    /// That of the key that asks.
    pub standing: Standing,
    /// The request says that this key is not a new one.
    pub keeps_key: bool,
    /// The key has signed for a later one, so only a backup may still have its secret.
    #[serde(default)]
    pub is_given_up: bool,
    /// The teams whose rosters in force list the key. If it is unknown, a compaction may have dropped its enrollment.
    pub listed_in: Vec<Scope>,
    /// In a move or a rescue, the key by which the device was last known.
    pub old: Option<Key>,
    /// Whether the new key has signed for `old` too. If not, it may be another's request, and inherits nothing unasked.
    pub inherits: bool,
    /// `old`, or a key that followed it, if that is revoked. The request may then be its thief's.
    pub revoked: Option<Key>,
    /// The keys that the request proves its device to have had, the latest first.
    pub earlier: Vec<Key>,
    /// A new guardian that is revoked or cut off, or whose device has given it up. No such request is enrolled.
    #[serde(default)]
    pub fallen_guardian: Option<Key>,
}

impl RequestReview {
    /// False if the key may have been enrolled before, and so stolen since. A place in `team`, which the sponsor is about
    /// to give it anyway, is no sign of that.
    pub fn is_new(&self, team: Option<&Scope>) -> bool {
        self.standing == Standing::Unknown
            && !self.keeps_key
            && !self.is_given_up
            && self.listed_in.iter().all(|one| Some(one) == team)
    }

    /// Refuses a key that [is not new](Self::is_new), unless `even_if_known`, and a revoked key always.
    pub fn check_is_new(&self, team: Option<&Scope>, even_if_known: bool) -> Result<(), CallerError> {
        let may_enroll = self.is_new(team) || (even_if_known && self.standing.may_be_enrolled(true));
        may_enroll.then_some(()).ok_or(CallerError::KnownKey(self.standing))
    }

    /// Refuses a request with a [fallen guardian](Self::fallen_guardian).
    pub fn check_guardians(&self) -> Result<(), CallerError> {
        self.fallen_guardian.map_or(Ok(()), |key| Err(CallerError::FallenGuardian(key)))
    }

    /// Refuses the request of a device whose earlier key is revoked, unless `even_if_revoked`.
    pub fn check_not_revoked(&self, even_if_revoked: bool) -> Result<(), CallerError> {
        self.revoked
            .filter(|_| !even_if_revoked)
            .map_or(Ok(()), |old| Err(CallerError::RevokedRequester(old)))
    }
}

impl WholeRequest {
    /// Refuses a guardian that this request gives up, or that the device knows to be `revoked`, as its sponsor would. Call
    /// it before the old secret is erased. A cut-off guardian may have been handed over unheard, so the sponsor judges that.
    pub fn check_guardians(&self, revoked: &[Key]) -> Result<(), Error> {
        let (guardians, earlier) = (&self.request.consent.guardians.keys, self.earlier_keys());
        let fallen = guardians.iter().find(|key| revoked.contains(key) || earlier.contains(key));
        fallen.map_or(Ok(()), |key| Err(CallerError::FallenGuardian(*key).into()))
    }
}

impl Device {
    /// Reviews requests that have passed [`Request::check`]. It reads every team's roster,
    /// so give it many at once.
    pub fn review_requests(&self, requests: &[WholeRequest]) -> Result<Vec<RequestReview>, Error> {
        let trust = self.trust()?;
        let keys = Vec::from_iter(requests.iter().map(|whole| whole.request.consent.key));
        let (given_up, listings) = (self.given_up(&keys)?, trust.teams_listing(&HashSet::from_iter(keys))?);
        let consents = requests.iter().map(|whole| &whole.request.consent);
        let guardians: Vec<_> =
            consents.map(|one| new_guardians(&trust, &one.key, &one.guardians)).try_collect()?;
        let earlier = requests.iter().map(WholeRequest::earlier_keys).collect_vec();
        let mut fallen = self.fallen_guardians(&guardians.concat().into_iter().unique().collect_vec())?;
        fallen.extend(earlier.iter().flatten());
        let review = |(whole, guardians, earlier): (&WholeRequest, &[Key], Vec<Key>)| {
            let key = whole.request.consent.key;
            let (old, inherits, since) = last_known_as(&trust, whole)?;
            let mut revoked = None;
            for key in since.into_iter().rev() {
                if self.read()?.may_be_revoked(&[key])? {
                    revoked = Some(key);
                }
            }
            Ok(RequestReview {
                standing: trust.standing(&key)?,
                keeps_key: whole.keeps_key,
                is_given_up: given_up.contains(&key),
                listed_in: listings.get(&key).cloned().unwrap_or_default(),
                fallen_guardian: guardians.iter().find(|key| fallen.contains(key)).copied(),
                earlier,
                old,
                inherits,
                revoked,
            })
        };
        itertools::izip!(requests, guardians, earlier).map(review).collect()
    }

    /// Refuses a key that has been enrolled before, or that a roster lists already. Every way to enroll does the same, so
    /// this is only for telling a person sooner. See [`Terms::even_if_known`].
    pub fn check_is_new(&self, key: &Key, even_if_known: bool) -> Result<(), Error> {
        let trust = self.trust()?;
        let standing = trust.standing(key)?;
        if standing.may_be_enrolled(even_if_known)
            && (even_if_known || trust.teams_listing(&[*key].into())?.is_empty())
        {
            Ok(())
        } else {
            Err(CallerError::KnownKey(standing).into())
        }
    }

    /// As [`Device::enroll_with`], for the key that `whole` asks for. If its device had others, the same commit says
    /// so, for [`Device::earlier_keys`] on every device. The revocations of their subkeys that it carries are stored too.
    pub fn enroll_request(
        &self,
        whole: &WholeRequest,
        terms: Terms,
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        let one = vec![(whole.request.consent.clone(), terms)];
        Ok(self.enroll_all_with_requests(one, std::slice::from_ref(whole), when_stale)?.swap_remove(0))
    }

    /// As [`Device::enroll_all`], and as [`Device::enroll_request`] for the keys that have `requests`.
    #[doc(hidden)]
    pub fn enroll_all_with_requests(
        &self,
        keys: Vec<(Consent, Terms)>,
        requests: &[WholeRequest],
        when_stale: WhenStale,
    ) -> Result<Vec<Fact>, Error> {
        self.check_may_enroll(&keys, requests)?;
        let (mut facts, mut under, mut revocations) = (Vec::new(), Vec::new(), Vec::new());
        for (consent, terms) in keys.iter().cloned() {
            let whole = requests.iter().find(|whole| whole.request.consent == consent);
            let gets_default_scope = terms.role == Role::Admin && terms.scope.is_none();
            let (enrollment, grant) = self.sign_enrollment(consent, terms, when_stale)?;
            if gets_default_scope && let Some((whole, new)) = whole.zip(enrollment.as_enrollment()) {
                check_scope_is_no_wider(&self.trust()?, whole, &new.scope)?;
            }
            if let Some((via, word)) = enrollment.via().zip(whole.and_then(WholeRequest::word)) {
                facts.push(self.sign(via, word.into_body(&self.trust()?)?)?);
            }
            // The enrollment goes after the key history, since a disk that fills up may take only the first of the two.
            facts.push(enrollment);
            under.push(grant);
            revocations.extend(whole.into_iter().flat_map(WholeRequest::subkey_revocations));
        }
        // The key store can take any time, and meetings go on meanwhile.
        self.check_may_enroll(&keys, requests)?;
        if !revocations.is_empty() {
            self.add_facts(&revocations)?;
        }
        self.keep_while_live(&facts, &under)?;
        facts.retain(|fact| fact.as_enrollment().is_some());
        Ok(facts)
    }

    /// A bare consent is reviewed as a request that says nothing more.
    fn check_may_enroll(&self, keys: &[(Consent, Terms)], requests: &[WholeRequest]) -> Result<(), Error> {
        let (network, sponsor) = (self.network(), self.key());
        let request_of = |(consent, _): &(Consent, Terms)| {
            let bare =
                || Request { network, sponsor, consent: consent.clone(), name: None, rescue: None }.into();
            requests.iter().find(|whole| whole.request.consent == *consent).cloned().unwrap_or_else(bare)
        };
        let reviews = self.review_requests(&Vec::from_iter(keys.iter().map(request_of)))?;
        for ((consent, terms), review) in keys.iter().zip(reviews) {
            if terms.role == Role::Subkey {
                check_may_be_subkey(&self.trust()?, consent.key)?;
            }
            review.check_not_revoked(terms.even_if_revoked)?;
            review.check_is_new(terms.listed_in.as_ref(), terms.even_if_known)?;
            review.check_guardians()?;
            check_label_would_show(&self.trust()?, consent.key, terms)?;
        }
        Ok(())
    }
}

/// The denial of a trusted key does not wait for news of other members' subkeys, or one stolen tablet could stop its team's
/// denials. So a member's key that also became a subkey would be denied wherever that enrollment had not arrived.
/// A cut-off enrollment counts too, since a handover can bring it back.
fn check_may_be_subkey(trust: &Trust, key: Key) -> Result<(), Error> {
    let highest = trust.all_grants(&key)?.next().transpose()?;
    let is_member = highest.is_some_and(|grant| grant.role != Role::Subkey);
    if is_member { Err(CallerError::MemberAsSubkey(key).into()) } else { Ok(()) }
}

/// Lists take a key's label from its first live enrollment in the highest role, so only a higher role brings another.
fn check_label_would_show(trust: &Trust, key: Key, terms: &Terms) -> Result<(), Error> {
    let Some(label) = &terms.label else { return Ok(()) };
    let Some(listed) = trust.live_grant(&key)?.filter(|grant| grant.role <= terms.role) else {
        return Ok(());
    };
    let enrollment = trust.ancestry(&listed.id)?.pop();
    let is_same = enrollment.as_ref().and_then(|fact| fact.as_enrollment()?.label.as_ref()) == Some(label);
    is_same.then_some(()).ok_or(CallerError::LabelIsFixed(key).into())
}

/// A thief above the old key can have added a wider enrollment, so each one counts.
fn check_scope_is_no_wider(trust: &Trust, whole: &WholeRequest, scope: &Scope) -> Result<(), Error> {
    let (Some(old), ..) = last_known_as(trust, whole)? else { return Ok(()) };
    let had = trust.grants(&old)?;
    let is_no_wider = !had.is_empty() && had.iter().all(|grant| grant.scope.holds(scope));
    is_no_wider.then_some(()).ok_or(CallerError::ScopeNeeded.into())
}

/// The old key, whether the new one has signed for it, and the keys from the latest back to it.
fn last_known_as(trust: &Trust, whole: &WholeRequest) -> Result<(Option<Key>, bool, Vec<Key>), Error> {
    let steps = whole.chained_steps();
    // A second sponsor only passes the trail on: the key replaces no other key.
    if steps.is_empty() || (whole.keeps_key && whole.request.rescue.is_none()) {
        let claimed = whole.request.rescue.map(|proof| proof.old);
        return Ok((claimed, false, Vec::from_iter(claimed)));
    }
    let mut since = Vec::new();
    for step in &steps {
        since.push(step.proof.old);
        // A newcomer's first request may have been granted, and then it is no rescue: it has never worked under that key.
        let has_been_used = steps[since.len() - 1..].iter().any(|step| step.used_as != KeyUse::Unused);
        // The thief of an earlier key can enroll a later one below it, to hide behind that.
        let is_independent = |grant: Grant| steps.iter().all(|other| !grant.chain.contains(&other.proof.old));
        if has_been_used && trust.best_grant(&step.proof.old)?.is_some_and(is_independent) {
            return Ok((Some(step.proof.old), true, since));
        }
    }
    let used = steps.iter().position(|step| step.used_as != KeyUse::Unused);
    since.truncate(used.map_or(steps.len(), |at| at + 1));
    Ok((used.map(|at| steps[at].proof.old), used.is_some(), since))
}
