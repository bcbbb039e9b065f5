//! Verdicts are read on several threads, from old views and new, while floods beyond every cap are committed,
//! maintained and compacted. Each must be the model's for the facts of its view.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;

use itertools::Itertools;
use meetsync::fact::{Body, Fact, Guardians, Key, Role, Roster, Scope};
use meetsync::store::{Result, StoreError};
use meetsync::trust::{Memos, Trust};
use meetsync::{Settings, Standing};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{Member, Model, Network, scope};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

const TEAMS: [&str; 3] = ["r0/a", "r0/a/b", "r0"];
const STEPS: usize = 60;

/// What the model says at one moment.
struct Expected {
    standings: Vec<(Key, Standing)>,
    teams: Vec<Team>,
    conflicts: Vec<(Scope, u64)>,
    unsettled: Vec<(Scope, u64)>,
    /// The conflicts in which a list lacks a member of the roster in force, or one key or team admin's subtree signed
    /// two lists. Also other versions whose list lacks such a member, if a lower roster has it and another key has
    /// signed a higher one.
    may_be_overridden: BTreeSet<(Scope, u64)>,
}

impl Expected {
    fn of(model: &Model, keys: &[Key]) -> Self {
        let mut lists = BTreeMap::<Scope, BTreeMap<u64, BTreeSet<&[Key]>>>::new();
        for roster in model.live().filter_map(Fact::as_roster) {
            lists
                .entry(roster.team.clone())
                .or_default()
                .entry(roster.version)
                .or_default()
                .insert(&roster.members);
        }
        let (mut conflicts, mut unsettled) = (Vec::new(), Vec::new());
        for (team, versions) in &lists {
            let of = |(version, _): (&u64, _)| (team.clone(), *version);
            conflicts.extend(versions.iter().rev().filter(|(_, lists)| lists.len() > 1).map(of));
            unsettled.extend(versions.iter().rev().take_while(|(_, lists)| lists.len() > 1).map(of));
        }
        let (mut may_be_overridden, mut first_lists) = (BTreeSet::new(), BTreeMap::new());
        let in_force: BTreeMap<_, _> = lists.keys().map(|team| (team, model.roster(team))).collect();
        let rosters = model.valid.values().filter_map(|fact| Some((fact, fact.as_roster()?)));
        let (mut first_listed, mut latest) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, u64>>::new());
        for (fact, roster) in rosters.clone() {
            for key in &roster.members {
                let version = first_listed.entry((&roster.team, key)).or_insert(roster.version);
                *version = roster.version.min(*version);
            }
            if model.is_live(fact) {
                let version = latest.entry(&roster.team).or_default().entry(fact.author()).or_default();
                *version = roster.version.max(*version);
            }
        }
        for (fact, roster @ Roster { team, version, .. }) in rosters.filter(|(fact, _)| model.is_live(fact)) {
            let chain = model.chain(fact).collect_vec();
            let is_teams_admin =
                |len: &usize| model.grants_at(&chain[..*len]).any(|grant| grant.scope == *team);
            let maker = (2..=chain.len()).find(is_teams_admin).map_or(fact.author(), |len| chain[len - 1]);
            let first = first_lists.entry((team, version, maker)).or_insert(&roster.members);
            let members = in_force[team].iter().flat_map(|(_, members)| members);
            let mut lacking = members.filter(|key| !roster.lists(key));
            let may_be = if lists[team][version].len() > 1 {
                **first != roster.members || lacking.next().is_some()
            } else {
                lacking.any(|key| first_listed[&(team, key)] < *version)
                    && latest[team].iter().any(|(signer, last)| *signer != fact.author() && last > version)
            };
            may_be_overridden.extend(may_be.then(|| (team.clone(), *version)));
        }
        let team = |team: Scope| {
            let roster = model.roster(&team);
            let members = roster.as_ref().map_or(&[][..], |(_, members)| members);
            let allowed = keys.iter().copied().filter(|key| model.is_allowed(*key, members)).collect();
            let highest = lists.get(&team).and_then(|versions| versions.keys().last().copied());
            (team, roster, highest, allowed)
        };
        let standings = keys.iter().map(|key| (*key, model.standing(*key))).collect();
        Self { standings, teams: TEAMS.map(scope).map(team).into(), conflicts, unsettled, may_be_overridden }
    }

    fn check(&self, trust: &Trust, is_thorough: bool) -> Result<()> {
        // A compaction makes a cut-off key unknown.
        let alike = |standing| if standing == Standing::CutOff { Standing::Unknown } else { standing };
        for (key, standing) in &self.standings {
            assert_eq!(alike(trust.standing(key)?), alike(*standing));
        }
        for (team, roster, highest, allowed) in &self.teams {
            assert_eq!(&trust.apparent_roster(team)?.map(|one| (one.version, one.members)), roster, "{team}");
            assert_eq!(trust.highest_version(team)?, *highest);
            for (key, _) in self.standings.iter().take(if is_thorough { usize::MAX } else { 3 }) {
                assert_eq!(trust.looks_allowed(key, team)?, allowed.contains(key), "{team}");
            }
        }
        if is_thorough {
            let (mut all, mut from) = (Vec::new(), None);
            loop {
                let mut page = trust.conflicts(None, from.as_ref(), 701)?;
                from = (page.len() == 701).then(|| page.pop().unwrap().cursor());
                all.extend(page.into_iter().map(|one| (one.team, one.version)));
                if from.is_none() {
                    break;
                }
            }
            assert!(all == self.conflicts, "{} conflicts, not {}", all.len(), self.conflicts.len());
            all.clear();
            loop {
                let (page, next) = trust.unsettled_conflicts(None, from.as_ref(), 333)?;
                all.extend(page.into_iter().map(|one| (one.team, one.version)));
                from = next;
                if from.is_none() {
                    break;
                }
            }
            // A team with no conflict above its roster may show one that the roster has only overridden.
            let mut flagged: BTreeSet<_> = self.unsettled.iter().map(|(team, _)| team.clone()).collect();
            all.retain(|one| !(self.may_be_overridden.contains(one) && flagged.insert(one.0.clone())));
            assert!(all == self.unsettled, "{} unsettled, not {}", all.len(), self.unsettled.len());
        }
        Ok(())
    }
}

