//! Rebuilding packed facts. Nothing that comes out of here is believed until it has been verified.

use std::collections::HashMap;

use itertools::Itertools;

use super::packing::{ListPrefix, Member, Members, NEARBY, Packed, Prefix, joined, nearby, prefix};
use crate::fact::limits::MAX_MEMBERS;
use crate::fact::{
    Body, Consent, Date, Enrollment, Fact, FactId, Guardians, Key, Revocation, Role, Roster, Scope, Statement,
};
use crate::meeting::limits::{MAX_GROUP_FACTS, MAX_MESSAGE_BYTES};
use crate::meeting::message::Fault;
use crate::meeting::{Failure, Result};
use crate::store::{Record, View};

/// How many facts with one prefix are looked at.
const MAX_TWINS: usize = 16;

/// Rebuilds the facts of one commit, which may refer to each other.
pub struct Unpacker {
    view: View,
    /// Enrollments by the prefix of their id: those rebuilt, and those already looked up.
    enrollments: HashMap<Prefix, Fact>,
    /// The rosters rebuilt, by their `via` and members.
    rosters: HashMap<(FactId, ListPrefix), Fact>,
    keys: HashMap<Prefix, Key>,
    /// The size of all that has been rebuilt.
    pub bytes: usize,
}

/// The groups in one message.
pub struct Groups<'a> {
    bytes: &'a [u8],
    last_date: Date,
}

/// The fact cannot be rebuilt from what is held here.
enum Unbuilt {
    /// No enrollment is held that it could name.
    Missing,
    Unresolved,
    Failed(Failure),
}

impl<E: Into<Failure>> From<E> for Unbuilt {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl<'a> Groups<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, last_date: 0 }
    }

    /// The bytes that are left.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    fn item(&mut self) -> Result<Packed> {
        let (packed, rest) = postcard::take_from_bytes(self.bytes).map_err(|_| MALFORMED)?;
        self.bytes = rest;
        Ok(packed)
    }

    fn date(&mut self, difference: i32) -> Date {
        self.last_date = self.last_date.wrapping_add_signed(difference);
        self.last_date
    }
}

const MALFORMED: Failure = Failure::Protocol("its facts are not packed as they should be");

impl Unpacker {
    pub fn new(view: View) -> Self {
        Self { view, enrollments: HashMap::new(), rosters: HashMap::new(), keys: HashMap::new(), bytes: 0 }
    }

    /// The next group, unless any of it cannot be rebuilt.
    pub fn group(&mut self, groups: &mut Groups) -> Result<Result<Vec<Fact>, Fault>> {
        let items = match groups.item()? {
            Packed::Group(len) if (1..=MAX_GROUP_FACTS).contains(&len.into()) => {
                (0..len).map(|_| groups.item()).try_collect()?
            }
            single => vec![single],
        };
        let (mut group, bytes_before) = (Ok(Vec::new()), self.bytes);
        for packed in items {
            match self.rebuild(packed, groups) {
                Ok(fact) => {
                    self.remember(&fact);
                    group.iter_mut().for_each(|group| group.push(fact.clone()));
                }
                Err(Unbuilt::Missing) => group = Err(Fault::Missing),
                Err(Unbuilt::Unresolved) => group = group.and(Err(Fault::Garbled)),
                Err(Unbuilt::Failed(failure)) => return Err(failure),
            }
            // Counted as it grows, since a few hundred bytes can unpack into megabytes of rosters.
            if self.bytes - bytes_before > MAX_MESSAGE_BYTES {
                return Err(MALFORMED);
            }
        }
        Ok(group)
    }

    fn remember(&mut self, fact: &Fact) {
        self.bytes += fact.bytes().len();
        if let Some(roster) = fact.as_roster() {
            self.rosters.insert((fact.via(), prefix(&roster.members_hash())), fact.clone());
        } else if let Some(enrollment) = fact.as_enrollment() {
            self.enrollments.insert(prefix(&fact.id().0), fact.clone());
            self.keys.insert(prefix(&enrollment.key.0), enrollment.key);
        }
    }

    fn rebuild(&mut self, packed: Packed, groups: &mut Groups) -> Result<Fact, Unbuilt> {
        // The date comes first: the next fact's depends on it, whether or not this one can be rebuilt.
        let (date, signature) = match &packed {
            Packed::Group(_) => return Err(MALFORMED.into()),
            Packed::Raw(bytes) => return Fact::decode(bytes).map_err(|_| Unbuilt::Unresolved),
            Packed::Subkey { date, signature, .. }
            | Packed::Enrollment { date, signature, .. }
            | Packed::SponsorsRevocation { date, signature, .. }
            | Packed::Revocation { date, signature, .. }
            | Packed::Roster { date, signature, .. } => (groups.date(*date), joined(*signature)),
        };
        let (via, author, body) = self.statement(packed)?;
        let statement = Statement { network_tag: self.view.network().network_tag(), author, via, date, body };
        Fact::assemble(statement, &signature).map_err(|_| Unbuilt::Unresolved)
    }

