//! Signs the facts of one seed: mostly ones that their authors may sign, and some that they may not.

use fastrand::Rng;
use itertools::Itertools;
use meetsync::fact::limits::MAX_CHAIN;
use meetsync::fact::{Body, Fact, Guardians, Key, Revocation, Role, Roster, Signature};
use meetsync_testkit::{Member, scope};

use super::Registry;
use super::genesis::{GENESIS, TEAMS};
use crate::machine::{one_in, pick};
use crate::world::genesis::unenrolled;

pub struct Generator {
    pub(super) rng: Rng,
    registry: Registry,
    /// Everyone who has been enrolled, validly or not, once for each enrollment.
    pub actors: Vec<Member>,
    /// All that has been signed, pools apart.
    pub facts: Vec<Fact>,
}

impl Generator {
    pub fn new(rng: Rng, registry: Registry) -> Self {
        let facts = GENESIS.members.iter().filter_map(|member| member.chain.last().cloned()).collect_vec();
        registry.register(&facts);
        Self { rng, registry, actors: GENESIS.members.clone(), facts }
    }

    /// A new fact, after the enrollments above it.
    pub fn anything(&mut self) -> Vec<Fact> {
        if one_in(&mut self.rng, 12) {
            return self.of_a_later_version();
        }
        let author = self.actor(|actor| actor.role() == Role::Admin);
        match self.rng.u8(..10) {
            0..4 => self.roster(&author),
            4..8 => self.enrollment(&author),
            // Most revocations spare the genesis keys, or few fleets would have anyone left to meet.
            _ => {
                let target = self.actor(|actor| actor.name.starts_with("extra"));
                self.revocation(&target, None)
            }
        }
    }

    /// What a thief does with a key: backdated rosters, keys of its own, and revenge on those below.
    pub fn abuse(&mut self, stolen: &Member) -> Vec<Fact> {
        let victim = self.actor(|actor| actor.chain.iter().any(|link| link.author() == stolen.key()));
        [self.roster(stolen), self.enrollment(stolen), self.revocation(&victim, Some(stolen))].concat()
    }

    /// By the key itself, one above it or its guardians, unless `author` is given. It comes after the key's chain,
    /// and sometimes with a notice or only within one.
    pub fn revocation(&mut self, target: &Member, author: Option<&Member>) -> Vec<Fact> {
        let roots =
            GENESIS.members[..3].iter().map(Member::key).filter(|root| *root != target.key()).collect();
        let guardians: Vec<Key> = target.terms().map_or(roots, |e| e.guardians.keys.clone());
        let entitled = |actor: &Member| {
            let key = actor.key();
            key == target.key() || guardians.contains(&key) || target.chain.iter().any(|e| e.author() == key)
        };
        let author = author.cloned().unwrap_or_else(|| self.actor(entitled));
        // Some keys are enrolled too deep, and a path of consents that long cannot be encoded.
        let links_between = target.chain.iter().rev().position(|link| link.author() == author.key());
        let is_too_far = links_between.is_some_and(|links| links >= MAX_CHAIN);
        let author = if is_too_far { target.clone() } else { author };
        let known = |key: &Key| self.actors.iter().find(|actor| actor.key() == *key);
        let cosigners =
            guardians.iter().filter_map(known).filter(|_| !one_in(&mut self.rng, 8)).collect_vec();
        let revocation = author.revoke_on(self.rng.u32(..), target, &cosigners);
        self.keep(Some(&revocation));
        let mut facts = target.chain.clone();
        if one_in(&mut self.rng, 3) {
            let herald = if one_in(&mut self.rng, 4) { self.actor(|_| true) } else { author };
            let notice = herald.notice_on(self.rng.u32(..), &revocation);
            self.keep(Some(&notice));
            facts.extend(herald.chain.into_iter().chain([notice]));
            if self.rng.bool() {
                return facts;
            }
        }
        [facts, vec![revocation]].concat()
    }

    /// Few versions and few members, so that conflicts and repeats are common.
    fn roster(&mut self, author: &Member) -> Vec<Fact> {
        let team = self.team_of(author);
        let members =
            (0..self.rng.u8(..4)).map(|_| self.actor(|a| a.scope == scope(team)).key()).collect_vec();
        let version = if one_in(&mut self.rng, 30) { u64::MAX } else { self.rng.u64(..5) };
        self.sign(author, Body::Roster(Roster::new(scope(team), version, members)))
    }

