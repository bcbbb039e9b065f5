//! A device that was brought a revocation and could not store it must not trust that key after a restart.

use std::io::ErrorKind;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Error, Outcome, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::is_revoked;
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::support::{Disks, assert_no_yes, complete, device, dock, says_yes, tidy};

struct Scene {
    net: Network,
    disks: Disks,
}

impl Scene {
    fn new() -> Self {
        Self { net: Network::new(), disks: Disks::default() }
    }

    fn owner(&self) -> &Member {
        &self.net.teams[21][4]
    }

    fn stolen(&self) -> &Member {
        &self.net.teams[1][4]
    }

    /// The device, once it has met a carrier of the revocation while its store's disk had `fault`.
    fn declining(&self, fault: impl Fn(&FaultyDisk)) -> Device {
        let (net, victim) = (&self.net, self.disks.set_up(&self.net, self.owner(), &[]));
        complete(&device(net, &net.teams[22][4], &[]), &victim);
        fault(&self.disks.store);
        meet(&device(net, &net.teams[20][4], &[net.revoke(&net.teams[1][0], self.stolen())]), &victim);
        let answer = victim.is_trusted(&self.stolen().key());
        assert!(
            matches!(answer, Ok(false) | Err(Error::Stale(Staleness::RevocationDeclined { .. }))),
            "{answer:?}"
        );
        victim
    }

    /// It is stopped, started, and called by the thief.
    #[track_caller]
    fn assert_thief_stays_out_after_a_restart(&self, victim: Device) {
        tidy(&victim);
        drop(victim);
        let victim = self.disks.start(&self.net, self.owner());
        // It may refuse to meet at all while it cannot store what it owes.
        if victim.trust().is_ok() {
            meet(&device(&self.net, self.stolen(), &[]), &victim);
        }
        assert_no_yes(&victim, self.stolen());
    }
}

fn failing(disk: &FaultyDisk) {
    disk.fail_writes_after(0, ErrorKind::Other);
}

#[test]
fn control_without_a_restart_the_key_stays_out() {
    let scene = Scene::new();
    let victim = scene.declining(FaultyDisk::fill_up);
    scene.disks.store.make_room();
    assert_eq!(dock(&device(&scene.net, scene.stolen(), &[]), &victim)[1].outcome, Outcome::Refused);
    assert_no_yes(&victim, scene.stolen());
}

/// The device goes on running with a sound disk, and does its maintenance, before it is restarted.
#[test]
fn a_revocation_that_met_a_passing_write_error_outlasts_a_restart() {
    let scene = Scene::new();
    let victim = scene.declining(failing);
    scene.disks.store.stop_failing();
    scene.assert_thief_stays_out_after_a_restart(victim);
}

/// These are the steps that the refusal itself advises: free some space, and if it stays, restart.
#[test]
fn a_revocation_that_did_not_fit_outlasts_a_restart_once_there_is_room() {
    let scene = Scene::new();
    let victim = scene.declining(FaultyDisk::fill_up);
    scene.disks.store.make_room();
    scene.assert_thief_stays_out_after_a_restart(victim);
}

#[test]
fn a_revocation_that_did_not_fit_outlasts_a_restart_if_the_second_copy_had_room() {
    let scene = Scene::new();
    let victim = scene.declining(FaultyDisk::fill_up);
    scene.assert_thief_stays_out_after_a_restart(victim);
}

/// A device that cannot store a revocation can at least refuse.
#[test]
fn a_device_whose_disks_both_stay_full_gives_no_yes_for_it_after_a_restart() {
    let scene = Scene::new();
    let victim = scene.declining(|store| {
        store.fill_up();
        scene.disks.copy.leave_free(0);
    });
    scene.assert_thief_stays_out_after_a_restart(victim);
}

#[test]
fn a_restart_does_not_make_it_a_witness_for_that_key() {
    let scene = Scene::new();
    let victim = scene.declining(FaultyDisk::fill_up);
    scene.disks.store.make_room();
    tidy(&victim);
    drop(victim);
    let peer = device(&scene.net, &scene.net.teams[19][4], &[]);
    dock(&peer, &scene.disks.start(&scene.net, scene.owner()));
    assert_no_yes(&peer, scene.stolen());
}

/// No restart is needed here. The disk is only down to its reserve, which is meant for revocations.
#[test]
fn a_key_whose_enrollment_and_revocation_a_tight_disk_both_passed_over_is_not_trusted_later() {
    let scene = Scene::new();
    let (net, victim) = (&scene.net, scene.disks.set_up(&scene.net, scene.owner(), &[]));
    let stolen = net.enroll(&net.teams[1][0], Role::Device);
    let revocation = net.revoke(&net.teams[1][0], &stolen);
    let news = [stolen.enrollment(), net.teams[1][0].notice(&revocation), revocation];
    scene.disks.store.leave_free(8 << 20);
    meet(&device(net, &net.teams[20][4], &news), &victim);

    scene.disks.store.make_room();
    dock(&device(net, &stolen, &[]), &victim);
    assert_no_yes(&victim, &stolen);
}

/// The thief's own revocation was the first to be declined, and its 300 junk ones push that out of the list.
#[test]
fn a_crowd_of_declined_revocations_does_not_get_the_thief_a_meeting() {
    let scene = Scene::new();
    let (net, thief) = (&scene.net, &scene.net.teams[1][0]);
    let crowd: Vec<Member> = (0..300).map(|_| net.enroll(thief, Role::Device)).collect();
    let secret = net.roster(&net.teams[2][0], 1, &net.teams[2]);
    let history: Vec<Fact> = crowd.iter().map(Member::enrollment).chain([secret.clone()]).collect();
    let victim = scene.disks.set_up(net, scene.owner(), &history);
    scene.disks.store.fill_up();
    victim.add_facts(&[net.depose(1)]).ok();
    let outcome_of = |caller: &Device| meet(caller, &victim)[1].outcome;
    assert_eq!(outcome_of(&device(net, thief, &[])), Outcome::Refused);

    victim.add_facts(&crowd.iter().map(|key| net.revoke(thief, key)).collect::<Vec<_>>()).ok();
    let caller = device(net, thief, &[]);
    let outcome = outcome_of(&caller);
    assert_eq!((outcome, caller.fact(&secret.id()).unwrap().is_some()), (Outcome::Refused, false));
}

/// The list of declined revocations is itself filled in by reading the store.
#[test]
fn a_revocation_that_met_failing_reads_is_remembered() {
    let scene = Scene::new();
    let (net, victim) = (&scene.net, scene.disks.set_up(&scene.net, scene.owner(), &scene.net.filler(2000)));
    complete(&device(net, &net.teams[22][4], &[]), &victim);
    assert!(says_yes(&victim, scene.stolen()));
    victim.release_memory().unwrap();
    scene.disks.store.time_out(0, usize::MAX);
    let outcome = victim.add_facts(&[net.revoke(&net.teams[1][0], scene.stolen())]);
    scene.disks.store.stop_failing();
    assert!(outcome.is_err() || is_revoked(&victim, scene.stolen()));
    assert_no_yes(&victim, scene.stolen());
}
