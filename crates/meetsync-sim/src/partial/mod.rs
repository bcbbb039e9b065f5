//! A fleet of new, partial and whole devices, whose every answer is held against the whole set of facts.
//!
//! A seed has a few **rounds**. In each, facts are signed and things go wrong. Then the faults end, the devices meet until
//! they agree, and what the depot holds is the whole set of that round. From then on no device may give an answer that
//! this set would change, however little of it the device holds.

mod events;
mod heads;
mod judge;
mod phone;

use fastrand::Rng;
use meetsync::fact::{Fact, Key, Scope};
use meetsync::{Caps, Outcome, Session, Settings, Side};
use meetsync_testkit::{Model, VirtualClock, scope};

use crate::checks::Checked;
use crate::machine::{one_in, pick, up_to_bits};
use crate::recorder::Recorder;
use crate::world::genesis::{GENESIS, model_of};
use crate::world::{Generator, Registry};
pub use heads::HeadBounds;
use phone::Phone;

/// The first devices are roots, are whole, and never lose their past.
const DEPOTS: usize = 2;
const SCOPES: [&str; 6] = ["north", "north/a", "north/b", "south", "south/c", ""];
/// Far more than any meeting here takes.
const MAX_STEPS: usize = 20_000;

struct Fleet {
    rng: Rng,
    time: VirtualClock,
    recorder: Recorder,
    generator: Generator,
    phones: Vec<Phone>,
    links: Vec<Link>,
    /// The whole set after each round, and first the empty one.
    rounds: Vec<Model>,
    /// The keys that have signed more than their allowance. Devices differ in their subtrees.
    flooders: Vec<Key>,
    /// To any device, whatever became of them.
    handed_in: Vec<Fact>,
    head_bounds: HeadBounds,
}

struct Link {
    ends: [usize; 2],
    sessions: [Session; 2],
}

pub fn run(seed: u64, head_bounds: HeadBounds, recorder: &Recorder) -> Checked {
    let mut fleet = Fleet::new(seed, head_bounds, recorder);
    for _ in 0..fleet.rng.u8(2..5) {
        let events = events::draw_mix(&mut fleet.rng);
        for _ in 0..fleet.rng.u8(10..70) {
            pick(&mut fleet.rng, &events)(&mut fleet)?;
            for _ in 1..up_to_bits(&mut fleet.rng, 4) {
                fleet.step_any_link()?;
            }
        }
        fleet.end_round()?;
    }
    Ok(())
}

impl Fleet {
    fn new(seed: u64, head_bounds: HeadBounds, recorder: &Recorder) -> Self {
        let (mut rng, time) = (Rng::with_seed(seed), VirtualClock::default());
        let mut members = GENESIS.members[..14].to_vec();
        rng.shuffle(&mut members[DEPOTS..]);
        members.truncate(rng.usize(5..=8));
        let mut caps =
            Caps { wal_bytes: 128 << 10, name_bytes: 128 << 10, assumed_network_mb: 8, ..Caps::default() };
        if one_in(&mut rng, 4) {
            caps.kept_keys = rng.usize(1..=8);
        }
        if rng.bool() {
            (caps.least_slice, caps.sketched_slice, caps.own_teams_first_from, caps.batch_bytes) =
                (4, 8, 1, 500);
        }
        // It takes no draw, so that a seed keeps its events.
        if seed % 2 == 1 {
            caps.heads_per_page = 1 + seed as usize / 2 % 3;
        }
        if seed % 4 >= 2 {
            caps.compared_groups = 2 + seed as usize / 4 % 3;
        }
        head_bounds.shrink(&mut caps, seed);
        let generator = Generator::new(rng.fork(), Registry::default());
        let mut phones = Vec::new();
        for (index, member) in members.into_iter().enumerate() {
            let keep = match rng.u8(..4) {
                _ if index < DEPOTS => vec![Scope::ALL],
                0 => vec![any_scope(&mut rng)],
                1 => vec![member.scope.clone(), any_scope(&mut rng)],
                _ => vec![member.scope.clone()],
            };
            let mut settings = Settings {
                disk_reserve_bytes: 4096,
                verify_threads: 1,
                flush_after_facts: up_to_bits(&mut rng, 6),
                keep,
                caps,
                ..Settings::default()
            };
            settings.allowances.device_bytes = 30_000;
            let mut phone = Phone::new(member, settings, &time, rng.fork());
            if index < DEPOTS {
                phone.found(&generator.facts);
            }
            phone.is_away = index >= DEPOTS && one_in(&mut rng, 3);
            phones.push(phone);
        }
        let (links, flooders, handed_in) = Default::default();
        Self {
            rng,
            time,
            recorder: recorder.clone(),
            generator,
            phones,
            links,
            rounds: vec![model_of([])],
            flooders,
            handed_in,
            head_bounds,
        }
    }

    fn event(&self, what: &'static str, index: usize, detail: impl std::fmt::Debug) {
        self.recorder.event(what, format_args!("{} {detail:?}", self.phones[index]));
    }

    /// Any device that is not away, started if need be. It may still be down, if that failed.
    fn running(&mut self) -> usize {
        let present: Vec<usize> =
            (0..self.phones.len()).filter(|index| !self.phones[*index].is_away).collect();
        let index = *pick(&mut self.rng, &present);
        self.bury_the_dead();
        self.phones[index].start();
        self.bury_the_dead();
        index
    }

    fn bury_the_dead(&mut self) {
        for index in 0..self.phones.len() {
            if let Some(fault) = self.phones[index].disk.halted() {
                self.stop(index, fault);
            }
        }
    }

