//! Turns the state of an exchange into the meeting's outcome, and into what the device may rely on.

use std::time::Duration;

use super::exchange::Exchange;
use super::heads::Remainder;
use super::{Agreement, Host, Meeting, MeetingFindings, Obstacle, Outcome, Report, SharedRevocations};
use crate::fact::Role;
use crate::store::address::{self, Tier};
use crate::store::{Generation, Position, Subtree};

pub struct Conclusions {
    meeting: u64,
    generation: Generation,
    /// The uptime at link-up, and where the log ended then.
    started: Duration,
    log_end: Position,
    /// As of the last update: the number of changes to the agreement, and whether a late fact still had to reach the
    /// peer, or a survey was unfinished.
    seen: (u64, bool),
    shared: Option<SharedRevocations>,
    /// Whether revocations were queued when the last call to transmit began.
    had_revocations_queued: bool,
}

impl Meeting {
    pub(crate) fn has_agreed_on_revoked_members(&self) -> bool {
        let all = Tier::of_marker(Role::Device).span();
        self.common.conclusions.shared.as_ref().is_some_and(|shared| shared.marks.gaps(&all).next().is_none())
    }

    pub(crate) fn is_handing_over(&self) -> bool {
        self.common.conclusions.had_revocations_queued
            || self.has_revocations_queued()
            || self.is_taking_facts()
    }

    pub(super) fn note_transmitting(&mut self) {
        self.common.conclusions.had_revocations_queued = self.has_revocations_queued();
    }

    fn has_revocations_queued(&self) -> bool {
        self.state.exchange().is_some_and(Exchange::has_revocations_queued)
    }
}

impl Exchange {
    /// Writes why a meeting that has run to its end is not complete.
    pub fn explain(&self, report: &mut Report) {
        let (remainder, obstacle) = (self.heads().remainder(), self.progress().obstacle());
        let is_reconciled = matches!(obstacle, None | Some(Obstacle::KeepsLess | Obstacle::PeerKeepsLess));
        let (obstacle, exception) = match remainder {
            _ if !is_reconciled => (obstacle, ""),
            _ if self.heads().is_note_unsaved => (Some(Obstacle::Disk), ""),
            Remainder { open, .. } if !open.is_empty() => (Some(Obstacle::RostersLeft), ""),
            Remainder { out_of_reach, .. } if !out_of_reach.is_empty() => (
                obstacle,
                ", except other scopes' rosters in subtrees that one side cannot list or has no room for",
            ),
            _ if self.below.are_too_many => {
                (obstacle, ", except some of other scopes' rosters below conflicts, since those are too many")
            }
            _ => (obstacle, ""),
        };
        report.reason = obstacle.map(|obstacle| format!("{obstacle}{exception}"));
        (report.obstacle, report.fault) = (obstacle, self.progress().fault());
    }
}

impl Conclusions {
    pub fn new(meeting: u64, generation: Generation, started: Duration, log_end: Position) -> Self {
        Self {
            meeting,
            generation,
            started,
            log_end,
            seen: (0, false),
            shared: None,
            had_revocations_queued: false,
        }
    }

    /// Writes the outcome and the agreement, if either has changed.
    pub fn update(
        &mut self,
        host: &Host,
        exchange: &Exchange,
        report: &mut Report,
        findings: &mut MeetingFindings,
    ) {
        let (progress, owes_facts) =
            (exchange.progress(), exchange.owes_late_facts() || exchange.owes_unattached());
        let owes = owes_facts
            || exchange.is_surveying()
            || exchange.is_cross_checking()
            || exchange.owes_rosters_of_other_scopes();
        let has_swapped_unattached = exchange.has_swapped_unattached();
        let may_lack_unattached = exchange.may_lack_unattached();
        let speaks_for_all = exchange.has_every_revocation_of_peer();
        let has_unattached = exchange.has_peers_unattached();
        let changes = 16
            * (progress.changes
                + exchange.shown().changes
                + exchange.heads().changes()
                + u64::from(speaks_for_all))
            + 8 * u64::from(has_unattached)
            + 4 * u64::from(owes_facts)
            + 2 * u64::from(may_lack_unattached)
            + u64::from(has_swapped_unattached);
        if std::mem::replace(&mut self.seen, (changes, owes)) != self.seen {
            let heads_left = exchange.heads().remainder().open;
            let unsettled = progress.unsettled(&heads_left).filter(|_| !owes && !may_lack_unattached);
            (report.outcome, report.unsettled) = match unsettled {
                Some(none) if none.is_empty() && !progress.is_limited() => (Outcome::Complete, none),
                Some(subtrees) => (Outcome::Partial, subtrees),
                None => (Outcome::Cut, Vec::new()),
            };
            // A survey is only of subtrees that are left out, where no marker counts as agreed.
            self.shared = (!owes_facts).then(|| SharedRevocations {
                peer: exchange.peer().clone(),
                as_of: self.started,
                generation: self.generation,
                log_end: self.log_end,
                marks: progress.agreed_in(&Tier::of_marker(Role::Device).span()),
            });
            let (spans, store) = (progress.vouched(), host.ledger.store());
            let mut full_at_witness = exchange.full_at_peer();
            let is_held = |full: &Subtree| address::below(full).iter().all(|span| progress.covers(span));
            full_at_witness.retain(|full| store.keep().is_some() || !is_held(full));
            let [skipped, skipped_revocations] = exchange.full_only_at_peer(host);
            findings.agreement = (!spans.is_empty()).then(|| Agreement {
                meeting: self.meeting,
                witness: exchange.peer().clone(),
                hearsay: exchange.hearsay().cloned(),
                as_of: self.started,
                generation: self.generation,
                spans,
                shown: match speaks_for_all {
                    true => std::iter::once(0..Position::MAX).collect(),
                    false => exchange.shown().parts.clone(),
                },
                log_end: host.view().map_or(Position::MAX, |view| view.end()),
                is_exhaustive: progress.is_exhaustive() && has_swapped_unattached,
                has_unattached,
                has_all_of_witness: progress.has_all_of_peer() && heads_left.is_empty(),
                full_at_witness,
                lacked_by_witness: exchange.lacked_by_peer.clone().unwrap_or_default(),
                heads: exchange.heads().covered(host, &exchange.full_at_peer()),
                witness_keep: exchange.peers_keep().cloned(),
                skipped,
                skipped_revocations,
                only_unvouched: if has_swapped_unattached { progress.only_unvouched() } else { Vec::new() },
            });
        }
    }

    /// The report has been overwritten, so the next update writes it again.
    pub fn forget(&mut self) {
        self.seen = (0, false);
    }

    pub fn take_shared(&mut self) -> Option<SharedRevocations> {
        self.shared.take().filter(|shared| !shared.marks.is_empty())
    }
}
