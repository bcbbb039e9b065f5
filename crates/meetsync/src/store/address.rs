//! The items that two devices reconcile, and the order in which they are sorted.
//!
//! An **item** is a live fact, or a **revocation marker**, which says that the key of a live enrollment is revoked. A
//! marker is sorted beside that enrollment, under the sponsor, whoever signed the revocation. So the marker lies
//! outside the revoked key's subtree, and two devices that hold different revocations of one key have the same marker.
//! A revocation is not an item itself: it is sent when the peer lacks the marker.
//!
//! An item's **address** is its tier, its chain, its class, a field to sort by, and its id. Within a tier every subtree
//! is therefore one range of addresses, the same on every device.

use std::ops::Range;

use super::index::entry::successor;
use crate::fact::subtree::{STEP_BYTES, Subtree, keys_of, split_chain};
use crate::fact::{Body, Fact, FactId, Key, Role, Scope};

pub type Address = Vec<u8>;
/// The items whose addresses lie between two byte strings.
pub type Span = Range<Address>;
/// A union of spans. Inserting an empty span panics.
pub type Spans = rangemap::RangeSet<Address>;

/// The bytes of a key that an address includes. A rare collision only makes a slot's span hold too much,
/// which is harmless.
pub(super) const SLOT_BYTES: usize = 4;

/// The first byte of an address, most important first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// The markers of roots, admins and devices.
    RevokedMembers,
    /// The enrollments of admins and devices.
    Members,
    RevokedSubkeys,
    Rest,
}

/// The byte after the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    Admin,
    Device,
    Roster,
    Subkey,
    /// Notices, and facts of unknown kinds.
    Other,
}

impl Tier {
    pub const ALL: [Self; 4] = [Self::RevokedMembers, Self::Members, Self::RevokedSubkeys, Self::Rest];
    pub const MARKERS: [Self; 2] = [Self::RevokedMembers, Self::RevokedSubkeys];

    /// The tier in which an address or a bound lies.
    pub fn of(address: &[u8]) -> Self {
        Self::ALL.get(address.first().map_or(0, |byte| usize::from(*byte))).copied().unwrap_or(Self::Rest)
    }

    pub fn of_marker(role: Role) -> Self {
        if role == Role::Subkey { Self::RevokedSubkeys } else { Self::RevokedMembers }
    }

    pub fn of_enrollment(role: Role) -> Self {
        if role == Role::Subkey { Self::Rest } else { Self::Members }
    }

    pub fn holds_markers(self) -> bool {
        matches!(self, Self::RevokedMembers | Self::RevokedSubkeys)
    }

    pub fn span(self) -> Span {
        self.up_to(self)
    }

    /// This tier, the `last`, and those between.
    fn up_to(self, last: Self) -> Span {
        vec![self as u8]..vec![last as u8 + 1]
    }

    pub fn subtree(self, subtree: &Subtree) -> Span {
        starting_with([&[self as u8][..], &subtree.path().0].concat())
    }

    /// The items whose chain is just `chain`, without those of the keys below it.
    pub fn own(self, chain: &Subtree) -> Span {
        starting_with([&[self as u8][..], &chain.own_path().0].concat())
    }

    /// The slots in which `sponsor` has enrolled keys in one role.
    pub fn slots(self, sponsor: &Subtree, role: Role) -> Span {
        starting_with(self.class(sponsor, role.into()))
    }

    pub fn slot(self, sponsor: &Subtree, role: Role, key: &Key) -> Span {
        starting_with(self.slot_start(sponsor, role, key))
    }

    fn slot_start(self, sponsor: &Subtree, role: Role, key: &Key) -> Address {
        let mut address = self.class(sponsor, role.into());
        address.extend(&key.0[..SLOT_BYTES]);
        address
    }

    fn class(self, chain: &Subtree, class: Class) -> Address {
        /// A whole address nearly always fits, and then takes one allocation.
        const USUAL_REST: usize = 80;
        let mut address = Vec::with_capacity(chain.len() * STEP_BYTES + USUAL_REST);
        address.push(self as u8);
        chain.write_own_path(&mut address);
        address.push(class as u8);
        address
    }
}

impl From<Role> for Class {
    fn from(role: Role) -> Self {
        match role {
            Role::Admin => Self::Admin,
            Role::Device => Self::Device,
            Role::Subkey => Self::Subkey,
        }
    }
}

