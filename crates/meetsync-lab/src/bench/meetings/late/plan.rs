//! The meetings of one group of four devices, with all their honest facts signed.

use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use meetsync::fact::Date;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::junk;
use crate::bench::ground::{Batch, Ground};
use crate::bench::meetings::traffic::{Traffic, is_plain_device, push_revocation, sponsor_of, uneven};
use crate::catalog::{FactSet, KeyRef, Says};
use crate::link::Shape;
use crate::world::{Member, START};

/// The honest revocations that every device holds at first, and the seconds between them: 40 in three hours.
const RECENT: Date = 300;
const REVOCATION_GAP_S: Date = 270;
/// About how many revocations a round adds.
const ADDED: Date = 24;
/// The most revocations that one side carries, and the most new ones that both sides hold.
const MOST_CARRIED: usize = 30;
const MOST_SHARED: usize = 12;
/// In this share of the meetings the other side carries a few too.
const MUTUAL_SHARE: f64 = 0.1;
const MOST_CARRIED_BACK: usize = 3;
const MOST_NEWS: usize = 600;
const WEAK_SHARE: f64 = 0.3;

pub struct Group {
    pub devices: Vec<Member>,
    /// The revocations that all hold at first.
    pub recent: Batch,
    /// One more, which crosses in the meetings that warm them up.
    pub warm_up: Batch,
    pub rounds: Vec<[Plan; 2]>,
}

pub struct Plan {
    pub link: Shape,
    pub limit: Duration,
    pub sides: [Side; 2],
    /// A member of another team, which is asked about afterwards.
    pub asked: Member,
    /// The taker has not seen the flood.
    pub is_first_contact: bool,
}

#[derive(Default)]
pub struct Side {
    /// Its honest facts, in the order of their arrival. Its junk comes at `junk_place` among them.
    pub pieces: Vec<Batch>,
    pub junk_place: usize,
    pub junk: usize,
    /// The keys whose revocations only it holds, each with the number of newer ones.
    pub carried: Vec<(KeyRef, usize)>,
    pub removal: FactSet,
}

/// A plain device's, by its admin and with its notice.
struct Revocation {
    key: KeyRef,
    date: Date,
    batch: Batch,
}

struct Planner<'a> {
    ground: &'a mut Ground,
    traffic: Traffic,
    oldest: u16,
    now: Date,
    /// Of the revocations that the whole group holds.
    dates: Vec<Date>,
    /// One for each meeting that is still to be planned.
    removals: Vec<Batch>,
}

impl Group {
    /// The revocations that differ are among about the `oldest` newest.
    pub fn plan(ground: &mut Ground, thief: Member, rounds: usize, oldest: u16) -> Result<Self> {
        let mut traffic = Traffic::new(ground)?;
        traffic.silence(thief.key);
        let devices = (0..4).map(|_| traffic.phone(ground)).try_collect()?;
        let removals = (0..2 * rounds).map(|_| removal(ground, &mut traffic)).try_collect()?;
        let dates = (0..RECENT).rev().map(|age| START - age * REVOCATION_GAP_S).collect_vec();
        let mut planner = Planner { ground, traffic, oldest, now: START, dates: dates.clone(), removals };
        let (mut recent, mut warm_up) = (Batch::default(), Batch::default());
        for date in dates {
            if date == START { &mut warm_up } else { &mut recent }.append(planner.revoke(date)?.batch);
        }
        let rounds = (0..rounds).map(|round| planner.round(round == 0)).try_collect()?;
        Ok(Self { devices, recent, warm_up, rounds })
    }
}

impl Plan {
    pub fn honest(&self) -> impl Iterator<Item = &Batch> {
        self.sides.iter().flat_map(|side| &side.pieces)
    }
}

