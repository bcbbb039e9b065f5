//! What one stolen admin does to the teams beside it. The first two tests use the default allowances.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Error, Settings, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain};
use meetsync_testkit::{Member, Network};

use super::stage::{Node, TEAM_BYTES, junk, raise, roster, unless_refused};

const MB: usize = 1_000_000;

/// How many of the region's seven other teams a device refuses about, once the thief is revoked.
fn teams_silenced_by_one_revoked_admin(honest_bytes: usize) -> usize {
    let net = Network::new();
    let (thief, neighbours) = (&net.teams[0][0], net.teams.iter().step_by(3).skip(1));
    let history: Vec<Fact> =
        neighbours.clone().flat_map(|team| junk(&net, &team[0], honest_bytes / 7)).collect();
    let open = |member: &Member, facts: &[Fact]| net.device_with(member, facts, Settings::default());
    let dock = |one: &Device, other: &Device| {
        meet(one, other);
        [one, other].into_iter().for_each(maintain);
    };
    let [victim, friend] = [16, 17].map(|team| open(&net.teams[team][4], &history));
    assert!(victim.status().unwrap().allowances.is_empty(), "nothing has warned of the region");
    give(&victim, &junk(&net, thief, 63_900_000));
    give(&victim, &[net.depose(0)]);
    dock(&victim, &friend);
    neighbours.filter(|team| unless_refused(victim.roster(&team[0].scope)).is_none()).count()
}

#[test]
fn control_a_revoked_admin_silences_no_other_team_of_a_region_that_is_half_used() {
    assert_eq!(teams_silenced_by_one_revoked_admin(128 * MB), 0);
}

/// The region still has room for 2 MB, so nothing has been declined.
#[test]
fn a_revoked_admin_silences_no_other_team_of_a_region_that_had_no_warning() {
    assert_eq!(teams_silenced_by_one_revoked_admin(190 * MB), 0);
}

#[test]
fn a_device_that_refuses_about_a_team_with_very_many_admins_says_so_in_its_status() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let crowd = (0..4100).map(|_| net.enroll(admin, Role::Admin).enrollment());
    let history: Vec<Fact> = [raise(&net.coordinators[0], admin)].into_iter().chain(crowd).collect();
    let [west, east] = [16, 17].map(|team| Node::new(&net, team, &history));
    west.meet(&east);
    let status = west.status().unwrap();
    assert!(west.version(&admin.scope).is_some() || status.partly_stale.is_some(), "{:?}", status.allowances);
}

/// The refusal names the subtree, and each of its cures works.
#[test]
fn revoking_the_deputy_that_filled_a_team_ends_its_silence_and_a_second_one_needs_a_compaction() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let [west, east] = [16, 17].map(|team| Node::new(&net, team, &[roster(admin, 7, &[], 0)]));
    let no_room = || matches!(west.roster(&admin.scope), Err(Error::Stale(Staleness::NoRoom { subtree })) if subtree == Some(admin.key()));
    for (version, is_forgiven) in [(8, true), (9, false)] {
        // With that figure it can fill its team.
        let deputy = admin.amend_on(1 << 20, &net.enroll(admin, Role::Admin), |terms| terms.allowance_mb = 1);
        west.hear(&[vec![deputy.enrollment()], junk(&net, &deputy, 2 * TEAM_BYTES)].concat());
        west.meet(&east);
        assert!(no_room());
        give(&west, &[net.revoke(admin, &deputy)]);
        assert_eq!(no_room(), !is_forgiven);
        if !is_forgiven {
            west.compact(&mut |_, _| {}).unwrap();
        }
        west.hear(&[roster(admin, version, &[], 30_000)]);
        assert_eq!(west.version(&admin.scope), Some(version));
    }
}

/// In a large store an allowance grows with every fact elsewhere, which must not at once end a refusal.
#[test]
fn room_for_the_largest_fact_is_not_enough_without_a_sixty_fourth_to_spare() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let [west, east] = [16, 17].map(|team| Node::new(&net, team, &[]));
    for (bytes, version) in [(TEAM_BYTES - 46_000, Some(0)), (6000, None)] {
        give(&west, &junk(&net, admin, bytes));
        west.meet(&east);
        assert_eq!(west.version(&admin.scope), version);
    }
    let team = &west.status().unwrap().allowances[0];
    assert!(team.allowance_bytes - team.used_bytes > 35_000, "{team:?}");
}

