//! Revocations with no connection, among honest devices. `thieves/bounded_floods/datagrams.rs` has the attacks.

use std::collections::HashSet;

use itertools::Itertools;
use meetsync::fact::{Fact, Guardians, Role};
use meetsync::{Broadcast, CallerError, Device, Error, Heard, Identity, Settings};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network, key, roots};
use proptest::prelude::*;

const IPHONE_BYTES: usize = 124;
const MESHTASTIC_BYTES: usize = 231;
const SHORT_BYTES: usize = 106;
/// More than the longest life of a timer.
const ALL_TURNS: usize = 4100;

fn holding(member: &Member, facts: &[Fact]) -> Device {
    let device = Network::new().new_device(member);
    give(&device, facts);
    device
}

/// The turns in which it sends something.
fn sending_turns(radio: &mut Broadcast, turns: usize) -> Vec<usize> {
    (0..turns).filter(|_| radio.next_turn().unwrap().is_some()).collect()
}

/// Who revokes the last key of a chain.
#[derive(Clone, Debug)]
enum Revoker {
    /// So many steps up, or the root if there are fewer.
    Above(usize),
    Guardians {
        count: usize,
        quorum: usize,
        is_author_among_them: bool,
    },
}

fn revoker() -> impl Strategy<Value = Revoker> {
    let guardians = (1..=16_usize, 1..=8_usize, any::<bool>()).prop_map(|(count, quorum, among)| {
        Revoker::Guardians { count, quorum: quorum.min(count), is_author_among_them: among }
    });
    prop_oneof![(0..=8_usize).prop_map(Revoker::Above), guardians]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn any_revocation_arrives_byte_for_byte_in_the_stated_size(
        depth in 1..=8_usize,
        revoker in revoker(),
        changed_bit in any::<usize>(),
    ) {
        let mut chain = vec![Member::founder("root")];
        let witness = chain[0].enroll("witness", Role::Device, "");
        let pool = (0..16).map(|n| chain[0].enroll(&format!("guardian {n}"), Role::Device, "")).collect_vec();
        let guardians = match revoker {
            Revoker::Above(_) => Guardians::new([key("guardian 0")], 1),
            Revoker::Guardians { count, quorum, .. } => Guardians::new(pool[..count].iter().map(Member::key), quorum as u8),
        };
        for n in 0..depth {
            chain.push(chain[n].enroll_guarded(&format!("admin {n}"), Role::Admin, "", guardians.clone()));
        }
        let (target, cosigners) = (&chain[depth], pool.iter().collect_vec());
        let (revocation, size) = match revoker {
            Revoker::Above(steps) => (chain[depth.saturating_sub(steps)].revoke(target), 106),
            Revoker::Guardians { quorum, is_author_among_them: true, .. } => {
                (pool[0].revoke_with(target, &cosigners), 106 + 65 * (quorum - 1))
            }
            Revoker::Guardians { .. } => {
                let revocation = witness.revoke_with(target, &cosigners);
                (revocation.clone(), 29 + revocation.bytes().len())
            }
        };
        let hearer = holding(&witness, &target.chain);
        let sender = holding(&witness, &[&target.chain[..], std::slice::from_ref(&revocation)].concat());

        prop_assert_eq!(sender.datagram(&target.key(), size - 1)?, None);
        let datagram = sender.datagram(&target.key(), size)?.unwrap();
        prop_assert_eq!(datagram.len(), size);
        let mut damaged = datagram.clone();
        damaged[changed_bit / 8 % size] ^= 1 << (changed_bit % 8);
        prop_assert_eq!(hearer.hear_datagram(&damaged)?, Heard::Unreadable);
        prop_assert_eq!(hearer.hear_datagram(&datagram)?, Heard::Revoked { key: target.key() });
        prop_assert_eq!(hearer.fact(&revocation.id())?, Some(revocation));
        prop_assert_eq!(hearer.hear_datagram(&datagram)?, Heard::AlreadyRevoked { key: target.key() });
    }
}

#[test]
fn a_root_is_revoked_in_a_datagram_by_itself_or_by_the_others() {
    let [a, b, c] = roots();
    for (revocation, max_bytes) in
        [(a.revoke(&a), IPHONE_BYTES), (b.revoke_with(&a, &[&c]), MESHTASTIC_BYTES)]
    {
        let datagram = holding(&b, &[revocation]).datagram(&a.key(), max_bytes).unwrap().unwrap();
        assert_eq!(holding(&c, &[]).hear_datagram(&datagram).unwrap(), Heard::Revoked { key: a.key() });
    }
}

