//! Holding a meeting, and watching from outside what each side comes to hold, and when.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use meetsync::store::Position;
use meetsync_cli::Client;
use meetsync_cli::api::Arrivals;

use super::Stage;
use super::call::{Call, dial};
use super::node::{Node, Watch};
use super::outcome::{Observation, Side};
use crate::history::MeetingRecord;
use crate::ledger::FactSet;
use crate::script::Meeting;

/// How long a follower may outlive its meeting.
const LONG_POLL: Duration = Duration::from_secs(1);

enum News {
    Page { side: usize, page: Arrivals, at: Instant },
    LinkDown,
}

impl Stage<'_> {
    pub(super) fn meet(&self, meeting: &Meeting, violations: &mut Vec<String>) -> Result<MeetingRecord> {
        let nodes = meeting.sides.map(|node| &self.nodes[node]);
        let mut watches = nodes.map(Node::watch);
        let mut sides = [0, 1].map(|side| {
            nodes[side].catch_up(&mut watches[side]);
            Side::new(nodes[side].key, &watches[side].disk)
        });

        let (sender, news) = mpsc::channel();
        let is_over = Arc::new(AtomicBool::new(false));
        for side in (0..2).filter(|&side| nodes[side].daemon.is_awake()) {
            follow(
                nodes[side].daemon.client(),
                watches[side].disk.cursor,
                side,
                sender.clone(),
                is_over.clone(),
            );
        }
        let call = thread::scope(|scope| {
            let call = scope.spawn(move || (call(nodes, meeting), sender.send(News::LinkDown)).0);
            while let Ok(News::Page { side, page, at }) = news.recv() {
                let new = nodes[side].absorb(&mut watches[side].disk, &page, at);
                sides[side].not_in_force |= nodes[side].confirm_revocations(&mut watches[side], &new);
                sides[side].arrivals.push((at, new));
            }
            crate::join(call)
        });
        is_over.store(true, Ordering::Relaxed);

        for ((node, watch), side) in nodes.iter().zip(&mut watches).zip(&mut sides) {
            let seen = watch.disk.held.clone();
            side.was_read = node.catch_up(watch);
            let (at, last) = (Instant::now(), &watch.disk.held - seen);
            side.not_in_force |= node.confirm_revocations(watch, &last);
            side.arrivals.push((at, last));
            side.after = watch.disk.held.clone();
        }
        let observation = Observation::new(self.script, sides, call?);
        let record = observation.record(meeting.link);
        violations.extend(observation.broken_promises());
        if !meeting.expect.is_empty()
            && !meeting.expect.iter().any(|&expected| record.outcome.meets(expected))
        {
            violations.push(format!(
                "expected {}, but got {}: {}",
                meeting.expect.iter().format(" or "),
                record.outcome,
                observation.describe_missing()
            ));
        }
        for (side, (node, watch)) in nodes.iter().zip(&mut watches).enumerate() {
            if let Some(testimony) = observation.testimony(side) {
                watch.disk.footing = watch.disk.footing.after(&testimony, node.holder(&watch.disk.held));
                watch.testimonies.push(testimony);
            }
        }
        Ok(record)
    }
}

impl Node<'_> {
    /// The feed says that a revocation is in force. This sees that it is, and that its bytes are the signer's.
    /// Returns those that are not.
    pub fn confirm_revocations(&self, watch: &mut Watch, new: &FactSet) -> FactSet {
        let mut not_in_force = FactSet::new();
        let ledger = &self.script.ledger;
        let scripted = new & &self.script.revoke_events;
        for (fact, key) in scripted.iter().filter_map(|f| Some((f, ledger[f].revoked_key()?))) {
            let (name, id) = (ledger.keys.name(key), ledger.stamp(fact).id);
            let explanation = self.request(watch, |client| client.explain(ledger.keys.public(key), None));
            if explanation
                .is_some_and(|explanation| explanation.standing != meetsync::trust::Standing::Revoked)
            {
                self.blame(format_args!(
                    "holds a revocation of {name}, but does not take that key for revoked"
                ));
                not_in_force.insert(fact);
            }
            let stored = self.request(watch, |client| client.fact(id));
            if stored.is_some_and(|stored| stored.is_none_or(|stored| stored.bytes.id() != id)) {
                self.blame(format_args!("does not give back the revocation of {name} as it was signed"));
            }
        }
        not_in_force
    }
}

/// Follows a feed on a thread that does nothing else, so that each page is stamped the moment it comes.
fn follow(
    mut client: Client,
    mut cursor: Position,
    side: usize,
    news: Sender<News>,
    is_over: Arc<AtomicBool>,
) {
    thread::spawn(move || {
        while !is_over.load(Ordering::Relaxed)
            && let Ok(page) = client.arrivals(cursor, LONG_POLL)
        {
            cursor = page.next;
            news.send(News::Page { side, page, at: Instant::now() }).ok();
        }
    });
}

/// Has the first node dial the second over a new link, and returns when both are done with it.
fn call([dialer, peer]: [&Node; 2], meeting: &Meeting) -> Result<Call> {
    let Some(peer_address) = peer.daemon.address().filter(|_| dialer.daemon.is_awake()) else {
        return Ok(Call::default());
    };
    dial(dialer, peer_address, meeting, || peer.daemon.is_awake())
}
