//! A depot that has met only partial phones since its start answers for each of their teams, however many there are.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::Role;
use meetsync::platform::MemoryDisk;
use meetsync::{Caps, Device, Error, Need, Settings};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{TEAMS, give, settings};
use meetsync_testkit::{Member, Network};

use crate::same_facts::partial_devices::{caught_up, reconcile};

/// The depot keeps 4 of the usual agreements. The last team's phone does not call.
fn restarted_depot(net: &Network, subkeys: &[Member]) -> Device {
    let (disk, owner) = (Arc::<MemoryDisk>::default(), net.enroll(&net.root, Role::Device));
    let rosters = net.teams.iter().map(|team| net.roster(&team[0], 1, &team[..4]));
    let facts =
        Vec::from_iter(rosters.chain(subkeys.iter().map(Member::enrollment)).chain([owner.enrollment()]));
    let depot = net.device_on(disk.clone(), &owner, &facts);
    meet(&depot, &net.device(&net.root, &facts));
    let phone = |team: &Vec<Member>| caught_up(net, &team[3], &[team[0].scope.as_str()], &depot);
    let phones = Vec::from_iter(net.teams[..TEAMS - 1].iter().map(phone));
    drop(depot);
    let depot =
        net.restart(disk, &owner, Settings { caps: Caps { agreements: 4, ..settings().caps }, ..settings() });
    for phone in &phones {
        net.clock.advance(Duration::from_secs(1));
        reconcile([phone, &depot]);
    }
    depot
}

fn subkeys(net: &Network) -> Vec<Member> {
    net.teams.iter().map(|team| net.enroll(&team[1], Role::Subkey)).collect()
}

fn is_refused<T>(answer: Result<T, Error>) -> bool {
    matches!(answer, Err(Error::Stale(_)))
}

#[test]
fn it_answers_for_each_team_whose_phone_has_called_and_for_no_other() {
    let net = Network::new();
    let subkeys = subkeys(&net);
    let depot = restarted_depot(&net, &subkeys);
    for (team, subkey) in net.teams.iter().zip(&subkeys).take(TEAMS - 1) {
        let scope = &team[0].scope;
        assert_eq!(depot.roster(scope).unwrap().unwrap().version, 1);
        assert_eq!(depot.allowed_members(scope).unwrap().len(), 4);
        assert!(
            depot.is_allowed(&team[1].key(), scope).unwrap()
                && !depot.is_allowed(&team[5].key(), scope).unwrap()
        );
        assert!(depot.is_trusted(&subkey.key()).unwrap());
        depot.check_access(&subkey.key(), scope, Need::Member).unwrap();
    }
    assert!(is_refused(depot.roster(&net.teams[TEAMS - 1][0].scope)));
    assert!(is_refused(depot.is_trusted(&subkeys[TEAMS - 1].key())));
}

#[test]
fn such_a_word_ends_with_its_witness_and_with_its_period() {
    let net = Network::new();
    let depot = restarted_depot(&net, &subkeys(&net));
    let answers =
        || Vec::from_iter(net.teams[..3].iter().map(|team| !is_refused(depot.roster(&team[0].scope))));
    give(&depot, &[net.revoke(&net.teams[1][0], &net.teams[1][3])]);
    assert_eq!(answers(), [true, false, true]);
    net.clock.advance(settings().stale_after - Duration::from_secs(TEAMS as u64 - 2));
    assert_eq!(answers(), [false, false, true]);
}
