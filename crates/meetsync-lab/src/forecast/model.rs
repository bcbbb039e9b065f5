//! A fleet as bits and counters, and what a meeting does to them. No code of the library runs here.

use rand::SeedableRng;

use super::heads::Heads;
use super::holdings::Holdings;
use super::keeping::Regions;
use crate::link::Shape;
use crate::report::LinkCosts;
use crate::world::{DAY_S, Random};

/// Two whole devices that differ by more facts than this compare heads first, as every partial device does.
const LARGE_BACKLOG: f64 = 4096.0;
/// The share of the link that history keeps while heads cross.
const HISTORY_SHARE: f64 = 1.0 / 8.0;
/// How long an agreement lets a device answer.
const PERIOD_S: f64 = DAY_S;

/// What a meeting can do, as measured in a real run.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub facts: f64,
    pub passes_revocations: bool,
}

impl Capacity {
    /// `None` if that link was not measured.
    pub fn of(costs: &[LinkCosts], link: Shape, seconds: f64) -> Option<Self> {
        let (costs, ms) = (costs.iter().find(|costs| costs.link == link)?, seconds * 1e3);
        let facts = ((ms - costs.fixed_ms) / costs.ms_per_fact).max(0.0);
        Some(Self { facts, passes_revocations: ms >= costs.median_revoked_ms? })
    }
}

/// The costs of a real run's meetings, on each link.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Costs {
    pub link_costs: Vec<LinkCosts>,
    /// Of meetings with a partial device. If the run had none, they are taken to cost what the others do.
    #[serde(default)]
    pub partial_link_costs: Vec<LinkCosts>,
}

impl Costs {
    pub fn capacity(&self, link: Shape, seconds: f64, is_partial: bool) -> anyhow::Result<Capacity> {
        let partial = is_partial.then(|| Capacity::of(&self.partial_link_costs, link, seconds)).flatten();
        partial
            .or_else(|| Capacity::of(&self.link_costs, link, seconds))
            .ok_or_else(|| anyhow::anyhow!("the run measured no link of {link}"))
    }
}

pub struct Fleet {
    /// The regions whose subkeys and history each device keeps. All devices keep every team's head.
    pub keeps: Vec<Regions>,
    pub heads: Heads,
    /// Revocations of subkeys.
    pub revocations: Holdings,
    /// Enrollments of subkeys, and every roster.
    pub history: Holdings,
    /// For each device and region, when a meeting last settled that region's heads.
    agreed_s: Vec<[f32; Regions::COUNT]>,
    random: Random,
}

pub struct Exchange {
    pub is_finished: bool,
    /// In both directions together.
    pub facts: f64,
}

impl Fleet {
    /// No device has agreed on anything yet.
    pub fn new(keeps: Vec<Regions>, heads: Heads, revocations: Holdings, history: Holdings) -> Self {
        let agreed_s = vec![[f32::NEG_INFINITY; Regions::COUNT]; keeps.len()];
        Self { keeps, heads, revocations, history, agreed_s, random: Random::seed_from_u64(0) }
    }

    /// The link has time for `room` facts, in both directions together.
    pub fn meet(&mut self, sides: [usize; 2], room: f64, at_s: f64) -> Exchange {
        let Self { heads, revocations, history, random, .. } = self;
        let common = self.keeps[sides[0]].and(self.keeps[sides[1]]);
        let differing = [&*revocations, &*history].map(|facts| facts.differing(sides, common));
        let backlog: f64 = differing.iter().sum();
        let (settled, on_heads) = if common == Regions::ALL && backlog <= LARGE_BACKLOG {
            // The heads cross among the history. All regions share the link, so a cut meeting settles none.
            let share = if room > 0.0 { (room / backlog).min(1.0) } else { 0.0 };
            heads.cross_by_chance(sides, share, random);
            (if share == 1.0 { Regions::ALL } else { Regions::NONE }, 0.0)
        } else {
            heads.cross(sides, room - backlog.min(room * HISTORY_SHARE), random)
        };
        let mut left = room - on_heads;
        for (facts, differing) in [revocations, history].into_iter().zip(differing) {
            facts.cross(sides, common, if left >= differing { f64::INFINITY } else { left }, random);
            left = (left - differing).max(0.0);
        }
        for (side, region) in itertools::iproduct!(sides, settled.iter()) {
            self.agreed_s[side][region] = at_s as f32;
        }
        Exchange { is_finished: settled == Regions::ALL && on_heads + backlog <= room, facts: room - left }
    }

    /// Whether the device answers questions about the members of that region's teams.
    pub fn answers(&self, device: usize, region: usize, at_s: f64) -> bool {
        at_s - f64::from(self.agreed_s[device][region]) < PERIOD_S
    }

    /// The facts that exist, and that the device would keep but lacks. Other regions' heads are not counted.
    pub fn backlog(&self, device: usize) -> f64 {
        [&self.revocations, &self.history].iter().map(|facts| facts.backlog(device, self.keeps[device])).sum()
    }

    pub fn is_whole(&self, device: usize) -> bool {
        self.keeps[device] == Regions::ALL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each region has one team. Device 0 holds every team's head, and so many facts of region 0.
    fn ahead_by(facts: usize, keeps: [Regions; 2]) -> Fleet {
        let mut heads = Heads::new(2, 1, 1.0);
        (0..Regions::COUNT).for_each(|region| heads.give(0, heads.team(region, 0), 1));
        let mut history = Holdings::new(2, std::iter::repeat_n(0, facts), 1.0);
        for _ in 0..facts {
            let parcel = history.add(0);
            history.give(0, parcel);
        }
        Fleet::new(keeps.into(), heads, Holdings::new(2, [], 1.0), history)
    }

    fn regions_answered(fleet: &Fleet, at_s: f64) -> usize {
        (0..Regions::COUNT).filter(|&region| fleet.answers(1, region, at_s)).count()
    }

    #[test]
    fn heads_cross_ahead_of_a_large_backlog_and_give_answers_for_a_period() {
        let mut fleet = ahead_by(10_000, [Regions::ALL; 2]);
        let exchange = fleet.meet([0, 1], 1000.0, 0.0);
        assert!(!exchange.is_finished && exchange.facts == 1000.0);
        assert_eq!(fleet.backlog(1), 9030.0);
        assert_eq!([0.0, PERIOD_S].map(|at_s| regions_answered(&fleet, at_s)), [Regions::COUNT, 0]);
    }

    #[test]
    fn a_cut_meeting_beside_a_small_backlog_gives_no_answers() {
        let mut fleet = ahead_by(2000, [Regions::ALL; 2]);
        assert!(!fleet.meet([0, 1], 1000.0, 0.0).is_finished);
        assert_eq!(regions_answered(&fleet, 0.0), 0);
        assert!(fleet.meet([0, 1], 1000.0, 0.0).is_finished);
        assert_eq!(regions_answered(&fleet, 0.0), Regions::COUNT);
    }

    #[test]
    fn a_partial_device_takes_only_the_heads_of_other_regions() {
        let mut fleet = ahead_by(10_000, [Regions::ALL, Regions::from_iter([1])]);
        let exchange = fleet.meet([0, 1], 1000.0, 0.0);
        assert!(exchange.is_finished && exchange.facts.round() == 30.0);
        assert_eq!(regions_answered(&fleet, 0.0), Regions::COUNT);
    }
}
