//! Reading a [ticket](meetsync::ticket) or a key that a person gives: as text, in a file, or as an image.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use meetsync::ticket::{self, Ticket, WholeRequest};
use meetsync_cli::folder::AtPath;

use crate::failure::{Failure, Result};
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
    match pasted_ticket(argument)? {
        Some(ticket) => Ok(ticket),
        None if argument == "-" => text_in(io::stdin(), path),
        None => text_in(File::open(path).at(path)?, path),
    }
}

/// The ticket in an argument, or `None` if that is to be taken as a file's name.
pub fn pasted_ticket(argument: &str) -> Result<Option<String>> {
    let Err(no_file) = Path::new(argument).metadata() else { return Ok(None) };
    match ticket::find(argument)? {
        None if no_file.kind() == ErrorKind::InvalidFilename => Err(Failure::usage(
            "this is too long for a file's name, and has no `meetsync-KIND:` in it; copy the text again from its start",
        )),
        found => Ok(found),
    }
}

/// Takes the hex itself, or as [`text`] does. None if what was given is not hex.
pub fn hex_bytes(argument: &str) -> Result<Option<Vec<u8>>> {
    let is_file = argument == "-" || Path::new(argument).exists();
    Ok(hex::decode(if is_file { text(argument)? } else { unwrapped(argument) }).ok())
}

/// As [`hex_bytes`], but a file that is not text holds the bytes themselves, as an app would save them.
pub fn hex_or_raw_bytes(argument: &str) -> Result<Option<Vec<u8>>> {
    let path = Path::new(argument);
    let bytes = match argument {
        "-" => bytes_in(io::stdin(), path)?,
        _ if path.exists() => bytes_in(File::open(path).at(path)?, path)?,
        _ => return hex_bytes(argument),
    };
    let is_raw = !qr::is_image(&bytes) && str::from_utf8(&bytes).is_err();
    Ok(hex::decode(text_in(&bytes[..], path)?).ok().or(is_raw.then_some(bytes)))
}

/// The ticket in a file or an image. If it has none, all of its text.
pub fn text_in(source: impl Read, path: &Path) -> Result<String> {
    let bytes = bytes_in(source, path)?;
    let text = if qr::is_image(&bytes) { picture::read(&bytes)? } else { meetsync_cli::text::decode(&bytes) };
    // A ticket beside binary data may be only a part of what was meant.
    let ticket = if text.contains('\0') { None } else { ticket::find(&text)? };
    Ok(ticket.unwrap_or_else(|| unwrapped(&text)))
}

pub fn bytes_in(source: impl Read, path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if source.take(MAX_BYTES + 1).read_to_end(&mut bytes).at(path)? as u64 > MAX_BYTES {
        let (path, most) = (path.display(), MAX_BYTES >> 20);
        return Err(Failure::Usage(format!(
            "{path} is larger than {most} MiB; check that it is the right file"
        )));
    }
    Ok(bytes)
}

/// A long line may have been wrapped on its way.
fn unwrapped(text: &str) -> String {
    text.split_whitespace().collect()
}
