//! The keys that a device took after a given one. A device that is stolen just after it has moved to a new key is still
//! known by its old key, and revoking that leaves the new key trusted.
//!
//! No index leads from the old key to the [key history](super::earlier_keys), so this module reads the histories that
//! every sponsor has signed.

use std::collections::{HashMap, HashSet, VecDeque};
use std::rc::Rc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::earlier_keys::new_key_in;
use super::revoked_here::RevokedHere;
use crate::device::{Device, Error};
use crate::fact::key_history::KeyHistory;
use crate::fact::{Key, KeyUse, NetworkId, Role, Scope};
use crate::history::earlier_keys::{MAX_READ_EACH, MAX_READ_REVOKED};
use crate::history::{Absence, Findings, Gap, Holdings};
use crate::store::address::Tier;
use crate::store::{Position, Subtree, View};
use crate::trust::{Grant, Trust};

/// A stolen admin can sign any number of facts, and claim any number of keys. An honest fleet takes about one read for
/// each device, notice and move.
const MAX_READ: usize = 131_072;
const MAX_VERIFIED: usize = 256;
/// The most false signatures that are checked in one signer's key histories. Any stolen tablet can sign such histories,
/// about anyone's key.
const MAX_FALSE_EACH: usize = 8;

/// The keys that a device is said to have taken after another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct LaterKeys {
    /// Those that are not revoked. The key before each has signed for it.
    pub keys: Vec<Key>,
    /// False if there may be more: the device is partial, stale or lacks facts, or had too much to read, or an admin is revoked.
    pub is_complete: bool,
    /// The list is incomplete only because an admin is revoked. A key that it lacks is cut off, and so needs no warning. If a
    /// handover brings that key back, the sponsor's word on the move comes with it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_only_cut_off: bool,
}

impl LaterKeys {
    /// `has_read_all` says whether the search has read all the key histories that are still passed on.
    fn new(trust: &Trust, keys: Vec<Key>, has_read_all: bool) -> Result<Self, Error> {
        // A device can move to any scope, and no device knows that it had all that a revoked admin signed.
        let lacks_only_cut_off = has_read_all && trust.view().has_revoked_admin()?;
        Ok(Self { keys, is_complete: has_read_all && !lacks_only_cut_off, lacks_only_cut_off })
    }
}

/// A key whose device has taken another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct ReplacedKey {
    /// The old key, which this device can revoke alone.
    pub key: Key,
    /// A key that its device has taken since.
    pub by: Key,
    /// It is or may be an admin's, so hand over those whom it enrolled first.
    pub was_admin: bool,
}

/// The earlier keys that wait for a person to revoke them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct ReplacedKeys {
    /// In the order of the old keys.
    pub keys: Vec<ReplacedKey>,
    /// The keys that this device has revoked in the last 30 days, before it heard of the move. Each `by` is still trusted,
    /// so have that revoked too if the device was stolen.
    #[serde(default)]
    pub heard_late: Vec<ReplacedKey>,
    /// False if there may be more: the device is partial, has not caught up, or had too much to read.
    pub is_complete: bool,
}

impl Device {
    /// The keys that the device with `key` has taken since, as far as sponsors have said. If that device is stolen, revoke
    /// `key` and then show these. Revoke none unasked: the thief of `key` can have signed for anyone's.
    pub fn later_keys(&self, key: Key) -> Result<LaterKeys, Error> {
        // A backup can bring an earlier key back, and the device has then gone on from that one.
        let Findings { found: earlier, others } = self.search_earlier_keys(&key)?;
        let earlier = earlier.into_iter().map(|old| old.key);
        self.unrevoked_keys_after([key].into_iter().chain(earlier).collect(), others.is_ok())
    }

    /// As [`Self::later_keys`], in one search. `known` has keys and their earlier keys, and `is_all` says that it lacks
    /// none of those.
    pub(super) fn unrevoked_keys_after(&self, known: Vec<Key>, is_all: bool) -> Result<LaterKeys, Error> {
        let is_all = is_all && !self.is_behind()?;
        let all = self.keys_after(known)?;
        let (trust, mut keys) = (self.trust()?, Vec::new());
        for later in all.found {
            keys.extend((!trust.is_revoked(&later)?).then_some(later));
        }
        LaterKeys::new(&trust, keys, all.others.is_ok() && is_all)
    }