#[test]
fn a_sender_without_the_enrollment_sends_the_whole_revocation() {
    let net = Network::new();
    let (admin, tablet) = (&net.teams[0][0], &net.teams[0][4]);
    let sender = holding(&net.teams[1][3], &[net.revoke(admin, tablet)]);
    let datagram = sender.datagram(&tablet.key(), 235).unwrap().unwrap();
    assert_eq!(net.new_device(&net.teams[2][3]).hear_datagram(&datagram).unwrap(), Heard::UnknownKey);
    assert_eq!(
        net.new_device(tablet).hear_datagram(&datagram).unwrap(),
        Heard::Revoked { key: tablet.key() }
    );
    assert!(matches!(sender.datagram(&admin.key(), 999), Err(Error::Caller(CallerError::NotRevoked(_)))));
}

#[test]
fn a_datagram_makes_no_device_fresh() {
    let net = Network::new();
    let (sender, hearer) = net.pair(&[]);
    give(&sender, &[net.depose(0)]);
    let datagram = sender.datagram(&net.teams[0][0].key(), MESHTASTIC_BYTES).unwrap().unwrap();
    let before = hearer.status().unwrap().stale;
    hearer.hear_datagram(&datagram).unwrap();
    assert!(is_revoked(&hearer, &net.teams[0][0]));
    assert!(before.is_some() && hearer.status().unwrap().stale == before);
    assert!(matches!(hearer.is_trusted(&sender.key()), Err(Error::Stale(_))));
}

#[test]
fn without_the_members_secret_a_datagram_says_nothing() {
    let net = Network::new();
    let (tablet, revocation) = (&net.teams[0][4], net.revoke(&net.teams[0][0], &net.teams[0][4]));
    let sender = net.device(&net.teams[1][3], std::slice::from_ref(&revocation));
    let [one, other] = [(); 2].map(|()| sender.datagram(&tablet.key(), IPHONE_BYTES).unwrap().unwrap());
    let pieces: HashSet<&[u8]> = one.windows(4).collect();
    for bytes in [&other, revocation.bytes(), &tablet.enrollment().id().0] {
        assert!(!bytes.windows(4).any(|piece| pieces.contains(piece)));
    }
    let identity = Identity { members_secret: None, ..tablet.identity() };
    let newcomer = Device::open(net.platform(), identity, Settings::default()).unwrap();
    assert_eq!(newcomer.hear_datagram(&one).unwrap(), Heard::Unreadable);
}

#[test]
fn news_is_sent_at_once_then_ever_more_rarely_and_in_the_end_no_more() {
    let net = Network::new();
    let device = net.device(&net.teams[1][3], &[]);
    let mut radio = device.broadcast(IPHONE_BYTES).unwrap();
    assert!(sending_turns(&mut radio, 3).is_empty());
    let subkey = net.enroll(&net.teams[0][3], Role::Subkey);
    let unsent = [subkey.enrollment(), net.revoke(&net.teams[0][3], &subkey)];
    give(&device, &[&[net.revoke(&net.teams[0][0], &net.teams[0][4])], &unsent[..]].concat());

    let sent = (0..2 * ALL_TURNS).map(|_| radio.next_turn().unwrap());
    let (pieces, others): (Vec<_>, Vec<_>) =
        sent.partition(|it| it.as_ref().is_some_and(|it| it.len() != SHORT_BYTES));
    let turns = others.iter().positions(Option::is_some).collect_vec();
    assert_eq!((turns.len(), turns[0], pieces.len()), (12, 0, 2 * 3), "{turns:?}");
    for (doublings, (earlier, later)) in (1..).zip(turns.iter().tuple_windows()) {
        assert!((1 << (doublings - 1)..=1 << doublings).contains(&(later - earlier)), "{turns:?}");
    }
}

#[test]
fn after_an_outage_the_repeats_begin_anew_but_not_for_ever() {
    let net = Network::new();
    let device = net.device(&net.teams[1][3], &[net.revoke(&net.teams[0][0], &net.teams[0][4])]);
    let mut radio = device.broadcast(256).unwrap();
    let early = [(); 6].map(|()| {
        let turns = sending_turns(&mut radio, 2 * ALL_TURNS);
        radio.resend_last(2 * ALL_TURNS as u64);
        turns.iter().filter(|turn| **turn < 15).count() >= 4
    });
    assert_eq!(early, [true, true, true, true, true, false]);
}

