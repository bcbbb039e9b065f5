//! What it takes to fill subtrees at the default settings, quickly.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Body, Fact};
use meetsync::platform::{Disk, work};
use meetsync::{Device, Error, Provenance, Report, Settings, Staleness, provision};
use meetsync_testkit::link::meet_through;
use meetsync_testkit::network::maintain;
use meetsync_testkit::{Member, Network};

pub const MB: usize = 1_000_000;

pub fn device(net: &Network, member: &Member, history: &[Fact]) -> Device {
    net.device_with(member, history, Settings::default())
}

/// About so many bytes in facts of an unknown kind, and then enough small ones to leave no room for an enrollment.
pub fn ballast(net: &Network, by: &Member, bytes: usize) -> Vec<Fact> {
    let fact = |len| net.sign(by, Body::Unknown { kind: 200, bytes: vec![0; len] });
    let large = std::iter::repeat_with(|| fact(32_000)).take(bytes / 32_000);
    large.chain(std::iter::repeat_with(|| fact(100)).take(140)).collect()
}

pub fn says_yes(device: &Device, member: &Member) -> bool {
    matches!(device.is_trusted(&member.key()), Ok(true))
}

/// Whether a new device that is provisioned from `snapshot` lacks only a meeting.
pub fn catches_up_from(net: &Network, snapshot: Arc<dyn Disk>, provenance: Provenance) -> bool {
    let (platform, settings) = (net.platform(), Settings::default());
    provision(&platform, snapshot, provenance, &settings, &mut |_, _| {}).unwrap();
    let device = Device::open(platform, net.teams[20][4].identity(), settings).unwrap();
    matches!(device.is_trusted(&net.root.key()), Err(Error::Stale(Staleness::JustStarted)))
}

/// Enough later revocations to keep an earlier one out of the eager push.
pub fn later_news(net: &Network) -> Vec<Fact> {
    net.teams[10..18].iter().map(|team| net.revoke(&team[0], &team[5])).collect()
}

/// Lets every agreement expire.
pub fn wait_a_day(net: &Network) {
    net.clock.advance(Duration::from_secs(25 * 60 * 60));
}

/// A meeting over a link that takes no time.
pub fn dock(dialer: &Device, listener: &Device) -> [Report; 2] {
    dock_with(dialer, listener, |_| {})
}

/// `meanwhile` is called with the number of each flight, before that arrives.
pub fn dock_with(dialer: &Device, listener: &Device, mut meanwhile: impl FnMut(usize)) -> [Report; 2] {
    let mut flights = 0;
    let reports = meet_through(dialer, listener, |to, bytes| {
        meanwhile(flights);
        to.receive(bytes);
        flights += 1;
    });
    [dialer, listener].into_iter().for_each(maintain);
    reports
}

/// The store's reads on this thread, with those that a cache keeps from reaching the disk.
pub fn work_of(task: impl FnOnce()) -> usize {
    let before = work::so_far().reads;
    task();
    (work::so_far().reads - before) as usize
}
