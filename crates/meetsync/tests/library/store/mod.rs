mod ahead;
mod bad_disks;
mod ballast;
mod compaction;
mod continuity;
mod damage;
mod excess;
mod failed_reads;
pub mod faults;
mod group_commit;
mod keeping;
mod live;
mod many_threads;
mod notices;
mod packing;
mod pending;
mod power_cuts;
mod real_room;
mod room_for_copies;
mod second_copy;
mod shared_second_copy;
mod snapshots;
mod sums;
mod unflushed;

use meetsync::fact::{Fact, Role};
use meetsync_testkit::{Member, roots};

use crate::support::Phone;

/// A root, and a history of every kind of fact below it, each after its `via`.
fn history(devices: usize) -> (Member, Vec<Fact>) {
    let [root, ..] = roots();
    let admin = root.enroll("admin", Role::Admin, "n");
    let mut facts = vec![admin.enrollment()];
    for n in 0..devices {
        let device = admin.enroll(&format!("device{n}"), Role::Device, "n");
        facts.extend([device.enrollment(), admin.roster("n", n as u64 / 2 * 2, &[&device])]);
        facts.extend(device.subkeys(2));
        match n % 6 {
            0 => facts.push(admin.revoke(&device)),
            3 => facts.push(admin.notice(&admin.revoke(&device))),
            _ => {}
        }
    }
    (root, facts)
}

/// Leaves some of `facts` in merged runs, some in small ones, and the last in memory.
fn fill(phone: Phone, facts: &[Fact]) -> Phone {
    facts.chunks(7).fold(phone, |phone, batch| {
        phone.tidy();
        phone.holding(batch)
    })
}

fn assert_holds(phone: &Phone, facts: &[Fact]) {
    for fact in facts {
        assert_eq!(phone.fact(&fact.id()).unwrap().as_ref().map(Fact::bytes), Some(fact.bytes()));
    }
    assert_eq!(phone.status().unwrap().facts, facts.len() as u64 + 1);
}
