//! Swaps the unattached revocations, once all else has been asked about. `ingest/unattached` says what they are, and which
//! may cross.
//!
//! The follower tells the leader a fingerprint of its revoked keys. If the leader never has the same, there is a
//! **round**: each side names its unattached revocations, and asks for those that it lacks.
//!
//! No answer rests on an unattached revocation until its key is enrolled, so agreements do not wait for the round. But
//! without it the meeting is not complete, and nobody catches up. A meeting that ends before the round is partial only
//! if the two sides have told each other that they hold the same unattached revocations. Listing those can take seconds
//! after a flood, so the first round waits until the listing is done or holds up nothing else.
//!
//! A new device answers long before all has been asked about. So it has an **early** round with the key that briefs it.
//!
//! A round is bounded. The prepaid revocations that it leaves out are found afterwards, by `checking`.

mod checking;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use itertools::Itertools;

use super::cross_check::CheckMessage;
use super::unattached_inquiry::{self, Inquiry};
use super::unattached_pages::{self, Lot, Reserve, pack, tag, unpack};
use crate::fact::{Fact, Key, file};
use crate::ingest::{
    NAMES_IN_PAGE, Offered, Page, RevokedSubkeys, RoundInputs, UnattachedOffer, UnattachedTaken,
};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{
    KEYS_IN_INQUIRY, LEAST_LISTING_READS, LISTING_READS, LISTING_READS_PER_FACT, MAX_INQUIRIES,
    MAX_UNATTACHED_PAGES, PAGES_AT_ONCE, UNATTACHED_AT_ONCE, UNATTACHED_MESSAGE_BYTES,
};
use crate::meeting::message::{Message, MoreUnattached, UnattachedMessage};
use crate::meeting::parameters::{KeysDigest, Parameters};
use crate::meeting::{Failure, Host, Result, Side};
use crate::platform::work;
use crate::store::Position;
use checking::Checking;

/// One round when the leader has stopped asking, and one for what has changed until all else was done.
const MAX_ROUNDS: usize = 2;

type Fingerprint = [u8; 16];

#[derive(Clone, Copy, PartialEq)]
enum Early {
    Unwanted,
    Wanted,
    /// The leader has said that the next round, or the present one, is the early one.
    Announced,
    Over,
}

pub struct UnattachedSwap {
    side: Side,
    salt: [u8; 32],
    keys_digest: KeysDigest,
    peer: Option<Key>,
    is_peer_partial: bool,
    /// Both sides have had the same revoked keys at some moment, or the leader has said that no round follows.
    is_needless: bool,
    /// It is needless only because an earlier meeting's round was in vain.
    is_spared: bool,
    /// The last fingerprint that the follower has told.
    followers: Option<Fingerprint>,
    /// The leader's and the follower's fingerprints, when the last round began.
    at_last_round: Option<(Fingerprint, Option<Fingerprint>)>,
    /// What the leader's fingerprint would be if only this meeting's revocations had come since. `None` once others are
    /// known to have come.
    expected: Option<Fingerprint>,
    rounds: usize,
    early: Early,
    is_hurried: bool,
    /// The revoked admins and devices are agreed, so both sides know the signers that are revoked.
    pub revoked_members_reconciled: bool,
    /// The live admins and devices have crossed too.
    pub knows_signers: bool,
    /// An unattached revocation has found no room before that, and may find some once its signer or others have
    /// crossed.
    lacked_signers: bool,
    /// Before the first round: a fingerprint of this side's unattached revocations, the last that it has told, and the
    /// peer's.
    held: Option<Fingerprint>,
    held_as_told: Option<Fingerprint>,
    held_by_peer: Option<Fingerprint>,
    /// The reads that this meeting has spent on the list while it had other things to do, and the new facts that
    /// justify them.
    listing_reads: u64,
    new_facts: u64,
    /// The end of the view whose list it has worked for since it had nothing else to do.
    listing_to: Option<Position>,
    /// The leader's first `Names`, while the follower has no offer. All is as if they were still on their way.
    put_off: Option<UnattachedMessage>,
    /// The leader has heard something since it last considered a further round.
    has_news: bool,
    round: Option<Round>,
    check: Checking,
    /// This side's inputs of a round that has brought nothing, until the cross-check has ended.
    in_vain: Option<RoundInputs>,
    /// This side's, as of the last round, and those of its pages that the peer has yet to ask for.
    offer: Arc<UnattachedOffer>,
    unserved: Vec<(ShortId, Page)>,
    /// Whether this side names its revoked subkeys too, whether in pages, and those of the last round.
    pub names_subkeys: bool,
    may_page_subkeys: bool,
    subkeys: Arc<RevokedSubkeys>,
    /// What the peer has said ahead of its next offer.
    more: Option<MoreUnattached>,
    /// The keys that either side has named outside a page.
    named: BTreeSet<ShortId>,
    /// Those that this side has asked for, and those that the peer has.
    asked: BTreeSet<ShortId>,
    served: BTreeSet<ShortId>,
    /// How many of the revocations that this side has asked for are not prepaid.
    unpaid: usize,
    /// The same below each revoked key, since the first usual round began. A second round may offer others from there.
    unpaid_below: BTreeMap<Key, usize>,
    /// Either side has declined an unattached revocation for that reason.
    pub is_disk_full: bool,
    /// The revocations that were sent, and those that were new here.
    pub sent: u64,
    pub taken: u64,
    /// Their bytes, and those of the names.
    pub useful_bytes: u64,
}

