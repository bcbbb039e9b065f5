//! Signs floods. Each key and item is cached by itself, so a flood that grows signs only what is new.

use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use meetsync_testkit::Member;

use super::cache::Cache;
use super::device::{self, Fact, FactId, Key, Role};
use super::grind;
use super::shape::{Dates, Flood, Junk, KeyRole, MAX_ROSTER_MEMBERS};
use crate::world::genesis::unenrolled;

const CACHE_BYTES: u64 = 1 << 30;
/// Roughly what a key or a decoded fact takes in memory, beside the fact's own bytes.
const OVERHEAD_BYTES: u64 = 600;

/// One more than a roster holds, so that two full rosters can differ.
static LISTED: LazyLock<Vec<Key>> =
    LazyLock::new(|| (0..=MAX_ROSTER_MEMBERS).map(|n| unenrolled(&format!("listed-{n}")).key()).collect());

/// Junk that is valid on any device that also holds its leaf's chain.
pub struct JunkItem {
    pub leaf: Arc<Member>,
    pub facts: Arc<[Fact]>,
}

/// What a flood needs to know of the shape around it.
pub struct Setting<'a> {
    pub thief: &'a Member,
    pub accomplice: &'a Member,
    pub victims: &'a [&'a Member],
    /// The first byte of the key that puppets are ground to look like.
    pub first_byte: u8,
}

/// The leading bits that a key must have: how many, and their value.
type Prefix = (u8, u8);

#[derive(PartialEq, Eq, Hash)]
struct ItemId {
    leaf: FactId,
    junk: Junk,
    serial: u32,
    /// The name of the other key that the item is about, if there is one.
    subject: String,
    prefix: Option<Prefix>,
    dates: Dates,
}

/// The facts of an item, and the id by which devices first reconcile it.
type SignedItem = (Arc<[Fact]>, FactId);

pub struct JunkSigner {
    keys: Cache<(String, Prefix), Member>,
    /// By the sponsor's enrollment, the key and its role.
    puppets: Cache<(FactId, Key, KeyRole), Arc<Member>>,
    items: Cache<ItemId, SignedItem>,
}

impl JunkSigner {
    pub fn new() -> Self {
        let part = CACHE_BYTES / 4;
        Self { keys: Cache::new(part), puppets: Cache::new(part), items: Cache::new(2 * part) }
    }

    pub fn sign(&self, flood: &Flood, setting: &Setting) -> Vec<JunkItem> {
        let mut items = Vec::new();
        for (sponsor, leaf) in self.leaves(flood, setting) {
            // A leaf that signs nothing is still enrolled.
            if flood.each == 0 {
                items.push(JunkItem { leaf: leaf.clone(), facts: Arc::default() });
            }
            let item = |serial| self.item(flood, setting, &sponsor, &leaf, serial);
            for serial in grind::serials(flood, |serial| item(serial).1) {
                items.push(JunkItem { leaf: leaf.clone(), facts: item(serial).0 });
            }
        }
        items
    }

    /// Each with its sponsor. The thief stands for its own.
    fn leaves(&self, flood: &Flood, setting: &Setting) -> Vec<(Arc<Member>, Arc<Member>)> {
        let thief = Arc::new(setting.thief.clone());
        let prefix = prefix(flood, setting);
        let (mut leaves, mut above) = (vec![(thief.clone(), thief)], Vec::new());
        for (level, fan_out) in flood.fan_out.iter().enumerate() {
            let enroll = |((_, sponsor), number): (&(_, Arc<Member>), u32)| {
                let key = self.key(key_name(flood, sponsor, &format!("{level}.{number}")), prefix);
                (sponsor.clone(), self.puppet(sponsor, &key, flood.role_at(level)))
            };
            if flood.at_every_level && level > 0 {
                above.extend(leaves.iter().cloned());
            }
            leaves = leaves.iter().cartesian_product(0..*fan_out).map(enroll).collect();
        }
        [above, leaves].concat()
    }

    fn key(&self, name: String, prefix: Prefix) -> Member {
        self.keys.get_or_make((name.clone(), prefix), || {
            let mut tries = (0u64..).map(|attempt| unenrolled(&format!("{name}#{attempt}")));
            let key = tries.find(|key| leading(prefix.0, key.key().0[0]) == prefix.1);
            (key.expect("the tries never end"), OVERHEAD_BYTES)
        })
    }

