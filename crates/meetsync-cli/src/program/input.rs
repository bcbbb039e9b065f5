//! Reading a [ticket](meetsync::ticket) or a key that a person gives: as text, in a file, or as an image.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use meetsync::ticket::{self, Ticket, WholeRequest};
use meetsync_cli::folder::AtPath;

use crate::failure::Result;
use crate::{picture, qr};

/// Room for a photo.
const MAX_BYTES: u64 = 32 << 20;

/// A request of any release.
pub fn request(argument: &str) -> Result<WholeRequest> {
    Ok(WholeRequest::read(&text(argument)?)?)
}

pub fn ticket<T: Ticket>(argument: &str) -> Result<T> {
    Ok(T::parse(&text(argument)?)?)
}

/// Takes a ticket itself, the name of a file or image that holds the text, or `-` for standard input.
pub fn text(argument: &str) -> Result<String> {
    let path = Path::new(argument);
    match argument {
        "-" => text_in(io::stdin(), path),
        text if ticket::kind(text).is_some() => Ok(text.into()),
        _ => text_in(File::open(path).at(path)?, path),
    }
}

/// Takes the hex itself, or as [`text`] does. None if what was given is not hex.
pub fn hex_bytes(argument: &str) -> Result<Option<Vec<u8>>> {
    let is_file = argument == "-" || Path::new(argument).exists();
    Ok(hex::decode(if is_file { text(argument)? } else { argument.trim().into() }).ok())
}

pub fn text_in(source: impl Read, path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    source.take(MAX_BYTES).read_to_end(&mut bytes).at(path)?;
    let text =
        if qr::is_image(&bytes) { picture::read(&bytes)?.into() } else { String::from_utf8_lossy(&bytes) };
    // A long line may have been wrapped on its way.
    Ok(text.split_whitespace().collect())
}
