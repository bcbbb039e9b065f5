use meetsync::fact;
use meetsync_sim::contract::{ANSWERED, Limit};
use meetsync_sim::fleet::Damage;
use meetsync_sim::link::liar::Lie;
use meetsync_sim::world::genesis::GENESIS;
use meetsync_sim::world::pools::COLLIDING;
use meetsync_sim::{run, run_with};
use rayon::prelude::*;

/// A simulator that stopped reaching one of these would pass without showing anything.
const MUST_BE_REACHED: [&str; 33] = [
    "died in a call",
    "call failed",
    "commit during a job",
    "damage found in use",
    "facts lost to damage",
    "read failed at a start",
    "read failed in a repair",
    "read failed in a seal or merge",
    "provisioning",
    "replayed meeting",
    "link stalled",
    "span divided",
    "span divided after a failed sketch",
    "probe",
    "question put off",
    "revoked keys named",
    "orphans sent",
    "run gathered",
    "stream under way",
    "stream stopped",
    "run waited out",
    "compaction",
    "no end to a compaction",
    "meeting stopped by an allowance",
    "subtree left out for its late facts",
    "facts declined by a disk that shows room",
    "key with many dead sponsors",
    "second copy mended",
    "revocation hidden",
    "caught up, but unconfirmed",
    "ended partial",
    "ended refused",
    "fleet agreed and answered",
];

#[test]
fn no_promise_is_broken_in_500_seeds() {
    let runs: Vec<_> = (0..500).into_par_iter().map(|seed| run(seed, false)).collect();
    for (seed, run) in runs.iter().enumerate() {
        assert_eq!(run.verdict, Ok(()), "replay it with: cargo run -p meetsync-sim -- --seed {seed}");
    }
    for what in MUST_BE_REACHED
        .into_iter()
        .chain(Lie::ALL.map(Lie::name))
        .chain(Limit::ALL.map(Limit::name))
        .chain([ANSWERED])
    {
        assert!(runs.iter().any(|run| run.counts.contains_key(what)), "no seed reached: {what}");
    }
}

/// A flipped bit cost a record when these seeds were chosen. With the saved seeds, for the same reason.
#[test]
fn nor_in_the_same_seeds_with_wider_damage() {
    let saved = [7_012_900, 7_178_261, 7_131_820, 61_163_054, 61_010_636, 61_181_286];
    (0..500).into_par_iter().chain(saved).for_each(|seed| {
        let replay = format!("cargo run -p meetsync-sim -- --seed {seed} --wide-damage");
        assert_eq!(run_with(seed, Damage::Widened, false).verdict, Ok(()), "replay it with: {replay}");
    });
}

#[test]
fn nor_in_100_seeds_with_new_and_partial_devices() {
    let runs: Vec<_> = (0..100).into_par_iter().map(|seed| meetsync_sim::run_partial(seed, false)).collect();
    for (seed, run) in runs.iter().enumerate() {
        assert_eq!(
            run.verdict,
            Ok(()),
            "replay it with: cargo run -p meetsync-sim -- --seed {seed} --partial"
        );
    }
    for what in [
        "answered before catching up",
        "answered by a partial device",
        "refused: not kept",
        "flood",
        "handover",
    ] {
        assert!(runs.iter().any(|run| run.counts.contains_key(what)), "no seed reached: {what}");
    }
}

#[test]
fn nor_in_300_seeds_whose_faults_aim_at_the_wal() {
    let runs: Vec<_> = (0..300).into_par_iter().map(|seed| run_with(seed, Damage::AtHome, false)).collect();
    for (seed, run) in runs.iter().enumerate() {
        assert_eq!(
            run.verdict,
            Ok(()),
            "replay it with: cargo run -p meetsync-sim -- --seed {seed} --at-home"
        );
    }
    for what in [
        "revocation declined",
        "refused: revocation declined",
        "revocations handed in again",
        "declared handed in again",
    ] {
        assert!(runs.iter().any(|run| run.counts.contains_key(what)), "no seed reached: {what}");
    }
}

#[test]
fn nor_in_100_seeds_with_bulletins() {
    let runs: Vec<_> =
        (1..=100).into_par_iter().map(|seed| run_with(seed, Damage::WithBulletins, false)).collect();
    for (seed, run) in (1..).zip(&runs) {
        assert_eq!(
            run.verdict,
            Ok(()),
            "replay it with: cargo run -p meetsync-sim -- --seed {seed} --bulletins"
        );
    }
    for what in ["bulletin signed", "a yes with recent news", "a yes refused for old news"] {
        assert!(runs.iter().any(|run| run.counts.contains_key(what)), "no seed reached: {what}");
    }
}

#[test]
fn nor_in_100_seeds_of_devices_that_are_behind() {
    let runs: Vec<_> = (1..100).into_par_iter().map(|seed| run_with(seed, Damage::Behind, false)).collect();
    for (seed, run) in (1..).zip(&runs) {
        assert_eq!(
            run.verdict,
            Ok(()),
            "replay it with: cargo run -p meetsync-sim -- --seed {seed} --behind"
        );
    }
    assert!(runs.iter().filter(|run| run.counts.contains_key("answered on heads")).count() >= 10);
}