#[test]
fn what_was_last_sent_before_an_outage_does_not_begin_anew() {
    let net = Network::new();
    let device = net.device(&net.teams[1][3], &[net.revoke(&net.teams[0][0], &net.teams[0][4])]);
    let mut radio = device.broadcast(256).unwrap();
    sending_turns(&mut radio, 2 * ALL_TURNS);
    radio.resend_last(ALL_TURNS as u64);
    assert!(sending_turns(&mut radio, 100).is_empty());
}

#[test]
fn after_a_restart_the_latest_goes_first_and_every_other_follows() {
    let net = Network::new();
    let history = net.teams.iter().map(|team| net.revoke(&team[0], &team[4])).collect_vec();
    let mut radio = net.device(&net.teams[1][3], &history).broadcast(IPHONE_BYTES).unwrap();
    let hearer = net.device(&net.teams[2][3], &[]);
    let heard = hearer.hear_datagram(&radio.next_turn().unwrap().unwrap()).unwrap();
    assert_eq!(heard, Heard::Revoked { key: net.teams[23][4].key() });
    let sent = (0..ALL_TURNS).filter_map(|_| radio.next_turn().unwrap()).collect_vec();
    sent.iter().for_each(|datagram| _ = hearer.hear_datagram(datagram).unwrap());
    assert!(net.teams.iter().all(|team| is_revoked(&hearer, &team[4])));
    let short = sent.iter().filter(|datagram| datagram.len() == SHORT_BYTES).count();
    // Each goes whole once, in three pieces, and the latest five twice.
    assert!(
        short < 4 * history.len() && sent.len() - short == 3 * (history.len() + 5),
        "{short} of {}",
        sent.len()
    );
}

#[test]
fn in_a_crowd_each_passes_it_on_once_and_few_repeat_it() {
    let net = Network::new();
    let tablet = &net.teams[0][4];
    let devices = net.teams[1..13].iter().map(|team| net.device(&team[3], &[])).collect_vec();
    let mut radios = devices.iter().map(|device| device.broadcast(IPHONE_BYTES).unwrap()).collect_vec();
    let (mut sent, mut all) = (vec![0; radios.len()], 0);
    for turn in 0..ALL_TURNS {
        if turn == 1 {
            give(&devices[0], &[net.revoke(&net.teams[0][0], tablet)]);
        }
        for sender in 0..radios.len() {
            let Some(datagram) = radios[sender].next_turn().unwrap() else { continue };
            sent[sender] += usize::from(datagram.len() == SHORT_BYTES);
            all += 1;
            for hearer in (0..radios.len()).filter(|hearer| *hearer != sender) {
                radios[hearer].hear(&datagram).unwrap();
            }
        }
    }
    assert!(devices.iter().all(|device| is_revoked(device, tablet)) && !sent.contains(&0));
    assert!(sent.iter().sum::<usize>() < 12 * radios.len() / 3, "{sent:?}, where each alone would send 12");
    assert!(all < 18 * radios.len() / 3, "{all} with the pieces, where each alone would send 18");
}

#[test]
fn a_crate_is_announced_also_after_more_old_revocations_than_the_stores_list_holds() {
    let [root, ..] = roots();
    let revoked_by = |admin: &Member, name: String| {
        let device = admin.enroll(&name, Role::Device, "n");
        [device.enrollment(), admin.revoke(&device)]
    };
    let mut facts = Vec::new();
    let mut admins = Vec::new();
    for region in 0..4 {
        let coordinator = root.enroll(&format!("region {region}"), Role::Admin, "n");
        facts.push(coordinator.enrollment());
        for team in 0..16 {
            let admin = coordinator.enroll(&format!("team {region} {team}"), Role::Admin, "n");
            facts.push(admin.enrollment());
            facts.extend((0..4).flat_map(|n| revoked_by(&admin, format!("old {region} {team} {n}"))));
            admins.push(admin);
        }
    }
    let relay = holding(&root, &facts);
    let mut radio = relay.broadcast(233).unwrap();
    sending_turns(&mut radio, 2 * ALL_TURNS);

    let news = (0..20).flat_map(|n| revoked_by(&admins[0], format!("crate {n}"))).collect_vec();
    give(&relay, &news);
    let sent: HashSet<_> = (0..100).filter_map(|_| radio.next_turn().unwrap()).collect();
    let heard = sent.iter().map(|datagram| format!("{:?}", relay.hear_datagram(datagram).unwrap()));
    assert_eq!(heard.unique().count(), 20);
}

