//! What a thief signs in order to overflow a device's lists, or to get more than its allowance.

use itertools::Itertools;
use meetsync::fact::{Body, Fact, Role};
use meetsync_testkit::Member;

use super::Generator;
use crate::machine::{one_in, pick, up_to_bits};
use crate::world::genesis::unenrolled;

impl Generator {
    /// One of the schemes below. Those of a key that may not enroll others come to nothing.
    pub fn scheme(&mut self, thief: &Member) -> Vec<Fact> {
        let scheme = *pick(&mut self.rng, &[Self::overstate, Self::fill_puppets, Self::share_a_key]);
        scheme(self, thief).into_iter().unique_by(Fact::id).collect()
    }

    /// Enrolls one puppet again and again, with differing figures and roles, and has it sign all the while.
    fn overstate(&mut self, thief: &Member) -> Vec<Fact> {
        let (first, mut facts) = (self.puppet(thief), Vec::new());
        let times = if one_in(&mut self.rng, 30) { 70 } else { up_to_bits(&mut self.rng, 3) };
        for left in (0..times).rev() {
            let allowance_mb = *pick(&mut self.rng, &[0, 0, 1, 1000, u32::MAX]);
            let role = self.role_below(thief);
            let again = thief.amend_on(self.rng.u32(..), &first, |terms| {
                (terms.allowance_mb, terms.role) = (allowance_mb, role);
            });
            self.keep(again.chain.last());
            facts.extend(if left < 4 { self.ballast(&again) } else { again.chain });
        }
        [first.chain, facts].concat()
    }

    /// Several puppets, of which each signs nothing or enough to fill a small allowance.
    fn fill_puppets(&mut self, thief: &Member) -> Vec<Fact> {
        let mut facts = Vec::new();
        for _ in 0..self.rng.usize(2..=6) {
            let puppet = self.puppet(thief);
            facts.extend((0..self.rng.u8(..3)).flat_map(|_| self.ballast(&puppet)));
            facts.extend(puppet.chain);
        }
        facts
    }

    /// Gives one key many sponsors, revokes some of them, and perhaps the key.
    fn share_a_key(&mut self, thief: &Member) -> Vec<Fact> {
        let (key, mut facts) = (self.fresh_key(), Vec::new());
        for left in (0..self.rng.usize(2..=6)).rev() {
            let sponsor = self.puppet(thief);
            let enrolled = self.admit(&sponsor, &key);
            facts.extend(if self.rng.bool() { self.ballast(&enrolled) } else { enrolled.chain.clone() });
            if self.rng.bool() {
                facts.extend(self.revocation(&sponsor, Some(thief)));
            }
            if left == 0 && self.rng.bool() {
                facts.extend(self.revocation(&enrolled, None));
            }
        }
        facts
    }

    /// Keys that have revoked themselves: those revocations, and then enrollments of them below `thief`.
    pub fn revoked_recruits(&mut self, thief: &Member) -> [Vec<Fact>; 2] {
        let (mut revocations, mut enrollments) = (Vec::new(), thief.chain.clone());
        for _ in 0..self.rng.u8(1..=6) {
            let key = self.fresh_key();
            revocations.push(self.plain_revocation(&key, &key));
            enrollments.extend(self.admit(thief, &key).chain.pop());
        }
        [revocations, enrollments]
    }

    /// A key that has a live sponsor behind some dead ones, in three parts: what makes it trusted, its revocation,
    /// and that of its live sponsor.
    pub fn hidden_slot(&mut self, thief: &Member) -> [Vec<Fact>; 3] {
        let (key, mut facts) = (self.fresh_key(), Vec::new());
        for _ in 0..self.rng.u8(..6) {
            let dead = self.admin_below(thief);
            let first = self.admit_as(&dead, &key, Role::Admin);
            facts.extend_from_slice(&first.chain);
            for date in 1..up_to_bits(&mut self.rng, 4) as u32 {
                facts.extend(dead.amend_on(date, &first, |_| ()).chain.pop());
                self.keep(facts.last());
            }
            facts.push(self.plain_revocation(thief, &dead));
        }
        let sponsor = self.admin_below(thief);
        facts.extend(self.admit(&sponsor, &key).chain);
        [facts, vec![self.plain_revocation(&key, &key)], vec![self.plain_revocation(thief, &sponsor)]]
    }

    /// More revoked admins than a device tells of unasked.
    pub fn smoke_screen(&mut self, thief: &Member) -> Vec<Fact> {
        let mut facts = Vec::new();
        for _ in 0..9 {
            let puppet = self.admin_below(thief);
            facts.extend(
                puppet.chain.last().cloned().into_iter().chain([self.plain_revocation(thief, &puppet)]),
            );
        }
        facts
    }

    fn plain_revocation(&mut self, author: &Member, target: &Member) -> Fact {
        let revocation = author.revoke_on(0, target, &[]);
        self.keep(Some(&revocation));
        revocation
    }

    /// It is no actor, so that later events are not all about such keys.
    fn admin_below(&mut self, thief: &Member) -> Member {
        let key = self.fresh_key();
        self.admit_as(thief, &key, Role::Admin)
    }

    fn puppet(&mut self, thief: &Member) -> Member {
        let key = self.fresh_key();
        self.admit(thief, &key)
    }

    fn fresh_key(&self) -> Member {
        unenrolled(&format!("extra-{}-{}", self.actors.len(), self.facts.len()))
    }

    fn admit(&mut self, sponsor: &Member, key: &Member) -> Member {
        let role = self.role_below(sponsor);
        let enrolled = self.admit_as(sponsor, key, role);
        self.actors.push(enrolled.clone());
        enrolled
    }

    fn admit_as(&mut self, sponsor: &Member, key: &Member, role: Role) -> Member {
        let enrolled = sponsor.recruit_on(0, key, role);
        self.keep(enrolled.chain.last());
        enrolled
    }

    fn role_below(&mut self, sponsor: &Member) -> Role {
        match sponsor.role() {
            Role::Admin => *pick(&mut self.rng, &[Role::Admin, Role::Admin, Role::Device, Role::Subkey]),
            Role::Device | Role::Subkey => Role::Subkey,
        }
    }

    /// A fact that only takes room, after its author's chain.
    fn ballast(&mut self, author: &Member) -> Vec<Fact> {
        let bytes = vec![0; self.rng.usize(..2500)];
        self.sign(author, Body::Unknown { kind: u8::MAX, bytes })
    }
}
