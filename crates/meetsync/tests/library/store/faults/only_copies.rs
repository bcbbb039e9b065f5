//! Damage must not cost facts that no peer can bring back, unless it destroys their own bytes.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Error, Settings, Staleness, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::link::meet_through;
use meetsync_testkit::network::{count_held, give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Network};

use super::support::{BEYOND_CORRECTION, LOG, Tablet, dock, find};

const SECTOR: usize = 4096;
/// In a signer summary, the key follows the length of its fact.
const SUMMARY_KEY: usize = 2;

/// A depot, and the rosters and subkeys of another team's admin, which it alone holds. They lie far from the
/// enrollments that they refer to. With `in_new_file`, they lie in a later file too.
fn depot(net: &Network, in_new_file: bool) -> (Tablet<'_>, Vec<Fact>) {
    let team = &net.teams[1];
    let tablet = Tablet::new(net, &net.teams[20][4], &net.filler_in(10..20, 100), settings());
    maintain(&tablet.device);
    if in_new_file {
        tablet.device.snapshot(&FaultyDisk::default()).unwrap();
    }
    let rosters = (1..=50).map(|version| net.roster(&team[0], version, team));
    let facts: Vec<Fact> =
        rosters.chain((0..50).map(|_| net.enroll(&team[0], Role::Subkey).enrollment())).collect();
    give(&tablet.device, &facts);
    let is_whole = |file: &Vec<u8>| file.windows(facts[0].bytes().len()).any(|it| it == facts[0].bytes());
    assert!(!tablet.store.image().values().any(is_whole), "they refer to nothing");
    (tablet, facts)
}

/// How many of `facts` it holds once it is mended, and has been given the enrollments again.
fn held_after_repair<'a>(tablet: Tablet<'a>, facts: &[Fact]) -> (Tablet<'a>, usize) {
    let tablet = tablet.mended();
    give(&tablet.device, &tablet.net.enrollments());
    maintain(&tablet.device);
    assert!(tablet.device.audit(&mut |_, _| {}).unwrap().is_sound());
    let held = count_held(&tablet.device, facts);
    (tablet, held)
}

fn lose_sector_with(tablet: &Tablet, fact: &Fact) {
    let at = find(&tablet.log(), fact.bytes());
    tablet.store.corrupt(LOG, |bytes| bytes[at - SECTOR / 2..at + SECTOR / 2].fill(0));
}

#[test]
fn a_lost_sector_costs_no_fact_that_refers_to_it() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, false);
    lose_sector_with(&tablet, &net.teams[1][0].enrollment());
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len());
}

/// So no record after the damage can be read until the signer summaries are back. The simulator found this.
#[test]
fn nor_does_damage_to_all_that_lies_before_them() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, false);
    let end = find(&tablet.log(), &facts[0].signature().0);
    tablet.store.corrupt(LOG, |bytes| bytes[..end + 10].fill(0));
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len() - 1);
}

#[test]
fn nor_does_a_file_that_is_lost_or_cut_short() {
    let net = Network::new();
    for left in [None, Some(0), Some(1000)] {
        let (tablet, facts) = depot(&net, true);
        match left {
            Some(len) => tablet.store.corrupt(LOG, |bytes| bytes.truncate(len)),
            None => tablet.store.remove(LOG).unwrap(),
        }
        let tablet = tablet.mended();
        assert!(!tablet.device.status().unwrap().caught_up);
        assert_eq!(held_after_repair(tablet, &facts).1, facts.len(), "{left:?}");
    }
}

/// Until the index is flushed, their signer summaries have no spares on disk.
#[test]
fn nor_does_a_lost_sector_among_the_newest_records() {
    let net = Network::new();
    let team = &net.teams[1];
    let facts: Vec<Fact> = (1..=50).map(|version| net.roster(&team[0], version, team)).collect();
    let tablet = Tablet::new(&net, &net.teams[20][4], &facts, Settings::default());
    lose_sector_with(&tablet, &team[0].enrollment());
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len());
}

