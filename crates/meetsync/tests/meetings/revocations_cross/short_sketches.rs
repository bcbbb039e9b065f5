//! Beside a flood an announcement carries ten revocations, in place of four and most of its sketch.

use std::cell::Cell;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Announcement, Message, Offer};
use meetsync::store::sums::Sketch;
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::Network;
use meetsync_testkit::link::{both_ways, channel, meet};
use meetsync_testkit::network::count_held;

use super::many_at_once::lose;

/// A network with revocations from all teams, of keys that every device knows, and with two floods.
struct Scene {
    net: Network,
    known: Vec<Fact>,
    /// In the order of their dates.
    revocations: Vec<Fact>,
    /// Those of one team, which are a crowd.
    crowd: Vec<Fact>,
    floods: [Vec<Fact>; 2],
}

impl Scene {
    fn new(revoked: usize) -> Self {
        let net = Network::new();
        let (crowds_enrollments, crowd): (Vec<_>, Vec<_>) =
            (0..100).map(|_| lose(&net, &net.teams[7][0])).unzip();
        let (enrollments, revocations): (Vec<_>, Vec<_>) =
            net.teams[8..].iter().cycle().take(revoked).map(|team| lose(&net, &team[0])).unzip();
        let known = [crowds_enrollments, enrollments, net.filler(40)].concat();
        let flood =
            |team: usize| (0..300).flat_map(|_| <[Fact; 2]>::from(lose(&net, &net.teams[team][0]))).collect();
        let floods = [5, 6].map(flood);
        Self { net, known, revocations, crowd, floods }
    }

    fn device(&self, team: usize, facts: &[&[Fact]]) -> Device {
        self.net.device(&self.net.teams[team][3], &[&self.known[..], &facts.concat()].concat())
    }

    /// The round trips until the second of the `pair` holds the `news`, and the bytes of the meeting, each in the worse
    /// direction.
    fn cost(&self, news: &[Fact], pair: impl Fn() -> [Device; 2]) -> (f64, u64) {
        let worst = Cell::new((0.0_f64, 0));
        both_ways(|order| {
            let [carrier, taker] = pair();
            let [dialer, listener] = order([&carrier, &taker]);
            let meeting =
                self.net.meet_until(dialer, listener, 5.0, || count_held(&taker, news) == news.len());
            let (round_trips, bytes) =
                (meeting.assert_both(Outcome::Complete).reached.unwrap(), meeting.bytes);
            worst.set((worst.get().0.max(round_trips), worst.get().1.max(bytes)));
        });
        worst.get()
    }
}

/// The carrier has the first flood, and got `later` of the `all` behind the `news`.
fn cost_of(scene: &Scene, all: &[Fact], news: &[Fact], later: usize, takers_junk: &[Fact]) -> (f64, u64) {
    let shared = all.iter().filter(|it| !news.contains(it)).cloned().collect_vec();
    let (early, late) = shared.split_at(shared.len() - later);
    scene.cost(news, || {
        [
            scene.device(20, &[early, &scene.floods[0], news, late]),
            scene.device(21, &[early, late, takers_junk]),
        ]
    })
}

#[test]
fn any_of_the_ten_latest_cross_in_the_first_flight_and_a_single_one_no_later_than_before() {
    let scene = Scene::new(40);
    for (news, within) in [(39..40, 0.75), (30..40, 0.85), (32..35, 0.85)] {
        let (later, news) = (40 - news.end, &scene.revocations[news]);
        for junk in [&scene.floods[1][..], &[]] {
            let (round_trips, _) = cost_of(&scene, &scene.revocations, news, later, junk);
            assert!(round_trips <= within, "{} behind {later} took {round_trips}", news.len());
        }
    }
}

/// The limits are what whole sketches took beside the same junk, which is what a calm day takes.
#[test]
fn a_burst_takes_no_longer_beside_a_flood() {
    let scene = Scene::new(240);
    for (count, later, within, most_bytes) in [(0, 0, 0.0, 2500), (25, 6, 1.9, 6500), (200, 6, 4.17, 23_700)]
    {
        let news = &scene.revocations[240 - count - later..240 - later];
        let [same, other] =
            scene.floods.each_ref().map(|junk| cost_of(&scene, &scene.revocations, news, later, junk));
        assert!(same.0.max(other.0) <= within && same.1 <= most_bytes, "{count}: {same:?}, {other:?}");
    }
}

/// No filter covers them, and they are too many for the few cells to be peeled.
#[test]
fn old_revocations_cross_in_the_first_reply_whatever_junk_the_taker_has() {
    let scene = Scene::new(300);
    let [same, other] = &scene.floods;
    for (count, within) in [(3, 1.75), (25, 2.0)] {
        for junk in [&same[..], &same[..200], other, &[]] {
            let (round_trips, _) =
                cost_of(&scene, &scene.revocations, &scene.revocations[20..20 + count], 12, junk);
            assert!(round_trips <= within, "{count} beside {} took {round_trips}", junk.len());
        }
    }
}

