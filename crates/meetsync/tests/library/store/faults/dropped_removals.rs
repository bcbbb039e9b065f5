//! Whichever call of its disks fails, a removal that a device was given is stored, or stops its answers.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, DiskError, Error, Platform, Side, Staleness};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::{Failing, Image, Sweep, sweep};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::support::tamper::{flip_bit, locate};

const ALL: [Failing; 3] = [Failing::OneCall, Failing::Reads, Failing::Writes];

/// A depot's disks, on which team 1 lists all its members, and the facts that remove one of them.
struct Stage {
    net: Network,
    images: [Image; 2],
    removal: Vec<Fact>,
}

struct Depot<'a> {
    stage: &'a Stage,
    run: &'a Sweep,
    platform: Platform,
}

impl Stage {
    fn new(is_by_new_admin: bool) -> Self {
        let (net, disks) = (Network::new(), <[FaultyDisk; 2]>::default());
        let (team, [disk, second]) = (&net.teams[1], disks.clone().map(std::sync::Arc::new));
        let platform = Platform { disk, second_disk: Some(second), ..net.platform() };
        let depot = open_caught_up(platform, &net.root, net.teams[20][4].identity(), settings());
        let first = [net.roster(&team[0], 1, team)];
        give(&depot, &[&net.enrollments()[..], &first].concat());
        depot.release_memory().unwrap();
        drop(depot);
        let deputy = net.enroll(&team[0], Role::Admin);
        let removal = match is_by_new_admin {
            true => vec![deputy.enrollment(), net.roster(&deputy, 2, &team[..3])],
            false => vec![net.roster(&team[0], 2, &team[..3])],
        };
        Self { images: disks.map(|disk| disk.image()), removal, net }
    }

    fn owner(&self) -> &Member {
        &self.net.teams[20][4]
    }

    fn depot<'a>(&'a self, run: &'a Sweep) -> Depot<'a> {
        let [disk, second] = self.images.clone().map(|image| run.wrap(FaultyDisk::holding(image)));
        Depot {
            stage: self,
            run,
            platform: Platform { disk, second_disk: Some(second), ..self.net.platform() },
        }
    }

    fn allows(&self, device: &Device) -> Result<bool, Error> {
        device.is_allowed(&self.net.teams[1][4].key(), &self.net.teams[1][0].scope)
    }
}

impl Depot<'_> {
    fn start(&self) -> Device {
        Device::open(self.platform.clone(), self.stage.owner().identity(), settings()).unwrap()
    }

    /// Restarts it, and has it meet a witness that has not heard. Returns the device, and whether it allows the member.
    fn restart_and_ask(&self, device: Device) -> (Device, bool) {
        drop(device);
        let device = self.start();
        maintain(&device);
        let net = &self.stage.net;
        let witness = net.device(&net.root, &[net.roster(&net.teams[1][0], 1, &net.teams[1])]);
        meet(&device, &witness);
        let is_allowed = match self.stage.allows(&device) {
            Err(Error::Stale(Staleness::FactAwaited { .. } | Staleness::FactsMissed { .. })) => false,
            answer => answer.unwrap_or_else(|error| panic!("{}: {error}", self.run)),
        };
        (device, is_allowed)
    }

    #[track_caller]
    fn assert_denies(&self, device: &Device) {
        let answer = self.stage.allows(device);
        assert!(matches!(answer, Ok(false)), "{}: after the cure it says {answer:?}", self.run);
    }
}

#[test]
fn in_an_import() {
    for (stage, failing) in itertools::iproduct!(&[false, true].map(Stage::new), ALL) {
        let runs = sweep(failing, |run| {
            let depot = stage.depot(run);
            let device = depot.start();
            drop(run.during(|| device.add_facts(&stage.removal)));
            let (device, is_allowed) = depot.restart_and_ask(device);
            assert!(!is_allowed, "{run}");
            give(&device, &stage.removal);
            let device = depot.restart_and_ask(device).0;
            depot.assert_denies(&device);
        });
        assert!(runs > 0, "{failing:?}");
    }
}

