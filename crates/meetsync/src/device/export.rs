//! Choosing the facts for a [bundle](crate::fact::bundle). They go back in by [`Device::add_facts`], one part
//! at a time, which verifies them and does nothing for freshness: a bundle may be any age. But a whole one
//! with a [voucher](Device::vouch_for_bundle) lets a device catch up.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Device, Error};
use crate::fact::{Fact, Key, bundle, file};
use crate::meeting::group;
use crate::store::{Link, Position, Record};
use crate::trust::Trust;

const PART_BYTES: usize = 1 << 20;
/// After this many by one author, its older revocations wait behind those of others.
const FAIR_SHARE: usize = 8;

/// One part of a bundle of everything.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ExportPart {
    pub facts: Vec<Fact>,
    /// Where the next part starts, unless this is the last.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<u64>))]
    pub next: Option<Position>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct UrgentChoice {
    /// The revoked keys to tell of. If empty, the admins and devices that were revoked last.
    pub keys: Vec<Key>,
    /// Leave out the enrollments. A device that lacks them keeps the revocation until they come.
    pub bare: bool,
    /// The most that the bundle may weigh. It is never more than 1 MiB.
    pub max_bytes: usize,
}

impl Default for UrgentChoice {
    fn default() -> Self {
        Self { keys: Vec::new(), bare: false, max_bytes: PART_BYTES }
    }
}

/// A bundle of one part.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UrgentExport {
    pub facts: Vec<Fact>,
    /// The keys that it revokes.
    pub revoked: Vec<Key>,
    /// How many revocations there was no room for.
    pub left_out: usize,
}

impl Device {
    /// The next part of a bundle of all accepted facts and evidence. Zero is the start.
    pub fn export(&self, after: Position) -> Result<ExportPart, Error> {
        let trust = self.trust()?;
        let view = trust.view();
        view.arrivals(after, 0)?.ok_or(Error::UnknownCursor)?;
        let (mut part, mut bytes) = (BTreeMap::new(), 0);
        let mut records = view.records_from(after);
        while bytes < PART_BYTES
            && let Some(record) = records.next().transpose()?
        {
            if record.pending || !view.missing(&record.fact)?.is_empty() {
                continue;
            }
            // The live facts earlier in the log have gone already. A later revocation is brought forward.
            let here = record.at;
            let is_needed =
                |_: &Record, link: &Link| link.at > here || !trust.is_live(&link.chain).unwrap_or(false);
            let Some(lead) = travelling(&trust, record)? else { continue };
            for Record { at, fact, .. } in group::around(&trust, lead, is_needed)? {
                let len = fact.bytes().len();
                bytes += part.insert(at, fact).map_or(len, |_| 0);
            }
        }
        let next = Some(records.position()).filter(|next| *next < view.end());
        Ok(ExportPart { facts: part.into_values().collect(), next })
    }

    /// Revocations alone, each with all that a device needs to put it in force, as far as there is room.
    pub fn export_urgent(&self, choice: &UrgentChoice) -> Result<UrgentExport, Error> {
        let trust = self.trust()?;
        let view = trust.view();
        let named = |key: &Key| Ok(view.revocations(key)?.next().ok_or(Error::NotRevoked(*key))??.at);
        let leads = match &choice.keys[..] {
            [] => latest(&trust)?,
            keys => keys.iter().unique().map(named).collect::<Result<_, Error>>()?,
        };
        let mut room = choice.max_bytes.min(PART_BYTES).saturating_sub(bundle::OVERHEAD_BYTES);
        let mut chosen = BTreeMap::new();
        for at in &leads {
            let lead = view.read(*at)?;
            let mut group = if choice.bare { vec![lead] } else { group::whole(&trust, lead)? };
            group.retain(|record| !chosen.contains_key(&record.at));
            let Some(left) = room.checked_sub(group.iter().map(|r| file::entry_bytes(&r.fact)).sum()) else {
                break;
            };
            room = left;
            chosen.extend(group.into_iter().map(|record| (record.at, record.fact)));
        }
        let left_out = leads.iter().filter(|at| !chosen.contains_key(at)).count();
        let facts = chosen.into_values().collect_vec();
        let revoked =
            facts.iter().rev().filter_map(|fact| Some(fact.as_revocation()?.key)).unique().collect();
        Ok(UrgentExport { facts, revoked, left_out })
    }
}

/// A valid record if it is live. For a revocation that is cut off, what shows its key to be revoked, if that counts.
fn travelling(trust: &Trust, record: Record) -> Result<Option<Record>, Error> {
    if trust.is_live(&trust.view().chain_of(&record.fact)?)? {
        return Ok(Some(record));
    }
    match record.fact.as_revocation() {
        Some(revocation) if trust.live_grants(&revocation.key)?.next().transpose()?.is_some() => {
            Ok(trust.travelling_revocation(&revocation.key)?)
        }
        _ => Ok(None),
    }
}

/// The revocations of admins and devices that would be trusted without them, the last to arrive first. That
/// leaves out whatever a revoked thief has revoked among the keys that it made up.
fn latest(trust: &Trust) -> Result<Vec<Position>, Error> {
    let mut by_author: HashMap<Key, usize> = HashMap::new();
    let mut leads = Vec::new();
    for record in trust.view().latest_urgent()? {
        let Record { fact, at, .. } = record?;
        if let Some(revocation) = fact.as_revocation()
            && trust.live_grants(&revocation.key)?.next().transpose()?.is_some()
        {
            let count = by_author.entry(fact.author()).or_default();
            leads.push((*count / FAIR_SHARE, at));
            *count += 1;
        }
    }
    Ok(leads.into_iter().sorted_by_key(|(turn, _)| *turn).map(|(_, at)| at).collect())
}
