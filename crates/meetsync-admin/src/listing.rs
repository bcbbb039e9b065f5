//! Long lists, a page at a time.

use meetsync::fact::{Fact, Scope};
use meetsync::trust::{Conflict, ConflictCursor};
use meetsync::{CallerError, Device, Error};
use serde::{Deserialize, Serialize};

/// The facts that became durable and in force since a cursor.
#[derive(Clone, Debug)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Arrivals {
    /// In the order in which they did.
    pub facts: Vec<Fact>,
    /// The cursor to go on from.
    pub next: u64,
}

/// Part of the list of conflicts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct ConflictPage {
    /// By team, then highest version first.
    pub conflicts: Vec<Conflict>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<ConflictCursor>,
}

pub fn conflicts(
    device: &Device,
    team: Option<&Scope>,
    from: Option<&ConflictCursor>,
    limit: usize,
) -> Result<ConflictPage, Error> {
    let mut conflicts = device.trust()?.conflicts(team, from, limit.saturating_add(1))?;
    let next = conflicts.drain(limit.min(conflicts.len())..).next().map(|conflict| conflict.cursor());
    Ok(ConflictPage { conflicts, next })
}

pub fn arrivals(device: &Device, after: u64, limit: usize) -> Result<Arrivals, Error> {
    let (facts, next) = device.trust()?.view().arrivals(after, limit)?.ok_or(CallerError::UnknownCursor)?;
    Ok(Arrivals { facts, next: device.ledger().lasting_cursor(next) })
}

pub fn pending_facts(device: &Device) -> Result<impl Iterator<Item = Result<Fact, Error>> + use<>, Error> {
    device.check_process()?;
    let view = device.ledger().store().view()?;
    Ok(view.pending()?.into_keys().map(move |at| Ok(view.read(at)?.fact)))
}

pub fn stray_notices(device: &Device) -> Result<Vec<Fact>, Error> {
    let overdue = device.trust()?.view().overdue()?;
    Ok(overdue.into_iter().filter(|fact| fact.revocation().is_some()).collect())
}