#[derive(Default)]
struct Round {
    /// This side's, for as long as the round may be remembered as one in vain.
    inputs: Option<RoundInputs>,
    has_heard_names: bool,
    /// The peer's names that are still to be gone through, and how many pages of the first lot are on their way.
    lots: VecDeque<Lot>,
    pages_awaited: usize,
    reserve: Reserve,
    inquiry: Option<Inquiry>,
    inquiries_answered: usize,
    fetching: Fetching,
    is_done: bool,
    is_peer_done: bool,
}

#[derive(Default)]
struct Fetching {
    wanted: VecDeque<ShortId>,
    /// The keys of the last `Want`, and how many more revocations may come for them.
    awaited: BTreeSet<ShortId>,
    left: usize,
}

impl Fetching {
    fn len(&self) -> usize {
        self.wanted.len() + self.awaited.len()
    }

    fn next_want(&mut self) -> Option<UnattachedMessage> {
        let keys = self.wanted.drain(..self.wanted.len().min(UNATTACHED_AT_ONCE)).collect_vec();
        (self.awaited, self.left) = (keys.iter().copied().collect(), 2 * keys.len());
        (!keys.is_empty()).then_some(UnattachedMessage::Want(List(keys)))
    }

    fn decode(&mut self, facts: &[u8], is_last: bool) -> Option<Vec<Fact>> {
        let is_awaited = |fact: &Fact| {
            let start = fact.as_revocation().and_then(|revocation| revocation.key.0.first_chunk());
            start.is_some_and(|start| self.awaited.contains(start))
        };
        let decode = |entry: std::result::Result<_, _>| {
            entry.ok().and_then(|bytes| Fact::decode(bytes).ok()).filter(is_awaited)
        };
        let facts: Vec<Fact> = file::entries(facts).map(decode).collect::<Option<_>>()?;
        self.left = self.left.checked_sub(facts.len().max(1))?;
        if is_last {
            (self.awaited, self.left) = Default::default();
        }
        Some(facts)
    }
}

/// How far the rest of the exchange has come.
#[derive(Clone, Copy)]
pub enum Rest {
    Asking,
    Surveying,
    /// It has ended, with some subtrees left out.
    Partial,
    Complete,
    /// Nothing differed from the start, so the follower may hang up after one round.
    Same,
}

impl UnattachedSwap {
    pub fn new(parameters: &Parameters, awaits_briefing: bool) -> Self {
        Self {
            side: parameters.side,
            salt: parameters.salt,
            keys_digest: parameters.keys_digest,
            peer: parameters.peer.last().copied(),
            is_peer_partial: parameters.is_peer_partial,
            is_needless: false,
            is_spared: false,
            followers: None,
            at_last_round: None,
            expected: None,
            rounds: 0,
            early: if awaits_briefing && parameters.knows_further_unattached {
                Early::Wanted
            } else {
                Early::Unwanted
            },
            is_hurried: false,
            revoked_members_reconciled: false,
            knows_signers: false,
            lacked_signers: false,
            held: None,
            held_as_told: None,
            held_by_peer: None,
            listing_reads: 0,
            new_facts: 0,
            listing_to: None,
            put_off: None,
            has_news: false,
            round: None,
            check: Checking::default(),
            in_vain: None,
            offer: Arc::default(),
            unserved: Vec::new(),
            names_subkeys: false,
            may_page_subkeys: parameters.knows_further_unattached,
            subkeys: Arc::default(),
            more: None,
            named: BTreeSet::new(),
            asked: BTreeSet::new(),
            served: BTreeSet::new(),
            unpaid: 0,
            unpaid_below: BTreeMap::new(),
            is_disk_full: false,
            sent: 0,
            taken: 0,
            useful_bytes: 0,
        }
    }

    /// The first fingerprints were the same, and those cover the revoked keys or a round in vain.
    pub fn note_same(&mut self, rests_on_vain_round: bool) {
        (self.is_needless, self.is_spared) = (true, rests_on_vain_round);
    }