struct World<'a> {
    net: &'a Network,
    random: StdRng,
    admins: Vec<Member>,
    /// The keys that are asked about, under each of their enrollments.
    watched: Vec<Member>,
    keys: Vec<Key>,
    held_back: Vec<Fact>,
    top: u64,
}

impl World<'_> {
    fn admin(&mut self) -> Member {
        let few = if self.random.random_bool(0.5) { self.admins.len().min(12) } else { self.admins.len() };
        let newest = &self.admins[self.admins.len() - few..];
        newest.choose(&mut self.random).unwrap().clone()
    }

    fn roster(&mut self, by: &Member, team: &str, version: u64, list: usize) -> Fact {
        let members = self.keys.iter().enumerate().filter(|(place, _)| (list >> (place % 4)) & 1 == 1);
        self.net.sign(by, Body::Roster(Roster::new(scope(team), version, members.map(|(_, key)| *key))))
    }

    fn size(&mut self) -> usize {
        *[1, 2, 9, 70, 70, 270, 1100].choose(&mut self.random).unwrap()
    }

    fn step(&mut self) -> Vec<Fact> {
        let (net, mut facts) = (self.net, Vec::new());
        let (team, size) = (*TEAMS.choose(&mut self.random).unwrap(), self.size());
        match self.random.random_range(0..12) {
            0 | 1 => {
                let sponsor = self.admin();
                let sponsor = if sponsor.chain.len() < 6 { sponsor } else { net.root.clone() };
                for _ in 0..size.min(270) {
                    let new = net.admin(&sponsor, "r0");
                    let (version, list) =
                        (self.top + self.random.random_range(0..3), self.random.random_range(1..3));
                    facts.extend([new.enrollment(), self.roster(&new, team, version, list)]);
                    self.admins.push(new);
                }
            }
            2 | 3 => {
                let (one, other) = (self.admin(), self.admin());
                let other = if self.random.random_bool(0.5) { one.clone() } else { other };
                for _ in 0..size {
                    self.top += 1;
                    facts.extend([
                        self.roster(&one, team, self.top, 5),
                        self.roster(&other, team, self.top, 6),
                    ]);
                }
            }
            4..=6 => {
                for _ in 0..size.min(self.random.random_range(1..1200)) {
                    let back = *[1, 3, 100, 3000].choose(&mut self.random).unwrap();
                    let version = (self.top + 1).saturating_sub(self.random.random_range(0..=back));
                    let (by, list) = (self.admin(), self.random.random_range(4..8));
                    facts.push(self.roster(&by, team, version, list));
                }
            }
            7 => {
                let by = self.admin();
                for _ in 0..size.min(270) {
                    let team = format!("r0/m{}", self.random.random_range(0..400));
                    let version = self.random.random_range(0..2);
                    for _ in 0..self.random.random_range(1..4) {
                        let list = self.random.random_range(1..4);
                        facts.push(self.roster(&by, &team, version, list));
                    }
                }
            }
            8 => {
                let key = self.watched.choose(&mut self.random).unwrap().clone();
                for _ in 0..size.min(270) {
                    let role = *[Role::Admin, Role::Device, Role::Subkey].choose(&mut self.random).unwrap();
                    let by = self.admin();
                    if by.chain.len() < 7 && !by.subtree().contains(&key.key()) {
                        let again =
                            net.enroll_key(&by, key.secret.clone(), role, scope("r0"), Guardians::default());
                        facts.push(again.enrollment());
                        if role == Role::Admin && self.random.random_bool(0.2) {
                            self.admins.push(again);
                        }
                    }
                }
            }
            _ => {
                for _ in 0..size.min(*[1, 1, 2, 30].choose(&mut self.random).unwrap()) {
                    let target = self.admin();
                    let depth = self.random.random_range(1..=target.chain.len());
                    let key = target.chain[depth - 1].as_enrollment().unwrap().key;
                    let target =
                        self.admins.iter().find(|admin| admin.key() == key).unwrap_or(&target).clone();
                    let revocation = net.revoke(&net.root, &target);
                    let is_wrapped = self.random.random_bool(0.3);
                    facts.push(if is_wrapped { self.admin().notice(&revocation) } else { revocation });
                }
                let spare = net.admin(&net.root, "r0");
                facts.push(spare.enrollment());
                self.admins.push(spare);
            }
        }
        // Some facts come later than those that name them, which wait meanwhile.
        if self.random.random_bool(0.3) {
            facts.append(&mut self.held_back);
        }
        if self.random.random_bool(0.3) {
            facts.shuffle(&mut self.random);
            self.held_back.extend(facts.drain(..facts.len().div_ceil(8)));
        }
        facts
    }
}

