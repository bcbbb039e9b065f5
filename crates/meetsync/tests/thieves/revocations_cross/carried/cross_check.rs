//! A device gets the revocation of every key of which it holds or has compacted an enrollment.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{CheckMessage, List, Message, Set, UnattachedMessage};
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{count_held, give, is_revoked, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::{complete, device, says_yes};
use crate::by_hand::{Call, assert_ended_because, channel_of};
use crate::support::dock;

/// Subkeys of the devices of a region, whose coordinator is then revoked.
pub struct Fallen {
    pub keys: Vec<Member>,
    /// The enrollments, and the coordinator's revocation.
    pub history: Vec<Fact>,
    pub revocations: Vec<Fact>,
}

impl Fallen {
    pub fn new(net: &Network, count: usize) -> Self {
        let teams = net.teams.iter().filter(|team| team[0].scope.as_str().starts_with("r1/"));
        let owners = teams.flat_map(|team| &team[1..]).collect_vec();
        let subkey = |owner: &&Member| {
            let key = net.enroll(owner, Role::Subkey);
            (key.enrollment(), net.revoke(owner, &key), key)
        };
        let (mut history, revocations, keys): (Vec<_>, _, _) =
            owners.iter().cycle().take(count).map(subkey).multiunzip();
        history.push(net.revoke(&net.root, &net.coordinators[1]));
        Self { keys, history, revocations }
    }

    fn left_behind(&self, device: &Device) -> usize {
        self.keys.iter().filter(|key| !is_revoked(device, key)).count()
    }
}

pub fn compact(device: &Device) {
    assert!(device.compact(&mut |_, _| {}).unwrap().dropped_facts > 0);
}

fn holder_of(net: &Network, fallen: &Fallen) -> Device {
    device(net, &net.teams[0][3], &[&fallen.revocations[..], &fallen.history].concat())
}

fn assert_no_yes_once_enrolled_again(net: &Network, peer: &Device, key: &Member) {
    let again = net.enroll_again(&net.teams[0][2], key, Role::Subkey);
    complete(&device(net, &net.teams[0][2], &again.chain), peer);
    assert!(!says_yes(peer, &again), "a yes for a revoked key");
}

#[test]
fn a_compaction_and_a_restart_leave_no_revocation_of_a_fallen_region_behind() {
    for (count, does_holder_compact) in [(1500, false), (1500, true), (7000, true)] {
        both_ways(|order| {
            let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
            let (fallen, owner) = (Fallen::new(&net, count), &net.teams[0][4]);
            let holder = holder_of(&net, &fallen);
            compact(&net.device_on(disk.clone(), owner, &fallen.history));
            does_holder_compact.then(|| compact(&holder));
            let peer = net.restart(disk, owner, settings());
            let [dialer, listener] = order([&holder, &peer]);
            complete(dialer, listener);
            assert_eq!(fallen.left_behind(&peer), 0, "of {count}");
            assert_no_yes_once_enrolled_again(&net, &peer, &fallen.keys[count / 2]);
        });
    }
}

#[test]
fn nor_do_two_compactions() {
    let net = Network::new();
    let fallen = Fallen::new(&net, 1500);
    let peer = device(&net, &net.teams[0][4], &fallen.history);
    compact(&peer);
    give(&peer, &[net.depose(2)]);
    compact(&peer);
    complete(&holder_of(&net, &fallen), &peer);
    assert_eq!(fallen.left_behind(&peer), 0);
}

#[test]
fn the_revocations_of_dropped_keys_leave_the_room_for_strangers_free() {
    let net = Network::new();
    let fallen = Fallen::new(&net, 1500);
    let peer = holder_of(&net, &fallen);
    compact(&peer);
    let stranger = net.enroll(&net.enroll(&net.teams[2][0], Role::Device), Role::Subkey);
    complete(&device(&net, &net.teams[0][4], &[net.revoke(&stranger, &stranger)]), &peer);
    assert!(is_revoked(&peer, &stranger));
}

/// The room for unknown signers is full, so that only the names bring any.
#[test]
fn damage_to_the_list_of_dropped_keys_costs_only_one_block() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (fallen, owner) = (Fallen::new(&net, 4000), &net.teams[0][4]);
    let strangers = (0..1024).map(|_| net.enroll(owner, Role::Subkey)).map(|key| net.revoke(&key, &key));
    compact(&net.device_on(
        disk.clone(),
        owner,
        &fallen.history.iter().cloned().chain(strangers).collect_vec(),
    ));
    disk.corrupt("compacted-keys", |bytes| bytes[5000] ^= 1);
    let peer = net.restart(disk, owner, settings());
    complete(&holder_of(&net, &fallen), &peer);
    assert!((1..=511).contains(&fallen.left_behind(&peer)), "{}", fallen.left_behind(&peer));
}

/// A cut-off tablet has left the revocations of 500 keys with the holder, which has room for 64.
pub fn planted(net: &Network) -> (Fallen, Device) {
    planted_with(net, 500)
}

fn planted_with(net: &Network, count: usize) -> (Fallen, Device) {
    let fallen = Fallen::new(net, count);
    let holder = device(net, &net.teams[0][3], &fallen.history);
    let (caller, enrollments) = (&net.teams[1][1], &fallen.history[..count]);
    for some in fallen.revocations.chunks(100) {
        dock(&device(net, caller, &[enrollments, some].concat()), &holder);
    }
    assert!(fallen.left_behind(&holder) == 0 && count_held(&holder, &fallen.revocations) <= 64);
    (fallen, holder)
}

