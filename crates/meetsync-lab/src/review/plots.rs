//! The pictures of a fleet's run, as SVG.

use anyhow::Result;
use plotters::prelude::*;

use super::load::{Load, Moment};
use super::spread::Spreading;
use crate::report::plots::{GUIDE, INK, lines, plot};

const HOURS: &str = "hours of the schedule";

/// The ideal is a broad pale band, so that the run can be seen to lie on it.
pub fn spreading(spreading: &Spreading) -> Result<String> {
    let curves = || spreading.revocations.iter().map(|revocation| &revocation.curve);
    let end = curves().flatten().map(|(hours, _)| *hours).fold(0.0, f64::max);
    plot((HOURS, end), ("% of the honest devices", 100.0), |chart| {
        let styles =
            [INK.stroke_width(2), RGBColor(244, 196, 120).stroke_width(7), GUIDE.mix(0.6).stroke_width(1)];
        for (which, label) in [(1, "the ideal"), (2, "the ideal, had nothing failed"), (0, "the run")] {
            for curve in curves() {
                let points = curve.iter().map(|(hours, percents)| (*hours, percents[which]));
                chart.draw_series(LineSeries::new(points, styles[which]))?;
            }
            let key = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], styles[which]);
            chart.draw_series(LineSeries::new([], styles[which]))?.label(label).legend(key);
        }
        crate::report::plots::legend(chart, SeriesLabelPosition::UpperLeft)
    })
}

pub fn over_time(load: &Load, what: &'static str, value: fn(&Moment) -> f64) -> Result<String> {
    lines(HOURS, what, &[("", load.over_time.iter().map(|moment| (moment.hours, value(moment))).collect())])
}

pub fn within(unit: &'static str, curve: &[(f64, f64)]) -> Result<String> {
    lines(unit, "% of the meetings", &[("", curve.to_vec())])
}