#[test]
fn a_repair_leaves_two_copies_of_what_others_refer_to() {
    let net = Network::new();
    let member = net.teams[1][3].enrollment();
    for (bits, loses_index_between) in itertools::iproduct!([1, BEYOND_CORRECTION], [false, true]) {
        let (mut tablet, facts) = depot(&net, false);
        let summary = find(&tablet.log(), member.bytes()) + member.bytes().len();
        for at in [summary - 100, summary + SUMMARY_KEY, summary + SUMMARY_KEY + 1] {
            tablet.flip(at, bits);
            let (mended, held) = held_after_repair(tablet, &facts);
            assert_eq!(held, facts.len(), "bits {bits}, {at} of {summary}, {loses_index_between}");
            tablet = mended;
            if loses_index_between {
                tablet.files("index-").iter().for_each(|name| tablet.store.remove(name).unwrap());
                tablet = tablet.mended();
            }
        }
    }
}

#[test]
fn a_revocation_that_is_repeated_in_the_last_step_of_a_repair_is_acknowledged_and_outlasts_a_wipe() {
    let net = Network::new();
    let revocation = [net.depose(2)];
    let tablet = Tablet::new(&net, &net.teams[20][4], &revocation, settings());
    tablet.store.remove("manifest").unwrap();
    tablet.copy.restore(Default::default());
    let tablet = tablet.restart();
    assert!(tablet.device.ledger().store().maintain().unwrap());
    tablet.device.add_facts(&revocation).unwrap();
    tablet.store.restore(Default::default());
    assert_eq!(count_held(&tablet.restart().device, &revocation), 1);
}

#[test]
fn one_flipped_bit_does_not_cost_a_roster_that_was_just_signed() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let tablet = Tablet::new(&net, admin, &[], settings());
    let roster =
        tablet.device.sign_roster(admin.scope.clone(), None, vec![admin.key()], WhenStale::SignAnyway);
    let (roster, log) = (roster.unwrap(), tablet.log());
    tablet.flip(find(&log, &roster.signature().0), 0x10);
    let tablet = tablet.mended();
    assert_eq!(count_held(&tablet.device, &[roster]), 1);
    assert!(tablet.log() == log && tablet.device.status().unwrap().caught_up);
}

#[test]
fn nor_does_one_in_each_of_many_records_beside_worse_damage() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, false);
    let log = tablet.log();
    tablet.flip(find(&log, &facts[0].signature().0), BEYOND_CORRECTION);
    facts[2..].iter().for_each(|fact| tablet.flip(find(&log, &fact.signature().0), 1));
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len() - 1);
}

#[test]
fn nor_does_one_right_behind_wider_damage() {
    let net = Network::new();
    let team = &net.teams[1];
    let rosters = [1, 2, 3].map(|version| net.roster(&team[0], version, &team[..2]));
    let mut tablet = Tablet::empty(&net, &team[1], Settings::default());
    let ends = rosters.each_ref().map(|roster| {
        give(&tablet.device, std::slice::from_ref(roster));
        tablet.device.ledger().store().view().unwrap().end() as usize
    });
    let image = tablet.store.image();
    for at in ends[0]..ends[1] {
        tablet.store.restore(image.clone());
        tablet.store.corrupt(LOG, |bytes| bytes[ends[0] - 100..ends[0]].fill(0));
        tablet.flip(at, 1 << (at % 8));
        tablet.flip(ends[1] + 40, at as u8 % 2);
        tablet = tablet.mended();
        assert_eq!(count_held(&tablet.device, &rosters[1..]), 2, "byte {}", at - ends[0]);
    }
}

#[test]
fn nor_does_one_next_to_the_gap_of_an_earlier_repair() {
    let net = Network::new();
    for place in [0, 2] {
        let (tablet, facts) = depot(&net, false);
        let signature_of = |tablet: &Tablet, place: usize| find(&tablet.log(), &facts[place].signature().0);
        tablet.flip(signature_of(&tablet, 1), BEYOND_CORRECTION);
        let tablet = tablet.mended();
        tablet.flip(signature_of(&tablet, place), 1);
        assert_eq!(held_after_repair(tablet, &facts).1, facts.len() - 1);
    }
}

