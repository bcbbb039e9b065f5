//! Settling a roster conflict. None of the conflicting lists is in force, so a new roster that builds on the
//! one in force would undo their changes. The admin is shown those changes first.

use std::collections::BTreeSet;

use itertools::Itertools;
use meetsync::InForce;
use meetsync::fact::{Body, Key, Scope};
use meetsync_cli::api::ConflictsQuery;

use super::{Context, KeyNames, describe, rosters};
use crate::failure::{Failure, Result};

/// More versions in conflict than this are a thief's work, and too many to read.
const MAX_VERSIONS: usize = 8;

type MemberSet = BTreeSet<Key>;

/// A team's unsettled conflicts, and the roster in force below them.
pub struct Dispute {
    team: Scope,
    in_force: Option<InForce>,
    /// Lowest version first. There are at least two.
    lists: Vec<ConflictingList>,
    /// Whether lower versions are in conflict too.
    is_partial: bool,
}

struct ConflictingList {
    version: u64,
    signer: Key,
    members: MemberSet,
}

impl Dispute {
    pub fn of(context: &Context, team: &Scope) -> Result<Option<Self>> {
        let mut client = context.client()?;
        let query = ConflictsQuery {
            team: Some(team.clone()),
            unsettled: true,
            from: None,
            limit: Some(MAX_VERSIONS),
        };
        let page = client.conflicts(&query)?.shown;
        if page.conflicts.is_empty() {
            return Ok(None);
        }
        let (in_force, mut lists) = (client.team(team)?.roster, Vec::new());
        let version = in_force.as_ref().map(|roster| roster.version);
        for conflict in page.conflicts.iter().rev().filter(|conflict| Some(conflict.version) > version) {
            for document in &conflict.documents {
                if let Some(Body::Roster(roster)) = client.fact(document.id)?.map(|fact| fact.body) {
                    let members = roster.members.into_iter().collect();
                    lists.push(ConflictingList {
                        version: conflict.version,
                        signer: document.signer,
                        members,
                    });
                }
            }
        }
        if lists.is_empty() {
            return Ok(None);
        }
        let is_partial = page.more_conflicts.is_some();
        Ok(Some(Self { team: team.clone(), in_force, lists, is_partial }))
    }

    /// Those of `members` whom one of the lists dropped: it lacks them, though a lower version had them. Any other
    /// key that a list lacks counts if its device was taken off under an earlier key.
    pub fn brought_back(&self, context: &Context, members: &[Key]) -> Result<Vec<Key>> {
        let was_dropped_by = |list: &ConflictingList, key: &Key| {
            let in_lower =
                |lower: &ConflictingList| lower.version < list.version && lower.members.contains(key);
            !list.members.contains(key)
                && (self.in_force.iter().any(|roster| roster.lists(key)) || self.lists.iter().any(in_lower))
        };
        let mut dropped = Vec::new();
        for &key in members.iter().sorted().dedup() {
            if self.lists.iter().any(|list| was_dropped_by(list, &key))
                || (self.lists.iter().any(|list| !list.members.contains(&key))
                    && rosters::was_dropped(context, &self.team, key)?)
            {
                dropped.push(key);
            }
        }
        Ok(dropped)
    }

    /// The keys that are on one of the lists, but not on all.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        let listed = self.lists.iter().flat_map(|list| &list.members).unique();
        listed.filter(|key| !self.lists.iter().all(|list| list.members.contains(key))).copied()
    }

    /// Shows what a roster of `members` would do to it, and asks unless told `yes`.
    pub fn confirm(&self, context: &Context, members: &[Key], yes: bool) -> Result<()> {
        let account = self.account(&context.names(), members, self.brought_back(context, members)?);
        if yes {
            context.output.advise(&account);
            return Ok(());
        }
        context.output.confirm(&format!(
            "{account}\nFor another list, give every member to `meetsync roster sign {}`.\nSign this one?",
            self.team
        ))
    }

    /// The error for a command such as `enroll`, whose `--yes` must not also settle a conflict.
    pub fn refusal(&self) -> Failure {
        Failure::Usage(format!(
            "the roster of {0} is in conflict. Settle that first: `meetsync roster add {0} KEY` and \
             `meetsync roster sign {0} KEY…` show how the lists differ, and ask before they sign",
            self.team
        ))
    }

    fn account(&self, names: &KeyNames, members: &[Key], brought_back: Vec<Key>) -> String {
        let all = |keys: Vec<Key>| describe::some(names, &keys, usize::MAX);
        let base: MemberSet = self.in_force.iter().flat_map(|roster| roster.members.clone()).collect();
        let mut lines = vec![match &self.in_force {
            Some(InForce { version, .. }) => {
                format!(
                    "The roster of {} is in conflict. Compared with version {version}, in force:",
                    self.team
                )
            }
            None => format!("The roster of {} is in conflict, and no version is in force:", self.team),
        }];
        for ConflictingList { version, signer, members } in &self.lists {
            let changes = [("adds", members - &base), ("drops", &base - members)];
            let changes = changes.into_iter().filter(|(_, keys)| !keys.is_empty());
            let changes =
                changes.map(|(verb, keys)| format!("{verb} {}", all(Vec::from_iter(keys)))).join("; ");
            let changes = if changes.is_empty() { "changes nothing" } else { &changes };
            lines.push(format!("  version {version} by {} {changes}", names.label(signer)));
        }
        if self.is_partial {
            lines.push("  Lower versions are in conflict too. Whom they drop is NOT shown.".into());
        }
        lines.push(match brought_back {
            keys if keys.is_empty() => "The new roster brings nobody back whom these lists dropped.".into(),
            keys => format!(
                "The new roster BRINGS BACK {}, dropped above or before, under this key or an earlier one.",
                all(keys)
            ),
        });
        let listed: MemberSet = self.lists.iter().flat_map(|list| &list.members).copied().collect();
        let left_out = Vec::from_iter(&listed - &members.iter().copied().collect());
        if !left_out.is_empty() {
            lines.push(format!("It leaves out {}, on at least one of these lists.", all(left_out)));
        }
        lines.join("\n")
    }
}
