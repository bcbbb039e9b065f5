//! What one device has promised so far, and which of that the faults have excused.

use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;
use std::time::Duration;

use meetsync::fact::{Fact, FactId, Key};
use meetsync::ingest::{Allowances, Intake, Refusal};
use meetsync::{Device, Error, Settings};

use super::answers::Given;
use super::{CatchUp, Checked, Contact, Facts, Model, Question, demand};
use crate::machine::{Injury, Time};
use crate::world::Notary;
use crate::world::cast::CAST;

#[derive(Clone)]
pub struct Observer {
    pub(super) key: Key,
    pub(super) period: Duration,
    pub(super) time: Time,
    pub allowances: Allowances,
    /// Over all that the device has shown as durable and in force.
    pub model: Rc<Model>,
    /// The same, before the last call.
    pub before: Rc<Model>,
    /// All that its operator has offered it, and all that it has lost. Such a fact may be pending on its disk, and
    /// come into force in any call.
    pub handed_in: BTreeSet<FactId>,
    /// Acknowledged and not yet shown: they are due once they are valid.
    pub owed: Facts,
    /// Their bytes were destroyed on this disk. They may be lost, and with them all that names them.
    pub doomed: BTreeSet<FactId>,
    /// An old head is in place, which knows nothing of these. That is harmless unless the log is damaged as
    /// well: then nothing can tell the damage from a write that was torn before it was acknowledged.
    pub exposed: BTreeSet<FactId>,
    /// A compaction may have dropped these since the store was last read through.
    droppable: BTreeSet<FactId>,
    /// The roots, admins and devices whose revocations must be in the second copy.
    kept_twice: BTreeSet<Key>,
    /// Since the store was last read through.
    injuries: Vec<Injury>,
    /// How far its arrivals have been read, and in which generation of the store.
    cursor: Option<(u64, u32)>,
    /// The device is down or damaged, so it may hold more or less than the model.
    pub is_blind: bool,
    pub catch_up: CatchUp,
    /// Its meetings since it started or last lost facts.
    pub contacts: Vec<Rc<Contact>>,
    /// Those from before its start, until it has been seen again. It may have caught up in the call that it died in.
    pub(super) unseen_contacts: Vec<Rc<Contact>>,
    pub(super) given: HashMap<Question, Given>,
    /// How often the model has changed, and how often by losing facts.
    pub changes: u64,
    pub losses: u64,
}

impl Observer {
    pub fn new(key: Key, settings: &Settings, time: Time) -> Self {
        Self {
            key,
            period: settings.stale_after,
            time,
            allowances: settings.allowances,
            model: Rc::new(Model::of([])),
            before: Rc::new(Model::of([])),
            handed_in: BTreeSet::new(),
            owed: Facts::new(),
            doomed: BTreeSet::new(),
            exposed: BTreeSet::new(),
            droppable: BTreeSet::new(),
            kept_twice: BTreeSet::new(),
            injuries: Vec::new(),
            cursor: None,
            is_blind: true,
            catch_up: CatchUp::Not,
            contacts: Vec::new(),
            unseen_contacts: Vec::new(),
            given: HashMap::new(),
            changes: 0,
            losses: 0,
        }
    }

    /// Reading a store through finds its damage at once, so it is not done at every start: the device's own
    /// work must meet some.
    pub fn restarted(&mut self, read_through: bool) {
        self.unseen_contacts.append(&mut self.contacts);
        self.given.clear();
        self.cursor = self.cursor.map(|(at, _)| (at, 0)).filter(|_| !read_through);
    }

    pub fn read_through_next(&mut self) {
        self.cursor = None;
    }

