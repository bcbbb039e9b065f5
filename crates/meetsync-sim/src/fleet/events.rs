//! All that can happen to a fleet.

use std::time::Duration;

use fastrand::Rng;
use meetsync::fact::{Fact, Key, Scope};
use meetsync::{Intake, WhenStale};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::scope;

use super::{Damage, Fleet};
use crate::checks::Checked;
use crate::contract::Request;
use crate::machine::{Corruption, one_in, pick, up_to_bits};
use crate::world::genesis::TEAMS;

pub(super) type Event = fn(&mut Fleet) -> Checked;

/// With how often each is drawn.
const ORDINARY: [(Event, usize); 5] = [
    (Fleet::add_facts, 8),
    (Fleet::meet, 6),
    (Fleet::maintain, 6),
    (Fleet::question, 4),
    (Fleet::sign_on_device, 1),
];

const TROUBLES: [Event; 34] = [
    |fleet| fleet.fail_soon(DiskFault::PowerLoss),
    |fleet| fleet.fail_soon(DiskFault::Kill),
    |fleet| fleet.fail_soon(DiskFault::Error),
    |fleet| fleet.stop(DiskFault::PowerLoss),
    |fleet| fleet.stop(DiskFault::Kill),
    |fleet| fleet.corrupt(Corruption::FlippedBit),
    |fleet| fleet.corrupt(Corruption::Truncation),
    |fleet| fleet.corrupt(Corruption::MissingFile),
    |fleet| fleet.corrupt(Corruption::OldFile),
    |fleet| fleet.corrupt(Corruption::OldDisk),
    Fleet::fail_reads,
    Fleet::fail_reads_in_a_job,
    Fleet::slow_reads,
    Fleet::spoil_any_sector,
    Fleet::evict_cache,
    Fleet::fill_disk,
    Fleet::compact,
    Fleet::fail_in_second_copy,
    Fleet::corrupt_second_copy,
    Fleet::wipe,
    Fleet::provision,
    Fleet::sleep,
    Fleet::set_date,
    Fleet::steal,
    Fleet::scheme,
    Fleet::scheme,
    Fleet::harp_on_an_unattached,
    Fleet::hide_a_revocation,
    Fleet::enroll_revoked_keys,
    Fleet::enroll_revoked_keys,
    Fleet::meet_on_bad_link,
    Fleet::meet_on_bad_link,
    Fleet::meet_liar,
    Fleet::replay,
];

pub fn draw_mix(rng: &mut Rng) -> Vec<Event> {
    let ordinary = ORDINARY.into_iter().flat_map(|(event, times)| std::iter::repeat_n(event, times));
    ordinary.chain(draw_troubles(rng, &TROUBLES)).collect()
}

/// Each seed has only some of the kinds of fault, so that they do not always mask one another.
pub fn draw_troubles(rng: &mut Rng, troubles: &[Event]) -> Vec<Event> {
    let rarity = rng.u32(2..=4);
    let draw =
        |event: &Event| std::iter::repeat_n(*event, if one_in(rng, rarity) { rng.usize(1..=3) } else { 0 });
    troubles.iter().flat_map(draw).collect()
}

impl Fleet {
    /// New facts and old ones, in any order, sometimes without their chains, sometimes with forgeries.
    fn add_facts(&mut self) -> Checked {
        let mut facts: Vec<Fact> =
            (0..up_to_bits(&mut self.rng, 2)).flat_map(|_| self.generator.anything()).collect();
        facts.push(pick(&mut self.rng, &self.generator.facts).clone());
        if one_in(&mut self.rng, 4) {
            facts.retain(|_| self.rng.bool());
        }
        self.rng.shuffle(&mut facts);
        let index = self.running()?;
        self.env.recorder.event("facts added", format_args!("{} {facts:?}", self.nodes[index].name()));
        let mut raw: Vec<Vec<u8>> = facts.iter().map(|fact| fact.bytes().to_vec()).collect();
        raw.extend(one_in(&mut self.rng, 8).then(|| self.generator.forgery()));
        self.nodes[index].add(&raw)
    }

    fn sign_on_device(&mut self) -> Checked {
        let (team, key) = (self.any_team(), self.any_key());
        let (index, revokes) = (self.running()?, one_in(&mut self.rng, 4));
        self.sign_on(index, team, key, revokes)
    }

    /// A roster that lists `key`, unless it `revokes` that key.
    pub(super) fn sign_on(&mut self, index: usize, team: Scope, key: Key, revokes: bool) -> Checked {
        let (node, asked_at) = (&mut self.nodes[index], self.env.time.now());
        node.offer(revokes.then_some(key));
        node.record.asked_to_sign(if revokes {
            Request::Revocation(key)
        } else {
            Request::Roster(team.clone(), vec![key])
        });
        let signed = node.call(|device| match revokes {
            true => device.revoke(&device.plan_revocation(key)?, Vec::new()),
            false => device.sign_roster(team, None, vec![key], WhenStale::Refuse),
        })?;
        let Some(Ok(fact)) = signed else { return Ok(()) };
        node.event("signed on a device", &format!("{fact:?}"));
        if !revokes {
            let is_seen = node.observer.model.holds(&fact);
            node.blame(if is_seen { node.observer.check_signing(&fact, asked_at) } else { Ok(()) })?;
        }
        node.acknowledged(&[fact], &[Intake::Stored])
    }

