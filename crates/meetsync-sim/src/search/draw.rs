//! Draws shapes at random, and varies them. Many come out unsound or too costly, and the caller draws again.
//!
//! Sizes are drawn over every order of magnitude. Some are put beside a round number, where limits tend to lie.

use fastrand::Rng;
use itertools::Itertools;

use super::network::{DEVICES, Enrolled, HONEST, NEWCOMER, REGIONS, Seat, TEAMS, TRAVELLERS};
use super::shape::{
    Allowance, Dates, Flood, Grinding, Holders, Ids, Junk, KeyRole, Lookalike, MAX_BODY_BYTES,
    MAX_GROUND_BITS, MAX_HOPS, MAX_JAMMED_CELLS, MAX_LEVELS, MAX_ROSTER_MEMBERS, RevokedOn, Revoker, Shape,
    Thief,
};
use crate::machine::one_in;

/// Thieves that act differently. Each may have a gang.
const MAX_THIEVES: usize = 6;
const MAX_STOLEN_KEYS: usize = 100;
const MAX_FLOODS: usize = 3;
const KEY_POOLS: u8 = 3;

pub struct Draw {
    pub rng: Rng,
    pub max_facts: u32,
}

impl Draw {
    pub fn shape(&mut self) -> Shape {
        let target = self.target(None);
        let mut shape = Shape {
            target,
            revoker: self.one_of([Revoker::Sponsor, Revoker::Root, Revoker::Guardians, Revoker::Itself]),
            later_revocations: self.one_of([0, 0, 8, 100]),
            thieves: (0..self.size(MAX_THIEVES as u32)).map(|_| self.thief(target)).collect(),
            giver_dials: (0..self.size(MAX_HOPS as u32)).map(|_| self.rng.bool()).collect(),
            docked: one_in(&mut self.rng, 4).then(|| Allowance {
                device_kb: Allowance::LEAST.device_kb
                    * self.size(Allowance::STANDARD.device_kb / Allowance::LEAST.device_kb),
            }),
        };
        if one_in(&mut self.rng, 3) {
            self.recruit_gang(&mut shape, 0);
        }
        shape
    }

    /// One change, and with falling odds a few more, since some gains need two at once.
    pub fn variation(&mut self, shape: &Shape) -> Shape {
        let mut shape = shape.clone();
        loop {
            self.vary_shape(&mut shape);
            if self.rng.bool() {
                return shape;
            }
        }
    }

    /// One in six is a subkey.
    fn target(&mut self, near: Option<Seat>) -> Seat {
        let seat = self.seat(near);
        let Some(team) = seat.team().filter(|_| one_in(&mut self.rng, 5)) else { return seat };
        let device = match seat {
            Seat::Device { number, .. } if number < DEVICES => number,
            _ => self.rng.usize(..DEVICES),
        };
        Seat::Subkey { team, device, enrolled: self.one_of(Enrolled::ALL) }
    }

    /// Gives a thief a new gang of keys in its own role, none of them on the target's chain. In half of all gangs
    /// those nearest to the target come first. Mostly the gang shares out the junk, instead of multiplying it.
    fn recruit_gang(&mut self, shape: &mut Shape, index: usize) {
        let before = shape.thieves[index].seats().count() as u32;
        shape.thieves[index].gang.clear();
        let (taken, target) = (shape.seats_of_thieves().collect_vec(), shape.target);
        let thief = &mut shape.thieves[index];
        let is_free = |seat: &Seat| {
            let holds_up = |key: &Seat| key.is_at_or_below(*seat);
            let must_stay_trusted = TRAVELLERS.iter().any(holds_up);
            seat.depth() == thief.seat.depth()
                && !taken.contains(seat)
                && !holds_up(&target)
                && !TRAVELLERS.contains(seat)
                && !thief
                    .second_sponsor
                    .iter()
                    .any(|sponsor| holds_up(sponsor) || seat.sponsor() == Some(*sponsor))
                && (thief.revoked_on == RevokedOn::Nobody || !must_stay_trusted)
        };
        let mut free = HONEST.seats().filter(is_free).collect_vec();
        self.rng.shuffle(&mut free);
        if self.rng.bool() {
            free.sort_by_key(|seat| (seat.region() != target.region(), seat.team() != target.team()));
        }
        let most = free.len().min(MAX_STOLEN_KEYS.saturating_sub(taken.len()));
        // Evenly, and not by orders of magnitude: thieves without a gang are the small cases.
        free.truncate(self.rng.usize(..=most + most / 4).min(most));
        thief.gang = free;
        if !one_in(&mut self.rng, 4) {
            let after = thief.seats().count() as u32;
            for flood in &mut thief.floods {
                let largest = flood.fan_out.iter_mut().chain([&mut flood.each]).max();
                largest.into_iter().for_each(|count| *count = count.saturating_mul(before).div_ceil(after));
            }
        }
    }

