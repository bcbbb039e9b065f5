//! A wiped device hears that its chain is cut off, and that another root has enrolled it.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Identity, Platform, Provenance, provision};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{give, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network, roots};

use super::support::{assert_no_yes, meet};

struct Story {
    net: Network,
    tablet: Member,
    other_root: Member,
    /// The tablet's enrollment by the other root, and the end of its first chain.
    news: Vec<Fact>,
}

impl Story {
    fn new(is_root_revoked: bool) -> Self {
        let [first, other_root, third] = roots();
        let admin = first.enroll("admin", Role::Admin, "north");
        let fall =
            if is_root_revoked { third.revoke_with(&first, &[&other_root]) } else { first.revoke(&admin) };
        let news =
            [admin.chain.clone(), other_root.enroll("tablet", Role::Device, "north").chain, vec![fall]];
        let tablet = admin.enroll("tablet", Role::Device, "north");
        Self { net: Network::new(), tablet, other_root, news: news.concat() }
    }

    fn witness(&self, member: &Member, news: &[Fact]) -> Device {
        let device = open_caught_up(self.net.platform(), &roots()[0], member.identity(), settings());
        give(&device, news);
        device
    }

    fn wiped_after_meeting_the_other_root(&self) -> Device {
        let wiped = self.net.new_device(&self.tablet);
        meet(&self.net, &wiped, &self.witness(&self.other_root, &self.news));
        wiped
    }
}

#[test]
fn a_root_that_is_doubted_stays_so_when_the_devices_own_root_is_revoked() {
    let story = Story::new(true);
    let (wiped, thief) = (story.net.new_device(&story.tablet), story.witness(&story.other_root, &[]));
    meet(&story.net, &wiped, &thief);
    give(&thief, &story.news);
    meet(&story.net, &wiped, &thief);
    assert_no_yes(&wiped, &story.other_root);
}

#[test]
fn nor_does_a_root_become_its_own_in_the_first_meeting() {
    for story in [true, false].map(Story::new) {
        assert_no_yes(&story.wiped_after_meeting_the_other_root(), &story.other_root);
    }
}

/// A daemon keeps its credentials up to date, and starts with those.
#[test]
fn nor_by_way_of_its_credentials() {
    let story = Story::new(false);
    let chain = story.wiped_after_meeting_the_other_root().credentials(&story.tablet.key()).unwrap().chain;
    let identity = Identity { chain, ..story.tablet.identity() };
    let again = Device::open(story.net.platform(), identity, settings()).unwrap();
    meet(&story.net, &again, &story.witness(&story.other_root, &story.news));
    assert_no_yes(&again, &story.other_root);
}

#[test]
fn after_a_true_handover_a_witness_under_a_third_root_ends_the_doubt() {
    let story = Story::new(true);
    let wiped = story.wiped_after_meeting_the_other_root();
    meet(&story.net, &wiped, &story.witness(&roots()[2], &story.news));
    assert!(wiped.is_trusted(&story.other_root.key()).unwrap());
    assert_eq!(wiped.credentials(&story.tablet.key()).unwrap().chain[0].author(), story.other_root.key());
}

#[test]
fn a_snapshot_by_the_new_root_needs_the_operators_word_too() {
    let story = Story::new(true);
    let (root, platform) = (story.witness(&story.other_root, &story.news), story.net.platform());
    let snapshot = Arc::new(MemoryDisk::default());
    root.snapshot(&*snapshot).unwrap();
    provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
    let device = Device::open(platform, story.tablet.identity(), settings()).unwrap();
    meet(&story.net, &device, &root);
    let saved_root = || device.credentials(&story.tablet.key()).unwrap().chain[0].author();
    assert_no_yes(&device, &story.other_root);
    assert_ne!(saved_root(), story.other_root.key());
    device.declare_current().unwrap();
    assert!(device.is_trusted(&story.other_root.key()).unwrap());
    assert_eq!(saved_root(), story.other_root.key());
}

/// The snapshot lacks the tablet's own enrollment, so the other is the first that it holds.
#[test]
fn a_phone_that_once_had_the_key_as_its_subkey_does_not_vouch_for_itself() {
    let story = Story::new(false);
    let phone = story.other_root.enroll("phone", Role::Device, "north");
    let as_subkey = phone.enroll("tablet", Role::Subkey, "north").chain;
    let (snapshot, platform) = (Arc::new(MemoryDisk::default()), story.net.platform());
    story.witness(&roots()[2], &as_subkey).snapshot(&*snapshot).unwrap();
    provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
    let device = Device::open(platform, story.tablet.identity(), settings()).unwrap();
    meet(&story.net, &device, &story.witness(&phone, &[]));
    assert_no_yes(&device, &phone);
    meet(&story.net, &device, &story.witness(&roots()[0], &[]));
    assert!([&phone, &roots()[0]].iter().all(|member| device.is_trusted(&member.key()).unwrap()));
}

