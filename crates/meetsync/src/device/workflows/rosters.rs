//! Signing rosters. A roster lists every member, so one that is built on an old list undoes whatever has changed
//! since. An edit therefore names what it was made from, and is stored only while that still stands.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::device::{CallerError, Device, Error, WhenStale};
use crate::fact::{Basis, Body, Change, Fact, Key, Roster, RosterEdit, Scope};
use crate::history::RosterToEdit;
use crate::ingest::LedgerView;
use crate::trust::Trust;

/// How often a roster that names no basis is signed anew, because a meeting has taken its version.
const MAX_TRIES: usize = 8;
/// A cut-off roster that is further above the live ones than this is a thief's, and its version is not skipped.
const MAX_SKIPPED: u64 = 256;

/// The version that a roster is to have.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Version {
    Next,
    Named(u64),
    EvenIfNotInForce(u64),
}

impl From<Option<u64>> for Version {
    fn from(named: Option<u64>) -> Self {
        named.map_or(Self::Next, Self::Named)
    }
}

impl Device {
    /// What an edit of a team's roster starts from. It works when stale, so never decide by it who may act.
    pub fn roster_to_edit(&self, team: &Scope) -> Result<RosterToEdit, Error> {
        Ok(self.trust()?.roster_to_edit(team)?)
    }

    /// Signs the roster that replaces the one from which `basis` was read, by [`Device::roster_to_edit`]. If that has
    /// changed since, by another call or by a meeting, this stores nothing and gives [`CallerError::RosterChanged`].
    /// Without a version, it follows the highest live one, and any cut-off ones just above that, and gives
    /// [`CallerError::RosterLost`] if the device knows that it lacks a later roster. A version under which the list would
    /// not be in force gives [`CallerError::NotInForce`].
    pub fn edit_roster(
        &self,
        team: Scope,
        basis: Basis,
        version: Option<u64>,
        members: Vec<Key>,
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        self.edit_roster_confirming(team, basis, version, members, &[], when_stale)
    }

    /// As [`Device::edit_roster`]. A person has also decided about each of the `confirmed` keys, that it belongs if it is
    /// among the `members`, and otherwise not. That clears the flag of an edit which was undone, whatever the outcome.
    pub fn edit_roster_confirming(
        &self,
        team: Scope,
        basis: Basis,
        version: Option<u64>,
        members: Vec<Key>,
        confirmed: &[Key],
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        self.check_process()?;
        let _turn = self.0.signing_roster.lock();
        self.try_roster(&team, Some(basis), version.into(), &members, confirmed, when_stale)
    }

    /// Signs a roster of exactly these members, whatever the one in force says. Without a version, it follows the
    /// highest live one. To add or drop a member, use [`Device::edit_roster`]: this could undo another's change.
    /// A version under which the list would not be in force gives [`CallerError::NotInForce`].
    pub fn sign_roster(
        &self,
        team: Scope,
        version: Option<u64>,
        members: Vec<Key>,
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        self.check_process()?;
        let _turn = self.0.signing_roster.lock();
        let attempt = || self.try_roster(&team, None, version.into(), &members, &[], when_stale);
        for _ in 1..MAX_TRIES {
            match attempt() {
                Err(Error::Caller(CallerError::RosterChanged(_))) => {}
                outcome => return outcome,
            }
        }
        attempt()
    }

    /// Signs a list that [`CallerError::NotInForce`] has refused, once a person has seen that refusal. A second list
    /// under one version withdraws that version. The other arguments are those of [`Device::edit_roster_confirming`].
    pub fn sign_roster_even_if_not_in_force(
        &self,
        team: Scope,
        basis: Option<Basis>,
        version: u64,
        members: Vec<Key>,
        confirmed: &[Key],
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        self.check_process()?;
        let _turn = self.0.signing_roster.lock();
        self.try_roster(&team, basis, Version::EvenIfNotInForce(version), &members, confirmed, when_stale)
    }

    fn try_roster(
        &self,
        team: &Scope,
        basis: Option<Basis>,
        asked: Version,
        members: &[Key],
        confirmed: &[Key],
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        let grant = || self.grant_to_sign(when_stale, Some(team), |grant| grant.may_sign_roster(team));
        let via = grant()?;
        let version = match asked {
            Version::Next => self.next_version(&self.read()?, team)?,
            Version::Named(version) | Version::EvenIfNotInForce(version) => version,
        };
        let roster = Roster::new(team.clone(), version, members.to_vec());
        let still_stands = |trust: &Trust| {
            if !trust.is_live(&via.subtree())? {
                return Err(CallerError::NotEntitled.into());
            }
            let is_another = match basis {
                Some(basis) => trust.roster_to_edit(team)?.basis != basis,
                None => false,
            };
            // The last call has the commit lock, so there is no later view than that one.
            let reading =
                self.0.ledger.read_with(|| Ok::<_, Error>(self.0.ledger.trust_at(trust.view().clone())))?;
            if is_another || (asked == Version::Next && self.next_version(&reading, team)? != version) {
                return Err(CallerError::RosterChanged(team.clone()).into());
            }
            // A whole list, or a named version, is how a person replaces a roster that is lost everywhere.
            if asked == Version::Next && basis.is_some() {
                let in_force = trust.apparent_roster(team)?.map_or(0, |roster| roster.version);
                if let Some(version) = reading.lost_version_from(team, in_force)? {
                    return Err(CallerError::RosterLost { team: team.clone(), version }.into());
                }
            }
            if let Version::Named(_) = asked
                && let Some(outcome) = trust.if_signed(&roster, reading.lost_version_from(team, version)?)?
            {
                return Err(CallerError::NotInForce(outcome.into()).into());
            }
            Ok(())
        };
        let trust = self.trust()?;
        still_stands(&trust)?;
        let edit = self.edit_that_makes(&trust, &roster, confirmed, basis.is_some())?;
        drop(trust);
        // A key store may ask a person, who can take any time. So the store is not locked meanwhile, and all is
        // checked again.
        let fact = self.sign(via.id, Body::Roster(roster.clone()))?;
        // The edit comes first, since a disk that fills up may take only some, and it counts only with its roster.
        let mut facts: Vec<_> = edit.bodies().map(|body| self.sign(via.id, body)).try_collect()?;
        facts.push(fact.clone());
        facts.extend(self.copies_under_other_chains(&facts)?);
        grant()?;
        self.keep_if(&facts, still_stands).map(|()| fact)
    }

