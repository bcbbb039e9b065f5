//! Verdicts on keys.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::memo::Memos;
use super::{Grant, validity};
use crate::fact::{Fact, FactId, Key, Role, Scope};
use crate::store::{Record, Result, Subtree, View};

/// More enrollments of one key than this are not listed.
const MAX_GRANTS_LISTED: usize = 256;

/// All that follows from the facts held at one moment, however old those are. To decide, ask the
/// [`Device`](crate::Device), which refuses when it is stale.
#[derive(Clone)]
pub struct Trust<'a> {
    pub(super) view: View,
    pub(super) charter: &'a Fact,
    pub(super) memos: &'a Memos,
    /// In a preview, the key that is taken for revoked.
    pub(super) supposed_revoked: Option<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Trusted,
    Revoked,
    /// Not revoked itself, but every enrollment of it hangs on a key that is.
    CutOff,
    /// No valid enrollment of it is held.
    Unknown,
}

impl<'a> Trust<'a> {
    pub(crate) fn new(view: View, charter: &'a Fact, memos: &'a Memos) -> Self {
        Self { view, charter, memos, supposed_revoked: None }
    }
}

impl Trust<'_> {
    pub fn view(&self) -> &View {
        &self.view
    }

    /// A valid fact.
    pub fn fact(&self, id: &FactId) -> Result<Option<Fact>> {
        if *id == self.charter.id() {
            return Ok(Some(self.charter.clone()));
        }
        Ok(self.view.get(id)?.map(|record| record.fact))
    }

    /// A valid revocation of `key`, whoever has been revoked since.
    pub fn revocation(&self, key: &Key) -> Result<Option<Fact>> {
        Ok(self.view.revocations(key)?.next().transpose()?.map(|record| record.fact))
    }

    pub fn is_revoked(&self, key: &Key) -> Result<bool> {
        Ok(self.supposed_revoked == Some(*key) || self.view.is_revoked(key)?)
    }

    /// Whether the facts of this chain are live.
    pub fn is_live(&self, chain: &[Key]) -> Result<bool> {
        Ok(self.first_revoked(chain)?.is_none())
    }

    /// Where a chain is cut.
    pub fn first_revoked(&self, chain: &[Key]) -> Result<Option<usize>> {
        chain.iter().map(|key| self.is_revoked(key)).process_results(|mut revoked| revoked.position(|is| is))
    }

    pub fn looks_trusted(&self, key: &Key) -> Result<bool> {
        Ok(self.standing(key)? == Standing::Trusted)
    }

    pub fn standing(&self, key: &Key) -> Result<Standing> {
        Ok(if self.is_revoked(key)? {
            Standing::Revoked
        } else if self.live_grants(key)?.next().transpose()?.is_some() {
            Standing::Trusted
        } else if self.distinct_grants(key)?.next().transpose()?.is_some() {
            Standing::CutOff
        } else {
            Standing::Unknown
        })
    }

    /// Whether `key` may act for `team`.
    pub fn looks_allowed(&self, key: &Key, team: &Scope) -> Result<bool> {
        let Some(roster) = self.apparent_roster(team)? else { return Ok(false) };
        let lists = |member: &Key| roster.lists(member);
        let lets_in = |grant: Grant| match grant.role {
            Role::Admin | Role::Device => lists(key),
            Role::Subkey => grant.chain.last().is_some_and(lists),
        };
        Ok(!self.is_revoked(key)?
            && self.live_grants(key)?.process_results(|mut grants| grants.any(lets_in))?)
    }

    /// The enrollments of `key`, live ones first, whether or not the key is revoked.
    pub fn grants(&self, key: &Key) -> Result<Vec<Grant>> {
        let all = self.view.enrollments(key)?.filter_map_ok(|link| Grant::of_link(&link));
        let grants = self.live_grants(key)?.take(MAX_GRANTS_LISTED).chain(all.take(MAX_GRANTS_LISTED));
        grants.process_results(|grants| grants.unique_by(|grant| grant.id).collect())
    }

    /// The enrollment under which `key` does best to act: a live one if it has any, in the highest role.
    pub fn best_grant(&self, key: &Key) -> Result<Option<Grant>> {
        self.live_grants(key)?.chain(self.distinct_grants(key)?).next().transpose()
    }

    /// The enrollments from a root down to the valid enrollment `id`.
    pub fn ancestry(&self, id: &FactId) -> Result<Vec<Fact>> {
        let mut ancestry = Vec::new();
        let mut next = *id;
        while let Some(link) = self.view.named_link(&next)? {
            next = link.fact.via();
            ancestry.insert(0, link.fact.clone());
        }
        Ok(ancestry)
    }

    /// Up to `limit` roots and enrolled keys that begin with these hex digits, in order. Enrolled keys are told
    /// apart by their first 16 digits, so more than that say nothing more: give the whole key instead.
    pub fn keys_beginning(&self, digits: &str, limit: usize) -> Result<Vec<Key>> {
        let digits = digits.to_ascii_lowercase();
        let Ok(lowest) = format!("{digits:0<64}").parse() else { return Ok(Vec::new()) };
        let begins = |key: &Key| key.to_string().starts_with(&digits);
        let mut keys: Vec<Key> = self.roots().iter().copied().filter(begins).collect();
        self.view
            .keys_from(&lowest)?
            .process_results(|all| keys.extend(all.take_while(begins).take(limit)))?;
        Ok(keys.into_iter().sorted().dedup().take(limit).collect())
    }

    pub(super) fn roots(&self) -> &[Key] {
        self.charter.as_charter().map_or(&[], |charter| &charter.roots)
    }

    /// What the valid enrollment `id` grants, if it enrolls `key`.
    pub(crate) fn grant(&self, id: &FactId, key: &Key) -> Result<Option<Grant>> {
        validity::grant(&self.view, self.charter, id, key)
    }

    /// What a stranger's chain would grant it, without storing any of it. It counts only if its signatures are good.
    pub(crate) fn shown_grant(&self, chain: &[Fact]) -> Option<Grant> {
        Grant::of_chain(self.charter, chain)
    }

    /// The revocation of `key` to send to a peer: a live one if there is one, and else evidence.
    pub(crate) fn travelling_revocation(&self, key: &Key) -> Result<Option<Record>> {
        // Any of them will do as evidence, so a thief gains nothing by putting more in front.
        const MAX_TRIED: usize = 8;
        let mut first = None;
        for record in self.view.revocations(key)?.take(MAX_TRIED) {
            let record = record?;
            if self.is_live(&self.view.chain_of(&record.fact)?)? {
                return Ok(Some(record));
            }
            first = first.or(Some(record));
        }
        Ok(first)
    }

    /// Whether a fact that was chosen to travel still may: it is live, or it is the evidence for its key.
    pub(crate) fn may_travel(&self, record: &Record) -> Result<bool> {
        if self.is_live(&self.view.chain_of(&record.fact)?)? {
            return Ok(true);
        }
        let Some(key) = record.fact.as_revocation().map(|revocation| &revocation.key) else {
            return Ok(false);
        };
        let is_enrolled = self.live_grants(key)?.next().transpose()?.is_some();
        Ok(is_enrolled && self.travelling_revocation(key)?.is_some_and(|evidence| evidence.at == record.at))
    }

    /// The live grant by which `key` is trusted as a root, an admin or a device.
    pub(crate) fn member_grant(&self, key: &Key) -> Result<Option<Grant>> {
        if self.is_revoked(key)? {
            return Ok(None);
        }
        Ok(self.live_grants(key)?.next().transpose()?.filter(|grant| grant.role != Role::Subkey))
    }

    /// Whether a peer that was met under `chain` is still trusted as a root, an admin or a device.
    pub(crate) fn is_witness(&self, chain: &Subtree) -> Result<bool> {
        chain.last().map_or(Ok(false), |key| Ok(self.member_grant(key)?.is_some()))
    }

    pub(crate) fn live_grants(&self, key: &Key) -> Result<impl Iterator<Item = Result<Grant>> + use<'_>> {
        let keep_if_live =
            |grant: Result<Grant>| grant.and_then(|g| Ok(self.is_live(&g.chain)?.then_some(g))).transpose();
        Ok(self.distinct_grants(key)?.filter_map(keep_if_live))
    }

    /// One grant of `key` for each role and chain, highest role first.
    pub(crate) fn distinct_grants(&self, key: &Key) -> Result<impl Iterator<Item = Result<Grant>> + use<'_>> {
        let enrolled = self.view.distinct_enrollments(key)?.filter_map_ok(|link| Grant::of_link(&link));
        Ok(Grant::of_root(self.charter, key).map(Ok).into_iter().chain(enrolled))
    }
}
