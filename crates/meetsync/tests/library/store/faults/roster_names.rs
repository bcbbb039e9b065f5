//! A store that is wiped or restored awaits the rosters that its second folder names.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Caps, Error, Platform, Provenance, Settings, Staleness, WhenStale};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Network};

use super::support::{BEYOND_CORRECTION, Tablet, dock, find};

const FILE: &str = "acknowledged";

#[derive(Debug, PartialEq, Clone, Copy)]
enum Answer {
    Version(u64),
    Awaited,
    Gap,
}
use Answer::{Awaited, Gap, Version};

/// Two versions of team 1, of which the second removes its fourth member.
fn versions(net: &Network) -> [Fact; 2] {
    let team = &net.teams[1];
    [net.roster(&team[0], 1, team), net.roster(&team[0], 2, &team[..3])]
}

fn tablet<'a>(net: &'a Network, history: &[Fact]) -> Tablet<'a> {
    Tablet::new(net, &net.teams[20][4], history, settings())
}

fn wiped(tablet: Tablet) -> Tablet {
    Tablet { store: FaultyDisk::default(), ..tablet }.restart()
}

fn meet_a_witness_with(tablet: &Tablet, facts: &[Fact]) {
    let witness = tablet.net.device(&tablet.net.root, facts);
    (0..2).for_each(|_| dock(&tablet.device, &witness));
}

fn answer_of(device: &meetsync::Device, net: &Network, team: usize) -> Answer {
    match device.roster(&net.teams[team][0].scope) {
        Err(Error::Stale(Staleness::FactAwaited { .. })) => Awaited,
        Err(Error::Stale(Staleness::FactsMissed { .. })) => Gap,
        answer => Version(answer.unwrap().map_or(0, |roster| roster.version)),
    }
}

/// About teams 1 and 3, after meeting a witness that has `facts`.
fn answers_beside(tablet: &Tablet, facts: &[Fact]) -> [Answer; 2] {
    meet_a_witness_with(tablet, facts);
    [1, 3].map(|team| answer_of(&tablet.device, tablet.net, team))
}

#[test]
fn only_the_team_of_a_forgotten_roster_waits_and_only_until_it_comes() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = wiped(tablet(&net, &rosters));
    assert_eq!(answers_beside(&tablet, &rosters[..1]), [Awaited, Version(0)]);
    let tablet = tablet.restart();
    assert_eq!(answers_beside(&tablet, &rosters[..1]), [Awaited, Version(0)]);
    assert_eq!(answers_beside(&tablet, &rosters), [Version(2), Version(0)]);
    assert_eq!(tablet.device.status().unwrap().partly_stale, None);
}

#[test]
fn a_wipe_beside_a_witness_that_has_heard_costs_no_refusal() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = wiped(tablet(&net, &rosters));
    assert_eq!(answers_beside(&tablet, &rosters), [Version(2), Version(0)]);
    assert_eq!(tablet.device.status().unwrap().partly_stale, None);
}

#[test]
fn a_later_roster_or_the_signers_revocation_ends_the_wait() {
    let net = Network::new();
    for (news, expected) in [(net.roster(&net.teams[1][0], 3, &[]), 3), (net.depose(1), 0)] {
        let tablet = wiped(tablet(&net, &versions(&net)));
        assert_eq!(answers_beside(&tablet, &[news])[0], Version(expected));
    }
}

#[test]
fn the_name_outlasts_further_wipes_and_folds() {
    let net = Network::new();
    let (rosters, other) = (versions(&net), &net.teams[2][0]);
    let tablet = wiped(wiped(tablet(&net, &rosters)));
    meet_a_witness_with(&tablet, &[]);
    let name = format!("{}/{}", other.scope, "x".repeat(100));
    let mut longest = 0;
    for version in 1..2000 {
        give(&tablet.device, &[other.roster(&name, version, &[])]);
        longest = longest.max(tablet.copy.open(FILE).unwrap().size().unwrap());
    }
    maintain(&tablet.device);
    assert!(longest < 300_000, "{longest}");
    tablet.copy.remove("awaited").unwrap();
    assert_eq!(answers_beside(&wiped(tablet), &rosters[..1]), [Awaited, Version(0)]);
}

