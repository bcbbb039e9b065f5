//! What a revocation would change, worked out before anyone signs it.
//!
//! It asks the ordinary rules twice, the second time supposing the key revoked. Only what lies in the key's
//! subtrees can differ. A thief can put any amount there, so the look is bounded, and says when it was cut short.

use std::collections::{BTreeSet, HashSet, VecDeque};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use meetsync::fact::{Enrollment, Key, Role, Scope};
use meetsync::store::address::Tier;
use meetsync::store::sums::Counts;
use meetsync::store::{Record, Result, Subtree};
use meetsync::trust::{Grant, Memos, Trust};
use meetsync::{CallerError, Device, Error, InForce, Staleness, Standing};

const MAX_FACTS_READ: usize = 40_000;
/// So that one flooding key leaves room for the others.
const MAX_FACTS_READ_PER_KEY: usize = 8_000;
/// Of rosters and edits, in the index. That is as quick as reading those facts.
pub(crate) const MAX_ENTRIES_READ: usize = 5 * MAX_FACTS_READ;
pub(crate) const MAX_TEAMS_READ: usize = 4096;
pub(crate) const MAX_LISTED: usize = 32;
/// Nobody waits to revoke a leaver, and its subtree may be a whole region with all its subkeys.
const HANDOVER_READS_TIMES: usize = 50;

/// What revoking a key would change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Preview {
    /// The key that would be revoked.
    pub key: Key,
    /// As it is now.
    pub standing: Standing,
    /// The live facts that the key signed, or that were signed below it.
    pub facts: u64,
    /// The other keys that would lose trust.
    pub falling: Falling,
    /// The keys enrolled below it that stay trusted, through another sponsor.
    pub surviving: u64,
    /// Those of them that would have a lower role, be admins of less, or as subkeys lose a sponsor and so its teams.
    pub demoted: u64,
    /// How many teams would have another roster in force, or none.
    pub teams: u64,
    /// The first 32 of them, by name.
    pub rosters: Vec<RosterChange>,
    /// The teams whose roster in force would stay, but which would lose an earlier roster or an edit that no handover has
    /// copied. A later conflict could then undo a removal, or an undone one go unflagged.
    #[serde(default)]
    pub not_copied: Vec<Scope>,
    /// False if there was too much to read. All counts but `facts` are then "at least".
    pub exact: bool,
    /// Set if the device has not lately compared all that lies below the key with a peer. More may then fall.
    pub stale: Option<Staleness>,
}

/// The keys that would be cut off, each counted once, in its highest role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Falling {
    /// How many admins.
    pub admins: u64,
    /// How many devices.
    pub devices: u64,
    /// How many subkeys.
    pub subkeys: u64,
    /// Up to 32 of the admins and devices.
    pub keys: Vec<Key>,
}

/// A team whose roster in force would be another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct RosterChange {
    /// The team's name.
    pub team: Scope,
    /// The roster in force now.
    pub before: Option<InForce>,
    /// The one that would be.
    pub after: Option<InForce>,
    /// Keys that stay trusted, and that only `after` lists: they would be let in.
    pub let_in: Vec<Key>,
    /// Keys that stay trusted, and that only `before` lists: they would be shut out.
    pub shut_out: Vec<Key>,
}

/// How far the handover of a leaver's keys has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct HandoverProgress {
    /// What revoking the leaver would change now.
    pub preview: Preview,
    /// The admins and devices directly below it that no successor has taken over, or not with all their allowance
    /// or with the word on their earlier keys.
    /// Also the leaver itself, if a roster or an edit of its own has not been copied.
    pub to_take_over: BTreeSet<Key>,
    /// The keys that would outlive it, but of which some enrollment or roster would not.
    pub to_sign_again: BTreeSet<Key>,
    /// Those of the falling subkeys that are the leaver's own.
    pub own_subkeys: u64,
    /// The teams of which the leaver has a roster that is not in force, or an edit, with no copy.
    #[serde(default)]
    pub cut_short: Vec<Scope>,
}

impl HandoverProgress {
    /// Whether revoking the leaver would cost nothing but its own subkeys. A stale device cannot know that.
    pub fn is_complete(&self) -> bool {
        self.looks_complete() && self.preview.stale.is_none()
    }

