//! Facts on the wire: their new keys and signatures, and short references to all that the receiver holds.
//!
//! The receiver rebuilds the exact bytes and verifies them like any others. A reference that it resolves
//! wrongly makes a bad signature, and one that it cannot resolve makes no fact: either way it asks again.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::fact::{
    Body, Cosignature, Date, Fact, FactId, Guardians, Key, Label, Role, Roster, Scope, Signature,
};
use crate::meeting::codec::List;
use crate::store::{Listing, Position, Result, Subtree, View};

/// The first bytes of an id or a key. Among three million facts, one in 1,400 is ambiguous.
pub type Prefix = [u8; 4];
/// The first bytes of the hash of a list of members, among a few of one team.
pub type ListPrefix = [u8; 3];
/// A signature in a shape that is encoded without its length.
pub type Halves = [[u8; 32]; 2];

/// `date` is the difference from that of the fact before, in the same message.
#[derive(Serialize, Deserialize)]
pub enum Packed {
    /// The next so many facts are one group. Any other fact is a group of its own.
    Group(u8),
    Raw(ByteBuf),
    /// With the scope of its sponsor, and no guardians, label or allowance.
    Subkey {
        via: Prefix,
        date: i32,
        key: [u8; 32],
        consent: Halves,
        signature: Halves,
    },
    /// Without a scope, it has its sponsor's.
    Enrollment {
        via: Prefix,
        date: i32,
        key: [u8; 32],
        role: Role,
        scope: Option<Scope>,
        guardians: Guardians,
        label: Option<Label>,
        allowance_mb: u32,
        consent: Halves,
        signature: Halves,
    },
    /// By the key's sponsor alone, under the same `via` as the enrollment.
    SponsorsRevocation {
        enrollment: Prefix,
        date: i32,
        signature: Halves,
    },
    Revocation {
        via: Prefix,
        enrollment: Prefix,
        date: i32,
        cosignatures: List<Cosignature>,
        signature: Halves,
    },
    /// Without a team, it is for its author's scope.
    Roster {
        via: Prefix,
        date: i32,
        team: Option<Scope>,
        version: u64,
        members: Members,
        signature: Halves,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Members {
    /// The same as in a nearby version by the same chain.
    Like(ListPrefix),
    /// Those of a nearby version, if any, without some and with others.
    Changed { base: Option<ListPrefix>, dropped: List<u16>, added: List<Member> },
}

#[derive(Serialize, Deserialize)]
pub enum Member {
    Enrolled(Prefix),
    Spelt([u8; 32]),
}

pub fn prefix<const N: usize, const WHOLE: usize>(bytes: &[u8; WHOLE]) -> [u8; N] {
    std::array::from_fn(|i| bytes[i])
}

/// The rosters of `chain` around `version`, highest first. The receiver looks further than the sender.
pub fn nearby<'a>(
    view: &'a View,
    team: &Scope,
    chain: &Subtree,
    version: u64,
) -> Result<impl Iterator<Item = Result<Listing>> + use<'a>> {
    let mut scan = view.rosters_by(team, chain)?;
    scan.skip_down_to(version.saturating_add(2))?;
    Ok(std::iter::from_fn(move || scan.next_listing().transpose()))
}

/// How far down the sender looks for a roster that the receiver has.
pub const NEARBY: usize = 24;

/// Packs the facts of one message.
pub struct Packer<'a> {
    view: &'a View,
    last_date: Date,
    /// The last roster packed under each `via`.
    last_rosters: HashMap<FactId, Fact>,
    pub bytes: Vec<u8>,
}

/// How much a group may count on what the receiver holds.
pub enum Style<'a> {
    /// On all but the facts that this says are still to be sent.
    Brief(&'a dyn Fn(Position) -> bool),
    /// On the enrollments that it names.
    Plain,
    Raw,
}

impl<'a> Packer<'a> {
    pub fn new(view: &'a View) -> Self {
        Self { view, last_date: 0, last_rosters: HashMap::new(), bytes: Vec::new() }
    }

    pub fn group(&mut self, facts: &[&Fact], style: &Style) -> Result<()> {
        if facts.len() > 1 {
            self.push(&Packed::Group(facts.len() as u8))?;
        }
        for fact in facts {
            let packed = self.pack(fact, style)?.unwrap_or_else(|| Packed::Raw(fact.bytes().to_vec().into()));
            self.push(&packed)?;
        }
        Ok(())
    }

    fn push(&mut self, packed: &Packed) -> Result<()> {
        Ok(postcard::to_io(packed, &mut self.bytes).map(drop).map_err(std::io::Error::other)?)
    }

