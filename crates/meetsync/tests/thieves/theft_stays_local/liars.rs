//! Lies whose harm could outlast the liar's own meeting. The simulator tells many more.

use meetsync::meeting::wire::{Contents, Items, Message};
use meetsync::store::sums::Sketch;
use meetsync::{Outcome, Side};
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, held};

use super::claims::accuse;
use crate::by_hand::{Call, assert_ended_because};

#[test]
fn a_false_accusation_does_not_keep_a_later_backlog_from_crossing() {
    both_ways(|order| {
        let net = Network::new();
        let (victim, honest) = net.pair(&net.filler(9000));
        accuse(&net.teams[3][3], &victim, &net.coordinators);

        let backlog = net.filler(3000);
        give(&honest, &backlog);
        let [dialer, listener] = order([&victim, &honest]);
        for report in net.meet(dialer, listener, 1.5).reports {
            // The accused are named only for what is really left in their subtrees.
            let (held, coordinators) = (held(&victim), net.coordinators.iter().map(|member| member.key()));
            let is_behind = |region: usize| {
                let members = net.teams.iter().skip(region).step_by(net.coordinators.len()).flatten();
                let members: Vec<_> = members.map(|member| member.key()).collect();
                backlog.iter().any(|fact| members.contains(&fact.author()) && !held.contains(&fact.id()))
            };
            let behind: Vec<_> =
                coordinators.enumerate().filter(|(n, _)| is_behind(*n)).map(|(_, key)| key).collect();
            let is_exact = behind.len() == report.unsettled.len()
                && behind.iter().all(|key| report.unsettled.contains(key));
            assert!(
                report.outcome == Outcome::Cut || (report.outcome == Outcome::Partial && is_exact),
                "{report:?}"
            );
        }
        assert!(count_held(&victim, &backlog) > 300);
        net.meet(dialer, listener, 60.0).assert_both(Outcome::Complete);
        assert_eq!(held(&victim), held(&honest));
        assert!([victim, honest].iter().all(|device| device.status().unwrap().allowances.is_empty()));
    });
}

/// The subtree that the liar named was once taken for plausible, and all that was honest in it waited.
#[test]
fn a_false_accusation_is_not_borne_out_by_a_real_flood_in_a_narrower_subtree() {
    both_ways(|order| {
        let net = Network::new();
        let (victim, holder) = net.pair(&[]);
        accuse(&net.teams[3][3], &victim, &net.coordinators[..1]);
        let flooder = &net.teams[0][0];
        give(&holder, &(0..6000).map(|version| net.roster(flooder, version, &[])).collect::<Vec<_>>());
        let honest = [net.roster(&net.coordinators[0], 1, &[])];
        give(&holder, &honest);
        let [dialer, listener] = order([&victim, &holder]);
        let meeting = net.meet(dialer, listener, 1.5);
        meeting.assert_both(Outcome::Partial);
        assert!(meeting.reports.iter().all(|report| report.unsettled == [flooder.key()]));
        assert_eq!(count_held(&victim, &honest), 1);
        victim.roster(&net.coordinators[0].scope).unwrap();
    });
}

/// An empty piece once counted as one of those promised, and the next took the count below zero.
#[test]
fn a_piece_of_a_sketch_after_the_last_ends_the_meeting() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    let mut call = Call::new(&net.teams[3][3], Side::Dialer, &victim);
    let cell = || vec![1; Sketch::CELL_BYTES].into();
    let items = Items::Sketched(cell());
    call.say([Message::Contents(Contents::new(1, 20, [0; 16], true, items))]);
    assert_eq!(call.listen().count_heard(|message| matches!(message, Message::More(1))), 1);
    call.say([Message::Cells(1, Default::default()), Message::Cells(1, cell())]).listen();
    assert_ended_because(call.session.finish(), "out of turn");
}
