//! A device that is given a case's facts, and is asked what the model was asked.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, Key, Scope};
use meetsync::platform::MemoryDisk;
use meetsync::store::address::Span;
use meetsync::{Device, Platform, Settings};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::maintain;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::case::{Agreed, Case, KeyNumber, Place, Team, Verdicts};
use crate::world::World;

#[derive(Clone, Copy, Debug)]
pub enum Order {
    AsSigned,
    /// Nearly every fact is pending at first, and revocations come before their keys.
    Backwards,
    Shuffled,
}

pub struct Replay<'a> {
    case: &'a Case,
    world: &'a World,
    platform: Platform,
    settings: Settings,
    pub device: Device,
}

impl<'a> Replay<'a> {
    pub fn new(case: &'a Case, world: &'a World) -> Self {
        let platform = Platform::on(Arc::new(MemoryDisk::default()));
        // So that even these few facts lie partly in memory and partly in tables on the disk.
        let settings = Settings { flush_after_facts: 8, verify_threads: 1, ..Settings::default() };
        let device = Device::open(platform.clone(), world.root.identity(), settings.clone()).unwrap();
        Self { case, world, platform, settings, device }
    }

    /// Hands over the facts in uneven batches, with some maintenance between them.
    pub fn given(self, places: &BTreeSet<Place>, order: Order) -> Self {
        let mut rng = StdRng::seed_from_u64(self.case.seed);
        let mut facts = places.iter().filter_map(|place| self.world.facts[*place].clone()).collect_vec();
        match order {
            Order::AsSigned => {}
            Order::Backwards => facts.reverse(),
            Order::Shuffled => facts.shuffle(&mut rng),
        }
        for batch in facts.chunks(rng.random_range(1..12)) {
            self.device.add_facts(batch).unwrap();
            if rng.random() {
                self.device.maintain().unwrap();
            }
        }
        self
    }

    pub fn restarted(self) -> Self {
        drop(self.device);
        let device = Device::open(self.platform.clone(), self.world.root.identity(), self.settings.clone());
        Self { device: device.unwrap(), ..self }
    }

    pub fn maintained(self) -> Self {
        maintain(&self.device);
        self
    }

    /// Those of `given` that it holds as valid facts.
    pub fn valid(&self, given: &BTreeSet<Place>) -> BTreeSet<Place> {
        &self.places(|fact| self.device.fact(&fact.id()).unwrap().is_some()) & given
    }

    pub fn verdicts(&self) -> Verdicts {
        let trust = self.device.trust().unwrap();
        let export = self.device.export(0).unwrap();
        assert!(export.next.is_none());
        let live = self.places(|fact| fact.via().is_some() && export.facts.contains(fact));
        let told = export.facts.iter().filter_map(Fact::revoked_key);
        let team = |team: &Scope| Team {
            in_force: trust.apparent_roster(team).unwrap().map(|roster| {
                (roster.version, roster.members.iter().map(|key| self.world.number(key)).collect())
            }),
            conflicts: trust
                .conflicts(Some(team), None, 100)
                .unwrap()
                .iter()
                .map(|one| one.version)
                .collect(),
            allowed: self.keys(|key| trust.looks_allowed(key, team).unwrap()),
        };
        Verdicts {
            live,
            revoked: self.keys(|key| trust.is_revoked(key).unwrap()),
            revoked_by_the_accepted: told.map(|key| self.world.number(&key)).collect(),
            trusted: self.keys(|key| trust.looks_trusted(key).unwrap()),
            teams: self.case.teams.iter().map(team).collect(),
        }
    }

    /// Compares the two indexes in the spans that the library says each answer rests on, as a meeting would.
    pub fn agreed_with(&self, peer: &Self) -> Agreed {
        let [trust, peers] = [self, peer].map(|side| side.device.trust().unwrap());
        let agrees_on = |spans: Vec<Span>| {
            spans.iter().all(|span| {
                let [own, peers] = [&trust, &peers].map(|side| side.view().items(span, usize::MAX).unwrap());
                own.iter().map(|item| item.id).eq(peers.iter().map(|item| item.id))
            })
        };
        let trusted = self.keys(|key| trust.looks_trusted(key).unwrap());
        let grants = trusted.iter().flat_map(|key| trust.grants(&self.world.key(*key)).unwrap());
        let grants = grants.filter(|grant| trust.is_live(&grant.chain).unwrap()).map(|grant| {
            let is_agreed = agrees_on(trust.basis_of_grant(&grant).unwrap());
            (self.world.number(&grant.key), self.world.place(&grant.id), is_agreed)
        });
        let team = |team: &Scope| {
            let lowest = trust.apparent_roster(team).unwrap().map_or(0, |roster| roster.version);
            agrees_on(trust.basis_of_team(team, lowest, |_| Ok(false), || Ok(Vec::new())).unwrap())
        };
        Agreed { grants: grants.collect(), teams: self.case.teams.iter().map(team).collect() }
    }

    fn places(&self, test: impl Fn(&Fact) -> bool) -> BTreeSet<Place> {
        self.world.facts.iter().positions(|fact| fact.as_ref().is_some_and(&test)).collect()
    }

    fn keys(&self, test: impl Fn(&Key) -> bool) -> BTreeSet<KeyNumber> {
        (0..self.case.keys).filter(|key| test(&self.world.key(*key))).collect()
    }
}
