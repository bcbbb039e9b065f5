//! The manifests of earlier formats. Each has a [`Header`], which is all that format 12 gives.

use std::sync::Arc;

use crate::store::backlog::Backlog;
use crate::store::lookups::recently_revoked::RecentlyRevoked;
use crate::store::manifest::{Header, Indexing, Watched};

pub const FIRST_FORMAT: u32 = 12;
/// A manifest of this format differs from today's only in its number. It is also the first format with a WAL.
pub const FIRST_OF_TODAYS_LAYOUT: u32 = 15;

/// The tables, their fingerprint, and what else formats 13 and 14 begin with.
type Start = (Vec<u64>, u64, Arc<Backlog>, Arc<RecentlyRevoked>, Vec<Watched>);

/// `bytes` are those behind the format.
pub fn parse(format: u32, bytes: &[u8]) -> postcard::Result<(Header, Indexing)> {
    let (header, rest) = postcard::take_from_bytes(bytes)?;
    let to_convert = Indexing::to_convert();
    let indexing = match format {
        FIRST_FORMAT => to_convert,
        // Only the watched subtrees outlast the conversion, so that their warnings do.
        13 => Indexing { watched: postcard::from_bytes::<Start>(rest).unwrap_or_default().4, ..to_convert },
        _ => {
            let (start, awaits_conversion, has_unconverted_records) = postcard::from_bytes(rest)?;
            let (tables, fingerprint, backlog, recently_revoked, watched): Start = start;
            Indexing {
                tables,
                fingerprint,
                backlog,
                recently_revoked,
                watched,
                awaits_conversion,
                has_unconverted_records,
                lacks_kinds: true,
                ..to_convert
            }
        }
    };
    Ok((header, indexing))
}

impl Indexing {
    fn to_convert() -> Self {
        Self {
            awaits_conversion: true,
            has_unconverted_records: true,
            unchecked_from: Some(0),
            ..Self::default()
        }
    }
}
