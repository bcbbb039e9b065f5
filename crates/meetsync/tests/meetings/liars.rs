//! Lies whose harm could outlast the liar's own meeting. The simulator tells many more.

use meetsync::meeting::wire::{Message, Opened};
use meetsync::meeting::{Outcome, Side};

use crate::floods::rosters;
use crate::link::both_ways;
use crate::network::{Network, count_held, give, held};
use crate::thieves::{channel_of, cry_flood};

#[test]
fn a_false_cry_of_flood_does_not_keep_a_later_backlog_from_crossing_in_order() {
    both_ways(|order| {
        let net = Network::new();
        let history = net.filler(9000);
        let settings = meetsync::Settings { max_flood_facts: 5000, ..crate::network::settings() };
        let victim = net.device_with(&net.teams[20][4], &history, settings);
        let honest = net.device(&net.teams[21][4], &history);
        cry_flood(&net, &net.teams[3][3], &victim, &net.coordinators, 0);

        let backlog = net.filler(3000);
        give(&honest, &backlog);
        let [dialer, listener] = order([&victim, &honest]);
        net.meet(dialer, listener, 1.5).assert_both(Outcome::Cut);
        assert!(count_held(&victim, &backlog) > 300);
        net.meet(dialer, listener, 60.0).assert_both(Outcome::Complete);
        assert_eq!(held(&victim), held(&honest));
        assert_eq!((victim.status().unwrap().floods, honest.status().unwrap().floods), (vec![], vec![]));
    });
}

/// The lane that the liar named was then plausible, and all that was honest in it waited with the flood.
#[test]
fn a_false_cry_of_flood_is_not_borne_out_by_a_real_one_in_a_narrower_lane() {
    both_ways(|order| {
        let net = Network::new();
        let (victim, holder) = net.pair(&[]);
        cry_flood(&net, &net.teams[3][3], &victim, &net.coordinators[..1], 0);
        let flooder = &net.teams[0][0];
        give(&holder, &rosters(&net, flooder, 6000));
        let honest = [net.roster(&net.coordinators[0], 1, &[])];
        give(&holder, &honest);
        let [dialer, listener] = order([&victim, &holder]);
        net.meet(dialer, listener, 1.5).assert_both(Outcome::Honest);
        assert_eq!(count_held(&victim, &honest), 1);
        let warnings = victim.status().unwrap().floods;
        assert_eq!(warnings.iter().map(|flood| flood.key).collect::<Vec<_>>(), [flooder.key()]);
        assert!(victim.roster(&net.coordinators[0].scope).is_ok());
    });
}

/// An empty piece once counted as one of those promised, and the next took the count below zero.
#[test]
fn an_empty_piece_of_a_sketch_ends_the_meeting() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    let mut liar = channel_of(&net, &net.teams[3][3], Side::Dialer);
    let mut session = victim.meet(Side::Listener).unwrap();
    let mut say = |messages: Vec<Message>| {
        let mut answers = Vec::new();
        session.receive(&liar.write(messages.into_iter()).unwrap());
        while let Some(bytes) = session.transmit() {
            liar.read(&bytes, &mut answers).unwrap();
        }
        answers
    };
    let Some(Message::Open(open)) = say(vec![]).into_iter().find(|said| matches!(said, Message::Open(_)))
    else {
        panic!("the listener opened no round");
    };
    let mut gauge = open.gauge;
    gauge.count += 20;
    let opened = Opened {
        caught_up: true,
        floods: [].into_iter().collect(),
        sections: std::array::from_fn(|_| gauge.clone()),
        gauge,
        imprint: [0; 16],
        cells: vec![1; 11].into(),
        pieces: 1,
    };
    let pieces = [vec![], vec![1; 11]].map(|cells| Message::Cells(cells.into()));
    say([Message::Opened(opened)].into_iter().chain(pieces).collect());
    assert!(session.finish().reason.unwrap().contains("no cells where some are due"));
}
