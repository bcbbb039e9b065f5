//! Tickets: short texts that people carry from one device to another, by any means. None is believed:
//! whatever matters in one is signed. And none but a [`Paper`] is secret.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use meetsync::device::RevocationPlan;
use meetsync::fact::{Consent, Cosignature, Guardians, Handover, Key, NetworkId};
use meetsync_cli::folder::{AtPath, Nickname};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, Result};
use crate::qr;

const PREFIX: &str = "meetsync-";
/// Room for a photo.
const MAX_BYTES: u64 = 32 << 20;

/// From a sponsor, to anyone. With the charter, a device can check its peers from its first meeting on, and so
/// needs no answer to its request.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    pub charter: Vec<u8>,
    pub sponsor: Key,
    /// A proposal. It is the new key that consents to its guardians.
    pub guardians: Guardians,
}

/// From the device that wants to join, or to be rescued.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub network: NetworkId,
    pub sponsor: Key,
    pub consent: Consent,
    pub name: Option<Nickname>,
    pub handover: Option<Handover>,
}

/// A small [bundle](meetsync::fact::bundle).
#[derive(Serialize, Deserialize)]
pub struct Bundle {
    pub bytes: Vec<u8>,
}

/// A revocation that is kept for later. It is a kind of its own, so that nobody imports one unawares.
#[derive(Serialize, Deserialize)]
pub struct Paper {
    pub bundle: Vec<u8>,
}

/// The sponsor's answer, for a device that cannot meet it.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    /// As a fact file.
    pub credentials: Vec<u8>,
}

/// From whoever wants a key revoked, to its guardians.
#[derive(Serialize, Deserialize)]
pub struct Petition {
    pub network: NetworkId,
    pub plan: RevocationPlan,
}

/// A guardian's answer. It repeats the plan, so the author need remember nothing meanwhile.
#[derive(Serialize, Deserialize)]
pub struct Cosigned {
    pub plan: RevocationPlan,
    pub cosignature: Cosignature,
}

pub trait Ticket: Serialize + DeserializeOwned {
    const KIND: &'static str;
    /// The command that prints one.
    const FROM: &'static str;

    fn to_text(&self) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("tickets hold only plain data");
        // Tells a slip in copying from a forgery.
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        format!("{PREFIX}{}:{}", Self::KIND, URL_SAFE_NO_PAD.encode(bytes))
    }

    fn read(argument: &str) -> Result<Self> {
        Self::parse(&read_text(argument)?)
    }

    fn is_kind_of(text: &str) -> bool {
        split(text).is_some_and(|(kind, _)| kind == Self::KIND)
    }

    fn parse(text: &str) -> Result<Self> {
        let (kind, from) = (Self::KIND, Self::FROM);
        let wanted = format!("this needs the `{PREFIX}{kind}:` text that `meetsync {from}` makes");
        match split(text) {
            Some((given, body)) if given == kind => decode(body)
                .ok_or_else(|| Failure::Usage(format!("the {kind} is damaged or cut short; copy it again"))),
            Some((given, _)) => Err(Failure::Usage(format!("{wanted}, not a `{PREFIX}{given:.20}:` text"))),
            None => Err(Failure::Usage(wanted)),
        }
    }
}

macro_rules! tickets {
    ($($ticket:ty: $kind:literal from $from:literal),*) => {$(
        impl Ticket for $ticket {
            const KIND: &'static str = $kind;
            const FROM: &'static str = $from;
        }
    )*};
}

tickets!(
    Invitation: "invitation" from "invite",
    Request: "request" from "join",
    Welcome: "welcome" from "enroll",
    Bundle: "bundle" from "export --urgent",
    Paper: "paper" from "revoke --for-later",
    Petition: "petition" from "revoke",
    Cosigned: "cosignature" from "cosign"
);

fn decode<T: DeserializeOwned>(body: &str) -> Option<T> {
    let bytes = URL_SAFE_NO_PAD.decode(body).ok()?;
    let (payload, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(payload).to_le_bytes() == *checksum).then(|| postcard::from_bytes(payload).ok())?
}

/// The kind and the body.
fn split(text: &str) -> Option<(&str, &str)> {
    let (kind, body) = text.strip_prefix(PREFIX)?.split_once(':')?;
    kind.bytes().all(|byte| byte.is_ascii_lowercase()).then_some((kind, body))
}

/// Whether an argument is a ticket itself, and not the name of a file.
pub fn is_text(argument: &str) -> bool {
    split(argument.trim_start()).is_some()
}

/// Takes the text itself, the name of a file or image that holds it, or `-` for standard input.
pub fn read_text(argument: &str) -> Result<String> {
    let path = Path::new(argument);
    match argument {
        "-" => text_in(io::stdin(), path),
        text if is_text(text) => text_in(text.as_bytes(), path),
        _ => text_in(File::open(path).at(path)?, path),
    }
}

pub fn text_in(source: impl Read, path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    source.take(MAX_BYTES).read_to_end(&mut bytes).at(path)?;
    let text = if qr::is_image(&bytes) { qr::read(&bytes)?.into() } else { String::from_utf8_lossy(&bytes) };
    // Messengers and mail wrap long lines.
    Ok(text.split_whitespace().collect())
}