    /// Where a key sits matters mostly in relation to another, so half are on that key's chain, and half of
    /// the rest in its team or region.
    fn seat(&mut self, near: Option<Seat>) -> Seat {
        if let Some(seat) = near.filter(|_| self.rng.bool()) {
            return seat.chain().nth(self.rng.usize(..seat.depth())).unwrap_or(seat);
        }
        let team = match near.filter(|_| self.rng.bool()) {
            Some(seat) => {
                seat.team().unwrap_or_else(|| seat.region() + REGIONS * self.rng.usize(..TEAMS / REGIONS))
            }
            None => self.rng.usize(..TEAMS),
        };
        let number = self.rng.usize(..NEWCOMER);
        self.one_of([
            Seat::Coordinator { region: team % REGIONS },
            Seat::Admin { team },
            Seat::Device { team, number },
            Seat::Device { team, number: NEWCOMER },
        ])
    }

    fn thief(&mut self, target: Seat) -> Thief {
        let mut thief = Thief {
            seat: self.seat(Some(target)),
            gang: Vec::new(),
            second_sponsor: one_in(&mut self.rng, 3).then(|| self.seat(Some(target))),
            revoked_on: self.one_of([RevokedOn::Nobody, RevokedOn::Carrier, RevokedOn::Everyone]),
            revoked_first: self.rng.bool(),
            floods: Vec::new(),
        };
        thief.floods = (0..self.size(MAX_FLOODS as u32)).map(|_| self.flood_for(&thief)).collect();
        thief
    }

    /// Drawing again here keeps the thieves with few rights, or many floods, from being rare.
    fn flood_for(&mut self, thief: &Thief) -> Flood {
        loop {
            let flood = self.flood();
            if flood.check(thief).is_ok() {
                return flood;
            }
        }
    }

    fn flood(&mut self) -> Flood {
        // Small floods do little, and large ones can be varied down, so the larger of two is taken.
        let mut size = self.size(self.max_facts).max(self.size(self.max_facts));
        let levels = self.size(MAX_LEVELS as u32 + 1) - 1;
        let mut level = |_| {
            let fan_out = self.size(size);
            size /= fan_out;
            fan_out
        };
        Flood {
            fan_out: (0..levels).map(&mut level).collect(),
            each: if one_in(&mut self.rng, 10) { 0 } else { size },
            under_second_sponsor: self.rng.bool(),
            leaf_role: self.role(),
            grinding: Grinding {
                bits: if self.rng.bool() { 0 } else { self.rng.u8(1..=MAX_GROUND_BITS) },
                like: self.one_of([
                    Lookalike::Target,
                    Lookalike::Revoker,
                    Lookalike::LowestKey,
                    Lookalike::HighestKey,
                ]),
                junk_too: one_in(&mut self.rng, 4),
            },
            key_pool: self.rng.u8(..KEY_POOLS),
            shares_keys: one_in(&mut self.rng, 4),
            junk: self.junk(),
            holders: self.one_of([
                Holders::Carrier,
                Holders::Others,
                Holders::Everyone,
                Holders::Alternating,
            ]),
            keys_are_known: one_in(&mut self.rng, 3),
            late_percent: self.one_of([0, 1, 10, 50, 100]),
            at_every_level: one_in(&mut self.rng, 4),
            ids: match self.rng.u8(..8) {
                0 => Ids::Jamming { cells: self.size(MAX_JAMMED_CELLS.into()) as u16 },
                1 => Ids::Cancelling,
                _ => Ids::Random,
            },
            dates: self.dates(),
        }
    }

