//! What a comparison of heads has left. The report, the schedule and catching up all go by this one account.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use super::wire::Names;
use crate::fact::Scope;
use crate::freshness::HeadsHad;
use crate::store::address::{Spans, Tier};
use crate::store::{Result, ScanControl, Subtree, View};

/// Where the peer may have a head that this side's store does not cover, and that no other part of the meeting brings.
#[derive(Clone, Debug, Default)]
pub struct Remainder {
    /// A further meeting may bring these.
    pub open: Spans,
    /// It will not bring these: one of the two sides does not list those subtrees, or has no room there.
    pub out_of_reach: Spans,
}

impl Remainder {
    pub fn everything() -> Self {
        Self { open: Spans::from_iter([Tier::Rest.span()]), ..Self::default() }
    }

    pub fn had(&self) -> HeadsHad {
        let closed = self.open.gaps(&Tier::Rest.span()).collect_vec();
        let spans = closed.iter().flat_map(|span| self.out_of_reach.gaps(span)).collect();
        HeadsHad { spans, is_all_in_reach: self.open.is_empty() }
    }
}

/// Where the heads of `subtrees` lie.
pub fn heads_of(subtrees: &[Subtree]) -> Spans {
    subtrees.iter().map(|subtree| Tier::Rest.subtree(subtree)).collect()
}

/// Who has signed the heads that were sent and not stored. A list names a signer only by a hash, and without her chain the
/// whole page would be left, which spans other subtrees too.
#[derive(Default)]
pub struct Signers {
    by_hash: HashMap<[u8; 6], Signer>,
    /// Each signer that has been looked for among a team's admins, and the teams with more admins than an answer can rest on.
    read: HashSet<(Scope, [u8; 6])>,
    crowded: HashSet<Scope>,
}

pub enum Signer {
    Live(Subtree),
    /// No answer can rest on that head.
    Irrelevant,
}

impl Signers {
    pub fn get(&self, team: &Scope, hash: &[u8; 6]) -> Option<&Signer> {
        if self.crowded.contains(team) { Some(&Signer::Irrelevant) } else { self.by_hash.get(hash) }
    }

    pub fn is_cut_off(&self, hash: &[u8; 6]) -> bool {
        matches!(self.by_hash.get(hash), Some(Signer::Irrelevant))
    }

    /// It reads a team's admins a bounded number of times in all.
    pub fn look_up(&mut self, view: &View, names: &Names, team: &Scope, hash: &[u8; 6]) -> Result<()> {
        let has_room = self.read.len() < view.caps().lacking_heads;
        if self.get(team, hash).is_some() || !has_room || !self.read.insert((team.clone(), *hash)) {
            return Ok(());
        }
        let (mut admins, most) = (Vec::new(), view.caps().team_admins);
        for scope in team.and_above() {
            view.visit_admins(&scope, |admin| {
                admins.push(admin.clone());
                Ok(if admins.len() > most { ScanControl::Stop } else { ScanControl::Next })
            })?;
        }
        self.crowded.extend((admins.len() > most).then(|| team.clone()));
        admins.extend(view.roots().iter().map(|root| Subtree::from_iter([*root])));
        if let Some(chain) = admins.into_iter().find(|chain| names.signer(chain) == *hash) {
            let is_live = view.first_revoked(&chain)?.is_none();
            self.by_hash.insert(*hash, if is_live { Signer::Live(chain) } else { Signer::Irrelevant });
        }
        Ok(())
    }
}
