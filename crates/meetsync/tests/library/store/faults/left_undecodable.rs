//! Undecodable records that still wait for a lost enrollment after the device has caught up.

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Error, Staleness};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{count_held, give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::support::{BEYOND_CORRECTION, LOG, Tablet, dock, find};

struct Scene<'a> {
    tablet: Tablet<'a>,
    /// Its enrollment is lost, and no peer has brought it.
    absent: Member,
    /// Where its signer summary was.
    summary: usize,
    /// A subkey and a roster that it has signed, and the second roster of another team, which lists it.
    waiting: Vec<Fact>,
}

/// That roster also lists two keys that a compaction drops. One has kept its signer summary, and the other has come back.
fn scene(net: &Network) -> Scene<'_> {
    let (absent, stolen) = (net.enroll(&net.root, Role::Admin), net.enroll(&net.root, Role::Admin));
    let [with_summary, come_back] = [(); 2].map(|()| net.enroll(&stolen, Role::Device));
    let lost = [absent.enrollment(), come_back.enrollment()];
    let padding = || net.filler_in(10..20, 100);
    let history = [vec![stolen.enrollment(), with_summary.enrollment()], padding(), lost.to_vec(), padding()];
    let tablet = Tablet::empty(net, &net.teams[20][4], settings());
    [net.enrollments()].iter().chain(&history).for_each(|facts| give(&tablet.device, facts));
    tablet.device.release_memory().unwrap();
    let team = &net.teams[1];
    give(&tablet.device, &[vec![net.roster(&team[0], 1, team)], padding()].concat());
    let waiting = vec![
        net.enroll(&absent, Role::Subkey).enrollment(),
        net.roster(&absent, 1, &net.teams[2]),
        net.roster(&team[0], 2, &[team[0].clone(), absent.clone(), with_summary, come_back]),
    ];
    give(&tablet.device, &waiting);
    let [start, second] = lost.each_ref().map(|fact| find(&tablet.log(), fact.bytes()));
    assert!(start < second);
    tablet.store.corrupt(LOG, |bytes| bytes[start..second + lost[1].bytes().len() + 70].fill(0));
    lose_the_index(&tablet);
    let tablet = tablet.mended();
    give(&tablet.device, &[lost[1].clone(), net.root.revoke(&stolen)]);
    catch_up(&tablet);
    assert_eq!(count_held(&tablet.device, &waiting), 0);
    Scene { tablet, absent, summary: start + lost[0].bytes().len() + 10, waiting }
}

fn lose_the_index(tablet: &Tablet) {
    let copies = [tablet.files("index-"), tablet.files("cards-")].concat();
    copies.iter().for_each(|name| tablet.store.remove(name).unwrap());
}

fn catch_up(tablet: &Tablet) {
    let peer = tablet.net.device(&tablet.net.root, &[]);
    (0..2).for_each(|_| dock(&tablet.device, &peer));
    assert!(tablet.device.status().unwrap().caught_up);
}

impl Scene<'_> {
    /// With something to drop, or it would change nothing.
    fn compact(&self) {
        let net = self.tablet.net;
        let stolen = net.enroll(&net.root, Role::Device);
        let subkey = net.enroll(&stolen, Role::Subkey);
        give(&self.tablet.device, &[stolen.enrollment(), subkey.enrollment(), net.root.revoke(&stolen)]);
        assert!(self.tablet.device.compact(&mut |_, _| {}).unwrap().dropped_facts > 0);
    }

    fn held_once_it_is_back(&self) -> usize {
        give(&self.tablet.device, &[self.absent.enrollment()]);
        maintain(&self.tablet.device);
        assert!(self.tablet.device.audit(&mut |_, _| {}).unwrap().is_sound());
        count_held(&self.tablet.device, &self.waiting)
    }

    /// The first file of the log.
    fn file(&self) -> String {
        self.tablet.files("facts-").into_iter().min().unwrap()
    }

    fn copies_of_the_roster(&self) -> usize {
        let (image, signature) = (self.tablet.store.image(), self.waiting[2].signature().0);
        let count = |name: &String| image[name].windows(64).filter(|it| *it == signature).count();
        self.tablet.files("facts-").iter().map(count).sum()
    }
}

