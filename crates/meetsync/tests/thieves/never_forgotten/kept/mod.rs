//! No revocation that a device has taken is lost, whatever becomes of its disks.

mod crashes;
mod damage;
mod during_repair;
mod failed_syncs;
mod full_disk;
mod junk_in_repair;
mod wipes;