fn run(seed: u64) -> (usize, usize) {
    let net = Network::new();
    let settings = Settings { verify_threads: 1, flush_after_facts: 300, ..Settings::default() };
    let device = net.device_with(&net.root, &[], settings);
    let admins = (0..4).map(|_| net.admin(&net.root, "r0")).collect_vec();
    let watched =
        (0..8).map(|n| net.enroll(&admins[n % 4], [Role::Device, Role::Subkey][n / 4])).collect_vec();
    let keys = watched.iter().chain(&admins).map(Member::key).collect_vec();
    let mut all = net.enrollments();
    let mut next = admins.iter().chain(&watched).map(Member::enrollment).collect_vec();
    let random = StdRng::seed_from_u64(seed);
    let mut world = World { net: &net, random, admins, watched, keys, held_back: Vec::new(), top: 10 };

    let views = Mutex::new(Vec::<(Trust, Arc<Expected>)>::new());
    let (is_over, checked) = (AtomicBool::new(false), AtomicUsize::new(0));
    let unless_compacted = |result: Result<()>| match result {
        Err(StoreError::Damaged(_)) => {}
        result => _ = (result.unwrap(), checked.fetch_add(1, Ordering::Relaxed)),
    };
    struct Ends<'a>(&'a AtomicBool);
    impl Drop for Ends<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    thread::scope(|scope| {
        let _ends = Ends(&is_over);
        for reader in 0..2 {
            let (views, is_over, unless_compacted) = (&views, &is_over, &unless_compacted);
            scope.spawn(move || {
                let mut random = StdRng::seed_from_u64(seed * 2 + reader);
                while !is_over.load(Ordering::Relaxed) {
                    let Some((trust, expected)) = views.lock().choose(&mut random).cloned() else { continue };
                    unless_compacted(expected.check(&trust, random.random_bool(0.1)));
                }
            });
        }
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                if !device.maintain().unwrap_or(false) {
                    thread::sleep(std::time::Duration::from_millis(5));
                }
            }
        });
        for _ in 0..STEPS {
            device.add_facts(&next).unwrap();
            all.append(&mut next);
            if world.random.random_bool(0.05) {
                device.compact(&mut |_, _| {}).unwrap();
                // What names a dropped enrollment waits for it from now on.
                all = device.arrivals(0, usize::MAX).unwrap().facts;
                all.extend(device.pending_facts().unwrap().map(|fact| fact.unwrap()));
            }
            let (trust, model) = (device.trust().unwrap(), Model::of(device.charter(), &all));
            let expected = Arc::new(Expected::of(&model, &world.keys));
            expected.check(&trust, true).unwrap();
            if world.random.random_bool(0.2) {
                let (target, memos) = (world.admin(), Memos::default());
                let after = model.with([&net.revoke(&net.root, &target)]);
                Expected::of(&after, &world.keys)
                    .check(&trust.supposing_revoked(target.key(), &memos), true)
                    .unwrap();
            }
            let mut views = views.lock();
            views.push((trust, expected));
            if views.len() > 4 {
                views.remove(0);
            }
            drop(views);
            next = world.step();
        }
    });
    let audit = device.audit(&mut |_, _| {}).unwrap();
    assert!(audit.is_sound(), "{:?}", audit.disagreements);
    (all.len(), checked.into_inner())
}

#[test]
fn verdicts_beyond_every_cap_are_the_models_on_every_thread() {
    for seed in 0..super::seeds() {
        let (facts, checked) = run(seed);
        println!("seed {seed}: {facts} facts, {checked} views checked by other threads");
    }
}

type Team = (Scope, Option<(u64, Vec<Key>)>, Option<u64>, BTreeSet<Key>);
