//! A refusal gives its true reason, the step that it advises cures it, and the status agrees with the questions.

use std::sync::Arc;

use meetsync::fact::{Key, Role};
use meetsync::{Device, Error, Outcome, Settings, Staleness, Standing};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{FaultyDisk, Member, Network, roots};

/// The refusals among questions about every admin, every team and a stranger, which the status must foretell.
#[track_caller]
fn refusals(net: &Network, device: &Device) -> Vec<Staleness> {
    let about_team = |team: &Vec<Member>| device.is_allowed(&team[0].key(), &team[0].scope);
    let answers = net.teams.iter().map(about_team).chain([device.is_trusted(&Key([7; 32]))]);
    let refusal = |error| if let Error::Stale(why) = error { why } else { panic!("{error}") };
    let mut refusals: Vec<_> = answers.filter_map(Result::err).map(refusal).collect();
    refusals.dedup();
    let status = device.status().unwrap();
    match status.stale.or(status.partly_stale) {
        Some(why) => assert!(refusals.contains(&why), "{why:?} is not among {refusals:?}"),
        None => assert_eq!(refusals, []),
    }
    refusals
}

#[test]
fn a_meeting_with_a_trusted_peer_that_is_no_witness_says_that_it_does_not_count() {
    let net = Network::new();
    let (device, witness) = net.pair(&[]);
    let meeting = net.meet(&device, &net.new_device(&net.teams[3][1]), 3.0);
    meeting.assert_both(Outcome::Complete);
    assert_eq!(meeting.reports.map(|report| report.witnessed), [false, true]);
    assert_eq!(refusals(&net, &device), [Staleness::JustStarted]);
    let advice = Staleness::JustStarted.to_string();
    assert!(advice.contains("confirmed") && !advice.contains("met no"), "{advice}");

    assert!(net.meet(&device, &witness, 3.0).reports[0].witnessed);
    assert_eq!(refusals(&net, &device), []);
}

#[test]
fn a_device_whose_only_witness_is_revoked_says_so_and_cites_the_thief_for_nothing() {
    let net = Network::new();
    let (device, honest) = net.pair(&[]);
    let [admin, _, stolen, ..] = &net.teams[2][..] else { unreachable!() };
    net.meet(&device, &net.device(stolen, &[]), 3.0);
    give(&device, &[net.revoke(admin, stolen)]);

    assert_eq!(refusals(&net, &device), [Staleness::WitnessUntrusted { witness: stolen.key() }]);
    assert!(!device.status().unwrap().answers_own_team);
    let answer = device.verdict(&stolen.key(), None).unwrap();
    assert_eq!((answer.value, answer.witness), (false, None));

    net.meet(&device, &honest, 3.0);
    assert_eq!(refusals(&net, &device), []);
}

#[test]
fn after_a_short_meeting_the_status_says_that_only_some_questions_are_answered() {
    let net = Network::new();
    let (behind, ahead) = net.pair(&[]);
    give(&ahead, &net.filler_in(0..12, 6000));
    net.meet(&behind, &ahead, 2.0).assert_both(Outcome::Partial);
    let status = behind.status().unwrap();
    assert!(status.stale.is_none() && status.answers_own_team && !refusals(&net, &behind).is_empty());

    net.meet(&behind, &ahead, 60.0).assert_both(Outcome::Complete);
    assert_eq!(refusals(&net, &behind), []);
}

/// A tablet of team 2 that has just agreed on everything, and its disk.
fn fresh_tablet(net: &Network) -> (Device, Arc<FaultyDisk>) {
    let disk = Arc::<FaultyDisk>::default();
    let device = net.device_on(disk.clone(), &net.teams[2][3], &[]);
    net.meet(&device, &net.device(&net.teams[20][3], &[]), 3.0);
    assert_eq!(refusals(net, &device), []);
    (device, disk)
}

#[test]
fn a_fresh_device_answers_nothing_while_it_is_cut_off() {
    let net = Network::new();
    let (device, _) = fresh_tablet(&net);
    give(&device, &[net.depose(2)]);
    assert_eq!(refusals(&net, &device), [Staleness::Excluded]);
    assert_eq!(device.status().unwrap().stale, Some(Staleness::Excluded));

    // Whoever holds an old consent can do this, and no peer meets a subkey.
    give(&device, &[net.enroll_again(&net.teams[3][0], &net.teams[2][3], Role::Subkey).enrollment()]);
    assert_eq!(refusals(&net, &device), [Staleness::Excluded]);
    give(&device, &[net.enroll_again(&net.teams[4][0], &net.teams[2][3], Role::Device).enrollment()]);
    assert_eq!(refusals(&net, &device), []);
}

