//! Meetsync's packing behind negentropy, to show how much of the lead is packing and how much is the sync.
//!
//! A meeting has to guess what its peer holds, and to send again where it guessed wrong. This sender is told.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use meetsync::fact::FactId;
use meetsync::meeting::wire::{Groups, Packer, Prefix, Style, Unpacker};
use meetsync::store::{Position, Record, View};

/// About 2 KB, so that the receiver can store one message while the next is on the link.
pub const FACTS_PER_MESSAGE: usize = 16;

/// The facts here that the peer lacks and has not been sent.
pub struct Unsent(HashSet<Position>);

impl Unsent {
    /// All that came after `shared_end`.
    pub fn after(view: &View, shared_end: Position) -> Result<Self> {
        Ok(Self(view.records_from(shared_end).map(|record| Ok(record?.at)).collect::<Result<_>>()?))
    }

    pub fn pack(&mut self, view: &View, records: &[Record]) -> Result<Vec<u8>> {
        let mut packer = Packer::new(view);
        for record in records {
            let revoked = record.fact.as_revocation().map(|revocation| revocation.key);
            let named = match revoked {
                Some(key) => view.first_enrollment(&key)?,
                None => view.link_above(&record.fact)?,
            };
            let is_unsent = |at| self.0.contains(&at);
            let style = match &named {
                Some(link) if !is_unsent(link.at) && has_own_prefix(view, link.fact.id())? => {
                    Style::Brief(&is_unsent)
                }
                _ => Style::Raw,
            };
            match revoked {
                Some(_) => packer.group(&[], Some((&record.fact, named.as_deref())), &style)?,
                None => packer.group(std::slice::from_ref(record), None, &style)?,
            }
            self.0.remove(&record.at);
        }
        Ok(packer.bytes)
    }
}

fn has_own_prefix(view: &View, id: FactId) -> Result<bool> {
    Ok(view.with_id_prefix(&id.0[..size_of::<Prefix>()])?.count() == 1)
}

/// The whole facts in these messages.
pub fn unpack(view: View, messages: &[Vec<u8>]) -> Result<Vec<Vec<u8>>> {
    let (mut unpacker, mut facts) = (Unpacker::new(view), Vec::new());
    for mut groups in messages.iter().map(|bytes| Groups::new(bytes)) {
        while !groups.is_empty() {
            let (group, fault) = unpacker.group(&mut groups)?;
            ensure!(fault.is_none(), "a packed fact could not be rebuilt");
            facts.extend(group.iter().map(|fact| fact.bytes().to_vec()));
        }
    }
    Ok(facts)
}
