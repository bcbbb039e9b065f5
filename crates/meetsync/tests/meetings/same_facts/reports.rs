//! What a meeting tells the app.

use std::time::Duration;

use meetsync::{Error, Outcome, Staleness};
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::give;

#[test]
fn the_two_reports_of_a_meeting_match() {
    for news in [30, 3000] {
        both_ways(|order| {
            let net = Network::new();
            let (ahead, behind) = net.pair(&[]);
            let news = net.filler(news);
            give(&ahead, &news);
            let [dialer, listener] = order([&ahead, &behind]);
            let held = [listener, dialer].map(|device| device.status().unwrap().facts);
            let meeting = net.meet(dialer, listener, 30.0);
            let [a, b] = &meeting.assert_both(Outcome::Complete).reports;

            assert_eq!([a.peer, b.peer], [Some(listener.key()), Some(dialer.key())]);
            assert_eq!([a.bytes_sent, b.bytes_sent], [b.bytes_received, a.bytes_received]);
            assert_eq!(a.bytes_sent + b.bytes_sent, meeting.bytes);
            assert_eq!([a.facts_sent, b.facts_sent], [b.facts_received, a.facts_received]);
            assert_eq!(a.facts_sent + b.facts_sent, news.len() as u64);
            assert_eq!(u128::from(a.millis), net.clock.now().as_millis());
            // A revocation counts twice, as a fact and as a marker.
            for (report, held) in [a, b].into_iter().zip(held) {
                assert!((held - 1..=held * 5 / 4).contains(&report.peer_facts), "{report:?} of {held}");
            }
        });
    }
}

#[test]
fn an_older_agreement_ends_with_its_period_and_the_refusal_says_what_to_do() {
    let net = Network::new();
    let (device, honest) = net.pair(&[]);
    net.meet(&device, &honest, 3.0);
    net.meet(&device, &net.device(&net.teams[5][2], &[]), 3.0);
    give(&device, &[net.depose(5)]);

    let (day, asked) = (Duration::from_secs(24 * 60 * 60), net.teams[4][3].key());
    net.clock.set(day - Duration::from_nanos(1));
    assert!(device.is_trusted(&asked).unwrap());
    net.clock.set(day);
    assert!(matches!(device.is_trusted(&asked), Err(Error::Stale(Staleness::WitnessUntrusted { .. }))));
    let advice = Staleness::NotAgreed { subtree: Some(asked) }.to_string();
    assert!(advice.contains(&format!("{asked:.8}")) && advice.contains("meet a trusted device"));
}
