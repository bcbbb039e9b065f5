//! Lets a device that cannot read its store fetch revocations that are older than those it was handed.
//!
//! The peer names its revoked keys, as a refused carrier does in its [last words](super::last_words). The device asks for
//! those that neither its home nor its second copy has, so each call goes on where the last one ended. It checks each,
//! and keeps only the key's name, which is enough to give no yes. The home's room for whole revocations stays free for news.
//!
//! It ends each turn with an empty list of names. Every release answers that, so one that names nothing holds nothing up.

use std::collections::HashSet;

use crate::fact::Fact;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{FURTHER_IN_ALL, FURTHER_NAMED, FURTHER_WANTED};
use crate::meeting::message::{LastWords, Message};
use crate::meeting::transfer::prefix;
use crate::meeting::{Host, Result};

#[derive(Default)]
pub struct Fetching {
    named: Vec<ShortId>,
    has_all_names: bool,
    is_over: bool,
}

impl Fetching {
    pub fn hear(&mut self, names: &[ShortId]) {
        self.named.extend(names.iter().take(FURTHER_IN_ALL - self.named.len()));
        // The first list is a little short if a key was listed twice.
        self.has_all_names = names.len() < FURTHER_NAMED / 2 || self.named.len() == FURTHER_IN_ALL;
    }

    /// Whether it has asked for revocations, or has found that it needs none.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Its next turn. It asks for revocations once, since a stranger may not send more.
    pub fn next_turn(&mut self, host: &Host) -> Result<Option<Vec<Message>>> {
        let turn = |wanted| {
            [LastWords::Want(List(wanted)), LastWords::Names(List(Vec::new()))].map(Message::LastWords).into()
        };
        if self.is_over {
            return Ok(None);
        }
        if !std::mem::replace(&mut self.has_all_names, true) {
            return Ok(Some(turn(Vec::new())));
        }
        self.is_over = true;
        Ok(Some(self.lacking(host)?).filter(|wanted| !wanted.is_empty()).map(turn))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<ShortId>() * self.named.capacity()
    }

    fn lacking(&self, host: &Host) -> Result<Vec<ShortId>> {
        let doubts = host.ledger.doubts();
        let mut lacking =
            HashSet::<ShortId>::from_iter(self.named.iter().copied().filter(|it| !doubts.has(it)));
        let copied =
            (0..host.ledger.second_copy_parts()).rev().map(|part| host.ledger.second_copy_part(part));
        for held in [host.ledger.home.latest_revocations(usize::MAX)].into_iter().chain(copied) {
            held.iter()
                .filter_map(Fact::revoked_key)
                .for_each(|key| _ = lacking.remove(&prefix::<8, _>(&key.0)));
            if lacking.is_empty() {
                break;
            }
            host.yield_turn()?;
        }
        let wanted = self.named.iter().copied().filter(|name| lacking.remove(name));
        Ok(wanted.take(FURTHER_WANTED).collect())
    }
}
