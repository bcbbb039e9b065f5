//! Time to sync against the size of the difference, on logarithmic axes.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use super::{Age, EVERYDAY_FACTS, Point};
use crate::bench::largest;
use crate::bench::table::number;
use crate::history::floor_ms;
use crate::link::Shape;
use crate::report::plots::{FONT, GUIDE, INK, MISS};

/// A logarithmic axis has no zero, so that is drawn here.
const ZERO_AT: f64 = 0.1;
const SHORTEST_S: f64 = 0.04;
const PACKED: RGBColor = RGBColor(214, 126, 20);

type Seconds = fn(&Point) -> f64;

pub fn draw(points: &[Point], setting: &str) -> Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (900, 420)).into_drawing_area();
        area.fill(&WHITE)?;
        let panels = area.margin(10, 0, 0, 0).titled(&format!("Time to sync: {setting}"), (FONT.0, 20))?;
        let longest =
            largest(points.iter().flat_map(|point| [point.meetsync.seconds, point.negentropy.seconds]));
        for (panel, age) in panels.split_evenly((1, 2)).iter().zip([Age::Recent, Age::Scattered]) {
            let points: Vec<&Point> = points.iter().filter(|point| point.age == age).collect();
            draw_panel(panel, &points, age, longest)?;
        }
        area.present()?;
    }
    Ok(svg)
}

fn draw_panel(
    area: &DrawingArea<SVGBackend, Shift>,
    points: &[&Point],
    age: Age,
    longest: f64,
) -> Result<()> {
    let x = |point: &Point| f64::from(point.facts).max(ZERO_AT);
    let widest = largest(points.iter().map(|point| x(point)));
    let mut chart =
        ChartBuilder::on(area).margin(14).x_label_area_size(46).y_label_area_size(52).build_cartesian_2d(
            (ZERO_AT / 1.5..widest * 1.5).log_scale(),
            (SHORTEST_S..longest * 1.5).log_scale(),
        )?;
    (chart.configure_mesh().x_desc(format!("differing facts, {age}")).y_desc("seconds"))
        .label_style(FONT)
        .axis_desc_style(FONT)
        .x_label_formatter(&|&facts| number(facts.round()))
        .y_label_formatter(&|seconds| format!("{}", (seconds * 100.0).round() / 100.0))
        .max_light_lines(0)
        .bold_line_style(GUIDE.mix(0.15))
        .axis_style(GUIDE)
        .draw()?;

    let key = |color: RGBColor| move |(x, y)| PathElement::new([(x, y), (x + 22, y)], color.stroke_width(2));
    let [theirs, packed, ours]: [Seconds; 3] =
        [|point| point.negentropy.seconds, |point| point.packed.seconds, |point| point.meetsync.seconds];
    let ways = [
        ("negentropy", MISS, theirs, Pos::new(HPos::Right, VPos::Bottom), (-6, -4)),
        ("negentropy, packed", PACKED, packed, Pos::new(HPos::Left, VPos::Top), (30, -8)),
        ("meetsync", INK, ours, Pos::new(HPos::Left, VPos::Top), (22, -2)),
    ];
    for (name, color, seconds, anchor, offset) in ways {
        let line = || points.iter().map(|point| (x(point), seconds(point)));
        chart.draw_series(LineSeries::new(line(), color.stroke_width(2)))?.label(name).legend(key(color));
        chart.draw_series(line().map(|at| Circle::new(at, 3, color.filled())))?;
        let style = TextStyle::from(FONT).color(&color).pos(anchor);
        chart.draw_series(line().filter(|(facts, _)| *facts == f64::from(EVERYDAY_FACTS)).map(|at| {
            EmptyElement::at(at) + Text::new(format!("{:.2} s at {}", at.1, at.0), offset, style.clone())
        }))?;
    }
    // The floor is the time to carry facts across. With none to carry, the dialler knows a round trip sooner.
    let floor = points
        .iter()
        .filter(|point| point.facts > 0)
        .map(|point| (x(point), floor_ms(Shape::STANDARD, point.facts.into()) / 1e3));
    chart.draw_series(LineSeries::new(floor, GUIDE.mix(0.7)))?.label("the floor").legend(key(GUIDE));
    Ok(chart.configure_series_labels().position(SeriesLabelPosition::UpperLeft).label_font(FONT).draw()?)
}
