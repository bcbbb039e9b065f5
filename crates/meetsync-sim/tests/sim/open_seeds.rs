//! The seeds that the release check left open.

use meetsync_sim::run;

/// A team has more admins than are listed singly. Another team's marks and enrollments were agreed in different
/// meetings, and the last step of one closes that subtree's last gap.
#[test]
fn agreeing_on_more_does_not_end_an_answer() {
    assert_eq!(run(61_010_636, false).verdict, Ok(()));
}

/// The device took the revocation in the call that it died in, and has not been readable since.
#[test]
#[should_panic(expected = "check: Durable")] // Known issue: bug 68.
fn a_compaction_may_drop_what_an_unseen_revocation_has_cut_off() {
    assert_eq!(run(61_181_286, false).verdict, Ok(()));
}
