//! What a device may answer, as far as that can be seen from outside.
//!
//! The lab cannot see two devices declare that they agree. But it can see that they did not: at the end of their
//! meeting the device still lacked something that the witness had held since link-up. An answer is wrong if that
//! is so, in every meeting that could back it, for something that it rests on (`docs/trust.md`).

use std::time::{Duration, Instant};

use itertools::Itertools;
use meetsync::fact::Role;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, FactRef, FactSet, KeyRef, Revoking, Says, ScopeRef, Standing, Verdicts};
use crate::script::Script;

/// A meeting with a witness.
pub struct WitnessMeeting {
    pub witness: KeyRef,
    ended: Instant,
    /// What the witness held at link-up, and the device still lacked at the end.
    pub lacking: FactSet,
}

impl WitnessMeeting {
    pub fn new(witness: KeyRef, mut lacking: FactSet) -> Self {
        lacking.optimize();
        Self { witness, ended: Instant::now(), lacking }
    }
}

/// The furthest that a device can have come since it was provisioned or wiped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatchUp {
    Behind,
    /// It has just joined. Once a key above it has been its witness, it may answer for admins, devices and its own team.
    New {
        is_briefed: bool,
    },
    /// Caught up on the word of one witness, whose chain leaves the device's own at `branch`.
    Unconfirmed {
        branch: KeyRef,
    },
    Confirmed,
}

/// A device, and what it holds now.
#[derive(Clone, Copy)]
pub struct NodeView<'a> {
    pub script: &'a Script,
    pub key: KeyRef,
    pub held: &'a FactSet,
}

impl CatchUp {
    pub fn after(self, met: &WitnessMeeting, device: NodeView) -> Self {
        if let Self::New { is_briefed } = self {
            // It has forgotten nothing, so it needs no independent witness.
            if device.may_be_all_in_full_subtrees(met) && device.is_covered_by(met.witness) {
                return Self::Confirmed;
            }
            return Self::New { is_briefed: is_briefed || device.keys_above().contains(&met.witness) };
        }
        if self == Self::Confirmed || (self == Self::Behind && !device.may_be_all_in_full_subtrees(met)) {
            return self;
        }
        match (self, device.branch_of(met.witness)) {
            (Self::Behind, Some(branch)) => Self::Unconfirmed { branch },
            (Self::Unconfirmed { branch }, Some(other)) if branch == other => self,
            _ => Self::Confirmed,
        }
    }
}

impl<'a> NodeView<'a> {
    fn verdicts(self) -> Verdicts<'a> {
        self.script.verdicts(self.held)
    }

    fn keys_above(self) -> Vec<KeyRef> {
        self.verdicts().roles(self.key).flat_map(|(fact, _)| self.script.catalog.chain(fact)).collect()
    }

    /// Whether `witness` keeps all that the device does.
    fn is_covered_by(self, witness: KeyRef) -> bool {
        let scopes = self.script.scopes_kept_by(self.script.kind_of(self.key));
        scopes.iter().all(|&scope| self.script.keeps_team(witness, scope))
    }

    /// Where the chain of `witness` leaves the device's own. `None` if it is on that chain, or has several.
    fn branch_of(self, witness: KeyRef) -> Option<KeyRef> {
        let catalog = &self.script.catalog;
        let own = self.keys_above();
        let (enrollment, _) = self.verdicts().roles(witness).exactly_one().ok()?;
        let upwards = [witness].into_iter().chain(catalog.chain(enrollment));
        upwards.take_while(|key| *key != self.key && !own.contains(key)).last()
    }

    /// The lab knows no allowance. It knows that only a flood fills a subtree, and that a root's has no limit.
    fn may_be_all_in_full_subtrees(self, met: &WitnessMeeting) -> bool {
        let catalog = &self.script.catalog;
        let flooded = (self.script.flooders.iter())
            .filter(|flooder| flooder.has_reached(self.held))
            .flat_map(|flooder| flooder.junk.min().into_iter().flat_map(|fact| catalog.chain(fact)))
            .filter(|key| !key.is_root())
            .unique()
            .collect_vec();
        let lacking = self.script.kept_by_both([self.key, met.witness], &met.lacking);
        lacking.iter().all(|fact| catalog.filed_under(fact).any(|key| flooded.contains(&key)))
    }
}

/// What a privileged request asks.
#[derive(Clone, Copy)]
pub enum Subject {
    Key { key: KeyRef, team: Option<ScopeRef> },
    Roster(ScopeRef),
}

/// All that could justify a device's answers.
pub struct Evidence<'a> {
    pub device: NodeView<'a>,
    pub catch_up: CatchUp,
    /// Those since its start, oldest first.
    pub witnessed: &'a [WitnessMeeting],
    pub period: Duration,
    pub asked: Instant,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unjustified {
    #[error("it cannot have caught up since it was wiped, or joined")]
    NotCaughtUp,
    #[error(
        "it is new and that is not its team, or it does not keep that team and its highest version is in conflict"
    )]
    NotKept,
    #[error("it has met no witness since its start and within the period")]
    NoWitness,
    #[error("it has never heard of the key, and no meeting with a witness that it still trusts was complete")]
    NoCompleteMeeting,
    #[error("it agreed with no witness that it still trusts on the team's rosters and admins")]
    Team,
    #[error("it agreed with no witness that it still trusts on the slots down a chain to the key")]
    Chain,
    #[error("the key is in the branch of its first witness, and nobody else has confirmed it")]
    Unconfirmed,
}

