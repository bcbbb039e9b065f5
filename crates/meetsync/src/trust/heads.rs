//! Lists the heads of all live chains, with a bounded amount of work.
//!
//! One stolen admin can invent any number of teams and of further admins. So the walk goes down the tree of admins, shares
//! its steps fairly among the subtrees (`fair_walk`), and names the subtrees that it has no steps left for.
//! What it has read of each admin is kept until she signs again, so a later walk reads only what has changed.

mod fair_walk;

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use super::Trust;
use super::memo::LogPoint;
use crate::fact::{Key, Scope};
use crate::store::{Position, Result, RosterHead, Subtree, SubtreeSet, Topic};
use fair_walk::{Reading, Siblings, Waiting};

/// No setting makes a list longer than this.
pub(crate) const MAX_LISTED_HEADS: usize = 1 << 16;
/// In one turn an admin gets this many steps, or this part of those that she has had.
const LEAST_STEPS: usize = 4;
const STEPS_PART: usize = 4;
/// The store is asked for up to this many times as many, so that her next turns need no read.
const READ_AHEAD: usize = 4;
/// An unread admin's sample exceeds her steps by this part, so that it stays too large if a few steps are freed.
const SAMPLE_SLACK_PART: usize = 4;
/// With more, the samples might not fit. An admin's enrollment takes a step, which pays for her sample's last head.
const MOST_STEPS: usize = MAX_LISTED_HEADS / (SAMPLE_SLACK_PART + 2) * SAMPLE_SLACK_PART;
const READS_PER_PAUSE: usize = 256;
/// A thread that waits for another's list pauses this often, since that one may need its turn on the processor.
const WAIT_PER_PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(crate) struct HeadList {
    /// In order of address. Some may lie in `unlisted`.
    pub heads: Vec<ListedHead>,
    pub unlisted: SubtreeSet,
    /// The admins that it had no steps left for.
    unread: Vec<Waiting>,
}

/// The list for a meeting with a partial device, which gets other scopes' rosters in no other way. If the heads of an
/// unlisted subtree stopped travelling, two such devices would go on vouching for each other's old ones. So it also has
/// more heads of each unread admin than there were steps for, and whoever takes those finds the same subtree too large.
pub(crate) struct AllHeads {
    pub list: HeadList,
    pub digest: [u8; 32],
    /// Where the log ended for the list. Its rosters since the last walk were put in one by one.
    end: Position,
    walked_at: LogPoint,
    samples: HashMap<Subtree, Sample>,
}

/// How many of an unread admin's first heads were looked for, and those that she has.
type Sample = (usize, Arc<[Arc<RosterHead>]>);

#[derive(Clone)]
pub(crate) struct ListedHead {
    pub head: Arc<RosterHead>,
    /// How long the whole list would have to be for its chain's even share to reach this head. A flood's are high.
    pub rank: u64,
}

/// What the last walk has read, by admin.
#[derive(Default)]
pub(super) struct ReadAdmins {
    signed: HashMap<Subtree, Arc<Signed>>,
    /// Held by the one thread that makes a list. Each walk hands it on to the next.
    listing: Arc<Mutex<()>>,
}

/// What one admin has signed.
pub(super) enum Signed {
    /// It never becomes less.
    MoreThan(usize, LogPoint),
    All {
        heads: Vec<Arc<RosterHead>>,
        admins: Vec<Key>,
        as_of: LogPoint,
    },
}

impl HeadList {
    fn digest(&self) -> [u8; 32] {
        let mut digest = blake3::Hasher::new();
        for some in self.heads.chunks(READS_PER_PAUSE) {
            digest.update(&RosterHead::bytes_of(some.iter().map(|listed| &*listed.head)));
        }
        digest.finalize().into()
    }
}

impl ListedHead {
    /// Heads with a lower turn should cross first.
    pub fn turn(&self) -> u64 {
        self.rank.ilog2().into()
    }
}