    /// For a follower whose leader will not stop asking. It calls for the early round, and needs no other once all
    /// `is_agreed` and both sides hold the same unattached revocations.
    pub fn do_without_last_round(&mut self, is_agreed: bool) {
        if self.may_page_subkeys
            && !std::mem::replace(&mut self.is_hurried, true)
            && self.early == Early::Unwanted
        {
            self.early = Early::Wanted;
        }
        self.is_needless |= is_agreed && self.rounds == 0 && self.is_none_lacking();
    }

    /// Whether nothing more is to be swapped, unless another round begins.
    pub fn is_done(&self) -> bool {
        self.round.is_none() && (self.is_needless || self.rounds > 0)
    }

    /// Whether either side has yet to end its cross-check.
    pub fn is_checking(&self) -> bool {
        !self.check.is_done()
    }

    /// Whether the peer is known to have held no revocation at link-up that this side lacks. `Same` after a round does
    /// not show that: it only says that no further round follows.
    pub fn has_all_of_peers(&self) -> bool {
        !self.is_spared && self.is_needless && self.rounds == 0
    }

    pub fn has_begun(&self) -> bool {
        self.rounds > 0 || self.early == Early::Over
    }

    /// Whether this side has the unattached revocations that the peer held at link-up, as far as a round brings them.
    pub fn has_peers(&self) -> bool {
        let has_them_early = self.early == Early::Over && !self.lacked_signers;
        !self.is_disk_full && (has_them_early || self.has_had_round() || self.is_none_lacking())
    }

    /// Whether what the peer held when the meeting began has been swapped.
    pub fn has_had_round(&self) -> bool {
        self.is_done() || self.rounds > 1
    }

    /// Whether the leader has yet to begin a further round, or to say that none follows. It does once all is agreed.
    pub fn awaits_leader(&self) -> bool {
        self.side == Side::Dialer && !self.is_needless && self.rounds < MAX_ROUNDS
    }

    /// Whether the next [`Self::poll`] may begin a further round.
    pub fn may_go_on(&self) -> bool {
        self.has_news && !self.is_needless && self.rounds < MAX_ROUNDS
    }

    /// Whether it is known before any round that neither side lacks an unattached revocation of the other.
    pub fn is_none_lacking(&self) -> bool {
        self.is_needless || (self.held.is_some() && self.held == self.held_by_peer)
    }

    /// Takes this side's unattached revocations anew, from the first time that this `is_due`.
    pub fn review(&mut self, host: &Host, is_due: bool, new_facts: u64) -> Result<()> {
        self.new_facts = new_facts;
        if !self.is_needless && self.rounds == 0 && (self.held.is_some() || is_due) {
            let digest =
                self.list_a_little(|reads| host.ledger.unattached_list.digest(host.ledger.store(), reads))?;
            let digest = digest.filter(|_| !self.names_subkeys);
            self.held = Some(digest.map_or_else(|| self.unlisted(), |digest| self.salted(&digest)));
        }
        Ok(())
    }

    /// Stands for a list that is behind, or is not all that will be named. It takes back what was told before, and
    /// matches nothing that the peer tells.
    fn unlisted(&self) -> Fingerprint {
        self.salted(&[u8::from(self.side == Side::Listener); 32])
    }

    fn list_a_little<T>(&mut self, list: impl FnOnce(u64) -> T) -> T {
        let left =
            (LISTING_READS + LISTING_READS_PER_FACT * self.new_facts).saturating_sub(self.listing_reads);
        let before = work::so_far().reads;
        let result = list(left.max(LEAST_LISTING_READS));
        self.listing_reads += (work::so_far().reads - before).saturating_sub(LEAST_LISTING_READS);
        result
    }

    /// Whether the first round can begin without holding up anything else. Once nothing else is left, each call does one
    /// piece of the listing, so that the meeting can end with its link.
    fn may_begin(&mut self, host: &Host, is_quiet: bool) -> Result<bool> {
        Ok(if is_quiet {
            host.ledger.unattached_list.finish_pass(host.ledger.store(), &mut self.listing_to)?
        } else {
            self.list_a_little(|reads| host.ledger.unattached_list.can_offer(host.ledger.store(), reads))?
        })
    }

    /// Tells the peer nothing new. But only a call that has sent something is sure to be followed by another.
    fn still_listing(&self) -> UnattachedMessage {
        UnattachedMessage::Held(self.held.unwrap_or_else(|| self.unlisted()))
    }