/// A compaction that fails can leave such a file. The simulator found this.
#[test]
fn what_a_repair_takes_from_a_file_that_was_never_synced_outlasts_a_power_loss() {
    let net = Network::new();
    let stray = net.filler(1);
    let file = Tablet::new(&net, &net.root, &stray, settings()).log();
    let cut_off = [
        net.revoke(&net.teams[1][0], &net.teams[1][4]),
        net.enroll(&net.teams[1][4], Role::Subkey).enrollment(),
    ];
    let tablet = Tablet::new(&net, &net.root, &cut_off, settings());
    tablet.device.compact(&mut |_, _| {}).unwrap();
    tablet.store.create(LOG).unwrap().write_at(&file, 0).unwrap();
    tablet.files("index-").iter().for_each(|name| tablet.store.remove(name).unwrap());
    let tablet = tablet.mended();
    assert_eq!(count_held(&tablet.device, &stray), stray.len());
    let after = net.restart(tablet.store.durable(), &net.root, settings());
    assert!(after.audit(&mut |_, _| {}).is_ok_and(|audit| audit.is_sound()));
}

#[test]
fn a_kill_a_power_loss_or_an_error_at_any_step_of_the_repair_costs_nothing_more() {
    let net = Network::new();
    let (mut tablet, facts) = depot(&net, false);
    lose_sector_with(&tablet, &net.teams[1][0].enrollment());
    tablet.flip(find(&tablet.log(), &facts[7].signature().0), 1);
    let damaged = tablet.store.image();
    for fault in [DiskFault::Kill, DiskFault::PowerLoss, DiskFault::Error] {
        for step in 0.. {
            tablet.store.restore(damaged.clone());
            tablet = tablet.restart();
            drop(tablet.device.audit(&mut |_, _| {}));
            tablet.store.fail_after(step, fault);
            let is_done = Device::maintain(&tablet.device).is_ok();
            tablet.store.stop_failing();
            // After an error it tries again, and then the power goes.
            if fault == DiskFault::Error {
                maintain(&tablet.device);
            }
            tablet.store.recover_from(if fault == DiskFault::Kill { fault } else { DiskFault::PowerLoss });
            let (mended, held) = held_after_repair(tablet, &facts);
            assert_eq!(held, facts.len(), "{fault:?} at step {step}");
            tablet = mended;
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn nor_does_a_disk_that_fills_up_or_loses_power_at_any_write_while_a_lost_file_is_made_again() {
    let net = Network::new();
    let (mut tablet, facts) = depot(&net, true);
    tablet.store.remove(LOG).unwrap();
    let damaged = tablet.store.image();
    for is_full in [true, false] {
        for step in 0.. {
            tablet.store.restore(damaged.clone());
            tablet = tablet.restart();
            if is_full {
                tablet.store.fail_writes_after(step, std::io::ErrorKind::StorageFull);
            } else {
                tablet.store.fail_after(step, DiskFault::PowerLoss);
            }
            let is_done = Device::maintain(&tablet.device).is_ok();
            tablet.store.stop_failing();
            tablet.store.recover_from(DiskFault::PowerLoss);
            tablet = tablet.mended();
            assert!(!tablet.device.status().unwrap().caught_up);
            let (mended, held) = held_after_repair(tablet, &facts);
            assert_eq!(held, facts.len(), "full: {is_full}, step {step}");
            tablet = mended;
            if is_done {
                break;
            }
        }
    }
}

/// The files are from before a wipe, when the enrollments came in another order. Their spares belong to another log.
#[test]
fn an_index_of_another_log_does_not_overwrite_the_last_copy_of_a_signer_summary() {
    let net = Network::new();
    let earlier = Tablet::empty(&net, &net.teams[20][4], settings());
    let (members, above): (Vec<Fact>, Vec<Fact>) =
        net.enrollments().into_iter().partition(|fact| fact.as_enrollment().unwrap().role == Role::Device);
    give(&earlier.device, &[above, members.into_iter().rev().collect()].concat());
    give(&earlier.device, &net.filler_in(10..20, 100));
    maintain(&earlier.device);
    for with_manifest in [false, true] {
        let (tablet, facts) = depot(&net, false);
        let mut image = tablet.store.image();
        let is_put_back = |name: &String| {
            name.starts_with("index-") || name.starts_with("cards-") || (with_manifest && name == "manifest")
        };
        let old: Vec<_> = earlier.store.image().into_iter().filter(|(name, _)| is_put_back(name)).collect();
        image.extend(old);
        tablet.store.restore(image);
        for member in &net.teams[1] {
            tablet.flip(find(&tablet.log(), member.enrollment().bytes()) + 100, BEYOND_CORRECTION);
        }
        assert_eq!(held_after_repair(tablet, &facts).1, facts.len(), "with the manifest: {with_manifest}");
    }
}

#[test]
fn nor_do_its_signer_summary_files_if_the_index_is_lost() {
    let net = Network::new();
    let earlier = Tablet::empty(&net, &net.teams[20][4], settings());
    let (members, above): (Vec<Fact>, Vec<Fact>) =
        net.enrollments().into_iter().partition(|fact| fact.as_enrollment().unwrap().role == Role::Device);
    give(&earlier.device, &[above, members.into_iter().rev().collect()].concat());
    maintain(&earlier.device);
    let (tablet, facts) = depot(&net, false);
    let mut image = tablet.store.image();
    image.retain(|name, _| !name.starts_with("index-"));
    image.extend(earlier.store.image().into_iter().filter(|(name, _)| name.starts_with("cards-")));
    tablet.store.restore(image);
    for member in &net.teams[1] {
        tablet.flip(find(&tablet.log(), member.enrollment().bytes()) + 100, BEYOND_CORRECTION);
    }
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len());
}

#[test]
fn a_lost_sector_and_a_lost_index_cost_no_fact_that_refers_to_the_sector() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, false);
    lose_sector_with(&tablet, &net.teams[1][0].enrollment());
    tablet.files("index-").iter().for_each(|name| tablet.store.remove(name).unwrap());
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len(), "once the enrollments are back");
}

