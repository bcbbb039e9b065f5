//! One end of a link: a session, and how its node stood when it began.

use std::collections::VecDeque;
use std::rc::Rc;

use meetsync::device::Worker;
use meetsync::fact::Key;
use meetsync::meeting::wire::{Channel, Offer};
use meetsync::{Report, Session, Side};
use meetsync_testkit::Model;
use meetsync_testkit::link::channel;

use super::traffic::Traffic;
use crate::checks::{Checked, Contact, Item, WorkBudget};
use crate::node::Node;

const RECORDED_BYTES: usize = 4096;

pub struct End {
    pub node: usize,
    pub side: Side,
    pub session: Option<Session>,
    /// It checks and commits for the session, whenever the link lets it.
    pub worker: Option<Rc<Worker>>,
    /// Where that may have declined facts. The session takes back agreements there only in its next call.
    pub declined_by_worker: Vec<Vec<Key>>,
    pub report: Report,
    /// Its store could not be read when it began, so it only listens for revocations.
    pub is_listening: bool,
    pub arriving: VecDeque<u8>,
    /// The first bytes that arrived.
    pub heard: Vec<u8>,
    /// It had nothing to send, and nothing has arrived since. An app would not ask it again.
    pub is_waiting: bool,
    /// Its node has been fit to be a witness, and not by this meeting. Else the peer would hear only its own echo.
    pub was_witness: bool,
    pub was_confirmed_here: bool,
    /// Its disk has been short of room in one of its calls.
    pub was_short_of_room: bool,
    /// What its node's observer knows of this meeting.
    pub contact: Option<Rc<Contact>>,
    /// The pieces of a long message that it is sending, and what its node knew before the first.
    pub pieces: Option<(Vec<u8>, Rc<Model>)>,
    /// The facts and questions that have been sent to it.
    pub traffic: Traffic,
    pub budget: WorkBudget,
    /// How often it has sent messages, its announcement aside.
    pub flights: usize,
    /// What it must know once it has received so many bytes.
    pub late_news: VecDeque<(u64, Item)>,
    pub at_start: Start,
    changes_seen: u64,
    seed: [u8; 32],
}

pub struct Start {
    pub model: Rc<Model>,
    pub fault_count: Option<u64>,
    pub is_confirmed: bool,
    pub losses: u64,
    pub calls: u64,
    pub late: usize,
    pub may_not_vouch: bool,
    /// The admins and devices whose revocations it has declined.
    pub declined: Vec<Key>,
    starts: u64,
}

impl End {
    pub fn open(nodes: &mut [Node], index: usize, side: Side) -> Checked<Option<Self>> {
        let node = &mut nodes[index];
        let faults_before = node.fault_count();
        let Some(Ok(session)) = node.call(|device| device.meet(side))? else { return Ok(None) };
        let (observer, is_listening) = (&node.observer, session.report().fault.is_some());
        Ok(Some(Self {
            node: index,
            side,
            is_listening,
            session: Some(session),
            worker: None,
            declined_by_worker: Vec::new(),
            report: Report::default(),
            arriving: VecDeque::new(),
            heard: Vec::new(),
            is_waiting: false,
            was_witness: false,
            was_confirmed_here: false,
            was_short_of_room: false,
            contact: None,
            pieces: None,
            traffic: Traffic::default(),
            budget: WorkBudget::default(),
            flights: 0,
            late_news: VecDeque::new(),
            at_start: Start {
                model: observer.model.clone(),
                // The reads that made it listen may have been the last of an outage.
                fault_count: if is_listening { faults_before } else { node.fault_count() },
                is_confirmed: observer.is_confirmed(),
                losses: observer.losses,
                calls: observer.calls,
                late: observer.late.len(),
                may_not_vouch: observer.may_not_vouch(),
                declined: observer
                    .surely_declined()
                    .into_iter()
                    .filter(|key| observer.model.is_trusted_peer(*key))
                    .collect(),
                starts: node.starts,
            },
            changes_seen: observer.changes,
            seed: node.entropy.last(),
        }))
    }

    /// A channel with the same secrets as this end's, which can therefore read and write in its place.
    pub fn twin_channel(&self, nodes: &[Node]) -> Channel {
        let node = &nodes[self.node];
        let features = if self.is_listening { Offer::UNREADABLE } else { Offer::default().features };
        channel(&node.member, node.link_seed, self.side, self.seed)
            .offering(Offer { features, ..Offer::default() })
    }

    pub fn drop_if_down(&mut self, nodes: &[Node]) {
        let node = &nodes[self.node];
        if node.device.is_none() || node.starts != self.at_start.starts {
            (self.worker, self.session) = (None, None);
        }
    }

    /// An app may also ask for bytes when the store has changed, but it need not.
    pub fn wake_for_news(&mut self, nodes: &[Node]) {
        let changes = nodes[self.node].observer.changes;
        self.is_waiting &= std::mem::replace(&mut self.changes_seen, changes) == changes;
    }

    pub fn take(&mut self, len: usize) -> Vec<u8> {
        self.is_waiting = false;
        let bytes: Vec<u8> = self.arriving.drain(..len).collect();
        self.budget.bytes_received += len as u64;
        // A leader that has hung up hears nothing more.
        if self.session.as_ref().is_none_or(Session::is_over) {
            self.late_news.clear();
        }
        while let Some((_, item)) = self.late_news.pop_front_if(|(due, _)| *due <= self.budget.bytes_received)
        {
            self.contact.iter().for_each(|contact| contact.late_news.borrow_mut().push(item.clone()));
        }
        self.heard.extend(bytes.iter().take(RECORDED_BYTES - self.heard.len()));
        bytes
    }
}
