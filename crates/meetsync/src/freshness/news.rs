//! How old the news behind a yes is, and what news this device can give in a bulletin of its own.
//!
//! A witness only shows that two devices know the same, and both may have been cut off for weeks. A bulletin shows
//! when somebody above the key last knew of nothing against it.

use std::collections::HashSet;
use std::time::Duration;

use itertools::Itertools;

use super::{Answer, AnswerContext, NoAnswer, Staleness};
use crate::fact::{Bulletin, Date, Fact};
use crate::store::{BulletinContents, Subtree};
use crate::trust::Grant;

/// Unattached revocations of any kind get one place in this many of `bulletin_keys`, since any thief can make them.
const UNATTACHED_SHARE: usize = 16;
/// Those of the signer's own region get at least one in this many.
const OWN_UNATTACHED_SHARE: usize = 4;
/// Enough for those revocations, even if each has many cosignatures.
const UNATTACHED_BYTES: usize = 512 << 10;

impl AnswerContext<'_> {
    /// Adds the date to a `yes` by one of `grants`, or takes the yes back if that is older than was demanded.
    pub(super) fn dated(&self, yes: Answer<bool>, grants: &[Grant]) -> Result<Answer<bool>, NoAnswer> {
        let unrevoked_as_of = self.trust.clearance(grants, self.date)?;
        let seconds = unrevoked_as_of.map(|cleared| u64::from(self.date.saturating_sub(cleared.date)));
        let is_within = |most| seconds.is_some_and(|seconds| Duration::from_secs(seconds) <= most);
        if !self.news_within.is_none_or(is_within) {
            let why = if self.keeps_bulletins_on(grants)? {
                Staleness::NoRecentNews { seconds }
            } else {
                Staleness::NotKept
            };
            return Err(NoAnswer::Stale(why));
        }
        Ok(Answer { unrevoked_as_of, ..yes })
    }

    /// Whether meetings bring it the bulletins of the coordinators on those chains. They always bring the roots'.
    fn keeps_bulletins_on(&self, grants: &[Grant]) -> Result<bool, NoAnswer> {
        let Some(keep) = self.trust.view().keep() else { return Ok(true) };
        for below_root in grants.iter().filter_map(|grant| grant.subtree().get(1).copied()) {
            let its_grants = self.trust.live_grants(&below_root)?;
            if its_grants.iter().any(|signer| signer.signs_bulletins())
                && !its_grants.iter().any(|signer| signer.signs_bulletins() && keep.has_statements_of(signer))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The date for a bulletin: when the last meeting that counts began. A later one would claim what it has not heard.
    pub fn date_of_news(&self, is_over: impl Fn(u64) -> bool) -> Result<Option<Date>, NoAnswer> {
        for agreement in self.agreements.iter().filter(|agreement| is_over(agreement.meeting)) {
            if self.is_valid(agreement)? {
                let age = self.now.saturating_sub(agreement.as_of).as_secs();
                return Ok(age.try_into().ok().and_then(|age| self.date.checked_sub(age)));
            }
        }
        Ok(None)
    }

    /// The keys that a bulletin by `grant` must list, and the chains that it may vouch for. `None` while the device may
    /// lack some.
    pub fn listing(&self, grant: &Grant) -> Result<Option<BulletinContents>, NoAnswer> {
        let (view, signer) = (self.trust.view(), &grant.subtree());
        if self.has_lost_past
            || self.is_only_briefed
            || !self.unconfirmed_keys.is_empty()
            || !view.has_all_markers()
        {
            return Ok(None);
        }
        // The revocations that found no room have no markers.
        let mut unsure = self.trust.unvouched_subtrees()?.to_vec();
        let Some(suspects) = self.suspects_to_list(signer)? else { return Ok(None) };
        unsure.extend(suspects);
        let mut seen = Vec::new();
        while let Some(awaited) = self.trust.awaited(|fact| {
            Ok(fact.is_of_revocations() && !seen.contains(&(fact.chain.clone(), fact.is_lasting())))
        })? {
            seen.push((awaited.chain.clone(), awaited.is_lasting()));
            unsure.extend(self.subtrees_awaiting(awaited)?);
        }
        if unsure.iter().any(|subtree| subtree.holds(signer)) {
            return Ok(None);
        }
        // The key of an unattached revocation may have a live enrollment below `signer` that only other devices hold.
        let room = view.caps().bulletin_keys;
        let unattached = self.trust.ledger.unattached_to_carry(UNATTACHED_BYTES)?;
        let keys =
            Vec::from_iter(unattached.iter().filter_map(Fact::revoked_key).take(room / UNATTACHED_SHARE));
        let (first, mut further) = (HashSet::<_>::from_iter(&keys), self.unattached_members(grant)?);
        further.retain(|key| !first.contains(key));
        further.truncate(room - keys.len());
        // A key that has been enrolled meanwhile is among the markers of a later view.
        let view = self.trust.ledger.store().view()?;
        if !view.has_all_markers() {
            return Ok(None);
        }
        let unsure = unsure.iter().filter(|subtree| signer.holds(subtree));
        let unsure = Vec::from_iter(unsure.filter_map(|subtree| subtree.last().copied()).unique());
        // Every device keeps a root's bulletins, and her coordinators list the same keys. The further keys get places of
        // their own there, or one thief would take those of other regions.
        let for_further = further.len().min(room / OWN_UNATTACHED_SHARE);
        let names = if grant.chain.is_empty() { room + for_further } else { 2 * room };
        let names = names.min(Bulletin::MAX_NAMES.saturating_sub(unsure.len())).saturating_sub(keys.len());
        let for_markers = names.saturating_sub(for_further);
        let mut listing = view.revoked_members_below(signer, for_markers, room)?;
        listing.vouched.retain(|chain| !chain.iter().any(|key| unsure.contains(key)));
        further.truncate(names.saturating_sub(listing.names()));
        listing.keys.extend(further.into_iter().chain(keys).chain(unsure));
        Ok(Some(listing))
    }

    /// The chains of the suspects below `signer` that have had no independent witness. `None` while the device waits
    /// for another witness, since a listed suspect gets no date. It does not wait for a complete meeting, which one
    /// full subtree anywhere prevents.
    pub fn suspects_to_list(&self, signer: &Subtree) -> Result<Option<Vec<Subtree>>, NoAnswer> {
        let mut unsure = Vec::new();
        for suspect in &self.suspects {
            for grant in self.trust.live_grants(suspect)?.iter().filter(|grant| signer.holds(&grant.chain)) {
                if !self.has_finished_with_other_than(suspect)? {
                    return Ok(None);
                }
                if !self.has_other_word(grant, suspect, true)? {
                    unsure.push(grant.subtree());
                }
            }
        }
        Ok(Some(unsure))
    }
}
