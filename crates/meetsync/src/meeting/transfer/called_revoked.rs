//! A carrier names the revoked keys below it ahead of their revocations. It could revoke those keys anyway, so if the
//! link fails in between, its report is enough to stop a yes.
//!
//! The carrier does not wait to learn which of the revocations the peer lacks. Once a meeting turns out to be long, it
//! gives an **account** of each sponsor at or below it: the names of all the revoked keys that this sponsor has
//! enrolled, or else their digest. A digest leaves out whatever lies deeper, so a thief's flood changes no digest
//! outside the thief's subtree. `journal/bugs/bug-7201-keys-below-a-carrier-that-are-not-named.md` has the reasons.

use std::cmp::Reverse;
use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use super::news::NewsMessage;
use super::own_revocations::{HeardDigests, SentDigests};
use super::prefix;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{MANY_REVOCATIONS, MAX_LIST};
use crate::meeting::message::Message;
use crate::meeting::parameters::Parameters;
use crate::meeting::progress::MeetingProgress;
use crate::meeting::{Failure, Host, MeetingFindings, Result};
use crate::store::address::{self, Span, Tier};
use crate::store::sums::{Counts, Digest};
use crate::store::{self, Item, Position, Subtree, View};

/// The number of the optional message.
pub const NUMBER: u8 = 79;
/// The account of one tier has at most this many names and digests, and looks at this many sponsors.
pub const NAMES: usize = 256;
pub const DIGESTS: usize = 8;
const SPONSORS: usize = 512;

/// Stands for all the revoked keys of one tier that one sponsor has enrolled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SponsorDigest {
    pub sponsor: Subtree,
    /// Otherwise they are admins and devices.
    pub are_subkeys: bool,
    /// The salted fingerprint of the digest of their markers.
    pub fingerprint: [u8; 16],
}

impl SponsorDigest {
    fn new(view: &View, salt: &[u8; 32], tier: Tier, sponsor: Subtree) -> store::Result<Self> {
        let fingerprint = marker_fingerprint(view, salt, &tier.own(&sponsor))?;
        Ok(Self { sponsor, are_subkeys: tier == Tier::RevokedSubkeys, fingerprint })
    }

    fn span(&self) -> Span {
        Tier::MARKERS[usize::from(self.are_subkeys)].own(&self.sponsor)
    }

    /// Whether the sponsor really has the chain that the peer gives it.
    fn is_enrolled(&self, host: &Host) -> store::Result<bool> {
        let Some(key) = self.sponsor.last() else { return Ok(false) };
        Ok(host.ledger.trust()?.live_grants(key)?.iter().any(|grant| grant.subtree() == self.sponsor))
    }

    /// Whether this side is known to hold the same markers.
    fn is_held(&self, host: &Host, salt: &[u8; 32]) -> bool {
        let own = host.view().and_then(|view| marker_fingerprint(&view, salt, &self.span()));
        own.is_ok_and(|own| own == self.fingerprint)
    }
}

pub fn marker_fingerprint(view: &View, salt: &[u8; 32], span: &Span) -> store::Result<[u8; 16]> {
    Ok(view.sum(span, &Digest::default())?.fingerprint(salt))
}

/// What this side has told of the revoked keys below it.
#[derive(Default)]
pub struct Told {
    accounted: Vec<Tier>,
    /// The account of the subkeys is to follow the revocations that are queued.
    pub are_subkeys_next: bool,
    /// The keys that its first reply and its accounts have named.
    named: HashSet<ShortId>,
    pub own: SentDigests,
}

impl Told {
    pub fn memory_bytes(&self) -> usize {
        self.named.capacity() * size_of::<ShortId>() + self.own.memory_bytes()
    }

    /// The peer takes the keys of a `Revoked` among `messages` as a warning too, so they need not be named again.
    pub fn note_first_reply(&mut self, messages: &[Message]) {
        for message in messages {
            if let Message::Revoked(List(keys)) = message {
                self.named.extend(keys);
            }
        }
    }