/// The taker holds too few keys of the flood to call it one, or none. Both have revocations that no announcement has.
#[test]
fn news_on_both_sides_crosses_whatever_each_side_calls_a_flood() {
    let scene = Scene::new(100);
    let (net, all) = (&scene.net, &scene.revocations);
    let (ones, rest) = all.split_at(12);
    let (others, rest) = rest.split_at(3);
    let (early, late) = rest.split_at(rest.len() - 12);
    let inside = [net.revoke(&net.teams[5][0], &net.teams[5][3])];
    for junk in [0, 1, 4, 100] {
        both_ways(|order| {
            let carrier = scene.device(20, &[early, &inside, ones, late, &scene.floods[0]]);
            let taker = scene.device(21, &[early, others, late, &scene.floods[0][..2 * junk]]);
            let has_crossed = || {
                count_held(&taker, ones) + count_held(&taker, &inside) + count_held(&carrier, others) == 16
            };
            let [dialer, listener] = order([&carrier, &taker]);
            let meeting = net.meet_until(dialer, listener, 5.0, has_crossed);
            meeting.assert_both(Outcome::Complete).assert_reached_within(3.2);
        });
    }
}

/// The taker has not seen the flood, which is small enough for the counts to be close.
#[test]
fn a_real_device_in_the_flooded_team_crosses_in_the_first_reply_although_the_sketch_leaves_it_out() {
    let scene = Scene::new(40);
    let (net, (early, late)) = (&scene.net, scene.revocations.split_at(28));
    let inside = [net.revoke(&net.teams[5][0], &net.teams[5][3])];
    for (carriers, takers) in [(20, 0), (300, 0), (300, 100), (300, 300)] {
        let junk = |keys: usize| &scene.floods[0][..2 * keys];
        let (round_trips, _) = scene.cost(&inside, || {
            [
                scene.device(20, &[early, &inside, late, junk(carriers)]),
                scene.device(21, &[early, late, junk(takers)]),
            ]
        });
        assert!(round_trips <= 1.75, "beside {carriers} and {takers} it took {round_trips}");
    }
}

#[test]
fn so_does_one_behind_many_later_revocations() {
    let scene = Scene::new(40);
    let (net, (early, late)) = (&scene.net, scene.revocations.split_at(20));
    let inside = [net.revoke(&net.teams[5][0], &net.teams[5][3])];
    let (round_trips, _) = scene.cost(&inside, || {
        [scene.device(20, &[early, &scene.floods[0], &inside, late]), scene.device(21, &[early, late])]
    });
    assert!(round_trips <= 1.75, "{round_trips}");
}

/// The carrier was away while the keys were enrolled and revoked, so to it they look like a flood.
#[test]
fn so_do_known_keys_that_the_carrier_got_together_with_their_revocations() {
    let scene = Scene::new(40);
    let together = &scene.floods[0][..2 * 25];
    let (enrollments, revocations): (Vec<_>, Vec<_>) = together.iter().cloned().tuples().unzip();
    let (round_trips, _) = scene.cost(&revocations, || {
        [
            scene.device(20, &[&scene.revocations, together]),
            scene.device(21, &[&scene.revocations, &enrollments]),
        ]
    });
    assert!(round_trips <= 2.75, "{round_trips}");
}

/// Both got all earlier revocations together with their keys, as in a first meeting, and so call every region a flood.
#[test]
#[should_panic(expected = "it waits for a later flight")] // Known issue: bug 12201.
fn so_do_older_revocations_between_two_new_devices() {
    let scene = Scene::new(19);
    let (net, (news, later)) = (&scene.net, scene.revocations.split_at(3));
    let teams = net.teams.iter().cycle().take(150);
    let past = teams.flat_map(|team| <[Fact; 2]>::from(lose(net, &team[0]))).collect_vec();
    let (round_trips, _) =
        scene.cost(news, || [scene.device(20, &[&past, news, later]), scene.device(21, &[&past, later])]);
    assert!(round_trips <= 2.0, "it waits for a later flight: {round_trips}");
}

/// A filter is made for 32 keys, but takes all that were revoked in the same second as the earliest of those.
#[test]
fn an_overfull_filter_that_claims_a_lacking_key_hides_no_revocation() {
    let scene = Scene::new(0);
    let net = &scene.net;
    let keys =
        net.teams[8..].iter().cycle().take(400).map(|team| (&team[0], net.enroll(&team[0], Role::Device)));
    let keys = keys.collect_vec();
    let known = keys.iter().map(|(_, key)| key.enrollment()).chain(net.filler(200)).collect_vec();
    let revocations = keys.iter().map(|(admin, key)| admin.revoke_on(u32::MAX - 1, key, &[])).collect_vec();
    let (shared, news) = revocations.split_at(200);
    both_ways(|order| {
        let taker = scene.device(21, &[&known, shared, &scene.floods[1]]);
        let tally = announcement_of(&scene, &taker).0.tally.unwrap();
        let is_claimed = |it: &&Fact| tally.filter.may_have(&it.revoked_key().unwrap());
        let claimed = news.iter().filter(is_claimed).take(5).cloned().collect_vec();
        assert!(tally.count > 32 && !claimed.is_empty(), "{tally:?}");
        let carrier = scene.device(20, &[&known, &claimed, shared, &scene.floods[0]]);
        let [dialer, listener] = order([&carrier, &taker]);
        assert_eq!(meet(dialer, listener).map(|report| report.outcome), [Outcome::Complete; 2]);
        assert_eq!(count_held(&taker, &claimed), claimed.len());
    });
}