#[test]
fn what_a_cut_off_caller_has_left_reaches_the_peers_that_know_the_keys_and_stays_quiet() {
    for does_compact in [false, true] {
        both_ways(|order| {
            let net = Network::new();
            let (fallen, holder) = planted(&net);
            let [peer, next] = [4, 5].map(|it| device(&net, &net.teams[0][it], &fallen.history));
            if does_compact {
                [&holder, &peer, &next].into_iter().for_each(compact);
            }
            for pair in [[&holder, &peer], [&peer, &next]] {
                let [dialer, listener] = order(pair);
                complete(dialer, listener);
            }
            assert_eq!(fallen.left_behind(&next), 0, "{does_compact}");
            assert!(count_held(&next, &fallen.revocations) <= 64 || does_compact);
            assert_no_yes_once_enrolled_again(&net, &next, &fallen.keys[400]);
        });
    }
}

#[test]
fn a_device_catches_up_and_answers_long_before_it_has_them_all() {
    both_ways(|order| {
        let net = Network::new();
        let (fallen, holder) = planted_with(&net, 3000);
        let peer = net.new_device(&net.teams[0][4]);
        give(&peer, &[net.enrollments(), fallen.history.clone()].concat());
        assert!(!peer.status().unwrap().caught_up);
        let [dialer, listener] = order([&holder, &peer]);
        net.meet(dialer, listener, 4.0).assert_both(Outcome::Cut);
        assert!((1000..2900).contains(&fallen.left_behind(&peer)), "{}", fallen.left_behind(&peer));
        assert!(peer.status().unwrap().caught_up && says_yes(&peer, &net.teams[2][1]));
    });
}

#[test]
fn it_reaches_no_other_device() {
    let net = Network::new();
    let (fallen, holder) = planted(&net);
    let stranger = device(&net, &net.teams[0][4], &[]);
    complete(&holder, &stranger);
    assert!(fallen.left_behind(&stranger) >= 500 - 64);
}

#[test]
fn nor_a_disk_that_is_down_to_its_reserve() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (fallen, holder) = planted(&net);
    let offered = fallen.revocations.iter().filter(|it| count_held(&holder, std::slice::from_ref(it)) == 1);
    let history = fallen.history.iter().chain(offered).cloned().collect_vec();
    let peer = net.device_on(disk.clone(), &net.teams[0][4], &history);
    let before = fallen.left_behind(&peer);
    disk.leave_free(settings().disk_reserve_bytes / 2);
    meet(&holder, &peer);
    assert_eq!(fallen.left_behind(&peer), before);
    disk.make_room();
    complete(&holder, &peer);
    assert_eq!(fallen.left_behind(&peer), 0);
}

/// The holder has 12,000 revocations that the peer cannot take, and the peer has compacted 30,000 other keys away.
fn floods(net: &Network) -> (Fallen, Device, Device) {
    let fallen = Fallen::new(net, 42_000);
    let holder =
        device(net, &net.teams[0][3], &[&fallen.revocations[..12_000], &fallen.history[42_000..]].concat());
    let peer = device(net, &net.teams[0][4], &fallen.history[12_000..]);
    compact(&peer);
    (fallen, holder, peer)
}

#[test]
fn a_further_revocation_beside_two_floods_costs_only_its_range() {
    let net = Network::new();
    let (fallen, holder, peer) = floods(&net);
    let bytes = || net.meet(&holder, &peer, 120.0).assert_both(Outcome::Complete).bytes;
    let first = bytes();
    (0..3).for_each(|_| _ = bytes());
    give(&holder, &fallen.revocations[20_000..20_001]);
    let later = bytes();
    assert!(is_revoked(&peer, &fallen.keys[20_000]) && later < first / 5, "{first} bytes, and then {later}");
}

#[test]
fn short_meetings_go_on_where_the_last_one_was_cut_and_none_is_complete_before_the_end() {
    let net = Network::new();
    let fallen = Fallen::new(&net, 42_000);
    let holder =
        device(&net, &net.teams[0][3], &[&fallen.revocations[..12_000], &fallen.history[42_000..]].concat());
    let peer = device(&net, &net.teams[0][4], &fallen.history[11_990..]);
    compact(&peer);
    let is_complete =
        |_: &usize| net.meet(&holder, &peer, 1.0).reports.iter().any(|it| it.outcome == Outcome::Complete);
    let meetings = (1..40).find(is_complete).unwrap();
    assert!(meetings > 1 && fallen.keys[11_990..12_000].iter().all(|key| is_revoked(&peer, key)));
}

#[test]
fn a_peer_may_not_have_the_same_keys_looked_at_again() {
    let net = Network::new();
    let (_, holder) = planted(&net);
    let check = |message| Message::Unattached(UnattachedMessage::Check(message));
    let (all, (hinted, hints)) = (List(vec![([0; 8], [255; 8])]), Default::default());
    let ask = CheckMessage::Ask { set: Set::Withheld, named: all, hinted, hints };
    for (question, why) in [
        (ask, "the same revoked keys again"),
        (CheckMessage::WantRanges(Set::Withheld, 3), "too many ranges"),
    ] {
        let mut call = Call::over(channel_of(&net.teams[2][4], Side::Listener), Side::Listener, &holder);
        let (signers, keys, chosen, further) = Default::default();
        let names = Message::Unattached(UnattachedMessage::Names { signers, keys, chosen, further });
        call.say([check(CheckMessage::Sizes([0; 3])), names, check(question.clone())]).listen();
        call.say([check(question)]).listen();
        assert_ended_because(call.session.finish(), why);
    }
}
