//! Calling a session, and what must hold of a meeting after each call.

use meetsync::device::Session;
use meetsync::fact::{Fact, Kind};
use meetsync::meeting::{Outcome, Report};

use super::Link;
use crate::checks::{Checked, demand};
use crate::node::Node;

impl Link {
    /// `None` if the end has no session, or its device went down in the call.
    pub(super) fn drive<T>(
        &mut self,
        nodes: &mut [Node],
        end: usize,
        call: impl FnOnce(&mut Option<Session>) -> T,
    ) -> Checked<Option<T>> {
        self.drive_to_report(nodes, end, |session| (call(session), session.as_ref().map(Session::report)))
    }

    pub(super) fn finish(&mut self, nodes: &mut [Node], end: usize) -> Checked {
        self.drive_to_report(nodes, end, |session| ((), session.take().map(Session::finish)))?;
        let (node, report) = (&nodes[self.ends[end].node], &self.ends[end].report);
        let what = match report.outcome {
            Outcome::Complete => "ended complete",
            Outcome::Partial => "ended honest",
            Outcome::Cut => "ended cut",
            Outcome::Refused => "ended refused",
        };
        node.event(what, &format!("+{} -{} {:?}", report.facts_received, report.facts_sent, report.reason));
        Ok(())
    }

    fn drive_to_report<T>(
        &mut self,
        nodes: &mut [Node],
        index: usize,
        call: impl FnOnce(&mut Option<Session>) -> (T, Option<Report>),
    ) -> Checked<Option<T>> {
        let end = &mut self.ends[index];
        let Some(session) = &end.session else { return Ok(None) };
        let (node, outcome) = (end.node, end.report.outcome);
        end.was_admitted |= session.is_admitted();
        end.was_caught_up |= outcome == Outcome::Cut && nodes[node].witness.may_be_caught_up;
        let (result, report) = call(&mut end.session);
        end.report = report.unwrap_or_default();
        // Before the node is looked at, since it may already be answering on the strength of this.
        self.grant_freshness(nodes, index);
        let changes = nodes[node].witness.changes;
        let Some(result) = nodes[node].call(|_| result)? else {
            self.ends[index].session = None;
            return Ok(None);
        };
        self.ends[index].changes += nodes[node].witness.changes - changes;
        let checked = self.check_admission(nodes, index).and_then(|()| self.check_arrivals(nodes, index));
        nodes[node].blame(checked)?;
        if self.ends[index].report.outcome != outcome && self.is_truthful() {
            nodes[node].blame(self.check_outcome(nodes, index))?;
        }
        Ok(Some(result))
    }

    fn is_truthful(&self) -> bool {
        self.liar.as_ref().is_none_or(|(_, liar)| liar.is_harmless())
    }

    /// Freshness is only as good as the peer that was met, so a trusted liar grants it too.
    fn grant_freshness(&self, nodes: &mut [Node], index: usize) {
        let (end, peer) = (&self.ends[index], &self.ends[1 - index]);
        let peer_key = nodes[peer.node].member.key();
        let node = &mut nodes[end.node];
        let witness = &mut node.witness;
        let outcome = end.report.outcome;
        let is_enough =
            outcome == Outcome::Complete || (outcome == Outcome::Partial && witness.may_be_caught_up);
        if is_enough && (peer.was_caught_up || !self.is_truthful()) {
            let heard = if self.is_truthful() { peer.last_sent } else { self.stage.time.now() };
            witness.just_met = Some((peer_key, heard + node.settings.meeting_patience));
            witness.count_peer();
        }
    }

    /// A peer that was revoked when the meeting began, or that never was an admin or a device, gets nothing.
    fn check_admission(&self, nodes: &[Node], index: usize) -> Checked {
        let (end, peer) = (&self.ends[index], &self.ends[1 - index]);
        let (node, peer_node) = (&nodes[end.node], &nodes[peer.node]);
        let is_admitted = end.session.as_ref().is_some_and(Session::is_admitted) || end.report.facts_sent > 0;
        let key = peer_node.member.key();
        demand!(
            Admission,
            !is_admitted || !end.at_start.model.revoked.contains(&key),
            "it let in a revoked key"
        );
        if is_admitted
            && !end.was_admitted
            && !node.witness.is_blind
            && !node.witness.model.was_ever_peer(key)
        {
            let could_show_chain =
                peer.at_start.model.was_ever_peer(key) || peer.at_start.changes != peer_node.witness.changes;
            demand!(Admission, could_show_chain || !self.is_truthful(), "it let in {}", peer_node.name());
        }
        let is_shunned = peer.at_start.model.revoked.contains(&node.member.key());
        let by_itself = node.arrived.iter().all(|fact| fact.kind() != Kind::Roster) || self.may_release(node);
        demand!(
            Admission,
            !is_shunned || by_itself || !self.is_truthful(),
            "it got a roster though it is revoked"
        );
        Ok(())
    }

