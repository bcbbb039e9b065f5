//! A thief has the members' secret and a radio, so it can have any bytes heard as a datagram.

use std::sync::{Arc, LazyLock};

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use itertools::Itertools;
use meetsync::fact::{Fact, Guardians, Role, Signer};
use meetsync::platform::work;
use meetsync::{Broadcast, Device, DiskError, Error, Heard};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{FaultyDisk, Member, Network, members_secret};
use proptest::prelude::*;

use crate::bulk::{dock, says_yes, work_of};

const SMALL: usize = 124;

fn seal(packed: &[u8]) -> Vec<u8> {
    let cipher = ChaCha20Poly1305::new((&*members_secret().derive("meetsync 3 datagram")).into());
    [&[0; 12][..], &cipher.encrypt(&[0; 12].into(), packed).unwrap()].concat()
}

fn whole(fact: &Fact) -> Vec<u8> {
    seal(&[&[0], fact.bytes()].concat())
}

/// Claims that `revocation` is by the key so many steps above `target`.
fn on_chain(revocation: &Fact, target: &Member, steps: u8) -> Vec<u8> {
    let (date, signature) = (revocation.date().to_be_bytes(), revocation.signature().0);
    [&[1][..], &date, &signature, &target.enrollment().id().0[..8], &[steps]].concat()
}

/// One that has had its first turn, so that all that comes is news.
fn radio_of(device: &Device) -> Broadcast {
    let mut radio = device.broadcast(SMALL).unwrap();
    radio.next_turn().unwrap();
    radio
}

fn sent_in(radio: &mut Broadcast, turns: usize) -> Vec<Vec<u8>> {
    (0..turns).filter_map(|_| radio.next_turn().unwrap()).collect()
}

/// A device, and its network's longest chain.
static VICTIM: LazyLock<(Device, Vec<Member>)> = LazyLock::new(|| {
    let net = Network::new();
    let mut chain = vec![net.teams[0][0].clone()];
    (0..6).for_each(|above| chain.push(net.enroll(&chain[above], Role::Admin)));
    (net.device(&net.teams[20][4], &chain[6].chain), chain)
});

proptest! {
    #[test]
    fn forgeries_change_nothing_and_cost_little(
        form in 0..5_u8,
        signature in any::<[u8; 64]>(),
        named in 0..9_usize,
        first in 0..10_u8,
        rest in prop_oneof![Just(0), Just(65), 0..1400_usize].prop_flat_map(|len| prop::collection::vec(0..3_u8, len)),
    ) {
        let (victim, chain) = &*VICTIM;
        let id = chain.get(named).map_or(Vec::new(), |member| member.enrollment().id().0[..8].to_vec());
        let datagram = seal(&[&[form][..], &[0; 4], &signature, &id, &[first], &rest].concat());
        let (facts, before) = (victim.status()?.facts, work::so_far());
        let heard = victim.hear_datagram(&datagram)?;
        let after = work::so_far();
        // In a piece, the place and the count stand where other forms have the signature.
        let is_piece = form == 4 && signature[0] < signature[1] && heard == Heard::Piece;
        prop_assert!(is_piece || matches!(heard, Heard::Invalid | Heard::UnknownKey | Heard::Unreadable), "{heard:?}");
        prop_assert!(after.signatures - before.signatures <= 9 && after.reads - before.reads <= 100);
        prop_assert_eq!(victim.status()?.facts, facts);
    }
}

#[test]
fn a_datagram_brings_in_only_valid_revocations_of_enrolled_keys() {
    let net = Network::new();
    let (thief, honest) = (&net.teams[0][4], &net.teams[1][0]);
    let (minted, cut_off) = (net.enroll(thief, Role::Subkey), &net.teams[2][4]);
    let victim = net.device(&net.teams[20][4], &[net.depose(2)]);
    let facts = victim.status().unwrap().facts;
    for (fact, heard) in [
        (minted.enrollment(), Heard::Invalid),
        (thief.notice(&net.revoke(thief, thief)), Heard::Invalid),
        (net.revoke(thief, honest), Heard::Invalid),
        (net.revoke(thief, &net.teams[2][0]), Heard::Invalid),
        (net.revoke(thief, &minted), Heard::UnknownKey),
        (net.revoke(thief, cut_off), Heard::Invalid),
        (net.revoke(cut_off, &net.enroll(cut_off, Role::Subkey)), Heard::UnknownKey),
    ] {
        assert_eq!(victim.hear_datagram(&whole(&fact)).unwrap(), heard, "{fact:?}");
    }
    assert_eq!(victim.status().unwrap().facts, facts);
}

