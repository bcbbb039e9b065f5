//! A thief fills its subtree, at the default settings. It gets no further, and silences nobody else.

use meetsync::fact::{Body, Enrollment, Fact, Key, Role, Signer};
use meetsync::{Allowances, Caps, Device, Outcome, Settings};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{REGIONS, TEAMS, bytes_held, count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

use crate::bulk::{MB, ballast, device, dock, wait_a_day};
use crate::by_hand::{raw, tell};

/// Whether a device answers for every team but the first, which is the thief's.
fn answers_for_the_others(net: &Network, device: &Device) -> bool {
    let answers = |team: &Vec<Member>| {
        device.roster(&team[0].scope).is_ok() && device.is_trusted(&team[3].key()).is_ok()
    };
    net.teams[1..].iter().all(answers)
}

/// T3. A puppet's first enrollments allow little, and a later one states a huge figure.
#[test]
fn no_figure_that_a_thief_states_takes_it_past_its_own_allowance() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let modest = net.enroll(thief, Role::Device);
    let repeats = (0..70).map(|_| net.enroll_again(thief, &modest, Role::Device).enrollment());
    let terms = net.enroll_again(thief, &modest, Role::Subkey).enrollment().as_enrollment().unwrap().clone();
    let greedy = net.sign(thief, Body::Enrollment(Enrollment { allowance_mb: u32::MAX, ..terms }));
    let puppet =
        Member { chain: [&thief.chain[..], std::slice::from_ref(&greedy)].concat(), ..modest.clone() };
    let mut junk: Vec<Fact> =
        repeats.chain([modest.enrollment(), greedy]).chain(ballast(&net, &modest, 7 * MB)).collect();

    let (holder, victim) = (device(&net, thief, &junk), device(&net, &net.teams[21][4], &[]));
    dock(&holder, &victim);
    junk.extend(ballast(&net, &puppet, 80 * MB));
    give(&holder, &junk);
    dock(&holder, &victim);
    let held = bytes_held(&victim, &junk);
    assert!((63 * MB..=64 * MB).contains(&held), "{held} bytes");
    let work = [net.enroll(&net.teams[3][0], Role::Device).enrollment()];
    dock(&device(&net, &net.teams[20][4], &work), &victim);
    assert_eq!(count_held(&victim, &work), 1);
}

/// T4. The puppets share the root's counter in the estimate of sizes, and another sponsor enrolls each many times.
#[test]
fn no_estimate_makes_an_empty_subtree_full() {
    let net = Network::new();
    let (thief, mut setup) = (&net.teams[0][0], Vec::new());
    let history = ballast(&net, &net.teams[1][0], 9 * MB);
    let counter = |key: Key| u16::from_le_bytes([key.0[0], key.0[1]]) % 2048;
    let (sponsor, mut work) = (net.enroll(thief, Role::Admin), Vec::new());
    for _ in 0..4 {
        let secret = std::iter::repeat_with(|| net.new_key())
            .find(|key| counter(key.key()) == counter(net.root.key()));
        let puppet = net.enroll_key(
            &sponsor,
            secret.unwrap(),
            Role::Subkey,
            sponsor.scope.clone(),
            Default::default(),
        );
        setup.extend((0..64).map(|_| net.enroll_again(thief, &puppet, Role::Device).enrollment()));
        setup.extend([sponsor.enrollment(), puppet.enrollment()]);
        work.push(net.sign(&puppet, Body::Unknown { kind: 200, bytes: vec![0] }));
    }
    let history = [history, setup].concat();
    let (holder, victim) =
        (device(&net, &net.teams[20][4], &history), device(&net, &net.teams[21][4], &history));
    give(&holder, &work);
    net.meet(&holder, &victim, 3.0).assert_both(Outcome::Complete);
}

