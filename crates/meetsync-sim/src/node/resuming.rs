//! A node whose second disk is never restored, and what it must still do after a kill or a boot.

use std::time::Duration;

use meetsync::platform::Disk;
use meetsync::{Caps, Device, Error, Staleness};
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::DiskFault;

use super::Node;
use crate::checks::{Checked, Question, ensure};
use crate::question::Reply;

impl Node {
    /// Before its first start.
    pub fn make_phone(&mut self) {
        (self.is_never_restored, self.has_birthmarks) = (true, true);
        self.disk = self.disk.clone().with_birthmarks();
        self.second_disk = Some(FaultyDisk::new(self.rng.fork()).with_birthmarks());
    }

    pub(super) fn has_agreements(&self, device: &Device) -> bool {
        match self.disk.undisturbed(|| device.is_trusted(&self.member.key())) {
            Err(Error::Stale(why)) => {
                !matches!(why, Staleness::JustStarted | Staleness::NotCaughtUp | Staleness::Excluded)
            }
            answer => answer.is_ok(),
        }
    }

    /// Kills it and starts it again. With the same facts, it must not answer a question that it has just refused.
    /// Returns whether it answers all those that it did.
    pub fn kill_and_compare(&mut self, questions: &[Question]) -> Checked<bool> {
        self.call(|device| device.status().is_ok())?;
        let (before, held) = (self.staleness_of(questions), self.observer.model.clone());
        self.stop(DiskFault::Kill);
        self.disks().for_each(FaultyDisk::let_writes_succeed);
        self.start(Device::open)?;
        let (model, mut has_kept_all) = (&self.observer.model, self.device.is_some());
        let has_same_facts = model.valid.len() == held.valid.len() && model.revoked == held.revoked;
        for (question, before, after) in itertools::izip!(questions, before, self.staleness_of(questions)) {
            // A start can make room, and a subtree that is only nearly full then declines nothing at first.
            let has_forgotten = has_same_facts
                && after == Some(None)
                && matches!(&before, Some(Some(why)) if !matches!(why, Staleness::NoRoom { .. }));
            ensure!(
                Freshness,
                !has_forgotten,
                "{} answers {question:?} only since a kill: {before:?}",
                self.name()
            );
            has_kept_all &= before != Some(None) || after == Some(None);
        }
        self.call(|_| ())?;
        questions.iter().try_for_each(|question| self.ask(question).map(drop)).map(|()| has_kept_all)
    }

    /// `None` for a question that fails, or if it is down.
    fn staleness_of(&self, questions: &[Question]) -> Vec<Option<Option<Staleness>>> {
        let put = |question: &Question| match question.put_to(self.device.as_ref()?) {
            Reply::Refusal(Error::Stale(why)) => Some(Some(why)),
            Reply::Refusal(_) => None,
            _ => Some(None),
        };
        self.disk.undisturbed(|| questions.iter().map(put).collect())
    }

    /// No meeting may be open. A sound device that answers everything must go on after a kill.
    pub fn kill_at_rest(&mut self, questions: &[Question]) -> Checked {
        let rest = self.rest()?;
        let has_kept_all = self.kill_and_compare(questions)?;
        let Caps { note_bytes, .. } = Caps::default();
        let is_due =
            self.is_unharmed_since(rest) && self.settings.caps == Caps { note_bytes, ..self.settings.caps };
        ensure!(Lapse, has_kept_all || !is_due, "{} was killed at rest, and now refuses", self.name());
        Ok(())
    }

    /// The same for a boot, after which it must not wait for an independent witness.
    pub fn boot_at_rest(&mut self) -> Checked {
        let rest = self.rest()?;
        self.stop(DiskFault::PowerLoss);
        self.start(Device::open)?;
        let waits = self.device.as_ref().is_some_and(|device| !device.ledger().stamps().is_vouched_for());
        ensure!(
            Lapse,
            !(waits && self.is_unharmed_since(rest)),
            "{} has only booted, and waits",
            self.name()
        );
        Ok(())
    }

    /// Does its maintenance. Returns its count of faults and the time, if it then answers everything.
    fn rest(&mut self) -> Checked<Option<(u64, Duration)>> {
        let began = self.fault_count().zip(Some(self.env.time.now()));
        self.maintain(20)?;
        let answers_all = |device: &Device| {
            device.ledger().stamps().is_vouched_for()
                && device.status().is_ok_and(|it| it.stale.is_none() && it.partly_stale.is_none())
        };
        Ok(self.call(answers_all)?.filter(|all| *all).and(began))
    }

    /// But for one start.
    fn is_unharmed_since(&self, rest: Option<(u64, Duration)>) -> bool {
        rest.is_some_and(|(faults, time)| {
            self.had_no_fault_since(Some(faults + 1)) && time == self.env.time.now()
        }) && !self.disks().any(FaultyDisk::has_failed)
            && self.harms == 0
    }

    /// Whether its folder stamps can show that its store is no old image, although that has been mounted anew.
    pub(super) fn can_outlast_a_boot(&self) -> bool {
        self.is_never_restored && !self.has_old_stamp
    }

    /// Its store's folder stamp is replaced by the very file that it had one start ago, as an image of that disk would
    /// do.
    pub fn boot_with_old_stamp(&mut self) -> Checked {
        self.stop(DiskFault::Kill);
        let Ok(()) = self.disk.rename("seal", "imaged") else { return Ok(()) };
        self.observer.may_be_unsealed = true;
        self.start(Device::open)?;
        self.call(Device::declare_current)?;
        self.stop(DiskFault::PowerLoss);
        self.has_old_stamp = self.disk.rename("imaged", "seal").is_ok();
        self.start(Device::open)
    }
}
