//! An agreement that has become a team agreement gives no answer that it would not give among the usual ones.

use std::sync::Arc;
use std::time::Duration;

use meetsync::platform::MemoryDisk;
use meetsync::{Caps, Device, Platform, Settings};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::same_facts::partial_devices::{caught_up, keeping, reconcile};

const RESERVE: u64 = 8 << 20;

/// A restarted depot has met the phone of team 0, and then those of eleven other teams.
struct Scene<'a> {
    net: &'a Network,
    depot: Device,
    phone: Device,
    phones_disk: Arc<FaultyDisk>,
}

/// What the depot says about the last member of team 0 after `event`: with room for all agreements, and for four.
fn answers_after(event: impl Fn(&Scene)) -> [Option<bool>; 2] {
    [Caps::default().agreements, 4].map(|agreements| {
        let net = &Network::new();
        let (disk, owner, team) = (Arc::<MemoryDisk>::default(), &net.teams[20][4], &net.teams[0]);
        let facts = [net.roster(&team[0], 1, team)];
        let depot = net.device_on(disk.clone(), owner, &facts);
        meet(&depot, &net.device(&net.root, &facts));
        let phones_disk = Arc::<FaultyDisk>::default();
        let platform = Platform { disk: phones_disk.clone(), ..net.platform() };
        let with_reserve = Settings { disk_reserve_bytes: RESERVE, ..keeping(&[team[0].scope.as_str()]) };
        let phone = Device::join(platform, team[3].identity(), with_reserve).unwrap();
        reconcile([&phone, &depot]);
        let other = |team: &Vec<Member>| caught_up(net, &team[3], &[team[0].scope.as_str()], &depot);
        let others = Vec::from_iter(net.teams[1..12].iter().map(other));
        drop(depot);

        let depot =
            net.restart(disk, owner, Settings { caps: Caps { agreements, ..settings().caps }, ..settings() });
        for caller in [&phone].into_iter().chain(&others) {
            reconcile([caller, &depot]);
            net.clock.advance(Duration::from_secs(1));
        }
        let scene = Scene { net, depot, phone, phones_disk };
        event(&scene);
        scene.depot.is_allowed(&team[5].key(), &team[0].scope).ok()
    })
}

#[test]
fn control_both_answer_if_nothing_has_happened() {
    assert_eq!(answers_after(|_| {}), [Some(true); 2]);
}

#[test]
fn neither_answers_once_the_witness_is_revoked() {
    let revoke =
        |Scene { net, depot, .. }: &Scene| give(depot, &[net.revoke(&net.teams[0][0], &net.teams[0][3])]);
    assert_eq!(answers_after(revoke), [None; 2]);
}

#[test]
fn nor_once_the_witness_has_called_again_and_said_that_it_has_missed_a_roster() {
    let answers = answers_after(|Scene { net, depot, phone, phones_disk }| {
        let team = &net.teams[0];
        let facts = [net.roster(&team[0], 1, team), net.roster(&team[0], 2, &team[..5])];
        phones_disk.leave_free(RESERVE - 1);
        meet(phone, &net.device(&net.teams[21][4], &facts));
        assert_eq!(count_held(phone, &facts[1..]), 0, "the disk was not full");
        phones_disk.make_room();
        net.clock.advance(Duration::from_secs(1));
        reconcile([phone, depot]);
    });
    assert_eq!(answers, [None; 2]);
}
