//! Swaps the orphans, once all else has been asked about. `ingest/orphans` says what they are, and which may cross.
//!
//! The follower tells the leader a fingerprint of its revoked keys. If the leader never has the same, there is a
//! **round**: each side names its orphans, and asks for those that it lacks. No answer rests on an orphan until its key
//! is enrolled, so agreements do not wait for this. But without it the meeting is not complete, and nobody catches up.

use std::collections::{BTreeSet, VecDeque};

use itertools::Itertools;

use super::codec::{List, ShortId};
use super::limits::{ORPHANS_AT_ONCE, ORPHANS_MESSAGE_BYTES};
use super::message::{Message, OrphanMessage};
use super::parameters::Parameters;
use super::{Failure, Host, Result, Side};
use crate::fact::{Fact, file};
use crate::ingest::Offered;

/// One when the leader has stopped asking, and one for what has changed while left-out subtrees were surveyed.
const MAX_ROUNDS: usize = 2;

type Fingerprint = [u8; 16];

pub struct OrphanSwap {
    side: Side,
    salt: [u8; 32],
    /// Both sides have had the same revoked keys at some moment, or the peer is of a release that swaps no orphans.
    is_needless: bool,
    /// The last fingerprint that the follower has told.
    followers: Option<Fingerprint>,
    /// The leader's and the follower's, when the last round began.
    at_last_round: Option<(Fingerprint, Option<Fingerprint>)>,
    rounds: usize,
    round: Option<Round>,
    /// The keys that either side has named, and those of this side's that the peer has yet to ask for.
    named: BTreeSet<ShortId>,
    unserved: BTreeSet<ShortId>,
    /// Either side has declined an orphan for that reason.
    pub is_disk_full: bool,
    /// The revocations that were sent, and those that were new here.
    pub sent: u64,
    pub taken: u64,
    /// Their bytes, and those of the names.
    pub useful_bytes: u64,
}

#[derive(Default)]
struct Round {
    has_heard_names: bool,
    wanted: VecDeque<ShortId>,
    /// The keys of the last `Want`, and how many more revocations may come for them.
    awaited: BTreeSet<ShortId>,
    left: usize,
    is_done: bool,
    is_peer_done: bool,
}

/// How far the rest of the exchange has come.
#[derive(Clone, Copy)]
pub enum Rest {
    Asking,
    Surveying,
    /// It has ended, with some subtrees left out.
    Partial,
    Complete,
}

