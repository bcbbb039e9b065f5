//! Holding what a device shows to whoever looks against the model. That works however stale it is.

use meetsync::fact::{Key, Scope};
use meetsync::{Device, Standing};

use super::{Checked, Observer, ensure};

impl Observer {
    pub fn look(&self, device: &Device, keys: &[Key], team: &Scope) -> Checked {
        let Ok(trust) = device.trust() else { return Ok(()) };
        let roster = self.model.roster(team);
        if let Ok(given) = trust.apparent_roster(team) {
            let given = given.map(|roster| (roster.version, roster.members));
            ensure!(Rosters, given == roster, "{team} has {given:?} in force, not {roster:?}");
        }
        let members = roster.map(|(_, members)| members).unwrap_or_default();
        for key in keys {
            let (standing, is_allowed) = (self.model.standing(*key), self.model.is_allowed(*key, &members));
            if let Ok(given) = trust.standing(key) {
                ensure!(
                    RevocationFinal,
                    standing != Standing::Revoked || given == standing,
                    "{key:?} is {given:?}"
                );
                ensure!(Verdicts, given == standing, "{key:?} is {given:?}, not {standing:?}");
            }
            if let Ok(given) = trust.looks_allowed(key, team) {
                ensure!(Verdicts, given == is_allowed, "{key:?} is allowed in {team}: {given}");
            }
        }
        Ok(())
    }
}
