//! A guardian's agreement to another device's plan to revoke, and checking that agreement.

use itertools::Itertools;

use super::signing::cosignatures_needed;
use crate::device::{CallerError, Device, Error, RevocationPlan};
use crate::fact::{Cosignature, Key};
use crate::ticket::Cosigned;
use crate::trust::{Grant, Standing};

impl Device {
    /// Agrees, as a guardian, to another device's plan. It works when stale. It gives
    /// [`CallerError::UntrustedAsker`] if a thief may have made the plan: see [`Device::untrusted_asker`].
    pub fn cosign(&self, plan: &RevocationPlan) -> Result<Cosignature, Error> {
        self.cosign_even_if(plan, Standing::Trusted)
    }

    /// As [`Device::cosign`], once a person has been told that the plan's author has this standing, and has agreed
    /// all the same. That must be possible, since a stolen admin can revoke the guardians below it first.
    pub fn cosign_even_if(&self, plan: &RevocationPlan, shown: Standing) -> Result<Cosignature, Error> {
        let check = || match self.untrusted_asker(plan)?.filter(|standing| *standing != shown) {
            Some(standing) => Err(Error::from(CallerError::UntrustedAsker(standing))),
            None => Ok(()),
        };
        check()?;
        let cosignature = Cosignature::sign(&*self.0.identity.signer, self.network(), plan.author, plan.key)?;
        // A key store may have waited for a person, while meetings went on.
        check().map(|()| cosignature)
    }

    /// The standing of the plan's author, if a guardian must be told of it: the author is revoked or cut off, or is
    /// a stranger here. A guardian of the key that is to be revoked may be a stranger, until any key has been revoked.
    /// A revocation that the disk has declined counts too.
    pub fn untrusted_asker(&self, plan: &RevocationPlan) -> Result<Option<Standing>, Error> {
        let trust = self.read()?;
        match trust.expected_standing(&plan.author)? {
            Standing::Trusted => Ok(trust.alarm().map(|_| Standing::Unknown)),
            // A revoked guardian's thief could otherwise ask with a fresh key, and cosign for that itself.
            Standing::Unknown => {
                // A key that is cut off is unknown after a compaction, and wherever the revocation came first.
                if !trust.view().revoked_keys(0..trust.view().end(), 1)?.is_empty() {
                    return Ok(Some(Standing::Unknown));
                }
                let mut doubt = None;
                for grant in trust.all_grants(&plan.key)? {
                    if grant?.guardians.keys.contains(&plan.author) {
                        return Ok(None);
                    }
                    doubt = Some(Standing::Unknown);
                }
                Ok(doubt)
            }
            fallen => Ok(Some(fallen)),
        }
    }

    /// The same plan, for an enrollment that names `guardian`, if there is one. A key can have different guardians
    /// under each sponsor, and a cosignature counts only together with those of guardians in the same set. A plan
    /// of this device's own also moves to such an enrollment once a compaction has dropped the one that it names.
    pub fn plan_for_guardian(&self, plan: RevocationPlan, guardian: &Key) -> Result<RevocationPlan, Error> {
        let is_dropped =
            plan.author == self.key() && self.trust()?.grant(&plan.enrollment, &plan.key)?.is_none();
        if plan.guardians.keys.contains(guardian) && !is_dropped {
            return Ok(plan);
        }
        let Some(grant) = self.grant_guarded_by(&plan.key, guardian)? else { return Ok(plan) };
        let Some(cosignatures_needed) = cosignatures_needed(&grant, &plan.author) else { return Ok(plan) };
        Ok(RevocationPlan { enrollment: grant.id, guardians: grant.guardians, cosignatures_needed, ..plan })
    }

    pub(super) fn grant_guarded_by(&self, key: &Key, guardian: &Key) -> Result<Option<Grant>, Error> {
        let trust = self.trust()?;
        let mut guarded = trust.all_grants(key)?.filter_ok(|grant| grant.guardians.keys.contains(guardian));
        Ok(guarded.next().transpose()?)
    }

    /// Whether a guardian has signed this answer, and its plan is true. Anyone can write an answer in any name, so
    /// ask before showing it as a guardian's or keeping it.
    pub fn is_genuine(&self, Cosigned { plan, cosignature }: &Cosigned) -> Result<bool, Error> {
        let Some(grant) = self.trust()?.grant(&plan.enrollment, &plan.key)? else { return Ok(false) };
        Ok(grant.guardians == plan.guardians
            && cosignatures_needed(&grant, &plan.author) == Some(plan.cosignatures_needed)
            && grant.guardians.keys.contains(&cosignature.signer)
            && cosignature.holds(self.network(), plan.author, plan.key))
    }
}
