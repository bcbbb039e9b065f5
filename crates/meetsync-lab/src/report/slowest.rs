//! What sets the slowest 1% of revocations apart, and where their time goes.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::groups::{has_steal, is_busy, is_on_flash};
use super::merged::Merged;
use super::{Rows, median, rounded};
use crate::history::MeetingRecord;
use crate::script::Kind;

/// The meetings that carried a revocation over a shaped link. A miss is among the slowest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slowest {
    pub meetings: usize,
    pub traits: Vec<Trait>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trait {
    pub name: String,
    pub of_the_slowest: Option<f64>,
    pub of_all: Option<f64>,
}

type Carrier<'a> = (usize, &'a MeetingRecord);

fn is_after_rejoin(merged: &Merged, step: usize) -> bool {
    let (now, nodes) = (merged.during(step).start, merged.script.steps[step].nodes());
    let mut rejoins =
        nodes.into_iter().flat_map(|node| merged.machines[merged.machine_of(node)].up.iter().skip(1));
    rejoins.any(|up| (up.start..up.start + 60_000).contains(&now))
}

impl Slowest {
    pub fn of(merged: &Merged) -> Self {
        let in_round_trips = |m: &MeetingRecord, ms: f64| Some(ms / m.round_trip_ms()?);
        let total = |m: &MeetingRecord| in_round_trips(m, m.revoked_ms?);
        let airtime = |m: &MeetingRecord| in_round_trips(m, m.link.airtime_ms(m.revoked_after_bytes?));
        let slowness = |(_, m): &Carrier| total(m).unwrap_or(f64::INFINITY);
        let all = (merged.meetings().filter(|(_, m)| m.is_carrier() && m.round_trip_ms().is_some()))
            .sorted_by(|a, b| slowness(b).total_cmp(&slowness(a)))
            .collect_vec();
        let slowest = &all[..all.len().div_ceil(100)];
        let mut traits = Vec::new();
        let mut add = |name: &str, figure: &dyn Fn(&[Carrier]) -> Option<f64>| {
            let [of_the_slowest, of_all] = [slowest, &all].map(|meetings| figure(meetings).map(rounded));
            traits.push(Trait { name: name.into(), of_the_slowest, of_all });
        };
        let mut add_median = |name, value: &dyn Fn(&MeetingRecord) -> Option<f64>| {
            add(name, &|meetings| median(meetings.iter().filter_map(|(_, m)| value(m))));
        };
        add_median("median round trips", &total);
        add_median("  of those, on the air", &airtime);
        add_median("  and with the air free", &|m| Some(total(m)? - airtime(m)?));
        add_median("median keys carried", &|m| Some(m.carried as f64));
        add_median("median differing facts", &|m| Some(m.differing as f64));
        let mut add_share = |name: &str, is_so: &dyn Fn(&Carrier) -> bool| {
            add(name, &|some| {
                (!some.is_empty())
                    .then(|| 100.0 * some.iter().filter(|c| is_so(c)).count() as f64 / some.len() as f64)
            });
        };
        add_share("% that missed", &|(_, m)| m.revoked_ms.is_none());
        add_share("% beside a flood", &|(_, m)| !m.floods.is_empty());
        add_share("% on a busy machine", &|&(step, _)| is_busy(merged, step));
        add_share("% with 10% steal or more", &|&(step, _)| has_steal(merged, step));
        add_share("% beside another meeting", &|(_, m)| m.overlapped);
        add_share("% with over 3 keys", &|(_, m)| m.carried > 3);
        add_share("% with an earlier release", &|&(step, _)| merged.has_earlier_release(step));
        add_share("% with a partial device", &|&(step, _)| merged.has(step, Kind::is_partial));
        add_share("% with a new device", &|&(step, _)| merged.has(step, |kind| kind == Kind::New));
        add_share("% on a phone's flash", &|&(step, _)| is_on_flash(merged, step));
        add_share("% within a minute of a rejoin", &|&(step, _)| is_after_rejoin(merged, step));
        for link in all.iter().map(|(_, m)| m.link).unique_by(ToString::to_string) {
            add_share(&format!("% at {link}"), &|(_, m)| m.link == link);
        }
        Self { meetings: slowest.len(), traits }
    }

    pub fn rows(&self) -> Rows {
        let row = |one: &Trait| {
            Some((one.name.clone(), format!("{}, against {} of all", one.of_the_slowest?, one.of_all?)))
        };
        self.traits.iter().filter_map(row).collect()
    }
}
