//! What a full disk takes, and what becomes of the revocations that have no room.

use super::*;

#[test]
fn a_full_disk_takes_800_answers_vouches_and_passes_them_on_after_a_restart() {
    let scene = Scene::new();
    let net = &scene.net;
    let (history, junk) = scene.junk(&net.teams[0][4], Role::Subkey, 800);
    let tablet = scene.full_tablet(&history);
    let carrier = net.device(&net.teams[20][4], &[&history[..], &junk, &scene.revocation()].concat());
    assert_eq!(meet(&carrier, &tablet)[1].outcome, Outcome::Complete);
    drop(tablet);
    let (tablet, peer) = (scene.start_on(scene.own_disks()), net.device(&net.teams[8][4], &history));
    assert_eq!(meet(&peer, &tablet).map(|report| report.outcome), [Outcome::Complete; 2]);
    assert!(junk.iter().all(|fact| peer.fact(&fact.id()).unwrap().is_some()));
    assert!(is_revoked(&peer, scene.stolen()) && peer.is_trusted(&net.teams[5][3].key()).unwrap());
    assert!(scene.comes_to_trust(&tablet, &history, &net.teams[5][3]));
    assert!(!tablet.is_trusted(&scene.stolen().key()).unwrap());
    // The thief is refused, and is shown why.
    let thief = net.device(scene.stolen(), &[]);
    assert_eq!(meet(&thief, &tablet)[1].outcome, Outcome::Refused);
    assert!(is_revoked(&thief, scene.stolen()));
}

#[test]
fn what_a_full_disk_has_acknowledged_outlasts_a_power_loss_and_the_loss_of_any_file() {
    let scene = Scene::new();
    let tablet = scene.full_tablet(&[]);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    for folder in 0..2 {
        for name in scene.disks[folder].list().unwrap() {
            let disks = scene.disks.each_ref().map(FaultyDisk::durable);
            _ = disks[folder].remove(&name);
            let tablet = scene.start_on(disks);
            assert!(!scene.comes_to_trust(&tablet, &[], scene.stolen()), "{name}");
            assert!(is_revoked(&tablet, scene.stolen()), "{name}");
        }
    }
}

#[test]
fn a_disk_that_fails_every_write_answers_about_other_keys_and_hands_the_revocation_on() {
    let scene = Scene::new();
    let (net, tablet) = (&scene.net, scene.full_tablet(&[]));
    assert!(scene.comes_to_trust(&tablet, &[], &net.teams[5][3]));
    scene.disks.iter().for_each(|disk| disk.fail_writes_after(0, ErrorKind::Other));
    meet(&net.device(&net.teams[20][4], &scene.revocation()), &tablet);
    assert!(
        tablet.is_trusted(&net.teams[5][3].key()).unwrap()
            && tablet.is_trusted(&scene.stolen().key()).is_err()
    );
    let peer = net.device(&net.teams[8][4], &[]);
    assert!(meet(&peer, &tablet)[0].witnessed && is_revoked(&peer, scene.stolen()));
    scene.disks.iter().for_each(FaultyDisk::stop_failing);
    assert!(scene.comes_to_trust(&tablet, &[], &net.teams[5][3]) && is_revoked(&tablet, scene.stolen()));
}

#[test]
fn a_stolen_tablet_neither_stops_a_full_disks_answers_nor_keeps_out_its_own_revocation() {
    let scene = Scene::new();
    let net = &scene.net;
    let (history, junk) = scene.junk(scene.stolen(), Role::Subkey, 5200);
    let tablet = scene.full_tablet(&history);
    scene.flood(&tablet, &junk);
    assert!(scene.comes_to_trust(&tablet, &history, &net.teams[1][3]));
    meet(&net.device(&net.teams[20][4], &scene.revocation()), &tablet);
    let peer = net.device(&net.teams[8][4], &[]);
    assert!(meet(&peer, &tablet)[0].witnessed && is_revoked(&peer, scene.stolen()));
}

