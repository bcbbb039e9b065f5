//! If the device may have forgotten a revocation, a witness does not vouch for a key on its own chain.
//!
//! The thief of a key can pose as that key, or as any key that it enrolls. A store that has lost its past records such
//! keys on disk as **unconfirmed**, and is no witness meanwhile. A store that only may be an old image holds them in
//! memory as **suspects**, until an independent witness vouches for them.

use itertools::Itertools;

use super::Agreement;
use super::{AnswerContext, NoAnswer, Staleness, Support};
use crate::fact::{Key, Role, Scope};
use crate::store::address::{self, Spans, Tier};
use crate::store::{EnrollmentFilter, Subtree};
use crate::trust::Grant;

impl Agreement {
    /// The keys whose thief could be the source of all that the witness has said: those that it repeats, and its chain.
    pub(crate) fn sources(&self) -> impl Iterator<Item = &Key> {
        let repeated = self.hearsay.iter().filter(|hearsay| !hearsay.is_in_doubt());
        repeated.flat_map(|hearsay| hearsay.keys.iter()).chain(self.witness.iter())
    }
}

impl AnswerContext<'_> {
    /// The keys for which `agreement` is no independent witness. The keys that its witness only repeats count only if
    /// this device is known to have lost its past. Otherwise a team that has heard everything from one visitor would
    /// refuse after each boot.
    fn unvouched_by<'s>(&self, agreement: &'s Agreement) -> impl Iterator<Item = &'s Key> + use<'s> {
        let has_lost_past = self.has_lost_past;
        agreement.sources().filter(move |key| has_lost_past || agreement.witness.contains(key))
    }

    /// Whether `agreement` is on all that is `kept`, but for some subtrees of devices. Those hold only subkeys, which are
    /// on no witness's chain.
    fn covers_all_witnesses(&self, agreement: &Agreement, kept: &Spans) -> Result<bool, NoAnswer> {
        for gap in kept.iter().flat_map(|span| agreement.spans.gaps(span)) {
            let left_out = address::subtree_around(&gap);
            let grants =
                left_out.last().map(|key| self.trust.live_grants(key)).transpose()?.unwrap_or_default();
            if grants.is_empty() || grants.iter().any(|grant| grant.role == Role::Admin) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether finished meetings have vouched for every key that a witness could have on its chain.
    pub(crate) fn are_all_witnesses_vouched_for(&self) -> Result<bool, NoAnswer> {
        let kept = self.kept()?;
        for agreement in self.agreements.iter().filter(|it| it.is_exhaustive && self.suspects.is_empty()) {
            if self.covers_all_witnesses(agreement, &kept)? && self.is_valid(agreement)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The trusted keys on its witnesses' chains for which no complete meeting with another witness has vouched.
    pub(crate) fn find_suspects(&self, exempt: &[Key]) -> Result<Vec<Key>, NoAnswer> {
        let keys = self.agreements.iter().flat_map(|agreement| self.unvouched_by(agreement).copied());
        let (kept, mut suspects) = (self.kept()?, Vec::new());
        'keys: for key in keys.unique().filter(|key| !exempt.contains(key)) {
            for other in self.others_than(&key) {
                if self.covers_all_witnesses(other, &kept)?
                    && self.has_shown_key(other, &key)?
                    && self.stands(other)?
                {
                    continue 'keys;
                }
            }
            suspects.extend(self.trust.looks_trusted(&key)?.then_some(key));
        }
        Ok(suspects)
    }

    /// Takes `support` away if a key down to `grant` is unconfirmed, or is a suspect on whose slot no other witness has
    /// agreed. One such agreement since the start is enough, however old, since the device has forgotten nothing since.
    pub(super) fn with_independent_witness(
        &self,
        grant: &Grant,
        support: Support,
    ) -> Result<Support, NoAnswer> {
        self.unless_unconfirmed(grant, true, support)
    }

    fn unless_unconfirmed(
        &self,
        grant: &Grant,
        must_be_shown: bool,
        support: Support,
    ) -> Result<Support, NoAnswer> {
        if support.is_ok() && !(self.unconfirmed_keys.is_empty() && self.suspects.is_empty()) {
            for key in grant.subtree().iter() {
                if self.unconfirmed_keys.contains(key)
                    || (self.suspects.contains(key) && !self.has_other_word(grant, key, must_be_shown)?)
                {
                    return Ok(Err(Staleness::Unconfirmed { branch: *key }));
                }
            }
        }
        Ok(support)
    }

    /// The same for the keys that could sign for `team`. All who are above such a key could too.
    pub(super) fn with_independent_witness_on_admins(
        &self,
        team: &Scope,
        lowest: u64,
        mut support: Support,
    ) -> Result<Support, NoAnswer> {
        for key in self.unconfirmed_keys.iter().chain(&self.suspects) {
            if !self.trust.is_revoked(key)? {
                for grant in self.trust.grants_as_admin(key, team)? {
                    let has_signed = self.has_signed_below(&grant.subtree(), team, lowest)?;
                    support = self.unless_unconfirmed(&grant, has_signed, support)?;
                }
            }
        }
        Ok(support)
    }

    /// Whether the answer may rest on a roster from `subtree`. If not, a late enrollment there changes nothing.
    fn has_signed_below(&self, subtree: &Subtree, team: &Scope, lowest: u64) -> Result<bool, NoAnswer> {
        if self.trust.highest_version(team)?.is_none_or(|highest| highest < lowest) {
            return Ok(false);
        }
        let in_force = self.trust.apparent_roster(team)?;
        let Some(rosters) = self.deciding_rosters(team, in_force.as_ref())? else { return Ok(true) };
        for roster in rosters {
            let link = roster.fact.via().map(|via| self.trust.view().named_link(&via)).transpose()?.flatten();
            let signer =
                link.map_or_else(|| Subtree::from_iter([roster.fact.author()]), |link| link.subtree());
            if subtree.holds(&signer) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a meeting has run to its end with a witness that the thief of `key` could not be.
    pub(super) fn has_finished_with_other_than(&self, key: &Key) -> Result<bool, NoAnswer> {
        // No meeting with a witness that keeps less is exhaustive, but it keeps all the keys that a bulletin lists.
        let members = Spans::from_iter([address::members()]);
        let is_finished =
            |it: &&Agreement| it.is_exhaustive || (it.witness_keep.is_some() && it.covers(&members));
        for other in self.others_than(key).filter(is_finished) {
            if self.stands(other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn has_other_word(
        &self,
        grant: &Grant,
        key: &Key,
        must_be_shown: bool,
    ) -> Result<bool, NoAnswer> {
        let leaf = self.trust.view().named_link(&grant.id)?;
        let links = std::iter::successors(leaf, |link| link.above.clone()).collect_vec();
        let place = links.iter().position(|link| link.enrollment().key == *key);
        let of_root = Tier::RevokedMembers.slot(&Subtree::default(), Role::Admin, key);
        for other in self.others_than(key) {
            let speaks = match place {
                Some(place) => {
                    // Whoever held an enrollment held those above it too.
                    let is_shown = links[..=place].iter().any(|link| other.shown.contains(&link.at));
                    self.speaks_for(other, &links[place], !must_be_shown || is_shown)?
                }
                None => other.spans.gaps(&of_root).next().is_none(),
            };
            if speaks && self.stands(other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The agreements with witnesses that the thief of `key` could not be.
    fn others_than<'s>(&'s self, key: &'s Key) -> impl Iterator<Item = &'s Agreement> {
        self.agreements
            .iter()
            .map(|agreement| &**agreement)
            .filter(|agreement| !self.unvouched_by(agreement).contains(key))
    }

    fn has_shown_key(&self, agreement: &Agreement, key: &Key) -> Result<bool, NoAnswer> {
        let view = self.trust.view();
        let links = view.live_enrollments(key, EnrollmentFilter::ANY, view.caps().further_enrollments)?;
        Ok(view.roots().contains(key) || links.iter().any(|link| agreement.shown.contains(&link.at)))
    }
}
