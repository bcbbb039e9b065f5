//! meetsync for Kotlin, Swift and Python, by UniFFI. `docs/bindings.md` is the guide.
//!
//! The library has no threads and never waits. This crate adds both, so that an app need not: a [`Device`]
//! maintains its store by itself, calls an [`EventListener`], and gives a [`Meeting`] that deals in packets.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod background;
mod device;
mod error;
mod meeting;
mod schedule;
mod signer;
mod subscription;
mod tickets;
mod types;

pub use device::{
    Broadcast, Device, EncodedFacts, HandoverStatus, Owner, ProcessMemory, Progress, abandon_former_folder,
    provision, read_credentials, release_inherited_folders, use_process_memory,
};
pub use error::{AppError, MeetsyncError};
pub use meeting::Meeting;
pub use schedule::{Schedule, TransportTask};
pub use signer::{KeyStore, Signer, random_seed};
pub use subscription::{EventListener, Subscription};
pub use tickets::{Invitation, Request, read_bundle, read_cosignature, read_paper};
pub use types::{Arrivals, Content, Fact, Intake, RosterAnswer, Settings, Verdict};

uniffi::setup_scaffolding!("meetsync");