/// T4, with puppets that really are full. Their subtrees leave far more gaps than an agreement has room for.
#[test]
fn any_number_of_full_puppets_silences_only_their_thief() {
    both_ways(|order| {
        let net = Network::new();
        let allowances = meetsync::Allowances { device_bytes: 1000, ..Default::default() };
        let settings = meetsync::Settings { allowances, ..Default::default() };
        let mut sponsor = net.teams[0][0].clone();
        while sponsor.chain.len() < 6 {
            sponsor = net.enroll(&sponsor, Role::Admin);
        }
        let puppets: Vec<Member> = (0..100).map(|_| net.enroll(&sponsor, Role::Device)).collect();
        let history = [sponsor.chain.clone(), puppets.iter().map(Member::enrollment).collect()].concat();
        let junk: Vec<Fact> = puppets.iter().flat_map(|puppet| puppet.subkeys(4)).collect();
        let holder = device(&net, &net.teams[20][4], &[&history[..], &junk].concat());
        let victim = net.device_with(&net.teams[21][4], &history, settings);
        for _ in 0..3 {
            wait_a_day(&net);
            let [dialer, listener] = order([&holder, &victim]);
            net.meet(dialer, listener, 3.0).assert_both(Outcome::Partial);
            assert!(answers_for_the_others(&net, &victim) && answers_for_the_others(&net, &holder));
        }
    });
}

/// They are too many to list, but a team's admin can have enrolled none of them.
#[test]
fn a_full_team_silences_no_other_in_a_region_with_hundreds_of_admins() {
    let net = Network::new();
    let allowances = meetsync::Allowances { team_bytes: 100_000, ..Default::default() };
    let thief = &net.teams[0][0];
    let coordinator = net.coordinators.iter().find(|each| each.scope.holds(&thief.scope)).unwrap();
    let admins = (0..300).map(|_| net.enroll(coordinator, Role::Admin).enrollment());
    let admins: Vec<Fact> = admins.collect();
    let holder = device(&net, &net.teams[20][4], &[admins.clone(), ballast(&net, thief, MB)].concat());
    let victim =
        net.device_with(&net.teams[21][4], &admins, meetsync::Settings { allowances, ..Default::default() });
    net.meet(&victim, &holder, 3.0).assert_both(Outcome::Partial);
    assert!(answers_for_the_others(&net, &victim));
    assert!(victim.roster(&thief.scope).is_err());
}

/// T5.
#[test]
fn junk_that_was_declined_is_not_sent_again() {
    for revokes in [false, true] {
        let net = Network::new();
        let thief = &net.teams[0][4];
        let victims = [21, 22].map(|team| {
            let subkeys: Vec<Member> = (0..300).map(|_| net.enroll(thief, Role::Subkey)).collect();
            let revocations = subkeys.iter().filter(|_| revokes).map(|subkey| net.revoke(thief, subkey));
            let small: Vec<Fact> = subkeys.iter().map(Member::enrollment).chain(revocations).collect();
            let (holder, victim) = (device(&net, thief, &small), device(&net, &net.teams[team][4], &[]));
            dock(&holder, &victim);
            give(&holder, &ballast(&net, thief, 9 * MB));
            dock(&holder, &victim);
            victim
        });
        // Each revocation crosses once, since its key may get room later. A few keys still fit, so all are listed once more.
        if revokes {
            wait_a_day(&net);
            let work = net.filler_in(1..TEAMS, 30);
            give(&victims[0], &work);
            assert!(net.meet(&victims[0], &victims[1], 3.0).bytes < 600 * 400);
            assert!(
                count_held(&victims[1], &work) == work.len() && answers_for_the_others(&net, &victims[1])
            );
            assert!(net.meet(&victims[0], &victims[1], 3.0).bytes < 20_000);
        }
        for round in 0..4 {
            wait_a_day(&net);
            let work = net.filler_in(1..TEAMS, 30);
            give(&victims[0], &work);
            let meeting = net.meet(&victims[round % 2], &victims[1 - round % 2], 3.0);
            meeting.assert_both(Outcome::Partial);
            assert!(
                meeting.bytes < 20_000 && meeting.round_trips < 9.0,
                "{} bytes, {} round trips",
                meeting.bytes,
                meeting.round_trips
            );
            assert!(
                count_held(&victims[1], &work) == work.len() && answers_for_the_others(&net, &victims[1])
            );
        }
    }
}

