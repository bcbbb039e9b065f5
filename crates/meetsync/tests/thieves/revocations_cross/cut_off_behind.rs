//! What can keep a cut-off carrier's revocation behind: a thief's revocations, a slow disk, or a key that is cut off too.

use std::time::Duration;

use itertools::iproduct;
use meetsync::Side;
use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::{FinalRevocations, Message};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::count_held;
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, channel_of, final_revocations};
use crate::support::{complete, device, dock, says_yes};

/// Each phone has so many apps. The apps are revoked, and then their phone.
fn lost_phones(net: &Network, apps: impl IntoIterator<Item = usize>) -> (Vec<Fact>, Vec<Fact>) {
    let (admin, mut enrollments, mut revocations) = (&net.teams[10][0], Vec::new(), Vec::new());
    for apps in apps {
        let phone = net.enroll(admin, Role::Device);
        enrollments.push(phone.enrollment());
        for app in (0..apps).map(|_| net.enroll(&phone, Role::Subkey)) {
            enrollments.push(app.enrollment());
            revocations.push(net.revoke(&phone, &app));
        }
        revocations.push(net.revoke(admin, &phone));
    }
    (enrollments, revocations)
}

/// The peer asks for the apps while it still trusts them, and has no use for their revocations once the phones' have come.
#[test]
fn revocations_that_were_asked_for_and_overtaken_do_not_end_the_call() {
    let net = Network::new();
    let (phone, app) = (&net.teams[15][4], net.enroll(&net.teams[15][4], Role::Subkey));
    // The phones with no apps take the places of the final revocations.
    let (enrollments, junk) = lost_phones(&net, [&[90; 20][..], &[0; 230]].concat());
    let (enrollments, honest) = ([enrollments, vec![app.enrollment()]].concat(), [net.revoke(phone, &app)]);
    let carrier = device(&net, &net.teams[0][4], &[&enrollments[..], &honest, &junk].concat());
    let peer = device(&net, &net.teams[21][4], &[enrollments, vec![net.depose(0)]].concat());
    dock(&carrier, &peer);
    assert_eq!(count_held(&peer, &honest), 1);
}

/// The thief names the same trusted keys in each turn, and answers with made-up keys that begin alike.
#[test]
fn a_revocation_that_leaves_the_named_key_trusted_buys_no_bytes() {
    let net = Network::new();
    let victim = device(&net, &net.teams[21][4], &[net.depose(0)]);
    let tablets: Vec<&Member> = net.teams[2..18].iter().map(|team| &team[5]).collect();
    let look_alike = |tablet: &&Member| {
        let mut bytes = net.revoke(tablet, tablet).bytes().to_vec();
        let key = bytes.windows(32).rposition(|window| window == tablet.key().0).unwrap();
        bytes[key + 20] ^= 1;
        bytes
    };
    let named = tablets.iter().map(|tablet| *tablet.key().0.first_chunk().unwrap()).collect();
    let sent = file::encode(tablets.iter().map(look_alike).collect::<Vec<_>>());
    let turn = [FinalRevocations::Names(named), FinalRevocations::Revocations(sent.into())]
        .map(Message::FinalRevocations);
    let channel = channel_of(&net.teams[0][0], Side::Listener);
    let mut call = Call::over(channel, Side::Listener, &victim);
    for _ in 0..120 {
        call.say(turn.clone()).listen();
    }
    assert!(call.session.is_over());
}

/// Each of the peer's commits takes half a second.
#[test]
fn the_time_that_a_slow_disk_takes_does_not_end_the_call() {
    for (count, role) in iproduct!([200, 700], [Role::Device, Role::Subkey]) {
        let net = Network::new();
        let admin = &net.teams[10][0];
        let stolen: Vec<Member> = (0..count).map(|_| net.enroll(admin, role)).collect();
        let enrollments: Vec<Fact> = stolen.iter().map(Member::enrollment).collect();
        let revocations: Vec<Fact> = stolen.iter().map(|key| net.revoke(admin, key)).collect();
        both_ways(|order| {
            let carrier = device(&net, &net.teams[0][4], &[&enrollments[..], &revocations].concat());
            let peer = device(&net, &net.teams[21][4], &[&enrollments[..], &[net.depose(0)]].concat());
            let clock = net.clock.clone();
            peer.on_change(move || clock.stall(Duration::from_millis(500)));
            let [dialer, listener] = order([&carrier, &peer]);
            let reports = dock(dialer, listener);
            assert_eq!(count_held(&peer, &revocations), count, "{role:?}");
            assert!(!format!("{reports:?}").contains("call it again"), "{reports:?}");
        });
    }
}

#[test]
fn only_a_new_revocation_buys_a_refused_peer_time() {
    let net = Network::new();
    let (victim, news) = (device(&net, &net.teams[21][4], &[net.depose(0)]), net.depose(4));
    let mut call = Call::new(&net.teams[0][0], Side::Listener, &victim);
    call.say([final_revocations(&news)]).listen();
    net.clock.advance(Duration::from_secs(5));
    call.listen();
    assert!(call.session.time_left() <= Duration::from_secs(5));
}

/// A tablet of the carrier's own team was lost before the admin was. Another admin then enrolls its key.
fn is_lost_teammate_trusted(is_admin_revoked: bool) -> bool {
    let net = Network::new();
    let (admin, lost) = (&net.teams[0][0], &net.teams[0][5]);
    let carrier = device(&net, &net.teams[0][4], &[net.revoke(admin, lost)]);
    let peer = device(&net, &net.teams[21][4], &Vec::from_iter(is_admin_revoked.then(|| net.depose(0))));
    dock(&carrier, &peer);
    let again = net.enroll_again(&net.teams[9][0], lost, Role::Device);
    complete(&peer, &device(&net, &net.teams[22][4], &[again.enrollment()]));
    says_yes(&peer, lost)
}

#[test]
fn control_an_admitted_carrier_passes_on_the_revocation_of_a_teammate() {
    assert!(!is_lost_teammate_trusted(false));
}

#[test]
fn a_cut_off_carrier_hands_over_the_revocation_of_a_teammate() {
    assert!(!is_lost_teammate_trusted(true), "a yes after a meeting with a carrier");
}
