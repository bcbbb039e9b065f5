//! All that can happen to a fleet with partial devices.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use meetsync::fact::{Body, Fact, Guardians, Role};
use meetsync::platform::MemoryDisk;
use meetsync::{Intake, Provenance};
use meetsync_testkit::Member;
use meetsync_testkit::disk::{DiskFault, Image};

use super::{DEPOTS, Fleet, any_scope};
use crate::checks::Checked;
use crate::machine::{one_in, pick, up_to_bits};
use crate::world::genesis::{GENESIS, unenrolled};

type Event = fn(&mut Fleet) -> Checked;

/// With how often each is drawn.
const ORDINARY: [(Event, usize); 5] = [
    (Fleet::sign_anything, 6),
    (Fleet::do_a_teams_work, 6),
    (Fleet::meet, 10),
    (Fleet::maintain, 3),
    (Fleet::ask, 2),
];

const TROUBLES: [Event; 10] = [
    Fleet::kill,
    Fleet::fail_soon,
    Fleet::fill_disk,
    Fleet::wipe,
    Fleet::lose_a_file,
    Fleet::provision,
    Fleet::change_keep,
    Fleet::flood,
    Fleet::hand_over,
    Fleet::sleep,
];

pub fn draw_mix(rng: &mut Rng) -> Vec<Event> {
    let ordinary = ORDINARY.into_iter().flat_map(|(event, times)| std::iter::repeat_n(event, times));
    ordinary.chain(TROUBLES.into_iter().filter(|_| rng.bool())).collect()
}

impl Fleet {
    fn hand_in(&mut self, mut facts: Vec<Fact>) -> Checked {
        self.rng.shuffle(&mut facts);
        self.handed_in.extend(facts.iter().cloned());
        let index = self.running();
        let phone = &mut self.phones[index];
        let intakes = phone.device.as_ref().and_then(|device| device.add_facts(&facts).ok());
        phone.has_failed_an_import |=
            phone.device.is_some() && intakes.is_none() && facts.iter().any(Fact::can_change_a_roster);
        let intakes: Vec<_> = facts.into_iter().zip(intakes.unwrap_or_default()).collect();
        let stored =
            intakes.iter().filter(|(_, intake)| *intake == Intake::Stored && phone.disk.halted().is_none());
        phone.acknowledged.extend(stored.map(|(fact, _)| fact.clone()));
        self.event("facts added", index, intakes);
        Ok(())
    }

    fn sign_anything(&mut self) -> Checked {
        let facts = (0..up_to_bits(&mut self.rng, 2)).flat_map(|_| self.generator.anything()).collect();
        self.hand_in(facts)
    }

    /// A subkey, which may be a known key or be revoked, and a roster that lists its device, perhaps in another team.
    fn do_a_teams_work(&mut self) -> Checked {
        let (admin, device) = (self.any_of(5..9), self.any_of(9..14));
        let known = pick(&mut self.rng, &self.generator.actors[DEPOTS + 1..]).clone();
        let is_known = one_in(&mut self.rng, 3);
        let key = if is_known { known } else { self.fresh_key() };
        let subkey = self.enroll(device, &key, Role::Subkey, device);
        let listed = [device.key(), self.any_of(9..14).key()].into_iter().take(self.rng.usize(1..=2));
        let roster = admin.roster_on(0, self.generator.actors.len() as u64, listed);
        let mut facts = [&admin.chain[..], &subkey.chain, &[roster]].concat();
        facts.extend((!is_known && self.rng.bool()).then(|| device.revoke(&subkey)));
        self.hand_in(facts)
    }

    /// A successor enrolls an admin's keys again, and the leaver is revoked. The two may reach different devices.
    fn hand_over(&mut self) -> Checked {
        let leaver = self.any_of(3..9);
        let sponsor_of = |member: &Member| member.chain.last().map(Fact::author);
        let sponsor =
            GENESIS.members.iter().find(|it| Some(it.key()) == sponsor_of(leaver)).expect("it has one");
        let successor = self.enroll(sponsor, &self.fresh_key(), Role::Admin, leaver);
        let mut facts = successor.chain.clone();
        let handed = GENESIS.members.iter().filter(|member| sponsor_of(member) == Some(leaver.key()));
        for member in handed.clone() {
            facts.push(self.enroll(&successor, member, member.role(), member).enrollment());
        }
        facts.push(successor.roster_on(0, self.generator.actors.len() as u64, handed.map(Member::key)));
        self.recorder.count("handover");
        self.hand_in(facts)?;
        self.hand_in(vec![sponsor.revoke(leaver)])
    }

    fn flood(&mut self) -> Checked {
        let (admin, key) = (self.any_of(5..9), unenrolled(&format!("thief-{}", self.flooders.len())));
        let thief = admin.recruit_on(0, &key, Role::Device);
        self.flooders.push(thief.key());
        self.recorder.count("flood");
        for _ in 0..2 {
            let junk =
                |_| thief.sign_on(self.rng.u32(..), Body::Unknown { kind: u8::MAX, bytes: vec![0; 2000] });
            let mut facts: Vec<Fact> = (0..24).map(junk).chain(thief.chain.clone()).collect();
            facts.extend(one_in(&mut self.rng, 4).then(|| admin.revoke(&thief)));
            self.hand_in(facts)?;
        }
        Ok(())
    }

