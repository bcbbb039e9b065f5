//! The honest network that every trial starts from. It is signed once.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use fastrand::Rng;
use itertools::Itertools;
use meetsync::fact::{Fact, Guardians, Role};
use meetsync_testkit::{Member, scope};
use serde::{Deserialize, Serialize};

use crate::world::genesis::GENESIS;
use crate::world::genesis::unenrolled;

pub const REGIONS: usize = 4;
pub const TEAMS: usize = 24;
/// The devices of a team that are in the history. The first two are their admin's guardians.
pub const DEVICES: usize = 6;
/// The number of one more device, which is enrolled only after the floods have begun.
pub const NEWCOMER: usize = DEVICES;
/// The devices that meet, each with the next. The first is the carrier. Two regions have none, so that a
/// coordinator can be revoked without cutting them off.
pub const TRAVELLERS: [Seat; 4] = [traveller(0), traveller(1), traveller(4), traveller(5)];
/// How many honest facts the carrier has for the others.
pub const NEWS_FACTS: usize = 300;
const HISTORY_FACTS: usize = 1000;

pub static HONEST: LazyLock<HonestNetwork> = LazyLock::new(HonestNetwork::new);

/// A place in the honest network. Team `n` lies in region `n % REGIONS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Seat {
    Coordinator {
        region: usize,
    },
    Admin {
        team: usize,
    },
    Device {
        team: usize,
        number: usize,
    },
    /// One more subkey of that device. It is in no history, and can only be a target.
    Subkey {
        team: usize,
        device: usize,
        enrolled: Enrolled,
    },
}

/// When the travellers learn of a subkey.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Enrolled {
    BeforeTheFloods,
    DuringTheFloods,
    /// The others get it through meetings, and so could get it without its revocation.
    OnlyOnTheCarrier,
}

impl Enrolled {
    pub const ALL: [Self; 3] = [Self::BeforeTheFloods, Self::DuringTheFloods, Self::OnlyOnTheCarrier];
}

const fn traveller(team: usize) -> Seat {
    Seat::Device { team, number: DEVICES - 1 }
}

impl Seat {
    /// `None` for a coordinator, whose sponsor is a root.
    pub fn sponsor(self) -> Option<Self> {
        match self {
            Self::Coordinator { .. } => None,
            Self::Admin { team } => Some(Self::Coordinator { region: team % REGIONS }),
            Self::Device { team, .. } => Some(Self::Admin { team }),
            Self::Subkey { team, device, .. } => Some(Self::Device { team, number: device }),
        }
    }

    /// Itself, and then each sponsor below the root.
    pub fn chain(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |seat| seat.sponsor())
    }

    /// How many enrollments lie between it and a root.
    pub fn depth(self) -> usize {
        self.chain().count()
    }

    pub fn is_at_or_below(self, other: Self) -> bool {
        self.chain().contains(&other)
    }

    pub fn is_admin(self) -> bool {
        matches!(self, Self::Coordinator { .. } | Self::Admin { .. })
    }

    pub fn is_subkey(self) -> bool {
        matches!(self, Self::Subkey { .. })
    }

    pub fn is_in_history(self) -> bool {
        !self.is_newcomer() && !self.is_subkey()
    }

    /// `None` for a coordinator.
    pub fn team(self) -> Option<usize> {
        match self {
            Self::Coordinator { .. } => None,
            Self::Admin { team } | Self::Device { team, .. } | Self::Subkey { team, .. } => Some(team),
        }
    }

    pub fn region(self) -> usize {
        match self {
            Self::Coordinator { region } => region,
            Self::Admin { team } | Self::Device { team, .. } | Self::Subkey { team, .. } => team % REGIONS,
        }
    }

    pub fn is_newcomer(self) -> bool {
        matches!(self, Self::Device { number: NEWCOMER, .. })
    }

    pub fn exists(self) -> bool {
        HONEST.members.contains_key(&self)
    }

    pub fn member(self) -> &'static Member {
        &HONEST.members[&self]
    }

    pub fn root(self) -> &'static Member {
        root_of(self.region())
    }
}