/// The thief's accomplice enrolls its key again and again, in a role that is searched first.
#[test]
fn many_sponsors_neither_hide_the_honest_enrollment_nor_make_work() {
    let [few, many] = [100, 1000].map(|enrollments| {
        let net = Network::new();
        let (thief, accomplice, second_sponsor) = (&net.teams[0][4], &net.teams[1][0], &net.teams[2][0]);
        let honest = net.enroll_again(second_sponsor, thief, Role::Device);
        let junk = (0..enrollments).map(|_| net.enroll_again(accomplice, thief, Role::Admin).enrollment());
        let (sender, hearer) = net.pair(&[honest.enrollment()].into_iter().chain(junk).collect_vec());
        give(&sender, &[net.revoke(second_sponsor, &honest)]);
        let by_accomplice = whole(&net.revoke(accomplice, &net.enroll_again(accomplice, thief, Role::Admin)));
        let forged = seal(&on_chain(&net.revoke(thief, thief), thief, 1));
        let (mut datagram, key) = (None, thief.key());
        let making = work_of(|| datagram = sender.datagram(&key, SMALL).unwrap());
        let refusing = work_of(|| assert_eq!(hearer.hear_datagram(&forged).unwrap(), Heard::Invalid));
        assert_eq!(hearer.hear_datagram(&datagram.unwrap()).unwrap(), Heard::Revoked { key });
        [making, refusing, work_of(|| _ = hearer.hear_datagram(&by_accomplice).unwrap())]
    });
    assert!(many.iter().zip(few).all(|(many, few)| *many <= 2 * few), "{few:?} reads, and then {many:?}");
}

/// A relay that got the thief's enrollments first would not find the honest one among them.
#[test]
fn a_relay_passes_on_a_datagram_that_it_could_not_have_packed() {
    let net = Network::new();
    let (thief, accomplice, second_sponsor) = (&net.teams[0][4], &net.teams[1][0], &net.teams[2][0]);
    let honest = net.enroll_again(second_sponsor, thief, Role::Device);
    let junk = (0..100).map(|_| net.enroll_again(accomplice, thief, Role::Device).enrollment());
    let (relay, neighbour) = net.pair(&junk.chain([honest.enrollment()]).collect_vec());
    let mut radio = radio_of(&relay);
    radio.hear(&seal(&on_chain(&net.revoke(second_sponsor, &honest), &honest, 1))).unwrap();
    let passed_on = radio.next_turn().unwrap().unwrap();
    assert_eq!(neighbour.hear_datagram(&passed_on).unwrap(), Heard::Revoked { key: thief.key() });
}

/// The thief revokes its own key first, in a form that is of no use to the relay's neighbours.
#[test]
fn a_relay_passes_on_the_honest_datagram_although_it_holds_the_thiefs_revocation() {
    let net = Network::new();
    let (admin, thief, accomplice) = (&net.teams[0][0], &net.teams[0][4], &net.teams[1][0]);
    let puppets = (0..8).map(|_| net.enroll(accomplice, Role::Device)).collect_vec();
    let guardians = Guardians::new(puppets.iter().map(|puppet| puppet.secret.key()), 8);
    let again =
        net.enroll_key(accomplice, thief.secret.clone(), Role::Device, accomplice.scope.clone(), guardians);
    let padded = puppets[0].revoke_with(&again, &puppets.iter().collect_vec());
    let honest = seal(&on_chain(&net.revoke(admin, thief), thief, 1));

    for thiefs in [whole(&padded), seal(&on_chain(&net.revoke(accomplice, &again), &again, 1))] {
        let (relay, neighbour) = net.pair(&[]);
        give(&relay, &[again.enrollment()]);
        let mut radio = radio_of(&relay);
        assert_eq!(radio.hear(&thiefs).unwrap(), Heard::Revoked { key: thief.key() });
        sent_in(&mut radio, 5000).iter().for_each(|useless| _ = neighbour.hear_datagram(useless).unwrap());
        assert!(!is_revoked(&neighbour, thief));

        let forged = seal(&on_chain(&net.revoke(thief, thief), thief, 1));
        assert_eq!(radio.hear(&forged).unwrap(), Heard::Invalid);
        assert_eq!(radio.hear(&honest).unwrap(), Heard::AlreadyRevoked { key: thief.key() });
        radio.hear(&whole(&net.revoke(&net.coordinators[1], &again))).unwrap();
        let passed_on = radio.next_turn().unwrap().unwrap();
        assert_eq!(neighbour.hear_datagram(&passed_on).unwrap(), Heard::Revoked { key: thief.key() });
    }
}

