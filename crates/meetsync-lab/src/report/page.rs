//! `report.html`: one file, with no scripts and nothing to fetch.

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, Render, html};

use super::spread::Spreading;
use super::{Distribution, Group, Report, count, plots};
use crate::scenario::Outcome;

const STYLE: &str = "
body { font: 16px/1.5 system-ui, sans-serif; color: #1c2128; background: #fff; max-width: 860px; margin: 2em auto; padding: 0 1em }
h1 { margin-bottom: 0 } h2 { margin: 1.6em 0 0; font-size: 1.2em }
p { margin: .3em 0; color: #57606a }
.held, .broken { padding: .7em 1em; margin: 1em 0; border-radius: 6px }
.held { background: #e2f5e6 } .broken { background: #fde7e4 }
table { border-collapse: collapse; width: 100%; margin-top: .5em; font-variant-numeric: tabular-nums }
th, td { text-align: left; padding: .3em 0; border-top: 1px solid #e3e6ea } th { font-weight: normal; color: #57606a; width: 17em }
.grid { margin-top: 1.2em } .grid th { width: auto } .grid :is(th, td) { padding-right: 1em } .held + .held, .held + .broken, .broken + * { margin-top: -.6em }
pre { overflow-x: auto; font-size: .8em }
svg { max-width: 100%; height: auto }
.lead { font-size: 1.1em }
.story { list-style: none; padding: 0; margin: 1.5em 0 2.5em; counter-reset: step }
.story li { position: relative; padding: 0 0 1.2em 2.6em } .story h2 { margin: 0 } .story p { color: inherit }
.story li::before { counter-increment: step; content: counter(step); position: absolute; left: 0; width: 1.8em; line-height: 1.8em; border-radius: 50%; text-align: center; font-weight: bold; color: #fff; background: #1f5fa8 }
.story .alarm::before { background: #c4392a }
.moment { display: grid; grid-template-columns: 3.2em 1fr 4.2em; gap: .4em; align-items: center; max-width: 32em; font-size: .9em; text-align: right; white-space: nowrap }
.dots { display: flex; gap: 2px } .dots i { flex: 1; height: 1em; border-radius: 2px; background: #d5dae0 } .dots .knows { background: #1f5fa8 }
@media (max-width: 40em) {
  body { margin-top: 0 } h1 { line-height: 1.2 }
  table:not(.grid) :is(th, td) { display: block; width: auto; padding-bottom: 0 } table:not(.grid) td { border: 0; padding: 0 0 .4em }
  .grid { display: block; overflow-x: auto }
}
";

/// Longer lists are only in `report.json`.
const MAX_ROWS: usize = 100;
const JUNK_ROWS: usize = 20;

/// A `story` comes before all the figures.
pub fn render(report: &Report, story: Option<Markup>) -> Result<String> {
    let body = html! {
        @if let Some(story) = story { (story) h1 { "The run in figures" } } @else { h1 { (report.scenario) } }
        (heading(report))
        (meetings(report))
        (spreading(&report.spreading)?)
        (load(report)?)
    };
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "meetsync: " (report.scenario) }
                style { (PreEscaped(STYLE)) }
            }
            body { (body) }
        }
    };
    Ok(page.into_string())
}

fn heading(report: &Report) -> Markup {
    let failures = &report.failures;
    html! {
        p {
            (count(report.events as u64)) " events on " (count(report.nodes as u64)) " nodes in "
            (format!("{:.1}", report.seconds)) " s. Each node began with " (count(report.world.facts.into()))
            " facts of " (count(report.world.teams.into())) " teams."
            @if report.speed != 1.0 { " The schedule was sped up by at most " (report.speed) " times." }
            @if report.machines > 1 {
                " Of the " (count(report.machines as u64)) " machines, " (failures.machines_that_rejoined)
                " died and rejoined, and " (failures.machines_that_never_came_back) " never came back."
            }
            @if failures.interrupted_upgrades.of > 0 { " A machine died during " (failures.interrupted_upgrades) " upgrades." }
            @if let Some(partition) = &failures.partition {
                " The network was split before machine " (partition.boundary) " from " (partition.during_s.start) " to "
                (partition.during_s.end) " s of wall time."
            }
        }
        div class=(if report.violations.is_empty() { "held" } else { "broken" }) {
            strong { (report.verdict()) }
            @for violation in report.violations.iter().take(MAX_ROWS) { div { "Line " (violation.line) ": " (violation.what) } }
        }
        @for (is_met, text) in report.targets() { div class=(if is_met { "held" } else { "broken" }) { (text) "." } }
    }
}

fn meetings(report: &Report) -> Markup {
    html! {
        @for link in &report.by_link {
            h2 { "Link: " (link.link) }
            (table(&link.figures.rows()))
        }
        @if !report.groups.is_empty() {
            h2 { "Meetings by kind" }
            (groups(&report.groups))
        }
        (figure(
            "Time to revocation",
            "Of the meetings that carried a revocation, how many had it durable and in force on both sides \
             by then. The dashed line marks 2 round trips. A miss keeps the curve short of 100%.",
            report.pictures.time_to_revocation.as_deref(),
        ))
        @if report.slowest_revocations.meetings > 0 {
            h2 { "The slowest 1% of revocations" }
            p {
                "These are " (count(report.slowest_revocations.meetings as u64)) " meetings. The air is free while a \
                packet is on its way to the other side, and while a device works."
            }
            (table(&report.slowest_revocations.rows()))
        }
        (figure(
            "Time to sync",
            "One dot for each meeting. The dashed lines are the floor (2 round trips, and 122 bytes for \
             each differing fact) and twice that. A red cross is a miss, drawn where its link ended.",
            report.pictures.time_to_sync.as_deref(),
        ))
        @if !report.flood_bytes.is_empty() {
            h2 { "What the floods cost" }
            p { "Airtime is what meetings carried beyond what others need for as many honest facts." }
            (table(&report.flood_cost_rows(MAX_ROWS)))
            h2 { "Junk taken from peers" }
            p { "The most that any nodes took of a flooder's facts in meetings, counted in the facts' own bytes." }
            (table(&report.flood_rows(JUNK_ROWS)))
        }
    }
}

fn groups(groups: &[Group]) -> Markup {
    const OUTCOMES: [Outcome; 3] = [Outcome::Complete, Outcome::Partial, Outcome::Cut];
    let spread =
        |of: &Distribution| if of.samples > 0 { of.percentiles(2).join(" / ") } else { String::new() };
    html! {
        p { "Times are the median, the slowest 1% and the slowest." }
        table.grid {
            tr {
                th {} @for outcome in OUTCOMES { th { (outcome) } }
                th { "finished, given twice the floor" } th { "round trips to revocation" } th { "floors to sync" }
                th { "median bytes" }
            }
            @for Group { name, figures } in groups {
                tr {
                    td { (name) }
                    @for outcome in OUTCOMES { td { (count(figures.outcomes.get(&outcome).map_or(0, |n| n.count as u64))) } }
                    td { (figures.finished) }
                    td { (spread(&figures.revoked_round_trips)) } td { (spread(&figures.synced_over_floor)) }
                    td { @if let Some(bytes) = figures.median_bytes { (count(bytes as u64)) } }
                }
            }
        }
    }
}

fn spreading(spreading: &Spreading) -> Result<Markup> {
    let Some(picture) = plots::spreading(spreading, plots::NARROW)? else { return Ok(html! {}) };
    let (unit, unit_s) =
        plots::unit_of_time(spreading.revocations.iter().map(|r| r.signed_at_s).fold(0.0, f64::max));
    let time =
        |seconds: Option<f64>| seconds.map_or("not yet".into(), |s| format!("{:.2} {unit}", s / unit_s));
    let titles =
        ["stolen key", "revoked at", "to half the fleet", "in the ideal", "devices reached", "in the ideal"];
    Ok(html! {
        (figure(
            "Revocations spreading",
            "One curve for each revocation. In the ideal every meeting of at least 10 round trips passes it on. The run \
             can be ahead of that, since shorter meetings often do too. Devices that are off keep both short of 100%.",
            Some(&picture),
        ))
        (figure(
            "",
            "Each by itself, for as long as it spread, and up to the share of the devices that is given.",
            plots::each_revocation(spreading)?.as_deref(),
        ))
        (table(&spreading.rows()))
        table.grid {
            tr { @for title in titles { th { (title) } } }
            @for theft in spreading.revocations.iter().take(MAX_ROWS) {
                tr {
                    td { (theft.key) } td { (time(Some(theft.signed_at_s))) }
                    @for to_half in theft.seconds_to_half { td { (time(to_half)) } }
                    td { (count(theft.reached)) } td { (count(theft.reached_in_ideal)) }
                }
            }
        }
        @if !spreading.first_misses.is_empty() {
            details { summary { "The misses that no earlier miss explains" } @for miss in &spreading.first_misses { p { (miss) } } }
        }
    })
}

fn load(report: &Report) -> Result<Markup> {
    let load = &report.load;
    let answering: [plots::Series; 2] = [
        ("of all that run", |moment| Some(moment.percent_answering)),
        ("of those that are due to", |moment| moment.percent_answering_when_due),
    ];
    Ok(html! {
        (figure(
            "Devices that can answer for their own team",
            "Every device refuses from its start until it has agreed with a witness. One is due to answer once it has \
             had a meeting of 3 s with a witness, unless it is stolen or in a flooder's team.",
            plots::over_time(load, "%", &answering)?.as_deref().filter(|_| report.max_rate.is_some()),
        ))
        @if !load.refusals.is_empty() { h2 { "Refusals, by reason" } (table(&load.refusal_rows())) }
        @if !report.felt_rows().is_empty() { h2 { "What users feel" } (table(&report.felt_rows())) }
        (figure(
            "Backlog",
            "The facts that exist somewhere and that the average device lacks, floods aside.",
            plots::over_time(load, "facts", &[("", |moment| Some(moment.backlog))])?.as_deref(),
        ))
        @if report.max_rate.is_some() { h2 { "Where the time went" } pre { (report.time) } }
        h2 { "Memory, processor and disk" }
        (table(&load.rows()))
        (figure("", "A device's own memory, on average.", plots::over_time(load, "MiB", &[("", |moment| Some(moment.device_mib))])?.as_deref()))
        (figure(
            "",
            "How busy the average machine was, with the lab and the network.",
            plots::over_time(load, "% busy", &[("", |moment| Some(moment.machine_busy_percent))])?.as_deref(),
        ))
    })
}

fn table(rows: &[(impl Render, String)]) -> Markup {
    html! { table { @for (label, value) in rows { tr { th { (label) } td { (value) } } } } }
}

fn figure(title: &str, caption: &str, svg: Option<&str>) -> Markup {
    html! { @if let Some(svg) = svg { h2 { (title) } p { (caption) } (PreEscaped(svg)) } }
}
