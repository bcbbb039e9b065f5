//! What travels with a fact.

use std::collections::BTreeMap;

use crate::store::{Link, Position, Record, Result, View};

pub const MAX_FACTS: usize = 128;
/// A revocation and two whole chains.
const MAX_ANCESTRY: usize = 1 + 2 * crate::fact::limits::MAX_CHAIN;

/// `lead` with all that a device that holds only the charter needs to take it.
pub fn whole(view: &View, lead: Record) -> Result<Vec<Record>> {
    around(view, lead, |_, _| true)
}

/// `lead` with the named enrollments that `is_needed`, in the order of the log, which is that of their names.
///
/// An enrollment never goes without its key's revocation, or a meeting cut between the two would leave the
/// peer trusting a key that it has only just learnt of.
pub fn around(view: &View, lead: Record, is_needed: impl Fn(&Record, &Link) -> bool) -> Result<Vec<Record>> {
    let mut group: BTreeMap<Position, Record> = BTreeMap::new();
    // Revocations wait their turn, so that one is never taken in without room for what it names.
    let mut leads = std::collections::VecDeque::from([lead]);
    while let Some(lead) = leads.pop_front().filter(|_| group.len() + MAX_ANCESTRY <= MAX_FACTS) {
        let mut next = vec![lead];
        while let Some(record) = next.pop() {
            if group.contains_key(&record.at) {
                continue;
            }
            for id in record.fact.names() {
                next.extend(
                    view.named_link(&id)?.filter(|link| is_needed(&record, link)).map(|link| link.record()),
                );
            }
            if let Some(enrollment) = record.fact.as_enrollment() {
                leads.extend(view.revocations(&enrollment.key)?.next().transpose()?);
            }
            group.insert(record.at, record);
        }
    }
    Ok(group.into_values().collect())
}
