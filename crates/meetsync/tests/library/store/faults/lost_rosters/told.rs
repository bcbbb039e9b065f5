//! A device is no witness for a team whose roster it awaits, however many those are.

use meetsync::Device;
use meetsync::fact::Scope;
use meetsync_testkit::network::settings;
use meetsync_testkit::{Network, scope};

use super::{Tablet, decline, dock};

fn teams_of(net: &Network, team: usize, count: usize) -> Vec<Scope> {
    (0..count).map(|at| scope(&format!("{}/{at}", net.teams[team][0].scope))).collect()
}

/// A device whose only witness awaits so many rosters of each of these teams' admins.
fn after_meeting_one_that_awaits(net: &Network, counts: &[(usize, usize)]) -> Device {
    let tablet = Tablet::new(net, &net.teams[20][4], &[], settings());
    let rosters = counts.iter().flat_map(|(team, count)| {
        teams_of(net, *team, *count).into_iter().map(|it| net.teams[*team][0].roster(it.as_str(), 1, &[]))
    });
    decline(&tablet, &Vec::from_iter(rosters));
    let device = net.device(&net.teams[21][4], &[]);
    dock(&device, &tablet.device);
    device
}

#[test]
fn also_for_those_that_it_has_no_place_to_name() {
    let net = Network::new();
    let counts = [1, 2, 3, 4].map(|team| (team, 50));
    let device = after_meeting_one_that_awaits(&net, &counts);
    let teams = counts.into_iter().flat_map(|(team, count)| teams_of(&net, team, count));
    assert_eq!(teams.filter(|team| device.roster(team).is_ok()).count(), 0);
    assert!(device.roster(&net.teams[5][0].scope).is_ok());
}

#[test]
fn a_thiefs_many_cost_no_other_team_its_witness() {
    let net = Network::new();
    let device = after_meeting_one_that_awaits(&net, &[(1, 500), (2, 2)]);
    let answered =
        |team, count| teams_of(&net, team, count).iter().filter(|it| device.roster(it).is_ok()).count();
    assert_eq!([answered(1, 500), answered(2, 10), answered(3, 10)], [0, 8, 10]);
}
