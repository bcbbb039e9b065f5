//! Starting one node afresh from a snapshot of another, with whatever faults are armed on both.

use std::sync::Arc;

use meetsync::Platform;
use meetsync::device::{Provenance, provision};

use super::Fleet;
use crate::checks::{Checked, demand};
use crate::machine::{Failure, LyingDisk, pick};

impl Fleet {
    pub(super) fn provision(&mut self) -> Checked {
        let (source, target) = (self.running()?, self.dice.usize(..self.nodes.len()));
        let snapshot = LyingDisk::new(self.dice.fork());
        let source = &mut self.nodes[source];
        source.event("snapshot", "");
        let troubles = source.troubles();
        match source.call(|device| device.snapshot(&snapshot))? {
            Some(Ok(())) => snapshot.recover_from(Failure::PowerLoss),
            Some(Err(error)) => return source.excuse(troubles, &error),
            None => return Ok(()),
        }
        let (mut promised, is_injured) = (source.observer.clone(), source.is_injured);
        let provenance = *pick(&mut self.dice, &[Provenance::ThisMachine, Provenance::Outside]);
        let target = &mut self.nodes[target];
        target.wipe();
        let (errors, failed_reads) = (target.disk.errors(), target.disk.failed_reads());
        let platform =
            Platform { entropy: target.entropy.clone(), ..Platform::on(Arc::new(target.disk.clone())) };
        let result = provision(&platform, Arc::new(snapshot), provenance, &target.settings, &mut |_, _| {});
        target.event("provisioning", &format!("{provenance:?} {result:?}"));
        let halted = target.disk.halted();
        if result.is_err() || halted.is_some() {
            let has_excuse = is_injured
                || halted.is_some()
                || target.disk.errors() > errors
                || target.disk.failed_reads() > failed_reads
                || target.disk.troubles().is_none();
            demand!(Progress, has_excuse, "{} refused a sound snapshot: {result:?}", target.name());
            // Half of a snapshot promises no fact, but must not pass for the whole.
            promised.doomed.extend(promised.model.valid.keys());
        }
        target.observer.replace_store(Some(&promised));
        target.is_injured = is_injured || result.is_err();
        target.stop(halted.unwrap_or(Failure::PowerLoss));
        Ok(())
    }
}
