//! The scenario of a whole fleet: who meets whom, from a model or from a trace, and what happens meanwhile.

mod camps;
mod story;
mod trace;

use rand::RngExt;

use crate::link::Shape;
use crate::world::Random;
pub use camps::{Camps, is_driver, regions_of_home_camp};
pub use story::Story;
pub use trace::read_trace;

pub const TEAM_SIZE: u32 = 16;
/// Unless there are fewer teams.
pub const REGIONS: u32 = 25;
pub const HOUR_S: f64 = 3600.0;
/// A meeting of this many round trips must pass a revocation on.
pub const ENOUGH_ROUND_TRIPS: f64 = 10.0;

/// A device's number: 17 is `d17`.
pub type DeviceNumber = u32;

/// Teams are dealt out to the regions, so a camp has five.
pub fn region_of(device: DeviceNumber) -> u32 {
    device / TEAM_SIZE % REGIONS
}

/// Two devices come within range.
#[derive(Clone, Copy, Debug)]
pub struct Contact {
    pub at_s: f64,
    /// The dialer first.
    pub sides: [DeviceNumber; 2],
    pub seconds: f64,
    pub link: LinkKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum LinkKind {
    Standard,
    Weak,
    Poor,
}

impl LinkKind {
    const WEAK_SHARE: f64 = 0.3;

    fn draw(random: &mut Random) -> Self {
        if random.random_bool(Self::WEAK_SHARE) { Self::Weak } else { Self::Standard }
    }

    pub fn shape(self) -> Shape {
        match self {
            Self::Standard => Shape::STANDARD,
            Self::Weak => Shape::WEAK,
            Self::Poor => Shape::POOR,
        }
    }
}

/// Whether a meeting is long enough that it must pass a revocation on.
pub fn is_long_enough(seconds: f64, link: Shape) -> bool {
    seconds * 1e3 >= ENOUGH_ROUND_TRIPS * link.rtt_ms.unwrap_or(0.0)
}