#[test]
fn nor_after_a_kill_or_a_power_loss_at_any_step_of_a_flush_a_merge_or_the_repair() {
    let net = Network::new();
    let (mut tablet, facts) = depot(&net, false);
    give(&tablet.device, &net.filler_in(20..24, 400));
    let before = tablet.store.image();
    let harm = |tablet: &Tablet| {
        lose_sector_with(tablet, &net.teams[1][0].enrollment());
        tablet.files("index-").iter().for_each(|name| tablet.store.remove(name).unwrap());
    };
    for (fault, is_repair) in itertools::iproduct!([DiskFault::Kill, DiskFault::PowerLoss], [false, true]) {
        for step in 0.. {
            tablet.store.restore(before.clone());
            is_repair.then(|| harm(&tablet));
            tablet = tablet.restart();
            tablet.store.fail_after(step, fault);
            let store = tablet.device.ledger().store();
            let is_done = std::iter::repeat_with(|| store.maintain()).find(|it| !matches!(it, Ok(true)));
            tablet.store.stop_failing();
            tablet.store.recover_from(fault);
            (!is_repair).then(|| harm(&tablet));
            let (mended, held) = held_after_repair(tablet, &facts);
            assert_eq!(held, facts.len(), "{fault:?} at step {step}, in a repair: {is_repair}");
            tablet = mended;
            if is_done.is_some_and(|it| it.is_ok()) {
                break;
            }
        }
    }
}

#[test]
fn nor_does_the_loss_of_every_copy_of_a_signer_summary() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, false);
    lose_sector_with(&tablet, &net.teams[1][0].enrollment());
    let copies = [tablet.files("index-"), tablet.files("cards-")].concat();
    copies.iter().for_each(|name| tablet.store.remove(name).unwrap());
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len(), "once the enrollments are back");
}

fn lose_every_copy_of_the_signer_summaries_near(tablet: &Tablet, fact: &Fact) {
    lose_sector_with(tablet, fact);
    let copies = [tablet.files("index-"), tablet.files("cards-")].concat();
    copies.iter().for_each(|name| tablet.store.remove(name).unwrap());
}

#[test]
fn nor_if_the_enrollments_come_back_one_at_a_time_and_in_any_order() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, true);
    lose_every_copy_of_the_signer_summaries_near(&tablet, &net.teams[1][3].enrollment());
    let mut tablet = tablet.mended();
    assert!(count_held(&tablet.device, &facts) < facts.len());
    for enrollment in net.enrollments().iter().rev() {
        if count_held(&tablet.device, std::slice::from_ref(enrollment)) == 0 {
            tablet.device.add_facts(&[enrollment]).unwrap();
            maintain(&tablet.device);
            tablet = tablet.restart();
        }
    }
    maintain(&tablet.device);
    assert_eq!(count_held(&tablet.device, &facts), facts.len());
    assert!(
        !tablet.restart().device.ledger().take_back_undecodable().unwrap(),
        "it would search at each start"
    );
}

