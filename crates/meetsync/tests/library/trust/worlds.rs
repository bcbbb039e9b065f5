//! Random sets of facts: mostly valid, over so few keys that sponsors, guardians and versions collide.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::trust::Standing;
use proptest::prelude::*;
use proptest::sample::{Index, select, subsequence};
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use super::reference::{Reference, TEAMS};
use super::script::{CHARTER, Line, Says, Script, cast};

/// The choices behind one fact. They index into whatever exists by then, so any list of steps can be shrunk.
#[derive(Clone, Debug)]
pub struct Step {
    by: Index,
    /// Act under the deepest enrollment instead, which makes long chains.
    go_deeper: bool,
    /// Take no care that the fact is valid.
    careless: bool,
    path: Index,
    deed: Deed,
}

#[derive(Clone, Debug)]
enum Deed {
    Enroll { key: String, role: Role, guardians: Vec<String>, quorum: Index },
    Revoke { target: Index, cosigners: u8 },
    Roster { version: u64, members: usize },
}

pub fn steps(most: usize) -> impl Strategy<Value = Vec<Step>> {
    let role = prop_oneof![5 => Just(Role::Admin), 2 => Just(Role::Device), 2 => Just(Role::Subkey)];
    let enroll =
        (select(cast().collect_vec()), role, subsequence(cast().collect_vec(), 0..=3), any::<Index>());
    let deed = prop_oneof![
        7 => enroll.prop_map(|(key, role, guardians, quorum)| Deed::Enroll { key, role, guardians, quorum }),
        2 => any::<(Index, u8)>().prop_map(|(target, cosigners)| Deed::Revoke { target, cosigners }),
        5 => (select(&[0, 1, 2, 3, u64::MAX][..]), 0..3usize).prop_map(|(version, members)| Deed::Roster { version, members }),
    ];
    let step = (any::<(Index, bool, Index)>(), prop::bool::weighted(0.1), deed);
    let step =
        step.prop_map(|((by, go_deeper, path), careless, deed)| Step { by, go_deeper, careless, path, deed });
    prop::collection::vec(step, 0..most)
}

/// An enrollment that later facts may act under, or revoke.
#[derive(Clone)]
struct Seat {
    id: String,
    key: String,
    role: Role,
    scope: String,
    guardians: Vec<String>,
    above: Vec<String>,
}

pub struct World {
    script: Script,
    seats: Vec<Seat>,
}

impl World {
    pub fn of(steps: &[Step]) -> Self {
        let root = |key: String| {
            let guardians = cast().take(3).filter(|root| *root != key).collect();
            Seat {
                id: CHARTER.into(),
                key,
                role: Role::Admin,
                scope: String::new(),
                guardians,
                above: Vec::new(),
            }
        };
        let mut world = Self { script: Script::new(), seats: cast().take(3).map(root).collect() };
        world.go_on(steps, &cast().collect_vec());
        world
    }

    pub fn facts(&self) -> &[Fact] {
        &self.script.facts
    }

    /// Adds facts that carry no signatures but those of `signers`.
    pub fn go_on(&mut self, steps: &[Step], signers: &[String]) {
        for step in steps {
            let usable = self.seats.iter().filter(|seat| signers.contains(&seat.key));
            let usable = usable.filter(|seat| step.careless || self.suits(seat, &step.deed)).collect_vec();
            let Some(deepest) = usable.iter().position_max_by_key(|seat| seat.above.len()) else { continue };
            let by = usable[if step.go_deeper { deepest } else { step.by.index(usable.len()) }].clone();
            let says = self.says(step, &by, signers);
            let line = Line { id: self.facts().len().to_string(), author: by.key.clone(), via: by.id, says };
            self.script.sign(&line);
            let above = [by.above, vec![by.key]].concat();
            if let Says::Enrollment { key, role, scope, guardians, consent, .. } = line.says
                && (step.careless || (consent && above.len() <= 8 && !above.contains(&key)))
            {
                self.seats.push(Seat { id: line.id, key, role, scope, guardians, above });
            }
        }
    }

