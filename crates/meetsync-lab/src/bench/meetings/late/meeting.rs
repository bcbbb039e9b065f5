//! Plays one meeting, times it by the two feeds, and checks the answers afterwards.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use meetsync::fact::Scope;
use meetsync_cli::api::{Answer, ErrorCode};

use super::plan::{Plan, Side};
use super::sample::{Sample, named_ms};
use crate::bench::ground::{Batch, Ground};
use crate::bench::meetings::{QUIET, checks};
use crate::bench::phone::Phone;
use crate::catalog::{FactSet, KeyRef};
use crate::history::{RevocationPhases, ThreadTime, ms};
use crate::judge::SideTiming;
use crate::link::{Call, dial};

/// How long the follower of a feed may outlive its meeting.
const LONG_POLL: Duration = Duration::from_millis(200);

/// One side of a meeting.
pub struct Seat<'a> {
    pub phone: &'a mut Phone,
    pub key: KeyRef,
    pub plan: &'a Plan,
    pub side: &'a Side,
    pub junk: Batch,
}

/// What one side held at link-up, and the pages of its feed with the moments at which they came.
struct Feed {
    held: FactSet,
    pages: Vec<(FactSet, Instant)>,
}

pub fn play(pair: &mut [Seat; 2], ground: &Ground, stranger: KeyRef) -> Result<Sample> {
    let (plan, began, watched) = (pair[0].plan, SystemTime::now(), Instant::now());
    let cpu_before = [pair[0].phone.usage()?.cpu_ms, pair[1].phone.usage()?.cpu_ms];
    let (call, feeds) = meet(pair, ground)?;
    let ((up, traffic), report) = call.link.zip(call.claim).context("a meeting failed")?;
    let cpu_ms = [pair[0].idle_cpu_ms()? - cpu_before[0], pair[1].idle_cpu_ms()? - cpu_before[1]];
    let timings = pair.each_ref().map(|seat| seat.timing_since(began));

    let honest: FactSet = plan.honest().flat_map(|batch| &batch.facts).collect();
    let allowed = &feeds[0].held | &feeds[1].held | &honest;
    let team = ground.catalog.grant(plan.asked.enrollment, plan.asked.key).context("it is enrolled")?.scope;
    let team: Scope = ground.catalog[team].parse()?;
    let (mut keys, mut agreed_team, mut agreed_all) = (Vec::new(), [false; 2], [false; 2]);
    for taker in 0..2 {
        let (peer, seat) = (pair[1 - taker].key, &mut pair[taker]);
        ensure!(seat.phone.held.is_subset(&allowed), "a device gained a fact that its peer lacked");
        for &(key, newer) in &plan.sides[1 - taker].carried {
            let at = feeds[taker].revoked_at(ground, key);
            at.map(|_| checks::in_force(seat.phone, ground, &[key])).transpose()?;
            keys.push((taker, newer, at));
        }
        let mut rests_on_peer = |key, team, right| seat.answer_rests_on(ground, peer, up, key, team, right);
        agreed_team[taker] = rests_on_peer(plan.asked.key, Some(&team), Answer::Allowed)?;
        agreed_all[taker] = rests_on_peer(stranger, None, Answer::Untrusted)?;
    }

    let rtt_ms = plan.link.rtt_ms.context("the link has a round trip")?;
    let round_trips = |at: Instant| ms(at.saturating_duration_since(up)) / rtt_ms;
    let crossed = |facts: [&FactSet; 2]| {
        let [dialer, listener] = [0, 1].map(|side| feeds[side].had_all(ground, facts[side], up));
        Some(round_trips(dialer?.max(listener?)))
    };
    let taken: Option<Vec<_>> = keys.iter().map(|&(taker, _, at)| Some((at?, taker))).collect();
    let last_key = taken.and_then(|taken| taken.into_iter().max());
    let phases = last_key.and_then(|(heard, taker)| {
        timings[taker].as_ref()?.phases(taker, watched, heard, plan.link, (up, &traffic))
    });
    let junk = &pair[0].junk.facts ^ &pair[1].junk.facts;
    Ok(Sample {
        devices: pair.each_ref().map(Seat::name),
        up_unix_us: (UNIX_EPOCH.elapsed()? - up.elapsed()).as_micros(),
        rtt_ms,
        limit_ms: ms(plan.limit),
        first_contact: plan.is_first_contact,
        keys: keys.iter().map(|&(taker, newer, at)| (1 - taker, newer, at.map(round_trips))).collect(),
        revoked: last_key.map(|(at, _)| round_trips(at)),
        removal: crossed([&plan.sides[1].removal, &plan.sides[0].removal]),
        honest: crossed([&honest; 2]),
        honest_facts: ((&feeds[0].held ^ &feeds[1].held) & &honest).len(),
        junk_differing: junk.len(),
        junk_crossed: (&junk & &pair[0].phone.held & &pair[1].phone.held).len(),
        bytes: traffic.bytes.iter().sum(),
        lasted: ms(traffic.lasted) / rtt_ms,
        outcome: format!("{:?}", report.outcome),
        cpu_ms,
        agreed_team,
        agreed_all,
        phases_ms: phases.map(|it| named_ms(RevocationPhases::NAMES, it.tenths)),
        threads_ms: SideTiming::mean(timings.iter().flatten()).map(|it| named_ms(ThreadTime::NAMES, it.0)),
    })
}