#[test]
fn compactions_carry_them_once_and_only_while_they_wait() {
    let net = Network::new();
    let scene = scene(&net);
    for _ in 0..3 {
        scene.compact();
        assert_eq!(scene.copies_of_the_roster(), 1);
    }
    assert_eq!(scene.held_once_it_is_back(), 3);
    scene.compact();
    assert_eq!((scene.copies_of_the_roster(), count_held(&scene.tablet.device, &scene.waiting)), (1, 3));
    assert!(!scene.tablet.device.ledger().store().view().unwrap().may_have_undecodable());
}

#[test]
fn also_after_a_kill_a_power_loss_or_an_error_at_any_write_of_the_compaction() {
    let net = Network::new();
    let mut scene = scene(&net);
    let (store, copy) = (scene.tablet.store.image(), scene.tablet.copy.image());
    for fault in [DiskFault::Kill, DiskFault::PowerLoss, DiskFault::Error] {
        for step in 0.. {
            scene.tablet.store.restore(store.clone());
            scene.tablet.copy.restore(copy.clone());
            scene.tablet = scene.tablet.restart();
            scene.tablet.store.fail_after(step, fault);
            let done = scene.tablet.device.compact(&mut |_, _| {});
            scene.tablet.store.stop_failing();
            scene.tablet.store.recover_from(if fault == DiskFault::Kill {
                fault
            } else {
                DiskFault::PowerLoss
            });
            scene.tablet = scene.tablet.mended();
            assert_eq!(scene.held_once_it_is_back(), 3, "{fault:?} at step {step}");
            if let Ok(done) = done {
                assert!(done.dropped_facts > 0 && step > 10);
                break;
            }
        }
    }
}

#[test]
fn and_if_the_enrollment_comes_during_the_compaction() {
    let net = Network::new();
    for is_maintained in [false, true] {
        let scene = scene(&net);
        let device = &scene.tablet.device;
        let mut meanwhile = |_, _| {
            device.add_facts(&[scene.absent.enrollment()]).unwrap();
            while is_maintained && device.ledger().take_back_undecodable().unwrap() {}
        };
        device.compact(&mut meanwhile).unwrap();
        maintain(device);
        assert_eq!(count_held(device, &scene.waiting), 3);
    }
}

#[test]
fn what_was_carried_outlasts_a_snapshot_and_the_loss_of_any_other_file() {
    let net = Network::new();
    let mut scene = scene(&net);
    scene.compact();
    scene.tablet.device.snapshot(&FaultyDisk::default()).unwrap();
    maintain(&scene.tablet.device);
    let image = scene.tablet.store.image();
    for lost in image.keys().filter(|name| !name.starts_with("facts-")) {
        scene.tablet.store.restore(image.clone());
        scene.tablet.store.remove(lost).unwrap();
        scene.tablet = scene.tablet.mended();
        assert_eq!(scene.held_once_it_is_back(), 3, "without {lost}");
    }
}

#[test]
fn damage_to_one_that_was_carried_costs_no_other() {
    let net = Network::new();
    for place in 0..3 {
        let mut scene = scene(&net);
        scene.compact();
        let signature = scene.waiting[place].signature().0;
        scene.tablet.store.corrupt(&scene.file(), |bytes| {
            let at = find(bytes, &signature);
            bytes[at] ^= BEYOND_CORRECTION;
        });
        lose_the_index(&scene.tablet);
        scene.tablet = scene.tablet.mended();
        assert!(scene.tablet.device.status().unwrap().caught_up);
        assert_eq!(scene.held_once_it_is_back(), 2);
    }
}

