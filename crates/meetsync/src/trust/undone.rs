//! Edits that the roster in force has undone. `journal/decisions/roster-edits.md` has the reasons.
//!
//! A key is flagged if that roster contradicts the highest live [edit](crate::fact::RosterEdit) that names the key. A
//! key that has only replaced its device's earlier keys inherits the edits that name those.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use itertools::Itertools;

use super::{Conflict, InForce, Trust};
use crate::fact::limits::MAX_MEMBERS;
use crate::fact::{Key, Scope};
use crate::store::{Mention, Mentioned, Result, Subtree};

/// The highest edit that added or dropped a key. Of two with one version, the one that dropped it is the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Decision {
    version: u64,
    drops: bool,
}

impl Decision {
    fn of(mention: &Mention) -> Option<Self> {
        let drops = mention.what == Mentioned::Dropped;
        (drops || mention.what == Mentioned::Added).then_some(Self { version: mention.version, drops })
    }
}

/// A key, and the version of its edit that is undone.
type Undone = (Key, u64);

/// What the edits say of a member of the roster in force.
#[derive(Clone, Copy, Default)]
struct Member {
    own: Option<Decision>,
    of_earlier_keys: Option<Decision>,
}

impl Trust<'_> {
    /// All of a team's undone edits, as one conflict at the highest of their versions.
    pub(crate) fn undone_edits(&self, team: &Scope) -> Result<Option<Conflict>> {
        let mut mentions = self.view.mentions(team, None)?.peekable();
        if mentions.peek().is_none() {
            return Ok(None);
        }
        let Some(in_force) = self.apparent_roster(team)? else { return Ok(None) };
        // An edit above the roster in force is in conflict, or its roster has yet to come.
        let counted = self.only_live(mentions.filter_ok(|one| one.version <= in_force.version));
        let (members, left_out) = counted.process_results(|mentions| self.compare(&in_force, mentions))??;
        let mut brought_back = Vec::new();
        for (key, Member { own, of_earlier_keys }) in in_force.members.iter().zip(members) {
            if let Some(Decision { version, drops: true }) = own.or(of_earlier_keys)
                && !self.is_revoked(key)?
            {
                brought_back.push((*key, version));
            }
        }
        let Some(version) = brought_back.iter().chain(&left_out).map(|(_, version)| *version).max() else {
            return Ok(None);
        };
        let listings =
            self.window(self.view.rosters(team)?, version, 1)?.remove(&version).unwrap_or_default();
        let [brought_back, left_out] =
            [brought_back, left_out].map(|undone| undone.into_iter().map(|(key, _)| key).collect());
        Ok(Some(Conflict { brought_back, left_out, ..self.conflict(team, version, &listings)? }))
    }

    /// What is said of each member, and the keys that were last added but are not listed. No roster
    /// could take more of those than are returned.
    fn compare(
        &self,
        in_force: &InForce,
        mentions: impl Iterator<Item = Mention>,
    ) -> Result<(Vec<Member>, Vec<Undone>)> {
        let (mut members, mut left_out) = (vec![Member::default(); in_force.members.len()], Vec::new());
        let place = |key: &Key| in_force.members.binary_search(key).ok();
        for (key, mentions) in &mentions.chunk_by(|one| one.key) {
            let (mut decision, mut last, mut later_members) = (None, None, Vec::new());
            for mention in mentions {
                decision = decision.max(Decision::of(&mention));
                let adds = matches!(mention.what, Mentioned::Added | Mentioned::Replacing);
                last = last.max(Some((mention.version, adds)));
                if let Mentioned::ReplacedBy(later) = mention.what {
                    later_members.extend(place(&later).filter(|place| !later_members.contains(place)));
                }
            }
            for later in later_members {
                members[later].of_earlier_keys = members[later].of_earlier_keys.max(decision);
            }
            match (place(&key), last) {
                (Some(place), _) => members[place].own = decision,
                (None, Some((version, true)))
                    if left_out.len() < MAX_MEMBERS && !self.is_revoked(&key)? =>
                {
                    left_out.push((key, version));
                }
                _ => {}
            }
        }
        Ok((members, left_out))
    }

    fn only_live(
        &self,
        mentions: impl Iterator<Item = Result<Mention>>,
    ) -> impl Iterator<Item = Result<Mention>> {
        let mut known = HashMap::new();
        let if_live = move |mention: Result<Mention>| {
            let mention = mention?;
            let is_live = match known.entry(mention.via) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(self.live_chain_of(&mention)?.is_some()),
            };
            Ok(is_live.then_some(mention))
        };
        mentions.map(if_live).flatten_ok()
    }

    pub(crate) fn live_chain_of(&self, mention: &Mention) -> Result<Option<Subtree>> {
        let chain = self.view.chain_of(&self.view.read(mention.at)?.fact)?;
        Ok(self.is_live(&chain)?.then_some(chain))
    }

    /// Whether any edit has dropped `key`, even one that is cut off.
    pub(crate) fn was_ever_dropped(&self, team: &Scope, key: &Key) -> Result<bool> {
        self.view
            .mentions(team, Some(key))?
            .process_results(|mut all| all.any(|one| one.what == Mentioned::Dropped))
    }

    /// Whether the highest live edit that added or dropped `key` dropped it, and was not signed by `own`.
    pub(crate) fn was_dropped_by_another(&self, team: &Scope, key: &Key, own: &Key) -> Result<bool> {
        match self.last_decision(team, key)?.filter(|last| last.what == Mentioned::Dropped) {
            Some(last) => Ok(self.view.read(last.at)?.fact.author() != *own),
            None => Ok(false),
        }
    }

    /// Whether that edit added it.
    pub(crate) fn was_added(&self, team: &Scope, key: &Key) -> Result<bool> {
        Ok(self.last_decision(team, key)?.is_some_and(|last| last.what == Mentioned::Added))
    }

    fn last_decision(&self, team: &Scope, key: &Key) -> Result<Option<Mention>> {
        let mentions = self.only_live(self.view.mentions(team, Some(key))?);
        mentions.process_results(|mentions| mentions.max_by_key(Decision::of))
    }
}