    /// The same as far as this device has heard, however long ago.
    pub fn looks_complete(&self) -> bool {
        // For any demoted key but a subkey of the leaver's own, a sponsor loses trust or is waited for.
        let Preview { falling, teams, exact, .. } = &self.preview;
        *exact
            && falling.admins + falling.devices + falling.subkeys == self.own_subkeys
            && *teams == 0
            && self.to_take_over.is_empty()
            && self.to_sign_again.is_empty()
    }
}

pub fn preview(device: &Device, key: &Key) -> Result<Preview, Error> {
    let (trust, stale) = device.trust_and_staleness_below(key)?;
    let preview = look(device, &trust, stale, key, 1)?.preview;
    if preview.standing == Standing::Unknown {
        Err(Error::Caller(CallerError::UnknownKey(*key)))
    } else {
        Ok(preview)
    }
}

pub fn handover_progress(device: &Device, leaver: &Key) -> Result<HandoverProgress, Error> {
    let (trust, stale) = device.trust_and_staleness_below(leaver)?;
    // The consents and copies that it lacks would look like steps that nobody has taken.
    if let Some(keep) = trust.view().keep()
        && !trust.live_grants(leaver)?.iter().all(|grant| keep.holds(&grant.scope))
    {
        return Err(Error::Stale(Staleness::NotKept));
    }
    let mut progress = look(device, &trust, stale, leaver, HANDOVER_READS_TIMES)?;
    // A key that outlives the leaver only by an ordinary second sponsor signs nothing again, whomever it meets. It
    // waits for the takeover of the key above it that the leaver enrolled, which may be itself.
    for key in std::mem::take(&mut progress.to_sign_again) {
        let mut to_take_over = Vec::new();
        for grant in trust.live_grants(&key)? {
            let chain = grant.subtree();
            let mut below = chain.iter().skip_while(|above| *above != leaver).skip(1).peekable();
            // Each chain counts by itself: the handover of one may be for another team.
            let (first, mut will_follow) = (below.peek().map(|first| **first), false);
            for one in below {
                will_follow = will_follow || device.is_handed_over(one, leaver)?;
            }
            to_take_over.extend(first.filter(|_| !will_follow));
        }
        if to_take_over.is_empty() {
            progress.to_sign_again.insert(key);
        } else {
            progress.to_take_over.extend(to_take_over);
        }
    }
    progress.to_take_over.extend(device.taken_over_without_key_history(leaver)?);
    Ok(progress)
}

fn look(
    device: &Device,
    trust: &Trust,
    stale: Option<Staleness>,
    key: &Key,
    reads_times: usize,
) -> Result<HandoverProgress> {
    let standing = trust.standing(key)?;
    let preview = Preview {
        key: *key,
        standing,
        facts: 0,
        falling: Falling::default(),
        surviving: 0,
        demoted: 0,
        teams: 0,
        rosters: Vec::new(),
        not_copied: Vec::new(),
        exact: true,
        stale,
    };
    let (to_take_over, to_sign_again) = Default::default();
    let found =
        HandoverProgress { preview, to_take_over, to_sign_again, own_subkeys: 0, cut_short: Vec::new() };
    if standing != Standing::Trusted {
        return Ok(found);
    }
    let memos = Memos::default();
    let after = trust.supposing_revoked(*key, &memos);
    let mut look = Look {
        before: trust,
        after,
        found,
        reads_times,
        seen: HashSet::from([*key]),
        surviving: HashSet::new(),
        demoted: HashSet::new(),
    };

    let live = |grant: Result<Grant>| {
        grant.and_then(|grant| Ok(trust.is_live(&grant.chain)?.then_some(grant))).transpose()
    };
    let grants: Vec<_> = trust.all_grants(key)?.filter_map(live).take(MAX_LISTED + 1).try_collect()?;
    look.found.preview.exact = grants.len() <= MAX_LISTED;
    let chains = grants.iter().map(|grant| grant.chain.child(*key)).unique().collect_vec();
    for chain in &chains {
        for tier in [Tier::Members, Tier::Rest] {
            look.found.preview.facts += trust.view().sum(&tier.subtree(chain), &Counts::default())?.count;
        }
    }
    look.at_rosters(&grants, device.highest_to_follow())?;
    look.at_enrollments(chains)?;
    Ok(look.found)
}

