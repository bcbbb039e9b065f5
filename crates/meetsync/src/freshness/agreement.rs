//! What one meeting has agreed on with a witness. A meeting fills it in, and answers rest on it.

use std::time::Duration;

use itertools::Itertools;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::Hearsay;
use crate::Caps;
use crate::fact::{Key, Scope};
use crate::fair_queue::cap_spans;
use crate::store::address::{self, Span, Spans, Tier};
use crate::store::{Generation, Position, RosterHead, Subtree};

/// The spans on which one meeting has agreed so far with a witness.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Agreement {
    /// Tells this agreement from that of another meeting with the same peer that began at the same instant.
    pub meeting: u64,
    /// The peer's key, under the chain by which it was admitted.
    pub witness: Subtree,
    /// What the peer only repeats. If it is unconfirmed, the spans are agreed but not vouched for.
    pub hearsay: Option<Hearsay>,
    /// When the link came up. The peer held nothing in these spans then that is not held here now.
    pub as_of: Duration,
    pub generation: Generation,
    pub spans: Spans,
    /// The parts of the log that the peer has spoken for: what was held when the exchange began, and what it has sent.
    /// If both held the same revoked keys, that is all the log, with what is yet to come.
    pub shown: RangeSet<Position>,
    /// Where the log ended when the last of these spans was agreed, or later.
    pub log_end: Position,
    /// Whether nothing is left but subtrees that are full. The unattached revocations have crossed too.
    pub is_exhaustive: bool,
    /// Whether the witness's unattached revocations have crossed. Only a briefing asks, so it is not kept across a restart.
    #[serde(skip)]
    pub has_unattached: bool,
    /// Whether every fact of the witness has crossed that both keep, outside full subtrees. Only the gap asks.
    #[serde(skip)]
    pub has_all_of_witness: bool,
    /// The only scopes that the witness keeps. Its spans can grow beyond those, but what it vouches for does not.
    pub witness_keep: Option<crate::store::Keep>,
    /// The keys at the tops of those that are full only at the peer.
    pub skipped: Vec<Key>,
    /// Those of them in whose subtrees it may not have brought all revocations either.
    #[serde(skip)]
    pub skipped_revocations: Vec<Key>,
    /// If it is exhaustive but for subtrees in which the peer has declined a revocation: the keys at their tops.
    pub only_unvouched: Vec<Key>,
    /// Where the witness has no room. A whole store that has agreed on all of such a subtree measures it itself.
    pub full_at_witness: Vec<Subtree>,
    /// The rosters that the witness has declined or lost.
    pub lacked_by_witness: Vec<crate::ingest::LackedRoster>,
    pub heads: CoveredHeads,
}

/// Where this device covers a witness's heads: for each chain and team, it holds the witness's highest rosters or a higher one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CoveredHeads {
    spans: Spans,
    /// The hashes of the teams that are excepted, in order. A collision only costs a refusal.
    lacking: Vec<[u8; 8]>,
    #[serde(skip)]
    pub(crate) had: HeadsHad,
}

/// What a meeting has brought of a witness's heads, with no team excepted. No answer rests on it.
#[derive(Clone, Debug, Default)]
pub(crate) struct HeadsHad {
    /// Where it has brought them all, both sides list them, and there was room.
    pub spans: Spans,
    /// Whether nothing is left that a further meeting would bring.
    pub is_all_in_reach: bool,
}

impl Agreement {
    /// Where it has the witness's rosters, or the heads of most teams.
    pub(crate) fn reach_in_rosters(&self) -> impl Iterator<Item = Span> {
        self.spans.overlapping(Tier::Rest.span()).chain(self.heads.spans.iter()).cloned()
    }

    /// Whether it has the witness's rosters or head by that chain and for that team.
    pub(crate) fn reaches(&self, head: &RosterHead) -> bool {
        let at = head.address();
        self.spans.contains(&at) || (self.heads.spans.contains(&at) && self.heads.may_cover(&head.team))
    }

    /// Whether it lacks the members, and the rosters or heads, of `most` subtrees at most. Those may be a thief's.
    pub(super) fn leaves_out_few_teams(&self, most: usize) -> bool {
        let are_few = |gaps: Vec<Span>, teams: usize| {
            let subtrees = gaps.iter().map(address::subtree_around).unique().collect_vec();
            subtrees.len() + teams <= most && subtrees.iter().all(|subtree| subtree.len() > 1)
        };
        let rosters = self.spans.gaps(&Tier::Rest.span()).collect_vec();
        let heads = rosters.iter().flat_map(|gap| self.heads.spans.gaps(gap)).collect();
        are_few(self.spans.gaps(&Tier::Members.span()).collect(), 0)
            && (are_few(rosters, 0) || are_few(heads, self.heads.lacking.len()))
    }
}

impl CoveredHeads {
    pub(crate) fn new(
        caps: &Caps,
        spans: Spans,
        lacking: Vec<&Scope>,
        unlisted: &[Subtree],
        had: HeadsHad,
    ) -> Self {
        let lacking = lacking.into_iter().map(team_hash).sorted().dedup().collect();
        Self { spans, lacking, had }.without(caps, unlisted)
    }

    pub(crate) fn without(mut self, caps: &Caps, subtrees: &[Subtree]) -> Self {
        subtrees.iter().for_each(|subtree| self.spans.remove(Tier::Rest.subtree(subtree)));
        cap_spans(&mut self.spans, caps.kept_spans, caps.kept_span_bytes);
        self
    }

    pub(super) fn overlaps(&self, subtrees: &[Subtree]) -> bool {
        subtrees.iter().any(|subtree| self.spans.overlaps(&Tier::Rest.subtree(subtree)))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let spans = self.spans.iter().map(|span| size_of::<Span>() + span.start.len() + span.end.len());
        spans.sum::<usize>() + size_of_val(&self.lacking[..])
    }

    /// Whether [`Self::covers`] holds for the rosters of `team`.
    pub(crate) fn may_cover(&self, team: &Scope) -> bool {
        !self.is_empty() && self.lacking.binary_search(&team_hash(team)).is_err()
    }

    pub(crate) fn covers(&self, rosters: &Span) -> bool {
        self.spans.gaps(rosters).next().is_none()
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        other.is_empty()
            || (other.spans.iter().all(|span| self.covers(span))
                && self.lacking.iter().all(|team| other.lacking.binary_search(team).is_ok()))
    }
}

fn team_hash(team: &Scope) -> [u8; 8] {
    blake3::hash(team.as_str().as_bytes()).as_bytes().as_chunks().0[0]
}
