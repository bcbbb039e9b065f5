//! The command line. The comments here are the help text.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Parser, Subcommand};
use meetsync::fact::{FactId, Key, Role, Scope};
use tracing::level_filters::LevelFilter;

const AFTER_HELP: &str = "\
An INVITATION, REQUEST, WELCOME, PETITION or COSIGNATURE is the text that another device printed, a file \
that holds it, or - for standard input.

Exit codes: 0 yes or done, 1 no or not done, 2 error, 3 stale.";

/// Decide who is trusted, with no server: devices swap signed facts when they meet.
#[derive(Parser)]
#[command(name = "meetsync", version, after_help = AFTER_HELP, max_term_width = 110)]
pub struct Args {
    /// The device's folder [default: ~/.local/share/meetsync]
    #[arg(long, global = true, env = "MEETSYNC_DIR", display_order = 100)]
    pub dir: Option<PathBuf>,
    /// Print the result, or the error, as one line of JSON
    #[arg(long, global = true, display_order = 100)]
    pub json: bool,
    /// How much to log: off, error, warn, info, debug or trace
    #[arg(long, global = true, env = "MEETSYNC_LOG", value_name = "LEVEL", display_order = 100)]
    pub log: Option<LevelFilter>,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Found a network, with this device as a root
    Found {
        /// Another root's key, from `meetsync key` on its device. Roots cannot be added later
        #[arg(long = "root", value_name = "KEY", value_parser = key)]
        roots: Vec<Key>,
        /// How many of the other roots may revoke one [default: more than half]
        #[arg(long, requires = "roots")]
        quorum: Option<u8>,
    },
    /// Print this device's key, after making one if it has none
    Key,
    /// Print an invitation to join under this device
    Invite,
    /// Ask to join: turn an invitation into a request
    Join {
        invitation: String,
        /// A key that may help to revoke this one, if it is stolen and its sponsor is far away
        #[arg(long = "guardian", value_name = "KEY", value_parser = key)]
        guardians: Vec<Key>,
        /// How many guardians must agree [default: more than half]
        #[arg(long, requires = "guardians")]
        quorum: Option<u8>,
    },
    /// Enroll the device that made a request, and print its welcome
    Enroll(Enroll),
    /// Finish joining, with the sponsor's welcome
    Accept { welcome: String },
    /// Print the welcome of an enrolled key again
    Welcome {
        #[arg(value_parser = key)]
        key: Key,
    },
    /// Run the device: meet whoever calls, and answer the local API
    Serve {
        /// Where to wait for peers, instead of the address in config.toml. Port 0 takes any free port
        #[arg(long, value_name = "IP:PORT", overrides_with = "listen")]
        listen: Option<SocketAddr>,
    },
    /// Meet another device and swap facts
    Meet {
        #[arg(value_name = "HOST:PORT")]
        address: String,
        /// Cut the meeting after this long, such as 3s. What crossed is kept
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        limit: Option<Duration>,
    },
    /// Is this key trusted? With --team: may it act for that team?
    Check(Question),
    /// Say why a key is trusted or not. It works when stale, so it is for looking, not for deciding
    Explain(Question),
    /// Show this device's standing, freshness, floods and roster conflicts
    Status,
    /// Revoke a key for good, or petition its guardians to
    Revoke {
        #[arg(value_parser = key)]
        key: Key,
        /// What a guardian's `meetsync cosign` printed
        #[arg(long = "cosignature", value_name = "COSIGNATURE")]
        cosignatures: Vec<String>,
        /// Do not ask first
        #[arg(long, short)]
        yes: bool,
    },
    /// Agree, as a guardian, to a petition to revoke a key
    Cosign {
        petition: String,
        /// Do not ask first
        #[arg(long, short)]
        yes: bool,
    },
    /// Show or sign a team's list of members
    #[command(subcommand)]
    Roster(Roster),
    /// Add raw facts, in any order. Each is verified, and a bad one does not spoil the rest
    Add {
        /// Fact files, or - for standard input
        #[arg(value_name = "FILE", required_unless_present = "hex")]
        files: Vec<PathBuf>,
        /// One fact, in hex
        #[arg(long, value_name = "FACT")]
        hex: Vec<String>,
    },
    /// Show facts, byte for byte
    Get {
        #[arg(value_name = "ID", required = true, value_parser = fact_id)]
        ids: Vec<FactId>,
        /// Also write them to a new fact file, for `meetsync add`
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Write a snapshot of the store to a new folder
    Snapshot { folder: PathBuf },
    /// Fill the store from a snapshot, which is far quicker than a first meeting
    Provision {
        snapshot: PathBuf,
        /// The snapshot was taken on this machine: share its files, and do not verify it again
        #[arg(long)]
        same_machine: bool,
    },
    /// Verify every fact, work out every verdict afresh, and print digests of both
    Audit,
}

#[derive(clap::Args)]
pub struct Enroll {
    pub request: String,
    /// An admin enrolls anyone and signs rosters, a device enrolls only subkeys, and a subkey nobody
    #[arg(long, default_value = "device", value_parser = role())]
    pub role: Role,
    /// A path such as north/team-17 [default: this device's own]
    #[arg(long)]
    pub scope: Option<Scope>,
    /// Sign although this device may have missed a revocation, as a founder with nobody to meet must
    #[arg(long)]
    pub even_if_stale: bool,
    /// Do not ask first
    #[arg(long, short)]
    pub yes: bool,
}

#[derive(clap::Args)]
pub struct Question {
    #[arg(value_parser = key)]
    pub key: Key,
    /// A path such as north/team-17
    #[arg(long)]
    pub team: Option<Scope>,
}

#[derive(Subcommand)]
pub enum Roster {
    /// Which roster is in force?
    Show { team: Scope },
    /// Sign the team's next roster
    Sign {
        team: Scope,
        /// Every member, not only the new ones
        #[arg(value_name = "KEY", required_unless_present = "empty", value_parser = key)]
        members: Vec<Key>,
        /// List nobody
        #[arg(long, conflicts_with = "members")]
        empty: bool,
        /// [default: one more than the highest]
        #[arg(long)]
        version: Option<u64>,
        /// Sign although this device may have missed a revocation or a newer roster
        #[arg(long)]
        even_if_stale: bool,
    },
    /// List the versions that were signed with different members, and who signed them
    Conflicts {
        team: Option<Scope>,
        /// Where the last page ended
        #[arg(long, value_name = "CURSOR")]
        from: Option<String>,
        /// The most to list
        #[arg(long, default_value_t = 20)]
        limit: usize,
    },
}

fn key(text: &str) -> Result<Key, &'static str> {
    text.parse().map_err(|_| "a key is 64 hex digits, as `meetsync key` prints it")
}

fn fact_id(text: &str) -> Result<FactId, &'static str> {
    text.parse().map_err(|_| "a fact's id is 64 hex digits")
}

fn role() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["admin", "device", "subkey"])
        .try_map(|name| serde_json::from_value(name.into()))
}