    fn enrollment(&mut self, admin: &Member) -> Vec<Fact> {
        let role = *pick(&mut self.rng, &[Role::Admin, Role::Device, Role::Subkey]);
        let sponsor =
            if role == Role::Subkey { self.actor(|a| a.role() == Role::Device) } else { admin.clone() };
        let is_second_sponsor = one_in(&mut self.rng, 3);
        let key = match is_second_sponsor {
            true => self.actor(|actor| !actor.is_stranger()),
            false => unenrolled(&format!("extra-{}", self.actors.len())),
        };
        let guardians = (0..self.rng.u8(..3)).map(|_| self.actor(|_| true).key()).unique().collect_vec();
        let quorum = self.rng.usize(guardians.len().min(1)..=guardians.len()) as u8;
        let scope = if self.rng.bool() { sponsor.scope.clone() } else { scope(self.team_of(&sponsor)) };
        let enrolled = sponsor.enroll_on(0, &key, role, scope, Guardians::new(guardians, quorum));
        self.keep(enrolled.chain.last());
        self.actors.push(enrolled.clone());
        let mut facts = enrolled.chain.clone();
        if one_in(&mut self.rng, 6) {
            let (label, allowance_mb) = ("Zoë's tablet".parse().ok(), self.rng.u32(..3));
            let again = sponsor.amend_on(self.rng.u32(..), &enrolled, |terms| {
                (terms.label, terms.allowance_mb) = (label, allowance_mb);
            });
            self.keep(again.chain.last());
            facts.extend(again.chain.last().cloned());
        }
        facts
    }

    /// A fact of an unknown kind, which any key may sign.
    fn of_a_later_version(&mut self) -> Vec<Fact> {
        let author = self.actor(|_| true);
        let bytes = (0..self.rng.u8(..)).map(|_| self.rng.u8(..)).collect();
        let kind = self.rng.u8(5..);
        self.sign(&author, Body::Unknown { kind, bytes })
    }

    /// Bytes with a bad signature in them: mostly a real fact with a bit changed, or with another's signature.
    pub fn forgery(&mut self) -> Vec<u8> {
        if one_in(&mut self.rng, 4) {
            return self.false_proof().bytes().to_vec();
        }
        let (fact, other) = (pick(&mut self.rng, &self.facts), pick(&mut self.rng, &self.facts));
        let mut bytes = fact.bytes().to_vec();
        let at = self.rng.usize(..bytes.len());
        if fact != other && one_in(&mut self.rng, 3) {
            bytes.splice(bytes.len() - size_of::<Signature>().., other.signature().0);
        } else {
            bytes[at] ^= 1 << self.rng.u8(..8);
        }
        bytes
    }

    /// A well-signed revocation, or a notice of one, whose consent is another key's.
    fn false_proof(&mut self) -> Fact {
        let (sponsor, own) = (GENESIS.member("admin-c"), GENESIS.member("phone-c1"));
        let Revocation { proof, .. } =
            Revocation::by(sponsor.key(), own.key(), GENESIS.terms(), &own.chain, []);
        let key = GENESIS.member(pick::<&str>(&mut self.rng, &["phone-a1", "phone-c2", "north"])).key();
        let revocation = sponsor.sign_on(self.rng.u32(..), Body::Revocation(Revocation { key, proof }));
        if self.rng.bool() { sponsor.notice_on(0, &revocation) } else { revocation }
    }

    /// Nearly always one that `fits`.
    fn actor(&mut self, fits: impl Fn(&Member) -> bool) -> Member {
        let fitting = self.actors.iter().filter(|actor| fits(actor)).collect_vec();
        if fitting.is_empty() || one_in(&mut self.rng, 12) {
            pick(&mut self.rng, &self.actors).clone()
        } else {
            (*pick(&mut self.rng, &fitting)).clone()
        }
    }

    fn team_of(&mut self, admin: &Member) -> &'static str {
        let own = TEAMS.into_iter().filter(|team| admin.scope.holds(&scope(team))).collect_vec();
        let teams = if own.is_empty() || one_in(&mut self.rng, 12) { &TEAMS[..] } else { &own };
        teams[self.rng.usize(..teams.len())]
    }

    pub(super) fn sign(&mut self, author: &Member, body: Body) -> Vec<Fact> {
        let fact = author.sign_on(self.rng.u32(..), body);
        self.keep(Some(&fact));
        [&author.chain[..], &[fact]].concat()
    }

    pub(super) fn keep(&mut self, fact: Option<&Fact>) {
        self.registry.register(fact);
        self.facts.extend(fact.cloned());
    }
}
