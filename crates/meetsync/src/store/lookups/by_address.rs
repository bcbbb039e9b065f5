//! The queries that reconciliation needs: summing, listing and dividing the items of a span.

use std::cmp::Reverse;
use std::ops::ControlFlow;

use hashbrown::HashSet;
use itertools::Itertools;

use crate::fact::subtree::{STEP_BYTES, Subtree, split_chain};
use crate::fact::{Fact, FactId, Role};
use crate::store::address;
use crate::store::address::{Address, Span, Tier, overlap};
use crate::store::error::{Result, damaged};
use crate::store::index::entry::{ItemState, Posting, successor};
use crate::store::index::key::ID_BYTES;
use crate::store::index::schema;
use crate::store::log::{Position, Record};
use crate::store::sums::{Counts, Sketch, Sum};
use crate::store::view::View;

/// Reading this many entries in order costs a fraction of one lookup by id.
const STEPS_PER_ITEM: usize = 32;
/// About what the memtable holds.
const FIRST_STEPS: usize = 1024;

#[derive(Clone, Debug)]
pub struct Item {
    pub id: FactId,
    pub address: Address,
    /// The position of the fact. For a marker, it is the position of an enrollment in the marker's slot. For a root's
    /// marker, it is that of the root's revocation or notice.
    pub at: Position,
}

/// What [`View::newest_named`] has found.
#[derive(Default)]
pub struct Named {
    pub items: Vec<Item>,
    /// The short ids for which no item was found, in the order given.
    pub others: Vec<[u8; 8]>,
    /// The search has read the whole span, so the `others` are not there.
    pub is_exhaustive: bool,
}

impl Item {
    /// The item by which to send the enrollment of this marker. Its id is still the marker's.
    pub(crate) fn into_enrollment(self) -> Self {
        Self { address: address::shifted(&(self.address.clone()..self.address), 1).start, ..self }
    }
}

impl View {
    /// The sum over the items of `span`. `empty` selects the kind of sum and its size.
    pub fn sum<S: Sum>(&self, span: &Span, empty: &S) -> Result<S> {
        let span = &address::trimmed(span);
        let mut sum = empty.clone();
        for tier in Tier::ALL {
            match overlap(span, &tier.span()) {
                Some(part) if part == tier.span() => sum.add(S::of(&self.totals[tier as usize])),
                Some(part) => self.index.add_to(&mut sum, &part, empty)?,
                None => {}
            }
        }
        let mut dead = None;
        for part in self.backlog.retiring.overlapping(span).filter_map(|cut_off| overlap(span, cut_off)) {
            self.index.add_to(dead.get_or_insert_with(|| empty.clone()), &part, empty)?;
        }
        dead.inspect(|dead| sum.subtract(dead));
        // An impossible sum counts as damage, since a meeting would divide such a span for ever.
        let sum = Some(sum).filter(S::is_possible).ok_or_else(|| damaged("the index's counts do not add up"));
        self.context.health.watch(sum)
    }

    /// Adds the items that `span` had before it was cut off, using at most `steps` steps through the index.
    /// The subtree of a recently revoked admin takes no steps.
    pub fn add_former_items(&self, counts: &mut Counts, span: &Span, steps: &mut usize) -> Result<()> {
        if let Some((_, former)) = self.former_counts.iter().find(|(cut_off, _)| cut_off == span) {
            counts.add(former);
            return Ok(());
        }
        let mut scan = self.index.scan_items(&span.start)?;
        while let Some((address, posting)) = scan.entry().and_then(Posting::parse)
            && *address < *span.end
            && *steps > 0
        {
            if posting.state == ItemState::Live {
                counts.insert(&posting.id);
            }
            *steps -= 1;
            scan.advance()?;
        }
        Ok(())
    }

    /// The ids of the first items that `span` had before it was cut off, within `steps` steps through the index.
    pub(crate) fn former_items(&self, span: &Span, steps: usize) -> Result<Vec<FactId>> {
        let (mut scan, mut ids) = (self.index.scan_items(&span.start)?, Vec::new());
        for _ in 0..steps {
            let entry = scan.entry().and_then(Posting::parse).filter(|(address, _)| **address < *span.end);
            let Some((_, posting)) = entry else { break };
            ids.extend((posting.state == ItemState::Live).then_some(posting.id));
            scan.advance()?;
        }
        Ok(ids)
    }