/// Bug 13310.
#[test]
fn the_facts_of_a_failed_import_may_come_again_in_any_way() {
    let stage = &Stage::new(true);
    let (net, [deputy, removal]) = (&stage.net, [0, 1].map(|at| &stage.removal[at..=at]));
    let other = [net.roster(&net.teams[2][0], 1, &[])];
    let mut gaps = 0;
    for (failing, way) in itertools::iproduct!([Failing::OneCall, Failing::Reads], 0..4) {
        sweep(failing, |run| {
            let depot = stage.depot(run);
            let device = depot.start();
            drop(run.during(|| device.add_facts(&stage.removal)));
            let (mut device, _) = depot.restart_and_ask(device);
            let answer = stage.allows(&device);
            gaps += usize::from(matches!(answer, Err(Error::Stale(Staleness::FactsMissed { .. }))));
            match way {
                0 => give(&device, &[removal, &other, deputy].concat()),
                1 => drop(meet(&device, &net.device(&net.teams[21][4], &stage.removal))),
                _ => {
                    let [first, second] = if way == 2 { [deputy, removal] } else { [removal, deputy] };
                    device.add_facts(first).unwrap();
                    let is_allowed;
                    (device, is_allowed) = depot.restart_and_ask(device);
                    assert!(!is_allowed, "{run}: half of the batch has ended the refusal");
                    give(&device, second);
                }
            }
            depot.assert_denies(&device);
        });
    }
    assert!(gaps > 0);
}

/// Bug 13310.
#[test]
fn an_import_of_nothing_new_during_a_repair_stops_no_team() {
    let net = Network::new();
    let (disk, owner) = (std::sync::Arc::<FaultyDisk>::default(), &net.teams[20][4]);
    let held = [net.roster(&net.teams[1][0], 1, &[])];
    drop(net.device_on(disk.clone(), owner, &[&held[..], &net.filler_in(2..5, 100)].concat()));
    let device = net.restart(disk.clone(), owner, settings());
    let (log, at) = locate(&*disk, &net.teams[5][3].enrollment());
    flip_bit(&*disk, &log, at + 40);
    drop(device.audit(&mut |_, _| {}));
    assert!(matches!(device.add_facts(&held), Err(Error::Disk(DiskError::Damaged(_)))));
    maintain(&device);
    meet(&device, &net.device(&net.root, &held));
    assert_eq!(device.roster(&net.teams[1][0].scope).unwrap().unwrap().version, 1);
}

/// A meeting that ends before the removal has arrived is only cut, and shows the device nothing.
fn assert_none_is_dropped_in_a_meeting(is_dialer: bool) {
    for (stage, failing) in itertools::iproduct!(&[false, true].map(Stage::new), ALL) {
        let (net, mut arrivals) = (&stage.net, 0);
        let first = net.roster(&net.teams[1][0], 1, &net.teams[1]);
        sweep(failing, |run| {
            let carrier =
                net.device(&net.teams[21][4], &[std::slice::from_ref(&first), &stage.removal].concat());
            let depot = stage.depot(run);
            let device = depot.start();
            let has_arrived = run.during(|| meet_carrier(&device, &carrier, is_dialer));
            arrivals += usize::from(has_arrived && run.has_failed());
            let (device, is_allowed) = depot.restart_and_ask(device);
            assert!(!(has_arrived && is_allowed), "{run}");
            meet(&device, &carrier);
            depot.assert_denies(&device);
        });
        assert!(arrivals > 0, "{failing:?}");
    }
}

/// Returns whether the carrier's facts have reached a session that was still open.
fn meet_carrier(device: &Device, carrier: &Device, is_dialer: bool) -> bool {
    let sides = if is_dialer { [Side::Dialer, Side::Listener] } else { [Side::Listener, Side::Dialer] };
    let Ok(mut own) = device.meet(sides[0]) else { return false };
    let (mut peer, mut has_arrived, mut has_moved) = (carrier.meet(sides[1]).unwrap(), false, true);
    while std::mem::take(&mut has_moved) {
        while let Some(bytes) = own.transmit() {
            peer.receive(&bytes);
            has_moved = true;
        }
        let flight = Vec::from_iter(std::iter::from_fn(|| peer.transmit())).concat();
        has_arrived |= peer.report().facts_sent > 0 && !own.is_over();
        has_moved |= !flight.is_empty();
        own.receive(&flight);
    }
    own.finish();
    has_arrived
}

#[test]
fn in_a_meeting_that_it_dials() {
    assert_none_is_dropped_in_a_meeting(true);
}

#[test]
fn in_a_meeting_that_it_answers() {
    assert_none_is_dropped_in_a_meeting(false);
}
