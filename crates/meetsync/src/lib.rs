//! A grow-only store of signed trust facts that devices sync when they meet.
//!
//! An app opens a [`Device`], asks it questions, and runs a [`device::Session`] over any reliable byte
//! stream when a peer comes near. Each module uses only those listed before it:
//!
//! | module | what it does |
//! | --- | --- |
//! | [`platform`] | the disk, clock and randomness that the app hands in |
//! | [`fact`] | encodes, signs and verifies facts |
//! | [`store`] | keeps the set on disk, with its indexes |
//! | [`trust`] | decides which facts are valid, and what follows from them |
//! | [`meeting`] | syncs two stores, as a state machine with no sockets, threads or clock |
//! | [`device`] | ties them together: identity, freshness, the questions |

pub mod device;
pub mod fact;
pub mod meeting;
pub mod platform;
pub mod store;
pub mod trust;

pub use device::{Device, Error, Identity, Settings};
pub use platform::Platform;
pub use store::STORE_FORMAT;
