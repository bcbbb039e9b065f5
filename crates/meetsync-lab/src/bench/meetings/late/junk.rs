//! What the thief signs, and how much of it each side holds.

use clap::ValueEnum;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::FLOODED_TEAM;
use crate::bench::ground::{Batch, Ground};
use crate::bench::meetings::traffic::uneven;
use crate::world::{FloodShape, Random};

/// The range of the new junk of the side that has more.
const LEAST: usize = 20;
const MOST: usize = 8000;
/// The other side has up to this part of that, and other facts.
const SHALLOWER_BY: usize = 4;
/// The places in a team of its admin, and of a tablet that is no guardian.
const ADMIN: usize = 0;
const TABLET: usize = 5;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Flood {
    None,
    /// A team admin enrolls devices and revokes them, as in the fleet
    Revocations,
    /// A team admin enrolls devices
    Devices,
    /// A tablet enrolls subkeys
    Subkeys,
}

/// One round's, for all groups.
pub struct Junk {
    common: Batch,
    deeper: Batch,
    shallower: Batch,
}

impl Junk {
    pub fn sign(ground: &mut Ground, flood: Flood, common: usize) -> Self {
        let mut sign = |count: usize| {
            let (thief, shape) = match flood {
                Flood::None => return Batch::default(),
                Flood::Revocations => (ADMIN, FloodShape::Revocations),
                Flood::Devices => (ADMIN, FloodShape::Enrollments),
                Flood::Subkeys => (TABLET, FloodShape::Enrollments),
            };
            ground.flood(ground.world.teams[FLOODED_TEAM].devices[thief], shape, count as u32, None)
        };
        Self { common: sign(common), deeper: sign(MOST), shallower: sign(MOST / SHALLOWER_BY) }
    }

    /// For a side that has `count` new facts, whose peer has `peers_count`.
    pub fn share(&self, count: usize, peers_count: usize) -> Batch {
        let mut share = self.common.clone();
        share.append(if count > peers_count { &self.deeper } else { &self.shallower }.first(count));
        share
    }
}

/// How much new junk the two sides of a meeting have.
pub fn counts(random: &mut Random) -> [usize; 2] {
    let deeper = LEAST * uneven(random, MOST / LEAST);
    // It is even, so that no enrollment is parted from its revocation.
    let shallower = random.random_range(0..=deeper / SHALLOWER_BY / 2) * 2;
    let mut counts = [deeper, shallower];
    counts.shuffle(random);
    counts
}