/// A roster may list keys of other teams, and leave out some of its own.
#[test]
fn nor_if_a_roster_lists_only_some_of_the_lost_keys_and_the_search_is_interrupted() {
    let net = Network::new();
    let (tablet, mut facts) = depot(&net, false);
    let members = [&net.teams[0][..], &net.teams[1][..]].concat();
    let some = |step| members.iter().step_by(step).cloned().collect::<Vec<_>>();
    facts.extend((2..5).map(|step| net.roster(&net.teams[1][0], 50 + step as u64, &some(step))));
    give(&tablet.device, &facts);
    lose_every_copy_of_the_signer_summaries_near(&tablet, &net.teams[1][0].enrollment());
    let mut tablet = tablet.mended();
    tablet.device.add_facts(&net.enrollments()).unwrap();
    let before = tablet.store.image();
    for step in 0.. {
        tablet.store.restore(before.clone());
        tablet = tablet.restart();
        tablet.store.fail_after(step, DiskFault::PowerLoss);
        (0..20).for_each(|_| drop(tablet.device.maintain()));
        let is_done = tablet.store.halted().is_none();
        tablet.store.stop_failing();
        tablet.store.recover_from(DiskFault::PowerLoss);
        tablet = tablet.mended();
        assert_eq!(count_held(&tablet.device, &facts), facts.len(), "at step {step}");
        if is_done {
            break;
        }
    }
}

/// Another team's admin has enrolled `junk` devices since the repair, and had signed `rosters` for lost keys before.
fn assert_an_honest_roster_comes_back(junk: usize, rosters: usize) {
    let net = Network::new();
    let (thief, admin) = (&net.teams[12][0], &net.teams[13][0]);
    let lost: Vec<_> = (0..8).map(|_| net.enroll(&net.root, Role::Device)).collect();
    let enrollments: Vec<Fact> = lost.iter().map(|member| member.enrollment()).collect();
    let padding = || net.filler_in(10..20, 100);
    let history = [padding(), enrollments.clone(), padding()].concat();
    let tablet = Tablet::new(&net, &net.teams[20][4], &history, settings());
    let choices = lost.iter().cloned().combinations(5).take(rosters);
    let thiefs = choices.zip(1..).map(|(members, version)| net.roster(thief, version, &members));
    let honest = [net.roster(admin, 1, &lost[..2])];
    give(&tablet.device, &thiefs.collect_vec());
    give(&tablet.device, &honest);
    lose_every_copy_of_the_signer_summaries_near(&tablet, &enrollments[4]);
    let tablet = tablet.mended();
    give(&tablet.device, &(0..junk).map(|_| net.enroll(thief, Role::Device).enrollment()).collect_vec());
    give(&tablet.device, &enrollments);
    assert_eq!(held_after_repair(tablet, &honest).1, 1, "the honest roster stays lost");
}

#[test]
fn control_a_thiefs_few_enrollments_alone_do_not_end_the_search() {
    assert_an_honest_roster_comes_back(100, 0);
}

#[test]
fn a_thief_cannot_use_up_the_search_with_enrollments() {
    assert_an_honest_roster_comes_back(300, 0);
}

#[test]
fn a_thief_cannot_use_up_the_search_with_rosters() {
    assert_an_honest_roster_comes_back(100, 20);
}

/// With a whole file gone there are too many enrollments to try each choice among them.
#[test]
fn nor_does_the_loss_of_a_file_and_of_every_copy_of_its_signer_summaries() {
    let net = Network::new();
    let (tablet, mut facts) = depot(&net, true);
    let from_each_team: Vec<_> = net.teams.iter().map(|team| team[1].clone()).collect();
    facts.push(net.roster(&net.teams[1][0], 51, &from_each_team));
    give(&tablet.device, &facts);
    let copies = [tablet.files("index-"), tablet.files("cards-"), vec![LOG.into()]].concat();
    copies.iter().for_each(|name| tablet.store.remove(name).unwrap());
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len(), "once the enrollments are back");
}

fn lose_the_first_file_and_every_copy_of_its_signer_summaries(tablet: &Tablet) {
    let copies = [tablet.files("index-"), tablet.files("cards-"), vec![LOG.into()]].concat();
    copies.iter().for_each(|name| tablet.store.remove(name).unwrap());
}

