//! Keys that two floods have in common, to make the search for accepted revocations long.

use std::cell::Cell;
use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::{Allowances, Device, Outcome, Settings};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

const KEYS: usize = 2000;

fn enroll_again(net: &Network, by: &Member, key: &Member, role: Role) -> Member {
    net.enroll_key(by, key.secret.clone(), role, by.scope.clone(), Default::default())
}

/// One thief enrolls and revokes keys. Another enrolls as many, or the very same.
fn floods(net: &Network, keys: usize, are_shared: bool) -> Vec<Fact> {
    let (first, second) = (&net.teams[0][2], &net.teams[1][2]);
    let three_facts = |_| {
        let key = net.enroll(first, Role::Subkey);
        let own = net.enroll(second, Role::Subkey);
        let other = if are_shared { enroll_again(net, second, &key, Role::Subkey) } else { own };
        [key.enrollment(), net.revoke(first, &key), other.enrollment()]
    };
    (0..keys).flat_map(three_facts).collect()
}

fn revocations_of_thieves(net: &Network) -> Vec<Fact> {
    net.teams[..2].iter().map(|team| net.revoke(&team[0], &team[2])).collect()
}

/// Leaving any flood out costs some reads, so a second meeting is compared with one in which no key is shared:
/// sharing `many` keys may cost a tenth of a read for each. Work for every key of a flood would be in both, so
/// floods of two sizes are compared as well.
fn assert_sharing_costs_nothing(
    network: fn() -> Network,
    history: fn(&Network) -> Vec<Fact>,
    outcome: Outcome,
    many: usize,
) {
    both_ways(|order| {
        let measure = |(keys, are_shared)| {
            let (net, disk) = (network(), Arc::<FaultyDisk>::default());
            let allowances = Allowances { device_bytes: 0, ..Allowances::default() };
            let (history, takes_none) = (history(&net), Settings { allowances, ..settings() });
            let holder = net.device_on(disk.clone(), &net.teams[20][4], &history);
            let other = net.device_with(&net.teams[21][4], &history, takes_none);
            give(&holder, &floods(&net, keys, are_shared));
            let [dialer, listener] = order([&holder, &other]);
            let meet = || _ = net.meet(dialer, listener, 10.0).assert_both(outcome);
            meet();
            let honest = net.filler_in(2..20, 20);
            give(&other, &honest);
            // The cache of records would hide more of a small flood's reads than of a large one's.
            holder.release_memory().unwrap();
            let before = disk.usage().log_bytes_read;
            if outcome == Outcome::Complete {
                return (disk.reads_during(meet), disk.usage().log_bytes_read - before);
            }
            // A flood that is left out is surveyed once all else has crossed, which does go through its keys.
            let at_crossing = Cell::new(None);
            let all = holder.trust().unwrap().view().len() + honest.len() as u64;
            let start = disk.usage().reads;
            let reads = disk.reads_during(|| {
                let note = || {
                    if at_crossing.get().is_none() && holder.trust().unwrap().view().len() == all {
                        at_crossing.set(Some(disk.usage()));
                    }
                    false
                };
                net.meet_until(dialer, listener, 10.0, note).assert_both(outcome);
            });
            assert!(reads < 4 * 2 * keys + 2 * KEYS, "{reads} reads for {} enrollments", 2 * keys);
            let usage = at_crossing.get().expect("the honest facts cross");
            (usage.reads - start, usage.log_bytes_read - before)
        };
        let cases = [(many, false), (many, true), (KEYS, true), (4 * KEYS, true)];
        let [(apart, _), (many_shared, _), (shared, log_bytes), (larger, more_log_bytes)] =
            std::thread::scope(|scope| {
                cases.map(|case| scope.spawn(move || measure(case))).map(|thread| thread.join().unwrap())
            });
        assert!(many_shared < apart + many / 10, "{many_shared} reads, and {apart} with no key shared");
        assert!(larger < shared + 3 * KEYS / 2, "{shared} reads, and {larger} with four times the keys");
        // Each further key puts over 400 bytes in the log.
        assert!(
            more_log_bytes < log_bytes + 3 * KEYS * 40,
            "{log_bytes} bytes of the log, and then {more_log_bytes}"
        );
    });
}

