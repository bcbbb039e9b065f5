//! The bounds, worked out from the story alone. No number here is taken from the schedule.

use std::time::Duration;

use itertools::Itertools;

use super::super::SECOND;
use super::story::{Conduct, ENDLESS, NEWS_BYTES, News, OPENING_BYTES, Path, Peer, Story};
use super::world::{Call, TICK};
use crate::meeting::Outcome;

type Verdict = Result<(), String>;

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise()) }
}

pub fn check(story: &Story, calls: &[Call]) -> Verdict {
    let mut by_peer = calls.iter().into_group_map_by(|call| call.peer);
    for (number, peer) in story.peers.iter().enumerate() {
        let own = by_peer.remove(&number).unwrap_or_default();
        if !matches!(peer.conduct, Conduct::LeavesAt(_) | Conduct::CutsAfter(_)) {
            check_deadlines(story, peer, &own, calls)
                .and_then(|()| check_long_meetings(story, peer, &own))
                .map_err(|why| format!("peer {number}, {peer:?}: {why}"))?;
        }
    }
    check_tries(story, calls)?;
    check_meter(story, calls)
}

/// How long a meeting may go on once it is to be ended.
fn patience(peer: &Peer) -> Duration {
    (2 * peer.time_for((128 << 10).max(NEWS_BYTES + 8 * peer.fact_bytes))).max(5 * SECOND)
}

fn is_long(peer: &Peer) -> bool {
    peer.backlog_bytes > 0 && peer.conduct == Conduct::Honest && peer.path != Path::Metered
}

/// From dialing until the news has crossed.
fn short_meeting(peer: &Peer) -> Duration {
    peer.time_for(NEWS_BYTES) + 2 * TICK
}

/// If its rivals can fill all places, each may have one turn first.
fn wait_for_a_place(story: &Story, peer: &Peer) -> Duration {
    let (paths, places): (&[Path], _) = match peer.path {
        Path::Heard => (&[Path::Heard], 2),
        Path::Found => (&[Path::Found, Path::Listed, Path::Metered], (story.max_meetings * 3 / 4)),
        Path::Listed | Path::Metered => (&[Path::Listed, Path::Metered], story.max_meetings.div_ceil(4)),
    };
    let turn = |rival: &Peer| match rival.path {
        _ if !is_long(rival) => short_meeting(rival),
        Path::Listed => short_meeting(rival) + patience(rival),
        _ => short_meeting(rival) + patience(rival).min(40 * SECOND),
    };
    let (long, short): (Vec<_>, Vec<_>) =
        story.peers.iter().filter(|rival| paths.contains(&rival.path)).partition(|rival| is_long(rival));
    match places.saturating_sub(long.len()) {
        free if free >= short.len() => Duration::ZERO,
        0 => long.into_iter().chain(short).map(turn).sum(),
        free => short.into_iter().map(turn).sum::<Duration>() / free as u32,
    }
}

/// From when a meeting is owed until its news has crossed.
fn bound(story: &Story, peer: &Peer) -> Duration {
    let running = short_meeting(peer) + if is_long(peer) { patience(peer) } else { Duration::ZERO };
    let to_be_heard = if peer.path == Path::Heard { 2 * SECOND } else { Duration::ZERO };
    let drops = if let Conduct::Flaky { drops, .. } = peer.conduct { drops } else { 0 };
    let pauses = ((2 << drops) - 2) * SECOND;
    running + pauses + (drops + 1) * (to_be_heard + wait_for_a_place(story, peer) + short_meeting(peer))
}

/// Addresses that have never been met share 16 places.
fn first_bound(story: &Story, peer: &Peer) -> Duration {
    let new = story.peers.iter().filter(|rival| peer.path == Path::Found && rival.path == Path::Found);
    bound(story, peer) + (2 + 7 * (new.count() as u32 / 16)) * SECOND
}