/// Sends all that `sender` has to say, and loses every third datagram.
fn over_a_lossy_radio(sender: &Device, hearer: &Device, max_bytes: usize) {
    let [mut sending, mut hearing] = [sender, hearer].map(|device| device.broadcast(max_bytes).unwrap());
    for (count, datagram) in (0..ALL_TURNS).filter_map(|_| sending.next_turn().unwrap()).enumerate() {
        assert!(datagram.len() <= max_bytes);
        if count % 3 != 0 {
            hearing.hear(&datagram).unwrap();
        }
    }
}

#[test]
fn a_second_sponsors_revocation_reaches_a_hearer_that_knows_only_the_first() {
    for max_bytes in [IPHONE_BYTES, 256] {
        let net = Network::new();
        let (stolen, deputy) = (&net.teams[0][1], &net.teams[3][0]);
        let copy = net.enroll_again(deputy, stolen, Role::Device);
        let sender = net.device(&net.root, &[copy.enrollment(), net.revoke(deputy, &copy)]);
        let hearer = net.device(&net.teams[1][1], &[]);
        over_a_lossy_radio(&sender, &hearer, max_bytes);
        assert!(is_revoked(&hearer, stolen));
    }
}

#[test]
fn a_revocation_by_four_guardians_crosses_a_radio_that_it_does_not_fit() {
    for max_bytes in [IPHONE_BYTES, 256] {
        let root = Member::founder("root");
        let pool = (0..4).map(|n| root.enroll(&format!("guardian {n}"), Role::Device, "")).collect_vec();
        let stolen =
            root.enroll_guarded("admin", Role::Admin, "", Guardians::new(pool.iter().map(Member::key), 4));
        let [sender, hearer] = [0, 1].map(|n| holding(&pool[n], &[stolen.enrollment()]));
        give(&sender, &[pool[0].revoke_with(&stolen, &pool.iter().collect_vec())]);
        over_a_lossy_radio(&sender, &hearer, max_bytes);
        assert!(is_revoked(&hearer, &stolen));
    }
}

/// A radio whose news is a second sponsor's revocation of `stolen`, and that sponsor's enrollment of it.
fn announcing_a_second_sponsors(net: &Network, stolen: &Member) -> (Broadcast, Fact) {
    let deputy = &net.teams[3][0];
    let copy = net.enroll_again(deputy, stolen, Role::Device);
    let sender = net.device(&net.root, &[copy.enrollment(), net.revoke(deputy, &copy)]);
    (sender.broadcast(IPHONE_BYTES).unwrap(), copy.enrollment())
}

#[test]
fn a_hearer_that_joins_no_pieces_gets_every_repeat_for_a_key_with_two_sponsors() {
    let net = Network::new();
    let (mut radio, copy) = announcing_a_second_sponsors(&net, &net.teams[0][1]);
    let hearer = net.device(&net.teams[1][1], &[copy]);
    let sent = (0..2 * ALL_TURNS).filter_map(|_| radio.next_turn().unwrap());
    let heard = sent.map(|datagram| hearer.hear_datagram(&datagram).unwrap());
    assert_eq!(
        heard.filter(|it| matches!(it, Heard::Revoked { .. } | Heard::AlreadyRevoked { .. })).count(),
        12
    );
}

#[test]
fn neighbours_that_repeat_the_short_form_do_not_silence_the_whole() {
    let net = Network::new();
    let (stolen, hearer) = (&net.teams[0][1], net.device(&net.teams[1][1], &[]));
    let (mut radio, _) = announcing_a_second_sponsors(&net, stolen);
    let mut hearing = hearer.broadcast(IPHONE_BYTES).unwrap();
    let short = radio.next_turn().unwrap().unwrap();
    for _ in 0..100 {
        (0..3).for_each(|_| _ = radio.hear(&short).unwrap());
        if let Some(datagram) = radio.next_turn().unwrap() {
            hearing.hear(&datagram).unwrap();
        }
    }
    assert!(is_revoked(&hearer, stolen));
}

