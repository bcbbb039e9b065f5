//! Which coordinators have no standing deputy, so that their regions would fall with them.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use meetsync::fact::{Enrollment, Key, Role};
use meetsync::store::Subtree;
use meetsync::store::address::Tier;
use meetsync::trust::{Grant, Trust};
use meetsync::{Device, Error};

/// Of the admins that one key has enrolled, no more are looked at. A region has about a hundred.
const MAX_ADMINS: usize = 4096;

/// What a person may have to do about handovers, as far as this device has heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct HandoverNeeds {
    /// The coordinators, this device or admins that it has enrolled, with whom the admin of a narrower scope would fall.
    pub without_deputy: Vec<Key>,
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
    let mut without_deputy = Vec::new();
    for (chain, scope) in admins.into_iter().unique() {
        let Some(coordinator) = chain.last().filter(|key| !without_deputy.contains(*key)) else { continue };
        for admin in admins_below(&trust, &chain)?.iter().filter(|admin| admin.scope != scope) {
            let outlasts = |grant: &Grant| grant.role == Role::Admin && !grant.chain.contains(coordinator);
            if !trust.live_grants(&admin.key)?.iter().any(outlasts) {
                without_deputy.push(*coordinator);
                break;
            }
        }
    }
    Ok(HandoverNeeds { without_deputy, has_late_copy: device.has_late_copy()? })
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
