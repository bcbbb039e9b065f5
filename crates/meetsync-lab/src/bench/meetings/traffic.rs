//! The honest facts of one group of devices, drawn from the benchmark's seed.

use std::collections::HashSet;

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;

use crate::bench::ground::{Batch, Ground};
use crate::catalog::{FactRef, KeyRef, Says};
use crate::world::{self, Member, Random};

/// Thefts fall on teams as the world's everyday facts do.
const ZIPF_EXPONENT: f64 = 0.6;
const MOST_DRAWS: usize = 100_000;

pub struct Traffic {
    teams: WeightedIndex<f64>,
    /// Nothing honest is signed by these keys or below them: they are revoked, or their subtrees are flooded.
    silent: HashSet<KeyRef>,
    /// Those that may not be revoked or stolen: the devices that meet, and the keys above them.
    spared: HashSet<KeyRef>,
}

/// Revoked keys, with their revocations and notices.
#[derive(Default)]
pub struct Revoked {
    pub keys: Vec<KeyRef>,
    pub batch: Batch,
}

impl Traffic {
    pub fn new(ground: &Ground) -> Result<Self> {
        let weights = (1..=ground.world.teams.len()).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT));
        Ok(Self { teams: WeightedIndex::new(weights)?, silent: HashSet::new(), spared: HashSet::new() })
    }

    /// An admin or a device that is `wanted`, and neither spared nor silent. Busy teams are drawn more often.
    pub fn draw(&self, ground: &mut Ground, wanted: impl Fn(&Ground, Member) -> bool) -> Result<Member> {
        let candidate = |_| {
            let devices = &ground.world.teams[ground.random.sample(&self.teams)].devices;
            let member = devices[ground.random.random_range(0..devices.len())];
            let is_free = !self.spared.contains(&member.key) && !self.is_silent(ground, member.enrollment);
            (is_free && wanted(ground, member)).then_some(member)
        };
        (0..MOST_DRAWS)
            .find_map(candidate)
            .context("the world has too few devices; use more --pairs or --facts")
    }

    /// A plain device that is to meet others.
    pub fn phone(&mut self, ground: &mut Ground) -> Result<Member> {
        let phone = self.draw(ground, is_plain_device)?;
        self.spared.extend(ground.catalog.chain(phone.enrollment).chain([phone.key]));
        Ok(phone)
    }

    pub fn is_spared(&self, key: KeyRef) -> bool {
        self.spared.contains(&key)
    }

    pub fn silence(&mut self, key: KeyRef) {
        self.silent.insert(key);
    }

    fn is_silent(&self, ground: &Ground, fact: FactRef) -> bool {
        let catalog = &ground.catalog;
        let own = if let Says::Enrollment(grant) = catalog[fact].says { Some(grant.key) } else { None };
        catalog.filed_under(fact).chain(own).any(|key| self.silent.contains(&key))
    }

    /// Has their sponsors revoke `count` keys, none of which is above another.
    pub fn revoke_any(&mut self, ground: &mut Ground, count: usize) -> Result<Revoked> {
        let (mut victims, mut sponsors) = (Vec::new(), HashSet::new());
        for _ in 0..count {
            let victim = self.draw(ground, |_, member| !sponsors.contains(&member.key))?;
            sponsors.insert(ground.catalog[victim.enrollment].author);
            self.silence(victim.key);
            victims.push(victim);
        }
        Ok(revoke(ground, &victims))
    }

    /// Exactly `count` everyday facts, which a device with only the world can take.
    pub fn news(&self, ground: &mut Ground, count: usize) -> Batch {
        let mut news = Batch::default();
        while news.bytes.len() < count {
            let dates = (news.bytes.len()..count).map(|_| ground.tick()).collect_vec();
            let batch = ground.churn_apart(&dates);
            for (fact, bytes) in batch.facts.iter().zip(batch.bytes) {
                if !self.is_silent(ground, fact) {
                    news.facts.insert(fact);
                    news.bytes.push(bytes);
                }
            }
        }
        news
    }
}

pub fn is_plain_device(ground: &Ground, member: Member) -> bool {
    ground
        .catalog
        .grant(member.enrollment, member.key)
        .is_some_and(|it| it.role == meetsync::fact::Role::Device)
}

pub fn sponsor_of(ground: &Ground, member: Member) -> Member {
    let entry = ground.catalog[member.enrollment];
    Member { key: entry.author, enrollment: entry.via }
}

/// Each by its sponsor, with the notice that the tools would sign.
pub fn revoke(ground: &mut Ground, victims: &[Member]) -> Revoked {
    for &victim in victims {
        let date = ground.tick();
        push_revocation(ground, victim, date);
    }
    Revoked { keys: victims.iter().map(|victim| victim.key).collect(), batch: ground.sign() }
}

/// Adds a revocation by the sponsor and its notice to the catalog, unsigned.
pub fn push_revocation(ground: &mut Ground, victim: Member, date: meetsync::fact::Date) {
    let revocation = world::revoke(&mut ground.catalog, victim.enrollment, date);
    let notice = sponsor_of(ground, victim).signs(date, Says::Notice { key: victim.key, revocation });
    ground.catalog.push(notice);
}

/// From 1 to `most`, with every order of magnitude as likely as the next.
pub fn uneven(random: &mut Random, most: usize) -> usize {
    (most as f64).powf(random.random()).round() as usize
}
