//! A witness lists a head, and its signer is revoked before that head has crossed. No answer waits for it.

use meetsync::Outcome;
use meetsync_testkit::link::{both_ways, meet_through};
use meetsync_testkit::network::{give, is_revoked};

use super::Scene;

/// The revocation reaches one of the two from elsewhere, just before each flight in turn.
fn assert_it_answers(signers: usize, is_phone_first: bool) {
    both_ways(|order| {
        for moment in 0.. {
            let scene = Scene::new();
            let Scene { net, depot, phone, .. } = &scene;
            let deputies = Vec::from_iter((0..signers).map(|_| net.admin(&scene.team()[0], "r1/t1")));
            for (version, deputy) in (2..).zip(&deputies) {
                give(phone, &[deputy.enrollment()]);
                give(depot, &[deputy.enrollment(), net.roster(deputy, version, scene.team())]);
            }
            let revocations = Vec::from_iter(deputies.iter().map(|it| net.revoke(&scene.team()[0], it)));
            scene.end_agreements();
            let ([dialer, listener], mut flights) = (order([phone, depot]), 0..);
            let reports = meet_through(dialer, listener, |to, bytes| {
                if flights.next() == Some(moment) {
                    give(if is_phone_first { phone } else { depot }, &revocations);
                }
                to.receive(bytes);
            });
            if flights.start <= moment {
                break;
            }
            for report in reports {
                assert_eq!(
                    (report.outcome, report.unsettled.len()),
                    (Outcome::Partial, 0),
                    "flight {moment}"
                );
            }
            // The last flight may leave before the depot has noticed the revocations.
            let has_heard = deputies.iter().all(|deputy| is_revoked(phone, deputy));
            let version = if has_heard { 1 } else { 1 + signers as u64 };
            assert_eq!(scene.version(phone), Some(version), "flight {moment}");
        }
    });
}

#[test]
fn a_head_whose_signer_falls_during_the_meeting_stops_no_answer() {
    for signers in [1, 2] {
        assert_it_answers(signers, true);
        assert_it_answers(signers, false);
    }
}
