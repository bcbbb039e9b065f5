//! What users feel: how long a removal takes, the yeses that it leaves meanwhile, and the questions that are refused.

use serde::Serialize;

use crate::schedule::HOUR_S;

const STEP_S: f64 = HOUR_S / 4.0;

/// Of the devices that are on. The figures come from samples of the whole fleet, over the second half of the time.
#[derive(Clone, Debug, Serialize)]
pub struct Waits {
    /// The age from which a roster's change is in force in 99% of the (change, device) pairs. `None` if no age was.
    pub hours_for_a_roster: Option<f64>,
    /// The same if every meeting of 2 s passed on all rosters.
    pub ideal_hours_for_a_roster: Option<f64>,
    /// The same for a subkey's revocation, among the devices of its region.
    pub hours_for_a_subkeys_revocation: Option<f64>,
    /// For how long the average device still says yes to a removed member.
    pub hours_of_yes: f64,
    pub ideal_hours_of_yes: f64,
    /// Of the questions about a member of a random team.
    pub percent_refused: f64,
}

/// By the age of a fact: the pairs of such a fact and a device, and those of them in which the device lacked it.
#[derive(Default)]
pub struct Lateness(Vec<(u64, u64)>);

impl Lateness {
    pub fn add(&mut self, age_s: f64, devices: u64, lacking: u64) {
        let step = (age_s / STEP_S) as usize;
        self.0.resize(self.0.len().max(step + 1), (0, 0));
        self.0[step].0 += devices;
        self.0[step].1 += lacking;
    }

    pub fn hours_to_99_percent(&self) -> Option<f64> {
        let step = self.0.iter().position(|&(pairs, lacking)| lacking * 100 < pairs)?;
        Some((step + 1) as f64 * STEP_S / HOUR_S)
    }

    /// For how long the average device lacks the average fact.
    pub fn mean_hours(&self) -> f64 {
        let shares = self.0.iter().map(|&(pairs, lacking)| lacking as f64 / pairs.max(1) as f64);
        shares.sum::<f64>() * STEP_S / HOUR_S
    }
}

impl std::fmt::Display for Waits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let hours = |hours: Option<f64>| hours.map_or("never".into(), |hours| format!("after {hours} h"));
        let [roster, ideal, subkey] =
            [self.hours_for_a_roster, self.ideal_hours_for_a_roster, self.hours_for_a_subkeys_revocation]
                .map(hours);
        writeln!(f, "  a roster's change is at 99% of the devices that are on: {roster} (ideally {ideal})")?;
        writeln!(f, "  a subkey's revocation, in its region: {subkey}")?;
        let Self { hours_of_yes: yes, ideal_hours_of_yes: ideal, percent_refused: refused, .. } = self;
        writeln!(f, "  the average device says yes to a removed member for {yes:.1} h (ideally {ideal:.1})")?;
        writeln!(f, "  questions about any team's members that are refused: {refused:.2}%")
    }
}

#[cfg(test)]
#[test]
fn lateness_is_read_from_the_shares_that_lack_facts_of_each_age() {
    let mut lateness = Lateness::default();
    for (step, lacking) in [1000, 500, 10].into_iter().enumerate() {
        lateness.add(step as f64 * STEP_S, 1000, lacking);
    }
    assert_eq!(lateness.hours_to_99_percent(), None);
    lateness.add(3.0 * STEP_S, 1000, 0);
    assert_eq!(lateness.hours_to_99_percent(), Some(1.0));
    assert_eq!(lateness.mean_hours(), 1.51 / 4.0);
}
