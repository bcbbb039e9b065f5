//! Which coordinators have no standing deputy, so that revoking them would cut off their regions.

use std::collections::HashSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use meetsync::fact::{Enrollment, Key, Role, Scope};
use meetsync::store::Subtree;
use meetsync::store::address::Tier;
use meetsync::trust::Trust;
use meetsync::{Device, Error};

use crate::preview::{MAX_ENTRIES_READ, MAX_LISTED, MAX_TEAMS_READ};

/// Of the admins that one key has enrolled, no more are looked at. A region has about a hundred.
const MAX_ADMINS: usize = 4096;

/// What a person may have to do about handovers, as far as this device has heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct HandoverNeeds {
    /// The coordinators, this device or admins that it has enrolled, with whom the admin of a narrower scope would fall.
    pub without_deputy: Vec<Key>,
    /// The others among them who have signed a roster or a raise that their deputy has not copied.
    #[serde(default)]
    pub ahead_of_deputy: Vec<Key>,
    /// Whether facts of this device's were cut off before it had followed a handover: see [`Device::plan_late_copy`].
    pub has_late_copy: bool,
}

pub fn handover_needs(device: &Device) -> Result<HandoverNeeds, Error> {
    let trust = device.trust()?;
    let mut own = trust.live_grants(&device.key())?;
    own.retain(|grant| grant.role == Role::Admin);
    let mut admins = Vec::new();
    for grant in &own {
        // Nobody is above a root to enroll its deputy. The other roots are its guardians.
        admins.extend((!grant.chain.is_empty()).then(|| (grant.subtree(), grant.scope.clone())));
        let below = admins_below(&trust, &grant.subtree())?;
        admins.extend(below.into_iter().map(|one| (grant.subtree().child(one.key), one.scope)));
    }
    let mut needs = HandoverNeeds { has_late_copy: device.has_late_copy()?, ..HandoverNeeds::default() };
    for (chain, scope) in admins.into_iter().unique() {
        let Some(coordinator) = chain.last().filter(|key| !needs.without_deputy.contains(*key)) else {
            continue;
        };
        match deputies_of(&trust, &chain, &scope)? {
            None => needs.without_deputy.push(*coordinator),
            Some(deputies)
                if has_raised_alone(&trust, &chain, &deputies)?
                    || is_ahead(&trust, &chain, &scope, &deputies, device.highest_to_follow())? =>
            {
                needs.ahead_of_deputy.push(*coordinator);
            }
            Some(_) => {}
        }
    }
    needs.ahead_of_deputy = needs
        .ahead_of_deputy
        .into_iter()
        .unique()
        .filter(|key| !needs.without_deputy.contains(key))
        .collect();
    Ok(needs)
}

/// The chains under which the narrower admins below the last key of `chain` would outlast her. `None` if one would not.
fn deputies_of(trust: &Trust, chain: &Subtree, scope: &Scope) -> Result<Option<HashSet<Subtree>>, Error> {
    let mut deputies = HashSet::new();
    for admin in admins_below(trust, chain)?.iter().filter(|admin| admin.scope != *scope) {
        let mut lasting = trust.live_grants(&admin.key)?;
        lasting.retain(|grant| {
            grant.role == Role::Admin && chain.last().is_none_or(|her| !grant.chain.contains(her))
        });
        if lasting.is_empty() {
            return Ok(None);
        }
        deputies.extend(lasting.into_iter().map(|grant| grant.chain));
    }
    Ok(Some(deputies))
}

/// An allowance holds for one chain, and a team stops at the lowest of its chains'.
fn has_raised_alone(trust: &Trust, chain: &Subtree, deputies: &HashSet<Subtree>) -> Result<bool, Error> {
    for admin in admins_below(trust, chain)?.iter().filter(|admin| admin.allowance_mb > 0) {
        for grant in trust.live_grants(&admin.key)?.iter().filter(|grant| deputies.contains(&grant.chain)) {
            if trust.view().entitlement(&grant.subtree())?.stated_mb < admin.allowance_mb {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether her last roster of some team has no copy. `status` must stay quick, so a team's history is read only if none
/// of the `deputies` has signed the same.
fn is_ahead(
    trust: &Trust,
    chain: &Subtree,
    scope: &Scope,
    deputies: &HashSet<Subtree>,
    highest: u64,
) -> Result<bool, Error> {
    let Some(coordinator) = chain.last().filter(|_| !deputies.is_empty()) else { return Ok(false) };
    let last_up_to = |team: &Scope, signer: &Subtree, version| -> Result<_, Error> {
        let mut scan = trust.view().rosters_by(team, signer)?;
        scan.skip_down_to(version)?;
        Ok(scan.next_listing()?.map(|one| (one.version, one.members)))
    };
    let mut reads_left = MAX_ENTRIES_READ;
    'teams: for team in trust.view().teams_with_rosters_in(chain, scope)?.take(MAX_TEAMS_READ) {
        let team = team?;
        let Some(hers) = last_up_to(&team, chain, highest)? else { continue };
        for deputy in deputies.iter().take(MAX_LISTED) {
            if last_up_to(&team, deputy, hers.0)? == Some(hers) {
                continue 'teams;
            }
        }
        let uncopied = trust.signers_not_copied(&team, coordinator, highest, &mut reads_left)?;
        if uncopied.is_none_or(|signers| signers.contains(coordinator)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The live enrollments of trusted admins by the last key of `chain`.
fn admins_below(trust: &Trust, chain: &Subtree) -> Result<Vec<Enrollment>, Error> {
    let mut admins = Vec::new();
    for item in trust.view().items(&Tier::Members.slots(chain, Role::Admin), MAX_ADMINS)? {
        if let Some(admin) = trust.view().read(item.at)?.fact.as_enrollment()
            && !trust.is_revoked(&admin.key)?
        {
            admins.push(admin.clone());
        }
    }
    Ok(admins)
}