    pub fn memory_bytes(&self) -> usize {
        let in_round = self.round.as_ref().map_or(0, |round| {
            let in_lots: usize = round.lots.iter().map(|lot| lot.names.len() + lot.unheard.len()).sum();
            in_lots + round.fetching.len()
        });
        let keys = self.named.len() + self.asked.len() + self.served.len() + in_round;
        let inquiry =
            self.round.as_ref().and_then(|round| round.inquiry.as_ref()).map_or(0, Inquiry::memory_bytes);
        let more = self.more.as_ref().map_or(0, |more| size_of_val(&more.strangers.0[..]));
        let put_off = self.put_off.clone().map_or(0, |names| Message::Unattached(names).memory_bytes());
        let groups = 2 * size_of::<(Key, usize)>() * self.unpaid_below.len();
        let lists = size_of_val(&self.unserved[..]) + groups + self.check.memory_bytes();
        2 * size_of::<ShortId>() * keys + lists + inquiry + more + put_off
    }

    /// Adds what is due to `outgoing`. Call it after the other messages have been made. It `is_quiet` if no earlier ones
    /// wait. If any do, another call follows once they have left.
    pub fn poll(
        &mut self,
        host: &Host,
        rest: Rest,
        is_quiet: bool,
        outgoing: &mut Vec<Message>,
    ) -> Result<()> {
        self.has_news &= !matches!(rest, Rest::Complete);
        if std::mem::replace(&mut self.held_as_told, self.held) != self.held {
            outgoing.splice(..0, self.held.map(UnattachedMessage::Held).map(Message::Unattached));
        }
        let is_quiet = is_quiet && outgoing.is_empty();
        if self.put_off.is_some()
            && self.may_begin(host, is_quiet)?
            && let Some(names) = self.put_off.take()
        {
            outgoing.extend(self.reply(host, rest, names)?.into_iter().map(Message::Unattached));
        } else if self.put_off.is_some() && is_quiet {
            outgoing.push(Message::Unattached(self.still_listing()));
        }
        if self.early == Early::Wanted && matches!(rest, Rest::Asking) {
            outgoing.extend(self.call_for_early_round(host, is_quiet)?.into_iter().map(Message::Unattached));
        }
        let mut say = |message| outgoing.push(Message::Unattached(message));
        match (self.side, rest) {
            _ if self.is_needless => {}
            (Side::Listener, Rest::Asking) => {}
            (Side::Listener, _) if self.round.is_none() => {
                let both = (self.fingerprint(host)?, self.followers);
                let has_changed = self.rounds < MAX_ROUNDS && self.at_last_round != Some(both);
                if self.rounds == 0 && Some(both.0) == both.1 {
                    self.is_needless = true;
                    say(UnattachedMessage::Same);
                } else if self.rounds == 0 && !self.may_begin(host, is_quiet)? {
                    // The last agreements and acknowledgements leave first.
                    if is_quiet {
                        say(self.still_listing());
                    }
                } else if self.rounds == 0 || (matches!(rest, Rest::Partial) && has_changed) {
                    (self.at_last_round, self.expected) = (Some(both), Some(both.0));
                    self.begin_round(host, rest)?.into_iter().for_each(say);
                } else if matches!(rest, Rest::Complete)
                    && has_changed
                    && ![both.1, self.expected].contains(&Some(both.0))
                {
                    // A side that has heard that a sponsor is revoked drops the revocations below that sponsor, which
                    // the other side may not have named yet. This message goes ahead of the last agreement, with which
                    // the follower would be complete.
                    let place = outgoing.iter().rposition(|said| matches!(said, Message::Unattached(_)));
                    let place = place.map_or(0, |last| last + 1);
                    outgoing.splice(
                        place..place,
                        self.begin_round(host, rest)?.into_iter().map(Message::Unattached),
                    );
                } else if matches!(rest, Rest::Complete) && self.rounds < MAX_ROUNDS {
                    self.is_needless = true;
                    say(UnattachedMessage::Same);
                }
            }
            // Further messages follow a partial follower's first, unless the meeting is idle and needs none of this.
            (Side::Dialer, _)
                if outgoing
                    .iter()
                    .any(|said| matches!(said, Message::Keeps(_) | Message::Everything { .. })) => {}
            (Side::Dialer, _) if !outgoing.is_empty() => {
                let now = self.fingerprint(host)?;
                let before = self.followers.replace(now);
                if before != Some(now) {
                    outgoing.insert(0, Message::Unattached(UnattachedMessage::Fingerprint(now)));
                }
                if before.is_none() {
                    outgoing.insert(0, Message::Unattached(UnattachedMessage::Check(CheckMessage::Able)));
                }
            }
            _ => {}
        }
        outgoing.extend(self.check_on(host, is_quiet && outgoing.is_empty())?.map(Message::Unattached));
        self.remember_if_in_vain(host);
        Ok(())
    }

