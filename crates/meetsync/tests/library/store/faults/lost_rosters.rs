//! No older roster answers in the place of one that the disk has lost or declined.

mod quiet;
mod told;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Caps, Error, Settings, Staleness, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::Network;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{count_held, give, maintain, settings};

use super::support::{BEYOND_CORRECTION, LOG, Tablet, dock, find};

/// Two versions of team 1, of which the second removes its fourth member.
fn versions(net: &Network) -> [Fact; 2] {
    let team = &net.teams[1];
    [net.roster(&team[0], 1, team), net.roster(&team[0], 2, &team[..3])]
}

/// That of team 1's admin, with all its facts in tables.
fn tablet<'a>(net: &'a Network, history: &[Fact]) -> Tablet<'a> {
    let tablet = Tablet::new(net, &net.teams[1][0], history, settings());
    tablet.device.release_memory().unwrap();
    tablet
}

fn spoil(tablet: &Tablet, fact: &Fact) {
    tablet.flip(find(&tablet.log(), &fact.signature().0), BEYOND_CORRECTION);
}

fn meet_a_witness_with(tablet: &Tablet, facts: &[Fact]) {
    let witness = tablet.net.device(&tablet.net.root, facts);
    (0..2).for_each(|_| dock(&tablet.device, &witness));
}

/// The version in force, or `None` if a roster is awaited. A gap would hide a failure of the list, so it is an error here.
fn version(tablet: &Tablet, team: usize) -> Option<u64> {
    match tablet.device.roster(&tablet.net.teams[team][0].scope) {
        Err(Error::Stale(Staleness::FactAwaited { .. })) => None,
        answer => Some(answer.unwrap().map_or(0, |roster| roster.version)),
    }
}

/// The same, but `None` also while a gap is open.
fn version_unless_gap(tablet: &Tablet, team: usize) -> Option<u64> {
    match tablet.device.roster(&tablet.net.teams[team][0].scope) {
        Err(Error::Stale(Staleness::FactsMissed { .. })) => None,
        _ => version(tablet, team),
    }
}

/// It has lost the last of `history`, and has caught up from a witness that has the rest.
fn after_loss<'a>(net: &'a Network, history: &[Fact]) -> Tablet<'a> {
    let (tablet, (lost, rest)) = (tablet(net, history), history.split_last().unwrap());
    spoil(&tablet, lost);
    let tablet = tablet.mended();
    meet_a_witness_with(&tablet, rest);
    tablet
}

#[test]
fn only_its_team_waits_and_only_until_a_peer_brings_it() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = after_loss(&net, &rosters).restart();
    meet_a_witness_with(&tablet, &[]);
    assert_eq!([1, 2].map(|team| version(&tablet, team)), [None, Some(0)]);
    meet_a_witness_with(&tablet, &rosters);
    assert_eq!((version(&tablet, 1), tablet.device.status().unwrap().partly_stale), (Some(2), None));
}

#[test]
fn its_admin_signs_the_next_above_it() {
    let net = Network::new();
    let (tablet, admin) = (after_loss(&net, &versions(&net)), &net.teams[1][0]);
    tablet.device.sign_roster(admin.scope.clone(), None, vec![admin.key()], WhenStale::SignAnyway).unwrap();
    assert_eq!((version(&tablet, 1), tablet.device.status().unwrap().partly_stale), (Some(3), None));
}

/// The declaration gives up only a roster that has had its period.
#[test]
fn one_that_nobody_has_can_be_given_up_a_period_after_catching_up() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = tablet(&net, &rosters);
    spoil(&tablet, &rosters[1]);
    let tablet = tablet.mended();
    for expected in [None, Some(1)] {
        net.clock.advance(tablet.settings.stale_after);
        meet_a_witness_with(&tablet, &[]);
        assert_eq!(version(&tablet, 1), None);
        tablet.device.declare_handed_in_again().unwrap();
        assert_eq!(version(&tablet, 1), expected);
    }
}

#[test]
fn a_removal_that_nobody_brings_within_a_period_allows_nobody() {
    let net = Network::new();
    let tablet = after_loss(&net, &versions(&net));
    net.clock.advance(tablet.settings.stale_after);
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version(&tablet, 1), None);
}

#[test]
fn the_other_half_of_a_conflict_does_not_answer() {
    let net = Network::new();
    for signer in [&net.teams[1][0], &net.root] {
        let rival = signer.roster(net.teams[1][0].scope.as_str(), 2, &[]);
        assert_eq!(version(&after_loss(&net, &[&versions(&net)[..], &[rival]].concat()), 1), None);
    }
}

