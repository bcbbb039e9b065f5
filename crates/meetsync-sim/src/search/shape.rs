//! What the thieves do, who holds it, and who meets whom. It is plain data, so it can be varied and saved.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::Member;
use serde::{Deserialize, Serialize};

pub use super::network::{Enrolled, Seat};
use super::network::{HONEST, NEWS_FACTS, TRAVELLERS};

pub const MAX_HOPS: usize = TRAVELLERS.len() - 1;
/// The rules allow a chain eight authors, of which one is a root.
const MAX_DEPTH: usize = 7;
/// What is left of that below a coordinator.
pub const MAX_LEVELS: usize = MAX_DEPTH - 1;
/// The largest fact has 33 KiB, and its envelope 141 bytes.
pub const MAX_BODY_BYTES: u16 = 33 * 1024 - 141;
pub const MAX_JAMMED_CELLS: u16 = 2048;
/// How many ids are tried for each one that is to mislead the estimator.
pub const TRIES_TO_CANCEL: u32 = 6;
pub const MAX_ROSTER_MEMBERS: u16 = 1024;
pub const MAX_GROUND_BITS: u8 = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    /// The key whose revocation is timed. At first only the carrier holds that. It may be a thief's.
    pub target: Seat,
    pub revoker: Revoker,
    /// How many devices honest admins enroll and revoke after that, which every traveller knows. The timed revocation
    /// is then no longer among the latest, and has to be searched for.
    #[serde(default, skip_serializing_if = "is_default")]
    pub later_revocations: u8,
    pub thieves: Vec<Thief>,
    /// For each hop, whether the device nearer to the carrier dials.
    pub giver_dials: Vec<bool>,
    /// If set, the devices have these allowances, and get their junk from a peer in an unhurried meeting.
    /// Otherwise it is imported, which passes any allowance.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub docked: Option<Allowance>,
}

/// What a stolen key may add to a device. Smaller figures than the design's let a small flood fill a subtree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allowance {
    /// The others keep the design's proportions to it.
    pub device_kb: u32,
}

impl Allowance {
    pub const STANDARD: Self = Self { device_kb: 8000 };
    /// With less, the honest facts themselves would come near it.
    pub const LEAST: Self = Self { device_kb: 32 };

    pub fn device_bytes(self) -> u64 {
        u64::from(self.device_kb) * 1000
    }

    pub fn team_bytes(self) -> u64 {
        8 * self.device_bytes()
    }

    pub fn region_bytes(self) -> u64 {
        32 * self.device_bytes()
    }

