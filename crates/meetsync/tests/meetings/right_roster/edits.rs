//! An edit signs the list in force again, so that list must be agreed too.

use meetsync::meeting::wire::{Message, WireSpan};
use meetsync::store::Subtree;
use meetsync::store::address::{self, Spans};
use meetsync::{Side, Staleness, WhenStale};
use meetsync_testkit::Network;
use meetsync_testkit::link::channel;

use crate::witnesses::answers::why;

/// The meeting is cut when all is agreed but the versions below the conflict, among which the witness has a removal.
#[test]
fn nothing_is_signed_above_a_conflict_while_the_versions_below_it_are_not_agreed() {
    for is_below_agreed in [false, true] {
        let net = Network::new();
        let (team, admin) = (&net.teams[0], &net.teams[0][0]);
        let held = [(1, 6), (9, 2), (9, 3)].map(|(version, size)| net.roster(admin, version, &team[..size]));
        let device = net.device(&net.coordinators[0], &held);

        let chain = Subtree::from_iter(admin.subtree());
        let mut agreed = Spans::from_iter([address::everything()]);
        if !is_below_agreed {
            let [from_conflict, all] = [9, 0].map(|lowest| address::rosters(&chain, &admin.scope, lowest));
            agreed.remove(from_conflict.end..all.end);
        }
        let mut witness = channel(&net.teams[1][1], [7; 32], Side::Listener, [8; 32]);
        let mut session = device.meet(Side::Dialer).unwrap();
        let words = agreed.iter().map(|span| Message::Agreed { span: WireSpan::of(span), vouches: true });
        for flight in [Vec::new(), words.collect(), Vec::new()] {
            while let Some(bytes) = session.transmit() {
                witness.read(&bytes, &mut Vec::new()).unwrap();
            }
            session.receive(&witness.write(flight.into_iter()).unwrap());
        }
        session.finish();

        let signed = device.sign_roster(admin.scope.clone(), None, vec![admin.key()], WhenStale::Refuse);
        match is_below_agreed {
            true => assert_eq!(signed.unwrap().as_roster().unwrap().version, 10),
            false => assert!(matches!(why(signed), Staleness::NotAgreed { .. })),
        }
    }
}
