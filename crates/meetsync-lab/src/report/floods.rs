//! What each flood cost the fleet.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::figures::line_through;
use super::merged::Merged;
use super::{Ratio, Rows, count, rounded};
use crate::history::{FloodBytes, MeetingRecord};
use crate::scenario::Outcome;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FloodCost {
    pub flooder: String,
    /// The nodes that took any of it from a peer, and how much they took in the facts' own bytes.
    pub nodes_reached: Ratio,
    pub junk_facts: u64,
    pub junk_bytes: u64,
    pub most_junk_bytes_on_a_node: u64,
    /// The meetings whose sides held different parts of it.
    pub meetings: Ratio,
    /// What those meetings carried beyond the bytes that others need for as many honest facts: junk, and the search
    /// for it. Floods that met in one meeting share that by the facts of each that crossed.
    pub airtime_s: f64,
    pub percent_of_all_airtime: f64,
}

impl FloodCost {
    /// The dearest first.
    pub fn all(merged: &Merged, taken: &[FloodBytes]) -> Vec<Self> {
        let held =
            merged.meetings().map(|(_, meeting)| meeting).filter(|meeting| meeting.was_held()).collect_vec();
        let plain = held.iter().filter(|m| m.floods.is_empty() && m.outcome == Outcome::Complete);
        let (fixed, per_fact) = line_through(&plain.map(|m| (m.facts as f64, m.bytes as f64)).collect_vec());
        let all_airtime_ms: f64 = held.iter().map(|m| m.link.airtime_ms(m.bytes)).sum();
        let airtime_ms = |meeting: &MeetingRecord, flooder: &str| {
            let (own, junk) = (*meeting.floods.get(flooder)?, meeting.floods.values().sum::<u64>());
            let needed = fixed + per_fact * meeting.facts.saturating_sub(junk) as f64;
            let share = if junk == 0 { 1.0 / meeting.floods.len() as f64 } else { own as f64 / junk as f64 };
            Some(share * meeting.link.airtime_ms(meeting.bytes.saturating_sub(needed as u64)))
        };
        let cost = |flooder: &str| {
            let taken = taken.iter().filter(|taken| taken.flooder == flooder).collect_vec();
            let airtimes = held.iter().filter_map(|meeting| airtime_ms(meeting, flooder)).collect_vec();
            let airtime_ms = airtimes.iter().fold(0.0, |sum, ms| sum + ms);
            Self {
                flooder: flooder.into(),
                nodes_reached: Ratio { hits: taken.len() as u64, of: merged.script.nodes.len() as u64 },
                junk_facts: taken.iter().map(|taken| taken.facts).sum(),
                junk_bytes: taken.iter().map(|taken| taken.bytes).sum(),
                most_junk_bytes_on_a_node: taken.iter().map(|taken| taken.bytes).max().unwrap_or(0),
                meetings: Ratio { hits: airtimes.len() as u64, of: held.len() as u64 },
                airtime_s: rounded(airtime_ms / 1e3),
                percent_of_all_airtime: rounded(100.0 * airtime_ms / all_airtime_ms.max(f64::EPSILON)),
            }
        };
        let flooders =
            merged.script.flooders.iter().map(|flooder| merged.script.catalog.keys.name(flooder.key));
        flooders.map(cost).sorted_by(|a, b| b.airtime_s.total_cmp(&a.airtime_s)).collect()
    }

    pub fn rows(&self) -> Rows {
        let [all, most] = [self.junk_bytes, self.most_junk_bytes_on_a_node].map(|bytes| bytes as f64 / 1e6);
        let Self { flooder, nodes_reached, meetings, airtime_s, percent_of_all_airtime: percent, .. } = self;
        let junk = format!(
            "{} facts, {all:.1} MB, on {nodes_reached} nodes; {most:.2} MB on one",
            count(self.junk_facts)
        );
        let airtime = format!("{airtime_s:.0} s, {percent}% of all, in {meetings} meetings");
        vec![(format!("{flooder}: junk taken"), junk), (format!("{flooder}: airtime"), airtime)]
    }
}
