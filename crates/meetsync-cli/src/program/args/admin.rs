//! The arguments of an admin's commands. The comments here are the help text.

use std::convert::Infallible;
use std::path::PathBuf;
use std::str::FromStr;

use clap::builder::{PathBufValueParser, PossibleValuesParser, TypedValueParser};
use clap::{Args, ValueHint};
use meetsync::MoveRisk;
use meetsync::fact::{FactId, Key, Label, Role, Scope};
use meetsync::ticket::Nickname;

/// A key as it was typed. What it means depends on the device.
#[derive(Clone)]
pub struct KeyName(pub String);

impl FromStr for KeyName {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(Self(text.trim().to_owned()))
    }
}

#[derive(Args)]
pub struct Carry {
    /// Also show it as a QR code
    #[arg(long, display_order = 50)]
    pub qr: bool,
    /// Also write it as a QR code, to a new PNG image
    #[arg(long, value_name = "FILE", value_parser = new_path(), display_order = 50)]
    pub qr_file: Option<PathBuf>,
}

impl Carry {
    pub fn is_qr(&self) -> bool {
        self.qr || self.qr_file.is_some()
    }
}

#[derive(Args)]
pub struct ChosenGuardians {
    /// A key that may help to revoke the new one, if it is stolen and its sponsor is far away
    #[arg(long = "guardian", value_name = "KEY")]
    pub keys: Vec<KeyName>,
    /// How many guardians must agree [default: more than half, and at most 8]
    #[arg(long, requires = "keys")]
    pub quorum: Option<u8>,
}

#[derive(Args)]
#[group(skip)]
pub struct Join {
    #[arg(value_hint = ValueHint::FilePath)]
    pub invitation: String,
    /// The nickname that the sponsor should know this device by
    #[arg(long)]
    pub name: Option<Nickname>,
    /// The label that the sponsor should give it on every device: up to 64 bytes in any script
    #[arg(long)]
    pub label: Option<Label>,
    #[command(flatten)]
    pub guardians: ChosenGuardians,
    /// With --yes: erase the present key even if it is or may be an admin's, or the sponsor is not known to be trusted
    // Off by default, since an erased secret is gone for good, and the request may be refused. It lets a script move
    // such a device (no gain to measure): use it once the sponsor has agreed. See journal/decisions/one-secret.md.
    #[arg(long, requires = "yes")]
    pub give_up_key: bool,
    /// For the console: a hash of the subkeys that its page has shown, and the risks
    #[arg(long, hide = true, value_parser = |text: &str| serde_json::from_str::<(FactId, Vec<MoveRisk>)>(text))]
    pub shown: Option<(FactId, Vec<MoveRisk>)>,
    /// Do not ask first
    // Off by default, so that a person sees what cannot be undone. It saves the question (not measured): use it in a
    // script whose input has been checked. See journal/decisions/admin-tools.md.
    #[arg(long, short)]
    pub yes: bool,
    #[command(flatten)]
    pub carry: Carry,
}

impl Join {
    /// For `--shown`, since one argument cannot hold thousands of keys.
    pub fn hash_of(subkeys: &[Key]) -> FactId {
        FactId::of(&Vec::from_iter(subkeys.iter().flat_map(|key| key.0)))
    }
}