#[test]
fn one_neighbour_that_sends_both_forms_costs_no_repeat() {
    let [alone, echoed] = [false, true].map(|is_echoed| {
        let net = Network::new();
        let (mut radio, _) = announcing_a_second_sponsors(&net, &net.teams[0][1]);
        let mut sent = 0;
        for _ in 0..2 * ALL_TURNS {
            let Some(datagram) = radio.next_turn().unwrap() else { continue };
            sent += 1;
            if is_echoed {
                radio.hear(&datagram).unwrap();
            }
        }
        sent
    });
    assert_eq!(alone, echoed);
}

#[test]
fn a_revocation_in_pieces_is_sent_no_more_often_than_any_other() {
    let net = Network::new();
    let mut radio = net.device(&net.teams[1][3], &[net.depose(2)]).broadcast(IPHONE_BYTES).unwrap();
    assert_eq!(sending_turns(&mut radio, 2 * ALL_TURNS).len(), 10 * 2 + 2 * 5);
}

#[test]
fn a_sender_that_knows_only_the_second_sponsor_reaches_a_hearer_that_knows_only_the_first() {
    let net = Network::new();
    let (stolen, deputy) = (net.enroll(&net.teams[0][0], Role::Device), &net.teams[3][0]);
    let copy = net.enroll_again(deputy, &stolen, Role::Device);
    let sender = net.device(&net.root, &[copy.enrollment(), net.revoke(deputy, &copy)]);
    let hearer = net.device(&net.teams[1][1], &[stolen.enrollment()]);
    over_a_lossy_radio(&sender, &hearer, 256);
    assert!(is_revoked(&hearer, &stolen), "it names the other enrollment");
}

#[test]
fn so_it_does_over_a_radio_that_the_whole_revocation_does_not_fit() {
    let net = Network::new();
    let stolen = net.enroll(&net.teams[0][0], Role::Device);
    let (mut radio, _) = announcing_a_second_sponsors(&net, &stolen);
    let hearer = net.device(&net.teams[1][1], &[stolen.enrollment()]);
    let mut hearing = hearer.broadcast(IPHONE_BYTES).unwrap();
    (0..64).filter_map(|_| radio.next_turn().unwrap()).for_each(|it| _ = hearing.hear(&it).unwrap());
    assert!(is_revoked(&hearer, &stolen));
}

#[test]
fn a_radio_too_small_for_the_whole_revocation_even_in_pieces_sends_the_short_form() {
    let net = Network::new();
    let stolen = &net.teams[0][1];
    let copy = net.enroll_again(&net.teams[3][0], stolen, Role::Device);
    let sender = net.device(&net.root, &[copy.enrollment(), net.revoke(&net.root, stolen)]);
    let hearer = net.device(&net.teams[1][1], &[]);
    let [mut radio, mut hearing] = [&sender, &hearer].map(|device| device.broadcast(36).unwrap());
    (0..100).filter_map(|_| radio.next_turn().unwrap()).for_each(|it| _ = hearing.hear(&it).unwrap());
    assert!(is_revoked(&hearer, stolen));
}

/// Each of 200 teams has lost two tablets. Then one more team enrolls six: returns those, and their revocations.
fn an_old_network(net: &Network) -> (Vec<Fact>, Vec<Member>, Vec<Fact>) {
    let mut history = Vec::new();
    for _ in 0..200 {
        let admin = net.enroll(&net.coordinators[0], Role::Admin);
        history.push(admin.enrollment());
        for lost in [(); 2].map(|()| net.enroll(&admin, Role::Device)) {
            history.extend([lost.enrollment(), net.revoke(&admin, &lost)]);
        }
    }
    let stolen = (0..6).map(|_| net.enroll(&net.teams[0][0], Role::Device)).collect_vec();
    let news = stolen.iter().map(|tablet| net.revoke(&net.teams[0][0], tablet)).collect();
    (history, stolen, news)
}

fn revoked_within(turns: usize, radio: &mut Broadcast, hearer: &Device, stolen: &[Member]) -> usize {
    let mut hearing = hearer.broadcast(IPHONE_BYTES).unwrap();
    for datagram in (0..turns).filter_map(|_| radio.next_turn().unwrap()) {
        hearing.hear(&datagram).unwrap();
    }
    stolen.iter().filter(|tablet| is_revoked(hearer, tablet)).count()
}

