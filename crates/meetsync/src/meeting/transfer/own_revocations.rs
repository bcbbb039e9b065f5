//! A carrier's first word about the revocations that it has signed itself, for the case that the link breaks before its
//! [account](super::called_revoked) has crossed, or that account has no place for them.
//!
//! With the proof of its key, it sends a short digest of the markers directly under itself, and under each sponsor of a
//! key that it has revoked from above. No thief can add a sponsor to those. The peer compares them only if the meeting is
//! cut, so a meeting that runs to its end costs no read and no refusal.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::called_revoked::Warning;
use super::prefix;
use super::short_sum::{KnownSets, ShortSum, enrollments};
use crate::fact::Key;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::leftovers::marker_search::bytes_of;
use crate::meeting::limits::MAX_LIST;
use crate::meeting::message::Message;
use crate::meeting::parameters::Parameters;
use crate::meeting::progress::MeetingProgress;
use crate::meeting::{Failure, Host, Result};
use crate::store::address::{Span, Spans, Tier};
use crate::store::sums::Counts;
use crate::store::{self, Subtree};
use crate::trust::{Grant, Trust};

/// The number of the optional message.
pub const NUMBER: u8 = 94;
/// The most digests in one message. The first message goes in every meeting, and the others only in a long one.
const AT_ONCE: usize = 8;
/// The sponsors of the first message are taken from so many of the latest revocations.
const LATEST_REVOCATIONS: usize = 1024;

/// The first bytes of a sponsor's key, and whether its subkeys are meant. Otherwise its admins and devices are.
type Children = (ShortId, bool);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShortDigest {
    pub children: Children,
    /// The short sum of their markers under one chain of the sponsor. `None` takes all the sponsor's
    /// earlier ones back, since the keys that the peer may lack there have been named.
    pub fingerprint: Option<ShortId>,
}

fn tier_of((_, are_subkeys): Children) -> Tier {
    if are_subkeys { Tier::RevokedSubkeys } else { Tier::RevokedMembers }
}

/// The live subtrees at or below `top` of the key that begins with `name`.
fn subtrees_below(trust: &Trust, top: &Key, name: &ShortId) -> store::Result<Vec<Subtree>> {
    let key = if top.0.starts_with(name) { Some(*top) } else { trust.view().key_with_prefix(name)? };
    let grants = key.map(|key| trust.live_grants(&key)).transpose()?.unwrap_or_default();
    Ok(grants.iter().map(Grant::subtree).filter(|subtree| subtree.contains(top)).collect())
}

fn messages(digests: &[ShortDigest]) -> Vec<Message> {
    List::pages(digests, AT_ONCE).map(Message::OwnRevocations).collect()
}

/// The digests that this side has sent.
#[derive(Default)]
pub struct SentDigests {
    has_begun: bool,
    /// The spans of their markers, one for each chain of the sponsor.
    sent: BTreeMap<Children, Vec<Span>>,
    count: usize,
}

impl SentDigests {
    pub fn memory_bytes(&self) -> usize {
        bytes_of(self.sent.values().flatten())
    }

    /// The first message, unless it has been sent.
    pub fn first(&mut self, host: &Host, salt: &[u8; 32]) -> Result<Vec<Message>> {
        if std::mem::replace(&mut self.has_begun, true) {
            return Ok(Vec::new());
        }
        let sponsors = sponsors(host, LATEST_REVOCATIONS)?.into_iter().take(AT_ONCE);
        self.digests(host, salt, sponsors.cartesian_product([false, true]), AT_ONCE, |_| false)
    }

    /// The digests of a tier that have not been sent, for the markers that the peer may not know of otherwise.
    pub fn others(
        &mut self,
        host: &Host,
        salt: &[u8; 32],
        tier: Tier,
        is_known: impl Fn(&Span) -> bool,
    ) -> Result<Vec<Message>> {
        let all = sponsors(host, usize::MAX)?.into_iter().map(|it| (it, tier == Tier::RevokedSubkeys));
        self.digests(host, salt, all, MAX_LIST, is_known)
    }

