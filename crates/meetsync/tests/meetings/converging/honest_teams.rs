//! No thief at all: a team's devices meet at random for three days, and each asks whether its peer is allowed.
//! However they were set up, none may still be refusing on the third.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{
    CallerError, Device, Error, Identity, Platform, Provenance, Settings, Staleness, provision,
    provision_fresh_key,
};
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network, roots, scope};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const TEAM: &str = "north/team-17";
const MEETINGS_A_DAY: u32 = 30;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// The people of one team, and those above it.
struct Field {
    net: Network,
    founder: Device,
    coordinator: Member,
    admin: Member,
    tablets: Vec<Member>,
}

impl Field {
    fn under(root: &Member) -> Self {
        let net = Network::new();
        let founder = Device::found(net.platform(), roots()[0].identity(), Settings::default()).unwrap();
        let coordinator = root.enroll("coordinator", Role::Admin, "north");
        let admin = coordinator.enroll("admin", Role::Admin, TEAM);
        let tablets = (0..8).map(|n| admin.enroll(&format!("tablet {n}"), Role::Device, TEAM)).collect();
        Self { net, founder, coordinator, admin, tablets }
    }

    fn join(&self, identity: Identity) -> Device {
        Device::join(self.net.platform(), identity, Settings::default()).unwrap()
    }

    /// A device that has answered an invitation, and got no welcome.
    fn invited(&self, member: &Member) -> Device {
        self.join(unwelcomed(member))
    }

    /// The tablets' enrollments, and the roster that lists them and their admin.
    fn team_facts(&self) -> Vec<Fact> {
        let roster = self.admin.roster(TEAM, 1, &self.tablets.iter().chain([&self.admin]).collect_vec());
        self.tablets.iter().map(Member::enrollment).chain([roster]).collect()
    }

    /// The admin's device, which has caught up from `first_peer` and then set up its team.
    fn admin_after(&self, first_peer: &Device) -> Device {
        let admin = self.join(self.admin.identity());
        self.net.meet(&admin, first_peer, 10.0);
        give(&admin, &self.team_facts());
        admin
    }

    /// The refusals among the third day's 60 questions.
    fn refusals_on_the_third_day(&self, devices: &[Device]) -> Vec<Staleness> {
        let (mut random, mut refusals) = (StdRng::seed_from_u64(17), Vec::new());
        for meeting in 0..3 * MEETINGS_A_DAY {
            self.net.clock.advance(DAY / MEETINGS_A_DAY);
            let [a, b] = devices.sample_array(&mut random).unwrap();
            self.net.meet(&a, &b, 3.0);
            for (asker, peer) in [(&a, &b), (&b, &a)] {
                match asker.is_allowed(&peer.key(), &scope(TEAM)) {
                    Err(Error::Stale(why)) if meeting >= 2 * MEETINGS_A_DAY => refusals.push(why),
                    Err(Error::Stale(_)) => {}
                    answer => assert!(answer.unwrap()),
                }
            }
        }
        refusals
    }
}

fn unwelcomed(member: &Member) -> Identity {
    Identity { chain: Vec::new(), members_secret: None, ..member.identity() }
}

#[test]
fn a_team_whose_admin_caught_up_from_another_admin() {
    let field = Field::under(&roots()[0]);
    let coordinator = field.join(field.coordinator.identity());
    let neighbour =
        field.join(field.coordinator.enroll("neighbour", Role::Admin, "north/team-18").identity());
    field.net.meet(&coordinator, &field.founder, 10.0);
    field.net.meet(&neighbour, &coordinator, 10.0);

    let tablets = field.tablets.iter().map(|tablet| field.invited(tablet));
    let devices = tablets.chain([field.admin_after(&neighbour)]).collect_vec();
    assert_eq!(field.refusals_on_the_third_day(&devices), []);
}

#[test]
fn a_team_of_which_one_tablet_met_the_admin_before_it_left() {
    let field = Field::under(&roots()[0]);
    let tablets = field.tablets.iter().map(|tablet| field.invited(tablet)).collect_vec();
    field.net.meet(&tablets[0], &field.admin_after(&field.founder), 10.0);
    assert_eq!(field.refusals_on_the_third_day(&tablets), []);
}

#[test]
fn a_team_under_a_further_root() {
    let further = &roots()[1];
    let field = Field::under(further);
    let root = field.join(further.identity());
    field.net.meet(&root, &field.founder, 10.0);

    let tablets = field.tablets.iter().map(|tablet| field.invited(tablet));
    let devices = tablets.chain([field.admin_after(&root)]).collect_vec();
    assert_eq!(field.refusals_on_the_third_day(&devices), []);
}