/// Being well again and catching up is not enough, since the next witnesses may not have heard.
#[test]
fn a_revocation_that_a_stolen_admin_has_crowded_out_never_gives_a_yes() {
    let scene = Scene::new();
    let net = &scene.net;
    let (history, junk) = scene.junk(&net.teams[1][0], Role::Device, 5200);
    let tablet = scene.full_tablet(&history);
    scene.flood(&tablet, &junk);
    let carrier = net.device(&net.teams[20][4], &scene.revocation());
    meet(&carrier, &tablet);
    let tablet = scene.start_on(scene.disks.each_ref().map(FaultyDisk::durable));
    assert!(!scene.comes_to_trust(&tablet, &history, scene.stolen()), "a wrong yes");
    meet(&carrier, &tablet);
    tablet.declare_handed_in_again().unwrap();
    assert!(scene.comes_to_trust(&tablet, &history, &net.teams[5][3]) && is_revoked(&tablet, scene.stolen()));
}

#[test]
fn a_dropped_key_gets_no_meeting_and_no_yes_but_its_teammates_get_both() {
    let scene = Scene::new();
    let (net, (_, _, history, _)) = (&scene.net, scene.crowded_out());
    let tablet = scene.start_on(scene.disks.each_ref().map(FaultyDisk::durable));
    assert_eq!(
        meet(&net.device(scene.stolen(), &[]), &tablet)[1].outcome,
        Outcome::Refused,
        "a thief got a meeting"
    );
    assert!(!scene.comes_to_trust(&tablet, &history, scene.stolen()), "a wrong yes");
    assert_ne!(
        meet(&net.device(&net.teams[1][3], &[]), &tablet)[1].outcome,
        Outcome::Refused,
        "a teammate got none"
    );
    assert!(scene.comes_to_trust(&tablet, &history, &net.teams[1][3]));
}

#[test]
fn two_thieves_far_apart_stop_no_other_answer_here_or_on_a_peer() {
    let scene = Scene::new();
    let net = &scene.net;
    let [first, last] =
        [&net.teams[1], net.teams.last().unwrap()].map(|team| scene.junk(&team[4], Role::Subkey, 1500));
    let history = [first.0, last.0].concat();
    let tablet = scene.full_tablet(&history);
    scene.flood(&tablet, &[first.1, last.1].concat());
    assert!(scene.comes_to_trust(&tablet, &history, &net.teams[5][3]));
    let peer = net.device(&net.teams[8][3], &history);
    meet(&peer, &tablet);
    assert!(peer.is_trusted(&net.teams[5][3].key()).unwrap());
    assert!(history.iter().all(|key| !matches!(peer.is_trusted(&key.subject().unwrap()), Ok(true))));
}

fn assert_refusals_end_by_a_meeting(is_with_the_carrier: bool) {
    let scene = Scene::new();
    let (net, (tablet, carrier, history, junk)) = (&scene.net, scene.crowded_out());
    let other = net.device(&net.teams[8][3], &[&history[..], &junk, &scene.revocation()].concat());
    for _ in 0..3 {
        scene.make_room(&tablet);
        meet(if is_with_the_carrier { &carrier } else { &other }, &tablet);
    }
    assert!(is_revoked(&tablet, scene.stolen()) && tablet.is_trusted(&net.teams[1][3].key()).unwrap());
    // Only the carrier can say that it has held back no roster.
    let held_back = meetsync::Staleness::FactsMissed { peer: Some(carrier.key()) };
    assert_eq!(tablet.status().unwrap().partly_stale, (!is_with_the_carrier).then_some(held_back));
    if !is_with_the_carrier {
        net.clock.advance(meetsync::Settings::default().stale_after);
        meet(&other, &tablet);
    }
    assert_eq!(tablet.status().unwrap().partly_stale, None);
    assert!(!tablet.is_waiting_for_disk());
}

#[test]
fn the_refusals_end_without_an_operator_when_the_carrier_comes_again() {
    assert_refusals_end_by_a_meeting(true);
}

#[test]
fn or_any_other_peer_that_has_those_revocations() {
    assert_refusals_end_by_a_meeting(false);
}

#[test]
fn but_not_when_the_carrier_comes_back_without_them() {
    let scene = Scene::new();
    let (net, (tablet, _, history, junk)) = (&scene.net, scene.crowded_out());
    let restored = net.device(&net.teams[20][4], &[&history[..], &junk].concat());
    for _ in 0..3 {
        scene.make_room(&tablet);
        meet(&restored, &tablet);
    }
    assert!(!scene.comes_to_trust(&tablet, &history, scene.stolen()), "a wrong yes");
}