/// What the `device` would announce now.
fn announcement_of(scene: &Scene, device: &Device) -> (Announcement, usize) {
    let (opening, mut heard) = (device.meet(Side::Listener).unwrap().transmit().unwrap(), Vec::new());
    channel(&scene.net.teams[3][3], [1; 32], Side::Dialer, [2; 32]).read(&opening, &mut heard).unwrap();
    let Some(Message::Announcement(announcement)) = heard.pop() else { panic!("it announces nothing") };
    (announcement, opening.len())
}

#[test]
fn the_sketch_is_short_only_beside_a_flood_and_its_size_never_changes() {
    let scene = Scene::new(40);
    let (_, usual_bytes) = announcement_of(&scene, &scene.device(20, &[]));
    for junk in [&[], &scene.floods[0][..]] {
        let (announcement, bytes) = announcement_of(&scene, &scene.device(20, &[&scene.revocations, junk]));
        assert_eq!((bytes, announcement.cells.len()), (usual_bytes, 44 * Sketch::CELL_BYTES));
        assert_eq!(announcement.revocations().len() > announcement.latest.len(), !junk.is_empty());
    }
}

#[test]
fn a_device_that_has_not_seen_the_flood_gets_what_did_not_come_last_in_the_first_reply() {
    let scene = Scene::new(40);
    // The second is what a device counts fewer by, which must not wait for the others.
    for (news, within) in [(25..28, 2.0), (28..40, 1.75)] {
        let (later, news) = (40 - news.end, &scene.revocations[news]);
        let (round_trips, _) = cost_of(&scene, &scene.revocations, news, later, &[]);
        assert!(round_trips <= within, "{} behind {later} took {round_trips}", news.len());
    }
}

#[test]
fn a_partial_device_is_pushed_only_as_many_as_it_counts_fewer() {
    let scene = Scene::new(44);
    let carrier = scene.device(20, &[&scene.revocations, &scene.floods[0]]);
    let (mut calm, _) = announcement_of(&scene, &scene.device(21, &[&scene.revocations[..32]]));
    // A sketch that can be solved would show what it lacks.
    calm.cells = vec![1; calm.cells.len()].into();
    let pushed_bytes = |features| {
        let offer = Offer { features: Offer::default().features | features, ..Offer::default() };
        let mut peer = channel(&scene.net.teams[3][3], [1; 32], Side::Listener, [2; 32]).offering(offer);
        let (mut session, mut heard) = (carrier.meet(Side::Dialer).unwrap(), Vec::new());
        peer.read(&session.transmit().unwrap(), &mut heard).unwrap();
        session.receive(&peer.write([Message::Announcement(calm.clone())].into_iter()).unwrap());
        peer.read(&session.transmit().unwrap(), &mut heard).unwrap();
        heard.iter().map(|it| if let Message::Latest(packed) = it { packed.len() } else { 0 }).sum::<usize>()
    };
    // Ten of the twelve that it lacks are announced, and a whole device gets the most that is pushed.
    assert_eq!([Offer::PARTIAL, 0].map(|features| pushed_bytes(features) / 70), [2, 32]);
}

#[test]
#[ignore = "prints the figures of journal/decisions/solving-the-short-sketch.md"]
fn table() {
    let scene = Scene::new(300);
    let (all, plain) = (&[&scene.crowd[..], &scene.revocations].concat(), &scene.revocations);
    let latest = |count: usize, later: usize| {
        (format!("{count} behind {later}"), &plain[300 - count - later..300 - later], later)
    };
    let cases = [
        (0, 0),
        (1, 0),
        (4, 0),
        (5, 0),
        (10, 0),
        (12, 0),
        (3, 5),
        (3, 12),
        (12, 12),
        (25, 0),
        (25, 6),
        (200, 0),
        (200, 6),
    ];
    let others = [(1, 12), (3, 12), (12, 0), (12, 12)].into_iter().flat_map(|(count, later)| {
        [
            (format!("{count} old behind {later}"), &plain[20..20 + count], later),
            (format!("{count} in a crowd behind {later}"), &scene.crowd[50..50 + count], later),
        ]
    });
    for (name, news, later) in cases.map(|(count, later)| latest(count, later)).into_iter().chain(others) {
        let cost = |all, junk| cost_of(&scene, all, news, later, junk);
        let [equal, other] = scene.floods.each_ref().map(|junk| cost(all, junk));
        // The crowd alone would be a flood.
        let calm = news.iter().all(|it| plain.contains(it)).then(|| cost(plain, &[]).0);
        eprintln!("{name:24} equal junk {equal:.2?}, other junk {:.2}, none {calm:.2?}", other.0);
    }
}