    fn maintain(&mut self) -> Checked {
        let index = self.running()?;
        if one_in(&mut self.rng, 4) {
            return self.nodes[index].maintain_beside(&self.generator.anything());
        }
        self.nodes[index].maintain(self.rng.usize(1..4))
    }

    fn question(&mut self) -> Checked {
        let index = self.running()?;
        let keys: [Key; 4] = std::array::from_fn(|_| self.any_key());
        let team = self.any_team();
        self.nodes[index].question(&keys, &team).map(drop)
    }

    fn any_team(&mut self) -> Scope {
        scope(TEAMS[self.rng.usize(..TEAMS.len())])
    }

    pub(super) fn any_key(&mut self) -> Key {
        pick(&mut self.rng, &self.generator.actors).key()
    }

    fn fail_soon(&mut self, failure: DiskFault) -> Checked {
        let operations = up_to_bits(&mut self.rng, 6) - 1;
        let node = self.any_node();
        node.event("fault armed", &format!("{failure:?} after {operations}"));
        node.disk.fail_after(operations, failure);
        Ok(())
    }

    fn fail_in_second_copy(&mut self) -> Checked {
        let (operations, failure) =
            (self.rng.usize(..6), *pick(&mut self.rng, &[DiskFault::PowerLoss, DiskFault::Kill]));
        let node = self.any_node();
        node.event("fault armed in the second copy", &format!("{failure:?} after {operations}"));
        node.second_disk.iter().for_each(|disk| disk.fail_after(operations, failure));
        Ok(())
    }

    /// With something to drop, and half the time with a fault at one of its writes.
    fn compact(&mut self) -> Checked {
        let (index, thief) = (self.running()?, pick(&mut self.rng, &self.generator.actors).clone());
        if thief.chain.len() > 2 {
            let facts = [self.generator.abuse(&thief), self.generator.revocation(&thief, None)].concat();
            self.nodes[index].add(&facts)?;
        }
        if self.rng.bool() {
            let failure = *pick(&mut self.rng, &[DiskFault::PowerLoss, DiskFault::Kill, DiskFault::Error]);
            self.nodes[index].event("fault armed in a compaction", &format!("{failure:?}"));
            self.nodes[index].disk.fail_after(self.rng.usize(..48), failure);
        }
        self.nodes[index].compact()
    }

    fn stop(&mut self, how: DiskFault) -> Checked {
        self.any_node().stop(how);
        Ok(())
    }

    fn corrupt(&mut self, corruption: Corruption) -> Checked {
        let needs_backup = matches!(corruption, Corruption::OldFile | Corruption::OldDisk) && self.rng.bool();
        let damage = self.damage;
        let node = self.any_node();
        match damage {
            _ if needs_backup => node.back_up(),
            Damage::AsDrawn | Damage::WithBulletins | Damage::Behind => node.corrupt(corruption),
            Damage::Widened | Damage::AtHome | Damage::Resuming => {
                node.corrupt(corruption.widened(node.observer.calls))
            }
        }
        Ok(())
    }

    fn corrupt_second_copy(&mut self) -> Checked {
        let corruption =
            *pick(&mut self.rng, &[Corruption::FlippedBit, Corruption::Truncation, Corruption::MissingFile]);
        self.any_node().corrupt_second_copy(corruption);
        Ok(())
    }

    fn evict_cache(&mut self) -> Checked {
        let node = self.any_node();
        node.event("cache evicted", "");
        node.disk.evict_cache();
        Ok(())
    }

    fn fill_disk(&mut self) -> Checked {
        let room = self.rng.bool().then(|| up_to_bits(&mut self.rng, 16) - 1);
        let node = self.any_node();
        node.event(if room.is_some() { "disk filled" } else { "disk freed" }, &format!("{room:?}"));
        match room {
            Some(bytes) => node.disk.leave_free(bytes as u64),
            None => node.disk.make_room(),
        }
        Ok(())
    }

    fn wipe(&mut self) -> Checked {
        self.any_node().wipe();
        Ok(())
    }

    /// From a second to hours, in the middle of whatever meetings are open.
    fn sleep(&mut self) -> Checked {
        let time = Duration::from_secs(up_to_bits(&mut self.rng, 15) as u64);
        self.sleep_for(time)
    }

    pub(super) fn sleep_for(&mut self, time: Duration) -> Checked {
        self.env.recorder.event("sleep", format_args!("{time:?}"));
        self.env.time.advance(time);
        self.links.iter_mut().for_each(|link| link.sleep(time));
        self.nodes.iter_mut().try_for_each(|node| node.call(|_| ()).map(drop))
    }

    fn set_date(&mut self) -> Checked {
        let date = self.rng.u32(..);
        let node = self.any_node();
        node.event("date set", &date.to_string());
        node.clock.set_date(date);
        Ok(())
    }
}