#[test]
fn replays_and_further_revocations_of_a_key_neither_silence_a_relay_nor_rouse_it() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let mut radio = radio_of(&net.device(&net.teams[20][4], &[]));
    let recorded = seal(&on_chain(&net.revoke(&net.teams[0][0], thief), thief, 1));
    (0..10).for_each(|_| _ = radio.hear(&recorded).unwrap());
    assert_eq!(sent_in(&mut radio, 1).len(), 1);

    sent_in(&mut radio, 5000);
    let before = work::so_far().signatures;
    radio.hear(&recorded).unwrap();
    assert_eq!(work::so_far().signatures, before);
    for _ in 0..10 {
        let another = seal(&on_chain(&net.revoke(thief, thief), thief, 0));
        assert_eq!(radio.hear(&another).unwrap(), Heard::AlreadyRevoked { key: thief.key() });
        assert_eq!(sent_in(&mut radio, 1).len(), 0);
    }
}

#[test]
fn repeats_of_an_overheard_revocation_are_left_out_only_after_it_was_sent() {
    let net = Network::new();
    let (tablets, relay) = ([&net.teams[0][4], &net.teams[1][4]], net.device(&net.teams[20][4], &[]));
    let recorded = tablets.map(|tablet| seal(&on_chain(&net.revoke(tablet, tablet), tablet, 0)));
    let (mut radio, mut sent) = (radio_of(&relay), 0);
    for _ in 0..100 {
        recorded.iter().cycle().take(6).for_each(|datagram| _ = radio.hear(datagram).unwrap());
        sent += sent_in(&mut radio, 1).len();
    }
    assert_eq!(sent, 2);
}

/// Stolen admins revoke ten keys of their own making in every turn, under ever new puppets, with dates in the future.
#[test]
fn a_flood_of_revocations_takes_only_its_share_of_the_radio() {
    let net = Network::new();
    let thieves = [&net.coordinators[1], &net.coordinators[2], &net.teams[3][0]];
    let (relay, neighbour) = net.pair(&[]);
    let mut radio = radio_of(&relay);
    let mut flood_and_send = |turns: usize| {
        let mut heard = Vec::new();
        for _ in 0..turns {
            let junk = thieves.iter().cycle().take(10).flat_map(|thief| {
                let puppet = net.enroll(thief, Role::Admin);
                let minted = net.enroll(&puppet, Role::Device);
                let revocation = puppet.author().sign(u32::MAX, puppet.revocation(&minted, &[])).unwrap();
                [puppet.enrollment(), minted.enrollment(), revocation]
            });
            give(&relay, &junk.collect_vec());
            heard.push(neighbour.hear_datagram(&radio.next_turn().unwrap().unwrap()).unwrap());
        }
        heard
    };
    flood_and_send(30);

    // Its region is one of three that want the radio, and its team one of two there.
    let tablet = &net.teams[0][4];
    give(&relay, &[net.revoke(&net.teams[0][0], tablet)]);
    let heard = flood_and_send(64);
    assert!(heard[..6].contains(&Heard::Revoked { key: tablet.key() }), "{heard:?}");
    assert!(heard.iter().filter(|heard| **heard == Heard::AlreadyRevoked { key: tablet.key() }).count() >= 3);

    give(&relay, &[net.revoke(&net.root, thieves[0])]);
    assert!(flood_and_send(3).contains(&Heard::Revoked { key: thieves[0].key() }));
}

/// An accomplice has enrolled the thief's keys too, so their revocations still travel once the thief is revoked.
#[test]
fn a_thiefs_revocation_goes_before_those_of_the_keys_below_it() {
    let net = Network::new();
    let (thief, accomplice) = (&net.teams[0][0], &net.teams[1][0]);
    let (relay, neighbour) = net.pair(&[]);
    let mut radio = radio_of(&relay);
    let minted = (0..20).map(|_| net.enroll(thief, Role::Device)).collect_vec();
    let again = minted.iter().map(|key| net.enroll_again(accomplice, key, Role::Device)).collect_vec();
    give(&relay, &minted.iter().chain(&again).map(Member::enrollment).collect_vec());
    give(&relay, &[net.revoke(&net.coordinators[0], thief)]);
    give(&relay, &again.iter().map(|key| net.revoke(accomplice, key)).collect_vec());
    let first = radio.next_turn().unwrap().unwrap();
    assert_eq!(neighbour.hear_datagram(&first).unwrap(), Heard::Revoked { key: thief.key() });
}