    /// Its store is replaced by a snapshot of `source`'s, or else by nothing.
    pub fn replace_store(&mut self, source: Option<&Self>) {
        (self.changes, self.losses, self.cursor) = (self.changes + 1, self.losses + 1, None);
        (self.contacts, self.unseen_contacts) = (Vec::new(), Vec::new());
        // A snapshot is of valid facts. What is pending was acknowledged by the source alone.
        self.owed.clear();
        self.handed_in.extend(self.model.valid.keys());
        self.model = source.map_or_else(|| Rc::new(Model::of([])), |source| source.model.clone());
        (self.doomed, self.exposed, self.injuries) = source.map_or_else(Default::default, |source| {
            (source.doomed.clone(), source.exposed.clone(), source.injuries.clone())
        });
        self.handed_in.extend(
            source.iter().flat_map(|source| source.handed_in.iter().chain(source.model.valid.keys())),
        );
        let is_vouched_for = source.is_some_and(Self::is_confirmed);
        self.catch_up = if is_vouched_for { CatchUp::Unseen } else { CatchUp::Not };
    }

    /// A compaction is about to run. It must keep what is live, every revocation, and all that those or a pending
    /// fact name.
    pub fn expect_compaction(&mut self) {
        let model = &self.model;
        let stays = model.valid.values().filter(|fact| fact.as_revocation().is_some() || model.is_live(fact));
        let stays = model.with_names(stays.chain(self.owed.values()));
        self.droppable.extend(model.valid.keys().filter(|id| !stays.contains(id)));
        self.cursor = None;
    }

    /// The last call has returned, so what it revoked must be in the second copy too.
    pub fn expect_second_copy(&mut self, arrived: &[Fact]) {
        let revoked = arrived.iter().filter_map(Fact::as_revocation).map(|revocation| revocation.key);
        self.kept_twice.extend(revoked.filter(|key| self.before.is_trusted_peer(*key)));
    }

    pub fn is_confirmed(&self) -> bool {
        self.catch_up == CatchUp::Confirmed
    }

    pub fn promised(&self) -> BTreeSet<FactId> {
        self.model.valid.keys().chain(self.owed.keys()).copied().collect()
    }

    pub fn injured(&mut self, injury: Injury, destroyed: BTreeSet<FactId>) {
        self.doomed.extend(destroyed);
        self.injuries.push(injury);
        if matches!(injury, Injury::OldFile | Injury::OldDisk) {
            self.cursor = None;
            self.catch_up = CatchUp::Unseen;
        }
    }

    pub fn acknowledged(&mut self, notary: &Notary, bytes: &[u8], intake: &Intake) -> Checked {
        match (notary.find(bytes), intake) {
            (None, Intake::Refused(_))
            | (_, Intake::Refused(Refusal::DiskFull | Refusal::TooManyPending)) => {}
            (None, _) => {
                demand!(OnlyValid, false, "a forgery was taken as {intake:?}");
            }
            (Some(fact), Intake::Refused(why)) => {
                let is_invalid = !Model::of(self.model.valid.values().chain([&fact])).holds(&fact);
                demand!(OnlyValid, is_invalid, "the valid {fact:?} was refused: {why}");
            }
            (Some(fact), _) => self.owed.extend((!self.model.holds(&fact)).then(|| (fact.id(), fact))),
        }
        Ok(())
    }

    /// Reads what has arrived, checks it, and returns it.
    pub fn observe(&mut self, device: &Device, notary: &Notary) -> Checked<Vec<Fact>> {
        let read = self.read(device);
        (self.is_blind, self.before) = (read.is_err(), self.model.clone());
        if !matches!(read, Ok((_, false))) {
            // It may have been mended, which ends its agreements even if nothing was lost.
            self.given.clear();
        }
        let (facts, is_all) = match read {
            Ok(read) => read,
            Err(error) => {
                demand!(Durable, matches!(error, Error::Damaged(_)), "its facts cannot be read: {error}");
                return Ok(Vec::new());
            }
        };
        let new: Vec<Fact> = facts.iter().filter(|fact| !self.model.holds(fact)).cloned().collect();
        for fact in &new {
            demand!(OnlyValid, notary.find(fact.bytes()).is_some(), "it holds {fact:?}, which nobody signed");
        }
        let before = self.before.clone();
        if is_all || !new.is_empty() {
            self.model = Rc::new(Model::of(facts.iter().chain(before.valid.values().filter(|_| !is_all))));
            let invalid = facts.iter().find(|fact| !self.model.holds(fact));
            demand!(OnlyValid, invalid.is_none(), "it holds {invalid:?}, which is not valid");
            self.changes += u64::from(!new.is_empty());
        }
        if is_all {
            self.account_for_losses(&before, device)?;
        }
        if is_all || !new.is_empty() {
            self.collect_debts()?;
        }
        let back = self.kept_twice.iter().find(|key| self.model.is_trusted(**key));
        demand!(RevocationKept, back.is_none(), "it trusts {back:?} again");
        if let Ok(status) = device.status() {
            self.follow_catching_up(&status)?;
            self.unseen_contacts.clear();
        }
        Ok(new)
    }

