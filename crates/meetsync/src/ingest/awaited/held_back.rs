//! Remembers the full subtrees in which rosters are missing that the list does not name.
//!
//! A peer sends only a sample of its rosters into a full subtree, and the list names only so many. Once the subtree has
//! room again, any of its teams may still lack a removal. So those teams stay refused until that peer has brought all
//! that it holds, or there has been room for one period. They were refused anyway while the subtree was full.
//!
//! A thief can bring a sample of her own into a full region. So the wait covers only the narrowest subtree that holds both
//! the peer and the sample's signers, if that is narrower than the full one. A sample can miss rosters, so the two also
//! compare their heads there (`meeting/transfer/held_heads.rs`).

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use super::{Awaited, Class, Kind, Ledger, List, Name, SAMPLE_BYTES, SAMPLE_FACTS, least_time_since};
use crate::Caps;
use crate::fact::limits::MAX_FACT_BYTES;
use crate::fact::{FactId, Key, Role};
use crate::ingest::gap::Cause;
use crate::store::address::{self, Spans, Tier};
use crate::store::{Result, Subtree, busiest_subtree};

impl Awaited {
    /// An entry for such a subtree. The entry's id is not that of any fact.
    pub(super) fn held_back(full: Subtree, cause: Cause) -> Self {
        let id = FactId::of(&postcard::to_stdvec(&(cause, &full)).expect("these always have an encoding"));
        Self { cause, ..Self::new(id, full, Kind::HeldBack) }
    }

    /// Whether it is such an entry, and no meeting with another peer ends it.
    fn may_wait_for(&self, peer: Key) -> bool {
        self.kind == Kind::HeldBack && [Cause::HeldBackBy(peer), Cause::Unnamed].contains(&self.cause)
    }

    pub(super) fn is_declined_by_subtree(&self) -> bool {
        self.class() == Class::Teams && !self.declined_in.0.is_empty()
    }
}

/// Whether these are as many as a peer sends into one full subtree in a meeting.
fn is_whole_sample(count: usize, bytes: usize) -> bool {
    count >= SAMPLE_FACTS || bytes + MAX_FACT_BYTES > SAMPLE_BYTES
}

/// The narrowest subtree that holds all the `chains`, but no wider one than `full`. `None` if there are none.
fn narrowest_around<'a>(
    full: &Subtree,
    chains: impl Iterator<Item = &'a Subtree> + Clone,
) -> Option<Subtree> {
    let first = chains.clone().next()?;
    let mut inside = (full.len()..=first.len()).rev().map(|depth| first.up_to(depth));
    Some(inside.find(|subtree| chains.clone().all(|it| subtree.holds(it))).unwrap_or(full.clone()))
}

impl List {
    /// Flags the rosters and admins of each subtree in which there are as many as a peer sends in one meeting.
    pub(super) fn note_samples(&mut self) {
        let in_subtrees =
            self.facts.iter_mut().filter(|fact| fact.is_declined_by_subtree() && !fact.is_dormant);
        for facts in in_subtrees.into_group_map_by(|fact| fact.declined_in.0.clone()).into_values() {
            if is_whole_sample(facts.len(), facts.iter().map(|fact| fact.declined_in.1).sum()) {
                facts.into_iter().for_each(|fact| fact.is_sample = true);
            }
        }
    }

