//! What the tests, the simulator and the lab share. Nothing here ships, and its functions panic on misuse.
//!
//! | module | what it is |
//! | --- | --- |
//! | [`member`] | signs any fact as any key, whether or not that key has the right |
//! | [`model`] | the trust rules from scratch, to judge the library's answers by |
//! | [`clock`] | a clock that moves only when it is told to |
//! | [`disk`] | a disk in memory that can fail in every way that a real one does, and counts its work |
//! | [`radio`] | when each packet is on the air, and when it arrives |
//! | [`link`] | a whole meeting between two devices, at once or over that radio |
//! | [`network`] | a ready-made network of 24 teams, with devices that hold its facts |
//!
//! Those keep every fact's bytes, and the model starts from scratch for each set of facts. The feature `large` adds
//! two modules for networks of millions of facts, which can afford neither:
//!
//! | module | what it is |
//! | --- | --- |
//! | `catalog` | facts as small records, signed on demand, with an index that gives the model's answers at once |
//! | `world` | plans the networks of `docs/scenarios.md`, their everyday facts and their floods |

#[cfg(feature = "large")]
pub mod catalog;
pub mod clock;
pub mod disk;
pub mod link;
pub mod member;
pub mod model;
pub mod network;
pub mod radio;
#[cfg(feature = "large")]
pub mod world;

pub use clock::VirtualClock;
pub use disk::FaultyDisk;
pub use member::{Member, NamedKey, key, members_secret, roots, scope, secret};
pub use model::Model;
pub use network::Network;