    /// Of the genesis members: 3 and 4 are coordinators, 5 to 8 team admins, and 9 to 13 devices.
    fn any_of(&mut self, places: std::ops::Range<usize>) -> &'static Member {
        pick(&mut self.rng, &GENESIS.members[places])
    }

    fn fresh_key(&self) -> Member {
        unenrolled(&format!("extra-{}", self.generator.actors.len()))
    }

    fn enroll(&mut self, sponsor: &Member, key: &Member, role: Role, in_scope_of: &Member) -> Member {
        let enrolled = sponsor.enroll_on(0, key, role, in_scope_of.scope.clone(), Guardians::default());
        self.generator.actors.push(enrolled.clone());
        enrolled
    }

    fn meet(&mut self) -> Checked {
        let ends = [self.running(), self.running()];
        if ends[0] != ends[1] && self.links.len() < 4 {
            let link = self.link(ends);
            self.links.extend(link);
        }
        Ok(())
    }

    fn maintain(&mut self) -> Checked {
        let index = self.running();
        self.phones[index].maintain();
        Ok(())
    }

    fn ask(&mut self) -> Checked {
        let index = self.running();
        self.question(index)
    }

    fn sleep(&mut self) -> Checked {
        self.links.clear();
        self.time.advance(Duration::from_secs(up_to_bits(&mut self.rng, 18) as u64));
        Ok(())
    }

    fn kill(&mut self) -> Checked {
        let (index, how) = (self.running(), *pick(&mut self.rng, &[DiskFault::Kill, DiskFault::PowerLoss]));
        self.stop(index, how);
        Ok(())
    }

    fn fail_soon(&mut self) -> Checked {
        let fault = *pick(&mut self.rng, &[DiskFault::Kill, DiskFault::PowerLoss, DiskFault::Error]);
        let (index, operations) = (self.running(), up_to_bits(&mut self.rng, 6) - 1);
        self.event("fault armed", index, (fault, operations));
        self.phones[index].has_had_disk_trouble = true;
        self.phones[index].disk.fail_after(operations, fault);
        Ok(())
    }

    fn fill_disk(&mut self) -> Checked {
        let (index, room) = (self.running(), up_to_bits(&mut self.rng, 16) as u64 - 1);
        self.event("disk filled", index, room);
        self.phones[index].has_had_disk_trouble = true;
        self.phones[index].disk.leave_free(room);
        Ok(())
    }

    /// Any device but a depot.
    fn stopped(&mut self, what: &'static str) -> Option<usize> {
        let index =
            Some(self.running()).filter(|index| *index >= DEPOTS && self.phones[*index].device.is_some())?;
        self.stop(index, DiskFault::Kill);
        self.event(what, index, ());
        self.phones[index].disk.stop_failing();
        self.phones[index].disk.make_room();
        Some(index)
    }

    fn lose_past(&mut self, index: usize, left: Image) {
        let phone = &mut self.phones[index];
        phone.disk.restore(left);
        (phone.has_lost_past, phone.round, phone.acknowledged, phone.witnesses) =
            (true, None, Vec::new(), Default::default());
    }

    fn wipe(&mut self) -> Checked {
        self.stopped("wipe").into_iter().for_each(|index| self.lose_past(index, Image::new()));
        Ok(())
    }

    /// The repair must not make a whole store of a partial one.
    fn lose_a_file(&mut self) -> Checked {
        let Some(index) = self.stopped("file lost") else { return Ok(()) };
        let mut image = self.phones[index].disk.image();
        if self.rng.bool() {
            image.remove("manifest");
            self.lose_past(index, image);
        } else {
            image.retain(|name, _| !name.starts_with("index"));
            self.phones[index].disk.restore(image);
        }
        Ok(())
    }

    fn provision(&mut self) -> Checked {
        let (source, snapshot) = (self.running(), Arc::new(MemoryDisk::default()));
        let word = self.phones[source].as_witness();
        if self.phones[source].device.as_ref().is_some_and(|device| device.snapshot(&*snapshot).is_ok())
            && let Some(index) = self.stopped("provisioning")
        {
            self.lose_past(index, Image::new());
            let phone = &mut self.phones[index];
            let provenance = *pick(&mut self.rng, &[Provenance::ThisMachine, Provenance::Outside]);
            meetsync::provision(&phone.platform, snapshot, provenance, &phone.settings, &mut |_, _| ())
                .expect("the snapshot is sound, and the disk works");
            phone.witnesses.extend(word);
        }
        Ok(())
    }

    /// Adds a scope, or tries another in place of all. The judge goes by whatever the device accepts.
    fn change_keep(&mut self) -> Checked {
        let Some(index) = self.stopped("keep changed") else { return Ok(()) };
        let (phone, scope) = (&mut self.phones[index], any_scope(&mut self.rng));
        let (before, is_wider) = (phone.settings.keep.clone(), !phone.keeps(&scope));
        // With its manifest lost too, nothing would say what it has kept. That is limit C.
        if one_in(&mut self.rng, 3) && phone.disk.image().contains_key("manifest") {
            phone.settings.keep.clear();
        }
        phone.settings.keep.push(scope);
        phone.start();
        if phone.device.is_none() {
            phone.settings.keep = before;
        } else if is_wider {
            phone.round = None;
        }
        Ok(())
    }
}
