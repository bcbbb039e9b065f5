//! Flushes and merges the index of a new log on two further threads, while more records are indexed.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::thread::{Builder, Scope, ScopedJoinHandle};

use crate::platform::File;
use crate::store::Store;
use crate::store::error::Result;
use crate::store::index::{Index, SortedTable};
use crate::store::maintenance::numbers;
use crate::store::view::View;

/// A new log's index is flushed this many times less often than the store's. Two such memtables are in memory at once.
const FLUSH_FACTOR: usize = 4;

pub struct TableWriters<'scope, 'env> {
    store: &'env Store,
    scope: &'scope Scope<'scope, 'env>,
    /// The flush under way, with the view whose memtable it writes.
    flush: Option<(Writing<'scope>, View)>,
    /// The merge under way, with the numbers of its input tables.
    merge: Option<(Writing<'scope>, Vec<u64>)>,
}

enum Writing<'scope> {
    Running(ScopedJoinHandle<'scope, Result<Arc<SortedTable>>>),
    /// With no thread to spare, the table is written at once, and is swapped in just as late.
    Done(Result<Arc<SortedTable>>),
}

impl Writing<'_> {
    fn is_done(&self) -> bool {
        !matches!(self, Self::Running(thread) if !thread.is_finished())
    }

    fn wait(self) -> Result<Arc<SortedTable>> {
        match self {
            Self::Running(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
            Self::Done(table) => table,
        }
    }
}

impl<'scope, 'env> TableWriters<'scope, 'env> {
    pub fn new(store: &'env Store, scope: &'scope Scope<'scope, 'env>) -> Self {
        Self { store, scope, flush: None, merge: None }
    }

    /// Waits for the last flush, and begins the next, and any merge that is due. It syncs the `log` too, so that no sync
    /// is long enough to hold up a commit's.
    pub fn flush_if_due(&mut self, view: &mut View, log: &Arc<dyn File>) -> Result<bool> {
        let being_flushed = self.flush.as_ref().map_or(0, |(_, source)| source.unflushed);
        if view.unflushed - being_flushed < self.store.options.flush_after_facts.saturating_mul(FLUSH_FACTOR)
        {
            return Ok(false);
        }
        self.end_flush(view)?;
        if self.merge.as_ref().is_none_or(|(merge, _)| merge.is_done()) {
            self.end_merge(view)?;
            if let inputs @ [_, ..] = self.store.private_merge(&view.index) {
                self.merge = Some((self.write(Index::of(inputs.to_vec()), view, None), numbers(inputs)));
            }
        }
        self.flush = Some((self.write(view.index.unflushed(), view, Some(log.clone())), view.clone()));
        Ok(true)
    }

    /// Gives `view` all the tables that are being written.
    pub fn finish(mut self, view: &mut View) -> Result<()> {
        self.end_flush(view).and(self.end_merge(view))
    }

    fn end_flush(&mut self, view: &mut View) -> Result<()> {
        let Some((flush, source)) = self.flush.take() else { return Ok(()) };
        flush.wait().map(|table| view.flush(table, &source))
    }

    fn end_merge(&mut self, view: &mut View) -> Result<()> {
        let Some((merge, inputs)) = self.merge.take() else { return Ok(()) };
        view.index.replace(&inputs, &merge.wait()?);
        inputs.iter().try_for_each(|input| SortedTable::remove(&*self.store.disk, *input))
    }

    fn write(&self, index: Index, view: &View, log: Option<Arc<dyn File>>) -> Writing<'scope> {
        let (store, number, context) = (self.store, self.store.new_table_number(), view.context.clone());
        let write = move || {
            log.iter().try_for_each(|log| log.sync())?;
            index.write_table(&*store.disk, number, context, store.caps())
        };
        let spawn = || Builder::new().spawn_scoped(self.scope, write.clone()).ok();
        let thread = (store.options.verify_threads > 1).then(spawn).flatten();
        thread.map_or_else(|| Writing::Done(write()), Writing::Running)
    }
}