    /// The same, with those that are revoked.
    #[doc(hidden)]
    pub fn later_keys_ever(&self, key: Key) -> Result<LaterKeys, Error> {
        let is_behind = self.is_behind()?;
        let Findings { found, others } = self.keys_after(vec![key])?;
        LaterKeys::new(&self.trust()?, found, others.is_ok() && !is_behind)
    }

    /// The keys below this device that are still trusted, although their devices have been enrolled under others. It does
    /// not find a subkey's, unless this device has enrolled the new one.
    pub fn replaced_keys(&self) -> Result<ReplacedKeys, Error> {
        let held = Holdings::of(self.store());
        let (trust, mut keys, mut verified) = (self.trust()?, Vec::new(), 0);
        let Some(own) = trust.member_grant(&self.key())? else {
            return Ok(ReplacedKeys { is_complete: true, ..ReplacedKeys::default() });
        };
        let Search { said, mut others, .. } = Search::run(&held, trust.view(), Reach::AdminsAnd(&own))?;
        let heard_late = self.moves_heard_late(&trust, &said, &mut others)?;
        for (old, words) in said.into_iter().sorted_by_key(|(old, _)| *old) {
            if !trust.looks_trusted(&old)? || self.plan_alone(old).is_none() {
                continue;
            }
            for (signer, word) in words {
                if !is_first_hand(&trust, &signer, &word)? {
                    continue;
                }
                if verified == MAX_VERIFIED {
                    others = Err(Gap::TooMuchToRead);
                    break;
                }
                verified += 1;
                if let Some(step) = word.proved(self.network()).into_iter().find(|step| step.proof.old == old)
                {
                    let was_admin = step.used_as == KeyUse::Admin || trust.is_known_as_admin(&old)?;
                    keys.push(ReplacedKey { key: old, by: word.new_key(), was_admin });
                    break;
                }
            }
        }
        Ok(ReplacedKeys { keys, heard_late, is_complete: others.is_ok() })
    }

    /// What [`Self::later_keys`] could not name when this device revoked a key.
    fn moves_heard_late(
        &self,
        trust: &Trust,
        said: &Said,
        others: &mut Absence,
    ) -> Result<Vec<ReplacedKey>, Error> {
        let (revoked, mut moves, mut verifier) = (RevokedHere::of(self), Vec::new(), Verifier::default());
        for &old in said.keys().sorted() {
            if !revoked.has(trust.view(), &old)? {
                continue;
            }
            let mut keys = revoked.with_those_known_after(old);
            // A revoked thief's decoys lead nowhere, and must not use up the checks.
            let matters = |new: &Key| Ok(said.contains_key(new) || trust.looks_trusted(new)?);
            for (new, used_as) in verifier.follow(self.network(), said, &mut keys, matters)? {
                let words = keys.iter().filter_map(|key| said.get(key)).flatten();
                let (mut is_enrolled_so, mut is_own_doing) = (false, false);
                for (signer, word) in
                    words.filter(|(_, word)| word.new_key() == new).unique_by(|(signer, _)| *signer)
                {
                    is_enrolled_so = is_enrolled_so || is_first_hand(trust, signer, word)?;
                    is_own_doing |= *signer == self.key();
                }
                if is_enrolled_so && !is_own_doing && trust.looks_trusted(&new)? {
                    moves.push(ReplacedKey { key: old, by: new, was_admin: used_as == KeyUse::Admin });
                }
            }
        }
        if verifier.has_run_out {
            *others = Err(Gap::TooMuchToRead);
        }
        Ok(moves)
    }

    /// The later keys of each of `keys`, revoked or not, by the key histories that [`Self::replaced_keys`] reads.
    pub(super) fn moves_known(&self, keys: &[Key]) -> Result<Vec<Vec<Key>>, Error> {
        let said = self.said_in_reach()?;
        let after = |key: &Key| {
            let mut keys = vec![*key];
            Verifier::default().follow(self.network(), &said, &mut keys, |_| Ok(true))?;
            Ok(keys.split_off(1))
        };
        keys.iter().map(after).collect()
    }

    fn said_in_reach(&self) -> Result<Said, Error> {
        let (held, trust) = (Holdings::of(self.store()), self.trust()?);
        let Some(own) = trust.member_grant(&self.key())? else { return Ok(Said::new()) };
        Ok(Search::run(&held, trust.view(), Reach::AdminsAnd(&own))?.said)
    }

