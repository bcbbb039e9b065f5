//! Lists the heads of all live chains, with a bounded amount of work.
//!
//! One stolen admin can invent any number of teams and of further admins. So the walk goes down the tree of admins, always
//! reads next where the least of an even share has been used, and names the subtrees that it has no steps left for.
//! What it has read of each admin is kept until she signs again, so a later walk reads only what has changed.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::sync::Arc;

use itertools::Itertools;

use super::Trust;
use super::memo::LogPoint;
use crate::fact::Key;
use crate::store::{Result, RosterHead, Subtree, SubtreeSet, Topic};

/// No setting makes a list longer than this.
pub(crate) const MAX_LISTED_HEADS: usize = 1 << 16;
/// An admin is first read up to so many heads and enrollments of admins, and then up to so many times as many.
const FIRST_READ: usize = 2;
const GROWTH: usize = 4;
const READS_PER_PAUSE: usize = 256;

pub(crate) struct HeadList {
    /// In order of address. Some may lie in `unlisted`.
    pub heads: Vec<ListedHead>,
    pub unlisted: SubtreeSet,
}

pub(crate) struct ListedHead {
    pub head: Arc<RosterHead>,
    /// How long the whole list would have to be for its chain's even share to reach this head. A flood's are high.
    pub rank: u64,
}

/// What the last walk has read, by admin.
pub(super) type ReadAdmins = HashMap<Subtree, Arc<Signed>>;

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

/// An admin that waits to be read.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Waiting {
    /// The least goes first.
    rank: u64,
    admin: Subtree,
    /// Her even share is one part in so many.
    parts: u64,
    /// She has signed more than this, and that many steps are spent already.
    spent: usize,
}

impl Waiting {
    fn new(admin: Subtree, parts: u64, spent: usize) -> Reverse<Self> {
        Reverse(Self { rank: parts.saturating_mul(spent.max(1) as u64), admin, parts, spent })
    }
}

impl Trust<'_> {
    /// Calls `pause` now and then while it reads.
    pub(crate) fn heads(&self, pause: &dyn Fn()) -> Result<HeadList> {
        let (caps, before) = (self.view.caps(), self.memos.heads.lock().clone());
        let (mut read, mut steps) = (ReadAdmins::new(), caps.listed_heads.min(MAX_LISTED_HEADS));
        let mut list = HeadList { heads: Vec::new(), unlisted: SubtreeSet::default() };
        let mut queue = BinaryHeap::from_iter(self.live_below(&Subtree::default(), self.roots(), 1)?);
        let mut visits = 0;
        while let Some(Reverse(Waiting { admin, parts, spent, .. })) = queue.pop() {
            visits += 1;
            if visits % READS_PER_PAUSE == 0 {
                pause();
            }
            if list.unlisted.holds(&admin) {
                continue;
            }
            let most = (spent * GROWTH).max(FIRST_READ).min(spent + steps);
            let signed = self.signed_by(&admin, most, before.get(&admin), pause)?;
            match &*signed {
                Signed::All { heads, admins, .. } if heads.len() + admins.len() <= most => {
                    steps -= (heads.len() + admins.len()).saturating_sub(spent);
                    let listed = |(head, count): (&Arc<RosterHead>, u64)| ListedHead {
                        head: head.clone(),
                        rank: parts.saturating_mul(count),
                    };
                    list.heads.extend(heads.iter().zip(1..).map(listed));
                    queue.extend(self.live_below(&admin, admins, parts)?);
                }
                _ if most == spent => _ = list.unlisted.insert(&admin, caps.unlisted_subtrees),
                _ => {
                    steps -= most - spent;
                    queue.push(Waiting::new(admin.clone(), parts, most));
                }
            }
            // An admin who is not listed keeps no heads in memory.
            if !list.unlisted.holds(&admin) || matches!(*signed, Signed::MoreThan(..)) {
                read.insert(admin, signed);
            } else {
                read.remove(&admin);
            }
        }
        if self.view.cache_point().is_some() {
            *self.memos.heads.lock() = Arc::new(read);
        }
        list.heads.sort_by(|a, b| a.head.chain.cmp(&b.head.chain));
        Ok(list)
    }

    /// Those of `keys` that are not revoked. They divide the share of their `sponsor`.
    fn live_below(&self, sponsor: &Subtree, keys: &[Key], parts: u64) -> Result<Vec<Reverse<Waiting>>> {
        let mut live = Vec::new();
        for key in keys.iter().unique() {
            live.extend((!self.is_revoked(key)?).then(|| sponsor.child(*key)));
        }
        let parts = parts.saturating_mul(live.len() as u64);
        Ok(live.into_iter().map(|admin| Waiting::new(admin, parts, 0)).collect())
    }

    /// Takes no more than about `most` steps, and none if what is `known` still holds.
    fn signed_by(
        &self,
        admin: &Subtree,
        most: usize,
        known: Option<&Arc<Signed>>,
        pause: &dyn Fn(),
    ) -> Result<Arc<Signed>> {
        let (view, now) = (self.view(), LogPoint::of(self.view()));
        let stands =
            |topic, as_of: &LogPoint| as_of.generation == now.generation && view.has_same(topic, as_of.end);
        let is_current = |known: &&Arc<Signed>| match &***known {
            Signed::MoreThan(least, as_of) => *least >= most && as_of.generation == now.generation,
            Signed::All { as_of, .. } => admin.last().is_some_and(|key| stands(Topic::SignedBy(key), as_of)),
        };
        if let Some(known) = known.filter(is_current) {
            return Ok(known.clone());
        }
        let teams = view.teams_signed_by(admin, most + 1)?;
        let admins = most.checked_sub(teams.len()).map(|left| view.admins_enrolled_by(admin, left));
        let Some(admins) = admins.transpose()?.flatten() else {
            return Ok(Arc::new(Signed::MoreThan(most, now)));
        };
        let mut heads = Vec::with_capacity(teams.len());
        for (count, team) in (1..).zip(&teams) {
            if let Some(Signed::All { heads: earlier, as_of, .. }) = known.map(|known| &**known)
                && stands(Topic::Rosters(team), as_of)
                && let Ok(place) = earlier.binary_search_by(|head| head.team.cmp(team))
            {
                heads.push(earlier[place].clone());
                continue;
            }
            heads.extend(view.head(admin, team)?.map(Arc::new));
            if count % READS_PER_PAUSE == 0 {
                pause();
            }
        }
        Ok(Arc::new(Signed::All { heads, admins, as_of: now }))
    }
}
