//! The highest version of each team's roster that each device holds.

use rand::RngExt;

use super::keeping::Regions;
use crate::world::Random;

/// A head takes about 200 bytes with its place in a list, and an average fact 165.
const AIRTIME_IN_FACTS: f64 = 1.2;

/// A place in a device's row of versions.
#[derive(Clone, Copy)]
pub struct Team(usize);

/// Counted from the start of the forecast.
pub type Version = u16;

pub struct Heads {
    teams_in_a_region: usize,
    /// How many teams of the fleet each of these stands for.
    weight: f64,
    versions: Vec<Version>,
}

impl Heads {
    pub fn new(devices: usize, teams_in_a_region: usize, weight: f64) -> Self {
        Self { teams_in_a_region, weight, versions: vec![0; devices * teams_in_a_region * Regions::COUNT] }
    }

    pub fn team(&self, region: usize, number: usize) -> Team {
        Team(region * self.teams_in_a_region + number)
    }

    pub fn version(&self, device: usize, Team(place): Team) -> Version {
        self.versions[device * self.width() + place]
    }

    pub fn give(&mut self, device: usize, team: Team, version: Version) {
        let place = device * self.width() + team.0;
        self.versions[place] = self.versions[place].max(version);
    }

    /// Moves heads region by region, for the airtime of `room` facts. Returns the regions that it settled, and the
    /// airtime that it used.
    pub fn cross(&mut self, sides: [usize; 2], room: f64, random: &mut Random) -> (Regions, f64) {
        if room <= 0.0 {
            return (Regions::NONE, 0.0);
        }
        let (price, size) = (self.weight * AIRTIME_IN_FACTS, self.teams_in_a_region);
        let (mut settled, mut used) = (Regions::NONE, 0.0);
        let [a, b] = self.rows(sides);
        for region in Regions::ALL.iter_from_any(random) {
            let [a, b] = [&mut *a, &mut *b].map(|row| &mut row[region * size..][..size]);
            let cost = price * a.iter().zip(&*b).filter(|(a, b)| a != b).count() as f64;
            if used + cost > room {
                level(a, b, (room - used) / cost, random);
                return (settled, room);
            }
            level(a, b, 1.0, random);
            (settled, used) = (settled.with(region), used + cost);
        }
        (settled, used)
    }

    /// Moves each head that differs, with that chance.
    pub fn cross_by_chance(&mut self, sides: [usize; 2], chance: f64, random: &mut Random) {
        let [a, b] = self.rows(sides);
        level(a, b, chance, random);
    }

    fn width(&self) -> usize {
        self.teams_in_a_region * Regions::COUNT
    }

    fn rows(&mut self, sides: [usize; 2]) -> [&mut [Version]; 2] {
        let rows = sides.map(|side| side * self.width()..(side + 1) * self.width());
        self.versions.get_disjoint_mut(rows).expect("no device meets itself")
    }
}

fn level(a: &mut [Version], b: &mut [Version], chance: f64, random: &mut Random) {
    let pairs = a.iter_mut().zip(b);
    let raise = |(a, b): (&mut Version, &mut Version)| [*a, *b] = [(*a).max(*b); 2];
    if chance >= 1.0 {
        pairs.for_each(raise);
    } else {
        pairs.filter(|(a, b)| a != b && random.random_bool(chance)).for_each(raise);
    }
}
