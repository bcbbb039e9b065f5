//! Seeds in which a device refuses after a peer's word.

use meetsync_sim::fleet::Damage;
use meetsync_sim::{run, run_partial, run_with};

/// Bug 4520.
#[test]
fn the_status_tells_of_a_roster_that_the_witness_lacks() {
    assert_eq!(run(4_200_002_488, false).verdict, Ok(()));
    assert_eq!(run_with(4_200_008_247, Damage::AtHome, false).verdict, Ok(()));
}

#[test]
fn a_depot_answers_again_although_the_other_once_had_a_full_disk() {
    assert_eq!(run_partial(4_200_009_957, false).verdict, Ok(()));
}

#[test]
fn the_status_tells_of_a_team_below_an_admin_that_the_witness_lacks() {
    assert_eq!(run(7_201_242, false).verdict, Ok(()));
}

#[test]
fn a_root_answers_again_although_the_other_has_awaited_an_admin() {
    assert_eq!(run_with(7_201_197, Damage::WithBulletins, false).verdict, Ok(()));
}

/// Bug 5403.
#[test]
fn a_disk_that_has_failed_explains_a_refusal_if_the_last_witness_lacks_a_roster() {
    assert_eq!(run_with(7_451_983, Damage::Widened, false).verdict, Ok(()));
}

/// Bug 5403.
#[test]
fn a_revocation_of_which_a_damaged_store_kept_only_the_name_is_handed_in_again() {
    assert_eq!(run_with(7_450_847, Damage::AtHome, false).verdict, Ok(()));
}

#[test]
fn a_device_awaits_only_what_it_has_declined() {
    assert_eq!(run_with(7_350_103, Damage::Widened, false).verdict, Ok(()));
}