#[test]
fn a_start_mends_the_second_folders_list_of_awaited_facts_so_that_a_later_wipe_stops_no_other_team() {
    for is_removed in [false, true] {
        let net = Network::new();
        let rosters = versions(&net);
        let tablet = wiped(tablet(&net, &rosters));
        assert_eq!(answers_beside(&tablet, &rosters[..1]), [Awaited, Version(0)]);
        match is_removed {
            true => tablet.copy.remove("awaited").unwrap(),
            false => tablet.copy.corrupt("awaited", |bytes| bytes[10] ^= 1),
        }
        let tablet = tablet.restart();
        maintain(&tablet.device);
        assert!(tablet.copy.open("awaited").is_ok());
        assert_eq!(answers_beside(&wiped(tablet), &rosters[..1]), [Awaited, Version(0)]);
    }
}

#[test]
fn a_roster_whose_signers_enrollment_is_forgotten_too_is_awaited() {
    let net = Network::new();
    let deputy = net.enroll(&net.teams[1][0], Role::Admin);
    let history = [versions(&net)[0].clone(), deputy.enrollment(), net.roster(&deputy, 2, &[])];
    let tablet = wiped(tablet(&net, &history));
    for held in 1..=3 {
        assert_eq!(answers_beside(&tablet, &history[..held])[0], if held < 3 { Awaited } else { Version(2) });
    }
}

#[test]
fn so_is_one_below_conflicts_that_come_back_without_it() {
    let net = Network::new();
    let (team, rosters) = (&net.teams[1], versions(&net));
    let rivals = |version| {
        [net.roster(&team[0], version, team), net.root.roster(team[0].scope.as_str(), version, &[])]
    };
    let conflicts = Vec::from_iter((3..7).flat_map(rivals));
    let all = [&rosters[..], &conflicts].concat();
    let without_removal = [&rosters[..1], &conflicts].concat();
    for first_witness in [&rosters[..1], &without_removal] {
        let tablet = wiped(tablet(&net, &all));
        assert_eq!(answers_beside(&tablet, first_witness)[0], Awaited);
        assert_eq!(answers_beside(&tablet, &without_removal)[0], Awaited);
        assert_eq!(answers_beside(&tablet, &all)[0], Version(2));
    }
    assert_eq!(answers_beside(&wiped(tablet(&net, &all)), &all)[0], Version(2));
}

#[test]
fn a_snapshot_that_replaces_the_store_does_not_undo_a_removal() {
    let net = Network::new();
    let rosters = versions(&net);
    for has_second_folder in [false, true] {
        let (tablet, snapshot) = (tablet(&net, &rosters), FaultyDisk::default());
        net.device(&net.root, &rosters[..1]).snapshot(&snapshot).unwrap();
        let store = FaultyDisk::default();
        let second_disk = has_second_folder.then(|| Arc::new(tablet.copy.clone()) as _);
        let platform = Platform { disk: Arc::new(store.clone()), second_disk, ..net.platform() };
        meetsync::provision(&platform, Arc::new(snapshot), Provenance::Outside, &settings(), &mut |_, _| {})
            .unwrap();
        let tablet = Tablet { store, ..tablet }.restart();
        assert_eq!(answers_beside(&tablet, &[]), [Awaited, Version(0)]);
    }
}

#[test]
fn a_wiped_device_is_no_witness_for_that_team() {
    let net = Network::new();
    let rosters = versions(&net);
    let (wiped, asker) =
        (wiped(tablet(&net, &rosters)), Tablet::new(&net, &net.teams[18][4], &[], settings()));
    meet_a_witness_with(&wiped, &rosters[..1]);
    let asker = asker.restart();
    (0..2).for_each(|_| dock(&asker.device, &wiped.device));
    assert_eq!(answer_of(&asker.device, &net, 3), Version(0));
    assert!(matches!(asker.device.roster(&net.teams[1][0].scope), Err(Error::Stale(_))));
}

