//! One end of a link: a session, and how its node stood when it began.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use meetsync::device::Session;
use meetsync::meeting::wire::Channel;
use meetsync::meeting::{Report, Side};

use crate::checks::{Checked, Model};
use crate::node::Node;

const RECORDED_BYTES: usize = 4096;

pub struct End {
    pub node: usize,
    pub side: Side,
    pub session: Option<Session>,
    pub report: Report,
    pub arriving: VecDeque<u8>,
    /// The first bytes that arrived.
    pub heard: Vec<u8>,
    pub last_sent: Duration,
    /// It had nothing to send, and nothing has arrived since. An app would not ask it again.
    pub is_waiting: bool,
    /// Its node may have been caught up at some moment before this meeting could have done that.
    pub was_caught_up: bool,
    pub was_admitted: bool,
    /// How often this meeting has changed what its node holds.
    pub changes: u64,
    pub at_start: Start,
    changes_seen: u64,
    seed: [u8; 32],
}

pub struct Start {
    pub model: Rc<Model>,
    pub troubles: Option<u64>,
    pub changes: u64,
    pub losses: u64,
    starts: u64,
}

impl End {
    pub fn open(nodes: &mut [Node], index: usize, side: Side) -> Checked<Option<Self>> {
        let node = &mut nodes[index];
        let Some(Ok(session)) = node.call(|device| device.meet(side))? else { return Ok(None) };
        let witness = &node.witness;
        Ok(Some(Self {
            node: index,
            side,
            session: Some(session),
            report: Report::default(),
            arriving: VecDeque::new(),
            heard: Vec::new(),
            last_sent: Duration::ZERO,
            is_waiting: false,
            was_caught_up: witness.may_be_caught_up,
            was_admitted: false,
            changes: 0,
            at_start: Start {
                model: witness.model.clone(),
                troubles: node.troubles(),
                changes: witness.changes,
                losses: witness.losses,
                starts: node.starts,
            },
            changes_seen: witness.changes,
            seed: node.entropy.last(),
        }))
    }

    /// A channel with the same secrets as this end's, which can therefore read and write in its place.
    pub fn twin_channel(&self, nodes: &[Node]) -> Channel {
        let node = &nodes[self.node];
        super::wire::channel(&node.member, node.link_seed, self.side, self.seed)
    }

    pub fn drop_if_down(&mut self, nodes: &[Node]) {
        let node = &nodes[self.node];
        if node.device.is_none() || node.starts != self.at_start.starts {
            self.session = None;
        }
    }

    /// An app may also ask for bytes when the store has changed, but it need not.
    pub fn wake_for_news(&mut self, nodes: &[Node]) {
        let changes = nodes[self.node].witness.changes;
        self.is_waiting &= std::mem::replace(&mut self.changes_seen, changes) == changes;
    }

    pub fn take(&mut self, len: usize) -> Vec<u8> {
        self.is_waiting = false;
        let bytes: Vec<u8> = self.arriving.drain(..len).collect();
        self.heard.extend(bytes.iter().take(RECORDED_BYTES - self.heard.len()));
        bytes
    }
}