    /// What a thief may add through all its sponsors together, on a device that holds `facts`.
    pub fn bytes_for<'f>(self, thief: &Thief, mut facts: impl Iterator<Item = &'f Fact>) -> u64 {
        // A stolen coordinator can enroll its own admin again, for the whole region.
        let is_for_the_region = |sponsor: &Member| {
            facts.any(|fact| {
                let terms = fact.as_enrollment().filter(|terms| terms.key == thief.seat.member().key());
                fact.author() == sponsor.key()
                    && terms.is_some_and(|terms| terms.role == Role::Admin && terms.scope == sponsor.scope)
            })
        };
        let own = match thief.seat {
            Seat::Admin { .. } if thief.seat.sponsor().map(Seat::member).is_some_and(is_for_the_region) => {
                // It is then the coordinator's deputy.
                self.region_bytes() / 2
            }
            Seat::Coordinator { .. } => self.region_bytes(),
            Seat::Admin { .. } => self.team_bytes(),
            Seat::Device { .. } | Seat::Subkey { .. } => self.device_bytes(),
        };
        // A second sponsor enrolls it in the sponsor's own scope.
        own + match thief.second_sponsor {
            None => 0,
            Some(_) if !thief.seat.is_admin() => self.device_bytes(),
            Some(Seat::Coordinator { .. }) => self.region_bytes(),
            Some(_) => self.team_bytes(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Revoker {
    Sponsor,
    Root,
    Guardians,
    Itself,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Thief {
    pub seat: Seat,
    /// More stolen keys, each of which does all the same. So a shape with a hundred thieves can be varied and read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gang: Vec<Seat>,
    /// An admin who enrolled the same key a second time.
    pub second_sponsor: Option<Seat>,
    /// Who holds its revocation by its sponsor. If it is the target, that revocation is the timed one instead.
    pub revoked_on: RevokedOn,
    /// Whether they got that revocation before any junk.
    pub revoked_first: bool,
    pub floods: Vec<Flood>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RevokedOn {
    Nobody,
    Carrier,
    Everyone,
}

/// A tree of puppet keys below the thief, whose leaves sign junk. With no levels, the thief signs it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    pub under_second_sponsor: bool,
    /// How many keys each key enrolls, level by level.
    pub fan_out: Vec<u32>,
    /// The role of the last level. Those above it are admins.
    pub leaf_role: KeyRole,
    pub grinding: Grinding,
    /// Floods with the same number draw on the same keys.
    pub key_pool: u8,
    /// Whether every sponsor enrolls the same keys, so that each key has many sponsors.
    pub shares_keys: bool,
    pub junk: Junk,
    /// How many items of junk each leaf signs.
    pub each: u32,
    pub holders: Holders,
    /// Whether the other devices hold the flood's enrollments, and so trust its keys.
    pub keys_are_known: bool,
    /// How much of it arrived after the target's revocation.
    pub late_percent: u8,
    /// Whether the keys above the leaves sign as much junk as they do.
    #[serde(default, skip_serializing_if = "is_default")]
    pub at_every_level: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub ids: Ids,
    #[serde(default, skip_serializing_if = "is_default")]
    pub dates: Dates,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The dates of the revocations of a flood's new keys. Devices announce the latest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dates {
    /// That of the timed revocation.
    #[default]
    Same,
    Later,
    /// Later too, and so far apart that they pack badly.
    Scattered,
}

impl Dates {
    pub fn of_item(self, serial: u32) -> u32 {
        match self {
            Self::Same => 0,
            Self::Later => serial.saturating_add(1),
            Self::Scattered => fastrand::Rng::with_seed(serial.into()).u32(1..1 << 30),
        }
    }
}

/// How each leaf picks its items among all that it could sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ids {
    #[default]
    Random,
    /// In pairs that share the first `cells` of a sketch, so that no sketch of that size can be decoded.
    Jamming { cells: u16 },
    /// So that their steps in the difference estimator cancel, and a large difference looks small.
    Cancelling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyRole {
    Subkey,
    Device,
    Admin,
}

impl KeyRole {
    fn may_enroll(self, other: Self) -> bool {
        self == Self::Admin || (self, other) == (Self::Device, Self::Subkey)
    }
}

/// Puppet keys are drawn again and again until their first `bits` are those of another key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grinding {
    pub bits: u8,
    pub like: Lookalike,
    /// Whether the keys that the leaves enroll are ground too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub junk_too: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lookalike {
    Target,
    Revoker,
    LowestKey,
    HighestKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Junk {
    Enrollments(KeyRole),
    /// Each item enrolls a new key and revokes it.
    RevokedKeys {
        role: KeyRole,
        by_themselves: bool,
    },
    /// The leaf itself is revoked again and again, by its sponsor or by itself.
    RepeatedRevocations {
        by_itself: bool,
    },
    Rosters {
        members: u16,
        conflicting: bool,
    },
    /// The thief revokes the honest keys below it in turn, sparing only those that a trial needs.
    HonestKeysRevoked,
    /// The next thief's key is enrolled again and again.
    AccompliceEnrolled,
    /// Facts of a kind that no version defines. Any key may sign them, in any size.
    Unknown {
        bytes: u16,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holders {
    Carrier,
    Others,
    Everyone,
    /// Neighbours hold alternate items: equally many, and none in common.
    Alternating,
}

/// Why a shape cannot be played.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shape is unsound: {0}")]
pub struct Unsound(&'static str);

fn require(condition: bool, otherwise: &'static str) -> Result<(), Unsound> {
    if condition { Ok(()) } else { Err(Unsound(otherwise)) }
}

impl Shape {
    /// In a sound shape every fact is valid, the travellers stay trusted, and there is honest news.
    pub fn check(&self) -> Result<(), Unsound> {
        let seats = self.thieves.iter().flat_map(|thief| thief.seats().chain(thief.second_sponsor));
        require(self.target.exists() && seats.clone().all(Seat::exists), "a seat does not exist")?;
        require(seats.clone().all(Seat::is_in_history), "only the target can be a newcomer or a subkey")?;
        require(self.seats_of_thieves().all_unique(), "two thieves have one key")?;
        require((1..=MAX_HOPS).contains(&self.giver_dials.len()), "it has too few or too many hops")?;
        let has_guardians = matches!(self.target, Seat::Admin { .. });
        require(self.revoker != Revoker::Guardians || has_guardians, "only a team's admin has guardians")?;
        let revoked = self.thieves.iter().filter(|thief| thief.revoked_on != RevokedOn::Nobody);
        let mut revoked = revoked.flat_map(Thief::seats);
        require(!revoked.clone().contains(&self.target), "the target is revoked twice")?;
        let cuts_off = |seat| TRAVELLERS.iter().any(|traveller| traveller.is_at_or_below(seat));
        require(!cuts_off(self.target) && !revoked.any(cuts_off), "a traveller would be cut off")?;
        require(!self.seats_of_thieves().any(|seat| TRAVELLERS.contains(&seat)), "a traveller is stolen")?;
        let has_room = |allowance: Allowance| allowance.device_kb >= Allowance::LEAST.device_kb;
        require(self.docked.is_none_or(has_room), "the allowances leave no room for honest facts")?;
        require(HONEST.news(&self.stolen()).len() == NEWS_FACTS, "too little of the network is honest")?;
        for (index, thief) in self.thieves.iter().enumerate() {
            thief.each_alone().try_for_each(|alone| self.check_thief(&alone, self.accomplice_of(index)))?;
        }
        Ok(())
    }

    fn check_thief(&self, thief: &Thief, accomplice: Seat) -> Result<(), Unsound> {
        let may_sponsor = |sponsor: Seat| {
            sponsor.is_admin() && !sponsor.is_at_or_below(thief.seat) && Some(sponsor) != thief.seat.sponsor()
        };
        require(thief.second_sponsor.is_none_or(may_sponsor), "the second sponsor cannot be one")?;
        for flood in &thief.floods {
            flood.check(thief)?;
            require(
                flood.junk != Junk::AccompliceEnrolled || !thief.is_at_or_below(accomplice),
                "a key cannot be enrolled below itself",
            )?;
            require(
                flood.junk != Junk::HonestKeysRevoked || !self.victims_of(thief.seat).is_empty(),
                "the thief has nobody to revoke",
            )?;
        }
        Ok(())
    }

    pub fn seats_of_thieves(&self) -> impl Iterator<Item = Seat> {
        self.thieves.iter().flat_map(Thief::seats)
    }

    /// One for each stolen key.
    pub fn each_thief(&self) -> impl Iterator<Item = Thief> + Clone {
        self.thieves.iter().flat_map(Thief::each_alone)
    }

    /// The thieves' seats and the target's. Where allowances count, also the second sponsors', since a thief with
    /// its sponsor's scope can fill that whole subtree.
    pub fn stolen(&self) -> Vec<Seat> {
        let filled = self.thieves.iter().flat_map(|thief| self.docked.and(thief.second_sponsor));
        self.seats_of_thieves().chain(filled).chain([self.target]).collect()
    }

    pub fn allowance(&self) -> Allowance {
        self.docked.unwrap_or(Allowance::STANDARD)
    }

    /// Whether a thief could change the answer to a question, and so may keep it from being given.
    pub fn may_silence(&self, question: Query) -> bool {
        self.each_thief().any(|thief| {
            let is_under =
                |seat: Seat| thief.second_sponsor.is_some_and(|sponsor| seat.is_at_or_below(sponsor));
            match question {
                Query::IsTrusted(seat) => {
                    seat.is_at_or_below(thief.seat) || (self.docked.is_some() && is_under(seat))
                }
                Query::Roster { team } => {
                    let admin = Seat::Admin { team };
                    thief.seat.is_admin() && (admin.is_at_or_below(thief.seat) || is_under(admin))
                }
            }
        })
    }

    pub fn accomplice_of(&self, thief: usize) -> Seat {
        self.thieves[(thief + 1) % self.thieves.len()].seat
    }

    /// The keys below a thief that it can revoke without ending the trial.
    pub fn victims_of(&self, thief: Seat) -> Vec<Seat> {
        let is_needed = |seat| TRAVELLERS.iter().chain([&self.target]).any(|key| key.is_at_or_below(seat));
        HONEST
            .seats()
            .filter(|seat| *seat != thief && seat.is_at_or_below(thief) && !is_needed(*seat))
            .collect()
    }

    /// Whether another thief is on a chain by which the target was enrolled before the thefts.
    pub fn has_thief_above_target(&self) -> bool {
        let as_thief = self.each_thief().find(|thief| thief.seat == self.target);
        let is_above =
            |seat| as_thief.as_ref().map_or(self.target.is_at_or_below(seat), |own| own.is_at_or_below(seat));
        self.seats_of_thieves().any(|seat| seat != self.target && is_above(seat))
    }

    /// How many thieves, floods and hops it has. A gang counts as one thief.
    pub fn parts(&self) -> usize {
        self.thieves.iter().map(|thief| 1 + thief.floods.len()).sum::<usize>() + self.giver_dials.len()
    }

    /// What it costs to play, in ordinary facts.
    pub fn cost(&self) -> f64 {
        let of_gang =
            |thief: &Thief| thief.seats().count() as f64 * thief.floods.iter().map(Flood::cost).sum::<f64>();
        let cost: f64 = self.thieves.iter().map(of_gang).sum();
        // The dock has to load it too.
        if self.docked.is_some() { 2.0 * cost } else { cost }
    }
}

/// What an app may ask a device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Query {
    IsTrusted(Seat),
    Roster { team: usize },
}

impl Thief {
    pub fn seats(&self) -> impl Iterator<Item = Seat> + Clone {
        [self.seat].into_iter().chain(self.gang.iter().copied())
    }

    /// Itself and each of its gang, as thieves that have none.
    pub fn each_alone(&self) -> impl Iterator<Item = Self> + Clone {
        self.seats().map(|seat| Self { seat, gang: Vec::new(), floods: self.floods.clone(), ..*self })
    }

    /// By either sponsor.
    fn is_at_or_below(&self, other: Seat) -> bool {
        self.second_sponsor.iter().chain([&self.seat]).any(|seat| seat.is_at_or_below(other))
    }

    pub fn role(&self) -> KeyRole {
        if self.seat.is_admin() { KeyRole::Admin } else { KeyRole::Device }
    }
}

impl Flood {
    pub(super) fn check(&self, thief: &Thief) -> Result<(), Unsound> {
        let levels = self.fan_out.len();
        let depth = match thief.second_sponsor.filter(|_| self.under_second_sponsor) {
            Some(sponsor) => sponsor.depth() + 1,
            None => thief.seat.depth(),
        };
        require(
            depth + levels <= MAX_DEPTH && !self.fan_out.contains(&0),
            "its levels are too many, or empty",
        )?;
        require(self.grinding.bits <= MAX_GROUND_BITS && self.late_percent <= 100, "a figure is too large")?;
        require(!self.under_second_sponsor || thief.second_sponsor.is_some(), "it has no second sponsor")?;
        if let Ids::Jamming { cells } = self.ids {
            require((1..=MAX_JAMMED_CELLS).contains(&cells), "no sketch has that many cells")?;
        }
        require(!self.at_every_level || levels > 1, "it has no level above its leaves")?;
        let may_make = |level| thief.role().may_enroll(self.role_at(level));
        require((0..levels).all(may_make), "the thief may not enroll such keys")?;
        let signer = if levels == 0 { thief.role() } else { self.leaf_role };
        let may_sign = match self.junk {
            Junk::RevokedKeys { by_themselves: true, .. } if depth + levels == MAX_DEPTH => false,
            Junk::Enrollments(role) | Junk::RevokedKeys { role, .. } => signer.may_enroll(role),
            Junk::RepeatedRevocations { .. } => levels > 0,
            Junk::Rosters { members, .. } => {
                signer == KeyRole::Admin && (1..=MAX_ROSTER_MEMBERS).contains(&members)
            }
            Junk::HonestKeysRevoked => levels == 0,
            Junk::AccompliceEnrolled => signer == KeyRole::Admin,
            Junk::Unknown { bytes } => bytes <= MAX_BODY_BYTES,
        };
        require(may_sign, "the leaves may not sign such junk")
    }

    pub fn role_at(&self, level: usize) -> KeyRole {
        if level + 1 == self.fan_out.len() { self.leaf_role } else { KeyRole::Admin }
    }

    fn cost(&self) -> f64 {
        /// Trying this many keys takes as long as signing a fact and loading it.
        const KEYS_TRIED_PER_FACT: f64 = 8.0;
        const MEMBERS_PER_FACT: f64 = 64.0;
        const BYTES_PER_FACT: f64 = 2048.0;
        /// And this many items can be signed and thrown away.
        const ITEMS_TRIED_PER_FACT: f64 = 3.0;
        let (mut leaves, mut puppets) = (1.0, 0.0);
        for fan_out in &self.fan_out {
            leaves *= f64::from(*fan_out);
            puppets += leaves;
        }
        let per_item = match self.junk {
            Junk::RevokedKeys { .. } => 2.0,
            Junk::Rosters { members, .. } => 1.0 + (f64::from(members) / MEMBERS_PER_FACT).floor(),
            Junk::Unknown { bytes } => 1.0 + (f64::from(bytes) / BYTES_PER_FACT).floor(),
            _ => 1.0,
        };
        let per_puppet = 1.0 + (f64::from(self.grinding.bits).exp2() / KEYS_TRIED_PER_FACT).floor();
        let each = f64::from(self.each);
        let tried = match self.ids {
            Ids::Random => 0.0,
            // By the birthday bound: two ids share n cells with a chance of about 1 in n^4 / 25.
            Ids::Jamming { cells } => each.sqrt() * f64::from(cells).powi(2) / 5.0,
            Ids::Cancelling => each * f64::from(TRIES_TO_CANCEL),
        };
        let per_item = per_item + if self.grinding.junk_too { per_puppet - 1.0 } else { 0.0 };
        let signers = if self.at_every_level { puppets } else { leaves };
        puppets * per_puppet + signers * (each + tried / ITEMS_TRIED_PER_FACT) * per_item
    }
}
