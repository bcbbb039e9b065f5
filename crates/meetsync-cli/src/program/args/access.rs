//! The arguments for signed requests, sshd and the device's key. The comments here are the help text.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use meetsync::Need;
use meetsync::fact::{Challenge, Scope};

use super::{Carry, KeyName, new_path};

#[derive(Args)]
pub struct Sign {
    /// A file of up to 8 KiB, or - for standard input
    pub body: PathBuf,
    /// The device that is to verify it. No other can
    #[arg(long = "for", value_name = "KEY")]
    pub verifier: KeyName,
    /// What `meetsync challenge` printed on that device
    #[arg(long)]
    pub challenge: Challenge,
    /// The team on whose behalf it is made
    #[arg(long)]
    pub team: Scope,
    /// Add this key's chain and the team's roster, for a verifier that may lack them
    // Off by default, since most verifiers hold those facts and the request grows. It saves a verifier that lacks
    // them from waiting for them (gain not measured): use it for a key or a roster that is new. See
    // journal/decisions/signed-requests.md.
    #[arg(long)]
    pub carry: bool,
    /// Add the latest bulletin that clears this key, for a verifier that demands a recent one
    // Off by default, since release 0.1.0 calls such a request malformed. It spares a verifier that is behind the
    // meetings to catch up: use it after a refusal for `no_recent_news`. See journal/decisions/bulletins.md.
    #[arg(long)]
    pub carry_bulletin: bool,
}

#[derive(Args)]
pub struct Verify {
    /// What `meetsync sign` printed, a file with that or with the bytes that an app has signed, or - for standard input
    pub signed: String,
    #[command(flatten)]
    pub who: Who,
    /// If the answer is yes, write the body to this new file
    #[arg(long, value_name = "FILE", value_parser = new_path())]
    pub out: Option<PathBuf>,
}

#[derive(Args)]
pub struct Who {
    /// A path such as north/team-17
    #[arg(long)]
    pub team: Scope,
    /// What the key must be to that team
    #[arg(long, default_value = "member", value_parser = need())]
    pub need: Need,
    #[command(flatten)]
    pub news: News,
}

#[derive(Args)]
pub struct News {
    /// Refuse as stale unless a bulletin of at most this age, such as 72h, clears the key
    #[arg(long = "news-within", value_name = "TIME", value_parser = meetsync_cli::duration::parse)]
    pub within: Option<Duration>,
}

#[derive(Args)]
pub struct KeyArgs {
    /// Keep the key encrypted under a passphrase, or change that passphrase
    // Off by default, since a daemon could not start unattended. It keeps the key from whoever copies the folder
    // (gain not measured): use it for a root or an admin. It has no journal entry.
    #[arg(long)]
    pub passphrase: bool,
    /// In a new folder: use the key in ssh-agent that this .pub file names, and store no secret key
    // Off by default, since it needs a running agent. It keeps the secret key out of the folder (gain not measured):
    // use it for a key in a hardware token. It has no journal entry.
    #[arg(long, value_name = "FILE", conflicts_with = "passphrase")]
    pub agent: Option<PathBuf>,
    /// No device has had that key before, so it cannot have forgotten a revocation
    // Off by default, since a wiped device that claimed it could be misled by a thief. It spares a new key the wait for
    // an independent witness (gain not measured): use it only for a key that was just made. See
    // journal/bugs/bug-17-coming-back.md.
    #[arg(long, requires = "agent")]
    pub never_used: bool,
    /// Erase an old secret that an earlier release has left in the folder. `status` lists them
    #[arg(long, value_name = "KEY", conflicts_with_all = ["agent", "passphrase", "ssh"])]
    pub erase: Option<super::KeyName>,
    /// Do not ask first
    // Off by default, so that a person sees what cannot be undone. It saves the question (not measured): use it in a
    // script whose input has been checked. See journal/decisions/one-secret.md.
    #[arg(long, short, requires = "erase")]
    pub yes: bool,
    /// With --yes: erase it even if it is a trusted admin's
    // Off by default, since an erased secret is gone for good. It lets a script erase such a key (no gain to measure):
    // use it once the device's present key is enrolled. See journal/decisions/one-secret.md.
    #[arg(long, requires = "yes")]
    pub give_up_key: bool,
    /// Print it as OpenSSH writes a public key
    #[arg(long)]
    pub ssh: bool,
    #[command(flatten)]
    pub carry: Carry,
}

fn need() -> impl TypedValueParser<Value = Need> {
    PossibleValuesParser::new(["member", "admin", "member-or-admin"])
        .try_map(|name| serde_json::from_value(name.replace('-', "_").into()))
}