/// They take 5 MB, and each run lasts for one call of maintenance.
#[test]
fn nor_if_the_undecodable_records_are_many_and_the_runs_short() {
    let net = Network::new();
    let (tablet, mut facts) = depot(&net, true);
    let members: Vec<_> = net.teams.iter().flatten().take(64).cloned().collect();
    let authors = net.teams.iter().map(|team| &team[0]);
    facts.extend(
        itertools::iproduct!(authors, 100..450).map(|(by, version)| net.roster(by, version, &members)),
    );
    give(&tablet.device, &facts);
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    let mut tablet = tablet.mended();
    tablet.device.add_facts(&net.enrollments()).unwrap();
    let mut runs = 0;
    while tablet.device.ledger().take_back_undecodable().unwrap() {
        (tablet, runs) = (tablet.restart(), runs + 1);
        assert!(runs < 20, "it starts over");
    }
    assert_eq!(count_held(&tablet.device, &facts), facts.len());
}

#[test]
fn nor_if_another_repair_comes_between_the_enrollments_and_the_search() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, true);
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    let tablet = tablet.mended();
    tablet.device.add_facts(&net.enrollments()).unwrap();
    tablet.store.remove("manifest").unwrap();
    assert_eq!(count_held(&tablet.mended().device, &facts), facts.len());
}

/// That member's enrollment is sound, but waits for a sponsor that does not come back.
#[test]
fn nor_if_a_member_whose_signer_summary_is_left_is_not_enrolled_now() {
    let net = Network::new();
    let sponsor = net.enroll(&net.root, Role::Admin);
    let tablet = Tablet::new(&net, &net.teams[20][4], &[sponsor.enrollment()], settings());
    tablet.device.snapshot(&FaultyDisk::default()).unwrap();
    let member = net.enroll(&sponsor, Role::Device);
    give(&tablet.device, &[member.enrollment()]);
    tablet.device.release_memory().unwrap();
    let roster = [net.roster(&net.teams[1][0], 1, &[member.clone(), net.teams[1][1].clone()])];
    give(&tablet.device, &roster);
    let copies = |file: &Vec<u8>| file.windows(32).filter(|it| *it == member.key().0).count();
    let in_log: usize = tablet.files("facts-").iter().map(|name| copies(&tablet.store.image()[name])).sum();
    assert_eq!(in_log, 2, "the roster does not refer to that card");
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    assert_eq!(held_after_repair(tablet, &roster).1, 1);
}

#[test]
fn nor_if_a_roster_has_no_member_with_a_signer_summary() {
    let net = Network::new();
    let (tablet, _) = depot(&net, true);
    let (admin, stranger) = (&net.teams[1][0], net.enroll(&net.root, Role::Device));
    let rosters = [net.roster(admin, 60, &[]), net.roster(admin, 61, &[stranger])];
    give(&tablet.device, &rosters);
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    assert_eq!(held_after_repair(tablet, &rosters).1, 2);
}

#[test]
fn nor_if_a_compaction_is_asked_for_before_the_enrollments_are_back_or_before_the_search() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, true);
    // Without a fact to drop, a compaction changes nothing.
    let stolen = net.enroll(&net.root, Role::Device);
    let subkey = net.enroll(&stolen, Role::Subkey);
    give(&tablet.device, &[stolen.enrollment(), subkey.enrollment(), net.root.revoke(&stolen)]);
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    let tablet = tablet.mended();
    let early = tablet.device.compact(&mut |_, _| {});
    tablet.device.add_facts(&net.enrollments()).unwrap();
    tablet.device.compact(&mut |_, _| {}).unwrap();
    assert_eq!(count_held(&tablet.device, &facts), facts.len());
    assert!(matches!(early, Err(Error::Stale(Staleness::NotCaughtUp))));
}

/// The operator's facts are kept beyond an allowance, and no peer would take those.
#[test]
fn nor_if_their_subtree_is_over_its_allowance() {
    let net = Network::new();
    let mut settings = settings();
    settings.allowances.team_bytes = 20_000;
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], settings);
    tablet.device.snapshot(&FaultyDisk::default()).unwrap();
    tablet.device.release_memory().unwrap();
    let team = &net.teams[1];
    let rosters = (1..=200).map(|version| net.roster(&team[0], version, team)).collect_vec();
    give(&tablet.device, &rosters);
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    let tablet = tablet.mended();
    assert_eq!(tablet.device.pending_facts().unwrap().count(), 0, "they refer to nothing");
    assert_eq!(held_after_repair(tablet, &rosters).1, rosters.len());
}

