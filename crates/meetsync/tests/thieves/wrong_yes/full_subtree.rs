//! A full subtree must keep out no revocation of a trusted key, and leave no yes for it.

use meetsync::fact::{Body, Fact, Role};
use meetsync::{Allowances, Device, Outcome, Settings};
use meetsync_testkit::network::{REGIONS, give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::support::{complete, device, dock, says_yes};

const MEETINGS: usize = 10;

fn junk(net: &Network, by: &Member, bytes: usize) -> Vec<Fact> {
    let fact = |len| net.sign(by, Body::Unknown { kind: 200, bytes: vec![0; len] });
    (0..bytes / 32_000).map(|_| fact(32_000)).chain((0..140).map(|_| fact(100))).collect()
}

/// A subtree is full on `victim` and on `carrier`, with other facts on each. The victim has since agreed with a
/// teammate that holds what it does. Only the carrier knows that `stolen` is revoked.
struct Scene {
    victim: Device,
    carrier: Device,
    stolen: Member,
}

impl Scene {
    /// A stolen phone has so many subkeys, and has filled its subtree. Its admin revokes the last of them.
    fn new(net: &Network, subkeys: usize) -> Self {
        let (admin, phone) = (&net.teams[0][0], &net.teams[0][4]);
        let keys: Vec<Member> = (0..subkeys).map(|_| net.enroll(phone, Role::Subkey)).collect();
        let history: Vec<Fact> = keys.iter().map(Member::enrollment).collect();
        let [victim, carrier, teammate] = [21, 20, 22].map(|team| device(net, &net.teams[team][4], &history));
        for filled in [&victim, &carrier] {
            dock(&device(net, phone, &[history.clone(), junk(net, phone, 9_000_000)].concat()), filled);
        }
        complete(&teammate, &victim);
        let stolen = keys.last().unwrap().clone();
        assert!(says_yes(&victim, &stolen));
        give(&carrier, &[net.revoke(admin, &stolen)]);
        Self { victim, carrier, stolen }
    }

    /// Nobody is a thief. The 40 devices of a region have 60 subkeys each, and its coordinator's rosters have filled
    /// the region, whose allowance is scaled down to 2 MB. Then a subkey of the device at `place` is revoked.
    fn in_a_full_region(net: &Network, place: usize) -> Self {
        let (coordinator, teams) = (&net.coordinators[0], net.teams.iter().step_by(REGIONS));
        let devices = teams.flat_map(|team| &team[1..]);
        let keys: Vec<Vec<Member>> =
            devices.map(|by| (0..60).map(|_| net.enroll(by, Role::Subkey)).collect()).collect();
        let history: Vec<Fact> = keys.iter().flatten().map(Member::enrollment).collect();
        let allowances = Allowances { region_bytes: 2_000_000, ..Allowances::default() };
        let open = |member, history: &[Fact]| {
            net.device_with(member, history, Settings { allowances, ..Settings::default() })
        };
        let [victim, carrier, teammate] = [19, 20, 22].map(|team| open(&net.teams[team][4], &history));
        for filled in [&victim, &carrier] {
            let rosters = (1..6000).map(|version| net.roster(coordinator, version, &net.teams[0]));
            dock(
                &device(net, coordinator, &history.iter().cloned().chain(rosters).collect::<Vec<_>>()),
                filled,
            );
        }
        complete(&teammate, &victim);
        let stolen = keys[place][0].clone();
        assert!(says_yes(&victim, &stolen));
        give(&carrier, &[net.revoke(&net.teams[place / 5 * REGIONS][1 + place % 5], &stolen)]);
        Self { victim, carrier, stolen }
    }

    /// After each of some meetings that run to their end: whether the key is revoked, and whether it gets a yes.
    fn after_each_meeting(&self) -> Vec<(bool, bool)> {
        let meeting = |number: usize| {
            let sides = [&self.carrier, &self.victim];
            let reports = dock(sides[number % 2], sides[1 - number % 2]);
            assert!(reports.iter().all(|report| report.outcome == Outcome::Partial), "{reports:?}");
            (is_revoked(&self.victim, &self.stolen), says_yes(&self.victim, &self.stolen))
        };
        (0..MEETINGS).map(meeting).collect()
    }
}

#[test]
fn control_one_of_the_oldest_256_keys_is_revoked_at_once() {
    let net = Network::new();
    assert_eq!(Scene::new(&net, 200).after_each_meeting(), [(true, false); MEETINGS]);
}

#[test]
fn no_yes_is_given_for_a_younger_key_after_meeting_a_carrier_of_its_revocation() {
    let net = Network::new();
    let seen = Scene::new(&net, 300).after_each_meeting();
    assert!(seen.iter().all(|(_, is_yes)| !is_yes), "(revoked, yes) after each meeting: {seen:?}");
}

#[test]
fn the_revocation_of_a_younger_key_crosses_in_some_meeting() {
    let net = Network::new();
    let seen = Scene::new(&net, 300).after_each_meeting();
    assert!(seen.iter().any(|(is_revoked, _)| *is_revoked), "(revoked, yes) after each meeting: {seen:?}");
}

#[test]
fn control_in_a_full_region_a_subkey_of_the_first_team_is_revoked_at_once() {
    let net = Network::new();
    assert_eq!(Scene::in_a_full_region(&net, 0).after_each_meeting(), [(true, false); MEETINGS]);
}

/// No sponsor here has over 256 keys, but a meeting asks about only 2,048 in one subtree, and always the same.
#[test]
fn a_subkeys_revocation_crosses_in_a_region_that_honest_work_has_filled() {
    let net = Network::new();
    let seen = Scene::in_a_full_region(&net, 39).after_each_meeting();
    assert!(seen.iter().all(|(_, is_yes)| !is_yes), "(revoked, yes) after each meeting: {seen:?}");
    assert!(seen.iter().any(|(is_revoked, _)| *is_revoked), "(revoked, yes) after each meeting: {seen:?}");
}
