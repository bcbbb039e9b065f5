//! Splits a meeting's time into phases, from what the link saw and what the processes say of themselves.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use meetsync_cli::timing::{MeetingTiming, Spent};
use serde::{Deserialize, Serialize};

use super::meeting::Observation;
use crate::history::{RevocationPhases, Tenths, ThreadTime, ms};
use crate::link::{Shape, Traffic};

#[derive(Serialize, Deserialize)]
pub struct SideTiming {
    /// When the lab began to watch that side, on the clock of its process.
    pub began: SystemTime,
    pub timing: MeetingTiming,
}

/// The taker's moments, in milliseconds since link-up.
struct Taking {
    began: f64,
    woken: Option<f64>,
    in_force: f64,
    heard: f64,
    spent: Spent,
}

impl Observation<'_> {
    pub(super) fn spent(&self) -> Option<ThreadTime> {
        SideTiming::mean(self.sides.iter().filter_map(|side| side.timing.as_ref()))
    }

    /// `None` if the taker runs an earlier release, or had the revocation from another meeting.
    pub(super) fn revocation_phases(&self, link: Shape) -> Option<RevocationPhases> {
        let (up, traffic) = self.call.link.as_ref()?;
        let last_taken = |taker: usize| {
            Some((self.carried(&self.sides[1 - taker], &self.sides[taker]).flatten().max()?, taker))
        };
        let (heard, taker) = (0..2).filter_map(last_taken).max()?;
        let side = &self.sides[taker];
        side.timing.as_ref()?.phases(taker, side.began, heard, link, (*up, traffic))
    }
}

impl SideTiming {
    pub fn mean<'a>(sides: impl Iterator<Item = &'a Self>) -> Option<ThreadTime> {
        let (mut sum, mut count) = (Spent::default(), 0);
        for side in sides {
            sum += side.timing.spent;
            count += 1;
        }
        (count > 0).then(|| ThreadTime::mean(sum, count))
    }

    /// For the side `taker`. The lab began to watch it at `watched`, and `heard` of its last revocation then.
    pub fn phases(
        &self,
        taker: usize,
        watched: Instant,
        heard: Instant,
        link: Shape,
        (up, traffic): (Instant, &Traffic),
    ) -> Option<RevocationPhases> {
        let Self { began, timing } = self;
        let since_up = |at: Instant| ms(at.saturating_duration_since(up));
        let moment = |micros| {
            let after = (UNIX_EPOCH + Duration::from_micros(micros)).duration_since(*began);
            since_up(watched + after.unwrap_or_default())
        };
        let heard = since_up(heard);
        let last = timing.in_force.iter().rfind(|commit| moment(commit.at) <= heard)?;
        let taking = Taking {
            began: moment(timing.began),
            woken: last.woken.map(moment),
            in_force: moment(last.at),
            heard,
            spent: last.spent,
        };
        Some(RevocationPhases { taker, tenths: taking.split(link, traffic, traffic.first_words[1 - taker]?) })
    }
}

impl Taking {
    /// What the taker did before its last wait for the link held nothing up, and so is not counted.
    fn split(&self, link: Shape, traffic: &Traffic, giver_spoke: Duration) -> [Tenths; 12] {
        let (round_trip, start) = (link.rtt_ms.unwrap_or(0.0), self.woken.unwrap_or(self.began));
        let spoke = ms(giver_spoke).min(start);
        let airtime = link.airtime_ms(traffic.bytes_by(Duration::from_secs_f64(start / 1e3)));
        let on_link = (round_trip / 2.0 + airtime).min(start - spoke);
        let rest = start - spoke - on_link;
        // No answer to the taker's own words can come within a round trip.
        let [unready, late, further] = match self.woken {
            None => [rest, 0.0, 0.0],
            Some(woken) if woken < spoke + round_trip => [0.0, rest, 0.0],
            Some(_) => [0.0, 0.0, rest],
        };
        let Spent { processor, verifying, computing, lock, disk, .. } = self.spent;
        let own = [processor, verifying, computing, lock, disk].map(|micros| micros as f64 / 1e3);
        let other = self.in_force - start - own.iter().sum::<f64>();
        let [processor, verifying, computing, lock, disk] = own;
        let heard = self.heard - self.in_force;
        [spoke, unready, on_link, late, further, processor, verifying, computing, lock, disk, other, heard]
            .map(|ms| (ms * 10.0).round() as Tenths)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split(began: f64, woken: Option<f64>) -> [Tenths; 12] {
        let start = woken.unwrap_or(began);
        let spent = Spent { processor: 1000, verifying: 2000, disk: 10_000, ..Spent::default() };
        let traffic = Traffic { progress: vec![(Duration::from_millis(30), 500)], ..Traffic::default() };
        let taking = Taking { began, woken, in_force: start + 14.0, heard: start + 17.0, spent };
        taking.split(Shape::STANDARD, &traffic, Duration::from_millis(2)).map(|tenths| tenths / 10)
    }

    #[test]
    fn a_wait_beyond_the_link_is_a_late_taker_a_late_radio_or_a_further_round_trip() {
        assert_eq!(split(40.0, None), [2, 9, 29, 0, 0, 1, 2, 0, 0, 10, 1, 3]);
        assert_eq!(split(1.0, Some(40.0)), [2, 0, 29, 9, 0, 1, 2, 0, 0, 10, 1, 3]);
        assert_eq!(split(1.0, Some(90.0)), [2, 0, 29, 0, 59, 1, 2, 0, 0, 10, 1, 3]);
    }
}