#[test]
fn a_handover_and_a_compaction_neither_free_a_dropped_key_nor_stop_other_answers() {
    let scene = Scene::new();
    let (net, (tablet, ..)) = (&scene.net, scene.crowded_out());
    scene.make_room(&tablet);
    let moved = [3, 4].map(|place| net.enroll_again(&net.teams[9][0], &net.teams[1][place], Role::Device));
    let news = [moved[0].enrollment(), moved[1].enrollment(), net.depose(1)];
    for compacts in [false, true] {
        _ = compacts && tablet.compact(&mut |_, _| {}).is_ok();
        assert!(!scene.comes_to_trust(&tablet, &news, scene.stolen()), "a wrong yes");
        let peer = net.device(&net.teams[8][3], &news);
        meet(&peer, &tablet);
        assert!(!matches!(peer.is_trusted(&scene.stolen().key()), Ok(true)), "a wrong yes on its word");
        assert!(scene.comes_to_trust(&tablet, &news, &moved[0]) && peer.is_trusted(&moved[0].key()).unwrap());
    }
}

#[test]
fn an_unattached_revocation_that_no_write_took_gives_no_yes_once_its_key_is_enrolled() {
    let scene = Scene::new();
    let (net, tablet) = (&scene.net, scene.full_tablet(&[]));
    scene.make_room(&tablet);
    let lost = net.enroll(&net.teams[1][0], Role::Device);
    scene.disks.iter().for_each(|disk| disk.fail_writes_after(0, ErrorKind::Other));
    meet(&net.device(&net.teams[20][4], &[net.revoke(&net.teams[1][0], &lost)]), &tablet);
    scene.make_room(&tablet);
    assert!(!scene.comes_to_trust(&tablet, &[lost.enrollment()], &lost), "a wrong yes");
}

#[test]
fn what_no_write_took_reaches_a_peer_that_is_being_repaired() {
    let scene = Scene::new();
    let (net, tablet, disk) = (&scene.net, scene.full_tablet(&[]), Arc::<FaultyDisk>::default());
    scene.disks.iter().for_each(|disk| disk.fail_writes_after(0, ErrorKind::Other));
    tablet.add_facts(&scene.revocation()).unwrap_err();
    drop(net.device_on(disk.clone(), &net.teams[8][4], &[]));
    disk.remove("head").unwrap();
    let peer = net.restart(disk, &net.teams[8][4], settings());
    assert_eq!(meet(&tablet, &peer)[1].outcome, Outcome::Cut);
    maintain(&peer);
    assert!(is_revoked(&peer, scene.stolen()));
}

#[test]
fn no_question_gets_a_yes_for_a_key_that_another_thread_has_handed_in() {
    let scene = Scene::new();
    let (history, junk) = scene.junk(&scene.net.teams[1][0], Role::Device, 3000);
    let tablet = scene.full_tablet(&history);
    assert!(scene.comes_to_trust(&tablet, &history, &scene.net.teams[5][3]));
    let says_yes = |fact: &Fact| matches!(tablet.is_trusted(&fact.revoked_key().unwrap()), Ok(true));
    std::thread::scope(|scope| {
        for (thread, lot) in junk.chunks(750).enumerate() {
            let (scene, tablet) = (&scene, &tablet);
            scope.spawn(move || {
                for (turn, some) in lot.chunks(10).chain(lot.chunks(10)).enumerate() {
                    match (thread, turn) {
                        (0, 10) => {
                            scene.disks.iter().for_each(|it| it.fail_writes_after(0, ErrorKind::Other))
                        }
                        (0, 16) => scene.disks.iter().for_each(FaultyDisk::stop_failing),
                        (1, _) => _ = tablet.maintain(),
                        _ => {}
                    }
                    scene.flood(tablet, some);
                    assert!(!lot.iter().take(10 * turn + 10).step_by(7).any(says_yes), "a wrong yes");
                }
            });
        }
    });
    scene.flood(&tablet, &junk);
    scene.make_room(&tablet);
    assert!(scene.comes_to_trust(&tablet, &history, &scene.net.teams[5][3]) && !tablet.is_waiting_for_disk());
}

