//! A transport like the daemon's, and the peers that it reaches. It asks the schedule for a task only after telling it
//! something, or when the wait that it was given is over.

use super::super::*;
use super::story::{Conduct, NEWS_BYTES, News, OPENING_BYTES, Path, Story};
use crate::meeting::Fault;

pub const TICK: Duration = Duration::from_millis(250);
pub const CONNECT_TIME: Duration = Duration::from_secs(10);
const ANNOUNCEMENT_LIFE: Duration = Duration::from_secs(120);

/// What could be seen of a try on the link.
#[derive(Debug, Default)]
pub struct Call {
    pub peer: usize,
    pub began: Duration,
    /// It carries the news from before then.
    pub connected: Option<Duration>,
    pub admitted: Option<Duration>,
    pub news_crossed: Option<Duration>,
    pub ended: Option<Duration>,
    pub was_hung_up: bool,
    pub report: Report,
    is_waiting: bool,
    drops_after: Option<u64>,
    byte_limit: Option<u64>,
}

struct World<'a> {
    story: &'a Story,
    schedule: Schedule,
    clock: Arc<TestClock>,
    held: Holdings,
    wakes_at: Duration,
    /// In the order of their beginnings.
    open: Vec<Call>,
    past: Vec<Call>,
    peers: Vec<PeerState>,
}

struct PeerState {
    backlog_bytes: u64,
    drops_left: u32,
    news_held: usize,
}

pub fn play(story: &Story) -> Vec<Call> {
    let clock = Arc::new(TestClock::default());
    let peers = story.peers.iter().map(|peer| PeerState {
        backlog_bytes: peer.backlog_bytes,
        drops_left: 0,
        news_held: 0,
    });
    let mut world = World {
        story,
        schedule: new_schedule(story, &clock, 0, &holdings(0, &[])),
        clock,
        held: holdings(0, &[]),
        wakes_at: Duration::ZERO,
        open: Vec::new(),
        past: Vec::new(),
        peers: peers.collect(),
    };
    while world.clock.uptime() < story.end {
        let now = world.clock.uptime();
        world.move_calls(now);
        world.follow_story(now);
        world.follow_schedule(now);
        world.clock.pass(TICK);
    }
    world.past.into_iter().chain(world.open).collect()
}

fn address(peer: usize) -> String {
    format!("{peer:03}")
}

fn new_schedule(story: &Story, clock: &Arc<TestClock>, spent_bytes: u64, held: &Holdings) -> Schedule {
    let mut schedule =
        Schedule::new(OWN_KEY, story.meet_every, story.longest_wait, clock.clone(), [story.seed as u8; 32]);
    let on = |path| story.peers.iter().positions(move |peer| peer.path == path).map(address);
    schedule
        .set_metered(on(Path::Metered), Meter::new(story.metered_bytes_per_day, spent_bytes, clock.uptime()));
    on(Path::Listed).chain(on(Path::Metered)).for_each(|address| schedule.listed(address));
    schedule.update(held.clone());
    schedule
}

