//! What a device knows of floods between meetings.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::judge::LEAST_FLOOD;
use super::search::stands_out;
use crate::fact::{Key, Scope};
use crate::meeting::sets::{Aside, Gauge};
use crate::store::{Lane, Path, Result, Store, View};
use crate::trust::{Ledger, Trust};

/// A peer's word that a flood is unfinished is believed for this long.
const CLAIM_LIFE: Duration = Duration::from_secs(24 * 60 * 60);
/// Once so many of its facts have come, and more in a large lane, a flood is more than the peer's word.
const EVIDENCE: u64 = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FloodWarning {
    /// The key that is flooding.
    pub key: Key,
    /// The facts of its lane that are held here, or that a peer has, if that is more.
    pub facts: u64,
    /// It, or a key above it, is revoked, so the flood spreads no further.
    pub revoked: bool,
    /// A peer has some of it that this device lacks.
    pub unfinished: bool,
}

/// The floods that meetings have set aside, the most recent first. A liar can put any lane among them, so
/// being here is only a hint: see `is_plausible` and `Flood::taken`.
pub struct FloodWatch {
    floods: Mutex<Vec<Flood>>,
    /// How many more facts the large ones among them count as. The index has no sizes, so a restart forgets it.
    surcharges: AtomicU64,
}

#[derive(Clone)]
struct Flood {
    path: Path,
    claim: Option<Claim>,
    /// How many of its facts were held when it was first set aside.
    held_at_first: u64,
}

/// A peer said that it has facts of a flood that this device lacks.
#[derive(Clone)]
struct Claim {
    /// The peer's chain, down to its own key. The claim falls with any of them.
    by: Lane,
    /// The part of the flood's lane that the first to claim it could fill by itself, if not the whole.
    suspect: Option<Path>,
    /// How many facts this device held at the time, outside that part.
    held: u64,
    /// The least that it will hold when it has all.
    total: u64,
    until: Duration,
}

impl FloodWatch {
    pub fn new(store: &Store) -> Self {
        let flood = |(path, held_at_first)| Flood { path, claim: None, held_at_first };
        Self { floods: Mutex::new(store.floods().into_iter().map(flood).collect()), surcharges: 0.into() }
    }

    pub(in crate::meeting) fn surcharge(&self, facts: u64) {
        self.surcharges.fetch_add(facts, Relaxed);
    }

    pub(in crate::meeting) fn remembered(&self) -> Vec<Path> {
        self.floods.lock().iter().map(|flood| flood.path.clone()).collect()
    }

    /// Takes note of a round that ended with these floods set aside, each with the peer's gauge of it.
    pub(in crate::meeting) fn record(
        &self,
        ledger: &Ledger,
        peer: Key,
        aside: &[(Path, Gauge)],
        now: Duration,
    ) -> Result<()> {
        let trust = ledger.trust()?;
        let view = trust.view().clone();
        // A peer that is cut off may be a revoked admin's spare key. Its word neither makes nor ends a claim.
        let witness = trust.live_grants(&peer)?.next().transpose()?.map(|grant| grant.lane.child(peer));
        let before = self.remembered();
        let mut floods = self.floods.lock();
        for flood in floods.iter_mut().filter(|_| witness.is_some()) {
            // A narrower flood is no excuse: some are set aside for ever, and each has a claim of its own.
            if !aside.iter().any(|(path, _)| path.holds(&flood.path)) {
                flood.review(&view, peer)?;
            }
        }
        for (path, theirs) in aside {
            let mine = Gauge::under(&view, path)?;
            let known = floods.iter().position(|flood| flood.path == *path);
            let index = known.unwrap_or_else(|| {
                floods.insert(0, Flood { path: path.clone(), claim: None, held_at_first: mine.count });
                0
            });
            if let Some(by) = witness.clone().filter(|_| mine.surely_lacks_some_of(theirs)) {
                floods[index].claim(&view, by, theirs.count.max(mine.count + 1), now)?;
            }
        }
        // A peer that names floods at random must not push out those that are real.
        floods.sort_by_cached_key(|flood| flood.taken(&view).is_ok_and(|taken| taken == 0));
        floods.truncate(Aside::MAX_PATHS);
        let after: Vec<(Path, u64)> =
            floods.iter().map(|flood| (flood.path.clone(), flood.held_at_first)).collect();
        drop(floods);
        if after.iter().any(|(path, _)| !before.contains(path))
            && let Err(error) = ledger.store().remember_floods(after)
        {
            tracing::debug!(%error, "a flood will have to be found again after a restart");
        }
        Ok(())
    }