#[test]
fn the_first_answer_after_the_enrollment_has_the_roster() {
    let net = Network::new();
    for (compacts, restarts) in itertools::iproduct!([false, true], [false, true]) {
        let mut scene = scene(&net);
        compacts.then(|| scene.compact());
        if restarts {
            scene.tablet = scene.tablet.restart();
        }
        catch_up(&scene.tablet);
        let (device, team) = (&scene.tablet.device, &net.teams[1]);
        let why = Staleness::FactAwaited {
            signer: team[0].key(),
            team: Some(team[0].scope.clone()),
            version: Some(2),
        };
        assert!(
            matches!(device.is_allowed(&team[3].key(), &team[0].scope), Err(Error::Stale(it)) if it == why)
        );
        device.add_facts(&[scene.absent.enrollment()]).unwrap();
        assert!(!matches!(device.is_allowed(&team[3].key(), &team[0].scope), Ok(true)));
        assert_eq!(count_held(device, &scene.waiting), 3);
    }
}

/// The second roster has removed that member, and was acknowledged before the damage.
#[test]
fn no_older_roster_allows_a_member_while_an_undecodable_record_waits() {
    let net = Network::new();
    let (scene, team) = (scene(&net), &net.teams[1]);
    let answer = scene.tablet.device.is_allowed(&team[3].key(), &team[0].scope);
    assert!(!matches!(answer, Ok(true)), "allowed by an older roster");
}

/// Answers wait for each pass. If one were made, it would fail.
#[test]
fn a_thiefs_enrollments_ask_for_no_pass() {
    let net = Network::new();
    let mut scene = scene(&net);
    let at = find(&scene.tablet.log(), &scene.waiting[2].signature().0);
    scene.tablet.store.spoil(LOG, at);
    for _ in 0..2 {
        let (device, junk) = (&scene.tablet.device, net.enroll(&net.teams[12][0], Role::Device));
        device.add_facts(&[junk.enrollment()]).unwrap();
        assert!(!device.ledger().take_back_undecodable().unwrap());
        catch_up(&scene.tablet);
        assert!(device.is_trusted(&net.teams[19][4].key()).unwrap());
        scene.tablet = scene.tablet.restart();
    }
}

#[test]
fn a_lost_signer_summary_that_cannot_be_read_stops_no_compaction_while_its_enrollment_stays_away() {
    let net = Network::new();
    let scene = scene(&net);
    scene.tablet.store.spoil(LOG, scene.summary);
    let compacted = scene.tablet.device.compact(&mut |_, _| {});
    assert!(compacted.is_ok(), "{compacted:?}");
    assert_eq!(scene.held_once_it_is_back(), 3);
}

/// The new store may have undecodable records of its own, from a snapshot whose files it shares.
#[test]
fn a_store_that_is_to_replace_theirs_gets_them() {
    let net = Network::new();
    for (has_own, has_enrollment) in itertools::iproduct!([false, true], [false, true]) {
        let (old, mut new) = (scene(&net), scene(&net));
        if !has_own {
            new.tablet = Tablet::empty(&net, &net.teams[20][4], settings());
        }
        give(&new.tablet.device, &all_facts(&old));
        if has_enrollment {
            give(&new.tablet.device, &[old.absent.enrollment()]);
        }
        new.tablet.device.carry_over_undecodable(&old.tablet.device).unwrap();
        assert_eq!(count_held(&new.tablet.device, &old.waiting), if has_enrollment { 3 } else { 0 });
        new.tablet = new.tablet.restart();
        give(&new.tablet.device, &[old.absent.enrollment()]);
        assert_eq!(new.held_once_it_is_back(), if has_own { 3 } else { 0 });
        assert_eq!(count_held(&new.tablet.device, &old.waiting), 3);
    }
}

fn all_facts(scene: &Scene) -> Vec<Fact> {
    scene.tablet.device.arrivals(0, 65_536).unwrap().facts
}