struct Look<'a> {
    before: &'a Trust<'a>,
    after: Trust<'a>,
    found: HandoverProgress,
    reads_times: usize,
    seen: HashSet<Key>,
    surviving: HashSet<Key>,
    demoted: HashSet<Key>,
}

impl Look<'_> {
    /// No successor copies a version above `highest_copied`.
    fn at_rosters(&mut self, grants: &[Grant], highest_copied: u64) -> Result<()> {
        let mut teams = BTreeSet::new();
        for grant in grants.iter().filter(|grant| grant.role == Role::Admin) {
            let signed =
                self.before.view().teams_with_rosters_in(&grant.chain.child(grant.key), &grant.scope)?;
            signed.take(MAX_TEAMS_READ + 1).process_results(|signed| teams.extend(signed))?;
        }
        self.found.preview.exact &= teams.len() <= MAX_TEAMS_READ;
        let (leaver, mut reads_left) = (self.found.preview.key, MAX_ENTRIES_READ * self.reads_times);
        for team in teams.into_iter().take(MAX_TEAMS_READ) {
            let (before, after) = (self.before.apparent_roster(&team)?, self.after.apparent_roster(&team)?);
            if before.as_ref().map(|r| (r.version, &r.members))
                == after.as_ref().map(|r| (r.version, &r.members))
            {
                let signers =
                    self.before.signers_not_copied(&team, &leaver, highest_copied, &mut reads_left)?;
                self.found.preview.exact &= signers.is_some();
                let signers = signers.unwrap_or_default();
                self.found.preview.not_copied.extend((!signers.is_empty()).then(|| team.clone()));
                for signer in signers {
                    if signer == leaver {
                        self.found.to_take_over.insert(leaver);
                        self.found.cut_short.push(team.clone());
                    } else {
                        self.note_unless_falling(signer)?;
                    }
                }
                continue;
            }
            self.found.preview.teams += 1;
            // If a higher version comes out of conflict, it can replace the roster in force even though that roster
            // stays live.
            if let Some(roster) = &before
                && after.as_ref().is_none_or(|after| after.version <= roster.version)
            {
                self.note_unless_falling(roster.signer)?;
            }
            if self.found.preview.rosters.len() < MAX_LISTED {
                let (let_in, shut_out) = (self.only_in(&after, &before)?, self.only_in(&before, &after)?);
                self.found.preview.rosters.push(RosterChange { team, before, after, let_in, shut_out });
            }
        }
        Ok(())
    }

    fn note_unless_falling(&mut self, signer: Key) -> Result<()> {
        if self.after.looks_trusted(&signer)? {
            self.found.to_sign_again.insert(signer);
        }
        Ok(())
    }

    fn only_in(&self, one: &Option<InForce>, other: &Option<InForce>) -> Result<Vec<Key>> {
        let is_in_other = |key| other.as_ref().is_some_and(|other| other.lists(key));
        let mut keys = Vec::new();
        for key in one.iter().flat_map(|one| &one.members).filter(|key| !is_in_other(key)) {
            keys.extend(self.after.looks_trusted(key)?.then_some(*key));
        }
        Ok(keys)
    }

    /// Goes down from `chains`, all admins before any device, so that if it must stop it has left out subkeys.
    fn at_enrollments(&mut self, chains: Vec<Subtree>) -> Result<()> {
        let view = self.before.view();
        let mut queued: HashSet<Subtree> = chains.iter().cloned().collect();
        let (mut admins, mut devices) = (VecDeque::from(chains), VecDeque::new());
        let mut left = MAX_FACTS_READ * self.reads_times;
        while let Some(chain) = admins.pop_front().or_else(|| devices.pop_front()) {
            let most = left.min(MAX_FACTS_READ_PER_KEY * self.reads_times);
            let Some(sponsor) = chain.last() else { continue };
            let enrolled: Vec<Record> = view.enrollments_by(sponsor)?.take(most + 1).try_collect()?;
            self.found.preview.exact &= enrolled.len() <= most;
            if enrolled.len() > left {
                (admins, devices) = Default::default();
            }
            let sponsor_stays = !enrolled.is_empty() && self.after.looks_trusted(sponsor)?;
            for Record { fact, .. } in enrolled.into_iter().take(most) {
                left -= 1;
                let Some(enrollment) = fact.as_enrollment() else { continue };
                if self.before.is_revoked(&enrollment.key)? || view.chain_of(&fact)? != chain {
                    continue;
                }
                self.count(enrollment.key, sponsor, sponsor_stays)?;
                self.note_if_demoted(enrollment, sponsor)?;
                self.note_if_raise_falls(enrollment, sponsor)?;
                let below = chain.child(enrollment.key);
                match enrollment.role {
                    Role::Admin if queued.insert(below.clone()) => admins.push_back(below),
                    Role::Device if queued.insert(below.clone()) => devices.push_back(below),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// A key that stays trusted under another sponsor may have a lesser role or scope there. A subkey acts for the teams
    /// of each sponsor, so no other makes up for one.
    fn note_if_demoted(&mut self, falling: &Enrollment, sponsor: &Key) -> Result<()> {
        let Enrollment { key, role, scope, .. } = falling;
        if !self.surviving.contains(key) {
            return Ok(());
        }
        let is_as_good = |grant: &Grant| match role {
            Role::Admin => grant.role == Role::Admin && grant.scope.holds(scope),
            Role::Device => grant.role <= Role::Device,
            Role::Subkey => grant.role == Role::Subkey && grant.chain.last() == Some(sponsor),
        };
        if self.after.live_grants(key)?.iter().any(is_as_good) {
            return Ok(());
        }
        self.found.preview.demoted += u64::from(self.demoted.insert(*key));
        // No successor takes over the leaver's own subkeys.
        if *role == Role::Subkey && *sponsor == self.found.preview.key {
            return Ok(());
        }
        self.note_as_not_copied(*key, sponsor)
    }

    /// An allowance holds for one chain, so a raise that came after the copy would be cut off.
    fn note_if_raise_falls(&mut self, falling: &Enrollment, sponsor: &Key) -> Result<()> {
        let Enrollment { key, role, allowance_mb, .. } = falling;
        if *allowance_mb == 0 || *role == Role::Subkey || !self.after.looks_trusted(key)? {
            return Ok(());
        }
        for grant in self.after.live_grants(key)? {
            let is_root = grant.chain.is_empty();
            if is_root || self.after.view().entitlement(&grant.subtree())?.stated_mb >= *allowance_mb {
                return Ok(());
            }
        }
        self.note_as_not_copied(*key, sponsor)
    }

    fn note_as_not_copied(&mut self, key: Key, sponsor: &Key) -> Result<()> {
        if *sponsor != self.found.preview.key {
            return self.note_unless_falling(*sponsor);
        }
        self.found.to_take_over.insert(key);
        Ok(())
    }

    /// Counts a key that is trusted now, once, in its highest role.
    fn count(&mut self, key: Key, sponsor: &Key, sponsor_stays: bool) -> Result<()> {
        if !self.seen.insert(key) {
            return Ok(());
        }
        let best = match self.before.all_grants(&key)?.exactly_one() {
            // That is the one which would be cut off.
            Ok(only) => Some(only?),
            Err(_) if self.after.looks_trusted(&key)? => {
                self.found.preview.surviving += 1;
                self.surviving.insert(key);
                None
            }
            Err(_) => self.before.best_grant(&key)?,
        };
        if let Some(grant) = best {
            if *sponsor != self.found.preview.key {
                self.found.to_sign_again.extend(sponsor_stays.then_some(*sponsor));
            } else if grant.role == Role::Subkey {
                self.found.own_subkeys += 1;
            } else {
                self.found.to_take_over.insert(key);
            }
            let falling = &mut self.found.preview.falling;
            *match grant.role {
                Role::Admin => &mut falling.admins,
                Role::Device => &mut falling.devices,
                Role::Subkey => &mut falling.subkeys,
            } += 1;
            if grant.role != Role::Subkey && falling.keys.len() < MAX_LISTED {
                falling.keys.push(key);
            }
        }
        Ok(())
    }
}
