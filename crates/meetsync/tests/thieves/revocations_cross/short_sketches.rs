//! The ten revocations beside a short sketch are kept whatever happens next, and a thief gains nothing by fooling its cells.

use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Announcement, Message};
use meetsync::store::address::{Tier, marker_id};
use meetsync::store::sums::{Sketch, Sum};
use meetsync::{Device, Outcome, Session, Side};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{give, held, is_revoked, maintain};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::bulk::{device, dock, says_yes};
use crate::by_hand::channel_of;
use crate::tablet::Tablet;

fn stolen(net: &Network) -> impl DoubleEndedIterator<Item = &Member> {
    net.teams[6..16].iter().map(|team| &team[3])
}

fn revocations(net: &Network) -> Vec<Fact> {
    net.teams[6..16].iter().map(|team| net.revoke(&team[0], &team[3])).collect()
}

fn junk(net: &Network, puppets: &[Member]) -> Vec<Fact> {
    puppets.iter().flat_map(|key| [key.enrollment(), net.revoke(&net.teams[0][0], key)]).collect()
}

fn puppets(net: &Network, count: usize) -> Vec<Member> {
    (0..count).map(|_| net.enroll(&net.teams[0][0], Role::Device)).collect()
}

/// A device with a flood and then the `facts`, whose last peer had neither.
fn with_short_sketch(net: &Network, member: &Member, flood: &[Fact], facts: &[Fact]) -> Device {
    let flooded = device(net, member, &[flood, facts].concat());
    meet(&flooded, &device(net, &net.teams[19][4], &[]));
    flooded
}

fn carrier(net: &Network, revocations: &[Fact]) -> Device {
    with_short_sketch(net, &net.teams[20][4], &junk(net, &puppets(net, 20)), revocations)
}

/// A carrier's opening reaches the `tablet` packet by packet, without its last `lost_bytes`, and the link is cut.
fn hear_opening(net: &Network, tablet: &Device, side: Side, lost_bytes: usize) {
    begin_to_hear(net, tablet, side, lost_bytes).finish();
}

fn begin_to_hear(net: &Network, tablet: &Device, side: Side, lost_bytes: usize) -> Session {
    let carriers_side = if side == Side::Dialer { Side::Listener } else { Side::Dialer };
    let opening = carrier(net, &revocations(net)).meet(carriers_side).unwrap().transmit().unwrap();
    let mut session = tablet.meet(side).unwrap();
    for packet in opening[..opening.len() - lost_bytes].chunks(3) {
        session.receive(packet);
        while session.transmit().is_some() {}
    }
    session
}

const SIDES: [Side; 2] = [Side::Dialer, Side::Listener];

#[test]
fn the_ten_cost_the_syncs_of_one_commit() {
    let syncs = |work: &dyn Fn(&Network, &Device)| {
        let scene = Tablet::new();
        let tablet = scene.set_up(&[]);
        scene.disks().into_iter().for_each(FaultyDisk::reset_usage);
        work(&scene.net, &tablet);
        assert!(stolen(&scene.net).all(|key| is_revoked(&tablet, key)));
        scene.disks().map(|disk| disk.usage().syncs)
    };
    let of_one_commit = syncs(&|net, tablet| _ = tablet.add_facts(&revocations(net)).unwrap());
    for side in SIDES {
        assert_eq!(syncs(&|net, tablet| hear_opening(net, tablet, side, 0)), of_one_commit);
    }
}

#[test]
fn a_link_that_is_cut_before_the_tag_keeps_the_first_four() {
    for side in SIDES {
        let scene = Tablet::new();
        let tablet = scene.set_up(&[]);
        hear_opening(&scene.net, &tablet, side, 500);
        assert_eq!(stolen(&scene.net).filter(|key| is_revoked(&tablet, key)).count(), 4);
    }
}

#[test]
fn so_does_one_that_goes_silent_there_or_garbles_the_rest() {
    for (side, is_silent) in SIDES.into_iter().cartesian_product([true, false]) {
        let scene = Tablet::new();
        let tablet = scene.set_up(&[]);
        let mut session = begin_to_hear(&scene.net, &tablet, side, 500);
        if is_silent {
            scene.net.clock.advance(Duration::from_secs(600));
        } else {
            session.receive(&[0; 500]);
        }
        while session.transmit().is_some() {}
        assert!(session.is_over());
        session.finish();
        assert_eq!(
            stolen(&scene.net).filter(|key| is_revoked(&tablet, key)).count(),
            4,
            "{side:?} {is_silent}"
        );
    }
}

