//! A lying peer: an ordinary device, all of whose messages are rewritten by someone who has its keys.

use std::time::Duration;

use fastrand::Rng;
use meetsync::fact::{Fact, FactId};
use meetsync::meeting::wire::{
    Channel, Estimator, GroupError, Items, List, Message, Omission, Step, WireSpan,
};
use meetsync::store::Subtree;
use meetsync::store::address::{self, Tier};
use meetsync::store::sums::Counts;

use super::wire;
use crate::machine::{one_in, pick, up_to_bits};
use crate::world::genesis::GENESIS;

/// About how much a liar repeats in one go.
const REPEATED_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lie {
    /// Changes nothing, but lets the checks read all that is said.
    #[default]
    Eavesdrop,
    /// No sketch decodes, as if ids had been ground against it. The meeting must finish all the same.
    Jam,
    FalseSums,
    /// Says that spans are agreed or served, and that it has caught up.
    FalseAgreements,
    /// Says that honest subtrees are full or crowded, and declines what it has taken.
    FalseAlarms,
    /// Asks for facts by their ids, cut off or not, and about keys. Calls keys revoked that are not.
    Pry,
    /// Keeps back facts and probes, and puts off questions that it should answer.
    Withhold,
    /// Facts that nobody asked for: forged, unauthorised, cut-off and good ones.
    Plant,
    Garble,
    /// Drops, repeats and reflects messages.
    Disorder,
    /// From some point on, says the same things for ever.
    Endless,
    /// Says what it has said before, or what it has to plant, many times over.
    Repeat,
}

impl Lie {
    pub const ALL: [Self; 11] = [
        Self::Jam,
        Self::FalseSums,
        Self::FalseAgreements,
        Self::FalseAlarms,
        Self::Pry,
        Self::Withhold,
        Self::Plant,
        Self::Garble,
        Self::Disorder,
        Self::Endless,
        Self::Repeat,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Eavesdrop => "eavesdropping",
            Self::Jam => "lie: jammed sketches",
            Self::FalseSums => "lie: false sums",
            Self::FalseAgreements => "lie: false agreements",
            Self::FalseAlarms => "lie: false alarms",
            Self::Pry => "lie: prying",
            Self::Withhold => "lie: withheld facts",
            Self::Plant => "lie: planted facts",
            Self::Garble => "lie: garbled messages",
            Self::Disorder => "lie: disordered messages",
            Self::Endless => "lie: endless talk",
            Self::Repeat => "lie: repeated messages",
        }
    }
}

pub struct Liar {
    lie: Lie,
    /// With the secrets of its own end, to speak, and of the victim's, to read what its device meant to say.
    own: Channel,
    victim: Channel,
    /// Facts, and things that look like them.
    material: Vec<Vec<u8>>,
    /// What either side has said.
    overheard: Vec<Message>,
    /// For endless talk: what it repeats, and when next.
    refrain: Option<(Message, Duration)>,
    rng: Rng,
}

impl Liar {
    pub fn new(lie: Lie, own: Channel, mut victim: Channel, material: Vec<Vec<u8>>, rng: Rng) -> Self {
        // A dialer's channel cannot read until it has spoken.
        victim.write(std::iter::empty()).ok();
        Self { lie, own, victim, material, overheard: Vec::new(), refrain: None, rng }
    }

    /// Whether the meeting must keep every promise of an honest one.
    pub fn is_harmless(&self) -> bool {
        matches!(self.lie, Lie::Eavesdrop | Lie::Jam)
    }

    /// Whether it keeps the link up after its own device has given up.
    pub fn stays_on(&self) -> bool {
        !self.is_harmless()
    }

    pub fn salt(&self) -> [u8; 32] {
        self.own.salt()
    }

    /// What the victim says.
    pub fn hear(&mut self, bytes: &[u8]) -> Vec<Message> {
        let mut messages = Vec::new();
        self.own.read(bytes, &mut messages).ok();
        self.note(&messages);
        messages
    }

    /// What its own device means to say.
    pub fn intercept(&mut self, bytes: &[u8]) -> Vec<Message> {
        let mut messages = Vec::new();
        self.victim.read(bytes, &mut messages).expect("its own device speaks the protocol");
        self.note(&messages);
        messages
    }

    /// What it sends in place of that.
    pub fn rewrite(&mut self, honest: Option<Vec<Message>>, now: Duration) -> Option<Vec<Message>> {
        let is_silent = honest.is_none();
        let mut lies: Vec<Message> =
            honest.into_iter().flatten().flat_map(|message| self.rewrite_one(message, now)).collect();
        if let Some((refrain, next)) = self.refrain.as_mut().filter(|(_, next)| *next <= now) {
            *next = now + Duration::from_secs(1);
            lies.push(refrain.clone());
        }
        (!is_silent || !lies.is_empty()).then_some(lies)
    }

