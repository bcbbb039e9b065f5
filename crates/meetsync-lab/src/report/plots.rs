//! The report's pictures, as SVG. Each is `None` if the run has nothing to show in it.

use anyhow::Result;
use itertools::Itertools;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use super::{Spread, figures};
use crate::history::MeetingRecord;
use crate::scenario::Outcome;

pub const INK: RGBColor = RGBColor(31, 95, 168);
pub const MISS: RGBColor = RGBColor(196, 57, 42);
pub const GUIDE: RGBColor = RGBColor(110, 118, 128);
pub const FONT: (&str, u32) = ("sans-serif", 16);

pub type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

/// What an axis measures, and its largest value.
pub type Axis = (&'static str, f64);

/// A run's own pictures are this narrow, so that their words can be read on a phone.
const NARROW: (u32, u32) = (440, 320);

pub fn plot(x: Axis, y: Axis, draw: impl for<'a> FnOnce(&mut Chart<'a, 'a>) -> Result<()>) -> Result<String> {
    plot_of_size((860, 360), x, y, draw)
}

fn plot_of_size(
    size: (u32, u32),
    x: Axis,
    y: Axis,
    draw: impl for<'a> FnOnce(&mut Chart<'a, 'a>) -> Result<()>,
) -> Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, size).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area)
            .margin(12)
            .x_label_area_size(48)
            .y_label_area_size(64)
            .build_cartesian_2d(0.0..x.1.max(0.001) * 1.04, 0.0..y.1.max(0.001) * 1.04)?;
        let number = |value: &f64| format!("{}", (value * 1e4).round() / 1e4);
        (chart.configure_mesh().x_desc(x.0).y_desc(y.0).label_style(FONT).axis_desc_style(FONT))
            .x_labels(size.0 as usize / 80)
            .x_label_formatter(&number)
            .y_label_formatter(&number)
            .max_light_lines(0)
            .bold_line_style(GUIDE.mix(0.15))
            .axis_style(GUIDE)
            .draw()?;
        draw(&mut chart)?;
        area.present()?;
    }
    Ok(svg)
}

/// Plain lines. Those that have a name are in a legend.
pub fn lines(x: &'static str, y: &'static str, series: &[(&str, Vec<(f64, f64)>)]) -> Result<String> {
    const COLOURS: [RGBColor; 4] = [INK, RGBColor(214, 126, 20), RGBColor(46, 139, 87), MISS];
    let points = || series.iter().flat_map(|(_, points)| points);
    let [width, height] = [largest(points().map(|p| p.0)), largest(points().map(|p| p.1))];
    plot((x, width.unwrap_or(0.0)), (y, height.unwrap_or(0.0)), |chart| {
        for ((name, points), colour) in series.iter().zip(COLOURS.into_iter().cycle()) {
            let line = chart.draw_series(LineSeries::new(points.iter().copied(), colour.stroke_width(2)))?;
            line.label(*name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour.stroke_width(2)));
        }
        if series.len() > 1 { legend(chart, SeriesLabelPosition::UpperLeft) } else { Ok(()) }
    })
}

pub fn legend<'a>(chart: &mut Chart<'a, 'a>, position: SeriesLabelPosition) -> Result<()> {
    Ok(chart
        .configure_series_labels()
        .position(position)
        .label_font(FONT)
        .background_style(WHITE.mix(0.8))
        .draw()?)
}

/// A line that climbs by `step` at each of the ascending `values`, and runs on to `end`.
fn stairs(values: &[f64], step: f64, end: f64) -> Vec<(f64, f64)> {
    let risers =
        (0..).zip(values).flat_map(|(n, &x)| [(x, f64::from(n) * step), (x, f64::from(n + 1) * step)]);
    risers.chain([(end, values.len() as f64 * step)]).collect()
}

fn largest(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    values.into_iter().reduce(f64::max)
}

pub fn spreading(spreads: &[Spread], nodes: usize, run_seconds: f64) -> Result<Option<String>> {
    let since_first =
        |spread: &Spread| spread.reached_ms.iter().map(|ms| (ms - spread.reached_ms[0]) / 1e3).collect();
    let curves: Vec<Vec<f64>> = spreads.iter().map(since_first).collect();
    let Some(longest) = largest(curves.iter().flatten().copied()) else { return Ok(None) };
    let end = longest.max(0.1) * 1.04;
    let style = INK.mix((2.0 / curves.len() as f64).clamp(0.25, 1.0)).stroke_width(2);
    let picture = plot_of_size(
        NARROW,
        ("seconds since the first node held it", end),
        ("% of the nodes", 100.0),
        |chart| {
            for (curve, spread) in curves.iter().zip(spreads) {
                let watched = run_seconds - spread.reached_ms.first().unwrap_or(&0.0) / 1e3;
                chart.draw_series(LineSeries::new(
                    stairs(curve, 100.0 / nodes as f64, end.min(watched)),
                    style,
                ))?;
            }
            Ok(())
        },
    );
    picture.map(Some)
}

pub fn time_to_revocation(meetings: &[&MeetingRecord]) -> Result<Option<String>> {
    let samples = figures::revoked_round_trips(meetings);
    if samples.is_empty() {
        return Ok(None);
    }
    let hits = samples.iter().flatten().copied().sorted_by(f64::total_cmp).collect_vec();
    let end = hits.last().map_or(0.0, |slowest| slowest * 1.04).max(5.0);
    let picture =
        plot_of_size(NARROW, ("round trips since link-up", end), ("% of the meetings", 100.0), |chart| {
            chart.draw_series(DashedLineSeries::new([(2.0, 0.0), (2.0, 100.0)], 6, 5, GUIDE.into()))?;
            let curve = stairs(&hits, 100.0 / samples.len() as f64, end);
            chart.draw_series(LineSeries::new(curve, INK.stroke_width(2)))?;
            Ok(())
        });
    picture.map(Some)
}

pub fn time_to_sync(meetings: &[&MeetingRecord]) -> Result<Option<String>> {
    let owed = meetings.iter().filter(|meeting| meeting.differing > 0 && meeting.outcome != Outcome::Refused);
    let (mut synced, mut missed) = (Vec::new(), Vec::new());
    for (meeting, floor) in owed.filter_map(|meeting| Some((meeting, meeting.floor_ms()? / 1e3))) {
        match meeting.synced_ms {
            Some(ms) => synced.push((floor, ms / 1e3)),
            None => missed.push((floor, meeting.link_ms / 1e3)),
        }
    }
    let points = || synced.iter().chain(&missed);
    let Some((width, height)) = largest(points().map(|p| p.0)).zip(largest(points().map(|p| p.1))) else {
        return Ok(None);
    };
    let picture =
        plot_of_size(NARROW, ("the floor, in seconds", width), ("seconds to sync", height), |chart| {
            for factor in [1.0, 2.0] {
                let reach = width.min(height / factor);
                chart.draw_series(DashedLineSeries::new(
                    [(0.0, 0.0), (reach, reach * factor)],
                    6,
                    5,
                    GUIDE.into(),
                ))?;
            }
            chart.draw_series(synced.iter().map(|&point| Circle::new(point, 3, INK.mix(0.6).filled())))?;
            chart.draw_series(missed.iter().map(|&point| Cross::new(point, 4, MISS.stroke_width(2))))?;
            Ok(())
        });
    picture.map(Some)
}