    /// The account of a tier of markers, unless it has been given, or the two have agreed there.
    pub fn account(
        &mut self,
        host: &Host,
        salt: &[u8; 32],
        progress: &MeetingProgress,
        tier: Tier,
    ) -> Result<Vec<Message>> {
        if self.accounted.contains(&tier) {
            return Ok(Vec::new());
        }
        self.accounted.push(tier);
        let (trust, own) = (host.ledger.trust()?, host.link_key.owner());
        let tops = trust.live_grants(&own)?.iter().map(|grant| grant.subtree()).collect();
        let (view, mut keys, mut unnamed) = (trust.view(), Vec::new(), Vec::new());
        let mut named = HashSet::new();
        for (sponsor, count) in sponsors(view, progress, tier, tops)? {
            if keys.len() + count <= view.caps().named_keys.min(NAMES) {
                keys.extend(names(view, &view.items(&tier.own(&sponsor), count)?)?);
                named.insert(tier.own(&sponsor));
            } else {
                unnamed.push((sponsor, count));
            }
        }
        unnamed.sort_by_key(|(sponsor, count)| (sponsor.last() != Some(&own), Reverse(*count)));
        let digest = |(sponsor, _)| SponsorDigest::new(view, salt, tier, sponsor);
        let digests: Vec<_> = unnamed.into_iter().take(DIGESTS).map(digest).collect::<store::Result<_>>()?;
        keys.retain(|key| self.named.insert(*key));
        let digests = (!digests.is_empty()).then_some(Message::RevokedUnder(List(digests)));
        let others =
            self.own.others(host, salt, tier, |span| named.contains(span) || progress.covers(span))?;
        let taken_back = self.own.take_back(|span| named.contains(span));
        Ok(others.into_iter().chain(digests).chain(naming(keys)).chain(taken_back).collect())
    }

    /// Names the keys below this one whose markers are among `items`, if so many markers take long enough to be cut
    /// short.
    pub fn ahead_of(&self, host: &Host, items: &[Item]) -> Result<Option<Message>> {
        let marks = Vec::from_iter(items.iter().filter(|item| Tier::of(&item.address).holds_markers()));
        if marks.len() < MANY_REVOCATIONS { Ok(None) } else { self.name_below(host, marks) }
    }

    /// Names the keys below this one among the `marks` of a reply, however few. If the peer lacks no other marker of that
    /// tier, the names take the place of the digests.
    pub fn ahead_of_reply(&mut self, host: &Host, marks: &[Item], are_all: bool) -> Result<Vec<Message>> {
        let names = self.name_below(host, marks)?;
        let taken_back = self.own.take_back(|span| are_all && Tier::of(&span.start) == Tier::RevokedMembers);
        Ok(names.into_iter().chain(taken_back).collect())
    }

    fn name_below<'a>(
        &self,
        host: &Host,
        marks: impl IntoIterator<Item = &'a Item>,
    ) -> Result<Option<Message>> {
        let own = host.link_key.owner();
        let below = marks.into_iter().filter(|mark| address::chain_at(&mark.address).contains(&own));
        let mut keys = names(&host.view()?, below)?;
        keys.retain(|key| !self.named.contains(key));
        Ok(naming(keys))
    }
}

/// The empty list would mean something else.
fn naming(keys: Vec<ShortId>) -> Option<Message> {
    (!keys.is_empty()).then_some(Message::News(NewsMessage::RevokedBelow(List(keys))))
}

/// The first bytes of the keys of `marks`.
pub fn names<'a>(view: &View, marks: impl IntoIterator<Item = &'a Item>) -> store::Result<Vec<ShortId>> {
    let mut keys = Vec::new();
    for mark in marks {
        keys.extend(view.read(mark.at)?.fact.subject().map(|key| prefix(&key.0)));
    }
    Ok(keys)
}

