//! Nothing that a peer merely says makes a device refuse to answer.

use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::{Ask, Contents, Estimator, Items, List, Message, Omission, WireSpan};
use meetsync::store::address::{self, Tier};
use meetsync::store::sums::Counts;
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use crate::bulk::{MB, ballast, device, dock};
use crate::by_hand::{Call, raw, subtree_of, tell};

/// From both ends of a link, `liar` says all that can be said against `accused`: that their subtrees are full,
/// crowded with revocations, and a billion facts ahead.
pub fn accuse(liar: &Member, victim: &Device, accused: &[Member]) {
    let full =
        Message::Ack { messages: 0, failed: List(vec![]), full: accused.iter().map(subtree_of).collect() };
    let mut tally = Counts::default();
    tally.count = 1 << 30;
    let huge = Estimator::of(&tally, Estimator::FINE);

    let mut call = Call::new(liar, Side::Listener, victim);
    for subtree in accused.iter().map(subtree_of) {
        let (span, estimator) = (WireSpan::of(&Tier::Rest.subtree(&subtree)), huge.clone());
        let ask = Ask { id: 0, span, estimator, most: 0, divide: true };
        call.say([Message::Ask(ask), Message::Crowded(subtree)]).listen();
    }
    // A real agreement, however small, is what the device records.
    let agreed = Message::Agreed { span: WireSpan::of(&Tier::RevokedSubkeys.span()), vouches: true };
    call.say([agreed, full.clone(), Message::Finished]).listen().say([Message::Bye]).listen();
    assert_was_heard_out(call);

    let mut call = Call::new(liar, Side::Dialer, victim);
    let items = Items::Listed(List(vec![[9; 8]]));
    let contents = Contents::new(1, 1 << 30, [0; 16], true, items);
    let parts = Message::Parts { id: 2, cuts: List(vec![]), parts: List(vec![huge]), vouches: true };
    call.say([Message::Contents(contents), parts, full]).listen().say([Message::Bye]).listen();
    assert_was_heard_out(call);
}

#[track_caller]
fn assert_was_heard_out(call: Call) {
    let report = call.session.finish();
    assert!(report.reason.as_ref().is_some_and(|why| why.contains("used up its allowance")), "{report:?}");
}

fn subkeys(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    (0..count).map(|_| net.enroll(by, Role::Subkey).enrollment()).collect()
}

/// Every kind of question, about the team of the usual liar and about others.
#[track_caller]
fn assert_answers(net: &Network, device: &Device) {
    for team in [&net.teams[3], &net.teams[6], &net.teams[20]] {
        device.roster(&team[0].scope).unwrap();
        device.is_trusted(&team[1].key()).unwrap();
        device.is_allowed(&team[1].key(), &team[0].scope).unwrap();
    }
    assert!(!device.is_trusted(&meetsync_testkit::key("never heard of")).unwrap());
    let status = device.status().unwrap();
    assert_eq!((status.stale, status.allowances.len()), (None, 0));
}

/// A device that has agreed on everything with an honest one.
fn up_to_date(net: &Network, history: &[Fact]) -> Device {
    let (victim, honest) = net.pair(history);
    net.meet(&victim, &honest, 10.0).assert_both(Outcome::Complete);
    victim
}

#[test]
fn no_accusation_makes_a_device_refuse_or_warn() {
    let net = Network::new();
    let victim = up_to_date(&net, &net.filler(300));
    for accused in [std::slice::from_ref(&net.root), &net.coordinators, &net.teams[6], &net.teams[20]] {
        accuse(&net.teams[3][3], &victim, accused);
        assert_answers(&net, &victim);
    }
}

#[test]
fn an_old_flood_does_not_bear_out_a_false_claim() {
    both_ways(|order| {
        let net = Network::new();
        let flooder = &net.teams[1][2];
        let (victim, honest) = net.pair(&[net.revoke(&net.teams[1][0], flooder)]);
        give(&honest, &subkeys(&net, flooder, 3000));
        let [dialer, listener] = order([&victim, &honest]);
        net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);

        accuse(&net.teams[3][3], &victim, std::slice::from_ref(&net.root));
        assert_answers(&net, &victim);
        net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
        assert_answers(&net, &victim);
    });
}

