//! The events that sign facts. They sign whatever they are told: judging it is up to the nodes.

use std::collections::BTreeMap;

use itertools::Itertools;
use meetsync::fact::{Date, Role};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::compile::{Compiler, Problem};
use super::{Action, NodeRef, Removal};
use crate::catalog::{CHARTER, EnrollmentTerms, Entry, FactRef, FactSet, KeyRef, Revoking, Says, ScopeRef};
use crate::scenario::{Churn, Enroll, Revoke, Roster, Signing};
use crate::world::{self, DAY_S, Member, SECONDS_PER_FACT};

impl Compiler<'_> {
    pub(super) fn enroll(&mut self, event: &Enroll) -> Result<Action, Problem> {
        let author = self.author(&event.signing)?;
        let scope = match (&event.scope, self.catalog[author.enrollment].says) {
            (Some(path), _) => self.catalog.scope(path),
            (None, Says::Enrollment(via)) => via.scope,
            (None, _) => ScopeRef::ALL,
        };
        let guardians = self.list(&event.guardians);
        let count = self.catalog[guardians].len();
        let grant = EnrollmentTerms {
            key: self.catalog.keys.named(&event.key),
            role: event.role,
            scope,
            guardians,
            quorum: event.quorum.unwrap_or((count / 2 + 1).min(count) as u8),
            consent: event.consent.unwrap_or(true),
        };
        self.sign(&event.signing, |date| author.signs(date, Says::Enrollment(grant)))
    }

    pub(super) fn revoke(&mut self, event: &Revoke) -> Result<Action, Problem> {
        let author = self.author(&event.signing)?;
        let Member { key, enrollment } = self.enrolled(&event.key, event.enrollment.as_deref())?;
        let revoking = Revoking { key, enrollment, cosigners: self.list(&event.cosigners) };
        let revocation = self.catalog.end();
        self.out.revocations.insert(revocation, self.line);
        let action = self.sign(&event.signing, |date| Entry::revocation(author.key, date, revoking))?;
        if self.is_due_a_notice(author, key) {
            self.push(&event.signing, author.signs(self.now, Says::Notice { key, revocation }));
        }
        Ok(action)
    }

    /// The tools sign one for an admin or a device, unless the revocation cuts off its own author.
    fn is_due_a_notice(&self, author: Member, key: KeyRef) -> bool {
        let catalog = &*self.catalog;
        let mut grants = catalog.enrollments(key).filter_map(|fact| catalog.grant(fact, key));
        !key.is_root()
            && grants.any(|grant| grant.role != Role::Subkey)
            && author.key != key
            && catalog.chain(author.enrollment).all(|above| above != key)
    }

    pub(super) fn roster(&mut self, event: &Roster) -> Result<Action, Problem> {
        let author = self.author(&event.signing)?;
        let version = self.world.base_version(event.team).saturating_add_signed(event.version);
        let team = self.team(event.team);
        if let Some(name) = &event.removes {
            if event.members.contains(name) {
                return Err(format!("a roster that `removes` {name} cannot list it"));
            }
            let removal = Removal { line: self.line, key: self.catalog.keys.named(name), team };
            self.out.removals.insert(self.catalog.end(), removal);
        }
        let says = Says::Roster { team, version, members: self.list(&event.members) };
        self.sign(&event.signing, |date| author.signs(date, says))
    }

    fn sign(&mut self, signing: &Signing, entry: impl FnOnce(Date) -> Entry) -> Result<Action, Problem> {
        // Two events that say the same still make two facts.
        self.now += 1;
        let fact = self.push(signing, entry(self.now));
        let name = signing.name.clone().unwrap_or_else(|| format!("line-{}", self.line));
        self.fact_names.insert(name.clone(), fact);
        let to = signing.to.as_deref().map(|node| self.node(node)).transpose()?;
        Ok(Action::Give { facts: vec![(name, fact)], to })
    }

    fn push(&mut self, signing: &Signing, entry: Entry) -> FactRef {
        let fact = self.catalog.push(entry);
        if signing.tamper {
            self.catalog.tamper(fact);
        }
        fact
    }

    fn author(&mut self, signing: &Signing) -> Result<Member, Problem> {
        self.enrolled(&signing.by, signing.via.as_deref())
    }

    /// `key` under the named `enrollment`, or under its first.
    fn enrolled(&mut self, key: &str, enrollment: Option<&str>) -> Result<Member, Problem> {
        let first = self.first_enrollment(key);
        Ok(Member { enrollment: enrollment.map_or(Ok(first.enrollment), |name| self.fact(name))?, ..first })
    }

    /// A key that nobody has enrolled poses as a root.
    pub(super) fn first_enrollment(&mut self, name: &str) -> Member {
        let key = self.catalog.keys.named(name);
        Member { key, enrollment: self.catalog.enrollments(key).next().unwrap_or(CHARTER) }
    }

    /// The fact that an event gave this name, or else the first enrollment of the key with this name.
    pub(super) fn fact(&mut self, name: &str) -> Result<FactRef, Problem> {
        let key = self.catalog.keys.named(name);
        (self.fact_names.get(name).copied().or_else(|| self.catalog.enrollments(key).next()))
            .ok_or_else(|| format!("no earlier line names a fact `{name}`"))
    }

    pub(super) fn churn(&mut self, churn: &Churn) -> Result<Action, Problem> {
        let candidates = match &churn.to {
            Some(names) => self.nodes(names.as_slice())?,
            // Any team's facts may go to these.
            None => {
                let is_whole = |key| self.out.kinds.get(key).is_none_or(|kind| kind.is_whole());
                self.out.nodes.iter().positions(is_whole).collect()
            }
        };
        if churn.share.is_some_and(|share| !(0.0..=1.0).contains(&share)) {
            return Err("`share` is a chance, from 0 to 1".into());
        }
        let mut by_scope: BTreeMap<ScopeRef, Vec<NodeRef>> = BTreeMap::new();
        for (node, &key) in self.out.nodes.iter().enumerate().filter(|_| churn.to.is_none()) {
            let grant = self.catalog.enrollments(key).next().and_then(|fact| self.catalog.grant(fact, key));
            grant.inspect(|grant| by_scope.entry(grant.scope).or_default().push(node));
        }
        if candidates.is_empty() && churn.to.is_none() {
            for team in &self.world.teams {
                by_scope.entry(team.scope).or_insert_with(|| self.keepers(team.scope));
            }
        }
        let dates = self.churn_dates(churn);
        let (teams, random) = (&self.world.teams, &mut self.random);
        let made = self.filler.churn(self.catalog, teams, random, &dates, churn.roster_changes);
        if churn.share == Some(1.0) {
            let mut all: FactSet = made.iter().map(|&(_, fact)| fact).collect();
            all.optimize();
            return Ok(Action::Churn(candidates.into_iter().map(|node| (node, all.clone())).collect()));
        }
        let mut shares: BTreeMap<NodeRef, FactSet> = BTreeMap::new();
        for (team, fact) in made {
            let mut give = |&node: &NodeRef| _ = shares.entry(node).or_default().insert(fact);
            match churn.share {
                Some(share) => candidates.iter().filter(|_| random.random_bool(share)).for_each(give),
                None => {
                    _ = by_scope.get(&teams[team].scope).unwrap_or(&candidates).choose(random).map(&mut give)
                }
            }
        }
        Ok(Action::Churn(shares.into_iter().collect()))
    }

    /// Facts of no age come after all before them, at the world's pace, rather than all in one second.
    fn churn_dates(&mut self, churn: &Churn) -> Vec<Date> {
        let mut age = (churn.age_days * DAY_S) as Date;
        if age == 0 {
            age = (f64::from(churn.count) * SECONDS_PER_FACT) as Date;
            self.now = self.now.saturating_add(age);
        }
        world::dates(&mut self.random, churn.count, self.now.saturating_sub(age), self.now)
    }
}
