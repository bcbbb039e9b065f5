//! With a second folder that is never restored, a killed app goes on answering and a boot costs one meeting.

use std::fs;
use std::time::Duration;

use meetsync::fact::{Key, SignError, Signature, Signer};
use meetsync::meeting::wire::{List, Message, NewsMessage};
use meetsync::{Device, Error, Identity, Platform, Side, Staleness};
use meetsync_testkit::link::{meet, meet_through};
use meetsync_testkit::network::{give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::support::{Home, assert_no_yes};
use crate::by_hand::tell;

const NOTE: &str = "home/store.revocations/at-rest";

fn phone<'a>(net: &'a Network, member: &'a Member) -> Home<'a> {
    let mut home = Home::of(net, member);
    home.is_never_restored = true;
    home
}

fn meet_and_rest(net: &Network, device: &Device) {
    meet(device, &net.device(&net.teams[20][4], &[]));
    maintain(device);
}

fn at_rest(net: &Network) -> (Home<'_>, Device) {
    let home = phone(net, &net.teams[0][4]);
    let device = home.first_start();
    meet_and_rest(net, &device);
    assert!(home.path(NOTE).exists());
    (home, device)
}

#[track_caller]
fn assert_starts_stale(home: &Home) {
    let stale = home.start().status().unwrap().stale;
    assert!(matches!(stale, Some(Staleness::JustStarted | Staleness::NotCaughtUp)), "{stale:?}");
}

#[test]
fn a_killed_app_answers_until_the_period_ends_however_often_it_is_killed() {
    let net = Network::new();
    let ((home, device), key) = (at_rest(&net), net.teams[1][4].key());
    drop(device);
    for hours in 1..24 {
        net.clock.advance(Duration::from_secs(3600));
        let answer = home.start().verdict(&key, None).unwrap();
        assert_eq!((answer.value, answer.age_seconds), (true, hours * 3600));
    }
    net.clock.advance(Duration::from_secs(3600));
    assert!(matches!(home.start().is_trusted(&key), Err(Error::Stale(Staleness::Expired { .. }))));
}

#[test]
fn without_the_setting_there_is_no_note_and_a_run_without_it_ends_an_earlier_one() {
    let net = Network::new();
    let (mut home, device) = at_rest(&net);
    drop(device);
    home.is_never_restored = false;
    assert_starts_stale(&home);
    home.is_never_restored = true;
    assert_starts_stale(&home);
    home.is_never_restored = false;
    meet_and_rest(&net, &home.start());
    assert!(!home.path(NOTE).exists());
}

#[test]
fn two_rebooted_teammates_answer_for_each_other_after_one_meeting_and_no_sooner() {
    let net = Network::new();
    for (has_no_mount, has_no_birth_times) in [(false, false), (true, false), (false, true)] {
        let [ana, ben] = [3, 4].map(|number| {
            let home = phone(&net, &net.teams[0][number]);
            home.faults.lock().has_no_mount = has_no_mount;
            home.faults.lock().has_no_birth_times = has_no_birth_times;
            meet_and_rest(&net, &home.first_start());
            home.faults.lock().boots += 1;
            assert_starts_stale(&home);
            (home.start(), home)
        });
        meet(&ana.0, &ben.0);
        assert!(ana.0.is_trusted(&ben.0.key()).unwrap() && ben.0.is_trusted(&ana.0.key()).unwrap());
    }
}

#[test]
fn a_rebooted_depot_answers_for_each_of_a_visiting_team_after_meeting_one() {
    let net = Network::new();
    let ((home, depot), team) = (at_rest(&net), &net.teams[21]);
    drop(depot);
    home.faults.lock().boots += 1;
    let depot = home.start();
    meet(&net.device(&team[4], &[net.roster(&team[0], 1, team)]), &depot);
    assert!(team.iter().all(|member| depot.is_allowed(&member.key(), &team[0].scope).unwrap()));
}

/// Moving a file away and back keeps its birthmark, as an image does.
#[test]
fn a_boot_raises_suspicion_unless_the_second_stamp_names_the_stores() {
    let net = Network::new();
    for (folder, comes_back) in [("store", true), ("store.revocations", true), ("store.revocations", false)] {
        let ((home, device), peer) = (at_rest(&net), &net.teams[1][4]);
        let stamp = home.path("home").join(folder).join("seal");
        drop(device);
        fs::rename(&stamp, home.path("image")).unwrap();
        if comes_back {
            home.start().declare_current().unwrap();
            fs::rename(home.path("image"), &stamp).unwrap();
        }
        home.faults.lock().boots += 1;
        let device = home.start();
        meet(&device, &net.device(peer, &[]));
        assert_no_yes(&device, peer);
    }
}

/// Also the folder that is said never to be restored, and also if the backup lacks only a roster.
#[test]
fn no_note_outlasts_a_restore_in_place() {
    let net = Network::new();
    let team = &net.teams[2];
    for folder in ["home", "home/store", "home/store.revocations"] {
        for news in [net.depose(2), net.roster(&team[0], 2, &team[..1])] {
            let (home, device) = at_rest(&net);
            home.copy(folder, "backup");
            give(&device, &[news]);
            maintain(&device);
            drop(device);
            home.copy("backup", folder);
            let restored = home.start();
            maintain(&restored);
            assert!(restored.status().unwrap().stale.is_some(), "{folder}");
        }
    }
}

/// Each way in which a revocation can arrive.
const ARRIVALS: [fn(&Network, &Device); 3] = [
    |net, device| _ = device.add_facts(&[net.depose(2)]),
    |net, device| _ = meet(&net.device(&net.root, &[net.depose(2)]), device),
    |net, device| {
        let datagram = net.device(&net.root, &[net.depose(2)]).datagram(&net.teams[2][0].key(), 256);
        _ = device.hear_datagram(&datagram.unwrap().unwrap());
    },
];

#[test]
fn a_kill_after_a_revocation_that_no_disk_took_brings_back_no_yes() {
    let net = Network::new();
    for (arrive, changes) in itertools::iproduct!(ARRIVALS, 1..4) {
        let (home, device) = at_rest(&net);
        home.faults.lock().killed_after = Some(changes);
        arrive(&net, &device);
        drop(device);
        home.heal();
        assert_starts_stale(&home);
    }
}

/// Shared memory is full, or Android throttles the call that would replace the mark.
#[test]
#[should_panic(expected = "it has resumed")] // Known issue: bug 1522.
fn a_kill_after_a_revocation_that_no_disk_and_no_memory_took_brings_back_no_yes() {
    let net = Network::new();
    let (home, device) = at_rest(&net);
    home.faults.lock().killed_after = Some(0);
    ARRIVALS[0](&net, &device);
    drop(device);
    home.heal();
    assert!(!home.start().verdict(&net.teams[2][0].key(), None).is_ok_and(|it| it.value), "it has resumed");
}

#[test]
fn a_note_that_cannot_be_removed_is_emptied_or_else_made_void_on_the_other_disk() {
    let net = Network::new();
    for frozen in [&["store.revocations", "store"], &["store.revocations", "at-rest"]] {
        let (home, device) = at_rest(&net);
        home.faults.lock().frozen = frozen;
        drop((device.meet(Side::Listener).unwrap(), device));
        home.heal();
        assert_starts_stale(&home);
    }
}

#[test]
fn a_start_that_cannot_remove_the_note_does_not_believe_it() {
    let net = Network::new();
    let (home, device) = at_rest(&net);
    home.faults.lock().killed_after = Some(0);
    ARRIVALS[0](&net, &device);
    drop(device);
    home.heal();
    home.faults.lock().frozen = &["store.revocations", "at-rest"];
    assert_starts_stale(&home);
}

#[test]
fn an_orderly_stop_just_after_both_disks_have_healed_leaves_no_outdated_note() {
    let net = Network::new();
    for arrive in ARRIVALS {
        let (home, device) = at_rest(&net);
        device.prepare_to_stop();
        assert!(home.path(NOTE).exists());
        home.faults.lock().killed_after = Some(0);
        arrive(&net, &device);
        home.heal();
        device.prepare_to_stop();
        drop(device);
        assert_starts_stale(&home);
    }
}

#[test]
fn there_is_no_note_while_any_meeting_is_open() {
    let net = Network::new();
    let (home, device) = at_rest(&net);
    let mut other = device.meet(Side::Listener).unwrap();
    meet_through(&device, &net.device(&net.root, &[net.depose(2)]), |to, bytes| {
        device.maintain().unwrap();
        assert!(!home.path(NOTE).exists());
        to.receive(bytes);
    });
    let worker = other.worker();
    other.finish();
    device.maintain().unwrap();
    assert!(!home.path(NOTE).exists());
    drop(worker);
    maintain(&device);
    assert!(home.path(NOTE).exists());
}

#[test]
fn idle_meetings_sync_nothing_and_each_leaves_a_note() {
    let (net, disks) = (Network::new(), [(); 2].map(|()| FaultyDisk::default().with_birthmarks()));
    let [disk, second] = disks.clone().map(std::sync::Arc::new);
    let platform = Platform { disk, second_disk: Some(second), is_never_restored: true, ..net.platform() };
    let identity = net.teams[0][4].identity();
    let device = open_caught_up(platform.clone(), &net.root, identity.clone(), settings());
    let peer = net.device(&net.root, &[]);
    let has_note = || meetsync::platform::Disk::open(&disks[1], "at-rest").is_ok();
    let mut notes = 0;
    for meeting in 0..400 {
        meet(&device, &peer);
        maintain(&device);
        if meeting == 0 {
            disks.iter().for_each(FaultyDisk::reset_usage);
        }
        notes += u32::from(has_note());
        net.clock.advance(Duration::from_secs(1));
    }
    assert_eq!((notes, disks.each_ref().map(|disk| disk.usage().syncs)), (400, [0, 0]));
    drop(device);
    let answer = Device::open(platform, identity, settings()).unwrap().verdict(&peer.key(), None).unwrap();
    assert!(answer.value && answer.age_seconds <= 1);
}

struct Locked(Key);

impl Signer for Locked {
    fn key(&self) -> Key {
        self.0
    }

    fn sign(&self, _: &[u8]) -> Result<Signature, SignError> {
        Err(SignError::KeyStore("the phone is locked".into()))
    }
}

#[test]
fn a_start_with_a_locked_key_store_leaves_the_note() {
    let net = Network::new();
    let [disk, second] = [(); 2].map(|()| std::sync::Arc::new(FaultyDisk::default().with_birthmarks()));
    let platform = Platform { disk, second_disk: Some(second), is_never_restored: true, ..net.platform() };
    let identity = net.teams[0][4].identity();
    meet_and_rest(&net, &open_caught_up(platform.clone(), &net.root, identity.clone(), settings()));
    let locked = Identity { signer: std::sync::Arc::new(Locked(identity.signer.key())), ..identity.clone() };
    assert!(Device::open(platform.clone(), locked, settings()).is_err());
    let device = Device::open(platform, identity, settings()).unwrap();
    assert!(device.verdict(&net.teams[1][4].key(), None).unwrap().value);
}

#[test]
fn the_second_copy_moves_to_its_new_place_though_the_store_is_lost_meanwhile() {
    let net = Network::new();
    let home = Home::of(&net, &net.teams[0][4]);
    let device = home.first_start();
    give(&device, &[net.depose(2)]);
    maintain(&device);
    drop(device);
    home.remove("home/store");
    let store = home.path("home/store");
    assert!(Platform::with_never_restored(&store, &store.join("inside")).is_err());
    let platform = Platform::with_never_restored(&store, &home.path("elsewhere")).unwrap();
    assert!(is_revoked(
        &Device::open(platform, net.teams[0][4].identity(), settings()).unwrap(),
        &net.teams[2][0]
    ));
    assert!(home.path("home/store.revocations").is_file());
}

#[test]
fn a_kill_after_a_failed_write_of_the_stamp_counts_as_no_boot() {
    let (net, disk) = (Network::new(), FaultyDisk::default().with_birthmarks());
    let platform = || Platform { disk: std::sync::Arc::new(disk.clone()), ..net.platform() };
    let (owner, peer) = (&net.teams[0][4], &net.teams[1][4]);
    let device = open_caught_up(platform(), &net.root, owner.identity(), settings());
    disk.fail_writes_to(&["seal"]);
    give(&device, &[net.depose(2)]);
    drop(device);
    disk.stop_failing();
    let device = Device::open(platform(), owner.identity(), settings()).unwrap();
    meet(&device, &net.device(peer, &[]));
    assert!(device.is_trusted(&peer.key()).unwrap());
}

#[test]
fn a_key_that_its_admin_has_called_revoked_gets_no_yes_after_a_restart() {
    let net = Network::new();
    let ((home, device), team) = (at_rest(&net), &net.teams[1]);
    let names = List(vec![*team[4].key().0.first_chunk().unwrap()]);
    tell(&team[0], &device, vec![vec![Message::News(NewsMessage::RevokedBelow(names))]]);
    maintain(&device);
    drop(device);
    for _ in 0..2 {
        let device = home.start();
        assert_no_yes(&device, &team[4]);
        assert!(device.is_trusted(&team[3].key()).unwrap());
    }
}
