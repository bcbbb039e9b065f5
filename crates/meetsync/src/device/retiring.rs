//! Ends a key that this device had before it moved, was promoted or was rescued. If that key stayed trusted and its
//! secret stayed here, revoking the device's present key would not keep its thief out.

use super::{Device, Error};
use crate::fact::{Author, Body, Key, Notice, Proof, Revocation, Role, Signer};
use crate::trust::{Standing, Trust};

impl Device {
    /// Ends `old`, an earlier key of this device, and says whether its secret is now to be erased. Call it after
    /// facts have come, and at each start, until it says so. It says no while the present key is not trusted, and
    /// for a root that is not revoked, which nothing can replace.
    ///
    /// A device's or a subkey's old key revokes itself, if its `signer` is given, and its subkeys fall with it. An
    /// admin's is never revoked, since its teams would fall. Nor is a key of which the store may not know everything.
    /// Those stay trusted, but nobody can sign with them once the secret is gone.
    pub fn retire(&self, old: &Key, signer: Option<&dyn Signer>) -> Result<bool, Error> {
        let (trust, own) = (self.trust()?, self.key());
        if *old == own || trust.standing(&own)? != Standing::Trusted {
            return Ok(false);
        }
        if trust.is_revoked(old)? {
            return Ok(true);
        }
        if self.charter().as_charter().is_some_and(|charter| charter.roots.contains(old)) {
            return Ok(false);
        }
        let grant = trust.live_grant(&own)?.filter(|grant| !grant.chain.contains(old));
        if let (Some(signer), Some(grant)) = (signer.filter(|signer| signer.key() == *old), grant)
            && self.was_no_admin(&trust, old)?
        {
            let (network, date) = (self.network(), self.clock().date());
            let body = Body::Revocation(Revocation { key: *old, proof: Proof::Itself });
            let revocation = Author { signer, network, via: network }.sign(date, body)?;
            let author = Author { signer: &*self.0.identity.signer, network, via: grant.id };
            let notice = author.sign(date, Body::Notice(Notice { revocation: revocation.clone() }))?;
            self.keep_all(&[revocation, notice])?;
        }
        Ok(true)
    }

    /// Enrollments that are cut off count too, since a handover's copies may be on their way.
    fn was_no_admin(&self, trust: &Trust, key: &Key) -> Result<bool, Error> {
        let knows_its_past = self.store().is_caught_up() || self.store().is_made_with(key);
        let highest = trust.view().enrollments(key)?.next().transpose()?;
        Ok(knows_its_past && highest.is_some_and(|link| link.enrollment().role != Role::Admin))
    }
}
