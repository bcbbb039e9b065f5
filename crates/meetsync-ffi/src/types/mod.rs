//! The values that cross the boundary. Most are the library's own, declared again for UniFFI in `mirrored`.
//! Those here have another shape than the library's.

mod mirrored;

use std::time::Duration;

use meetsync::fact::{self, Basis, Body, Challenge, FactId, Guardians, Key, Label, Role, Scope, Signature};
use meetsync::{Allowances, Clearance, InForce, ingest};

use crate::MeetsyncError;

/// Lets a type cross as its text. Bad text is thrown back as `InvalidArgument`.
macro_rules! as_text {
    ($name:ident, $what:literal) => {
        uniffi::custom_type!($name, String, {
            remote,
            lower: |value| value.to_string(),
            try_lift: |text| {
                text.parse().map_err(|_| MeetsyncError::invalid(format!("{text:?} is not {}", $what)).into())
            },
        });
    };
}

as_text!(Key, "a key; give 64 hex digits");
as_text!(FactId, "an id; give 64 hex digits");
as_text!(Signature, "a signature; give 128 hex digits");
as_text!(Challenge, "a challenge; give 64 hex digits");
as_text!(Basis, "a basis; give it as it was read");
as_text!(Scope, "a team or scope; give up to 128 of a-z, 0-9 and '-', in segments joined by '/'");

uniffi::custom_type!(Label, String, {
    remote,
    lower: |label| label.as_str().to_owned(),
    try_lift: |text| {
        text.parse().map_err(|_| MeetsyncError::invalid("a label must have 1 to 64 bytes, as UTF-8").into())
    },
});

/// A label in quotes, with all that is invisible or could pass for a quote escaped. Show it beside the key's scope and
/// first digits, since a thief can copy any label.
#[uniffi::export]
pub fn printable_label(label: Label) -> String {
    format!("\"{}\"", meetsync_admin::labels::escaped(&label))
}

/// What an app may choose. What it leaves out has the library's default. No setting changes a verdict.
#[derive(Clone, Debug, Default, uniffi::Record)]
pub struct Settings {
    /// How long an agreement with a trusted peer lets the device answer.
    #[uniffi(default = None)]
    pub stale_after: Option<Duration>,
    /// A meeting in which nothing has moved for this long is given up.
    #[uniffi(default = None)]
    pub idle_timeout: Option<Duration>,
    /// The least that peers may add to the store below one device, in bytes of facts.
    #[uniffi(default = None)]
    pub device_allowance_bytes: Option<u64>,
    /// The same, below an admin whose scope has two segments or more.
    #[uniffi(default = None)]
    pub team_allowance_bytes: Option<u64>,
    /// The same, below an admin whose scope has one segment.
    #[uniffi(default = None)]
    pub region_allowance_bytes: Option<u64>,
    /// With less free space than this, only revocations are taken.
    #[uniffi(default = None)]
    pub disk_reserve_bytes: Option<u64>,
    /// How many threads may check one large batch of signatures.
    #[uniffi(default = None)]
    pub verify_threads: Option<u8>,
    /// A folder for the second copy of the revocations that no backup or image brings back. A killed app then goes on
    /// answering, and a boot costs one meeting. On Android it is the one beside the store, unless this is empty.
    #[uniffi(default = None)]
    pub never_restored: Option<String>,
    /// Up to 8 scopes to keep, beside all admins and devices. They can be widened later, up to `""` for everything, but
    /// never narrowed. Without it a store goes on keeping what it does, and a new one keeps everything.
    #[uniffi(default = None)]
    pub keep: Option<Vec<Scope>>,
    /// How often a root, or an admin that a root has enrolled, signs a bulletin. Zero is never.
    #[uniffi(default = None)]
    pub bulletin_every: Option<Duration>,
    /// Refuses a yes for a key unless a bulletin of at most this age clears it. The device's date must then be right.
    // Off by default, since it also refuses an honest team that has been cut off for longer. It bounds how long a
    // thief is served where its revocation has not arrived: set it to 72 hours on a depot. See journal/decisions/bulletins.md.
    #[uniffi(default = None)]
    pub news_within: Option<Duration>,
    /// How much room the store holds in files of its own, so that the device goes on working after other apps have
    /// filled the disk. Without it, that is the reserve and a week's growth: 32 MiB more with `keep`, and 80 MiB more without.
    #[uniffi(default = None)]
    pub disk_ballast_bytes: Option<u64>,
    /// Sends a burst of revocations half a round trip sooner, to peers that have this set too. An outsider who replays a
    /// recorded call can then tell devices apart by how many revocations they have.
    // The library's setting says why it is off by default.
    #[uniffi(default = None)]
    pub long_first_flight: Option<bool>,
}