    /// To be called once the `new` entries, which all have one cause, have been added to those from `before`.
    /// `peer` is the subtree of the peer that has brought them, if that is known.
    pub(super) fn note_held_back(
        &mut self,
        before: &[Awaited],
        new: &[Awaited],
        peer: Option<&Subtree>,
        caps: &Caps,
    ) {
        let mut held_back = Vec::new();
        if let Some(cause @ Cause::HeldBackBy(_)) = new.first().map(|fact| fact.cause) {
            let of_peer =
                new.iter().chain(before).filter(|it| it.cause == cause && it.is_declined_by_subtree());
            for (full, facts) in of_peer.unique_by(|it| it.id).into_group_map_by(|it| &it.declined_in.0) {
                let is_whole = is_whole_sample(facts.len(), facts.iter().map(|it| it.declined_in.1).sum());
                let has_grown = new.iter().any(|it| it.is_declined_by_subtree() && it.declined_in.0 == *full);
                let narrowest = narrowest_around(full, facts.iter().map(|it| &it.chain).chain(peer));
                held_back.extend(narrowest.filter(|_| is_whole && has_grown).map(|it| (it, cause)));
            }
        }
        let kept: HashSet<FactId> = self.facts.iter().map(|fact| fact.id).collect();
        // The gap is open for what a full disk has pushed out.
        let is_by_flood = new.iter().all(|fact| !fact.declined_in.0.is_empty());
        for fact in before.iter().chain(new).filter(|it| it.class() == Class::Teams && !kept.contains(&it.id))
        {
            let is_named_as_unstored = |it: &Awaited| it.roster() == fact.roster() && it.chain == fact.chain;
            let mut unstored = self.facts.iter().filter(|it| it.class() == Class::Unstored);
            if fact.is_declined_by_subtree() || (is_by_flood && !unstored.any(is_named_as_unstored)) {
                held_back.push((fact.chain.clone(), fact.cause));
            }
        }
        for (full, cause) in held_back.into_iter().sorted().dedup() {
            self.add_held_back(full, cause, caps);
        }
    }

    fn add_held_back(&mut self, subtree: Subtree, cause: Cause, caps: &Caps) {
        let entry = Awaited::held_back(subtree, cause);
        self.facts.iter_mut().filter(|old| old.id == entry.id).for_each(|old| old.waited = None);
        self.add(entry, caps.awaited_facts);
    }

    /// Makes room by replacing some entries in or around the `busiest` subtree by a single one. Those of one peer go
    /// first, since no meeting ends an entry that stands for several peers.
    pub(super) fn widen_held_back(&mut self, busiest: Subtree) {
        let all = self.facts.iter().filter(|fact| fact.kind == Kind::HeldBack);
        let by_cause = all.clone().map(|fact| (fact.cause, &fact.chain)).into_group_map();
        let of_one = by_cause.into_iter().filter_map(|(cause, chains)| {
            let top = busiest_subtree(chains.iter().copied());
            let count = chains.iter().filter(|chain| top.holds(chain)).count();
            // A thief's entries must not widen a few honest ones, nor any in another part of the tree.
            (count >= SAMPLE_FACTS && top.len() > 1 && top.holds(&busiest)).then_some((count, cause, top))
        });
        let (top, only) = of_one.max().map_or((busiest, None), |(_, cause, top)| (top, Some(cause)));
        let is_replaced = |fact: &mut Awaited| {
            fact.kind == Kind::HeldBack && top.holds(&fact.chain) && only.is_none_or(|it| it == fact.cause)
        };
        let causes = self.facts.extract_if(.., is_replaced).map(|fact| fact.cause).collect_vec();
        let wider = Awaited::held_back(top, causes.into_iter().all_equal_value().unwrap_or(Cause::Unnamed));
        self.facts.push(wider);
    }
}

impl Ledger {
    /// Whether nothing that `peer` holds back in `full` could add to the waits.
    pub(crate) fn awaits_held_back(&self, peer: Key, full: &Subtree) -> bool {
        self.awaited.list.lock().facts.iter().any(|fact| fact.may_wait_for(peer) && fact.chain.holds(full))
    }

    /// Leaves out the facts that are held, or awaited by name.
    pub(crate) fn neither_held_nor_awaited(&self, names: Vec<Name>) -> Result<Vec<Name>> {
        let (list, view) = (self.awaited.list.lock().clone(), self.store().view()?);
        let awaited: HashSet<&Name> = list.facts.iter().filter_map(|fact| fact.id.0.first_chunk()).collect();
        let lacked = |name| view.items_named(&name).map(|held| held.is_empty().then_some(name)).transpose();
        names.into_iter().filter(|name| !awaited.contains(name)).filter_map(lacked).collect()
    }