    /// Takes back the digests of the markers whose keys have been named.
    pub fn take_back(&mut self, is_named: impl Fn(&Span) -> bool) -> Vec<Message> {
        let named = self.sent.extract_if(.., |_, spans| spans.iter().all(&is_named));
        messages(&named.map(|(children, _)| ShortDigest { children, fingerprint: None }).collect_vec())
    }

    /// Stops once this side has sent the `most` digests in all.
    fn digests(
        &mut self,
        host: &Host,
        salt: &[u8; 32],
        all: impl Iterator<Item = Children>,
        most: usize,
        is_known: impl Fn(&Span) -> bool,
    ) -> Result<Vec<Message>> {
        let (trust, own, mut digests) = (host.ledger.trust()?, host.link_key.owner(), Vec::new());
        for children in all.filter(|it| !self.sent.contains_key(it)).collect_vec() {
            let mut spans = Vec::new();
            for sponsor in subtrees_below(&trust, &own, &children.0)? {
                let span = tier_of(children).own(&sponsor);
                if !is_known(&span) && trust.view().sum(&span, &Counts::default())?.count > 0 {
                    spans.push(span);
                }
            }
            if !spans.is_empty() && self.count + spans.len() <= most {
                for span in &spans {
                    let fingerprint = Some(ShortSum::of_span(trust.view(), salt, span)?.to_bytes());
                    digests.push(ShortDigest { children, fingerprint });
                }
                self.count += spans.len();
                self.sent.insert(children, spans);
            }
        }
        Ok(messages(&digests))
    }
}

/// This device, and the sponsors of the keys in so many of its latest revocations from above.
fn sponsors(host: &Host, revocations: usize) -> Result<Vec<ShortId>> {
    let own = host.link_key.owner();
    let lower = host.view()?.sponsors_passed_over_by(&own, revocations)?;
    Ok([prefix(&own.0)].into_iter().chain(lower).unique().collect())
}

/// The digests that the peer has sent, and not taken back.
#[derive(Default)]
pub struct HeardDigests {
    fingerprints: BTreeMap<Children, Vec<ShortSum>>,
    count: usize,
    /// A digest of the account could not be looked up, and the peer's own keys stand in for that sponsor's.
    pub has_stand_in: bool,
}

impl HeardDigests {
    pub fn memory_bytes(&self) -> usize {
        self.count * size_of::<(Children, Vec<ShortId>, ShortId)>()
    }

    pub fn hear(&mut self, digests: Vec<ShortDigest>) -> Result<()> {
        for ShortDigest { children, fingerprint } in digests {
            match fingerprint {
                Some(_) if self.count == MAX_LIST => return Err(Failure::OUT_OF_TURN),
                Some(fingerprint) => {
                    self.count += 1;
                    self.fingerprints.entry(children).or_default().push(ShortSum::from_bytes(fingerprint))
                }
                None => drop(self.fingerprints.remove(&children)),
            }
        }
        Ok(())
    }

    /// For a meeting that is cut.
    pub fn take(&mut self, parameters: &Parameters, progress: &MeetingProgress) -> Option<UncomparedDigests> {
        (!self.fingerprints.is_empty()).then(|| UncomparedDigests {
            peer: parameters.peer.clone(),
            salt: parameters.salt,
            fingerprints: std::mem::take(&mut self.fingerprints),
            open: progress.open_markers(),
            has_stand_in: self.has_stand_in,
        })
    }
}

/// The peer's digests that a cut has left. They outlast the exchange, which may have been given up for its memory.
pub struct UncomparedDigests {
    peer: Subtree,
    salt: [u8; 32],
    fingerprints: BTreeMap<Children, Vec<ShortSum>>,
    /// The markers on which the two have not agreed.
    open: Spans,
    has_stand_in: bool,
}