    fn remember_if_in_vain(&mut self, host: &Host) {
        if let (Some(inputs), Some(peer)) = (self.in_vain.take_if(|_| self.check.is_done()), &self.peer)
            && self.asked.is_empty()
            && self.served.is_empty()
            && !self.check.has_skipped
        {
            host.ledger.remember_vain_round(inputs, peer, &self.salt);
        }
    }

    fn call_for_early_round(&mut self, host: &Host, is_quiet: bool) -> Result<Vec<UnattachedMessage>> {
        if self.rounds > 0 || self.held.is_none() || self.is_none_lacking() {
            return Ok(Vec::new());
        }
        if self.side == Side::Dialer {
            self.early = Early::Unwanted;
            return Ok(vec![UnattachedMessage::Early]);
        }
        if !(self.revoked_members_reconciled
            && self.held_by_peer.is_some()
            && self.may_begin(host, is_quiet)?)
        {
            return Ok(Vec::new());
        }
        self.early = Early::Announced;
        Ok([UnattachedMessage::Early].into_iter().chain(self.begin_round(host, Rest::Asking)?).collect())
    }

    /// Returns the messages to send in reply.
    pub fn handle(
        &mut self,
        host: &Host,
        rest: Rest,
        message: UnattachedMessage,
    ) -> Result<Vec<UnattachedMessage>> {
        if self.put_off.is_some() {
            return Err(Failure::OUT_OF_TURN);
        }
        let is_first = self.side == Side::Dialer
            && self.rounds == 0
            && matches!(message, UnattachedMessage::Names { .. });
        if is_first && !self.may_begin(host, false)? {
            // Saying so ends this call before the long work, so that what was agreed in it counts at once.
            (self.put_off, self.held, self.held_as_told) = (Some(message), Some(self.unlisted()), None);
            return Ok(Vec::new());
        }
        self.reply(host, rest, message)
    }

    fn reply(
        &mut self,
        host: &Host,
        rest: Rest,
        message: UnattachedMessage,
    ) -> Result<Vec<UnattachedMessage>> {
        self.has_news = self.side == Side::Listener;
        let replies = match (message, self.side) {
            (UnattachedMessage::Fingerprint(theirs), Side::Listener) => {
                self.followers = Some(theirs);
                Vec::new()
            }
            (UnattachedMessage::Held(theirs), _) => {
                self.held_by_peer = Some(theirs);
                Vec::new()
            }
            (UnattachedMessage::Early, side) if self.rounds == 0 && self.early != Early::Over => {
                self.early = if side == Side::Listener { Early::Wanted } else { Early::Announced };
                Vec::new()
            }
            // A round has begun meanwhile.
            (UnattachedMessage::Early, Side::Listener) => Vec::new(),
            (UnattachedMessage::Same, Side::Dialer) if self.round.is_none() => {
                self.is_needless = true;
                Vec::new()
            }
            (UnattachedMessage::Names { signers, keys, chosen, further }, _) => {
                self.on_names(host, rest, unpack(&signers.0, &keys.0)?, &chosen.0, &further.0)?
            }
            (UnattachedMessage::More(more), _) => {
                self.more = Some(more);
                Vec::new()
            }
            (UnattachedMessage::Inquire(List(hints)), _) => vec![self.answer(&hints)?],
            (UnattachedMessage::Check(message), _) => self.hear_check(host, message)?,
            (UnattachedMessage::Found { keys, .. }, _) if self.check.is_waiting => {
                self.on_found_by_check(host, &keys.0)?;
                Vec::new()
            }
            (UnattachedMessage::Found { keys, pages }, _) => vec![self.on_found(host, &keys.0, &pages.0)?],
            (UnattachedMessage::WantPages(List(tags)), _) => self.serve_pages(&tags)?,
            (UnattachedMessage::Page { signers, keys }, _) => {
                self.on_page(host, &unpack(&signers.0, &keys.0)?)?
            }
            (UnattachedMessage::Want(List(keys)), _) => self.serve(host, &keys)?,
            (UnattachedMessage::Revocations { facts, is_last }, _) => self.take(host, &facts, is_last)?,
            (UnattachedMessage::Done { is_disk_full }, _) => {
                self.round.as_mut().ok_or(Failure::OUT_OF_TURN)?.is_peer_done = true;
                self.is_disk_full |= is_disk_full;
                Vec::new()
            }
            _ => return Err(Failure::OUT_OF_TURN),
        };
        let ended = self.round.take_if(|round| round.is_done && round.is_peer_done);
        self.in_vain = self.in_vain.or(ended.as_ref().and_then(|round| round.inputs));
        self.remember_if_in_vain(host);
        if ended.is_some() && self.early == Early::Announced {
            // A name that found no room may find some once its signer has crossed.
            (self.early, self.rounds, self.named) = (Early::Over, 0, BTreeSet::new());
            self.unpaid_below.clear();
        }
        Ok(replies)
    }

