//! A world is what `docs/scenarios.md` says it is.

use itertools::Itertools;
use meetsync::fact::Role;
use meetsync_lab::ledger::{Says, Verdicts, set_of};
use meetsync_lab::world::{START, World, WorldSpec};

#[test]
fn the_full_world_has_the_stated_mix() {
    let (world, ledger, _) =
        World::plan(WorldSpec { regions: 25, teams: 2500, team_size: 16, facts: 3_000_000 }).unwrap();
    assert_eq!(world.end, 3_000_000);
    let filler = 40_026..world.end;
    let kinds = filler.clone().counts_by(|fact| match ledger[fact].says {
        Says::Enrollment(grant) if grant.role == Role::Subkey => 60,
        Says::Roster { .. } => 30,
        Says::Revocation(_) => 10,
        _ => 0,
    });
    for (percent, count) in kinds {
        assert_eq!((count as f64 / filler.len() as f64 * 100.0).round(), f64::from(percent));
    }
    let busiest = world.teams[0].devices.iter().map(|device| device.key).collect_vec();
    assert!(filler.clone().filter(|&fact| busiest.contains(&ledger[fact].author)).count() > 50_000);
    assert!(world.teams.iter().all(|team| team.last_version > 0));
    let last_day = filler.filter(|&fact| ledger[fact].date > START - 86_400).count();
    assert!((19_000..21_000).contains(&last_day));
}

#[test]
fn worlds_of_any_size_are_valid_and_always_the_same() {
    for (regions, teams, team_size, facts) in [(1, 1, 1, 0), (3, 2, 2, 50), (2, 8, 8, 1000)] {
        let sign = || {
            let (world, mut ledger, _) = World::plan(WorldSpec { regions, teams, team_size, facts }).unwrap();
            let bytes = ledger.sign_batch(world.end).unwrap();
            assert!(ledger.invalid().is_empty());
            let (team, held) = (&world.teams[0], &set_of(0..world.end));
            assert!(Verdicts { ledger: &ledger, held }.is_allowed(team.devices[0].key, team.scope));
            bytes
        };
        assert_eq!(sign(), sign());
    }
}
