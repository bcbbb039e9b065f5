//! Beside a flood an announcement carries ten revocations, in place of four and most of its sketch.

use std::cell::Cell;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Announcement, Message, Offer};
use meetsync::store::sums::Sketch;
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::Network;
use meetsync_testkit::link::{both_ways, channel, meet};
use meetsync_testkit::network::{count_held, give};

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

    /// A device that has met nobody since it started, and so sends a whole sketch.
    fn fresh(&self, team: usize, facts: &[&[Fact]]) -> Device {
        self.net.device(&self.net.teams[team][3], &[&self.known[..], &facts.concat()].concat())
    }

    /// A device whose last peer had other revocations, so that it sends a short sketch.
    fn device(&self, team: usize, facts: &[&[Fact]]) -> Device {
        let device = self.fresh(team, &[]);
        meet(&device, &self.fresh(22, &[&self.crowd[..1]]));
        give(&device, &facts.concat());
        device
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

type Make = fn(&Scene, usize, &[&[Fact]]) -> Device;

/// The carrier has the first flood, and got `later` of the `all` behind the `news`.
fn cost_of(
    scene: &Scene,
    make: [Make; 2],
    all: &[Fact],
    news: &[Fact],
    later: usize,
    takers_junk: &[Fact],
) -> (f64, u64) {
    let shared = all.iter().filter(|it| !news.contains(it)).cloned().collect_vec();
    let (early, late) = shared.split_at(shared.len() - later);
    scene.cost(news, || {
        [
            make[0](scene, 20, &[early, &scene.floods[0], news, late]),
            make[1](scene, 21, &[early, late, takers_junk]),
        ]
    })
}

const WHOLE: Make = Scene::fresh;
const SHORT: Make = Scene::device;

#[test]
fn any_of_the_ten_latest_cross_in_the_first_flight_and_a_single_one_no_later_than_before() {
    let scene = Scene::new(40);
    for (news, within) in [(39..40, 0.75), (30..40, 0.85), (32..35, 0.85)] {
        let (later, news) = (40 - news.end, &scene.revocations[news]);
        for junk in [&scene.floods[1][..], &[]] {
            let (round_trips, _) = cost_of(&scene, [SHORT; 2], &scene.revocations, news, later, junk);
            assert!(round_trips <= within, "{} behind {later} took {round_trips}", news.len());
        }
    }
}

#[test]
fn between_devices_with_the_same_junk_a_burst_takes_no_longer_than_with_whole_sketches() {
    let scene = Scene::new(240);
    for (count, later) in [(0, 0), (25, 6), (200, 6)] {
        let news = &scene.revocations[240 - count - later..240 - later];
        let [whole, short] = [WHOLE, SHORT]
            .map(|make| cost_of(&scene, [make; 2], &scene.revocations, news, later, &scene.floods[0]));
        assert!(short.0 <= whole.0 && short.1 <= whole.1 + whole.1 / 50, "{count}: {short:?}, {whole:?}");
    }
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

/// A meeting in which the peer announces revocations as release 0.2.0 does, with no tally.
fn meet_earlier_release(scene: &Scene, device: &Device) {
    let cells = vec![1; 44 * Sketch::CELL_BYTES].into();
    let said = Announcement { latest: Default::default(), count: 1, cells, tally: None };
    let mut peer = channel(&scene.net.teams[3][3], [1; 32], Side::Listener, [2; 32]);
    let mut session = device.meet(Side::Dialer).unwrap();
    peer.read(&session.transmit().unwrap(), &mut Vec::new()).unwrap();
    session.receive(&peer.write([Message::Announcement(said)].into_iter()).unwrap());
    while session.transmit().is_some() {}
}

#[test]
fn the_sketch_is_short_only_after_a_peer_of_this_release_that_had_other_revocations_and_its_size_never_changes()
 {
    let scene = Scene::new(40);
    let facts = [&scene.revocations[..], &scene.floods[0]];
    let device = scene.fresh(20, &facts);
    let (_, usual_bytes) = announcement_of(&scene, &scene.fresh(20, &[]));
    let is_short = || {
        let (announcement, bytes) = announcement_of(&scene, &device);
        assert_eq!((bytes, announcement.cells.len()), (usual_bytes, 44 * Sketch::CELL_BYTES));
        announcement.revocations().len() > announcement.latest.len()
    };
    assert!(!is_short());
    let peer = scene.fresh(21, &[]);
    meet(&device, &peer);
    assert!(is_short());
    meet(&device, &peer);
    assert!(!is_short(), "the two were equal");
    meet(&scene.fresh(22, &[]), &device);
    assert!(is_short());
    meet_earlier_release(&scene, &device);
    assert!(!is_short());
}

#[test]
fn a_device_that_has_not_seen_the_flood_gets_what_did_not_come_last_in_the_first_reply() {
    let scene = Scene::new(40);
    // The second is what a device counts fewer by, which must not wait for the others.
    for (news, within) in [(25..28, 2.0), (28..40, 1.75)] {
        let (later, news) = (40 - news.end, &scene.revocations[news]);
        let (round_trips, _) = cost_of(&scene, [WHOLE; 2], &scene.revocations, news, later, &[]);
        assert!(round_trips <= within, "{} behind {later} took {round_trips}", news.len());
    }
}

#[test]
fn a_partial_device_is_pushed_only_as_many_as_it_counts_fewer() {
    let scene = Scene::new(40);
    let carrier = scene.fresh(20, &[&scene.revocations, &scene.floods[0]]);
    let (calm, _) = announcement_of(&scene, &scene.fresh(21, &[&scene.revocations[..34]]));
    let pushed_bytes = |features| {
        let offer = Offer { features: Offer::default().features | features, ..Offer::default() };
        let mut peer = channel(&scene.net.teams[3][3], [1; 32], Side::Listener, [2; 32]).offering(offer);
        let (mut session, mut heard) = (carrier.meet(Side::Dialer).unwrap(), Vec::new());
        peer.read(&session.transmit().unwrap(), &mut heard).unwrap();
        session.receive(&peer.write([Message::Announcement(calm.clone())].into_iter()).unwrap());
        peer.read(&session.transmit().unwrap(), &mut heard).unwrap();
        heard.iter().map(|it| if let Message::Latest(packed) = it { packed.len() } else { 0 }).sum::<usize>()
    };
    // Four of the six that it lacks are announced, and a whole device gets the most that is pushed.
    assert_eq!([Offer::PARTIAL, 0].map(|features| pushed_bytes(features) / 70), [2, 32]);
}

#[test]
#[ignore = "prints the figures of journal/decisions/the-second-flight.md"]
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
        let cost = |make, all, junk| cost_of(&scene, make, all, news, later, junk);
        let equal =
            [[WHOLE, WHOLE], [SHORT, WHOLE], [SHORT, SHORT]].map(|it| cost(it, all, &scene.floods[0]));
        let other = [WHOLE, SHORT].map(|it| cost([it; 2], all, &scene.floods[1]).0);
        // The crowd alone would be a flood.
        let calm = news
            .iter()
            .all(|it| plain.contains(it))
            .then(|| [WHOLE, SHORT].map(|it| cost([it; 2], plain, &[]).0));
        eprintln!("{name:24} equal junk {equal:.2?}, other junk {other:.2?}, none {calm:.2?}");
    }
}
