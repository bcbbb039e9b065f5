//! What a flood of dead keys costs the meetings that have a cross-check.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{CheckMessage, Message, UnattachedMessage};
use meetsync::{Device, Outcome, Settings, Side};
use meetsync_testkit::network::{give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Network};

use super::cross_check::{Fallen, compact, planted};
use super::{complete, device};
use crate::by_hand::{Call, channel_of};
use crate::support::dock;

const DEAD: usize = 40_000;

/// The store of a depot that has `history`, and so many dead keys.
fn flooded(net: &Network, history: &[Fact]) -> Arc<FaultyDisk> {
    let (disk, flood) = (Arc::<FaultyDisk>::default(), Fallen::new(net, DEAD));
    maintain(&net.device_on(disk.clone(), &net.teams[0][4], &[&flood.history[..DEAD], history].concat()));
    disk
}

fn restart(net: &Network, disk: &Arc<FaultyDisk>) -> Device {
    net.restart(disk.clone(), &net.teams[0][4], settings())
}

fn log_bytes_to_meet(caller: &Device, depot: &Device, disk: &FaultyDisk) -> usize {
    disk.reset_usage();
    complete(caller, depot);
    disk.usage().log_bytes_read
}

#[test]
fn meetings_share_the_listing_and_each_goes_on_between_its_pieces() {
    let net = Network::new();
    let disk = flooded(&net, &[net.revoke(&net.root, &net.coordinators[1])]);
    let depot = restart(&net, &disk);
    let pieces = [3, 4].map(|caller| {
        let mut call = Call::over(channel_of(&net.teams[2][caller], Side::Listener), Side::Listener, &depot);
        let (signers, keys, chosen, further) = Default::default();
        let sizes = UnattachedMessage::Check(CheckMessage::Sizes([0, 0, 1]));
        call.say(
            [sizes, UnattachedMessage::Names { signers, keys, chosen, further }].map(Message::Unattached),
        );
        call.listen().heard.clear();
        call.say([Message::Unattached(UnattachedMessage::Done { is_disk_full: false })]).listen();
        let is_ask = |said: &Message| {
            matches!(said, Message::Unattached(UnattachedMessage::Check(CheckMessage::Ask { .. })))
        };
        assert_eq!(call.count_heard(is_ask), 1);
        call.count_heard(|said| matches!(said, Message::Unattached(UnattachedMessage::Held(_))))
    });
    assert!(pieces[0] >= DEAD / 5000 && pieces[1] == 0, "{pieces:?}");
}

#[test]
fn a_further_fall_reads_only_its_own_keys_and_their_revocations_come() {
    let net = Network::new();
    let (fallen, holder) = planted(&net);
    let disk = flooded(&net, &fallen.history);
    let depot = restart(&net, &disk);
    let first = log_bytes_to_meet(&holder, &depot, &disk);

    let thief = &net.teams[2][3];
    let keys = (0..400).map(|_| net.enroll(thief, Role::Subkey)).collect_vec();
    let enrollments = keys.iter().map(|key| key.enrollment()).collect_vec();
    let fall = [&enrollments[..], &[net.revoke(&net.teams[2][0], thief)]].concat();
    [&holder, &depot].into_iter().for_each(|device| give(device, &fall));
    for some in keys.chunks(100) {
        let revocations = some.iter().map(|key| net.revoke(thief, key));
        dock(&device(&net, thief, &enrollments.iter().cloned().chain(revocations).collect_vec()), &holder);
    }
    maintain(&depot);
    let later = log_bytes_to_meet(&holder, &depot, &disk);
    assert!(keys.iter().all(|key| is_revoked(&depot, key)));
    assert!(later < first / 4, "{first} bytes of the log, and then {later}");
}

#[test]
fn two_that_withhold_the_same_revocations_list_no_dead_keys_for_them() {
    let net = Network::new();
    let (fallen, holder) = planted(&net);
    let disk = flooded(&net, &fallen.history);
    let first = log_bytes_to_meet(&holder, &restart(&net, &disk), &disk);
    let depot = restart(&net, &disk);
    // So that a round follows.
    let stranger = net.enroll(&net.teams[2][3], Role::Subkey);
    give(&holder, &[net.revoke(&stranger, &stranger)]);
    let later = log_bytes_to_meet(&holder, &depot, &disk);
    assert!(is_revoked(&depot, &stranger));
    assert!(later < first / 2, "{first} bytes of the log, and then {later}");
}

#[test]
fn a_meeting_needs_less_memory_than_the_list_has() {
    for does_compact in [false, true] {
        let net = Network::new();
        let (fallen, holder) = planted(&net);
        let disk = flooded(&net, &fallen.history);
        does_compact.then(|| compact(&restart(&net, &disk)));
        let settings = Settings { meeting_memory_bytes: 8 * DEAD, ..settings() };
        let depot = net.restart(disk, &net.teams[0][4], settings);
        complete(&holder, &depot);
        assert!(fallen.keys.iter().all(|key| is_revoked(&depot, key)));
    }
}

#[test]
#[should_panic(expected = "the check was repeated")] // Known issue: bug 12622.
fn a_restart_does_not_bring_the_check_back() {
    let net = Network::new();
    let fall = net.revoke(&net.root, &net.coordinators[1]);
    let old = Fallen::new(&net, 12_000).revocations;
    let holder = device(&net, &net.teams[0][3], &[&old[..], std::slice::from_ref(&fall)].concat());
    let disk = flooded(&net, &[fall]);
    let bytes_after_news = |depot: &Device| {
        give(&holder, &net.filler(1));
        net.meet(&holder, depot, 120.0).assert_both(Outcome::Complete).bytes
    };
    let depot = restart(&net, &disk);
    let [.., before] = [(); 6].map(|()| bytes_after_news(&depot));
    drop(depot);
    let after = bytes_after_news(&restart(&net, &disk));
    assert!(after < before + 40_000, "the check was repeated: {before} bytes, and then {after}");
}
