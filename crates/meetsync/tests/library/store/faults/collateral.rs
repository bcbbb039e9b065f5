//! Damage to one record must not cost a revocation whose own bytes are intact.

use meetsync::Settings;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{Member, Network};

use super::support::{BEYOND_CORRECTION, LOG, Tablet, dock, find, says_yes};

const SECTOR: usize = 4096;

/// A device holds the revocations of 100 subkeys, far from their enrollments. `damage` gets it, their sponsor and the
/// subkeys. Returns how many revocations are left, and how many of their keys get a yes after a meeting.
fn after(damage: impl FnOnce(&Tablet, &Member, &[Member])) -> (usize, usize) {
    let net = Network::new();
    let sponsor = &net.teams[1][1];
    let subkeys: Vec<Member> = (0..100).map(|_| net.enroll(sponsor, Role::Subkey)).collect();
    let history = [subkeys.iter().map(Member::enrollment).collect(), net.filler_in(10..20, 100)].concat();
    let revocations: Vec<Fact> = subkeys.iter().map(|subkey| net.revoke(sponsor, subkey)).collect();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    // Until the index is flushed, the subkeys would be stored whole.
    tablet.device.release_memory().unwrap();
    give(&tablet.device, &history);
    give(&tablet.device, &revocations);

    let whole = subkeys[0].enrollment();
    assert!(!tablet.log().windows(whole.bytes().len()).any(|it| it == whole.bytes()), "it is not packed");

    damage(&tablet, sponsor, &subkeys);
    let tablet = tablet.mended();
    // Its own admin brings back all that was hit, but has not heard of the revocations yet.
    dock(&tablet.device, &net.device(&net.teams[20][0], &history));
    assert_eq!(count_held(&tablet.device, &history), history.len());
    let yeses = subkeys.iter().filter(|subkey| says_yes(&tablet.device, subkey)).count();
    (count_held(&tablet.device, &revocations), yeses)
}

#[test]
fn a_flipped_bit_in_a_sponsors_enrollment_costs_no_revocation() {
    let damage = |tablet: &Tablet, sponsor: &Member, _: &[Member]| {
        tablet.flip(find(&tablet.log(), sponsor.enrollment().bytes()) + 100, 1)
    };
    assert_eq!(after(damage), (100, 0));
}

#[test]
fn nor_does_one_in_a_subkeys_enrollment() {
    let damage = |tablet: &Tablet, _: &Member, subkeys: &[Member]| {
        tablet.flip(find(&tablet.log(), &subkeys[0].key().0), 1)
    };
    assert_eq!(after(damage), (100, 0));
}

#[test]
fn nor_does_the_loss_of_the_sector_with_the_sponsors_enrollment() {
    let damage = |tablet: &Tablet, sponsor: &Member, _: &[Member]| {
        let start = find(&tablet.log(), sponsor.enrollment().bytes()) / SECTOR * SECTOR;
        tablet.store.corrupt(LOG, |bytes| bytes[start..start + SECTOR].fill(0));
    };
    assert_eq!(after(damage), (100, 0));
}

/// With no second copy to make up for it.
#[test]
fn nor_does_damage_to_a_subkeys_enrollment_that_cannot_be_corrected() {
    let damage = |tablet: &Tablet, _: &Member, subkeys: &[Member]| {
        tablet.flip(find(&tablet.log(), &subkeys[0].key().0), BEYOND_CORRECTION);
        tablet.copy.restore(Default::default());
    };
    assert_eq!(after(damage), (100, 0));
}
