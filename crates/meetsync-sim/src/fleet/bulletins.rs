//! The events of a seed in which bulletins are signed and asked for.

use meetsync::Intake;
use meetsync::fact::{Body, Bulletin, Date, Key, Role};
use meetsync::platform::Clock;

use super::Fleet;
use super::events::Event;
use crate::checks::Checked;
use crate::contract::Request;
use crate::machine::{one_in, pick, up_to_bits};
use crate::world::genesis::GENESIS;

/// With how often each is drawn.
pub(super) const EVENTS: [(Event, usize); 5] = [
    (Fleet::sign_bulletins, 8),
    (Fleet::hand_in_any_bulletin, 4),
    (Fleet::ask_for_dates, 6),
    (Fleet::nudge_date, 1),
    (Fleet::meet, 4),
];

pub(super) const IN_ODD_SEEDS: [Event; 3] =
    [Fleet::hand_in_a_devices_bulletin, Fleet::sign_after_a_full_disk, Fleet::sign_after_a_full_disk];

impl Fleet {
    /// A root has enrolled it, so only its role keeps that from counting.
    fn hand_in_a_devices_bulletin(&mut self) -> Checked {
        let (index, depot) = (self.running()?, GENESIS.member("root-0").enroll("depot", Role::Device, ""));
        let bulletin = depot.sign_on(self.date_near(index), Bulletin::new([0; 32], []).body());
        self.nodes[index].add(&self.env.registry.registered(vec![depot.enrollment(), bulletin]))?;
        self.ask_for_dates_of(index, &[depot.key()])
    }

    /// The first node may sign. A small write-ahead log keeps only the names of some of the keys.
    fn sign_after_a_full_disk(&mut self) -> Checked {
        let stolen = pick(&mut self.rng, &GENESIS.members[9..14]).clone();
        let (facts, node) = (self.generator.revocation(&stolen, None), &mut self.nodes[0]);
        node.add(&stolen.chain)?;
        node.event("disk filled", "");
        node.disk.leave_free(0);
        node.add(&facts)?;
        node.event("disk freed", "");
        node.disk.make_room();
        self.sign_bulletins_on(0)
    }

    fn sign_bulletins(&mut self) -> Checked {
        let index = self.running()?;
        self.sign_bulletins_on(index)
    }

    fn sign_bulletins_on(&mut self, index: usize) -> Checked {
        let node = &mut self.nodes[index];
        let (now, time, fault_count) = (node.clock.date(), self.env.time.now(), node.fault_count());
        node.record.asked_to_sign(Request::Bulletins);
        let signed = match node.call(meetsync::Device::sign_bulletins)? {
            Some(Ok(signed)) => signed,
            Some(Err(error)) => return node.excuse(fault_count, &error),
            None => return Ok(()),
        };
        for fact in signed.iter().filter(|fact| node.observer.model.holds(fact)) {
            node.event("bulletin signed", &format!("{fact:?}"));
            let device = node.device.as_ref().expect("its call has returned");
            node.blame(node.disk.undisturbed(|| node.observer.check_bulletin(device, fact, now, time)))?;
        }
        node.acknowledged(&signed, &vec![Intake::Stored; signed.len()])
    }

    /// By anyone, of any date, listing anyone, and now and then malformed.
    fn hand_in_any_bulletin(&mut self) -> Checked {
        let index = self.running()?;
        let actors = if one_in(&mut self.rng, 3) { &self.generator.actors } else { &GENESIS.members[..6] };
        let author = pick(&mut self.rng, actors).clone();
        let listed: Vec<Key> = (0..self.rng.u8(..4)).map(|_| self.any_key()).collect();
        let mut body = Bulletin::new([self.rng.u8(..); 32], listed).body();
        if let Body::Unknown { bytes, .. } = &mut body {
            bytes.extend(one_in(&mut self.rng, 8).then_some(0));
        }
        let fact = author.sign_on(self.date_near(index), body);
        self.env.registry.register([&fact]);
        self.nodes[index].event("bulletin handed in", &format!("{fact:?}"));
        self.nodes[index].add(&[&author.chain[..], &[fact]].concat())
    }

    fn ask_for_dates(&mut self) -> Checked {
        let index = self.running()?;
        let keys: [Key; 6] = std::array::from_fn(|_| self.any_key());
        self.ask_for_dates_of(index, &keys)
    }

    fn ask_for_dates_of(&mut self, index: usize, keys: &[Key]) -> Checked {
        let within = up_to_bits(&mut self.rng, 14) as Date - 1;
        let node = &mut self.nodes[index];
        node.call(|device| drop(device.status()))?;
        let Some(device) = node.device.as_ref().filter(|_| !node.observer.is_unreadable) else {
            return Ok(());
        };
        let demanding = device.with_news_within(std::time::Duration::from_secs(within.into()));
        for &key in keys {
            let replies = node.disk.undisturbed(|| [device, &demanding].map(|it| it.verdict(&key, None)));
            if let [Ok(plain), strict] = &replies
                && plain.value
            {
                node.event(
                    if strict.is_ok() { "a yes with recent news" } else { "a yes refused for old news" },
                    "",
                );
                node.blame(node.observer.check_date(key, node.clock.date(), plain, (within, strict)))?;
            }
        }
        Ok(())
    }

    fn nudge_date(&mut self) -> Checked {
        let index = self.running()?;
        let (date, node) = (self.date_near(index), &self.nodes[index]);
        node.event("date set", &date.to_string());
        node.clock.set_date(date);
        Ok(())
    }

    fn date_near(&mut self, node: usize) -> Date {
        let offset = up_to_bits(&mut self.rng, 15) as i32;
        self.nodes[node].clock.date().saturating_add_signed(if self.rng.bool() { offset } else { -offset })
    }
}
