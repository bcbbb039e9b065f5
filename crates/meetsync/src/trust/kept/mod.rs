//! What a partial store keeps. It follows from the scopes and from the admins and devices, which every device holds, so
//! both sides of a meeting can work it out.

mod enrolled;

use std::sync::Arc;

use quick_cache::sync::Cache;

use super::Trust;
use crate::fact::{Body, Fact, Role, Scope};
use crate::store::address::{self, Span, Spans, Tier};
use crate::store::sums::Digest;
use crate::store::{Keep, Result, Subtree};
use enrolled::EnrolledCache;

/// An admin may have enrolled this many members in all for each key of its budget. That bounds the work and the memory.
const READS_PER_KEY: usize = 32;
/// Under the earlier rule, a root's budget of keys is that of this many admins.
const ADMINS_PER_ROOT: usize = 16;
/// Enough for a device's own `keep`, and for those of its usual peers.
const MAX_KEEPS: usize = 32;

/// When an admin above a kept scope has so many keys there that its whole subtree is kept.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum KeepRule {
    /// Only an admin whose scope is narrower than the network, beyond the cap `kept_keys`.
    #[default]
    Narrow,
    /// Any admin, even a root, beyond the cap `kept_subtrees`. It is only for working out what a peer keeps that still
    /// goes by it.
    Earlier,
}

pub(super) struct KeptMemos {
    spans: Cache<(Keep, KeepRule), KeptSpans>,
    enrolled: EnrolledCache,
}

impl Default for KeptMemos {
    fn default() -> Self {
        Self { spans: Cache::new(MAX_KEEPS), enrolled: EnrolledCache::default() }
    }
}

#[derive(Clone)]
struct KeptSpans {
    /// A fingerprint of the admins and devices that they were worked out from.
    members: [u8; 16],
    spans: Arc<Spans>,
    /// The subkeys, rosters and so on of the subtrees that are kept whole only for their size.
    for_size: Arc<Spans>,
}

