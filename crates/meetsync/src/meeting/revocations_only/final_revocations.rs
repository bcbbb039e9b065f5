//! Lets a refused carrier hand over more than its first final revocations, and learn that they are stored.
//!
//! The first ones are sent blindly, so they must be few. After them the two sides take turns. The carrier ends each of
//! its turns by naming further revoked keys, or none. The refuser stores all that came before, and asks for the keys
//! that it trusts. Then it asks for those that are cut off, such as the carrier's teammates, and last, once, for some
//! that it does not know.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use itertools::Itertools;

use crate::fact::{Fact, Key, file};
use crate::ingest::{draw_markers, salted_lot};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{
    FURTHER_AT_ONCE, FURTHER_BYTES, FURTHER_IN_ALL, FURTHER_NAMED, FURTHER_WANTED, MAX_HANDED_BEYOND,
};
use crate::meeting::message::{FinalRevocations, Message};
use crate::meeting::opening::{admission, eager};
use crate::meeting::transfer::prefix;
use crate::meeting::{Host, Result};
use crate::store::Item;
use crate::store::address::Tier;
use crate::trust::{Standing, Trust};

/// What may be read for the list of unattached revocations while trusted keys wait.
const LISTING_READS: u64 = 512;

/// The carrier's part.
pub struct Handing {
    salt: [u8; 32],
    /// The keys that it has named, and those of them whose revocations may still be asked for.
    told: BTreeSet<ShortId>,
    unserved: BTreeSet<ShortId>,
    /// Chosen only after the first turn, so that the latest do not wait for that.
    unnamed: Option<VecDeque<ShortId>>,
}

impl Handing {
    /// Also returns the message that follows the final revocations. It names those too, since a refuser may skip some.
    pub fn begin(host: &Host, salt: [u8; 32]) -> Result<(Self, Message)> {
        let (view, mut told) = (host.view()?, BTreeSet::new());
        let latest = view.revoked_keys(0..view.end(), FURTHER_NAMED)?.into_iter().map(|(_, key)| key);
        let unapplied = host.ledger.unapplied_revocations(MAX_HANDED_BEYOND);
        let keys = unapplied.iter().filter_map(Fact::revoked_key).chain(latest).take(FURTHER_NAMED);
        let names = keys.map(|key| prefix(&key.0)).filter(|key| told.insert(*key)).collect_vec();
        let handing = Self { salt, told, unserved: names.iter().copied().collect(), unnamed: None };
        Ok((handing, Message::FinalRevocations(FinalRevocations::Names(List(names)))))
    }

    /// Its next turn. `None` if it has no more to say, and so all that it has handed over is stored.
    pub fn answer(&mut self, host: &Host, wanted: &[ShortId]) -> Result<Option<Vec<Message>>> {
        let (facts, names) = (self.serve(host, wanted)?, self.next_names(host)?);
        if facts.is_empty() && names.is_empty() {
            return Ok(None);
        }
        let served = facts
            .chunks(FURTHER_AT_ONCE)
            .map(|some| FinalRevocations::Revocations(file::encode(some).into()));
        Ok(Some(
            served.chain([FinalRevocations::Names(List(names))]).map(Message::FinalRevocations).collect(),
        ))
    }

    pub fn memory_bytes(&self) -> usize {
        let unnamed = self.unnamed.as_ref().map_or(0, VecDeque::len);
        2 * size_of::<ShortId>() * (self.told.len() + self.unserved.len() + unnamed)
    }

    /// Each key that was named is served once, so a peer cannot ask without end.
    fn serve(&mut self, host: &Host, wanted: &[ShortId]) -> Result<Vec<Fact>> {
        let (view, mut facts, mut bytes) = (host.view()?, Vec::new(), 0);
        let unapplied = host.ledger.unapplied_revocations(MAX_HANDED_BEYOND);
        for key in wanted.iter().take(FURTHER_WANTED) {
            if bytes < FURTHER_BYTES && self.unserved.remove(key) {
                let record = view.revoking_any(key)?.next().transpose()?;
                let revocation = record.and_then(|record| record.fact.revocation().cloned());
                let is_meant = |fact: &&Fact| fact.revoked_key().is_some_and(|it| prefix(&it.0) == *key);
                let revocation = revocation.or_else(|| unapplied.iter().find(is_meant).cloned());
                bytes += revocation.as_ref().map_or(0, file::entry_bytes);
                facts.extend(revocation);
            }
        }
        Ok(facts)
    }

    fn next_names(&mut self, host: &Host) -> Result<Vec<ShortId>> {
        let mut unnamed = self.unnamed.take().map_or_else(|| self.choose_earlier(host), Ok)?;
        let names = unnamed.drain(..unnamed.len().min(FURTHER_NAMED)).collect_vec();
        self.unserved.extend(&names);
        self.unnamed = Some(unnamed);
        Ok(names)
    }

