//! A meeting between two nodes, over a link that delivers in pieces, stalls and is cut.

mod end;
pub mod liar;
mod promises;
pub mod replay;
pub mod wire;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use meetsync::fact::Key;
use meetsync::meeting::{Outcome, Side};

use crate::checks::{Checked, demand};
use crate::machine::up_to_bits;
use crate::node::{Node, Stage};
use end::End;
use liar::Liar;

/// How much a link buffers before the sender must wait.
const BUFFER_BYTES: usize = 32 << 10;

/// What is in store for a meeting.
#[derive(Default)]
pub struct Fate {
    pub cut_after_bytes: Option<usize>,
    /// After this many bytes, nothing arrives for this long.
    pub stall: Option<(usize, Duration)>,
    /// A byte a second.
    pub dribbles: bool,
    /// The keys, roots apart, that have large backlogs below them. Only their lanes can be taken for floods.
    pub busy_keys: Rc<BTreeSet<Key>>,
}

pub struct Link {
    /// The dialer's, then the listener's.
    ends: [End; 2],
    /// With the index of its end.
    liar: Option<(usize, Liar)>,
    fate: Fate,
    carried: usize,
    silent_until: Duration,
    began: Duration,
    slept: Duration,
    /// How much of the fleet's time in slow reads has been seen.
    stalled: Duration,
    /// Nothing has happened to the link that would excuse a meeting that does not finish.
    is_calm: bool,
    stage: Stage,
    dice: Rng,
}

impl Link {
    /// `None` unless both nodes are up and willing.
    pub fn open(
        nodes: &mut [Node],
        pair: [usize; 2],
        fate: Fate,
        stage: &Stage,
        dice: Rng,
    ) -> Checked<Option<Self>> {
        let Some(dialer) = End::open(nodes, pair[0], Side::Dialer)? else { return Ok(None) };
        let Some(listener) = End::open(nodes, pair[1], Side::Listener)? else { return Ok(None) };
        nodes[pair[0]].event("meeting", &format!("dials {}", nodes[pair[1]].name()));
        Ok(Some(Self {
            ends: [dialer, listener],
            liar: None,
            is_calm: true,
            fate,
            carried: 0,
            silent_until: Duration::ZERO,
            began: stage.time.now(),
            slept: Duration::ZERO,
            stalled: stage.time.stalled(),
            stage: stage.clone(),
            dice,
        }))
    }

    /// Lets a liar rewrite all that one end says.
    pub fn corrupt(&mut self, nodes: &[Node], end: usize, lie: liar::Lie, material: Vec<Vec<u8>>) {
        nodes[self.ends[end].node].event(lie.name(), "");
        let [own, victim] = [end, 1 - end].map(|end| self.ends[end].twin_channel(nodes));
        let liar = Liar::new(lie, own, victim, material, self.stage.record.clone(), self.dice.fork());
        self.liar = Some((end, liar));
    }

    pub fn is_open(&self) -> bool {
        self.ends.iter().any(|end| end.session.is_some())
    }

    pub fn outcomes(&self) -> [Outcome; 2] {
        self.ends.each_ref().map(|end| end.report.outcome)
    }

    /// Each end's node, and the first bytes that were sent to it.
    pub fn recordings(&self) -> [replay::Recording; 2] {
        self.ends.each_ref().map(|end| replay::Recording {
            node: end.node,
            side: end.side,
            bytes: end.heard.clone(),
        })
    }

    /// Lets each end send and receive once, and says whether anything happened.
    pub fn step(&mut self, nodes: &mut [Node]) -> Checked<bool> {
        let first = self.dice.usize(..2);
        let mut moved = false;
        for end in [first, 1 - first] {
            self.ends[end].drop_if_down(nodes);
            if self.dice.bool() {
                self.ends[end].wake_for_news(nodes);
            }
            moved |= self.send(nodes, end)? | self.deliver(nodes, end)? | self.hang_up_if_done(nodes, end)?;
        }
        self.sleep_through_slow_reads();
        let (age, limit) = (self.stage.time.now() - self.began, self.time_limit(nodes));
        demand!(Bounded, !self.is_open() || age <= limit, "a meeting is still open after {age:?}");
        if !self.is_open() {
            self.check_ending(nodes)?;
        }
        Ok(moved)
    }