fn meet(pair: &mut [Seat; 2], ground: &Ground) -> Result<(Call, [Feed; 2])> {
    let (plan, dialer, address) = (pair[0].plan, pair[0].phone.client.clone(), pair[1].phone.address()?);
    let is_link_down = AtomicBool::new(false);
    let follow = |phone: &mut Phone, mut feed: Feed| -> Result<Feed> {
        loop {
            let was_link_down = is_link_down.load(Ordering::SeqCst);
            let page = phone.next_page(ground, if was_link_down { Duration::ZERO } else { LONG_POLL })?;
            if was_link_down && page.0.is_empty() {
                return Ok(feed);
            }
            feed.pages.push(page);
        }
    };
    let (call, [dialers, listeners]) = thread::scope(|scope| {
        let followers = pair.each_mut().map(|seat| {
            let (phone, follow) = (&mut *seat.phone, &follow);
            let feed = Feed { held: phone.held.clone(), pages: Vec::new() };
            scope.spawn(move || follow(phone, feed))
        });
        let call = dial(dialer, address, plan.link, plan.limit, || true);
        is_link_down.store(true, Ordering::SeqCst);
        (call, followers.map(crate::join))
    });
    Ok((call?, [dialers?, listeners?]))
}

impl Feed {
    fn revoked_at(&self, ground: &Ground, key: KeyRef) -> Option<Instant> {
        let revokes =
            |page: &FactSet| page.iter().any(|fact| ground.catalog[fact].revoked_key() == Some(key));
        self.pages.iter().find(|(page, _)| revokes(page)).map(|&(_, at)| at)
    }

    /// When it first held all of `facts`. A notice stands for its revocation.
    fn had_all(&self, ground: &Ground, facts: &FactSet, up: Instant) -> Option<Instant> {
        let mut lacking = facts - &self.held;
        if lacking.is_empty() {
            return Some(up);
        }
        self.pages.iter().find_map(|(page, at)| {
            lacking -= page | ground.catalog.revocations_in(page);
            lacking.is_empty().then_some(*at)
        })
    }
}

impl Seat<'_> {
    /// Its processor time, once it has used none for a while and has no maintenance left.
    pub fn idle_cpu_ms(&mut self) -> Result<f64> {
        loop {
            let before = self.phone.usage()?.cpu_ms;
            thread::sleep(QUIET);
            if self.phone.usage()?.cpu_ms == before && !self.phone.client.status()?.maintaining {
                return Ok(before);
            }
        }
    }

    /// Whether its answer about `key` rests on the meeting with `peer` that began at `up`. It may refuse, but it may
    /// give no other answer than the `right` one.
    fn answer_rests_on(
        &mut self,
        ground: &Ground,
        peer: KeyRef,
        up: Instant,
        key: KeyRef,
        team: Option<&Scope>,
        right: Answer,
    ) -> Result<bool> {
        let verdict = match self.phone.client.verdict(ground.catalog.keys.public(key), team) {
            Err(error) if error.code() == Some(ErrorCode::Stale) => return Ok(false),
            verdict => verdict?,
        };
        ensure!(verdict.answer == right, "a device says {:?}, but it is {right:?}", verdict.answer);
        Ok(verdict.agreed.witness == Some(ground.catalog.keys.public(peer))
            && verdict.agreed.age_seconds <= up.elapsed().as_secs() + 1)
    }

    fn timing_since(&self, began: SystemTime) -> Option<SideTiming> {
        self.phone.daemon.timing_since(began).map(|timing| SideTiming { began, timing })
    }

    /// That of its log.
    fn name(&self) -> String {
        self.phone.daemon.log.file_stem().unwrap_or_default().to_string_lossy().into()
    }
}