#[test]
fn nor_does_one_whose_disk_is_full_when_it_is_cut_off() {
    let net = Network::new();
    for has_second_sponsor in [false, true] {
        let (device, disk) = fresh_tablet(&net);
        if has_second_sponsor {
            give(&device, &[net.enroll_again(&net.teams[4][0], &net.teams[2][3], Role::Device).enrollment()]);
        }
        disk.fill_up();
        give(&device, &[net.depose(2)]);
        let standing = if has_second_sponsor { Standing::Trusted } else { Standing::CutOff };
        assert_eq!(device.status().unwrap().standing, standing);
        assert_eq!(refusals(&net, &device) == [Staleness::Excluded], !has_second_sponsor);
    }
}

#[test]
fn a_restart_does_not_end_that_refusal_but_a_meeting_that_brings_a_new_enrollment_does() {
    let net = Network::new();
    let ((device, disk), tablet) = (fresh_tablet(&net), &net.teams[2][3]);
    disk.fill_up();
    net.meet(&device, &net.device(&net.teams[20][3], &[net.depose(2)]), 3.0);
    drop(device);
    let device = net.restart(disk.clone(), tablet, settings());
    net.meet(&device, &net.device(&net.teams[21][3], &[]), 3.0);
    assert_eq!(refusals(&net, &device), [Staleness::Excluded]);

    disk.make_room();
    let handover = [net.depose(2), net.enroll_again(&net.teams[4][0], tablet, Role::Device).enrollment()];
    net.meet(&device, &net.device(&net.teams[20][3], &handover), 3.0).assert_both(Outcome::Complete);
    assert_eq!(refusals(&net, &device), []);
}

#[test]
fn nor_does_one_whose_own_revocation_is_declined_in_a_crowd() {
    let net = Network::new();
    let ((device, disk), team) = (fresh_tablet(&net), &net.teams[2]);
    let crowd: Vec<Member> = (0..300).map(|_| net.enroll(&team[0], Role::Device)).collect();
    give(&device, &crowd.iter().map(Member::enrollment).collect::<Vec<_>>());
    disk.fill_up();
    for member in crowd.iter().chain([&team[3]]) {
        device.add_facts(&[net.revoke(&team[0], member)]).ok();
    }
    assert!(device.is_trusted(&net.teams[20][0].key()).is_err(), "it still answers");
}

#[test]
fn a_device_that_nobody_will_meet_is_not_told_to_meet_somebody() {
    let net = Network::new();
    let device = net.device(&net.teams[2][3], &[net.depose(2)]);
    assert_eq!(refusals(&net, &device), [Staleness::Excluded]);
}

#[test]
fn nor_is_one_that_was_wiped_on_a_disk_with_no_room_for_its_own_chain() {
    let (net, disk) = (Network::new(), Arc::new(FaultyDisk::default()));
    let settings = Settings::default();
    drop(net.restart(disk.clone(), &net.root, settings.clone()));
    disk.fill_up();
    let device = net.restart(disk.clone(), &net.teams[2][3], settings);
    assert_eq!(refusals(&net, &device), [Staleness::NotCaughtUp]);

    disk.make_room();
    device.add_facts(&[net.depose(2)]).unwrap();
    assert_eq!(device.status().unwrap().standing, Standing::Unknown);
    assert_eq!(refusals(&net, &device), [Staleness::Excluded]);

    while device.maintain().unwrap() {}
    assert_eq!(device.status().unwrap().standing, Standing::CutOff);
    assert_eq!(refusals(&net, &device), [Staleness::Excluded]);
}

#[test]
fn a_wiped_root_is_told_of_no_sponsor_and_the_advice_confirms_it() {
    let (net, [founder, wiped, third]) = (Network::new(), roots());
    let founder = Device::found(net.platform(), founder.identity(), Settings::default()).unwrap();
    let third = Device::join(net.platform(), third.identity(), Settings::default()).unwrap();
    let wiped = net.new_device(&wiped);
    for device in [&wiped, &third] {
        net.meet(device, &founder, 3.0);
    }
    let why = wiped.status().unwrap().partly_stale.unwrap();
    assert_eq!(why, Staleness::Unconfirmed { branch: founder.key() });
    assert!(!why.to_string().contains("sponsor"));

    net.meet(&wiped, &third, 3.0);
    assert!(wiped.is_trusted(&founder.key()).unwrap());
}
