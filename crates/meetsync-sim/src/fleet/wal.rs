//! Faults that aim at the write-ahead log. Its files are nearly all zeros, so those that are drawn blindly seldom hit a
//! record.

use std::io::ErrorKind;

use fastrand::Rng;
use meetsync::Device;
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::DiskFault;

use super::Fleet;
use super::events::Event;
use crate::checks::Checked;
use crate::machine::{Corruption, Target, one_in, pick, up_to_bits};
use crate::node::Node;
use crate::node::wal::is_wal;

pub const TROUBLES: &[Event] = &[
    Fleet::revoke_on_a_full_disk,
    Fleet::revoke_on_a_full_disk,
    Fleet::revoke_on_a_failing_disk,
    Fleet::corrupt_wal,
    Fleet::corrupt_wal,
    Fleet::corrupt_second_wal,
    Fleet::spoil_wal,
    Fleet::restart,
];

/// Half the write-ahead logs are small. Only a disk that tells when a file was made has its folder stamps renewed. The
/// others are like Android's.
pub fn equip(node: &mut Node, rng: &mut Rng) {
    if rng.bool() {
        let caps = &mut node.settings.caps;
        // From no revocation to some thirty, and from no name to more than a seed has.
        (caps.wal_bytes, caps.name_bytes) = (up_to_bits(rng, 13), up_to_bits(rng, 16));
        node.observer.caps = *caps;
    }
    if !one_in(rng, 3) {
        node.has_birthmarks = true;
        node.disk = node.disk.clone().with_birthmarks();
        node.second_disk = node.second_disk.take().map(FaultyDisk::with_birthmarks);
    }
}

impl Fleet {
    /// The log cannot follow, so the write-ahead log has the only copies.
    fn revoke_on_a_full_disk(&mut self) -> Checked {
        self.revoke_after("disk filled", |disk| disk.leave_free(0)).map(drop)
    }

    fn revoke_on_a_failing_disk(&mut self) -> Checked {
        let writes = self.rng.usize(..3);
        let index =
            self.revoke_after("writes fail", |disk| disk.fail_writes_after(writes, ErrorKind::Other))?;
        if !one_in(&mut self.rng, 4) {
            self.nodes[index].event("disk works again", "");
            self.nodes[index].disk.stop_failing();
        }
        Ok(())
    }

    /// A node trusts some keys, suffers `fault`, and gets their revocations from its operator or from a peer.
    fn revoke_after(&mut self, what: &'static str, fault: impl Fn(&FaultyDisk)) -> Checked<usize> {
        let (stolen, index, carrier) = (self.stolen_key(), self.running()?, self.running()?);
        let mut facts = stolen.chain.clone();
        (0..self.rng.u8(1..=3)).for_each(|_| facts.extend(self.generator.smoke_screen(&stolen)));
        let (mut revocations, enrollments): (Vec<_>, Vec<_>) =
            facts.into_iter().partition(|fact| fact.revoked_key().is_some());
        revocations.truncate(self.rng.usize(1..=revocations.len()));
        self.nodes[index].add(&enrollments)?;
        self.nodes[index].event(what, &format!("before {} revocations", revocations.len()));
        fault(&self.nodes[index].disk);
        if carrier == index || self.rng.bool() {
            self.nodes[index].add(&revocations)?;
        } else {
            self.nodes[carrier].add(&[enrollments, revocations].concat())?;
            let pair = if self.rng.bool() { [index, carrier] } else { [carrier, index] };
            self.start_meeting(pair, Default::default())?;
        }
        Ok(index)
    }

    fn corrupt_wal(&mut self) -> Checked {
        let corruption = self.any_corruption();
        let needs_backup = corruption == Corruption::OldFile && self.rng.bool();
        let node = self.any_node();
        if needs_backup {
            node.back_up()
        } else {
            node.corrupt_in(corruption, Target::RecordsOf(is_wal))
        }
        Ok(())
    }

    fn corrupt_second_wal(&mut self) -> Checked {
        let corruption = self.any_corruption();
        self.any_node().corrupt_second_disk(corruption, Target::RecordsOf(is_wal));
        Ok(())
    }

    fn any_corruption(&mut self) -> Corruption {
        use Corruption::*;
        *pick(&mut self.rng, &[FlippedBit, SpoiltByte, LostSector, Truncation, MissingFile, OldFile])
    }

    fn spoil_wal(&mut self) -> Checked {
        let index = self.rng.usize(..self.nodes.len());
        let node = &mut self.nodes[index];
        if let Some((name, at, _)) = Target::RecordsOf(is_wal).draw(&node.disk.image(), &mut self.rng) {
            node.disk.spoil(&name, at);
            node.note_bad_sector(&format!("{name} at {at}"));
        }
        Ok(())
    }

    /// Only a start reads the write-ahead log back.
    fn restart(&mut self) -> Checked {
        let how = *pick(&mut self.rng, &[DiskFault::Kill, DiskFault::PowerLoss]);
        let node = self.any_node();
        node.stop(how);
        node.start(Device::open)
    }
}
