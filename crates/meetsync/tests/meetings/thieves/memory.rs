//! Messages that are small on the air and large in memory.

use meetsync::fact::Role;
use meetsync::meeting::wire::Message;
use meetsync::store::Path;

use super::tell;
use crate::network::Network;

#[test]
fn a_stranger_cannot_leave_messages_waiting_for_a_chain_that_never_comes() {
    let net = Network::new();
    let (stranger, victim) = (net.enroll(&net.teams[3][0], Role::Device), net.device(&net.teams[20][4], &[]));
    // 8 KB each, and 200 KB once decoded.
    let aside = vec![Path::default(); 8192].into_iter().collect();
    let message = Message::Urgent { aside, gauge: Default::default(), cells: Default::default() };
    let report = tell(&net, &stranger, &victim, vec![vec![message; 100]]);
    assert!(report.reason.is_some_and(|reason| reason.contains("broke the protocol")));
}

#[test]
fn a_peer_that_is_never_admitted_can_send_no_more_than_the_largest_chain() {
    let net = Network::new();
    let (stranger, victim) = (net.enroll(&net.teams[3][0], Role::Device), net.device(&net.teams[20][4], &[]));
    let report = tell(&net, &stranger, &victim, vec![vec![Message::Cells(vec![0; 300_000].into())]]);
    assert!(report.reason.is_some_and(|reason| reason.contains("broke the protocol")));
}

#[test]
fn a_refused_peer_cannot_pile_up_bundles() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[3][0], net.device(&net.teams[20][4], &[net.depose(3)]));
    let mut pile = vec![Message::Chain(vec![0; 500_000].into()); 8];
    pile.push(Message::Refuse { revocation: Default::default(), listening: false });
    let answers = super::answers_to(&net, thief, &victim, vec![pile]).1;
    assert!(!answers.iter().any(|answer| matches!(answer, Message::Bye)), "the end of the pile was kept");
}

#[test]
fn an_admitted_peer_cannot_leave_megabytes_waiting() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    let aside = vec![Path::default(); 8192].into_iter().collect();
    let large_once_decoded = Message::Urgent { aside, gauge: Default::default(), cells: Default::default() };
    let withheld = Message::Withheld(vec![Path::default(); 8192].into_iter().collect());
    for message in [Message::Cells(vec![0; 100_000].into()), large_once_decoded, withheld] {
        let report = tell(&net, &net.teams[3][3], &victim, vec![vec![], vec![message; 100]]);
        assert!(
            report.reason.as_ref().is_some_and(|why| why.contains("faster than it listens")),
            "{report:?}"
        );
    }
}

#[test]
fn empty_groups_are_malformed() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    let facts = Message::Facts { groups: vec![0; 1_000_000].into(), retry: false };
    let report = tell(&net, &net.teams[3][3], &victim, vec![vec![facts]]);
    assert!(report.reason.is_some_and(|reason| reason.contains("not packed as they should be")));
}
