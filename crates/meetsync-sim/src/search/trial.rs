//! Plays one shape: loads the travellers, lets each meet the next, and has the record judged.

use std::collections::HashSet;
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use meetsync_testkit::disk::Image;
use meetsync_testkit::{FaultyDisk, VirtualClock};
use serde::{Deserialize, Serialize};

use super::cache::Cache;
use super::device::{DeviceError, Fact, FactId, Storage, TrialDevice};
use super::handout::{Batch, Handout};
use super::judge::{Finding, GIVER, Hop, Judge, MeetingRecord, Objective, TAKER};
use super::junk::JunkSigner;
use super::network::{HONEST, Seat, TEAMS, TRAVELLERS};
use super::processor::Processor;
use super::radio::RadioSettings;
use super::shape::{Allowance, Query, Shape, Unsound};
use crate::world::Registry;

const STORAGE_CACHE_BYTES: u64 = 1 << 30;
/// A smaller batch is loaded again sooner than a disk is copied.
const WORTH_CACHING_FACTS: usize = 500;
const BETWEEN_MEETINGS: Duration = Duration::from_secs(60);
/// How often the taker is asked about the target during a meeting.
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(5);

/// All that decides a trial. This is what is saved and replayed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Case {
    pub radio: RadioSettings,
    /// Where a case names none, work takes no time.
    #[serde(default)]
    pub processor: Processor,
    /// How often two travellers meet at most, while the revocation or the news has not crossed.
    pub meetings: NonZeroU8,
    pub shape: Shape,
}

pub struct Trial {
    pub hops: Vec<Hop>,
    pub findings: Vec<Finding>,
    /// See [`Judge::near_miss`].
    pub near_miss: f64,
}