impl World<'_> {
    fn tell(&mut self) -> &mut Schedule {
        self.wakes_at = Duration::ZERO;
        &mut self.schedule
    }

    fn grow(&mut self) {
        self.held.end += 1;
        let held = self.held.clone();
        self.tell().update(held);
    }

    fn follow_story(&mut self, now: Duration) {
        let story = self.story;
        if story.restart == Some(now) {
            let spent_bytes =
                (story.metered_bytes_per_day / 4).saturating_sub(self.schedule.metered_bytes_left().unwrap());
            *self.tell() = new_schedule(story, &self.clock, spent_bytes, &self.held);
            self.past.extend(self.open.drain(..).map(|call| Call { ended: Some(now), ..call }));
        }
        if now.as_millis().is_multiple_of(2000) {
            self.hear_peers(now);
            if self.open.iter().any(|call| call.report.facts_sent > 1) {
                self.grow();
            }
        }
        let Some((_, news)) = story.news.iter().find(|(at, _)| *at == now) else { return };
        let below_root = |key| [KEY, key].into_iter().collect();
        match news {
            News::Revocation => {
                self.held.marks.count += 1;
                self.held.recently_revoked = vec![below_root(Key([100 + self.held.marks.count as u8; 32]))];
            }
            News::SignedHere => self.held.decisions.membership = Some((self.held.end, below_root(OWN_KEY))),
            News::Relayed => self.held.decisions.membership = Some((self.held.end, below_root(Key([2; 32])))),
        }
        self.grow();
        for (peer, state) in story.peers.iter().zip(&mut self.peers) {
            // Drops for one piece of news are not added to those for the last.
            if let Conduct::Flaky { drops, .. } = peer.conduct
                && story.news[state.news_held].0 == now
            {
                state.drops_left = drops;
            }
        }
    }

    fn hear_peers(&mut self, now: Duration) {
        let has_just = |at: Duration| (at..at + 2 * SECOND).contains(&now);
        for (number, peer) in self.story.peers.iter().enumerate() {
            let is_meeting = |call: &Call| call.peer == number && call.admitted.is_some();
            match (peer.path, peer.conduct) {
                (Path::Heard, _) => _ = self.tell().heard(&address(number), None),
                (Path::Found, Conduct::LeavesAt(at)) if has_just(at + ANNOUNCEMENT_LIFE) => {
                    self.tell().lost(&address(number))
                }
                (_, Conduct::LeavesAt(at)) if at <= now => {}
                (Path::Found, _) if has_just(peer.arrives) || self.story.restart.is_some_and(has_just) => {
                    self.tell().found(address(number), address(number));
                }
                (Path::Found, Conduct::Honest)
                    if self.story.has_forger && self.open.iter().any(is_meeting) =>
                {
                    self.tell().found(address(number), "forged".into());
                    self.tell().lost("forged");
                    self.tell().found(address(number), address(number));
                }
                _ => {}
            }
        }
    }

    fn follow_schedule(&mut self, now: Duration) {
        while self.wakes_at <= now {
            match self.schedule.next_task() {
                Next::Dial { address, .. } => {
                    let (peer, byte_limit) = (address.parse().unwrap(), self.schedule.byte_limit(&address));
                    assert!(self.open.iter().all(|call| call.peer != peer), "it dials a peer twice at once");
                    self.open.push(Call { peer, began: now, byte_limit, ..Call::default() });
                }
                Next::HangUp { address: at } => {
                    self.open.iter_mut().find(|call| address(call.peer) == at).unwrap().was_hung_up = true;
                }
                Next::Advertise { .. } | Next::SaveMeter { .. } => {}
                Next::Wait { time } => {
                    assert_ne!(time, Some(Duration::ZERO), "it spins");
                    self.wakes_at = time.map_or(Duration::MAX, |time| now.saturating_add(time));
                }
            }
        }
    }

    fn move_calls(&mut self, now: Duration) {
        self.connect(now);
        for mut call in std::mem::take(&mut self.open) {
            let is_over = match call.connected {
                Some(connected) => self.carry(&mut call, connected, now),
                None => !call.is_waiting && now >= call.began + CONNECT_TIME,
            };
            if is_over {
                self.tell().ended(&address(call.peer), call.connected.map(|_| &call.report));
                self.past.push(Call { ended: Some(now), ..call });
            } else {
                self.open.push(call);
            }
        }
    }

    /// Gives out the turns, of which found peers may hold three quarters.
    fn connect(&mut self, now: Duration) {
        let Story { peers, max_meetings, .. } = self.story;
        let meeting =
            self.open.iter().filter(|call| call.connected.is_some()).map(|call| peers[call.peer].path);
        let mut found = meeting.clone().filter(|path| *path == Path::Found).count();
        let mut all = meeting.filter(|path| *path != Path::Heard).count();
        for call in self.open.iter_mut().filter(|call| call.connected.is_none()) {
            let (peer, state) = (&peers[call.peer], &mut self.peers[call.peer]);
            let is_there = !matches!(peer.conduct, Conduct::LeavesAt(at) if at <= now);
            let has_turn = match peer.path {
                Path::Heard => true,
                Path::Found => all < *max_meetings && found < max_meetings * 3 / 4,
                Path::Listed | Path::Metered => all < *max_meetings,
            };
            if std::mem::replace(&mut call.is_waiting, is_there && !has_turn) != call.is_waiting {
                self.schedule.set_awaiting_turn(&address(call.peer), call.is_waiting);
                self.wakes_at = Duration::ZERO;
            }
            if is_there && has_turn {
                all += usize::from(peer.path != Path::Heard);
                found += usize::from(peer.path == Path::Found);
                call.connected = Some(now);
                call.drops_after = match peer.conduct {
                    Conduct::Flaky { after, .. } if state.drops_left > 0 => Some(after),
                    Conduct::CutsAfter(bytes) => Some(bytes),
                    _ => None,
                };
                state.drops_left = state.drops_left.saturating_sub(1);
            }
        }
    }

    /// Moves a tick's bytes, and returns whether the meeting is over. Facts only go to the peer.
    fn carry(&mut self, call: &mut Call, connected: Duration, now: Duration) -> bool {
        let (peer, state, report) =
            (&self.story.peers[call.peer], &mut self.peers[call.peer], &mut call.report);
        let limit = call.drops_after.into_iter().chain(call.byte_limit).min().unwrap_or(u64::MAX);
        let facts_in = |bytes: u64| bytes.saturating_sub(NEWS_BYTES) / peer.fact_bytes;
        let facts_before = facts_in(report.bytes_sent);
        let needed = NEWS_BYTES + facts_before * peer.fact_bytes + state.backlog_bytes;
        report.bytes_sent = (report.bytes_sent + peer.bytes_per_second / 4).min(limit).min(needed);
        let facts = facts_in(report.bytes_sent) - facts_before;
        state.backlog_bytes -= facts * peer.fact_bytes;
        report.facts_sent += facts;
        if report.bytes_sent >= NEWS_BYTES && call.news_crossed.is_none() {
            let carried = self.story.news.partition_point(|(at, _)| *at < connected);
            report.facts_sent += u64::from(std::mem::replace(&mut state.news_held, carried) < carried);
            call.news_crossed = Some(now);
        }
        if report.bytes_sent >= OPENING_BYTES && call.admitted.is_none() {
            (call.admitted, report.peer) = (Some(now), Some(Key(FactId::of(&call.peer.to_le_bytes()).0)));
            self.tell().admitted(&address(call.peer));
        }
        (report.outcome, report.fault) = match report.bytes_sent == needed {
            true if peer.conduct == Conduct::FullDisk => (Outcome::Cut, Some(Fault::Disk)),
            true => (Outcome::Complete, None),
            // A flood lies in one subtree, and an honest backlog everywhere.
            false if call.news_crossed.is_some() && call.peer.is_multiple_of(2) => {
                (Outcome::Partial, Some(Fault::Link))
            }
            false => (Outcome::Cut, Some(Fault::Link)),
        };
        call.was_hung_up || report.bytes_sent == needed.min(limit)
    }
}
