//! Finds a ticket in what a chat, an e-mail or an editor has made of it.
//!
//! They wrap lines, quote them, add invisible marks and capitals, and put other words around. None of that is
//! guessed at: whatever cannot be part of a ticket is passed over, and the checksum shows where the ticket ends.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

use super::{PREFIX, TicketError, VERSION};

/// The CRC-32 of any bytes that are followed by their own.
const CRC_RESIDUE: u32 = 0x2144_df1c;
/// Each try for a second ticket may read the whole message. This is enough for all tries in 60 KB of Base64.
const MAX_LETTERS_TRIED: usize = 16 << 20;

/// The ticket in a message, as it was printed, if there is one. A damaged one is returned too, and fails to parse.
pub fn find(message: &str) -> Result<Option<String>, TicketError> {
    let (mut letters, mut breaks) = (String::new(), Vec::new());
    for c in message.chars() {
        match c {
            'A'..='Z' | 'a'..='z' | '0'..='9' | ':' => letters.push(c),
            // These can also stand right behind a ticket, as in `_italics_`.
            '-' | '_' => {
                breaks.push(letters.len());
                letters.push(c);
            }
            // What an editor may put for a hyphen.
            '\u{2010}' | '\u{2011}' => letters.push('-'),
            _ if breaks.last() != Some(&letters.len()) => breaks.push(letters.len()),
            _ => {}
        }
    }
    let lower = letters.to_ascii_lowercase();
    let mut tickets = lower.match_indices(PREFIX).filter_map(|(start, _)| {
        let kind = start + PREFIX.len();
        let colon = kind + lower[kind..].find(|c: char| !c.is_ascii_lowercase())?;
        lower[colon..].starts_with(':').then_some((start, colon + 1))
    });
    let Some((start, body_start)) = tickets.next() else { return Ok(None) };
    if tickets.next().is_some() {
        return Err(TicketError::Several);
    }
    let body_at = |start: usize| {
        let body = letters[start..].split(':').next().unwrap_or_default();
        let ends = breaks.iter().filter_map(|end| end.checked_sub(start)).filter(|end| *end < body.len());
        (body, last_checked_end(body, ends.chain([body.len()])))
    };
    let (body, end) = body_at(body_start);
    let end = end.unwrap_or(body.len());
    // A ticket that has lost its prefix is known by its version and its checksum.
    let mut beside =
        (0..start).chain(body_start + end..letters.len()).filter(|at| has_version(&letters[*at..]));
    let mut tries = beside.by_ref().take(MAX_LETTERS_TRIED / letters.len()).chain([body_start + end]);
    if tries.any(|at| body_at(at).1.is_some()) {
        return Err(TicketError::Several);
    }
    if beside.next().is_some() {
        return Err(TicketError::TooMuchBeside);
    }
    Ok(Some([&lower[start..body_start], &body[..end]].concat()))
}

fn has_version(body: &str) -> bool {
    let mut bytes = [0; 3];
    body.get(..4).is_some_and(|group| URL_SAFE_NO_PAD.decode_slice(group, &mut bytes).is_ok())
        && bytes[0] == VERSION
}

/// The last of the rising `ends` up to which the Base64 `body` has the right checksum. Whoever signed a fact in it
/// could make an earlier one right.
fn last_checked_end(body: &str, ends: impl Iterator<Item = usize>) -> Option<usize> {
    let whole_groups = body.to_owned() + &"A".repeat(body.len().next_multiple_of(4) - body.len());
    let bytes = URL_SAFE_NO_PAD.decode(whole_groups).ok()?;
    let (mut crc, mut checked) = (crc32fast::Hasher::new(), 0);
    // One letter alone holds no byte.
    let checked_ends = ends.filter(|end| end % 4 != 1).filter(|end| {
        crc.update(&bytes[checked..end * 3 / 4]);
        checked = end * 3 / 4;
        checked > size_of::<u32>() && crc.clone().finalize() == CRC_RESIDUE
    });
    checked_ends.last()
}