    /// With random numbers of their own, so that a seed still gives the shapes that it gave before they had dates.
    fn dates(&self) -> Dates {
        [Dates::Same, Dates::Later, Dates::Scattered][Rng::with_seed(!self.rng.get_seed()).usize(..3)]
    }

    fn junk(&mut self) -> Junk {
        let (role, flag) = (self.role(), self.rng.bool());
        let members = self.size(MAX_ROSTER_MEMBERS.into()) as u16;
        let bytes = self.size(MAX_BODY_BYTES.into()) as u16;
        let bytes = self.one_of([bytes, MAX_BODY_BYTES]);
        self.one_of([
            Junk::Unknown { bytes },
            Junk::Enrollments(role),
            Junk::RevokedKeys { role, by_themselves: flag },
            Junk::RepeatedRevocations { by_itself: flag },
            Junk::Rosters { members, conflicting: flag },
            Junk::HonestKeysRevoked,
            Junk::AccompliceEnrolled,
        ])
    }

    fn vary_shape(&mut self, shape: &mut Shape) {
        let (index, other) = (self.rng.usize(..shape.thieves.len()), self.shape());
        let may_add = shape.thieves.len() < MAX_THIEVES && shape.seats_of_thieves().count() < MAX_STOLEN_KEYS;
        match self.rng.u8(..23) {
            0 => shape.target = self.target(Some(shape.thieves[index].seat)),
            1 => shape.revoker = other.revoker,
            2 => shape.giver_dials = other.giver_dials,
            3 if may_add => shape.thieves.push(self.thief(shape.target)),
            4 if shape.thieves.len() > 1 => _ = shape.thieves.remove(index),
            5 => shape.docked = other.docked,
            // What one thief does to little effect, several may do together.
            6 | 7 if may_add => {
                let seat = self.seat(Some(shape.target));
                shape.thieves.push(Thief { seat, gang: Vec::new(), ..shape.thieves[index].clone() });
            }
            8 | 9 => self.recruit_gang(shape, index),
            10 => shape.later_revocations = other.later_revocations,
            _ => self.vary_thief(&mut shape.thieves[index], shape.target),
        }
    }

    fn vary_thief(&mut self, thief: &mut Thief, target: Seat) {
        // Simplifying a saved case can leave a thief that signs nothing.
        if thief.floods.is_empty() {
            return thief.floods.push(self.flood_for(thief));
        }
        let (index, other) = (self.rng.usize(..thief.floods.len()), self.thief(target));
        match self.rng.u8(..20) {
            0 => thief.seat = other.seat,
            1 => thief.second_sponsor = other.second_sponsor,
            2 => (thief.revoked_on, thief.revoked_first) = (other.revoked_on, other.revoked_first),
            3 | 4 if thief.floods.len() < MAX_FLOODS => thief.floods.push(self.flood_for(thief)),
            5 if thief.floods.len() > 1 => _ = thief.floods.remove(index),
            6 => thief.floods[index] = self.flood_for(thief),
            _ => self.vary_flood(&mut thief.floods[index]),
        }
    }

