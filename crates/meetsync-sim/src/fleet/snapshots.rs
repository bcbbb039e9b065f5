//! Starting one node afresh from a snapshot of another, with whatever faults are armed on both.

use std::sync::Arc;

use fastrand::Rng;
use meetsync::{Platform, Provenance, provision};
use meetsync_admin::SnapshotInfo;
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::DiskFault;

use super::Fleet;
use crate::checks::{Checked, ensure};
use crate::machine::pick;
use crate::node::Node;

impl Fleet {
    pub(super) fn provision(&mut self) -> Checked {
        let (source, target) = (self.running()?, self.rng.usize(..self.nodes.len()));
        provision_node(&mut self.nodes, [source, target], &mut self.rng)
    }
}

pub fn provision_node(nodes: &mut [Node], [source, target]: [usize; 2], rng: &mut Rng) -> Checked {
    let snapshot = FaultyDisk::new(rng.fork());
    let source = &mut nodes[source];
    source.event("snapshot", "");
    let fault_count = source.fault_count();
    match source.call(|device| device.snapshot(&snapshot))? {
        Some(Ok(())) => snapshot.recover_from(DiskFault::PowerLoss),
        Some(Err(error)) => return source.excuse(fault_count, &error),
        None => return Ok(()),
    }
    // What the signer says that it only repeats, as a peer does in a meeting.
    let repeated = SnapshotInfo::read(Arc::new(snapshot.clone())).map(|it| it.repeats).unwrap_or_default();
    let (mut promised, is_corrupted) = (source.observer.clone(), source.is_corrupted);
    let inheritance = source.record.inheritance();
    let mut signers = promised.model.member_chains(source.member.key()).flatten().collect::<Vec<_>>();
    signers.extend(repeated);
    let provenance = *pick(rng, &[Provenance::ThisMachine, Provenance::Outside]);
    let target = &mut nodes[target];
    target.wipe();
    let (errors, failed_reads) = (target.disk.errors(), target.disk.failed_reads());
    let platform =
        Platform { entropy: target.entropy.clone(), ..Platform::on(Arc::new(target.disk.clone())) };
    let result = provision(&platform, Arc::new(snapshot), provenance, &target.settings, &mut |_, _| {});
    target.event("provisioning", &format!("{provenance:?} {result:?}"));
    let halted = target.disk.halted();
    if result.is_err() || halted.is_some() {
        let has_excuse = is_corrupted
            || halted.is_some()
            || target.disk.errors() > errors
            || target.disk.failed_reads() > failed_reads
            || target.disk.fault_count().is_none();
        ensure!(Progress, has_excuse, "{} refused a sound snapshot: {result:?}", target.name());
        // Half of a snapshot promises no fact, but must not pass for the whole.
        promised.may_be_lost.extend(promised.model.valid.keys().chain(promised.model.carried.keys()));
        promised.is_half_provisioned = true;
        // Facts from outside are added like the operator's, so the write-ahead log has what the store did not take.
        if provenance == Provenance::Outside {
            target.may_keep_revocations(&Vec::from_iter(promised.model.revoked.iter().copied()));
        }
    }
    target.record.provisioned(&inheritance, result.is_ok() && halted.is_none());
    target.observer.replace_store(Some(&promised));
    // An old copy of the disk may bring an earlier one back.
    target.observer.provided_by.extend(signers);
    target.is_corrupted = is_corrupted || result.is_err();
    target.stop(halted.unwrap_or(DiskFault::PowerLoss));
    Ok(())
}
