//! A lying peer: an ordinary device, all of whose messages are rewritten by someone who has its keys.

use std::time::Duration;

use fastrand::Rng;
use meetsync::meeting::wire::{Channel, Message, Open, Proposal};
use meetsync::store::Lane;

use super::wire;
use crate::machine::{one_in, pick, up_to_bits};
use crate::record::Record;
use crate::world::cast::CAST;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Changes nothing, but counts which parts of the protocol are reached.
    Eavesdrop,
    /// No sketch decodes, as if ids had been ground against it. The meeting must finish all the same.
    Jam,
    FalseSums,
    FalseFloods,
    Withhold,
    /// Facts that nobody asked for: forged, unauthorised and good ones.
    Plant,
    Garble,
    /// Drops, repeats and reflects messages.
    Disorder,
    /// From some point on, says the same things for ever.
    Endless,
}

impl Lie {
    pub const ALL: [Self; 8] = [
        Self::Jam,
        Self::FalseSums,
        Self::FalseFloods,
        Self::Withhold,
        Self::Plant,
        Self::Garble,
        Self::Disorder,
        Self::Endless,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Eavesdrop => "eavesdropping",
            Self::Jam => "lie: jammed sketches",
            Self::FalseSums => "lie: false sums",
            Self::FalseFloods => "lie: false floods",
            Self::Withhold => "lie: withheld facts",
            Self::Plant => "lie: planted facts",
            Self::Garble => "lie: garbled messages",
            Self::Disorder => "lie: disordered messages",
            Self::Endless => "lie: endless talk",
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
    record: Record,
    dice: Rng,
}

impl Liar {
    pub fn new(
        lie: Lie,
        own: Channel,
        mut victim: Channel,
        material: Vec<Vec<u8>>,
        record: Record,
        dice: Rng,
    ) -> Self {
        // A dialer's channel cannot read until it has spoken.
        victim.write(std::iter::empty()).ok();
        Self { lie, own, victim, material, overheard: Vec::new(), refrain: None, record, dice }
    }

    /// Whether the meeting must keep every promise of an honest one.
    pub fn is_harmless(&self) -> bool {
        matches!(self.lie, Lie::Eavesdrop | Lie::Jam)
    }

    /// Whether it keeps the link up after its own device has given up.
    pub fn stays_on(&self) -> bool {
        !self.is_harmless()
    }

    pub fn hear(&mut self, bytes: &[u8]) {
        let mut messages = Vec::new();
        self.own.read(bytes, &mut messages).ok();
        self.note("<", &messages);
    }

    /// What it sends in place of the bytes that its device gave.
    pub fn speak(&mut self, honest: Option<Vec<u8>>, now: Duration) -> Option<Vec<u8>> {
        let mut messages = Vec::new();
        if let Some(bytes) = &honest {
            self.victim.read(bytes, &mut messages).expect("its own device speaks the protocol");
            self.note(">", &messages);
        }
        let mut lies: Vec<Message> =
            messages.into_iter().flat_map(|message| self.rewrite(message, now)).collect();
        if let Some((refrain, next)) = self.refrain.as_mut().filter(|(_, next)| *next <= now) {
            *next = now + Duration::from_secs(1);
            lies.push(refrain.clone());
        }
        if honest.is_none() && lies.is_empty() {
            return None;
        }
        self.own.write(lies.into_iter()).ok()
    }

    fn note(&mut self, direction: &str, messages: &[Message]) {
        for message in messages {
            let what = match message {
                Message::Survey { careful: true, .. } => "step of a careful descent",
                Message::Survey { .. } => "step of a descent",
                Message::Offer(_) => "offer from a flood",
                _ => "message overheard",
            };
            self.record.event(what, format_args!("{direction} {}", Brief(message)));
        }
        self.overheard.extend_from_slice(messages);
    }