    fn vary_flood(&mut self, flood: &mut Flood) {
        let other = self.flood();
        let factor = (self.rng.f64() * 6.0 - 2.5).exp2();
        let scaled = |count: u32, factor: f64| ((f64::from(count.max(1)) * factor).round() as u32).max(1);
        let level = self.rng.usize(..flood.fan_out.len().max(1));
        match (self.rng.u8(..22), flood.fan_out.get_mut(level)) {
            (0, _) => flood.under_second_sponsor ^= true,
            (1, _) => flood.leaf_role = other.leaf_role,
            (2, _) => flood.grinding = other.grinding,
            (3, _) => (flood.key_pool, flood.shares_keys) = (other.key_pool, other.shares_keys),
            (4 | 5, _) => flood.junk = other.junk,
            (6, _) => flood.holders = other.holders,
            (7, _) => flood.keys_are_known ^= true,
            (8, _) => (flood.late_percent, flood.dates) = (other.late_percent, other.dates),
            (9, _) => {
                let fan_out = self.size(flood.each.max(1));
                flood.fan_out.insert(self.rng.usize(..=flood.fan_out.len()), fan_out);
                flood.each /= fan_out;
            }
            (10, Some(_)) => flood.each = flood.each.saturating_mul(flood.fan_out.remove(level)),
            (11 | 12, Some(fan_out)) => *fan_out = scaled(*fan_out, factor),
            (13 | 14, Some(fan_out)) => {
                (*fan_out, flood.each) = (scaled(*fan_out, factor), scaled(flood.each, factor.recip()));
            }
            (15, _) => flood.at_every_level ^= true,
            (16 | 17, _) => flood.ids = other.ids,
            (18, _) => flood.each = self.beside_round_number(flood.each),
            _ => flood.each = scaled(flood.each, factor),
        }
    }

    fn role(&mut self) -> KeyRole {
        self.one_of([KeyRole::Admin, KeyRole::Device, KeyRole::Subkey])
    }

    /// From 1 to `most`.
    fn size(&mut self, most: u32) -> u32 {
        let size = (f64::from(most) + 1.0).powf(self.rng.f64()) as u32;
        let size = if size > 8 && one_in(&mut self.rng, 3) { self.beside_round_number(size) } else { size };
        size.clamp(1, most.max(1))
    }

    /// At most one away from 1, 1.25, 1.5 or 2 times the power of two below `size`.
    fn beside_round_number(&mut self, size: u32) -> u32 {
        let quarter = 1u32 << (size.max(4).ilog2() - 2);
        quarter.saturating_mul(self.one_of([4, 5, 6, 8])).saturating_add_signed(self.rng.i32(-1..=1))
    }

    fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.rng.usize(..N)]
    }
}

