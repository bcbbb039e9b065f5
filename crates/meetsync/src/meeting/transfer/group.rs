//! What travels with a fact.

use std::collections::{BTreeMap, VecDeque};

use crate::meeting::limits::MAX_GROUP_FACTS;
use crate::store::{Link, Position, Record, Result};
use crate::trust::Trust;

/// A revocation and two whole chains.
const MAX_ANCESTRY: usize = 1 + 2 * crate::fact::limits::MAX_CHAIN;

/// `lead` with all that a device that holds only the charter needs to take it.
pub fn whole(trust: &Trust, lead: Record) -> Result<Vec<Record>> {
    around(trust, lead, |_, _| true)
}

/// `lead` with the named enrollments that `is_needed`, in the order of the log, which is that of their names.
///
/// An enrollment never goes without the revocation that ends it, if there is one: that of the highest revoked key
/// on its chain, or else its own key's. A meeting cut between the two would leave the peer trusting a key that it
/// has only just learnt of.
pub fn around(
    trust: &Trust,
    lead: Record,
    is_needed: impl Fn(&Record, &Link) -> bool,
) -> Result<Vec<Record>> {
    let view = trust.view();
    let mut group: BTreeMap<Position, Record> = BTreeMap::new();
    // Revocations wait their turn, so that one is never taken in without room for what it names.
    let mut leads = VecDeque::from([lead]);
    while let Some(lead) = leads.pop_front().filter(|_| group.len() + MAX_ANCESTRY <= MAX_GROUP_FACTS) {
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
                let keys = view.chain_of(&record.fact)?.child(enrollment.key);
                if let Some(cut) = view.first_revoked(&keys)? {
                    leads.extend(trust.travelling_revocation(&keys[cut])?);
                }
            }
            group.insert(record.at, record);
        }
    }
    Ok(group.into_values().collect())
}
