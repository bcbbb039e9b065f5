//! What an administrator asks of a meetsync device: why a key is trusted or not, what revoking it would cost, whether
//! the store is sound, and which facts to put on a USB stick. An app that only meets and decides needs none of it.
//!
//! Start at [`DeviceExt`]:
//!
//! ```
//! use meetsync_admin::DeviceExt;
//!
//! fn before_revoking(device: &meetsync::Device, key: &meetsync::fact::Key) -> Result<(), meetsync::Error> {
//!     println!("{}", device.explain(key, None)?.summary);
//!     println!("{} other devices would lose trust", device.preview(key)?.falling.devices);
//!     Ok(())
//! }
//! ```
//!
//! This crate reads the library's store, so the two are released together.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
#![warn(missing_docs)]

mod audit;
pub mod bundle;
mod coverage;
mod deputies;
mod device_ext;
mod explain;
mod export;
mod fleet;
mod history;
mod inspector;
pub mod labels;
mod listing;
mod papers;
mod preview;
mod reach;
mod rescue;
mod snapshot;

pub use audit::Audit;
pub use coverage::{Agreed, Coverage, TeamCoverage, TeamView};
pub use deputies::HandoverNeeds;
pub use device_ext::DeviceExt;
pub use explain::{Authority, Chain, ChainLink, Explanation, RevocationDetails, TeamExplanation};
pub use export::{ExportFile, ExportPart, UrgentChoice, UrgentExport};
pub use fleet::{BulletinSigner, Fleet, FleetSurvey, Growth, LatestBulletin, Region, TeamActivity};
pub use history::{PastRoster, RosterHistory, RosterState};
pub use inspector::{
    DeviceList, Found, FoundMembers, Inspector, KeySummary, ListedRevocation, ListedTeam, MAX_LIST_ENTRIES,
    Page, Placement, RevocationList, TeamList,
};
pub use listing::{Arrivals, ConflictPage};
#[doc(inline)]
pub use meetsync::fact::file as fact_file;
pub use meetsync::history::Gap;
#[doc(inline)]
pub use meetsync::ingest::CheckedFacts;
pub use meetsync::trust::{Conflict, ConflictCursor, Document};
pub use papers::KeyPaper;
pub use preview::{Falling, HandoverProgress, Preview, RosterChange};
pub use reach::{Reach, Reached};
pub use rescue::SuccessorRoster;
pub use snapshot::SnapshotInfo;