#[test]
fn in_an_old_network_a_teams_news_outlasts_a_restart() {
    let net = Network::new();
    let (history, stolen, news) = an_old_network(&net);
    let (sender, hearer) = net.pair(&stolen.iter().map(Member::enrollment).collect_vec());
    give(&sender, &history);
    give(&sender, &news);
    let mut radio = sender.broadcast(IPHONE_BYTES).unwrap();
    assert_eq!(revoked_within(1000, &mut radio, &hearer, &stolen), stolen.len());
}

#[test]
fn a_backlog_of_old_revocations_pushes_out_no_news_whichever_comes_first() {
    let net = Network::new();
    let (history, stolen, news) = an_old_network(&net);
    for arrivals in [[&history, &news], [&news, &history]] {
        let (sender, hearer) = net.pair(&stolen.iter().map(Member::enrollment).collect_vec());
        let mut radio = sender.broadcast(IPHONE_BYTES).unwrap();
        for facts in arrivals {
            give(&sender, facts);
        }
        assert_eq!(revoked_within(1500, &mut radio, &hearer, &stolen), stolen.len());
    }
}

#[test]
fn a_radio_sends_a_revocation_whose_enrollment_only_the_hearer_holds() {
    let net = Network::new();
    let (admin, new_admin) = (&net.teams[0][0], net.enroll(&net.coordinators[0], Role::Admin));
    let mut stolen = [admin, admin, &new_admin].map(|sponsor| net.enroll(sponsor, Role::Device)).to_vec();
    // The sender knows this one only under a sponsor who has fallen.
    stolen.push(net.enroll_again(admin, &net.teams[2][4], Role::Device));
    let signers = [admin, &stolen[1], &new_admin, admin];
    let news = signers.iter().zip(&stolen).map(|(signer, key)| net.revoke(signer, key)).collect_vec();
    for restarts in [false, true] {
        let (sender, hearer) = net.pair(&[net.depose(2)]);
        give(&hearer, &stolen.iter().chain([&new_admin]).map(Member::enrollment).collect_vec());
        let mut radio = sender.broadcast(IPHONE_BYTES).unwrap();
        give(&sender, &news);
        if restarts {
            radio = sender.broadcast(IPHONE_BYTES).unwrap();
        }
        assert_eq!(revoked_within(200, &mut radio, &hearer, &stolen), stolen.len());
    }
}

#[test]
fn a_teams_news_outlasts_a_backlog_and_then_a_restart() {
    let net = Network::new();
    let (history, stolen, news) = an_old_network(&net);
    let (sender, hearer) = net.pair(&stolen.iter().map(Member::enrollment).collect_vec());
    for facts in [news, history, an_old_network(&net).0] {
        give(&sender, &facts);
    }
    let mut radio = sender.broadcast(IPHONE_BYTES).unwrap();
    assert_eq!(revoked_within(1500, &mut radio, &hearer, &stolen), stolen.len());
}

#[test]
fn the_pieces_of_hundreds_of_revocations_are_joined() {
    let net = Network::new();
    let stolen = (0..300).map(|_| net.enroll(&net.root, Role::Device)).collect_vec();
    let (sender, hearer) = net.pair(&stolen.iter().map(Member::enrollment).collect_vec());
    let [mut radio, mut hearing] = [&sender, &hearer].map(|device| device.broadcast(100).unwrap());
    give(&sender, &stolen.iter().map(|tablet| net.revoke(&net.root, tablet)).collect_vec());
    (0..900).filter_map(|_| radio.next_turn().unwrap()).for_each(|it| _ = hearing.hear(&it).unwrap());
    assert_eq!(stolen.iter().filter(|tablet| is_revoked(&hearer, tablet)).count(), stolen.len());
}

#[test]
fn after_a_restart_unattached_revocations_cost_the_latest_revocations_no_repeats() {
    let net = Network::new();
    let (sender, hearer) = net.pair(&[]);
    let (admin, teams) = (&net.teams[20][0], &net.teams[10..18]);
    give(&sender, &(0..12).map(|_| net.revoke(admin, &net.enroll(admin, Role::Device))).collect_vec());
    give(&sender, &teams.iter().map(|team| net.revoke(&team[0], &team[4])).collect_vec());
    let mut radio = sender.broadcast(IPHONE_BYTES).unwrap();
    sending_turns(&mut radio, 200);
    (0..ALL_TURNS)
        .filter_map(|_| radio.next_turn().unwrap())
        .for_each(|it| _ = hearer.hear_datagram(&it).unwrap());
    assert!(teams.iter().all(|team| is_revoked(&hearer, &team[4])));
}