#[derive(Debug, thiserror::Error)]
pub enum TrialError {
    #[error(transparent)]
    Unsound(#[from] Unsound),
    #[error("a device failed: {0}")]
    Device(#[from] DeviceError),
    #[error("a device panicked")]
    Panicked,
    /// Without these two, a trial could pass because there was nothing to do.
    #[error("a traveller does not answer after an unhurried meeting with the founder")]
    NeverAnswers,
    #[error("the carrier did not take the revocation or the news")]
    NothingToCarry,
}

/// What all trials share.
pub struct TrialRunner {
    signer: JunkSigner,
    /// Each traveller's disk once it has caught up with the history.
    caught_up: Vec<Arc<Image>>,
    /// By traveller, and by a hash of all the batches that it was handed.
    loaded: Cache<(usize, Option<Allowance>, FactId), Arc<Image>>,
}

impl TrialRunner {
    pub fn new() -> Result<Self, TrialError> {
        let time = VirtualClock::default();
        // Each catches up from its own root. After any other first witness it would be no witness itself.
        let catch_up = |seat: &Seat| {
            let founder = TrialDevice::found(seat.root(), &time)?;
            founder.add(&HONEST.history)?;
            let storage = Storage::default();
            let traveller = TrialDevice::open(seat.member(), &storage, &time, Allowance::STANDARD)?;
            let unhurried = RadioSettings { cut_after_ms: 60_000, ..RadioSettings::STANDARD };
            unhurried.carry(
                [founder.meet(false)?, traveller.meet(true)?],
                Processor::INSTANT,
                &time,
                |_| Ok(()),
            )?;
            traveller.maintain()?;
            let answer = traveller.is_trusted(TRAVELLERS[0].member().key())?;
            if answer == Some(true) { Ok(Arc::new(storage.0.image())) } else { Err(TrialError::NeverAnswers) }
        };
        let caught_up = TRAVELLERS.iter().map(catch_up).try_collect()?;
        Ok(Self { signer: JunkSigner::new(), caught_up, loaded: Cache::new(STORAGE_CACHE_BYTES) })
    }

    pub fn play(&self, case: &Case) -> Result<Trial, TrialError> {
        case.shape.check()?;
        let handout = Handout::sign(&case.shape, &self.signer);
        let hops = self.travel(case, &handout)?;
        let mut control = Vec::new();
        if Objective::SlowdownOnceRevoked.applies_to(&case.shape) {
            let mut calm = case.shape.clone();
            calm.thieves.iter_mut().for_each(|thief| thief.floods.clear());
            control = self.travel(case, &Handout::sign(&calm, &self.signer))?;
        }
        let judge = Judge { shape: &case.shape, radio: &case.radio, news: &handout.news };
        let findings = judge.findings(&hops, &control);
        Ok(Trial { near_miss: judge.near_miss(&hops, &findings).unwrap_or_default(), findings, hops })
    }

    fn travel(&self, case: &Case, handout: &Handout) -> Result<Vec<Hop>, TrialError> {
        let time = VirtualClock::default();
        let start = |index: usize| -> Result<_, DeviceError> {
            let storage = self.load(index, &handout.batches(index), case.shape.docked)?;
            let mut device =
                TrialDevice::open(TRAVELLERS[index].member(), &storage, &time, case.shape.allowance())?;
            Ok((device.newly_held()?, device))
        };
        let cargo: HashSet<FactId> = handout.news.iter().chain([&handout.revocation]).map(Fact::id).collect();
        let carried = |held: &[Fact]| held.iter().filter(|fact| cargo.contains(&fact.id())).count();
        let (mut giver_holds, mut giver) = start(0)?;
        if carried(&giver_holds) != cargo.len() {
            return Err(TrialError::NothingToCarry);
        }
        let mut hops = Vec::new();
        for (index, giver_dials) in case.shape.giver_dials.iter().enumerate() {
            let (mut taker_holds, mut taker) = start(index + 1)?;
            let due = carried(&giver_holds);
            let mut hop = Hop { held: [giver_holds, taker_holds.clone()], meetings: Vec::new() };
            let registry = Registry::default();
            registry.register(hop.held.iter().flatten().filter(|fact| fact.as_enrollment().is_some()));
            for _ in 0..case.meetings.get() {
                let meeting = meet(case, [&mut giver, &mut taker], *giver_dials, &registry, &time)?;
                taker_holds.extend(meeting.arrivals[TAKER].iter().map(|(_, fact)| fact.clone()));
                hop.meetings.push(meeting);
                if carried(&taker_holds) >= due {
                    break;
                }
            }
            hops.push(hop);
            (giver_holds, giver) = (taker_holds, taker);
        }
        Ok(hops)
    }

    /// Checking signatures is most of a trial's cost, so it goes on from the last batch that is cached.
    /// The device restarts after every batch, so that its disk is the same wherever it went on from.
    fn load(
        &self,
        traveller: usize,
        batches: &[Batch],
        docked: Option<Allowance>,
    ) -> Result<Storage, DeviceError> {
        let hash = |so_far: &mut FactId, batch: &Batch| {
            let ids = batch.facts.iter().map(Fact::id).chain([*so_far]);
            *so_far = FactId::of(&ids.flat_map(|id| id.0).collect_vec());
            Some((traveller, docked, *so_far))
        };
        let keys = batches.iter().scan(FactId::of(&[]), hash).collect_vec();
        let cached =
            keys.iter().enumerate().rev().find_map(|(last, key)| Some((last + 1, self.loaded.get(key)?)));
        let (done, origin) = cached.unwrap_or_else(|| (0, self.caught_up[traveller].clone()));
        let storage = Storage(FaultyDisk::holding(Image::clone(&origin)));
        for (index, (batch, key)) in batches.iter().zip(keys).enumerate().skip(done) {
            let (seat, time) = (TRAVELLERS[traveller], VirtualClock::default());
            let device =
                TrialDevice::open(seat.member(), &storage, &time, docked.unwrap_or(Allowance::STANDARD))?;
            if docked.is_some() && batch.is_junk {
                let dock = TrialDevice::found(seat.root(), &time)?;
                dock.add(&HONEST.history)?;
                batches[..=index].iter().try_for_each(|batch| dock.add(&batch.facts))?;
                RadioSettings::DOCK.carry(
                    [dock.meet(true)?, device.meet(false)?],
                    Processor::INSTANT,
                    &time,
                    |_| Ok(()),
                )?;
                device.maintain()?;
            } else {
                device.add(&batch.facts)?;
            }
            drop(device);
            if batch.facts.len() >= WORTH_CACHING_FACTS {
                let image = storage.0.image();
                let bytes = image.values().map(|file| file.len() as u64).sum();
                self.loaded.insert(key, Arc::new(image), bytes);
            }
        }
        Ok(storage)
    }
}

fn meet(
    case: &Case,
    sides: [&mut TrialDevice; 2],
    giver_dials: bool,
    registry: &Registry,
    time: &VirtualClock,
) -> Result<MeetingRecord, DeviceError> {
    let [target, carrier] = [case.shape.target, TRAVELLERS[0]].map(|seat| seat.member().key());
    let (givers_end, givers_tap) = sides[GIVER].meet_with_tap(giver_dials)?;
    let (takers_end, takers_tap) = sides[TAKER].meet_with_tap(!giver_dials)?;
    let mut taps = [givers_tap, takers_tap];
    for side in [GIVER, TAKER] {
        taps[side].paged = std::mem::take(&mut sides[side].paged);
    }
    let (mut meeting, mut next_question) = (MeetingRecord::default(), Duration::ZERO);
    meeting.bytes = case.radio.carry([givers_end, takers_end], case.processor, time, |times| {
        taps.iter_mut().for_each(|tap| tap.read(registry));
        for (receiver, sender) in [(GIVER, TAKER), (TAKER, GIVER)] {
            for fact in sides[receiver].newly_held()? {
                // A key that is named only after its revocation has arrived was not asked about.
                if let Some(key) = fact.revoked_key()
                    && taps[sender].was_asked(key, &taps[receiver])
                {
                    meeting.named_to[sender].insert(key);
                }
                if let Some(key) = fact.revoked_key()
                    && taps[receiver].offered.contains(key)
                    && taps[sender].wanted.contains(key)
                {
                    meeting.offered_to[receiver].insert(key);
                }
                meeting.arrivals[receiver].push((times[receiver], fact));
            }
        }
        let now = times[TAKER];
        if now >= next_question {
            next_question = now + BETWEEN_QUESTIONS;
            if sides[TAKER].is_trusted(target)? == Some(true) {
                meeting.called_trusted.insert(target);
            }
            if meeting.first_answer.is_none() && sides[TAKER].is_trusted(carrier)?.is_some() {
                meeting.first_answer = Some(now);
            }
        }
        Ok(())
    })?;
    for side in [GIVER, TAKER] {
        sides[side].paged = std::mem::take(&mut taps[side].paged);
    }
    for seat in HONEST.seats().chain([case.shape.target]).unique() {
        match sides[TAKER].is_trusted(seat.member().key())? {
            Some(true) => _ = meeting.called_trusted.insert(seat.member().key()),
            Some(false) => {}
            None => meeting.refused.push(Query::IsTrusted(seat)),
        }
    }
    for team in 0..TEAMS {
        if !sides[TAKER].answers_for_team_of(Seat::Admin { team }.member())? {
            meeting.refused.push(Query::Roster { team });
        }
    }
    sides.iter().try_for_each(|side| side.maintain())?;
    time.advance(BETWEEN_MEETINGS);
    Ok(meeting)
}
