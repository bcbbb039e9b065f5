//! A commit in the making. It can be read as it grows, and nobody else sees any of it until all is durable.

use std::ops::Deref;

use parking_lot::MutexGuard;

use super::appender::Appender;
use super::error::{Result, StoreError, damaged};
use super::log::Record;
use super::view::View;
use super::{Lookahead, Store};
use crate::fact::{Fact, Verified};

pub struct Draft<'a> {
    store: &'a Store,
    appender: MutexGuard<'a, Option<Appender>>,
    view: View,
}

impl Store {
    /// Starts a commit, waiting for any other to end.
    pub fn draft(&self) -> Result<Draft<'_>> {
        // A repair holds the lock for long, and callers are better off with an error.
        self.view()?;
        let appender = self.appender.lock();
        Ok(Draft { store: self, appender, view: self.view()? })
    }
}

impl Draft<'_> {
    /// Spares this commit the lookups that have been done for it.
    pub fn consult(&mut self, lookahead: Lookahead) {
        if lookahead.generation == self.generation() {
            self.view.index.absent = Some(lookahead.absent.into());
            self.view.looked_up = Some(lookahead.links.into());
        }
    }

    /// Adds a valid fact that is not held yet. All that it names must be.
    pub fn add(&mut self, fact: &Verified) -> Result<()> {
        self.stage(fact, false)
    }

    /// Keeps a fact that names a missing one. It has no effect until it is added again.
    pub fn add_pending(&mut self, fact: &Verified) -> Result<()> {
        self.stage(fact, true)
    }

    /// Keeps what `attempt` adds only if it returns `Ok(Ok(_))`.
    pub fn all_or_none<T, E>(
        &mut self,
        attempt: impl FnOnce(&mut Self) -> Result<Result<T, E>>,
    ) -> Result<Result<T, E>> {
        let view = &self.view;
        let saved = (
            view.index.clone(),
            view.totals.clone(),
            view.usage.clone(),
            view.backlog.clone(),
            view.late_enrollments.clone(),
            view.end,
            view.unsealed,
        );
        let staged = view.staged.len();
        let result = attempt(self);
        if !matches!(result, Ok(Ok(_))) {
            let view = &mut self.view;
            (
                view.index,
                view.totals,
                view.usage,
                view.backlog,
                view.late_enrollments,
                view.end,
                view.unsealed,
            ) = saved;
            view.staged.truncate(staged);
        }
        result
    }

    /// Makes it all durable, and then puts it all in force.
    pub fn commit(mut self) -> Result<()> {
        let mut staged = std::mem::take(&mut self.view.staged);
        let Some(last) = staged.last_mut() else { return Ok(()) };
        last.ends_commit = true;
        self.view.check()?;
        let appender = self.appender.as_mut().ok_or_else(|| damaged("the log is not open"))?;
        let (mut history, mut bytes) = (self.store.health().watch(appender.history())?, Vec::new());
        staged.iter().for_each(|record| record.write(&mut history, &mut bytes));
        match appender.append(&bytes) {
            Err(StoreError::Full)
                if staged.iter().any(|record| record.fact.as_revocation().is_some())
                    && self.store.release_reserve() =>
            {
                appender.append(&bytes)
            }
            result => result,
        }?;
        let Self { store, appender, mut view } = self;
        (view.index.absent, view.looked_up) = (None, None);
        *store.current.write() = view;
        drop(appender);
        store.changed();
        Ok(())
    }

    fn stage(&mut self, fact: &Fact, pending: bool) -> Result<()> {
        let record = Record { fact: fact.clone(), at: self.view.end, pending, ends_commit: false };
        self.view.staged.push(record.clone());
        self.view.file(&record)
    }
}

impl Deref for Draft<'_> {
    type Target = View;

    fn deref(&self) -> &View {
        &self.view
    }
}
