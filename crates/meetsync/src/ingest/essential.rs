//! The facts that are taken when not all are: some revocations, each with all that it needs.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use super::Take;
use super::shares::{Cost, Shares};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Fact, FactId, Key, Role};
use crate::store::{Result, Subtree, View};
use crate::trust::{Standing, Trust};

/// No honest peer sends more with one revocation.
const MAX_NEEDED: usize = 128;

/// The facts that may be taken, each with the revocation for whose sake it is.
pub(super) type Chosen = HashMap<FactId, FactId>;

/// The revocations that are wanted among some facts.
pub(super) struct Essentials<'f> {
    facts: HashMap<FactId, &'f Fact>,
    /// Of those that are not held yet.
    costs: HashMap<FactId, Cost>,
    /// For each key, the revocation that travels with its enrollments.
    lowest_revocations: HashMap<Key, FactId>,
    /// In the order in which they came.
    wanted: Vec<Wanted>,
}

struct Wanted {
    id: FactId,
    key: Key,
    is_urgent: bool,
}

impl<'f> Essentials<'f> {
    pub fn among(trust: &Trust, facts: &'f [Fact], take: Take) -> Result<Self> {
        let view = trust.view();
        let revocations = || facts.iter().filter_map(|fact| Some((fact.as_revocation()?, fact.id())));
        // Only an invalid revocation names a roster, and one in the log would end all debts.
        let may_be_needed = |fact: &&Fact| fact.as_roster().is_none();
        let mut this = Self {
            facts: facts.iter().filter(may_be_needed).map(|fact| (fact.id(), fact)).collect(),
            costs: HashMap::new(),
            lowest_revocations: revocations().map(|(body, id)| (body.key, id)).into_grouping_map().min(),
            wanted: Vec::new(),
        };
        let keys = this.lowest_revocations.keys();
        let standings: HashMap<Key, Standing> =
            keys.map(|key| trust.standing(key).map(|is| (*key, is))).try_collect()?;
        for (body, id) in revocations() {
            let role =
                this.enrollment(view, &body.enrollment)?.and_then(|named| Some(named.as_enrollment()?.role));
            let is_wanted = match (take, standings[&body.key]) {
                (_, Standing::Trusted) => true,
                // Such a key may yet show a live chain, and get a meeting.
                (Take::All, Standing::CutOff | Standing::Unknown) => {
                    matches!(role, Some(Role::Admin | Role::Device))
                }
                _ => false,
            };
            this.wanted.extend(is_wanted.then_some(Wanted {
                id,
                key: body.key,
                is_urgent: role != Some(Role::Subkey),
            }));
        }
        for fact in facts {
            if view.get(&fact.id())?.is_none() {
                let cost = Cost { payers: this.payers(view, fact)?, bytes: fact.bytes().len() as u64 };
                this.costs.insert(fact.id(), cost);
            }
        }
        Ok(this)
    }

    /// The facts to take: all that are wanted and needed, or as many as `shares` has room for.
    pub fn choose(&self, mut shares: Option<Shares>) -> Chosen {
        let (mut chosen, mut ended) = (Chosen::new(), HashSet::new());
        for Wanted { id, key, is_urgent } in &self.wanted {
            let Some(needed) = self.needed_by(*id, &chosen) else { continue };
            let costs = needed.iter().filter_map(|id| self.costs.get(id)).collect_vec();
            let ends = Some(key).filter(|key| !ended.contains(key));
            if shares.as_mut().is_none_or(|shares| shares.take(&costs, ends, *is_urgent)) {
                chosen.extend(needed.into_iter().map(|fact| (fact, *id)));
                ended.insert(key);
            }
        }
        chosen
    }

    /// A revocation, what it names, and the revocations of the keys that those enroll. `None` if they are too many.
    fn needed_by(&self, revocation: FactId, chosen: &Chosen) -> Option<HashSet<FactId>> {
        let (mut needed, mut next) = (HashSet::new(), vec![revocation]);
        while let Some(id) = next.pop().filter(|_| needed.len() <= MAX_NEEDED) {
            if let Some(fact) = self.facts.get(&id).filter(|_| !chosen.contains_key(&id) && needed.insert(id))
            {
                next.extend(fact.names());
                next.extend(fact.as_enrollment().and_then(|body| self.lowest_revocations.get(&body.key)));
            }
        }
        (needed.len() <= MAX_NEEDED).then_some(needed)
    }

    /// Who would owe the room for `fact`, if it proves valid.
    fn payers(&self, view: &View, fact: &Fact) -> Result<Subtree> {
        let (mut payers, mut above) = match fact.as_revocation() {
            Some(revocation) => (vec![revocation.key], revocation.enrollment),
            None => (vec![fact.author()], fact.via()),
        };
        while let Some(enrollment) = self.enrollment(view, &above)?.filter(|_| payers.len() <= MAX_CHAIN) {
            payers.push(enrollment.author());
            above = enrollment.via();
        }
        Ok(payers.into_iter().rev().collect())
    }

    fn enrollment(&self, view: &View, id: &FactId) -> Result<Option<Fact>> {
        match self.facts.get(id) {
            Some(fact) => Ok(fact.as_enrollment().map(|_| (*fact).clone())),
            None => Ok(view.link(id)?.map(|link| link.fact.clone())),
        }
    }
}
