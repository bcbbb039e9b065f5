//! What a follower sends, and when it stops, as a leader that is played by hand sees it.

use meetsync::Side;
use meetsync::fact::{Body, Enrollment, Fact, Role};
use meetsync::meeting::wire::{
    Announcement, Ask, Contents, Estimator, GroupError, Items, List, Message, Step, WireSpan,
};
use meetsync::store::Subtree;
use meetsync::store::address::{self, Tier};
use meetsync::store::sums::{Counts, Sketch};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, subtree_of, tell};

pub fn leading(net: &Network, history: &[Fact]) -> Call {
    Call::new(&net.teams[3][3], Side::Listener, &net.device(&net.teams[20][4], history))
}

pub fn want(facts: &[Fact]) -> Message {
    let items = facts.iter().map(|fact| fact.id().short().to_be_bytes()).collect();
    Message::Want { id: 0, step: Step::Rest, items }
}

/// Facts of the size of a subkey's enrollment, on which no answer rests.
pub fn junk(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    (0..count).map(|_| net.sign(by, Body::Unknown { kind: 200, bytes: vec![0; 100] })).collect()
}

pub fn ack(messages: usize) -> Message {
    Message::Ack { messages: messages as u32, failed: List(vec![]), full: List(vec![]) }
}

pub fn is_facts(message: &Message) -> bool {
    matches!(message, Message::Facts(_))
}

/// Acknowledges all that comes, until no more does.
pub fn take_all(call: &mut Call, mut acknowledged: usize) {
    let needs_ack = |message: &Message| is_facts(message) || matches!(message, Message::Probe(_));
    while let new @ 1.. = call.listen().count_heard(needs_ack) - acknowledged {
        call.say([ack(new)]);
        acknowledged += new;
    }
}

#[test]
fn it_finishes_only_once_its_facts_are_acknowledged() {
    let net = Network::new();
    let facts = net.filler(5);
    let mut call = leading(&net, &facts);
    let finished = |call: &Call| call.count_heard(|message| matches!(message, Message::Finished));
    assert_eq!(finished(call.say([want(&facts), Message::Finished]).listen()), 0);
    take_all(&mut call, 0);
    assert_eq!(finished(&call), 1);
}

#[test]
fn it_sends_no_more_of_what_the_peer_has_no_room_for() {
    let net = Network::new();
    let author = &net.teams[4][3];
    let subkeys: Vec<Fact> = (0..600).map(|_| net.enroll(author, Role::Subkey).enrollment()).collect();
    // A few enrollments still go into a full subtree.
    for (full, facts, samples) in [
        (subtree_of(author), &junk(&net, author, 600), 0),
        (subtree_of(author), &subkeys, 8),
        (Subtree::default(), &subkeys, 0),
    ] {
        let mut call = leading(&net, facts);
        let first_window = call.say([want(facts)]).listen().count_heard(is_facts);
        let sent = call.session.report().facts_sent;
        assert!(sent < 500);
        call.say([Message::Ack {
            messages: 1,
            failed: List(vec![(0, GroupError::Declined)]),
            full: List(vec![full]),
        }]);
        take_all(&mut call, 1);
        assert_eq!(call.count_heard(is_facts), first_window + usize::from(samples > 0));
        assert_eq!(call.session.report().facts_sent, sent + samples);
        assert_eq!(call.count_heard(|message| matches!(message, Message::Served(0))), 1);
    }
}

#[test]
fn news_from_elsewhere_stops_when_the_peer_acknowledges_none() {
    let net = Network::new();
    let (admin, device) = (&net.teams[4][0], net.device(&net.teams[20][4], &[]));
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    call.say([want(&[])]).listen();
    for key in (0..100).map(|_| net.enroll(admin, Role::Device)) {
        give(&device, &[key.enrollment(), net.revoke(admin, &key)]);
        call.listen();
    }
    assert_eq!((call.count_heard(is_facts), call.session.is_over()), (64, false));
}