/// None has the members' secret, and none meets a device that has. One welcome then does for the whole team.
#[test]
fn a_team_that_was_provisioned_from_a_snapshot_and_got_no_welcome() {
    let field = Field::under(&roots()[0]);
    let snapshot = Arc::new(MemoryDisk::default());
    let admin = field.admin_after(&field.founder);
    admin.snapshot(&*snapshot).unwrap();
    let provisioned = |tablet: &Member| {
        let (platform, settings) = (field.net.platform(), Settings::default());
        provision_fresh_key(&platform, snapshot.clone(), tablet.key(), &settings, &mut |_, _| ()).unwrap();
        Device::open(platform, unwelcomed(tablet), settings).unwrap()
    };
    let tablets = field.tablets.iter().map(provisioned).collect_vec();
    let is_for_secret = |tablet: &Device| {
        let answer = tablet.is_allowed(&tablet.key(), &scope(TEAM));
        matches!(answer, Err(Error::Stale(Staleness::NoMembersSecret)))
    };
    assert_eq!(field.refusals_on_the_third_day(&tablets), vec![Staleness::NoMembersSecret; 60]);
    assert!(tablets.iter().all(is_for_secret));

    tablets[0].adopt(&admin.credentials(&tablets[0].key()).unwrap()).unwrap();
    assert_eq!(field.refusals_on_the_third_day(&tablets), []);
}

/// Whether a device on `disk` is confirmed by a first witness from another branch than its own.
fn is_confirmed_at_once(field: &Field, disk: Arc<dyn Disk>, member: &Member) -> bool {
    let device = field.net.restart(disk, member, Settings::default());
    while device.maintain().unwrap() {}
    field.net.meet(&device, &field.founder, 10.0);
    let status = device.status().unwrap();
    assert!(status.caught_up);
    status.confirmed
}

#[test]
fn only_a_store_that_was_made_with_the_key_and_has_lost_nothing_needs_no_confirming() {
    let field = Field::under(&roots()[1]);
    let joined = || {
        let disk = Arc::new(MemoryDisk::default());
        let platform = Platform { disk: disk.clone(), ..field.net.platform() };
        (disk, Device::join(platform, field.admin.identity(), Settings::default()).unwrap())
    };
    assert!(is_confirmed_at_once(&field, joined().0, &field.admin), "restarted");
    assert!(!is_confirmed_at_once(&field, joined().0, &field.coordinator), "another key's store");
    assert!(!is_confirmed_at_once(&field, Arc::new(MemoryDisk::default()), &field.admin), "wiped");

    let damaged = joined().0;
    for name in damaged.list().unwrap().iter().filter(|name| name.starts_with("facts")) {
        damaged.open(name).unwrap().write_at(b"damage", 40).unwrap();
    }
    assert!(!is_confirmed_at_once(&field, damaged, &field.admin), "damaged");

    let (snapshot, copy) = (Arc::new(MemoryDisk::default()), field.net.platform());
    joined().1.snapshot(&*snapshot).unwrap();
    provision(&copy, snapshot, Provenance::ThisMachine, &Settings::default(), &mut |_, _| ()).unwrap();
    assert!(!is_confirmed_at_once(&field, copy.disk, &field.admin), "from its own old snapshot");
}

#[test]
fn a_key_cannot_join_on_a_store_that_is_there() {
    let (platform, identity) = (Network::new().platform(), roots()[1].identity());
    Device::open(platform.clone(), identity.clone(), Settings::default()).unwrap();
    assert!(matches!(
        Device::join(platform, identity, Settings::default()),
        Err(Error::Caller(CallerError::NotEmpty))
    ));
}

#[test]
fn a_join_that_is_cut_short_at_any_point_leaves_a_new_device() {
    use meetsync_testkit::disk::{DiskFault, FaultyDisk};
    let field = Field::under(&roots()[1]);
    for fault in [DiskFault::Kill, DiskFault::PowerLoss] {
        for step in 0.. {
            let disk = FaultyDisk::default();
            let platform = Platform { disk: Arc::new(disk.clone()), ..field.net.platform() };
            let join = || Device::join(platform.clone(), field.admin.identity(), Settings::default());
            disk.fail_after(step, fault);
            drop(join());
            if disk.halted().is_none() {
                break;
            }
            disk.recover_from(fault);
            assert!(matches!(join(), Ok(_) | Err(Error::Caller(CallerError::NotEmpty))));
            assert!(is_confirmed_at_once(&field, platform.disk, &field.admin), "{fault:?} at step {step}");
        }
    }
}