    /// How many more facts of floods this device will take, of `most` in all.
    pub(in crate::meeting) fn allowance(&self, store: &Store, most: u64) -> Result<u64> {
        if !store.is_caught_up() {
            return Ok(u64::MAX);
        }
        let (view, floods) = (store.view()?, self.floods.lock().clone());
        let taken: u64 =
            floods.iter().map(|flood| flood.taken_apart_from(&floods, &view)).sum::<Result<_>>()?;
        let left = most.saturating_sub(taken + self.surcharges.load(Relaxed));
        Ok(if store.is_tight() { 0 } else { left })
    }

    /// The admin, if any, whose unfinished flood could change the answer for `team`.
    pub fn unfinished_over(&self, trust: &Trust, team: &Scope, now: Duration) -> Result<Option<Key>> {
        let claimed: Vec<Flood> =
            self.floods.lock().iter().filter(|flood| flood.claim.is_some()).cloned().collect();
        for flood in claimed {
            let (lane, _) = flood.path.split();
            if flood.is_unfinished(trust, now)? && trust.governs(&lane, team)? {
                return Ok(lane.last().copied());
            }
        }
        Ok(None)
    }

    /// The floods that there is reason to believe in. One that a peer only named is not held against a key.
    pub fn warnings(&self, trust: &Trust, now: Duration) -> Result<Vec<FloodWarning>> {
        let floods = self.floods.lock().clone();
        let mut warnings = Vec::new();
        for flood in &floods {
            let (lane, _) = flood.path.split();
            let unfinished = flood.is_unfinished(trust, now)?;
            if let Some(&key) = lane.last()
                && (unfinished
                    || flood.taken_apart_from(&floods, trust.view())? > 0
                    || stands_out(trust.view(), &flood.path)?)
            {
                let claimed = flood.claim.as_ref().filter(|_| unfinished).map_or(0, |claim| claim.total);
                let facts = held(trust.view(), &flood.path)?.max(claimed);
                warnings.push(FloodWarning { key, facts, revoked: !trust.is_live(&lane)?, unfinished });
            }
        }
        Ok(warnings)
    }
}

impl Flood {
    /// How much of it this device has taken, or zero while honest growth could explain that.
    fn taken(&self, view: &View) -> Result<u64> {
        Ok(self.unless_honest(held(view, &self.path)?.saturating_sub(self.held_at_first)))
    }

    /// The same, without the largest narrower flood in it. A lane that a liar named is not to blame for that.
    fn taken_apart_from(&self, floods: &[Flood], view: &View) -> Result<u64> {
        let mut explained = 0;
        for narrower in floods.iter().filter(|other| other.path != self.path && self.path.holds(&other.path))
        {
            explained = explained.max(narrower.taken(view)?);
        }
        Ok(self.unless_honest(self.taken(view)?.saturating_sub(explained)))
    }

    fn unless_honest(&self, growth: u64) -> u64 {
        if growth >= LEAST_FLOOD.max(self.held_at_first / 2) { growth } else { 0 }
    }

    fn claim(&mut self, view: &View, by: Lane, total: u64, now: Duration) -> Result<()> {
        let until = now + CLAIM_LIFE;
        self.claim = Some(match self.claim.take().filter(|earlier| earlier.until > now) {
            Some(earlier) => Claim { by, total: total.max(earlier.total), until, ..earlier },
            None => {
                let branch: Lane = by.iter().copied().take(self.path.split().0.len() + 1).collect();
                let suspect = Some(branch.path()).filter(|path| *path != self.path && self.path.holds(path));
                Claim { by, held: self.held_outside(view, suspect.as_ref())?, suspect, total, until }
            }
        });
        Ok(())
    }

    /// After a round that covered this lane, a claim stands only if it has been borne out and is not yet met.
    fn review(&mut self, view: &View, peer: Key) -> Result<()> {
        let Some(claim) = &self.claim else { return Ok(()) };
        let is_borne_out =
            self.held_outside(view, claim.suspect.as_ref())? >= claim.held + EVIDENCE.max(claim.held / 64);
        if !is_borne_out || claim.by.last() == Some(&peer) || held(view, &self.path)? >= claim.total {
            self.claim = None;
        }
        Ok(())
    }

    fn held_outside(&self, view: &View, part: Option<&Path>) -> Result<u64> {
        let within = part.map_or(Ok(0), |part| held(view, part))?;
        Ok(held(view, &self.path)?.saturating_sub(within))
    }

    fn is_unfinished(&self, trust: &Trust, now: Duration) -> Result<bool> {
        let Some(claim) = self.claim.as_ref().filter(|claim| claim.until > now) else { return Ok(false) };
        Ok(trust.is_live(&self.path.split().0)? && trust.is_live(&claim.by)?)
    }
}

fn held(view: &View, path: &Path) -> Result<u64> {
    Ok(Gauge::under(view, path)?.count)
}
