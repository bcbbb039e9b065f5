//! What the bulletins say: as of when a key was known to be unrevoked. No verdict depends on that.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Grant, LogPoint, Trust};
use crate::fact::{Bulletin, Date, FactId, Key, Role};
use crate::store::{Result, Topic};

/// Room for sixty of the longest bulletins.
const CACHE_BYTES: u64 = 1 << 20;

/// A bulletin's word that its signer knew of nothing against a key, or against any key between the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Clearance {
    /// Seconds since 1970, by the signer's clock.
    #[cfg_attr(feature = "openapi", schema(value_type = u32))]
    pub date: Date,
    /// A root, or an admin that a root has enrolled.
    pub signer: Key,
    /// The bulletin's id.
    pub bulletin: FactId,
}

pub struct SignedBulletin {
    /// What it gives the keys that it does not list.
    pub clearance: Clearance,
    pub bulletin: Bulletin,
}

type Signer = SmallVec<[Key; Bulletin::MAX_CHAIN]>;

/// Each signer's newest bulletin, so that a question reads nothing.
pub(super) struct NewestBulletins(Cache<Signer, Newest, ByNames>);

#[derive(Clone)]
struct Newest {
    as_of: LogPoint,
    /// The range of dates during which this bulletin is the one that counts.
    dates: RangeInclusive<Date>,
    signed: Option<Arc<SignedBulletin>>,
}

#[derive(Clone)]
struct ByNames;

impl Weighter<Signer, Newest> for ByNames {
    fn weight(&self, _: &Signer, newest: &Newest) -> u64 {
        let names = newest.signed.as_ref().map_or(0, |signed| signed.bulletin.count());
        (size_of::<(Signer, Newest, SignedBulletin)>() + names * size_of::<u32>()) as u64
    }
}

impl Default for NewestBulletins {
    fn default() -> Self {
        Self(Cache::with_weighter(1, CACHE_BYTES, ByNames))
    }
}

impl Grant {
    /// Whether it is a root's or a coordinator's.
    pub(crate) fn signs_bulletins(&self) -> bool {
        self.role == Role::Admin && self.chain.len() < Bulletin::MAX_CHAIN
    }
}

impl Trust<'_> {
    /// The latest clearance of the chain of any of the live `grants`, when the clock reads `now`.
    pub fn clearance(&self, grants: &[Grant], now: Date) -> Result<Option<Clearance>> {
        let mut latest: Option<Clearance> = None;
        for grant in grants {
            let keys = || grant.chain.iter().chain([&grant.key]);
            let mut bulletins = SmallVec::<[_; Bulletin::MAX_CHAIN]>::new();
            for above in 0..keys().count().min(Bulletin::MAX_CHAIN) {
                let signer: Signer = keys().take(above + 1).copied().collect();
                bulletins.extend(self.newest_bulletin(&signer, now)?.map(|signed| (above, signed)));
            }
            // Hashing is most of the cost, and the newest nearly always settles it.
            bulletins.sort_by_key(|(_, signed)| Reverse(signed.clearance.date));
            for (above, signed) in bulletins {
                if latest.is_none_or(|latest| latest.date < signed.clearance.date)
                    && (!keys().skip(above).any(|key| signed.bulletin.lists(key))
                        || signed.bulletin.vouches_for(keys()))
                {
                    latest = Some(signed.clearance);
                }
            }
        }
        Ok(latest)
    }

    /// The bulletin that counts for the last key of `signer` under that chain, when the clock reads `now`.
    pub fn newest_bulletin(&self, signer: &[Key], now: Date) -> Result<Option<Arc<SignedBulletin>>> {
        let (view, cache) = (&self.view, &self.memos.bulletins.0);
        if let Some(Newest { as_of, dates, signed }) = cache.get(signer)
            && as_of.generation == view.generation()
            && view.has_same(Topic::Bulletins, as_of.end)
            && dates.contains(&now)
        {
            return Ok(signed);
        }
        let (chain, latest) =
            (signer.iter().copied().collect(), now.saturating_add(Bulletin::MOST_AHEAD_SECONDS));
        let (fact, last_date) = match view.newest_bulletin(&chain, Date::MAX)? {
            Some(ahead) if ahead.date() > latest => (view.newest_bulletin(&chain, latest)?, now),
            newest => (newest, Date::MAX),
        };
        let first_date =
            fact.as_ref().map_or(0, |fact| fact.date().saturating_sub(Bulletin::MOST_AHEAD_SECONDS));
        let signed = fact.and_then(|fact| {
            let clearance = Clearance { date: fact.date(), signer: fact.author(), bulletin: fact.id() };
            Some(Arc::new(SignedBulletin { clearance, bulletin: Bulletin::parse(fact.body())? }))
        });
        if view.cache_point().is_some() {
            let (as_of, dates) = (LogPoint::of(view), first_date..=last_date);
            cache.insert(signer.into(), Newest { as_of, dates, signed: signed.clone() });
        }
        Ok(signed)
    }
}
