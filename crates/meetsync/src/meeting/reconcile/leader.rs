//! The listener's part: it keeps the queue of spans, and decides what is asked about when.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::open::{End, Open, State};
use super::own_teams::OwnTeams;
use super::task::{Size, Task};
use crate::meeting::codec::{Bound, WireSpan};
use crate::meeting::estimator::Estimator;
use crate::meeting::exchange::Shared;
use crate::meeting::limits::{
    BYTES_PER_ITEM, DIVIDED_ALONE_AHEAD, MAX_DISTURBED_SWEEPS, MAX_OPEN_SPANS, MAX_PARTS, MAX_QUEUED_SPANS,
    MIN_LOOKAHEAD_BYTES, NEGLIGIBLE_DIFFERENCE, OWN_TEAMS_FIRST_FROM, SLICE_DIFFERENCE, URGENT_ASKS,
    WHOLE_TIER_DIFFERENCE, WINDOW_HORIZON,
};
use crate::meeting::message::{Ask, Message, SpanId, Step};
use crate::meeting::schedule::{FairQueue, Work};
use crate::meeting::transfer::Throughput;
use crate::meeting::{Failure, Host, Result, Side};

use crate::store::View;
use crate::store::address::{self, Span, Tier};
use crate::store::sums::{Digest, Tally};

pub struct Leader {
    queue: FairQueue<Task>,
    open: BTreeMap<SpanId, Open>,
    own_teams: OwnTeams,
    /// What the follower answers if it has the same items as this side had to begin with, and their number.
    if_same: ([u8; 16], u64),
    urgent_asks: usize,
    /// What had crossed when `expected_bytes` was last brought up to date.
    bytes_accounted: u64,
    /// In both directions.
    throughput: Throughput,
    divided_alone: usize,
    /// The changes of agreement and the facts moved, when the queue last ran empty.
    swept_at: (u64, u64),
    /// How many facts the store held then.
    held_at_sweep: u64,
    disturbed_sweeps: usize,
    has_finished: bool,
    /// The follower had the same items to begin with, and answers no questions.
    is_same: bool,
}

impl Leader {
    /// Asks about the revoked members, the members, and all the rest.
    pub fn begin(host: &Host, shared: &mut Shared) -> Result<Self> {
        let (view, everything) = (host.view()?, address::everything());
        let digest = view.sum(&everything, &Digest::default())?;
        let [fingerprint, answer] =
            [Side::Listener, Side::Dialer].map(|side| super::fingerprint_of_all(&digest, &shared.salt, side));
        shared.outgoing.push(Message::Everything { fingerprint, vouches: shared.vouches_for(host, &view) });
        let mut leader = Self {
            if_same: (answer, view.sum(&everything, &Tally::default())?.count),
            queue: FairQueue::new(&shared.salt),
            open: BTreeMap::new(),
            own_teams: OwnTeams::default(),
            urgent_asks: 0,
            bytes_accounted: 0,
            throughput: Throughput::default(),
            divided_alone: 0,
            swept_at: (0, 0),
            held_at_sweep: 0,
            disturbed_sweeps: 0,
            has_finished: false,
            is_same: false,
        };
        let rest = Tier::RevokedSubkeys.span().start..Tier::Rest.span().end;
        for span in [Tier::RevokedMembers.span(), Tier::Members.span(), rest] {
            leader.ask(host, shared, Task::new(span, Step::Rest))?;
        }
        Ok(leader)
    }

    pub fn handle(&mut self, host: &Host, shared: &mut Shared, message: Message) -> Result<()> {
        let (id, end) = match message {
            Message::Contents(contents) => {
                let (id, open) = (contents.id, self.asked(contents.id)?);
                if open.task.level == 0 {
                    shared.peer_facts = shared.peer_facts.saturating_add(contents.count);
                }
                (id, open.on_contents(host, shared, contents)?)
            }
            Message::Cells(id, cells) => {
                (id, self.open.get_mut(&id).ok_or(Failure::OUT_OF_TURN)?.on_cells(host, shared, &cells)?)
            }
            Message::Parts { id, cuts, parts, vouches } => {
                return self.on_parts(host, shared, id, &cuts.0, &parts.0, vouches);
            }
            Message::Served(id) => {
                self.open.get_mut(&id).map(Open::on_served);
                return Ok(());
            }
            Message::Everything { fingerprint, vouches } if fingerprint == self.if_same.0 => {
                self.open.clear();
                self.is_same = true;
                shared.peer_facts = self.if_same.1;
                shared.progress.agree(address::everything(), vouches);
                return Ok(());
            }
            Message::Finished if self.has_finished => {
                shared.peer_has_finished = true;
                return Ok(());
            }
            _ => return Err(Failure::OUT_OF_TURN),
        };
        end.map_or(Ok(()), |end| self.close(host, shared, id, end))
    }

