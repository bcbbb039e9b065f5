//! Signing with the device's own key. Each fact is durable and in force before it is returned.

use meetsync::fact::{Basis, Consent, Cosignature, Key, Label, Role, Scope};
use meetsync::{RevocationPlan, RosterToEdit, Standing, Terms, WhenStale};

use super::Device;
use crate::Fact;
use crate::error::Result;

#[uniffi::export]
impl Device {
    /// Sponsors the key that gave `consent`; then hand it its `credentials`. Without a scope, it gets that of
    /// this device. `even_if_stale` is for a founder, who has nobody to meet yet. Every member can read
    /// the `label`. A key that has been enrolled before throws `KnownKey`, unless `even_if_known`.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    // `even_if_known`: off by default, since the key's thief may be the one who asks. It gives a key a second sponsor
    // (gain not measured): use it only with its owner in front of you. See journal/bugs/bug-512-an-app-enrolls-a-known-key.md.
    #[uniffi::method(default(scope = None, even_if_stale = false, label = None, even_if_known = false))]
    pub fn enroll(
        &self,
        consent: Consent,
        role: Role,
        scope: Option<Scope>,
        even_if_stale: bool,
        label: Option<Label>,
        even_if_known: bool,
    ) -> Result<Fact> {
        let terms = Terms { scope, label, even_if_known, ..Terms::new(role) };
        Ok(self.inner()?.enroll_with(consent, terms, when_stale(even_if_stale))?.into())
    }

    /// Enrolls a key of this sponsor's again, so that its subtree may hold so many millions of bytes. If it
    /// has that much already, this returns the enrollment that gives it.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[uniffi::method(default(even_if_stale = false))]
    pub fn raise_allowance(&self, key: Key, allowance_mb: u32, even_if_stale: bool) -> Result<Fact> {
        Ok(self.inner()?.raise_allowance(&key, allowance_mb, when_stale(even_if_stale))?.into())
    }

    /// What an edit of a team's roster starts from. It works when stale, so never decide by it who may act.
    pub fn roster_to_edit(&self, team: Scope) -> Result<RosterToEdit> {
        Ok(self.inner()?.roster_to_edit(&team)?)
    }

    /// Signs the roster that replaces the one from which `basis` was read. If that has changed since, it signs
    /// nothing and throws `Changed`. It clears the flags of the `confirmed` keys, about which a person has decided.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[uniffi::method(default(even_if_stale = false, confirmed = []))]
    pub fn edit_roster(
        &self,
        team: Scope,
        basis: Basis,
        members: Vec<Key>,
        even_if_stale: bool,
        confirmed: Vec<Key>,
    ) -> Result<Fact> {
        let when_stale = when_stale(even_if_stale);
        Ok(self.inner()?.edit_roster_confirming(team, basis, None, members, &confirmed, when_stale)?.into())
    }

    /// Signs a team's whole list of members, whatever the one in force says. Without a version, it follows the
    /// highest live one. To add or drop a member, use `edit_roster`: this could undo another's change.
    /// A version under which the list would not be in force throws `InvalidArgument`, which says who would be listed.
    // `even_if_not_in_force`: off by default, since an older roster may come back into force. It withdraws a version (gain not measured): use it
    // once a person has seen the refusal. See journal/bugs/bug-11402-a-named-version-lets-removed-members-in.md.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[uniffi::method(default(version = None, even_if_stale = false, even_if_not_in_force = false))]
    pub fn sign_roster(
        &self,
        team: Scope,
        members: Vec<Key>,
        version: Option<u64>,
        even_if_stale: bool,
        even_if_not_in_force: bool,
    ) -> Result<Fact> {
        let (device, when_stale) = (self.inner()?, when_stale(even_if_stale));
        let signed = match version.filter(|_| even_if_not_in_force) {
            Some(version) => {
                device.sign_roster_even_if_not_in_force(team, None, version, members, &[], when_stale)
            }
            None => device.sign_roster(team, version, members, when_stale),
        };
        Ok(signed?.into())
    }

    /// Finds the way for this device to revoke `key` that needs the fewest cosigners. It signs nothing.
    pub fn plan_revocation(&self, key: Key) -> Result<RevocationPlan> {
        Ok(self.inner()?.plan_revocation(key)?)
    }

    /// Agrees, as a guardian, to another device's plan. It cannot be taken back. It throws `UntrustedAsker` if a
    /// thief may have made the plan. If the person, told of that `standing`, agrees all the same, give it as `even_if`.
    // `even_if`: off by default, since the key that asks may be a thief's, and a revocation is final. It lets an
    // honest key that is cut off petition (gain not measured): use it only if you know who asks. See
    // journal/bugs/bug-37-who-asks-a-guardian.md.
    #[uniffi::method(default(even_if = None))]
    pub fn cosign(&self, plan: RevocationPlan, even_if: Option<Standing>) -> Result<Cosignature> {
        Ok(self.inner()?.cosign_even_if(&plan, even_if.unwrap_or(Standing::Trusted))?)
    }

    /// Revokes a key, for good, and returns the revocation. It works when stale. That of an admin or a device is
    /// stored with a notice, unless it cuts this device off. An error of the disk does not undo it: a revocation that
    /// was signed is kept, and takes effect once the disk takes it.
    #[uniffi::method(default(cosignatures = []))]
    pub fn revoke(&self, plan: RevocationPlan, cosignatures: Vec<Cosignature>) -> Result<Fact> {
        Ok(self.inner()?.revoke(&plan, cosignatures)?.into())
    }
}

pub(crate) fn when_stale(even_if_stale: bool) -> WhenStale {
    if even_if_stale { WhenStale::SignAnyway } else { WhenStale::Refuse }
}