/// Release 0.2.0 announces no tally, and reads only the first four.
#[test]
fn a_peer_that_cannot_read_the_further_six_is_pushed_them() {
    for side in SIDES {
        let net = Network::new();
        let revocations = revocations(&net);
        let carrier = carrier(&net, &revocations);
        let mut peer = channel_of(&net.teams[3][3], side);
        let mut session =
            carrier.meet(if side == Side::Dialer { Side::Listener } else { Side::Dialer }).unwrap();
        let cells = vec![1; 44 * Sketch::CELL_BYTES].into();
        let said = Announcement { latest: Default::default(), count: 1, cells, tally: None };
        let (mut said, mut heard) = (Some(Message::Announcement(said)), Vec::new());
        for _ in 0..3 {
            session.receive(&peer.write(said.take().into_iter()).unwrap());
            while let Some(bytes) = session.transmit() {
                peer.read(&bytes, &mut heard).unwrap();
            }
        }
        let readable = heard.iter().filter_map(|message| match message {
            Message::Announcement(said) => Some(&said.latest[..]),
            Message::Latest(packed) => Some(&packed[..]),
            _ => None,
        });
        let readable = readable.collect_vec().concat();
        let is_sent = |it: &&Fact| readable.windows(32).contains(&&it.bytes()[it.bytes().len() - 32..]);
        assert_eq!(revocations.iter().filter(is_sent).count(), 10, "{side:?}");
    }
}

#[test]
fn the_first_flight_alone_puts_all_ten_in_force_on_a_full_disk_also_after_a_restart() {
    for side in SIDES {
        let scene = Tablet::new();
        let tablet = scene.set_up(&[]);
        scene.store.fill_up();
        scene.copy.leave_free(0);
        hear_opening(&scene.net, &tablet, side, 0);
        assert!(stolen(&scene.net).all(|key| is_revoked(&tablet, key)));
        drop(tablet);
        let tablet = scene.start();
        assert!(stolen(&scene.net).all(|key| is_revoked(&tablet, key)));
    }
}

#[test]
fn a_device_that_cannot_read_its_store_keeps_all_ten_for_after_its_repair() {
    for side in SIDES {
        let scene = Tablet::new();
        let (net, tablet) = (&scene.net, scene.damaged("index-"));
        hear_opening(net, &tablet, side, 0);
        drop(tablet);
        let tablet = scene.start();
        maintain(&tablet);
        for witness in [&net.teams[22][4], &net.teams[3][3], &net.teams[21][0]] {
            dock(&device(net, witness, &[]), &tablet);
        }
        assert!(stolen(net).all(|key| is_revoked(&tablet, key)) && says_yes(&tablet, &net.teams[5][3]));
    }
}

const FOOLED_CELLS: usize = 4;

fn cells_of_mark(member: &Member) -> Vec<u8> {
    let mut sketch = Sketch::empty(FOOLED_CELLS);
    let chain = member.subtree();
    sketch.insert(&marker_id(&chain[..chain.len() - 1], Role::Device, &member.key()));
    sketch.to_bytes()
}

/// Those of the `puppets` whose markers add up to the same first cells as the marker of `hidden`, by Gaussian
/// elimination.
fn cancelling(puppets: Vec<Member>, hidden: &Member) -> Vec<Member> {
    const CELL_BITS: usize = 8 * FOOLED_CELLS * Sketch::CELL_BYTES;
    // Behind the bits of the cells, a row says which markers it is the sum of.
    let (mut basis, mut row) = (Vec::<(usize, Vec<bool>)>::new(), Vec::new());
    for (number, member) in puppets.iter().chain([hidden]).enumerate() {
        let cells =
            cells_of_mark(member).into_iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        row = cells.chain((0..puppets.len()).map(|other| other == number)).collect_vec();
        for (pivot, other) in &basis {
            if row[*pivot] {
                row.iter_mut().zip(other).for_each(|(bit, other)| *bit ^= other);
            }
        }
        basis.extend(row[..CELL_BITS].iter().position(|bit| *bit).map(|pivot| (pivot, row.clone())));
    }
    puppets
        .into_iter()
        .zip(&row[CELL_BITS..])
        .filter_map(|(puppet, is_used)| is_used.then_some(puppet))
        .collect()
}

#[test]
fn junk_that_makes_two_short_sketches_equal_hides_no_revocation() {
    let net = Network::new();
    let hidden = &net.teams[3][3];
    let cancelling = cancelling(puppets(&net, 400), hidden);
    let (ones, others) = cancelling.split_at(cancelling.len() / 2);
    let later = net.teams[6..19].iter().map(|team| net.enroll(&team[0], Role::Device)).collect_vec();
    let known = later.iter().map(Member::enrollment).chain(net.filler(40)).collect_vec();
    let later = later.iter().zip(&net.teams[6..]).map(|(key, team)| net.revoke(&team[0], key)).collect_vec();
    let news = [net.revoke(&net.teams[3][0], hidden)];
    both_ways(|order| {
        let pair = [(20, ones, &news[..]), (21, others, &[])].map(|(team, puppets, news)| {
            let phone = with_short_sketch(&net, &net.teams[team][4], &junk(&net, puppets), &known);
            give(&phone, &[news, &later].concat());
            phone
        });
        let cells = |phone: &Device| {
            phone
                .trust()
                .unwrap()
                .view()
                .sum(&Tier::RevokedMembers.span(), &Sketch::empty(FOOLED_CELLS))
                .unwrap()
        };
        assert_eq!(cells(&pair[0]), cells(&pair[1]));
        let [dialer, listener] = order(pair.each_ref());
        assert!(meet(dialer, listener).iter().all(|report| report.outcome == Outcome::Complete));
        assert!(is_revoked(&pair[1], hidden) && held(&pair[0]) == held(&pair[1]));
    });
}
