//! What the thief plants on the victim, and what it then says.

use anyhow::{Context, Result};
use itertools::Itertools;
use meetsync::Caps;
use meetsync::fact::Role;
use meetsync::meeting::wire::{Message, WireSpan};
use meetsync::store::Usage;
use meetsync::store::address::{self, Span, Tier};

use super::caller::{Caller, MAX_FINAL_REVOCATIONS, Speech, copies, speeches};
use super::forger::Forger;
use crate::bench::ground::Batch;
use crate::catalog::{FactRef, FactSet, KeyRef};
use crate::world::Member;

/// More meetings than the victim gives turns to.
const CROWD: usize = 16;
/// One subtree of [`Attack::HotCounters`] for each so many bytes of the allowance: 4,000 in all.
const BYTES_PER_SUBTREE: u64 = 16_000;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Attack {
    /// One key has all the sponsors, one revocation has cut them off, and messages repeat that of the key
    DeadSponsors,
    /// Likewise, but each sponsor is revoked by itself
    RevokedSponsors,
    /// Likewise, but the thief is revoked, and repeats it as its final revocations on many links
    FinalRevocations,
    /// That key is the latest witness when all its sponsors but the last are cut off
    Witness,
    /// That key is a subkey, and all its sponsors stay live, but no roster lists any of them
    Unlisted,
    /// That key is revoked while all its sponsors are live
    LiveSponsors,
    /// Likewise, with a fact below the key under each sponsor
    LiveSubtrees,
    /// That key is revoked already when the sponsors enroll it
    LateSponsors,
    /// Keys with as many sponsors as a commit gives markers to are revoked in the largest commits
    EightSponsors,
    /// Likewise, in many meetings at once
    Crowd,
    /// Thousands of subtrees grow, whose keys were chosen to make each seem nearly full
    HotCounters,
    /// Tens of thousands of subtrees are cut off in one burst
    Burst,
    /// Each of as many witnesses as are remembered vouches for half of what an answer rests on
    HalfWitnesses,
    /// Rosters in conflict keep coming, each by an admin of its own
    Conflicts,
}

pub struct Plan {
    /// What the victim holds before the first call.
    pub planted: Batch,
    pub callers: Vec<Caller>,
    /// How many new facts they bring.
    pub offered: u64,
    /// The key that is the hardest to answer about.
    pub suspect: KeyRef,
}

/// A plan in the making.
struct Plot<'a> {
    forger: Forger<'a>,
    callers: Vec<Caller>,
    /// What the callers bring.
    offered: FactSet,
    /// What they repeat, although the victim has no use for it.
    useless: FactSet,
}

/// One key with as many sponsors as the allowance pays for.
struct Sponsored {
    /// The admin above all of them.
    top: Member,
    sponsors: Vec<Member>,
    /// The key under each.
    slots: Vec<Member>,
}

impl Attack {
    /// `usage` is the victim's, which a thief can work out from the same facts.
    pub fn plan(self, forger: Forger, allowance: u64, usage: &Usage) -> Result<Plan> {
        let mut plot = Plot { forger, callers: Vec::new(), offered: FactSet::new(), useless: FactSet::new() };
        let suspect = match self {
            Self::DeadSponsors | Self::RevokedSponsors | Self::FinalRevocations => {
                plot.repeat_a_revocation(self)
            }
            Self::Witness => plot.witness(),
            Self::Unlisted => Ok(plot.sponsored(Role::Subkey)?.slots[0].key),
            Self::LiveSponsors => plot.live_sponsors(),
            Self::LiveSubtrees => plot.live_subtrees(),
            Self::LateSponsors => plot.late_sponsors(),
            Self::EightSponsors => plot.eight_sponsors(1),
            Self::Crowd => plot.eight_sponsors(CROWD),
            Self::HotCounters => plot.hot_counters(allowance.div_ceil(BYTES_PER_SUBTREE) as usize, usage),
            Self::Burst => plot.burst(),
            Self::HalfWitnesses => Ok(plot.half_witnesses()),
            Self::Conflicts => plot.conflicts(),
        }?;
        let Plot { forger, callers, offered, useless } = plot;
        Ok(Plan { planted: forger.finish(&(useless | &offered))?, callers, offered: offered.len(), suspect })
    }
}

