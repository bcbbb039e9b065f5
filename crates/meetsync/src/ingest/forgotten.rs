//! A store that has lost facts awaits the rosters that the second folder names, and that catching up has not brought back.
//!
//! Until it has caught up it answers nothing, and is no witness. So it is enough to look just before that, when little is
//! still missing.

use std::sync::atomic::Ordering;

use super::Ledger;
use super::gap::Cause;
use crate::store::{Result, RosterName, Subtree, View};
use crate::trust::Trust;

impl Ledger {
    /// Records that the store has caught up, except for the unconfirmed keys.
    pub fn mark_caught_up(&self, trust: &Trust, unconfirmed_keys: Option<Subtree>) -> Result<()> {
        if !self.await_forgotten_rosters(trust)? {
            return Err(std::io::Error::other("could not save which rosters it has lost").into());
        }
        self.stamps().mark_caught_up(self.store(), trust.view(), unconfirmed_keys)?;
        self.store().note_rosters_checked();
        Ok(())
    }

    /// Whether each roster that the store has lost, and that could decide an answer, is awaited or has come back.
    pub(crate) fn awaits_all_forgotten_rosters(&self) -> bool {
        self.store().is_caught_up() && self.had_all_names.load(Ordering::Relaxed)
    }

    /// Checks a store that has just been opened or rewritten. It may have caught up elsewhere, and then have replaced
    /// this device's store. A store that has been repaired lacks little, and its admin must not sign a lost version
    /// again.
    pub(crate) fn check_loaded_store(&self, view: &View) -> Result<()> {
        let (is_caught_up, is_repaired) = (self.store().is_caught_up(), !view.has_revocations_of(0));
        if is_caught_up || is_repaired {
            let is_saved = self.await_forgotten_rosters(&self.trust_at(view.clone()))?;
            if is_saved && is_caught_up {
                self.store().note_rosters_checked();
            }
        }
        Ok(())
    }

    /// Returns whether a disk has taken the list, if it had to.
    fn await_forgotten_rosters(&self, trust: &Trust) -> Result<bool> {
        let view = trust.view();
        let held = self.store().rosters_to_check(view)?;
        if !self.store().is_caught_up() {
            let has_all = held.as_ref().is_some_and(|held| !held.may_have_lost_unnamed);
            self.had_all_names.store(has_all, Ordering::Relaxed);
        }
        let Some(held) = held else { return Ok(true) };
        // Each signer's highest roster that would decide now, and those that would decide if a higher one were out of
        // force.
        let (mut deciding, mut spare) = (Vec::new(), Vec::new());
        let is_held =
            |name: &RosterName| view.has_roster(&name.chain, &name.team, name.version, name.members);
        let is_head = |name: &RosterName| {
            view.head(&name.chain, &name.team)
                .map(|held| held.is_none_or(|held| held.version <= name.version))
        };
        for names in held.names.chunk_by(RosterName::is_beside) {
            let team = &names[0].team;
            if is_held(&names[0])?
                && view.contested_rosters(team)?.next_chain()?.is_none()
                && !has_rival(names)
            {
                continue;
            }
            let in_force = trust.apparent_roster(team)?.map(|roster| roster.version);
            let mut is_highest = true;
            for name in names {
                if !is_held(name)? {
                    let decides = std::mem::take(&mut is_highest) && Some(name.version) >= in_force;
                    // Of other scopes, nobody would bring a partial store anything but heads.
                    if view.keep().is_none_or(|keep| keep.holds(team)) || is_head(name)? {
                        if decides { &mut deciding } else { &mut spare }.push(name.clone());
                    }
                }
            }
        }
        if held.may_have_lost_unnamed {
            self.gap.open(Cause::Unnamed);
        }
        Ok(self.awaited.add_forgotten(deciding, spare))
    }
}

/// Whether the signer has put two lists under its highest version.
fn has_rival(names: &[RosterName]) -> bool {
    matches!(names, [highest, next, ..] if next.version == highest.version)
}
