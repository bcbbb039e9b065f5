//! What another program needs to set up a `meetsync` device and talk to it.
//!
//! | module | what it holds |
//! | --- | --- |
//! | [`api`] | the JSON of the local API, as `docs/api.md` describes it |
//! | [`client`] | a blocking client for that API |
//! | [`config`] | the config file |
//! | [`duration`], [`text`] | reading the times that people type, and the files that they save |
//! | [`folder`] | a device's folder: its key, credentials, config and store |
//! | [`keys`] | key files, passphrases and ssh-agent |
//! | [`kiss`] | the frames in which a packet radio's modem takes datagrams |
//! | [`labels`] | showing, comparing and searching labels safely |
//! | [`timing`] | where a meeting's time went, if the daemon is asked to say |
//!
//! The daemon and the commands are in `src/program`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod address;
pub mod api;
mod callsign;
pub mod client;
pub mod config;
pub mod duration;
pub mod folder;
pub mod keys;
pub mod kiss;
pub mod text;
pub mod timing;

pub use address::{Address, AddressError, USUAL_PORT};
pub use callsign::Callsign;
pub use client::{Client, ClientError, InParts};
pub use config::Config;
pub use folder::{Credentials, DeviceFolder, FolderError};
pub use meetsync_admin::labels;
