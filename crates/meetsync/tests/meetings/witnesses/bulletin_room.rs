//! How a coordinator's bulletin shares its room among a region's turnover, its fallen admins and its thieves.

use meetsync::Device;
use meetsync::fact::{Bulletin, Fact, Role};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{Member, Network};

use super::bulletins::{START, device_with, is_cleared_without_vouchers, revoke_many, signed_by};

struct Region {
    net: Network,
    coordinator: Device,
}

impl Region {
    /// A bulletin has 128 names, and a fallen subtree's share is 8.
    fn new() -> Self {
        let (net, mut small) = (Network::new(), settings());
        (small.caps.bulletin_keys, small.caps.unattached_per_group) = (64, 8);
        Self { coordinator: device_with(&net, &net.coordinators[0], START, small), net }
    }

    /// A new admin below `sponsor`, and the devices that she has retired.
    fn team(&self, sponsor: &Member, retired: usize) -> (Member, Vec<Member>) {
        let admin = self.net.admin(sponsor, sponsor.scope.as_str());
        give(&self.coordinator, &[admin.enrollment()]);
        let retired = revoke_many(&self.net, &self.coordinator, &admin, retired);
        (admin, retired)
    }

    fn teams(&self, count: usize, retired: usize) -> Vec<(Member, Vec<Member>)> {
        Vec::from_iter((0..count).map(|_| self.team(&self.net.coordinators[0], retired)))
    }

    fn add_fallen_teams(&self, sponsor: &Member) {
        for _ in 0..10 {
            give(&self.coordinator, &[self.net.revoke(sponsor, &self.team(sponsor, 8).0)]);
        }
    }

    fn sign(&self) -> Fact {
        let signed = signed_by(&self.net, &self.coordinator);
        assert!(Bulletin::parse(signed.body()).unwrap().count() <= 128);
        signed
    }
}

#[test]
fn many_teams_may_together_take_twice_the_room_of_one() {
    let region = Region::new();
    let (teams, signed) = (region.teams(20, 6), region.sign());
    for (admin, retired) in teams {
        assert!(is_cleared_without_vouchers(&signed, &region.net.enroll(&admin, Role::Device)));
        assert!(!retired.iter().any(|one| is_cleared_without_vouchers(&signed, one)));
    }
}

#[test]
fn one_team_takes_no_more_than_half() {
    let region = Region::new();
    region.teams(1, 100);
    assert!(Bulletin::parse(region.sign().body()).unwrap().count() <= 64);
}

/// The signer never gets the successor's enrollments. The leaver's revocations are older than those of the admins who fell
/// before her, and a thief's puppets fall after her.
#[test]
fn a_full_bulletin_lists_the_keys_of_the_admin_who_fell_last() {
    let region = Region::new();
    let (net, coordinator) = (&region.net, &region.coordinator);
    let stolen = revoke_many(net, coordinator, &net.teams[0][0], 8);
    region.teams(30, 4);
    region.add_fallen_teams(&net.coordinators[0]);
    give(coordinator, &[net.depose(0)]);
    region.add_fallen_teams(&net.teams[6][0]);
    let (signed, successor) = (region.sign(), &net.teams[3][0]);
    assert!(is_cleared_without_vouchers(&signed, successor));
    let mut handed_over = stolen.iter().map(|one| net.enroll_again(successor, one, Role::Device));
    assert!(!handed_over.any(|one| is_cleared_without_vouchers(&signed, &one)));
}

#[test]
#[should_panic(expected = "one is cleared")] // Known issue: bug 4260.
fn and_all_her_keys_beyond_her_share() {
    let region = Region::new();
    let (net, coordinator) = (&region.net, &region.coordinator);
    let stolen = revoke_many(net, coordinator, &net.teams[0][0], 20);
    give(coordinator, &[net.depose(0)]);
    let signed = region.sign();
    let mut handed_over = stolen.iter().map(|one| net.enroll_again(&net.teams[3][0], one, Role::Device));
    assert!(!handed_over.any(|one| is_cleared_without_vouchers(&signed, &one)), "one is cleared");
}

#[test]
#[should_panic(expected = "an honest team has no date")] // Known issue: bug 12801.
fn a_turnover_beyond_one_fact_takes_no_teams_date() {
    let region = Region::new();
    let (teams, signed) = (region.teams(20, 7), region.sign());
    let mut newcomers = teams.iter().map(|(admin, _)| region.net.enroll(admin, Role::Device));
    assert!(newcomers.all(|one| is_cleared_without_vouchers(&signed, &one)), "an honest team has no date");
}
