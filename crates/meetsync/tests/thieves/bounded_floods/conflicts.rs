//! Teams made up to be in conflict, which every `status` would go through long after they had stopped being so.

use std::sync::Arc;

use meetsync::fact::{Fact, Scope};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::give;
use meetsync_testkit::{FaultyDisk, Member, Network};

#[test]
fn a_revoked_admins_made_up_teams_are_not_gone_through_in_every_list_of_conflicts() {
    const TEAMS: usize = 1000;
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let team = |number: usize| -> Scope { format!("r0/t0/{number:04}").parse().unwrap() };
    let conflict = |admin: &Member, number| {
        let admin = Member { scope: team(number), ..admin.clone() };
        [net.roster(&admin, 1, &[]), net.roster(&admin, 1, &net.teams[0])]
    };
    let junk: Vec<Fact> = (0..TEAMS).flat_map(|number| conflict(&net.teams[0][0], number)).collect();
    let victim = net.device_on(disk.clone(), &net.teams[20][4], &[junk, vec![net.depose(0)]].concat());
    let in_conflict = || {
        let page = victim.conflicts(None, None, 10).unwrap();
        page.conflicts.into_iter().map(|conflict| conflict.team).collect::<Vec<_>>()
    };
    assert_eq!(in_conflict(), []);
    let reads = disk.reads_during(|| assert_eq!(in_conflict(), []));
    assert!(reads < TEAMS / 10, "{reads} reads");

    let mut real = Vec::new();
    for number in [500, 0, 999, 501, 200, 1000] {
        give(&victim, &conflict(&net.coordinators[0], number));
        real.push(team(number));
        real.sort();
        assert_eq!((in_conflict(), in_conflict()), (real.clone(), real.clone()));
    }
}