    /// Concludes what can be, and starts what there is room for.
    pub fn advance(&mut self, host: &Host, shared: &mut Shared) -> Result<()> {
        self.account(host, shared);
        // Nothing more is asked for from a subtree that has turned out to be full.
        self.open.retain(|_, open| {
            !matches!(open.state, State::Found(..))
                || !shared.progress.outside_full(&open.task.span).is_empty()
        });
        // Between an answer and the next question, the search would seem to be over.
        if self.open.values().any(|open| matches!(open.state, State::Found(..))) {
            self.start_tasks(host, shared)?;
        }
        // Facts that arrive with a revocation are verified with it, and so hold it up.
        let is_searching = self.is_searching_for_revocations() || shared.outbox.is_answering_first_probe();
        // So would a new slice hold up the agreement on a whole tier that is asked about once more, and much rests on that.
        let is_rechecking = self.open.values().any(|open| open.is_unanswered() && open.task.is_tier_again());
        for id in self.open.keys().copied().collect_vec() {
            let ahead = self.bytes_ahead();
            let Some(open) = self.open.get_mut(&id) else { continue };
            if let State::Found(difference, _) = &open.state
                && (!(is_searching || is_rechecking) || difference.len() <= NEGLIGIBLE_DIFFERENCE)
            {
                if open.task.level == 0 && difference.len() as u64 > OWN_TEAMS_FIRST_FROM {
                    self.own_teams.split_from(&open.task.span);
                }
                open.start(id, shared, ahead);
            }
        }
        let view = host.view()?;
        for id in self.open.keys().copied().collect_vec() {
            if let Some(end) =
                self.open.get_mut(&id).map_or(Ok(None), |open| open.conclude(id, &view, shared))?
            {
                self.close(host, shared, id, end)?;
            }
        }
        for span in self.own_teams.new_spans(host, shared)? {
            self.push(Task { level: 1, ..Task::new(span, Step::OwnTeams) });
        }
        self.start_tasks(host, shared)?;
        if self.open.is_empty() && !self.has_finished && !shared.progress.is_complete() {
            if !self.is_same {
                self.sweep(shared, view.len());
            }
            self.start_tasks(host, shared)?;
            if self.open.is_empty() {
                self.has_finished = true;
                shared.outgoing.push(Message::Finished);
            }
        }
        Ok(())
    }

    pub fn room(&self) -> usize {
        self.queue.room() + self.open.values().map(Open::room).sum::<usize>()
    }

    fn asked(&mut self, id: SpanId) -> Result<&mut Open> {
        self.open.get_mut(&id).filter(|open| matches!(open.state, State::Asked)).ok_or(Failure::OUT_OF_TURN)
    }

    fn start_tasks(&mut self, host: &Host, shared: &mut Shared) -> Result<()> {
        while self.open.len() < MAX_OPEN_SPANS.into() {
            let window = self.window(shared);
            // Answers queue on the link like facts, and a revocation's next step would wait behind them.
            let unanswered = self.open.values().filter(|open| open.is_unanswered());
            if unanswered.map(|open| open.task.answer_bytes()).sum::<u64>() >= window {
                break;
            }
            let has_room = self.room_test(shared);
            // Dividing alone takes no airtime, so nothing else would keep a thief's many subtrees from taking the processor.
            let is_free = |task: &Task| {
                task.is_small() && (self.divided_alone < DIVIDED_ALONE_AHEAD || !task.is_divided_alone())
            };
            let may_start = |task: &Task| is_free(task) || has_room(task);
            let Some((flow, task)) = self.queue.pop(may_start) else { break };
            let Some(task) = self.widened_if_cut_off(host, shared, task)? else { continue };
            let pieces = shared.progress.outside_full(&task.span);
            let bytes = if shared.progress.covers(&task.span) {
                0
            } else if pieces != [task.span.clone()] {
                pieces.into_iter().for_each(|span| self.push(Task { span, size: Size::default(), ..task }));
                0
            } else if self.divide_alone(host, shared, &task)? {
                0
            } else if task.size.is_large && !task.is_small() {
                // Its slices will be charged, and are to move before the next span beside it is divided.
                self.queue.defer(&flow, self.slice(shared) * BYTES_PER_ITEM);
                let bytes = task.answer_bytes();
                self.ask(host, shared, task)?;
                bytes
            } else {
                let bytes = task.expected_bytes();
                self.ask(host, shared, task)?;
                bytes
            };
            self.queue.charge(&flow, bytes);
        }
        Ok(())
    }

