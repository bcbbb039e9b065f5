//! Release 0.1.0 takes a witness's word for every span that it vouches for, whatever scopes that witness keeps.

use meetsync::meeting::wire::{Contents, Items, Message, Offer};
use meetsync::store::Subtree;
use meetsync::store::address::{Spans, Tier};
use meetsync::store::sums::{Counts, Digest};
use meetsync::{Device, Side};
use meetsync_testkit::link::channel;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use crate::same_facts::partial_devices::caught_up;

/// What `leader` vouches for to a caller of that release which holds the same.
fn vouched_for(leader: &Device, caller: &Member) -> Spans {
    let mut old =
        channel(caller, [7; 32], Side::Dialer, [8; 32]).offering(Offer { versions: 3..=3, features: 1 });
    let (mut session, view) = (leader.meet(Side::Listener).unwrap(), leader.ledger().store().view().unwrap());
    let (mut vouched, mut answers) = (Spans::default(), Vec::new());
    for _ in 0..20 {
        let mut heard = Vec::new();
        session.receive(&old.write(answers.drain(..)).unwrap());
        while let Some(bytes) = session.transmit() {
            old.read(&bytes, &mut heard).unwrap();
        }
        for message in heard {
            match message {
                Message::Ask(ask) => {
                    let span = ask.span.resolve().unwrap();
                    let count = view.sum(&span, &Counts::default()).unwrap().count;
                    let same = view.sum(&span, &Digest::default()).unwrap().fingerprint(&old.salt());
                    let no_cells = Items::Sketched(Vec::new().into());
                    answers.push(Message::Contents(Contents::new(ask.id, count, same, false, no_cells)));
                }
                Message::Agreed { span, vouches: true } => vouched.insert(span.resolve().unwrap()),
                _ => {}
            }
        }
    }
    vouched
}

#[test]
fn a_partial_device_does_not_vouch_to_it_for_a_subtree_that_is_kept_only_for_its_size() {
    let net = Network::new();
    let phone = caught_up(&net, &net.teams[0][1], &["r0"], &net.device(&net.root, &[]));
    let vouches = || {
        let vouched = vouched_for(&phone, &net.root);
        let team = |team: usize| Tier::Rest.subtree(&Subtree::from_iter(net.teams[team][0].subtree()));
        [Tier::Members.span(), team(0), team(1)].map(|span| vouched.overlaps(&span))
    };
    assert_eq!(vouches(), [true, true, false]);
    give(&phone, &Vec::from_iter((0..25).map(|_| net.admin(&net.root, "r0/t0").enrollment())));
    let [members, _, other_team] = vouches();
    assert!(members && !other_team);
}
