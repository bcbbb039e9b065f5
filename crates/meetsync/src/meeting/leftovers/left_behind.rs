//! The revocations that may stay behind in a full subtree which a meeting leaves out.
//!
//! Nobody searches such a subtree, and only a few of its facts are sent. So neither side can tell from what crosses
//! whether a revocation has stayed behind. Instead the sender gives an **account** of every revocation marker that it
//! holds there: it names the key, or says that it has more below some sponsor than it names.
//!
//! The side without room awaits whatever it cannot show that it has. It also asks for those keys, since it has some
//! room for their revocations alone, and it searches for the keys that are not named (`key_search`). A side that has room
//! only asks for the named keys, and searches for the other markers (`marker_search`).
//!
//! The sender leaves out the subkeys that a partial peer does not keep. The peer could not do that itself, since it may
//! lack their sponsors.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::ingest::{Evidence, MAX_NAMED_KEYS, RevokedKeys, SAMPLE_FACTS};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::keeps::Keeps;
use crate::meeting::limits::MAX_NAMED_SUBTREES;
use crate::meeting::transfer::called_revoked::marker_fingerprint;
use crate::meeting::transfer::full::FullSubtrees;
use crate::meeting::transfer::prefix;
use crate::meeting::{Failure, Host, Result};
use crate::store::address::{self, Span, Spans, Tier};
use crate::store::sums::{Digest, Sum};
use crate::store::{self, Position, Subtree, SubtreeSet, View, busiest_subtree, in_fair_order};

/// Its number on the wire.
pub const NUMBER: u8 = 66;
/// That of the optional message with the fingerprints of its unnamed subtrees.
pub const FINGERPRINTS_NUMBER: u8 = 95;
/// The most subtrees in each of its lists.
pub const MAX_PARTS: usize = 16;
/// The most that a side sends in a meeting: one for each subtree that either knows to be full, or its peer has declined in.
const MAX_ACCOUNTS: usize = 3 * MAX_NAMED_SUBTREES;
/// The markers are read in this many parts. Each time but the last, a crowd is set aside.
const MAX_READINGS: usize = 4;

/// All the revoked keys that the sender has in one subtree.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RevokedIn {
    /// The first bytes of keys, under a subtree that holds their sponsors.
    pub named: List<(Subtree, List<ShortId>)>,
    /// The subtrees that hold the sponsors of all the others.
    pub unnamed: List<Subtree>,
}

/// Stands for the sender's markers in an unnamed subtree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fingerprints {
    /// One for each tier, with the meeting's salt.
    pub salted: [[u8; 16]; 2],
    /// The same in each of the sender's meetings, for as long as those markers are.
    pub version: [u8; 16],
}

/// What an account calls for.
pub struct Leads {
    /// The keys to ask for.
    pub wanted: Vec<ShortId>,
    /// The unnamed subtrees in which this side has room.
    pub with_room: Vec<Subtree>,
    /// Those in which it has none, each with its version and its spans of markers that differ. The peer can list their keys.
    pub without_room: Vec<(Subtree, [u8; 16], Vec<Span>)>,
}

#[derive(Default)]
pub struct LeftBehind {
    /// The subtrees for which this side has accounted since the peer is full there, and since only this side is.
    told_full: Vec<Subtree>,
    told_with_room: Vec<Subtree>,
    /// How many accounts it has sent, and how many of those the peer must be through with before the meeting ends.
    sent: u8,
    awaited: Option<u8>,
    /// The subtrees in which this side has said in this meeting that it has no room. The peer's account makes it wait
    /// nowhere else.
    was_full: SubtreeSet,
    /// How many accounts have come, and with how many this side has said that it is through.
    heard: usize,
    through: u8,
}

impl LeftBehind {
    pub fn note_full(&mut self, subtree: &Subtree) {
        self.was_full.insert(subtree, MAX_ACCOUNTS);
    }

    pub fn was_full(&self) -> &SubtreeSet {
        &self.was_full
    }

    /// Whether the peer may yet ask for keys that it has room for.
    pub fn awaits_peer(&self) -> bool {
        self.awaited.is_some()
    }

    pub fn hear_through(&mut self, accounts: u8) {
        self.awaited.take_if(|awaited| *awaited <= accounts);
    }

    /// The number of accounts that have come, unless the peer has been told it.
    pub fn say_through(&mut self) -> Option<u8> {
        let accounts = u8::try_from(self.heard).ok()?;
        (std::mem::replace(&mut self.through, accounts) != accounts).then_some(accounts)
    }