/// All the items of a subtree.
pub fn below(subtree: &Subtree) -> [Span; 4] {
    Tier::ALL.map(|tier| tier.subtree(subtree))
}

/// The spans that would hold the markers of a subtree's own key, under its sponsor.
pub fn markers_of(subtree: &Subtree) -> Vec<Span> {
    let Some(key) = subtree.last() else { return Vec::new() };
    let sponsor = subtree.up_to(subtree.len() - 1);
    [Role::Admin, Role::Device, Role::Subkey]
        .map(|role| Tier::of_marker(role).slot(&sponsor, role, key))
        .into()
}

/// Every item.
pub fn everything() -> Span {
    Tier::RevokedMembers.up_to(Tier::Rest)
}

/// The enrollments of admins and devices, and their markers. Every device keeps those.
pub(crate) fn members() -> Span {
    Tier::RevokedMembers.up_to(Tier::Members)
}

/// All other items.
pub(crate) fn beyond_members() -> Span {
    Tier::RevokedSubkeys.up_to(Tier::Rest)
}

/// The rosters of `team` that the last key of `signer` signed, from version `lowest` up.
pub fn rosters(signer: &Subtree, team: &Scope, lowest: u64) -> Span {
    roster_prefix(signer, team, u64::MAX)..successor(&roster_prefix(signer, team, lowest))
}

/// The rosters that the last key of `signer` signed for `scope` and the teams below it. The span also covers teams
/// whose names continue `scope` with a hyphen.
pub(crate) fn rosters_within(signer: &Subtree, scope: &Scope) -> Span {
    let start = [&Tier::Rest.class(signer, Class::Roster), scope.as_str().as_bytes()].concat();
    start.clone()..successor(&[&start[..], b"/"].concat())
}

/// All the rosters that the last key of `signer` signed.
pub(crate) fn all_rosters(signer: &Subtree) -> Span {
    starting_with(Tier::Rest.class(signer, Class::Roster))
}

/// All the rosters that the last key of `signer` signed for the same team as the roster at `address`.
pub(crate) fn rosters_beside(signer: &Subtree, address: &[u8]) -> Span {
    let class = Tier::Rest.class(signer, Class::Roster);
    let team = address.iter().skip(class.len()).take_while(|byte| **byte != 0);
    starting_with(class.iter().chain(team).chain(&[0]).copied().collect())
}

/// The notices, and the facts of unknown kinds, that the last key of `signer` signed.
pub(crate) fn notices_and_unknown(signer: &Subtree) -> Span {
    starting_with(Tier::Rest.class(signer, Class::Other))
}

/// The same span in another tier. Each tier of markers comes just before the tier of its enrollments.
pub fn shifted(span: &Span, tiers: i8) -> Span {
    let shift = |bound: &[u8]| {
        let tier = bound.first().map(|tier| tier.wrapping_add_signed(tiers));
        tier.into_iter().chain(bound.iter().skip(1).copied()).collect()
    };
    shift(&span.start)..shift(&span.end)
}

/// What two spans have in common, if anything.
pub fn overlap(a: &Span, b: &Span) -> Option<Span> {
    let (start, end) = ((&a.start).max(&b.start), (&a.end).min(&b.end));
    (start < end).then(|| start.clone()..end.clone())
}

/// The same items as `span`, with neither bound longer than a whole address. In the index other fields follow
/// the address, so a longer bound would sort before or after its item by chance.
pub(super) fn trimmed(span: &Span) -> Span {
    let trim = |bound: &Address| match address_len(bound) {
        Some(len) if len < bound.len() => successor(&bound[..len]),
        _ => bound.clone(),
    };
    trim(&span.start)..trim(&span.end)
}

/// What follows the tier and the chain.
fn after_chain(address: &[u8]) -> Option<&[u8]> {
    let rest = address.get(1..)?;
    Some(&rest[keys_of(rest).count() * STEP_BYTES..])
}

/// The length of any address that begins with `bytes`, if they are long enough to tell.
fn address_len(bytes: &[u8]) -> Option<usize> {
    let [0, class, fields @ ..] = after_chain(bytes)? else { return None };
    let sorted_by = match *class {
        class if class == Class::Other as u8 => 0,
        class if class == Class::Roster as u8 => {
            fields.iter().position(|byte| *byte == 0)? + 1 + size_of::<u64>()
        }
        _ => SLOT_BYTES,
    };
    Some(bytes.len() - fields.len() + sorted_by + size_of::<FactId>())
}

