//! The device has held the revocation, and both its copies are put back to an earlier time.

use meetsync::fact::Role;
use meetsync::{Error, Staleness};
use meetsync_testkit::Network;

use super::support::{Restore, assert_no_yes, from_a_backup, from_an_image, meet, meet_thief};

#[test]
fn a_stolen_tablet_does_not_vouch_for_itself() {
    let net = Network::new();
    let team = &net.teams[0];
    let restored = from_an_image(&net, &team[4], &net.revoke(&team[0], &team[5]));
    meet_thief(&net, &restored, &team[5], &[]);
    assert_no_yes(&restored, &team[5]);
}

#[test]
fn nor_does_a_stolen_admin_through_keys_of_its_own_making() {
    let net = Network::new();
    let stolen = &net.teams[1][0];
    let puppets = [(); 2].map(|()| net.enroll(stolen, Role::Device));
    let roster = net.roster(stolen, 99, &net.teams[2][1..2]);
    let restored = from_an_image(&net, &net.teams[0][4], &net.depose(1));
    for puppet in &puppets {
        meet_thief(&net, &restored, puppet, std::slice::from_ref(&roster));
    }
    let allowed = restored.is_allowed(&net.teams[2][1].key(), &stolen.scope);
    assert!(matches!(allowed, Err(Error::Stale(_))), "it goes by the thief's roster: {allowed:?}");
    [stolen, &puppets[0], &puppets[1]].into_iter().for_each(|key| assert_no_yes(&restored, key));
}

#[test]
fn nor_does_a_stolen_key_under_its_second_sponsor() {
    let net = Network::new();
    let stolen = &net.teams[1][4];
    let again = net.enroll_again(&net.teams[2][0], stolen, Role::Device);
    let restored = from_an_image(&net, &net.teams[0][4], &net.revoke(&net.teams[1][0], stolen));
    meet_thief(&net, &restored, stolen, &[]);
    meet_thief(&net, &restored, &again, &[]);
    assert_no_yes(&restored, stolen);
}

fn restored_with_its_own_admin_stolen(how: Restore) {
    let net = Network::new();
    let team = &net.teams[0];
    let (restored, _folder) = from_a_backup(&net, &team[4], (&net.coordinators[0], &team[0]), how);
    meet_thief(&net, &restored, &team[0], &[]);
    meet_thief(&net, &restored, &net.enroll(&team[0], Role::Device), &[]);
    assert_no_yes(&restored, &team[0]);
}

#[test]
fn a_restored_folder_does_not_believe_the_thief_of_its_own_admin() {
    restored_with_its_own_admin_stolen(Restore::NewFiles);
}

#[test]
fn nor_does_a_wiped_store_whose_second_copy_is_damaged() {
    restored_with_its_own_admin_stolen(Restore::WipeAndDamage);
}

/// No thief takes part.
fn two_restored_devices_meet(how: Restore) {
    let net = Network::new();
    let theft = (&net.teams[2][0], &net.teams[2][5]);
    let [a, b] = [0, 1].map(|team| from_a_backup(&net, &net.teams[team][4], theft, how));
    meet(&net, &a.0, &b.0);
    assert_no_yes(&a.0, theft.1);
    assert_no_yes(&b.0, theft.1);
}

#[test]
fn two_restored_folders_are_no_witnesses_for_each_other() {
    two_restored_devices_meet(Restore::NewFiles);
}

#[test]
fn nor_are_two_whose_files_were_overwritten() {
    two_restored_devices_meet(Restore::InPlace);
}

#[test]
fn nor_are_two_whose_backups_left_out_the_second_copy() {
    two_restored_devices_meet(Restore::StoreOnly);
}

/// That is not in the second copy.
#[test]
fn nor_are_two_that_have_forgotten_only_the_revocation_of_a_subkey() {
    let net = Network::new();
    let (owner, subkey) = (&net.teams[2][5], net.enroll(&net.teams[2][5], Role::Subkey));
    let [a, b] =
        [0, 1].map(|team| from_a_backup(&net, &net.teams[team][4], (owner, &subkey), Restore::InPlace));
    meet(&net, &a.0, &b.0);
    assert_no_yes(&a.0, &subkey);
}

#[test]
fn control_a_wiped_store_with_a_whole_second_copy_is_confirmed_by_its_own_admin() {
    let net = Network::new();
    let (team, theft) = (&net.teams[0], (&net.teams[2][0], &net.teams[2][5]));
    let (wiped, _folder) = from_a_backup(&net, &team[4], theft, Restore::Wipe);
    meet(&net, &wiped, &net.device(&team[0], &[]));
    assert!(wiped.status().unwrap().confirmed && wiped.is_trusted(&team[0].key()).unwrap());
    assert!(!wiped.is_trusted(&theft.1.key()).unwrap());
}

#[test]
fn control_two_devices_that_only_restarted_keep_each_other_answering() {
    let net = Network::new();
    let theft = (&net.teams[2][0], &net.teams[2][5]);
    let [a, b] = [0, 1].map(|team| from_a_backup(&net, &net.teams[team][4], theft, Restore::Nothing));
    assert!(matches!(a.0.is_trusted(&theft.0.key()), Err(Error::Stale(Staleness::JustStarted))));
    meet(&net, &a.0, &b.0);
    for device in [&a.0, &b.0] {
        assert!(!device.is_trusted(&theft.1.key()).unwrap() && device.is_trusted(&theft.0.key()).unwrap());
    }
}

#[test]
fn control_a_restored_folder_answers_again_once_it_has_met_honest_devices() {
    let net = Network::new();
    let (sponsor, stolen) = (&net.teams[2][0], &net.teams[2][5]);
    let (restored, _folder) = from_a_backup(&net, &net.teams[0][4], (sponsor, stolen), Restore::NewFiles);
    for team in [1, 5] {
        meet(&net, &restored, &net.device(&net.teams[team][4], &[net.revoke(sponsor, stolen)]));
    }
    let status = restored.status().unwrap();
    assert!(status.confirmed && status.stale.is_none() && status.partly_stale.is_none(), "{status:?}");
    assert!(!restored.is_trusted(&stolen.key()).unwrap());
}
