//! A device that has finished a meeting with a holder of a revocation never says yes for that key.

mod attacks;
mod bounds;
mod cross_check;
mod declined;
mod inquiries;
mod large_subtrees;
mod listing;
mod lost_enrollments;
mod many_dead_keys;
mod midway;
mod retired;
mod search;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome, Report, Settings};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::maintain;
use meetsync_testkit::{Member, Network};

fn device(net: &Network, member: &Member, history: &[Fact]) -> Device {
    net.device_with(member, history, Settings::default())
}

#[track_caller]
fn complete(dialer: &Device, listener: &Device) -> [Report; 2] {
    let reports = meet(dialer, listener);
    [dialer, listener].into_iter().for_each(maintain);
    assert!(reports.iter().all(|report| report.outcome == Outcome::Complete), "{reports:?}");
    reports
}

fn says_yes(device: &Device, member: &Member) -> bool {
    matches!(device.is_trusted(&member.key()), Ok(true))
}

/// So many new keys of `by`, and the enrollment and revocation of each.
fn revoked_keys(net: &Network, by: &Member, role: Role, count: usize) -> (Vec<Member>, Vec<Fact>) {
    let keys: Vec<Member> = (0..count).map(|_| net.enroll(by, role)).collect();
    let facts = keys.iter().flat_map(|key| [key.enrollment(), net.revoke(by, key)]).collect();
    (keys, facts)
}

fn facts_held(device: &Device) -> u64 {
    device.status().unwrap().facts
}