#[test]
fn large_revocations_do_not_swell_the_unasked_push() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &(4..12).map(|team| net.depose(team)).collect::<Vec<_>>());
    let mut call = Call::new(&net.teams[3][3], Side::Dialer, &device);
    let is_modest = |message: &Message| matches!(message, Message::Announcement(said) if (1..=4 * 74).contains(&said.latest.len()));
    assert_eq!(call.count_heard(is_modest), 1);

    // A sketch that cannot be decoded draws the latest.
    let cells = vec![1; 44 * Sketch::CELL_BYTES].into();
    call.say([Message::Announcement(Announcement {
        latest: Default::default(),
        count: 0,
        cells,
        tally: None,
    })])
    .listen();
    let is_modest = |message: &Message| matches!(message, Message::Latest(packed) if packed.len() <= 8 * 72);
    assert_eq!(call.count_heard(is_modest), 1);
}

#[test]
fn the_keys_that_it_probes_are_bounded_for_a_sponsor_a_subtree_and_a_meeting() {
    let net = Network::new();
    let (thieves, mut junk) =
        ([4, 5, 6].map(|team| net.enroll(&net.teams[team][0], Role::Admin)), Vec::new());
    junk.extend(thieves.iter().map(|thief| thief.enrollment()));
    let sponsors: Vec<_> =
        thieves.iter().flat_map(|thief| [(); 10].map(|()| net.enroll(thief, Role::Admin))).collect();
    for sponsor in &sponsors {
        junk.push(sponsor.enrollment());
        junk.extend((0..260).map(|_| net.enroll(sponsor, Role::Subkey).enrollment()));
    }
    let device = net.device(&net.teams[20][4], &junk);
    let probed = |crowded: &[_]| {
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
        take_all(call.say(crowded.iter().map(|key| Message::Crowded(subtree_of(key)))), 0);
        call.heard
            .iter()
            .map(|message| if let Message::Probe(marks) = message { marks.0.len() } else { 0 })
            .sum()
    };
    let counts: [usize; 3] = [probed(&sponsors[..1]), probed(&thieves[..1]), probed(&thieves)];
    // The sponsor that reaches a bound is finished.
    assert_eq!(counts, [256, 10 + 2048, 30 + 4096]);
    let teams: Vec<_> = net.teams[7..].iter().map(|team| team[0].clone()).collect();
    assert_eq!((teams.len(), probed(&teams)), (17, 16 * 5));
}

pub fn bytes_of_facts(call: &Call) -> usize {
    call.heard.iter().filter(|message| is_facts(message)).map(Message::size).sum()
}

#[test]
fn a_window_of_facts_goes_unacknowledged_and_a_new_question_drops_the_rest() {
    let net = Network::new();
    let facts = net.filler(600);
    let mut call = leading(&net, &facts);
    let window = bytes_of_facts(call.say([want(&facts)]).listen());
    assert!((11 << 10..15 << 10).contains(&window), "{window} bytes");

    let (span, estimator) = (WireSpan::of(&Tier::Members.span()), Estimator::default());
    call.say([Message::Ask(Ask { id: 0, span, estimator, most: 0, divide: false })]);
    take_all(&mut call, 0);
    assert_eq!(bytes_of_facts(&call), window);
}

#[test]
fn one_probe_is_in_flight_at_a_time() {
    let net = Network::new();
    let mut call = leading(&net, &[]);
    let probes = |call: &Call| call.count_heard(|message| matches!(message, Message::Probe(_)));
    for team in [4, 5] {
        assert_eq!(probes(call.say([Message::Crowded(subtree_of(&net.teams[team][0]))]).listen()), 1);
    }
    assert_eq!(probes(call.say([ack(1)]).listen()), 2);
}