#[test]
fn a_full_disk_ends_the_yes_and_acknowledges_a_revocation_only_if_its_wal_has_room() {
    for has_room in [true, false] {
        let (net, disk, mut settings) =
            (Network::new(), Arc::<FaultyDisk>::default(), meetsync_testkit::network::settings());
        if !has_room {
            settings.caps.wal_bytes = 0;
        }
        let (thief, platform) =
            (&net.teams[0][4], meetsync::Platform { disk: disk.clone(), ..net.platform() });
        let victim = meetsync_testkit::network::open_caught_up(
            platform,
            &net.root,
            net.teams[20][4].identity(),
            settings,
        );
        give(&victim, &net.enrollments());
        dock(&victim, &net.device(&net.teams[21][4], &[]));
        assert!(says_yes(&victim, thief));
        disk.fill_up();
        match victim.hear_datagram(&whole(&net.revoke(&net.teams[0][0], thief))) {
            Ok(Heard::Revoked { key }) if has_room => {
                assert!(key == thief.key() && is_revoked(&victim, thief))
            }
            Err(Error::Disk(DiskError::Full)) if !has_room => {}
            heard => panic!("{heard:?}"),
        }
        assert!(!says_yes(&victim, thief));
    }
}

/// A valid datagram is packed again each time, to see whether it travels better.
#[test]
fn a_replay_costs_the_same_however_many_dead_sponsors_and_revocations_there_are() {
    let [few, many] = [300, 1500].map(|count| {
        let net = Network::new();
        let (thief, accomplice) = (&net.teams[0][4], &net.teams[1][0]);
        let puppet = net.enroll(accomplice, Role::Admin);
        let mut history = vec![puppet.enrollment()];
        for _ in 0..count {
            let minted = net.enroll(accomplice, Role::Device);
            history.extend(
                [&puppet, accomplice].map(|by| net.enroll_again(by, thief, Role::Admin).enrollment()),
            );
            history.extend([minted.enrollment(), net.revoke(accomplice, &minted)]);
        }
        let last = net.enroll_again(accomplice, thief, Role::Admin);
        history.extend([last.enrollment(), net.revoke(accomplice, &puppet), net.revoke(accomplice, &last)]);
        let relay = net.device(&net.teams[20][4], &history);
        let replay = seal(&on_chain(&net.revoke(accomplice, &last), &last, 1));
        let hear =
            || assert_eq!(relay.hear_datagram(&replay).unwrap(), Heard::AlreadyRevoked { key: thief.key() });
        hear();
        work_of(hear)
    });
    assert!(many <= 2 * few, "{few} reads, and then {many}");
}

/// After a handover the old enrollment no longer travels, so newer devices lack it. A thief names it all the same.
#[test]
fn a_datagram_names_a_live_enrollment_rather_than_an_older_one_that_is_cut_off() {
    let net = Network::new();
    let (leaver, successor) = (net.admin(&net.root, "r0"), &net.coordinators[0]);
    let admin = net.enroll(&leaver, Role::Admin);
    let old = net.enroll(&admin, Role::Device);
    let new = net.enroll_again(&net.enroll_again(successor, &admin, Role::Admin), &old, Role::Device);
    let history = [&old.chain[..], &new.chain, &[net.revoke(&net.root, &leaver)]].concat();
    let revocation = net.revoke(&admin, &old);
    for heard in [vec![&old], vec![&new, &old]] {
        let (relay, newer) = (net.device(&net.teams[20][4], &history), net.device(&net.root, &new.chain));
        for named in heard {
            relay.hear_datagram(&seal(&on_chain(&revocation, named, 1))).unwrap();
        }
        let passed_on = relay.datagram(&old.key(), SMALL).unwrap().unwrap();
        assert_eq!(newer.hear_datagram(&passed_on).unwrap(), Heard::Revoked { key: old.key() });
    }
}