impl Trust<'_> {
    /// Whether a valid fact of the tree lies in those spans, or `may_be_via` of one that does.
    pub(crate) fn is_kept(&self, keep: &Keep, fact: &Fact, may_be_via: bool) -> Result<bool> {
        let chain = self.view.chain_of(fact)?;
        let spans = self.kept_spans(keep)?;
        // A sponsor may enroll a kept member as a subkey too, and what that signs has one address in both roles.
        let signs_there = |key| spans.contains(&address::notices_and_unknown(&chain.child(key)).start);
        Ok(spans.contains(&address::of_fact(&chain, fact))
            || fact.as_enrollment().is_some_and(|it| may_be_via && signs_there(it.key)))
    }

    /// Whether a partial store holds a valid `fact` only because it once was a head, or lay below a conflict. No answer rests
    /// on it any more: whatever cuts off the higher version cuts it off too.
    pub(crate) fn is_former_head(&self, fact: &Fact) -> Result<bool> {
        let Some((keep, roster)) = self.view.keep().zip(fact.as_roster()) else { return Ok(false) };
        Ok(!keep.holds(&roster.team)
            && !self.is_kept(keep, fact, false)?
            && self
                .view
                .head(&self.view.chain_of(fact)?, &roster.team)?
                .is_some_and(|it| it.version > roster.version)
            && !self.may_decide_below_conflict(roster)?)
    }

    /// All that a device reconciles: the admins and devices, the subtrees of the keys within `keep`, and the rosters that
    /// those above sign for it. Its own key plays no part, since that can change while the store stays.
    pub(crate) fn kept_spans(&self, keep: &Keep) -> Result<Arc<Spans>> {
        self.kept_spans_by(KeepRule::Narrow, keep)
    }

    pub(crate) fn kept_spans_by(&self, rule: KeepRule, keep: &Keep) -> Result<Arc<Spans>> {
        Ok(self.work_out_kept(rule, keep)?.spans)
    }

    /// Whether any of `span` is not kept, or only for a subtree's size. The device may never have caught up on that.
    pub(crate) fn is_beyond_scopes(&self, keep: &Keep, span: &Span) -> Result<bool> {
        let kept = self.work_out_kept(KeepRule::Narrow, keep)?;
        Ok(kept.for_size.overlaps(span) || kept.spans.gaps(span).next().is_some())
    }

    fn work_out_kept(&self, rule: KeepRule, keep: &Keep) -> Result<KeptSpans> {
        let members = self.view.sum(&address::members(), &Digest::default())?.fingerprint(&[0; 32]);
        let (memo, name) = (&self.memos.kept.spans, (keep.clone(), rule));
        if let Some(known) = memo.get(&name).filter(|known| known.members == members) {
            return Ok(known);
        }
        let (mut spans, mut large) = (Spans::from_iter([address::members()]), Vec::new());
        let budget = (rule == KeepRule::Earlier).then(|| self.view.caps().kept_subtrees * ADMINS_PER_ROOT);
        for root in self.roots() {
            if !self.is_revoked(root)? {
                let root = Subtree::from_iter([*root]);
                spans.extend(self.kept_below(rule, keep, &root, &Scope::ALL, budget, &mut large)?);
            }
        }
        let for_size =
            large.iter().flat_map(address::below).filter(|span| Tier::of(&span.start) > Tier::Members);
        let kept = KeptSpans { members, spans: Arc::new(spans), for_size: Arc::new(for_size.collect()) };
        memo.insert(name, kept.clone());
        Ok(kept)
    }

    /// Works out what is kept below an admin whose `scope` lies above a kept one. If the admin has more keys there than
    /// its `budget`, it is `large`, and its subtree is kept whole. So its thief can cost the device disk space, as it
    /// can any other device, but hides nothing from it.
    ///
    /// An admin of the whole network has no budget, since its subtree may be the whole store. Its thief adds two spans
    /// with each key, but could stop every answer anyway.
    ///
    /// Revoked keys count too, and a budget is shared out evenly. So no further fact makes a live key unkept.
    fn kept_below(
        &self,
        rule: KeepRule,
        keep: &Keep,
        admin: &Subtree,
        scope: &Scope,
        budget: Option<usize>,
        large: &mut Vec<Subtree>,
    ) -> Result<Vec<Span>> {
        let caps = self.view.caps();
        let budget = budget.or((*scope != Scope::ALL).then_some(caps.kept_keys));
        let reads = budget.map_or(u64::MAX, |keys| (keys * READS_PER_KEY) as u64);
        let fits = |keys: usize| {
            budget.is_none_or(|budget| keys <= budget)
                && (rule == KeepRule::Narrow || keys <= caps.kept_subtrees)
        };
        let children = self.memos.kept.enrolled.towards(&self.view, admin, keep, reads)?;
        let Some(children) = children.filter(|children| fits(children.len())) else {
            large.push(admin.clone());
            return Ok(address::below(admin).into());
        };
        let below = keep.scopes().iter().filter(|kept| scope.holds(kept));
        let mut spans: Vec<Span> = below.map(|kept| address::rosters_within(admin, kept)).collect();
        // Its bulletins.
        spans.push(address::notices_and_unknown(admin));
        let above = children.iter().filter(|(_, scope)| !keep.holds(scope)).count();
        let share = budget.map(|keys| (keys - children.len()) / above.max(1));
        for (key, scope) in &children {
            let child = admin.child(*key);
            match keep.holds(scope) {
                _ if self.is_revoked(key)? => {}
                true => spans.extend(address::below(&child)),
                false => spans.extend(self.kept_below(rule, keep, &child, scope, share, large)?),
            }
        }
        Ok(spans)
    }
}

impl Keep {
    /// Whether `fact` is kept whoever has signed it.
    pub(crate) fn surely_holds(&self, fact: &Fact) -> bool {
        match fact.body() {
            Body::Enrollment(enrollment) => enrollment.role != Role::Subkey,
            Body::Roster(roster) => self.holds(&roster.team),
            _ => fact.via().is_none(),
        }
    }
}