/// A subkey's enrollment is the cheapest that there is.
#[test]
fn the_usual_room_names_every_key_that_a_regions_allowance_can_enroll() {
    let (net, usual) = (Network::new(), Settings::default());
    let cost = meetsync::store::cost_of(&net.enroll(&net.teams[0][4], Role::Subkey).enrollment());
    let keys = usual.allowances.region_bytes as usize / usize::from(cost);
    // An eighth may have gone to unknown keys, and a 64th to frames that are not worth merging.
    let (room, frames) = (usual.caps.name_bytes, keys.div_ceil(128) * 10);
    println!("{keys} keys at {cost} bytes each");
    assert!(8 * keys + frames <= room - room / 8 - room / 64);
    assert!(usual.disk_reserve_bytes as usize / 2 >= room);
}

/// The allowance and the write-ahead log are both a 256th of the usual.
fn stolen_coordinator(allowances: usize) -> (Scene, Device, Vec<Fact>, Vec<Fact>) {
    let mut scene = Scene::new();
    let usual = Settings::default();
    (scene.settings.caps.wal_bytes, scene.settings.caps.name_bytes) =
        (usual.caps.wal_bytes / 256, usual.caps.name_bytes / 256);
    let thief = &scene.net.coordinators[0];
    let cost = meetsync::store::cost_of(&scene.net.enroll(thief, Role::Subkey).enrollment());
    let count = allowances * usual.allowances.region_bytes as usize / 256 / usize::from(cost);
    let (history, junk) = scene.junk(thief, Role::Subkey, count);
    let tablet = scene.full_tablet(&history);
    // Keys that nobody has enrolled take their part first.
    let (_, unknown) = scene.junk(&scene.net.teams[0][4], Role::Subkey, 250);
    for _ in 0..2 {
        meet(&scene.net.device(&scene.net.teams[20][4], &unknown), &tablet);
    }
    // One at a time costs the most room.
    junk.iter().for_each(|fact| _ = tablet.ledger().deliver(&[vec![fact.clone()]], || {}));
    drop(tablet);
    let tablet = scene.start_on(scene.own_disks());
    (scene, tablet, history, junk)
}

fn says_yes_for_any(tablet: &Device, revocations: &[Fact]) -> bool {
    revocations.iter().any(|fact| matches!(tablet.is_trusted(&fact.revoked_key().unwrap()), Ok(true)))
}

#[test]
fn a_stolen_coordinators_whole_allowance_costs_no_other_answer_and_needs_no_operator() {
    let (scene, tablet, history, junk) = stolen_coordinator(1);
    let (net, elsewhere) = (&scene.net, &scene.net.teams[23]);
    assert!(scene.comes_to_trust(&tablet, &history, &elsewhere[3]) && !says_yes_for_any(&tablet, &junk));
    assert_eq!(tablet.add_facts(&[net.revoke(&elsewhere[0], &elsewhere[5])]).unwrap(), [Intake::Stored]);
    let holder = net.device(&net.teams[22][3], &[&history[..], &junk].concat());
    for _ in 0..2 {
        scene.make_room(&tablet);
        meet(&holder, &tablet);
    }
    assert_eq!(count_held(&tablet, &junk), junk.len());
    assert_eq!(tablet.status().unwrap().partly_stale, None);
}

#[test]
fn twice_that_raises_the_alarm_which_gives_no_yes_until_the_operator_ends_it() {
    let (scene, tablet, history, junk) = stolen_coordinator(2);
    let honest = &scene.net.teams[21][3];
    scene.make_room(&tablet);
    assert!(!scene.comes_to_trust(&tablet, &history, honest) && !says_yes_for_any(&tablet, &junk));
    assert!(matches!(tablet.status().unwrap().stale, Some(Staleness::RevocationDeclined { .. })));
    give(&tablet, &junk);
    tablet.declare_handed_in_again().unwrap();
    assert!(scene.comes_to_trust(&tablet, &history, honest) && !says_yes_for_any(&tablet, &junk));
}

#[test]
fn a_cursor_outlasts_a_power_loss_before_maintenance_has_written_the_log() {
    let scene = Scene::new();
    let tablet = scene.full_tablet(&[]);
    scene.make_room(&tablet);
    let mut watcher = tablet.watch();
    give(&tablet, &scene.revocation());
    watcher.poll().unwrap();
    let cursor = watcher.cursor();
    assert!(scene.start_on(scene.disks.each_ref().map(FaultyDisk::durable)).watch_from(cursor).is_ok());
}