    pub fn seal(&mut self, messages: Vec<Message>) -> Option<Vec<u8>> {
        self.own.write(messages.into_iter()).ok()
    }

    fn note(&mut self, messages: &[Message]) {
        if self.lie == Lie::Disorder {
            self.overheard.extend_from_slice(messages);
        }
    }

    fn rewrite_one(&mut self, mut message: Message, now: Duration) -> Vec<Message> {
        let is_due = one_in(&mut self.rng, 4);
        match self.lie {
            Lie::Jam => jam(&mut message),
            Lie::FalseSums if self.rng.bool() => self.falsify_sums(&mut message),
            Lie::FalseAgreements => return self.claim_agreement(message),
            Lie::FalseAlarms if self.rng.bool() => return self.raise_alarm(message),
            Lie::Pry if self.rng.bool() => return self.pry(message),
            Lie::Withhold => match &message {
                Message::Facts(_) | Message::Probe(_) if self.rng.bool() => return Vec::new(),
                Message::Contents(contents) if is_due => message = Message::AskAgain(contents.id),
                _ => {}
            },
            Lie::Plant if is_due => return vec![self.planted(), message],
            Lie::Garble if is_due => message = self.garbled(&message).unwrap_or(message),
            Lie::Disorder if is_due => {
                let extras = (0..self.rng.u8(..3)).map(|_| pick(&mut self.rng, &self.overheard).clone());
                return extras
                    .collect::<Vec<_>>()
                    .into_iter()
                    .chain(self.rng.bool().then_some(message))
                    .collect();
            }
            Lie::Repeat if is_due => {
                let again = if self.rng.bool() { self.planted_many_times() } else { message.clone() };
                let times = up_to_bits(&mut self.rng, 6).min(1 + REPEATED_BYTES / again.size());
                return [message].into_iter().chain(std::iter::repeat_n(again, times)).collect();
            }
            Lie::Endless if self.refrain.is_some() => return Vec::new(),
            Lie::Endless if is_due => {
                let choices = [message.clone(), Message::ShowChain, self.planted()];
                self.refrain = Some((pick(&mut self.rng, &choices).clone(), now));
            }
            _ => {}
        }
        vec![message]
    }

    fn falsify_sums(&mut self, message: &mut Message) {
        let rng = &mut self.rng;
        match (rng.u8(..7), &mut *message) {
            (5, Message::Contents(contents)) => contents.cells_to_come = rng.u8(..4),
            (6, Message::Contents(contents)) => {
                contents.hints =
                    self.material.iter().map(|fact| FactId::of(fact).short().to_be_bytes()).collect();
            }
            (0, Message::Contents(contents)) => rng.fill(&mut contents.fingerprint),
            (1, Message::Contents(contents)) => contents.count = false_count(rng),
            (2, Message::Contents(contents)) => {
                let made_up = (0..rng.u8(..4)).map(|_| rng.u64(..).to_be_bytes());
                contents.items = Items::Listed(made_up.collect());
            }
            (0 | 1, Message::Ask(ask)) => ask.estimator = false_estimator(rng),
            (2, Message::Ask(ask)) => (ask.most, ask.divide) = (false_count(rng) as u16, rng.bool()),
            (_, Message::Parts { parts, .. }) => parts.0.fill_with(|| false_estimator(rng)),
            (3, _) => sketch_in(message).into_iter().for_each(|cells| cells.fill(0)),
            _ => sketch_in(message).into_iter().for_each(|cells| rng.fill(cells)),
        }
    }

    fn claim_agreement(&mut self, mut message: Message) -> Vec<Message> {
        let subtree = pick(&mut self.rng, &Tier::ALL).subtree(&any_subtree(&mut self.rng));
        let span = if one_in(&mut self.rng, 4) { address::everything() } else { subtree };
        let claim = match &mut message {
            Message::Ask(_) => Some(Message::Agreed { span: WireSpan::of(&span), vouches: true }),
            Message::Agreed { vouches, .. } => {
                *vouches = true;
                Some(Message::Finished)
            }
            Message::Contents(contents) => {
                contents.vouches = true;
                Some(Message::Served(contents.id))
            }
            _ => None,
        };
        [message].into_iter().chain(claim.filter(|_| self.rng.bool())).collect()
    }

