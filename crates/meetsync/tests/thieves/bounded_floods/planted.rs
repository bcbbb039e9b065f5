//! A revoked thief hands a depot the revocations of its puppets (bug 481). `PUPPETS` says how many, and it prints the cost.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::{Device, Outcome, Platform};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Network};

fn bytes_of_meeting(dialer: &Device, listener: &Device) -> u64 {
    let reports = meet(dialer, listener);
    assert!(reports.iter().all(|report| report.outcome == Outcome::Complete));
    [dialer, listener].into_iter().for_each(maintain);
    reports.iter().map(|report| report.bytes_sent).sum()
}

#[test]
fn they_cost_other_devices_no_more_than_64_or_their_enrollments_and_a_teammates_among_them_is_not_lost() {
    let (net, count) =
        (Network::new(), std::env::var("PUPPETS").map_or(2000, |count| count.parse().unwrap()));
    let thief = &net.teams[0][0];
    let keys = Vec::from_iter((0..count).map(|_| net.enroll(thief, Role::Device)));
    let (enrollments, junk): (Vec<_>, Vec<_>) =
        keys.iter().map(|key| (key.enrollment(), net.revoke(thief, key))).unzip();
    let [depot, peer] = [21, 22].map(|team| net.device(&net.teams[team][4], &enrollments));
    [&depot, &peer].into_iter().for_each(|device| give(device, &[net.depose(0)]));
    junk.chunks(2000).for_each(|some| _ = meet(&net.device(thief, some), &depot));
    maintain(&depot);
    let newcomer = net.device(&net.teams[8][4], &[]);
    let bytes = [&peer, &peer, &peer, &newcomer].map(|other| bytes_of_meeting(other, &depot));
    println!(
        "bytes of meetings: {bytes:?}; held: {:?}",
        [&depot, &peer, &newcomer].map(|it| count_held(it, &junk))
    );
    assert!(count_held(&peer, &junk) <= 64 && count_held(&newcomer, &junk) <= 64);
    // They cross once, and only to a device that holds the enrollments.
    let once: u64 = junk.iter().map(|fact| fact.bytes().len() as u64 + 24).sum();
    assert!(bytes[0] < 20_000 + once && bytes[1] < 4000 && bytes[2] < 4000 && bytes[3] < 20_000);
    assert!(keys.iter().all(|key| is_revoked(&peer, key)));

    depot.compact(&mut |_, _| {}).unwrap();
    bytes_of_meeting(&peer, &depot);
    assert!(count_held(&peer, &junk) <= 64);
    bytes_of_meeting(&newcomer, &depot);
    assert!(count_held(&newcomer, &junk) <= 64);
    let lost = keys.iter().find(|key| !is_revoked(&newcomer, key)).unwrap();
    give(&newcomer, &[net.enroll_again(&net.teams[9][0], lost, Role::Device).enrollment()]);
    meet(&newcomer, &depot);
    assert!(is_revoked(&depot, lost) && is_revoked(&newcomer, lost));
}

#[test]
fn a_wipe_neither_loses_them_nor_lets_them_travel() {
    for is_copied in [false, true] {
        let (net, [store, second]) = (Network::new(), <[FaultyDisk; 2]>::default());
        let (thief, own) = (&net.teams[0][0], &net.teams[21][4]);
        let keys = (0..600).map(|_| net.enroll(thief, Role::Device));
        let (enrollments, junk): (Vec<_>, Vec<_>) =
            keys.map(|key| (key.enrollment(), net.revoke(thief, &key))).unzip();
        let platform =
            Platform { disk: Arc::new(store.clone()), second_disk: Some(Arc::new(second)), ..net.platform() };
        let (depot, peer) = (
            open_caught_up(platform.clone(), &net.root, own.identity(), settings()),
            net.device(&net.teams[22][4], &enrollments),
        );
        give(&depot, &[net.enrollments(), enrollments].concat());
        [&depot, &peer].into_iter().for_each(|device| give(device, &[net.depose(0)]));
        meet(&net.device(thief, &junk), &depot);
        if is_copied {
            maintain(&depot);
        }
        drop(depot);
        store.restore(Default::default());
        let depot = Device::open(platform, own.identity(), settings()).unwrap();
        (0..2).for_each(|_| _ = bytes_of_meeting(&peer, &depot));
        assert!(
            junk.iter().all(|fact| depot.trust().unwrap().is_revoked(&fact.revoked_key().unwrap()).unwrap())
                && count_held(&peer, &junk) <= 64
        );
    }
}
