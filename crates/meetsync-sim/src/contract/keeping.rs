//! Promises 1 and 3: what a device has acknowledged, it keeps.

use std::rc::Rc;

use meetsync::Intake;
use meetsync::fact::Fact;

use super::{Harm, Kept, Limit, Listing, Record, promise};

impl Record {
    /// It has said `intake` of some bytes. `fact` is what those are, if anyone has really signed them.
    pub fn acknowledged(&mut self, fact: Option<Fact>, intake: &Intake) -> Kept {
        if matches!(intake, Intake::Refused(_)) {
            return Ok(());
        }
        promise!(self, NoFactLost, fact.is_some(), "has taken a forgery as {intake:?}");
        let Some(fact) = fact else { return Ok(()) };
        self.revoked.extend(fact.revocation().and_then(|it| self.held.proved_key(it)));
        if !self.is_listed && fact.as_roster().is_some() {
            self.lost_rosters.push(fact.clone());
        }
        self.owed.extend((!self.held.holds(&fact)).then(|| (fact.id(), fact)));
        Ok(())
    }

    /// To be called after a batch of acknowledgements.
    pub fn check_acknowledged(&mut self) -> Kept {
        if self.is_listed {
            self.check_revoked()?;
            self.check_owed()?;
        }
        Ok(())
    }

    pub fn listed(&mut self, listing: &Listing, is_signed: impl Fn(&Fact) -> bool) -> Kept {
        self.before = std::mem::replace(&mut self.held, listing.held.clone());
        self.pending_before = std::mem::replace(&mut self.pending, listing.pending.clone());
        let was_listed = std::mem::replace(&mut self.is_listed, true);
        let unsound = listing.new.iter().find(|fact| !is_signed(fact) || !self.held.holds(fact));
        promise!(self, NoFactLost, unsound.is_none(), "uses {unsound:?}, which is forged or not valid");
        if was_listed && Rc::ptr_eq(&self.before, &self.held) {
            return Ok(());
        }
        self.check_revoked()?;
        self.revoked.extend(&self.held.revoked);
        if listing.is_whole {
            self.upsets += 1;
            self.check_nothing_lost()?;
        }
        self.check_owed()
    }

    /// Whether it has suffered more than promise 1 covers, and has not had the peace to mend that.
    fn is_damaged(&self) -> bool {
        self.is_store_damaged() || self.may_have_lost_every_copy()
    }

    /// Promise 3 follows such a revocation until the disk works.
    fn may_be_unlisted(&self, fact: &Fact) -> bool {
        self.has_unmended_failure && fact.as_revocation().is_some()
    }

    fn is_store_damaged(&self) -> bool {
        let harm = &self.unmended[0];
        !harm.is_empty() && (harm != &[Harm::FlippedBit] || self.harms > 1)
    }

    fn check_nothing_lost(&mut self) -> Kept {
        let (before, held, is_damaged) = (self.before.clone(), self.held.clone(), self.is_damaged());
        let may_be_compacted = std::mem::take(&mut self.may_be_compacted);
        let is_accepted =
            |fact: &Fact| before.is_live(fact) && before.chain(fact).all(|key| !held.revoked.contains(&key));
        let mut lost = before.valid.values().filter(|fact| !held.holds(fact));
        self.lost_rosters
            .extend(lost.clone().filter(|fact| is_damaged && fact.as_roster().is_some()).cloned());
        self.note_forgotten(&before, |fact| !held.holds(fact));
        self.rewrites += u64::from(lost.clone().next().is_some());
        let first =
            lost.clone().find(|fact| (!may_be_compacted || is_accepted(fact)) && !self.may_be_unlisted(fact));
        // After damage it still lists as pending what waits for a lost enrollment.
        promise!(
            self,
            NoFactLost,
            is_damaged || first.is_none_or(|fact| self.pending.contains(&fact.id())),
            "has lost {first:?}"
        );
        let harm = std::mem::take(&mut self.unlisted_harm);
        let has_lost_only_revocations = !self.is_behind
            && lost.clone().filter(|fact| is_accepted(fact)).all(|fact| fact.as_revocation().is_some());
        if lost.any(|fact| is_accepted(fact) && !self.may_be_unlisted(fact)) {
            self.lose_past();
        }
        // An old file and other harm can add up to a store as it once was.
        let is_put_back = harm.contains(&Harm::OldDisk) || (harm.contains(&Harm::OldFile) && self.harms > 1);
        // So can the loss of revocations that a full disk had room for in one place alone.
        let is_put_back = is_put_back
            || (has_lost_only_revocations && self.has_had_disk_trouble() && self.may_have_lost_every_copy());
        if self.is_behind && self.excuse(Limit::C, is_put_back, &harm) {
            self.is_behind = false;
        }
        if is_damaged {
            self.owed.clear();
        } else if may_be_compacted && !self.owed.is_empty() {
            let all =
                before.with(self.owed.values()).with(held.valid.values()).carrying(held.carried.values());
            self.owed.retain(|_, fact| all.is_live(fact));
        }
        Ok(())
    }

    fn check_owed(&mut self) -> Kept {
        self.owed.retain(|_, fact| !self.held.holds(fact));
        let mut missing = self.owed.values().filter(|fact| !self.pending.contains(&fact.id())).peekable();
        if missing.peek().is_none() || self.is_damaged() {
            return Ok(());
        }
        let due = self.held.with(self.owed.values());
        let missing = missing.find(|fact| due.holds(fact) && !self.may_be_unlisted(fact));
        promise!(self, NoFactLost, missing.is_none(), "has acknowledged {missing:?}, and does not hold it");
        // A fact that has waited for its `via` may turn out not to be valid.
        self.owed.retain(|id, _| due.valid.contains_key(id) || due.pending.contains_key(id));
        Ok(())
    }

    fn check_revoked(&mut self) -> Kept {
        let Some(key) = self.revoked.difference(&self.held.revoked).next() else { return Ok(()) };
        let is_excused = self.excuse(Limit::C, self.may_have_lost_every_copy(), key);
        // A failing disk may keep it from being listed for a while. It is still held against every yes.
        if self.has_unmended_failure && !is_excused {
            return Ok(());
        }
        promise!(self, NoRevocationForgotten, is_excused, "has forgotten the revocation of {key:?}");
        self.revoked.clone_from(&self.held.revoked);
        Ok(())
    }

    pub(super) fn may_have_lost_every_copy(&self) -> bool {
        let [first, second] = &self.unmended;
        if self.terms.has_second_disk {
            // Where a write has failed, the second disk may have had the only copy.
            !second.is_empty() && (!first.is_empty() || self.has_unmended_failure)
        } else {
            self.is_store_damaged()
        }
    }
}