    fn raise_alarm(&mut self, mut message: Message) -> Vec<Message> {
        let framed = any_subtree(&mut self.rng);
        match &mut message {
            Message::Ack { failed, full, .. } => {
                full.0.push(framed);
                if failed.0.is_empty() && self.rng.bool() {
                    failed.0.push((0, GroupError::Declined));
                }
                vec![message]
            }
            Message::Ask(_) | Message::Contents(_) if self.rng.bool() => {
                let alarms = [
                    Message::Crowded(framed.clone()),
                    Message::KnownFull(List(vec![framed.clone()])),
                    Message::LeftOut(Omission::Full, List(vec![framed.clone()])),
                    Message::LeftOut(Omission::Unvouched, List(vec![framed.clone()])),
                    Message::LeftOut(Omission::Changed, List(vec![framed])),
                ];
                vec![message, pick(&mut self.rng, &alarms).clone()]
            }
            Message::Ask(_) | Message::Contents(_) => {
                vec![
                    Message::Ack { messages: 0, failed: List(Vec::new()), full: List(vec![framed]) },
                    message,
                ]
            }
            _ => vec![message],
        }
    }

    fn pry(&mut self, message: Message) -> Vec<Message> {
        let items = self.material.iter().map(|fact| FactId::of(fact).short().to_be_bytes()).collect();
        let keys = self.material.iter().filter_map(|bytes| Fact::decode(bytes).ok()?.subject());
        let keys = keys.filter_map(|key| key.0.first_chunk().copied()).collect();
        match &message {
            Message::Ask(_) | Message::Contents(_) if one_in(&mut self.rng, 4) => {
                vec![Message::Revoked(keys), message]
            }
            Message::Ask(ask) => vec![Message::Want { id: ask.id, step: Step::Rest, items }, message],
            Message::Contents(_) => vec![Message::Probe(keys), message],
            _ => vec![message],
        }
    }

    fn planted(&mut self) -> Message {
        // The order is kept, so that a fact often comes after its `via`.
        let some: Vec<_> = self.material.iter().filter(|_| !one_in(&mut self.rng, 3)).cloned().collect();
        let [facts, others @ ..] = wire::carrying(&some);
        if self.rng.bool() { facts } else { pick(&mut self.rng, &others).clone() }
    }

    /// One fact over and over in one message, or a question about its key.
    fn planted_many_times(&mut self) -> Message {
        let (bytes, times) = (pick(&mut self.rng, &self.material), up_to_bits(&mut self.rng, 5));
        let key = Fact::decode(bytes).ok().and_then(|fact| fact.subject()?.0.first_chunk().copied());
        let [facts, _, others @ ..] = wire::carrying(&vec![bytes.clone(); times]);
        match self.rng.u8(..4) {
            0 => Message::Probe(List(key.into_iter().cycle().take(8 * times).collect())),
            1 => pick(&mut self.rng, &others).clone(),
            _ => facts,
        }
    }

    fn garbled(&mut self, message: &Message) -> Option<Message> {
        let honest = wire::encode(message);
        (0..8).find_map(|_| {
            let mut bytes = honest.clone();
            let at = (up_to_bits(&mut self.rng, 12) - 1) % bytes.len();
            bytes[at] = if self.rng.bool() { self.rng.u8(..) } else { bytes[at] ^ 1 };
            wire::decode(&bytes)
        })
    }
}

/// Spoils the first cell's check. In a short sketch that lies behind a prefix, a length and further revocations.
fn jam(message: &mut Message) {
    let further = match message {
        Message::Announcement(it) => it.revocations().len() - it.latest.len(),
        _ => 0,
    };
    let first_cell = if further > 0 { 4 + further } else { 0 };
    sketch_in(message).and_then(|cells| cells.get_mut(first_cell + 10)).into_iter().for_each(|it| *it ^= 1);
}

fn sketch_in(message: &mut Message) -> Option<&mut [u8]> {
    match message {
        Message::Announcement(announcement) => Some(&mut announcement.cells),
        Message::Cells(_, cells) => Some(cells),
        Message::Contents(contents) => match &mut contents.items {
            Items::Sketched(cells) => Some(cells),
            Items::Listed(_) => None,
        },
        _ => None,
    }
}

/// That of an honest key or of one above it, or the whole network.
fn any_subtree(rng: &mut Rng) -> Subtree {
    let member = pick(rng, &GENESIS.members);
    let keys = member.chain.iter().map(|link| link.author()).chain([member.key()]);
    keys.take(rng.usize(..6)).collect()
}

fn false_estimator(rng: &mut Rng) -> Estimator {
    let mut tally = Counts::default();
    tally.count = false_count(rng);
    rng.fill(&mut tally.ones);
    Estimator::of(&tally, rng.usize(..=Estimator::FINE))
}

fn false_count(rng: &mut Rng) -> u64 {
    u64::MAX.checked_shr(rng.u32(..=64)).unwrap_or(0)
}
