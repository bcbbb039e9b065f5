//! What thieves do with a stolen device: sign, talk in meetings, and time their facts against other meetings.

use meetsync::fact::Fact;
use meetsync_testkit::Member;

use super::Fleet;
use crate::checks::Checked;
use crate::link::LinkFaults;
use crate::link::liar::Lie;
use crate::machine::{one_in, pick, up_to_bits};
use crate::world::genesis::GENESIS;
use crate::world::pools::{DEAD_SPONSORS, MANY_REVOKED};

impl Fleet {
    /// A thief abuses a node's key and carries on meeting, while its revocation starts out somewhere else.
    pub(super) fn steal(&mut self) -> Checked {
        let (thief, carrier) = (self.running()?, self.running()?);
        let stolen = self.nodes[thief].member.clone();
        self.nodes[thief].event("theft", &format!("reported to {}", self.nodes[carrier].name()));
        self.nodes[thief].add(&self.generator.abuse(&stolen))?;
        self.nodes[carrier].add(&self.generator.revocation(&stolen, None))
    }

    /// A thief signs a scheme and takes it to a victim, on a device that is honest or lies.
    pub(super) fn scheme(&mut self) -> Checked {
        let (carrier, stolen) = (self.running()?, self.stolen_key());
        let facts = self.generator.scheme(&stolen);
        self.nodes[carrier].event("scheme", &format!("by {}: {facts:?}", stolen.name));
        self.nodes[carrier].add(&facts)?;
        let lie = *pick(&mut self.rng, &[Lie::Eavesdrop, Lie::Eavesdrop, Lie::Plant, Lie::Repeat]);
        self.talk(carrier, None, lie, &facts)
    }

    /// A victim holds a key with very many dead sponsors, and a thief goes on and on about that key.
    pub(super) fn harp_on_an_unattached(&mut self) -> Checked {
        // Its facts cost as much as all the rest of a seed.
        if !one_in(&mut self.rng, 8) {
            return Ok(());
        }
        let (victim, thief) = (self.running()?, self.running()?);
        self.env.registry.register(DEAD_SPONSORS.facts.iter().chain([&DEAD_SPONSORS.revocation]));
        self.nodes[victim].event("key with many dead sponsors", "");
        self.nodes[victim].add(&DEAD_SPONSORS.facts)?;
        self.talk(thief, Some(victim), Lie::Repeat, std::slice::from_ref(&DEAD_SPONSORS.revocation))
    }

    /// One side of a meeting holds some revocations, and the enrollments of their keys come in the middle of it.
    pub(super) fn enroll_revoked_keys(&mut self) -> Checked {
        let (stolen, [holder, other, third]) =
            (self.stolen_key(), [self.running()?, self.running()?, self.running()?]);
        let [revocations, enrollments] = self.generator.revoked_recruits(&stolen);
        self.nodes[holder].event("revoked keys enrolled late", &format!("{revocations:?} {enrollments:?}"));
        self.nodes[holder].add(&revocations)?;
        let is_by_meeting = third != holder && third != other && self.rng.bool();
        if is_by_meeting {
            self.nodes[third].add(&enrollments)?;
            [holder, other]
                .into_iter()
                .try_for_each(|node| self.start_meeting([third, node], LinkFaults::default()))?;
        }
        let pair = if self.rng.bool() { [holder, other] } else { [other, holder] };
        self.start_meeting(pair, LinkFaults::default())?;
        if !is_by_meeting {
            (0..self.rng.u8(1..4)).try_for_each(|_| self.step_links())?;
            for node in [holder, other] {
                (1..up_to_bits(&mut self.rng, 2)).try_for_each(|_| self.step_links())?;
                self.nodes[node].add(&enrollments)?;
            }
        }
        Ok(())
    }

    /// Both sides of a meeting have trusted a key. One has just got its revocation, behind a screen of others, and
    /// may get that of the key's sponsor in the middle of the meeting.
    pub(super) fn hide_a_revocation(&mut self) -> Checked {
        let (stolen, holder, other) = (self.stolen_key(), self.running()?, self.running()?);
        if holder == other || !one_in(&mut self.rng, 3) {
            return Ok(());
        }
        let is_herd = one_in(&mut self.rng, 4);
        let [enrollments, revocation, of_sponsor] = match is_herd {
            true => MANY_REVOKED.clone().map(|facts| self.env.registry.registered(facts)),
            false => self.generator.hidden_slot(&stolen),
        };
        self.nodes[holder].event("revocation hidden", &format!("{:?}", revocation[0]));
        [holder, other].into_iter().try_for_each(|node| self.nodes[node].add(&enrollments))?;
        self.nodes[holder].add(&[revocation.clone(), self.generator.smoke_screen(&stolen)].concat())?;
        let pair = if self.rng.bool() { [holder, other] } else { [other, holder] };
        self.start_meeting(pair, LinkFaults::default())?;
        // Of the many revoked keys, until the first have crossed.
        for _ in 0..if is_herd { 12 } else { self.rng.u8(1..6) } {
            if !revocation.iter().any(|fact| self.nodes[other].observer.model.holds(fact)) {
                self.step_links()?;
            }
        }
        match is_herd || self.rng.bool() {
            true => self.nodes[holder].add(&[of_sponsor, self.generator.smoke_screen(&stolen)].concat()),
            false => self.nodes[holder].maintain(20),
        }
    }

    fn talk(&mut self, thief: usize, victim: Option<usize>, lie: Lie, material: &[Fact]) -> Checked {
        let (victim, lying_end) = (victim.map_or_else(|| self.running(), Ok)?, self.rng.usize(..2));
        let pair = if lying_end == 0 { [thief, victim] } else { [victim, thief] };
        let material = material.iter().map(|fact| fact.bytes().to_vec()).collect();
        self.start_meeting(
            pair,
            LinkFaults { lie, material, lying_end: Some(lying_end), ..LinkFaults::default() },
        )
    }

    pub(super) fn stolen_key(&mut self) -> Member {
        GENESIS
            .member(pick::<&str>(&mut self.rng, &["south", "admin-a", "admin-b", "admin-c", "phone-b1"]))
            .clone()
    }
}
