//! Signs backlogs of rosters, and contested versions at the top of them.

use meetsync::fact::{Body, Fact, Key, Role, Roster};
use meetsync_testkit::{Member, Model, scope};

use super::Generator;
use super::genesis::{GENESIS, TEAMS, unenrolled};
use crate::machine::{one_in, pick};

impl Generator {
    /// Old versions for every team. Their lists are long, so that few facts take long to cross.
    pub fn long_history(&mut self) -> Vec<Fact> {
        let mut facts = Vec::new();
        for team in TEAMS {
            let admin = self.admin_of(team);
            facts.extend_from_slice(&admin.chain);
            for _ in 0..self.rng.usize(6..12) {
                facts.extend(self.long_roster(&admin, team, self.facts.len() as u64, 60).pop());
            }
        }
        facts
    }

    /// Short rosters of a few versions above all of those, each after its chain. Conflicts are common, and so are keys that
    /// sign under two sponsors.
    pub fn latest_rosters(&mut self) -> Vec<Vec<Fact>> {
        let (lowest, mut all) = (self.facts.len() as u64, Vec::new());
        for team in TEAMS {
            let mut admins = vec![self.admin_of(team), self.admin_of(team)];
            if one_in(&mut self.rng, 3) {
                let key = self.new_key();
                admins = admins.iter().map(|sponsor| self.admit_admin(sponsor, &key, team)).collect();
            }
            for _ in 0..self.rng.usize(1..=4) {
                let (admin, version) = (pick(&mut self.rng, &admins).clone(), lowest + self.rng.u64(..3));
                all.push(self.short_roster(&admin, team, version));
            }
        }
        all
    }

    /// A new admin's highest roster after her chain, and her revocation. So many `puppets` are enrolled beside her, and revoked.
    pub fn fallen_admin(&mut self, puppets: usize) -> (Vec<Fact>, Fact, [Vec<Fact>; 2]) {
        let team = *pick(&mut self.rng, &TEAMS);
        let (sponsor, mut others) = (self.admin_of(team), [Vec::new(), Vec::new()]);
        others[0].extend_from_slice(&sponsor.chain);
        for _ in 0..puppets {
            let puppet = sponsor.recruit_on(0, &self.new_key(), Role::Admin);
            let facts = [puppet.enrollment(), sponsor.revoke_on(0, &puppet, &[])];
            for (list, fact) in others.iter_mut().zip(facts) {
                self.keep(Some(&fact));
                list.push(fact);
            }
        }
        let admin = self.admit_admin(&sponsor, &self.new_key(), team);
        let revocation = admin.revoke_on(0, &admin, &[]);
        self.keep(Some(&revocation));
        (self.short_roster(&admin, team, self.facts.len() as u64 + 1000), revocation, others)
    }

    /// One key's highest roster under one sponsor, its lower one under another, and the revocation of the first sponsor.
    /// The lower one is long, so that a short meeting may leave it behind.
    pub fn rosters_under_two_sponsors(&mut self) -> [Vec<Fact>; 3] {
        let team = *pick(&mut self.rng, &TEAMS);
        let above = self.admin_of(team);
        let sponsors = [0, 1].map(|_| self.admit_admin(&above, &self.new_key(), team));
        let key = self.new_key();
        let [first, second] = sponsors.each_ref().map(|sponsor| self.admit_admin(sponsor, &key, team));
        let version = self.facts.len() as u64;
        let higher = [second.chain.clone(), self.short_roster(&first, team, version + 1)].concat();
        [higher, self.long_roster(&second, team, version, 800), self.revocation(&sponsors[0], Some(&above))]
    }

    fn long_roster(&mut self, admin: &Member, team: &str, version: u64, members: usize) -> Vec<Fact> {
        let members = Vec::from_iter((0..members).map(|_| Key(std::array::from_fn(|_| self.rng.u8(..)))));
        self.sign(admin, Body::Roster(Roster::new(scope(team), version, members)))
    }

    fn new_key(&self) -> Member {
        unenrolled(&format!("extra-admin-{}", self.facts.len()))
    }

    /// Of one who has signed a roster among `facts`, unless she is a root or a coordinator.
    pub fn revocation_of_signer(&mut self, facts: &[Fact]) -> Vec<Fact> {
        let has_signed = |actor: &&Member| {
            actor.chain.len() > 1
                && facts.iter().any(|it| it.as_roster().is_some() && it.via() == Some(actor.via()))
        };
        let signers = Vec::from_iter(self.actors.iter().filter(has_signed).cloned());
        let signer = (!signers.is_empty()).then(|| pick(&mut self.rng, &signers));
        signer.map(|signer| self.revocation(signer, Some(signer))).unwrap_or_default()
    }

    fn short_roster(&mut self, admin: &Member, team: &str, version: u64) -> Vec<Fact> {
        let members = [0, 1].map(|_| pick(&mut self.rng, &GENESIS.members).key());
        self.sign(admin, Body::Roster(Roster::new(scope(team), version, members)))
    }

    fn admit_admin(&mut self, sponsor: &Member, key: &Member, team: &str) -> Member {
        let admin = sponsor.enroll_on(0, key, Role::Admin, scope(team), Default::default());
        self.keep(admin.chain.last());
        self.actors.push(admin.clone());
        admin
    }

    /// One of the first admins.
    fn admin_of(&mut self, team: &str) -> Member {
        let fits =
            |it: &&Member| it.role() == Role::Admin && !it.is_stranger() && it.scope.holds(&scope(team));
        (*pick(&mut self.rng, &Vec::from_iter(GENESIS.members.iter().filter(fits)))).clone()
    }
}

/// Whether `held` has the same list as `roster` under the same version, signed by the same `chain`. The two are one
/// document, and are live or cut off together.
pub fn repeats_held(held: &Model, roster: &Fact, chain: &[Key]) -> bool {
    held.valid
        .values()
        .any(|it| it.as_roster() == roster.as_roster() && held.chain(it).eq(chain.iter().copied()))
}