    /// A subtree that is full on either side and not searched, for which an account is still due.
    /// A peer awaits nothing while it has room, so one that fills up later is given another.
    pub fn untold<'a>(&self, full: &'a FullSubtrees, left_out: &[Subtree]) -> Option<&'a Subtree> {
        let is_in = |told: &[Subtree], full: &Subtree| told.iter().any(|told| told.holds(full));
        let is_due = |full: &&Subtree| {
            left_out.iter().any(|left| narrower(left, full).is_some()) && !is_in(&self.told_full, full)
        };
        let here = full.here().filter(|full| !is_in(&self.told_with_room, full));
        let may_tell = self.told_full.len() + self.told_with_room.len() < MAX_ACCOUNTS;
        full.all_at_peer().chain(here).find(is_due).filter(|_| may_tell)
    }

    /// The next account that is due. A peer that `searches` says when it has finished with one.
    pub fn tell(
        &mut self,
        host: &Host,
        full: &FullSubtrees,
        left_out: &[Subtree],
        keeps: &Keeps,
        searches: bool,
    ) -> Result<Option<RevokedIn>> {
        let Some(subtree) = self.untold(full, left_out) else { return Ok(None) };
        let account = RevokedIn::of(&host.view()?, subtree, &*keeps.kept_by_peer(host)?)?;
        self.sent += u8::from(!account.is_empty());
        let may_be_asked = if full.all_at_peer().contains(subtree) {
            self.told_full.push(subtree.clone());
            searches && !account.unnamed.0.is_empty()
        } else {
            self.told_with_room.push(subtree.clone());
            !account.is_empty()
        };
        self.awaited = if may_be_asked { Some(self.sent) } else { self.awaited };
        Ok(Some(account))
    }

    /// `fingerprints` are those of the unnamed subtrees, if the peer has sent any.
    pub fn hear(
        &mut self,
        host: &Host,
        (peer, salt): (&Subtree, &[u8; 32]),
        RevokedIn { named, unnamed }: RevokedIn,
        fingerprints: &[Fingerprints],
    ) -> Result<Leads> {
        self.heard += 1;
        if self.heard > MAX_ACCOUNTS {
            return Err(Failure::Protocol("it names too many revoked keys"));
        }
        let (without_room, with_room): (Vec<_>, Vec<_>) =
            named.0.into_iter().partition(|(subtree, _)| self.was_full.holds(subtree));
        let (lasting, mut awaited) = (host.ledger.unwanted_revocations().lasting, Vec::new());
        let mut leads = Leads { wanted: Vec::new(), with_room: Vec::new(), without_room: Vec::new() };
        for (place, subtree) in unnamed.0.into_iter().enumerate() {
            if !self.was_full.holds(&subtree) {
                leads.with_room.push(subtree);
                continue;
            }
            let theirs = fingerprints.get(place);
            let is_known = theirs.is_some_and(|it| host.ledger.has_shown(peer, &subtree, &it.version));
            let differs = |(tier, span): &(usize, Span)| {
                let own = || host.view().and_then(|view| marker_fingerprint(&view, salt, span)).ok();
                lasting.gaps(span).next().is_some() && theirs.is_none_or(|it| own() != Some(it.salted[*tier]))
            };
            let spans = Tier::MARKERS.map(|tier| tier.subtree(&subtree)).into_iter().enumerate();
            let differing = spans.filter(|it| !is_known && differs(it)).map(|(_, span)| span).collect_vec();
            if !differing.is_empty() {
                awaited.push((subtree.clone(), RevokedKeys::Unnamed(theirs.map(|it| it.version))));
            }
            leads.without_room.extend(theirs.map(|it| (subtree, it.version, differing)));
        }
        // A read that fails must not lose the note.
        let unplaced = keys_to_fetch(host, &without_room);
        let named = without_room.into_iter().map(|(subtree, keys)| (subtree, RevokedKeys::Named(keys.0)));
        host.ledger.await_revocations(
            awaited.into_iter().chain(named),
            Evidence::Passing,
            peer.last().copied(),
        );

        let (view, mut wanted) = (host.view()?, unplaced?);
        for key in with_room.into_iter().flat_map(|(_, keys)| keys.0) {
            wanted.extend(view.revoking_any(&key)?.next().is_none().then_some(key));
        }
        Ok(Leads { wanted, ..leads })
    }
}

impl RevokedIn {
    pub fn is_empty(&self) -> bool {
        self.named.0.is_empty() && self.unnamed.0.is_empty()
    }