#[test]
fn every_kind_of_fact_crosses_packed_and_at_the_first_attempt() {
    let net = Network::new();
    let (team, coordinator) = (&net.teams[4], &net.coordinators[1]);
    let labelled = |sponsor, role, allowance_mb| {
        let plain = net.enroll(sponsor, role).enrollment().as_enrollment().unwrap().clone();
        let label = Some("tablet".parse().unwrap());
        net.sign(sponsor, Body::Enrollment(Enrollment { label, allowance_mb, ..plain }))
    };
    let roster = |version, members| net.roster(&team[0], version, members);
    let history = [roster(1, &team[..2]), roster(5, &team[..5])];
    for (fact, most_bytes) in [
        (labelled(&team[0], Role::Device, 5), 200),
        (labelled(&team[3], Role::Subkey, 0), 200),
        (net.revoke(&team[0], &team[4]), 80),
        (net.revoke(coordinator, &team[4]), 80),
        (net.revoke(&team[4], &team[4]), 80),
        (net.revoke(&net.root, &team[4]), 80),
        (net.depose(4), 150),
        (roster(6, &team[..5]), 80),
        (roster(6, &team[1..]), 90),
    ] {
        let (facts, taker) = ([fact], net.device(&net.teams[21][4], &history));
        let mut call = leading(&net, &[&history[..], &facts].concat());
        let probe =
            facts[0].revoked_key().map(|key| Message::Probe(List(vec![*key.0.first_chunk().unwrap()])));
        let bytes = bytes_of_facts(call.say([probe.unwrap_or_else(|| want(&facts))]).listen());
        call.heard.retain(is_facts);
        tell(&net.teams[3][3], &taker, vec![call.heard]);
        assert!(count_held(&taker, &facts) == 1 && bytes <= most_bytes, "{bytes} bytes for {facts:?}");
    }
}

#[test]
fn only_a_huge_fact_goes_in_pieces() {
    let net = Network::new();
    for (bytes, pieces) in [(4000, 0), (30_000, 11)] {
        let facts = [net.sign(&net.teams[4][3], Body::Unknown { kind: 200, bytes: vec![7; bytes] })];
        let mut call = leading(&net, &facts);
        call.say([want(&facts)]).listen();
        assert_eq!(call.count_heard(|message| matches!(message, Message::Piece { .. })), pieces);
    }
}

#[test]
fn a_span_that_has_failed_is_listed_if_it_holds_few_items_of_one_key() {
    let net = Network::new();
    let author = &net.teams[4][3];
    for (count, is_listed) in [(32, true), (33, false)] {
        let device = net.device(&net.teams[20][4], &author.subkeys(count));
        let span = Tier::Rest.slots(&subtree_of(author), Role::Subkey);
        let tally = device.trust().unwrap().view().sum(&span, &Counts::default()).unwrap();
        let (span, estimator) = (WireSpan::of(&span), Estimator::of(&tally, Estimator::FINE));
        let ask = Ask { id: 0, span, estimator, most: 256, divide: true };
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
        match call.say([Message::Ask(ask)]).listen().heard.last().unwrap() {
            Message::Contents(Contents { items: Items::Listed(_), .. }) => assert!(is_listed),
            answer => assert!(!is_listed && matches!(answer, Message::Parts { .. }), "{answer:?}"),
        }
    }
}

#[test]
fn one_teams_revocations_go_ahead_of_the_other_teams_facts() {
    let net = Network::new();
    let admin = &net.teams[4][0];
    let lost: Vec<_> = (0..20).map(|_| net.enroll(admin, Role::Device)).collect();
    let (enrollments, revocations): (Vec<_>, Vec<_>) =
        lost.iter().map(|device| (device.enrollment(), net.revoke(admin, device))).unzip();
    let ordinary = net.filler_in(5..24, 300);
    let mut call = leading(&net, &[&enrollments[..], &revocations, &ordinary].concat());
    let marks = lost.iter().map(|device| address::marker_id(&subtree_of(admin), Role::Device, &device.key()));
    let items = marks.chain(ordinary.iter().map(Fact::id)).map(|id| id.short().to_be_bytes()).collect();
    call.say([Message::Want { id: 0, step: Step::Rest, items }]).listen().heard.retain(is_facts);

    let taker = net.device(&net.teams[21][4], &enrollments);
    tell(&net.teams[3][3], &taker, vec![call.heard]);
    assert!(count_held(&taker, &revocations) == 20 && count_held(&taker, &ordinary) < 100);
}