    fn send(&mut self, nodes: &mut [Node], end: usize) -> Checked<bool> {
        let mut sent = false;
        while self.ends[1 - end].arriving.len() < BUFFER_BYTES && !self.is_cut() {
            let honest = match self.ends[end].is_waiting {
                true => None,
                false => self.drive(nodes, end, |session| session.as_mut()?.transmit())?.flatten(),
            };
            self.ends[end].is_waiting = honest.is_none();
            let now = self.stage.time.now();
            let bytes = match &mut self.liar {
                Some((liar_end, liar)) if *liar_end == end => liar.speak(honest, now),
                Some((_, liar)) => honest.inspect(|bytes| liar.hear(bytes)),
                None => honest,
            };
            let Some(bytes) = bytes else { break };
            self.stage.record.bytes(&bytes);
            self.ends[1 - end].arriving.extend(bytes);
            self.ends[end].last_sent = now;
            sent = true;
        }
        Ok(sent)
    }

    fn deliver(&mut self, nodes: &mut [Node], end: usize) -> Checked<bool> {
        let now = self.stage.time.now();
        if let Some((_, silence)) = self.fate.stall.take_if(|(after, _)| self.carried >= *after) {
            self.stage.record.event("link stalled", format_args!("{silence:?}"));
            (self.silent_until, self.is_calm) = (now + silence, false);
        }
        let mut len = if self.dice.bool() { usize::MAX } else { up_to_bits(&mut self.dice, 13) };
        len = len.min(self.fate.cut_after_bytes.map_or(len, |after| after - self.carried));
        len = len.min(self.ends[end].arriving.len());
        if len == 0 || now < self.silent_until {
            return Ok(false);
        }
        if self.fate.dribbles && self.carried > self.dice.usize(..4000) {
            (len, self.silent_until, self.is_calm) = (1, now + Duration::from_secs(1), false);
        }
        self.carried += len;
        let bytes = self.ends[end].take(len);
        self.drive(nodes, end, |session| session.as_mut().map(|session| session.receive(&bytes)))?;
        Ok(true)
    }

    fn hang_up_if_done(&mut self, nodes: &mut [Node], end: usize) -> Checked<bool> {
        let Some(session) = &self.ends[end].session else { return Ok(false) };
        let is_peer_there = self.ends[1 - end].session.is_some()
            || !self.ends[end].arriving.is_empty()
            || self.liar.as_ref().is_some_and(|(liar_end, liar)| *liar_end != end && liar.stays_on());
        if !session.is_over() && is_peer_there && !self.is_cut() {
            return Ok(false);
        }
        self.is_calm &= !self.is_cut();
        self.finish(nodes, end)?;
        Ok(true)
    }

    fn is_cut(&self) -> bool {
        self.fate.cut_after_bytes == Some(self.carried)
    }

    /// A meeting has its patience, and earns time only by moving facts, at no less than a slow radio's rate.
    fn time_limit(&self, nodes: &[Node]) -> Duration {
        const SLOWEST_BYTES_PER_SECOND: u64 = 200;
        const LARGEST_GROUP_BYTES: u64 = 4000;
        let facts: u64 = self.ends.iter().map(|end| end.report.facts_sent + end.report.facts_received).sum();
        let earned = Duration::from_secs(facts * LARGEST_GROUP_BYTES / SLOWEST_BYTES_PER_SECOND);
        nodes[self.ends[0].node].settings.meeting_patience + earned + Duration::from_secs(5) + self.slept
    }

    /// No meeting runs while any device waits for its disk.
    fn sleep_through_slow_reads(&mut self) {
        let before = std::mem::replace(&mut self.stalled, self.stage.time.stalled());
        if self.stalled > before {
            self.sleep(self.stalled - before);
        }
    }

    /// Both devices sleep through this much time.
    pub fn sleep(&mut self, time: Duration) {
        self.is_calm = false;
        self.slept += time;
    }
}