    /// Whether a task fits in the lookahead. A flood comes in full slices from deep in the tree, and must not keep
    /// other slices from being asked about. So no deeper span counts against a slice.
    fn room_test(&self, shared: &Shared) -> impl Fn(&Task) -> bool + use<> {
        let ahead = self.open.values().map(|open| (open.task.depth(), open.expected_bytes)).collect_vec();
        let (lookahead, slice) = (MIN_LOOKAHEAD_BYTES.max(3 * self.window(shared)), self.slice(shared));
        move |task| {
            let own = if task.size.is_large { usize::MAX } else { task.depth() };
            let bytes: u64 = ahead.iter().filter(|(depth, _)| *depth <= own).map(|(_, bytes)| bytes).sum();
            // A few real revocations must not wait behind a slice of junk ones.
            let weight = if task.is_search_step() { task.size.difference.min(slice) } else { slice };
            2 * bytes * weight < lookahead * slice
        }
    }

    /// What was known of the parts of a subtree no longer holds once it is cut off, and one question settles them
    /// all. `None` if that has been asked already.
    fn widened_if_cut_off(&self, host: &Host, shared: &Shared, task: Task) -> Result<Option<Task>> {
        let Some(span) = cut_off_around(&host.view()?, &task)? else { return Ok(Some(task)) };
        // If it has a full subtree, or its items still count, it would be cut up and each piece widened again.
        let still_counts = host.view()?.sum(&span, &Tally::default())?.count > 0;
        if still_counts || shared.progress.outside_full(&span) != [span.clone()] {
            return Ok(Some(task));
        }
        let is_asked = self.open.values().any(|open| open.task.span == span);
        Ok((!is_asked).then_some(Task { span, size: Size::default(), ..task }))
    }

    fn ask(&mut self, host: &Host, shared: &mut Shared, task: Task) -> Result<()> {
        let view = host.view()?;
        let id = (0..MAX_OPEN_SPANS).find(|id| !self.open.contains_key(id)).expect("the caller saw room");
        let is_first = task.level == 0;
        let is_fine = task.size.difference > 0 || (is_first && task.tier() > Tier::Members);
        let counters = if is_fine { Estimator::FINE } else { 2 * Estimator::ROUGH };
        let most = match (is_first, task.size.is_large) {
            (true, _) if task.tier() > Tier::Members => WHOLE_TIER_DIFFERENCE,
            (true, _) => self.slice(shared),
            (_, true) => self.slice(shared),
            // The estimates of its parts were rough.
            (_, false) => 2 * self.slice(shared),
        };
        shared.outgoing.push(Message::Ask(Ask {
            id,
            span: WireSpan::of(&task.span),
            estimator: Estimator::of(&view.sum(&task.span, &Tally::default())?, counters),
            most: most as u16,
            divide: task.must_divide(),
        }));
        self.urgent_asks += usize::from(task.is_urgent() && task.size.difference > 0);
        self.open.insert(id, Open::new(task));
        Ok(())
    }