impl Planner<'_> {
    fn round(&mut self, is_first: bool) -> Result<[Plan; 2]> {
        self.now += ADDED * REVOCATION_GAP_S;
        let count = self.ground.random.random_range(0..=MOST_SHARED);
        let shared = self.revoke_recently(count)?;
        self.dates.extend(shared.iter().map(|it| it.date));
        let carried = [self.carried(is_first)?, self.carried(false)?];
        let plans =
            [self.meeting(&carried[0], &shared, is_first)?, self.meeting(&carried[1], &shared, false)?];
        self.dates.extend(carried.iter().flatten().flatten().map(|it| it.date));
        Ok(plans)
    }

    /// By each side of one meeting.
    fn carried(&mut self, is_first_contact: bool) -> Result<[Vec<Revocation>; 2]> {
        let random = &mut self.ground.random;
        let is_mutual = random.random_bool(MUTUAL_SHARE) && !is_first_contact;
        let mut counts =
            [uneven(random, MOST_CARRIED), uneven(random, MOST_CARRIED_BACK) * usize::from(is_mutual)];
        counts.shuffle(random);
        Ok([self.revoke_recently(counts[0])?, self.revoke_recently(counts[1])?])
    }

    fn meeting(
        &mut self,
        carried: &[Vec<Revocation>; 2],
        shared: &[Revocation],
        is_first_contact: bool,
    ) -> Result<Plan> {
        let mut sides = junk::counts(&mut self.ground.random).map(|junk| Side { junk, ..Side::default() });
        let removal = self.removals.pop().context("each meeting has a removal")?;
        let holder = &mut sides[self.ground.random.random_range(0..2)];
        holder.removal = removal.facts.clone();
        holder.pieces.push(removal);
        for (side, carried) in sides.iter_mut().zip(carried) {
            let dates = self.dates.iter().chain(carried.iter().map(|it| &it.date));
            let newer = |than: Date| dates.clone().filter(|date| **date > than).count();
            side.carried = carried.iter().map(|it| (it.key, newer(it.date))).collect();
            side.pieces.extend(carried.iter().chain(shared).map(|it| it.batch.clone()));
            let count = uneven(&mut self.ground.random, MOST_NEWS);
            side.pieces.push(self.traffic.news(self.ground, count));
            side.pieces.shuffle(&mut self.ground.random);
            side.junk_place = self.ground.random.random_range(0..=side.pieces.len());
        }
        Ok(Plan {
            link: if self.ground.random.random_bool(WEAK_SHARE) { Shape::WEAK } else { Shape::STANDARD },
            limit: Duration::from_millis(self.ground.random.random_range(1000..=5000)),
            sides,
            asked: self.traffic.draw(self.ground, |_, _| true)?,
            is_first_contact,
        })
    }

    /// Every order of magnitude of their age is as likely as the next.
    fn revoke_recently(&mut self, count: usize) -> Result<Vec<Revocation>> {
        let revoke = |_| {
            let gaps = f64::from(self.oldest).powf(self.ground.random.random());
            self.revoke(self.now - (gaps * f64::from(REVOCATION_GAP_S)) as Date)
        };
        (0..count).map(revoke).collect()
    }

    fn revoke(&mut self, date: Date) -> Result<Revocation> {
        let victim = self.traffic.draw(self.ground, is_plain_device)?;
        self.traffic.silence(victim.key);
        push_revocation(self.ground, victim, date);
        Ok(Revocation { key: victim.key, date, batch: self.ground.sign() })
    }
}

/// The next roster of a team that signs nothing else, without one of its members.
fn removal(ground: &mut Ground, traffic: &mut Traffic) -> Result<Batch> {
    let is_free =
        |ground: &Ground, it| is_plain_device(ground, it) && !traffic.is_spared(sponsor_of(ground, it).key);
    let removed = traffic.draw(ground, is_free)?;
    let (admin, date) = (sponsor_of(ground, removed), ground.tick());
    traffic.silence(admin.key);
    let team =
        ground.world.teams.iter().find(|team| team.devices[0].key == admin.key).context("no such team")?;
    let members = ground.catalog.list(team.devices.iter().map(|it| it.key).filter(|key| *key != removed.key));
    let roster = Says::Roster { team: team.scope, version: team.last_version + 1, members };
    ground.catalog.push(admin.signs(date, roster));
    Ok(ground.sign())
}
