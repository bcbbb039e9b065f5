//! Holding a device's answers against the model. It may decline to answer; it may never be wrong.

use std::time::Duration;

use meetsync::Device;
use meetsync::fact::{Key, Scope};
use meetsync::trust::{InForce, Standing};

use super::{Checked, Witness, demand};

impl Witness {
    /// Asks about `keys` and `team`, as a look and as privileged requests. Says whether all were answered.
    pub fn question(&self, device: &Device, keys: &[Key], team: &Scope) -> Checked<bool> {
        let Ok(trust) = device.trust() else { return Ok(false) };
        let roster = self.model.roster(team);
        let summary = |roster: Option<InForce>| roster.map(|roster| (roster.version, roster.members));
        let privileged = device.roster(team).ok();
        let mut answered = privileged.is_some();
        for given in [trust.apparent_roster(team).ok(), privileged].into_iter().flatten().map(summary) {
            demand!(Rosters, given == roster, "{team} has {given:?} in force, not {roster:?}");
        }
        if let Ok(page) = device.conflicts(Some(team), None, usize::MAX >> 1) {
            let given: Vec<u64> = page.conflicts.iter().map(|conflict| conflict.version).collect();
            let versions = self.model.versions(team).into_iter().rev();
            let right: Vec<u64> =
                versions.filter(|(_, lists)| lists.len() > 1).map(|(version, _)| version).collect();
            demand!(Rosters, given == right, "{team} has conflicts at {given:?}, not {right:?}");
        }
        let members = roster.map(|(_, members)| members).unwrap_or_default();
        for key in keys {
            let (standing, is_allowed) = (self.model.standing(*key), self.model.is_allowed(*key, &members));
            if let Ok(given) = trust.standing(key) {
                demand!(
                    RevocationFinal,
                    standing != Standing::Revoked || given == standing,
                    "{key:?} is {given:?}"
                );
                demand!(Verdicts, given == standing, "{key:?} is {given:?}, not {standing:?}");
            }
            let answers = [device.is_trusted(key).ok(), device.is_allowed(key, team).ok()];
            answered &= answers.iter().all(Option::is_some);
            demand!(
                Verdicts,
                answers[0] != Some(standing != Standing::Trusted),
                "it is wrong to trust {key:?} or not"
            );
            for given in [answers[1], trust.looks_allowed(key, team).ok()].into_iter().flatten() {
                demand!(Verdicts, given == is_allowed, "{key:?} is allowed in {team}: {given}");
            }
        }
        Ok(answered)
    }

    /// For a device that has just granted a privileged request.
    pub fn check_fresh(&self, now: Duration, stale_after: Duration) -> Checked {
        let age = self.met_at.map(|at| now.saturating_sub(at));
        demand!(
            Freshness,
            age.is_some_and(|age| age <= stale_after),
            "it answered; its last peer was {age:?} ago"
        );
        Ok(())
    }
}
