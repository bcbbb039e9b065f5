//! An announced revocation is in force before the rest of its frame has come, and that tells an outsider nothing.

use itertools::Itertools;
use meetsync::{Device, Session, Side};
use meetsync_testkit::Network;
use meetsync_testkit::network::{held, is_revoked};

/// The end of an opening, which holds only a sketch, padding and the tag.
const TAIL_BYTES: usize = 500;
const SIDES: [[Side; 2]; 2] = [[Side::Dialer, Side::Listener], [Side::Listener, Side::Dialer]];

fn opening(device: &Device, side: Side) -> Vec<u8> {
    device.meet(side).unwrap().transmit().unwrap()
}

/// What someone on the link sees in answer to `bytes`.
fn answer(session: &mut Session, bytes: &[u8]) -> (usize, bool, std::time::Duration) {
    session.receive(bytes);
    (std::iter::from_fn(|| session.transmit()).concat().len(), session.is_over(), session.time_left())
}

#[test]
fn announced_revocations_are_in_force_before_the_tag_and_counted_once() {
    let net = Network::new();
    let revocations = (4..9).map(|team| net.revoke(&net.teams[team][0], &net.teams[team][3])).collect_vec();
    for [carriers, takers] in SIDES {
        let opening = opening(&net.device(&net.teams[3][3], &revocations), carriers);
        let (start, tail) = opening.split_at(opening.len() - TAIL_BYTES);
        let taker = net.device(&net.teams[20][4], &[]);
        let mut session = taker.meet(takers).unwrap();
        start.chunks(7).for_each(|packet| _ = answer(&mut session, packet));
        assert!((4..9).all(|team| is_revoked(&taker, &net.teams[team][3])));
        answer(&mut session, tail);
        assert_eq!(session.finish().facts_received, 5);
    }
}

#[test]
fn the_echo_and_the_handshake_do_not_wait_for_the_commit() {
    let net = Network::new();
    for [carriers, takers] in SIDES {
        let opening = opening(&net.device(&net.teams[3][3], &[net.depose(4)]), carriers);
        let taker = net.device(&net.teams[20][4], &[]);
        let mut session = taker.meet(takers).unwrap();
        session.transmit().unwrap();
        session.receive(&opening[..opening.len() - TAIL_BYTES]);
        assert!(session.transmit().is_some() && !is_revoked(&taker, &net.teams[4][0]));
        session.finish();
        assert!(is_revoked(&taker, &net.teams[4][0]), "a cut link keeps what has crossed");
    }
}

#[test]
fn a_changed_byte_shows_only_at_the_tag_and_stores_nothing_false() {
    let net = Network::new();
    let revocation = net.depose(4);
    for [carriers, takers] in SIDES {
        let sound = opening(&net.device(&net.teams[3][3], std::slice::from_ref(&revocation)), carriers);
        let mut taker = net.device(&net.teams[20][4], &[]);
        let (before, mut seen) = (held(&taker), Vec::new());
        // From the nonce to beyond the revocation.
        for place in (sound.len() - 892..).take(100) {
            let (mut changed, mut session) = (sound.clone(), taker.meet(takers).unwrap());
            changed[place] ^= 1 << (place % 8);
            seen.push(changed.chunks(50).map(|packet| answer(&mut session, packet)).collect_vec());
            assert!(session.is_over());
            assert!(held(&taker).difference(&before).all(|new| *new == revocation.id()));
            if is_revoked(&taker, &net.teams[4][0]) {
                taker = net.device(&net.teams[20][4], &[]);
            }
        }
        assert!(seen.iter().all_equal());
    }
}