/// The sponsors at or below `level` whose markers are not agreed, each with its number of markers. The nearest come
/// first, and among those the ones with the fewest. So a thief takes no place from a sponsor that is as near as it is.
fn sponsors(
    view: &View,
    progress: &MeetingProgress,
    tier: Tier,
    mut level: Vec<Subtree>,
) -> store::Result<Vec<(Subtree, usize)>> {
    let (mut all, mut steps) = (Vec::new(), SPONSORS);
    while !level.is_empty() {
        let (first, mut next) = (all.len(), Vec::new());
        for sponsor in level {
            let own = tier.own(&sponsor);
            let count = view.sum(&own, &Counts::default())?.count as usize;
            // A sponsor's own items come before those of the keys below it.
            let mut deeper = own.end.clone()..tier.subtree(&sponsor).end;
            while steps > 0
                && !deeper.is_empty()
                && let Some(mark) = view.items_cheaply(&deeper, 1)?.and_then(|mut marks| marks.pop())
            {
                let child = address::chain_at(&mark.address).up_to(sponsor.len() + 1);
                deeper.start = tier.subtree(&child).end;
                next.push(child);
                steps -= 1;
            }
            all.extend((count > 0 && !progress.covers(&own)).then_some((sponsor, count)));
        }
        all[first..].sort_by_key(|(_, count)| *count);
        level = next;
    }
    Ok(all)
}

/// What the peer has told of the revoked keys below it.
#[derive(Default)]
pub struct Heard {
    /// The first bytes of the keys that are not reported yet.
    names: Vec<ShortId>,
    name_count: usize,
    /// The digests that this side may not match.
    differing: Vec<SponsorDigest>,
    digest_count: usize,
    /// Where the log ended when those were last compared, and how many of them were last reported.
    compared_at: Option<Position>,
    reported: Option<usize>,
    pub own: HeardDigests,
}

impl Heard {
    pub fn note_names(&mut self, keys: &[ShortId]) {
        self.names.extend(keys.iter().take(MAX_LIST.saturating_sub(self.name_count)));
        self.name_count += keys.len();
    }

    /// Only those count whose sponsor is the `peer`, or is enrolled below it.
    pub fn note_digests(&mut self, host: &Host, peer: &Subtree, digests: Vec<SponsorDigest>) -> Result<()> {
        self.digest_count += digests.len();
        if self.digest_count > Tier::MARKERS.len() * DIGESTS {
            return Err(Failure::OUT_OF_TURN);
        }
        for digest in digests.into_iter().filter(|it| peer.last().is_some_and(|own| it.sponsor.contains(own)))
        {
            match digest.is_enrolled(host) {
                Ok(is_enrolled) => self.differing.extend(is_enrolled.then_some(digest)),
                // A read that fails must not lose the warning.
                Err(_) => {
                    self.differing.push(SponsorDigest { sponsor: peer.clone(), ..digest });
                    self.own.has_stand_in = true;
                }
            }
        }
        (self.compared_at, self.reported) = (None, None);
        Ok(())
    }

    /// The device keeps those keys until the meeting ends.
    pub fn memory_bytes(&self) -> usize {
        self.name_count.min(MAX_LIST) * size_of::<ShortId>() + self.own.memory_bytes()
    }

    /// Hands over what has changed since the last call.
    pub fn report_to(
        &mut self,
        host: &Host,
        Parameters { peer, salt, .. }: &Parameters,
        progress: &MeetingProgress,
        findings: &mut MeetingFindings,
    ) {
        if !self.differing.is_empty() {
            let end = host.view().ok().map(|view| view.end());
            let has_grown = std::mem::replace(&mut self.compared_at, end) != end;
            // A partial device holds only some of the markers in a span that it does not keep.
            let is_open = |span: Span| !progress.is_unkept_at(&span.start) && !progress.covers(&span);
            self.differing.retain(|it| is_open(it.span()) && !(has_grown && it.is_held(host, salt)));
        }
        let count = self.differing.len();
        let has_changed = self.digest_count > 0 && self.reported.replace(count) != Some(count);
        if has_changed || !self.names.is_empty() {
            let warning = findings.called_revoked.get_or_insert_default();
            warning.peer = peer.clone();
            warning.names.append(&mut self.names);
            warning.sponsors = self.differing.iter().map(|it| (it.sponsor.clone(), it.are_subkeys)).collect();
        }
    }
}

/// A peer's report, without any proof, that keys below it are revoked.
#[derive(Default)]
pub struct Warning {
    pub peer: Subtree,
    /// The first bytes of such keys.
    pub names: Vec<ShortId>,
    /// All the sponsors of whose revoked keys it has given a digest that this device does not match now, each with
    /// whether those are subkeys.
    pub sponsors: Vec<(Subtree, bool)>,
}