    fn on_parts(
        &mut self,
        host: &Host,
        shared: &mut Shared,
        id: SpanId,
        bounds: &[Bound],
        theirs: &[Estimator],
        peer_vouches: bool,
    ) -> Result<()> {
        let mut task = self.asked(id)?.task.clone();
        self.open.remove(&id);
        let mut cuts: Vec<Vec<u8>> = Vec::new();
        for bound in bounds.iter().take(2 * MAX_PARTS) {
            cuts.push(bound.resolve(cuts.last().unwrap_or(&task.span.start))?);
        }
        if theirs.len() != cuts.len() + 1 || cuts.last().is_some_and(|last| *last >= task.span.end) {
            return Err(Failure::Protocol("its parts do not make up the span"));
        }
        if task.level == 0 {
            shared.peer_facts =
                theirs.iter().map(Estimator::count).fold(shared.peer_facts, u64::saturating_add);
        }
        let (view, slice) = (host.view()?, self.slice(shared));
        // The follower lacks that revocation, and the parts would only be widened to this span again, for ever.
        if cut_off_around(&view, &task)?.is_some_and(|span| span == task.span) {
            return Ok(());
        }
        let mut parts = Vec::new();
        for (span, theirs) in super::parts(&task.span, &cuts).into_iter().zip(theirs) {
            let mine = view.sum(&span, &Tally::default())?;
            let difference = theirs.difference(&mine);
            // Where neither side takes any more, there is no use in finding out what differs.
            let around = address::subtree_around(&span);
            if let Some(full) = shared.full.on_both_sides(&around).filter(|_| difference > 0) {
                shared.leave_out_full(full);
            }
            let size =
                Size { mine: mine.count, theirs: theirs.count(), difference, is_large: difference > slice };
            parts.push((span, size));
        }
        // The first estimate may have counted a subtree that has been cut off since.
        let difference = parts.iter().map(|(_, size)| size.difference).fold(0, u64::saturating_add);
        if task.level == 0 && (task.tier() <= Tier::Members || difference > OWN_TEAMS_FIRST_FROM) {
            self.own_teams.split_from(&task.span);
        }
        // The parts' estimates are rough, and must not put the whole span together again.
        // Where the sums have misled, each part that differs stands alone and the others are at least quartered.
        let (is_suspect, half, quarter) = (task.must_divide(), parts.len() / 2, parts.len() / 4);
        let fits = |size: Size, count| match is_suspect {
            true => size.difference == 0 && count <= quarter,
            false => size.difference <= slice && count <= half,
        };
        task.level = task.level.saturating_add(1);
        // Dividing leaves empty stretches around each subtree, and those need no digest.
        let (empty, tasks): (Vec<Task>, _) =
            task.divide(parts, fits).into_iter().partition(|task| task.size.mine + task.size.theirs == 0);
        for task in empty {
            agree(host, shared, task.span, [shared.vouches_for(host, &view), peer_vouches])?;
        }
        self.push_parts(shared, tasks);
        Ok(())
    }

    /// Divides a span of which nearly all lies on this side. The follower could not: it does not know those children.
    fn divide_alone(&mut self, host: &Host, shared: &mut Shared, task: &Task) -> Result<bool> {
        let (theirs, slice) = (task.size.theirs, self.slice(shared));
        if !task.is_divided_alone() {
            return Ok(false);
        }
        self.divided_alone += 1;
        let view = host.view()?;
        let cuts = super::cuts(&view, &task.span)?;
        if cuts.is_empty() {
            // The sums here count items that the index cannot list, so no answer could narrow the span.
            return Ok(true);
        }
        let mut parts = Vec::new();
        for span in super::parts(&task.span, &cuts) {
            let mine = view.sum(&span, &Tally::default())?.count;
            // The follower's items may lie anywhere, so each part is given its proportion of them.
            let difference = mine - mine.min(mine.saturating_mul(theirs) / task.size.mine);
            parts.push((span, Size { mine, theirs, difference, is_large: difference > slice }));
        }
        self.push_parts(shared, task.divide(parts, |size, _| size.difference <= slice));
        Ok(true)
    }

    fn push_parts(&mut self, shared: &mut Shared, tasks: Vec<Task>) {
        // Several slices of marks under one sponsor: those that matter may be in any of them. A backlog has that
        // many of subkeys in every region, so there it takes one key's own.
        let has_marks =
            |task: &Task| task.is_urgent() || (task.tier().holds_marks() && address::is_own(&task.span));
        let heavy = tasks.iter().filter(|task| has_marks(task) && (task.size.is_large || !task.is_small()));
        let crowded = heavy.map(|task| address::subtree_around(&task.span)).duplicates().collect_vec();
        for sponsor in &crowded {
            if !sponsor.is_empty() && shared.probes.start(sponsor) {
                shared.outgoing.push(Message::Crowded(sponsor.clone()));
            }
        }
        for mut task in tasks {
            task.is_probed |=
                address::is_own(&task.span) && crowded.contains(&address::subtree_around(&task.span));
            self.push(task);
        }
    }

    fn push(&mut self, task: Task) {
        self.queue.push(task.step, &address::subtree_around(&task.span), task);
        if self.queue.len() > MAX_QUEUED_SPANS {
            self.queue.evict();
        }
    }