#[test]
fn an_outdated_one_stops_nothing() {
    let net = Network::new();
    let [first, second] = versions(&net);
    let tablet = after_loss(&net, &[second, first]);
    assert_eq!((version(&tablet, 1), tablet.device.status().unwrap().partly_stale), (Some(2), None));
}

#[test]
fn nor_does_a_thiefs_once_it_is_revoked() {
    let net = Network::new();
    let tablet = after_loss(&net, &[net.roster(&net.teams[2][0], u64::MAX, &[])]);
    assert_eq!(version(&tablet, 2), None);
    meet_a_witness_with(&tablet, &[net.depose(2)]);
    assert_eq!(version(&tablet, 2), Some(0));
}

#[test]
fn one_whose_signers_enrollment_is_lost_is_awaited_too() {
    let net = Network::new();
    let deputy = net.enroll(&net.teams[1][0], Role::Admin);
    let tablet = tablet(&net, &[versions(&net)[0].clone(), deputy.enrollment(), net.roster(&deputy, 2, &[])]);
    spoil(&tablet, &deputy.enrollment());
    let tablet = tablet.mended();
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version(&tablet, 1), None);
    meet_a_witness_with(&tablet, &[deputy.enrollment()]);
    assert_eq!(version(&tablet, 1), Some(2));
}

#[test]
fn and_one_that_only_the_memtable_lists() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = Tablet::new(&net, &net.teams[1][0], &rosters, Settings::default());
    spoil(&tablet, &rosters[1]);
    drop(tablet.device.audit(&mut |_, _| {}));
    maintain(&tablet.device);
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version(&tablet, 1), None);
}

#[test]
fn and_one_that_the_device_has_just_signed_before_it_stopped() {
    let net = Network::new();
    let admin = &net.teams[1][0];
    let tablet = Tablet::new(&net, admin, &versions(&net)[..1], Settings::default());
    let removal =
        tablet.device.sign_roster(admin.scope.clone(), None, vec![], WhenStale::SignAnyway).unwrap();
    maintain(&tablet.device);
    spoil(&tablet, &removal);
    let tablet = tablet.mended();
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version(&tablet, 1), None);
}

#[test]
fn and_one_that_no_table_lists_after_a_restart() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = Tablet::new(&net, &net.teams[20][4], &rosters, Settings::default());
    spoil(&tablet, &rosters[1]);
    let tablet = tablet.mended();
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version(&tablet, 1), None, "an older roster answers");
}

#[test]
fn a_loss_that_no_index_names_stops_every_team_for_a_period_after_catching_up() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = Tablet::new(&net, &net.teams[20][4], &rosters[..1], Settings::default());
    tablet.take_from_peer(&rosters[1..]);
    spoil(&tablet, &rosters[1]);
    // Nor does the second folder name it.
    tablet.copy.remove("acknowledged").unwrap();
    let mut tablet = tablet.mended();
    for expected in [[None; 2], [Some(1), Some(0)]] {
        net.clock.advance(tablet.settings.stale_after);
        tablet = tablet.restart();
        meet_a_witness_with(&tablet, &[]);
        assert_eq!([1, 2].map(|team| version_unless_gap(&tablet, team)), expected);
        assert!(tablet.device.is_trusted(&net.teams[1][3].key()).unwrap());
    }
}

#[test]
fn a_lost_manifest_or_index_costs_no_record_and_so_stops_no_team() {
    for lost in ["manifest", "index"] {
        let net = Network::new();
        let mut tablet = tablet(&net, &[]);
        tablet.device.compact(&mut |_, _| {}).unwrap();
        give(&tablet.device, &versions(&net));
        for _ in 0..2 {
            tablet.files(lost).iter().for_each(|name| tablet.store.remove(name).unwrap());
            tablet = tablet.mended();
            meet_a_witness_with(&tablet, &[]);
            assert_eq!(version(&tablet, 1), Some(2), "without its {lost}");
        }
    }
}

/// A peer brings a removal, and the device ends before any maintenance. Its record is then lost.
fn version_after(end: fn(&Tablet)) -> Option<u64> {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = Tablet::new(&net, &net.teams[20][4], &rosters[..1], Settings::default());
    tablet.take_from_peer(&rosters[1..]);
    end(&tablet);
    spoil(&tablet, &rosters[1]);
    let tablet = tablet.mended();
    meet_a_witness_with(&tablet, &[]);
    version_unless_gap(&tablet, 1)
}

#[test]
fn and_one_that_came_just_before_a_clean_stop() {
    assert_eq!(version_after(|tablet| tablet.device.prepare_to_stop()), None);
}

#[test]
fn also_if_the_disk_is_nearly_down_to_its_reserve() {
    let stop = |tablet: &Tablet| {
        tablet.store.leave_free(tablet.settings.disk_reserve_bytes + 500_000);
        tablet.device.prepare_to_stop();
    };
    assert_eq!(version_after(stop), None, "an older roster answers");
}