#[test]
fn a_refusal_about_a_team_with_many_conflicts_has_a_cause() {
    assert_eq!(run_with(58, Damage::WithBulletins, false).verdict, Ok(()));
}

#[test]
fn nor_in_100_seeds_of_phones_that_are_killed_and_booted() {
    let runs: Vec<_> =
        (1..=100).into_par_iter().map(|seed| run_with(seed, Damage::Resuming, false)).collect();
    for (seed, run) in (1..).zip(&runs) {
        assert_eq!(
            run.verdict,
            Ok(()),
            "replay it with: cargo run -p meetsync-sim -- --seed {seed} --resuming"
        );
    }
    assert!(runs.iter().any(|run| run.counts.contains_key("resumed")));
}

/// In the first two a chain releases many pending facts. In the third a failing disk declines a repeated revocation.
#[test]
fn seeds_that_once_took_too_many_reads_pass() {
    for seed in [7_012_900, 7_178_261, 7_131_820] {
        assert_eq!(run(seed, false).verdict, Ok(()), "seed {seed}");
    }
}

/// The revocation is already in the message that is being packed, and that attempt is given up in a full subtree.
#[test]
fn a_probe_is_answered_although_its_revocation_is_about_to_be_sent() {
    assert_eq!(run(61_163_054, false).verdict, Ok(()));
}

/// Its queue has one place. Without the fix of bug 13412 this never returns.
#[test]
fn a_leader_does_not_spin_while_history_fills_its_queue() {
    assert_eq!(run_with(133_015_600, Damage::WithBulletins, false).verdict, Ok(()));
}

#[test]
fn a_recording_may_bring_all_five_revocations_of_its_announcement() {
    assert_eq!(run(72_000_035, false).verdict, Ok(()));
}

/// The operator adds an admin's enrollment during a meeting, and the witness then sends one below it.
#[test]
fn a_witness_that_has_shown_a_key_is_an_independent_witness_on_those_above_it() {
    assert_eq!(run(91_001_451, false).verdict, Ok(()));
}

#[test]
fn a_first_witness_may_confirm_under_a_second_sponsor_once_another_has_vouched_for_it() {
    for seed in [72_001_845, 9_000_416] {
        assert_eq!(run(seed, false).verdict, Ok(()), "seed {seed}");
    }
}

#[test]
fn meeting_a_teams_admin_does_not_end_the_answers_about_that_team() {
    assert_eq!(run(112_000_602, false).verdict, Ok(()));
}

/// A liar sends facts that fill a subtree, before it has said that it accounts for revoked keys.
#[test]
fn later_keys_may_wait_after_a_peer_that_gave_no_account() {
    for seed in [49_101_309, 57_000_672, 57_001_971] {
        assert_eq!(run(seed, false).verdict, Ok(()), "seed {seed}");
    }
}

#[test]
fn no_yes_rests_on_one_branch_alone() {
    assert_eq!(run(61_002_456, false).verdict, Ok(()));
}

#[test]
fn no_cut_off_roster_is_taken() {
    assert_eq!(run(61_000_630, false).verdict, Ok(()));
}

#[test]
fn a_seed_replays_exactly() {
    (100..130).into_par_iter().for_each(|seed| assert_eq!(run(seed, false), run(seed, false), "seed {seed}"));
}

#[test]
fn the_colliding_enrollments_are_well_signed_and_share_a_short_id() {
    let pair = [0, 1].map(|index| COLLIDING[index].chain[0].clone());
    assert!(fact::verify(GENESIS.charter.id(), &pair).iter().all(Result::is_ok));
    assert_eq!(pair[0].id().short(), pair[1].id().short());
    assert_ne!(pair[0].id(), pair[1].id());
}

/// The listener's disk stalls for 24 seconds while the link opens, and the dialer's session has begun by then.
#[test]
fn a_stall_while_a_meeting_opens_excuses_its_timeout() {
    assert_eq!(run(87_002_681, false).verdict, Ok(()));
}

#[test]
fn an_answer_about_a_roster_does_not_lapse_as_unconfirmed() {
    assert_eq!(run_with(112_000_602, Damage::Widened, false).verdict, Ok(()));
}

#[test]
fn a_device_that_falls_back_on_its_second_sponsor_may_want_an_independent_witness_on_its_first_root() {
    assert_eq!(run_with(7_202_153, Damage::Widened, false).verdict, Ok(()));
}

#[test]
fn an_answer_outlasts_the_peers_full_disk() {
    assert_eq!(run(351_001_913, false).verdict, Ok(()));
}

// A change of the library can make this pass, by sending the run another way. That is no fix.
#[test]
fn naming_unattached_revocations_takes_few_reads() {
    assert_eq!(run(351_007_300, false).verdict, Ok(()));
}

/// Bug 1271. The follower's sketches are shorter than the leader's slices, and it has nothing in the span.
#[test]
fn a_span_that_the_follower_can_neither_sketch_nor_divide_is_divided_by_the_leader() {
    assert_eq!(run_with(1_270_000_690, Damage::AtHome, false).verdict, Ok(()));
}

/// Bug 1272. Two facts share a short id, and the queue has room for one.
#[test]
fn a_request_that_overflows_the_queue_is_served_when_it_comes_again() {
    assert_eq!(run_with(1_270_000_464, Damage::AtHome, false).verdict, Ok(()));
}