impl Signed {
    /// How many steps it takes, if that is known.
    fn steps(&self) -> Option<usize> {
        if let Self::All { heads, admins, .. } = self { Some(heads.len() + admins.len()) } else { None }
    }
}

impl Trust<'_> {
    /// What [`Self::all_heads`] gives, if that takes no read.
    pub(crate) fn all_heads_at_hand(&self) -> Option<Arc<AllHeads>> {
        self.earlier_heads()
            .filter(|known| self.view.rosters_since(known.end).is_some_and(|mut it| it.next().is_none()))
    }

    /// Whether [`Self::all_heads`] will most likely read only the latest rosters.
    pub(crate) fn has_earlier_heads(&self) -> bool {
        self.earlier_heads().is_some()
    }

    /// Whether the last list has left out an admin of `team`. It makes no new list.
    pub(crate) fn is_too_large_to_list(&self, team: &Scope) -> Result<bool> {
        let last = self.memos.all_heads.lock().clone().filter(|all| !all.list.unlisted.is_empty());
        let Some(all) = last else { return Ok(false) };
        Ok(self.signers_of(team)?.is_none_or(|signers| signers.iter().any(|it| all.list.unlisted.holds(it))))
    }

    /// The live chains that may have a head for `team`. `None` if they are more than an answer by heads can rest on.
    pub(crate) fn signers_of(&self, team: &Scope) -> Result<Option<Vec<Subtree>>> {
        let roots = self.roots().iter().map(|root| Subtree::from_iter([*root]));
        let admins = self.admins_of(team, self.view.caps().team_admins)?;
        Ok(admins.map(|admins| admins.into_iter().chain(roots).collect()))
    }

    /// Concurrent callers share one list, since each would take megabytes that no meeting's budget counts.
    pub(crate) fn all_heads(&self, pause: &dyn Fn()) -> Result<Arc<AllHeads>> {
        let listing = self.memos.heads.lock().listing.clone();
        let _listing = loop {
            let listing = listing.try_lock_for(WAIT_PER_PAUSE);
            match (self.all_heads_at_hand(), listing) {
                (Some(known), _) => return Ok(known),
                (None, Some(listing)) => break listing,
                (None, None) => pause(),
            }
        };
        let updated =
            self.earlier_heads().map(|earlier| self.with_later_rosters(&earlier, pause)).transpose()?;
        let all = Arc::new(updated.flatten().map_or_else(|| self.walk_with_samples(pause), Ok)?);
        if self.view.cache_point().is_some() {
            *self.memos.all_heads.lock() = Some(all.clone());
        }
        Ok(all)
    }

    /// The last list, if the admins are still the same.
    fn earlier_heads(&self) -> Option<Arc<AllHeads>> {
        let (known, topics) = (self.memos.all_heads.lock().clone(), [Topic::Admins, Topic::RevokedAdmins]);
        known.filter(|known| topics.into_iter().all(|topic| self.has_same_since(topic, &known.walked_at)))
    }

    /// It reads only the rosters that have come since. `None` if a chain has signed for a team that it has no head for,
    /// since that changes how the steps are shared.
    fn with_later_rosters(&self, earlier: &AllHeads, pause: &dyn Fn()) -> Result<Option<AllHeads>> {
        let Some(later) = self.view.rosters_since(earlier.end) else { return Ok(None) };
        let mut list = earlier.list.clone();
        for (count, at) in (1..).zip(later) {
            let (roster, fact) = self.view.roster_at(at)?;
            let name = (&self.view.chain_of(&fact)?, &roster.team);
            let Ok(place) = list.heads.binary_search_by(|it| (&it.head.chain, &it.head.team).cmp(&name))
            else {
                return Ok(None);
            };
            if let Some(head) = self.view.head_with(&list.heads[place].head, &roster, at)? {
                list.heads[place].head = Arc::new(head);
            }
            if count % READS_PER_PAUSE == 0 {
                pause();
            }
        }
        let (digest, end, samples) = (list.digest(), self.view.end(), earlier.samples.clone());
        Ok(Some(AllHeads { list, digest, end, walked_at: earlier.walked_at, samples }))
    }

    fn walk_with_samples(&self, pause: &dyn Fn()) -> Result<AllHeads> {
        let (mut list, before) = (self.heads(pause)?, self.memos.all_heads.lock().clone());
        let mut samples = HashMap::new();
        for Waiting { admin, parts, spent } in std::mem::take(&mut list.unread) {
            let count = spent + spent / SAMPLE_SLACK_PART + 1;
            let known = before.as_ref().and_then(|all| Some((all.samples.get(&admin)?, &all.walked_at)));
            let sample = match known {
                Some((sample, as_of)) if sample.0 >= count && self.has_signed_nothing(&admin, as_of) => {
                    sample.clone()
                }
                _ => {
                    let teams = self.view.teams_signed_by(&admin, count)?;
                    let earlier = known.map(|((_, heads), as_of)| (&heads[..], as_of));
                    (count, self.heads_for(&admin, &teams, earlier, pause)?.into())
                }
            };
            list.heads.extend(ranked(&sample.1, parts).take(count));
            samples.insert(admin, sample);
            if samples.len() % READS_PER_PAUSE == 0 {
                pause();
            }
        }
        list.heads.sort_by(|a, b| a.head.chain.cmp(&b.head.chain));
        let walked_at = LogPoint::of(&self.view);
        Ok(AllHeads { digest: list.digest(), list, end: walked_at.end, walked_at, samples })
    }

    /// Calls `pause` now and then while it reads.
    pub(crate) fn heads(&self, pause: &dyn Fn()) -> Result<HeadList> {
        let (caps, before) = (self.view.caps(), self.memos.heads.lock().clone());
        let (mut read, mut steps) = (HashMap::new(), caps.listed_heads.min(MOST_STEPS));
        let mut list = HeadList { heads: Vec::new(), unlisted: SubtreeSet::default(), unread: Vec::new() };
        let (mut queue, mut visits) =
            (Siblings::new(self.live_below(&Subtree::default(), self.roots(), 1)?), 0);
        while !queue.is_empty() {
            steps -= queue.read_next(&mut |waiting| {
                let Waiting { admin, parts, spent } = waiting;
                if !list.unlisted.holds(admin) {
                    let most = spent + (spent / STEPS_PART).max(LEAST_STEPS).min(steps);
                    let (known, ahead) = (
                        read.get(admin).or(before.signed.get(admin)),
                        (most * READ_AHEAD).min(spent + steps),
                    );
                    let signed = self.signed_by(admin, most..=ahead, known, pause)?;
                    read.insert(admin.clone(), signed.clone());
                    if let (Signed::All { heads, admins, .. }, Some(all)) =
                        (&*signed, signed.steps().filter(|all| *all <= most))
                    {
                        list.heads.extend(ranked(heads, *parts));
                        return Ok(Reading::Finished(
                            all.saturating_sub(*spent),
                            self.live_below(admin, admins, *parts)?,
                        ));
                    } else if most > *spent {
                        return Ok(Reading::Unfinished(most));
                    }
                    list.unlisted.insert(admin, caps.unlisted_subtrees);
                }
                // An admin who is not listed keeps no heads in memory.
                if let Some(all) = read.get(admin).and_then(|signed| signed.steps()) {
                    read.insert(admin.clone(), Arc::new(Signed::MoreThan(all - 1, LogPoint::of(&self.view))));
                }
                list.unread.push(waiting.clone());
                Ok(Reading::Finished(0, Vec::new()))
            })?;
            visits += 1;
            if visits % READS_PER_PAUSE == 0 {
                pause();
            }
        }
        if self.view.cache_point().is_some() {
            *self.memos.heads.lock() = Arc::new(ReadAdmins { signed: read, listing: before.listing.clone() });
        }
        list.heads.sort_by(|a, b| a.head.chain.cmp(&b.head.chain));
        Ok(list)
    }

    /// Those of `keys` that are not revoked. They divide the share of their `sponsor`.
    fn live_below(&self, sponsor: &Subtree, keys: &[Key], parts: u64) -> Result<Vec<Waiting>> {
        let mut live = Vec::new();
        for key in keys.iter().unique() {
            live.extend((!self.is_revoked(key)?).then(|| sponsor.child(*key)));
        }
        let parts = parts.saturating_mul(live.len() as u64);
        Ok(live.into_iter().map(|admin| Waiting { admin, parts, spent: 0 }).collect())
    }

    /// Finds out whether she has signed more than the start of `steps`. That takes about as many as their end, and none
    /// if what is `known` still holds.
    fn signed_by(
        &self,
        admin: &Subtree,
        steps: RangeInclusive<usize>,
        known: Option<&Arc<Signed>>,
        pause: &dyn Fn(),
    ) -> Result<Arc<Signed>> {
        let (view, now) = (self.view(), LogPoint::of(self.view()));
        let is_current = |known: &&Arc<Signed>| match &***known {
            Signed::MoreThan(least, as_of) => least >= steps.start() && as_of.generation == now.generation,
            Signed::All { as_of, .. } => *as_of == now || self.has_signed_nothing(admin, as_of),
        };
        if let Some(known) = known.filter(is_current) {
            return Ok(known.clone());
        }
        let most = *steps.end();
        let teams = view.teams_signed_by(admin, most + 1)?;
        let admins = most.checked_sub(teams.len()).map(|left| view.admins_enrolled_by(admin, left));
        let Some(admins) = admins.transpose()?.flatten() else {
            return Ok(Arc::new(Signed::MoreThan(most, now)));
        };
        let earlier = match known.map(|known| &**known) {
            Some(Signed::All { heads, as_of, .. }) => Some((&heads[..], as_of)),
            _ => None,
        };
        Ok(Arc::new(Signed::All {
            heads: self.heads_for(admin, &teams, earlier, pause)?,
            admins,
            as_of: now,
        }))
    }

    /// It reads only those that may have changed since the `earlier` ones were read.
    fn heads_for(
        &self,
        admin: &Subtree,
        teams: &[Scope],
        earlier: Option<(&[Arc<RosterHead>], &LogPoint)>,
        pause: &dyn Fn(),
    ) -> Result<Vec<Arc<RosterHead>>> {
        let mut heads = Vec::with_capacity(teams.len());
        for (count, team) in (1..).zip(teams) {
            if let Some((earlier, as_of)) = earlier
                && self.has_same_since(Topic::Rosters(team), as_of)
                && let Ok(place) = earlier.binary_search_by(|head| head.team.cmp(team))
            {
                heads.push(earlier[place].clone());
                continue;
            }
            heads.extend(self.view.head(admin, team)?.map(Arc::new));
            if count % READS_PER_PAUSE == 0 {
                pause();
            }
        }
        Ok(heads)
    }

    fn has_signed_nothing(&self, admin: &Subtree, since: &LogPoint) -> bool {
        admin.last().is_some_and(|key| self.has_same_since(Topic::SignedBy(key), since))
    }

    fn has_same_since(&self, topic: Topic, point: &LogPoint) -> bool {
        point.generation == self.view.generation() && self.view.has_same(topic, point.end)
    }
}

/// The heads of an admin whose even share is one in so many `parts`.
fn ranked(heads: &[Arc<RosterHead>], parts: u64) -> impl Iterator<Item = ListedHead> {
    heads
        .iter()
        .zip(1..)
        .map(move |(head, count)| ListedHead { head: head.clone(), rank: parts.saturating_mul(count) })
}