/// No peer brings those, and their keys would be unknown and count as new.
#[test]
fn nor_if_they_are_cut_off() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, true);
    give(&tablet.device, &[net.root.revoke(&net.teams[1][0])]);
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    assert_eq!(held_after_repair(tablet, &facts).1, facts.len());
}

/// A thief can plant such a record, with good checksums. The first round forges nothing, and shows that it is found.
#[test]
fn an_undecodable_record_with_a_false_signature_is_not_taken() {
    /// Behind the flags and the nonce.
    const FACT_CHECKSUM: usize = 5;
    let net = Network::new();
    for bit in [0, 1] {
        let (tablet, _) = depot(&net, true);
        let name = tablet.files("facts-").into_iter().max().unwrap();
        let segment = u64::from_str_radix(&name["facts-".len()..], 16).unwrap();
        let roster = [net.roster(&net.teams[1][0], 99, &net.teams[1])];
        give(&tablet.device, &roster);
        let view = tablet.device.ledger().store().view().unwrap();
        let record = view.get(&roster[0].id()).unwrap().unwrap();
        let (signature, mut forged) = (roster[0].signature().0, roster[0].bytes().to_vec());
        let in_fact = find(&forged, &signature);
        forged[in_fact] ^= bit;
        tablet.store.corrupt(&name, |log| {
            let bytes = &mut log[(record.at - segment) as usize..(view.end() - segment) as usize];
            let (bytes, checksum) = bytes.split_last_chunk_mut().unwrap();
            bytes[find(bytes, &signature)] ^= bit;
            bytes[FACT_CHECKSUM..][..4].copy_from_slice(&crc32fast::hash(&forged).to_le_bytes());
            *checksum = crc32fast::hash(&[&record.at.to_le_bytes(), &*bytes].concat()).to_le_bytes();
        });
        lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
        // This audits it too, which verifies every record.
        assert_eq!(held_after_repair(tablet, &roster).1, usize::from(bit == 0));
    }
}

/// A loss that takes the index too stops all answers about teams, which would hide one from an older roster.
fn end_the_gap(tablet: &Tablet) {
    tablet.device.declare_handed_in_again().unwrap();
}

/// The peer's roster still lists the member that the depot's has removed. No maintenance runs after the meeting.
#[test]
fn no_answer_comes_from_an_older_roster_before_the_search() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, true);
    let (team, peer) = (&net.teams[1], net.device(&net.root, &facts[..1]));
    let scope = facts[0].as_roster().unwrap().team.clone();
    give(&tablet.device, &[net.roster(&team[0], 51, &team[..2])]);
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    let tablet = tablet.mended();
    (0..2).for_each(|_| drop(meet_through(&tablet.device, &peer, |to, bytes| to.receive(bytes))));
    end_the_gap(&tablet);
    assert!(!tablet.device.is_allowed(&team[3].key(), &scope).unwrap());
    assert_eq!(tablet.device.roster(&scope).unwrap().unwrap().version, 51);
}

/// Another team's roster lists a lost member, whose own team has been filled since. Returns whether it comes back.
fn outlasts_a_full_subtree(compacts: bool) -> bool {
    let net = Network::new();
    let mut settings = settings();
    settings.allowances.team_bytes = 20_000;
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], settings);
    tablet.device.snapshot(&FaultyDisk::default()).unwrap();
    tablet.device.release_memory().unwrap();
    let roster = [net.roster(&net.teams[2][0], 1, &net.teams[1])];
    give(&tablet.device, &roster);
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    let tablet = tablet.mended();
    let (admin, thief) = (&net.teams[1][0], net.enroll(&net.teams[1][0], Role::Admin));
    let junk = (0..200).map(|_| net.enroll(&thief, Role::Device).enrollment()).collect_vec();
    give(&tablet.device, &[&admin.identity().chain[..], &[thief.enrollment()], &junk].concat());
    (0..2).for_each(|_| dock(&tablet.device, &net.device(&net.root, &[])));
    assert!(tablet.device.status().unwrap().caught_up && count_held(&tablet.device, &roster) == 0);
    give(&tablet.device, &[net.revoke(admin, &thief)]);
    if compacts {
        tablet.device.compact(&mut |_, _| {}).unwrap();
    }
    give(&tablet.device, &net.enrollments());
    maintain(&tablet.device);
    count_held(&tablet.device, &roster) == 1
}