/// Bug 6907.
#[test]
fn a_restored_carrier_does_not_close_the_gap_for_what_it_has_forgotten() {
    let net = Network::new();
    let rosters = versions(&net);
    let (carrier, full) =
        (tablet(&net, &rosters[..1]), Tablet::new(&net, &net.teams[18][4], &rosters[..1], settings()));
    let backup = carrier.store.image();
    give(&carrier.device, &rosters[1..]);
    full.store.leave_free(full.settings.disk_reserve_bytes - 1);
    dock(&full.device, &carrier.device);
    full.store.make_room();
    // In a larger backlog it would not have seen the removal, so only the gap may protect it.
    [&full.store, &full.copy].iter().for_each(|disk| disk.remove("awaited").unwrap());
    let full = full.restart();
    net.clock.advance(std::time::Duration::from_secs(1));
    carrier.store.restore(backup);
    let carrier = carrier.restart();
    meet_a_witness_with(&carrier, &[]);
    dock(&full.device, &carrier.device);
    assert_eq!(answers_beside(&full, &[])[0], Gap);
    meet_a_witness_with(&carrier, &rosters);
    dock(&full.device, &carrier.device);
    assert_eq!(answers_beside(&full, &[]), [Version(2), Version(0)]);
}

#[test]
fn names_that_are_missing_or_spoilt_are_made_again_from_the_index() {
    let harms: [fn(&FaultyDisk); 4] = [
        |disk| disk.remove(FILE).unwrap(),
        // As release 077a285c leaves it.
        |disk| disk.corrupt(FILE, |bytes| bytes.truncate(24)),
        |disk| disk.corrupt(FILE, |bytes| bytes[40] ^= 1),
        |disk| disk.corrupt(FILE, |bytes| *bytes.last_mut().unwrap() ^= 1),
    ];
    let net = Network::new();
    let rosters = versions(&net);
    for harm in harms {
        let tablet = tablet(&net, &rosters);
        tablet.device.release_memory().unwrap();
        harm(&tablet.copy);
        let tablet = tablet.mended();
        assert_eq!(answers_beside(&tablet, &[]), [Version(2), Version(0)]);
        assert_eq!(answers_beside(&wiped(tablet), &rosters[..1]), [Awaited, Version(0)]);
    }
}

#[test]
fn spoilt_names_and_a_wipe_together_open_the_gap() {
    let net = Network::new();
    let rosters = versions(&net);
    let length = tablet(&net, &rosters).copy.image()[FILE].len();
    for at in (0..length).step_by(23) {
        let tablet = tablet(&net, &rosters);
        tablet.copy.corrupt(FILE, |bytes| bytes[at] ^= 1);
        let answer = answers_beside(&wiped(tablet).mended(), &rosters[..1])[0];
        assert!([Gap, Awaited].contains(&answer), "{answer:?} after damage at {at}");
    }
}

#[test]
fn a_second_folder_that_is_full_stops_no_commit_and_hides_no_loss() {
    let net = Network::new();
    let rosters = versions(&net);
    for (is_mended_first, expected) in [(false, [Gap; 2]), (true, [Awaited, Version(0)])] {
        let mut tablet = tablet(&net, &rosters[..1]);
        tablet.copy.leave_free(0);
        give(&tablet.device, &rosters[1..]);
        assert_eq!(answers_beside(&tablet, &[]), [Version(2), Version(0)]);
        tablet.copy.make_room();
        if is_mended_first {
            tablet = tablet.mended();
        }
        assert_eq!(answers_beside(&wiped(tablet), &rosters[..1]), expected);
    }
}

#[test]
fn a_roster_that_outlasts_a_crash_in_its_commit_is_named_by_the_next_start() {
    let net = Network::new();
    let rosters = versions(&net);
    for fault in [DiskFault::PowerLoss, DiskFault::Kill] {
        for (in_second_folder, step) in itertools::iproduct!([false, true], 0..8) {
            let tablet = tablet(&net, &rosters[..1]);
            let disk = if in_second_folder { tablet.copy.clone() } else { tablet.store.clone() };
            disk.fail_after(step, fault);
            drop(tablet.device.add_facts(&rosters[1..]));
            disk.stop_failing();
            disk.recover_from(fault);
            let tablet = tablet.mended();
            let is_held = tablet.device.fact(&rosters[1].id()).unwrap().is_some();
            let [own, other] = answers_beside(&wiped(tablet), &rosters[..1]);
            assert!((own == Awaited || !is_held) && other == Version(0), "{own:?} after {fault:?} at {step}");
        }
    }
}