    /// Has one admin enroll `count` keys from outside the cast, and perhaps revoke each.
    pub fn flood(&mut self, by: Index, role: Role, count: usize, revokes: bool) -> Vec<Fact> {
        let admins = self.seats.iter().filter(|seat| seat.role == Role::Admin).collect_vec();
        let by = by.get(&admins);
        let mut sign =
            |id, says| self.script.sign(&Line { id, author: by.key.clone(), via: by.id.clone(), says });
        let mut facts = Vec::new();
        for name in (0..count).map(|n| format!("junk{n}")) {
            let (key, scope, guardians) = (name.clone(), by.scope.clone(), Vec::new());
            facts.push(sign(
                name.clone(),
                Says::Enrollment { key, role, scope, guardians, quorum: 0, consent: true },
            ));
            if revokes {
                let says =
                    Says::Revocation { key: name.clone(), enrollment: name.clone(), cosigners: Vec::new() };
                facts.push(sign(format!("{name} revoked"), says));
            }
        }
        facts
    }

    fn suits(&self, seat: &Seat, deed: &Deed) -> bool {
        match deed {
            Deed::Enroll { role: Role::Subkey, .. } => seat.role != Role::Subkey,
            Deed::Enroll { .. } | Deed::Roster { .. } => seat.role == Role::Admin,
            Deed::Revoke { target, .. } => {
                let target = target.get(&self.seats);
                target.above.iter().chain(&target.guardians).chain([&target.key]).contains(&seat.key)
            }
        }
    }

    fn says(&self, step: &Step, by: &Seat, signers: &[String]) -> Says {
        // By bytes and not by segments, so that `n/a` now and then tries its luck with `n/ab`.
        let paths =
            TEAMS.into_iter().filter(|path| step.careless || path.starts_with(&by.scope)).collect_vec();
        let path = step.path.get(&paths).to_string();
        match step.deed.clone() {
            Deed::Enroll { key, role, guardians, quorum } => {
                let quorum = if guardians.is_empty() { 0 } else { 1 + quorum.index(guardians.len()) as u8 };
                Says::Enrollment {
                    consent: signers.contains(&key),
                    key,
                    role,
                    scope: path,
                    guardians,
                    quorum,
                }
            }
            Deed::Revoke { target, cosigners } => {
                let target = target.get(&self.seats);
                let willing = target
                    .guardians
                    .iter()
                    .enumerate()
                    .filter(|(n, key)| cosigners >> n & 1 == 1 && signers.contains(key));
                let cosigners = willing.map(|(_, key)| key.clone()).collect();
                Says::Revocation { key: target.key.clone(), enrollment: target.id.clone(), cosigners }
            }
            Deed::Roster { version, members } => {
                Says::Roster { team: path, version, members: cast().skip(members * 4).take(7).collect() }
            }
        }
    }
}

/// The properties prove little unless the hard cases come up.
#[test]
fn worlds_reach_the_hard_cases() {
    let mut runner = TestRunner::deterministic();
    let worlds = (0..256)
        .map(|_| Reference::of(World::of(&steps(80).new_tree(&mut runner).unwrap().current()).facts()))
        .collect_vec();
    let reached = |what: &str, is: &dyn Fn(&Reference) -> bool| {
        let count = worlds.iter().filter(|world| is(world)).count();
        assert!(count >= 5, "only {count} worlds have {what}");
    };
    reached("a pending fact", &|world| !world.pending.is_empty());
    reached("the longest chain", &|world| world.valid.keys().any(|id| world.chain(*id).len() >= 8));
    reached("a conflict", &|world| TEAMS.iter().any(|team| !world.team(team).conflicts.is_empty()));
    reached("a key that is cut off", &|world| {
        cast().any(|name| world.standing(crate::support::key(&name)) == Standing::CutOff)
    });
    reached("an accepted fact that is cut off", &|world| world.accepted().len() > world.live.len());
    reached("a fact that need not travel", &|world| world.accepted().len() < world.valid.len());
    reached("an allowed subkey", &|world| {
        let teams = TEAMS.map(|team| world.team(team));
        teams
            .iter()
            .any(|team| team.allowed.iter().any(|key| !team.in_force.as_ref().unwrap().1.contains(key)))
    });
}