#[test]
fn and_one_that_came_just_before_a_kill() {
    assert_eq!(version_after(|_| {}), None, "an older roster answers");
}

#[test]
fn and_one_below_conflicts_that_come_back_without_it() {
    let net = Network::new();
    let (team, rosters) = (&net.teams[1], versions(&net));
    let rivals = |version| {
        [net.roster(&team[0], version, team), net.root.roster(team[0].scope.as_str(), version, &[])]
    };
    let conflicts = Vec::from_iter((3..7).flat_map(rivals));
    let tablet = tablet(&net, &[&rosters[..], &conflicts].concat());
    conflicts.iter().chain(&rosters[1..]).for_each(|roster| spoil(&tablet, roster));
    let tablet = tablet.mended();
    meet_a_witness_with(&tablet, &conflicts);
    assert_eq!(version(&tablet, 1), None);
    meet_a_witness_with(&tablet, &rosters);
    assert_eq!(version(&tablet, 1), Some(2));
}

#[test]
fn and_one_at_the_end_of_a_cut_log_whenever_the_repair_loses_power() {
    let net = Network::new();
    let rosters = versions(&net);
    let mut tablet = tablet(&net, &rosters);
    tablet.store.corrupt(LOG, |log| log.truncate(find(log, &rosters[1].signature().0)));
    let (store, copy) = (tablet.store.image(), tablet.copy.image());
    for step in 0.. {
        tablet.store.restore(store.clone());
        tablet.copy.restore(copy.clone());
        tablet = tablet.restart();
        tablet.store.fail_after(step, DiskFault::PowerLoss);
        let is_done = tablet.device.ledger().store().maintain().is_ok();
        tablet.store.stop_failing();
        tablet.store.recover_from(DiskFault::PowerLoss);
        tablet = tablet.mended();
        meet_a_witness_with(&tablet, &[]);
        assert_eq!(version(&tablet, 1), None, "at step {step}");
        if is_done {
            break;
        }
    }
}

/// The disk declines `rosters`, with four places for them, and gets room again.
fn after_declining<'a>(net: &'a Network, rosters: &[Fact]) -> Tablet<'a> {
    let settings = Settings { caps: Caps { unstored_rosters: 4, ..Caps::default() }, ..settings() };
    let tablet = Tablet::new(net, &net.teams[20][4], &[], settings);
    decline(&tablet, rosters);
    tablet
}

fn decline(tablet: &Tablet, rosters: &[Fact]) {
    tablet.store.fill_up();
    let groups = Vec::from_iter(rosters.chunks(1).map(<[Fact]>::to_vec));
    tablet.device.ledger().deliver(&groups, || {}).unwrap();
    tablet.store.make_room();
    tablet.net.clock.advance(std::time::Duration::from_secs(1));
    meet_a_witness_with(tablet, &[]);
    assert_eq!(count_held(&tablet.device, rosters), 0);
}

#[test]
fn one_that_a_full_disk_declines_in_an_import_is_awaited() {
    let net = Network::new();
    let rosters = versions(&net);
    let tablet = tablet(&net, &rosters[..1]);
    tablet.store.fill_up();
    drop(tablet.device.add_facts(&rosters));
    tablet.store.make_room();
    net.clock.advance(std::time::Duration::from_secs(1));
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version(&tablet, 1), None, "the older one answers");
    tablet.device.add_facts(&rosters).unwrap();
    assert_eq!(version(&tablet, 1), Some(2));
}

/// A removal is declined with the enrollments of `depth` admins above it, and they come one by one.
fn assert_awaited_below_declined_admins(depth: usize) {
    let net = Network::new();
    let (team, [first, _]) = (&net.teams[1], versions(&net));
    let (tablet, mut signer, mut declined) = (tablet(&net, &[first]), team[0].clone(), Vec::new());
    for _ in 0..depth {
        signer = net.enroll(&signer, Role::Admin);
        declined.insert(0, signer.enrollment());
    }
    declined.insert(0, net.roster(&signer, 2, &team[..3]));
    tablet.store.fill_up();
    drop(tablet.device.add_facts(&declined));
    tablet.store.make_room();
    net.clock.advance(std::time::Duration::from_secs(1));
    for first in (0..=declined.len()).rev() {
        meet_a_witness_with(&tablet, &declined[first..]);
        assert_eq!(version(&tablet, 1), (first == 0).then_some(2), "it lacks {first} of the declined facts");
    }
}

#[test]
fn also_if_its_signers_enrollment_is_declined_with_it_and_then_comes_alone() {
    assert_awaited_below_declined_admins(1);
}

