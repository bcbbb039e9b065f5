//! The few facts that are sent into a full subtree all the same.
//!
//! A peer that has declined a roster or an enrollment awaits it, and so neither answers from an older roster nor denies
//! that key. The peer would not believe a mere report that the fact exists. Each full subtree has its own share, so a
//! thief uses up no other subtree's share.

use std::cmp::Reverse;
use std::collections::HashMap;

use super::highest::Highest;
use crate::fact::Role;
use crate::ingest::{SAMPLE_BYTES, SAMPLE_FACTS};
use crate::meeting::limits::MAX_NAMED_SUBTREES;
use crate::store::address::{self, Tier};
use crate::store::{Item, Position, Record, Result, Subtree, View, in_fair_order};

#[derive(Clone, Copy)]
enum Kind {
    RosterOrAdmin,
    /// The enrollment of a device or a subkey.
    Member,
    /// The enrollment of a revoked key, without which the peer would not keep its revocation. The number says how many
    /// are sent.
    Revoked(usize),
    /// A roster that the peer may well have.
    Unsought,
}

impl Kind {
    fn index(self) -> usize {
        match self {
            Self::RosterOrAdmin => 0,
            Self::Member => 1,
            Self::Revoked(_) => 2,
            Self::Unsought => 3,
        }
    }
}

#[derive(Default)]
struct Share {
    facts: Vec<Position>,
    bytes: usize,
}

#[derive(Default)]
pub struct Samples(HashMap<Subtree, [Share; 4]>);

impl Samples {
    /// Whether to send `record`, though the peer has no room in `full`. A retry costs nothing more.
    pub fn allows(
        &mut self,
        view: &View,
        full: &Subtree,
        record: &Record,
        most_revoked: usize,
    ) -> Result<bool> {
        let kind = match record.fact.as_enrollment() {
            Some(terms) if view.is_revoked(&terms.key)? => Kind::Revoked(most_revoked),
            Some(terms) if terms.role != Role::Admin => Kind::Member,
            None if record.fact.as_roster().is_none() => return Ok(false),
            _ => Kind::RosterOrAdmin,
        };
        Ok(self.take(full, kind, record))
    }

    /// The rosters to send unasked once `full` is left out, since the meeting then stops looking for what the peer
    /// lacks there. They are each admin's highest for each team, latest first, and then the next, which may be its rival.
    pub fn unsought(&mut self, view: &View, full: &Subtree) -> Result<Vec<Item>> {
        let teams = Highest::below(view, full, view.caps().sampled_admins)?.teams;
        let mut rosters =
            Vec::from_iter(teams.into_iter().flat_map(|(rosters, _)| rosters.into_iter().enumerate()));
        rosters.sort_by_key(|(rank, item)| (*rank, Reverse(item.at)));
        let mut chosen = Vec::new();
        for (_, item) in rosters.into_iter().take(SAMPLE_FACTS) {
            if self.take(full, Kind::Unsought, &view.read(item.at)?) {
                chosen.push(item);
            }
        }
        Ok(chosen)
    }

    /// The revoked keys to send unasked, for the same reason. Sponsors take turns, each with its latest keys first.
    pub fn unsought_revoked(&self, view: &View, full: &Subtree, most: usize) -> Result<Vec<Item>> {
        let mut marks = Vec::new();
        for tier in [Tier::RevokedMembers, Tier::RevokedSubkeys] {
            let items = view.items(&tier.subtree(full), view.caps().markers_read)?;
            marks.extend(items.into_iter().map(|item| (address::chain_at(&item.address), item)));
        }
        let sent = self.0.get(full).map_or(&[][..], |shares| &shares[Kind::Revoked(most).index()].facts);
        marks.retain(|(_, item)| !sent.contains(&item.at));
        marks.sort_by_key(|(_, item)| Reverse(item.at));
        let left = most.saturating_sub(sent.len());
        // An enrollment takes its revocation along. The marker alone would cost a round trip more.
        let enrollment = |(_, mark): (_, Item)| mark.into_enrollment();
        Ok(in_fair_order(marks, 1, |(chain, _)| (chain, 1)).into_iter().take(left).map(enrollment).collect())
    }

    fn take(&mut self, full: &Subtree, kind: Kind, record: &Record) -> bool {
        // A peer can name other subtrees in every message.
        if self.0.len() >= MAX_NAMED_SUBTREES && !self.0.contains_key(full) {
            return false;
        }
        let (shares, bytes) = (self.0.entry(full.clone()).or_default(), record.fact.bytes().len());
        if shares.iter().any(|share| share.facts.contains(&record.at)) {
            return true;
        }
        let share = &mut shares[kind.index()];
        let fits = match kind {
            Kind::Revoked(most) => share.facts.len() < most,
            _ => share.facts.len() < SAMPLE_FACTS && share.bytes + bytes <= SAMPLE_BYTES,
        };
        if fits {
            share.facts.push(record.at);
            share.bytes += bytes;
        }
        fits
    }
}