    /// The bytes that a subtree has used of its allowance, including facts that are cut off.
    pub fn cost_of_subtree(&self, subtree: &Subtree) -> Result<u64> {
        let mut counts = Counts::default();
        for tier in [Tier::Members, Tier::Rest] {
            self.index.add_to(&mut counts, &tier.subtree(subtree), &Counts::default())?;
        }
        Ok(counts.cost)
    }

    /// The part of [`Self::cost_of_subtree`] that is cut off. It may be too low until the sums are exact.
    pub fn cut_off_cost_of_subtree(&self, subtree: &Subtree) -> Result<u64> {
        let mut live = Counts::default();
        for tier in [Tier::Members, Tier::Rest] {
            live.add(&self.sum(&tier.subtree(subtree), &Counts::default())?);
        }
        Ok(self.cost_of_subtree(subtree)?.saturating_sub(live.cost.wrapping_sub(live.cut_off_cost)))
    }

    /// Whether any key of a subtree has signed a fact that is held, cut off or not.
    pub fn has_ever_had_items(&self, subtree: &Subtree) -> Result<bool> {
        Ok(self.has_ever_had(Tier::Members, subtree)? || self.has_ever_had(Tier::Rest, subtree)?)
    }

    /// Whether one tier of a subtree has any entry. None is older than the first enrollment of the subtree's key, so a new
    /// key costs no search of the large tables.
    pub(in crate::store) fn has_ever_had(&self, tier: Tier, subtree: &Subtree) -> Result<bool> {
        let items = schema::items().with(&tier.subtree(subtree).start);
        match &subtree[..] {
            [_, .., key] => self.index.has_after(&items, &schema::enrollments().with(key)),
            _ => Ok(self.index.scan(&items)?.entry().is_some()),
        }
    }

    /// The facts of `span` that probably arrived last, newest first. It may miss some, and include some that
    /// are cut off. It takes no longer than a sketch of the span, or than looking `most` of them up.
    pub fn latest_facts(&self, span: &Span, most: usize) -> Result<Vec<FactId>> {
        let (mut postings, steps) =
            (Vec::new(), most.saturating_mul(STEPS_PER_ITEM).max(Sketch::STRIDE as usize));
        // A marker's position is that of its enrollment, and says nothing of when the key was revoked.
        for part in [Tier::Members, Tier::Rest]
            .iter()
            .filter_map(|tier| overlap(&address::trimmed(span), &tier.span()))
        {
            postings.extend(self.index.newest_postings(&part, most, steps)?);
        }
        postings.sort_unstable_by_key(|posting| (Reverse(posting.at), posting.state as u8));
        postings.dedup_by_key(|posting| posting.at);
        let live = postings.into_iter().filter(|posting| posting.state == ItemState::Live);
        Ok(live.map(|posting| posting.id).take(most).collect())
    }

    /// The first items of `span`, in order.
    pub fn items(&self, span: &Span, most: usize) -> Result<Vec<Item>> {
        Ok(self.items_passing(span, most, usize::MAX)?.expect("the steps are unlimited"))
    }

