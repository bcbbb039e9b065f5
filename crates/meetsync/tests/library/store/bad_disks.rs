//! Cases that the simulator and the history checker reach, and excuse.

use std::sync::{Arc, mpsc};

use meetsync::fact::{Fact, Role};
use meetsync::{Device, DiskError, Error, Outcome, Platform};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

/// A store's disk and that of its second copy.
#[derive(Default)]
struct Machine {
    store: FaultyDisk,
    copy: FaultyDisk,
}

impl Machine {
    fn platform(&self, net: &Network) -> Platform {
        Platform {
            disk: Arc::new(self.store.clone()),
            second_disk: Some(Arc::new(self.copy.clone())),
            ..net.platform()
        }
    }

    fn provision(&self, net: &Network, owner: &Member, history: &[Fact]) -> Device {
        let device = open_caught_up(self.platform(net), &net.root, owner.identity(), settings());
        give(&device, &net.enrollments());
        give(&device, history);
        device
    }

    fn start(&self, net: &Network, owner: &Member) -> Device {
        Device::open(self.platform(net), owner.identity(), settings()).unwrap()
    }

    /// Flips one bit of the fact's signature in the log.
    fn flip_a_bit_in(&self, fact: &Fact) {
        let signature = fact.signature().0;
        let find = |(name, bytes): (String, Vec<u8>)| {
            Some((name, bytes.windows(signature.len()).position(|window| window == signature)?))
        };
        let mut log = self.store.image().into_iter().filter(|(name, _)| name.starts_with("facts-"));
        let (name, at) = log.find_map(find).expect("the fact is in the log");
        self.store.corrupt(&name, |bytes| bytes[at] ^= 1);
    }
}

/// A depot acknowledges a revocation, and one bit of its log flips. It mends itself, and then meets its own admin,
/// who has not heard the news. Does it trust the key again?
fn is_trusted_again_after_one_flipped_bit(role: Role, knows_the_key: bool) -> bool {
    let net = Network::new();
    let (owner, admin) = (&net.teams[0][3], &net.teams[0][0]);
    let sponsor = &net.teams[1][usize::from(role == Role::Subkey)];
    let stolen = net.enroll(sponsor, role);
    let revocation = net.revoke(sponsor, &stolen);

    let machine = Machine::default();
    let known = Vec::from_iter(knows_the_key.then(|| stolen.enrollment()));
    let depot = machine.provision(&net, owner, &known);
    give(&depot, std::slice::from_ref(&revocation));
    assert!(is_revoked(&depot, &stolen));
    drop(depot);

    machine.flip_a_bit_in(&revocation);
    let depot = machine.start(&net, owner);
    _ = depot.audit(&mut |_, _| {});
    maintain(&depot);
    let unaware = net.device(admin, &[stolen.enrollment()]);
    assert_eq!(meet(&depot, &unaware)[0].outcome, Outcome::Complete);
    depot.is_trusted(&stolen.key()).unwrap()
}

#[test]
fn control_one_flipped_bit_does_not_bring_a_device_back() {
    assert!(!is_trusted_again_after_one_flipped_bit(Role::Device, true));
}

#[test]
#[should_panic(expected = "!is_trusted_again_after_one_flipped_bit(Role::Subkey, true)")] // Known issue: bug 1.
fn one_flipped_bit_does_not_bring_a_subkey_back() {
    assert!(!is_trusted_again_after_one_flipped_bit(Role::Subkey, true));
}

#[test]
#[should_panic(expected = "!is_trusted_again_after_one_flipped_bit(Role::Device, false)")] // Known issue: bug 1.
fn one_flipped_bit_does_not_bring_back_a_device_that_was_revoked_before_its_enrollment_came() {
    assert!(!is_trusted_again_after_one_flipped_bit(Role::Device, false));
}

/// The log loses the device's own chain, and the repair has little room. Then the disk is freed.
fn mended_with(room: Option<u64>) -> (Network, Member, Device) {
    let (net, machine) = (Network::new(), Machine::default());
    let owner = net.enroll(&net.teams[0][0], Role::Device);
    drop(machine.provision(&net, &owner, &[]));
    machine.flip_a_bit_in(&owner.enrollment());
    room.into_iter().for_each(|bytes| machine.store.leave_free(bytes));
    let device = machine.start(&net, &owner);
    _ = device.audit(&mut |_, _| {});
    maintain(&device);
    machine.store.make_room();
    maintain(&device);
    (net, owner, device)
}

fn assert_it_can_prove_who_it_is((net, owner, device): (Network, Member, Device)) {
    let peer = net.device(&net.teams[1][1], &[]);
    let [report, _] = meet(&device, &peer);
    assert_eq!(report.outcome, Outcome::Complete, "{:?}", report.reason);
    assert_eq!(count_held(&device, &owner.chain), owner.chain.len());
}

#[test]
fn control_a_device_that_is_mended_with_room_gets_a_meeting() {
    assert_it_can_prove_who_it_is(mended_with(None));
}

#[test]
#[should_panic(expected = "the peer does not trust this device")] // Known issue: bug 10.
fn a_device_that_was_mended_on_a_nearly_full_disk_gets_a_meeting_once_there_is_room() {
    assert_it_can_prove_who_it_is(mended_with(Some(4 << 20)));
}

/// The errors that requests get while one flipped bit is repaired. Without a second copy, maintenance begins one,
/// and so is the first to read the damage.
fn errors_during_a_repair(has_copy: bool) -> Vec<Error> {
    let (net, machine) = (Network::new(), Machine::default());
    let (owner, revocation) = (&net.teams[0][3], net.revoke(&net.teams[1][0], &net.teams[1][4]));
    drop(machine.provision(&net, owner, &[vec![revocation.clone()], net.filler(400)].concat()));
    machine.flip_a_bit_in(&revocation);
    if !has_copy {
        machine.copy.restore(Default::default());
    }
    let device = machine.start(&net, owner);
    if has_copy {
        _ = device.audit(&mut |_, _| {});
    }
    let (watcher, (seen, errors)) = (device.clone(), mpsc::channel());
    // This also runs between the repair and the look at the second copy.
    device.on_change(move || watcher.trust().err().into_iter().for_each(|error| _ = seen.send(error)));
    (0..10).for_each(|_| _ = device.maintain());
    assert!(device.status().unwrap().mended.is_some());
    errors.try_iter().collect()
}

fn assert_only_damage(errors: Vec<Error>) {
    let is_damage = |error: &Error| matches!(error, Error::Disk(DiskError::Damaged(_)));
    assert!(!errors.is_empty() && errors.iter().all(is_damage), "{errors:?}");
}

#[test]
fn control_a_sound_disk_is_not_said_to_have_failed_if_an_audit_finds_the_damage() {
    assert_only_damage(errors_during_a_repair(true));
}

#[test]
fn a_sound_disk_is_not_said_to_have_failed_if_the_second_copys_job_finds_the_damage() {
    assert_only_damage(errors_during_a_repair(false));
}