    /// `None` for what is left raw, which is also all that involves a root.
    fn pack(&mut self, fact: &Fact, style: &Style) -> Result<Option<Packed>> {
        let names_charter = fact.names().any(|id| id == self.view.network());
        let is_raw =
            names_charter || matches!(style, Style::Raw) || matches!(fact.body(), Body::Unknown { .. });
        let author = if is_raw { None } else { self.view.link(&fact.via())? };
        let Some(author) = author else { return Ok(None) };
        let unless_authors = |scope: &Scope| (*scope != author.enrollment().scope).then(|| scope.clone());
        let date = fact.date().wrapping_sub(std::mem::replace(&mut self.last_date, fact.date())) as i32;
        let (via, signature) = (prefix(&fact.via().0), halves(fact.signature()));
        Ok(Some(match fact.body() {
            Body::Charter(_) | Body::Unknown { .. } => return Ok(None),
            Body::Enrollment(body) => {
                let (key, consent) = (body.key.0, halves(body.consent));
                let (label, allowance_mb) = (body.label.clone(), body.allowance_mb);
                match (body.role, unless_authors(&body.scope), body.guardians.clone()) {
                    (Role::Subkey, None, Guardians { quorum: 0, .. })
                        if label.is_none() && allowance_mb == 0 =>
                    {
                        Packed::Subkey { via, date, key, consent, signature }
                    }
                    (role, scope, guardians) => Packed::Enrollment {
                        via,
                        date,
                        key,
                        role,
                        scope,
                        guardians,
                        label,
                        allowance_mb,
                        consent,
                        signature,
                    },
                }
            }
            Body::Revocation(body) => {
                let enrollment = prefix(&body.enrollment.0);
                let is_sponsors =
                    self.view.link(&body.enrollment)?.is_some_and(|target| target.fact.via() == fact.via());
                if is_sponsors && body.cosignatures.is_empty() {
                    Packed::SponsorsRevocation { enrollment, date, signature }
                } else {
                    Packed::Revocation {
                        via,
                        enrollment,
                        date,
                        cosignatures: List(body.cosignatures.clone()),
                        signature,
                    }
                }
            }
            Body::Roster(body) => {
                let last = self.last_rosters.insert(fact.via(), fact.clone());
                let members = self.members(
                    body,
                    last.as_ref().and_then(Fact::as_roster),
                    &author.chain.child(fact.author()),
                    style,
                )?;
                Packed::Roster {
                    via,
                    date,
                    team: unless_authors(&body.team),
                    version: body.version,
                    members,
                    signature,
                }
            }
        }))
    }

    /// `last` is the roster before it in this message with the same `via`.
    fn members(
        &self,
        roster: &Roster,
        last: Option<&Roster>,
        chain: &Subtree,
        style: &Style,
    ) -> Result<Members> {
        let Style::Brief(is_unsent) = style else {
            let added = roster.members.iter().map(|key| Member::Spelt(key.0)).collect();
            return Ok(Members::Changed { base: None, dropped: List(Vec::new()), added });
        };
        let hash = roster.members_hash();
        // In a backlog the version before has usually just been packed, which spares a search of every run.
        let is_next =
            |last: &&Roster| last.team == roster.team && last.version.checked_add(1) == Some(roster.version);
        if last.filter(is_next).is_some_and(|last| last.members == roster.members) {
            return Ok(Members::Like(prefix(&hash)));
        }
        let mut base: Option<Listing> = None;
        for listing in nearby(self.view, &roster.team, chain, roster.version)?.take(NEARBY) {
            let listing = listing?;
            if is_unsent(listing.at) {
                continue;
            }
            if listing.members == hash {
                return Ok(Members::Like(prefix(&hash)));
            }
            base = Some(listing);
            if listing.version < roster.version {
                break;
            }
        }
        let earlier = base.map(|base| self.view.read(base.at)).transpose()?;
        let earlier = earlier.as_ref().and_then(|record| record.fact.as_roster());
        let dropped = (0..)
            .zip(earlier.iter().flat_map(|earlier| &earlier.members))
            .filter(|(_, key)| !roster.lists(key));
        let added = roster.members.iter().filter(|key| earlier.is_none_or(|earlier| !earlier.lists(key)));
        Ok(Members::Changed {
            base: base.map(|base| prefix(&base.members)),
            dropped: dropped.map(|(index, _)| index).collect(),
            added: added.map(|key| self.member(key, is_unsent)).collect::<Result<_>>()?,
        })
    }

    fn member(&self, key: &Key, is_unsent: impl Fn(Position) -> bool) -> Result<Member> {
        let is_known =
            self.view.enrollments(key)?.next().transpose()?.is_some_and(|link| !is_unsent(link.at));
        Ok(if is_known { Member::Enrolled(prefix(&key.0)) } else { Member::Spelt(key.0) })
    }
}

fn halves(signature: Signature) -> Halves {
    std::array::from_fn(|half| signature.0.as_chunks().0[half])
}

pub fn joined(halves: Halves) -> Signature {
    Signature(std::array::from_fn(|i| halves[i / 32][i % 32]))
}