#[test]
fn also_if_the_enrollment_of_its_signers_sponsor_is_declined_too() {
    assert_awaited_below_declined_admins(2);
}

#[test]
fn too_many_declined_ones_stop_every_team_for_a_period() {
    let net = Network::new();
    let of_root =
        Vec::from_iter(net.teams[..10].iter().map(|team| net.root.roster(team[0].scope.as_str(), 1, &[])));
    let tablet = after_declining(&net, &of_root);
    assert!((0..24).all(|team| version_unless_gap(&tablet, team).is_none()));
    net.clock.advance(tablet.settings.stale_after);
    meet_a_witness_with(&tablet, &of_root);
    assert!((0..10).all(|team| version_unless_gap(&tablet, team) == Some(1)));
}

#[test]
fn a_thiefs_push_out_no_other_teams() {
    let net = Network::new();
    let thief = &net.teams[2][0];
    let flood = (0..50).map(|number| thief.roster(&format!("{}/{number}", thief.scope), u64::MAX, &[]));
    let tablet = after_declining(&net, &Vec::from_iter(flood.chain(versions(&net))));
    // The gap is for the thief's own that had no place.
    tablet.device.declare_handed_in_again().unwrap();
    assert_eq!([1, 3].map(|team| version(&tablet, team)), [None, Some(0)]);
}

/// The disk declines a removal and so many conflicts above it. Only those come again.
fn version_below_declined_conflicts(count: u64) -> Option<u64> {
    let net = Network::new();
    let (team, [first, removal]) = (&net.teams[1], versions(&net));
    let rivals = |version| [4, 5].map(|listed| net.roster(&team[0], version, &team[..listed]));
    let conflicts = Vec::from_iter((3..3 + count).flat_map(rivals));
    let tablet = tablet(&net, &[first]);
    decline(&tablet, &[&conflicts[..], &[removal]].concat());
    meet_a_witness_with(&tablet, &conflicts);
    version_unless_gap(&tablet, 1)
}

#[test]
fn also_in_an_import_until_that_is_repeated() {
    let net = Network::new();
    let (team, [first, removal]) = (&net.teams[1], versions(&net));
    let rivals = |version| [4, 5].map(|listed| net.roster(&team[0], version, &team[..listed]));
    let conflicts = Vec::from_iter((3..11).flat_map(rivals));
    let (tablet, import) = (tablet(&net, &[first]), [&conflicts[..], &[removal]].concat());
    tablet.store.leave_free(tablet.settings.disk_reserve_bytes - 1);
    drop(tablet.device.add_facts(&import));
    assert_eq!(count_held(&tablet.device, &import), 0);
    tablet.store.make_room();
    let tablet = tablet.restart();
    give(&tablet.device, &conflicts);
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version_unless_gap(&tablet, 1), None, "an older roster answers");
    give(&tablet.device, &import);
    assert_eq!(version_unless_gap(&tablet, 1), Some(2));
}

/// The store's disk takes no write, and the second is read-only after the first of two carriers. Bug 6901.
#[test]
fn a_readable_copy_of_the_gap_does_not_hide_a_carrier_that_neither_disk_could_note() {
    for is_second_read_only in [false, true] {
        let net = Network::new();
        let tablet = tablet(&net, &[]);
        let carriers =
            [17, 18].map(|team| net.device(&net.teams[team][4], &net.filler_in(team..team + 1, 1)));
        tablet.store.fill_up();
        dock(&tablet.device, &carriers[0]);
        if is_second_read_only {
            tablet.copy.make_read_only();
        }
        dock(&tablet.device, &carriers[1]);
        tablet.store.make_room();
        tablet.copy.let_writes_succeed();
        let tablet = tablet.restart();
        let versions = carriers.each_ref().map(|carrier| {
            dock(&tablet.device, carrier);
            version_unless_gap(&tablet, 1)
        });
        assert_eq!(versions, [None, Some(0)]);
    }
}

/// The second folder shows that the store is an old copy.
#[test]
fn nor_does_a_restored_store_answer_from_an_older_roster() {
    let net = Network::new();
    let [first, removal] = versions(&net);
    let tablet = tablet(&net, &[first]);
    let backup = tablet.store.image();
    tablet.take_from_peer(&[removal]);
    tablet.store.restore(backup);
    let tablet = tablet.restart();
    assert!(!tablet.device.status().unwrap().caught_up);
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version_unless_gap(&tablet, 1), None, "an older roster answers");
}

#[test]
fn control_a_removal_is_awaited_below_seven_declined_conflicts() {
    assert_eq!(version_below_declined_conflicts(7), None);
}

#[test]
fn a_removal_is_awaited_below_eight_declined_conflicts() {
    assert_eq!(version_below_declined_conflicts(8), None, "an older roster answers");
}