    /// The latest can all be one thief's. So the others are shared down the tree, and take turns with the unattached
    /// revocations.
    fn choose_earlier(&mut self, host: &Host) -> Result<VecDeque<ShortId>> {
        let (view, offer) = (host.view()?, host.offered_unattached()?);
        let unattached = offer.first.iter().chain(offer.pages().flat_map(|page| page.names.iter()));
        // Each call draws other lots, and so names other keys.
        let lot = |mark: &Item| Some(salted_lot(&self.salt, mark));
        let tiers = [Tier::RevokedMembers, Tier::RevokedSubkeys];
        let drawn = draw_markers(&view, &tiers, FURTHER_IN_ALL, lot, || host.yield_turn())?;
        let marked = drawn.into_iter().map(|at| Ok(view.read(at)?.fact.subject().map(|key| prefix(&key.0))));
        let most = FURTHER_IN_ALL.saturating_sub(self.told.len());
        let all = marked.flatten_ok().interleave(unattached.map(|name| Ok(name.key)));
        all.filter_ok(|key| self.told.insert(*key)).take(most).collect()
    }
}

/// The refuser's part. Only the peer's useless bytes are bounded, since an enrolled key can be revoked just once.
pub struct Hearing {
    names_left: usize,
    /// The trusted and the cut-off keys that were named and have not come.
    trusted: VecDeque<ShortId>,
    cut_off: VecDeque<ShortId>,
    /// The first keys that were named and are unknown here. `None` once they have been asked for, or if they will not be.
    unknown: Option<Vec<ShortId>>,
    /// Those of them that this turn may bring.
    asked_unknown: Vec<ShortId>,
    /// How many more revocations this turn may bring.
    left: usize,
    /// The peer has been asked for some, and none of them has come since.
    is_unanswered: bool,
    /// A revocation has failed its check. Nothing more is asked for after that, so a thief can waste the verification
    /// of only one message.
    has_failed: bool,
    /// The disk has declined a revocation. That may not even be in the write-ahead log.
    pub has_declined: bool,
}

#[derive(Default)]
pub struct Heard {
    pub reply: Vec<Message>,
    /// How many revocations were new, and what those that were asked for and are no longer needed took of the link.
    pub new: u64,
    pub useful_bytes: usize,
}

impl Hearing {
    /// Only a peer that `is_only_cut_off` is asked for unknown keys. A stolen tablet that is revoked cannot pass for one.
    pub fn new(is_only_cut_off: bool) -> Self {
        Self {
            unknown: is_only_cut_off.then(Vec::new),
            asked_unknown: Vec::new(),
            names_left: FURTHER_IN_ALL,
            trusted: VecDeque::new(),
            cut_off: VecDeque::new(),
            left: 0,
            is_unanswered: false,
            has_failed: false,
            has_declined: false,
        }
    }

