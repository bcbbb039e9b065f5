//! Gives and hears the accounts of revoked keys in full subtrees, and fetches those that this side has room for.

use super::left_behind::{LeftBehind, RevokedIn};
use super::marker_search::{self, MAX_QUESTIONS, MarkerMessage, MarkerSearch};
use crate::Caps;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::keeps::Keeps;
use crate::meeting::parameters::Parameters;
use crate::meeting::transfer::full::FullSubtrees;
use crate::meeting::{Failure, Host, Result};
use crate::store::Subtree;
use crate::store::address::Span;

pub struct Accounts {
    salt: [u8; 32],
    left_behind: LeftBehind,
    marker_search: MarkerSearch,
    /// The spans whose markers the peer has asked about, until they are answered.
    asked: Vec<Span>,
    most_open: usize,
    /// The bytes of the markers that either side has listed.
    listed_bytes: u64,
}

/// What a message about markers calls for.
pub enum Reply {
    Say(MarkerMessage),
    /// Send the enrollments of these markers.
    Serve(Vec<ShortId>),
}

impl Accounts {
    pub fn new(parameters: &Parameters, caps: &Caps) -> Self {
        let most_open = if parameters.takes_several_questions { MAX_QUESTIONS } else { 1 };
        // On a slow link, a late revocation would wait for seconds behind the lists.
        let (salt, most_asked) = (&parameters.salt, if parameters.is_slow { 1 } else { most_open });
        let (left_behind, marker_search) = (LeftBehind::default(), MarkerSearch::new(salt, most_asked, caps));
        Self { salt: *salt, left_behind, marker_search, asked: Vec::new(), most_open, listed_bytes: 0 }
    }

    pub fn note_full(&mut self, subtree: &Subtree) {
        self.left_behind.note_full(subtree);
    }

    pub fn is_owed(&self, full: &FullSubtrees, left_out: &[Subtree]) -> bool {
        self.left_behind.untold(full, left_out).is_some()
    }

    /// Whether either side may yet ask for revoked keys of an account.
    pub fn is_fetching(&self) -> bool {
        !self.marker_search.is_done() || self.left_behind.awaits_peer()
    }

    pub fn has_skipped(&self) -> bool {
        self.marker_search.has_skipped
    }

    /// The next account that is due.
    pub fn tell(
        &mut self,
        host: &Host,
        full: &FullSubtrees,
        left_out: &[Subtree],
        keeps: &Keeps,
    ) -> Result<Option<RevokedIn>> {
        self.left_behind.tell(host, full, left_out, keeps)
    }

    /// Returns the keys whose revocations are to be asked for.
    pub fn hear(&mut self, host: &Host, peer: &Subtree, account: RevokedIn) -> Result<Vec<ShortId>> {
        let (keys, subtrees) = self.left_behind.hear(host, peer, account)?;
        subtrees.iter().for_each(|subtree| self.marker_search.add(subtree));
        Ok(keys)
    }

    pub fn hear_of_markers(&mut self, host: &Host, message: MarkerMessage) -> Result<Option<Reply>> {
        match message {
            MarkerMessage::Ask(_) if self.asked.len() == self.most_open => return Err(Failure::OUT_OF_TURN),
            MarkerMessage::Ask(span) => self.asked.push(span.resolve()?),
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
            if let MarkerMessage::Listed(marks) = &answer {
                self.note_listed(host, &marks.0)?;
            }
            answers.push(answer);
            host.yield_turn()?;
        }
        Ok(answers.into_iter())
    }

    /// The next step of this side's own search: questions if it `may_ask`, and the message that it has finished.
    pub fn search(&mut self, may_ask: bool) -> impl Iterator<Item = MarkerMessage> + use<> {
        let next = || may_ask.then(|| self.marker_search.next(self.left_behind.was_full())).flatten();
        let questions = Vec::from_iter(std::iter::from_fn(next));
        let through = self.marker_search.is_done().then(|| self.left_behind.say_through()).flatten();
        questions.into_iter().chain(through.map(MarkerMessage::Through))
    }

    pub fn useful_bytes(&self) -> u64 {
        self.listed_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.marker_search.memory_bytes() + marker_search::bytes_of(&self.asked)
    }

    /// One pass over the markers that both have keeps the meeting alive too, in each direction.
    fn note_listed(&mut self, host: &Host, marks: &[ShortId]) -> Result<()> {
        let most = 2 * host.view()?.len() * size_of::<ShortId>() as u64;
        self.listed_bytes += most.saturating_sub(self.listed_bytes).min(size_of_val(marks) as u64);
        Ok(())
    }
}