    /// The new facts, or all of them if the old ones are in doubt, and which of the two it is.
    fn read(&mut self, device: &Device) -> Result<(Vec<Fact>, bool), Error> {
        let view = device.trust()?.view().clone();
        if let Some((at, _)) = self.cursor.filter(|(_, generation)| *generation == view.generation()) {
            match device.arrivals(at, usize::MAX) {
                Ok(new) if (self.model.valid.len() + new.facts.len()) as u64 == view.len() => {
                    self.cursor = Some((new.next, view.generation()));
                    return Ok((new.facts, false));
                }
                Ok(_) | Err(Error::UnknownCursor) => {}
                Err(error) => return Err(error),
            }
        }
        self.cursor = None;
        let all = device.arrivals(0, usize::MAX)?;
        self.cursor = Some((all.next, view.generation()));
        Ok((all.facts, true))
    }

    fn account_for_losses(&mut self, before: &Model, device: &Device) -> Checked {
        let droppable = std::mem::take(&mut self.droppable);
        let is_lost = |fact: &&Fact| !self.model.holds(fact) && !droppable.contains(&fact.id());
        let lost: Vec<&Fact> = before.valid.values().filter(is_lost).collect();
        self.owed.extend(lost.iter().map(|fact| (fact.id(), (*fact).clone())));
        self.handed_in.extend(lost.iter().map(|fact| fact.id()));
        let exposed = std::mem::take(&mut self.exposed);
        if !self.doomed.is_empty() {
            self.doomed.extend(exposed);
        }
        self.owed.retain(|id, _| !self.doomed.contains(id));
        self.doomed.clear();
        let injuries = std::mem::take(&mut self.injuries);
        if lost.is_empty() {
            return Ok(());
        }
        self.collect_debts()?;
        (self.changes, self.losses) = (self.changes + 1, self.losses + 1);
        self.contacts.clear();
        // An old copy of the evidence, beside another injury, can add up to a store as it once was.
        let may_look_whole = injuries.contains(&Injury::OldDisk)
            || (injuries.contains(&Injury::OldFile) && injuries.len() > 1);
        if !may_look_whole {
            let is_caught_up = device.status().is_ok_and(|status| status.caught_up);
            demand!(LossNoticed, !is_caught_up, "it lost {:?} to {injuries:?} and has not noticed", lost[0]);
        }
        Ok(())
    }

    /// Every fact that is owed must be held, if what is held and owed makes it valid.
    pub fn collect_debts(&mut self) -> Checked {
        self.owed.retain(|id, _| !self.model.valid.contains_key(id));
        let is_named_held = |fact: &&Fact| {
            fact.names().all(|id| self.model.valid.contains_key(&id) || id == CAST.charter.id())
        };
        let ripe: Vec<&Fact> = self
            .owed
            .values()
            .filter(|fact| !self.doomed.contains(&fact.id()))
            .filter(is_named_held)
            .collect();
        if self.is_blind || ripe.is_empty() {
            return Ok(());
        }
        let due = Model::of(self.model.valid.values().chain(ripe.iter().copied()));
        let missing = ripe.iter().find(|fact| due.holds(fact));
        demand!(Durable, missing.is_none(), "it acknowledged {missing:?} and does not hold it");
        // The rest are invalid, and validity never changes.
        let invalid: Vec<FactId> = ripe.iter().map(|fact| fact.id()).collect();
        self.owed.retain(|id, _| !invalid.contains(id));
        Ok(())
    }
}
