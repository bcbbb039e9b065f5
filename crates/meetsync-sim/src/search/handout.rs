//! Which facts each traveller is handed before the meetings, and in what order.
//!
//! The order matters, since devices favour the keys that they have known longest and the revocations that
//! came last.

use std::collections::HashSet;

use itertools::Itertools;
use meetsync_testkit::Member;

use super::device::{Fact, FactId, Role};
use super::junk::{JunkItem, JunkSigner, Setting};
use super::network::{Enrolled, HONEST, Seat, TEAMS};
use super::shape::{Flood, Holders, Lookalike, RevokedOn, Revoker, Shape, Thief};

/// Facts that a traveller gets in one go.
pub struct Batch {
    pub facts: Vec<Fact>,
    pub is_junk: bool,
}

/// A sound shape with all its facts signed.
pub struct Handout<'a> {
    shape: &'a Shape,
    pub revocation: Fact,
    pub news: Vec<Fact>,
    later: Vec<Fact>,
    /// With the items of each thief in the gang.
    floods: Vec<(&'a Flood, Vec<Vec<JunkItem>>)>,
}

impl<'a> Handout<'a> {
    pub fn sign(shape: &'a Shape, signer: &JunkSigner) -> Self {
        let (revoker, cosigners) = revokers(shape.target, shape.revoker);
        let mut floods = Vec::new();
        for (index, thief) in shape.thieves.iter().enumerate() {
            for flood in &thief.floods {
                let sign = |alone: Thief| {
                    let second = second_enrollment(&alone).filter(|_| flood.under_second_sponsor);
                    let victims = shape.victims_of(alone.seat).into_iter().map(Seat::member).collect_vec();
                    let setting = Setting {
                        thief: second.as_ref().unwrap_or(alone.seat.member()),
                        accomplice: shape.accomplice_of(index).member(),
                        victims: &victims,
                        first_byte: match flood.grinding.like {
                            Lookalike::Target => shape.target.member().key().0[0],
                            Lookalike::Revoker => revoker.key().0[0],
                            Lookalike::LowestKey => u8::MIN,
                            Lookalike::HighestKey => u8::MAX,
                        },
                    };
                    signer.sign(flood, &setting)
                };
                floods.push((flood, thief.each_alone().map(sign).collect()));
            }
        }
        let revocation = revoker.revoke_on(0, shape.target.member(), &cosigners);
        Self {
            shape,
            revocation,
            news: HONEST.news(&shape.stolen()),
            later: later_revocations(shape),
            floods,
        }
    }

    /// What a traveller gets on top of the history. The carrier is traveller 0.
    pub fn batches(&self, traveller: usize) -> Vec<Batch> {
        let second_enrollments = self.shape.each_thief().flat_map(|thief| second_enrollment(&thief));
        let mut opening = second_enrollments.flat_map(|thief| thief.chain).collect_vec();
        opening.extend(self.revocations_of_thieves(traveller, true));

        let mut middle = Vec::new();
        let chain = self.shape.target.member().chain.iter().cloned();
        match self.shape.target {
            Seat::Subkey { enrolled: Enrolled::BeforeTheFloods, .. } => opening.extend(chain),
            Seat::Subkey { enrolled: Enrolled::OnlyOnTheCarrier, .. } if traveller != 0 => {}
            _ => middle.extend(chain),
        }
        middle.extend(self.revocations_of_thieves(traveller, false));
        if traveller == 0 {
            middle.extend(self.news.iter().chain([&self.revocation]).cloned());
        }
        middle.extend(self.later.iter().cloned());

        let junk = |is_late| {
            let shares = self.floods.iter().map(move |(flood, gang)| {
                gang.iter().flat_map(|items| share(flood, items, traveller, is_late)).collect()
            });
            shares.map(|facts| Batch { facts, is_junk: true })
        };
        let [opening, middle] = [opening, middle].map(|facts| Batch { facts, is_junk: false });
        let mut handed: HashSet<FactId> = HONEST.history.iter().map(Fact::id).collect();
        let batches = [opening].into_iter().chain(junk(false)).chain([middle]).chain(junk(true));
        batches
            .update(|batch| batch.facts.retain(|fact| handed.insert(fact.id())))
            .filter(|batch| !batch.facts.is_empty())
            .collect()
    }

    fn revocations_of_thieves(&self, traveller: usize, first: bool) -> Vec<Fact> {
        let is_handed = |thief: &&Thief| match thief.revoked_on {
            RevokedOn::Nobody => false,
            RevokedOn::Carrier => traveller == 0 && thief.revoked_first == first,
            RevokedOn::Everyone => thief.revoked_first == first,
        };
        let revoke = |seat: Seat| sponsor(seat).revoke_on(0, seat.member(), &[]);
        self.shape.thieves.iter().filter(is_handed).flat_map(Thief::seats).map(revoke).collect()
    }
}

/// A traveller's part of the early or the late items, each after its chain.
fn share(flood: &Flood, items: &[JunkItem], traveller: usize, is_late: bool) -> Vec<Fact> {
    let early = items.len() - items.len() * usize::from(flood.late_percent) / 100;
    let mut facts = Vec::new();
    for (index, item) in items.iter().enumerate().filter(|(index, _)| (*index >= early) == is_late) {
        let is_holder = match flood.holders {
            Holders::Carrier => traveller == 0,
            Holders::Others => traveller != 0,
            Holders::Everyone => true,
            Holders::Alternating => index % 2 == traveller % 2,
        };
        let is_handed = |fact: &&Fact| is_holder || (flood.keys_are_known && fact.as_enrollment().is_some());
        facts.extend(item.leaf.chain.iter().chain(&*item.facts).filter(is_handed).cloned());
    }
    facts
}

/// Each after its enrollment. The honest admins take turns.
fn later_revocations(shape: &Shape) -> Vec<Fact> {
    let stolen = shape.stolen();
    let is_honest = |admin: &Seat| !stolen.iter().any(|seat| admin.is_at_or_below(*seat));
    let admins = (0..TEAMS).map(|team| Seat::Admin { team }).filter(is_honest).map(Seat::member);
    let sign = |(number, admin): (u8, &Member)| {
        let device = admin.recruit_on(0, &format!("lost-{number}"), Role::Device);
        let revocation = admin.revoke_on(0, &device, &[]);
        device.chain.into_iter().chain([revocation])
    };
    (0..shape.later_revocations).zip(admins.cycle()).flat_map(sign).collect()
}

fn second_enrollment(thief: &Thief) -> Option<Member> {
    Some(thief.second_sponsor?.member().recruit_on(0, thief.seat.member(), thief.role().into()))
}

fn sponsor(seat: Seat) -> &'static Member {
    seat.sponsor().map_or_else(|| seat.root(), Seat::member)
}

/// The author and the cosigners.
fn revokers(target: Seat, revoker: Revoker) -> (&'static Member, Vec<&'static Member>) {
    match (revoker, target) {
        (Revoker::Guardians, Seat::Admin { team }) => {
            let [author, cosigner] = [0, 1].map(|number| Seat::Device { team, number }.member());
            (author, vec![cosigner])
        }
        (Revoker::Sponsor | Revoker::Guardians, _) => (sponsor(target), Vec::new()),
        (Revoker::Root, _) => (target.root(), Vec::new()),
        (Revoker::Itself, _) => (target.member(), Vec::new()),
    }
}