    /// The positions of the facts of `span` that lie from `start` on in the log, given that there are `count` of them
    /// and none is cut off. They are in the newest tables, so the other tables are seldom read.
    pub(crate) fn positions_from(&self, span: &Span, start: Position, count: u64) -> Result<Vec<Position>> {
        let mut found = std::collections::BTreeSet::new();
        if count > 0 {
            self.index.visit_newest(&address::trimmed(span), |_, Posting { at, state, .. }| {
                found.extend((at >= start && state == ItemState::Live).then_some(at));
                if (found.len() as u64) < count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
        }
        Ok(found.into_iter().collect())
    }

    /// Where the first facts of `span` are, cut off or not. One may be listed twice.
    pub fn positions_ever_in(&self, span: &Span, most: usize) -> Result<Vec<Position>> {
        let (mut scan, mut positions) = (self.index.scan_items(&span.start)?, Vec::new());
        while let Some((address, posting)) = scan.entry().and_then(Posting::parse)
            && *address < *span.end
            && positions.len() < most
        {
            positions.push(posting.at);
            scan.advance()?;
        }
        Ok(positions)
    }

    /// As [`Self::items`], but with bounded work, for a peer's request. `None` if too many cut-off subtrees
    /// are in the way, which a thief can arrange. That never happens among the items that one key signed
    /// itself.
    pub fn items_cheaply(&self, span: &Span, most: usize) -> Result<Option<Vec<Item>>> {
        let count = self.sum(span, &Counts::default())?.count;
        self.items_passing(span, most.min(count.try_into().unwrap_or(most)), self.caps.skipped_subtrees)
    }

    /// Gives up after skipping `steps` cut-off subtrees. Each takes one step, whatever its size.
    fn items_passing(&self, span: &Span, most: usize, mut steps: usize) -> Result<Option<Vec<Item>>> {
        let mut items = Vec::new();
        for live in self.backlog.retiring.gaps(&address::trimmed(span)) {
            let mut scan = self.index.scan_items(&live.start)?;
            while let Some((address, posting)) = scan.entry().and_then(Posting::parse)
                && *address < *live.end
                && items.len() < most
            {
                if posting.state == ItemState::Live {
                    items.push(Item { id: posting.id, address: address.to_vec(), at: posting.at });
                    scan.advance()?;
                    continue;
                }
                let chain = address::chain_at(address);
                let next = match self.first_revoked(&chain)? {
                    Some(cut) => Tier::of(address).subtree(&chain.up_to(cut + 1)).end,
                    None => successor(address),
                };
                let Some(left) = steps.checked_sub(1) else { return Ok(None) };
                steps = left;
                scan.skip_to(&schema::items().with(&next))?;
            }
        }
        Ok(Some(items))
    }

    /// The items whose ids begin with `short`, including any that have been cut off since. Nearly always
    /// there is at most one.
    pub fn items_named(&self, short: &[u8; 8]) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for record in self.listed(schema::ids().starting_with(short))? {
            let Record { fact, at, .. } = record?;
            // A root's marker may be listed at a notice that is not valid.
            let is_valid = || self.get(&fact.id()).map(|held| held.is_some());
            if fact.id().0.starts_with(short)
                && fact.via().is_some()
                && (fact.revocation().is_none() || is_valid()?)
            {
                items.push(Item {
                    id: fact.id(),
                    address: address::of_fact(&self.chain_of(&fact)?, &fact),
                    at,
                });
            } else if let Some(mark) = self.mark_at(&fact, at)?.filter(|mark| mark.id.0.starts_with(short)) {
                // A sponsor can grind an enrollment whose id has the same prefix as its marker would have.
                let may_be_own_entry = fact.id().0.starts_with(&short[..ID_BYTES]);
                if !may_be_own_entry
                    || self.index.scan(&schema::items().with(&mark.address))?.entry().is_some()
                {
                    items.push(mark);
                }
            }
        }
        Ok(items)
    }

    /// One item of `span` for each of `shorts` that is among its newest entries, even if it has been cut off since.
    ///
    /// What two devices differ in is mostly what came last. Those entries lie together in the newest tables, whereas
    /// [`Self::items_named`] searches every table and reads the log for each. It gives up once that would be cheaper.
    pub fn newest_named(&self, span: &Span, shorts: &[[u8; 8]]) -> Result<Named> {
        // The seeks alone cost as much as a few lookups.
        if shorts.len() <= self.index.tables.len() {
            return Ok(Named { others: shorts.to_vec(), ..Named::default() });
        }
        let mut sought: HashSet<u64> = shorts.iter().copied().map(u64::from_be_bytes).collect();
        // Each id that is found allows further steps, so little is spent on ids that are not held at all.
        let (mut items, mut steps) = (Vec::new(), FIRST_STEPS + shorts.len());
        let visit = |address: &[u8], Posting { id, at, .. }| {
            if sought.remove(&id.short()) {
                items.push(Item { id, address: address.to_vec(), at });
                steps += STEPS_PER_ITEM;
            }
            steps = (steps - 1).min(sought.len() * STEPS_PER_ITEM);
            if steps > 0 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let is_exhaustive = self.index.visit_newest(&address::trimmed(span), visit)?;
        let others =
            shorts.iter().copied().filter(|short| sought.contains(&u64::from_be_bytes(*short))).collect();
        Ok(Named { items, others, is_exhaustive })
    }

    /// The same view, in which a lookup of any of `shorts` skips the tables that lack it.
    pub fn probed_for(&self, shorts: &[[u8; 8]]) -> Result<Self> {
        let hash = |short: &[u8; 8]| schema::ids().starting_with(short).first_chunk().copied();
        let mut view = self.clone();
        view.probe(shorts.iter().filter_map(hash).collect())?;
        Ok(view)
    }

    /// The marker that an enrollment gets once its key is revoked. Given a revocation, the marker that its key gets if it
    /// is a root.
    pub fn mark_at(&self, fact: &Fact, at: Position) -> Result<Option<Item>> {
        let Some(key) = fact.subject() else { return Ok(None) };
        let (sponsor, role) = match fact.as_enrollment() {
            Some(enrollment) => (self.chain_of(fact)?, enrollment.role),
            None => (Subtree::default(), Role::Admin),
        };
        let id = address::marker_id(&sponsor, role, &key);
        Ok(Some(Item { id, address: address::of_marker(&sponsor, role, &key, &id), at }))
    }

    /// The addresses at which to divide `span`, in order. In each tier it descends to the first subtree whose
    /// items lie under several children, and makes about `most` cuts between those.
    pub fn cuts(&self, span: &Span, most: usize) -> Result<Vec<Address>> {
        let mut cuts = Vec::new();
        for part in Tier::ALL.iter().filter_map(|tier| overlap(&address::trimmed(span), &tier.span())) {
            let mut prefix = vec![Tier::of(&part.start) as u8];
            let mut branches = self.branches(&part, &prefix)?;
            while let [only] = &branches[..]
                && only.len() > prefix.len()
            {
                prefix = only.clone();
                branches = self.branches(&part, &prefix)?;
            }
            let stride = branches.len().div_ceil(most).max(1);
            let between = branches.array_windows().skip(stride - 1).step_by(stride);
            cuts.extend(between.map(|[before, after]| address::shortest_above(before, after)));
            cuts.extend([part.start, successor(&prefix), prefix]);
        }
        Ok(cuts.into_iter().filter(|cut| span.start < *cut && *cut < span.end).sorted().dedup().collect())
    }

    /// The prefixes that extend `prefix` within `span`: one for each child if they are few enough, and
    /// otherwise one for each next byte.
    fn branches(&self, span: &Span, prefix: &[u8]) -> Result<Vec<Address>> {
        let is_subtree = split_chain(&prefix[1..]).1.is_empty();
        let by_child = if is_subtree { self.branches_by(span, prefix, STEP_BYTES)? } else { Vec::new() };
        if (1..=self.caps.divided_children).contains(&by_child.len()) {
            return Ok(by_child);
        }
        self.branches_by(span, prefix, if is_subtree { 2 } else { 1 })
    }

    fn branches_by(&self, span: &Span, prefix: &[u8], width: usize) -> Result<Vec<Address>> {
        let Some(within) = overlap(span, &address::starting_with(prefix.to_vec())) else {
            return Ok(Vec::new());
        };
        let mut scan = self.index.scan_items(&within.start)?;
        let mut branches = Vec::new();
        while let Some((address, _)) = scan.entry().and_then(Posting::parse)
            && *address < *within.end
            && branches.len() <= self.caps.divided_children
        {
            // The items that the key signed itself form one branch, which begins with a zero.
            let width = if address.get(prefix.len()) == Some(&0) { 1 } else { width };
            let branch = address[..address.len().min(prefix.len() + width)].to_vec();
            scan.skip_to(&schema::items().with(&successor(&branch)))?;
            branches.push(branch);
        }
        Ok(branches)
    }
}