#[test]
fn after_a_restart_an_earlier_revocation_reaches_a_hearer_that_knows_another_sponsor() {
    assert_an_earlier_one_goes_whole(256);
}

#[test]
fn and_so_it_does_in_pieces() {
    assert_an_earlier_one_goes_whole(IPHONE_BYTES);
}

fn assert_an_earlier_one_goes_whole(max_bytes: usize) {
    let net = Network::new();
    let (stolen, deputy) = (net.enroll(&net.teams[0][0], Role::Device), &net.teams[3][0]);
    let copy = net.enroll_again(deputy, &stolen, Role::Device);
    let sender = net.device(&net.root, &[copy.enrollment(), net.revoke(deputy, &copy)]);
    for later in (0..10).map(|_| net.enroll(deputy, Role::Device)) {
        give(&sender, &[later.enrollment(), net.revoke(deputy, &later)]);
    }
    let hearer = net.device(&net.teams[1][1], &[stolen.enrollment()]);
    let mut radio = sender.broadcast(max_bytes).unwrap();
    assert_eq!(revoked_within(ALL_TURNS, &mut radio, &hearer, &[stolen]), 1, "it never went whole");
}

/// Only the hearer knows of the handover.
fn assert_it_is_sent_beside_its_sponsors_fall(is_fall_first: bool, revoker: fn(&Network) -> &Member) {
    let net = Network::new();
    let stolen = net.teams[0][4].clone();
    let copy = net.enroll_again(&net.teams[1][0], &stolen, Role::Device);
    let hearer = net.device(&net.teams[2][3], &[copy.enrollment(), net.depose(0)]);
    let station = net.device(&net.teams[3][3], &[]);
    let (mut radio, mut news) =
        (station.broadcast(235).unwrap(), [net.revoke(revoker(&net), &stolen), net.depose(0)]);
    news.rotate_left(is_fall_first.into());
    give(&station, &news[..1]);
    radio.next_turn().unwrap();
    give(&station, &news[1..]);
    assert_eq!(revoked_within(ALL_TURNS, &mut radio, &hearer, &[stolen]), 1, "it is never sent");
    sending_turns(&mut radio, ALL_TURNS);
    assert!(sending_turns(&mut radio, ALL_TURNS).is_empty(), "it is sent for ever");
    give(&station, &[copy.enrollment()]);
    let late = net.device(&net.teams[2][2], &[copy.enrollment(), net.depose(0)]);
    assert_eq!(
        revoked_within(1, &mut radio, &late, &[copy]),
        1,
        "its live enrollment does not bring it back"
    );
}

#[test]
fn a_radio_sends_a_live_signers_revocation_of_a_cut_off_key() {
    assert_it_is_sent_beside_its_sponsors_fall(true, |net| &net.root);
}

#[test]
fn and_goes_on_repeating_it_if_the_key_is_cut_off_later() {
    assert_it_is_sent_beside_its_sponsors_fall(false, |net| &net.root);
}

#[test]
fn and_sends_that_of_the_fallen_sponsor() {
    assert_it_is_sent_beside_its_sponsors_fall(true, |net| &net.teams[0][0]);
}

#[test]
fn nor_does_a_fallen_team_hold_up_anothers_unattached_revocation() {
    let net = Network::new();
    let (coordinator, neighbour) = (&net.coordinators[0], &net.teams[net.coordinators.len()][0]);
    let team = (0..20).map(|_| net.enroll(&net.teams[0][0], Role::Device)).collect_vec();
    let stolen = [(); 2].map(|()| net.enroll(neighbour, Role::Device));
    for falls in [false, true] {
        let known = team.iter().chain(&stolen[..1]).map(Member::enrollment).collect_vec();
        let station = net.device(&net.teams[3][3], &known);
        let hearer = net.device(&net.teams[2][3], &stolen.each_ref().map(Member::enrollment));
        let mut radio = station.broadcast(235).unwrap();
        let fallen = team.iter().chain(falls.then_some(&net.teams[0][0]));
        give(&station, &fallen.map(|member| net.revoke(coordinator, member)).collect_vec());
        sending_turns(&mut radio, 30);
        give(&station, &stolen.each_ref().map(|tablet| net.revoke(neighbour, tablet)));
        let why = if falls { "it waits behind the fallen team" } else { "the control" };
        assert_eq!(revoked_within(100, &mut radio, &hearer, &stolen), 2, "{why}");
    }
}