#[test]
fn each_of_many_full_teams_is_found_among_the_admins_that_have_room() {
    let net = Network::new();
    let admins: Vec<Member> = (0..80).map(|team| net.admin(&net.root, &format!("far/t{team}"))).collect();
    let mut history: Vec<Fact> = admins.iter().map(Member::enrollment).collect();
    for (place, admin) in admins.iter().enumerate().take(20) {
        history.extend(junk(&net, admin, TEAM_BYTES - [20_000, 60_000][place % 2]));
    }
    let open = |team: usize| {
        let allowances = meetsync::Allowances { team_bytes: TEAM_BYTES as u64, ..Default::default() };
        net.device_with(&net.teams[team][4], &history, Settings { allowances, ..Settings::default() })
    };
    let [west, east] = [16, 17].map(open);
    meet(&west, &east);
    for (place, admin) in admins.iter().enumerate() {
        assert_eq!(
            unless_refused(west.roster(&admin.scope)).is_some(),
            place % 2 == 1 || place >= 20,
            "{place}"
        );
    }
}

/// The deputy has used up what its team is forgiven, by filling and revoking a puppet. Returns what two devices say of
/// the team and of a stranger, once the deputy is revoked.
fn after_a_deputy_that_filled_its_team_twice(is_raised: bool) -> [(Option<u64>, Option<bool>); 2] {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let deputy = net.enroll(admin, Role::Admin);
    let puppet = net.enroll(&deputy, Role::Admin);
    let [west, east] = [16, 17].map(|team| Node::new(&net, team, &[roster(admin, 7, &[], 0)]));
    for (signer, revoker) in [(&puppet, &deputy), (&deputy, admin)] {
        west.hear(&[signer.chain.clone(), junk(&net, signer, 2 * TEAM_BYTES)].concat());
        west.meet(&east);
        give(&west, &[net.revoke(revoker, signer)]);
        west.meet(&east);
    }
    if is_raised {
        give(&west, &[raise(&net.coordinators[0], admin)]);
        west.meet(&east);
    }
    [&west, &east].map(|node| (node.version(&admin.scope), node.trusts(&meetsync_testkit::key("stranger"))))
}

#[test]
fn revoking_a_deputy_that_has_filled_its_team_twice_ends_the_silence() {
    assert_eq!(after_a_deputy_that_filled_its_team_twice(false), [(Some(7), Some(false)); 2]);
}

#[test]
fn one_raise_ends_that_silence_on_every_device() {
    assert_eq!(after_a_deputy_that_filled_its_team_twice(true), [(Some(7), Some(false)); 2]);
}

/// A deputy is forgiven less than its sponsor, but enough for one thief of its own.
#[test]
fn an_honest_deputy_has_room_again_once_its_own_stolen_deputy_is_revoked() {
    for rounds in 1..=3 {
        let net = Network::new();
        let admin = &net.teams[0][0];
        let deputy = net.enroll(admin, Role::Admin);
        let thief = net.enroll(&deputy, Role::Admin);
        let puppets: Vec<Member> = (1..rounds).map(|_| net.enroll(&thief, Role::Admin)).collect();
        let history: Vec<Fact> = puppets.iter().chain([&thief]).flat_map(|key| key.chain.clone()).collect();
        let west = Node::new(&net, 16, &history);
        for (signer, revoker) in puppets.iter().map(|puppet| (puppet, &thief)).chain([(&thief, &deputy)]) {
            west.hear(&[signer.chain.clone(), junk(&net, signer, 2 * TEAM_BYTES)].concat());
            give(&west, &[net.revoke(revoker, signer)]);
        }
        west.hear(&[deputy.enrollment(), roster(&deputy, 8, &[], 30_000)]);
        assert_eq!(west.version(&admin.scope), Some(8), "after {rounds} rounds");
    }
}