    fn close(&mut self, host: &Host, shared: &mut Shared, id: SpanId, end: End) -> Result<()> {
        let Some(Open { task, .. }) = self.open.remove(&id) else { return Ok(()) };
        shared.outbox.cancel(id);
        let failures = match end {
            End::Agreed { vouches, peer_vouches } => {
                return agree(host, shared, task.span, [vouches, peer_vouches]);
            }
            // The follower has nothing here, or it would have divided this itself.
            End::GivenUp if !shared.progress.is_disk_full && !address::is_own(&task.span) => {
                let view = host.view()?;
                // The parts of a subtree that is cut off would only be widened to it again, for ever.
                if cut_off_around(&view, &task)?.is_some() {
                    return Ok(());
                }
                let cuts = super::cuts(&view, &task.span)?;
                let parts = super::parts(&task.span, &cuts).into_iter().filter(|_| !cuts.is_empty());
                parts.for_each(|span| self.push(Task { span, size: Size::default(), ..task.clone() }));
                return Ok(());
            }
            End::GivenUp => return Ok(()),
            End::Failed if shared.progress.outside_full(&task.span) != [task.span.clone()] => task.failures,
            End::Failed => task.failures.saturating_add(1),
            End::MustDivide => Task::FAILURES_TO_DIVIDE,
        };
        self.push(Task { failures, level: task.level.saturating_add(1), size: Size::default(), ..task });
        Ok(())
    }

    /// Queues again whatever was dropped or given up, if anything has changed since the last time.
    fn sweep(&mut self, shared: &mut Shared, held: u64) {
        let (changes, facts) = (shared.progress.changes, shared.inbox.facts + shared.outbox.facts_taken());
        let (changes_before, facts_before) = std::mem::replace(&mut self.swept_at, (changes, facts));
        // Agreeing again on what was thinned out is a change too, and could go on for ever.
        let is_circling = std::mem::take(&mut shared.progress.has_thinned) && changes_before > 0;
        // But facts from elsewhere may have had a span divided, which the next sweep would agree on whole.
        let has_grown = std::mem::replace(&mut self.held_at_sweep, held) < held;
        let was_disturbed =
            is_circling && has_grown && facts == facts_before && self.disturbed_sweeps < MAX_DISTURBED_SWEEPS;
        self.disturbed_sweeps += usize::from(was_disturbed);
        if facts != facts_before || (changes != changes_before && (!is_circling || was_disturbed)) {
            for span in shared.progress.open_spans() {
                self.push(Task { level: 1, ..Task::new(span, Step::Rest) });
            }
        }
    }

    /// Whether other facts should stay off the link, where each next step of the search would wait behind them.
    fn is_searching_for_revocations(&self) -> bool {
        self.urgent_asks <= URGENT_ASKS
            && self.open.values().any(|open| open.is_unanswered() && open.task.is_search_step())
    }

    /// What the link carries in a short while. The outbox's window alone says nothing if the facts all come this way.
    fn window(&self, shared: &Shared) -> u64 {
        shared.outbox.window_bytes().max(self.throughput.bytes() as u64)
    }

    /// How many differing items make one slice on this link.
    fn slice(&self, shared: &Shared) -> u64 {
        (self.window(shared) / BYTES_PER_ITEM).clamp(*SLICE_DIFFERENCE.start(), *SLICE_DIFFERENCE.end())
    }

    fn bytes_ahead(&self) -> u64 {
        self.open.values().map(|open| open.expected_bytes).sum()
    }

    /// Takes what has crossed off what is expected, whichever span it was for. So spans start at the link's own
    /// rate, even while one that has huge facts is slow to end.
    fn account(&mut self, host: &Host, shared: &Shared) {
        let mut crossed =
            shared.bytes_on_link() - std::mem::replace(&mut self.bytes_accounted, shared.bytes_on_link());
        if crossed > 0 {
            self.throughput.add(crossed as usize, host.now, WINDOW_HORIZON);
        }
        for open in self.open.values_mut().filter(|open| matches!(open.state, State::Moving(_))) {
            let part = crossed.min(open.expected_bytes);
            open.expected_bytes -= part;
            crossed -= part;
        }
    }
}

/// The widest subtree that is cut off and holds a task's span, within its tier.
fn cut_off_around(view: &View, task: &Task) -> Result<Option<Span>> {
    let around = address::subtree_around(&task.span);
    Ok(view.first_revoked(&around)?.map(|cut| task.tier().subtree(&around.up_to(cut + 1))))
}

/// This side vouches only if it could when it took its sums, and still can.
fn agree(host: &Host, shared: &mut Shared, span: Span, [could, peer_vouches]: [bool; 2]) -> Result<()> {
    let vouches = could && host.vouches_for(&host.view()?);
    shared.outgoing.push(Message::Agreed { span: WireSpan::of(&span), vouches });
    shared.progress.agree(span, peer_vouches);
    Ok(())
}
