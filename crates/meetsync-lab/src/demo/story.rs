//! The top of the demo's report: what happened, in words, for a reader who knows nothing of meetsync.
//! Every name and number in it comes from the run's history.

use itertools::Itertools;
use maud::{Markup, html};

use super::STOLEN;
use crate::history::{Learnt, MeetingRecord, Record, Seen};
use crate::report::median;
use crate::scenario::Outcome;

/// How many times the count of those who know is drawn.
const SNAPSHOTS: u32 = 5;

pub fn tell(history: &[Record], honest: usize) -> Markup {
    let news = history.iter().flat_map(|record| &record.learnt).filter(|learnt| learnt.node != STOLEN);
    let news =
        news.sorted_by(|a, b| a.at_ms.total_cmp(&b.at_ms)).unique_by(|learnt| &learnt.node).collect_vec();
    let (Some(first), Some(last)) = (news.first(), news.last()) else { return html! {} };
    let seconds = (last.at_ms - first.at_ms) / 1e3;
    let (before, after): (Vec<_>, Vec<_>) = history.iter().partition(|record| record.start_ms < first.at_ms);
    let handover_ms = median(meetings(&after).filter_map(|meeting| meeting.revoked_ms));
    html! {
        h1 { "A tablet was stolen" }
        p.lead {
            (honest + 1) " devices work where there is no internet and no server. They hear from each other only \
            when two of them meet, for a few seconds, over a link as slow as a radio's."
        }
        ol.story {
            li {
                h2 { "Everyone trusts the tablet" }
                p { "Tablet " (STOLEN) " belongs to a team. " (answer(&before)) }
            }
            li.alarm {
                h2 { "It is stolen, and its admin revokes it" }
                p {
                    "She does that on her own device, " (first.node) ", with no link to anyone. The other "
                    (honest - 1) " would still let the thief in."
                }
            }
            li {
                h2 { "The news goes from device to device" }
                p {
                    "Each device that has the revocation hands it over first in every meeting"
                    @if let Some(ms) = handover_ms { ", which took about " (format!("{ms:.0}")) " ms" }
                    ". After " (format!("{seconds:.1}")) " seconds of this run, " (news.len()) " of the " (honest)
                    " honest devices had it. In the field that takes as long as people take to meet."
                }
                (spreading(&news, honest))
            }
            li.alarm {
                h2 { "The thief tries the tablet" }
                p {
                    @for meeting in meetings(&after).filter(|meeting| meeting.a == STOLEN) {
                        "It calls " (meeting.b) ", "
                        @if meeting.outcome == Outcome::Refused { "and is " strong { "refused" } ". " }
                        @else { strong { "and is let in. " } }
                    }
                    (answer(&after))
                }
            }
        }
    }
}

fn meetings<'a>(records: &[&'a Record]) -> impl Iterator<Item = &'a MeetingRecord> {
    records
        .iter()
        .filter_map(|record| if let Seen::Meeting(meeting) = &record.seen { Some(meeting) } else { None })
}

fn answer(records: &[&Record]) -> Markup {
    html! {
        @for record in records {
            @if let Seen::Answer { node, answer, .. } = &record.seen {
                "Asked about it, device " (node) " says " strong { (answer) } ". "
            }
        }
    }
}

/// A row of dots for each of a few moments, with one dot for each honest device.
fn spreading(news: &[&Learnt], honest: usize) -> Markup {
    let since_first = news.iter().map(|learnt| learnt.at_ms - news[0].at_ms).collect_vec();
    let whole = since_first.last().copied().unwrap_or(0.0);
    html! {
        @for snapshot in 0..SNAPSHOTS {
            @let ms = whole * (f64::from(snapshot) / f64::from(SNAPSHOTS - 1));
            @let knowing = since_first.partition_point(|since| *since <= ms);
            div.moment {
                span { (format!("{:.1} s", ms / 1e3)) }
                span.dots aria-hidden="true" { @for dot in 0..honest { i.knows[dot < knowing] {} } }
                span { (knowing) @if knowing == 1 { " knows" } @else { " know" } }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn it_tells_what_happened_even_if_that_went_wrong() {
        let learnt = |node, at_ms| json!({ "node": node, "line": 1, "key": STOLEN, "at_ms": at_ms });
        let history = json!([
            { "line": 1, "do": "revoke", "start_ms": 0, "ms": 1, "learnt": [learnt("d8", 0), learnt("d1", 2500)] },
            { "line": 2, "do": "ask", "start_ms": 3000, "ms": 1, "node": "d5", "key": STOLEN, "answer": "trusted" },
        ]);
        let story = tell(&serde_json::from_value::<Vec<Record>>(history).unwrap(), 3).into_string();
        assert!(story.contains("After 2.5 seconds of this run, 2 of the 3 honest devices had it"), "{story}");
        assert!(story.ends_with("device d5 says <strong>trusted</strong>. </p></li></ol>"), "{story}");
    }
}