#[test]
fn once_an_author_is_found_missing_the_later_ones_go_along_unasked_but_no_whole_chain() {
    let net = Network::new();
    let authors = [4, 5].map(|team| net.enroll(&net.teams[team][0], Role::Device));
    let facts = authors.each_ref().map(|author| author.subkeys(1));
    let history = [vec![authors[0].enrollment(), authors[1].enrollment()], facts.concat()].concat();
    let mut call = leading(&net, &history);
    let missing =
        Message::Ack { messages: 1, failed: List(vec![(0, GroupError::Missing)]), full: List(vec![]) };
    call.say([want(&facts[0])]).listen().heard.clear();
    call.say([missing]).listen().say([want(&facts[1])]).listen().heard.retain(is_facts);
    assert!(bytes_of_facts(&call) < 4 * 190, "{} bytes", bytes_of_facts(&call));

    let taker = net.device(&net.teams[21][4], &[]);
    tell(&net.teams[3][3], &taker, vec![call.heard]);
    assert_eq!(count_held(&taker, &history), 4);
}

#[test]
fn a_span_that_seems_equal_gets_no_sketch_and_one_that_differs_gets_more_cells_in_parts() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &net.filler(2000));
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    let mut tally = device.trust().unwrap().view().sum(&Tier::Rest.span(), &Counts::default()).unwrap();
    call.listen();
    let mut cells_for = |message| -> usize {
        call.heard.clear();
        let bytes = |answer: &Message| match answer {
            Message::Contents(Contents { items: Items::Sketched(cells), .. }) | Message::Cells(_, cells) => {
                cells.len()
            }
            answer => panic!("{answer:?}"),
        };
        call.say([message]).listen().heard.iter().map(bytes).sum()
    };
    let ask = |tally: &Counts| {
        let (span, estimator) = (WireSpan::of(&Tier::Rest.span()), Estimator::of(tally, 0));
        Message::Ask(Ask { id: 0, span, estimator, most: 1280, divide: false })
    };
    assert_eq!(cells_for(ask(&tally)), 0);
    tally.count += 300;
    let first = cells_for(ask(&tally));
    let more: Vec<usize> = (0..8).map(|_| cells_for(Message::More(0))).collect();
    assert!((first / 4..first / 2).contains(&more[0]), "{first}, then {more:?}");
    assert_eq!((more.iter().sum(), more[7]), (first, 0));
}

#[test]
fn queued_facts_stay_here_once_their_author_is_revoked() {
    let net = Network::new();
    let admin = &net.teams[4][0];
    let rosters: Vec<Fact> = (1..600).map(|version| net.roster(admin, version, &[])).collect();
    let device = net.device(&net.teams[20][4], &rosters);
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    let first_window = call.say([want(&rosters)]).listen().session.report().facts_sent;
    give(&device, &[net.depose(4)]);
    take_all(&mut call, 0);
    assert_eq!(call.session.report().facts_sent, first_window + 1, "only the revocation follows");
}

#[test]
fn neighbouring_rosters_cross_at_the_first_attempt_whether_or_not_their_members_are_the_same() {
    let net = Network::new();
    let team = &net.teams[4];
    let rosters =
        [(1, 3), (2, 3), (3, 4)].map(|(version, members)| net.roster(&team[0], version, &team[..members]));
    let mut call = leading(&net, &rosters);
    call.say([want(&rosters)]).listen().heard.retain(is_facts);
    let taker = net.device(&net.teams[21][4], &[]);
    tell(&net.teams[3][3], &taker, vec![call.heard]);
    assert_eq!(count_held(&taker, &rosters), 3);
}
