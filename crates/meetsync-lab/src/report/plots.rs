//! The report's pictures, as SVG. Each is `None` if the run has nothing to show in it.

use anyhow::Result;
use itertools::Itertools;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;

use super::figures;
use super::load::{Load, Moment};
use super::spread::Spreading;
use crate::history::MeetingRecord;
use crate::scenario::Outcome;

pub const INK: RGBColor = RGBColor(31, 95, 168);
pub const MISS: RGBColor = RGBColor(196, 57, 42);
pub const GUIDE: RGBColor = RGBColor(110, 118, 128);
pub const FONT: (&str, u32) = ("sans-serif", 16);

pub type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

/// What an axis measures, and its largest value.
type Axis<'a> = (&'a str, f64);

/// A run's own pictures are this narrow, so that their words can be read on a phone.
pub const NARROW: (u32, u32) = (440, 320);
pub const WIDE: (u32, u32) = (860, 360);
/// A large run's meetings are drawn as a sample of this size.
const MAX_POINTS: usize = 2000;

fn plot(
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
pub fn lines(x: &str, y: &str, series: &[(&str, Vec<(f64, f64)>)]) -> Result<String> {
    const COLOURS: [RGBColor; 4] = [INK, RGBColor(214, 126, 20), RGBColor(46, 139, 87), MISS];
    let points = || series.iter().flat_map(|(_, points)| points);
    let [width, height] = [largest(points().map(|p| p.0)), largest(points().map(|p| p.1))];
    plot(WIDE, (x, width.unwrap_or(0.0)), (y, height.unwrap_or(0.0)), |chart| {
        for ((name, points), colour) in series.iter().zip(COLOURS.into_iter().cycle()) {
            let line = chart.draw_series(LineSeries::new(points.iter().copied(), colour.stroke_width(2)))?;
            line.label(*name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour.stroke_width(2)));
        }
        if series.len() > 1 { legend(chart) } else { Ok(()) }
    })
}

fn legend<'a>(chart: &mut Chart<'a, 'a>) -> Result<()> {
    Ok(chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .label_font(FONT)
        .background_style(WHITE.mix(0.8))
        .draw()?)
}

/// A line that climbs by `step` at each of the ascending `values`, and runs on to `end`.
fn stairs(values: &[f64], step: f64, end: f64) -> Vec<(f64, f64)> {
    let every = values.len().div_ceil(MAX_POINTS).max(1);
    let steps = values.iter().enumerate().rev().step_by(every).collect_vec().into_iter().rev();
    let risers = steps.flat_map(|(n, &x)| [(x, n as f64 * step), (x, (n + 1) as f64 * step)]);
    risers.chain([(end, values.len() as f64 * step)]).collect()
}

fn largest(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    values.into_iter().reduce(f64::max)
}

/// The unit in which to show a schedule's times, and its length in seconds.
pub fn unit_of_time(longest_s: f64) -> (&'static str, f64) {
    if longest_s < 1800.0 { ("seconds", 1.0) } else { ("hours", 3600.0) }
}

/// Of the run, the ideal, and the ideal had nothing failed. The ideal is a broad pale band, so that the run can be seen
/// to lie on it.
fn spreading_styles() -> [ShapeStyle; 3] {
    [INK.stroke_width(1), RGBColor(244, 196, 120).stroke_width(5), GUIDE.mix(0.6).stroke_width(1)]
}

fn risers(curve: &[(f64, [f64; 3])]) -> impl Iterator<Item = (f64, [f64; 3])> {
    let later = curve.iter().tuple_windows().flat_map(|(from, to)| [(to.0, from.1), *to]);
    curve.iter().copied().take(1).chain(later)
}