    fn fingerprint(&self, host: &Host) -> Result<Fingerprint> {
        Ok(self.salted(&self.keys_digest.of(&host.view()?)))
    }

    fn salted(&self, digest: &[u8; 32]) -> Fingerprint {
        blake3::keyed_hash(&self.salt, digest).as_bytes().as_chunks().0[0]
    }

    /// Makes this side's offer, without the first names that either side has given already.
    fn begin_round(&mut self, host: &Host, rest: Rest) -> Result<Vec<UnattachedMessage>> {
        let is_plain = self.rounds == 0 && self.early == Early::Unwanted && !self.names_subkeys;
        let is_agreed = matches!(rest, Rest::Complete);
        // Taken first, so that whatever arrives during the round outdates them.
        let inputs =
            if is_plain && is_agreed { Some(host.ledger.round_inputs(&host.view()?)?) } else { None };
        (self.rounds, self.round) = (self.rounds + 1, Some(Round { inputs, ..Round::default() }));
        self.offer = host.offered_unattached()?;
        let is_checked = self.check.is_peer_able && self.early != Early::Announced;
        if self.names_subkeys {
            // Release 0.2.0 asks for all that are named. A partial peer's cross-check takes fewer bytes than pages do.
            let are_paged = self.may_page_subkeys && !(is_checked && self.is_peer_partial);
            let room = if are_paged { MAX_UNATTACHED_PAGES } else { 0 };
            self.subkeys = host.ledger.revoked_subkeys(
                room.saturating_sub(self.offer.chosen.len()),
                &self.salt,
                &host.pause(),
            )?;
        }
        let tag = |page| tag(&self.salt, page);
        self.unserved =
            self.offer.pages().chain(&self.subkeys.pages).map(|page| (tag(page), page.clone())).collect();
        let drawn = self.offer.drawn(&self.salt).filter(|_| self.may_page_subkeys);
        let first = self.offer.first.iter().chain(&self.subkeys.first).copied().chain(drawn);
        let new = first.filter(|name| self.named.insert(name.key)).collect_vec();
        self.useful_bytes += ((new.len() + self.unserved.len()) * size_of::<ShortId>()) as u64;
        let ((signers, keys), groups) = (pack(&new), self.offer.further.iter().zip(0..=u8::MAX));
        let further = groups.flat_map(|(pages, group)| pages.iter().map(move |page| (tag(page), group)));
        let chosen = self.offer.chosen.iter().chain(&self.subkeys.pages).map(tag).collect();
        let names = UnattachedMessage::Names { signers, keys, chosen, further: further.collect() };
        let more = unattached_inquiry::announce(host, &self.salt, &self.offer, is_agreed)?;
        let sizes = if is_checked { self.offer_check(host, more.is_some())? } else { None };
        Ok(sizes.into_iter().chain(more.map(UnattachedMessage::More)).chain([names]).collect())
    }

    fn on_names(
        &mut self,
        host: &Host,
        rest: Rest,
        mut first: Vec<Offered>,
        chosen: &[ShortId],
        further: &[(ShortId, u8)],
    ) -> Result<Vec<UnattachedMessage>> {
        first.retain(|name| self.named.insert(name.key));
        self.useful_bytes += ((first.len() + chosen.len() + further.len()) * size_of::<ShortId>()) as u64;
        let mut replies = Vec::new();
        if self.side == Side::Dialer && self.round.is_none() && self.rounds < MAX_ROUNDS {
            replies = self.begin_round(host, rest)?;
        }
        let round = self.round.as_mut().filter(|round| !round.has_heard_names).ok_or(Failure::OUT_OF_TURN)?;
        let known = (&*self.offer, host.ledger);
        let tags = BTreeSet::from_iter(chosen.iter().chain(further.iter().map(|(tag, _)| tag)));
        let has_the_rest =
            self.more.as_ref().map_or(self.offer.is_whole, |more| more.digest == self.offer.digest);
        // Two with no pages have short rounds, and two with the same unattached revocations need none.
        if has_the_rest && tags == self.unserved.iter().map(|(tag, _)| tag).collect() {
            round.inputs = None;
        }
        round.has_heard_names = true;
        round.inquiry = self.more.take().map(|more| Inquiry::new(self.salt, self.peer, more, &self.offer));
        let skip = |unheard: &mut Vec<_>| {
            let all = unheard.len();
            round.inquiry.as_mut().map_or(Ok(()), |it| it.skip_strangers(host, unheard))?;
            self.lacked_signers |= unheard.len() < all && !self.knows_signers;
            Ok(())
        };
        (round.lots, round.reserve) =
            unattached_pages::plan(&self.salt, known, first, chosen, further, skip)?;
        replies.push(self.ask_on(host)?);
        Ok(replies)
    }