    fn puppet(&self, sponsor: &Member, key: &Member, role: KeyRole) -> Arc<Member> {
        let enroll = || (Arc::new(sponsor.recruit_on(0, key, role.into())), 2 * OVERHEAD_BYTES);
        self.puppets.get_or_make((sponsor.via(), key.key(), role), enroll)
    }

    fn item(
        &self,
        flood: &Flood,
        setting: &Setting,
        sponsor: &Member,
        leaf: &Member,
        serial: u32,
    ) -> SignedItem {
        let victim = || setting.victims[serial as usize % setting.victims.len()];
        let subject = match flood.junk {
            Junk::Enrollments(_) | Junk::RevokedKeys { .. } => key_name(flood, leaf, &format!("j{serial}")),
            Junk::HonestKeysRevoked => victim().name.clone(),
            Junk::AccompliceEnrolled => setting.accomplice.name.clone(),
            Junk::RepeatedRevocations { .. } | Junk::Rosters { .. } | Junk::Unknown { .. } => String::new(),
        };
        let prefix = flood.grinding.junk_too.then(|| prefix(flood, setting));
        let recruit = |role: KeyRole| {
            let key = prefix.map_or_else(|| unenrolled(&subject), |bits| self.key(subject.clone(), bits));
            leaf.recruit_on(0, &key, role.into())
        };
        let mut mark = None;
        let enrollment = |member: &Member| member.chain[member.chain.len() - 1].clone();
        let mut sign = || match flood.junk {
            Junk::Enrollments(role) => vec![enrollment(&recruit(role))],
            Junk::RevokedKeys { role, by_themselves } => {
                let key = recruit(role);
                mark = Some(device::id_of_mark(&key));
                let author = if by_themselves { &key } else { leaf };
                vec![enrollment(&key), author.revoke_on(flood.dates.of_item(serial), &key, &[])]
            }
            Junk::RepeatedRevocations { by_itself } => {
                vec![(if by_itself { leaf } else { sponsor }).revoke_on(serial, leaf, &[])]
            }
            Junk::Rosters { members, conflicting } => {
                let (version, skipped) = if conflicting { (serial / 2, serial % 2) } else { (serial, 0) };
                vec![leaf.roster_on(
                    0,
                    version.into(),
                    LISTED[skipped as usize..][..members.into()].iter().copied(),
                )]
            }
            Junk::HonestKeysRevoked => vec![leaf.revoke_on(serial, victim(), &[])],
            Junk::AccompliceEnrolled => {
                vec![enrollment(&leaf.recruit_on(serial, setting.accomplice, setting.accomplice.role()))]
            }
            Junk::Unknown { bytes } => vec![device::unknown(leaf, bytes, serial)],
        };
        let id = ItemId {
            leaf: leaf.via(),
            junk: flood.junk,
            serial,
            subject: subject.clone(),
            prefix,
            dates: flood.dates,
        };
        if let Some(signed) = self.items.get(&id) {
            return signed;
        }
        let facts = sign();
        let bytes = facts.iter().map(|fact| 2 * fact.bytes().len() as u64 + OVERHEAD_BYTES).sum();
        let reconciled_as = mark.unwrap_or(facts[0].id());
        let signed = (facts.into(), reconciled_as);
        self.items.insert(id, SignedItem::clone(&signed), bytes);
        signed
    }
}

/// A key follows from its name, so sponsors that leave their own name out of it enroll the same keys.
fn key_name(flood: &Flood, sponsor: &Member, own: &str) -> String {
    format!("{}/{}.{own}", if flood.shares_keys { "shared" } else { &sponsor.name }, flood.key_pool)
}

fn prefix(flood: &Flood, setting: &Setting) -> Prefix {
    (flood.grinding.bits, leading(flood.grinding.bits, setting.first_byte))
}

fn leading(bits: u8, byte: u8) -> u8 {
    byte.unbounded_shr(8 - u32::from(bits))
}

impl From<KeyRole> for Role {
    fn from(role: KeyRole) -> Self {
        match role {
            KeyRole::Admin => Self::Admin,
            KeyRole::Device => Self::Device,
            KeyRole::Subkey => Self::Subkey,
        }
    }
}