fn assert_either_order_outlasts_a_second_sponsor(net: &Network, revoker: &Member) {
    let (admin, tablet) = (&net.teams[0][0], &net.teams[0][4]);
    let sender = net.device(&net.teams[1][3], &[net.revoke(revoker, tablet), net.depose(0)]);
    for order in [[tablet, admin], [admin, tablet]] {
        let hearer = net.device(&net.teams[2][3], &[]);
        for key in order.map(Member::key) {
            let heard = hearer.hear_datagram(&sender.datagram(&key, 235).unwrap().unwrap()).unwrap();
            assert_eq!(heard, Heard::Revoked { key }, "it is dropped");
        }
        hearer.add_facts(&[net.enroll_again(&net.teams[1][0], tablet, Role::Device).enrollment()]).unwrap();
        assert!(hearer.trust().unwrap().is_revoked(&tablet.key()).unwrap());
    }
}

#[test]
fn the_revocation_of_a_cut_off_key_is_taken() {
    let net = Network::new();
    assert_either_order_outlasts_a_second_sponsor(&net, &net.root);
}

#[test]
fn also_if_the_fallen_admin_has_signed_it() {
    let net = Network::new();
    assert_either_order_outlasts_a_second_sponsor(&net, &net.teams[0][0]);
}

#[test]
fn also_if_the_key_has_revoked_itself() {
    let net = Network::new();
    assert_either_order_outlasts_a_second_sponsor(&net, &net.teams[0][4]);
}

#[test]
fn also_from_a_single_datagram_whose_sender_knows_of_the_handover() {
    let net = Network::new();
    let (tablet, successor) = (&net.teams[0][4], &net.teams[1][0]);
    let copy = net.enroll_again(successor, tablet, Role::Device);
    let sender = net.device(&net.root, &[copy.enrollment(), net.depose(0), net.revoke(&net.root, &copy)]);
    let hearer = net.device(&net.teams[2][3], &[net.depose(0)]);
    let heard = hearer.hear_datagram(&sender.datagram(&tablet.key(), 1300).unwrap().unwrap()).unwrap();
    assert_eq!(heard, Heard::Revoked { key: tablet.key() }, "it is dropped");
}

#[test]
fn also_from_a_single_datagram_whose_sender_has_not_heard_of_the_handover() {
    let net = Network::new();
    let copy = net.enroll_again(&net.teams[1][0], &net.teams[0][4], Role::Device);
    let sender = net.device(&net.root, &[net.revoke(&net.root, &net.teams[0][4])]);
    let hearer = holding(&net.teams[2][3], &copy.chain);
    let heard = hearer.hear_datagram(&sender.datagram(&copy.key(), 1300).unwrap().unwrap()).unwrap();
    assert_eq!(heard, Heard::Revoked { key: copy.key() });
}

/// The short form leaves out the consent that its enrollment has, so without that the hearer cannot tell it from a forgery.
#[test]
#[should_panic(expected = "it cannot be verified")] // Known issue: bug 4256.
fn also_if_that_datagram_has_room_only_for_the_short_form() {
    let net = Network::new();
    let (tablet, successor) = (&net.teams[0][4], &net.teams[1][0]);
    let copy = net.enroll_again(successor, tablet, Role::Device);
    let sender = net.device(&net.root, &[copy.enrollment(), net.depose(0), net.revoke(&net.root, &copy)]);
    let hearer = net.device(&net.teams[2][3], &[net.depose(0)]);
    let heard =
        hearer.hear_datagram(&sender.datagram(&tablet.key(), IPHONE_BYTES).unwrap().unwrap()).unwrap();
    assert_eq!(heard, Heard::Revoked { key: tablet.key() }, "it cannot be verified");
}

#[test]
#[should_panic(expected = "the pieces are not joined")] // Known issue: bug 11917.
fn a_device_joins_pieces_without_a_broadcast_of_its_own() {
    let net = Network::new();
    let (stolen, hearer) = (&net.teams[0][1], net.device(&net.teams[1][1], &[]));
    let (mut radio, _) = announcing_a_second_sponsors(&net, stolen);
    (0..100).filter_map(|_| radio.next_turn().unwrap()).for_each(|it| _ = hearer.hear_datagram(&it).unwrap());
    assert!(is_revoked(&hearer, stolen), "the pieces are not joined");
}