    /// Those of `keys` that have signed for a later one, as far as this device has heard.
    pub(in crate::device) fn given_up(&self, keys: &[Key]) -> Result<HashSet<Key>, Error> {
        let said = if keys.is_empty() { Said::new() } else { self.said_in_reach()? };
        let is_proved = |key: &&Key| {
            let mut words = said.get(*key).into_iter().flatten().take(MAX_FALSE_EACH);
            words.any(|(_, word)| word.proved(self.network()).iter().any(|step| step.proof.old == **key))
        };
        Ok(keys.iter().filter(is_proved).copied().collect())
    }

    fn keys_after(&self, mut found: Vec<Key>) -> Result<Findings<Key>, Error> {
        let held = Holdings::of(self.store());
        let trust = self.trust()?;
        let Search { said, mut others, .. } = Search::run(&held, trust.view(), Reach::Everyone)?;
        let (given, mut verifier) = (found.len(), Verifier::default());
        verifier.follow(self.network(), &said, &mut found, |_| Ok(true))?;
        if verifier.has_run_out {
            others = Err(Gap::TooMuchToRead);
        }
        Ok(Findings { found: found.split_off(given), others })
    }
}

/// Bounds the signatures that one search checks.
#[derive(Default)]
struct Verifier {
    words: usize,
    false_by: HashMap<Key, usize>,
    has_run_out: bool,
}

impl Verifier {
    /// Appends to `keys` each key that one of them has signed for, if it `matters`. Gives those, each with the use of the
    /// key before it.
    fn follow(
        &mut self,
        network: NetworkId,
        said: &Said,
        keys: &mut Vec<Key>,
        matters: impl Fn(&Key) -> Result<bool, Error>,
    ) -> Result<Vec<(Key, KeyUse)>, Error> {
        let (mut moves, mut searched) = (Vec::new(), 0);
        while let Some(&old) = keys.get(searched) {
            searched += 1;
            for (signer, word) in said.get(&old).into_iter().flatten() {
                let (new, false_so_far) = (word.new_key(), self.false_by.entry(*signer).or_default());
                if keys.contains(&new) || !matters(&new)? {
                    continue;
                }
                if self.words == MAX_VERIFIED || *false_so_far == MAX_FALSE_EACH {
                    self.has_run_out = true;
                    continue;
                }
                self.words += 1;
                match word.proved(network).iter().find(|step| step.proof.old == old) {
                    Some(step) => {
                        keys.push(new);
                        moves.push((new, step.used_as));
                    }
                    None => *false_so_far += 1,
                }
            }
        }
        Ok(moves)
    }
}

/// Whether `signer` is the new key of the history, or that key's sponsor. Once the new key is revoked, any key above it
/// may have repeated its history.
fn is_first_hand(trust: &Trust, signer: &Key, word: &KeyHistory) -> Result<bool, Error> {
    let is_revoked = trust.is_revoked(&word.new_key())?;
    Ok(trust.grants(&word.new_key())?.iter().any(|new| {
        new.key == *signer || new.chain.last() == Some(signer) || (is_revoked && new.chain.contains(signer))
    }))
}

/// The key histories by old key, each with its signer. They are not verified.
type Said = HashMap<Key, Vec<(Key, Rc<KeyHistory>)>>;

/// What is left to read of a sponsor's facts, and below that sponsor.
enum Unread {
    Enrollment {
        sponsor: Subtree,
        at: Position,
    },
    Facts(Vec<Position>),
    /// Of such a member, only the first history of its own keys counts.
    Member(Subtree),
    OwnKeyHistory {
        positions: std::vec::IntoIter<Position>,
        may_be_more: bool,
    },
    /// These take turns, so that a thief's flood gets no more reads than its siblings do, until those are done.
    InTurn(VecDeque<Unread>),
}

/// Whose key histories are read. Devices outnumber admins, and few of them have signed any.
#[derive(Clone, Copy)]
enum Reach<'a> {
    Everyone,
    /// Leaves out other devices' histories of subkeys. Only an admin has members below it, so a device reads just its
    /// own.
    AdminsAnd(&'a Grant),
}

struct Search<'a> {
    reach: Reach<'a>,
    view: &'a View,
    opened: HashSet<Subtree>,
    said: Said,
    others: Absence,
}

