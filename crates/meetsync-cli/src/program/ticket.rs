//! Tickets: short texts that people carry from one device to another, by any means. None is secret, and
//! none is believed: whatever matters in one is signed.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use meetsync::device::RevocationPlan;
use meetsync::fact::{Consent, Cosignature, Key, NetworkId};
use meetsync_cli::folder::AtPath;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, Result};

const PREFIX: &str = "meetsync-";
/// Several times the longest welcome.
const MAX_BYTES: u64 = 64 << 10;

/// From a sponsor: the two things that a consent has to name.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    pub network: NetworkId,
    pub sponsor: Key,
}

/// From the device that wants to join.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub invitation: Invitation,
    pub consent: Consent,
}

/// The sponsor's answer.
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

    /// Takes the text itself, the name of a file that holds it, or `-` for standard input.
    fn read(argument: &str) -> Result<Self> {
        let text = if argument.trim_start().starts_with(PREFIX) && argument.contains(':') {
            argument.to_owned()
        } else {
            read_file(argument).at(Path::new(argument))?
        };
        // Messengers and mail wrap long lines.
        let text: String = text.split_whitespace().collect();
        let (kind, from) = (Self::KIND, Self::FROM);
        let Some(body) = text.strip_prefix(&format!("{PREFIX}{kind}:")) else {
            return Err(Failure::Usage(format!(
                "this needs the `{PREFIX}{kind}:` text that `meetsync {from}` prints"
            )));
        };
        decode(body)
            .ok_or_else(|| Failure::Usage(format!("the {kind} is damaged or cut short; copy it again")))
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
    Petition: "petition" from "revoke",
    Cosigned: "cosignature" from "cosign"
);

fn decode<T: DeserializeOwned>(body: &str) -> Option<T> {
    let bytes = URL_SAFE_NO_PAD.decode(body).ok()?;
    let (payload, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(payload).to_le_bytes() == *checksum).then(|| postcard::from_bytes(payload).ok())?
}

fn read_file(name: &str) -> io::Result<String> {
    let source: Box<dyn Read> = if name == "-" { Box::new(io::stdin()) } else { Box::new(File::open(name)?) };
    let mut bytes = Vec::new();
    source.take(MAX_BYTES).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
