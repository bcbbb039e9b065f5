//! Holding a meeting, and watching from outside what each side comes to hold, and when.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use itertools::Itertools;
use meetsync::store::Position;
use meetsync_cli::Client;
use meetsync_cli::api::Arrivals;

use super::machine::Machine;
use super::node::Node;
use super::remote::RemoteLab;
use crate::catalog::{FactSet, KeyRef, Standing};
use crate::history::MeetingRecord;
use crate::judge::{CatchUp, Observation, Side, SideTiming, WitnessMeeting};
use crate::link::{Call, dial};
use crate::script::Meeting;

/// How long a follower may outlive its meeting.
const LONG_POLL: Duration = Duration::from_secs(1);
/// After a meeting of this length with a witness, a node ought to answer about its own team.
const ENOUGH_TO_ANSWER: Duration = Duration::from_secs(3);

enum News {
    Page(Arrivals, Instant),
    LinkDown,
}

impl Machine<'_> {
    /// The dialer is on this machine. If its peer is not, `remote` leads there, unless that cannot be reached.
    pub fn meet(
        &self,
        meeting: &Meeting,
        mut remote: Option<RemoteLab>,
        violations: &mut Vec<String>,
    ) -> Result<MeetingRecord> {
        let (dialer, peer) = (&self.nodes[&meeting.sides[0]], self.nodes.get(&meeting.sides[1]));
        let call = |address: Option<SocketAddr>| match address.filter(|_| dialer.daemon.is_awake()) {
            Some(address) => dial(dialer.daemon.client(), address, meeting.link, meeting.limit, || {
                peer.is_none_or(|peer| peer.daemon.is_awake())
            }),
            None => Ok(Call::default()),
        };
        let witness = self.script.nodes[meeting.sides[1]];
        let (ours, theirs, call) = if let Some(peer) = peer {
            let (ours, (theirs, call)) = dialer
                .watch_meeting(witness, || peer.watch_meeting(dialer.key, || call(peer.daemon.address())));
            (ours, Some(theirs), call)
        } else {
            let (ours, call) =
                dialer.watch_meeting(witness, || call(remote.as_mut().and_then(RemoteLab::begin)));
            let has_met = call.as_ref().is_ok_and(|call| call.link.is_some());
            (ours, remote.as_mut().filter(|_| has_met).and_then(RemoteLab::end), call)
        };
        let call = call?;
        let Some(theirs) = theirs else {
            // Nobody saw the other side, so the two may have agreed on anything.
            self.end_meeting(
                dialer,
                meeting,
                call.link.map(|_| WitnessMeeting::new(witness, FactSet::new())),
            );
            return Ok(MeetingRecord::lost(self.script, meeting));
        };

        let up_ms = call.link.as_ref().map(|&(up, _)| self.ms_at(up));
        let observation = Observation::new(self.script, [ours, theirs], call);
        let record = MeetingRecord { up_ms, ..observation.record(meeting) };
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
        if let Some(peer) = peer {
            self.end_meeting(peer, meeting, observation.witnessed(1));
        } else if let Some(remote) = remote {
            remote.conclude(observation.witnessed(1));
        }
        self.end_meeting(dialer, meeting, observation.witnessed(0));
        Ok(record)
    }

    /// Follows each [`Node::watch_meeting`], with what the node may have agreed on if its peer was a witness.
    pub fn end_meeting(&self, node: &Node, meeting: &Meeting, witnessed: Option<WitnessMeeting>) {
        let mut state = node.state();
        let peer = self.script.nodes[meeting.sides[usize::from(meeting.sides[0] == node.number)]];
        let place = state.open_meetings.iter().position(|&open| open == peer);
        state.open_meetings.swap_remove(place.expect("the meeting was watched"));
        if let Some(met) = witnessed {
            state.disk.catch_up = state.disk.catch_up.after(&met, node.view(&state.disk.held));
            let was_refused =
                self.script.verdicts(&state.disk.held).standing(met.witness) != Standing::Trusted;
            let can_vouch =
                self.script.team_of(node.key).is_none_or(|team| self.script.keeps_team(met.witness, team))
                    && state.disk.catch_up != CatchUp::New { is_briefed: false };
            node.glance.lock().has_met |= meeting.limit >= ENOUGH_TO_ANSWER && !was_refused && can_vouch;
            state.witnessed.push(met);
        }
        node.note_joining(&state);
        let unasked = (&self.script.named_facts & &state.disk.held) - &state.probed;
        drop(state);
        if self.is_by_clock {
            node.probe(&unasked);
        }
    }
}

impl Node<'_> {
    /// Follows the node's feed for as long as `meet` takes. It may be in other meetings meanwhile.
    pub fn watch_meeting<T>(&self, peer: KeyRef, meet: impl FnOnce() -> T) -> (Side, T) {
        self.ask_about_visitor(peer);
        let mut state = self.state();
        self.read_feed(&mut state);
        state.open_meetings.push(peer);
        self.note_joining(&state);
        state.deliveries += 1;
        let alone_at = (state.open_meetings.len() == 1).then_some(state.deliveries);
        let (disk, cursor) = (&state.disk, state.disk.cursor);
        let mut side = Side::new(self.key, disk.catch_up, disk.held.clone(), disk.owed.clone());
        let began = SystemTime::now();
        drop(state);

        let ((sender, news), is_over) = (mpsc::channel(), Arc::new(AtomicBool::new(false)));
        if self.daemon.is_awake() {
            follow(self.daemon.client(), cursor, sender.clone(), is_over.clone());
        }
        let result = thread::scope(|scope| {
            let side = &mut side;
            scope.spawn(move || {
                while let Ok(News::Page(page, at)) = news.recv() {
                    side.gain(at, self.take_page(&mut self.state(), &page, at));
                }
            });
            let _link_down = LinkDown(sender);
            meet()
        });
        is_over.store(true, Ordering::Relaxed);

        let mut state = self.state();
        side.was_read = self.read_feed(&mut state);
        side.gain(Instant::now(), state.disk.held.clone());
        side.not_in_force = state.disk.not_in_force.clone();
        side.was_alone = alone_at == Some(state.deliveries);
        drop(state);
        side.timing = self.daemon.timing_since(began).map(|timing| SideTiming { began, timing });
        (side, result)
    }
}

/// Tells of the end of a meeting when it is dropped, so that a panic leaves no thread waiting.
struct LinkDown(Sender<News>);

impl Drop for LinkDown {
    fn drop(&mut self) {
        self.0.send(News::LinkDown).ok();
    }
}

/// Follows a feed on a thread that does nothing else, so that each page is stamped the moment it comes.
fn follow(mut client: Client, mut cursor: Position, news: Sender<News>, is_over: Arc<AtomicBool>) {
    thread::spawn(move || {
        while !is_over.load(Ordering::Relaxed)
            && let Ok(page) = client.arrivals(cursor, LONG_POLL)
        {
            cursor = page.next;
            news.send(News::Page(page, Instant::now())).ok();
        }
    });
}