impl<'a> Search<'a> {
    fn run(held: &Holdings, view: &'a View, reach: Reach<'a>) -> Result<Self, Error> {
        let (tops, others) = match reach {
            Reach::AdminsAnd(own) if own.role != Role::Admin => {
                (vec![own.subtree()], held.statements_of(own))
            }
            // A device can move to any scope.
            _ => (
                view.roots().iter().map(|root| Subtree::default().child(*root)).collect(),
                held.within(&Scope::ALL),
            ),
        };
        let mut search = Self { reach, view, opened: HashSet::new(), said: HashMap::new(), others };
        let mut unread = Unread::InTurn(tops.into_iter().map(|top| search.open(top)).try_collect()?);
        for _ in 0..MAX_READ {
            if !search.read_one(&mut unread)? {
                return Ok(search);
            }
        }
        Ok(Self { others: Err(Gap::TooMuchToRead), ..search })
    }

    /// Cut-off sponsors count too, since their key histories may not have been copied. So do devices, which enroll
    /// subkeys.
    fn open(&mut self, sponsor: Subtree) -> Result<Unread, Error> {
        let mut parts = VecDeque::new();
        if self.opened.insert(sponsor.clone()) {
            let facts = KeyHistory::positions(self.view, &sponsor)?;
            // Few devices have signed a key history, so most teams can be skipped.
            let speakers = self.view.children_with_kinds(&sponsor, MAX_READ_EACH)?;
            let is_worth_it = !speakers.is_empty();
            let enrolled = |role, most| match is_worth_it {
                true => self.view.positions_ever_in(&Tier::Members.slots(&sponsor, role), most),
                false => Ok(Vec::new()),
            };
            let admins = enrolled(Role::Admin, MAX_READ_EACH)?;
            let devices = match self.reach {
                Reach::Everyone => enrolled(Role::Device, MAX_READ)?,
                Reach::AdminsAnd(_) => Vec::new(),
            };
            if facts.len().max(admins.len()).max(speakers.len()) >= MAX_READ_EACH || devices.len() >= MAX_READ
            {
                self.others = Err(Gap::TooMuchToRead);
            }
            // The oldest is read first, which is from before any theft.
            parts.push_back(Unread::Facts(facts.into_iter().rev().collect()));
            let unread = |at| Unread::Enrollment { sponsor: sponsor.clone(), at };
            parts.extend(admins.into_iter().sorted().map(unread));
            // All the devices share one turn, so that they do not crowd out the admins.
            parts.push_back(Unread::InTurn(match self.reach {
                Reach::Everyone => devices.into_iter().sorted().map(unread).collect(),
                Reach::AdminsAnd(_) => {
                    speakers.into_iter().map(|key| Unread::Member(sponsor.child(key))).collect()
                }
            }));
        }
        Ok(Unread::InTurn(parts))
    }

    /// False if nothing was left.
    fn read_one(&mut self, unread: &mut Unread) -> Result<bool, Error> {
        match unread {
            Unread::Enrollment { sponsor, at } => {
                let Some(key) = self.view.read(*at)?.fact.subject() else { return Ok(false) };
                *unread = self.open(sponsor.child(key))?;
                Ok(true)
            }
            Unread::Member(member) => {
                let Some(&key) = member.last() else { return Ok(false) };
                let most = if self.view.is_revoked(&key)? { MAX_READ_REVOKED } else { MAX_READ_EACH };
                let is_needed = !self.opened.contains(member);
                let words =
                    if is_needed { KeyHistory::some_positions(self.view, member, most)? } else { Vec::new() };
                *unread =
                    Unread::OwnKeyHistory { may_be_more: words.len() >= most, positions: words.into_iter() };
                Ok(true)
            }
            Unread::OwnKeyHistory { positions, may_be_more } => {
                let Some(at) = positions.next() else {
                    if *may_be_more {
                        self.others = Err(Gap::TooMuchToRead);
                    }
                    return Ok(false);
                };
                let fact = self.view.read(at)?.fact;
                if new_key_in(fact.body()) == Some(fact.author()) {
                    *unread = Unread::Facts(vec![at]);
                }
                Ok(true)
            }
            Unread::Facts(positions) => {
                let Some(at) = positions.pop() else { return Ok(false) };
                let fact = self.view.read(at)?.fact;
                if let Some(word) = KeyHistory::read(fact.body()).map(Rc::new) {
                    for step in word.steps() {
                        self.said.entry(step.proof.old).or_default().push((fact.author(), word.clone()));
                    }
                }
                Ok(true)
            }
            Unread::InTurn(parts) => {
                while let Some(mut part) = parts.pop_front() {
                    if self.read_one(&mut part)? {
                        parts.push_back(part);
                        return Ok(true);
                    }
                }
                Ok(false)
            }
        }
    }
}