#[test]
fn a_thiefs_teams_push_out_no_other_name_and_open_the_gap_only_after_a_loss() {
    let net = Network::new();
    let (rosters, thief) = (versions(&net), &net.teams[2][0]);
    let name = |number| format!("{}/{number:0100}", thief.scope);
    let flood = Vec::from_iter((0..2600).map(|number| thief.roster(&name(number), 1, &[])));
    let settings = Settings { caps: Caps { named_rosters: 16, ..Caps::default() }, ..settings() };
    for (news, expected) in [(vec![], Gap), (vec![net.depose(2)], Version(0))] {
        let tablet =
            Tablet::new(&net, &net.teams[20][4], &[&rosters[..], &flood].concat(), settings.clone()).mended();
        assert!(tablet.copy.image()[FILE].len() < 4000);
        assert_eq!(answers_beside(&tablet, &[]), [Version(2), Version(0)]);
        assert_eq!(answers_beside(&wiped(tablet), &news), [Awaited, expected]);
    }
}

#[test]
fn each_of_6250_teams_is_awaited_by_name() {
    let net = Network::new();
    let admin = &net.teams[2][0];
    let teams = Vec::from_iter((0..6250).map(|number| format!("{}/{number}", admin.scope)));
    let rosters = Vec::from_iter(teams.iter().map(|team| admin.roster(team, 1, &[])));
    let tablet = wiped(tablet(&net, &rosters));
    assert_eq!(answers_beside(&tablet, &[]), [Version(0); 2]);
    for team in teams.iter().step_by(250) {
        let answer = tablet.device.roster(&team.parse().unwrap());
        assert!(matches!(answer, Err(Error::Stale(Staleness::FactAwaited { .. }))), "{answer:?}");
    }
}

#[test]
fn a_roster_needs_no_flush_and_its_loss_stops_only_its_team() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = Tablet::new(&net, &net.teams[20][4], &rosters, Settings::default());
    tablet.device.prepare_to_stop();
    assert!(tablet.files("index").is_empty());
    tablet.flip(find(&tablet.log(), &rosters[1].signature().0), BEYOND_CORRECTION);
    assert_eq!(answers_beside(&tablet.mended(), &[]), [Awaited, Version(0)]);
}

#[test]
fn an_admin_signs_above_a_lost_roster_even_before_she_has_caught_up() {
    let net = Network::new();
    let (admin, rosters) = (&net.teams[1][0], versions(&net));
    let tablet = Tablet::new(&net, admin, &rosters, Settings::default());
    tablet.flip(find(&tablet.log(), &rosters[1].signature().0), BEYOND_CORRECTION);
    let next = tablet.mended().device.sign_roster(admin.scope.clone(), None, vec![], WhenStale::SignAnyway);
    assert_eq!(next.unwrap().as_roster().unwrap().version, 3);
}

#[test]
fn a_compaction_before_a_wipe_opens_no_gap() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = tablet(&net, &[&rosters[..], &[net.depose(4)]].concat());
    assert!(tablet.device.compact(&mut |_, _| {}).unwrap().dropped_facts > 0);
    maintain(&tablet.device);
    assert_eq!(answers_beside(&wiped(tablet), &rosters[..1]), [Awaited, Version(0)]);
}

/// Bug 10400. Release 0.2.0 writes only the head, and so does a write that is torn behind it.
#[test]
fn a_new_head_beside_an_old_summary_does_not_pass_for_having_named_a_roster() {
    const HEAD_BYTES: usize = 24;
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = tablet(&net, &rosters[..1]);
    let old = tablet.copy.image()[FILE].clone();
    give(&tablet.device, &rosters[1..]);
    let mut image = tablet.copy.image();
    image.insert(FILE.into(), [&image[FILE][..HEAD_BYTES], &old[HEAD_BYTES..]].concat());
    let tablet = Tablet { copy: FaultyDisk::holding(image), ..tablet }.restart();
    maintain(&tablet.device);
    assert_eq!(answers_beside(&wiped(tablet), &rosters[..1])[0], Awaited);
}

/// Bug 10903.
#[test]
fn a_wipe_before_the_first_commit_beside_a_new_second_folder_opens_no_gap() {
    let net = Network::new();
    let tablet = Tablet { copy: FaultyDisk::default(), ..tablet(&net, &[]) }.restart();
    assert_eq!(answers_beside(&wiped(tablet), &[]), [Version(0), Version(0)]);
}
