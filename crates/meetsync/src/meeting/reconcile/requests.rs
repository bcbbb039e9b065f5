use std::collections::VecDeque;

use crate::meeting::list::Short;
use crate::meeting::message::Message;
use crate::meeting::table::Table;

/// Each `Want` and `Swap` that the dialer has yet to serve.
#[derive(Default)]
pub struct Requests {
    sizes: VecDeque<u64>,
    /// How many facts had come when the dialer began on the first.
    received_before: u64,
}

impl Requests {
    pub fn want(&mut self, table: &mut Table, ids: Vec<Short>) {
        if !ids.is_empty() {
            self.expect(table, ids.len() as u64);
            table.outgoing.push(Message::Want(ids.into_iter().collect()));
        }
    }

    pub fn expect(&mut self, table: &Table, facts: u64) {
        if self.is_empty() {
            self.received_before = table.inbox.facts;
        }
        self.sizes.push_back(facts);
    }

    /// Says whether there was one to serve.
    pub fn served(&mut self, table: &Table) -> bool {
        self.received_before = table.inbox.facts;
        self.sizes.pop_front().is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.sizes.is_empty()
    }

    /// About how many facts are still to come.
    pub fn outstanding(&self, table: &Table) -> u64 {
        let under_way =
            self.sizes.front().map_or(0, |first| (*first).min(table.inbox.facts - self.received_before));
        self.sizes.iter().sum::<u64>() - under_way
    }
}