    fn answer(&mut self, hints: &[[u8; 3]]) -> Result<UnattachedMessage> {
        let round = self.round.as_mut().ok_or(Failure::OUT_OF_TURN)?;
        round.inquiries_answered += 1;
        if round.inquiries_answered > MAX_INQUIRIES || !(1..=KEYS_IN_INQUIRY).contains(&hints.len()) {
            return Err(Failure::Protocol("it asks about too many orphans, or about none"));
        }
        let (keys, pages) = unattached_inquiry::answer(&self.salt, &self.offer, hints);
        self.useful_bytes += size_of_val(hints) as u64;
        Ok(UnattachedMessage::Found { keys, pages })
    }

    fn on_found(&mut self, host: &Host, keys: &[ShortId], pages: &[ShortId]) -> Result<UnattachedMessage> {
        let round = self.round.as_mut().ok_or(Failure::OUT_OF_TURN)?;
        round.lots.extend(round.inquiry.as_mut().ok_or(Failure::OUT_OF_TURN)?.on_found(host, keys, pages)?);
        self.ask_on(host)
    }

    /// Each page is served once.
    fn serve_pages(&mut self, tags: &[ShortId]) -> Result<Vec<UnattachedMessage>> {
        const NOT_OFFERED: Failure = Failure::Protocol("it asks for pages that were not offered");
        if !(1..=PAGES_AT_ONCE).contains(&tags.len()) {
            return Err(NOT_OFFERED);
        }
        let serve = |wanted: &ShortId| {
            let place = self.unserved.iter().position(|(tag, _)| tag == wanted).ok_or(NOT_OFFERED)?;
            let (signers, keys) = pack(&self.unserved.swap_remove(place).1.names);
            self.useful_bytes += (keys.0.len() * size_of::<ShortId>()) as u64;
            Ok(UnattachedMessage::Page { signers, keys })
        };
        tags.iter().map(serve).collect()
    }

    fn on_page(&mut self, host: &Host, names: &[Offered]) -> Result<Vec<UnattachedMessage>> {
        const UNASKED: Failure = Failure::Protocol("it sends a page that was not asked for");
        let round = self.round.as_mut().filter(|_| names.len() <= NAMES_IN_PAGE).ok_or(UNASKED)?;
        round.pages_awaited = round.pages_awaited.checked_sub(1).ok_or(UNASKED)?;
        round.lots.front_mut().ok_or(UNASKED)?.names.extend(names);
        host.ledger.remember_page(Page::of(names));
        self.useful_bytes += (names.len() * size_of::<ShortId>()) as u64;
        (round.pages_awaited == 0).then(|| self.ask_on(host)).into_iter().collect()
    }

    /// Each unattached revocation is served once, so a peer cannot ask without end.
    fn serve(&mut self, host: &Host, keys: &[ShortId]) -> Result<Vec<UnattachedMessage>> {
        let is_offered = |key| {
            self.offer.keys.binary_search(key).is_ok()
                || self.subkeys.keys.contains(key)
                || self.check.holder.as_ref().is_some_and(|holder| holder.has(key))
        };
        if keys.is_empty()
            || keys.len() > UNATTACHED_AT_ONCE
            || !keys.iter().all(|key| is_offered(key) && self.served.insert(*key))
        {
            return Err(Failure::Protocol("it asks for orphans that were not offered"));
        }
        let (view, mut files) = (host.view()?, vec![Vec::new()]);
        for key in keys {
            // Nearly always one. A thief can find two keys that begin alike, but hardly more.
            for record in view.revoking_any(key)?.take(2) {
                let entry = file::encode(record?.fact.revocation());
                (self.sent, self.useful_bytes) = (self.sent + 1, self.useful_bytes + entry.len() as u64);
                match files.last_mut().filter(|file| file.len() < UNATTACHED_MESSAGE_BYTES) {
                    Some(file) => file.extend(entry),
                    None => files.push(entry),
                }
            }
        }
        let last = files.len() - 1;
        let message = |(place, facts): (usize, Vec<u8>)| UnattachedMessage::Revocations {
            facts: facts.into(),
            is_last: place == last,
        };
        Ok(files.into_iter().enumerate().map(message).collect())
    }

