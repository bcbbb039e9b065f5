//! Signing rosters. A roster lists every member, so one that is built on an old list undoes whatever has changed
//! since. An edit therefore names what it was made from, and is stored only while that still stands.

use itertools::Itertools;

use super::{CallerError, Device, Error, WhenStale};
use crate::fact::{Basis, Body, Fact, FactId, Key, Roster, Scope};
use crate::trust::{Grant, RosterToEdit, Trust, edited, readmission};

/// How often a roster that names no basis is signed anew, because a meeting has taken its version.
const MAX_TRIES: usize = 8;
/// A cut-off roster that is further above the live ones than this is a thief's, and its version is not skipped.
const MAX_SKIPPED: u64 = 256;
/// The note of the latest rosters that this store signed while a later one than any live one was cut off.
const PAST_A_FALL: &str = "signed-past-a-fall";
const MAX_NOTED: usize = 1024;

impl Device {
    /// What an edit of a team's roster starts from. It works when stale, so never decide by it who may act.
    pub fn roster_to_edit(&self, team: &Scope) -> Result<RosterToEdit, Error> {
        Ok(self.trust()?.roster_to_edit(team)?)
    }

    /// Signs the roster that replaces the one from which `basis` was read, by [`Device::roster_to_edit`]. If that has
    /// changed since, by another call or by a meeting, this stores nothing and gives [`CallerError::RosterChanged`].
    /// Without a version, it follows the highest live one, and any cut-off ones just above that.
    pub fn edit_roster(
        &self,
        team: Scope,
        basis: Basis,
        version: Option<u64>,
        members: Vec<Key>,
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        self.check_process()?;
        let _turn = self.0.signing_roster.lock();
        self.try_roster(&team, Some(basis), version, &members, when_stale)
    }

    /// Signs a roster of exactly these members, whatever the one in force says. Without a version, it follows the
    /// highest live one. To add or drop a member, use [`Device::edit_roster`]: this could undo another's change.
    pub fn sign_roster(
        &self,
        team: Scope,
        version: Option<u64>,
        members: Vec<Key>,
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        self.check_process()?;
        let _turn = self.0.signing_roster.lock();
        let attempt = || self.try_roster(&team, None, version, &members, when_stale);
        for _ in 1..MAX_TRIES {
            match attempt() {
                Err(Error::Caller(CallerError::RosterChanged(_))) => {}
                outcome => return outcome,
            }
        }
        attempt()
    }

    fn try_roster(
        &self,
        team: &Scope,
        basis: Option<Basis>,
        named: Option<u64>,
        members: &[Key],
        when_stale: WhenStale,
    ) -> Result<Fact, Error> {
        let grant = || self.grant_to_sign(when_stale, Some(team), |grant| grant.may_sign_roster(team));
        let via = grant()?;
        let version = named.map_or_else(|| self.next_version(&self.trust()?, team), Ok)?;
        let still_stands = |trust: &Trust| {
            if !trust.is_live(&via.subtree())? {
                return Err(CallerError::NotEntitled.into());
            }
            let is_another = match basis {
                Some(basis) => trust.roster_to_edit(team)?.basis != basis,
                None => false,
            };
            if is_another || (named.is_none() && self.next_version(trust, team)? != version) {
                return Err(CallerError::RosterChanged(team.clone()).into());
            }
            Ok(())
        };
        still_stands(&self.trust()?)?;
        // A key store may ask a person, who can take any time. So the store is not locked meanwhile, and all is
        // checked again.
        let fact = self.sign(via.id, Body::Roster(Roster::new(team.clone(), version, members.to_vec())))?;
        let rosters = [vec![fact.clone()], self.copies_of_roster(&fact, &via)?].concat();
        // Without a basis, the caller may never have seen the removal that it undoes.
        let notes =
            if basis.is_some() { self.notes_on_edit(team, &via, version, members)? } else { Vec::new() };
        let mut facts = Vec::new();
        for (body, via) in notes.iter().cartesian_product(rosters.iter().filter_map(Fact::via)) {
            facts.push(self.sign(via, body.clone())?);
        }
        facts.extend(rosters);
        grant()?;
        self.note_if_past_a_fall(team, &fact)?;
        self.keep_if(&facts, still_stands).map(|()| fact)
    }

    /// A roster does not say what it was made from. One that a meeting brings back to a restored store looks just
    /// like one that was signed after the fall of an admin, and so left out that admin's members without dropping them.
    fn note_if_past_a_fall(&self, team: &Scope, roster: &Fact) -> Result<(), Error> {
        let trust = self.trust()?;
        if trust.highest_version_held(team, u64::MAX)? > trust.highest_version(team)? {
            let mut noted = self.signed_past_a_fall();
            noted.insert(0, roster.id());
            noted.truncate(MAX_NOTED);
            if let Err(error) = self.store().write_note(PAST_A_FALL, &noted) {
                tracing::warn!(%error, "further rescues into this team may need the team to be named");
            }
        }
        Ok(())
    }

    /// The latest rosters that this very store signed while the team's last roster was cut off.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn signed_past_a_fall(&self) -> Vec<FactId> {
        self.store().read_note(PAST_A_FALL).unwrap_or_default()
    }

    /// What the rosters alone would not show of an edit: whom it puts back knowingly, and what another's roster listed.
    fn notes_on_edit(
        &self,
        team: &Scope,
        via: &Grant,
        version: u64,
        members: &[Key],
    ) -> Result<Vec<Body>, Error> {
        let (trust, signer) = (self.trust()?, via.subtree());
        let Some(old) = trust.apparent_roster(team)? else { return Ok(Vec::new()) };
        let put_back = trust.would_bring_back(team, &old, &signer, members)?;
        let listed = trust.to_note_as_edited(team, &old, &signer, members)?;
        let put_back = (!put_back.is_empty()).then(|| readmission::body(team, old.version, &put_back));
        let listed = (!listed.is_empty()).then(|| edited::body(team, version, &listed));
        Ok(put_back.into_iter().chain(listed).collect())
    }

    fn next_version(&self, trust: &Trust, team: &Scope) -> Result<u64, Error> {
        let highest = trust.highest_version(team)?.unwrap_or(0);
        let is_own = || Ok::<_, Error>(trust.has_signed_version(&self.key(), team, highest)?);
        if highest > self.highest_to_follow() && !is_own()? {
            return Err(CallerError::NoNextVersion.into());
        }
        // An admin who has not heard of a revocation counts on from the cut-off rosters. Her next one must meet this
        // one as a conflict, and not pass over it.
        let highest =
            trust.highest_version_held(team, highest.saturating_add(MAX_SKIPPED))?.unwrap_or(0).max(highest);
        Ok(highest.checked_add(1).ok_or(CallerError::NoNextVersion)?)
    }

    /// No higher version of another key's is followed or copied unasked. A thief could otherwise have this device
    /// sign one so near the last that the team runs out, long after the thief is revoked.
    ///
    /// It grows with the date, since a thief would sign just below any fixed bound, and leave the team's own admins
    /// above it for good. Whatever the clock says, a quarter of all versions remain.
    #[doc(hidden)]
    pub fn highest_to_follow(&self) -> u64 {
        (1 << 63) + (u64::from(self.0.platform.clock.date()) << 30)
    }
}