    /// `peer` has sent the `ends` of the heads that were lacking in `full`, and holds back those between them. Only the
    /// rosters that have been verified count.
    pub(crate) fn await_between(&self, peer: Key, full: &Subtree, ends: &[Name]) -> Result<()> {
        let (list, view) = (self.awaited.list.lock().clone(), self.store().view()?);
        let (cause, mut chains) = (Cause::HeldBackBy(peer), Vec::new());
        for end in ends {
            let awaited =
                list.facts.iter().filter(|it| it.class() == Class::Teams && it.id.0.starts_with(end));
            let stored = view.items_named(end)?.into_iter().map(|item| address::chain_at(&item.address));
            let mut found = awaited.map(|fact| fact.chain.clone()).chain(stored).collect_vec();
            // The list has had no place for it, or names only an admin above its signer.
            if found.is_empty() {
                let traces = list.facts.iter().filter(|it| it.cause == cause || it.may_wait_for(peer));
                found.extend(traces.filter(|it| it.hides_rosters()).map(|fact| fact.chain.clone()));
            }
            chains.append(&mut found);
        }
        if let Some(subtree) = narrowest_around(full, chains.iter().filter(|chain| full.holds(chain))) {
            self.awaited.change(|list| list.add_held_back(subtree, cause, self.store().caps()));
        }
        Ok(())
    }

    /// A meeting that began at `as_of` has brought all that `peer` holds outside full subtrees, and has `agreed` on these
    /// spans. The subtrees of the `skipped` keys were full only at the peer. A wait goes on in each part that the
    /// meeting has left out.
    pub(crate) fn end_held_back(&self, peer: Key, as_of: Duration, agreed: &Spans, skipped: &[Key]) {
        let is_of_peer =
            |fact: &Awaited| fact.kind == Kind::HeldBack && fact.cause == Cause::HeldBackBy(peer);
        if !self.awaited.list.lock().facts.iter().any(is_of_peer) {
            return;
        }
        let Ok((full, skipped_admins)) = self.unsearched(skipped) else { return };
        let (started, now) = (*self.awaited.started.lock(), self.options.clock.uptime());
        let is_agreed = |subtree: &Subtree| {
            [Tier::Members, Tier::Rest]
                .iter()
                .all(|tier| agreed.gaps(&tier.subtree(subtree)).next().is_none())
        };
        self.awaited.change(|list| {
            let passed = least_time_since(list.as_of, started, now);
            let has_ended = |fact: &mut Awaited| {
                // A partial peer agrees on only a part, and so does any peer beside a smaller subtree that is full.
                let was_searched = !fact.chain.iter().any(|key| skipped.contains(key))
                    && fact.waited.is_some_and(|it| it.saturating_add(passed) >= now.saturating_sub(as_of));
                // While it is full, another meeting may just have declined more.
                is_of_peer(fact)
                    && !full.iter().any(|full| full.holds(&fact.chain))
                    && (was_searched || is_agreed(&fact.chain))
            };
            for ended in list.facts.extract_if(.., has_ended).collect_vec() {
                let parts = full.iter().chain(&skipped_admins).filter(|part| ended.chain.holds(part));
                for part in parts.filter(|part| !is_agreed(part)) {
                    let entry =
                        Awaited { waited: ended.waited, ..Awaited::held_back(part.clone(), ended.cause) };
                    list.add(entry, self.store().caps().awaited_facts);
                }
            }
        });
    }

    /// The subtrees that are full here, and those of the admins among the `skipped` keys.
    fn unsearched(&self, skipped: &[Key]) -> Result<(Arc<[Subtree]>, Vec<Subtree>)> {
        let trust = self.trust()?;
        let grants = skipped.iter().map(|key| trust.live_grants(key)).flatten_ok();
        let admins = grants.filter_ok(|grant| grant.role == Role::Admin).map_ok(|grant| grant.subtree());
        Ok((self.without_room(trust.view())?, admins.try_collect()?))
    }
}