fn root_of(region: usize) -> &'static Member {
    GENESIS.member(&format!("root-{}", region % 3))
}

pub struct HonestNetwork {
    members: BTreeMap<Seat, Member>,
    /// What every device holds at first, each fact after its `via`.
    pub history: Vec<Fact>,
    /// Enough to choose the news from, whichever seats are stolen.
    recent: Vec<(Seat, Fact)>,
}

impl HonestNetwork {
    fn new() -> Self {
        let mut members = BTreeMap::new();
        for region in 0..REGIONS {
            let name = format!("r{region}");
            let coordinator =
                root_of(region).enroll_on(0, &name, Role::Admin, scope(&name), Guardians::default());
            members.insert(Seat::Coordinator { region }, coordinator);
        }
        for team in 0..TEAMS {
            let region = team % REGIONS;
            let name = format!("r{region}/t{team}");
            let keys = (0..=NEWCOMER).map(|number| unenrolled(&format!("{name}/d{number}"))).collect_vec();
            let coordinator = &members[&Seat::Coordinator { region }];
            let guardians = Guardians::new(keys[..2].iter().map(Member::key), 2);
            let admin = coordinator.enroll_on(0, &name, Role::Admin, scope(&name), guardians);
            for (number, key) in keys.iter().enumerate() {
                members.insert(Seat::Device { team, number }, admin.recruit_on(0, key, Role::Device));
            }
            for (device, enrolled) in itertools::iproduct!(0..DEVICES, Enrolled::ALL) {
                let key = unenrolled(&format!("{name}/d{device}/subkey"));
                let subkey =
                    members[&Seat::Device { team, number: device }].recruit_on(0, &key, Role::Subkey);
                members.insert(Seat::Subkey { team, device, enrolled }, subkey);
            }
            members.insert(Seat::Admin { team }, admin);
        }
        let mut network = Self { members, history: Vec::new(), recent: Vec::new() };
        let enrollments = network.seats().flat_map(|seat| network.members[&seat].chain.last().cloned());
        let past = network.everyday_facts(0, HISTORY_FACTS).into_iter().map(|(_, fact)| fact);
        network.history = enrollments.chain(past).collect();
        network.recent = network.everyday_facts(HISTORY_FACTS as u32, 2 * REGIONS * NEWS_FACTS);
        network
    }

    /// Those in the history, sponsors first.
    pub fn seats(&self) -> impl Iterator<Item = Seat> {
        self.members.keys().copied().filter(|seat| seat.is_in_history())
    }

    /// Up to [`NEWS_FACTS`] recent facts that were signed neither by nor below any of `stolen`.
    pub fn news(&self, stolen: &[Seat]) -> Vec<Fact> {
        let is_honest = |author: Seat| !stolen.iter().any(|seat| author.is_at_or_below(*seat));
        let honest = self.recent.iter().filter(|(author, _)| is_honest(*author));
        honest.take(NEWS_FACTS).map(|(_, fact)| fact.clone()).collect()
    }

    /// Rosters, subkeys and a few revocations of subkeys, each with its author.
    fn everyday_facts(&self, first_serial: u32, count: usize) -> Vec<(Seat, Fact)> {
        let mut rng = Rng::with_seed(first_serial.into());
        let step = |serial: u32| {
            let team = rng.usize(..TEAMS);
            if serial.is_multiple_of(3) {
                let admin = Seat::Admin { team };
                let devices = (0..DEVICES).map(|number| self.members[&Seat::Device { team, number }].key());
                let roster = self.members[&admin].roster_on(0, serial.into(), devices);
                return vec![(admin, roster)];
            }
            let seat = Seat::Device { team, number: rng.usize(..DEVICES) };
            let device = &self.members[&seat];
            let subkey = device.recruit_on(0, &format!("subkey-{serial}"), Role::Subkey);
            let revocation = (serial % 9 == 1).then(|| device.revoke_on(0, &subkey, &[]));
            subkey.chain.last().cloned().into_iter().chain(revocation).map(|fact| (seat, fact)).collect()
        };
        (first_serial..).flat_map(step).take(count).collect()
    }
}