/// For the address of an enrollment, its role and the first bytes of its key.
pub(super) fn enrolled_at(address: &[u8]) -> Option<(Role, &[u8])> {
    let [0, class, key @ ..] = after_chain(address)? else { return None };
    let role = [Role::Admin, Role::Device, Role::Subkey]
        .into_iter()
        .find(|role| Class::from(*role) as u8 == *class)?;
    Some((role, key.get(..SLOT_BYTES)?)).filter(|_| !Tier::of(address).holds_markers())
}

/// For the address of a marker, the first bytes of its key.
pub(super) fn marked_at(address: &[u8]) -> &[u8] {
    let id_starts = address.len().saturating_sub(size_of::<FactId>());
    &address[id_starts.saturating_sub(SLOT_BYTES)..id_starts]
}

/// For the address of an enrollment, its slot.
pub(crate) fn slot_at(address: &[u8]) -> Span {
    starting_with(address[..address.len().saturating_sub(size_of::<FactId>())].to_vec())
}

/// The bound after all the items of the same tier, chain and class as this one.
pub(super) fn end_of_class(address: &[u8]) -> Address {
    let class_ends = 2 + chain_at(address).own_path().0.len();
    successor(&address[..class_ends.min(address.len())])
}

/// The chain with which an address begins.
pub fn chain_at(address: &[u8]) -> Subtree {
    split_chain(address.get(1..).unwrap_or_default()).0
}

/// The narrowest subtree that holds all of `span`.
pub fn subtree_around(span: &Span) -> Subtree {
    let (tier, path) = (Tier::of(&span.start) as u8, span.start.get(1..).unwrap_or_default());
    let holds = |depth: &usize| span.end <= successor(&[&[tier], &path[..depth * STEP_BYTES]].concat());
    keys_of(path).take((1..=keys_of(path).count()).rfind(holds).unwrap_or(0)).collect()
}

/// Whether all of `span` lies among the items that one key signed itself.
pub fn is_own(span: &Span) -> bool {
    let own = starting_with([&span.start[..1], &chain_at(&span.start).own_path().0].concat());
    own.start <= span.start && span.end <= own.end
}

/// The id of the marker which says that `key` is revoked, where the last key of `sponsor` has enrolled it in `role`.
pub fn marker_id(sponsor: &[Key], role: Role, key: &Key) -> FactId {
    let mut hasher = blake3::Hasher::new_keyed(b"meetsync 2: a key is revoked....");
    hasher.update(&[role as u8]);
    for key in sponsor.iter().chain([key]) {
        hasher.update(&key.0);
    }
    FactId(hasher.finalize().into())
}

pub(super) fn of_marker(sponsor: &Subtree, role: Role, key: &Key, id: &FactId) -> Address {
    [&Tier::of_marker(role).slot_start(sponsor, role, key), &id.0[..]].concat()
}

pub(crate) fn of_fact(chain: &Subtree, fact: &Fact) -> Address {
    let mut address = match fact.body() {
        Body::Enrollment(body) => Tier::of_enrollment(body.role).slot_start(chain, body.role, &body.key),
        Body::Roster(body) => roster_prefix(chain, &body.team, body.version),
        _ => Tier::Rest.class(chain, Class::Other),
    };
    address.extend(fact.id().0);
    address
}

/// A zero byte ends the team's name, since no scope contains one. The highest version sorts first.
fn roster_prefix(signer: &Subtree, team: &Scope, version: u64) -> Address {
    let mut address = Tier::Rest.class(signer, Class::Roster);
    address.extend(team.as_str().bytes().chain([0]).chain((!version).to_be_bytes()));
    address
}

/// The shortest prefix of `after` that is above all that begins with `before`.
pub(crate) fn shortest_above(before: &[u8], after: &[u8]) -> Address {
    let shared = before.iter().zip(after).take_while(|(a, b)| a == b).count();
    after[..after.len().min(shared + 1)].to_vec()
}

pub(super) fn starting_with(prefix: Address) -> Span {
    let end = successor(&prefix);
    prefix..end
}
