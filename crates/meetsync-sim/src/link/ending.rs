//! What a meeting of two members must have achieved, if no fault touched it.

use meetsync::fact::{Fact, Key};
use meetsync::meeting::Outcome;

use super::Link;
use crate::checks::{CatchUp, Checked, Question, demand};
use crate::node::Node;

impl Link {
    pub(super) fn check_ending(&self, nodes: &mut [Node]) -> Checked {
        if !self.was_unhindered(nodes) {
            return Ok(());
        }
        let [dialer, listener] = self.ends.each_ref().map(|end| &nodes[end.node]);
        let reports = self.ends.each_ref().map(|end| (end.report.outcome, &end.report.reason));
        let story = format!("{} and {} ended with {reports:?}", dialer.name(), listener.name());
        let is_complete = self.outcomes() == [Outcome::Complete; 2];
        let mut full = Vec::new();
        if !is_complete {
            full = [dialer, listener].map(|node| node.observer.full_subtrees()).concat();
            demand!(Progress, !full.is_empty(), "{story}");
            dialer.event("meeting stopped by an allowance", "");
        }
        for (index, taker) in [dialer, listener].into_iter().enumerate() {
            let (before, now) = (&self.ends[index].at_start.model, &taker.observer.model);
            // A cut-off revocation of a key with no live enrollment is no evidence, and stays where it is.
            let giver = &nodes[self.ends[1 - index].node].observer.model;
            let revoked = self.ends[1 - index].at_start.model.revoked.iter();
            let is_live_for = |key: Key, fact: &Fact| {
                fact.as_revocation().is_some_and(|r| r.key == key) && giver.is_live(fact)
            };
            let mut revoked = revoked.filter(|key| {
                giver.live_grants(**key).next().is_some()
                    || giver.valid.values().any(|fact| is_live_for(**key, fact))
            });
            let kept_out = revoked.find(|key| {
                let chains = before.live_grants(**key).map(|grant| grant.chain_to(**key));
                chains.into_iter().any(|chain| now.spares(&chain))
            });
            demand!(
                RevocationKeptOut,
                kept_out.is_none(),
                "{story}, and {} trusts {kept_out:?}",
                taker.name()
            );
        }
        let known = dialer.observer.model.union(&listener.observer.model);
        let missing = self.left_behind(nodes, |item| !known.is_held_up(item, &full));
        demand!(Progress, missing.is_none(), "{story}, and outside the full subtrees {missing:?}");
        (0..2).try_for_each(|index| self.check_agreed(nodes, index, is_complete))
    }

    fn was_unhindered(&self, nodes: &[Node]) -> bool {
        let [dialer, listener] = self.ends.each_ref().map(|end| &nodes[end.node].observer.model);
        let known = dialer.union(listener);
        let is_sound = |end: &super::End| {
            let node = &nodes[end.node];
            let had_chain = node.member.chain.iter().all(|link| end.at_start.model.holds(link));
            node.is_untroubled_since(end.at_start.troubles) && had_chain && node.is_member(&known)
        };
        self.is_calm && self.is_truthful() && self.ends.iter().all(is_sound)
    }

    /// A complete meeting with a witness catches a device up, and then it answers.
    fn check_agreed(&self, nodes: &mut [Node], index: usize, is_complete: bool) -> Checked {
        let (node, witness) = (&mut nodes[self.ends[index].node], self.contact(index).peer);
        if !is_complete || !self.ends[1 - index].at_start.is_confirmed {
            return Ok(());
        }
        demand!(Progress, node.observer.catch_up != CatchUp::Not, "{} has not caught up", node.name());
        if !node.observer.is_confirmed() {
            node.event("caught up, but unconfirmed", "");
            demand!(
                Progress,
                !node.observer.must_be_confirmed_by(witness),
                "{} is not confirmed",
                node.name()
            );
            return Ok(());
        }
        let answers = node.disk.clone().undisturbed(|| node.ask(&Question::Trusted(witness)))?;
        demand!(
            Progress,
            answers || !node.observer.full_subtrees().is_empty(),
            "{} does not answer",
            node.name()
        );
        Ok(())
    }
}