#[test]
fn revocations_of_made_up_keys_get_one_turn_in_eight_and_hold_back_no_others() {
    let net = Network::new();
    let (admin, thief) = (&net.teams[0][0], &net.teams[1][0]);
    let (tablet, newcomer) = (&net.teams[0][4], net.enroll(admin, Role::Device));
    let (relay, neighbour) = net.pair(&[]);
    give(&neighbour, &[newcomer.enrollment()]);
    let mut radio = relay.broadcast(256).unwrap();
    give(&relay, &[net.revoke(admin, &newcomer)]);
    let minted = (0..600).map(|_| net.enroll(thief, Role::Device)).tuples();
    let junk = minted.flat_map(|(one, other)| [net.revoke(thief, &one), net.revoke(&other, &other)]);
    give(&relay, &junk.collect_vec());
    let mut send = |turns| {
        sent_in(&mut radio, turns).iter().map(|it| neighbour.hear_datagram(it).unwrap()).collect_vec()
    };
    let heard = send(80);
    assert!(heard.len() <= 10 && heard.contains(&Heard::Revoked { key: newcomer.key() }), "{heard:?}");
    give(&relay, &[net.revoke(admin, tablet)]);
    assert!(send(2).contains(&Heard::Revoked { key: tablet.key() }));
}

#[test]
fn a_tablets_made_up_subkeys_are_never_sent_and_a_fallen_admins_keys_only_for_a_while() {
    let net = Network::new();
    let relay = net.device(&net.teams[20][4], &[]);
    let mut radio = relay.broadcast(1300).unwrap();
    let junk = |thief, role| (0..20).map(|_| net.revoke(thief, &net.enroll(thief, role))).collect_vec();
    give(&relay, &junk(&net.teams[0][4], Role::Subkey));
    assert_eq!(sent_in(&mut radio, 20).len(), 0);
    give(&relay, &junk(&net.teams[1][0], Role::Device));
    sent_in(&mut radio, 20);
    give(&relay, &[net.depose(1)]);
    let fall = Heard::AlreadyRevoked { key: net.teams[1][0].key() };
    let mut heard_in =
        |turns| sent_in(&mut radio, turns).iter().map(|it| relay.hear_datagram(it).unwrap()).collect_vec();
    assert!(heard_in(2).contains(&fall));
    assert!(heard_in(200).iter().filter(|heard| **heard != fall).count() <= 200 / 8);
    assert!(heard_in(8000).len() <= 21 * 12);
    assert_eq!(heard_in(4200), []);
}

/// She has enrolled 300 puppets before her fall, and now broadcasts their revocations again and again.
#[test]
fn a_revoked_thief_gets_no_more_passed_on_by_radio_than_by_calling_and_her_replays_cost_no_signature() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let puppets = (0..300).map(|_| net.enroll(thief, Role::Device)).collect_vec();
    let (relay, neighbour) = net.pair(&puppets.iter().map(Member::enrollment).collect_vec());
    let third = net.device(&net.teams[22][4], &puppets.iter().map(Member::enrollment).collect_vec());
    [&relay, &neighbour, &third].into_iter().for_each(|device| give(device, &[net.depose(0)]));
    let mut radio = relay.broadcast(256).unwrap();
    let revocations = puppets.iter().map(|puppet| net.revoke(thief, puppet)).collect_vec();
    let junk = revocations.iter().map(whole).collect_vec();
    for (datagram, puppet) in junk.iter().zip(&puppets) {
        assert_eq!(radio.hear(datagram).unwrap(), Heard::Revoked { key: puppet.key() });
    }
    let before = work::so_far().signatures;
    assert!(junk.iter().all(|it| matches!(radio.hear(it).unwrap(), Heard::AlreadyRevoked { .. })));
    assert_eq!(work::so_far().signatures, before);

    sent_in(&mut radio, 1200).iter().for_each(|datagram| _ = neighbour.hear_datagram(datagram).unwrap());
    let stranger = net.device(&net.teams[23][4], &[net.depose(0)]);
    [&third, &stranger].into_iter().for_each(|device| _ = meetsync_testkit::link::meet(device, &relay));
    // Five of the 64 places are kept for her team's own devices.
    for device in [&neighbour, &stranger] {
        assert_eq!(puppets.iter().filter(|puppet| is_revoked(device, puppet)).count(), 59);
    }
    // A peer that holds the enrollments gets the others too, and keeps them quiet.
    assert!(puppets.iter().all(|puppet| is_revoked(&third, puppet)));
    assert_eq!(meetsync_testkit::network::count_held(&third, &revocations), 59);
}