    /// The `via`, author and body of a fact.
    fn statement(&mut self, packed: Packed) -> Result<(FactId, Key, Body), Unbuilt> {
        let enrollment = |author: &Enrollment, key, role, scope: Option<Scope>, guardians, consent| {
            let consent = Consent { key: Key(key), guardians, signature: joined(consent) };
            Enrollment::new(consent, role, scope.unwrap_or_else(|| author.scope.clone()))
        };
        let revocation = |target: &Fact, cosignatures| {
            Ok::<_, Unbuilt>(Body::Revocation(Revocation {
                key: body(target)?.key,
                enrollment: target.id(),
                cosignatures,
            }))
        };
        let (via, body_of_fact) = match packed {
            Packed::Group(_) | Packed::Raw(_) => return Err(MALFORMED.into()),
            Packed::Subkey { via, key, consent, .. } => {
                let via = self.enrollment(via)?;
                let body = enrollment(body(&via)?, key, Role::Subkey, None, Guardians::default(), consent);
                (via, Body::Enrollment(body))
            }
            Packed::Enrollment { via, key, role, scope, guardians, label, allowance_mb, consent, .. } => {
                let via = self.enrollment(via)?;
                let body = enrollment(body(&via)?, key, role, scope, guardians, consent);
                (via, Body::Enrollment(Enrollment { label, allowance_mb, ..body }))
            }
            Packed::SponsorsRevocation { enrollment, .. } => {
                let target = self.enrollment(enrollment)?;
                return Ok((target.via(), target.author(), revocation(&target, Vec::new())?));
            }
            Packed::Revocation { via, enrollment, cosignatures, .. } => {
                (self.enrollment(via)?, revocation(&self.enrollment(enrollment)?, cosignatures.0)?)
            }
            Packed::Roster { via, team, version, members, .. } => {
                let via = self.enrollment(via)?;
                let team = team.unwrap_or(body(&via)?.scope.clone());
                let members = self.members(members, &via, &team, version)?;
                (via, Body::Roster(Roster { team, version, members }))
            }
        };
        Ok((via.id(), body(&via)?.key, body_of_fact))
    }

    /// An enrollment whose id begins so. Of several it is the one held longest, since a thief can grind
    /// twins only of those that exist. The signature will tell whether it is the one.
    fn enrollment(&mut self, prefix: Prefix) -> Result<Fact, Unbuilt> {
        if let Some(fact) = self.enrollments.get(&prefix) {
            return Ok(fact.clone());
        }
        let twins: Vec<Record> = self.view.with_id_prefix(&prefix)?.take(MAX_TWINS).try_collect()?;
        for record in twins.into_iter().sorted_by_key(|record| record.at) {
            if let Some(link) = self.view.link_from(record)? {
                self.enrollments.insert(prefix, link.fact.clone());
                return Ok(link.fact.clone());
            }
        }
        Err(Unbuilt::Missing)
    }

    fn members(&self, members: Members, via: &Fact, team: &Scope, version: u64) -> Result<Vec<Key>, Unbuilt> {
        let (base, dropped, added) = match members {
            Members::Like(base) => return self.base(base, via, team, version),
            Members::Changed { added, .. } if added.0.len() > MAX_MEMBERS => return Err(MALFORMED.into()),
            Members::Changed { base, dropped, added } => (base, dropped.0, added.0),
        };
        let base = base.map(|base| self.base(base, via, team, version)).transpose()?.unwrap_or_default();
        let kept = (0..)
            .zip(base)
            .filter(|(index, _)| dropped.binary_search(index).is_err())
            .map(|(_, key)| Ok(key));
        let added = added.into_iter().map(|member| match member {
            Member::Spelt(key) => Ok(Key(key)),
            Member::Enrolled(prefix) => match self.keys.get(&prefix) {
                Some(key) => Ok(*key),
                None => self.view.key_with_prefix(&prefix)?.ok_or(Unbuilt::Unresolved),
            },
        });
        kept.chain(added).process_results(|keys| keys.sorted().collect())
    }

    fn base(&self, base: ListPrefix, via: &Fact, team: &Scope, version: u64) -> Result<Vec<Key>, Unbuilt> {
        let members =
            |fact: &Fact| fact.as_roster().map(|roster| roster.members.clone()).ok_or(Unbuilt::Unresolved);
        if let Some(fact) = self.rosters.get(&(via.id(), base)) {
            return members(fact);
        }
        let author = self.view.link(&via.id())?.ok_or(Unbuilt::Unresolved)?;
        let chain = author.chain.child(author.enrollment().key);
        for listing in nearby(&self.view, team, &chain, version)?.take(4 * NEARBY) {
            let listing = listing?;
            if listing.members.starts_with(&base) {
                return members(&self.view.read(listing.at)?.fact);
            }
        }
        Err(Unbuilt::Unresolved)
    }
}

fn body(enrollment: &Fact) -> Result<&Enrollment, Unbuilt> {
    enrollment.as_enrollment().ok_or(Unbuilt::Unresolved)
}