#[test]
fn nor_does_an_admin_that_once_had_the_key_as_its_device() {
    let [own_root, other_root, _] = roots();
    for (root, role) in itertools::iproduct!([own_root, other_root], [Role::Device, Role::Admin]) {
        assert_no_yes_for_a_former_sponsor(root.enroll("former", Role::Admin, "north"), role);
    }
}

fn assert_no_yes_for_a_former_sponsor(former: Member, role: Role) {
    let story = Story::new(false);
    let as_device = former.enroll("tablet", role, "north").chain;
    let (snapshot, platform) = (Arc::new(MemoryDisk::default()), story.net.platform());
    story.witness(&roots()[2], &as_device).snapshot(&*snapshot).unwrap();
    provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
    // A daemon saves its credentials, and starts with those.
    let mut identity = story.tablet.identity();
    for _ in 0..2 {
        let device = Device::open(platform.clone(), identity.clone(), settings()).unwrap();
        meet(&story.net, &device, &story.witness(&former, &[]));
        assert_no_yes(&device, &former);
        identity.chain = device.credentials(&story.tablet.key()).unwrap().chain;
    }
}

/// Its twin is a wiped tablet of that root, which never got a welcome.
#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn a_device_that_is_opened_with_no_chain_takes_the_thiefs_root_for_its_own() {
    let story = Story::new(false);
    let identity = Identity { chain: Vec::new(), ..story.tablet.identity() };
    let wiped = Device::open(story.net.platform(), identity, settings()).unwrap();
    let enrollment = story.other_root.enroll("tablet", Role::Device, "north").chain;
    meet(&story.net, &wiped, &story.witness(&story.other_root, &enrollment));
    assert_no_yes(&wiped, &story.other_root);
}

/// Its twin is a tablet that boots, and is handed over to a root with which it is alone.
#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn and_so_does_one_from_an_image() {
    let (story, [first, _, third]) = (Story::new(false), roots());
    let disk = Arc::<FaultyDisk>::default();
    let platform = Platform { disk: disk.clone(), second_disk: None, ..story.net.platform() };
    let device = open_caught_up(platform.clone(), &first, story.tablet.identity(), settings());
    let image = disk.image();
    give(&device, &[third.revoke_with(&story.other_root, &[&first])]);
    drop(device);
    disk.restore(image);
    let restored = Device::open(platform, story.tablet.identity(), settings()).unwrap();
    meet(&story.net, &restored, &story.witness(&story.other_root, &story.news));
    assert_no_yes(&restored, &story.other_root);
}

/// The twin of the first: the device holds only the key and the charter, and is sent the same facts.
#[test]
fn a_wiped_tablet_with_no_chain_comes_back_while_the_other_roots_lie_in_safes() {
    let story = Story::new(false);
    let tablet = story.other_root.enroll("tablet", Role::Device, "north");
    let identity = Identity { chain: Vec::new(), ..tablet.identity() };
    let wiped = Device::open(story.net.platform(), identity, settings()).unwrap();
    meet(&story.net, &wiped, &story.witness(&story.other_root, &tablet.chain));
    assert!(wiped.is_trusted(&story.other_root.key()).unwrap());
}

/// The twin of the second: the same disk and the same facts, but nothing was put back, and the root is honest.
#[test]
fn a_tablet_that_was_off_during_a_handover_to_another_root_answers() {
    let story = Story::new(false);
    let disk = Arc::<FaultyDisk>::default();
    let platform = Platform { disk: disk.clone(), second_disk: None, ..story.net.platform() };
    drop(open_caught_up(platform.clone(), &roots()[0], story.tablet.identity(), settings()));
    disk.recover_from(DiskFault::PowerLoss);
    let booted = Device::open(platform, story.tablet.identity(), settings()).unwrap();
    meet(&story.net, &booted, &story.witness(&story.other_root, &story.news));
    assert!(booted.is_trusted(&story.other_root.key()).unwrap());
}

/// The witness only repeats the signer by then, but its earlier word was its own.
#[test]
fn an_independent_witness_stands_when_its_witness_is_later_provisioned_from_the_same_snapshot() {
    let story = Story::new(false);
    let [signer, peer] = ["signer", "peer"].map(|name| story.other_root.enroll(name, Role::Admin, "south"));
    let snapshot = Arc::new(MemoryDisk::default());
    story.witness(&signer, &[]).snapshot(&*snapshot).unwrap();
    let provisioned = |member: &Member| {
        let platform = story.net.platform();
        provision(&platform, snapshot.clone(), Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
        Device::open(platform, member.identity(), settings()).unwrap()
    };
    let device = provisioned(&story.other_root.enroll("tablet", Role::Device, "north"));
    for witness in [story.witness(&peer, &signer.chain), provisioned(&peer)] {
        meet(&story.net, &device, &witness);
        assert!(device.is_trusted(&signer.key()).expect("an answer has lapsed"));
    }
}