    /// How `roster` differs from the one in force, which its signer may not `have_read`.
    fn edit_that_makes(
        &self,
        trust: &Trust,
        roster: &Roster,
        confirmed: &[Key],
        have_read: bool,
    ) -> Result<RosterEdit, Error> {
        let Roster { team, version, members } = roster;
        let mut edit = RosterEdit { team: team.clone(), version: *version, changes: Vec::new() };
        let old = trust.apparent_roster(team)?;
        if old.as_ref().is_some_and(|old| old.version >= *version) {
            return Ok(edit);
        }
        let old = old.map(|old| old.members).unwrap_or_default();
        let mut confirmed: BTreeSet<_> = confirmed.iter().collect();
        if !confirmed.is_empty() && !trust.roster_to_edit(team)?.is_in_conflict {
            // To repeat a command decides nothing, and must not overrule an edit that its signer has yet to hear of.
            let flagged = trust.undone_edits(team)?.map(|flag| [flag.brought_back, flag.left_out].concat());
            let is_flagged = |key| flagged.as_ref().is_some_and(|flagged| flagged.contains(key));
            let repeated;
            (confirmed, repeated) = confirmed
                .into_iter()
                .partition(|key| old.binary_search(key).is_ok() != roster.lists(key) || is_flagged(key));
            // Such a member is recorded as keeping his own place, so that his absence is flagged even if the edit that
            // added him is cut off.
            let kept = repeated.into_iter().filter(|key| roster.lists(key));
            edit.changes.extend(kept.map(|key| (*key, Change::Replaces(*key))));
        }
        let dropped: BTreeSet<_> = old.iter().filter(|key| !roster.lists(key)).collect();
        let mut replaced = BTreeSet::new();
        for key in members.iter().filter(|key| old.binary_search(key).is_err()) {
            // Also for a confirmed key. Its earlier one would otherwise count as dropped, and so would the device.
            let earlier = if dropped.is_empty() { Vec::new() } else { self.earlier_keys(*key)? };
            if earlier.iter().any(|one| dropped.contains(&one.key)) {
                // A key that an edit has added does not inherit the edits that name its earlier keys, and so neither
                // does the key that replaces it.
                let mut overruled = BTreeSet::new();
                for one in &earlier {
                    if trust.was_added(team, &one.key)? {
                        overruled.extend(self.earlier_keys(one.key)?.iter().map(|before| before.key));
                    }
                }
                let counted =
                    earlier.iter().filter(|one| dropped.contains(&one.key) || !overruled.contains(&one.key));
                edit.changes.extend(counted.map(|one| (*key, Change::Replaces(one.key))));
                replaced.extend(earlier.iter().map(|one| one.key));
            } else if !confirmed.contains(key)
                && (have_read || !trust.was_dropped_by_another(team, key, &self.key())?)
            {
                // Otherwise it may come from a list that is older than the removal, which must then be flagged.
                edit.changes.push((*key, Change::Added));
            }
        }
        let mut removed = BTreeSet::new();
        for key in dropped.into_iter().filter(|key| !replaced.contains(key)) {
            // Another admin may not have heard of the move, and still list the device under an earlier key.
            let earlier = self.earlier_keys(*key)?.into_iter().map(|one| one.key);
            removed.extend(earlier.filter(|key| !roster.lists(key) && !replaced.contains(key)).chain([*key]));
        }
        let decided = removed.iter().merge(confirmed).dedup();
        edit.changes.extend(
            decided.map(|key| (*key, if roster.lists(key) { Change::Added } else { Change::Dropped })),
        );
        Ok(edit)
    }

    pub(super) fn next_version(&self, trust: &LedgerView, team: &Scope) -> Result<u64, Error> {
        let highest = trust.highest_version(team)?.unwrap_or(0);
        let is_own = || Ok::<_, Error>(trust.has_signed_version(&self.key(), team, highest)?);
        if highest > self.highest_to_follow() && !is_own()? {
            return Err(CallerError::NoNextVersion.into());
        }
        // An admin who has not heard of a revocation counts on from the cut-off rosters. Her next one must meet this
        // one as a conflict, and not pass over it.
        let most = highest.saturating_add(MAX_SKIPPED);
        let highest = trust.highest_version_held(team, most)?.unwrap_or(0).max(highest);
        // Answers wait for a roster that the disk has lost, until a later one is in force.
        let highest = highest.max(trust.highest_version_unstored(team, most));
        Ok(highest.checked_add(1).ok_or(CallerError::NoNextVersion)?)
    }

    /// The highest version of another key's roster that this device follows or copies unasked. A thief could otherwise
    /// make the device sign a version so near the last that the team runs out of versions, long after the thief is
    /// revoked.
    ///
    /// The bound grows with the date, since a thief would sign just below any fixed bound, and leave the team's own
    /// admins above it for good. Whatever the clock says, a quarter of all versions remain.
    #[doc(hidden)]
    pub fn highest_to_follow(&self) -> u64 {
        (1 << 63) + (u64::from(self.0.platform.clock.date()) << 30)
    }
}
