//! An honest device whose admin is revoked gets no meeting, but is still a carrier of revocations and still answers.

use itertools::iproduct;
use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::{FinalRevocations, Message};
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, channel_of};
use crate::support::{complete, device, dock, says_yes};

/// Eight tablets of other teams, and their revocations.
fn thefts(net: &Network) -> (Vec<&Member>, Vec<Fact>) {
    net.teams[10..18].iter().map(|team| (&team[5], net.revoke(&team[0], &team[5]))).unzip()
}

/// How many of the eight a tablet of team 0 hands over, if its stolen admin has since revoked so many puppets.
fn handed_over(puppets: usize) -> usize {
    let net = Network::new();
    let (thief, (stolen, revocations)) = (&net.teams[0][0], thefts(&net));
    let junk = (0..puppets).map(|_| net.enroll(thief, Role::Device));
    let junk: Vec<Fact> = junk.flat_map(|puppet| [puppet.enrollment(), net.revoke(thief, &puppet)]).collect();
    let carrier = device(&net, &net.teams[0][4], &[revocations, junk].concat());
    let peer = device(&net, &net.teams[21][4], &[net.depose(0)]);
    assert_eq!(dock(&carrier, &peer)[1].outcome, Outcome::Refused);
    stolen.iter().filter(|tablet| is_revoked(&peer, tablet)).count()
}

#[test]
fn control_a_cut_off_carrier_hands_over_eight_revocations() {
    assert_eq!(handed_over(0), 8);
}

#[test]
fn its_admins_junk_does_not_take_their_places() {
    assert_eq!(handed_over(40), 8);
}

#[test]
fn nor_does_more_junk_than_any_list_holds() {
    assert_eq!(handed_over(600), 8);
}

/// How many of so many revocations in another team a cut-off tablet hands over.
fn handed_over_of(count: usize, role: Role) -> usize {
    let net = Network::new();
    let admin = &net.teams[10][0];
    let stolen: Vec<Member> = (0..count).map(|_| net.enroll(admin, role)).collect();
    let enrollments: Vec<Fact> = stolen.iter().map(Member::enrollment).collect();
    let revocations = stolen.iter().map(|key| net.revoke(admin, key)).collect();
    let carrier = device(&net, &net.teams[0][4], &[enrollments.clone(), revocations].concat());
    let peer = device(&net, &net.teams[21][4], &[enrollments, vec![net.depose(0)]].concat());
    assert_eq!(dock(&carrier, &peer)[1].outcome, Outcome::Refused);
    stolen.iter().filter(|key| is_revoked(&peer, key)).count()
}

#[test]
fn a_cut_off_carrier_hands_over_two_hundred_revocations() {
    assert_eq!(handed_over_of(200, Role::Device), 200);
}

#[test]
fn a_cut_off_carrier_hands_over_any_number_of_revocations() {
    assert_eq!(handed_over_of(300, Role::Device), 300);
}

#[test]
fn a_cut_off_carrier_hands_over_the_revocation_of_anothers_subkey() {
    assert_eq!(handed_over_of(1, Role::Subkey), 1);
}

/// Whether it hands over a subkey's revocation, after which a thief's unattached revocations have come.
fn is_handed_over_before(unattached: usize) -> bool {
    let net = Network::new();
    let (phone, thief) = (&net.teams[10][4], &net.teams[1][4]);
    let app = net.enroll(phone, Role::Subkey);
    let carrier = device(&net, &net.teams[0][4], &[app.enrollment(), net.revoke(phone, &app)]);
    give(
        &carrier,
        &Vec::from_iter((0..unattached).map(|_| net.revoke(thief, &net.enroll(thief, Role::Subkey)))),
    );
    let peer = device(&net, &net.teams[21][4], &[app.enrollment(), net.depose(0)]);
    assert_eq!(dock(&carrier, &peer)[1].outcome, Outcome::Refused);
    is_revoked(&peer, &app)
}

/// As many as a stolen admin can leave on every device without their enrollments.
#[test]
fn also_if_a_thiefs_unattached_revocations_have_come_since() {
    assert!(is_handed_over_before(5120));
}

#[test]
fn however_many_revocations_have_come_since() {
    assert!(is_handed_over_before(16_384), "it stayed behind");
}

#[test]
fn a_cut_off_carrier_hands_over_more_than_one_call_has_room_for() {
    assert_eq!(handed_over_of(700, Role::Device), 700);
}

/// They are more than a peer that is not admitted may send in vain.
#[test]
fn also_thousands() {
    assert_eq!(handed_over_of(3000, Role::Subkey), 3000);
}

/// A cut-off tablet and its peer. Only the first knows that some apps of a phone are revoked. It has since learnt of so many
/// revoked subkeys of `signer`, which the peer does not trust.
fn behind_marks(net: &Network, apps: usize, signer: &Member, later: usize) -> (Device, Device, Vec<Fact>) {
    let phone = &net.teams[10][4];
    let apps: Vec<Member> = (0..apps).map(|_| net.enroll(phone, Role::Subkey)).collect();
    let enrollments: Vec<Fact> = apps.iter().map(Member::enrollment).collect();
    let revocations: Vec<Fact> = apps.iter().map(|app| net.revoke(phone, app)).collect();
    let carrier = device(net, &net.teams[0][4], &[&enrollments[..], &revocations].concat());
    let later = (0..later).map(|_| net.enroll(signer, Role::Subkey));
    give(&carrier, &Vec::from_iter(later.flat_map(|key| [key.enrollment(), net.revoke(signer, &key)])));
    (carrier, device(net, &net.teams[21][4], &[enrollments, vec![net.depose(0)]].concat()), revocations)
}