    pub fn hear(&mut self, host: &Host, words: FinalRevocations) -> Result<Heard> {
        match words {
            FinalRevocations::Names(List(named)) => {
                Ok(Heard { reply: vec![self.ask(host, &named)?], ..Heard::default() })
            }
            FinalRevocations::Revocations(bytes) if !self.has_failed => self.take(host, &bytes),
            _ => Ok(Heard::default()),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<ShortId>() * (self.trusted.capacity() + self.cut_off.capacity() + FURTHER_WANTED)
    }

    fn ask(&mut self, host: &Host, named: &[ShortId]) -> Result<Message> {
        self.has_failed |= self.is_unanswered;
        if self.has_failed {
            return Ok(Message::Bye);
        }
        let (trust, named) = (host.ledger.trust()?, &named[..named.len().min(self.names_left)]);
        self.names_left -= named.len();
        for short in named {
            match standing(&trust, short)? {
                Standing::Trusted => self.trusted.push_back(*short),
                Standing::CutOff => self.cut_off.push_back(*short),
                Standing::Unknown => {
                    if let Some(unknown) =
                        self.unknown.as_mut().filter(|unknown| unknown.len() < FURTHER_WANTED)
                        && trust.view().revoking_any(short)?.next().is_none()
                    {
                        unknown.push(*short);
                    }
                }
                Standing::Revoked => {}
            }
        }
        // A thief's dead keys must not delay trusted ones, even if yet to be named. A few keep the turns going.
        let most = if self.cut_off.is_empty()
            || !(self.trusted.is_empty()
                || host.ledger.unattached_list.can_offer(host.ledger.store(), LISTING_READS)?)
        {
            0
        } else {
            self.put_first_those_with_room(host)?;
            if named.is_empty() { FURTHER_WANTED } else { FURTHER_AT_ONCE }
        };
        let cut_off = self.cut_off.iter().take(most);
        let mut keys = self.trusted.iter().chain(cut_off).take(FURTHER_WANTED).copied().collect_vec();
        // Most may be of no use, so they wait until no other key can be named, and get one turn.
        let is_last = keys.is_empty() && (named.len() < FURTHER_NAMED || self.names_left == 0);
        self.asked_unknown =
            self.unknown.take_if(|unknown| is_last && !unknown.is_empty()).unwrap_or_default();
        keys.extend(&self.asked_unknown);
        (self.left, self.is_unanswered) = (keys.len(), !keys.is_empty());
        if (self.has_declined || host.ledger.check_kept().is_err()) && keys.is_empty() && named.is_empty() {
            // A last request would say that all is stored.
            return Ok(Message::Bye);
        }
        Ok(Message::FinalRevocations(FinalRevocations::Want(List(keys))))
    }

    fn put_first_those_with_room(&mut self, host: &Host) -> Result<()> {
        let view = host.view()?;
        let keys: Vec<_> =
            self.cut_off.iter().map(|short| view.key_with_prefix(short)).flatten_ok().try_collect()?;
        // The signers are not named, and do not matter for an enrolled key.
        let placed = keys.iter().map(|key| (*key, *key)).collect_vec();
        let fitting = host.ledger.with_fallen_room(&placed, &host.pause(), Ok)?;
        let in_order = keys.iter().unique().sorted_by_key(|key| !fitting.contains(key));
        self.cut_off = in_order.map(|key| prefix(&key.0)).collect();
        Ok(())
    }

    fn take(&mut self, host: &Host, bytes: &[u8]) -> Result<Heard> {
        let entries = file::entries(bytes).take(self.left.min(FURTHER_AT_ONCE));
        let facts = entries.filter_map(|entry| Fact::decode(entry.ok()?).ok()).collect_vec();
        self.left -= facts.len();
        if !self.asked_unknown.is_empty() {
            return self.take_unknown(host, facts);
        }
        // Another meeting may have brought some meanwhile, so each that comes is struck off.
        let mut sent: BTreeMap<ShortId, &Fact> =
            facts.iter().filter_map(|fact| Some((prefix(&fact.revoked_key()?.0), fact))).collect();
        sent.retain(|short, _| [&self.trusted, &self.cut_off].iter().any(|all| all.contains(short)));
        let were_trusted = sent.keys().copied().filter(|short| self.trusted.contains(short)).collect_vec();
        for wanted in [&mut self.trusted, &mut self.cut_off] {
            wanted.retain(|short| !sent.contains_key(short));
        }
        self.is_unanswered &= sent.is_empty();
        let (mut heard, mut passed_over) = (Heard::default(), sent.clone());
        for (key, delivery) in eager::take_revocations(host, facts.iter().cloned())? {
            self.has_failed |= admission::is_forged(&delivery) && !host.view()?.is_revoked(&key)?;
            self.has_declined |= delivery.is_declined();
            heard.new += delivery.new as u64;
            passed_over.remove(&prefix(&key.0));
        }
        heard.new += self.take_cut_off(host, passed_over.values().copied())?;
        let trust = host.ledger.trust()?;
        for (short, fact) in sent {
            let now = standing(&trust, &short)?;
            if now == Standing::Revoked || (now == Standing::CutOff && were_trusted.contains(&short)) {
                // The size of its name makes up for the framing.
                heard.useful_bytes += file::entry_bytes(fact) + size_of::<ShortId>();
            }
        }
        Ok(heard)
    }

    fn take_unknown(&mut self, host: &Host, mut facts: Vec<Fact>) -> Result<Heard> {
        let is_asked = |key: Key| self.asked_unknown.contains(&prefix(&key.0));
        facts.retain(|fact| fact.as_revocation().is_some_and(|revocation| is_asked(revocation.key)));
        self.is_unanswered &= facts.is_empty();
        if self.has_declined {
            return Ok(Heard::default());
        }
        let taken = host.ledger.take_revocations_of_unknown(&facts, &host.pause())?;
        self.has_declined |= taken.is_disk_full;
        Ok(Heard { new: taken.new, ..Heard::default() })
    }

    /// Takes what was asked for although its key was not trusted on arrival, and returns how many were new.
    fn take_cut_off<'f>(&mut self, host: &Host, facts: impl Iterator<Item = &'f Fact>) -> Result<u64> {
        let (view, mut keys, mut needed) = (host.view()?, Vec::new(), Vec::new());
        for fact in facts {
            // A thief can make two keys that begin alike, and have an honest carrier send the unknown one's.
            if let Some(key) = fact.as_revocation().map(|revocation| revocation.key)
                && !view.is_revoked(&key)?
                && view.first_subtree(&key)?.is_some()
            {
                keys.push(key);
                needed.push(fact.clone());
            }
        }
        if needed.is_empty() {
            return Ok(0);
        }
        let taken = host.ledger.take_revocations_of_cut_off(&needed, &host.pause())?;
        let view = host.view()?;
        for key in keys {
            if !view.is_revoked(&key)? {
                *if taken.is_disk_full { &mut self.has_declined } else { &mut self.has_failed } = true;
            }
        }
        Ok(taken.new)
    }
}

/// The standing of the enrolled key that begins so. Unknown if there is none.
fn standing(trust: &Trust, short: &ShortId) -> Result<Standing> {
    Ok(trust.view().key_with_prefix(short)?.map_or(Ok(Standing::Unknown), |key| trust.standing(&key))?)
}