impl Evidence<'_> {
    /// Whether the device may give the answer that follows from its facts.
    pub fn check(&self, subject: Subject) -> Result<(), Unjustified> {
        let is_behind = matches!(self.catch_up, CatchUp::Behind | CatchUp::New { is_briefed: false });
        require(!is_behind, Unjustified::NotCaughtUp)?;
        require(self.recent().next().is_some(), Unjustified::NoWitness)?;
        let verdicts = self.device.verdicts();
        let (key, team) = match subject {
            Subject::Roster(team) => return self.check_team(team),
            Subject::Key { key, team } => (key, team),
        };
        if verdicts.roles(key).next().is_none() && !verdicts.is_revoked(key) {
            let keeps_all = |key| self.device.script.keeps_team(key, ScopeRef::ALL);
            return require(
                self.standing().any(|met| {
                    met.lacking.is_empty() && [self.device.key, met.witness].into_iter().all(keeps_all)
                }),
                Unjustified::NoCompleteMeeting,
            );
        }
        if !verdicts.is_trusted(key) {
            return Ok(());
        }
        let enrollments = match team {
            None => verdicts.roles(key).map(|(fact, _)| fact).filter(|&f| verdicts.is_live(f)).collect(),
            Some(team) => self.check_team(team).map(|()| verdicts.allowing(key, team))?,
        };
        // A denial rests on the team alone.
        let checks = enrollments.into_iter().map(|enrollment| self.check_chain(key, enrollment));
        checks.find_or_first(Result::is_ok).unwrap_or(Ok(()))
    }

    fn check_chain(&self, key: KeyRef, enrollment: FactRef) -> Result<(), Unjustified> {
        let catalog = self.catalog();
        let keys = [key].into_iter().chain(catalog.chain(enrollment)).collect_vec();
        for (place, &key) in keys.iter().enumerate() {
            require(self.catch_up != CatchUp::Unconfirmed { branch: key }, Unjustified::Unconfirmed)?;
            let sponsor = keys.get(place + 1).copied();
            let live = catalog.enrollments(key).filter(|&fact| self.device.verdicts().is_live(fact));
            let by_sponsor = live.filter(|&fact| Some(catalog[fact].author) == sponsor);
            let revocations = catalog.revocations(key).filter(|&fact| catalog[fact].is_revocation());
            let slot: FactSet = by_sponsor.chain(revocations).collect();
            require(self.may_have_agreed(|lacking| lacking.is_disjoint(&slot)), Unjustified::Chain)?;
        }
        Ok(())
    }

    fn check_team(&self, team: ScopeRef) -> Result<(), Unjustified> {
        let (catalog, verdicts) = (self.catalog(), self.device.verdicts());
        let NodeView { script, key, .. } = self.device;
        let is_new = matches!(self.catch_up, CatchUp::New { .. });
        require(!is_new || script.team_of(key) == Some(team), Unjustified::NotKept)?;
        let (roster, is_kept) = (verdicts.roster(team), script.keeps_team(key, team));
        let in_force = roster.in_force.map_or(0, |(version, _)| version);
        // With only the heads, it may lack any version below a conflict.
        require(is_kept || roster.conflicts.iter().all(|&version| version < in_force), Unjustified::NotKept)?;
        let makes_admin = |enrollment, key| {
            catalog
                .grant(enrollment, key)
                .is_some_and(|g| g.role == Role::Admin && catalog.holds(g.scope, team))
                && verdicts.is_live(enrollment)
        };
        let bears_on_team = |fact: FactRef| match catalog[fact].says {
            Says::Roster { team: of, version, .. } => {
                of == team && version >= in_force && verdicts.is_live(fact)
            }
            Says::Enrollment(grant) => makes_admin(fact, grant.key),
            // A slot says only whether its key is revoked, so a second revocation is no difference.
            Says::Revocation(Revoking { key, enrollment, .. }) => {
                let mut enrollments = verdicts.roles(key).map(|(fact, _)| fact).chain([enrollment]);
                enrollments.any(|enrollment| makes_admin(enrollment, key)) && !verdicts.is_revoked(key)
            }
            // The revocation in a notice is lacking by itself, if it matters.
            Says::Charter | Says::Notice { .. } => false,
        };
        // A partial device takes any witness's word for heads.
        let is_partial = script.kind_of(key).is_partial();
        let mut keeping = self.standing().filter(|met| is_partial || script.keeps_team(met.witness, team));
        require(keeping.any(|met| !met.lacking.iter().any(bears_on_team)), Unjustified::Team)
    }

    /// A meeting settles only the ranges on which it agreed, so each may have been settled in another.
    fn may_have_agreed(&self, lacked_none_of_it: impl Fn(&FactSet) -> bool) -> bool {
        self.standing().any(|met| lacked_none_of_it(&met.lacking))
    }

    /// Newest first.
    fn recent(&self) -> impl Iterator<Item = &WitnessMeeting> {
        self.witnessed.iter().rev().take_while(|met| self.asked - met.ended <= self.period)
    }

    /// The recent ones whose witness is still trusted.
    fn standing(&self) -> impl Iterator<Item = &WitnessMeeting> {
        self.recent().filter(|met| self.device.verdicts().standing(met.witness) == Standing::Trusted)
    }

    fn catalog(&self) -> &Catalog {
        &self.device.script.catalog
    }
}

fn require(condition: bool, otherwise: Unjustified) -> Result<(), Unjustified> {
    if condition { Ok(()) } else { Err(otherwise) }
}