fn check_deadlines(story: &Story, peer: &Peer, own: &[&Call], all: &[Call]) -> Verdict {
    let (bound, first_bound) = (bound(story, peer), first_bound(story, peer));
    let check = |what: &str, since: Duration, mut deadline: Duration| {
        if let Some(restart) = story.restart.filter(|restart| *restart <= deadline) {
            deadline = deadline.max(restart + first_bound + bound);
        }
        let crossed =
            own.iter().filter(|call| call.connected > Some(since)).find_map(|call| call.news_crossed);
        require(crossed.unwrap_or(story.end) <= deadline, || {
            format!("{what} at {since:?} was due by {deadline:?}, and came at {crossed:?}")
        })
    };
    check("the first meeting", peer.arrives, peer.arrives + first_bound)?;
    for &(at, news) in &story.news {
        let owed = at
            + SECOND
                * match news {
                    News::Revocation => 0,
                    _ if peer.path == Path::Metered => continue,
                    // A radio may be a stranger's bait until it has proved a key.
                    _ if peer.path == Path::Heard
                        && matches!(peer.conduct, Conduct::Flaky { after: ..OPENING_BYTES, .. }) =>
                    {
                        continue;
                    }
                    News::SignedHere => 2,
                    News::Relayed if !is_long(peer) || peer.backlog_bytes != ENDLESS => {
                        // It stops once two peers turn out to have heard.
                        let has_heard = |call: &&Call| {
                            (at + 2 * SECOND..=at + 7 * SECOND).contains(&call.began)
                                && (call.report.outcome, call.report.facts_sent) == (Outcome::Complete, 0)
                        };
                        if all.iter().filter(has_heard).count() >= 2 { continue } else { 7 }
                    }
                    News::Relayed => 7,
                };
        check(&format!("{news:?}"), at, owed + bound)?;
    }
    for agreed in own.iter().filter(|call| call.news_crossed.is_some()).filter_map(|call| call.connected) {
        if peer.path == Path::Listed {
            // Listed peers get a quarter of the routine tries, and rumors may have overdrawn those.
            let listed = story.peers.iter().filter(|other| other.path == Path::Listed).count() as u32;
            let turn = story.meet_every * (6 + 4 * listed) / 3;
            check("asking a depot that cannot call", agreed, agreed + turn + bound)?;
        }
        check("the meeting to keep fresh what was agreed", agreed, agreed + story.longest_wait + bound)?;
    }
    Ok(())
}

fn check_long_meetings(story: &Story, peer: &Peer, own: &[&Call]) -> Verdict {
    let longest = own.iter().filter_map(|call| Some(call.ended.unwrap_or(story.end) - call.admitted?)).max();
    require(longest <= Some(story.meet_every.max(patience(peer)) + 2 * TICK), || {
        format!("a meeting took {longest:?}")
    })?;

    let hang_ups = own.iter().filter(|call| call.was_hung_up).count();
    let with_cause = story.news.len() + 2 + story.end.div_duration_f64(story.meet_every) as usize;
    let is_contended = story.peers.iter().any(|rival| {
        (rival.path == Path::Heard) == (peer.path == Path::Heard) && !wait_for_a_place(story, rival).is_zero()
    });
    require(hang_ups <= with_cause || is_contended, || format!("it was hung up on {hang_ups} times"))?;

    let has_finished = own.iter().any(|call| call.report.outcome == Outcome::Complete);
    require(has_finished || matches!(peer.backlog_bytes, 0 | ENDLESS), || "its backlog never crossed".into())
}

/// Counts the tries that got a connection after the last news, but for those that go on after this side's own cut.
fn check_tries(story: &Story, calls: &[Call]) -> Verdict {
    let last_news = story.news[story.news.len() - 1].0;
    let quiet = story.end - last_news;
    let is_counted = |call: &&Call| {
        let costs = call.admitted.is_some() || story.peers[call.peer].path == Path::Metered;
        call.began >= last_news && costs && !call.was_hung_up && call.report.bytes_sent < 64 << 10
    };
    let debts = 1 + quiet.div_duration_f64(story.longest_wait) as usize;
    let free = story.peers.iter().map(|peer| match peer.conduct {
        Conduct::Honest | Conduct::LeavesAt(_) => debts,
        Conduct::Flaky { drops, .. } => debts + drops as usize,
        Conduct::FullDisk => 2 * debts,
        Conduct::CutsAfter(_) => debts + quiet.as_secs().ilog2() as usize,
    });
    let allowed = 16 + (3.0 * quiet.div_duration_f64(story.meet_every)) as usize + free.sum::<usize>();
    let tries = calls.iter().filter(is_counted).count();
    require(tries <= allowed, || format!("with nothing new it made {tries} tries, and had {allowed}"))
}

fn check_meter(story: &Story, calls: &[Call]) -> Verdict {
    let is_metered = |peer: &Peer| peer.path == Path::Metered;
    let moved: u64 = calls
        .iter()
        .filter(|call| is_metered(&story.peers[call.peer]))
        .map(|call| call.report.bytes_sent)
        .sum();
    let revocations = story.news.iter().filter(|(_, news)| *news == News::Revocation).count();
    let debts = 2 + revocations as u64 + story.end.div_duration_f64(story.longest_wait) as u64;
    let for_each_debt = story.peers.iter().filter(|peer| is_metered(peer)).map(|peer| match peer.conduct {
        Conduct::Honest if peer.backlog_bytes == 0 => NEWS_BYTES,
        Conduct::Honest => 64 << 10,
        _ => 192 << 10,
    });
    let earned = story.metered_bytes_per_day * (28_800 + story.end.as_secs()) / (4 * 28_800);
    let allowed = earned + debts * for_each_debt.sum::<u64>();
    require(moved <= allowed, || format!("the metered link moved {moved} bytes, and had {allowed}"))
}