    /// Whether facts that were waiting on the node's own disk may be among those that arrived.
    fn may_release(&self, node: &Node) -> bool {
        let has_waiting = || node.device.as_ref()?.trust().ok()?.view().has_waiting().ok();
        node.disk.undisturbed(has_waiting).unwrap_or(true)
    }

    fn check_arrivals(&self, nodes: &[Node], index: usize) -> Checked {
        let (node, peer) = (&nodes[self.ends[index].node], &self.ends[1 - index]);
        for enrollment in node.arrived.iter().filter_map(Fact::as_enrollment) {
            let key = enrollment.key;
            let is_alone =
                peer.at_start.model.revoked.contains(&key) && !node.witness.model.revoked.contains(&key);
            let has_excuse = || !self.is_truthful() || self.may_release(node);
            demand!(
                RevokedOnArrival,
                !is_alone || has_excuse(),
                "it learnt of {key:?} but not its revocation"
            );
        }
        Ok(())
    }

    /// One side has just called the meeting complete or honest, which speaks for both.
    fn check_outcome(&self, nodes: &[Node], index: usize) -> Checked {
        let outcome = self.ends[index].report.outcome;
        let witnesses = self.ends.each_ref().map(|end| &nodes[end.node].witness);
        let is_intact =
            |end: usize| !witnesses[end].is_blind && witnesses[end].losses == self.ends[end].at_start.losses;
        if !matches!(outcome, Outcome::Complete | Outcome::Partial) || !is_intact(0) || !is_intact(1) {
            return Ok(());
        }
        let busy = &self.fate.busy_keys;
        let starts = self.ends.each_ref().map(|end| &end.at_start.model);
        let floods = (!busy.is_empty())
            .then(|| (witnesses[0].model.union(&witnesses[1].model), starts[0].union(starts[1])));
        let is_alone = (0..2)
            .all(|end| witnesses[end].changes == self.ends[end].at_start.changes + self.ends[end].changes);
        let must_cross = |fact: &&Fact| {
            floods.as_ref().is_none_or(|(now, _)| {
                !now.chain(fact).any(|key| busy.contains(&key))
                    || (outcome == Outcome::Complete && now.is_live(fact))
            })
        };
        for (giver, taker) in [(0, 1), (1, 0)] {
            let (held, name) = (&witnesses[taker].model, nodes[self.ends[taker].node].name());
            let missing = starts[giver].valid.values().filter(|fact| !held.holds(fact)).find(must_cross);
            demand!(Complete, missing.is_none(), "it says {outcome:?}, but {name} lacks {missing:?}");
            if let Some((_, at_start)) = &floods
                && outcome == Outcome::Complete
                && is_alone
                && witnesses
                    .iter()
                    .all(|witness| witness.model.valid.values().all(|fact| at_start.holds(fact)))
            {
                let missing = at_start.accepted().into_iter().find(|id| !held.valid.contains_key(id));
                demand!(
                    Complete,
                    missing.is_none(),
                    "it says Complete, but {name} lacks the accepted {missing:?}"
                );
            }
        }
        Ok(())
    }

    /// A meeting of two members that no fault touched must have finished.
    pub(super) fn check_ending(&self, nodes: &[Node]) -> Checked {
        let [dialer, listener] = self.ends.each_ref().map(|end| &nodes[end.node]);
        let is_untroubled =
            self.ends.iter().all(|end| nodes[end.node].is_untroubled_since(end.at_start.troubles));
        let is_finished =
            self.outcomes().iter().all(|outcome| matches!(outcome, Outcome::Complete | Outcome::Partial));
        if !self.is_calm || !self.is_truthful() || !is_untroubled || is_finished {
            return Ok(());
        }
        let known = dialer.witness.model.union(&listener.witness.model);
        let had_chain = self
            .ends
            .iter()
            .all(|end| nodes[end.node].member.chain.iter().all(|e| end.at_start.model.holds(e)));
        let reports = self.ends.each_ref().map(|end| (end.report.outcome, &end.report.reason));
        let should_finish = had_chain && dialer.is_member(&known) && listener.is_member(&known);
        demand!(Progress, !should_finish, "{} and {} ended with {reports:?}", dialer.name(), listener.name());
        Ok(())
    }
}
