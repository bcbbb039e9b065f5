use super::codec::WireSpan;
use super::exchange::Exchange;
use super::fixture::{Fixture, members_secret};
use super::leftovers::unattached::{Rest, UnattachedSwap};
use super::message::Message;
use super::states::Exchanging;
use super::*;
use crate::store::address;

fn meeting(fixture: &Fixture, side: Side) -> Meeting {
    Meeting::new(&fixture.ledger, &fixture.link_key, &members_secret(), side, [3; 32], || fixture.now, None)
}

#[test]
fn a_peer_that_has_asked_for_the_secret_gets_the_time_that_the_announcement_and_the_answer_take_on_its_link()
{
    let mut fixture = Fixture::new();
    let mut meeting = meeting(&fixture, Side::Listener);
    fixture.now = Duration::from_secs(1);
    meeting.heard_prelude(&fixture.host(), 100);
    meeting.answers_secret_request(1000 - opening::frames::SEALED_BYTES);
    assert_eq!(meeting.time_left(&fixture.host()), limits::STRANGER_IDLE_TIMEOUT + Duration::from_secs(10));
}

#[test]
fn a_meeting_is_not_complete_if_the_store_fails_just_after_the_last_agreement() {
    for (fails, outcome) in [(false, Outcome::Complete), (true, Outcome::Cut)] {
        let fixture = Fixture::new();
        let (host, mut meeting) = (fixture.host(), meeting(&fixture, Side::Dialer));
        meeting.state = State::Exchanging(Exchanging::new(
            Exchange::new(&host, fixture.parameters(Side::Dialer), Default::default()).unwrap(),
        ));
        meeting.common.waiting.push_back(Message::Unattached(message::UnattachedMessage::Same));
        meeting.handle_next(&host).unwrap();
        meeting
            .common
            .waiting
            .push_back(Message::Agreed { span: WireSpan::of(&address::everything()), vouches: true });
        meeting.run_step(&host, |meeting| {
            meeting.handle_next(&host)?;
            if fails { Err(StoreError::from(std::io::Error::other("a read failed")).into()) } else { Ok(()) }
        });
        assert_eq!(meeting.common.report.outcome, outcome);
        assert_eq!(meeting.common.report.fault, fails.then_some(Fault::Disk));
    }
}

#[test]
fn a_store_that_is_rewritten_in_the_middle_of_a_step_is_not_called_damaged() {
    let fixture = Fixture::new();
    let mut meeting = meeting(&fixture, Side::Dialer);
    let host = Host { generation: Some(meeting.common.generation + 1), ..fixture.host() };
    meeting.run_step(&host, |_| Ok(host.view().map(drop)?));
    let reason = meeting.common.report.reason.unwrap();
    assert!(reason.contains("rewritten") && !reason.contains("damaged"), "{reason}");
}

/// Whether a new device that leads names its unattached revocations to a sponsor with other ones, long before all has
/// been asked about.
fn begins_a_round_for_its_briefing(knows_further_unattached: bool) -> bool {
    let fixture = Fixture::new();
    let (host, mut said) = (fixture.host(), Vec::new());
    let mut parameters = fixture.parameters(Side::Listener);
    parameters.knows_further_unattached = knows_further_unattached;
    let mut swap = UnattachedSwap::new(&parameters, true);
    swap.revoked_members_reconciled = true;
    swap.review(&host, true, 0).unwrap();
    swap.handle(&host, Rest::Asking, message::UnattachedMessage::Held([1; 16])).unwrap();
    swap.poll(&host, Rest::Asking, true, &mut said).unwrap();
    said.iter().any(|said| matches!(said, Message::Unattached(message::UnattachedMessage::Names { .. })))
}

#[test]
#[should_panic(expected = "begins_a_round_for_its_briefing")] // Known issue: bug 2452.
fn a_new_device_swaps_unattached_revocations_early_with_a_sponsor_of_release_0_2_0() {
    assert!(begins_a_round_for_its_briefing(false));
}

#[test]
fn control_it_does_with_one_of_this_release() {
    assert!(begins_a_round_for_its_briefing(true));
}

/// Without a fault, the schedule and the daemon would take it for a meeting that has run to its end.
#[test]
fn a_meeting_that_stalls_with_one_subtree_left_blames_the_link() {
    let mut fixture = Fixture::new();
    let (host, mut meeting) = (fixture.host(), meeting(&fixture, Side::Dialer));
    let exchange = Exchange::new(&host, fixture.parameters(Side::Dialer), Default::default()).unwrap();
    meeting.state = State::Exchanging(Exchanging::new(exchange));
    let admin = crate::fact::Key([7; 32]);
    let left = address::Tier::Rest.subtree(&[host.view().unwrap().roots()[0], admin].into_iter().collect());
    let rest = address::Spans::from_iter([left]).gaps(&address::everything()).collect::<Vec<_>>();
    let agreed = rest.iter().map(|span| Message::Agreed { span: WireSpan::of(span), vouches: true });
    for message in [Message::Unattached(message::UnattachedMessage::Same)].into_iter().chain(agreed) {
        meeting.common.waiting.push_back(message);
        meeting.run_step(&host, |meeting| meeting.handle_next(&host).map(drop));
    }
    assert_eq!(meeting.common.report.fault, None);

    fixture.now += Duration::from_secs(3600);
    meeting.run_step(&fixture.host(), |_| Ok(()));
    let Report { outcome, unsettled, fault, .. } = meeting.common.report;
    assert_eq!((outcome, unsettled, fault), (Outcome::Partial, vec![admin], Some(Fault::Link)));
}