#[test]
fn keys_shared_between_two_revoked_floods_are_not_gone_through_in_every_meeting() {
    assert_sharing_costs_nothing(Network::new, revocations_of_thieves, Outcome::Complete, KEYS);
}

/// A slice of each live flood is offered before it is declined, and costs up to 2,300 reads more if its keys are
/// shared. That grows far more slowly than the flood, so it takes a large one to tell it from work for every key.
#[test]
fn keys_shared_between_two_live_floods_are_not_gone_through_ahead_of_honest_facts() {
    assert_sharing_costs_nothing(Network::new, |_| Vec::new(), Outcome::Partial, 16 * KEYS);
}

#[test]
fn shared_keys_cost_no_more_reads_at_a_third_salt() {
    assert_sharing_costs_nothing(|| Network::with_seed("2"), |_| Vec::new(), Outcome::Partial, 16 * KEYS);
}

#[test]
fn shared_keys_cost_no_more_reads_at_another_salt() {
    assert_sharing_costs_nothing(|| Network::with_seed("1"), |_| Vec::new(), Outcome::Partial, 16 * KEYS);
}

#[test]
fn a_cut_off_revocation_travels_once_its_key_has_a_live_enrollment() {
    both_ways(|order| {
        let net = Network::new();
        let (thief, (holder, other)) = (&net.teams[0][2], net.pair(&revocations_of_thieves(&net)));
        let [late, later] = [(); 2].map(|()| net.enroll(thief, Role::Subkey));
        // So that there is no room for it as an unattached revocation.
        give(&other, &Vec::from_iter((0..256).map(|_| net.revoke(thief, &net.enroll(thief, Role::Subkey)))));
        give(&holder, &[late.enrollment(), later.enrollment(), net.revoke(thief, &late)]);
        give(&holder, &floods(&net, KEYS, true));
        let meet = |peer: &Device| {
            let [dialer, listener] = order([&holder, peer]);
            net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
            [&late, &later].map(|key| is_revoked(peer, key))
        };
        assert_eq!(meet(&other), [false, false]);

        for key in [&late, &later] {
            give(&other, &[enroll_again(&net, &net.teams[2][0], key, Role::Device).enrollment()]);
        }
        assert_eq!(meet(&other), [true, false]);
        give(&holder, &[net.revoke(thief, &later)]);
        assert_eq!(meet(&other), [true, true]);
        assert_eq!(meet(&net.device(&net.teams[22][4], &revocations_of_thieves(&net))), [true, true]);
    });
}

/// A revocation also travels with its key's enrollment. Here that is no help, since both sides have the
/// enrollment.
#[test]
fn a_cut_off_revocation_reaches_every_peer_that_holds_the_live_enrollment() {
    both_ways(|order| {
        let net = Network::new();
        let (thief, (holder, other)) = (&net.teams[0][2], net.pair(&revocations_of_thieves(&net)));
        let key = net.enroll(thief, Role::Subkey);
        give(&holder, &floods(&net, KEYS, true));
        give(&holder, &[key.enrollment(), net.revoke(thief, &key)]);
        let meet = |peer: &Device| {
            let [dialer, listener] = order([&holder, peer]);
            net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
            is_revoked(peer, &key)
        };
        assert!(!meet(&other));

        let live = [enroll_again(&net, &net.teams[2][0], &key, Role::Device).enrollment()];
        give(&holder, &live);
        for peer in [other, net.device(&net.teams[22][4], &revocations_of_thieves(&net))] {
            give(&peer, &live);
            assert!(meet(&peer));
        }
    });
}