/// A small picture for each revocation, on a scale of its own.
pub fn each_revocation(spreading: &Spreading) -> Result<Option<String>> {
    const COLUMNS: usize = 6;
    const MAX_ROWS: usize = 10;
    const ROW_HEIGHT: u32 = 100;
    if spreading.revocations.len() < 2 {
        return Ok(None);
    }
    let (rows, mut svg) = (spreading.revocations.len().div_ceil(COLUMNS).min(MAX_ROWS), String::new());
    {
        let area = SVGBackend::with_string(&mut svg, (WIDE.0, rows as u32 * ROW_HEIGHT)).into_drawing_area();
        area.fill(&WHITE)?;
        for (cell, revocation) in area.split_evenly((rows, COLUMNS)).iter().zip(&spreading.revocations) {
            let curve = &revocation.curve;
            let end_s = largest(curve.iter().map(|point| point.0)).unwrap_or(0.0).max(0.1);
            let top = largest(curve.iter().flat_map(|point| point.1)).unwrap_or(0.0).max(0.01);
            let mut chart = ChartBuilder::on(cell)
                .margin(6)
                .caption(format!("{}: {top:.1}%", revocation.key), (FONT.0, 13))
                .build_cartesian_2d(0.0..end_s, 0.0..top)?;
            for which in [1, 2, 0] {
                let points = risers(curve).map(|(seconds, percents)| (seconds, percents[which]));
                chart.draw_series(LineSeries::new(points, spreading_styles()[which]))?;
            }
        }
        area.present()?;
    }
    Ok(Some(svg))
}

pub fn spreading(spreading: &Spreading, size: (u32, u32)) -> Result<Option<String>> {
    let curves = || spreading.revocations.iter().map(|revocation| &revocation.curve);
    let Some(end_s) = largest(curves().flatten().map(|(seconds, _)| *seconds)) else { return Ok(None) };
    let (unit, unit_s) = unit_of_time(end_s);
    let x = format!("{unit} of the schedule since it was signed");
    let picture = plot(size, (&x, end_s.max(0.1) / unit_s), ("% of the honest devices", 100.0), |chart| {
        let styles = spreading_styles();
        for (which, label) in [(1, "the ideal"), (2, "had nothing failed"), (0, "the run")] {
            for curve in curves() {
                let points = risers(curve).map(|(seconds, percents)| (seconds / unit_s, percents[which]));
                chart.draw_series(LineSeries::new(points, styles[which]))?;
            }
            let key = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], styles[which]);
            chart.draw_series(LineSeries::new([], styles[which]))?.label(label).legend(key);
        }
        legend(chart)
    });
    picture.map(Some)
}

/// A line's name, and its value at each moment that has one.
pub type Series<'a> = (&'a str, fn(&Moment) -> Option<f64>);

pub fn over_time(load: &Load, what: &str, series: &[Series]) -> Result<Option<String>> {
    let [_, .., last] = &load.over_time[..] else { return Ok(None) };
    let (unit, unit_s) = unit_of_time(last.schedule_s);
    let points = |value: fn(&Moment) -> Option<f64>| {
        load.over_time
            .iter()
            .filter_map(|moment| Some((moment.schedule_s / unit_s, value(moment)?)))
            .collect()
    };
    let series = series.iter().map(|&(name, value)| (name, points(value))).collect_vec();
    lines(&format!("{unit} of the schedule"), what, &series).map(Some)
}

pub fn time_to_revocation(meetings: &[&MeetingRecord]) -> Result<Option<String>> {
    let samples = figures::revoked_round_trips(meetings);
    if samples.is_empty() {
        return Ok(None);
    }
    let hits = samples.iter().flatten().copied().sorted_by(f64::total_cmp).collect_vec();
    let end = hits.last().map_or(0.0, |slowest| slowest * 1.04).max(5.0);
    let picture = plot(NARROW, ("round trips since link-up", end), ("% of the meetings", 100.0), |chart| {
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
    let owed = owed.step_by(meetings.len().div_ceil(MAX_POINTS).max(1));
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
    let picture = plot(NARROW, ("the floor, in seconds", width), ("seconds to sync", height), |chart| {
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
