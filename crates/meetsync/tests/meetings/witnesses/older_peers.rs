//! Release 0.1.0 takes a witness's word for every span that it vouches for, whatever scopes that witness keeps.

use meetsync::Side;
use meetsync::meeting::wire::{Message, Offer};
use meetsync_testkit::Network;
use meetsync_testkit::link::channel;

use crate::same_facts::partial_devices::caught_up;

#[test]
fn a_partial_device_vouches_to_it_for_nothing() {
    for (own_side, peers_side) in [(Side::Listener, Side::Dialer), (Side::Dialer, Side::Listener)] {
        let net = Network::new();
        let phone = caught_up(&net, &net.teams[0][1], &["r0"], &net.device(&net.root, &[]));
        let offer = Offer { versions: 3..=3, features: Offer::FULL_MEETINGS };
        let mut old = channel(&net.root, [7; 32], peers_side, [8; 32]).offering(offer);
        let (mut session, mut heard) = (phone.meet(own_side).unwrap(), Vec::new());
        for _ in 0..20 {
            session.receive(&old.write([].into_iter()).unwrap());
            while let Some(bytes) = session.transmit() {
                old.read(&bytes, &mut heard).unwrap();
            }
        }
        heard.retain(|message| !matches!(message, Message::Announcement(_) | Message::Latest(_)));
        assert!(matches!(heard[..], [Message::Refuse { listening: true, .. }]), "{heard:?}");
    }
}
