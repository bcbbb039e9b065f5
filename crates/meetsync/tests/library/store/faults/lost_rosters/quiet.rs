//! After a period, the wait for a lost roster stops the answers about its team, and nothing else.

use meetsync::fact::{Fact, Role};
use meetsync::{Caps, Device, Error, Settings, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{Network, scope};

use super::{Tablet, after_loss, decline, meet_a_witness_with, version, version_unless_gap, versions};

fn wait_a_period(tablet: &Tablet) {
    tablet.net.clock.advance(tablet.settings.stale_after);
    meet_a_witness_with(tablet, &[]);
}

fn quiet(net: &Network) -> Tablet<'_> {
    let tablet = after_loss(net, &versions(net));
    wait_a_period(&tablet);
    assert_eq!([1, 2].map(|team| version(&tablet, team)), [None, Some(0)]);
    tablet
}

#[test]
fn its_status_names_the_team_and_the_version() {
    let net = Network::new();
    let admin = &net.teams[1][0];
    let why =
        Staleness::FactAwaited { signer: admin.key(), team: Some(admin.scope.clone()), version: Some(2) };
    assert!(why.to_string().contains(&format!("version 2 of the roster of \"{}\"", admin.scope)));
    assert_eq!(quiet(&net).device.status().unwrap().partly_stale, Some(why));
}

#[test]
fn it_attests_and_is_a_witness_again() {
    let net = Network::new();
    let tablet = quiet(&net);
    assert!(tablet.device.ledger().read().unwrap().lacks_nothing_known().unwrap());
    let keep = Settings { keep: vec![scope("r1")], ..settings() };
    let join =
        |at: usize, settings| Device::join(net.platform(), net.teams[1][at].identity(), settings).unwrap();
    let [phone, new, newer] = [join(1, keep), join(2, settings()), join(3, settings())];
    for (device, witness) in [(&phone, &tablet.device), (&new, &tablet.device), (&newer, &new)] {
        (0..2).for_each(|_| _ = meet(device, witness));
    }
    assert!(phone.ledger().store().has_all_heads());
    assert!(newer.roster(&net.teams[2][0].scope).is_ok());
}

#[test]
fn it_outlasts_a_restart_a_compaction_a_full_disk_and_a_wipe() {
    let net = Network::new();
    let tablet = quiet(&net).restart();
    tablet.device.compact(&mut |_, _| {}).unwrap();
    decline(&tablet, &versions(&net)[1..]);
    tablet.store.restore(Default::default());
    let tablet = tablet.restart();
    meet_a_witness_with(&tablet, &versions(&net)[..1]);
    assert_eq!([1, 2].map(|team| version(&tablet, team)), [None, Some(0)]);
    assert!(!tablet.device.ledger().read().unwrap().knows_of_missing_rosters().unwrap());
}

#[test]
fn it_ends_with_the_roster_or_its_list_or_a_higher_version() {
    let net = Network::new();
    let team = &net.teams[1];
    let (same, higher) = (
        net.root.roster(&team[0].scope.to_string(), 2, &Vec::from_iter(&team[..3])),
        net.roster(&team[0], 3, &team[..4]),
    );
    for (cure, expected) in [(versions(&net)[1].clone(), 2), (same, 2), (higher, 3)] {
        let tablet = quiet(&net);
        tablet.device.add_facts(&[cure]).unwrap();
        meet_a_witness_with(&tablet, &[]);
        assert_eq!(
            (version(&tablet, 1), tablet.device.status().unwrap().partly_stale),
            (Some(expected), None)
        );
    }
}

#[test]
fn a_declined_roster_is_made_up_for_by_its_list_signed_again() {
    let net = Network::new();
    let (rosters, team) = (versions(&net), &net.teams[1]);
    for has_waited in [false, true] {
        let tablet = Tablet::new(&net, &net.teams[20][4], &rosters[..1], settings());
        decline(&tablet, &rosters[1..]);
        if has_waited {
            wait_a_period(&tablet);
        }
        assert_eq!(version(&tablet, 1), None);
        meet_a_witness_with(&tablet, &[net.roster(&team[0], 2, &team[..3])]);
        assert_eq!(version(&tablet, 1), Some(2));
    }
}

#[test]
fn a_declined_roster_outlasts_two_higher_ones_and_others_that_fill_the_reserve() {
    let net = Network::new();
    let (rosters, team) = (versions(&net), &net.teams[1]);
    let tablet = Tablet::new(&net, &net.teams[20][4], &rosters[..1], settings());
    decline(&tablet, &rosters[1..]);
    wait_a_period(&tablet);
    let rivals = [1, 2].map(|len| net.roster(&team[0], 3, &team[..len]));
    let others = net.teams[2..18].iter().map(|team| net.roster(&team[0], 1, team));
    let later = Vec::from_iter(rivals.into_iter().chain(others));
    tablet.store.leave_free(tablet.settings.disk_reserve_bytes - 1);
    tablet.device.add_facts(&later).unwrap();
    tablet.store.make_room();
    net.clock.advance(std::time::Duration::from_secs(1));
    meet_a_witness_with(&tablet, &later);
    wait_a_period(&tablet);
    assert_eq!(version(&tablet, 1), None);
}