    fn stop(&mut self, index: usize, how: meetsync_testkit::disk::DiskFault) {
        self.event("stopped", index, how);
        self.links.retain(|link| !link.ends.contains(&index));
        self.phones[index].stop(how);
    }

    fn link(&mut self, ends: [usize; 2]) -> Option<Link> {
        let session = |end: usize, side| self.phones[ends[end]].device.as_ref()?.meet(side).ok();
        let sessions = [session(0, Side::Dialer)?, session(1, Side::Listener)?];
        self.event("meeting", ends[0], self.phones[ends[1]].to_string());
        Some(Link { ends, sessions })
    }

    /// Carries one flight each way, and says whether there was any. A device that has died says nothing more.
    fn step(&mut self, link: &mut Link) -> bool {
        let words = link.ends.map(|end| self.phones[end].as_witness());
        for (end, word) in link.ends.into_iter().rev().zip(words) {
            self.phones[end].witnesses.extend(word);
        }
        let mut has_moved = false;
        for from in [0, 1] {
            if let Some(bytes) = link.sessions[from].transmit()
                && self.phones[link.ends[from]].disk.halted().is_none()
            {
                self.recorder.bytes(&bytes);
                link.sessions[1 - from].receive(&bytes);
                has_moved = true;
            }
        }
        has_moved
    }

    /// The ends are questioned in mid-meeting, which is as if the link had been cut there.
    fn step_any_link(&mut self) -> Checked {
        if self.links.is_empty() {
            return Ok(());
        }
        let mut link = self.links.swap_remove(self.rng.usize(..self.links.len()));
        let ends = link.ends;
        if self.step(&mut link) && !one_in(&mut self.rng, 16) {
            self.links.push(link);
        } else {
            self.check_reports(ends, &link.sessions.map(Session::finish))?;
        }
        self.bury_the_dead();
        let end = *pick(&mut self.rng, &ends);
        if self.phones[end].is_catching_up() || one_in(&mut self.rng, 8) {
            self.question(end)
        } else {
            Ok(())
        }
    }

    /// Says whether all that both keep was reconciled, but for floods.
    fn meet_to_the_end(&mut self, mut ends: [usize; 2]) -> Checked<bool> {
        self.rng.shuffle(&mut ends);
        let before = ends.map(|end| self.phones[end].held());
        let Some(mut link) = self.link(ends) else { return Ok(false) };
        let steps = (0..MAX_STEPS).take_while(|_| self.step(&mut link)).count();
        self.check_ended(ends, steps < MAX_STEPS && link.sessions.iter().all(Session::is_over))?;
        let reports = link.sessions.map(Session::finish);
        self.check_reports(ends, &reports)?;
        self.check_heads_covered(ends, &before, &reports)?;
        ends.into_iter().for_each(|end| self.phones[end].maintain());
        Ok(reports.iter().all(|report| matches!(report.outcome, Outcome::Complete | Outcome::Partial)))
    }

    fn end_round(&mut self) -> Checked {
        self.bury_the_dead();
        self.links.clear();
        // A meeting ends the refusals of a cut one only if the clock shows it to have begun later.
        self.time.advance(std::time::Duration::from_nanos(1));
        let present: Vec<usize> =
            (0..self.phones.len()).filter(|index| !self.phones[*index].is_away).collect();
        present.iter().for_each(|index| self.phones[*index].heal());
        if self.agree(&present, true)? {
            self.recorder.count("a witness gives up a declined fact");
            self.time.advance(self.phones[0].settings.stale_after);
            present.iter().for_each(|index| self.phones[*index].maintain());
            self.agree(&present, false)?;
        }
        self.phones[DEPOTS..].iter_mut().for_each(|phone| phone.is_away = one_in(&mut self.rng, 6));
        Ok(())
    }

    /// They meet until nothing changes, and are judged. Says whether one waits for its witness, if it `may_wait`.
    fn agree(&mut self, present: &[usize], may_wait: bool) -> Checked<bool> {
        let (mut agreed, mut waits) = (Vec::new(), false);
        loop {
            let before = self.changes();
            agreed.clear();
            for &index in &present[1..] {
                agreed.extend(self.meet_to_the_end([0, index])?.then_some(index));
            }
            if before == self.changes() {
                break;
            }
        }
        let whole = self.phones[0].held().expect("the depot's disk works");
        // Nobody meets a depot that is revoked.
        if whole.is_trusted(self.phones[0].member.key()) && self.head_bounds != HeadBounds::ShortLists {
            self.rounds.push(whole);
            agreed.push(0);
            for index in present {
                waits |= self.check_at_rest(*index, agreed.contains(index), may_wait)?;
            }
            self.recorder.count("round agreed");
        }
        Ok(waits)
    }

    /// A neighbour hears that a gap has closed only in its next meeting.
    fn changes(&self) -> Vec<Option<(u64, bool, bool)>> {
        let state = |phone: &Phone| {
            let (status, device) = (phone.status()?, phone.device.as_ref()?);
            let is_missed = |team| {
                use meetsync::{Error, Staleness};
                matches!(device.roster(&scope(team)), Err(Error::Stale(Staleness::FactsMissed { .. })))
            };
            Some((status.facts, status.confirmed, SCOPES.into_iter().any(is_missed)))
        };
        self.phones.iter().map(state).collect()
    }
}

fn any_scope(rng: &mut Rng) -> Scope {
    scope(SCOPES[rng.usize(..SCOPES.len())])
}
