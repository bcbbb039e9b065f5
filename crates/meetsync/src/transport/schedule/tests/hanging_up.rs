//! Cases that the random histories do not reach.

use super::*;
use crate::meeting::Fault;

fn with_decision_of(signer: Key) -> Holdings {
    let mut held = holdings(1, &[]);
    held.decisions.membership = Some((1, [signer].into_iter().collect()));
    held
}

fn dropped() -> Report {
    Report { peer: Some(KEY), fault: Some(Fault::Link), ..Report::default() }
}

#[test]
fn a_rumor_that_has_died_out_still_reaches_a_peer_in_a_long_meeting() {
    let (mut schedule, clock) = empty();
    ["heard", "heard too", "long"].into_iter().for_each(|address| schedule.listed(address.into()));
    for _ in 0..2 {
        for address in start_all(&mut schedule) {
            match address.as_str() {
                "long" => schedule.admitted("long"),
                _ => end(&mut schedule, &address, Attempt::NothingNew, KEY),
            }
        }
        schedule.update(with_decision_of(KEY));
        clock.pass(3 * SECOND);
    }
    let first =
        std::iter::repeat_with(|| schedule.next_task()).find(|next| !matches!(next, Next::Dial { .. }));
    assert_eq!(first, Some(Next::HangUp { address: "long".into() }));
}

#[test]
fn the_longest_wait_counts_from_a_meetings_start_as_its_agreement_does() {
    let (mut schedule, clock) = with_one_peer();
    schedule.set_metered(["peer".into()], Meter::new(0, 0, Duration::ZERO));
    start(&mut schedule).unwrap();
    clock.pass(100 * SECOND);
    end(&mut schedule, "peer", Attempt::News, KEY);
    assert_eq!(wait(&mut schedule), Some(DAY / 4 - 100 * SECOND));
}

#[test]
fn a_try_by_radio_replaces_a_callers_long_meeting_only_if_it_brings_news() {
    let (mut schedule, clock) = empty();
    let [young, old] = [1000, 60_000].map(|millis| Report { millis, ..Report::default() });
    schedule.heard("caller", None);
    start(&mut schedule).unwrap();
    assert!(!schedule.replaces("caller", &old));
    schedule.ended("caller", Some(&dropped()));

    schedule.update(with_decision_of(OWN_KEY));
    clock.pass(SHORTEST_PAUSE);
    schedule.heard("caller", None);
    start(&mut schedule).unwrap();
    assert!(schedule.replaces("caller", &old) && !schedule.replaces("caller", &young));
}
