//! A meeting between two devices that have admitted each other: it hands each message to its part.

use super::codec::{List, Short};
use super::limits::{
    BYTES_PER_QUEUED_FACT, EAGER_REVOCATIONS, LOOKUPS_PER_TURN, MARKING_STEPS, MAX_FULL_SUBTREES, MAX_LIST,
    MAX_WAITING_MESSAGES,
};
use super::message::{Message, SpanId, Step};
use super::probe::Probes;
use super::progress::Progress;
use super::reconcile::{Follower, Leader};
use super::transfer::{Inbox, Outbox};
use super::{Failure, Host, Result, Side, eager};
use crate::fact::limits::MAX_CHAIN;
use crate::store::{Position, Record, Subtree};

pub struct Exchange {
    pub shared: Shared,
    part: Part,
    /// The revocations that came before the log ended here are no news to this meeting.
    told_up_to: Position,
    /// The same for the enrollments of keys that were revoked already.
    enrollments_seen_up_to: Position,
    /// Until the peer has joined in, it may still be waiting for this device's chain, and could take no facts.
    has_peer_joined: bool,
    /// What the peer's facts have let travel. It is packed only when it can leave, since it may be cut off till then.
    consequences: Vec<Record>,
}

enum Part {
    Leader(Box<Leader>),
    Follower(Follower),
}

/// What the leader and the follower both work with.
pub struct Shared {
    /// The peer's key, under the chain by which it was admitted.
    pub peer: Subtree,
    pub salt: [u8; 32],
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub probes: Probes,
    pub progress: Progress,
    pub outgoing: Vec<Message>,
    pub peer_facts: u64,
    pub peer_has_finished: bool,
}

impl Exchange {
    pub fn new(host: &Host, side: Side, peer: Subtree, salt: [u8; 32]) -> Result<Self> {
        let told_up_to = host.view()?.end();
        let mut shared = Shared {
            peer,
            salt,
            inbox: Inbox::default(),
            outbox: Outbox::new(&salt),
            probes: Probes::default(),
            progress: Progress::default(),
            outgoing: Vec::new(),
            peer_facts: 0,
            peer_has_finished: false,
        };
        let part = match side {
            Side::Dialer => Part::Follower(Follower::default()),
            Side::Listener => {
                shared.outgoing.extend(eager::tell(host, 0)?);
                Part::Leader(Box::new(Leader::begin(host, &mut shared)?))
            }
        };
        Ok(Self {
            shared,
            part,
            told_up_to,
            enrollments_seen_up_to: told_up_to,
            has_peer_joined: false,
            consequences: Vec::new(),
        })
    }