#[test]
fn two_devices_that_hold_the_same_of_a_full_subtree_agree_on_it() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let [first, second] = [21, 22].map(|team| device(&net, &net.teams[team][4], &[]));
    let holder = device(&net, thief, &ballast(&net, thief, 9 * MB));
    for (from, to) in [(&holder, &first), (&first, &second)] {
        dock(from, to);
    }
    give(&first, &net.filler_in(1..TEAMS, 100));
    net.meet(&second, &first, 3.0).assert_both(Outcome::Complete);
    net.meet(&first, &second, 3.0).assert_both(Outcome::Complete);
}

/// Nine stolen keys have filled 17 subtrees at a device, seven of them in the region of team 21, which has no thief.
/// Returns that device, another that holds the same, and the keys at the top of those subtrees.
fn filled_by_many(net: &Network, caps: Caps) -> ([Device; 2], Vec<Member>) {
    let mut fillers: Vec<Member> = (0..7).map(|team| net.teams[REGIONS * team][4].clone()).collect();
    fillers.extend((0..10).map(|n| net.enroll(&net.teams[1 + n % 2][0], Role::Device)));
    let history: Vec<Fact> = fillers.iter().map(Member::enrollment).collect();
    let allowances = Allowances { device_bytes: 10_000, ..Allowances::default() };
    let settings = Settings { allowances, caps, ..Settings::default() };
    let [victim, honest] =
        [22, 23].map(|team| net.device_with(&net.teams[team][4], &history, settings.clone()));
    for filler in &fillers {
        tell(filler, &victim, vec![vec![raw(&ballast(net, filler, 0))]]);
    }
    ([victim, honest], fillers)
}

#[test]
fn one_message_for_more_full_subtrees_than_a_meeting_lists_silences_no_other() {
    let net = Network::new();
    let ([victim, honest], fillers) = filled_by_many(&net, Caps { left_out: 16, ..Caps::default() });
    dock(&victim, &honest);
    assert!(answers_for_the_others(&net, &victim));

    let one_more: Vec<Fact> = fillers.iter().map(|filler| ballast(&net, filler, 0).remove(0)).collect();
    tell(&fillers[0], &victim, vec![vec![raw(&one_more)]]);
    assert_eq!(count_held(&victim, &one_more), 0);
    assert!(answers_for_the_others(&net, &victim));
}

#[test]
fn nine_stolen_keys_do_not_make_honest_devices_leave_out_a_region() {
    both_ways(|order| {
        let net = Network::new();
        let ([victim, honest], fillers) = filled_by_many(&net, Caps::default());
        fillers.iter().for_each(|filler| give(&honest, &ballast(&net, filler, 0)));
        let work: Vec<Fact> = (0..1500).map(|version| net.roster(&net.teams[21][0], version, &[])).collect();
        give(&honest, &work);
        let [dialer, listener] = order([&victim, &honest]);
        net.meet(dialer, listener, 30.0);
        assert_eq!(count_held(&victim, &work), work.len());
        assert!(answers_for_the_others(&net, &victim));
    });
}

/// The two devices hold different junk markers there, so only a probe finds the revocation.
#[test]
fn the_revocation_of_a_full_teams_younger_device_crosses_in_the_end() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let tablets: Vec<Member> = (0..300).map(|_| net.enroll(thief, Role::Device)).collect();
    let history: Vec<Fact> = tablets.iter().map(Member::enrollment).collect();
    let allowances = Allowances { team_bytes: 2 * MB as u64, ..Allowances::default() };
    let [victim, carrier] = [20, 21].map(|team| {
        let settings = Settings { allowances, ..Settings::default() };
        let device = net.device_with(&net.teams[team][4], &history, settings);
        let puppets = (0..2000).map(|_| net.enroll(thief, Role::Device));
        give(
            &device,
            &puppets.flat_map(|key| [key.enrollment(), net.revoke(thief, &key)]).collect::<Vec<_>>(),
        );
        tell(thief, &device, ballast(&net, thief, 2 * MB).chunks(5).map(|facts| vec![raw(facts)]).collect());
        device
    });
    give(&carrier, &[net.revoke(&net.coordinators[0], &tablets[290])]);
    give(&carrier, &tablets[200..280].iter().map(|key| net.revoke(thief, key)).collect::<Vec<_>>());
    for _ in 0..10 {
        dock(&victim, &carrier);
        dock(&carrier, &victim);
    }
    assert!(is_revoked(&victim, &tablets[290]));
}
