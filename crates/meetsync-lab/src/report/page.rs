//! `report.html`: one file, with no scripts and nothing to fetch.

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, Render, html};

use super::{Report, plots};
use crate::history::MeetingRecord;

const STYLE: &str = "
body { font: 16px/1.5 system-ui, sans-serif; color: #1c2128; background: #fff; max-width: 860px; margin: 2em auto; padding: 0 1em }
h1 { margin-bottom: 0 } h2 { margin: 1.6em 0 0; font-size: 1.2em }
p { margin: .3em 0; color: #57606a }
.held, .broken { padding: .7em 1em; margin: 1em 0; border-radius: 6px }
.held { background: #e2f5e6 } .broken { background: #fde7e4 }
table { border-collapse: collapse; width: 100%; margin-top: .5em; font-variant-numeric: tabular-nums }
th, td { text-align: left; padding: .3em 0; border-top: 1px solid #e3e6ea } th { font-weight: normal; color: #57606a; width: 17em }
.grid { margin-top: 1.2em } .grid th { width: auto } .grid td { padding-right: 1em } .held + .held, .held + .broken, .broken + * { margin-top: -.6em }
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

pub fn render(report: &Report, meetings: &[&MeetingRecord], story: Option<Markup>) -> Result<String> {
    let page = html! {
        @if let Some(story) = story { (story) h1 { "The run in figures" } } @else { h1 { (report.scenario) } }
        (heading(report))
        (figure(
            "Revocations spreading",
            "One line for each revocation: how many of the nodes have come to hold it.",
            plots::spreading(&report.revocations, report.nodes, report.seconds)?,
        ))
        (figure(
            "Time to revocation",
            "Of the meetings that carried a revocation, how many had it durable and in force on both sides \
             by then. The dashed line marks 2 round trips. A miss keeps the curve short of 100%.",
            plots::time_to_revocation(meetings)?,
        ))
        (figure(
            "Time to sync",
            "One dot for each meeting. The dashed lines are the floor (2 round trips, and 122 bytes for \
             each differing fact) and twice that. A red cross is a miss, drawn where its link ended.",
            plots::time_to_sync(meetings)?,
        ))
    };
    Ok(document(&report.scenario, page))
}

pub fn document(title: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "meetsync: " (title) }
                style { (PreEscaped(STYLE)) }
            }
            body { (body) }
        }
    };
    page.into_string()
}

fn heading(report: &Report) -> Markup {
    html! {
        p {
            (report.events) " events on " (report.nodes) " nodes in " (format!("{:.1}", report.seconds)) " s. "
            "Each node began with " (indicatif::HumanCount(report.world.facts.into())) " facts of "
            (indicatif::HumanCount(report.world.teams.into())) " teams."
            @if report.speed != 1.0 { " The schedule was sped up " (report.speed) " times." }
        }
        div class=(if report.violations.is_empty() { "held" } else { "broken" }) {
            strong { (report.verdict()) }
            @for violation in &report.violations { div { "Line " (violation.line) ": " (violation.what) } }
        }
        @for link in &report.by_link {
            h2 { "Link: " (link.link) }
            (table(&link.figures.rows()))
        }
        @if !report.flood_bytes.is_empty() {
            h2 { "Junk taken from peers" }
            p { "What each node took of each flooder's facts in meetings, counted in the facts' own bytes." }
            (table(&report.flood_rows()))
        }
    }
}

pub fn table(rows: &[(impl Render, String)]) -> Markup {
    html! { table { @for (label, value) in rows { tr { th { (label) } td { (value) } } } } }
}

pub fn figure(title: &str, caption: &str, svg: Option<String>) -> Markup {
    html! { @if let Some(svg) = svg { h2 { (title) } p { (caption) } (PreEscaped(svg)) } }
}
