//! Playing back to a device what it was once sent, by someone who has no key at all.

use meetsync::fact::{Fact, Key};
use meetsync::{Outcome, Side};

use crate::checks::{Checked, ensure};
use crate::node::Node;

/// An announcement has room for five revocations.
const MOST_ANNOUNCED: usize = 5;

#[derive(Clone)]
pub struct Recording {
    pub node: usize,
    pub side: Side,
    pub bytes: Vec<u8>,
    /// The keys whose revocations its announcement carries, which a full or failing disk may decline.
    pub announced: Vec<Key>,
}

impl Recording {
    pub fn play(&self, nodes: &mut [Node]) -> Checked {
        let node = &mut nodes[self.node];
        node.event("replayed meeting", "");
        node.offer(self.announced.iter().copied());
        node.observer.offered = node.revocations_of(&self.announced);
        if node.fault_count().is_none() {
            node.may_keep_revocations(&self.announced);
        }
        let was_unreadable = node.observer.is_unreadable;
        let played = node.call(|device| {
            let mut session = device.meet(self.side).ok()?;
            let mut was_admitted = false;
            for piece in self.bytes.chunks(100) {
                while session.transmit().is_some() {}
                session.receive(piece);
                was_admitted |= session.is_admitted();
            }
            Some((was_admitted, session.finish()))
        })?;
        if let Some((was_admitted, report)) = played.flatten() {
            // A meeting first tries again what waits in the write-ahead log.
            let has_waited = |fact: &&Fact| {
                fact.revoked_key().is_some_and(|key| node.observer.may_be_in_wal.contains(&key))
            };
            // What it took while it could not be read shows only now.
            let arrived = if was_unreadable { &[] } else { &node.arrived[..] };
            let heard = &Vec::from_iter(arrived.iter().filter(|fact| !has_waited(fact)).cloned());
            let is_fooled = was_admitted
                || report.peer.is_some()
                || matches!(report.outcome, Outcome::Complete | Outcome::Partial);
            // An announcement is read before anyone can tell that it is old, and its revocations are as good as any.
            let was_announced =
                |fact: &Fact| fact.revoked_key().is_some_and(|key| self.announced.contains(&key));
            let is_harmless = heard.len() <= MOST_ANNOUNCED
                && heard.iter().all(was_announced)
                && arrived.iter().all(|fact| fact.as_revocation().is_some());
            ensure!(Admission, !is_fooled && is_harmless, "{} met a recording: {report:?}", node.name());
            node.blame(node.observer.check_taken(heard, None, |_| false, |_| false))?;
        }
        Ok(())
    }
}