#[test]
fn a_liar_cannot_bear_out_its_claim_against_its_coordinator_with_facts_of_its_own() {
    both_ways(|order| {
        let net = Network::new();
        let (liar, (victim, honest)) = (&net.teams[3][3], net.pair(&[]));
        accuse(liar, &victim, &net.coordinators[..1]);
        give(&victim, &subkeys(&net, liar, 200));

        let [dialer, listener] = order([&victim, &honest]);
        net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
        assert_answers(&net, &victim);
    });
}

#[test]
fn a_revoked_admins_spare_key_cannot_silence_a_device() {
    let net = Network::new();
    let spare = net.enroll(&net.teams[3][0], Role::Device);
    let victim = up_to_date(&net, &[spare.enrollment()]);

    accuse(&spare, &victim, std::slice::from_ref(&net.root));
    assert_answers(&net, &victim);
    give(&victim, &[net.depose(3)]);
    assert_answers(&net, &victim);
    let mut call = Call::new(&spare, Side::Listener, &victim);
    let full = Message::Ack { messages: 0, failed: List(vec![]), full: List(vec![subtree_of(&net.root)]) };
    call.say([Message::Chain(file::encode(&spare.chain).into()), full]).listen();
    assert_eq!(call.session.finish().outcome, Outcome::Refused);
    assert_answers(&net, &victim);
}

#[test]
fn a_refusal_without_a_valid_revocation_changes_nothing() {
    let net = Network::new();
    let (liar, victim) = (&net.teams[3][3], up_to_date(&net, &[]));
    for bytes in [vec![], net.revoke(liar, &net.teams[20][4]).bytes().to_vec()] {
        let mut call = Call::new(liar, Side::Listener, &victim);
        call.say([Message::Refuse { revocation: bytes.into(), listening: true }]).listen();
        assert_eq!(call.session.finish().outcome, Outcome::Refused);
        assert_answers(&net, &victim);
        assert!(victim.is_trusted(&victim.key()).unwrap());
    }
}

/// A device keeps 64 agreements. These claim to be complete, and all fall with their sponsor.
#[test]
fn a_thiefs_many_agreements_do_not_push_out_an_honest_one() {
    let net = Network::new();
    let spares: Vec<Member> = (0..100).map(|_| net.enroll(&net.teams[3][0], Role::Device)).collect();
    let victim = up_to_date(&net, &spares.iter().map(Member::enrollment).collect::<Vec<_>>());
    for spare in &spares {
        let mut call = Call::new(spare, Side::Listener, &victim);
        call.say([Message::Agreed { span: WireSpan::of(&address::everything()), vouches: true }]).listen();
        assert_eq!(call.session.finish().outcome, Outcome::Complete);
    }
    give(&victim, &[net.depose(3)]);
    assert_answers(&net, &victim);
}

/// The victim and an honest peer hold the same in a subtree that is full.
#[test]
fn saying_that_a_full_subtree_is_left_out_takes_back_no_other_meetings_agreement() {
    let net = Network::new();
    let (filler, liar) = (&net.teams[0][4], &net.teams[1][4]);
    let subkey = net.enroll(filler, Role::Subkey);
    let [victim, honest] = [21, 20].map(|team| device(&net, &net.teams[team][4], &[subkey.enrollment()]));
    tell(filler, &victim, ballast(&net, filler, 9 * MB).chunks(5).map(|facts| vec![raw(facts)]).collect());
    let mut call = Call::new(liar, Side::Listener, &victim);
    dock(&victim, &honest);
    assert!(victim.is_trusted(&subkey.key()).unwrap());

    call.say([Message::LeftOut(Omission::Full, List(vec![subtree_of(filler)]))]).listen();
    assert!(!call.session.is_over());
    call.session.finish();
    assert!(victim.is_trusted(&subkey.key()).unwrap());
}
