//! Lies whose harm could outlast the liar's own meeting. The simulator tells many more.

use meetsync::Device;
use meetsync::meeting::wire::{Channel, Message, Open, Proposal};
use meetsync::meeting::{LinkKey, Outcome, Side};
use meetsync::store::Lane;

use crate::link::both_ways;
use crate::network::{Member, Network, count_held, give, held};

/// `liar` tells `victim` that every region is a flood, and closes the round.
fn cry_flood(net: &Network, liar: &Member, victim: &Device) {
    let link_key = LinkKey::new(&liar.secret, net.charter.id(), [7; 32]).unwrap();
    let mut channel = Channel::new(&link_key, net.charter.id(), Side::Listener, [8; 32]);
    let mut session = victim.meet(Side::Dialer).unwrap();
    let lanes =
        net.coordinators.iter().map(|coordinator| Lane::from_iter([net.root.key(), coordinator.key()]));
    let floods = lanes.map(|lane| Proposal { path: lane.path(), gauge: Default::default(), insist: true });
    let open = Open { caught_up: true, gauge: Default::default(), floods: floods.collect(), seal: [0; 16] };
    let close = Message::Close {
        floods: open.floods.0.iter().map(|flood| flood.gauge.clone()).collect(),
        last: true,
    };
    for says in
        [vec![Message::UrgentWant([].into_iter().collect()), Message::Open(open)], vec![close], vec![]]
    {
        while let Some(bytes) = session.transmit() {
            channel.read(&bytes, &mut Vec::new()).unwrap();
        }
        session.receive(&channel.write(says.into_iter()).unwrap());
    }
    assert_eq!(session.finish().outcome, Outcome::Honest);
}

#[test]
fn a_false_cry_of_flood_does_not_keep_a_later_backlog_from_crossing_in_order() {
    both_ways(|order| {
        let net = Network::new();
        let history = net.filler(9000);
        let settings = meetsync::Settings { max_flood_facts: 5000, ..crate::network::settings() };
        let victim = net.device_with(&net.teams[20][4], &history, settings);
        let honest = net.device(&net.teams[21][4], &history);
        cry_flood(&net, &net.teams[3][3], &victim);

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