#[test]
fn control_an_undecodable_record_outlasts_a_full_subtree() {
    assert!(outlasts_a_full_subtree(false));
}

#[test]
fn and_the_compaction_that_frees_that_subtree() {
    assert!(outlasts_a_full_subtree(true), "the roster is lost");
}

/// Its first witness lacks the lost enrollments, and a later one brings them.
#[test]
fn nor_before_a_later_search() {
    let net = Network::new();
    let (tablet, facts) = depot(&net, true);
    let (team, peer) = (&net.teams[1], net.device(&net.root, &facts[..1]));
    lose_the_first_file_and_every_copy_of_its_signer_summaries(&tablet);
    let tablet = tablet.mended();
    let without = Tablet::empty(&net, &net.root, settings());
    (0..2).for_each(|_| dock(&tablet.device, &without.device));
    assert!(tablet.device.status().unwrap().caught_up);
    (0..2).for_each(|_| drop(meet_through(&tablet.device, &peer, |to, bytes| to.receive(bytes))));
    end_the_gap(&tablet);
    let roster = tablet.device.roster(&facts[0].as_roster().unwrap().team).unwrap().unwrap();
    assert!(roster.lists(&team[0].key()) && roster.version == 50, "it answers from the older roster");
}

/// A depot with undecodable records that has just caught up, and whose maintenance has not run since. `harm` gets a
/// lost signer summary's place.
fn answer_after_catching_up(
    net: &Network,
    harm: impl Fn(&Tablet, usize),
) -> (Tablet<'_>, Result<bool, Error>) {
    let (tablet, _) = depot(net, false);
    let (lost, peer) = (net.teams[1][1].enrollment(), net.device(&net.root, &[]));
    let at = find(&tablet.log(), lost.bytes()) + lost.bytes().len() + SUMMARY_KEY;
    lose_every_copy_of_the_signer_summaries_near(&tablet, &lost);
    let tablet = tablet.mended();
    (0..2).for_each(|_| drop(meet_through(&tablet.device, &peer, |to, bytes| to.receive(bytes))));
    harm(&tablet, at);
    let answer = tablet.device.is_trusted(&net.teams[19][4].key());
    (tablet, answer)
}

#[test]
fn a_disk_that_is_too_full_for_the_undecodable_records_stops_answers_only_until_it_has_room() {
    let net = Network::new();
    let (tablet, answer) = answer_after_catching_up(&net, |tablet, _| tablet.store.fill_up());
    assert!(matches!(answer, Err(Error::Disk(_))), "{answer:?}");
    tablet.store.make_room();
    assert!(tablet.device.is_trusted(&net.teams[19][4].key()).unwrap());
    end_the_gap(&tablet);
    assert_eq!(tablet.device.roster(&net.teams[1][0].scope).unwrap().unwrap().version, 50);
}

/// The repair has given that sector up, and the enrollment is back.
#[test]
fn a_compaction_ends_the_wait_for_a_lost_signer_summary_that_cannot_be_read() {
    let net = Network::new();
    let (tablet, answer) = answer_after_catching_up(&net, |tablet, at| tablet.store.spoil(LOG, at));
    assert!(answer.is_ok() || tablet.device.compact(&mut |_, _| {}).is_ok(), "nothing cures it");
}

#[test]
fn one_flipped_bit_costs_no_revocation_that_only_the_second_folder_has_taken() {
    let net = Network::new();
    let (tablet, stolen) = (Tablet::new(&net, &net.teams[20][4], &[], settings()), &net.teams[1][2]);
    let revocation = [net.root.revoke(stolen)];
    tablet.store.fail_writes_after(0, std::io::ErrorKind::Other);
    tablet.device.add_facts(&revocation).unwrap_err();
    assert_eq!(count_held(&tablet.device, &revocation), 1);
    let home = tablet.copy.image().into_keys().find(|name| name.starts_with("home-")).unwrap();
    tablet.copy.corrupt(&home, |bytes| {
        let at = find(bytes, &revocation[0].signature().0);
        bytes[at] ^= 1;
    });
    let images = [&tablet.store, &tablet.copy].map(FaultyDisk::image);
    let [store, copy] = images.map(FaultyDisk::holding);
    let tablet = Tablet { store, copy, ..tablet }.mended();
    tablet.device.is_trusted(&stolen.key()).unwrap_err();
    assert_eq!(count_held(&tablet.device, &revocation), 1, "one bit has cost it");
}
