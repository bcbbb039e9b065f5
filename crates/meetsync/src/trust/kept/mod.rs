//! What a partial store keeps. It follows from the scopes and from the admins and devices, which every device holds, so
//! both sides of a meeting can work it out.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Trust;
use crate::fact::{Body, Fact, Key, Role, Scope};
use crate::store::address::{self, Span, Spans, Tier};
use crate::store::sums::Digest;
use crate::store::{Keep, Result, Subtree};

/// A root's budget of keys is that of so many admins. It bounds the spans, and with the second figure the work.
const ADMINS_PER_ROOT: usize = 16;
const READS_PER_KEY: usize = 32;

#[derive(Clone)]
pub(super) struct KeptSpans {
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

    /// All that a device reconciles: the admins and devices, the subtrees of the keys within `keep`, and the rosters that
    /// those above sign for it. Its own key plays no part, since that can change while the store stays.
    pub(crate) fn kept_spans(&self, keep: &Keep) -> Result<Arc<Spans>> {
        Ok(self.work_out_kept(keep)?.spans)
    }

    /// Whether any of `span` is not kept, or only for a subtree's size. The device may never have caught up on that.
    pub(crate) fn is_beyond_scopes(&self, keep: &Keep, span: &Span) -> Result<bool> {
        let kept = self.work_out_kept(keep)?;
        Ok(kept.for_size.overlaps(span) || kept.spans.gaps(span).next().is_some())
    }

    fn work_out_kept(&self, keep: &Keep) -> Result<KeptSpans> {
        let members = self.view.sum(&address::members(), &Digest::default())?.fingerprint(&[0; 32]);
        if let Some(known) = self.memos.kept.get(keep).filter(|known| known.members == members) {
            return Ok(known);
        }
        let (mut spans, mut large) = (Spans::from_iter([address::members()]), Vec::new());
        for root in self.roots() {
            if !self.is_revoked(root)? {
                let budget = self.view.caps().kept_subtrees * ADMINS_PER_ROOT;
                spans.extend(self.kept_below(
                    keep,
                    &Subtree::from_iter([*root]),
                    &Scope::ALL,
                    budget,
                    &mut large,
                )?);
            }
        }
        let for_size =
            large.iter().flat_map(address::below).filter(|span| Tier::of(&span.start) > Tier::Members);
        let kept = KeptSpans { members, spans: Arc::new(spans), for_size: Arc::new(for_size.collect()) };
        self.memos.kept.insert(keep.clone(), kept.clone());
        Ok(kept)
    }

    /// For an admin whose `scope` lies above a kept one. If it has too many keys there, it is `large`, and kept whole. So its
    /// thief can cost the device disk, as it can any other, but hides nothing from it.
    ///
    /// Revoked keys count too, and the `budget` of keys is shared out evenly. So no further fact makes a live one unkept.
    fn kept_below(
        &self,
        keep: &Keep,
        admin: &Subtree,
        scope: &Scope,
        budget: usize,
        large: &mut Vec<Subtree>,
    ) -> Result<Vec<Span>> {
        let most = budget.min(self.view.caps().kept_subtrees);
        let children = self.children_towards(keep, admin, budget * READS_PER_KEY)?;
        let Some(children) = children.filter(|children| children.len() <= most) else {
            large.push(admin.clone());
            return Ok(address::below(admin).into());
        };
        let below = keep.scopes().iter().filter(|kept| scope.holds(kept));
        let mut spans: Vec<Span> = below.map(|kept| address::rosters_within(admin, kept)).collect();
        // Its bulletins.
        spans.push(address::notices_and_unknown(admin));
        let above = children.iter().filter(|(_, scope)| !keep.holds(scope)).count();
        for (key, scope) in &children {
            let child = admin.child(*key);
            match keep.holds(scope) {
                _ if self.is_revoked(key)? => {}
                true => spans.extend(address::below(&child)),
                false => spans.extend(self.kept_below(
                    keep,
                    &child,
                    scope,
                    (budget - children.len()) / above,
                    large,
                )?),
            }
        }
        Ok(spans)
    }

    /// The members that `admin` has enrolled within a kept scope, and the admins above one. `None` if it takes more `reads`.
    fn children_towards(
        &self,
        keep: &Keep,
        admin: &Subtree,
        reads: usize,
    ) -> Result<Option<BTreeSet<(Key, Scope)>>> {
        let slots =
            Tier::Members.slots(admin, Role::Admin).start..Tier::Members.slots(admin, Role::Device).end;
        let (items, mut children) = (self.view.items(&slots, reads + 1)?, BTreeSet::new());
        if items.len() > reads {
            return Ok(None);
        }
        for item in items {
            let fact = self.view.read(item.at)?.fact;
            let Some(child) = fact.as_enrollment() else { continue };
            let is_above =
                child.role == Role::Admin && keep.scopes().iter().any(|kept| child.scope.holds(kept));
            children.extend((is_above || keep.holds(&child.scope)).then(|| (child.key, child.scope.clone())));
        }
        Ok(Some(children))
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
