//! A fleet's `report.html`.

use anyhow::Result;
use maud::{Markup, html};

use super::meetings::Meetings;
use super::spread::Spreading;
use super::{Review, count, plots};
use crate::report::page::{document, figure, table};
use crate::scenario::Outcome;

pub fn render(review: &Review) -> Result<String> {
    let Review { spreading, meetings, load, .. } = review;
    let picture = |title, caption, svg: Result<String>| svg.map(|svg| figure(title, caption, Some(svg)));
    let body = html! {
        (heading(review))
        (picture(
            "The share of the fleet that refuses each stolen key",
            "One curve for each theft. In the ideal every meeting of at least 10 round trips passes a revocation on. \
             The run can be ahead of it, since shorter meetings often do too. Devices that are off keep both short of 100%.",
            plots::spreading(spreading),
        )?)
        (table(&spreading.rows()))
        (thefts(spreading))
        h2 { "Meetings" }
        (table(&meetings.rows()))
        (by_size(meetings))
        (picture(
            "Time to revocation",
            "Of the meetings that carried a revocation, how many had it durable and in force on both sides by then.",
            plots::within("round trips since link-up", &meetings.revoked_curve),
        )?)
        (picture(
            "Time to sync",
            "Meetings with 100 or more differing facts whose link lasted twice the floor. The floor is 2 round trips, \
             and 122 bytes for each differing fact.",
            plots::within("floors since link-up", &meetings.synced_curve),
        )?)
        (picture(
            "Backlog",
            "The facts that exist somewhere and that the average device lacks, the flood aside.",
            plots::over_time(load, "facts", |moment| moment.backlog),
        )?)
        h2 { "Memory and processor" }
        (table(&load.rows()))
        (figure("", "A device's own memory, on average.", Some(plots::over_time(load, "MiB", |moment| moment.device_mib)?)))
        (figure(
            "",
            "How busy the average machine was, with the lab and the network.",
            Some(plots::over_time(load, "% busy", |moment| moment.machine_busy_percent)?),
        ))
    };
    Ok(document(&review.scenario, body))
}

fn heading(review: &Review) -> Markup {
    let failures = &review.failures;
    html! {
        h1 { (count(review.devices as u64)) " devices on " (count(review.machines as u64)) " machine" @if review.machines > 1 { "s" } }
        p {
            (review.scenario) ": each device is a process that began with " (count(review.world.facts.into())) " facts. "
            (format!("{:.1} hours of schedule took {:.1} minutes, ", review.schedule_hours, review.wall_minutes))
            "and " (count(review.meetings.held() as u64)) " of its " (count(review.meetings.scheduled)) " meetings were held. "
            @if review.machines > 1 {
                "Machines that died and rejoined: " (failures.machines_that_rejoined) "; that never came back: "
                (failures.machines_that_never_came_back + failures.machines_without_history) ". "
            }
            @if let Some(partition) = &failures.partition {
                "The network was split before machine " (partition.boundary) " from " (partition.during_s.start) " to "
                (partition.during_s.end) " s of wall time."
            }
        }
        @for (held, text) in review.verdicts() { div class=(if held { "held" } else { "broken" }) { (text) "." } }
        @for violation in review.violations.iter().take(100) { p { (violation) } }
    }
}

fn thefts(spreading: &Spreading) -> Markup {
    let hours = |hours: Option<f64>| hours.map_or("not yet".into(), |hours| format!("{hours:.2} h"));
    html! {
        table.grid {
            tr { @for title in ["stolen key", "revoked at", "to half the fleet", "in the ideal", "devices reached", "in the ideal"] { th { (title) } } }
            @for theft in &spreading.revocations {
                tr {
                    td { (theft.key) } td { (hours(Some(theft.signed_at_hours))) }
                    @for to_half in theft.hours_to_half { td { (hours(to_half)) } }
                    td { (count(theft.reached)) } td { (count(theft.reached_in_ideal)) }
                }
            }
        }
        @if !spreading.first_misses.is_empty() {
            details { summary { "The misses that no earlier miss explains" } @for miss in &spreading.first_misses { p { (miss) } } }
        }
    }
}

fn by_size(meetings: &Meetings) -> Markup {
    const OUTCOMES: [Outcome; 3] = [Outcome::Complete, Outcome::Partial, Outcome::Cut];
    html! {
        table.grid {
            tr {
                th { "differing facts" } @for outcome in OUTCOMES { th { (outcome) } }
                th { "finished, given twice the floor" } th { "median bytes" }
            }
            @for class in meetings.by_size.iter().filter(|class| !class.outcomes.is_empty()) {
                tr {
                    td { (class.differing) }
                    @for outcome in OUTCOMES { td { (count(class.outcomes.get(&outcome).map_or(0, |&n| n as u64))) } }
                    td { (class.finished_with_twice_the_time) }
                    td { @if let Some(bytes) = class.median_bytes { (count(bytes as u64)) } }
                }
            }
        }
    }
}
