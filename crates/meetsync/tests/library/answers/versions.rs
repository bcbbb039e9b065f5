//! The version that a device picks for its next roster.

use std::sync::{Arc, Barrier};
use std::thread;
use std::time::Duration;

use meetsync::fact::Role;
use meetsync::platform::Clock;
use meetsync::{Platform, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, open_caught_up, settings};
use meetsync_testkit::{Member, Network};

use super::fresh;

/// The thief of a standby admin's key signs the last version but one. The team's admin then edits the roster
/// as on any day, with no version named, before the theft is known.
#[test]
fn once_a_thief_is_revoked_the_teams_admin_can_drop_a_member_again() {
    for thiefs_version in [1000, u64::MAX - 1] {
        let net = Network::new();
        let (team, thief) = (&net.teams[0], net.enroll(&net.coordinators[0], Role::Admin));
        let (name, keys) = (&team[0].scope, |count| team[..count].iter().map(Member::key).collect());
        let thiefs = thief.roster(name.as_str(), thiefs_version, &team.iter().collect::<Vec<_>>());
        let admin = fresh(&net, &team[0], &[net.roster(&team[0], 1, team), thief.enrollment(), thiefs]);
        // It may refuse. It must not sign what can never be followed.
        drop(admin.sign_roster(name.clone(), None, keys(5), WhenStale::Refuse));

        give(&admin, &[net.revoke(&net.root, &thief)]);
        let dropping = admin.sign_roster(name.clone(), None, keys(4), WhenStale::Refuse);
        assert!(dropping.is_ok(), "after version {thiefs_version}: {dropping:?}");
        assert!(!admin.is_allowed(&team[4].key(), name).unwrap());
    }
}

/// A roster is dated after its version is picked and before it is stored, so this holds the race open.
struct SlowToDate;

impl Clock for SlowToDate {
    fn uptime(&self) -> Duration {
        Duration::ZERO
    }

    fn date(&self) -> u32 {
        thread::sleep(Duration::from_millis(10));
        0
    }
}

/// Both lists drop the same member. Neither call names a version.
#[test]
fn two_calls_at_once_do_not_put_a_devices_own_rosters_in_conflict() {
    const ROUNDS: usize = 50;
    let net = Network::new();
    let (team, name) = (&net.teams[0], &net.teams[0][0].scope);
    let platform = Platform { clock: Arc::new(SlowToDate), ..net.platform() };
    let admin = open_caught_up(platform, &net.root, team[0].identity(), settings());
    give(&admin, &net.enrollments());
    meet(&admin, &net.device(&net.root, &[]));
    let sign = |count: usize| {
        let members = team[..count].iter().map(Member::key).collect();
        admin.sign_roster(name.clone(), None, members, WhenStale::Refuse).unwrap()
    };
    let mut still_allowed = 0;
    for _ in 0..ROUNDS {
        sign(6);
        let start = Barrier::new(2);
        thread::scope(|scope| {
            for count in [4, 5] {
                let (start, sign) = (&start, &sign);
                scope.spawn(move || (start.wait(), sign(count)));
            }
        });
        still_allowed += usize::from(admin.is_allowed(&team[5].key(), name).unwrap());
    }
    let conflicts = admin.conflicts(Some(name), None, ROUNDS).unwrap().conflicts.len();
    assert_eq!(
        (conflicts, still_allowed),
        (0, 0),
        "conflicts, and yeses for the dropped member, in {ROUNDS}"
    );
}