    pub fn fingerprints(&self, view: &View, salt: &[u8; 32]) -> store::Result<List<Fingerprints>> {
        let of_subtree = |subtree| {
            let [members, subkeys] =
                Tier::MARKERS.map(|tier| view.sum(&tier.subtree(subtree), &Digest::default()));
            let mut digests = [members?, subkeys?];
            let salted = digests.each_ref().map(|digest| digest.fingerprint(salt));
            let [all, subkeys] = &mut digests;
            all.add(subkeys);
            Ok(Fingerprints { salted, version: all.fingerprint(&[0; 32]) })
        };
        self.unnamed.0.iter().map(of_subtree).collect()
    }

    /// The names are shared down the tree, so a thief's crowd leaves only its own subtree unnamed.
    fn of(view: &View, full: &Subtree, kept: &Spans) -> store::Result<Self> {
        let (marks, mut unnamed) = markers_beside_crowds(view, full, kept)?;
        let marks = in_fair_order(marks, 1, |(sponsor, _)| (sponsor, 1));
        for (sponsor, _) in marks.iter().skip(view.caps().named_keys.min(MAX_NAMED_KEYS)) {
            unnamed.insert(sponsor, MAX_PARTS);
        }
        let mut named: BTreeMap<Subtree, Vec<ShortId>> = BTreeMap::new();
        for (sponsor, at) in marks.into_iter().filter(|(sponsor, _)| !unnamed.holds(sponsor)) {
            named.entry(sponsor).or_default().extend(view.read(at)?.fact.subject().map(|key| prefix(&key.0)));
        }
        while named.len() > MAX_PARTS {
            let wider = busiest_subtree(named.keys());
            let keys =
                named.extract_if(.., |sponsor, _| wider.holds(sponsor)).flat_map(|(_, keys)| keys).collect();
            named.insert(wider, keys);
        }
        Ok(Self {
            named: named.into_iter().map(|(subtree, keys)| (subtree, List(keys))).collect(),
            unnamed: unnamed.iter().cloned().collect(),
        })
    }
}

/// The keys to ask for among those `named` in full subtrees. A wait ends by time, but a quiet revocation stays.
/// Those that are awaited already may have found no room before, so only a few of them are tried again.
fn keys_to_fetch(host: &Host, named: &[(Subtree, List<ShortId>)]) -> Result<Vec<ShortId>> {
    let (trust, mut keys, mut doubtful) = (host.read()?, Vec::new(), Vec::new());
    for (subtree, List(names)) in named {
        for name in names {
            if trust.view().revoking_any(name)?.next().is_none() {
                let earlier = trust.awaited(|it| Ok(it.is_revocation_of(subtree, name)))?;
                if earlier.is_some() { &mut doubtful } else { &mut keys }.push(*name);
            }
        }
    }
    let start = host.now.as_millis() as usize % doubtful.len().max(1);
    doubtful.rotate_left(start);
    Ok(keys.into_iter().chain(doubtful.into_iter().take(SAMPLE_FACTS)).collect())
}

/// The sponsor and the enrollment of each `kept` marker in `full`, but for those in some subtrees that have too many to
/// read.
fn markers_beside_crowds(
    view: &View,
    full: &Subtree,
    kept: &Spans,
) -> store::Result<(Vec<(Subtree, Position)>, SubtreeSet)> {
    let mut crowds = SubtreeSet::default();
    let most = view.caps().markers_read.div_ceil(MAX_READINGS);
    for _ in 0..MAX_READINGS {
        let set_aside: Spans = crowds
            .iter()
            .flat_map(address::below)
            .chain(kept.gaps(&Tier::RevokedSubkeys.subtree(full)))
            .collect();
        let mut marks = Vec::new();
        for tier in [Tier::RevokedMembers, Tier::RevokedSubkeys] {
            for span in set_aside.gaps(&tier.subtree(full)) {
                let items = view.items(&span, most - marks.len())?;
                marks.extend(items.iter().map(|item| (address::chain_at(&item.address), item.at)));
            }
        }
        if marks.len() < most {
            return Ok((marks, crowds));
        }
        // A subtree that has most of them has the middle one.
        marks.sort();
        let middle = &marks[most / 2].0;
        let has_most =
            |crowd: &Subtree| marks.iter().filter(|(sponsor, _)| crowd.holds(sponsor)).count() > most / 2;
        let crowd = (full.len()..=middle.len()).rev().map(|depth| middle.up_to(depth)).find(has_most);
        crowds.insert(crowd.as_ref().unwrap_or(full), MAX_PARTS);
    }
    crowds.insert(full, MAX_PARTS);
    Ok((Vec::new(), crowds))
}

/// The one that lies in the other, if either does.
fn narrower<'a>(a: &'a Subtree, b: &'a Subtree) -> Option<&'a Subtree> {
    if a.holds(b) { Some(b) } else { b.holds(a).then_some(a) }
}
