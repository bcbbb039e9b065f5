//! A world is what `docs/scenarios.md` says it is, and the catalog judges its facts as the plain model does.

use std::slice::from_ref;

use itertools::Itertools;
use meetsync::fact::{Fact, Role, verify};
use meetsync_lab::catalog::{CHARTER, FactRef, FactSet, ListRef, Says, Standing, Verdicts, set_of};
use meetsync_lab::scenario::Scenario;
use meetsync_lab::script::Script;
use meetsync_lab::world::{Random, START, World, WorldSpec};
use meetsync_testkit::Model;
use rand::{RngExt, SeedableRng};

#[test]
fn the_full_world_has_the_stated_mix() {
    let (world, catalog, _) =
        World::plan(WorldSpec { regions: 25, teams: 2500, team_size: 16, facts: 3_000_000 }).unwrap();
    assert_eq!(world.end, 3_000_000);
    let filler = 40_026..world.end;
    let kinds = filler.clone().counts_by(|fact| match catalog[fact].says {
        Says::Enrollment(grant) if grant.role == Role::Subkey => 60,
        Says::Roster { .. } => 30,
        Says::Revocation(_) => 10,
        _ => 0,
    });
    for (percent, count) in kinds {
        assert_eq!((count as f64 / filler.len() as f64 * 100.0).round(), f64::from(percent));
    }
    let busiest = world.teams[0].devices.iter().map(|device| device.key).collect_vec();
    assert!(filler.clone().filter(|&fact| busiest.contains(&catalog[fact].author)).count() > 50_000);
    assert!(world.teams.iter().all(|team| team.last_version > 0));
    let last_day = filler.filter(|&fact| catalog[fact].date > START - 86_400).count();
    assert!((19_000..21_000).contains(&last_day));
}

#[test]
fn worlds_of_any_size_are_valid_and_always_the_same() {
    for (regions, teams, team_size, facts) in [(1, 1, 1, 0), (3, 2, 2, 50), (2, 8, 8, 1000)] {
        let sign = || {
            let (world, mut catalog, _) =
                World::plan(WorldSpec { regions, teams, team_size, facts }).unwrap();
            let bytes = catalog.sign_batch(world.end).unwrap();
            assert!(catalog.invalid().is_empty());
            let (team, held) = (&world.teams[0], &set_of(0..world.end));
            assert!(Verdicts { catalog: &catalog, held }.is_allowed(team.devices[0].key, team.scope));
            bytes
        };
        assert_eq!(sign(), sign());
    }
}

/// The shipped scenarios sign every form of fact, valid and not. Each holder has a random part of them.
#[test]
fn the_catalog_gives_the_answers_of_the_plain_model() {
    let random = &mut Random::seed_from_u64(1);
    for text in [
        include_str!("../../../bench/scenarios/every-event.jsonl"),
        include_str!("../../../bench/scenarios/revocation-forms.jsonl"),
    ] {
        let mut script = Script::outline(&Scenario::parse(text).unwrap(), 1.0).unwrap();
        let bytes = script.catalog.sign_batch(script.catalog.end()).unwrap();
        let (catalog, charter) = (&script.catalog, Fact::decode(&bytes[0]).unwrap());
        // The model checks no signature.
        let verified = |bytes: &Vec<u8>| {
            Fact::decode(bytes).ok().filter(|f| verify(charter.id(), from_ref(f))[0].is_ok())
        };
        let facts = bytes.iter().map(verified).collect_vec();
        for share in [1.0, 0.99, 0.9, 0.9, 0.7, 0.7, 0.5] {
            let model = Model::of(&charter, facts.iter().flatten().filter(|_| random.random_bool(share)));
            let counted = model.valid.keys().chain(model.carried.keys());
            let held: &FactSet = &counted.map(|id| catalog.find(id).unwrap()).chain([CHARTER]).collect();
            if share == 1.0 {
                assert_eq!(set_of(0..catalog.end()) - held, *catalog.invalid());
            }
            compare(&script, Verdicts { catalog, held }, &model);
        }
    }
}

fn compare(script: &Script, verdicts: Verdicts, model: &Model) {
    let catalog = verdicts.catalog;
    let named = |fact: FactRef| match catalog[fact].says {
        Says::Enrollment(grant) => Some(grant.key).filter(|key| key.is_named()),
        _ => catalog[fact].revoked_key(),
    };
    let keys = (0..catalog.end())
        .filter_map(named)
        .unique()
        .map(|key| (key, catalog.keys.public(key)))
        .collect_vec();
    for &(key, public) in &keys {
        assert_eq!(verdicts.is_revoked(key), model.revoked.contains(&public));
        assert_eq!(verdicts.is_trusted(key), model.is_trusted(public));
        assert_eq!(verdicts.standing(key) == Standing::Trusted, model.is_trusted_peer(public));
    }
    for team in script.world.teams.iter().map(|team| team.scope) {
        let (roster, path) = (verdicts.roster(team), catalog[team].parse().unwrap());
        let members = |list: ListRef| {
            Vec::from_iter(catalog[list].iter().map(|&key| catalog.keys.public(key)).sorted())
        };
        assert_eq!(roster.in_force.map(|(version, list)| (version, members(list))), model.roster(&path));
        assert_eq!(roster.conflicts.into_iter().rev().collect_vec(), model.conflicts(&path));
        let allowed = model.allowed(&path);
        assert!(keys.iter().all(|(key, public)| verdicts.is_allowed(*key, team) == allowed.contains(public)));
    }
}