impl OrphanSwap {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            side: parameters.side,
            salt: parameters.salt,
            is_needless: !parameters.swaps_orphans,
            followers: None,
            at_last_round: None,
            rounds: 0,
            round: None,
            named: BTreeSet::new(),
            unserved: BTreeSet::new(),
            is_disk_full: false,
            sent: 0,
            taken: 0,
            useful_bytes: 0,
        }
    }

    /// The first fingerprints were the same, and those cover the revoked keys.
    pub fn note_same(&mut self) {
        self.is_needless = true;
    }

    /// Whether nothing more is to be swapped, unless another round begins.
    pub fn is_done(&self) -> bool {
        self.round.is_none() && (self.is_needless || self.rounds > 0)
    }

    /// Whether what the peer held when the meeting began has been swapped.
    pub fn has_had_round(&self) -> bool {
        self.is_done() || self.rounds > 1
    }

    pub fn memory_bytes(&self) -> usize {
        let in_round = self.round.as_ref().map_or(0, |round| round.wanted.len() + round.awaited.len());
        2 * size_of::<ShortId>() * (self.named.len() + self.unserved.len() + in_round)
    }

    /// Adds what is due to `outgoing`. Call it after the other messages have been made.
    pub fn poll(&mut self, host: &Host, rest: Rest, outgoing: &mut Vec<Message>) -> Result<()> {
        let mut say = |message| outgoing.push(Message::Orphans(message));
        match (self.side, rest) {
            _ if self.is_needless => {}
            (Side::Listener, Rest::Asking) => {}
            (Side::Listener, _) if self.round.is_none() => {
                let both = (self.fingerprint(host)?, self.followers);
                let has_changed = self.rounds < MAX_ROUNDS && self.at_last_round != Some(both);
                if self.rounds == 0 && Some(both.0) == both.1 {
                    self.is_needless = true;
                    say(OrphanMessage::Same);
                } else if self.rounds == 0 || (matches!(rest, Rest::Partial) && has_changed) {
                    self.at_last_round = Some(both);
                    say(self.begin_round(host)?);
                }
            }
            (Side::Dialer, _) if !outgoing.is_empty() => {
                let now = self.fingerprint(host)?;
                if self.followers.replace(now) != Some(now) {
                    outgoing.insert(0, Message::Orphans(OrphanMessage::Fingerprint(now)));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the messages to send in reply.
    pub fn handle(&mut self, host: &Host, message: OrphanMessage) -> Result<Vec<OrphanMessage>> {
        let replies = match (message, self.side) {
            (OrphanMessage::Fingerprint(theirs), Side::Listener) => {
                self.followers = Some(theirs);
                Vec::new()
            }
            (OrphanMessage::Same, Side::Dialer) if self.rounds == 0 => {
                self.is_needless = true;
                Vec::new()
            }
            (OrphanMessage::Names { signers, keys }, _) => self.on_names(host, &signers.0, &keys.0)?,
            (OrphanMessage::Want(List(keys)), _) => self.serve(host, &keys)?,
            (OrphanMessage::Revocations { facts, is_last }, _) => self.take(host, &facts, is_last)?,
            (OrphanMessage::Done { is_disk_full }, _) => {
                self.round.as_mut().ok_or(Failure::OUT_OF_TURN)?.is_peer_done = true;
                self.is_disk_full |= is_disk_full;
                Vec::new()
            }
            _ => return Err(Failure::OUT_OF_TURN),
        };
        self.round.take_if(|round| round.is_done && round.is_peer_done);
        Ok(replies)
    }

    fn fingerprint(&self, host: &Host) -> Result<Fingerprint> {
        let digest = host.ledger.revoked_digest(&host.view()?)?;
        Ok(blake3::keyed_hash(&self.salt, &digest).as_bytes().as_chunks().0[0])
    }

    /// Names the orphans that neither side has named yet.
    fn begin_round(&mut self, host: &Host) -> Result<OrphanMessage> {
        (self.rounds, self.round) = (self.rounds + 1, Some(Round::default()));
        let offer = host.ledger.offered_orphans()?;
        let new = offer.iter().filter(|offered| self.named.insert(offered.key)).collect_vec();
        self.unserved = new.iter().map(|offered| offered.key).collect();
        self.useful_bytes += (new.len() * size_of::<ShortId>()) as u64;
        let signers = new.iter().map(|offered| offered.signer).sorted().dedup().collect_vec();
        let place = |signer| signers.partition_point(|other| *other < signer) as u16;
        let keys = new.iter().map(|offered| (offered.key, place(offered.signer))).collect();
        Ok(OrphanMessage::Names { signers: List(signers), keys })
    }

    fn on_names(
        &mut self,
        host: &Host,
        signers: &[ShortId],
        keys: &[(ShortId, u16)],
    ) -> Result<Vec<OrphanMessage>> {
        let offered = |(key, place): &(ShortId, u16)| {
            let signer =
                signers.get(usize::from(*place)).ok_or(Failure::Protocol("an orphan has no signer"))?;
            Ok(Offered { key: *key, signer: *signer })
        };
        let mut offer = keys.iter().map(offered).collect::<Result<Vec<_>>>()?;
        offer.retain(|offered| self.named.insert(offered.key));
        self.useful_bytes += (offer.len() * size_of::<ShortId>()) as u64;
        let mut replies = Vec::new();
        if self.side == Side::Dialer && self.round.is_none() && self.rounds < MAX_ROUNDS {
            replies.push(self.begin_round(host)?);
        }
        let round = self.round.as_mut().filter(|round| !round.has_heard_names).ok_or(Failure::OUT_OF_TURN)?;
        (round.has_heard_names, round.wanted) = (true, host.ledger.wanted_orphans(&offer)?.into());
        replies.push(round.ask_on(self.is_disk_full));
        Ok(replies)
    }

    /// Each key that this side has named is served once, so a peer cannot ask without end.
    fn serve(&mut self, host: &Host, keys: &[ShortId]) -> Result<Vec<OrphanMessage>> {
        if keys.is_empty()
            || keys.len() > ORPHANS_AT_ONCE
            || !keys.iter().all(|key| self.unserved.remove(key))
        {
            return Err(Failure::Protocol("it asks for orphans that were not offered"));
        }
        let (view, mut files) = (host.view()?, vec![Vec::new()]);
        for key in keys {
            // Nearly always one. A thief can find two keys that begin alike, but hardly more.
            for record in view.revoking_any(key)?.take(2) {
                let entry = file::encode(record?.fact.revocation());
                (self.sent, self.useful_bytes) = (self.sent + 1, self.useful_bytes + entry.len() as u64);
                match files.last_mut().filter(|file| file.len() < ORPHANS_MESSAGE_BYTES) {
                    Some(file) => file.extend(entry),
                    None => files.push(entry),
                }
            }
        }
        let last = files.len() - 1;
        let message = |(place, facts): (usize, Vec<u8>)| OrphanMessage::Revocations {
            facts: facts.into(),
            is_last: place == last,
        };
        Ok(files.into_iter().enumerate().map(message).collect())
    }

    fn take(&mut self, host: &Host, facts: &[u8], is_last: bool) -> Result<Vec<OrphanMessage>> {
        const UNASKED: Failure = Failure::Protocol("it sends orphans that were not asked for");
        let round = self.round.as_mut().filter(|round| !round.awaited.is_empty()).ok_or(UNASKED)?;
        let is_awaited = |fact: &Fact| {
            let start = fact.as_revocation().and_then(|revocation| revocation.key.0.first_chunk());
            start.is_some_and(|start| round.awaited.contains(start))
        };
        let decode = |entry: std::result::Result<_, _>| {
            entry.ok().and_then(|bytes| Fact::decode(bytes).ok()).filter(is_awaited)
        };
        let facts: Vec<Fact> = file::entries(facts).map(decode).collect::<Option<_>>().ok_or(UNASKED)?;
        round.left = round.left.checked_sub(facts.len().max(1)).ok_or(UNASKED)?;
        let taken = host.ledger.take_orphans(&facts)?;
        (self.taken, self.useful_bytes) = (self.taken + taken.new, self.useful_bytes + taken.new_bytes);
        self.is_disk_full |= taken.is_disk_full;
        if taken.is_disk_full && taken.new == 0 {
            round.wanted.clear();
        }
        Ok(Vec::from_iter(is_last.then(|| round.ask_on(self.is_disk_full))))
    }
}

impl Round {
    fn ask_on(&mut self, is_disk_full: bool) -> OrphanMessage {
        let keys = self.wanted.drain(..self.wanted.len().min(ORPHANS_AT_ONCE)).collect_vec();
        (self.awaited, self.left, self.is_done) =
            (keys.iter().copied().collect(), 2 * keys.len(), keys.is_empty());
        if self.is_done { OrphanMessage::Done { is_disk_full } } else { OrphanMessage::Want(List(keys)) }
    }
}