#[derive(Args)]
pub struct Enroll {
    #[arg(value_hint = ValueHint::FilePath)]
    pub request: String,
    /// An admin enrolls anyone and signs rosters, a device enrolls only subkeys, and a subkey nobody [default: device]
    #[arg(long, value_parser = role())]
    pub role: Option<Role>,
    /// A path such as north/team-17 [default: that of a rescued device's old key, or else this device's own]
    #[arg(long)]
    pub scope: Option<Scope>,
    /// What to call it on every device: up to 64 bytes in any script. Every member can read it, for ever
    /// [default: the one in the request, or that of a rescued device's old key]
    #[arg(long)]
    pub label: Option<Label>,
    /// Also sign this team's next roster, with the key in it
    #[arg(long)]
    pub team: Option<Scope>,
    /// The team has no roster yet, and its name is not a slip
    // Off by default, so that a slip in a team's name makes no new team. Use it for a team's first roster. There is
    // no gain to measure, and it has no journal entry.
    #[arg(long, requires = "team")]
    pub new_team: bool,
    /// Put it on no roster, not even in its old key's place
    #[arg(long, conflicts_with = "team")]
    pub no_team: bool,
    /// Also revoke its device's earlier keys, as far as this device is above them and they are no admin's
    // Off by default, since a revocation is final, and a restored device may not know that its key was an admin's. It
    // saves a `revoke` for each (no gain to measure): use it in a script that moves members. See journal/decisions/one-secret.md.
    #[arg(long)]
    pub revoke_earlier: bool,
    /// The key's nickname on this device [default: the one in the request]
    #[arg(long)]
    pub name: Option<Nickname>,
    /// Sign although this device may have missed a revocation, as a founder with nobody to meet must
    // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not measured):
    // use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[arg(long)]
    pub even_if_stale: bool,
    /// Rescue a device whose own key was revoked, and that is back in safe hands
    // Off by default, since the thief may be the one who asks. It gives a revoked tablet a new key (gain not
    // measured): use it only with the tablet in your hands. See
    // journal/bugs/bug-35-enroll-asks-nothing-for-a-known-key.md.
    #[arg(long)]
    pub even_if_revoked: bool,
    /// Enroll a key that is or was enrolled already, as its second sponsor or on other terms
    // Off by default, since a thief can replay a known key's request. It gives a key a second sponsor or other terms
    // (gain not measured): use it when you mean just that. See journal/bugs/bug-35-enroll-asks-nothing-for-a-known-key.md.
    #[arg(long)]
    pub even_if_known: bool,
    /// Do not ask first. In a rescue, this signs the successor roster too
    // Off by default, so that a person sees what cannot be undone. It saves the question (not measured): use it in a
    // script whose input has been checked. See journal/decisions/admin-tools.md.
    #[arg(long, short)]
    pub yes: bool,
    #[command(flatten)]
    pub carry: Carry,
}

#[derive(Args)]
pub struct Name {
    pub nickname: Option<Nickname>,
    /// A key, or a file or image made by `meetsync key`
    pub key: Option<KeyName>,
    /// Drop the nickname
    #[arg(long, requires = "nickname", conflicts_with = "key")]
    pub forget: bool,
}

#[derive(Args)]
pub struct Revoke {
    pub key: KeyName,
    /// What a guardian's `meetsync cosign` made
    #[arg(long = "cosignature", value_name = "COSIGNATURE", value_hint = ValueHint::FilePath)]
    pub cosignatures: Vec<String>,
    /// Only show what would fall
    #[arg(long, conflicts_with_all = ["cosignatures", "for_later", "qr", "qr_file"])]
    pub preview: bool,
    /// Sign it but do not store it: print it, to be kept on paper until it is given to `meetsync import`
    // Off by default, since it revokes nothing yet, and whoever finds the paper can use it. It lets a key be revoked
    // when its sponsor is out of reach (gain not measured): use it ahead of time. It has no journal entry.
    #[arg(long)]
    pub for_later: bool,
    /// Do not ask first
    // Off by default, so that a person sees what cannot be undone. It saves the question (not measured): use it in a
    // script whose input has been checked. See journal/decisions/admin-tools.md.
    #[arg(long, short)]
    pub yes: bool,
    #[command(flatten)]
    pub carry: Carry,
}

#[derive(Args)]
pub struct Export {
    /// A new file, or - for standard output. Without either, an urgent bundle is printed as text
    #[arg(required_unless_present = "urgent")]
    pub file: Option<PathBuf>,
    /// Only the latest revocations of admins and devices. The usual one fits in a LoRa packet
    // Off by default, since it leaves out all other facts. The usual revocation is then 226 bytes, against 1.24 GiB
    // for 3.8 million facts: use it for a code or a packet radio. See journal/decisions/admin-tools.md.
    #[arg(long)]
    pub urgent: bool,
    /// Only this key's revocation
    #[arg(long = "key", value_name = "KEY", requires = "urgent")]
    pub keys: Vec<KeyName>,
    /// The most that the bundle may weigh [default: 1500 as text or a QR code, 1 MiB in a file]
    #[arg(long, value_name = "N", requires = "urgent")]
    pub max_bytes: Option<usize>,
    #[command(flatten)]
    pub carry: Carry,
}

/// For output that cannot go to standard output, so that `-` does not become a file's name.
pub fn new_path() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| {
        if path.as_os_str() == "-" { Err("this cannot go to standard output; give a name") } else { Ok(path) }
    })
}

fn role() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["admin", "device", "subkey"])
        .try_map(|name| serde_json::from_value(name.into()))
}

pub fn untrusted() -> impl TypedValueParser<Value = meetsync::Standing> {
    clap::builder::PossibleValuesParser::new(["revoked", "cut-off", "unknown"])
        .try_map(|name| serde_json::from_value(name.replace('-', "_").into()))
}
