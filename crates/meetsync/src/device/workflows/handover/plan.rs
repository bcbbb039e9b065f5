//! What a successor is shown. The leaver's key may be stolen, so nothing is signed that is not listed here.

use std::collections::HashSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Drafted;
use crate::fact::{Basis, Body, Change, Enrollment, Guardians, Key, Label, Role, Roster, RosterEdit, Scope};

/// All that a successor signs to take keys over, or a device in a late copy. It outlasts the leaver's revocation, so show it to a person.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Takeover {
    /// The keys that it enrolls. Those that it has taken over before are left out, unless they have new terms.
    pub keys: Vec<Key>,
    /// The keys with new terms that it has taken over before. They outlast the leaver even if they are left out now.
    #[serde(default)]
    pub taken_before: Vec<Key>,
    /// The teams whose rosters it signs as the leaver did.
    pub teams: Vec<Scope>,
    /// Each enrollment, by key. A key that has several gets the most that any of them gives.
    pub enrollments: Vec<HandedEnrollment>,
    /// Each roster, by team, highest version first.
    pub rosters: Vec<Roster>,
    /// Whom those rosters are said to have added and dropped.
    pub edits: Vec<HandedEdit>,
    /// The highest of those rosters in each team, with only the members whom an edit has dropped since, if there are any.
    pub dropped_since: Vec<Roster>,
    /// The teams in which such a roster is in conflict, or lists a key that another admin's last one lacks, as a thief's may.
    pub widened: Vec<Scope>,
    /// The teams whose rosters by the leaver are left to another successor, since they lie outside this one's scope.
    #[serde(default)]
    pub cut_short: Vec<Scope>,
    /// The revoked keys of which it signs notices, so that their revocations go on spreading.
    pub notices: Vec<Key>,
    /// In a late copy, the members on whom the team's histories disagree. The rosters are shown without them, and
    /// nothing is signed until a person has decided about each.
    #[serde(default)]
    pub disputed: Vec<DisputedMember>,
    /// Names all that is signed, for [`Device::take_over`](crate::Device::take_over).
    pub basis: Basis,
}

/// A key on which a team's histories disagree, where the facts do not show what was meant last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct DisputedMember {
    /// The team.
    pub team: Scope,
    /// The member.
    pub key: Key,
}

/// A person's word on a disputed member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct MemberDecision {
    /// The team.
    pub team: Scope,
    /// The member.
    pub key: Key,
    /// Whether the team's roster is to list that key.
    pub belongs: bool,
}

/// The terms on which the leaver enrolled a key, and on which the successor does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct HandedEnrollment {
    /// The key that is enrolled.
    pub key: Key,
    /// What it may do.
    pub role: Role,
    /// Where it may do that.
    pub scope: Scope,
    /// Who may revoke it besides the keys above it.
    pub guardians: Guardians,
    /// What people call it.
    pub label: Option<Label>,
    /// In millions of bytes. Zero leaves it at the default.
    pub allowance_mb: u32,
}

/// What an admin has said of one of her rosters. It changes no verdict, but can raise or clear a flag.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct HandedEdit {
    /// The roster's team.
    pub team: Scope,
    /// The roster's version.
    pub version: u64,
    /// The keys that it added, or put in the place of their devices' earlier ones.
    pub added: Vec<Key>,
    /// The keys that it dropped or replaced.
    pub dropped: Vec<Key>,
}

impl HandedEdit {
    fn of(RosterEdit { team, version, changes }: RosterEdit) -> Self {
        let added = changes.iter().filter(|(_, change)| *change != Change::Dropped).map(|(key, _)| *key);
        let dropped = changes.iter().filter_map(|(key, change)| match change {
            Change::Dropped => Some(*key),
            Change::Added => None,
            Change::Replaces(earlier) => (earlier != key).then_some(*earlier),
        });
        Self { team, version, added: added.dedup().collect(), dropped: dropped.collect() }
    }
}

impl Takeover {
    pub(super) fn of(Drafted { drafts, taken_before, cut_short, disputed }: &Drafted) -> Self {
        let (mut enrollments, mut rosters, mut notices) = (Vec::new(), Vec::new(), Vec::new());
        let mut edits = Vec::new();
        for draft in drafts {
            match draft.body.clone() {
                Body::Enrollment(Enrollment {
                    key,
                    role,
                    scope,
                    guardians,
                    label,
                    allowance_mb,
                    consent: _,
                }) => enrollments.push(HandedEnrollment { key, role, scope, guardians, label, allowance_mb }),
                Body::Roster(roster) => rosters.push(roster),
                Body::Notice(notice) => notices.extend(notice.revocation.revoked_key()),
                other => edits.extend(RosterEdit::parse(&other).map(HandedEdit::of)),
            }
        }
        let keys = enrollments.iter().map(|one| one.key).dedup().collect();
        let teams = rosters.iter().map(|one| one.team.clone()).dedup().collect();
        let basis = basis_of(&enrollments, &rosters, &edits, &notices, disputed);
        let (cut_short, disputed) = (cut_short.clone(), disputed.clone());
        let (dropped_since, widened) = Default::default();
        Self {
            keys,
            taken_before: taken_before.clone(),
            teams,
            enrollments,
            rosters,
            edits,
            dropped_since,
            widened,
            cut_short,
            notices,
            disputed,
            basis,
        }
    }

    /// Leaves keys out of what is shown. The basis then names only the rest, and signs none of those keys.
    pub fn leave_out(&mut self, keys: &[Key]) {
        let keys: HashSet<_> = keys.iter().collect();
        self.keys.retain(|key| !keys.contains(key));
        self.enrollments.retain(|one| !keys.contains(&one.key));
        self.basis = basis_of(&self.enrollments, &self.rosters, &self.edits, &self.notices, &self.disputed);
    }

    /// Whether there is nothing to sign.
    pub fn is_empty(&self) -> bool {
        self.enrollments.is_empty()
            && self.rosters.is_empty()
            && self.edits.is_empty()
            && self.notices.is_empty()
    }
}

fn basis_of(
    enrollments: &[HandedEnrollment],
    rosters: &[Roster],
    edits: &[HandedEdit],
    notices: &[Key],
    disputed: &[DisputedMember],
) -> Basis {
    Basis::of(&(enrollments, rosters, edits, notices, disputed))
}

impl Default for Takeover {
    fn default() -> Self {
        Self::of(&Drafted::default())
    }
}
