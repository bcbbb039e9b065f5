//! Whether a device was taken off a team's roster, for a tool that would otherwise put it back unasked.
//!
//! A removal counts here even if it is cut off, since its admin may have been honest at the time. Devices may hold
//! different cut-off facts, so the result only decides when a person is asked.

use std::collections::HashSet;

use super::{Gap, Holdings, Lookup};
use crate::fact::{Key, Scope};
use crate::store::{Listing, Mentioned, Result, ScanControl};
use crate::trust::Trust;

/// A thief can sign any number of rosters. Past this many, the device counts as dropped, so that the admin decides.
const MAX_ROSTERS_READ: usize = 16_384;

impl Trust<'_> {
    /// Looks for a removal of the device that has had these `keys`, `old` among them, with no live edit that added it since.
    pub fn removal(&self, held: &Holdings, team: &Scope, old: &Key, keys: &[Key]) -> Result<Lookup> {
        if self.holds_removal(team, keys)? {
            return Ok(Lookup::Found);
        }
        // A revoked key is usually dropped too, and the facts of an admin who has since been revoked or cut off may
        // never have come here.
        let may_lack_any = held.has_had_loss || self.is_revoked(old)?;
        if (may_lack_any || self.view().was_rebuilt()) && self.has_fallen_admin(team, old, may_lack_any)? {
            return Ok(Lookup::Unknown(Gap::CutOff));
        }
        Ok(held.within(team).into())
    }

    /// Whether an admin of `team` may be revoked or cut off. The admins above `key` count only `with_above`. Every
    /// cut-off key has such an admin, and a compaction drops the key's enrollment together with that admin's facts. A
    /// restore or damage can take her removal of the key, and leave the enrollment.
    fn has_fallen_admin(&self, team: &Scope, key: &Key, with_above: bool) -> Result<bool> {
        let mut above = HashSet::new();
        if !with_above {
            above.extend(self.grants(key)?.iter().flat_map(|grant| grant.chain.iter().copied()));
        }
        let (mut is_found, mut steps) = (false, 0);
        for root in self.roots().iter().filter(|root| !above.contains(root)) {
            is_found |= self.is_revoked(root)?;
        }
        for scope in team.and_above() {
            self.view().visit_admins(&scope, |admin| {
                let cut = self.first_revoked(admin)?;
                steps += 1;
                is_found |= steps > self.view().caps().team_admins
                    || cut.is_some_and(|cut| admin[cut] != *key && !above.contains(&admin[cut]));
                Ok(if is_found {
                    ScanControl::Stop
                } else {
                    cut.map_or(ScanControl::Next, |cut| ScanControl::Past(cut + 1))
                })
            })?;
        }
        Ok(is_found)
    }

    fn holds_removal(&self, team: &Scope, keys: &[Key]) -> Result<bool> {
        let (mut dropped, mut added, mut edited) = (None, None, HashSet::new());
        for mention in self.view().mentions(team, None)? {
            let mention = mention?;
            edited.insert((mention.via, mention.version));
            match Some(mention.what).filter(|_| keys.contains(&mention.key)) {
                Some(Mentioned::Dropped) => dropped = dropped.max(Some(mention.version)),
                Some(Mentioned::Added) if self.live_chain_of(&mention)?.is_some() => {
                    added = added.max(Some(mention.version));
                }
                _ => {}
            }
        }
        // An earlier release signs no edit. Its roster counts as dropping whomever it lacks and one before has listed.
        let (mut first_listed, mut last_lacking, mut read) = (None::<u64>, None, 0);
        let mut rosters = self.view().rosters(team)?;
        while rosters.next_chain()?.is_some() {
            while let Some(Listing { version, at, .. }) = rosters.next_listing()? {
                read += 1;
                if read > MAX_ROSTERS_READ {
                    return Ok(true);
                }
                let (roster, fact) = self.view().roster_at(at)?;
                let via = self.view().signed_under(&fact);
                if keys.iter().any(|key| roster.lists(key)) {
                    first_listed = Some(first_listed.map_or(version, |first| first.min(version)));
                } else if !edited.contains(&(via, version)) {
                    last_lacking = last_lacking.max(Some(version));
                }
            }
        }
        let dropped =
            dropped.max(last_lacking.filter(|_| first_listed.is_some() && first_listed <= last_lacking));
        Ok(dropped.is_some() && dropped >= added)
    }
}
