//! The survey: asks about every trusted key in the subtrees that a meeting leaves out.
//!
//! Only a probe can bring a revocation there, and the first probes stop at their caps. A thief decides how long the
//! survey is, so it comes after all else, and goes on in the next meeting where the last one stopped.

use std::collections::{HashSet, VecDeque};

use itertools::Itertools;
use parking_lot::Mutex;

use crate::fact::Key;
use crate::meeting::codec::ShortId;
use crate::meeting::limits::{HEAD_START_PART, QUIET_PROBES, USUAL_PARTS};
use crate::meeting::progress::MeetingProgress;
use crate::meeting::transfer::prefix;
use crate::store::address::{self, Address, Span, Spans, Tier};
use crate::store::{Result, Subtree, View};

/// Where the surveys with the latest peers have got to.
#[derive(Default)]
pub struct SurveyPlaces(Mutex<VecDeque<((Key, Purpose), Address)>>);

/// A meeting can have a survey for each, and each has its own place.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    LeftOut,
    FullDisk,
}

pub struct Survey {
    peer: Option<(Key, Purpose)>,
    seed: u64,
    /// The spans with the enrollments of the subtrees that are probed, and what is left of them.
    spans: Spans,
    left: Spans,
    place: Option<Address>,
    /// The keys that the first probes have asked about.
    asked: HashSet<ShortId>,
    /// The bytes of facts that had come when the last probe was sent.
    received: u64,
    /// How many more empty probes must bring no facts.
    unsure: usize,
}

impl SurveyPlaces {
    fn get(&self, peer: &(Key, Purpose)) -> Option<Address> {
        self.0.lock().iter().find(|(key, _)| key == peer).map(|(_, place)| place.clone())
    }

    fn set(&self, peer: (Key, Purpose), place: Address, most: usize) {
        let mut places = self.0.lock();
        places.retain(|(key, _)| *key != peer);
        places.truncate(most - 1);
        places.push_front((peer, place));
    }
}

impl Survey {
    pub fn new(peer: &Subtree, purpose: Purpose, salt: &[u8; 32]) -> Self {
        let (seed, (spans, left, asked)) = (u64::from_le_bytes(prefix(salt)), Default::default());
        let peer = peer.last().map(|key| (*key, purpose));
        Self { peer, seed, spans, left, place: None, asked, received: 0, unsure: 0 }
    }

    pub fn add(&mut self, subtree: &Subtree) {
        for span in [Tier::Members, Tier::Rest].map(|tier| tier.subtree(subtree)) {
            self.left.extend(self.spans.gaps(&span));
            self.spans.insert(span);
        }
    }

    /// Drops the enrollments that are agreed on together with their markers.
    pub fn pass_over_agreed(&mut self, progress: &MeetingProgress) {
        for marks in [Tier::RevokedMembers, Tier::RevokedSubkeys].map(|tier| progress.agreed_in(&tier.span()))
        {
            for span in marks.iter().flat_map(|marks| progress.agreed_in(&address::shifted(marks, 1))) {
                self.spans.remove(span.clone());
                self.left.remove(span);
            }
        }
    }

    /// The first probes have passed over no key, so nothing is left to ask.
    pub fn skip(&mut self) {
        self.left.clear();
    }

    pub fn note_asked(&mut self, keys: &[ShortId]) {
        self.asked.extend(keys);
    }

    /// An acknowledgement can overtake the answers to its probe. So empty probes follow, until nothing more comes.
    pub fn await_answers(&mut self) {
        self.unsure = QUIET_PROBES + 1;
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Whether the peer has been asked about every key, and has no more answers to send.
    pub fn is_done(&self) -> bool {
        self.left.is_empty() && self.unsure == 0
    }

    pub fn memory_bytes(&self) -> usize {
        let spans = self.spans.iter().chain(self.left.iter());
        let spans: usize = spans.map(|span| 2 * size_of::<Span>() + span.start.len() + span.end.len()).sum();
        spans + self.asked.capacity() * (size_of::<ShortId>() + 1)
    }

    /// The next probe, once the last one is acknowledged. `received` are the bytes of facts that have come so far.
    /// While answers keep coming it is empty, since the peer drops those that overfill its queue.
    pub fn next(
        &mut self,
        view: &View,
        places: &SurveyPlaces,
        received: u64,
    ) -> Result<Option<Vec<ShortId>>> {
        let has_received = std::mem::replace(&mut self.received, received) != received;
        if has_received && self.unsure > 0 {
            self.await_answers();
            return Ok(Some(Vec::new()));
        }
        if self.left.is_empty() {
            self.unsure = self.unsure.saturating_sub(1);
            return Ok((self.unsure > 0).then(Vec::new));
        }
        self.await_answers();
        self.take_keys(view, places, view.caps().survey_keys).map(Some)
    }

    /// A few keys to go with one of the first probes, unless facts are coming. Those probes are the same in every
    /// meeting, and a short one ends before they do.
    pub fn head_start(&mut self, view: &View, places: &SurveyPlaces, received: u64) -> Result<Vec<ShortId>> {
        if std::mem::replace(&mut self.received, received) != received || self.left.is_empty() {
            return Ok(Vec::new());
        }
        self.take_keys(view, places, view.caps().survey_keys.div_ceil(HEAD_START_PART))
    }

    /// All that is left, if one probe will hold it. So a small survey costs no round trip.
    pub fn all_at_once(&mut self, view: &View) -> Result<Vec<ShortId>> {
        let Some(keys) = view.all_trusted_keys(&self.left, view.caps().survey_keys)? else {
            return Ok(Vec::new());
        };
        self.left.clear();
        Ok(self.unasked(&keys))
    }

    pub fn take_keys(
        &mut self,
        view: &View,
        places: &SurveyPlaces,
        mut steps: usize,
    ) -> Result<Vec<ShortId>> {
        let mut place = match self.place.take().or_else(|| places.get(&self.peer?)) {
            Some(place) => place,
            None => self.salted_place(view)?,
        };
        // This probe's answers may not come, so the next meeting begins with it.
        self.peer.into_iter().for_each(|peer| places.set(peer, place.clone(), view.caps().remembered_peers));
        let mut keys = Vec::new();
        while let Some(first) = self.left.iter().next().filter(|_| steps > 0).cloned() {
            let ahead = self.left.iter().find(|span| place < span.end);
            let span = ahead.map_or(first, |span| place.max(span.start.clone())..span.end.clone());
            place = view.add_trusted_keys(&mut keys, &span, &mut steps)?;
            self.left.remove(span.start..place.clone());
        }
        self.place = Some(place);
        Ok(self.unasked(&keys))
    }

    fn unasked(&self, keys: &[Key]) -> Vec<ShortId> {
        keys.iter().map(|key| prefix(&key.0)).filter(|key| !self.asked.contains(key)).unique().collect()
    }

    /// So that short meetings with ever new peers ask about different keys too.
    fn salted_place(&self, view: &View) -> Result<Address> {
        const LEVELS: u64 = 4;
        let pick = |level: u64, among: usize| (self.seed >> (12 * level)) as usize % among.max(1);
        let Some(mut span) = self.left.iter().nth(pick(0, self.left.len())).cloned() else {
            return Ok(Address::new());
        };
        for level in 1..=LEVELS {
            let cuts = view.cuts(&span, USUAL_PARTS)?;
            let part = pick(level, cuts.len() + 1);
            span.end = cuts.get(part).cloned().unwrap_or(span.end);
            span.start = part.checked_sub(1).map_or(span.start, |before| cuts[before].clone());
        }
        Ok(span.start)
    }
}