    /// Takes all the facts among `messages` in one commit, and their acknowledgements. Returns the others.
    pub fn take_transfers(&mut self, host: &Host, messages: Vec<Message>) -> Result<Vec<Message>> {
        let shared = &mut self.shared;
        let (mut parcels, mut probed, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for message in messages {
            match message {
                Message::Facts(groups) => parcels.push(groups),
                Message::Piece { bytes, is_last } => parcels.extend(shared.inbox.join(&bytes, is_last)?),
                Message::Probe(marks) => {
                    parcels.push(Default::default());
                    probed.extend(marks.0);
                    if probed.len() > MAX_LIST {
                        return Err(Failure::TOO_FAST);
                    }
                }
                Message::Ack { messages, failed, full } => {
                    if full.0.len() > MAX_FULL_SUBTREES
                        || full.0.iter().any(|full| full.len() > MAX_CHAIN + 1)
                    {
                        return Err(Failure::Protocol("it names subtrees that cannot be"));
                    }
                    // Nothing more is reconciled there in either direction, so this side probes too.
                    for full in &full.0 {
                        shared.progress.note_full(full);
                        shared.probes.start(full);
                    }
                    for group in shared.outbox.acknowledge(host, messages, &failed.0)? {
                        shared.progress.note_stranded(&host.view()?, &group, false)?;
                    }
                    shared.outbox.is_peers_disk_full |= full.0.iter().any(|full| full.is_empty());
                    if !failed.0.is_empty() {
                        shared.outbox.skip(|extent| shared.progress.has_given_up(extent));
                    }
                }
                other => others.push(other),
            }
        }
        if parcels.is_empty() {
            return Ok(others);
        }
        let receipt = shared.inbox.take(host, &parcels)?;
        // The peer trusts these keys, so they do not queue among those that are new to it.
        shared.send_named(host, None, Step::OwnTeams, &probed)?;
        for full in &receipt.full {
            shared.progress.note_full(full);
            shared.probes.start(full);
        }
        for group in &receipt.declined {
            shared.progress.note_stranded(&host.view()?, group, true)?;
        }
        self.consequences.extend(receipt.consequences);
        if self.consequences.len() > MAX_WAITING_MESSAGES {
            return Err(Failure::Protocol("it sends faster than it listens"));
        }
        let (messages, failed, full) = (parcels.len() as u32, List(receipt.failed), List(receipt.full));
        shared.outgoing.push(Message::Ack { messages, failed, full });
        Ok(others)
    }

    pub fn handle(&mut self, host: &Host, message: Message) -> Result<()> {
        self.has_peer_joined = true;
        self.pass_on_consequences(host)?;
        // Until a key has all its marks, the sums cannot agree with a peer's.
        for _ in 0..MARKING_STEPS {
            if !host.view()?.has_all_marks() {
                host.ledger.store().work_off_backlog()?;
            }
        }
        self.pass_on_news(host)?;
        let shared = &mut self.shared;
        match (message, &mut self.part) {
            (Message::Latest(packed), _) => shared.inbox.take_revocations(host, &eager::hear(host, &packed)?),
            (message, Part::Leader(leader)) => leader.handle(host, shared, message),
            (message, Part::Follower(follower)) => follower.handle(host, shared, message),
        }
    }

    /// What can be sent now. Facts wait until `is_idle`.
    pub fn poll(&mut self, host: &Host, is_idle: bool) -> Result<Vec<Message>> {
        self.pass_on_consequences(host)?;
        self.pass_on_news(host)?;
        let shared = &mut self.shared;
        // Emptying the outbox can end a span without sending anything, and no message would come to wake it.
        let mut may_go_on = true;
        while may_go_on {
            match &mut self.part {
                Part::Leader(leader) => leader.advance(host, shared)?,
                Part::Follower(follower) => follower.advance(shared),
            }
            may_go_on = is_idle && shared.send_facts(host)? && shared.outgoing.is_empty();
        }
        Ok(std::mem::take(&mut shared.outgoing))
    }

    /// About how much memory it holds.
    pub fn room(&self) -> usize {
        let Shared { inbox, outbox, probes, progress, outgoing, .. } = &self.shared;
        let part = match &self.part {
            Part::Leader(leader) => leader.room(),
            Part::Follower(follower) => follower.room(),
        };
        let unsent: usize = outgoing.iter().map(Message::room).sum();
        part + inbox.room() + outbox.room() + probes.room() + progress.room() + unsent
    }

    /// Whether the leader may hang up. The follower waits for that.
    pub fn is_done(&self) -> bool {
        let shared = &self.shared;
        // What is unacknowledged may yet bring news back.
        let is_complete = shared.progress.is_complete() && shared.outbox.is_acknowledged();
        matches!(self.part, Part::Leader(_))
            && !self.owes_consequences()
            && (is_complete || (shared.peer_has_finished && shared.is_idle()))
    }

    /// Whether the peer may still lack a fact that its own have let travel, whatever the digests say.
    pub fn owes_consequences(&self) -> bool {
        !self.consequences.is_empty() || self.shared.outbox.awaits_consequence()
    }

    /// What is left to send once it is done.
    pub fn last_messages(&mut self) -> impl Iterator<Item = Message> + use<> {
        std::mem::take(&mut self.shared.outgoing).into_iter().chain([Message::Bye])
    }

    /// They go ahead of the acknowledgements, since the peer may agree on their spans as soon as it has those.
    fn pass_on_consequences(&mut self, host: &Host) -> Result<()> {
        let late = self.late_enrollments(host)?;
        let mut messages = Vec::new();
        for record in std::mem::take(&mut self.consequences) {
            if host.ledger.trust()?.may_travel(&record)? {
                messages.push(self.shared.outbox.send_consequence(host, record)?);
            }
        }
        for record in late {
            // The follower's goes ahead of whatever answer it bears on. If it bears on none, the leader may be gone.
            messages.push(match self.part {
                Part::Leader(_) => self.shared.outbox.send_consequence(host, record)?,
                Part::Follower(_) => self.shared.outbox.send_now(host, record)?,
            });
        }
        // Acknowledgements count these messages, so they keep their order.
        let outgoing = &mut self.shared.outgoing;
        let is_counted = |message: &Message| {
            matches!(message, Message::Facts(_) | Message::Piece { .. } | Message::Probe(_))
        };
        let at = outgoing.iter().rposition(is_counted).map_or(0, |last| last + 1);
        outgoing.splice(at..at, messages);
        Ok(())
    }

    /// An enrollment of a revoked key that comes from elsewhere makes a mark, in a span that may be agreed already.
    /// The peer may hold that enrollment and trust the key, so it is sent, and the revocation with it.
    fn late_enrollments(&mut self, host: &Host) -> Result<Vec<Record>> {
        let mut late = Vec::new();
        let Shared { inbox, outbox, .. } = &self.shared;
        if !self.has_peer_joined || !outbox.has_room_for_news() {
            return Ok(late);
        }
        let trust = host.ledger.trust()?;
        let since = std::mem::replace(&mut self.enrollments_seen_up_to, trust.view().end());
        for enrollment in trust.view().late_enrollments(since) {
            let enrollment = enrollment?;
            if let Some(key) = enrollment.fact.subject()
                && let Some(revocation) = trust.travelling_revocation(&key)?
                && !inbox.brought(&revocation.fact.id())
                && trust.may_travel(&enrollment)?
                && self.consequences.iter().all(|owed| owed.at != revocation.at)
            {
                late.push(enrollment);
            }
        }
        Ok(late)
    }

    /// Sends the revocations that have come from elsewhere meanwhile. Their spans may be agreed already.
    fn pass_on_news(&mut self, host: &Host) -> Result<()> {
        if !self.has_peer_joined {
            return Ok(());
        }
        let trust = host.ledger.trust()?;
        let since = std::mem::replace(&mut self.told_up_to, trust.view().end());
        if since < self.told_up_to && self.shared.outbox.has_room_for_news() {
            for revocation in eager::latest(&trust, since, *EAGER_REVOCATIONS.start())? {
                if !self.shared.inbox.brought(&revocation.fact.id()) {
                    self.shared.outgoing.push(self.shared.outbox.send_now(host, revocation)?);
                }
            }
        }
        Ok(())
    }
}

impl Shared {
    /// The bytes of facts that have crossed in either direction, whatever became of them.
    pub fn bytes_on_link(&self) -> u64 {
        self.inbox.packed_bytes + self.outbox.packed_bytes
    }

    pub fn is_idle(&self) -> bool {
        self.outbox.is_empty() && self.probes.is_done()
    }

    /// Queues the items that the peer means by some short ids.
    pub fn send_named(
        &mut self,
        host: &Host,
        id: Option<SpanId>,
        step: Step,
        shorts: &[Short],
    ) -> Result<()> {
        host.reserve(shorts.len() * BYTES_PER_QUEUED_FACT)?;
        let (view, mut items) = (host.view()?, Vec::new());
        for (done, short) in (1..).zip(shorts) {
            items.extend(view.items_named(short)?);
            if done % LOOKUPS_PER_TURN == 0 {
                host.give_way()?;
            }
        }
        self.outbox.push(id, step, items);
        Ok(())
    }

    /// Adds the next message of facts or probes that the window has room for. Says whether any work was done.
    pub fn send_facts(&mut self, host: &Host) -> Result<bool> {
        if !self.probes.is_done() && self.outbox.has_room_for_probe() {
            let marks = self.probes.next(&host.view()?)?;
            if !marks.is_empty() {
                self.outgoing.push(self.outbox.send_probe(host, marks));
            }
            return Ok(true);
        }
        self.outbox.next(host, &mut self.outgoing)
    }
}