/// Each shape that is one step simpler. Some may be unsound.
pub fn simplifications(shape: &Shape) -> Vec<Shape> {
    let mut simpler = Vec::new();
    let mut offer = |change: &dyn Fn(&mut Shape)| {
        let mut changed = shape.clone();
        change(&mut changed);
        if changed != *shape {
            simpler.push(changed);
        }
    };
    for (t, thief) in shape.thieves.iter().enumerate() {
        offer(&|shape| _ = shape.thieves.remove(t));
        offer(&|shape| shape.thieves[t].gang.clear());
        offer(&|shape| shape.thieves[t].gang.truncate(thief.gang.len() / 2));
        (0..thief.floods.len()).for_each(|f| offer(&|shape| _ = shape.thieves[t].floods.remove(f)));
    }
    offer(&|shape| _ = shape.giver_dials.pop());
    offer(&|shape| shape.docked = None);
    offer(&|shape| shape.later_revocations = 0);
    for (t, thief) in shape.thieves.iter().enumerate() {
        offer(&|shape| {
            shape.thieves[t].second_sponsor = None;
            shape.thieves[t].floods.iter_mut().for_each(|flood| flood.under_second_sponsor = false);
        });
        for f in 0..thief.floods.len() {
            offer(&|shape| shape.thieves[t].floods[f].grinding.bits = 0);
            offer(&|shape| shape.thieves[t].floods[f].shares_keys = false);
            offer(&|shape| shape.thieves[t].floods[f].keys_are_known = false);
            offer(&|shape| shape.thieves[t].floods[f].grinding.junk_too = false);
            offer(&|shape| shape.thieves[t].floods[f].at_every_level = false);
            offer(&|shape| shape.thieves[t].floods[f].ids = Ids::Random);
            offer(&|shape| shape.thieves[t].floods[f].dates = Dates::Same);
        }
    }
    simpler
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::mem::discriminant;

    use super::*;
    use crate::search::handout::Handout;
    use crate::search::junk::JunkSigner;
    use crate::world::genesis::model_of;

    /// Devices would drop invalid junk, and the search would pass with nothing in its way.
    #[test]
    fn every_kind_of_junk_is_drawn_and_all_of_it_is_valid() {
        let (mut draw, signer) = (Draw { rng: Rng::with_seed(0), max_facts: 100 }, JunkSigner::new());
        let varied = std::iter::repeat_with(|| {
            let shape = draw.shape();
            draw.variation(&shape)
        });
        let mut kinds = HashSet::new();
        for shape in varied.filter(|shape| shape.cost() <= 100.0 && shape.check().is_ok()).take(200) {
            let floods = shape.thieves.iter().flat_map(|thief| &thief.floods);
            kinds.extend(floods.map(|flood| discriminant(&flood.junk)));
            let handout = Handout::sign(&shape, &signer);
            for traveller in 0..2 {
                let facts =
                    handout.batches(traveller).into_iter().flat_map(|batch| batch.facts).collect::<Vec<_>>();
                let model = model_of(HONEST.history.iter().chain(&facts));
                assert!(facts.iter().all(|fact| model.holds(fact)), "{shape:?}");
                assert!(
                    TRAVELLERS.iter().all(|seat| model.is_trusted_peer(seat.member().key())),
                    "{shape:?}"
                );
            }
        }
        assert_eq!(kinds.len(), 7);
    }

    fn sound_shapes(count: usize) -> impl Iterator<Item = Shape> {
        let mut draw = Draw { rng: Rng::with_seed(0), max_facts: 1000 };
        let shapes = std::iter::repeat_with(move || draw.shape());
        shapes.filter(|shape| shape.cost() <= 1000.0 && shape.check().is_ok()).take(count)
    }

    #[test]
    fn up_to_a_hundred_thieves_are_drawn_and_subkeys_as_targets() {
        let shapes = sound_shapes(500).collect_vec();
        assert_eq!(shapes.iter().map(|shape| shape.seats_of_thieves().count()).max(), Some(100));
        for when in Enrolled::ALL {
            let is_such =
                |shape: &Shape| matches!(shape.target, Seat::Subkey { enrolled, .. } if enrolled == when);
            assert!(shapes.iter().any(is_such), "{when:?}");
        }
    }

    /// Devices send their latest revocations first, so this is how a thief would crowd an honest one out.
    #[test]
    fn some_thieves_revoke_many_members_after_the_carrier_got_the_honest_revocation() {
        let signer = JunkSigner::new();
        let crowds_out = |shape: Shape| {
            let handout = Handout::sign(&shape, &signer);
            let facts = handout.batches(0).into_iter().flat_map(|batch| batch.facts).collect_vec();
            let honest = facts.iter().position(|fact| fact.id() == handout.revocation.id()).unwrap();
            let model = model_of(HONEST.history.iter().chain(&facts));
            let later = facts[honest + 1..].iter().filter_map(|fact| fact.revoked_key()).unique();
            let is_member = |key: &_| {
                model.member_chains(*key).any(|chain| model.none_revoked(&chain[..chain.len() - 1]))
            };
            later.filter(is_member).count() >= 100
        };
        assert!(sound_shapes(500).filter(|shape| shape.later_revocations == 0).any(crowds_out));
    }
}