impl Plot<'_> {
    fn repeat_a_revocation(&mut self, attack: Attack) -> Result<KeyRef> {
        let (stolen, Sponsored { top, sponsors, slots }) =
            (self.forger.stolen, self.sponsored(Role::Device)?);
        let dead = match attack {
            Attack::RevokedSponsors => sponsors,
            Attack::FinalRevocations => vec![stolen],
            _ => vec![top],
        };
        dead.into_iter().for_each(|member| _ = self.forger.revoke(member));
        let revocation = self.forger.revoke(slots[0]);
        self.useless.insert(revocation);
        let revocation = self.forger.facts([revocation])?.pop().context("it was not signed")?;
        if attack == Attack::FinalRevocations {
            let words =
                vec![Message::Revocation(revocation.1.bytes().to_vec().into()); MAX_FINAL_REVOCATIONS];
            self.callers.extend((0..CROWD).map(|_| Caller::repeating(stolen, words.clone())));
        } else {
            self.callers.push(Caller::repeating(stolen, copies(self.forger.catalog(), &revocation)?));
        }
        Ok(slots[0].key)
    }

    fn witness(&mut self) -> Result<KeyRef> {
        let Sponsored { top, slots, .. } = self.sponsored(Role::Device)?;
        let who = self.forger.enroll_key(self.forger.stolen, slots[0].key, Role::Device);
        let (revocation, vouching) = (self.forger.revoke(top), vouch_for(&address::everything()));
        let speeches = [vec![vouching.clone()], self.offer([revocation])?].concat();
        self.callers.push(Caller { who, speeches, refrain: Some(vouching) });
        Ok(who.key)
    }

    fn live_sponsors(&mut self) -> Result<KeyRef> {
        let key = self.sponsored(Role::Device)?.slots[0];
        let revocation = self.forger.revoke(key);
        self.bring(&[revocation], 1).map(|()| key.key)
    }

    fn live_subtrees(&mut self) -> Result<KeyRef> {
        let (top, key) = (self.forger.deep_admin(), self.forger.key());
        let slots = self.forger.spend(|forger, _| {
            let sponsor = forger.enroll(top, Role::Admin);
            let slot = forger.enroll_key(sponsor, key, Role::Device);
            forger.enroll(slot, Role::Subkey);
            slot
        })?;
        let revocation = self.forger.revoke(slots[0]);
        self.bring(&[revocation], 1).map(|()| key)
    }

    fn late_sponsors(&mut self) -> Result<KeyRef> {
        let slots = self.sponsored(Role::Device)?.slots;
        self.forger.revoke(slots[0]);
        self.bring(&slots[1..].iter().map(|slot| slot.enrollment).collect_vec(), 1).map(|()| slots[0].key)
    }

    fn eight_sponsors(&mut self, callers: usize) -> Result<KeyRef> {
        let (above, count) = (self.forger.deep_admin(), Caps::default().markers_per_commit);
        let sponsors = (0..count).map(|_| self.forger.enroll(above, Role::Admin)).collect_vec();
        let revocations = self.forger.spend(|forger, _| {
            let key = forger.key();
            let slots = sponsors.iter().map(|&by| forger.enroll_key(by, key, Role::Device)).collect_vec();
            forger.revoke(slots[0])
        })?;
        self.bring(&revocations, callers).map(|()| above.key)
    }

    /// A key that shares its counter with a whole region is measured exactly, in each commit that adds to it.
    fn hot_counters(&mut self, subtrees: usize, usage: &Usage) -> Result<KeyRef> {
        let (above, catalog) = (self.forger.deep_admin(), self.forger.catalog());
        let region = usage.at_most(&catalog.keys.public(catalog[self.forger.stolen.enrollment].author));
        let keys = self.forger.keys_that(subtrees, |key| usage.at_most(key) >= region / 2);
        let devices = keys.iter().map(|&key| self.forger.enroll_key(above, key, Role::Device)).collect_vec();
        let subkeys = self
            .forger
            .spend(|forger, number| forger.enroll(devices[number % subtrees], Role::Subkey).enrollment)?;
        self.bring(&subkeys, 1).map(|()| keys[0])
    }

    fn burst(&mut self) -> Result<KeyRef> {
        let above = self.forger.deep_admin();
        let revocations = self.forger.spend(|forger, _| {
            let device = forger.enroll(above, Role::Device);
            forger.enroll(device, Role::Subkey);
            forger.revoke(device)
        })?;
        self.bring(&revocations, 1).map(|()| above.key)
    }

    /// An enrollment counts only with the place of its marker, so none of these agreements settles anything.
    fn half_witnesses(&mut self) -> KeyRef {
        let above = self.forger.deep_admin();
        for _ in 0..Caps::default().agreements {
            let who = self.forger.enroll(above, Role::Device);
            self.callers.push(Caller::repeating(who, vouch_for(&Tier::Members.span())));
        }
        above.key
    }

    fn conflicts(&mut self) -> Result<KeyRef> {
        let above = self.forger.deep_admin();
        let facts = self.forger.spend(|forger, number| {
            [true, false].map(|is_empty| {
                let admin = forger.enroll(above, Role::Admin);
                [admin.enrollment, forger.roster(admin, 1 + number as u64, is_empty)]
            })
        })?;
        self.bring(facts.as_flattened().as_flattened(), 1).map(|()| above.key)
    }

    fn sponsored(&mut self, role: Role) -> Result<Sponsored> {
        let (top, key) = (self.forger.deep_admin(), self.forger.key());
        let pairs = self.forger.spend(|forger, _| {
            let sponsor = forger.enroll(top, Role::Admin);
            (sponsor, forger.enroll_key(sponsor, key, role))
        })?;
        let (sponsors, slots) = pairs.into_iter().unzip();
        Ok(Sponsored { top, sponsors, slots })
    }

    /// Shares `facts` out among so many new keys, which all call at once.
    fn bring(&mut self, facts: &[FactRef], callers: usize) -> Result<()> {
        for share in facts.chunks(facts.len().div_ceil(callers)) {
            let who = self.forger.enroll(self.forger.stolen, Role::Device);
            let speeches = self.offer(share.iter().copied())?;
            self.callers.push(Caller::once(who, speeches));
        }
        Ok(())
    }

    fn offer(&mut self, facts: impl IntoIterator<Item = FactRef>) -> Result<Vec<Speech>> {
        let facts = self.forger.facts(facts)?;
        self.offered.extend(facts.iter().map(|(place, _)| *place));
        speeches(self.forger.catalog(), &facts)
    }
}

fn vouch_for(span: &Span) -> Speech {
    vec![Message::Agreed { span: WireSpan::of(span), vouches: true }]
}