impl Settings {
    pub(crate) fn resolve(chosen: Option<Self>) -> meetsync::Settings {
        let (chosen, default) = (chosen.unwrap_or_default(), meetsync::Settings::default());
        meetsync::Settings {
            build: u32::from_str_radix(env!("MEETSYNC_BUILD"), 16).expect("the build script writes hex"),
            stale_after: chosen.stale_after.unwrap_or(default.stale_after),
            bulletin_every: chosen.bulletin_every.or(default.bulletin_every).filter(|every| !every.is_zero()),
            news_within: chosen.news_within,
            idle_timeout: chosen.idle_timeout.unwrap_or(default.idle_timeout),
            long_first_flight: chosen.long_first_flight.unwrap_or(default.long_first_flight),
            allowances: Allowances {
                device_bytes: chosen.device_allowance_bytes.unwrap_or(default.allowances.device_bytes),
                team_bytes: chosen.team_allowance_bytes.unwrap_or(default.allowances.team_bytes),
                region_bytes: chosen.region_allowance_bytes.unwrap_or(default.allowances.region_bytes),
            },
            disk_reserve_bytes: chosen.disk_reserve_bytes.unwrap_or(default.disk_reserve_bytes),
            disk_ballast_bytes: chosen.disk_ballast_bytes,
            verify_threads: chosen.verify_threads.map_or(default.verify_threads, |n| n.max(1).into()),
            keep: chosen.keep.unwrap_or_default(),
            ..default
        }
    }
}

/// A yes or a no, with the oldest agreement that it rests on. It says nothing of what was signed since.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct Verdict {
    /// Trusted or, if a team was asked about, allowed.
    pub yes: bool,
    /// The peer with which that agreement was reached.
    pub witness: Option<Key>,
    pub age_seconds: u64,
    /// In a yes, the latest bulletin that clears the key, if any does.
    #[uniffi(default = None)]
    pub unrevoked_as_of: Option<Clearance>,
}

/// A bulletin's word that its signer knew of nothing against a key, or against any key between the two.
#[uniffi::remote(Record)]
struct Clearance {
    /// Seconds since 1970, by the signer's clock.
    date: u32,
    /// A root, or an admin that a root has enrolled.
    signer: Key,
    bulletin: FactId,
}

/// The roster in force, if there is one, with the oldest agreement that the answer rests on.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct RosterAnswer {
    pub roster: Option<InForce>,
    /// The peer with which that agreement was reached.
    pub witness: Option<Key>,
    pub age_seconds: u64,
}

/// A fact. Those that a `Device` gives are valid.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct Fact {
    pub id: FactId,
    pub author: Key,
    /// Seconds since 1970, as its author claims. No rule reads it.
    pub date: u32,
    pub content: Content,
    /// The fact itself, for `Device.add_facts`.
    pub encoded: Vec<u8>,
}

/// What a fact says.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum Content {
    Charter {
        roots: Vec<Key>,
        quorum: u8,
    },
    Enrollment {
        key: Key,
        role: Role,
        scope: Scope,
        guardians: Guardians,
        label: Option<Label>,
        allowance_mb: u32,
    },
    Revocation {
        key: Key,
        cosigners: Vec<Key>,
    },
    /// Carries the revocation of `key` to devices that hold no live enrollment of it.
    Notice {
        key: Key,
        /// The encoded revocation, which is a fact by itself too.
        revocation: Vec<u8>,
    },
    Roster {
        team: Scope,
        version: u64,
        members: Vec<Key>,
    },
    /// A kind that a later version may define. It changes no verdict.
    Unknown {
        kind: u8,
        body: Vec<u8>,
    },
}

impl From<fact::Fact> for Fact {
    fn from(fact: fact::Fact) -> Self {
        let content = match fact.body().clone() {
            Body::Charter(fact::Charter { roots, quorum, .. }) => Content::Charter { roots, quorum },
            Body::Enrollment(fact::Enrollment {
                key, role, scope, guardians, label, allowance_mb, ..
            }) => Content::Enrollment { key, role, scope, guardians, label, allowance_mb },
            Body::Revocation(revocation) => Content::Revocation {
                key: revocation.key,
                cosigners: revocation.cosignatures().iter().map(|each| each.signer).collect(),
            },
            Body::Notice(fact::Notice { revocation }) => Content::Notice {
                key: revocation.revoked_key().expect("a notice decodes only if it holds a revocation"),
                revocation: revocation.bytes().into(),
            },
            Body::Roster(fact::Roster { team, version, members }) => {
                Content::Roster { team, version, members }
            }
            Body::Unknown { kind, bytes } => Content::Unknown { kind, body: bytes },
        };
        Self {
            id: fact.id(),
            author: fact.author(),
            date: fact.date(),
            content,
            encoded: fact.bytes().into(),
        }
    }
}

/// Some facts, and the cursor from which to go on.
#[derive(Clone, Debug, uniffi::Record)]
pub struct Arrivals {
    pub facts: Vec<Fact>,
    pub next: u64,
}

/// What became of a fact that was handed in.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum Intake {
    /// It is valid, durable and in force.
    Stored,
    AlreadyHeld,
    /// It is durable, but has no effect until its author's enrollment has come. A revocation is never pending, and the
    /// one in a pending notice is in force.
    Pending,
    /// It changed nothing. `code` is a name to match on, such as `badly_signed` or `unauthorised`.
    Refused {
        code: String,
        reason: String,
    },
}

impl From<ingest::Intake> for Intake {
    fn from(intake: ingest::Intake) -> Self {
        match intake {
            ingest::Intake::Stored => Self::Stored,
            ingest::Intake::AlreadyHeld => Self::AlreadyHeld,
            ingest::Intake::Pending => Self::Pending,
            ingest::Intake::Refused(why) => {
                Self::Refused { code: why.code().into(), reason: why.to_string() }
            }
        }
    }
}
