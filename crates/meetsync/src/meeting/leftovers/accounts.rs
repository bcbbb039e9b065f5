//! Gives and hears the accounts of revoked keys in full subtrees, and fetches those that this side lacks.

use super::key_search::KeySearch;
use super::left_behind::{Fingerprints, LeftBehind, RevokedIn};
use super::marker_search::{self, Listing, MAX_QUESTIONS, MarkerMessage, MarkerSearch};
use crate::Caps;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::keeps::Keeps;
use crate::meeting::message::Message;
use crate::meeting::parameters::Parameters;
use crate::meeting::transfer::full::FullSubtrees;
use crate::meeting::{Failure, Host, Result};
use crate::store::Subtree;
use crate::store::address::{self, Span};

pub struct Accounts {
    salt: [u8; 32],
    left_behind: LeftBehind,
    marker_search: MarkerSearch,
    /// Only one of the two searches has open questions at a time.
    key_search: KeySearch,
    /// Those of the peer's next account.
    fingerprints: Vec<Fingerprints>,
    /// The spans whose markers the peer has asked about, until they are answered.
    asked: Vec<(Span, Listing)>,
    most_open: usize,
    /// The bytes of the markers that either side has listed.
    listed_bytes: u64,
}

/// What a message about markers calls for.
pub enum Reply {
    Say(MarkerMessage),
    /// Send the enrollments of these markers.
    Serve(Vec<ShortId>),
    /// Send the enrollments of these keys that lie in the span, although the peer has no room.
    ServeKeys(Span, Vec<ShortId>),
}

impl Accounts {
    pub fn new(parameters: &Parameters, caps: &Caps) -> Self {
        let most_open = if parameters.takes_several_questions { MAX_QUESTIONS } else { 1 };
        // On a slow link, a late revocation would wait for seconds behind the lists.
        let (salt, most_asked) = (&parameters.salt, if parameters.is_slow { 1 } else { most_open });
        Self {
            salt: *salt,
            left_behind: LeftBehind::default(),
            marker_search: MarkerSearch::new(salt, most_asked, caps),
            key_search: KeySearch::new(salt, most_asked, caps),
            fingerprints: Vec::new(),
            asked: Vec::new(),
            most_open,
            listed_bytes: 0,
        }
    }

    pub fn note_full(&mut self, subtree: &Subtree) {
        self.left_behind.note_full(subtree);
    }

    pub fn is_owed(&self, full: &FullSubtrees, left_out: &[Subtree]) -> bool {
        self.left_behind.untold(full, left_out).is_some()
    }

    /// Whether either side may yet ask for revoked keys of an account.
    pub fn is_fetching(&self) -> bool {
        !self.marker_search.is_done() || !self.key_search.is_done() || self.left_behind.awaits_peer()
    }

    pub fn has_skipped(&self) -> bool {
        self.marker_search.has_skipped
    }

    /// The messages of the next account that is due. An empty one has none.
    pub fn tell(
        &mut self,
        host: &Host,
        full: &FullSubtrees,
        left_out: &[Subtree],
        keeps: &Keeps,
    ) -> Result<Option<Vec<Message>>> {
        let searches = self.most_open > 1;
        let Some(account) = self.left_behind.tell(host, full, left_out, keeps, searches)? else {
            return Ok(None);
        };
        let mut messages = Vec::new();
        if searches && !account.unnamed.0.is_empty() {
            messages.push(Message::Unnamed(account.fingerprints(&host.view()?, &self.salt)?));
        }
        messages.extend((!account.is_empty()).then_some(Message::RevokedIn(account)));
        Ok(Some(messages))
    }

    pub fn hear_fingerprints(&mut self, fingerprints: Vec<Fingerprints>) {
        self.fingerprints = fingerprints;
    }

    /// Returns the keys whose revocations are to be asked for.
    pub fn hear(&mut self, host: &Host, peer: &Subtree, account: RevokedIn) -> Result<Vec<ShortId>> {
        let fingerprints = std::mem::take(&mut self.fingerprints);
        let leads = self.left_behind.hear(host, (peer, &self.salt), account, &fingerprints)?;
        leads.with_room.iter().for_each(|subtree| self.marker_search.add(subtree));
        for (subtree, version, differing) in leads.without_room {
            self.key_search.add(subtree, version, differing);
        }
        Ok(leads.wanted)
    }