/// A sponsor whose markers are not agreed.
struct Difference {
    children: Children,
    /// Its chains on which they are not, and how many keys it has enrolled on those. That is 0 if the sums are the same.
    open: Vec<Subtree>,
    keys: u64,
    /// The sums here, for all its chains.
    held: Vec<ShortSum>,
}

impl UncomparedDigests {
    /// Adds the keys that the peer may have revoked. Those are all the keys of a sponsor, unless its sum is of a
    /// [known set](KnownSets). That also settles the account's digest for that sponsor, which shows only whether it differs.
    pub fn add_to(self, host: &Host, warning: &mut Warning) {
        warning.peer = self.peer.clone();
        let mut differences = Vec::new();
        for &children in self.fingerprints.keys() {
            match self.difference(host, children) {
                Ok(difference) => differences.extend(difference),
                Err(_) => self.add_unread(children, warning),
            }
        }
        // So a thief's many keys take no reads from other sponsors.
        differences.sort_by_key(|it| it.keys);
        let mut reads_left = host.caps().markers_read;
        for difference in differences {
            let sponsors = difference.open.iter().map(|it| (it.clone(), difference.children.1)).collect_vec();
            match self.lacked_keys(host, &difference, &mut reads_left) {
                Ok(Some(keys)) => {
                    warning.names.extend(keys.iter().map(|key| prefix(&key.0)));
                    warning.sponsors.retain(|it| self.has_stand_in || !sponsors.contains(it));
                }
                Ok(None) | Err(_) => warning.sponsors.extend(sponsors),
            }
        }
    }

    /// A read that fails must not lose the warning.
    fn add_unread(&self, (name, are_subkeys): Children, warning: &mut Warning) {
        match self.peer.last().is_some_and(|peer| peer.0.starts_with(&name)) {
            true => warning.sponsors.push((self.peer.clone(), are_subkeys)),
            false => warning.names.push(name),
        }
    }

    fn difference(&self, host: &Host, children: Children) -> store::Result<Option<Difference>> {
        let (tier, Some(peer)) = (tier_of(children), self.peer.last()) else { return Ok(None) };
        if !self.open.overlaps(&tier.span()) {
            return Ok(None);
        }
        let trust = host.ledger.trust()?;
        let (view, mut open) = (trust.view(), subtrees_below(&trust, peer, &children.0)?);
        let held: Vec<_> =
            open.iter().map(|it| ShortSum::of_span(view, &self.salt, &tier.own(it))).try_collect()?;
        open.retain(|it| self.open.overlaps(&tier.own(it)));
        if open.is_empty() {
            return Ok(None);
        }
        let is_same = self.fingerprints[&children].iter().all(|it| held.contains(it));
        let spans = open.iter().filter(|_| !is_same).flat_map(|it| enrollments(tier, it));
        let keys = spans
            .map(|(_, span)| view.sum(&span, &Counts::default()))
            .fold_ok(0, |sum, it| sum + it.count)?;
        Ok(Some(Difference { children, open, keys, held }))
    }

    fn lacked_keys(
        &self,
        host: &Host,
        Difference { children, open, held, .. }: &Difference,
        reads_left: &mut usize,
    ) -> store::Result<Option<Vec<Key>>> {
        let (tier, theirs, view) = (tier_of(*children), &self.fingerprints[children], host.view()?);
        if theirs.iter().all(|it| held.contains(it)) {
            return Ok(Some(Vec::new()));
        }
        // An honest peer sends one for each chain, so it knows a chain that this device does not.
        if theirs.len() > held.len() {
            return Ok(None);
        }
        let mut known = KnownSets::new(&view, &self.salt, held.clone());
        open.iter().try_for_each(|sponsor| known.add_markers(&tier.own(sponsor), reads_left))?;
        if let Some(keys) = known.lacked_keys(theirs) {
            return Ok(Some(keys));
        }
        open.iter().try_for_each(|sponsor| known.add_keys(tier, sponsor, reads_left))?;
        Ok(known.lacked_keys(theirs))
    }
}