#[test]
fn a_rival_of_the_lost_roster_does_not_answer() {
    let net = Network::new();
    let team = &net.teams[1];
    let tablet = quiet(&net);
    give(&tablet.device, &[net.roster(&team[0], 2, &team[..4])]);
    wait_a_period(&tablet);
    assert_eq!(version(&tablet, 1), None);
    meet_a_witness_with(&tablet, &versions(&net));
    assert_eq!(version(&tablet, 1), Some(1));
}

#[test]
fn it_counts_again_when_the_higher_version_is_cut_off_or_gets_a_rival() {
    let net = Network::new();
    let team = &net.teams[1];
    let deputy = net.enroll(&team[0], Role::Admin);
    for fall in [net.revoke(&team[0], &deputy), net.roster(&deputy, 3, &team[..2])] {
        let tablet = after_loss(&net, &versions(&net));
        give(&tablet.device, &[deputy.enrollment(), net.roster(&deputy, 3, &team[..3])]);
        (0..2).for_each(|_| wait_a_period(&tablet));
        assert_eq!((version(&tablet, 1), tablet.device.status().unwrap().partly_stale), (Some(3), None));
        let tablet = tablet.restart();
        meet_a_witness_with(&tablet, &[deputy.enrollment(), fall]);
        assert_eq!(version(&tablet, 1), None);
        meet_a_witness_with(&tablet, &versions(&net));
        assert_eq!(version(&tablet, 1), Some(2));
    }
}

/// The disk takes no write, so a restart leaves only the name of the revoked key.
#[test]
#[should_panic(expected = "the revoked key is trusted")] // Known issue: bug 13400.
fn giving_it_up_forgets_no_revoked_key() {
    let net = Network::new();
    let (tablet, lost) = (quiet(&net), &net.teams[3][4]);
    for disk in [&tablet.store, &tablet.copy] {
        disk.fail_writes_after(0, std::io::ErrorKind::Other);
    }
    tablet.device.add_facts(&[net.revoke(&net.teams[3][0], lost)]).unwrap_err();
    for disk in [&tablet.store, &tablet.copy] {
        disk.let_writes_succeed();
    }
    let tablet = tablet.restart();
    meet_a_witness_with(&tablet, &[]);
    let is_trusted = || tablet.device.is_trusted(&lost.key());
    assert!(matches!(is_trusted(), Err(Error::Stale(Staleness::RevocationDeclined { .. }))));
    tablet.device.declare_handed_in_again().unwrap();
    meet_a_witness_with(&tablet, &[]);
    assert!(!matches!(is_trusted(), Ok(true)), "the revoked key is trusted");
}

/// As after a handover, her key lives on under another sponsor.
#[test]
fn it_ends_when_its_signers_chain_is_cut_off() {
    let net = Network::new();
    let (sponsor, admin) = (net.enroll(&net.teams[1][0], Role::Admin), &net.teams[1][0]);
    let deputy = net.enroll(&sponsor, Role::Admin);
    let history =
        [versions(&net)[0].clone(), sponsor.enrollment(), deputy.enrollment(), net.roster(&deputy, 2, &[])];
    let tablet = after_loss(&net, &history);
    wait_a_period(&tablet);
    assert_eq!(version(&tablet, 1), None);
    give(
        &tablet.device,
        &[net.enroll_again(admin, &deputy, Role::Admin).enrollment(), net.revoke(admin, &sponsor)],
    );
    meet_a_witness_with(&tablet, &[]);
    assert_eq!(version(&tablet, 1), Some(1));
}

#[test]
fn a_thiefs_rosters_push_out_only_her_own_and_her_quiet_ones_open_no_gap() {
    let net = Network::new();
    let settings = Settings { caps: Caps { unstored_rosters: 4, ..Caps::default() }, ..settings() };
    let tablet = Tablet::new(&net, &net.teams[20][4], &versions(&net)[..1], settings);
    let thief = &net.teams[2][0];
    let flood = Vec::from_iter((0..6).map(|at| thief.roster(&format!("{}/{at}", thief.scope), 1, &[])));
    let decline = |rosters: &[Fact]| {
        tablet.store.leave_free(tablet.settings.disk_reserve_bytes - 1);
        tablet.device.add_facts(rosters).unwrap();
        tablet.store.make_room();
        net.clock.advance(std::time::Duration::from_secs(1));
        meet_a_witness_with(&tablet, &[]);
    };
    for rosters in [&versions(&net)[1..], &flood] {
        decline(rosters);
        wait_a_period(&tablet);
    }
    decline(&[net.roster(&net.teams[3][0], 1, &[])]);
    assert_eq!([1, 3, 4].map(|team| version_unless_gap(&tablet, team)), [None, None, Some(0)]);
}