    pub fn hear_of_markers(&mut self, host: &Host, message: MarkerMessage) -> Result<Option<Reply>> {
        match message {
            MarkerMessage::Ask(_) | MarkerMessage::AskKeys(_) if self.asked.len() == self.most_open => {
                return Err(Failure::OUT_OF_TURN);
            }
            MarkerMessage::Ask(span) => self.asked.push((span.resolve()?, Listing::Markers)),
            MarkerMessage::AskKeys(span) => self.asked.push((span.resolve()?, Listing::Keys)),
            MarkerMessage::Keys(List(keys)) => {
                let request = self.key_search.hear_keys(host, &keys)?;
                self.note_listed(host, &keys)?;
                return Ok(request.map(Reply::Say));
            }
            MarkerMessage::WantKeys(markers, List(keys)) => {
                let enrollments = address::shifted(&markers.resolve()?, 1);
                return Ok(Some(Reply::ServeKeys(enrollments, marker_search::few_keys(&keys)?.into())));
            }
            MarkerMessage::Parts(parts) if self.key_search.is_asking() => {
                self.key_search.hear_parts(&host.view()?, &parts.0)?
            }
            MarkerMessage::Listed(List(marks)) => {
                let lacked = self.marker_search.hear_list(&host.view()?, &marks)?;
                self.note_listed(host, &marks)?;
                return Ok((!lacked.is_empty()).then_some(Reply::Say(MarkerMessage::Want(List(lacked)))));
            }
            MarkerMessage::Parts(parts) => self.marker_search.hear_parts(&host.view()?, &parts.0)?,
            MarkerMessage::Want(List(marks)) => {
                return Ok(Some(Reply::Serve(marker_search::few(&marks)?.into())));
            }
            MarkerMessage::Through(accounts) => self.left_behind.hear_through(accounts),
        }
        Ok(None)
    }

    /// The answers to the peer's open questions about markers.
    pub fn answer(
        &mut self,
        host: &Host,
        keeps: &Keeps,
    ) -> Result<impl Iterator<Item = MarkerMessage> + use<>> {
        let mut answers = Vec::new();
        for span in std::mem::take(&mut self.asked) {
            let answer =
                marker_search::answer(&host.view()?, &span, &self.salt, &*keeps.kept_by_peer(host)?)?;
            if let MarkerMessage::Listed(marks) | MarkerMessage::Keys(marks) = &answer {
                self.note_listed(host, &marks.0)?;
            }
            answers.push(answer);
            host.yield_turn()?;
        }
        Ok(answers.into_iter())
    }

    /// The next step of this side's own search: questions if it `may_ask`, and the message that it has finished.
    pub fn search(&mut self, host: &Host, peer: &Subtree, may_ask: bool) -> Vec<MarkerMessage> {
        let mut messages = Vec::new();
        if may_ask && !self.key_search.is_asking() {
            messages.extend(std::iter::from_fn(|| self.marker_search.next(self.left_behind.was_full())));
        }
        if may_ask && !self.marker_search.is_asking() {
            messages.extend(self.key_search.next(host));
        }
        host.ledger.note_shown(peer, &self.key_search.take_shown());
        if self.marker_search.is_done() && self.key_search.is_done() {
            messages.extend(self.left_behind.say_through().map(MarkerMessage::Through));
        }
        messages
    }

    pub fn useful_bytes(&self) -> u64 {
        self.listed_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.marker_search.memory_bytes()
            + self.key_search.memory_bytes()
            + size_of_val(&self.fingerprints[..])
            + marker_search::bytes_of(self.asked.iter().map(|(span, _)| span))
    }

    /// One pass over the markers that both have keeps the meeting alive too, in each direction.
    fn note_listed(&mut self, host: &Host, marks: &[ShortId]) -> Result<()> {
        let most = 2 * host.view()?.len() * size_of::<ShortId>() as u64;
        self.listed_bytes += most.saturating_sub(self.listed_bytes).min(size_of_val(marks) as u64);
        Ok(())
    }
}
