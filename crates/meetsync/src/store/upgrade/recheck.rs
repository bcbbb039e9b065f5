//! Checks again that each fact which an earlier release has indexed is valid. One that is not counts as damage, and
//! the repair takes it out of force.
//!
//! Those releases could take an invalid enrollment for a valid one once it had been pending (bug 806). Its record
//! stays, so a store that may be affected shows that at the start, and is checked before it answers. Any other goes on
//! answering while maintenance checks it.

use crate::store::error::{Result, damaged};
use crate::store::log::{Position, Record};
use crate::store::view::View;
use crate::store::{ManifestCache, Store};

/// A fraction of a second of work.
const RECORDS_PER_STEP: usize = 1 << 14;

impl Store {
    pub(in crate::store) fn unchecked_from(&self) -> Option<Position> {
        self.manifest_cache.read().unchecked_from
    }

    pub(in crate::store) fn recheck_if_suspect(&self) -> Result<()> {
        let Some(view) = self.unchecked_from().and(self.view().ok()) else { return Ok(()) };
        if view.overdue()?.iter().any(|fact| fact.as_enrollment().is_some()) {
            tracing::info!("checking the store's facts, since it has held an invalid enrollment");
            while self.unchecked_from().is_some() {
                self.recheck_some()?;
            }
        }
        Ok(())
    }

    pub(in crate::store) fn recheck_some(&self) -> Result<()> {
        let (view, Some(from)) = (self.view()?, self.unchecked_from()) else { return Ok(()) };
        let (invalid, next) =
            view.page(from, RECORDS_PER_STEP, |record| is_wrongly_in_force(&view, record))?;
        if let Some(record) = invalid.first() {
            let what = format!("an earlier release took the invalid fact at position {}", record.at);
            return view.context.health.watch(Err(damaged(what)));
        }
        let mut manifest = self.manifest.lock();
        view.check()?;
        // This release has indexed what lies beyond the tables.
        manifest.indexing.unchecked_from = Some(next).filter(|next| *next < view.indexed);
        *self.manifest_cache.write() = ManifestCache::of(&manifest);
        // If this fails, the next start repeats the step.
        drop(manifest.write(&*self.disk));
        Ok(())
    }
}

fn is_wrongly_in_force(view: &View, Record { fact, pending, .. }: &Record) -> Result<bool> {
    if *pending || (view.missing(fact)?.is_none() && (view.is_authorised)(view, fact)?) {
        return Ok(false);
    }
    // A repair that has lost its `via` has indexed it as pending.
    Ok(view.get(&fact.id())?.is_some())
}