    fn rewrite(&mut self, mut message: Message, now: Duration) -> Vec<Message> {
        let is_due = one_in(&mut self.dice, 4);
        match self.lie {
            Lie::Jam => sketch_in(&mut message)
                .and_then(|cells| cells.get_mut(10))
                .into_iter()
                .for_each(|check| *check ^= 1),
            Lie::FalseSums if self.dice.bool() => self.falsify_sums(&mut message),
            Lie::FalseFloods => self.claim_floods(&mut message),
            Lie::Withhold if matches!(message, Message::Facts { .. }) && self.dice.bool() => {
                return Vec::new();
            }
            Lie::Plant if is_due => return vec![self.planted(), message],
            Lie::Garble if is_due => message = self.garbled(&message).unwrap_or(message),
            Lie::Disorder if is_due => {
                let extras = (0..self.dice.u8(..3)).map(|_| pick(&mut self.dice, &self.overheard).clone());
                return extras
                    .collect::<Vec<_>>()
                    .into_iter()
                    .chain(self.dice.bool().then_some(message))
                    .collect();
            }
            Lie::Endless if self.refrain.is_some() => return Vec::new(),
            Lie::Endless if is_due => {
                let choices = [message.clone(), Message::ShowChain, self.planted()];
                self.refrain = Some((pick(&mut self.dice, &choices).clone(), now));
            }
            _ => {}
        }
        vec![message]
    }

    fn falsify_sums(&mut self, message: &mut Message) {
        let dice = &mut self.dice;
        match (dice.u8(..4), &mut *message) {
            (0, Message::Opened(opened)) => dice.fill(&mut opened.imprint),
            (1, Message::Opened(opened)) => {
                opened.caught_up = true;
                opened.gauge.count = false_count(dice);
                opened.sections.iter_mut().for_each(|gauge| gauge.count = false_count(dice));
            }
            (0 | 1, Message::Open(Open { gauge, .. }) | Message::Urgent { gauge, .. }) => {
                gauge.count = false_count(dice)
            }
            (_, Message::Parts { parts, .. }) => {
                parts.0.iter_mut().for_each(|part| part.1.count = false_count(dice))
            }
            (2, _) => sketch_in(message).into_iter().for_each(|cells| cells.fill(0)),
            _ => sketch_in(message).into_iter().for_each(|cells| dice.fill(cells)),
        }
    }

    /// Says that an honest key is flooding, and that much of that is still to come.
    fn claim_floods(&mut self, message: &mut Message) {
        let framed = pick(&mut self.dice, &CAST.members);
        let lane: Lane = framed.chain.iter().map(|link| link.author()).chain([framed.key()]).collect();
        let path = if self.dice.bool() { lane.path() } else { lane.own_path() };
        let count = false_count(&mut self.dice);
        match message {
            Message::Open(Open { gauge, floods, .. }) if floods.0.is_empty() => {
                let mut gauge = gauge.clone();
                gauge.count = count;
                floods.0.push(Proposal { path, gauge, insist: true });
            }
            Message::Opened(opened) if opened.floods.0.is_empty() => {
                let mut gauge = opened.gauge.clone();
                gauge.count = count;
                opened.floods.0.push((path, gauge));
            }
            Message::Close { floods, .. } => floods.0.iter_mut().for_each(|gauge| gauge.count = count),
            Message::Urgent { aside, .. } if aside.0.is_empty() && self.dice.bool() => aside.0.push(path),
            _ => {}
        }
    }

    fn planted(&mut self) -> Message {
        self.dice.shuffle(&mut self.material);
        let facts = &self.material[..self.dice.usize(..=self.material.len())];
        let [facts, others @ ..] = wire::carrying(facts);
        if self.dice.bool() { facts } else { pick(&mut self.dice, &others).clone() }
    }

    fn garbled(&mut self, message: &Message) -> Option<Message> {
        let honest = wire::encode(message);
        (0..8).find_map(|_| {
            let mut bytes = honest.clone();
            let at = (up_to_bits(&mut self.dice, 12) - 1) % bytes.len();
            bytes[at] = if self.dice.bool() { self.dice.u8(..) } else { bytes[at] ^ 1 };
            wire::decode(&bytes)
        })
    }
}

fn sketch_in(message: &mut Message) -> Option<&mut [u8]> {
    match message {
        Message::Urgent { cells, .. } | Message::Cells(cells) => Some(cells),
        Message::Opened(opened) => Some(&mut opened.cells),
        _ => None,
    }
}

fn false_count(dice: &mut Rng) -> u64 {
    u64::MAX.checked_shr(dice.u32(..=64)).unwrap_or(0)
}

struct Brief<'a>(&'a Message);

impl std::fmt::Display for Brief<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.140}", format!("{:?}", self.0))
    }
}