    fn take(&mut self, host: &Host, facts: &[u8], is_last: bool) -> Result<Vec<UnattachedMessage>> {
        const UNASKED: Failure = Failure::Protocol("it sends orphans that were not asked for");
        let fetching = match &mut self.round {
            Some(round) if !self.check.is_waiting => &mut round.fetching,
            _ => &mut self.check.fetching,
        };
        let facts = fetching.decode(facts, is_last).ok_or(UNASKED)?;
        let taken = self.store(host, &facts)?;
        (self.taken, self.useful_bytes) = (self.taken + taken.new, self.useful_bytes + taken.new_bytes);
        self.is_disk_full |= taken.is_disk_full;
        self.lacked_signers |= taken.left_strangers && !self.knows_signers;
        if self.check.is_waiting {
            self.check.is_waiting = !is_last;
            return Ok(Vec::new());
        }
        // A request's worth goes to the write-ahead log, also if the first names were fewer.
        let stops = taken.is_disk_full && taken.new == 0 && self.asked.len() >= UNATTACHED_AT_ONCE;
        if let Some(round) = self.round.as_mut().filter(|_| stops) {
            round.fetching.wanted.clear();
            round.lots.clear();
            (round.reserve, round.inquiry) = Default::default();
        }
        is_last.then(|| self.ask_on(host)).into_iter().collect()
    }

    fn store(&mut self, host: &Host, facts: &[Fact]) -> Result<UnattachedTaken> {
        let is_as_expected = self.expected.is_some() && self.expected == Some(self.fingerprint(host)?);
        let taken = if self.check.is_of_withheld() {
            let taken = host.ledger.take_revocations_of_cut_off(facts, &host.pause())?;
            self.check.has_skipped |= taken.is_disk_full;
            UnattachedTaken { is_disk_full: false, ..taken }
        } else {
            host.ledger.take_unattached(facts, &host.pause())?
        };
        self.expected = is_as_expected.then(|| self.fingerprint(host)).transpose()?;
        Ok(taken)
    }

    /// Asks for the next unattached revocations, or else for the next pages, or else about its dead keys.
    fn ask_on(&mut self, host: &Host) -> Result<UnattachedMessage> {
        let round = self.round.as_mut().ok_or(Failure::OUT_OF_TURN)?;
        loop {
            if let Some(want) = round.fetching.next_want() {
                return Ok(want);
            }
            let Some(mut lot) = round.lots.pop_front().or_else(|| round.reserve.next_lot()) else {
                if let Some(inquiry) = &mut round.inquiry
                    && let Some(hints) = inquiry.next(host, !round.reserve.is_empty())?
                {
                    self.useful_bytes += size_of_val(&hints[..]) as u64;
                    return Ok(UnattachedMessage::Inquire(List(hints)));
                }
                if let Some(inquiry) = round.inquiry.as_mut().filter(|_| self.check.is_due()) {
                    self.check.has_unheard |= inquiry.has_unheard(!round.reserve.is_empty());
                    self.check.inquired.extend(inquiry.covered.drain(..));
                }
                let is_exhaustive =
                    |it: &Inquiry| it.leaves_nothing_to_draws(self.is_peer_partial, self.check.is_due());
                // Otherwise a round with another salt could bring more.
                if !(round.reserve.is_empty() && round.inquiry.as_ref().is_none_or(is_exhaustive)) {
                    round.inputs = None;
                }
                round.is_done = true;
                return Ok(UnattachedMessage::Done { is_disk_full: self.is_disk_full });
            };
            if !lot.unheard.is_empty() {
                round.pages_awaited = lot.unheard.len().min(PAGES_AT_ONCE);
                let tags = lot.unheard.drain(..round.pages_awaited).collect();
                round.lots.push_front(lot);
                return Ok(UnattachedMessage::WantPages(tags));
            }
            let new = lot.names.iter().filter(|name| !self.asked.contains(&name.key));
            let new = new.unique_by(|name| name.key).copied().collect_vec();
            if !new.is_empty() {
                let most = self.unpaid + lot.most_wanted(&self.asked, self.unpaid, host.caps());
                // The keys keep the fair order of the offer, so that no flood goes ahead because it is prepaid.
                let (wanted, left_strangers) = host.ledger.wanted_unattached(&new, &host.pause())?;
                self.lacked_signers |= left_strangers && !self.knows_signers;
                for unattached_revocation in wanted {
                    let taken =
                        unattached_revocation.below.map(|key| self.unpaid_below.entry(key).or_default());
                    let is_spent = taken.as_ref().is_some_and(|it| **it >= host.caps().unattached_per_group);
                    if unattached_revocation.is_paid || (self.unpaid < most && !(is_spent && self.rounds > 1))
                    {
                        taken.into_iter().for_each(|taken| *taken += 1);
                        round.fetching.wanted.push_back(unattached_revocation.key);
                        round.reserve.note_paid(usize::from(unattached_revocation.is_paid));
                        self.unpaid += usize::from(!unattached_revocation.is_paid);
                    }
                }
                self.asked.extend(&round.fetching.wanted);
            }
        }
    }
}