#[test]
fn a_thief_that_enrolls_and_revokes_more_keys_than_are_named_pushes_out_no_others() {
    let net = Network::new();
    let (carrier, peer, revocations) = behind_marks(&net, 100, &net.teams[10][5], 17_000);
    dock(&carrier, &peer);
    assert_eq!(count_held(&peer, &revocations), 100);
}

#[test]
fn further_calls_name_other_keys_of_one_sponsor() {
    let net = Network::new();
    let (carrier, peer, revocations) = behind_marks(&net, 100, &net.teams[10][4], 10_000);
    let has_all = |_| {
        dock(&carrier, &peer);
        count_held(&peer, &revocations) == 100
    };
    assert!((0..30).any(has_all));
}

/// A refused peer may name only so many keys, since it may be the thief.
#[test]
#[should_panic(expected = "some stayed behind")] // Known issue: bug 20.
fn one_call_names_every_key_of_one_sponsor() {
    let net = Network::new();
    let (carrier, peer, revocations) = behind_marks(&net, 100, &net.teams[10][4], 10_000);
    dock(&carrier, &peer);
    assert!(count_held(&peer, &revocations) == 100, "some stayed behind");
}

/// The peer is as slow as can be: it reads a flight only when the carrier has nothing more to say.
#[test]
fn a_carriers_call_is_not_over_before_its_peer_has_stored_what_it_was_handed() {
    for (count, role, carrier_dials) in
        iproduct!([60, 1, 300, 700], [Role::Device, Role::Subkey], [true, false])
    {
        let net = Network::new();
        let admin = &net.teams[10][0];
        let stolen: Vec<Member> = (0..count).map(|_| net.enroll(admin, role)).collect();
        let enrollments: Vec<Fact> = stolen.iter().map(Member::enrollment).collect();
        let revocations: Vec<Fact> = stolen.iter().map(|key| net.revoke(admin, key)).collect();
        let carrier = device(&net, &net.teams[0][4], &[&enrollments[..], &revocations].concat());
        let peer = device(&net, &net.teams[21][4], &[enrollments, vec![net.depose(0)]].concat());
        let sides =
            if carrier_dials { [Side::Dialer, Side::Listener] } else { [Side::Listener, Side::Dialer] };
        let (mut call, mut answer) = (carrier.meet(sides[0]).unwrap(), peer.meet(sides[1]).unwrap());
        let mut reason_if_cut = None;
        let is_over = |_| {
            let flight: Vec<u8> = std::iter::from_fn(|| call.transmit()).flatten().collect();
            if call.is_over() {
                return true;
            }
            reason_if_cut = call.report().reason;
            answer.receive(&flight);
            std::iter::from_fn(|| answer.transmit()).for_each(|bytes| call.receive(&bytes));
            false
        };
        assert!((0..20).any(is_over), "it hangs");
        assert_eq!(count_held(&peer, &revocations), count, "{role:?}, {carrier_dials}");
        assert!(reason_if_cut.unwrap().contains("call it again"));
        assert!(!call.finish().reason.unwrap().contains("call it again"));
    }
}

#[test]
fn a_refused_peer_that_names_keys_and_hands_over_none_is_asked_no_more() {
    let net = Network::new();
    let (stolen, revocations) = thefts(&net);
    let victim = device(&net, &net.teams[21][4], &[net.depose(0)]);
    let channel = channel_of(&net.teams[0][0], Side::Listener);
    let named = stolen.iter().map(|tablet| *tablet.key().0.first_chunk().unwrap()).collect();
    let (names, mut call) = (
        Message::FinalRevocations(FinalRevocations::Names(named)),
        Call::over(channel, Side::Listener, &victim),
    );
    call.say(vec![names; 5]).listen();
    call.say([Message::FinalRevocations(FinalRevocations::Revocations(file::encode(&revocations).into()))])
        .listen();
    let asks = |said: &Message| matches!(said, Message::FinalRevocations(FinalRevocations::Want(keys)) if !keys.0.is_empty());
    assert_eq!((call.count_heard(asks), count_held(&victim, &revocations)), (1, 0));
}

#[test]
fn a_forged_revocation_among_the_further_ones_ends_the_hearing() {
    let net = Network::new();
    let (stolen, revocations) = thefts(&net);
    let mut forged = revocations[0].bytes().to_vec();
    forged[150] ^= 1;
    for is_forged in [false, true] {
        let victim = device(&net, &net.teams[21][4], &[net.depose(0)]);
        let channel = channel_of(&net.teams[0][0], Side::Listener);
        let named = stolen.iter().map(|tablet| *tablet.key().0.first_chunk().unwrap()).collect();
        let first = if is_forged { &forged[..] } else { revocations[0].bytes() };
        let sent = [first, revocations[1].bytes()]
            .map(|fact| FinalRevocations::Revocations(file::encode([fact]).into()));
        let mut call = Call::over(channel, Side::Listener, &victim);
        call.say([Message::FinalRevocations(FinalRevocations::Names(named))]).listen();
        call.say(sent.map(Message::FinalRevocations)).listen();
        assert_eq!(is_revoked(&victim, stolen[1]), !is_forged);
    }
}

#[test]
fn a_device_that_a_carrier_has_refused_gives_no_yes_for_a_key_that_the_carrier_knew_to_be_revoked() {
    let net = Network::new();
    let (stolen, revocations) = thefts(&net);
    let (own, carrier) = (device(&net, &net.teams[0][4], &[]), device(&net, &net.teams[21][4], &[]));
    complete(&own, &carrier);
    give(&carrier, &[&revocations[..], &[net.depose(0)]].concat());
    assert_eq!(dock(&own, &carrier)[0].outcome, Outcome::Refused);
    assert_eq!(stolen.iter().filter(|tablet| says_yes(&own, tablet)).count(), 0);
}
